//! Stock clients and a crowd of readers, while a hot slot gets fronts, loses one, changes its owner and cools.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cluster::timeouts::SHORTEST_CLIENT_TIMEOUT;
use testkit::raw_client::RawClient;
use testkit::{ClusterClient, ClusterPlan, ProcessId, Slot, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::{await_status, member};
use crate::memory_bound::{check_peak, deaf_clients_at, promised_bytes};
use crate::planned_operations::{run_round, under_load};
use crate::program::BINARY;
use crate::stock_clients::{StockClient, go_redis, java, node, python, valkey_go};

pub const SLOT: Slot = Slot(1234);
const OTHER_SLOT: Slot = Slot(9876);
const CROWD_CONNECTIONS: usize = 16;

pub fn with_fronts(plan: ClusterPlan) -> ClusterPlan {
    ClusterPlan { node_flags: vec!["--hot-key-reads".into(), "200".into()], ..plan }
}

fn start_cluster() -> Result<TestCluster> {
    TestCluster::start(with_fronts(ClusterPlan::new(BINARY)))
}

fn hot_key(slot: Slot) -> String {
    slot.key("event")
}

/// Where the nodes say that the slot is, once they agree.
pub fn shown_node(cluster: &TestCluster, slot: Slot) -> Result<String> {
    let mut client = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    let mut shown = Vec::new();
    for node in cluster.running_nodes() {
        let routes = client.routes_at(&cluster.address(node))?;
        shown.push(routes.owner(slot).context("no node has the slot")?.to_owned());
    }
    shown.dedup();
    ensure!(shown.len() == 1, "the nodes differ: {shown:?}");
    Ok(shown.remove(0))
}

pub fn await_shown(
    cluster: &TestCluster,
    slot: Slot,
    what: &str,
    wanted: impl Fn(&str) -> bool,
) -> Result<String> {
    wait_for(what, TEST_TIMEOUT, || {
        let shown = shown_node(cluster, slot)?;
        ensure!(wanted(&shown), "the slot is shown at {shown}");
        Ok(shown)
    })
}

/// Runs `work` while many connections read the hot key at its `owner`. They follow no redirection.
pub fn beside_crowd<T>(slot: Slot, owner: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let is_over = AtomicBool::new(false);
    let read = || -> Result<()> {
        let conns = (0..CROWD_CONNECTIONS).map(|_| RawClient::connect(owner));
        let mut conns = conns.collect::<Result<Vec<_>>>()?;
        while !is_over.load(Ordering::Relaxed) {
            conns.iter_mut().try_for_each(|conn| conn.send(&["GET", &hot_key(slot)], 32))?;
            for conn in &mut conns {
                // The crowd is only load. It is redirected, and refused while the slot moves or has no owner.
                (0..32).try_for_each(|_| conn.reply().map(drop))?;
            }
            thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    };
    thread::scope(|scope| {
        let crowd = scope.spawn(read);
        let outcome = work();
        is_over.store(true, Ordering::Relaxed);
        crowd.join().expect("the crowd does not panic").and(outcome)
    })
}

/// Waits for the line of `status` that names the hot key to be as `wanted`.
pub fn await_hot_key_in_status(cluster: &TestCluster, wanted: impl Fn(&str) -> bool) -> Result<()> {
    wait_for("status to name the hot key", TEST_TIMEOUT, || {
        let report = cluster.run(&["status"])?;
        let line = report.lines().find(|it| it.contains(&hot_key(SLOT)));
        ensure!(line.is_some_and(&wanted), "{report}");
        Ok(())
    })
}

fn await_fronts_in_status(cluster: &TestCluster) -> Result<()> {
    await_hot_key_in_status(cluster, |line| line.contains("fronts"))
}

/// The value is long, so that the crowd passes the 80 MB/s at which release 0.4.0 gave a key fronts. Those would outlast it.
#[test]
fn by_default_a_crowd_changes_nothing_that_another_client_sees() -> Result<()> {
    let cluster = TestCluster::start(ClusterPlan::new(BINARY))?;
    let (owner, counter) = (shown_node(&cluster, SLOT)?, SLOT.key("counter"));
    let mut writer = RawClient::connect(&owner)?;
    writer.require(&["SET", &hot_key(SLOT), &"x".repeat(12_000)])?;
    writer.require(&["CONFIG", "SET", "notify-keyspace-events", "KA"])?;
    beside_crowd(SLOT, &owner, || await_hot_key_in_status(&cluster, |_| true))?;

    let shown = shown_node(&cluster, SLOT)?;
    let mut subscriber = RawClient::connect(&shown)?;
    subscriber.require(&["SUBSCRIBE", &format!("__keyspace@0__:{counter}")])?;
    // A node that the crowd has overloaded may still refuse writes.
    wait_for("a write to be taken", TEST_TIMEOUT, || {
        writer.require(&["SET", &SLOT.key("other"), "1"])
    })?;
    let mut leaver = RawClient::connect(&shown)?;
    leaver.require(&["PING"])?;
    leaver.send(&["INCR", &counter], 1)?;
    drop(leaver);
    wait_for("the unread write to run", TEST_TIMEOUT, || {
        let reply = RawClient::connect(&shown)?.call(&["GET", &counter])?;
        ensure!(reply == "1", "the counter is {reply}");
        Ok(())
    })?;
    ensure!(subscriber.exchange(b"")?.ends_with(b"incrby\r\n"));

    let (search, mut finders) = (format!("KEYS {counter}*\r\n"), Vec::new());
    for address in cluster.addresses() {
        if RawClient::connect(&address)?.exchange(search.as_bytes())?.starts_with(b"*1") {
            finders.push(address);
        }
    }
    ensure!(finders == [shown], "the key is found at {finders:?}");
    Ok(())
}

/// Runs a program of `planned_operations.rs` with all its keys in a hot slot. One slot gets its fronts under the program's
/// load. The other has them already, since the program's writes soon make its machine direct.
fn sees_no_error(program: impl Fn() -> Result<Command>) -> Result<()> {
    let mut cluster = start_cluster()?;
    // For so long, a node that has just started refuses go-redis a watch that it would otherwise redirect.
    thread::sleep(SHORTEST_CLIENT_TIMEOUT);
    let start = |works: &str, slot: Slot| {
        let mut command = program()?;
        command.env("KEY_PREFIX", slot.key("work")).env("WORKS", works);
        StockClient::start(command.arg(cluster.address(0)))
    };
    let mut plain = start("command,pipeline", SLOT)?;
    run_round(&mut plain, "calm")?;
    beside_crowd(SLOT, &shown_node(&cluster, SLOT)?, || {
        under_load(&mut plain, || {
            await_fronts_in_status(&cluster)?;
            // Most of the programs refresh their maps every second.
            thread::sleep(Duration::from_millis(1500));
            Ok(())
        })
    })?;
    let owner = shown_node(&cluster, OTHER_SLOT)?;
    beside_crowd(OTHER_SLOT, &owner, || {
        let front = await_shown(&cluster, OTHER_SLOT, "a front", |it| it != owner)?;
        let mut every = start("", OTHER_SLOT)?;
        run_round(&mut every, "moving")?;
        // A library that remembers a redirection may never be made direct by its own requests.
        for _ in 0..2 {
            let reply = RawClient::connect(&front)?.call(&["WATCH", &hot_key(OTHER_SLOT)])?;
            ensure!(reply.starts_with("-MOVED"), "{reply}");
        }
        await_shown(&cluster, OTHER_SLOT, "the client to be direct", |it| it == owner)?;
        run_round(&mut every, "moving")
    })?;
    cluster.check_alive()
}

fn with_argument(mut command: Command, argument: &str) -> Result<Command> {
    command.arg(argument);
    Ok(command)
}

#[test]
fn go_redis_sees_no_error_at_a_front() -> Result<()> {
    sees_no_error(|| with_argument(go_redis()?, "--workload"))
}

#[test]
fn redis_py_sees_no_error_at_a_front() -> Result<()> {
    sees_no_error(|| python("clients/python/workload.py"))
}

#[test]
fn ioredis_sees_no_error_at_a_front() -> Result<()> {
    sees_no_error(|| with_argument(node("clients/node/workload.js")?, "ioredis"))
}

#[test]
fn node_redis_sees_no_error_at_a_front() -> Result<()> {
    sees_no_error(|| with_argument(node("clients/node/workload.js")?, "node-redis"))
}

#[test]
fn jedis_sees_no_error_at_a_front() -> Result<()> {
    sees_no_error(|| with_argument(java("java", "clients/java/Workload.java")?, "jedis"))
}

#[test]
fn lettuce_sees_no_error_at_a_front() -> Result<()> {
    sees_no_error(|| with_argument(java("java", "clients/java/Workload.java")?, "lettuce"))
}

#[test]
fn valkey_go_reads_at_a_front_and_then_caches_at_the_owner() -> Result<()> {
    let cluster = start_cluster()?;
    let (owner, key) = (shown_node(&cluster, SLOT)?, SLOT.key("cached"));
    assert_eq!(RawClient::connect(&owner)?.call(&["SET", &key, "first"])?, "OK");
    beside_crowd(SLOT, &owner, || {
        await_shown(&cluster, SLOT, "a front", |it| it != owner)?;
        let mut client = StockClient::start(valkey_go()?.args(cluster.addresses()))?;
        assert_eq!(client.ask(&key)?, "first");
        ensure!(shown_node(&cluster, SLOT)? != owner, "it has cached nothing yet");
        assert_eq!(client.ask(&format!("cached:{key}"))?, "first");
        assert_eq!(client.ask(&format!("{key} second"))?, "OK");
        wait_for("the new value to be cached", TEST_TIMEOUT, || {
            let reply = client.ask(&format!("cached:{key}"))?;
            ensure!(reply == "second from the cache", "it is {reply}");
            Ok(())
        })
    })
}

#[test]
fn a_front_carries_shard_channels_and_status_names_it() -> Result<()> {
    let cluster = start_cluster()?;
    let (owner, channel) = (shown_node(&cluster, SLOT)?, SLOT.key("channel"));
    beside_crowd(SLOT, &owner, || {
        let front = await_shown(&cluster, SLOT, "a front", |it| it != owner)?;
        let mut subscriber = RawClient::connect(&front)?;
        ensure!(
            subscriber.exchange(format!("SSUBSCRIBE {channel}\r\n").as_bytes())?.starts_with(b"*3")
        );
        RawClient::connect(&owner)?.require(&["SPUBLISH", &channel, "hello"])?;
        ensure!(subscriber.exchange(b"")?.ends_with(b"hello\r\n"));
        await_fronts_in_status(&cluster)
    })
}

#[test]
fn a_slot_keeps_its_fronts_through_the_deaths_of_one_and_of_its_owner_until_it_cools() -> Result<()>
{
    let mut cluster = start_cluster()?;
    let (owner, key) = (shown_node(&cluster, SLOT)?, hot_key(SLOT));
    let mut client = StockClient::start(go_redis()?.args(cluster.addresses()))?;
    let front =
        beside_crowd(SLOT, &owner, || await_shown(&cluster, SLOT, "a front", |it| it != owner))?;
    for (victim, value) in [(&front, "first"), (&owner, "second")] {
        assert_eq!(client.ask_until_ok(&format!("{key} {value}"))?, "OK");
        cluster.kill(ProcessId::Node(cluster.node_at(victim).context("it is no node")?));
        assert_eq!(client.ask_until_ok(&key)?, value);
    }
    // Only the owner counts the key.
    let heir = wait_for("the fronts to go", TEST_TIMEOUT, || {
        let shown = shown_node(&cluster, SLOT)?;
        let reply = RawClient::connect(&shown)?.call(&["CLUSTER", "COUNTKEYSINSLOT", "1234"])?;
        ensure!(reply == "1", "{shown} counts {reply}");
        Ok(shown)
    })?;
    ensure!(heir != owner);
    assert_eq!(client.ask(&key)?, "second");
    cluster.check_alive()
}

/// The load and the bound are those of `unread_replies_stay_within_the_bound_and_none_is_lost`, which has no fronts.
#[test]
fn unread_replies_stay_within_the_bound_at_a_front_and_at_its_owner() -> Result<()> {
    const CLIENTS: usize = 200;
    const REQUESTS: usize = 2000;
    let cluster = start_cluster()?;
    let (owner, key, value) = (shown_node(&cluster, SLOT)?, hot_key(SLOT), "x".repeat(4000));
    RawClient::connect(&owner)?.require(&["SET", &key, &value])?;
    let count_values = |client: &mut RawClient| {
        (0..REQUESTS).try_fold(0, |count, _| {
            let reply = client.reply()?;
            // A node that is too slow for such a crowd rightly refuses some of it.
            let is_turned_away = reply.starts_with("-MOVED") || reply.starts_with("-OVERLOADED");
            ensure!(reply == value || is_turned_away, "{reply:.80}");
            Ok(count + usize::from(reply == value))
        })
    };
    beside_crowd(SLOT, &owner, || {
        let front = await_shown(&cluster, SLOT, "a front", |it| it != owner)?;
        for address in [&front, &owner] {
            let mut clients = deaf_clients_at(address, CLIENTS, &["GET", &key], REQUESTS)?;
            await_status(&cluster, "the clients to be counted", |status| {
                let stats = member(status, address).and_then(|it| it.stats.as_ref());
                stats.is_some_and(|it| it.clients as usize >= CLIENTS)
            })?;
            let values = thread::scope(|scope| {
                let readers =
                    Vec::from_iter(clients.iter_mut().map(|it| scope.spawn(|| count_values(it))));
                readers
                    .into_iter()
                    .map(|it| it.join().expect("no reader panics"))
                    .sum::<Result<usize>>()
            })?;
            println!("{address} sent {values} values");
            ensure!(address != &front || values >= REQUESTS, "the front sent only {values} values");
        }
        let bound_bytes = promised_bytes(1 << 20, (CLIENTS + CROWD_CONNECTIONS) as u64);
        cluster.nodes().try_for_each(|node| check_peak(&cluster, node, bound_bytes))
    })
}

/// The program writes, so its machine soon leaves the front. Its own requests keep the slot warm.
fn sees_no_planned_operation(mut program: Command) -> Result<()> {
    let mut cluster = start_cluster()?;
    let owner = shown_node(&cluster, SLOT)?;
    let front =
        beside_crowd(SLOT, &owner, || await_shown(&cluster, SLOT, "a front", |it| it != owner))?;
    let node_at = |address: &str| cluster.node_at(address).context("it is no node");
    let (front_node, owner_node) = (node_at(&front)?, node_at(&owner)?);
    let seed =
        cluster.nodes().find(|it| ![front_node, owner_node].contains(it)).context("no seed")?;
    program.env("KEY_PREFIX", SLOT.key("plain")).env("WORKS", "command,pipeline");
    let mut client = StockClient::start(program.arg(cluster.address(seed)))?;
    run_round(&mut client, "calm")?;
    for node in [owner_node, front_node] {
        under_load(&mut client, || cluster.terminate(ProcessId::Node(node)))?;
    }
    cluster.check_alive()
}

#[test]
fn go_redis_sees_no_error_when_an_owner_and_a_front_stop() -> Result<()> {
    sees_no_planned_operation(with_argument(go_redis()?, "--workload")?)
}

#[test]
fn ioredis_sees_no_error_when_an_owner_and_a_front_stop() -> Result<()> {
    sees_no_planned_operation(with_argument(node("clients/node/workload.js")?, "ioredis")?)
}

/// Sets the key that the work `read` requires, and has `program` do only that work. So its machine is never made direct.
fn prepare_reader(owner: &str, program: &mut Command) -> Result<()> {
    let key = SLOT.key("read");
    program.env("KEY_PREFIX", &key).env("WORKS", "read");
    RawClient::connect(owner)?.require(&["SET", &key, "fixed"]).map(drop)
}

/// One reader is under load as the slot gets its fronts. The other starts then, so its first map names the front.
fn reads_at_a_front(mut program: Command) -> Result<()> {
    let mut cluster = start_cluster()?;
    let owner = shown_node(&cluster, SLOT)?;
    prepare_reader(&owner, program.arg(cluster.address(0)))?;
    let await_front = || await_shown(&cluster, SLOT, "a front", |it| it != owner);
    let mut early = StockClient::start(&mut program)?;
    run_round(&mut early, "calm")?;
    beside_crowd(SLOT, &owner, || {
        under_load(&mut early, || {
            await_front()?;
            under_load(&mut StockClient::start(&mut program)?, || await_front().map(drop))
        })?;
        ensure!(shown_node(&cluster, SLOT)? != owner, "reads need no direct way");
        Ok(())
    })?;
    cluster.check_alive()
}

#[test]
fn go_redis_keeps_reading_at_a_front() -> Result<()> {
    reads_at_a_front(with_argument(go_redis()?, "--workload")?)
}

#[test]
fn redis_py_keeps_reading_at_a_front() -> Result<()> {
    reads_at_a_front(python("clients/python/workload.py")?)
}

#[test]
fn ioredis_keeps_reading_at_a_front() -> Result<()> {
    reads_at_a_front(with_argument(node("clients/node/workload.js")?, "ioredis")?)
}

#[test]
fn node_redis_keeps_reading_at_a_front() -> Result<()> {
    reads_at_a_front(with_argument(node("clients/node/workload.js")?, "node-redis")?)
}

#[test]
fn jedis_keeps_reading_at_a_front() -> Result<()> {
    reads_at_a_front(with_argument(java("java", "clients/java/Workload.java")?, "jedis")?)
}

#[test]
fn lettuce_keeps_reading_at_a_front() -> Result<()> {
    reads_at_a_front(with_argument(java("java", "clients/java/Workload.java")?, "lettuce")?)
}

/// Before each stop, the reader is shown a front.
fn reads_through_stops(mut program: Command) -> Result<()> {
    let mut cluster = start_cluster()?;
    let owner = shown_node(&cluster, SLOT)?;
    prepare_reader(&owner, program.arg(&owner))?;
    let stop = |cluster: &mut TestCluster, address: &str| {
        cluster.terminate(ProcessId::Node(cluster.node_at(address).context("it is no node")?))
    };
    let mut reader = beside_crowd(SLOT, &owner, || {
        await_shown(&cluster, SLOT, "a front", |it| it != owner)?;
        let mut reader = StockClient::start(&mut program)?;
        run_round(&mut reader, "calm")?;
        let front = shown_node(&cluster, SLOT)?;
        ensure!(front != owner, "reads need no direct way");
        under_load(&mut reader, || stop(&mut cluster, &front))?;
        await_shown(&cluster, SLOT, "another front", |it| it != owner && it != front)?;
        Ok(reader)
    })?;
    under_load(&mut reader, || stop(&mut cluster, &owner))?;
    cluster.check_alive()
}

#[test]
fn go_redis_keeps_reading_when_its_front_and_the_owner_stop() -> Result<()> {
    reads_through_stops(with_argument(go_redis()?, "--workload")?)
}

#[test]
fn ioredis_keeps_reading_when_its_front_and_the_owner_stop() -> Result<()> {
    reads_through_stops(with_argument(node("clients/node/workload.js")?, "ioredis")?)
}

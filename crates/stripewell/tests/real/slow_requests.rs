//! Requests that are legal, but as slow or as large as they may be.

use std::io::Write;
use std::net::Shutdown;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cluster::timeouts::{HEARTBEAT_INTERVAL, MAX_TURN, NODE_ROLL_CALL_WAIT, REPLACEMENT_TIMEOUT};
use testkit::raw_client::{RawClient, read_until_closed};
use testkit::{
    ClusterPlan, CoreWaitWatch, ProcessId, TEST_TIMEOUT, TestCluster, TurnWatch, wait_for,
};

use crate::fixture::with_cluster;
use crate::key_oracle::{KeyOracle, WrongAnswer};
use crate::program::{BINARY, small_plan};
use crate::scripts::RUNAWAY_TIMEOUT;

/// Tens of milliseconds.
const SLOW_SCRIPT: &str = "for i = 1, 2000000 do end";
/// How much of the silence that gets a node replaced is beyond what a sound node takes.
const EXCESS_SILENCE: Duration =
    REPLACEMENT_TIMEOUT.saturating_sub(HEARTBEAT_INTERVAL).saturating_sub(MAX_TURN);

/// Plays a scene in which no node may be found silent.
///
/// A turn is bounded in CPU time, but silence is measured in real time, so a node that gets no core is
/// rightly replaced. A failed round is void only if the kernel shows that of every node that was found
/// silent: it waited for all of a silence but what a sound node takes between two heartbeats, or takes to
/// answer a roll call. A wrong answer is never void, and a void round is no pass.
fn unless_starved(plan: ClusterPlan, scene: impl Fn(&mut TestCluster) -> Result<()>) -> Result<()> {
    const ROUNDS: usize = 8;
    for _ in 0..ROUNDS {
        let mut cluster = TestCluster::start(plan.clone())?;
        let log =
            |cluster: &TestCluster| cluster.supervised(ProcessId::Controller(0)).process().log();
        let (watch, logged) = (CoreWaitWatch::start(&cluster), log(&cluster).len());
        let outcome = scene(&mut cluster);
        let (waits, log) = (watch.finish(), log(&cluster).split_off(logged));
        cluster.check_alive()?;
        let Err(error) = outcome else { return Ok(()) };

        let was_silent =
            |&node: &usize| log.contains(&format!("{} is silent", cluster.address(node)));
        let silent = Vec::from_iter(cluster.nodes().filter(was_silent));
        let was_starved = |&node: &usize| {
            waits[node].reached(EXCESS_SILENCE, REPLACEMENT_TIMEOUT)
                || waits[node].reached(NODE_ROLL_CALL_WAIT - MAX_TURN, NODE_ROLL_CALL_WAIT)
        };
        if error.is::<WrongAnswer>() || silent.is_empty() || !silent.iter().all(was_starved) {
            return Err(error.context(format!("the controller logged:\n{log}")));
        }
        eprintln!("a void round, since the nodes {silent:?} got no core: {error:#}");
    }
    bail!("the machine starved a node in each of {ROUNDS} rounds")
}

/// Has a client `hog` one node, while others write. No node may be replaced.
fn replaces_nobody(hog: impl Fn(&mut RawClient, &str) -> Result<()>) -> Result<()> {
    // Brief silence replaces only where a stripe has slack to spare.
    unless_starved(ClusterPlan { nodes: 6, k: 3, m: 2, ..small_plan() }, |cluster| {
        let mut oracle = KeyOracle::fill(cluster)?;
        let version = cluster.status()?["version"].take();
        let (mut client, key) = connect(cluster)?;
        let turns = TurnWatch::start(cluster, 0)?;
        let outcome = oracle.during(|| hog(&mut client, &key));
        // No lack of a core makes a turn take more CPU time, so this voids no round.
        let longest = turns.finish()?;
        assert!(longest < EXCESS_SILENCE, "the node ran for {longest:?} while a PING waited");
        outcome?;
        ensure!(cluster.status()?["version"] == version, "the map has changed");
        Ok(())
    })
}

fn connect(cluster: &TestCluster) -> Result<(RawClient, String)> {
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    Ok((client, key))
}

/// Runs a transaction that writes `key`, and then has no end. It must be rolled back.
fn overrun(client: &mut RawClient, key: &str) -> Result<()> {
    client.require(&["MULTI"])?;
    client.require(&["SET", key, "rolled back"])?;
    client.send(&["EVAL", SLOW_SCRIPT, "1", key], 20)?;
    client.require_replies(20)?;
    client.require(&[
        "EVAL",
        "local a = ('a'):rep(1e6) while true do local _ = a < a end",
        "1",
        key,
    ])?;
    client.stream.set_read_timeout(Some(RUNAWAY_TIMEOUT))?;
    let reply = client.call(&["EXEC"])?;
    ensure!(reply.starts_with("-ERR") && reply.contains("rolled back"), "EXEC gave {reply:.80}");
    Ok(())
}

#[test]
fn a_pipeline_of_slow_scripts_replaces_nobody() -> Result<()> {
    replaces_nobody(|client, key| {
        client.send(&["EVAL", SLOW_SCRIPT, "1", key], 150)?;
        client.require_replies(150)
    })
}

#[test]
fn a_transaction_of_slow_scripts_is_rolled_back_and_replaces_nobody() -> Result<()> {
    replaces_nobody(|client, key| {
        overrun(client, key)?;
        ensure!(client.call(&["EXISTS", key])? == "0", "its write was kept");
        Ok(())
    })
}

#[test]
fn a_write_that_grows_its_lane_by_megabytes_succeeds() {
    with_cluster(ClusterPlan::new(BINARY), |cluster, _| {
        let (mut client, tag) = connect(cluster)?;
        let pairs: Vec<_> =
            (0..700).map(|n| [format!("{{{tag}}}{n}"), format!("{n:04}").repeat(1024)]).collect();
        let words = pairs.iter().flatten().map(String::as_str);
        let mset: Vec<_> = ["MSET"].into_iter().chain(words).collect();
        let reply = client.call(&mset)?;
        ensure!(reply == "OK", "MSET gave {reply}");
        for [key, value] in &pairs {
            ensure!(client.call(&["GET", key])? == *value, "{key} is wrong");
        }
        Ok(())
    });
}

#[test]
fn cheap_requests_go_ahead_of_a_crowd_of_costly_ones() -> Result<()> {
    unless_starved(small_plan(), |cluster| {
        let (mut cheap, key) = connect(cluster)?;
        let cheap_script = ["EVAL", "return 1", "0"];
        ensure!(cheap.call(&cheap_script)? == "1");
        let mut hogs = Vec::new();
        for _ in 0..300 {
            let mut hog = RawClient::connect(cluster.address(0))?;
            hog.require(&["CLIENT", "SETNAME", "hog"])?;
            hogs.push(hog);
        }
        for hog in &mut hogs {
            hog.send(&["EVAL", "while true do end", "0"], 1)?;
            hog.stream.set_nonblocking(true)?;
        }

        ensure!(RawClient::connect(cluster.address(0))?.call(&["PING"])? == "PONG");
        let reply = cheap.call(&["SET", &key, "1"])?;
        ensure!(reply == "OK", "SET gave {reply}");
        ensure!(cheap.call(&cheap_script)? == "1");
        let answered = hogs.iter().filter(|hog| hog.stream.peek(&mut [0]).is_ok()).count();
        ensure!(
            answered < hogs.len() / 2,
            "three cheap requests waited for {answered} costly ones"
        );
        Ok(())
    })
}

fn error_replies(info: &str) -> Result<usize> {
    let count = info.lines().find_map(|line| line.strip_prefix("total_error_replies:"));
    Ok(count.context("INFO has no count of errors")?.trim().parse()?)
}

#[test]
fn cheap_requests_go_ahead_of_a_crowd_that_only_looks_cheap() -> Result<()> {
    unless_starved(small_plan(), |cluster| {
        let (mut cheap, key) = connect(cluster)?;
        ensure!(cheap.call(&["SET", &key, &"v".repeat(100_000)])? == "OK");
        let mget: Vec<_> = ["MGET"].into_iter().chain([&key[..]; 1000]).collect();
        // `MGET` has the `Fast` flag, and each connection's earlier scripts were quick.
        for costly in [&mget[..], &["EVAL", "while true do end", "0"]] {
            let mut hogs = Vec::new();
            for _ in 0..200 {
                let mut hog = RawClient::connect(cluster.address(0))?;
                (0..2).try_for_each(|_| hog.require(&["EVAL", "return 1", "0"]))?;
                hogs.push(hog);
            }
            // The crowd arrives at once, and the node itself counts the answers, each of which is an error.
            // So it does not matter when this thread gets to run, provided that the pause replaces nobody.
            let before = error_replies(&cheap.call(&["INFO", "stats"])?)?;
            cluster.pause(ProcessId::Controller(0));
            cluster.pause(ProcessId::Node(0));
            hogs.iter_mut().try_for_each(|hog| hog.send(costly, 1))?;
            let mut newcomer = RawClient::connect(cluster.address(0))?;
            newcomer.stream.write_all(b"PING\r\nINFO stats\r\n")?;
            cluster.resume(ProcessId::Node(0));
            cluster.resume(ProcessId::Controller(0));

            ensure!(newcomer.reply()? == "PONG");
            let answered = error_replies(&newcomer.reply()?)? - before;
            ensure!(answered < hogs.len() / 4, "a PING waited for {answered} of {}", costly[0]);
            let mut replies =
                hogs.iter_mut().map(RawClient::reply).collect::<Result<Vec<_>, _>>()?;
            replies.retain(|reply| !reply.starts_with("-OVERLOADED"));
            ensure!(!replies.is_empty(), "no {} has run", costly[0]);
            for reply in replies {
                ensure!(reply.starts_with("-ERR"), "{} gave {reply:.80}", costly[0]);
            }
            ensure!(error_replies(&cheap.call(&["INFO", "stats"])?)? - before == hogs.len());
        }
        Ok(())
    })
}

#[test]
fn a_crowd_that_has_waited_for_a_lease_goes_back_to_the_fair_queue() -> Result<()> {
    a_get_overtakes_a_crowd_that_has_waited(200, 10)
}

/// So many take longer to try than a request is held.
#[test]
fn a_crowd_that_is_overdue_goes_back_to_the_fair_queue_too() -> Result<()> {
    a_get_overtakes_a_crowd_that_has_waited(800, 20)
}

fn a_get_overtakes_a_crowd_that_has_waited(crowd: usize, head_start: usize) -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let (mut cheap, key) = connect(&cluster)?;
    let hogs = (0..crowd).map(|_| RawClient::connect(cluster.address(0)));
    let mut hogs = hogs.collect::<Result<Vec<_>, _>>()?;
    hogs.iter_mut().try_for_each(|hog| hog.require(&["PING"]))?;

    // The node wakes without a lease, so every script has to wait for one. It must keep its lanes.
    cluster.pause(ProcessId::Controller(0));
    cluster.pause(ProcessId::Node(0));
    // Requests this long count as bulk loads, which an overloaded node queues and does not refuse.
    let padding = "x".repeat(8 << 10);
    for hog in &mut hogs {
        hog.send(&["EVAL", "while true do end", "1", &key, &padding], 1)?;
    }
    std::thread::sleep(Duration::from_secs(2));
    cluster.resume(ProcessId::Node(0));
    hogs.iter().try_for_each(|hog| hog.stream.set_nonblocking(true))?;
    let answered = || hogs.iter().filter(|hog| hog.stream.peek(&mut [0]).is_ok()).count();
    wait_for("some scripts to end", TEST_TIMEOUT, || {
        ensure!(answered() >= head_start);
        Ok(())
    })?;

    let before = answered();
    let reply = cheap.call(&["GET", &key])?;
    let overtaken = answered() - before;
    assert!(!reply.starts_with('-') && before < hogs.len() / 2, "{reply}, after {before} scripts");
    assert!(overtaken < hogs.len() / 4, "a GET waited for {overtaken} scripts");
    Ok(())
}

/// A turn in the fair queue comes later than room or a permit is kept for.
#[test]
fn a_large_write_that_needs_room_and_permits_is_saved_beside_a_crowd() -> Result<()> {
    let node_flags = vec!["--memory".into(), "128MiB".into()];
    let mut cluster = TestCluster::start(ClusterPlan { node_flags, ..small_plan() })?;
    let (mut writer, key) = connect(&cluster)?;
    // The node must keep its lanes, even if it gets no core.
    cluster.pause(ProcessId::Controller(0));
    let hogs = (0..24).map(|_| RawClient::connect(cluster.address(0)));
    let mut hogs = hogs.collect::<Result<Vec<_>, _>>()?;
    for hog in &mut hogs {
        hog.send(&["EVAL", "while true do end", "1", &key], 500)?;
    }
    hogs.iter_mut().try_for_each(|hog| hog.require_replies_or(1, &["ERR", "OVERLOADED"]))?;

    let mut random = 1_u64;
    let value = String::from_iter((0..1_000_000).map(|_| {
        random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        char::from(b'0' + (random >> 58) as u8)
    }));
    wait_for("the write to be saved", TEST_TIMEOUT, || {
        let reply = writer.call(&["SET", &key, &value])?;
        ensure!(reply == "OK", "{reply}");
        Ok(())
    })
}

#[test]
fn sweeps_end_though_their_clients_hangups_are_stuck_behind_unread_input() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let (mut client, tag) = connect(&cluster)?;
    for number in 0..20_000 {
        client.send(&["SET", &format!("{{{tag}}}{}{number}", "a".repeat(1000)), ""], 1)?;
    }
    client.require_replies(20_000)?;

    let (slow_pattern, padding) = (format!("*{}b", "a".repeat(500)), b"PING\r\n".repeat(20_000));
    for _ in 0..20 {
        let mut gone = RawClient::connect(cluster.address(0))?;
        gone.send(&["KEYS", &slow_pattern], 1)?;
        gone.stream.set_write_timeout(Some(Duration::from_millis(50)))?;
        while gone.stream.write(&padding).is_ok() {}
    }
    wait_for("the sweeps to end", TEST_TIMEOUT, || {
        let info = client.call(&["INFO", "clients"])?;
        ensure!(info.contains("connected_clients:1\r\n"), "{info}");
        Ok(())
    })
}

#[test]
fn sweeps_end_when_their_clients_have_gone() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let (mut client, tag) = connect(&cluster)?;
    for number in 0..2000 {
        client.send(&["SET", &format!("{{{tag}}}{}{number}", "a".repeat(1000)), ""], 1)?;
    }
    client.require_replies(2000)?;

    let mut half_closed = RawClient::connect(cluster.address(0))?;
    half_closed.send(&["KEYS", "nothing*"], 1)?;
    half_closed.stream.shutdown(Shutdown::Write)?;
    assert_eq!(read_until_closed(half_closed.stream)?, b"*0\r\n");

    // Each takes seconds. Some are followed by more input than the node reads while they run.
    let slow_pattern = format!("*{}b", "a".repeat(500));
    for number in 0..300 {
        let mut gone = RawClient::connect(cluster.address(0))?;
        gone.send(&["KEYS", &slow_pattern], if number % 4 == 0 { 640 } else { 1 })?;
    }
    wait_for("the sweeps to end", TEST_TIMEOUT, || {
        let info = client.call(&["INFO", "clients"])?;
        ensure!(info.contains("connected_clients:1\r\n"), "{info}");
        Ok(())
    })
}

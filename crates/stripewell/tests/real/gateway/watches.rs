//! A watch whose gateway ends before its transaction.

use std::net::Shutdown;
use std::time::Duration;

use cluster::timeouts::LOST_WATCH_MEMORY;
use rustix::process::Signal;
use socket2::SockRef;
use testkit::ProcessId;
use testkit::known_bug::{Outcome, expect_failure};

use super::*;
use crate::stock_clients::{StockClient, node};

/// Waits until a node takes a gateway's silence about a watching client for a fault.
fn outlast_keepalives() {
    std::thread::sleep(Duration::from_millis(2200));
}

fn ioredis(gateway: &TestGateway) -> Result<StockClient> {
    StockClient::start(node("clients/node/single.js")?.arg(gateway.port.address().to_string()))
}

#[test]
fn no_transaction_of_ioredis_runs_without_its_watch_after_a_restart_of_its_gateway() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut gateway = TestGateway::start(&cluster, "")?;
    let mut client = ioredis(&gateway)?;
    for (signal, key) in [(Signal::TERM, "coins"), (Signal::KILL, "gems")] {
        assert_eq!(client.ask(&format!("watch {key}"))?, "OK");
        gateway.process.signal(signal);
        wait_for("the gateway to exit", TEST_TIMEOUT, || {
            gateway.process.ended().context("it runs")
        })?;
        gateway = TestGateway::on(gateway.port, &cluster.addresses().join(","), cluster.dir(), "")?;
        assert_eq!(gateway.client()?.call(&["SET", key, "saved"])?, "OK");

        let reply = client.ask(&format!("multi set {key} stale"))?;
        ensure!(reply.starts_with("ERROR UNCERTAIN"), "{reply}");
        assert_eq!(client.ask(&format!("watch {key}"))?, "OK");
        assert_eq!(client.ask(&format!("get {key}"))?, "saved");
        assert_eq!(client.ask(&format!("multi set {key} fresh"))?, ",OK");
    }
    Ok(())
}

#[test]
fn a_watch_that_ends_in_good_order_at_a_gateway_costs_no_later_transaction() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    for ending in [
        "quit",
        "reset",
        "unwatch",
        "multi, set b 1, exec",
        "hello 3, multi, exec",
        "multi, set a 2, exec",
        "ping",
    ] {
        let mut client = gateway.client()?;
        pipeline(&mut client, &format!("watch a, {ending}"))?;
        client.stream.shutdown(Shutdown::Write)?;
        read_until_closed(client.stream)?;
        let replies = pipeline(&mut gateway.client()?, "multi, set a 1, exec")?;
        assert_eq!(replies[2], r"exec -> *1\r\n+OK\r\n", "after {ending}");
    }
    Ok(())
}

/// Sends a transaction on a new connection, as ioredis does with one whose connection has ended. It must not run.
fn assert_stale_transaction_is_refused(gateway: &TestGateway, key: &str) -> Result<()> {
    let mut client = gateway.client()?;
    let replies = pipeline(&mut client, &format!("multi, set {key} stale, exec"))?;
    ensure!(replies[2].contains("-UNCERTAIN"), "{replies:?}");
    assert_eq!(client.call(&["get", key])?, "saved");
    let replies = pipeline(&mut client, &format!("watch {key}, multi, set {key} fresh, exec"))?;
    ensure!(replies[3].contains("+OK"), "{replies:?}");
    Ok(())
}

/// A client of `gateway` whose watch of `key` has been broken.
fn break_watch(gateway: &TestGateway, key: &str) -> Result<RawClient> {
    let mut client = gateway.client()?;
    assert_eq!(client.call(&["watch", key])?, "OK");
    assert_eq!(gateway.client()?.call(&["SET", key, "saved"])?, "OK");
    Ok(client)
}

#[test]
fn no_transaction_runs_without_its_watch_if_its_gateway_falls_silent() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let (mut silent, other) =
        (TestGateway::start(&cluster, "")?, TestGateway::start(&cluster, "")?);
    let _client = break_watch(&silent, "coins")?;
    let mut undisturbed = silent.client()?;
    assert_eq!(undisturbed.call(&["watch", "gems"])?, "OK");
    silent.process.pause();
    outlast_keepalives();
    assert_stale_transaction_is_refused(&other, "coins")?;
    // This transaction would have run with its watch too.
    ensure!(pipeline(&mut other.client()?, "multi, incr gems, exec")?[2].contains(":1"));
    Ok(())
}

#[test]
fn a_client_that_leaves_a_gateway_in_calm_gives_its_watch_up() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let ends: [fn(RawClient) -> Result<()>; 2] = [|_| Ok(()), reset];
    for (key, end) in ["a", "b"].into_iter().zip(ends) {
        end(break_watch(&gateway, key)?)?;
        assert_new_connection_runs(&gateway, &format!("multi, set {key} 1, exec"))?;
    }
    outlast_keepalives();
    assert_new_connection_runs(&gateway, "multi, set a 2, exec")?;
    assert_new_connection_runs(&gateway, "multi, set b 2, exec")
}

#[test]
fn no_transaction_runs_without_its_watch_if_its_client_is_cut_off_from_its_gateway() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let before_exec = break_watch(&gateway, "coins")?;
    lose_all_input(&before_exec.stream)?;
    let _before_reply = lose_reply_to_exec(&gateway, "gems")?;
    outlast_keepalives();
    assert_stale_transaction_is_refused(&gateway, "coins")?;
    assert_stale_transaction_is_refused(&gateway, "gems")
}

/// A client that is cut off from the reply to a transaction on `key`, which has rightly failed.
fn lose_reply_to_exec(gateway: &TestGateway, key: &str) -> Result<RawClient> {
    let mut client = break_watch(gateway, key)?;
    lose_all_input(&client.stream)?;
    let requests = format!("multi\r\nset {key} stale\r\nexec\r\nSET done 1\r\n");
    client.stream.write_all(requests.as_bytes())?;
    await_value(gateway, "done", "1")?;
    Ok(client)
}

#[test]
fn the_watches_of_connected_clients_cost_no_new_connection_its_transaction() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut clients = vec![break_watch(&gateway, "{a}idle")?];
    outlast_keepalives();
    for (count, first) in (1..).zip(["ping", "watch a", "watch a"]) {
        let client = clients.push_mut(gateway.client()?);
        let replies = pipeline(client, &format!("{first}, multi, incr a, exec"))?;
        assert_eq!(replies[3], format!(r"exec -> *1\r\n:{count}\r\n"));
    }
    Ok(())
}

#[test]
fn a_flush_breaks_a_watch_that_a_client_has_left_at_a_gateway() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut client = gateway.client()?;
    pipeline(&mut client, "set coins 100, watch coins")?;
    lose_all_input(&client.stream)?;
    outlast_keepalives();
    let replies = pipeline(&mut gateway.client()?, "flushall, multi, set coins 101, exec")?;
    ensure!(replies[3].contains("-UNCERTAIN"), "{replies:?}");
    Ok(())
}

fn reset(client: RawClient) -> Result<()> {
    Ok(SockRef::from(&client.stream).set_linger(Some(Duration::ZERO))?)
}

fn assert_new_connection_runs(gateway: &TestGateway, requests: &str) -> Result<()> {
    let replies = pipeline(&mut gateway.client()?, requests)?;
    ensure!(replies.last().is_some_and(|reply| reply.contains("+OK")), "{replies:?}");
    Ok(())
}

#[test]
fn a_dead_client_s_watch_stops_no_transaction_that_does_not_need_it() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut dead = gateway.client()?;
    assert_eq!(dead.call(&["watch", "a"])?, "OK");
    lose_all_input(&dead.stream)?;
    outlast_keepalives();
    // The watch is intact until this has run.
    assert_new_connection_runs(&gateway, "get a, multi, set a 1, exec")?;

    // This may be the same program, which has read the key under its first watch. Its next try cannot be.
    let (mut client, requests) = (gateway.client()?, "watch a, multi, set a 2, exec");
    assert_eq!(pipeline(&mut client, requests)?[3], r"exec -> *-1\r\n");
    ensure!(pipeline(&mut client, requests)?[3].contains("+OK"));
    Ok(())
}

#[test]
fn a_transaction_whose_reply_is_lost_stops_only_its_own_repeat() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let _dead = lose_reply_to_exec(&gateway, "gems")?;
    outlast_keepalives();
    assert_new_connection_runs(&gateway, "multi, set {gems}other 1, exec")?;
    assert_stale_transaction_is_refused(&gateway, "gems")
}

#[test]
fn no_transaction_runs_without_its_watch_after_a_long_cut() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (first_of_two, before_exec) = (break_watch(&gateway, "a")?, break_watch(&gateway, "b")?);
    [&first_of_two, &before_exec].iter().try_for_each(|it| lose_all_input(&it.stream))?;
    let before_reply = lose_reply_to_exec(&gateway, "c")?;
    std::thread::sleep(LOST_WATCH_MEMORY + Duration::from_secs(2));

    // The library gives its connection up, and goes on where it was.
    for (client, key) in [(before_exec, "b"), (before_reply, "c")] {
        reset(client)?;
        assert_stale_transaction_is_refused(&gateway, key)?;
    }
    let replies = pipeline(&mut gateway.client()?, "watch {a}second, multi, set a stale, exec")?;
    assert_eq!(replies[3], r"exec -> *-1\r\n");
    Ok(())
}

#[test]
fn no_transaction_runs_without_its_watch_after_its_gateway_has_hung_for_long() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let (mut hung, other) = (TestGateway::start(&cluster, "")?, TestGateway::start(&cluster, "")?);
    let key_of = |node| RawClient::connect(cluster.address(node))?.own_key();
    let (moving, staying) = (key_of(0)?, key_of(1)?);
    let _clients = [break_watch(&hung, &moving)?, break_watch(&hung, &staying)?];
    hung.process.pause();
    std::thread::sleep(LOST_WATCH_MEMORY + Duration::from_secs(2));

    cluster.terminate(ProcessId::Node(0))?;
    await_value(&other, &moving, "saved")?;
    assert_stale_transaction_is_refused(&other, &moving)?;
    drop(hung);
    assert_stale_transaction_is_refused(&other, &staying)
}

#[test]
fn no_transaction_runs_without_a_long_watch_whose_node_and_gateway_die_together() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let (dying, other) = (TestGateway::start(&cluster, "")?, TestGateway::start(&cluster, "")?);
    let key = RawClient::connect(cluster.address(0))?.own_key()?;
    let _client = break_watch(&dying, &key)?;
    std::thread::sleep(LOST_WATCH_MEMORY + Duration::from_secs(2));
    cluster.kill(ProcessId::Node(0));
    drop(dying);
    await_value(&other, &key, "saved")?;
    assert_stale_transaction_is_refused(&other, &key)
}

#[test]
fn no_script_that_declares_no_key_runs_without_the_watch_of_its_transaction() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let (dying, other) = (TestGateway::start(&cluster, "")?, TestGateway::start(&cluster, "")?);
    let _client = break_watch(&dying, "lost")?;
    drop(dying);
    let cut_off = break_watch(&other, "left")?;
    lose_all_input(&cut_off.stream)?;
    outlast_keepalives();
    for key in ["lost", "left"] {
        let script = format!("eval return(redis.call(unpack(ARGV))) 0 set {key} stale");
        let replies = pipeline(&mut other.client()?, &format!("multi, {script}, exec, get {key}"))?;
        ensure!(replies[2].contains("-UNCERTAIN") && replies[3].contains("saved"), "{replies:?}");
    }
    Ok(())
}

#[test]
fn limit_a_transaction_that_only_publishes_runs_without_its_lost_watch() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let (dying, gateway) = (TestGateway::start(&cluster, "")?, TestGateway::start(&cluster, "")?);
    let _client = break_watch(&dying, "coins")?;
    drop(dying);
    let reply = pipeline(&mut gateway.client()?, "multi, publish news stale, exec")?.remove(2);
    expect_failure(|| Ok(if reply.contains("*1") { Outcome::Shown(reply) } else { Outcome::Held }))
}

/// A client that returns through another load balancer sends these very bytes, and its transaction must not run.
#[test]
fn limit_a_dead_client_s_watch_refuses_the_first_transaction_of_another() -> Result<()> {
    expect_failure(|| {
        let cluster = TestCluster::start(small_plan())?;
        let gateway = TestGateway::start(&cluster, "")?;
        let dead = break_watch(&gateway, "coins")?;
        lose_all_input(&dead.stream)?;
        outlast_keepalives();
        let replies = pipeline(&mut gateway.client()?, "multi, set {coins}other 1, exec")?;
        Ok(if replies[2].contains("+OK") {
            Outcome::Held
        } else {
            Outcome::Shown(format!("{replies:?}"))
        })
    })
}

/// A gateway gets these very bytes if one client has its reply and exits, and another sends the same transaction.
#[test]
fn limit_a_watched_transaction_runs_twice_if_a_proxy_loses_its_reply() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut proxy = gateway.client()?;
    pipeline(&mut proxy, "watch coins, multi, incr coins, exec")?;
    drop(proxy);
    let mut client = gateway.client()?;
    pipeline(&mut client, "multi, incr coins, exec")?;
    let coins = client.call(&["get", "coins"])?;
    expect_failure(|| Ok(if coins == "1" { Outcome::Held } else { Outcome::Shown(coins.into()) }))
}

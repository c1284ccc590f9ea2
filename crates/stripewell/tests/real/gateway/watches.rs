//! A watch whose gateway ends before its transaction.

use std::net::Shutdown;

use rustix::process::Signal;

use super::*;
use crate::stock_clients::{StockClient, node};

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
    // A watch that is left open at a close stays for a while, so that ending comes last.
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
    assert_stale_transaction_is_refused(&other, "coins")?;
    // This transaction would have run with its watch too.
    ensure!(pipeline(&mut other.client()?, "multi, incr gems, exec")?[2].contains(":1"));
    Ok(())
}

#[test]
fn no_transaction_runs_without_its_watch_if_a_balancer_closes_in_good_order() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let client = break_watch(&gateway, "coins")?;
    client.stream.shutdown(Shutdown::Write)?;
    read_until_closed(client.stream)?;
    assert_stale_transaction_is_refused(&gateway, "coins")
}

#[test]
fn no_transaction_runs_without_its_watch_if_its_client_is_cut_off_from_its_gateway() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let before_exec = break_watch(&gateway, "coins")?;
    lose_all_input(&before_exec.stream)?;
    assert_stale_transaction_is_refused(&gateway, "coins")?;

    let mut before_reply = break_watch(&gateway, "gems")?;
    lose_all_input(&before_reply.stream)?;
    before_reply.stream.write_all(b"multi\r\nset gems stale\r\nexec\r\nSET done 1\r\n")?;
    await_value(&gateway, "done", "1")?;
    assert_stale_transaction_is_refused(&gateway, "gems")
}

#[test]
fn the_watches_of_connected_clients_cost_no_new_connection_its_transaction() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut clients = vec![break_watch(&gateway, "{a}idle")?];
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
    let replies = pipeline(&mut gateway.client()?, "flushall, multi, set coins 101, exec")?;
    ensure!(replies[3].contains("-UNCERTAIN"), "{replies:?}");
    Ok(())
}

#[test]
fn a_dead_client_s_watch_stops_no_watched_transaction_for_long() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let dead = break_watch(&gateway, "coins")?;
    lose_all_input(&dead.stream)?;
    wait_for("a new connection's transaction to run", TEST_TIMEOUT, || {
        let replies =
            pipeline(&mut gateway.client()?, "watch coins, multi, set coins fresh, exec")?;
        ensure!(replies[3].contains("+OK"), "{replies:?}");
        Ok(())
    })
}

//! A watch whose gateway ends before its transaction.

use rustix::process::Signal;
use testkit::known_bug::{Outcome, expect_failure};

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
    for ending in
        ["quit", "reset", "unwatch", "ping", "multi, set b 1, exec", "hello 3, multi, exec"]
    {
        let mut client = gateway.client()?;
        pipeline(&mut client, &format!("watch a, {ending}"))?;
        client.stream.shutdown(std::net::Shutdown::Write)?;
        read_until_closed(client.stream)?;
        let replies = pipeline(&mut gateway.client()?, "multi, set a 1, exec")?;
        assert_eq!(replies[2], r"exec -> *1\r\n+OK\r\n", "after {ending}");
    }
    Ok(())
}

#[test]
fn known_bug_a_transaction_runs_without_its_watch_if_its_gateway_falls_silent() -> Result<()> {
    expect_failure(|| {
        let cluster = TestCluster::start(small_plan())?;
        let (mut silent, other) =
            (TestGateway::start(&cluster, "")?, TestGateway::start(&cluster, "")?);
        let mut client = silent.client()?;
        ensure!(client.call(&["watch", "coins"])? == "OK");
        silent.process.pause();
        let mut client = other.client()?;
        ensure!(other.client()?.call(&["SET", "coins", "saved"])? == "OK");
        let replies = pipeline(&mut client, "multi, set coins stale, exec")?;
        Ok(match &*client.call(&["get", "coins"])? {
            "saved" => Outcome::Held,
            _ => Outcome::Shown(format!("{replies:?}")),
        })
    })
}

//! Planted panics on real processes. Only one in the stripe protocol ends a node.

use anyhow::{Result, ensure};
use testkit::raw_client::RawClient;
use testkit::{ClusterPlan, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::await_status;
use crate::key_oracle::KeyOracle;
use crate::program::small_plan;

/// A client of the first node, and a hash tag that this node serves.
fn cluster_with_panics() -> Result<(TestCluster, RawClient, String)> {
    let env = vec![("STRIPEWELL_PLANT_PANICS".to_owned(), "1".to_owned())];
    let cluster = TestCluster::start(ClusterPlan { env, ..small_plan() })?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let tag = format!("{{{}}}", client.own_key()?);
    Ok((cluster, client, tag))
}

#[test]
fn panics_in_commands_and_in_maintenance_end_no_node() -> Result<()> {
    let (mut cluster, mut client, tag) = cluster_with_panics()?;
    let mut oracle = KeyOracle::fill(&cluster)?;
    let [kept, refused, read, expiring] =
        ["kept", "panic:transaction", "panic:lone-read", "panic:maintenance"]
            .map(|name| format!("{tag}{name}"));
    oracle.during(|| {
        client.require(&["MSET", &kept, "old", &read, "value"])?;
        for _ in 0..100 {
            let reply = client.call(&["MSET", &kept, "new", &refused, "new"])?;
            ensure!(reply.contains("ERR the request met a bug"), "{reply}");
            ensure!(client.call(&["GET", &kept])?.contains("old"));
            ensure!(client.call(&["GET", &read])?.contains("value"));
        }
        client.require(&["SET", &expiring, "value", "PX", "1"])
    })?;
    await_status(&cluster, "both warnings", |status| {
        let warns = |text| status.warnings.iter().any(|warning| warning.contains(text));
        warns("Bugs have stopped") && warns("A bug stops the maintenance")
    })?;
    let log = cluster.supervised(ProcessId::Node(0)).process().log();
    ensure!(log.contains("panic:transaction is planted"), "the log has:\n{log}");
    cluster.check_alive()
}

#[test]
fn a_panic_in_the_stripe_protocol_ends_its_node() -> Result<()> {
    let (mut cluster, mut client, tag) = cluster_with_panics()?;
    ensure!(client.call(&["SET", &format!("{tag}panic:stripe"), "value"]).is_err());
    let ending = wait_for("the node to end", TEST_TIMEOUT, || match cluster.check_alive() {
        Ok(()) => anyhow::bail!("it is alive"),
        Err(ending) => Ok(ending.to_string()),
    })?;
    ensure!(ending.contains("SIGABRT"), "{ending}");
    Ok(())
}

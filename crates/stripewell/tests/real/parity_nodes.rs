//! A pod that is wide enough for groups, under load from a stock client.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use status::{ClusterStatus, Health, NodeStatus};
use testkit::program::CapturedRun;
use testkit::{ClusterPlan, LinkMode, ProcessId, TestCluster};

use crate::fixture::{await_status, member};
use crate::loaded::{await_writes, under_load};
use crate::program::{BINARY, stripewell};

/// Eight hosts at 4+2, each with two data nodes and a parity node.
fn plan() -> ClusterPlan {
    let controller_flags = vec!["--stripes=48".into()];
    ClusterPlan { nodes: 24, nodes_per_host: 3, controller_flags, ..ClusterPlan::new(BINARY) }
}

/// Waits until this many nodes each hold lanes of one kind, and a third of them parities.
fn await_groups(cluster: &TestCluster, nodes: usize) -> Result<ClusterStatus> {
    await_status(cluster, "every lane to be at home", |status| {
        let count = |is_counted: fn(&NodeStatus) -> bool| {
            status.nodes.iter().filter(|&node| is_counted(node)).count()
        };
        status.health == Health::Protected
            && status.repair.moves == 0
            && count(|node| node.data_lanes > 0) == nodes / 3 * 2
            && count(|node| node.parity_lanes > 0) == nodes / 3
            && count(|node| node.lanes() > 0) == nodes
    })
}

#[test]
fn groups_outlast_two_deaths_their_replacements_growth_and_drains() {
    under_load(plan(), |cluster, load| {
        await_groups(cluster, 24)?;
        ensure!(cluster.run(&["status", "--all"])?.matches("  parity  ").count() >= 8);

        let two_hosts = Vec::from_iter((0..6).map(ProcessId::Node));
        cluster.kill_at_once(&two_hosts);
        await_status(cluster, "the two hosts to be rebuilt", |status| {
            let holders = status.nodes.iter().filter(|node| node.lanes() > 0);
            status.health == Health::Protected && holders.count() == 18
        })?;
        await_writes(load)?;
        two_hosts.into_iter().try_for_each(|node| cluster.restart(node))?;
        await_groups(cluster, 24)?;

        (0..6).try_for_each(|_| cluster.add_node(&[]).map(drop))?;
        await_groups(cluster, 30)?;
        await_writes(load)?;
        for node in 6..12 {
            cluster.run(&["drain", &cluster.address(node)])?;
        }
        await_groups(cluster, 24)?;
        await_writes(load)
    });
}

/// A node that is short of requests asks all the holders of its stripes for leases, and so times them. This
/// load is in open loop, and keeps every node busy.
#[test]
fn a_slow_data_node_is_named_though_it_is_nobodys_parity() -> Result<()> {
    let plan = ClusterPlan { nodes: 12, breakable_links: true, ..ClusterPlan::new(BINARY) };
    let mut cluster = TestCluster::start(plan)?;
    let status = await_groups(&cluster, 12)?;
    let flags = "--keys 10000 --zipf 0 --read-share 0.9 --rate 8000 --threads 1 --duration 10m";
    let _load =
        CapturedRun::start(stripewell(&format!("bench {flags} --at {}", cluster.address(0))))?;
    await_status(&cluster, "the load to begin", |status| status.traffic.reads_per_s > 0)?;

    let is_data_node =
        |&node: &usize| member(&status, &cluster.address(node)).is_some_and(|it| it.slots > 0);
    let slow = cluster.nodes().find(is_data_node).context("no node has slots")?;
    for peer in cluster.nodes().filter(|&peer| peer != slow) {
        let lag = LinkMode::Lagging(Duration::from_millis(150));
        cluster.network().set(ProcessId::Node(slow), ProcessId::Node(peer), lag);
    }
    await_status(&cluster, "the slow node to be named", |status| {
        member(status, &cluster.address(slow)).is_some_and(|it| it.slowness.is_some())
    })?;
    cluster.check_alive()
}

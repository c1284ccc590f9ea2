//! A node whose links are slow is named and routed around, under load from a stock client.

use anyhow::ensure;
use status::Health;
use testkit::{ClusterPlan, LinkMode, ProcessId, TestCluster};

use crate::fixture::{await_response, await_status, member};
use crate::loaded::{await_writes, under_load};
use crate::program::BINARY;

/// Far longer than the stalls of a crowded machine, and too short for a link to count as stalled.
const LAG: LinkMode = LinkMode::Lagging(std::time::Duration::from_millis(150));

fn slow_down_last(cluster: &TestCluster) {
    for peer in 0..7 {
        cluster.network().set(ProcessId::Node(7), ProcessId::Node(peer), LAG);
    }
}

#[test]
fn a_node_with_slow_links_is_named_and_holds_no_lanes_until_it_is_well() {
    let plan = ClusterPlan { breakable_links: true, ..ClusterPlan::new(BINARY) };
    under_load(plan, |cluster, load| {
        let (address, controller) = (cluster.address(7), ProcessId::Controller(0));
        slow_down_last(cluster);
        let status = await_status(cluster, "the slow node to be emptied", |status| {
            status.health == Health::Protected
                && member(status, &address)
                    .is_some_and(|it| it.slowness.is_some() && it.lanes() == 0)
        })?;
        let named = format!("Host host7 is slow, at {address}");
        ensure!(status.warnings.iter().any(|it| it.starts_with(&named)), "{:?}", status.warnings);
        ensure!(cluster.run(&["status"])?.contains("Host host7 is slow"));
        await_response(cluster, controller, "/metrics", r#"stripewell_slow_host{host="host7"} 1"#)?;
        await_response(cluster, controller, "/view.json", &named)?;
        let log = cluster.supervised(controller).process().log();
        ensure!(log.contains(&format!("{address} is slow, and is put on probation")), "{log}");
        await_writes(load)?;

        cluster.network().heal();
        await_status(cluster, "its probation to end", |status| {
            member(status, &address).is_some_and(|it| it.slowness.is_none() && it.lanes() > 0)
        })?;
        Ok(())
    });
}

#[test]
fn two_nodes_die_beside_a_slow_one_and_no_key_is_lost() {
    let plan = ClusterPlan { breakable_links: true, ..ClusterPlan::new(BINARY) };
    under_load(plan, |cluster, _| {
        // The lanes are small, and would otherwise have left before the deaths.
        cluster.run(&["set", "repair-rate", "64KiB"])?;
        slow_down_last(cluster);
        await_status(cluster, "the slow node to be named", |it| !it.slow_nodes().is_empty())?;
        cluster.kill_at_once(&[ProcessId::Node(0), ProcessId::Node(1)]);
        cluster.network().heal();
        cluster.run(&["set", "repair-rate", "1GiB"])?;
        Ok(())
    });
}

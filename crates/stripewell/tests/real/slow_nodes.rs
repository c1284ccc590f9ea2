//! A node whose links are slow is named and routed around, under load from a stock client.

use std::time::Duration;

use anyhow::ensure;
use status::Health;
use testkit::{ClusterPlan, LinkMode, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::{await_response, await_status, member};
use crate::loaded::{await_writes, under_load};
use crate::program::BINARY;

/// Far longer than the stalls of a crowded machine, and too short for a link to count as stalled.
const LAG: LinkMode = LinkMode::Lagging(Duration::from_millis(150));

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

/// Its heartbeats come too seldom for it to be heard steadily, and too often for it to be silent.
#[test]
fn a_node_that_runs_for_a_moment_every_third_of_a_second_loses_its_lanes() {
    under_load(ClusterPlan::new(BINARY), |cluster, load| {
        let (address, node) = (cluster.address(7), ProcessId::Node(7));
        let (target, operator) = (cluster.address(0), cluster.operator());
        std::thread::scope(|scope| {
            let emptied = scope.spawn(|| {
                wait_for("the node to be emptied", TEST_TIMEOUT, || {
                    let status = serde_json::from_value(operator.status(&target)?)?;
                    ensure!(member(&status, &address).is_none_or(|it| it.lanes() == 0));
                    Ok(())
                })
            });
            while !emptied.is_finished() {
                cluster.pause(node);
                std::thread::sleep(Duration::from_millis(330));
                cluster.resume(node);
                std::thread::sleep(Duration::from_millis(20));
            }
            emptied.join().expect("it does not panic")
        })?;
        await_writes(load)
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

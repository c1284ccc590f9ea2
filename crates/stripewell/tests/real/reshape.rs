//! `stripewell set code` and `set stripes`, under load from a stock client whose every answer is checked.

use anyhow::{Result, ensure};
use status::ClusterStatus;
use testkit::{ClusterPlan, TestCluster};

use crate::fixture::await_status;
use crate::loaded::{await_writes, under_load};
use crate::returns::{await_rest, kill_at_once, plan, start, with_slow_repair};

/// Waits until the reshape has converted some more slots, and returns how many it has left.
fn await_progress(cluster: &TestCluster, slots_left: u32) -> Result<u32> {
    let left = |status: &ClusterStatus| status.reshape.as_ref().map_or(0, |it| it.slots_left);
    let status = await_status(cluster, "a batch to switch", |it| left(it) < slots_left)?;
    ensure!(left(&status) > 0, "the reshape has ended too soon");
    Ok(left(&status))
}

/// Counts the stripes, which must all have this `width`.
fn count_stripes(cluster: &mut TestCluster, width: usize) -> Result<usize> {
    let status = await_rest(cluster)?;
    let used = Vec::from_iter(status.stripes.iter().filter(|stripe| stripe.is_in_use()));
    ensure!(used.iter().all(|stripe| stripe.places.len() == width), "an old stripe is left");
    Ok(used.len())
}

#[test]
fn the_code_is_changed_under_load_through_two_deaths_and_a_restart_of_everything() {
    under_load(ClusterPlan { nodes: 10, ..plan() }, |cluster, load| {
        let refusal = cluster.run(&["set", "code", "10+2"]).unwrap_err();
        ensure!(format!("{refusal:#}").contains("needs 12 hosts"), "{refusal:#}");
        with_slow_repair(cluster, |cluster| {
            cluster.run(&["set", "code", "6+2", "--no-wait"])?;
            let left = await_progress(cluster, 16384)?;
            let everything = cluster.parts();
            cluster.kill_at_once(&everything);
            everything.iter().try_for_each(|&process| cluster.restart(process))?;
            cluster.wait_until("protected")?;
            await_writes(load)?;
            await_progress(cluster, left)?;
            [1, 2].into_iter().try_for_each(|node| cluster.kill_machine(node))
        })?;
        cluster.run(&["set", "code", "6+2"])?;
        count_stripes(cluster, 8).map(drop)
    });
}

#[test]
fn stripes_are_split_and_merged_under_load_while_nodes_restart() {
    under_load(plan(), |cluster, load| {
        for stripes in [64, 16] {
            cluster.run(&["set", "stripes", &stripes.to_string(), "--no-wait"])?;
            kill_at_once(cluster, 3..5);
            start(cluster, 3..5)?;
            cluster.run(&["set", "stripes", &stripes.to_string()])?;
            let count = count_stripes(cluster, 6)?;
            ensure!(count.abs_diff(stripes) <= stripes / 3, "there are {count} stripes");
            await_writes(load)?;
        }
        Ok(())
    });
}

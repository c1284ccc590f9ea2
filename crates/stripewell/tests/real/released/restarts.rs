//! An upgrade that stops every process, and starts this build on the same directories, under a load whose every
//! answer is checked.

use std::convert::identity;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use testkit::program::CapturedRun;
use testkit::{ClusterPlan, NodeJson, ProcessId, StoreKind, TEST_TIMEOUT, TestCluster, wait_for};
use torture::RunningLoad;

use super::{
    CONTROLLER, await_rest, await_status, kill_all, living, released_plan, start_with, stop_all,
};
use crate::fixture::with_cluster;
use crate::key_oracle::KeyOracle;
use crate::loaded::{await_writes, under_load};
use crate::program::BINARY;
use crate::returns::{start, with_slow_repair};

const ETCD: StoreKind = StoreKind::Etcd { controllers: 2 };

type Stop = fn(&mut TestCluster) -> Result<Vec<ProcessId>>;

/// Runs a scene under load, on a cluster of the last release that is at rest.
fn on_released(
    adjust: impl FnOnce(ClusterPlan) -> ClusterPlan,
    scene: impl FnOnce(&mut TestCluster, &RunningLoad) -> Result<()>,
) {
    let Some(plan) = released_plan() else { return };
    under_load(adjust(plan), |cluster, load| {
        await_rest(cluster)?;
        scene(cluster, load)
    });
}

/// Waits until a node has no whole lane, and writes have gone on without it.
fn await_replacement(cluster: &TestCluster, node: usize, load: &RunningLoad) -> Result<()> {
    await_status(cluster, "a node to be replaced", |status| {
        let mut lanes = status.stripes.iter().flat_map(|stripe| &stripe.places).flatten();
        lanes.all(|lane| !lane.whole || lane.address != cluster.address(node))
    })?;
    await_writes(load)
}

/// Upgrades a whole cluster, which must take every lane back and rebuild none.
fn upgrade_whole(store: StoreKind, stop: Stop) {
    let with_store = |plan| ClusterPlan { store, ..plan };
    on_released(with_store, |cluster, _| {
        let mut oracle = KeyOracle::fill(cluster)?;
        let lanes: usize = await_rest(cluster)?.nodes.iter().map(NodeJson::lanes).sum();
        let stopped_at = Instant::now();
        let stopped = stop(cluster)?;
        let taken_back = cluster.lanes_taken_back();
        start_with(BINARY, cluster, &stopped)?;
        oracle.disconnect();
        oracle.check()?;
        println!("every key had been read {:.2?} after the stop began", stopped_at.elapsed());
        await_rest(cluster)?;
        let taken_back = cluster.lanes_taken_back() - taken_back;
        ensure!(taken_back >= lanes as u64, "only {taken_back} of {lanes} lanes were taken back");
        oracle.churn()
    });
}

#[test]
fn a_cluster_of_the_release_is_upgraded_after_a_clean_stop() {
    upgrade_whole(StoreKind::File, stop_all);
}

#[test]
fn a_cluster_of_the_release_is_upgraded_after_kill_9() {
    upgrade_whole(StoreKind::File, kill_all);
}

#[test]
fn a_cluster_of_the_release_in_etcd_is_upgraded_after_a_clean_stop() {
    upgrade_whole(ETCD, stop_all);
}

#[test]
fn a_cluster_of_the_release_in_etcd_is_upgraded_after_kill_9() {
    upgrade_whole(ETCD, kill_all);
}

/// Upgrades a cluster whose first m machines never come back, which the old map does not know.
fn upgrade_without_m_hosts(nodes: usize, k: usize, m: usize) {
    let Some(plan) = released_plan() else { return };
    with_cluster(ClusterPlan { nodes, k, m, ..plan }, |cluster, oracle| {
        let mut stopped = kill_all(cluster)?;
        (0..m).try_for_each(|node| cluster.kill_machine(node))?;
        stopped.retain(|process| process.node().is_none_or(|node| node >= m));
        start_with(BINARY, cluster, &stopped)?;
        oracle.disconnect();
        oracle.check()?;
        // With only k hosts left, a write could have no parity, and is refused as it is without an upgrade.
        if nodes > k + m {
            oracle.churn()?;
        }
        start(cluster, 0..m)?;
        cluster.wait_until("protected")?;
        oracle.churn()
    });
}

#[test]
fn the_upgrade_goes_on_without_m_hosts() {
    upgrade_without_m_hosts(8, 4, 2);
}

#[test]
fn the_upgrade_goes_on_without_m_hosts_though_none_is_spare() {
    upgrade_without_m_hosts(5, 3, 2);
    upgrade_without_m_hosts(3, 2, 1);
}

#[test]
fn the_upgrade_takes_the_map_from_the_nodes_if_the_store_is_emptied() {
    on_released(identity, |cluster, _| {
        let stopped = kill_all(cluster)?;
        fs::remove_dir_all(cluster.dir().join("map"))?;
        start_with(BINARY, cluster, &stopped)
    });
}

const CHANGED_REPAIR_RATE: u64 = 77 << 20;

/// The contents of each file, if it exists.
fn read_all(files: &[PathBuf]) -> Vec<Option<Vec<u8>>> {
    files.iter().map(|path| fs::read(path).ok()).collect()
}

/// Changes the map, and upgrades with these `files` set back to before the change. The change must last.
fn upgrade_with_older(files: &[PathBuf], cluster: &mut TestCluster) -> Result<()> {
    let older = read_all(files);
    // The command returns once the store has the change, which the nodes may have yet to save.
    let dirs = cluster.nodes().filter_map(|node| cluster.state_dir(node));
    let node_maps = Vec::from_iter(dirs.map(|dir| [dir.join("map"), dir.join("map-changes")]));
    let older_maps = Vec::from_iter(node_maps.iter().map(|files| read_all(files)));
    cluster.run(&["set", "repair-rate", &CHANGED_REPAIR_RATE.to_string()])?;
    for (files, older) in node_maps.iter().zip(&older_maps) {
        wait_for("the change to be saved", TEST_TIMEOUT, || {
            (read_all(files) != *older).then_some(()).context("the files are as they were")
        })?;
    }
    let stopped = kill_all(cluster)?;
    ensure!(read_all(files) != older, "nothing would be set back");
    for (path, older) in files.iter().zip(older) {
        match older {
            Some(bytes) => fs::write(path, bytes)?,
            None if path.exists() => fs::remove_file(path)?,
            None => {}
        }
    }
    start_with(BINARY, cluster, &stopped)?;
    await_rest(cluster)?;
    ensure!(cluster.statuses()?.repair_rate() == CHANGED_REPAIR_RATE, "the change is lost");
    Ok(())
}

#[test]
fn the_upgrade_keeps_the_latest_map_if_the_store_is_behind() {
    on_released(identity, |cluster, _| {
        upgrade_with_older(&[cluster.dir().join("map/map")], cluster)
    });
}

#[test]
fn the_upgrade_keeps_the_latest_map_if_the_nodes_are_behind() {
    on_released(identity, |cluster, _| {
        let dirs = cluster.nodes().filter_map(|node| cluster.state_dir(node));
        let names = ["map", "map-changes", "tenancy"];
        let files = Vec::from_iter(dirs.flat_map(|dir| names.map(|name| dir.join(name))));
        upgrade_with_older(&files, cluster)
    });
}

/// The old controller sees each node go, so every node is left with another version of the map.
#[test]
fn the_upgrade_works_if_the_nodes_were_stopped_one_by_one_before_the_controller() {
    let narrow = |plan| ClusterPlan { nodes: 7, k: 3, m: 2, ..plan };
    on_released(narrow, |cluster, load| {
        let all = living(cluster);
        with_slow_repair(cluster, |cluster| {
            for node in cluster.nodes() {
                cluster.terminate(ProcessId::Node(node))?;
                if node < 2 {
                    await_replacement(cluster, node, load)?;
                }
            }
            cluster.kill(CONTROLLER);
            start_with(BINARY, cluster, &all)?;
            await_writes(load)
        })
    });
}

#[test]
fn a_rebuild_goes_on_after_the_upgrade() {
    on_released(identity, |cluster, load| {
        with_slow_repair(cluster, |cluster| {
            cluster.kill_machine(7)?;
            await_replacement(cluster, 7, load)?;
            ensure!(cluster.statuses()?.health != "protected", "the rebuild is already over");
            let stopped = kill_all(cluster)?;
            start_with(BINARY, cluster, &stopped)?;
            await_writes(load)
        })
    });
}

#[test]
fn a_drain_goes_on_after_the_upgrade() {
    on_released(identity, |cluster, load| {
        let address = cluster.address(7);
        with_slow_repair(cluster, |cluster| {
            let drain = cluster.operator().command(&["drain", &address, "--at", &address]);
            let drain = CapturedRun::start(drain)?;
            await_status(cluster, "lanes to move", |it| it.stripes.iter().any(|it| it.moving))?;
            drop(drain);
            let stopped = kill_all(cluster)?;
            start_with(BINARY, cluster, &stopped)?;
            await_writes(load)
        })?;
        await_status(cluster, "the drain to end", |status| {
            let mut drained = status.nodes.iter().filter(|node| node.address == address);
            status.health == "protected" && drained.all(|node| node.lanes() == 0)
        })
        .map(drop)
    });
}

#[test]
fn the_upgrade_may_be_killed_at_any_moment() {
    on_released(identity, |cluster, _| {
        // The first kills come as the directories are opened, and the last after the first votes.
        for lifetime_ms in [0, 5, 10, 20, 40, 80, 160, 240, 320, 480] {
            let stopped = kill_all(cluster)?;
            start_with(BINARY, cluster, &stopped)?;
            std::thread::sleep(Duration::from_millis(lifetime_ms));
        }
        let stopped = kill_all(cluster)?;
        start_with(BINARY, cluster, &stopped)
    });
}

#[test]
fn the_release_can_be_started_again_until_new_nodes_have_met_a_new_controller() {
    on_released(identity, |cluster, load| {
        let released = cluster.plan().binary.clone();
        let all = kill_all(cluster)?;
        for &process in &all {
            let starts = |cluster: &TestCluster| cluster.supervised(process).process().log().len();
            let before = starts(cluster);
            start_with(BINARY, cluster, &[process])?;
            let sign = if process == CONTROLLER { "loaded the map" } else { "cannot talk to" };
            cluster.watch(sign, TEST_TIMEOUT, |cluster| {
                let log = cluster.supervised(process).process().log();
                log[before..].contains(sign).then_some(()).context(log)
            })?;
            cluster.kill(process);
        }
        start_with(released, cluster, &all)?;
        await_rest(cluster)?;
        await_writes(load)?;
        kill_all(cluster)?;
        start_with(BINARY, cluster, &all)
    });
}

#[test]
fn a_cluster_of_the_release_takes_another_code_and_more_stripes() {
    on_released(identity, |cluster, _| {
        let mut oracle = KeyOracle::fill(cluster)?;
        let stopped = stop_all(cluster)?;
        start_with(BINARY, cluster, &stopped)?;
        await_rest(cluster)?;
        let output = cluster.run(&["set", "code", "6+2"])?;
        ensure!(output.contains("stripes at 6+2."), "{output}");
        oracle.disconnect();
        oracle.check()?;
        oracle.churn()
    });
}

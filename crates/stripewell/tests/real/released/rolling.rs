//! The upgrade from release 0.2.0, which runs beside this build, and all that it has stored.

use std::time::SystemTime;

use anyhow::{Result, ensure};
use cluster::ProtocolVersion;
use testkit::{ClusterPlan, ProcessId, TestCluster};
use torture::RunningLoad;

use super::{CONTROLLER, await_rest, kill_all, plan_of, start_with};
use crate::backup_load::{RecordedLoad, TypedKeys};
use crate::backups::{self, backup_dir, findings};
use crate::fixture::with_cluster;
use crate::loaded::{await_writes, under_load};
use crate::program::BINARY;

const RELEASE: &str = "0.2.0";

/// Restarts each of `nodes` in turn as the guide says, with the program that the cluster has been given.
fn roll(
    cluster: &mut TestCluster,
    nodes: impl IntoIterator<Item = usize>,
    load: &RunningLoad,
) -> Result<()> {
    for node in nodes {
        cluster.run(&["safe-to-stop", "--wait", "60", &cluster.address(node)])?;
        cluster.terminate(ProcessId::Node(node))?;
        cluster.restart(ProcessId::Node(node))?;
        await_rest(cluster)?;
        await_writes(load)?;
    }
    Ok(())
}

fn restart_controller(cluster: &mut TestCluster) -> Result<()> {
    cluster.restart(CONTROLLER)?;
    await_rest(cluster).map(drop)
}

fn raise_version(cluster: &TestCluster) -> Result<()> {
    cluster.run(&["set", "cluster-version", &ProtocolVersion::NEWEST.to_string()]).map(drop)
}

#[test]
fn the_upgrade_from_the_last_release_rolls_under_load_through_a_death() {
    let Some(plan) = plan_of(RELEASE) else { return };
    under_load(plan, |cluster, load| {
        await_rest(cluster)?;
        cluster.set_binary(BINARY);
        restart_controller(cluster)?;
        roll(cluster, 0..4, load)?;

        // Nodes of both releases rebuild the lanes of an old one.
        cluster.kill_machine(7)?;
        await_rest(cluster)?;
        await_writes(load)?;
        cluster.restart(ProcessId::Node(7))?;
        await_rest(cluster)?;
        roll(cluster, 4..7, load)?;
        raise_version(cluster)
    });
}

#[test]
fn an_upgrade_from_the_last_release_is_rolled_back_under_load() {
    let Some(plan) = plan_of(RELEASE) else { return };
    let released = plan.binary.clone();
    under_load(plan, |cluster, load| {
        await_rest(cluster)?;
        cluster.set_binary(BINARY);
        restart_controller(cluster)?;
        roll(cluster, 0..3, load)?;
        cluster.set_binary(released);
        roll(cluster, 0..3, load)?;
        restart_controller(cluster)
    });
}

#[test]
fn the_directories_the_map_and_the_backup_of_the_last_release_open_whole() {
    let Some(mut plan) = plan_of(RELEASE) else { return };
    let (_dir, url) = backup_dir();
    plan.controller_flags.extend(["--backup".to_owned(), url.clone()]);
    with_cluster(ClusterPlan { nodes: 4, k: 2, m: 1, ..plan }, |cluster, oracle| {
        let typed_keys = TypedKeys::write(cluster)?;
        cluster.run(&["backup"])?;
        let load = RecordedLoad::start(cluster);
        load.await_writes()?;
        let moment = SystemTime::now();
        load.await_writes()?;
        cluster.run(&["backup"])?;
        let record = load.stop();

        for raises_version in [true, false] {
            let (killed, taken_back) = (kill_all(cluster)?, cluster.lanes_taken_back());
            start_with(BINARY, cluster, &killed)?;
            await_rest(cluster)?;
            ensure!(cluster.lanes_taken_back() > taken_back);
            oracle.disconnect();
            oracle.check()?;
            typed_keys.check(cluster)?;
            if raises_version {
                raise_version(cluster)?;
            }
        }

        findings(cluster, "verify", &url)?;
        let restored = backups::start(backups::plan(3, (2, 1), &[]));
        let until = humantime::format_rfc3339_micros(moment).to_string();
        restored.run(&["restore", "--from", &url, "--until", &until])?;
        record.check(&restored, moment, moment)?;
        typed_keys.check(&restored)
    });
}

//! The rolling upgrade from the last release, which runs beside this build, and all that it has stored.

use std::time::SystemTime;

use anyhow::{Result, ensure};
use redis::{Value, cmd};
use testkit::{ClusterPlan, ProcessId, StoreKind, TestCluster};
use torture::RunningLoad;

use super::{await_rest, kill_all, raise_version, released_plan, start_with};
use crate::backup_load::{RecordedLoad, TypedKeys, ask, client_of};
use crate::backups::{self, backup_dir, findings};
use crate::fixture::{noise, with_cluster};
use crate::loaded::{await_writes, under_load};
use crate::program::BINARY;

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

fn restart_controllers(cluster: &mut TestCluster) -> Result<()> {
    (0..cluster.plan().controllers()).try_for_each(|controller| {
        cluster.restart(ProcessId::Controller(controller))?;
        await_rest(cluster).map(drop)
    })
}

#[test]
fn the_upgrade_from_the_last_release_rolls_under_load_through_a_death() {
    roll_through_a_death(StoreKind::File);
}

#[test]
fn the_upgrade_from_the_last_release_in_etcd_rolls_under_load_through_a_death() {
    roll_through_a_death(StoreKind::Etcd { controllers: 2 });
}

fn roll_through_a_death(store: StoreKind) {
    let Some(plan) = released_plan() else { return };
    under_load(ClusterPlan { store, ..plan }, |cluster, load| {
        await_rest(cluster)?;
        cluster.set_binary(BINARY);
        restart_controllers(cluster)?;
        roll(cluster, 0..4, load)?;

        // Nodes of both releases rebuild the lanes of an old one.
        cluster.kill_machine(7)?;
        await_rest(cluster)?;
        await_writes(load)?;
        cluster.restart(ProcessId::Node(7))?;
        await_rest(cluster)?;
        roll(cluster, 4..7, load)?;
        raise_version(cluster)?;
        await_writes(load)
    });
}

#[test]
fn an_upgrade_from_the_last_release_is_rolled_back_under_load() {
    let Some(plan) = released_plan() else { return };
    let released = plan.binary.clone();
    under_load(plan, |cluster, load| {
        await_rest(cluster)?;
        cluster.set_binary(BINARY);
        restart_controllers(cluster)?;
        roll(cluster, 0..3, load)?;
        cluster.set_binary(released);
        roll(cluster, 0..3, load)?;
        restart_controllers(cluster)
    });
}

/// Writes the kinds of value that [`TypedKeys`] lacks.
fn write_newer_kinds(cluster: &TestCluster) -> Result<()> {
    const SCRIPT: &str = "for _, n in ipairs{3, 400} do local list, stream = '{n}list' .. n, '{n}stream' .. n \
        redis.call('DEL', list, stream) \
        for i = 1, n do redis.call('RPUSH', list, string.rep(i, 20)) redis.call('XADD', stream, i, 'f', string.rep(i, 20)) end \
        redis.call('XGROUP', 'CREATE', stream, 'g', 0) \
        redis.call('XREADGROUP', 'GROUP', 'g', 'c', 'COUNT', n - 1, 'STREAMS', stream, '>') \
        redis.call('XDEL', stream, 1) end";
    let mut client = client_of(cluster);
    ask::<()>(&mut client, "n", cmd("EVAL").arg(SCRIPT).arg(1).arg("n"))?;
    ask(&mut client, "n", cmd("SET").arg("{n}long").arg(noise(1, 2 << 20)))
}

fn read_newer_kinds(cluster: &TestCluster) -> Result<Vec<Value>> {
    let mut reads = vec![cmd("GET").arg("{n}long").clone()];
    for length in [3, 400] {
        let (list, stream) = (format!("{{n}}list{length}"), format!("{{n}}stream{length}"));
        reads.push(cmd("LRANGE").arg(&[&list, "0", "-1"]).clone());
        reads.push(cmd("XINFO").arg(&["STREAM", &stream, "FULL", "COUNT", "0"]).clone());
    }
    let mut client = client_of(cluster);
    reads.iter().map(|read| ask(&mut client, "n", read)).collect()
}

#[test]
fn the_directories_the_map_and_the_backup_of_the_last_release_open_whole() {
    let Some(mut plan) = released_plan() else { return };
    let (_dir, url) = backup_dir();
    plan.controller_flags.extend(["--backup".to_owned(), url.clone()]);
    with_cluster(ClusterPlan { nodes: 4, k: 2, m: 1, ..plan }, |cluster, oracle| {
        let typed_keys = TypedKeys::write(cluster)?;
        write_newer_kinds(cluster)?;
        let newer_kinds = read_newer_kinds(cluster)?;
        let check_kinds = |cluster: &TestCluster| {
            ensure!(read_newer_kinds(cluster)? == newer_kinds, "a list, stream or string differs");
            typed_keys.check(cluster)
        };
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
            check_kinds(cluster)?;
            if raises_version {
                raise_version(cluster)?;
            }
        }

        findings(cluster, "verify", &url)?;
        let restored = backups::start(backups::plan(3, (2, 1), &[]));
        let until = humantime::format_rfc3339_micros(moment).to_string();
        restored.run(&["restore", "--from", &url, "--until", &until])?;
        record.check(&restored, moment, moment)?;
        check_kinds(&restored)
    });
}

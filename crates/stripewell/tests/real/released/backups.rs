//! A backup that the last release began, and the upgrades that go by a backup and a restore.

use std::path::Path;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use testkit::{ClusterClient, ClusterPlan, Slot, TEST_TIMEOUT, TestCluster, wait_for};

use super::{await_rest, kill_all, released_plan, start_with, stop_all};
use crate::backup_load::{RecordedLoad, TypedKeys};
use crate::backups::{backup_dir, findings, plan, start};
use crate::fixture::with_cluster;
use crate::migration::succeed;
use crate::program::{BINARY, stripewell};

fn with_backup(mut plan: ClusterPlan, url: &str) -> ClusterPlan {
    plan.controller_flags.extend(["--backup".to_owned(), url.to_owned()]);
    plan
}

#[test]
fn a_backup_of_the_release_goes_on_and_is_restored_to_moments_on_both_sides_of_the_upgrade() {
    let Some(released) = released_plan() else { return };
    let (_dir, url) = backup_dir();
    let small = ClusterPlan { nodes: 4, k: 2, m: 1, ..released };
    with_cluster(with_backup(small.clone(), &url), |cluster, _| {
        let typed_keys = TypedKeys::write(cluster)?;
        cluster.run(&["backup"])?;
        let load = RecordedLoad::start(cluster);
        let stored_moment = |cluster: &TestCluster| {
            load.await_writes()?;
            let moment = SystemTime::now();
            load.await_writes()?;
            cluster.run(&["backup"]).map(|_| moment)
        };
        let before = stored_moment(cluster)?;
        let stopped = kill_all(cluster)?;
        start_with(BINARY, cluster, &stopped)?;
        await_rest(cluster)?;
        let after = stored_moment(cluster)?;
        let record = load.stop();
        findings(cluster, "verify", &url)?;

        // The last is the way back: the release restores what this build has backed up.
        let this_build = plan(3, (2, 1), &[]);
        for (plan, moment) in [(this_build.clone(), before), (this_build, after), (small, after)] {
            let restored = start(plan);
            let until = humantime::format_rfc3339_micros(moment).to_string();
            restored.run(&["restore", "--from", &url, "--until", &until])?;
            record.check(&restored, moment, moment)?;
            typed_keys.check(&restored)?;
        }
        Ok(())
    });
}

#[test]
fn a_cluster_with_no_state_directories_crosses_by_a_backup() {
    let Some(released) = released_plan() else { return };
    let (_dir, url) = backup_dir();
    let forgetful = ClusterPlan { nodes: 4, k: 2, m: 1, keeps_lanes: false, ..released };
    with_cluster(with_backup(forgetful, &url), |cluster, oracle| {
        cluster.run(&["backup"])?;
        let stopped = stop_all(cluster)?;
        move_store_aside(cluster.dir())?;
        start_with(BINARY, cluster, &stopped)?;
        await_rest(cluster)?;
        // Until the new cluster's own backup has its first manifest, `restore` cannot tell that it is empty.
        cluster.run(&["backup"])?;
        cluster.run(&["restore", "--from", &url])?;
        oracle.disconnect();
        oracle.churn()
    });
}

#[test]
fn a_backup_with_a_list_and_a_stream_is_restored_at_another_code() -> Result<()> {
    let (_dir, url) = backup_dir();
    let ask = |cluster: &TestCluster, script: &str| {
        let mut client = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
        let slot = Slot(commands::slot_of(b"a").0);
        wait_for(script, TEST_TIMEOUT, || {
            Ok(client.ask(slot, redis::cmd("EVAL").arg(script).arg(1).arg("a"))?)
        })
    };
    let cluster = start(with_backup(plan(3, (2, 1), &[]), &url));
    // A restore must not fall back on this first checkpoint.
    cluster.run(&["backup"])?;
    ask(
        &cluster,
        "redis.call('DEL', '{a}list', '{a}stream') for i = 1, 400 do redis.call('RPUSH', '{a}list', string.rep(i, 9)) \
         redis.call('XADD', '{a}stream', i, 'f', i) end redis.call('XGROUP', 'CREATE', '{a}stream', 'g', 0) \
         redis.call('XREADGROUP', 'GROUP', 'g', 'c', 'COUNT', 300, 'STREAMS', '{a}stream', '>')",
    )?;
    cluster.run(&["backup"])?;

    let restored = start(plan(5, (3, 2), &[]));
    restored.run(&["restore", "--from", &url])?;
    let read = "return {redis.call('LRANGE', '{a}list', 0, -1), redis.call('XINFO', 'STREAM', '{a}stream', 'FULL', 'COUNT', 0)}";
    ensure!(ask(&restored, read)? == ask(&cluster, read)?, "the restored keys differ");
    Ok(())
}

#[test]
fn the_way_back_to_the_release_goes_by_an_export() -> Result<()> {
    let Some(released) = released_plan() else { return Ok(()) };
    let ((_dir, url), (_files_dir, files)) = (backup_dir(), backup_dir());
    let cluster = start(with_backup(plan(3, (2, 1), &[]), &url));
    let typed_keys = TypedKeys::write(&cluster)?;
    cluster.run(&["backup"])?;
    succeed(stripewell(&format!("export --from {url} --to {files} --for redis")))?;
    let old = start(ClusterPlan { nodes: 3, k: 2, m: 1, ..released });
    old.run(&["restore", "--from", &files])?;
    typed_keys.check(&old)
}

fn move_store_aside(dir: &Path) -> Result<()> {
    for name in ["map", "map.members"] {
        std::fs::rename(dir.join(name), dir.join(format!("old-{name}")))?;
    }
    Ok(())
}

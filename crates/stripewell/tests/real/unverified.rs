//! A replaced owner that outlives every other memory of its replacement.

use std::fs;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use testkit::raw_client::RawClient;
use testkit::{ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::backups::{backup_dir, expect_refusal, plan};
use crate::fixture::{await_repair, await_status, with_cluster};
use crate::key_oracle::KeyOracle;

const CONTROLLER: ProcessId = ProcessId::Controller(0);
const SURVIVOR: usize = 0;

/// Has the survivor miss the write of `new` to one of its keys, which is returned. Then the store is
/// set back, and all other nodes are restarted empty.
fn forget_an_heir(cluster: &mut TestCluster, oracle: &mut KeyOracle) -> Result<String> {
    let key = RawClient::connect(cluster.address(SURVIVOR))?.own_key()?;
    await_reply(oracle, &["SET", &key, "old"], "OK")?;
    let (store, copy) = (cluster.dir().join("map"), TempDir::new()?);
    cluster.pause(CONTROLLER);
    fs::copy(store.join("map"), copy.path().join("map"))?;
    cluster.resume(CONTROLLER);

    // A paused process would find the later maps in its sockets.
    cluster.kill(ProcessId::Node(SURVIVOR));
    await_repair(cluster, SURVIVOR)?;
    await_reply(oracle, &["SET", &key, "new"], "OK")?;
    cluster.run(&["backup"])?;

    cluster.kill(CONTROLLER);
    let others = cluster.running_nodes();
    others.iter().try_for_each(|&node| cluster.kill_machine(node))?;
    fs::copy(copy.path().join("map"), store.join("map"))?;
    cluster.parts().into_iter().try_for_each(|part| cluster.restart(part))?;
    await_status(cluster, "a warning of unverified keys", |status| {
        status.warnings.concat().contains("may be out of date") && !status.voters.has_quorum
    })?;
    Ok(key)
}

/// Any other answer than `expected` must be a refusal.
fn await_reply(oracle: &mut KeyOracle, words: &[&str], expected: &str) -> Result<()> {
    let reply = wait_for("an answer", TEST_TIMEOUT, || {
        oracle.disconnect();
        let reply = oracle.call(words)?;
        (reply.starts_with(expected) || !reply.starts_with('-'))
            .then(|| reply.clone())
            .context(reply)
    })?;
    ensure!(reply.starts_with(expected), "{words:?} gave {reply}");
    Ok(())
}

/// Gives the lanes up with `command`, which must need `choice`. Then `GET` or `EXISTS` must give `expected`.
fn give_up(command: [&str; 2], choice: &str, read: &str, expected: &str) {
    let (_dir, url) = backup_dir();
    let plan = testkit::ClusterPlan { keeps_lanes: true, ..plan(4, (2, 1), &["--backup", &url]) };
    with_cluster(plan, |cluster, oracle| {
        let key = forget_an_heir(cluster, oracle)?;
        expect_refusal(cluster, &["accept-loss"], "Nothing can vouch for")?;
        expect_refusal(cluster, &command, "add --unverified-keys")?;
        await_reply(oracle, &["GET", &key], "-CLUSTERDOWN")?;

        cluster.run(&[&command[..], &["--unverified-keys", choice]].concat())?;
        await_reply(oracle, &[read, &key], expected)?;
        cluster.wait_until("protected")
    });
}

#[test]
fn a_stale_key_is_refused_until_the_operator_drops_it() {
    give_up(["accept-loss", "--yes"], "drop", "EXISTS", "0");
}

#[test]
fn an_unverified_key_is_served_only_on_the_operators_word() {
    give_up(["accept-loss", "--yes"], "keep", "GET", "old");
}

#[test]
fn a_stale_key_that_is_dropped_gets_its_latest_value_from_the_backup() {
    give_up(["restore", "--lost"], "drop", "GET", "new");
}

//! `safe-to-stop`, and the script in deploy/ that is built on it.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use status::Health;
use tempfile::TempDir;
use testkit::program::{CapturedRun, expect_failure};
use testkit::{ClusterPlan, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::{await_status, member, with_cluster};
use crate::loaded::{await_writes, under_load};
use crate::program::{BINARY, small_plan, stripewell};

fn keeping_plan() -> ClusterPlan {
    ClusterPlan { keeps_lanes: true, ..small_plan() }
}

fn safe_to_stop(cluster: &TestCluster, node: usize) -> Command {
    stripewell(&format!("safe-to-stop {}", cluster.address(node)))
}

fn await_safe_to_stop(cluster: &TestCluster, node: usize) -> Result<String> {
    cluster.run(&["safe-to-stop", "--wait", "60", &cluster.address(node)])
}

/// A frozen node closes no connection, so the controller still calls the cluster protected.
#[test]
fn it_is_not_safe_in_the_moment_before_the_controller_notices_a_failure() {
    with_cluster(keeping_plan(), |cluster, _| {
        for (victim, signal) in [(1, Signal::STOP), (2, Signal::KILL), (3, Signal::STOP)] {
            await_safe_to_stop(cluster, 0)?;
            match signal {
                Signal::STOP => cluster.pause(ProcessId::Node(victim)),
                _ => cluster.kill(ProcessId::Node(victim)),
            }
            expect_failure(safe_to_stop(cluster, 0), "it is not safe to stop")?;
            cluster.restart(ProcessId::Node(victim))?;
        }
        Ok(())
    });
}

#[test]
fn it_is_safe_only_once_a_restarted_node_has_its_lanes_back() {
    with_cluster(keeping_plan(), |cluster, oracle| {
        let address = cluster.address(1);
        cluster.terminate(ProcessId::Node(1))?;
        let words = format!("safe-to-stop --wait 60 {address} --at {}", cluster.address(0));
        let mut waiting = CapturedRun::start(stripewell(&words))?;
        oracle.churn()?;
        ensure!(waiting.process.ended().is_none(), "{}", waiting.process.log());

        cluster.restart(ProcessId::Node(1))?;
        ensure!(waiting.finish()?.success(), "{}", waiting.process.log());
        let status = await_status(cluster, "a status", |_| true)?;
        let node = status.nodes.iter().find(|node| node.living && node.address == address);
        let node = node.context("it has not joined")?;
        ensure!(node.data_lanes > 0 && node.catching_up_lanes == 0, "{node:?}");
        Ok(())
    });
}

#[test]
fn it_is_not_safe_to_stop_what_would_be_rebuilt() {
    with_cluster(small_plan(), |cluster, _| {
        let (first, second) = (cluster.address(0), cluster.address(1));
        let refuses = |words: &str, advice| {
            wait_for(advice, TEST_TIMEOUT, || expect_failure(stripewell(words), advice))
        };
        refuses(&format!("safe-to-stop --wait 1 {first}"), "no state directory: drain it first")?;
        refuses(&format!("safe-to-stop {first},{second}"), "share a stripe")?;
        refuses(&format!("safe-to-stop 127.0.0.1:1 --at {first}"), "no living node")?;
        cluster.run(&["drain", &first])?;
        await_safe_to_stop(cluster, 0)?;

        cluster.kill(ProcessId::Controller(0));
        expect_failure(safe_to_stop(cluster, 0), "no controller answers").map(drop)
    });
}

#[test]
fn lanes_that_would_not_survive_a_restart_are_an_obstacle_and_a_warning() {
    with_cluster(keeping_plan(), |cluster, _| {
        // The node can make no files for the lanes that it gets from the drained one.
        fs::remove_dir_all(cluster.state_dir(0).context("the plan keeps lanes")?)?;
        cluster.run(&["drain", &cluster.address(1)])?;
        let address = cluster.address(0);
        await_status(cluster, "a warning", |status| {
            member(status, &address).is_some_and(|node| node.unkept_lanes() > 0)
                && status.warnings.concat().contains(&format!("a restart of {address}, whose"))
        })?;
        wait_for("a refusal", TEST_TIMEOUT, || {
            expect_failure(safe_to_stop(cluster, 0), "would not survive a restart")
        })?;
        await_safe_to_stop(cluster, 2).map(drop)
    });
}

#[test]
fn it_is_not_safe_to_stop_a_node_once_one_of_its_files_has_been_removed() {
    with_cluster(keeping_plan(), |cluster, _| {
        await_safe_to_stop(cluster, 0)?;
        let dir = cluster.state_dir(0).context("the plan keeps lanes")?;
        fs::remove_file(
            testkit::spoil::lane_files(&dir, "log")?.first().context("it has no lane")?,
        )?;
        wait_for("a refusal", TEST_TIMEOUT, || {
            expect_failure(safe_to_stop(cluster, 0), "would not survive a restart").map(drop)
        })
    });
}

#[test]
fn a_lost_state_directory_counts_as_a_failure_until_its_node_is_drained() {
    with_cluster(keeping_plan(), |cluster, _| {
        let (dir, address) = (cluster.state_dir(0).context("it has none")?, cluster.address(0));
        // The node renames its clock's file meanwhile, which can leave the directory with that one.
        wait_for("the directory to go", TEST_TIMEOUT, || Ok(fs::remove_dir_all(&dir)?))?;
        await_status(cluster, "the loss of the directory", |status| {
            status.health == Health::Degraded && status.summary.contains(&address)
        })?;
        cluster.run(&["drain", &address])?;
        await_status(cluster, "protection", |status| status.health == Health::Protected)?;
        await_safe_to_stop(cluster, 0).map(drop)
    });
}

#[test]
fn a_node_with_no_descriptor_left_has_not_lost_its_state_directory() {
    with_cluster(keeping_plan(), |cluster, _| {
        let pid = Pid::from_raw(cluster.supervised(ProcessId::Node(1)).process().id() as i32);
        let record = cluster.state_dir(1).context("it has none")?.join("tenancy");
        // After its hash, the record has the last version that was followed, and the last whose lanes are begun.
        let before = await_status(cluster, "a record that is up to date", |status| {
            let version = status.version.unwrap_or_default().0.to_le_bytes();
            fs::read(&record).is_ok_and(|it| it.get(8..24) == Some(&version.repeat(2)))
        })?;
        prlimit(pid, Resource::Nofile, Rlimit { current: Some(3), maximum: Some(3) })?;
        await_status(cluster, "protection, with lanes that are not vouched for", |status| {
            status.health == Health::Protected
                && status.nodes.iter().any(|node| node.unkept_lanes() > 0)
        })?;
        // Only a record that cannot follow a new map must go.
        await_status(cluster, "the record to be there", |status| {
            record.exists() || status.version != before.version
        })
        .map(drop)
    });
}

/// The script's `ssh` is one that asks this test to restart the next node, and waits until it has.
#[test]
fn the_deployed_script_restarts_every_node_under_load_with_no_spare_host() {
    let plan = ClusterPlan { nodes: 6, keeps_lanes: true, ..ClusterPlan::new(BINARY) };
    under_load(plan, |cluster, load| {
        let bin = TempDir::new()?;
        let (ssh, request) = (bin.path().join("ssh"), bin.path().join("ssh.request"));
        let text = "#!/bin/sh\n: > $0.request; while [ -e $0.request ]; do sleep 0.01; done\n";
        fs::write(&ssh, text)?;
        fs::set_permissions(&ssh, fs::Permissions::from_mode(0o700))?;
        symlink(BINARY, bin.path().join("stripewell"))?;
        let mut script =
            Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/rolling-restart.sh"));
        script.env("PATH", format!("{}:{}", bin.path().display(), std::env::var("PATH")?));
        script.args(cluster.addresses());
        let mut script = CapturedRun::start(script)?;

        for node in cluster.nodes().map(ProcessId::Node) {
            wait_for("the next restart", TEST_TIMEOUT, || {
                request.exists().then_some(()).with_context(|| script.process.log())
            })?;
            cluster.terminate(node)?;
            cluster.restart(node)?;
            fs::remove_file(&request)?;
            await_writes(load)?;
        }
        ensure!(script.finish()?.success(), "{}", script.process.log());
        let log = cluster.supervised(ProcessId::Controller(0)).process().log();
        let lines = log.matches("caught up without a rebuild").count();
        ensure!((1..=2 * cluster.nodes().len()).contains(&lines), "{log}");
        Ok(())
    });
}

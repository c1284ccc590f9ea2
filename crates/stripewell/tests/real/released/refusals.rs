//! Processes and commands of release 0.1.0 and of this build turn each other away, and say why.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use stripe::NodeRecord;
use testkit::program::{CapturedRun, expect_failure, wait_to_print};
use testkit::{ClusterPlan, OperatorCli, TestCluster};

use super::{CONTROLLER, contents_of, kill_all, released_plan, start_with};
use crate::fixture::with_cluster;
use crate::program::BINARY;

const THIS_BUILD_SAYS: &str = "release 0.1.0 cannot run beside a later one. Stop every controller";
const THE_RELEASE_SAYS: &str = "and this end 1 to 1: upgrade the older";

/// Points a node and the commands of the `other` program at a cluster. Each must print the `complaint`.
fn expect_refusals(cluster: &TestCluster, other: &Path, complaint: &str) -> Result<()> {
    let other = OperatorCli { binary: other.into(), env: Vec::new() };
    let node = cluster.address(0);
    let controller = cluster.supervised(CONTROLLER).advertised().to_string();
    let commands: [&[&str]; 5] = [
        &["node", "--listen", "0", "--controller", &controller],
        &["status", "--controller", &controller],
        &["safe-to-stop", &node, "--at", &node],
        &["drain", &node, "--at", &node],
        &["set", "repair-rate", "1MiB", "--at", &node],
    ];
    for words in commands {
        expect_failure(other.command(words), complaint)?;
    }
    // This one falls back on the node's own map, if it can read that.
    CapturedRun::start(other.command(&["status", "--at", &node]))?.wait_for("protocol versions")?;
    let status = cluster.statuses()?;
    ensure!(status.nodes.len() == cluster.plan().nodes, "the other program's node has joined");
    ensure!(status.nodes.iter().all(|it| !it.draining) && status.repair_rate() != 1 << 20);
    Ok(())
}

#[test]
fn a_cluster_of_the_release_turns_this_build_away() {
    let Some(plan) = released_plan() else { return };
    with_cluster(ClusterPlan { nodes: 3, k: 2, m: 1, ..plan }, |cluster, oracle| {
        expect_refusals(cluster, BINARY.as_ref(), THIS_BUILD_SAYS)?;
        wait_to_print(cluster.supervised(CONTROLLER).process(), THE_RELEASE_SAYS)?;

        // The first step of a rolling upgrade leaves every key in service, and can be taken back.
        let released = cluster.plan().binary.clone();
        start_with(BINARY, cluster, &[CONTROLLER])?;
        wait_to_print(cluster.supervised(CONTROLLER).process(), THIS_BUILD_SAYS)?;
        oracle.churn()?;
        start_with(released, cluster, &[CONTROLLER])?;
        cluster.wait_until("protected")?;
        oracle.churn()
    });
}

#[test]
fn a_cluster_of_this_build_turns_the_release_away() {
    let Some(plan) = released_plan() else { return };
    with_cluster(crate::program::small_plan(), |cluster, oracle| {
        expect_refusals(cluster, &plan.binary, THE_RELEASE_SAYS)?;
        wait_to_print(cluster.supervised(CONTROLLER).process(), THIS_BUILD_SAYS)?;
        oracle.churn()
    });
}

/// The node's records are removed first, since the release would refuse those too.
#[test]
fn the_release_refuses_its_lanes_once_this_build_has_written_to_them() {
    let Some(plan) = released_plan() else { return };
    let released = OperatorCli { binary: plan.binary.clone(), env: Vec::new() };
    with_cluster(ClusterPlan { nodes: 3, k: 2, m: 1, ..plan }, |cluster, oracle| {
        let stopped = kill_all(cluster)?;
        start_with(BINARY, cluster, &stopped)?;
        oracle.disconnect();
        oracle.churn()?;
        kill_all(cluster)?;

        let dir = cluster.state_dir(0).expect("the plan has state directories");
        for record in [NodeRecord::Map, NodeRecord::Tenancy, NodeRecord::Vote] {
            _ = fs::remove_file(dir.join(record.file_name()));
        }
        let (before, path) = (contents_of(&dir), dir.display().to_string());
        let controller = cluster.supervised(CONTROLLER).advertised().to_string();
        let node = ["node", "--listen", "0", "--controller", &controller, "--state-dir", &path];
        expect_failure(released.command(&node), "format 4")?;
        ensure!(contents_of(&dir) == before, "the release has changed a file");
        Ok(())
    });
}

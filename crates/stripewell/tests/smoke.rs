//! One short scene for each kind of failure, on real processes, for any machine that can build them.
//!
//! These need no other program and no root, and judge only safety: a request may be slow or refused, but no answer
//! may be wrong, and the cluster must end protected. `cargo xtask test` runs them one at a time.

#[expect(dead_code, reason = "the tests in `real` use the rest")]
#[path = "real/key_oracle.rs"]
mod key_oracle;
#[expect(dead_code, reason = "the tests in `real` use the rest")]
#[path = "real/loaded.rs"]
mod loaded;

use anyhow::{Result, ensure};
use testkit::{ClusterPlan, LinkMode, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};
use torture::{RunningLoad, Workload};

use crate::key_oracle::KeyOracle;
use crate::loaded::{await_writes, under_workload, usual_workload};

/// Seven hosts at 3+2, which can repair two deaths.
fn plan() -> ClusterPlan {
    let controller_flags = vec!["--stripes".into(), "14".into()];
    let plan = ClusterPlan::new(env!("CARGO_BIN_EXE_stripewell"));
    ClusterPlan { nodes: 7, k: 3, m: 2, keeps_lanes: true, controller_flags, ..plan }
}

fn under_light_load(
    plan: ClusterPlan,
    scene: impl FnOnce(&mut TestCluster, &RunningLoad) -> Result<()>,
) {
    let workload = Workload { rate: 1000, cold_data_bytes: 2 << 20, ..usual_workload() };
    under_workload(plan, workload, scene);
}

/// Waits until the cluster is protected, and `node` holds none of its lanes.
fn await_replacement(cluster: &TestCluster, node: usize) -> Result<()> {
    wait_for("a node to be replaced", TEST_TIMEOUT, || {
        let status = cluster.check_health("protected")?;
        let mut members = status.nodes.iter().filter(|it| it.address == cluster.address(node));
        ensure!(members.all(|member| member.lanes() == 0), "it still has lanes");
        Ok(())
    })
}

#[test]
fn two_machines_die_at_once() {
    under_light_load(plan(), |cluster, _| {
        cluster.kill_at_once(&[0, 1].map(ProcessId::Node));
        cluster.kill_machine(0)?;
        cluster.kill_machine(1)
    });
}

#[test]
fn a_paused_node_wakes_after_it_was_replaced() {
    under_light_load(plan(), |cluster, load| {
        cluster.pause(ProcessId::Node(0));
        await_replacement(cluster, 0)?;
        await_writes(load)?;
        cluster.resume(ProcessId::Node(0));
        await_writes(load)
    });
}

#[test]
fn a_node_that_only_clients_can_reach_is_replaced() {
    under_light_load(ClusterPlan { breakable_links: true, ..plan() }, |cluster, load| {
        let node = ProcessId::Node(0);
        for other in cluster.parts().into_iter().filter(|&it| it != node) {
            cluster.network().set(other, node, LinkMode::Cut);
            cluster.network().set(node, other, LinkMode::Cut);
        }
        await_replacement(cluster, 0)?;
        await_writes(load)?;
        cluster.network().heal();
        await_writes(load)
    });
}

#[test]
fn every_process_is_killed_and_starts_again_on_its_directory() {
    under_light_load(plan(), |cluster, _| {
        let processes = cluster.parts();
        cluster.kill_at_once(&processes);
        processes.into_iter().try_for_each(|process| cluster.restart(process))
    });
}

#[test]
fn a_machine_dies_while_there_is_no_controller() {
    under_light_load(plan(), |cluster, load| {
        cluster.kill(ProcessId::Controller(0));
        await_writes(load)?;
        cluster.kill_machine(0)?;
        cluster.restart(ProcessId::Controller(0))
    });
}

#[test]
fn a_node_stops_as_planned_and_starts_again() {
    under_light_load(plan(), |cluster, load| {
        cluster.run(&["safe-to-stop", "--wait", "60", &cluster.address(0)])?;
        cluster.terminate(ProcessId::Node(0))?;
        await_writes(load)?;
        cluster.restart(ProcessId::Node(0))
    });
}

#[test]
fn one_node_joins_and_another_is_drained() {
    under_light_load(plan(), |cluster, _| {
        cluster.add_node(&[])?;
        cluster.run(&["drain", &cluster.address(0)])?;
        await_replacement(cluster, 0)
    });
}

#[test]
fn the_code_changes() {
    under_light_load(plan(), |cluster, _| {
        let output = cluster.run(&["set", "code", "4+2"])?;
        ensure!(output.contains("stripes at 4+2."), "{output}");
        Ok(())
    });
}

#[test]
fn a_new_cluster_is_restored_from_the_backup() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let url = folder.path().join("backup").display().to_string();
    let mut backed_up = plan();
    backed_up.controller_flags.extend(["--backup".to_owned(), url.clone()]);
    let first = TestCluster::start(backed_up)?;
    let mut oracle = KeyOracle::fill(&first)?;
    first.run(&["backup"])?;
    drop(first);

    let second = TestCluster::start(plan())?;
    second.run(&["restore", "--from", &url])?;
    oracle.move_to(&second);
    oracle.check()
}

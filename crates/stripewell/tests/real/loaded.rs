//! A cluster under the torture load, for tests that choose their own faults.

use anyhow::{Result, ensure};
use testkit::{ClusterPlan, TEST_TIMEOUT, TestCluster, wait_for};
use torture::{ExcusedDamage, RunRecord, RunningLoad, Workload};

/// Runs a scenario under load. Afterwards the cluster must return to `protected`, every history
/// must be linearizable, and a scrub must find nothing.
pub fn under_load(
    plan: ClusterPlan,
    scene: impl FnOnce(&mut TestCluster, &RunningLoad) -> Result<()>,
) {
    under_workload(plan, usual_workload(), scene);
}

pub fn usual_workload() -> Workload {
    Workload {
        rate: 3000,
        cold_data_bytes: 16 << 20,
        stall_limit: TEST_TIMEOUT,
        ..Workload::default()
    }
}

/// Like [`under_load`], with a load of the caller's choosing.
pub fn under_workload(
    plan: ClusterPlan,
    workload: Workload,
    scene: impl FnOnce(&mut TestCluster, &RunningLoad) -> Result<()>,
) {
    let mut cluster = TestCluster::start(plan).unwrap();
    let mut load = RunningLoad::start(cluster.target(), workload, RunRecord::default()).unwrap();
    await_writes(&load).unwrap();
    scene(&mut cluster, &load).unwrap();
    cluster.wait_until("protected").unwrap();
    await_writes(&load).unwrap();

    load.finish();
    if let Some(failure) = load.record().failures().first() {
        panic!("{}", failure.headline);
    }
    ExcusedDamage::default().scrub(&cluster).unwrap();
    cluster.check_alive().unwrap();
}

/// Waits until the load has had some more writes answered.
pub fn await_writes(load: &RunningLoad) -> Result<()> {
    let writes = || load.record().timeline().total().writes;
    let enough = writes() + 500;
    wait_for("writes to be answered", TEST_TIMEOUT, || {
        ensure!(writes() >= enough, "too few are");
        Ok(())
    })
}

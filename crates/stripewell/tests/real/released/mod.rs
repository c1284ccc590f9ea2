//! The upgrade from the last release, against its own program, which `cargo xtask install` builds.
//! A copy of the sources with no git history runs only the tests of `saved_files`.

mod backups;
mod fronts;
mod live_move;
mod refusals;
mod restarts;
mod rolling;
mod saved_files;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use cluster::ProtocolVersion;
use testkit::{
    ClusterPlan, ProcessId, ProcessState, StatusJson, TEST_TIMEOUT, TestCluster, wait_for,
};

use crate::backups::files_in;
use crate::returns;

const CONTROLLER: ProcessId = ProcessId::Controller(0);

const RELEASE: &str = "0.4.0";

/// Eight nodes of the last release with state directories, unless it is not in the git history.
pub fn released_plan() -> Option<ClusterPlan> {
    let home = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/released").join(RELEASE);
    if home.join("not-in-history").exists() {
        eprintln!("skipped: release {RELEASE} is not in the git history");
        return None;
    }
    let binary = home.join("stripewell");
    assert!(binary.is_file(), "run `cargo xtask install`, which builds release {RELEASE}");
    Some(ClusterPlan { binary, ..returns::plan() })
}

/// Waits for a status that is as `wanted`. Only the fields that both releases print are read.
fn await_status(
    cluster: &TestCluster,
    what: &str,
    wanted: impl Fn(&StatusJson) -> bool,
) -> Result<StatusJson> {
    wait_for(what, TEST_TIMEOUT, || {
        let status = cluster.statuses()?;
        ensure!(status.controller.is_some() && wanted(&status), "{}", status.summary);
        Ok(status)
    })
}

fn await_rest(cluster: &mut TestCluster) -> Result<StatusJson> {
    cluster.wait_until("protected")?;
    await_status(cluster, "no lane to move", |it| it.stripes.iter().all(|stripe| !stripe.moving))
}

/// The controllers that are not dead, and then the nodes, which is the guide's order.
fn living(cluster: &TestCluster) -> Vec<ProcessId> {
    let controllers = (0..cluster.plan().controllers()).map(ProcessId::Controller);
    let processes = controllers.chain(cluster.nodes().map(ProcessId::Node));
    processes.filter(|&it| cluster.supervised(it).state() != ProcessState::Killed).collect()
}

/// Stops everything as docs/maintenance.md says, and returns what it has stopped.
fn stop_all(cluster: &mut TestCluster) -> Result<Vec<ProcessId>> {
    let processes = living(cluster);
    processes.iter().try_for_each(|&process| cluster.terminate(process))?;
    Ok(processes)
}

/// Kills everything at one moment, and returns what it has killed.
fn kill_all(cluster: &mut TestCluster) -> Result<Vec<ProcessId>> {
    let processes = living(cluster);
    cluster.kill_at_once(&processes);
    Ok(processes)
}

fn raise_version(cluster: &TestCluster) -> Result<()> {
    cluster.run(&["set", "cluster-version", &ProtocolVersion::NEWEST.to_string()]).map(drop)
}

fn start_with(
    binary: impl Into<PathBuf>,
    cluster: &mut TestCluster,
    processes: &[ProcessId],
) -> Result<()> {
    cluster.set_binary(binary);
    processes.iter().try_for_each(|&process| cluster.restart(process))
}

/// Every file under `folder`, with its bytes.
fn contents_of(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = files_in(folder);
    assert!(!files.is_empty(), "{} is empty", folder.display());
    files.into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

//! Which cluster a controller with an empty store takes, and when it forms a new one.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use cluster::timeouts::BOOTSTRAP_DELAY;
use status::{ClusterStatus, Health};
use tempfile::TempDir;
use testkit::program::{CapturedRun, expect_failure};
use testkit::{ClusterPlan, ProcessId, ReservedPort, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::{await_status, with_cluster};
use crate::program::{BINARY, stripewell};

const CONTROLLER: ProcessId = ProcessId::Controller(0);
const NODES: usize = 5;

/// The controller has `--nodes`.
fn plan() -> ClusterPlan {
    ClusterPlan { nodes: NODES, k: 3, m: 2, ..ClusterPlan::new(BINARY) }
}

/// What becomes of the members file when the store is lost.
#[derive(Clone, Copy)]
enum MembersFile {
    Kept,
    Lost,
    Damaged,
}

fn await_recorded(cluster: &TestCluster) -> Result<ClusterStatus> {
    wait_for("the members to be recorded", TEST_TIMEOUT, || {
        Ok(fs::metadata(cluster.dir().join("map.members"))?)
    })?;
    await_status(cluster, "the status", |_| true)
}

/// Restarts the controller with an empty store, and has as many fresh nodes call as it waits for.
fn lose_store_beside_fresh_nodes(cluster: &mut TestCluster, file: MembersFile) -> Result<()> {
    cluster.kill(CONTROLLER);
    fs::remove_dir_all(cluster.dir().join("map"))?;
    let path = cluster.dir().join("map.members");
    match file {
        MembersFile::Kept => {}
        MembersFile::Lost => fs::remove_file(path)?,
        MembersFile::Damaged => fs::write(path, "")?,
    }
    cluster.restart(CONTROLLER)?;
    (0..NODES).try_for_each(|_| cluster.add_node(&[]).map(drop))
}

/// The store must stay empty, while both the status and the log give this `advice`.
fn expect_no_cluster(cluster: &TestCluster, advice: &str) -> Result<()> {
    let controller = &cluster.supervised(CONTROLLER).peer;
    let await_waiting = || {
        wait_for("the fresh nodes to be kept waiting", TEST_TIMEOUT, || {
            let status =
                status_of(stripewell(&format!("status --json --controller {controller}")))?;
            ensure!(
                status.cluster.is_none() && status.waiting.len() >= NODES,
                "{}",
                status.summary
            );
            Ok(())
        })
    };
    await_waiting()?;
    std::thread::sleep(4 * BOOTSTRAP_DELAY);
    await_waiting()?;
    // This asks a node, which may have a map of its own to show.
    wait_for(advice, TEST_TIMEOUT, || {
        let status = cluster.status()?;
        ensure!(status.to_string().contains(advice), "{}", status["summary"]);
        Ok(())
    })?;
    await_log(cluster, advice)
}

fn status_of(mut command: Command) -> Result<ClusterStatus> {
    Ok(serde_json::from_slice(&command.output()?.stdout)?)
}

fn await_log(cluster: &TestCluster, words: &str) -> Result<()> {
    wait_for(words, TEST_TIMEOUT, || {
        let log = cluster.supervised(CONTROLLER).process().log();
        ensure!(log.contains(words), "{log}");
        Ok(())
    })
}

fn await_reunion(cluster: &TestCluster, before: &ClusterStatus) -> Result<()> {
    await_status(cluster, "all to be in the first cluster", |status| {
        let living = status.nodes.iter().filter(|node| node.living).count();
        status.cluster == before.cluster
            && status.health == Health::Protected
            && living == 2 * NODES
    })
    .map(drop)
}

#[test]
fn no_cluster_forms_beside_paused_members_though_the_whole_directory_is_lost() {
    with_cluster(plan(), |cluster, _| {
        let before = await_recorded(cluster)?;
        (0..NODES).for_each(|node| cluster.pause(ProcessId::Node(node)));
        lose_store_beside_fresh_nodes(cluster, MembersFile::Kept)?;
        expect_no_cluster(cluster, "Resume or reconnect them")?;
        (0..NODES).for_each(|node| cluster.resume(ProcessId::Node(node)));
        await_reunion(cluster, &before)
    });
}

#[test]
fn a_controller_that_has_lost_its_members_file_too_waits_until_its_cluster_is_named() {
    let cases = [
        (MembersFile::Lost, "Resume or reconnect them"),
        (MembersFile::Damaged, "remove that file"),
    ];
    for (file, advice) in cases {
        with_cluster(plan(), |cluster, oracle| {
            let before = await_recorded(cluster)?;
            let id = before.cluster.clone().context("a cluster has formed")?;
            cluster.pause(CONTROLLER);
            (0..NODES).for_each(|node| cluster.pause(ProcessId::Node(node)));
            lose_store_beside_fresh_nodes(cluster, file)?;
            expect_no_cluster(cluster, advice)?;
            (0..NODES).for_each(|node| cluster.resume(ProcessId::Node(node)));
            expect_no_cluster(cluster, &format!("`--cluster {id}`"))?;

            cluster.set_flags(CONTROLLER, &["--cluster", &id]);
            cluster.restart(CONTROLLER)?;
            oracle.during(|| await_reunion(cluster, &before))
        });
    }
}

#[test]
fn a_cluster_forms_afresh_once_the_recorded_members_have_ended() -> Result<()> {
    let mut cluster = TestCluster::start(plan())?;
    let before = await_recorded(&cluster)?;
    (0..NODES).for_each(|node| cluster.kill(ProcessId::Node(node)));
    lose_store_beside_fresh_nodes(&mut cluster, MembersFile::Kept)?;
    await_status(&cluster, "another cluster", |status| {
        status.health == Health::Protected && status.cluster != before.cluster
    })
    .map(drop)
}

#[test]
fn stopped_members_get_their_cluster_back_though_the_store_is_lost_and_fresh_nodes_call() {
    with_cluster(ClusterPlan { keeps_lanes: true, ..plan() }, |cluster, _| {
        let before = await_recorded(cluster)?;
        cluster.pause(CONTROLLER);
        (0..NODES).for_each(|node| cluster.kill(ProcessId::Node(node)));
        lose_store_beside_fresh_nodes(cluster, MembersFile::Kept)?;
        expect_no_cluster(cluster, "start or reconnect them")?;
        ensure!(
            cluster.run(&["init", "--nodes", &NODES.to_string()]).is_err(),
            "init has formed one"
        );
        (0..NODES).try_for_each(|node| cluster.restart(ProcessId::Node(node)))?;
        await_reunion(cluster, &before)
    });
}

#[test]
fn init_forms_no_cluster_while_any_controller_names_another() -> Result<()> {
    let (ports, dir) = (ReservedPort::reserve_run(4)?, TempDir::new()?);
    let controller = |(index, port): (usize, &ReservedPort)| {
        let name = if index == 0 { "--cluster 0123456789abcdef" } else { "" };
        let dir = dir.path().join(index.to_string());
        let words = format!("controller --listen {port} --dir {} --code 2+1 {name}", dir.display());
        CapturedRun::start(stripewell(&words))
    };
    let _controllers = ports.iter().enumerate().map(controller).collect::<Result<Vec<_>>>()?;
    let all = Vec::from_iter(ports.iter().map(ToString::to_string)).join(",");
    let node = |host| stripewell(&format!("node --listen 0 --controller {all} --host {host}"));
    let _nodes = ["a", "b", "c"].map(|host| CapturedRun::start(node(host)));
    for port in &ports {
        wait_for("the nodes to call", TEST_TIMEOUT, || {
            let status = status_of(stripewell(&format!("status --json --controller {port}")))?;
            ensure!(status.waiting.len() == 3);
            Ok(())
        })?;
    }
    let init = stripewell(&format!("init --nodes 3 --controller {all}"));
    expect_failure(init, "names cluster 0123456789abcdef").map(drop)
}

#[test]
fn a_deployed_controller_forms_no_cluster_unasked_whatever_its_settings_say() -> Result<()> {
    let (port, dir) = (ReservedPort::reserve()?, TempDir::new()?);
    let settings = dir.path().join("stripewell.toml");
    fs::write(&settings, "[controller]\nnodes = 3\ncode = '2+1'\n")?;
    let command = |words: &str| {
        let mut command = stripewell(words);
        command.env("STRIPEWELL_SECRET", "5e".repeat(32));
        command
    };
    let controller = CapturedRun::start(command(&format!(
        "controller --listen 0.0.0.0:{} --dir {}/map --config {}",
        port.number(),
        dir.path().display(),
        settings.display()
    )))?;
    let node = |host| command(&format!("node --listen 0 --controller {port} --host {host}"));
    let _nodes = ["a", "b", "c"].map(|host| CapturedRun::start(node(host)));
    let is_waiting = || {
        let status = status_of(command(&format!("status --json --controller {port}")))?;
        ensure!(status.waiting.len() == 3 && status.summary.contains("`stripewell init`"));
        Ok(())
    };
    wait_for("the nodes to call", TEST_TIMEOUT, is_waiting)?;
    std::thread::sleep(4 * BOOTSTRAP_DELAY);
    wait_for("the controller to wait for `init`", TEST_TIMEOUT, is_waiting)?;
    ensure!(controller.process.log().contains("a deployed controller ignores it"));
    ensure!(command(&format!("init --nodes 3 --controller {port}")).output()?.status.success());
    Ok(())
}

#[test]
fn a_code_that_differs_from_the_clusters_is_warned_of() -> Result<()> {
    let mut cluster = TestCluster::start(plan())?;
    let is_warned = |it: &ClusterStatus| it.warnings.iter().any(|it| it.contains("has --code"));
    ensure!(!is_warned(&await_recorded(&cluster)?));
    cluster.kill(CONTROLLER);
    let controller = CapturedRun::start(stripewell(&format!(
        "controller --listen {} --dir {}/map --code 4+1",
        cluster.supervised(CONTROLLER).peer,
        cluster.dir().display()
    )))?;
    await_status(&cluster, "a warning", is_warned)?;
    wait_for("a warning in the log", TEST_TIMEOUT, || {
        ensure!(controller.process.log().contains("--code 4+1, but the cluster has 3+2"));
        Ok(())
    })
}

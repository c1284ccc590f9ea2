//! Metrics, health checks and the page's figures, from running processes.

use std::process::Command;

use anyhow::{Context, ensure};
use testkit::{ClusterPlan, ProcessId, StoreKind, TestCluster};

use crate::fixture::{await_response, fetch, with_cluster};
use crate::key_oracle::KEYS;
use crate::migration::succeed;
use crate::program::{small_plan, stripewell};

const CONTROLLER: ProcessId = ProcessId::Controller(0);

#[test]
fn metrics_and_the_page_follow_the_cluster() {
    with_cluster(ClusterPlan { nodes: 3, ..small_plan() }, |cluster, _| {
        await_response(cluster, CONTROLLER, "/metrics", &format!("\nstripewell_keys {KEYS}.0\n"))?;
        let node =
            await_response(cluster, ProcessId::Node(0), "/metrics", "stripewell_node_ready 1")?;
        ensure!(!node.contains("stripewell_node_write_seconds_count 0\n"), "{node}");
        ensure!(fetch(cluster, CONTROLLER, "/")?.contains("Content-Security-Policy"));

        cluster.kill(ProcessId::Node(0));
        await_response(cluster, CONTROLLER, "/metrics", r#"health{health="degraded"} 1"#)?;
        await_response(cluster, CONTROLLER, "/view.json", r#""health":"degraded""#).map(drop)
    });
}

#[test]
fn the_commit_is_in_the_version_the_status_and_the_metrics() {
    with_cluster(small_plan(), |cluster, _| {
        let printed = String::from_utf8(stripewell("--version").output()?.stdout)?;
        let build = printed.split_whitespace().nth(1).context("no version")?;
        // A tarball has no history to look the commit up in.
        let tracked = Command::new("git").args(["ls-files", "build.rs"]).output();
        if tracked.is_ok_and(|it| !it.stdout.is_empty()) {
            let commit = build.split(['+', '.']).nth(3).context("no commit")?;
            ensure!(Command::new("git").args(["cat-file", "-e", commit]).status()?.success());
        }
        ensure!(cluster.run(&["status"])?.contains(&format!("Version  {build}\n")));
        for part in [CONTROLLER, ProcessId::Node(0)] {
            let series = format!("_build_info{{version=\"{build}\"}} 1");
            await_response(cluster, part, "/metrics", &series)?;
        }
        Ok(())
    });
}

#[test]
fn the_sources_build_without_git_and_an_archive_knows_its_commit() -> anyhow::Result<()> {
    let dir = tempfile::tempdir()?;
    let commit_found_by = |script: &[u8]| {
        std::fs::write(dir.path().join("build.rs"), script)?;
        let mut shell = Command::new("sh");
        shell.args(["-c", "rustc --edition 2024 $0/build.rs -o $0/build && cd $0 && ./build"]);
        shell.arg(dir.path());
        anyhow::Ok(succeed(shell)?.split_once("BUILT_FROM=").context("none")?.1.trim().to_owned())
    };
    let copied = commit_found_by(include_bytes!("../../build.rs"))?;
    let in_checkout = |line: &str| Command::new("sh").args(["-c", line]).output();
    let archived =
        in_checkout("cd ../.. && git archive HEAD | tar -xO crates/stripewell/build.rs")?;
    if archived.status.success() {
        let (found, head) =
            (commit_found_by(&archived.stdout)?, in_checkout("git rev-parse HEAD")?);
        ensure!(
            copied == "unknown" && found.len() == 12 && head.stdout.starts_with(found.as_bytes())
        );
    }
    Ok(())
}

#[test]
fn a_process_is_healthy_while_it_runs_and_ready_once_it_can_serve() {
    let store = StoreKind::Etcd { controllers: 1 };
    let mut cluster = TestCluster::start(ClusterPlan { store, ..small_plan() }).unwrap();
    let parts = [CONTROLLER, ProcessId::Node(0)];
    for part in parts {
        await_response(&cluster, part, "/readyz", "200 OK").unwrap();
    }
    (0..3).for_each(|member| cluster.kill(ProcessId::Etcd(member)));
    await_response(&cluster, CONTROLLER, "/readyz", "503").unwrap();
    cluster.restart(CONTROLLER).unwrap();
    cluster.restart(ProcessId::Node(0)).unwrap();
    for part in parts {
        await_response(&cluster, part, "/healthz", "200 OK").unwrap();
        await_response(&cluster, part, "/readyz", "503").unwrap();
    }
}

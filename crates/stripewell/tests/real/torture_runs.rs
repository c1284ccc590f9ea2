//! `torture` passes on the real thing, and fails when a rule of the design is dropped.

use std::fs;
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use testkit::program::CapturedRun;
use testkit::{ClusterPlan, ProcessId, TestCluster};

use crate::program::{BINARY, installed};

/// Light enough for two cores that run other tests too.
const LOAD: &str = "--rate 3000 --client-groups 24 --cold-data 16 --stall-limit 60s";
const SMALL_CLUSTER: &str = "--nodes 8 --racks 0 --controllers 1";

fn torture(flags: &str, out: &TempDir) -> Command {
    let mut command = Command::new(installed("debug/torture"));
    command.args(format!("{LOAD} {flags}").split_whitespace());
    if !flags.contains("--binary") {
        command.args(["--binary", BINARY]);
    }
    command.arg("--out").arg(out.path());
    command
}

fn printed(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

/// Runs a torture that must pass, and returns its picture. A failure leaves its evidence behind.
fn passes(flags: &str) -> Result<String> {
    let mut out = TempDir::with_prefix("torture-")?;
    let output = torture(flags, &out).output()?;
    out.disable_cleanup(!output.status.success());
    ensure!(output.status.success(), "{}", printed(&output));
    Ok(fs::read_to_string(out.path().join("timeline.svg"))?)
}

#[test]
fn two_minutes_of_torture_break_no_promise() -> Result<()> {
    let picture = passes("--seed 1 --duration 2m")?;
    ensure!(picture.contains("<title>kill node"), "the picture marks no death");
    Ok(())
}

#[test]
fn restarts_and_spoilt_state_directories_break_no_promise() -> Result<()> {
    let faults = "restart-few,restart-many,restart-all,restart-and-deaths,bad-state-dirs";
    let picture =
        passes(&format!("{SMALL_CLUSTER} --state-dirs --seed 2 --duration 30s --faults {faults}"))?;
    ensure!(picture.contains("--state-dir"), "the nodes had no state directories");
    Ok(())
}

#[test]
fn upgrades_and_false_alarms_beside_deaths_break_no_promise() -> Result<()> {
    let faults = "stop-and-start,false-alarm";
    passes(&format!("{SMALL_CLUSTER} --state-dirs --seed 2 --duration 45s --faults {faults}"))
        .map(drop)
}

/// `stripewell server` starts I/O threads by default, but a light load never reaches them.
#[test]
fn nodes_that_use_io_threads_break_no_promise() -> Result<()> {
    let picture = passes(&format!("{SMALL_CLUSTER} --state-dirs --seed 5 --duration 45s"))?;
    ensure!(picture.contains("--always-use-io-threads"), "this seed uses no I/O threads");
    Ok(())
}

/// Every other test runs a build with debug assertions, overflow checks and probes.
#[test]
fn the_release_build_breaks_no_promise() -> Result<()> {
    let release = installed("release/stripewell");
    let faults = "torn-stripe,lagging-parity,partition,stop-and-start,restart-all,replace-node";
    let flags = format!("--state-dirs --seed 3 --duration 45s --faults {faults}");
    passes(&format!("{SMALL_CLUSTER} {flags} --binary {}", release.display())).map(drop)
}

#[test]
fn nodes_that_confirm_every_read_still_serve_a_stripe_whose_parities_are_dead() -> Result<()> {
    let picture =
        passes(&format!("{SMALL_CLUSTER} --seed 4 --duration 1s --faults too-many-dead"))?;
    ensure!(picture.contains("--confirm-reads"), "this seed does not confirm reads");
    Ok(())
}

#[test]
fn a_cluster_that_it_did_not_start_is_checked_while_faults_come_from_outside() -> Result<()> {
    let (mut cluster, out) = (TestCluster::start(ClusterPlan::new(BINARY))?, TempDir::new()?);
    let mut run = CapturedRun::start(torture(
        &format!("--at {} --duration 5s", cluster.addresses().join(",")),
        &out,
    ))?;
    run.wait_for("faults may begin")?;
    cluster.kill(ProcessId::Node(0));
    ensure!(run.finish()?.success(), "{}", run.process.log());
    Ok(())
}

#[test]
fn data_that_vanishes_behind_its_back_fails_the_run() -> Result<()> {
    let (cluster, out) = (TestCluster::start(ClusterPlan::new(BINARY))?, TempDir::new()?);
    let mut run =
        CapturedRun::start(torture(&format!("--at {} --duration 1h", cluster.address(0)), &out))?;
    run.wait_for("faults may begin")?;
    testkit::wait_for("a flush", testkit::TEST_TIMEOUT, || {
        let mut node = testkit::raw_client::RawClient::connect(cluster.address(0))?;
        let reply = node.call(&["FLUSHALL"])?;
        ensure!(reply.contains("OK"), reply);
        Ok(())
    })?;
    ensure!(!run.finish()?.success(), "{}", run.process.log());
    let log = run.process.log();
    ensure!(log.contains("is missing") || log.contains("not linearizable"), "{log}");
    Ok(())
}

/// The files of a state directory are part of its node's memory.
#[test]
fn a_node_that_takes_too_much_memory_is_caught_without_its_own_reports() -> Result<()> {
    let out = TempDir::new()?;
    let flags =
        format!("{SMALL_CLUSTER} --state-dirs --seed 2 --duration 20s --faults false-alarm");
    let mut run = CapturedRun::start(torture(&flags, &out))?;
    let log = run.wait_for("node0\n")?;
    let state_dir = log.lines().find_map(|line| line.split_once("state directory is "));
    let (_, state_dir) = state_dir.context("it names no state directory")?;
    fs::write(format!("{state_dir}/leaked"), vec![1; 64 << 20])?;
    ensure!(!run.finish()?.success(), "{}", run.process.log());
    ensure!(run.process.log().contains("lanes that the map gave it"), "{}", run.process.log());
    Ok(())
}

#[cfg(debug_assertions)]
mod planted {
    use super::*;

    const WRONG_ANSWER: &str = "not linearizable";
    /// A page that is rebuilt from a torn stripe may also hold keys that are never rewritten. Nodes
    /// check their own invariants, and may notice first: they then end, or tell the client of the panic.
    const TORN_STRIPE: &[&str] =
        &[WRONG_ANSWER, "is corrupt", "is missing", "damage", "panicked", "met a bug"];
    const LOST_STRIPE: &str = "has lost more lanes than its parity covers";

    /// The run ends at its first failure, which must be one of `signs`.
    fn catches(rule: &str, faults: &str, signs: &[&str]) -> Result<()> {
        let out = TempDir::new()?;
        let mut command =
            torture(&format!("{SMALL_CLUSTER} --seed 2 --duration 5m --faults {faults}"), &out);
        // A node that prints a backtrace first reads its debug information, and would fail for its memory.
        command.env("RUST_BACKTRACE", "0");
        let output = command.env("STRIPEWELL_PLANT", rule).output()?;
        let failure = fs::read_to_string(out.path().join("failure-0.txt"))
            .with_context(|| printed(&output))?;
        // A lost stripe refuses a write in other words if the key's owner lives. The cause is then in a log.
        let is_behind = |node| {
            let log = fs::read_to_string(out.path().join(format!("node{node}.log")));
            log.is_ok_and(|it| it.contains("Giving them up"))
        };
        let has_lost_slots = || {
            let status = fs::read(out.path().join("status.json")).unwrap_or_default();
            serde_json::from_slice::<testkit::StatusJson>(&status)
                .is_ok_and(|it| !it.lost_slots().0.is_empty())
        };
        let is_lost = failure.contains("NOREPLICAS") && (0..8).any(is_behind) && has_lost_slots();
        let shows = |sign: &&str| failure.contains(sign) || *sign == LOST_STRIPE && is_lost;
        ensure!(!output.status.success() && signs.iter().any(shows), "{failure}");
        Ok(())
    }

    #[test]
    fn a_write_acknowledged_before_every_parity_holds_it_is_caught() -> Result<()> {
        // A parity that lacks a saved write may be found out and dropped, which loses the stripe.
        let signs = [TORN_STRIPE, &[LOST_STRIPE]].concat();
        catches("ack-all", "lagging-parity", &signs)
    }

    #[test]
    fn a_read_that_shows_an_unsaved_write_is_caught() -> Result<()> {
        catches("read-waits", "torn-stripe", &[WRONG_ANSWER])
    }

    #[test]
    fn a_read_answered_without_a_lease_is_caught() -> Result<()> {
        catches("lease-needed", "partition", &[WRONG_ANSWER])
    }

    #[test]
    fn a_takeover_without_a_cut_is_caught() -> Result<()> {
        catches("cut", "torn-stripe", TORN_STRIPE)
    }

    #[test]
    fn a_takeover_without_a_fence_is_caught() -> Result<()> {
        catches("fence", "torn-stripe,partition", TORN_STRIPE)
    }
}

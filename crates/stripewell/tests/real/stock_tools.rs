//! Redis's own tools, and our benchmark, before and after the death of a node.

use std::process::Command;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use testkit::program::{CapturedRun, redis_cli};
use testkit::{ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::program::{small_plan, stripewell};

const VICTIM: ProcessId = ProcessId::Node(3);

/// Runs `check` against node 0 of a whole cluster, and again once the cluster has lost a node.
fn before_and_after_a_death(mut check: impl FnMut(&TestCluster) -> Result<()>) -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    check(&cluster)?;
    cluster.kill(VICTIM);
    let dead = cluster.supervised(VICTIM).client.to_string();
    wait_for("the dead node's lanes to move", TEST_TIMEOUT, || {
        let stripes = cluster.status()?["stripes"].to_string();
        ensure!(!stripes.contains(&dead), "{stripes}");
        Ok(())
    })?;
    cluster.wait_until("protected")?;
    check(&cluster)
}

fn port(cluster: &TestCluster) -> u16 {
    cluster.supervised(ProcessId::Node(0)).client.number()
}

/// What a command prints. It must succeed.
fn printed(command: Command) -> Result<String> {
    let mut run = CapturedRun::start(command)?;
    let status = run.finish()?;
    ensure!(status.success(), "it ended with {status}:\n{}", run.process.log());
    Ok(run.process.log())
}

fn tool(program: &str, words: &str) -> Result<String> {
    let mut command = Command::new(program);
    command.args(words.split(' '));
    printed(command)
}

#[test]
fn redis_cli_follows_every_key() -> Result<()> {
    let increments: Vec<_> = (0..100).map(|key| format!("INCR key{key}")).collect();
    let mut round = 0;
    before_and_after_a_death(|cluster| {
        round += 1;
        assert_eq!(redis_cli(port(cluster), &[], &increments)?, vec![round.to_string(); 100]);
        Ok(())
    })
}

#[test]
fn redis_cli_finds_the_cluster_sound() -> Result<()> {
    before_and_after_a_death(|cluster| {
        let report = tool("redis-cli", &format!("--cluster check {}", cluster.address(0)))?;
        for verdict in ["All nodes agree about slots configuration", "All 16384 slots covered"] {
            assert!(report.contains(verdict), "{report}");
        }
        assert!(!report.contains("Could not connect"), "{report}");
        Ok(())
    })
}

#[test]
fn redis_benchmark_runs_without_an_error() -> Result<()> {
    before_and_after_a_death(|cluster| {
        let words =
            format!("--cluster -p {} -t set,get,incr,hset,mset -n 2000 -c 8 --csv", port(cluster));
        let report = tool("redis-benchmark", &words)?;
        assert!(report.contains("\"MSET") && !report.to_lowercase().contains("error"), "{report}");
        Ok(())
    })
}

#[test]
fn our_benchmark_finds_every_key_that_it_loaded() -> Result<()> {
    let mut phases = ["load,run", "verify,run --loaded"].into_iter();
    before_and_after_a_death(|cluster| {
        let (at, phases) = (cluster.address(0), phases.next().expect("there are two rounds"));
        let words =
            format!("bench --at {at} --keys 5000 --duration 300ms --threads 2 --phases {phases}");
        let report = printed(stripewell(&words))?;
        assert!(report.contains("answers were right"), "{report}");
        Ok(())
    })
}

#[test]
fn a_signal_ends_our_benchmarks_run_and_the_next_phase_follows() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let (at, port) =
        (cluster.address(0), cluster.supervised(ProcessId::Node(0)).client.address().port());
    let words =
        format!("bench --at {at} --keys 5000 --duration 1h --threads 1 --phases run,verify");
    let mut bench = CapturedRun::start(stripewell(&words))?;
    wait_for("the first write", TEST_TIMEOUT, || {
        ensure!(redis_cli(port, &[], &["DBSIZE".into()])? != ["0"], "there is no key");
        Ok(())
    })?;
    bench.process.signal(Signal::USR1);
    assert!(bench.finish()?.success());
    bench.wait_for("verify").map(drop)
}

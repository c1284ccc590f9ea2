//! Stock clients see no error in a join, a drain, its cancel or a restart, and nothing that they do is doubled or lost.
//!
//! For each line of input, a workload program of `clients/` raises counters by commands, scripts, pipelines,
//! transactions and watches, as far as its library has them. Each of those has a client of its own, so that
//! each meets old connections. Every counter has one writer, which checks each value that it is given. The
//! program prints `OK`, or `ERROR` and what went wrong.
//! Its keys begin with any `KEY_PREFIX` in its environment, and `WORKS` can name the kinds of work to do.
//! The work `read` is done only if it alone is named. It requires the key `KEY_PREFIX` to hold `fixed`.
//!
//! The order within a pipeline is checked too. But node-redis and Lettuce route and redirect each command by itself, so
//! theirs is checked only if the line is `calm`, which says that the client's map is up to date. A refresh can also
//! make redis-py send one key's commands to two nodes. Its program sees that, and checks the order of all others.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use testkit::raw_client::RawClient;
use testkit::{ClusterPlan, ProcessId, TestCluster};

use crate::program::small_plan;
use crate::stock_clients::{StockClient, go_redis, java, node, python};

#[test]
fn go_redis_sees_no_error_in_planned_moves() -> Result<()> {
    sees_no_error(go_redis()?.arg("--workload"))
}

#[test]
fn redis_py_sees_no_error_in_planned_moves() -> Result<()> {
    sees_no_error(&mut python("clients/python/workload.py")?)
}

#[test]
fn ioredis_sees_no_error_in_planned_moves() -> Result<()> {
    sees_no_error(node("clients/node/workload.js")?.arg("ioredis"))
}

#[test]
fn node_redis_sees_no_error_in_planned_moves() -> Result<()> {
    sees_no_error(node("clients/node/workload.js")?.arg("node-redis"))
}

#[test]
fn jedis_sees_no_error_in_planned_moves() -> Result<()> {
    sees_no_error(java("java", "clients/java/Workload.java")?.arg("jedis"))
}

#[test]
fn lettuce_sees_no_error_in_planned_moves() -> Result<()> {
    sees_no_error(java("java", "clients/java/Workload.java")?.arg("lettuce"))
}

fn sees_no_error(command: &mut Command) -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let mut client = StockClient::start(command.arg(cluster.address(0)))?;
    run_round(&mut client, "calm")?;
    let newcomer = cluster.nodes().end;
    under_load(&mut client, || join(&mut cluster))?;
    under_load(&mut client, || {
        cluster.run(&["drain", &cluster.address(1)])?;
        cluster.run(&["drain", "--cancel", &cluster.address(1)])?;
        settle(&mut cluster)
    })?;
    under_load(&mut client, || drain(&mut cluster, newcomer))?;

    // Lanes now leave and come back while the connections are idle.
    let refusals = late_refusals(&cluster)?;
    join(&mut cluster)?;
    drain(&mut cluster, newcomer + 1)?;
    run_round(&mut client, "calm")?;
    ensure!(late_refusals(&cluster)? > refusals, "no connection was older than a lane's return");
    cluster.check_alive()
}

#[test]
fn go_redis_sees_no_error_in_restarts() -> Result<()> {
    sees_no_restart(go_redis()?.arg("--workload"))
}

#[test]
fn redis_py_sees_no_error_in_restarts() -> Result<()> {
    sees_no_restart(&mut python("clients/python/workload.py")?)
}

#[test]
fn ioredis_sees_no_error_in_restarts() -> Result<()> {
    sees_no_restart(node("clients/node/workload.js")?.arg("ioredis"))
}

#[test]
fn node_redis_sees_no_error_in_restarts() -> Result<()> {
    sees_no_restart(node("clients/node/workload.js")?.arg("node-redis"))
}

#[test]
fn jedis_sees_no_error_in_restarts() -> Result<()> {
    sees_no_restart(java("java", "clients/java/Workload.java")?.arg("jedis"))
}

#[test]
fn lettuce_sees_no_error_in_restarts() -> Result<()> {
    sees_no_restart(java("java", "clients/java/Workload.java")?.arg("lettuce"))
}

/// One node is started again at once, and two after a second. The clients' only seed stays.
fn sees_no_restart(command: &mut Command) -> Result<()> {
    let mut cluster = TestCluster::start(ClusterPlan { keeps_lanes: true, ..small_plan() })?;
    let mut client = StockClient::start(command.arg(cluster.address(0)))?;
    run_round(&mut client, "calm")?;
    for (node, downtime_s) in [(1, 0), (2, 1), (3, 1)] {
        under_load(&mut client, || {
            cluster.terminate(ProcessId::Node(node))?;
            thread::sleep(Duration::from_secs(downtime_s));
            cluster.restart(ProcessId::Node(node))?;
            await_lanes(&mut cluster, node, |count| count > 0)
        })?;
    }
    cluster.check_alive()
}

pub fn run_round(client: &mut StockClient, state: &str) -> Result<()> {
    let reply = client.ask(state)?;
    ensure!(reply == "OK", "while the cluster was {state}: {reply}");
    Ok(())
}

pub fn under_load(client: &mut StockClient, operation: impl FnOnce() -> Result<()>) -> Result<()> {
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let load = scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                run_round(client, "moving")?;
            }
            run_round(client, "moving")?;
            run_round(client, "calm")
        });
        let outcome = operation();
        is_over.store(true, Ordering::Relaxed);
        outcome.and(load.join().expect("the load does not panic"))
    })
}

fn join(cluster: &mut TestCluster) -> Result<()> {
    let newcomer = cluster.add_node(&[])?;
    await_lanes(cluster, newcomer, |count| count > 0)
}

fn drain(cluster: &mut TestCluster, node: usize) -> Result<()> {
    cluster.run(&["drain", &cluster.address(node)])?;
    await_lanes(cluster, node, |count| count == 0)
}

fn settle(cluster: &mut TestCluster) -> Result<()> {
    await_lanes(cluster, 0, |count| count > 0)
}

/// Waits until a node has the wanted number of lanes, and no lane moves any more.
fn await_lanes(cluster: &mut TestCluster, node: usize, is_wanted: fn(usize) -> bool) -> Result<()> {
    cluster.watch("the moves to end", testkit::TEST_TIMEOUT, |cluster| {
        let status = cluster.check_health("protected")?;
        let lanes = status.living_at(&cluster.address(node)).map_or(0, |it| it.lanes());
        ensure!(is_wanted(lanes), "node {node} has {lanes} lanes");
        ensure!(status.stripes.iter().all(|it| !it.moving), "a lane is moving");
        Ok(())
    })
}

/// How often the first node, which is never drained, has answered `ASK`.
fn late_refusals(cluster: &TestCluster) -> Result<u64> {
    let info = RawClient::connect(cluster.address(0))?.call(&["INFO", "errorstats"])?;
    let count = info.lines().find_map(|line| line.strip_prefix("errorstat_ASK:count="));
    Ok(count.unwrap_or("0").parse()?)
}

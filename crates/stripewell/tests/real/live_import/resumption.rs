//! An import goes on from exactly where its lanes are, or else copies the shard again.

use std::sync::atomic::{AtomicBool, Ordering};

use super::*;
use crate::memory_bound::{check_peak, promised_bytes};

/// Raises counters, which no write may be applied to twice, for as long as `scene` runs.
fn while_counting(source: &SourceServers, scene: impl FnOnce() -> Result<()>) -> Result<()> {
    let (mut server, is_done) = (RawClient::connect(source.address(0))?, AtomicBool::new(false));
    thread::scope(|scope| {
        let counter = scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                server.require(&[
                    "EVAL",
                    "for i = 1, 200 do redis.call('INCR', 'counter:' .. i) end",
                    "0",
                ])?;
                thread::sleep(Duration::from_millis(10));
            }
            Ok(())
        });
        let outcome = scene();
        is_done.store(true, Ordering::Relaxed);
        outcome.and(counter.join().expect("it does not panic"))
    })
}

fn cut_over_and_compare(
    cluster: &TestCluster,
    source: &SourceServers,
    master: usize,
) -> Result<()> {
    let expected = contents_of_server(&ClusterTarget::at(vec![source.address(master)]))?;
    switch(cluster, "cut-over")?;
    check_same(&expected, &contents_of_cluster(&cluster.target())?)
}

#[test]
fn deaths_and_broken_connections_cost_no_copy_and_double_no_write() -> Result<()> {
    let source = filled_valkey("")?;
    let mut cluster = TestCluster::start(small_plan())?;
    while_counting(&source, || {
        cluster.run(&["import", "--from", &source.address(0)])?;
        source.call(0, "CLIENT KILL TYPE replica")?;
        // With a parity frozen, some batches have run and are not yet answered when their connections break.
        let worker = worker_of(&cluster, 0)?;
        let frozen = ProcessId::Node((worker + 1) % 4);
        cluster.pause(frozen);
        thread::sleep(Duration::from_millis(100));
        for node in cluster.running_nodes() {
            RawClient::connect(cluster.address(node))?
                .require(&["CLIENT", "KILL", "TYPE", "normal"])?;
        }
        cluster.resume(frozen);
        cluster.wait_until("protected")?;
        kill_worker(&mut cluster, 0)
    })?;
    cut_over_and_compare(&cluster, &source, 0)?;
    ensure!(source.figure(0, "sync_full")? == 1 && source.figure(0, "sync_partial_ok")? >= 2);
    Ok(())
}

#[test]
fn a_promoted_replica_that_has_every_write_is_followed_with_no_copy() -> Result<()> {
    let mut source = filled_valkey("--repl-ping-replica-period 3600")?;
    let replica = source.add_replica(0)?;
    let cluster = TestCluster::start(small_plan())?;
    while_counting(&source, || cluster.run(&["import", "--from", &source.address(0)]).map(drop))?;
    source.kill_without_loss(0, replica)?;
    source.call(replica, "REPLICAOF NO ONE")?;
    source.call(replica, "INCR counter:1")?;
    cluster.run(&["import", "--without", &source.address(0)])?;
    cut_over_and_compare(&cluster, &source, replica)?;
    ensure!(source.figure(replica, "sync_full")? == 0);
    Ok(())
}

#[test]
fn writes_that_a_failover_of_the_source_has_lost_are_taken_back() -> Result<()> {
    let mut source = filled_valkey("")?;
    let replica = source.add_replica(0)?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    source.call(replica, "REPLICAOF NO ONE")?;
    let offset = source.figure(0, "master_repl_offset")?;
    source.call(0, "MSET lost 1 string:7 lost")?;
    wait_for("the lanes to have them", TEST_TIMEOUT, || {
        let info = source.call(0, "INFO replication")?;
        let acknowledged =
            info.split("port=0,state=online,offset=").nth(1).and_then(|it| it.split(',').next());
        ensure!(acknowledged.context("no import is connected")?.parse::<u64>()? > offset + 40);
        Ok(())
    })?;
    source.process(0).kill();
    // The new master's stream grows past the lanes' marks, so that only its history tells the two apart.
    source.call(replica, &format!("SET kept {}", "x".repeat(1000)))?;
    cluster.run(&["import", "--without", &source.address(0)])?;
    cut_over_and_compare(&cluster, &source, replica)
}

#[test]
fn a_flush_of_the_source_empties_the_lanes() -> Result<()> {
    let source = filled_valkey("")?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    source.call(0, "FLUSHALL")?;
    source.call(0, "SET later 1")?;
    cut_over_and_compare(&cluster, &source, 0)
}

#[test]
fn a_whole_cluster_that_is_killed_resumes_from_its_state_directories() -> Result<()> {
    let source = filled_valkey("")?;
    let mut cluster = TestCluster::start(ClusterPlan { keeps_lanes: true, ..small_plan() })?;
    while_counting(&source, || {
        cluster.run(&["import", "--from", &source.address(0)])?;
        let all = cluster.parts();
        cluster.kill_at_once(&all);
        all.into_iter().try_for_each(|part| cluster.restart(part))?;
        cluster.wait_until("protected")
    })?;
    cut_over_and_compare(&cluster, &source, 0)?;
    ensure!(source.figure(0, "sync_full")? == 1);
    Ok(())
}

/// The source is far faster than the lanes, and goes on taking writes while they are frozen.
#[test]
fn an_import_stays_within_the_bound_on_memory() -> Result<()> {
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    let write_all = "for i = 1, 20000 do redis.call('SET', i, string.rep(i, 400)) end";
    let mut server = RawClient::connect(source.address(0))?;
    server.require(&["EVAL", write_all, "0"])?;
    // The lanes then take what the values do, so that the bound does not depend on when a dictionary comes.
    let mut cluster = TestCluster::start(ClusterPlan { nodes: 3, ..small_plan() })?;
    cluster.run(&["set", "compress", "none"])?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    let frozen = ProcessId::Node((worker_of(&cluster, 0)? + 1) % 3);
    cluster.pause(frozen);
    (0..3).try_for_each(|_| server.require(&["EVAL", write_all, "0"]))?;
    thread::sleep(Duration::from_millis(300));
    cluster.resume(frozen);
    cluster.wait_until("protected")?;
    switch(&cluster, "cut-over")?;
    wait_for("go-back", TEST_TIMEOUT, || cluster.run(&["go-back", "--resend"]))?;
    let status = await_status(&cluster, "the statistics", |status| status.memory.raw > 30 << 20)?;
    for node in status.nodes.iter().filter(|node| node.living) {
        let memory = node.stats.as_ref().context("a node has sent no statistics")?.memory;
        let lane_bytes = memory.records + memory.index + memory.holes + memory.parity;
        let index = cluster.node_at(&node.address).context("no such node")?;
        check_peak(&cluster, index, promised_bytes(lane_bytes, 4))?;
    }
    Ok(())
}

#[test]
fn a_consumer_that_is_made_during_an_import_has_just_been_seen() -> Result<()> {
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    source.call(0, "XGROUP CREATE jobs workers $ MKSTREAM")?;
    source.call(0, "XGROUP CREATECONSUMER jobs workers fresh")?;
    switch(&cluster, "cut-over")?;
    let mut client = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    let (slot, mut question) = (Slot(commands::slot_of(b"jobs").0), redis::cmd("XINFO"));
    question.arg("CONSUMERS").arg("jobs").arg("workers");
    let consumers = wait_for("the consumers", TEST_TIMEOUT, || Ok(client.ask(slot, &question)?))?;
    let consumers: Vec<BTreeMap<String, Value>> = redis::from_redis_value(consumers)?;
    ensure!(matches!(consumers[0]["idle"], Value::Int(..3_600_000)), "{consumers:?}");
    Ok(())
}

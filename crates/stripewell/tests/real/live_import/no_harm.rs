//! A move does no harm to the source's data, its files or its secrets, and opens no source that another has closed.

use std::fs;
use std::path::PathBuf;

use super::fence::check_fenced;
use super::refusals::expect_refusal;
use super::relay::Relay;
use super::way_back::{go_back_and_compare, moved_in};
use super::*;

const TWO_WRITES: &str = "redis.call('SET', 'one', 1) redis.call('SET', 'two', 2)";

fn reopen(cluster: &TestCluster, source: &SourceServers) -> Result<String> {
    let words = ["go-back", "--lose-unsent-writes", "--from", &source.address(0)];
    wait_for("the source to be reopened", TEST_TIMEOUT, || cluster.run(&words))
}

/// Has a server log a transaction, and restarts it once `save_fence` has cut over and left it a saved fence.
fn check_transaction_outlasts(
    program: PathBuf,
    save_fence: fn(&TestCluster, &SourceServers) -> Result<String>,
) -> Result<()> {
    let mut source = SourceServers::single(program, "--appendonly yes --appendfsync always")?;
    RawClient::connect(source.address(0))?.require(&["EVAL", TWO_WRITES, "0"])?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    save_fence(&cluster, &source)?;
    cluster.run(&["import", "--finish"])?;
    source.restart(0)?;
    wait_for("the fence", TEST_TIMEOUT, || check_fenced(&source, 0))?;
    reopen(&cluster, &source)?;
    ensure!(source.call(0, "EXISTS one two")? == "2");
    Ok(())
}

#[test]
fn a_fenced_source_keeps_the_transactions_of_its_append_only_file() -> Result<()> {
    source_programs().into_iter().try_for_each(|program| {
        check_transaction_outlasts(program, |cluster, _| switch(cluster, "cut-over"))
    })
}

#[test]
fn an_unsaved_fence_that_sentinel_saves_costs_no_transaction() -> Result<()> {
    check_transaction_outlasts("redis-server".into(), |cluster, source| {
        switch(cluster, "cut-over --unsaved-fence")?;
        source.wait_to_hear(0, "INFO persistence", "aof_rewrite_in_progress:0", 1)?;
        source.call(0, "CONFIG REWRITE")
    })
}

#[test]
fn an_unsaved_fence_that_sentinel_saves_is_gone_from_the_file_after_going_back() -> Result<()> {
    for restarts_while_fenced in [false, true] {
        let mut source = SourceServers::single(redis_server::valkey_program(), "")?;
        let cluster = TestCluster::start(small_plan())?;
        cluster.run(&["import", "--from", &source.address(0)])?;
        switch(&cluster, "cut-over --unsaved-fence")?;
        source.call(0, "CONFIG REWRITE")?;
        if restarts_while_fenced {
            source.restart(0)?;
        }
        switch(&cluster, "go-back")?;
        source.restart(0)?;
        source.wait_to_hear(0, "SET key value", "OK", 1)?;
    }
    Ok(())
}

#[test]
fn an_unrelated_server_at_the_address_of_a_retired_replica_is_left_alone() -> Result<()> {
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    let mut other = SourceServers::single(redis_server::valkey_program(), "")?;
    other.call(0, &format!("REPLICAOF {}", source.address(0).replace(':', " ")))?;
    other.wait_to_hear(0, "INFO replication", "master_link_status:up", 1)?;
    let cluster = moved_in(&source)?;
    fs::write(other.configuration_file(0), "")?;
    other.process(0).kill();
    let port = other.address(0).replace("127.0.0.1:", "");
    _ = fs::remove_file(other.configuration_file(0).with_file_name(format!("{port}.rdb")));
    other.restart(0)?;
    // Each look of a node asks for the users, so by the third the first has ended.
    wait_for("three looks", TEST_TIMEOUT, || {
        let statistics = other.call(0, "INFO commandstats")?;
        let (_, calls) = statistics.split_once("cmdstat_acl|list:calls=").context("none")?;
        ensure!(!calls.starts_with("1,") && !calls.starts_with("2,"));
        Ok(())
    })?;
    source_faults::await_problem(&cluster, "say that they are the master")?;
    other.call(0, "SET own key")?;
    ensure!(fs::read(other.configuration_file(0))?.is_empty());
    write_all(&cluster, "SET new key")?;
    cluster.run(&["import", "--without", &other.address(0)])?;
    go_back_and_compare(&cluster, &source, 0)
}

#[test]
fn no_file_of_the_source_is_written_if_that_is_forbidden_or_would_expose_a_secret() -> Result<()> {
    let source = SourceServers::single("redis-server", "--masterauth a-secret")?;
    let is_untouched = || anyhow::Ok(fs::read(source.configuration_file(0))?.is_empty());
    let cluster = TestCluster::start(small_plan())?;
    ensure!(cluster.run(&["import", "--from", &source.address(0)])?.contains("masterauth"));
    expect_refusal(&cluster, &["cut-over"], &["masterauth", "--rewrite-config"])?;
    ensure!(is_untouched()?);

    switch(&cluster, "cut-over --unsaved-fence")?;
    source.call(0, "ACL SETUSER default allkeys")?;
    wait_for("the fence", TEST_TIMEOUT, || check_fenced(&source, 0))?;
    switch(&cluster, "go-back")?;
    cluster.run(&["import", "--cancel"])?;
    ensure!(is_untouched()?);
    Ok(())
}

#[test]
fn a_source_that_would_restart_fenced_after_going_back_is_reported() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (present, away) = (folder.path().join("present"), folder.path().join("away"));
    fs::create_dir(&present)?;
    fs::write(present.join("users.acl"), "")?;
    let flags = format!("--aclfile {}/users.acl", present.display());
    let mut source = SourceServers::single("redis-server", &flags)?;
    let cluster = moved_in(&source)?;
    fs::rename(&present, &away)?;
    wait_for("a report", TEST_TIMEOUT, || {
        expect_refusal(&cluster, &["go-back"], &["serves its clients", "could not save its users"])
    })?;
    source.call(0, "SET key value")?;

    fs::rename(&away, &present)?;
    cluster.run(&["go-back"])?;
    source.restart(0)?;
    source.call(0, "SET key value").map(drop)
}

#[test]
fn a_source_is_not_reopened_while_any_node_may_serve() -> Result<()> {
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    let mut cluster = moved_in(&source)?;
    let words = ["go-back", "--lose-unsent-writes", "--from", &source.address(0)];
    let worker = worker_of(&cluster, 0)?;
    cluster.kill(ProcessId::Controller(0));
    expect_refusal(&cluster, &words, &["is running"])?;
    // With no controller nothing replaces the worker, so only the fence tells of the other nodes.
    cluster.kill(ProcessId::Node(worker));
    source.wait_to_hear(0, "CLIENT LIST", "stripewell-move:sender", 0)?;
    expect_refusal(&cluster, &words, &["takes connections"])?;
    check_fenced(&source, 0)?;

    let nodes = Vec::from_iter(cluster.running_nodes().into_iter().map(ProcessId::Node));
    cluster.kill_at_once(&nodes);
    let mut command = cluster.operator().command(&words);
    let output = command.args(["--at", &cluster.address(0)]).output()?;
    ensure!(output.status.success(), "{output:?}");
    source.call(0, "SET key value").map(drop)
}

#[test]
fn a_rehearsal_neither_opens_nor_takes_a_source_that_the_real_move_has_closed() -> Result<()> {
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    let rehearsal = TestCluster::start(small_plan())?;
    rehearsal.run(&["import", "--from", &source.address(0)])?;
    moved_in(&source)?.run(&["import", "--finish"])?;
    expect_refusal(&rehearsal, &["cut-over"], &["another move"])?;
    ensure!(rehearsal.run(&["import", "--cancel"])?.contains("another move"));
    check_fenced(&source, 0)
}

/// Servers disagree on how a listpack ends an item of this length, and crash on each other's. Their versions do not
/// show that, so here each one hides that it may be Valkey.
#[test]
fn a_stream_with_a_value_of_16378_bytes_crosses_in_both_directions() -> Result<()> {
    let value = "x".repeat(16_378);
    for program in source_programs() {
        let source = SourceServers::single(program, "")?;
        source.call(0, &format!("XADD theirs 1-1 field {value}"))?;
        source.call(0, "XADD theirs 1-2 field short")?;
        let relay = Relay::hiding(source.address(0), Some(b"valkey_version"))?;
        let cluster = TestCluster::start(small_plan())?;
        cluster.run(&["import", "--from", &relay.address])?;
        switch(&cluster, "cut-over")?;
        write_all(&cluster, &format!("XADD ours 1-1 field {value}, XADD ours 1-2 field short"))?;
        write_all(&cluster, &format!("XADD theirs 1-3 {value} short"))?;
        go_back_and_compare(&cluster, &source, 0)?;
        for key in ["theirs", "ours"] {
            let oldest = "return(table.remove(redis.call('XREVRANGE',KEYS[1],'+','-'))[2][2])";
            ensure!(source.call(0, &format!("EVAL {oldest} 1 {key}"))? == value);
        }
    }
    Ok(())
}

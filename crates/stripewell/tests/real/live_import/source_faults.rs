//! No fault of the source makes a switch lose a write, or claim a success that it has not had.

use std::process::Child;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use super::refusals::expect_refusal;
use super::relay::{HeldRequest, Relay};
use super::way_back::{go_back_and_compare, moved_in};
use super::*;

fn empty_valkey(flags: &str) -> Result<SourceServers> {
    SourceServers::single(redis_server::valkey_program(), flags)
}

pub fn await_problem(cluster: &TestCluster, phrase: &str) -> Result<()> {
    await_import(cluster, phrase, |it| it.problem().is_some_and(|it| it.contains(phrase))).map(drop)
}

pub fn make_replica(source: &SourceServers, server: usize, master: usize) -> Result<()> {
    let address = source.address(master).replace(':', " ");
    source.call(server, &format!("REPLICAOF {address}"))?;
    source.wait_to_hear(server, "INFO replication", "master_link_status:up", 1)
}

/// Runs a switch until a relay holds its request. On a busy machine it may give up first, to keep its pause short.
pub fn run_until_held(
    cluster: &TestCluster,
    command: &str,
    held: &Receiver<HeldRequest>,
) -> Result<(Child, HeldRequest)> {
    let spawn = || {
        cluster
            .operator()
            .command(&Vec::from_iter(command.split(' ')))
            .args(["--at", &cluster.address(0)])
            .spawn()
    };
    let mut process = spawn()?;
    let request = wait_for("the step", TEST_TIMEOUT, || {
        if process.try_wait()?.is_some() {
            process = spawn()?;
        }
        Ok(held.try_recv()?)
    })?;
    Ok((process, request))
}

/// Does what Sentinel does when server 0 dies, and waits until the map knows.
fn fail_over(cluster: &TestCluster, source: &mut SourceServers, heir: usize) -> Result<()> {
    source.kill_without_loss(0, heir)?;
    source.call(heir, "REPLICAOF NO ONE")?;
    let address = source.address(heir);
    await_import(cluster, "the heir", |it| it.shards[0].master == address && it.lag_ms().is_some())
        .map(drop)
}

#[test]
fn a_cut_over_is_refused_while_a_replaced_master_says_that_it_is_the_master() -> Result<()> {
    let mut source = empty_valkey("")?;
    let heir = source.add_replica(0)?;
    source.call(0, "SET old 1")?;
    source.call(0, "SAVE")?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    fail_over(&cluster, &mut source, heir)?;
    source.call(heir, "SET new 2")?;
    expect_refusal(&cluster, &["cut-over"], &[&source.address(0), "--without"])?;

    source.restart(0)?;
    expect_refusal(&cluster, &["cut-over"], &["say that they are the master"])?;
    await_problem(&cluster, "say that they are the master")?;
    make_replica(&source, 0, heir)?;
    switch(&cluster, "cut-over")?;
    ensure!(contents_of_cluster(&cluster.target())?.len() == 2);
    ensure!(source.figure(heir, "sync_full")? <= 1, "only the old master was to be copied to");
    (0..2).try_for_each(|server| fence::check_fenced(&source, server))
}

#[test]
fn going_back_is_refused_while_a_replaced_master_says_that_it_is_the_master() -> Result<()> {
    let mut source = empty_valkey("")?;
    let heir = source.add_replica(0)?;
    source.call(0, "SET old 1")?;
    let cluster = moved_in(&source)?;
    fail_over(&cluster, &mut source, heir)?;
    source.restart(0)?;
    write_all(&cluster, "SET new 2")?;
    for words in [&["go-back"][..], &["go-back", "--lose-unsent-writes"]] {
        expect_refusal(&cluster, words, &["say that they are the master"])?;
    }
    write_all(&cluster, "SET newer 3")?;
    make_replica(&source, 0, heir)?;
    go_back_and_compare(&cluster, &source, heir)
}

#[test]
fn a_master_that_restarts_with_less_does_not_replace_the_copy_unasked() -> Result<()> {
    let mut source = empty_valkey("")?;
    source.call(0, "MSET one 1 two 2")?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    source.restart(0)?;
    await_problem(&cluster, "the copy here is kept")?;
    expect_refusal(&cluster, &["cut-over"], &["has restarted"])?;
    for words in [&["import"][..], &["import", "--from", &source.address(0)]] {
        expect_refusal(&cluster, words, &["--replace-copy"])?;
    }
    ensure!(source.figure(0, "sync_full")? == 0);

    source.call(0, "SET three 3")?;
    cluster.run(&["import", "--replace-copy"])?;
    switch(&cluster, "cut-over")?;
    ensure!(contents_of_cluster(&cluster.target())?.into_keys().eq(["three"]));
    Ok(())
}

#[test]
fn a_source_that_crashes_as_it_is_opened_gets_every_key_again_or_stays_closed() -> Result<()> {
    let mut source = empty_valkey("")?;
    source.call(0, "MSET old 1 deleted 1")?;
    source.call(0, "SAVE")?;
    let relay = Relay::to(source.address(0))?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &relay.address])?;
    switch(&cluster, "cut-over")?;
    write_all(&cluster, "SET new 2, DEL deleted")?;
    let expected = contents_of_cluster(&cluster.target())?;

    let held = relay.hold(|request| request.contains("DELUSER"));
    let (mut go_back, request) = run_until_held(&cluster, "go-back", &held)?;
    source.restart(0)?;
    drop(request);
    ensure!(!go_back.wait()?.success());

    expect_refusal(&cluster, &["go-back"], &["has restarted", "--resend"])?;
    expect_refusal(&cluster, &["import", "--cancel"], &["only copy"])?;
    fence::check_fenced(&source, 0)?;
    cluster.run(&["go-back", "--resend"])?;
    check_same(&expected, &contents_of_server(&ClusterTarget::at(vec![source.address(0)]))?)?;
    cluster.run(&["import", "--cancel"]).map(drop)
}

#[test]
fn keys_that_the_source_has_evicted_are_reported_and_sent_again() -> Result<()> {
    let source = empty_valkey("--maxmemory-policy volatile-lru")?;
    source.call(0, "SET old 1")?;
    let cluster = moved_in(&source)?;
    write_all(&cluster, "SET session token EX 86400")?;
    source.wait_to_hear(0, "INFO keyspace", "keys=2,", 1)?;
    source.call(0, "CONFIG SET maxmemory 1")?;
    source.wait_to_hear(0, "INFO stats", "evicted_keys:1\r", 1)?;
    await_problem(&cluster, "evicts keys")?;
    source.call(0, "CONFIG SET maxmemory 0")?;
    source.call(0, "CONFIG RESETSTAT")?;
    go_back_and_compare(&cluster, &source, 0)
}

#[test]
fn a_replica_that_freezes_as_it_is_fenced_does_not_keep_the_master_closed() -> Result<()> {
    let mut source = empty_valkey("")?;
    let replica = source.add_replica(0)?;
    let relay = relay_to_replica(&source, replica)?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;

    let held = relay.hold(|request| request.contains("keys-of"));
    let (mut cut_over, request) = run_until_held(&cluster, "cut-over", &held)?;
    let frozen_at = Instant::now();
    wait_for("a write", TEST_TIMEOUT, || source.call(0, "SET key value"))?;
    // The replica's own timeout is 3 s.
    ensure!(frozen_at.elapsed() < Duration::from_millis(2700), "{:?}", frozen_at.elapsed());
    ensure!(!cut_over.wait()?.success());
    drop(request);
    source.call(replica, "GET key").map(drop)
}

#[test]
fn a_node_that_freezes_as_going_back_is_decided_costs_only_its_failover() -> Result<()> {
    let source = empty_valkey("")?;
    let relay = Relay::to(source.address(0))?;
    let mut cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &relay.address])?;
    switch(&cluster, "cut-over")?;

    let held = hold_in_pause_of_go_back(&relay);
    let (mut go_back, request) = run_until_held(&cluster, "go-back", &held)?;
    cluster.pause(ProcessId::Controller(0));
    drop(request);
    // If the command has not reached the controller by then, it gives up, which must be as prompt.
    thread::sleep(Duration::from_millis(100));
    cluster.pause(ProcessId::Node(1));
    cluster.resume(ProcessId::Controller(0));
    let frozen = cluster.address(1);
    wait_for("the failover", TEST_TIMEOUT, || {
        let nodes = RawClient::connect(cluster.address(0))?.call(&["CLUSTER", "NODES"])?;
        let has_slots = |line: &str| line.contains(&frozen) && line.split(' ').count() > 8;
        ensure!(!nodes.lines().any(has_slots), "{nodes}");
        Ok(())
    })?;
    let failed_over_at = Instant::now();
    let has_succeeded = go_back.wait()?.success();
    // A node's usual timeout is 3 s.
    ensure!(failed_over_at.elapsed() < Duration::from_secs(2), "{:?}", failed_over_at.elapsed());
    ensure!(source.call(0, "SET key value").is_ok() == has_succeeded);
    Ok(())
}

#[test]
fn a_switch_outlasts_the_sources_timeout_for_idle_clients() -> Result<()> {
    let mut source = empty_valkey("")?;
    let replica = source.add_replica(0)?;
    source.call(replica, "CONFIG SET timeout 1")?;
    let relay = Relay::to(source.address(0))?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &relay.address])?;

    let held = relay.hold(|request| request.contains("SCAN"));
    let source = &source;
    thread::scope(|scope| {
        let comparison = scope.spawn(move || {
            let _request = held.recv_timeout(TEST_TIMEOUT)?;
            source.wait_to_hear(replica, "CLIENT LIST", "stripewell-move:operator", 0)
        });
        // On a busy machine the command may give up to keep its pause short.
        let failure = cluster.run(&["cut-over"]).err().map(|error| format!("{error:#}"));
        ensure!(!failure.as_ref().is_some_and(|it| it.contains("hung up")), "{failure:?}");
        comparison.join().expect("it does not panic")
    })?;
    switch(&cluster, "cut-over")?;
    fence::check_fenced(source, replica)
}

/// Has a replica of server 0 announce a relay's address as its own.
fn relay_to_replica(source: &SourceServers, replica: usize) -> Result<Relay> {
    let relay = Relay::to(source.address(replica))?;
    let (_, port) = relay.address.split_once(':').context("an address has a port")?;
    source.call(replica, &format!("CONFIG SET replica-announce-port {port}"))?;
    source.call(0, "CLIENT KILL TYPE replica")?;
    source.wait_to_hear(0, "INFO replication", &format!("port={port},state=online"), 1)?;
    Ok(relay)
}

/// The first look at the users after the comparison comes when the lanes are closed.
fn hold_in_pause_of_go_back(relay: &Relay) -> Receiver<HeldRequest> {
    let mut has_compared = false;
    relay.hold(move |request| {
        has_compared |= request.contains("SCAN");
        has_compared && request.contains("ACL")
    })
}

/// Runs the resend that a `refusal` of `go-back` names.
pub fn run_advice(cluster: &TestCluster, refusal: &str) -> Result<()> {
    let advice = refusal.split('`').rfind(|it| it.starts_with("stripewell go-back --resend"));
    cluster.run(&Vec::from_iter(advice.context("no advice")?.split(' ').skip(1))).map(drop)
}

/// The master dies at the first request of `go-back` that has these `words`, and its replica is promoted.
fn fail_over_as_source_is_opened(
    words: &'static str,
) -> Result<(SourceServers, TestCluster, Relay)> {
    let mut source = empty_valkey("")?;
    let heir = source.add_replica(0)?;
    let relay = Relay::to(source.address(0))?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &relay.address])?;
    switch(&cluster, "cut-over")?;
    write_all(&cluster, "SET key moved")?;
    let held = relay.hold(move |request| words.split(' ').all(|word| request.contains(word)));
    let (mut go_back, request) = run_until_held(&cluster, "go-back", &held)?;
    source.kill_without_loss(0, heir)?;
    drop(request);
    ensure!(!go_back.wait()?.success());
    source.call(heir, "REPLICAOF NO ONE")?;
    Ok((source, cluster, relay))
}

#[test]
fn a_shard_stays_closed_if_its_master_dies_before_it_is_opened() -> Result<()> {
    let (source, cluster, _relay) = fail_over_as_source_is_opened("DELUSER sender")?;
    fence::check_fenced(&source, 1)?;
    cluster.run(&["go-back", "--resend"])?;
    source.wait_to_hear(1, "GET key", "moved", 1)
}

#[test]
fn a_resend_overwrites_no_master_that_has_been_opened_unless_it_is_named() -> Result<()> {
    let (source, cluster, _relay) = fail_over_as_source_is_opened("SETUSER default")?;
    source.call(1, "SET key later")?;
    let refusal = cluster.run(&["go-back", "--resend"]).err().context("it was overwritten")?;
    source.wait_to_hear(1, "GET key", "later", 1)?;
    run_advice(&cluster, &format!("{refusal:#}"))?;
    source.wait_to_hear(1, "GET key", "moved", 1)
}

#[test]
fn a_planned_failover_of_the_source_never_promotes_the_import() -> Result<()> {
    for program in source_programs() {
        let source = SourceServers::single(program, "--shutdown-timeout 1000")?;
        let cluster = TestCluster::start(small_plan())?;
        cluster.run(&["import", "--from", &source.address(0)])?;
        let mut client = RawClient::connect(source.address(0))?;
        client.require(&["SET", "key", "value"])?;
        let confirmed = client.call(&["WAIT", "1", "0"])?;
        ensure!(confirmed.contains('1'), confirmed);
        source.call(0, "FAILOVER TIMEOUT 500")?;
        source.wait_to_hear(0, "INFO replication", "no-failover", 1)?;
        source.call(0, "SET key later")?;

        let address = source.address(0);
        thread::spawn(move || client.call(&["SHUTDOWN"]));
        wait_for("the shutdown", TEST_TIMEOUT, || {
            ensure!(std::net::TcpStream::connect(&address).is_err());
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn an_import_is_not_cancelled_while_a_server_that_may_be_fenced_is_down() -> Result<()> {
    let mut source = empty_valkey("")?;
    let replica = source.add_replica(0)?;
    let relay = Relay::to(source.address(0))?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &relay.address])?;
    let held = relay.hold(|request| request.contains("keys-of"));
    let (mut cut_over, request) = run_until_held(&cluster, "cut-over", &held)?;
    cut_over.kill()?;
    cut_over.wait()?;
    drop(request);
    source.call(replica, "CONFIG REWRITE")?;
    source.process(replica).kill();

    expect_refusal(&cluster, &["import", "--cancel"], &[&source.address(replica), "--without"])?;
    source.restart(replica)?;
    source.wait_to_hear(replica, "INFO replication", "master_link_status:up", 1)?;
    cluster.run(&["import", "--cancel"])?;
    source.call(replica, "GET key").map(drop)
}

#[test]
fn an_import_is_not_cancelled_while_a_whole_source_that_may_be_fenced_is_down() -> Result<()> {
    let mut source = SourceServers::unreplicated_cluster(3)?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    // The cut-over fails once it has begun, since one server cannot save its fence.
    std::fs::remove_file(source.configuration_file(0))?;
    std::fs::create_dir(source.configuration_file(0))?;
    cluster.run(&["cut-over"]).err().context("it has cut over")?;
    (0..3).for_each(|server| source.process(server).kill());

    expect_refusal(&cluster, &["import", "--cancel"], &[&source.address(2), "--without"])?;
    cluster.run(&["import", "--cancel", "--without", &source.addresses().join(",")]).map(drop)
}

#[test]
fn a_resend_fills_a_source_that_has_crashed_just_after_going_back() -> Result<()> {
    let mut source = empty_valkey("")?;
    source.call(0, "SET old 1")?;
    let cluster = moved_in(&source)?;
    write_all(&cluster, "SET new 2")?;
    let expected = contents_of_cluster(&cluster.target())?;
    switch(&cluster, "go-back")?;
    source.restart(0)?;
    let refusal = cluster.run(&["go-back", "--resend"]).err().context("it asks for no consent")?;
    run_advice(&cluster, &format!("{refusal:#}"))?;
    check_same(&expected, &contents_of_server(&ClusterTarget::at(vec![source.address(0)]))?)
}

#[test]
fn opening_a_finished_moves_source_fails_while_one_of_its_masters_is_down() -> Result<()> {
    let mut source = SourceServers::unreplicated_cluster(3)?;
    moved_in(&source)?.run(&["import", "--finish"])?;
    source.process(2).kill();
    let words =
        format!("go-back --lose-unsent-writes --cluster-is-gone --from {}", source.address(0));
    let output = crate::program::stripewell(&words).output()?;
    let is_named = String::from_utf8_lossy(&output.stderr).contains(&source.address(2));
    ensure!(!output.status.success() && is_named, "{output:?}");
    source.restart(2)?;
    wait_for("the source to open", TEST_TIMEOUT, || {
        crate::migration::succeed(crate::program::stripewell(&words))
    })?;
    source.call(2, "KEYS *").map(drop)
}

#[test]
fn the_lanes_reopen_though_a_cluster_source_has_died_with_go_back_in_its_pause() -> Result<()> {
    let mut source = SourceServers::unreplicated_cluster(3)?;
    let relay = Relay::to(source.address(0))?;
    let (_, port) = relay.address.split_once(':').context("an address has a port")?;
    source.call(0, &format!("CONFIG SET cluster-announce-port {port}"))?;
    (0..3).try_for_each(|it| source.wait_to_hear(it, "CLUSTER NODES", &format!(":{port}@"), 1))?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &relay.address])?;
    switch(&cluster, "cut-over")?;

    let held = hold_in_pause_of_go_back(&relay);
    let (mut go_back, _request) = run_until_held(&cluster, "go-back", &held)?;
    go_back.kill()?;
    go_back.wait()?;
    (0..3).for_each(|server| source.process(server).kill());
    ensure!(cluster.status()?["import"]["phase"] == "going_back");
    expect_refusal(&cluster, &["go-back"], &["stay where they are"])?;
    write_all(&cluster, "SET key value")
}

#[test]
fn the_copies_of_several_restarted_masters_are_replaced_only_if_all_are_named() -> Result<()> {
    let mut source = SourceServers::unreplicated_cluster(3)?;
    source.call(0, "SET b 1")?;
    source.call(2, "SET a 1")?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(1)])?;
    [0, 2].into_iter().try_for_each(|server| source.restart(server))?;
    await_import(&cluster, "both stops", |it| {
        it.shards.iter().filter(|it| it.keeps_copy).count() == 2
    })?;
    let (first, last) = (source.address(0), source.address(2));
    let words = ["import", "--replace-copy", &first, &last];
    for length in 1..words.len() {
        expect_refusal(&cluster, &words[..length], &[&first, &last])?;
    }
    ensure!(source.figure(2, "sync_full")? == 0);
    cluster.run(&words).map(drop)
}

#[test]
fn a_second_cut_over_renews_the_append_only_file_if_the_first_has_died_before_that() -> Result<()> {
    let source = SourceServers::single("redis-server", "--appendonly yes")?;
    let relay = Relay::to(source.address(0))?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &relay.address])?;
    let held = relay.hold(|request| request.contains("BGREWRITEAOF"));
    let (mut cut_over, _request) = run_until_held(&cluster, "cut-over --unsaved-fence", &held)?;
    cut_over.kill()?;
    cut_over.wait()?;
    let rewrites = source.figure(0, "aof_rewrites")?;
    cluster.run(&["cut-over", "--unsaved-fence"])?;
    source.wait_to_hear(0, "INFO persistence", &format!("aof_rewrites:{}\r", rewrites + 1), 1)
}

#[test]
fn a_resend_after_going_back_leaves_the_masters_alone_that_have_not_failed() -> Result<()> {
    let mut source = SourceServers::unreplicated_cluster(3)?;
    let cluster = moved_in(&source)?;
    write_all(&cluster, "SET b moved")?;
    switch(&cluster, "go-back")?;
    source.call(2, "SET a later")?;
    source.restart(0)?;
    source.wait_to_hear(0, "CLUSTER INFO", "cluster_state:ok", 1)?;
    let refusal = cluster.run(&["go-back", "--resend"]).err().context("it asks for no consent")?;
    run_advice(&cluster, &format!("{refusal:#}"))?;
    source.wait_to_hear(0, "GET b", "moved", 1)?;
    ensure!(source.call(2, "INFO keyspace")?.contains("keys=1,"));
    Ok(())
}

#[test]
fn a_clusters_other_masters_are_opened_without_one_that_is_gone_for_good() -> Result<()> {
    let mut source = SourceServers::unreplicated_cluster(3)?;
    drop(moved_in(&source)?);
    source.process(2).kill();
    let (first, gone) = (source.address(0), source.address(2));
    let words =
        format!("go-back --lose-unsent-writes --cluster-is-gone --from {first} --without {gone}");
    wait_for("the source to open", TEST_TIMEOUT, || {
        crate::migration::succeed(crate::program::stripewell(&words))
    })?;
    (0..2).try_for_each(|server| source.call(server, "KEYS *").map(drop))
}

//! Somebody opens the source, resets its statistics, moves its slots or freezes one of its servers, at the worst moment.

use std::io::Write;
use std::sync::mpsc;
use std::time::Instant;

use cluster::ImportPhase;
use testkit::known_bug::{Outcome, expect_failure};
use testkit::{ReplyText, raw_client};

use super::refusals::expect_refusal;
use super::relay::{Relay, SENDER_USER};
use super::way_back::{moved_in, unfenced_client};
use super::*;

/// What a command's key's owner says to it.
fn ask_owner(cluster: &TestCluster, words: &[&str]) -> Result<ReplyText> {
    let reply = RawClient::connect(cluster.address(0))?.call(words)?;
    match reply.strip_prefix("-MOVED ").and_then(|rest| rest.split_once(' ')) {
        Some((_, owner)) => RawClient::connect(owner)?.call(words),
        None => Ok(reply),
    }
}

#[test]
fn a_source_that_is_reopened_after_the_move_closes_the_cluster_which_keeps_its_keys() -> Result<()>
{
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    let cluster = moved_in(&source)?;
    cluster.run(&["import", "--finish"])?;
    write_all(&cluster, "SET key ours")?;
    source.wait_to_hear(0, "CLIENT LIST", SENDER_USER, 0)?;
    cluster.run(&["go-back", "--lose-unsent-writes", "--from", &source.address(0)])?;
    source.call(0, "SET key theirs")?;
    let reply = ask_owner(&cluster, &["SET", "key", "both"])?;
    ensure!(reply.starts_with("-LOADING"), "the cluster said {reply}");
    expect_refusal(&cluster, &["go-back", "--lose-unsent-writes"], &["again, with its keys"])?;

    cluster.run(&["import", "--cancel"])?;
    wait_for("the cluster to open", TEST_TIMEOUT, || {
        let reply = ask_owner(&cluster, &["GET", "key"])?;
        (reply == "ours").then_some(()).context(reply)
    })
}

#[test]
fn a_cluster_that_has_succeeded_the_one_in_the_fence_is_closed_too() -> Result<()> {
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    let cluster = TestCluster::start(small_plan())?;
    source.call(0, &format!("ACL SETUSER stripewell-move:job:1-1 ~{}", cluster.address(0)))?;
    cluster.run(&["go-back", "--lose-unsent-writes", "--from", &source.address(0)])?;
    let reply = ask_owner(&cluster, &["SET", "key", "both"])?;
    ensure!(reply.starts_with("-LOADING"), "the cluster said {reply}");
    Ok(())
}

#[test]
fn the_dry_run_refuses_a_source_that_runs_no_script() -> Result<()> {
    let source =
        SourceServers::single(redis_server::valkey_program(), "--rename-command EVAL hidden")?;
    let cluster = TestCluster::start(small_plan())?;
    expect_refusal(&cluster, &["import", "--dry-run", "--from", &source.address(0)], &["to EVAL"])
}

#[test]
fn a_stray_write_is_not_overwritten_by_a_batch_that_is_on_its_way() -> Result<()> {
    for (ours, command) in [("SET cart ours", "RESTORE"), ("DEL cart", "UNLINK")] {
        let source = SourceServers::single(redis_server::valkey_program(), "")?;
        source.call(0, "SET cart old")?;
        let mut observer = unfenced_client(&source)?;
        let relay = Relay::to(source.address(0))?;
        let held = relay.hold_from(SENDER_USER, move |request| request.contains(command));
        let cluster = TestCluster::start(small_plan())?;
        cluster.run(&["import", "--from", &relay.address])?;
        switch(&cluster, "cut-over")?;
        write_all(&cluster, ours)?;
        let batch = held.recv_timeout(TEST_TIMEOUT)?;
        source.call(0, "ACL SETUSER default allkeys")?;
        source.call(0, "SET cart stray")?;
        drop(batch);
        source_faults::await_problem(&cluster, "let clients in")?;
        let value = observer.call(&["GET", "cart"])?;
        ensure!(value == "stray", "the source has {value:?}");
    }
    Ok(())
}

#[test]
fn a_hash_goes_back_though_a_field_expires_during_each_try() -> Result<()> {
    // Valkey expires fields about a hundred at a time.
    const EXPIRING: &str = "for i = 1, 30000 do
        redis.call('HSET', 'sessions', i, i) redis.call('HPEXPIRE', 'sessions', 500 + i, 'FIELDS', 1, i) end";
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    let mut observer = unfenced_client(&source)?;
    observer.require(&["EVAL", EXPIRING, "0"])?;
    let relay = Relay::to(source.address(0))?;
    // Each write is as slow as that of a large value, and is never held.
    let (tried, tries) = mpsc::channel();
    relay.hold_from(SENDER_USER, move |request| {
        if request.contains("RESTORE") {
            _ = tried.send(());
            thread::sleep(Duration::from_millis(600));
        }
        false
    });
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &relay.address])?;
    switch(&cluster, "cut-over")?;
    write_all(&cluster, "HSET sessions newcomer here")?;
    wait_for("the hash to go back", TEST_TIMEOUT, || {
        let value = observer.call(&["HGET", "sessions", "newcomer"])?;
        (value == "here").then_some(()).context(value)
    })?;
    let tries = tries.try_iter().count();
    ensure!(tries < 8, "it took {tries} tries");
    Ok(())
}

fn restart(source: &mut SourceServers) -> Result<()> {
    source.restart(0)?;
    source.wait_to_hear(0, "PING", "PONG", 1)
}

#[test]
fn a_reset_of_the_sources_statistics_does_not_leave_the_fence_in_its_file() -> Result<()> {
    for has_named_user in [false, true] {
        let cluster = TestCluster::start(small_plan())?;
        let mut source = SourceServers::single(redis_server::valkey_program(), "")?;
        if has_named_user {
            source.call(0, "ACL SETUSER shop on nopass allkeys +@all")?;
        }
        cluster.run(&["import", "--from", &source.address(0)])?;
        switch(&cluster, "cut-over --unsaved-fence")?;
        source.call(0, "CONFIG REWRITE")?;
        source.call(0, "CONFIG RESETSTAT")?;
        if has_named_user {
            // A rewrite could harm this server, so that is left to its operator.
            expect_refusal(&cluster, &["go-back", "--lose-unsent-writes"], &["have been reset"])?;
            source.call(0, "CONFIG REWRITE")?;
        } else {
            switch(&cluster, "go-back")?;
        }
        restart(&mut source)?;
        source.call(0, "SET key value")?;
    }
    Ok(())
}

#[test]
fn a_key_whose_loss_a_reset_has_hidden_is_missed_by_no_sample() -> Result<()> {
    let source = filled_valkey("")?;
    let mut meddler = unfenced_client(&source)?;
    let cluster = moved_in(&source)?;
    // As after an eviction, the key is gone and no count shows it.
    for words in [&["MULTI"][..], &["DEL", "string:77"], &["CONFIG", "RESETSTAT"], &["EXEC"]] {
        meddler.send(words, 1)?;
    }
    source.wait_to_hear(0, "INFO commandstats", "cmdstat_config|resetstat", 1)?;
    let error = switch(&cluster, "go-back --compare 1").err().context("it went back")?;
    ensure!(format!("{error:#}").contains("string:77"), "{error:#}");
    switch(&cluster, "go-back --resend")?;
    ensure!(source.call(0, "GET string:77")?.contains("7777"));
    Ok(())
}

#[test]
fn no_user_of_the_move_outlasts_go_back_even_in_the_sources_file() -> Result<()> {
    for program in source_programs() {
        let mut source = SourceServers::single(program, "")?;
        switch(&moved_in(&source)?, "go-back")?;
        for _ in 0..2 {
            let users = source.call(0, "ACL USERS")?;
            ensure!(users.matches("Bulk").count() == 1, "{users}");
            restart(&mut source)?;
        }
    }
    Ok(())
}

#[test]
fn a_failed_cut_over_lets_go_of_its_clients_while_a_server_is_still_silent() -> Result<()> {
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    let relay = Relay::to(source.address(0))?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &relay.address])?;
    let raising = relay.hold(|request| request.contains("commands-of"));
    thread::scope(|scope| {
        let command = scope.spawn(|| switch(&cluster, "cut-over"));
        let _raising = raising.recv_timeout(TEST_TIMEOUT)?;
        let lowering = relay.hold(|_| true).recv_timeout(TEST_TIMEOUT)?;
        // The command now waits 3 s for the server. A node holds a client until the map says that it has failed.
        let start = Instant::now();
        let reply = ask_owner(&cluster, &["INCR", "counter"])?;
        await_import(&cluster, "the failure", |it| it.phase == ImportPhase::Following)?;
        let held_for = start.elapsed();
        drop(lowering);
        command.join().expect("the command's thread does not panic")?;
        ensure!(reply.starts_with("-LOADING"), "the cluster said {reply}");
        ensure!(held_for < Duration::from_millis(2500), "clients were held for {held_for:?}");
        Ok(())
    })
}

#[test]
fn a_slot_can_begin_to_move_in_the_source_and_then_stops_both_switches() -> Result<()> {
    let source = SourceServers::cluster(3)?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    let owner = source.call(0, "CLUSTER MYID")?;
    for command in ["cut-over", "go-back"] {
        source.call(1, &format!("CLUSTER SETSLOT 0 IMPORTING {owner} TIMEOUT 20000"))?;
        expect_refusal(&cluster, &[command], &["is moving a slot"])?;
        source.call(1, "CLUSTER SETSLOT 0 STABLE TIMEOUT 20000")?;
        switch(&cluster, command)?;
    }
    Ok(())
}

/// A step of a resharding would otherwise wait in vain for the import to confirm it.
#[test]
fn the_import_has_hung_up_by_the_time_that_a_cut_over_returns() -> Result<()> {
    let source = SourceServers::cluster(3)?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    switch(&cluster, "cut-over")?;
    for master in 0..3 {
        let info = source.call(master, "INFO replication")?;
        ensure!(!info.contains("port=0,"), "{info}");
    }
    Ok(())
}

#[test]
fn known_bug_an_import_that_stops_fails_the_step_of_a_resharding_that_waits_for_it() -> Result<()> {
    expect_failure(|| {
        let source = SourceServers::cluster(3)?;
        let cluster = TestCluster::start(small_plan())?;
        cluster.run(&["import", "--from", &source.address(0)])?;
        let owner = source.call(0, "CLUSTER MYID")?;
        source.call(1, &format!("CLUSTER SETSLOT 0 IMPORTING {owner} TIMEOUT 20000"))?;
        // The key is of slot 0. One write brings the next step before the import can have hung up.
        let requests = "ASKING\r\nSET 06S moved\r\nCLUSTER SETSLOT 0 STABLE\r\nQUIT\r\n";
        let mut target = raw_client::connect(source.address(1))?;
        target.write_all(requests.as_bytes())?;
        let replies = String::from_utf8(raw_client::read_until_closed(target)?)?;
        Ok(if replies.contains("NOREPLICAS") { Outcome::Shown(replies) } else { Outcome::Held })
    })
}

/// The two sides make the counter dense at different sizes, so its bytes differ (operator9-4).
#[test]
fn known_bug_a_source_with_its_own_limit_on_sparse_counters_cannot_cut_over() -> Result<()> {
    let source = SourceServers::single("redis-server", "--hll-sparse-max-bytes 10000")?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    let visitors = Vec::from_iter((0..2500).map(|it| it.to_string()));
    ensure!(source.call(0, &format!("PFADD visitors {}", visitors.join(" ")))? == "1");
    let refusal = cluster.run(&["cut-over"]).err().context("the bug is gone")?;
    ensure!(format!("{refusal:#}").contains("visitors"), "{refusal:#}");
    Ok(())
}

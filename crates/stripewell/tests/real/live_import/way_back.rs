//! After the cut-over, the source gets every change, whatever fails on either side.

use std::process::Stdio;

use super::*;

pub fn moved_in(source: &SourceServers) -> Result<TestCluster> {
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    switch(&cluster, "cut-over")?;
    Ok(cluster)
}

pub fn go_back_and_compare(
    cluster: &TestCluster,
    source: &SourceServers,
    master: usize,
) -> Result<()> {
    let expected = contents_of_cluster(&cluster.target())?;
    // The comparison would refuse to go back on a difference, and it is not what is being tested.
    wait_for("go-back", TEST_TIMEOUT, || cluster.run(&["go-back", "--compare", "1"]))?;
    check_same(&expected, &contents_of_server(&ClusterTarget::at(vec![source.address(master)]))?)
}

/// A client of the source whose user the fence leaves alone.
pub fn unfenced_client(source: &SourceServers) -> Result<RawClient> {
    source.call(0, "ACL SETUSER stripewell-move:rescuer on nopass allkeys +@all")?;
    let mut client = RawClient::connect(source.address(0))?;
    ensure!(client.call(&["AUTH", "stripewell-move:rescuer", "any"])? == "OK");
    Ok(client)
}

/// The source must be usable at any moment, since `go-back --lose-unsent-writes` takes it as it is.
#[test]
fn a_long_queue_and_a_long_string_that_keep_changing_are_never_torn_at_the_source() -> Result<()> {
    const FILL_QUEUE: &str = "for job = 1, 60000 do redis.call('RPUSH', '{q}jobs', job) end";
    // The queue always has 60,000 consecutive jobs, and the string the same number at both its ends.
    const ADVANCE: &str = "local job = redis.call('LPOP', '{q}jobs') + 60000
        redis.call('RPUSH', '{q}jobs', job)
        redis.call('SETRANGE', '{q}text', 0, string.format('%09d', job))
        redis.call('SETRANGE', '{q}text', 7000000, string.format('%09d', job))";
    const INSPECT: &str = "local first = redis.call('LINDEX', '{q}jobs', 0)
        assert(redis.call('LLEN', '{q}jobs') == 60000, 'the length is wrong')
        assert(redis.call('LINDEX', '{q}jobs', -1) - first == 59999, 'the queue has a gap')
        local head = redis.call('GETRANGE', '{q}text', 0, 8)
        assert(head == redis.call('GETRANGE', '{q}text', -9, -1), 'the string is torn')
        return first";
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    RawClient::connect(source.address(0))?.require(&["EVAL", FILL_QUEUE, "0"])?;
    source.call(0, "SETRANGE {q}text 0 000000000")?;
    source.call(0, "SETRANGE {q}text 7000000 000000000")?;
    let cluster = moved_in(&source)?;
    let mut observer = unfenced_client(&source)?;
    let mut writer = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    let slot = Slot(commands::slot_of(b"q").0);
    let mut versions = std::collections::BTreeSet::new();
    let start = std::time::Instant::now();
    while versions.len() < 4 {
        ensure!(start.elapsed() < 4 * TEST_TIMEOUT, "the queue is not sent while it changes");
        wait_for("a write", TEST_TIMEOUT, || {
            Ok(writer.ask(slot, redis::cmd("EVAL").arg(ADVANCE).arg(1).arg("{q}jobs"))?)
        })?;
        let first = observer.call(&["EVAL", INSPECT, "0"])?;
        ensure!(!first.starts_with('-'), "{first}");
        versions.insert(first);
    }
    go_back_and_compare(&cluster, &source, 0)
}

/// Changes, creates and deletes keys in every lane.
fn change_many(cluster: &TestCluster) -> Result<()> {
    let commands =
        (1..100).map(|it| format!("DEL string:{it}, HSET hash:{it} a changed, SET new:{it} value"));
    write_all(cluster, &Vec::from_iter(commands).join(", "))
}

#[test]
fn changes_that_were_listed_only_on_a_node_that_dies_are_sent_all_the_same() -> Result<()> {
    let mut source = filled_valkey("")?;
    let mut cluster = moved_in(&source)?;
    let worker = worker_of(&cluster, 0)?;
    source.process(0).pause();
    change_many(&cluster)?;
    crate::fixture::lose(&mut cluster, (worker + 1) % 4)?;
    source.process(0).resume();
    go_back_and_compare(&cluster, &source, 0)
}

#[test]
fn changes_that_a_failover_of_the_source_has_lost_are_sent_again() -> Result<()> {
    let mut source = filled_valkey("")?;
    let replica = source.add_replica(0)?;
    let cluster = moved_in(&source)?;
    source.call(replica, "REPLICAOF NO ONE")?;
    refusals::expect_refusal(&cluster, &["go-back"], &["say that they are the master"])?;
    // Unless the nodes too have seen both as masters, the replica is a plain heir.
    source_faults::await_problem(&cluster, "say that they are the master")?;
    ensure!(source.call(replica, "SET key value").is_err(), "a promoted replica is not fenced");
    change_many(&cluster)?;
    source.wait_to_hear(0, "INFO commandstats", "cmdstat_unlink:calls=99,", 1)?;
    source.process(0).kill();
    // Nothing but the operator's word tells this replica from one that was detached for some other use.
    refusals::expect_refusal(&cluster, &["go-back"], &["--without"])?;
    cluster.run(&["import", "--without", &source.address(0)])?;
    go_back_and_compare(&cluster, &source, replica)
}

#[test]
fn a_flush_by_a_client_reaches_the_source_and_an_operators_is_refused() -> Result<()> {
    let source = filled_valkey("")?;
    let cluster = moved_in(&source)?;
    for words in [&["flush", "--yes"][..], &["import", "--cancel"]] {
        ensure!(cluster.run(words).is_err_and(|error| error.to_string().contains("--finish")));
    }
    ensure!(RawClient::connect(cluster.address(0))?.call(&["FLUSHALL"])? == "OK");
    go_back_and_compare(&cluster, &source, 0)
}

#[test]
fn a_source_that_is_left_stays_fenced_until_it_is_reopened() -> Result<()> {
    let source = filled_valkey("")?;
    source.call(0, "ACL SETUSER shop on nopass ~cart:* +@all (%R~price:* +get)")?;
    let rules = source.call(0, "ACL LIST")?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    switch(&cluster, "cut-over --rewrite-config")?;
    let reopen = ["go-back", "--lose-unsent-writes", "--from", &source.address(0)];
    ensure!(cluster.run(&reopen).is_err_and(|error| error.to_string().contains("is running")));
    cluster.run(&["import", "--finish"])?;
    write_all(&cluster, "SET later value")?;
    ensure!(source.call(0, "GET string:1").is_err());
    cluster.run(&reopen)?;
    ensure!(source.call(0, "ACL LIST")? == rules && source.call(0, "EXISTS later")? == "0");
    Ok(())
}

/// Each command is killed later and later, until one gets through.
#[test]
fn a_command_that_is_killed_at_any_moment_never_leaves_both_sides_open() -> Result<()> {
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    source.call(0, "SET key 1")?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    // A node that does not own the key is open too if it redirects.
    let is_open_here = || {
        anyhow::Ok(
            !RawClient::connect(cluster.address(0))?.call(&["GET", "key"])?.starts_with("-LOADING"),
        )
    };
    for (command, ends_here) in [("cut-over", true), ("go-back", false)] {
        for delay_ms in (0..).map(|step| 4 + step * step) {
            let mut words = cluster.operator().command(&[command, "--at", &cluster.address(0)]);
            let mut process = words.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
            thread::sleep(Duration::from_millis(delay_ms));
            let has_succeeded = process.try_wait()?.is_some_and(|ending| ending.success());
            process.kill().and_then(|()| process.wait())?;
            let (is_here, is_there) = (is_open_here()?, source.call(0, "GET key").is_ok());
            ensure!(!(is_here && is_there), "both sides serve after {delay_ms} ms of {command}");
            if has_succeeded {
                ensure!((is_here, is_there) == (ends_here, !ends_here));
                break;
            }
            ensure!(delay_ms < 20_000, "{command} never succeeds");
        }
    }
    Ok(())
}

#[test]
fn a_source_that_something_else_has_written_to_is_found_out_and_can_be_overwritten() -> Result<()> {
    let source = filled_valkey("")?;
    let cluster = moved_in(&source)?;
    ensure!(unfenced_client(&source)?.call(&["FLUSHALL"])? == "OK");
    wait_for("a difference", TEST_TIMEOUT, || {
        ensure!(cluster.run(&["go-back"]).is_err_and(|it| it.to_string().contains("differ")));
        Ok(())
    })?;
    let expected = contents_of_cluster(&cluster.target())?;
    wait_for("go-back", TEST_TIMEOUT, || cluster.run(&["go-back", "--resend"]))?;
    check_same(&expected, &contents_of_server(&ClusterTarget::at(vec![source.address(0)]))?)
}

#[test]
fn a_tracking_client_drops_its_cache_when_the_clients_go_back() -> Result<()> {
    let source = filled_valkey("")?;
    let cluster = moved_in(&source)?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    for words in [&["HELLO", "3"][..], &["CLIENT", "TRACKING", "ON"], &["GET", &key]] {
        client.require(words)?;
    }
    switch(&cluster, "go-back")?;
    let push = client.call(&["PING"])?;
    ensure!(push.starts_with("Push"), "{push}");
    Ok(())
}

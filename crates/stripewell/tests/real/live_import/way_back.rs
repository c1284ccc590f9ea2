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
    ensure!(source.call(replica, "SET key value").is_err(), "a promoted replica is not fenced");
    change_many(&cluster)?;
    source.wait_to_hear(0, "INFO commandstats", "cmdstat_unlink:calls=99,", 1)?;
    source.process(0).kill();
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
    let cluster = moved_in(&source)?;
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
    source.call(0, "FLUSHALL")?;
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
        client.call(words)?;
    }
    switch(&cluster, "go-back")?;
    let push = client.call(&["PING"])?;
    ensure!(push.starts_with("Push"), "{push}");
    Ok(())
}

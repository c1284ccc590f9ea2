//! After the cut-over, no client writes to the source unnoticed, whatever becomes of its servers.

use super::refusals::expect_refusal;
use super::source_faults::await_problem;
use super::way_back::{go_back_and_compare, moved_in, unfenced_client};
use super::*;

pub fn check_fenced(source: &SourceServers, server: usize) -> Result<()> {
    let mut client = RawClient::connect(source.address(server))?;
    let requests = "GET key, FLUSHALL, FLUSHDB, SWAPDB 0 1, KEYS *, SCAN 0, RANDOMKEY, PUBLISH news text, SUBSCRIBE news";
    for words in requests.split(", ") {
        let reply = client.call(&Vec::from_iter(words.split(' ')))?;
        ensure!(reply.starts_with("-NOPERM"), "{words:?} gets {reply}");
    }
    Ok(())
}

/// The move is finished before the restart, so no worker can have raised the fence again.
#[test]
fn a_source_that_restarts_is_still_fenced_until_it_is_reopened() -> Result<()> {
    let acl_file = tempfile::NamedTempFile::new()?;
    let with_acl_file = format!("--aclfile {}", acl_file.path().display());
    let programs = [("redis-server".into(), &*with_acl_file), (redis_server::valkey_program(), "")];
    for (program, flags) in programs {
        let mut source = SourceServers::single(program, flags)?;
        let cluster = moved_in(&source)?;
        cluster.run(&["import", "--finish"])?;
        source.restart(0)?;
        check_fenced(&source, 0)?;
        let reopen = ["go-back", "--lose-unsent-writes", "--from", &source.address(0)];
        wait_for("the source to be reopened", TEST_TIMEOUT, || cluster.run(&reopen))?;
        source.restart(0)?;
        wait_for("a write", TEST_TIMEOUT, || source.call(0, "SET key value"))?;
    }
    Ok(())
}

#[test]
fn finishing_warns_that_a_source_whose_files_are_made_anew_restarts_open() -> Result<()> {
    let acl_file = tempfile::NamedTempFile::new()?;
    let flags = format!("--aclfile {}", acl_file.path().display());
    let mut source = SourceServers::single(redis_server::valkey_program(), &flags)?;
    let printed = moved_in(&source)?.run(&["import", "--finish"])?;
    ensure!(printed.contains("Shut it down: it lets clients in again"), printed);
    std::fs::write(acl_file.path(), "")?;
    source.restart(0)?;
    wait_for("a write", TEST_TIMEOUT, || source.call(0, "SET key value")).map(drop)
}

#[test]
fn a_fence_that_cannot_be_saved_takes_the_operators_word_and_is_raised_again() -> Result<()> {
    let mut source = SourceServers::single(redis_server::valkey_program(), "")?;
    std::fs::remove_file(source.configuration_file(0))?;
    source.restart(0)?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    let refusal = cluster.run(&["cut-over"]).err().context("the cut-over is not refused")?;
    ensure!(refusal.to_string().contains("cannot save its users"), "{refusal}");
    source.call(0, "SET key value")?;

    switch(&cluster, "cut-over --unsaved-fence")?;
    source.restart(0)?;
    wait_for("a fence at the master", TEST_TIMEOUT, || check_fenced(&source, 0))?;
    let replica = source.add_replica(0)?;
    wait_for("a fence at a new replica", TEST_TIMEOUT, || check_fenced(&source, replica))?;
    go_back_and_compare(&cluster, &source, 0)
}

#[test]
fn a_stray_write_to_the_source_is_reported_and_kept_until_it_is_given_up() -> Result<()> {
    let source = filled_valkey("")?;
    let cluster = moved_in(&source)?;
    // One transaction opens the fence and writes, so no worker can come in between.
    let mut client = RawClient::connect(source.address(0))?;
    let stray = "redis.call('SET', 'string:1', 'stray')";
    for words in [&["MULTI"][..], &["ACL", "SETUSER", "default", "allkeys"], &["EVAL", stray, "0"]]
    {
        client.require(words)?;
    }
    client.require(&["EXEC"])?;
    await_import(&cluster, "a report", |import| {
        import.problem().is_some_and(|problem| problem.contains("let clients in"))
    })?;
    check_fenced(&source, 0)?;
    write_all(&cluster, "SET string:1 ours")?;
    for words in [&["go-back"][..], &["import", "--finish"]] {
        ensure!(cluster.run(words).is_err_and(|error| error.to_string().contains("lacks")));
    }
    ensure!(cluster.run(&["import", "--differences"])?.trim() == "string:1");
    cluster.run(&["import", "--overwrite-source"])?;
    go_back_and_compare(&cluster, &source, 0)
}

#[test]
fn stray_writes_are_remembered_though_the_source_forgets_them_and_its_worker_dies() -> Result<()> {
    let mut source = SourceServers::single(redis_server::valkey_program(), "")?;
    let mut cluster = moved_in(&source)?;
    let mut client = RawClient::connect(source.address(0))?;
    for words in [
        "MULTI",
        "ACL SETUSER default allkeys",
        "EVAL return(redis.call('SET','stray',1)) 0",
        "EXEC",
        "SAVE",
    ] {
        client.require(&Vec::from_iter(words.split(' ')))?;
    }
    await_problem(&cluster, "let clients in")?;
    await_status(&cluster, "the map to know", |status| {
        let mut reports = status.nodes.iter().filter_map(|it| it.stats.as_ref()?.import.as_ref());
        reports.all(|report| report.findings.is_empty())
    })?;
    // The source comes back fenced, with the stray key and with no record of it.
    source.process(0).kill();
    let settings = std::fs::read_to_string(source.configuration_file(0))?;
    let kept = Vec::from_iter(settings.lines().filter(|line| !line.contains("stray-writes")));
    std::fs::write(source.configuration_file(0), kept.join("\n"))?;
    kill_worker(&mut cluster, 0)?;
    source.restart(0)?;
    await_problem(&cluster, "let clients in")?;
    expect_refusal(&cluster, &["go-back"], &["let clients in"])?;
    ensure!(cluster.run(&["import", "--differences"])?.trim() == "stray");
    Ok(())
}

#[test]
fn a_stray_write_to_a_key_that_keeps_changing_is_not_overwritten() -> Result<()> {
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    let cluster = moved_in(&source)?;
    let mut observer = unfenced_client(&source)?;
    write_all(&cluster, "SET cart first")?;
    source.wait_to_hear(0, "INFO keyspace", "keys=1,", 1)?;
    for words in ["MULTI", "ACL SETUSER default allkeys", "SET cart stray", "EXEC"] {
        observer.require(&Vec::from_iter(words.split(' ')))?;
    }
    write_all(&cluster, "SET cart second")?;
    await_problem(&cluster, "let clients in")?;
    ensure!(observer.call(&["GET", "cart"])? == "stray");
    Ok(())
}

#[test]
fn a_user_that_is_added_and_never_writes_is_fenced_and_is_no_breach() -> Result<()> {
    let source = filled_valkey("")?;
    let cluster = moved_in(&source)?;
    await_import(&cluster, "a sender", |import| import.lag_ms().is_some())?;
    source.call(0, "ACL SETUSER reports on nopass ~reports:* +@all")?;
    wait_for("a fence", TEST_TIMEOUT, || {
        ensure!(source.call(0, "ACL DRYRUN reports GET reports:1")? != "OK");
        Ok(())
    })?;
    go_back_and_compare(&cluster, &source, 0)
}

#[test]
fn waiting_clients_subscribers_and_replicas_of_replicas_are_closed_too() -> Result<()> {
    let mut source = SourceServers::single("redis-server", "")?;
    let replica = source.add_replica(0)?;
    let last = source.add_replica(replica)?;
    let (mut worker, mut subscriber) =
        (RawClient::connect(source.address(0))?, RawClient::connect(source.address(0))?);
    worker.send(&["BLPOP", "jobs", "0"], 1)?;
    subscriber.require(&["SUBSCRIBE", "news"])?;
    source.wait_to_hear(0, "INFO clients", "blocked_clients:1", 1)?;
    let cluster = moved_in(&source)?;
    write_all(&cluster, "RPUSH jobs job")?;
    for client in [worker, subscriber] {
        ensure!(testkit::raw_client::read_until_closed(client.stream)?.is_empty());
    }
    cluster.run(&["import", "--finish"])?;
    check_fenced(&source, last)
}

#[test]
fn rules_that_are_added_to_a_fenced_user_join_those_that_it_had() -> Result<()> {
    const ADDITION: &str = "~wish:* ~cart:* &offers (~sale:* +get)";
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    for user in ["app", "twin"] {
        source.call(
            0,
            &format!("ACL SETUSER {user} on nopass ~cart:* &news +@all (%R~price:* +get)"),
        )?;
    }
    source.call(0, &format!("ACL SETUSER twin {ADDITION}"))?;
    let expected = source.call(0, "ACL GETUSER twin")?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    switch(&cluster, "cut-over --rewrite-config")?;
    source.call(0, &format!("ACL SETUSER app {ADDITION}"))?;
    source.wait_to_hear(0, "ACL DRYRUN app GET wish:1", "OK", 0)?;
    switch(&cluster, "go-back")?;
    ensure!(source.call(0, "ACL GETUSER app")? == expected);
    Ok(())
}

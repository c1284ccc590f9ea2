//! After the cut-over, no client writes to the source unnoticed, whatever becomes of its servers.

use super::way_back::{go_back_and_compare, moved_in};
use super::*;

fn check_fenced(source: &SourceServers, server: usize) -> Result<()> {
    let mut client = RawClient::connect(source.address(server))?;
    for words in [&["GET", "key"][..], &["FLUSHALL"], &["FLUSHDB"], &["SWAPDB", "0", "1"]] {
        let reply = client.call(words)?;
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
fn a_fence_that_cannot_be_saved_takes_the_operators_word_and_is_raised_again() -> Result<()> {
    let mut source = SourceServers::single(redis_server::valkey_program(), "")?;
    std::fs::remove_file(source.configuration_file(0))?;
    source.restart(0)?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    let refusal = cluster.run(&["cut-over"]).err().context("the cut-over is not refused")?;
    ensure!(refusal.to_string().contains("cannot save its users"), "{refusal}");
    source.call(0, "SET key value")?;

    wait_for("cut-over", TEST_TIMEOUT, || cluster.run(&["cut-over", "--unsaved-fence"]))?;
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
        client.call(words)?;
    }
    client.call(&["EXEC"])?;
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

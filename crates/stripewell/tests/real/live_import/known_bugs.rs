//! The live move's open bugs, which `docs/known-issues.md` lists.

use testkit::known_bug::{Outcome, expect_failure};

use super::relay::{Relay, SENDER_USER};
use super::way_back::{moved_in, unfenced_client};
use super::*;

#[test]
fn known_bug_a_source_that_is_reopened_after_the_move_serves_beside_the_cluster() -> Result<()> {
    expect_failure(|| {
        let source = SourceServers::single(redis_server::valkey_program(), "")?;
        let cluster = moved_in(&source)?;
        cluster.run(&["import", "--finish"])?;
        source.wait_to_hear(0, "CLIENT LIST", SENDER_USER, 0)?;
        _ = cluster.run(&["go-back", "--lose-unsent-writes", "--from", &source.address(0)]);
        if source.call(0, "SET key theirs").is_err() {
            return Ok(Outcome::Held);
        }
        write_all(&cluster, "SET key ours")?;
        Ok(Outcome::Shown("both sides took a write".into()))
    })
}

#[test]
fn known_bug_a_stray_write_is_overwritten_by_a_batch_that_is_on_its_way() -> Result<()> {
    expect_failure(|| {
        let source = SourceServers::single(redis_server::valkey_program(), "")?;
        let mut observer = unfenced_client(&source)?;
        let relay = Relay::to(source.address(0))?;
        let held = relay.hold_from(SENDER_USER, |request| request.contains("RESTORE"));
        let cluster = TestCluster::start(small_plan())?;
        cluster.run(&["import", "--from", &relay.address])?;
        switch(&cluster, "cut-over")?;
        write_all(&cluster, "SET cart ours")?;
        let batch = held.recv_timeout(TEST_TIMEOUT)?;
        source.call(0, "ACL SETUSER default allkeys")?;
        source.call(0, "SET cart stray")?;
        drop(batch);
        source_faults::await_problem(&cluster, "let clients in")?;
        Ok(match &*observer.call(&["GET", "cart"])? {
            "stray" => Outcome::Held,
            value => Outcome::Shown(format!("the source has {value:?}")),
        })
    })
}

#[test]
fn known_bug_a_reset_of_the_sources_statistics_hides_that_its_fence_was_saved() -> Result<()> {
    expect_failure(|| {
        let cluster = TestCluster::start(small_plan())?;
        let mut source = SourceServers::single(redis_server::valkey_program(), "")?;
        cluster.run(&["import", "--from", &source.address(0)])?;
        switch(&cluster, "cut-over --unsaved-fence")?;
        source.call(0, "CONFIG REWRITE")?;
        source.call(0, "CONFIG RESETSTAT")?;
        switch(&cluster, "go-back")?;
        source.restart(0)?;
        source.wait_to_hear(0, "PING", "PONG", 1)?;
        let refusal = source.call(0, "GET key").err();
        Ok(refusal.map_or(Outcome::Held, |error| Outcome::Shown(error.to_string())))
    })
}

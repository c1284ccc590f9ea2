//! A node on real sockets that is sent more than it can run.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use testkit::known_bug::{Outcome, expect_failure};
use testkit::raw_client::RawClient;
use testkit::{ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::fetch;
use crate::gateway::TestGateway;
use crate::program::small_plan;

/// It takes milliseconds, so that one thread can outrun the node.
const COUNT_SLOWLY: &str = "for i = 1, 200000 do end return redis.call('INCR', KEYS[1])";

#[test]
fn a_crowd_that_outruns_a_node_is_refused_and_nothing_that_is_refused_is_applied() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let connect = |_| RawClient::connect(cluster.address(0));
    let mut crowd = (0..48).map(connect).collect::<Result<Vec<_>>>()?;
    let mut observer = connect(0)?;
    let key = observer.own_key()?;

    let mut rounds = 0;
    wait_for("refusals", TEST_TIMEOUT, || {
        for _ in 0..10 {
            for client in &mut crowd {
                client.send(&["EVAL", COUNT_SLOWLY, "1", &key], 1)?;
                client.send(&["EXISTS", &format!("{{{key}}}absent")], 1)?;
                client.send(&["PING"], 1)?;
            }
            rounds += 1;
            sleep(Duration::from_millis(10));
        }
        ensure!(observer.call(&["INFO", "errorstats"])?.contains("errorstat_OVERLOADED"));
        Ok(())
    })?;

    let (mut applied, mut uncertain) = (0, 0);
    for client in &mut crowd {
        for _ in 0..rounds {
            let [count, _, pong] = [client.reply()?, client.reply()?, client.reply()?];
            applied += usize::from(!count.starts_with('-'));
            uncertain += usize::from(count.starts_with("-UNCERTAIN"));
            assert_eq!(pong, "PONG");
        }
    }
    let count: usize =
        wait_for("calm", TEST_TIMEOUT, || Ok(observer.call(&["GET", &key])?.parse()?))?;
    assert!((applied..=applied + uncertain).contains(&count), "{count}, after {applied} replies");
    Ok(())
}

/// Four clients send scripts that write, faster than the node runs them, `batch` at a time.
fn outrun_with_batches(batch: usize, is_through_gateway: bool) -> Result<Outcome> {
    const ROUNDS: usize = 30;
    let cluster = TestCluster::start(small_plan())?;
    let connect = |_| RawClient::connect(cluster.address(0));
    let gateway = is_through_gateway.then(|| TestGateway::start(&cluster, "")).transpose()?;
    let writer = |nth| gateway.as_ref().map_or_else(|| connect(nth), TestGateway::client);
    let mut writers = (0..4).map(writer).collect::<Result<Vec<_>>>()?;
    let key = connect(0)?.own_key()?;
    for _ in 0..ROUNDS {
        for writer in &mut writers {
            writer.send(&["EVAL", COUNT_SLOWLY, "1", &key], batch)?;
        }
        sleep(Duration::from_millis(20));
    }
    let sent_at = Instant::now();
    for _ in 0..ROUNDS * batch {
        if writers[0].reply()?.starts_with("-OVERLOADED") {
            break;
        }
        if sent_at.elapsed() > Duration::from_secs(2) {
            return Ok(Outcome::Shown("writes still queued after 2 s".to_owned()));
        }
    }
    Ok(Outcome::Held)
}

#[test]
fn connections_that_only_write_in_batches_are_refused() -> Result<()> {
    let outcome = outrun_with_batches(25, false)?;
    ensure!(matches!(outcome, Outcome::Held), "writes still queued after 2 s");
    Ok(())
}

/// Each batch is as long as the buffer of a pipe, which would feed a loader in just this way.
#[test]
fn known_bug_a_few_connections_that_only_write_in_large_batches_queue_and_are_not_refused()
-> Result<()> {
    expect_failure(|| outrun_with_batches(50, false))
}

/// A gateway sends a client's next requests only once the last are answered, so the node sees no queue.
#[test]
fn pipelines_that_outrun_a_node_are_refused_by_its_gateway() -> Result<()> {
    let outcome = outrun_with_batches(25, true)?;
    ensure!(matches!(outcome, Outcome::Held), "writes still queued after 2 s");
    Ok(())
}

#[test]
fn status_names_a_hot_key_and_the_http_port_does_not() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = format!("{{{}}}:secret-token", client.own_key()?);
    let mut press = || {
        client.send(&["GET", &key], 2000)?;
        client.require_replies_or(2000, &["OVERLOADED"])
    };
    wait_for("the hot key", TEST_TIMEOUT, || {
        press()?;
        let report = cluster.run(&["status"])?;
        ensure!(report.lines().any(|it| it.contains("Hot keys") && it.contains(&key)), "{report}");
        Ok(())
    })?;
    for (process, path) in [
        (ProcessId::Controller(0), "/view.json"),
        (ProcessId::Controller(0), "/metrics"),
        (ProcessId::Node(0), "/metrics"),
    ] {
        press()?;
        assert!(!fetch(&cluster, process, path)?.contains("secret-token"), "{path}");
    }
    Ok(())
}

//! Libraries that are built on publish and subscribe or on queues, through the deaths of two nodes.
//!
//! Each program plays a round of its library's work for a line of input. It answers `OK`, or `WRONG` if a
//! guarantee was broken, or `ERROR` if a request failed or a message did not come, as may happen while the
//! library's own connection is down.

use std::process::Command;

use anyhow::{Result, ensure};
use testkit::{ClusterPlan, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::lose;
use crate::program::BINARY;
use crate::stock_clients::{StockClient, installed, java, node};

fn carries_on(mut command: Command) -> Result<()> {
    let mut cluster = TestCluster::start(ClusterPlan::new(BINARY))?;
    cluster.run(&["set", "key-events", "cluster"])?;
    let mut client = StockClient::start(command.args(cluster.addresses()))?;
    let mut play_until_ok = || {
        wait_for("a round with no error", TEST_TIMEOUT, || {
            let answer = client.ask("round")?;
            assert!(!answer.starts_with("WRONG"), "{answer}");
            ensure!(answer == "OK", "{answer}");
            Ok(())
        })
    };
    play_until_ok()?;
    // The first is also the first seed, which many clients favour.
    for victim in [0, 3] {
        std::thread::scope(|scope| {
            let repair = scope.spawn(|| lose(&mut cluster, victim));
            while !repair.is_finished() {
                play_until_ok()?;
            }
            repair.join().expect("a repair fails by its result").map(drop)
        })?;
        play_until_ok()?;
    }
    cluster.check_alive()
}

fn rooms(library: &str) -> Result<Command> {
    let mut command = node("clients/realtime/rooms.js")?;
    command.arg(library).env("NODE_PATH", installed("realtime")?.join("node_modules"));
    Ok(command)
}

#[test]
fn redissons_locks_semaphores_and_local_caches_work_through_two_deaths() -> Result<()> {
    carries_on(java("redisson", "clients/redisson/WithRedisson.java")?)
}

#[test]
fn springs_indexed_sessions_work_through_two_deaths() -> Result<()> {
    carries_on(java("spring", "clients/spring/indexed/WithIndexedSessions.java")?)
}

#[test]
fn socket_io_rooms_work_through_two_deaths() -> Result<()> {
    carries_on(rooms("socket.io")?)
}

#[test]
fn socket_io_rooms_repeat_no_more_events_than_ioredis_sends_again() -> Result<()> {
    carries_on(rooms("socket.io-resending")?)
}

#[test]
fn socket_io_rooms_work_through_two_deaths_on_shard_channels() -> Result<()> {
    carries_on(rooms("socket.io-sharded")?)
}

#[test]
fn bullmq_loses_no_job_through_two_deaths() -> Result<()> {
    let mut command = node("clients/bullmq/jobs.js")?;
    command.arg("320").env("NODE_PATH", installed("bullmq")?.join("node_modules"));
    carries_on(command)
}

#[test]
fn colyseus_presence_works_through_two_deaths() -> Result<()> {
    carries_on(rooms("colyseus")?)
}

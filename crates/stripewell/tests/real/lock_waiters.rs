//! Requests that wait for a long command's lock are no overload, however many they are.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use testkit::raw_client::RawClient;
use testkit::{ClusterClient, Slot, TEST_TIMEOUT, TestCluster};

use crate::program::small_plan;

const WAITERS: usize = 30;
const FILL: &str = "for i = ARGV[1], ARGV[1] + 4999 do redis.call('zadd', KEYS[1], i, 'player:' .. i) end return 1";

/// The set doubles until its union takes twice as long as a request may wait for a busy node.
#[test]
fn a_crowd_of_writes_waits_for_a_long_command_and_is_served() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut router = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    router.refresh();
    let (owner, [board, union]) =
        (router.route(Slot(0)), ["board", "union"].map(|it| Slot(0).key(it)));
    let (mut client, mut members, mut longest_wait) =
        (RawClient::connect(&owner)?, 0, Duration::ZERO);
    while longest_wait < Duration::from_secs(3) && members < 4_000_000 {
        let next = (2 * members).max(250_000);
        for first in (members..next).step_by(5000) {
            client.call(&["EVAL", FILL, "1", &board, &first.to_string()])?;
        }
        members = next;
        longest_wait = std::thread::scope(|scope| {
            let store = scope.spawn(|| client.call(&["ZUNIONSTORE", &union, "2", &board, &board]));
            let mut longest = Duration::ZERO;
            while !store.is_finished() {
                let start = Instant::now();
                let write =
                    || RawClient::connect(&owner)?.call(&["ZINCRBY", &board, "1", "player:0"]);
                for writer in Vec::from_iter((0..WAITERS).map(|_| scope.spawn(write))) {
                    let reply = writer.join().expect("a writer has panicked")?;
                    ensure!(!reply.starts_with("-OVERLOADED"), reply);
                }
                longest = longest.max(start.elapsed());
            }
            Ok(longest)
        })?;
    }
    Ok(())
}

//! Requests that wait for a long command's lock are no overload, however many they are.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use testkit::raw_client::RawClient;
use testkit::{ClusterClient, Slot, TEST_TIMEOUT, TestCluster, wait_for};

use crate::program::small_plan;

const WAITERS: usize = 30;
const FILL: &str =
    "for i = ARGV[1], ARGV[1] + 999 do redis.call('zadd', KEYS[1], i, 'player:' .. i) end return 1";

/// The union gets more and more sources, until it takes twice as long as a request may wait for a busy node.
#[test]
fn a_crowd_of_writes_waits_for_a_long_command_and_is_served() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut router = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    router.refresh();
    let (owner, [board, union]) =
        (router.route(Slot(0)), ["board", "union"].map(|it| Slot(0).key(it)));
    let mut client = RawClient::connect(&owner)?;
    for first in (0..200_000).step_by(1000) {
        wait_for("the set to grow", TEST_TIMEOUT, || {
            let reply = client.call(&["EVAL", FILL, "1", &board, &first.to_string()])?;
            ensure!(reply == "1", reply);
            Ok(())
        })?;
    }
    for sources in [4, 8, 16, 32, 64, 128, 256, 512] {
        let (count, has_ended, start) =
            (sources.to_string(), AtomicBool::new(false), Instant::now());
        let store = [vec!["ZUNIONSTORE", &union, &count], vec![&board; sources]].concat();
        let write = || {
            let mut writer = RawClient::connect(&owner)?;
            while !has_ended.load(Ordering::Relaxed) {
                std::thread::sleep(Duration::from_millis(50));
                let reply = writer.call(&["ZINCRBY", &board, "1", "player:0"])?;
                ensure!(reply.parse::<u64>().is_ok(), reply);
            }
            Ok(())
        };
        let stored = std::thread::scope(|scope| {
            let writers = Vec::from_iter((0..WAITERS).map(|_| scope.spawn(write)));
            let reply = client.call(&store);
            has_ended.store(true, Ordering::Relaxed);
            writers
                .into_iter()
                .try_for_each(|it| it.join().expect("a writer has panicked"))
                .and(reply)
        })?;
        ensure!(stored == "200000", stored);
        if start.elapsed() > Duration::from_secs(3) {
            return Ok(());
        }
    }
    bail!("no union has taken long")
}

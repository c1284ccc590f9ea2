//! A node on real sockets that is sent more than it can run.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use testkit::raw_client::RawClient;
use testkit::{TEST_TIMEOUT, TestCluster, wait_for};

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

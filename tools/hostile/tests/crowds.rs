//! Attacks by crowds that the fuzzer has found. Its seeds shift with every new command, and these do not.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use cluster::timeouts::MAX_TURN;
use stripewell_hostile::{ClusterShape, InProcessCluster, Request};

const KEY: &[u8] = b"{t}";

/// A turn is charged with the growth of the whole process, which another test's clients would add to.
fn run_alone() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A cluster with the fuzzer's limits on the time and the memory of each turn.
fn cluster(memory_mib: u64, stripes: u16) -> anyhow::Result<InProcessCluster> {
    let mut cluster = InProcessCluster::form(ClusterShape {
        memory_bytes: memory_mib << 20,
        stripes,
        has_state_dirs: false,
        stops_scripts_early: true,
    })?;
    cluster.max_turn = MAX_TURN;
    Ok(cluster)
}

fn subscription(command: &str, stem: &str, count: usize) -> Request {
    (0..count).map(|it| format!("{stem}{it:x}")).fold(Request::of(command), Request::with)
}

/// A crowd subscribes and leaves, and the node then serves an ordinary client.
fn bear_subscribers(
    mut cluster: InProcessCluster,
    clients: usize,
    requests: &[Request],
) -> anyhow::Result<()> {
    cluster.send_and_leave(KEY, (clients, requests), Duration::from_secs(3))?;
    cluster.run_for(Duration::from_secs(2))?;
    let questions = ["PUBSUB CHANNELS", "PUBSUB NUMPAT"].map(Request::of);
    assert_eq!(cluster.call(KEY, &questions)?, b"*0\r\n:0\r\n");
    Ok(())
}

#[test]
fn endless_scripts_of_clients_that_have_left_do_not_hold_up_their_slots_writes()
-> anyhow::Result<()> {
    let _alone = run_alone();
    let mut cluster = cluster(256, 8)?;
    let endless = Request::of("EVAL").with("while true do end").with("1").with(KEY);
    cluster.send_and_leave(KEY, (9000, &[endless]), Duration::from_millis(450))?;
    assert_eq!(cluster.call(KEY, &[Request::of("INCR {t}")])?, b":1\r\n");
    Ok(())
}

#[test]
fn writes_that_clients_have_left_behind_their_endless_scripts_still_run() -> anyhow::Result<()> {
    let _alone = run_alone();
    let mut cluster = cluster(256, 8)?;
    let script = |source: &str| Request::of("EVAL").with(source).with("1").with(KEY);
    let requests = [script("while true do end"), script("redis.call('INCR', KEYS[1])")];
    cluster.send_and_leave(KEY, (40, &requests), Duration::from_millis(120))?;
    cluster.run_for(Duration::from_secs(2))?;
    assert_eq!(cluster.call(KEY, &[Request::of("INCR {t}")])?, b":41\r\n");
    Ok(())
}

#[test]
fn a_crowd_with_a_thousand_patterns_each_stretches_no_turn() -> anyhow::Result<()> {
    let _alone = run_alone();
    bear_subscribers(
        cluster(8192, 160)?,
        763,
        &[subscription("PSUBSCRIBE", "**a*a*a*a*a*a*a", 1000)],
    )
}

#[test]
fn the_most_patterns_that_one_command_may_name_stretch_no_turn() -> anyhow::Result<()> {
    let _alone = run_alone();
    let stem = "a".repeat(78);
    bear_subscribers(cluster(256, 8)?, 38, &[subscription("PSUBSCRIBE", &stem, 22_076)])
}

#[test]
fn a_crowd_with_long_channels_stretches_no_turn() -> anyhow::Result<()> {
    let _alone = run_alone();
    let stem = "a".repeat(1500);
    bear_subscribers(cluster(8192, 160)?, 300, &[subscription("SUBSCRIBE", &stem, 200)])
}

#[test]
fn a_crowd_with_thousands_of_channels_each_bloats_no_node() -> anyhow::Result<()> {
    let _alone = run_alone();
    bear_subscribers(cluster(256, 8)?, 1500, &[subscription("SUBSCRIBE", "{t}a", 2237)])
}

#[test]
fn long_messages_to_a_crowd_that_reads_stretch_no_turn() -> anyhow::Result<()> {
    let _alone = run_alone();
    let mut cluster = cluster(1024, 8)?;
    let message = Request::of("PUBLISH {t}").with("m".repeat(3000));
    let subscriptions = ["PSUBSCRIBE *", "SUBSCRIBE {t}"].map(Request::of);
    cluster.publish_to_crowd(KEY, (3000, &subscriptions), &vec![message; 20])?;
    Ok(())
}

//! The check of every data page, at its real speed. This needs the fuzzer's cluster, whose clock skips.

#![cfg(debug_assertions)]

use std::time::Duration;

use probes::Rule;
use stripewell_hostile::{ClusterShape, InProcessCluster, Request};

const KEY: &[u8] = b"{t}";
const TEN_MINUTES: Duration = Duration::from_secs(10 * 60);

fn cluster_with_lane_of(mib: u64) -> InProcessCluster {
    let mut cluster = InProcessCluster::form(ClusterShape {
        memory_bytes: 64 << 30,
        stripes: 2,
        has_state_dirs: false,
        stops_scripts_early: false,
    })
    .unwrap();
    for index in 0..mib {
        let set = Request::of(&format!("SET {{t}}{index}")).with(vec![b'a'; 1 << 20]);
        assert_eq!(cluster.call(KEY, &[set]).unwrap(), b"+OK\r\n");
    }
    cluster
}

#[test]
fn a_flipped_bit_that_nothing_touches_is_found_within_ten_minutes() {
    /// The slow scrub needs a quarter of an hour for this much.
    const LANE_MIB: u64 = 300;
    let mut cluster = cluster_with_lane_of(LANE_MIB);
    let lane = cluster.map().lane_of(commands::slot_of(KEY));
    let owner = cluster.owner(KEY).unwrap();
    (1..LANE_MIB).for_each(|mib| owner.flip_bit(lane, (mib << 20) * 8));

    cluster.run_for(TEN_MINUTES).unwrap();

    let stats = cluster.owner(KEY).unwrap().stats();
    assert_eq!((stats.damaged_data_pages, stats.repair_pending_bytes), (LANE_MIB - 1, 0));
    assert!(stats.page_check_passes >= 2 && stats.page_check_bytes >= 2 * (LANE_MIB << 20));
}

/// For `journal/043`: `cargo test -p stripewell-hostile cost_of -- --ignored --nocapture`.
#[test]
#[ignore = "a measurement"]
fn the_cost_of_checking_two_gibibytes() {
    let mut cluster = cluster_with_lane_of(2048);
    cluster.run_for(TEN_MINUTES).unwrap();
    for dropped in [None, None, None, Some(Rule::CheckEveryPage), Some(Rule::CheckEveryPage)] {
        probes::plant_bug(dropped);
        let before = (cluster.cpu_time, cluster.owner(KEY).unwrap().stats().page_check_bytes);
        cluster.run_for(TEN_MINUTES).unwrap();
        let checked_mib = (cluster.owner(KEY).unwrap().stats().page_check_bytes - before.1) >> 20;
        println!("in ten minutes: {checked_mib} MiB, {:.2?} of CPU", cluster.cpu_time - before.0);
    }
}

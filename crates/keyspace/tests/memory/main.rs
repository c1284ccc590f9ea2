//! How long a lane is, and what it costs to keep it short.

mod cold_holes;
mod collections;
mod costs;
mod crowding;
mod inventories;
mod maintenance;
mod members;
mod workload;

use workload::{HOUR_MS, MIX, TestLane};

/// A lane of a small cluster, and one of a larger.
const KEY_COUNTS: [u32; 2] = [3500, 30_000];
const TTL_MS: Option<u64> = Some(24 * HOUR_MS);

#[track_caller]
fn assert_settles_under(mut lane: TestLane, bound: f64) {
    lane.tick();
    lane.request(|keyspace| keyspace.check());
    assert!(lane.ratio() < bound, "{:.3} with {:?}", lane.ratio(), lane.usage());
    assert!(lane.maintenance.largest_delta < 80 * 1024, "{:?}", lane.maintenance);
}

#[test]
fn a_loaded_lane_wastes_under_three_percent() {
    for keys in KEY_COUNTS {
        assert_settles_under(TestLane::loaded(keys, MIX, None), 1.03);
    }
}

#[test]
fn constant_rewrites_waste_under_five_percent_and_move_less_than_they_write() {
    for keys in KEY_COUNTS {
        let mut lane = TestLane::loaded(keys, MIX, TTL_MS).fork();
        let worst = lane.churn(10, MIX, TTL_MS);
        assert!(worst < 1.05, "{worst:.3} with {keys} keys");
        assert!(lane.maintenance.total.changed_bytes < lane.requests.total.changed_bytes / 5 * 3);
    }
}

#[test]
fn small_values_with_expiry_waste_under_fifteen_percent_at_every_phase_of_the_index() {
    for keys in (8000..17_000).step_by(500) {
        let mut lane = TestLane::loaded(keys, 100..=100, TTL_MS);
        lane.churn(1, 100..=100, TTL_MS);
        assert_settles_under(lane, 1.15);
    }
}

#[test]
fn a_lane_shrinks_when_half_its_keys_go() {
    for keys in KEY_COUNTS {
        let mut churned = TestLane::loaded(keys, MIX, None);
        churned.churn(2, MIX, TTL_MS);
        for halve in [TestLane::delete_half, TestLane::expire_half] {
            let mut lane = churned.fork();
            halve(&mut lane);
            lane.tick();
            assert_eq!(lane.usage().keys, u64::from(keys / 2));
            assert_settles_under(lane, 1.06);
        }
    }
}

#[test]
fn a_lane_follows_sizes_that_drift_up_or_down() {
    for keys in KEY_COUNTS {
        for (from, to) in [(100..=1000, MIX), (MIX, 1024..=8192), (1024..=4096, 100..=2048)] {
            let mut lane = TestLane::loaded(keys, from, TTL_MS);
            lane.churn(4, to, TTL_MS);
            assert_settles_under(lane, 1.08);
        }
    }
}

#[test]
fn holes_are_widened_when_none_fits_the_top() {
    for keys in KEY_COUNTS {
        let mut lane = TestLane::loaded(keys, 100..=300, None);
        lane.delete_half_and_grow_a_tenth();
        assert_settles_under(lane, 1.08);
    }
}

//! Background work in the awkward cases.

use stripewell_keyspace::{
    FreeMap, HashField, KeyEntry, Keyspace, MaintenanceBacklog, MaintenanceState, Superblock,
    TxnMemory, Unmetered, Value, ValueKind,
};

use crate::workload::{HOUR_MS, MIX, TestLane, key};
use crate::{TTL_MS, assert_settles_under};

#[test]
fn clearing_is_a_small_change_and_the_room_comes_back_in_steps() {
    let mut lane = TestLane::loaded(3500, MIX, TTL_MS).fork();
    lane.memory.limit = Some(0);
    lane.request(|keyspace| keyspace.clear());
    assert!(lane.requests.largest_delta < 64);

    assert_eq!(lane.maintain(), MaintenanceBacklog::Urgent);
    lane.put(1, &MIX, Some(1000));
    lane.tick();
    assert!(lane.memory.length() < 8000 && lane.usage().keys == 1);

    lane.now_ms += 1000;
    lane.tick();
    assert_eq!(lane.memory.length(), 0);
    assert!(lane.maintenance.largest_delta < 40 * 1024);
}

#[test]
fn records_larger_than_all_the_holes_do_not_pin_the_top() {
    let mut lane = TestLane::loaded(1000, MIX, None);
    (1000..1003).for_each(|number| lane.put(number, &(1_000_000..=1_000_000), None));
    (0..1000).step_by(2).for_each(|number| lane.remove(number));
    lane.tick();
    assert!(lane.ratio() < 1.05, "{:?}", lane.usage());
    assert!(lane.maintenance.total.changed_bytes < 10_500_000, "{:?}", lane.maintenance);
}

#[test]
fn a_new_owner_finds_the_holes_again_while_the_lane_is_written_and_its_index_changes() {
    let mut lane = TestLane::loaded(6000, MIX, TTL_MS);
    lane.delete_half();
    *lane.memory.free_map() = FreeMap::default();
    let mut steps = 0;
    while lane.maintain() == MaintenanceBacklog::Urgent {
        steps += 1;
        lane.put(steps * 7 % 9000, &MIX, TTL_MS);
        lane.remove(steps * 11 % 6000);
        if steps.is_multiple_of(16) {
            lane.request(|keyspace| keyspace.check());
        }
    }
    assert_settles_under(lane, 1.06);
}

#[test]
fn a_lane_whose_sizes_have_drifted_is_compacted_further_once_they_settle() {
    let mut lane = TestLane::loaded(3500, 100..=1550, None);
    lane.churn(3, MIX, None);
    let hole_share =
        |lane: &mut TestLane| lane.usage().hole_bytes as f64 / lane.memory.length() as f64;
    (0..15).for_each(|_| lane.tick());
    assert!(hole_share(&mut lane) > 0.015);
    (0..10).for_each(|_| lane.tick());
    assert!(hole_share(&mut lane) < 0.007);
}

#[test]
fn small_lanes_keep_the_holes_that_are_tolerated() {
    let mut lane = TestLane::loaded(100, MIX, None);
    lane.delete_half();
    let mut maintenance = MaintenanceState::default();
    maintenance.tolerated_bytes = lane.memory.length();
    let length = lane.memory.length();
    while lane.request(|keyspace| keyspace.maintain(&mut maintenance)) == MaintenanceBacklog::Urgent
    {
    }
    assert_eq!(lane.memory.length(), length);
}

#[test]
fn a_lone_expired_key_is_found_in_seconds_without_hurry() {
    let mut lane = TestLane::loaded(3500, 100..=100, TTL_MS);
    (0..100).for_each(|_| lane.tick());
    lane.put(0, &(100..=100), Some(0));
    (0..60).for_each(|_| lane.tick());
    assert_eq!(lane.usage().keys, 3499);
    assert!(lane.maintenance.transactions < 170);
}

#[test]
fn a_few_large_keys_that_expire_among_many_small_ones_go_within_twenty_seconds() {
    let mut lane = TestLane::loaded(64_000, 300..=300, None);
    // As on a node of few lanes. Compaction would otherwise begin at once, and take the scan along.
    lane.maintenance_state.tolerated_bytes = 4 << 20;
    let length = lane.memory.length();
    let (value, expires_at_ms) = (vec![7; 64_000], Some(lane.now_ms));
    for number in 0..160 {
        let entry = KeyEntry { kind: ValueKind::String, expires_at_ms, value: &value };
        lane.request(|keyspace| keyspace.put(&format!("replay:{number}"), entry));
    }
    (0..200).for_each(|_| lane.tick());
    assert!(lane.memory.length() < length + length / 5, "{:?}", lane.usage());
}

/// A pass of the scan takes 102 s here.
#[test]
fn a_lone_huge_key_that_expires_goes_within_seconds_even_under_a_new_owner() {
    const KEYS: u32 = 100_000;
    let loaded = TestLane::loaded(KEYS, 30..=30, None);
    let (loaded_bytes, at_ms) = (loaded.fork().usage().raw_bytes, Some(loaded.now_ms + 1000));
    let hash = |expires_at_ms| {
        let field =
            |name: u32| HashField { name: key(name).into(), value: vec![7; 999], expires_at_ms };
        Value::Hash((0..1000).map(field).collect())
    };
    let values =
        [(Value::String(vec![7; 1 << 20]), at_ms), (hash(None), at_ms), (hash(at_ms), None)];
    for (case, (value, expires_at_ms)) in values.iter().enumerate() {
        for (name, has_new_owner) in [("a", false), ("b", false), ("c", true), ("d", true)] {
            let mut lane = loaded.fork();
            lane.request(|keys| Ok(keys.write_piece(name, value, *expires_at_ms, &Unmetered)))
                .unwrap();
            if has_new_owner {
                *lane.memory.free_map() = FreeMap::default();
            }
            (0..5).for_each(|_| lane.tick());
            assert_eq!(lane.usage().keys, u64::from(KEYS) + 1);
            (0..15).for_each(|_| lane.tick());
            assert_eq!(lane.usage().raw_bytes, loaded_bytes, "{case}, {name}");
        }
    }
}

/// An heir hurries its rebuild by this figure, so in a cache of large values it would never keep to its rate.
#[test]
fn bulky_keys_count_as_expired_only_once_a_hundredth_of_the_lane_may_be() {
    let mut lane = TestLane::loaded(0, MIX, None);
    let (began_ms, value) = (lane.now_ms, vec![7; 20_000]);
    for number in 0..500 {
        let expires_at_ms = Some(began_ms + u64::from(number + 1) * 10_000);
        let entry = KeyEntry { kind: ValueKind::String, expires_at_ms, value: &value };
        lane.request(|keys| keys.put(&key(number), entry));
    }
    lane.tick();
    *lane.memory.free_map() = FreeMap::default();
    for (expired_keys, counted_keys) in [(0, 0), (1, 0), (4, 0), (6, 500)] {
        lane.now_ms = began_ms + expired_keys * 10_000 + 5000;
        assert_eq!(lane.usage().most_expired_bulky_bytes / 20_000, counted_keys, "{expired_keys}");
        lane.request(|keys| keys.check());
    }
}

/// A new owner cannot make the summary of bulky keys anew until it has surveyed its lane.
#[test]
fn a_lane_that_shrinks_to_a_third_during_its_survey_passes_the_audit() {
    let mut lane = TestLane::loaded(0, MIX, None);
    (0..200_000).for_each(|number| lane.put(number, &(1..=1), None));
    lane.put(200_000, &(330_000..=330_000), Some(HOUR_MS));
    (1..=30).for_each(|number| lane.put(200_000 + number, &(1_000_000..=1_000_000), None));
    lane.tick();
    let length = lane.memory.length();
    *lane.memory.free_map() = FreeMap::default();
    (1..=30).for_each(|number| lane.remove(200_000 + number));
    while lane.memory.length() > length / 3 {
        lane.maintain();
    }
    lane.request(|keys| keys.check());
    lane.tick();
    lane.request(|keys| keys.check());
}

#[test]
fn a_bulky_key_that_is_written_before_the_survey_counts_once_it_has_expired() {
    let mut lane = TestLane::loaded(1000, MIX, None);
    *lane.memory.free_map() = FreeMap::default();
    lane.put(1000, &(200_000..=200_000), Some(5000));
    assert_eq!(lane.usage().most_expired_bulky_bytes, 0);
    lane.now_ms += 7000;
    assert!(lane.usage().most_expired_bulky_bytes > 200_000);
}

/// Each dead key is work on pages all over the lane, and a node has one thread (`journal/452`).
#[test]
#[should_panic(expected = "a node would take")]
fn known_bug_millions_of_keys_that_expire_at_once_outlast_twenty_seconds() {
    const KEYS: u32 = 100_000;
    /// Half of a node's 6 GB.
    const DEAD_KEYS_OF_A_NODE: f64 = 25e6;
    /// As measured on real nodes, with the parities' part.
    const SECONDS_PER_STEP: f64 = 45e-6;
    let mut lane = TestLane::loaded(KEYS, 100..=100, None);
    lane.expire_half();
    lane.tick();
    assert!(lane.usage().keys == u64::from(KEYS / 2) && lane.ratio() < 1.2, "{:?}", lane.usage());
    let steps_per_key = lane.maintenance.transactions as f64 / f64::from(KEYS / 2);
    let seconds = DEAD_KEYS_OF_A_NODE * steps_per_key * SECONDS_PER_STEP;
    assert!(seconds < 20.0, "a node would take {seconds:.0} s, at {steps_per_key:.2} steps a key");
}

#[test]
fn keys_that_expire_steadily_are_reclaimed_as_they_go() {
    let mut lane = TestLane::loaded(0, MIX, None);
    for number in 0..100_000 {
        lane.put(number, &(100..=100), Some(30_000));
        if number % 100 == 0 {
            lane.tick();
            assert!(lane.usage().keys < 31_000, "30,000 are live of {:?}", lane.usage());
        }
    }
}

#[test]
fn short_lived_keys_do_not_pile_up_though_maintenance_cannot_keep_pace() {
    const LIVE_KEYS: u32 = 2000;
    for writes_per_step in [30, 100, 5000] {
        let mut lane = TestLane::loaded(0, MIX, None);
        for number in 0..100 * LIVE_KEYS {
            lane.put(number, &(100..=100), Some(100));
            lane.now_ms += u64::from(number % (LIVE_KEYS / 100) == 0);
            if number % writes_per_step == 0 {
                lane.maintain();
            }
        }
        lane.request(|keyspace| keyspace.check());
        assert!(lane.usage().keys < 3 * u64::from(LIVE_KEYS), "{:?}", lane.usage());
        assert!(lane.requests.largest_delta < 2048, "{:?}", lane.requests);
    }
}

#[test]
fn expiry_survives_lost_progress_and_rolled_back_steps() {
    let mut lane = TestLane::loaded(1000, 100..=100, Some(HOUR_MS));
    lane.put(0, &(100..=100), Some(0));
    lane.now_ms += 1;
    lane.request(|keyspace| keyspace.maintain(&mut MaintenanceState::default()));

    lane.now_ms += HOUR_MS;
    let mut maintenance = MaintenanceState::default();
    for _ in 0..100 {
        Keyspace::new(&mut lane.memory, Superblock::new(0..=0, 7), lane.now_ms)
            .maintain(&mut maintenance)
            .unwrap();
        lane.memory.roll_back();
    }
    while lane.request(|keyspace| keyspace.maintain(&mut maintenance)) == MaintenanceBacklog::Urgent
    {
    }
    assert_eq!(lane.memory.length(), 0);
}

#[test]
fn the_index_grows_through_every_level_of_its_directory_and_back() {
    const KEYS: u32 = 1_900_000;
    let mut lane = TestLane::loaded(KEYS, 1..=1, Some(0));
    assert!(lane.requests.largest_delta < 1024, "{:?}", lane.requests);
    lane.request(|keyspace| keyspace.check());

    for number in (0..KEYS).step_by(200) {
        lane.put(number, &MIX, None);
    }
    lane.tick();
    assert!(lane.request(|keyspace| Ok(keyspace.get(&key(KEYS - 200))?.is_some())));
    assert_eq!(lane.usage().keys, u64::from(KEYS / 200));
    assert_settles_under(lane, 1.06);
}

#[test]
fn a_merge_that_runs_out_of_room_halfway_leaves_nothing_behind() {
    for keys in (100..2000).step_by(10) {
        let mut lane = TestLane::loaded(keys, 1..=1, None);
        (0..keys).step_by(5).for_each(|number| lane.remove(number));

        // Records as large as an overflow block take every hole that would fit one. Then the lane
        // may grow by just one more.
        lane.memory.limit = Some(lane.memory.length());
        let entry = KeyEntry { kind: ValueKind::String, expires_at_ms: None, value: &[1; 22] };
        for number in (2..keys).step_by(5) {
            match Keyspace::new(&mut lane.memory, Superblock::new(0..=0, 7), lane.now_ms)
                .put(&key(number), entry)
            {
                Ok(()) => lane.memory.commit(),
                Err(_) => lane.memory.roll_back(),
            }
        }
        lane.memory.limit = Some(lane.memory.length() + 60);
        lane.tick();
        lane.request(|keyspace| keyspace.check());
    }
}

//! Expiry in a lane that is full, and across owners whose clocks differ.

use stripewell_keyspace::{
    KeyEntry, Keyspace, MaintenanceBacklog, MaintenanceState, MemberUpdate, PlainMemory,
    Superblock, TxnMemory, Unmetered, ValueKind,
};

const HASH: &[u8] = b"hash";

/// Runs one transaction, which is rolled back if it fails.
fn at<T, E>(
    now_ms: u64,
    memory: &mut PlainMemory,
    work: impl FnOnce(&mut Keyspace<'_>) -> Result<T, E>,
) -> Result<T, E> {
    let outcome = work(&mut Keyspace::new(memory, Superblock::new(0..=0, 1), now_ms));
    match outcome {
        Ok(_) => memory.commit(),
        Err(_) => memory.roll_back(),
    }
    outcome
}

fn set(memory: &mut PlainMemory, key: &str, expires_at_ms: Option<u64>) -> bool {
    let entry = KeyEntry { kind: ValueKind::String, expires_at_ms, value: b"v" };
    at(0, memory, |keys| keys.put(key.as_bytes(), entry)).is_ok()
}

fn set_field(now_ms: u64, memory: &mut PlainMemory, name: &str, expires_at_ms: Option<u64>) {
    let update = |_: Option<stripewell_keyspace::Member<'_>>| {
        Ok(MemberUpdate::field(&[7; 100][..], expires_at_ms))
    };
    at(now_ms, memory, |keys| keys.update_field(HASH, name.as_bytes(), &Unmetered, update))
        .unwrap();
}

fn field_count(now_ms: u64, memory: &mut PlainMemory) -> usize {
    let count = |keys: &mut Keyspace<'_>| {
        keys.collection(HASH, ValueKind::Hash, &Unmetered).map(|hash| hash.len())
    };
    at(now_ms, memory, count).unwrap()
}

#[test]
fn a_full_lane_goes_on_expiring_though_its_claims_for_room_are_never_settled() {
    let memory = &mut PlainMemory::default();
    for field in 0..2000 {
        set_field(0, memory, &field.to_string(), (field % 10 == 0).then_some(1000));
    }
    assert!(set(memory, "brief", Some(2000)));
    memory.limit = Some(memory.length());
    let filler = (0..).take_while(|key| set(memory, &format!("{key}"), None)).count() as u64;

    memory.is_room_pending = true;
    let state = &mut MaintenanceState::default();
    for now_ms in (1001..60_000).step_by(100) {
        at(now_ms, memory, |keys| keys.maintain(state)).expect("no step waits");
    }
    assert_eq!(at(0, memory, |keys| keys.usage()).unwrap().keys, filler + 1);
}

#[test]
fn a_key_that_a_scan_has_shown_gone_stays_gone_by_a_slower_clock() {
    let memory = &mut PlainMemory::default();
    assert!(set(memory, "brief", Some(1000)) && set(memory, "lasting", None));
    for now_ms in [60_000, 0] {
        let mut shown = Vec::new();
        at(now_ms, memory, |keys| keys.scan(0, 100, &mut |key, _| shown.push(key.to_vec())))
            .unwrap();
        assert_eq!(shown, [b"lasting"]);
    }
}

#[test]
fn a_new_field_is_kept_though_an_earlier_owners_clock_had_passed_its_expiry() {
    // Packed, and in trees.
    for fields in [200, 1100] {
        let memory = &mut PlainMemory::default();
        (0..fields).for_each(|field| set_field(0, memory, &field.to_string(), None));
        set_field(0, memory, "old", Some(1000));
        assert_eq!(field_count(60_000, memory), fields);

        set_field(2000, memory, "new", Some(30_000));
        assert_eq!(field_count(2000, memory), fields + 1);
        assert_eq!(field_count(60_001, memory), fields);
        at(60_001, memory, |keys| keys.check()).unwrap();
    }
}

#[test]
fn a_purge_is_urgent_until_nothing_is_left_that_a_slower_clock_would_treat_otherwise() {
    let memory = &mut PlainMemory::default();
    (0..20_000).for_each(|key| assert!(set(memory, &format!("{key}"), None)));
    (0..20).for_each(|key| assert!(set(memory, &format!("brief{key}"), Some(5000))));
    for field in 0..2000 {
        set_field(0, memory, &field.to_string(), (field % 10 == 0).then_some(5000));
    }
    // An ordinary pass is under way, and has let some of them be.
    let state = &mut MaintenanceState::default();
    (0..100).for_each(|_| _ = at(1, memory, |keys| keys.maintain(state)).unwrap());

    state.begin_purge();
    while !state.is_purged() {
        let backlog = at(9000, memory, |keys| keys.maintain(state)).unwrap();
        assert!(backlog == MaintenanceBacklog::Urgent || state.is_purged());
    }
    assert_eq!(at(0, memory, |keys| keys.usage()).unwrap().keys, 20_001);
    set_field(1000, memory, "new", Some(2000));
    assert_eq!([1000, 3000].map(|now_ms| field_count(now_ms, memory)), [1801, 1800]);
}

/// Sessions are added, extended and cut short while the index grows and shrinks. Steps are rolled back, the lane
/// changes owner, and a month passes in which nothing happens.
#[test]
fn every_key_and_field_is_reclaimed_by_the_first_maintenance_after_its_time() {
    let (memory, mut state) = (&mut PlainMemory::default(), MaintenanceState::default());
    let (mut random, mut now_ms) = (fastrand::Rng::with_seed(1), 1_800_000_000_000);
    let mut deadlines = std::collections::BTreeMap::new();
    for tick in 0..400 {
        now_ms += if tick == 350 { 30 * 86_400_000 } else { 100 };
        for _ in 0..if tick < 100 { 300 } else { 3 } {
            let number = random.u32(..50_000);
            let lifetime_ms = if number % 100 == 0 { 30 * 86_400_000 } else { 0 };
            let at_ms = now_ms + lifetime_ms + random.u64(..8000);
            let (key, expires_at_ms) = (number.to_string(), Some(at_ms));
            deadlines.insert(key.clone(), at_ms);
            at(now_ms, memory, |keys| match number % 7 {
                0 => {
                    let update = |_: Option<stripewell_keyspace::Member<'_>>| {
                        Ok(MemberUpdate::field(b"v", expires_at_ms))
                    };
                    keys.update_field(key.as_bytes(), b"f", &Unmetered, update)
                        .map(drop)
                        .map_err(drop)
                }
                _ => {
                    let entry = KeyEntry { kind: ValueKind::String, expires_at_ms, value: b"v" };
                    keys.put(key.as_bytes(), entry).map_err(drop)
                }
            })
            .unwrap();
        }
        if tick % 90 == 50 {
            *memory.free_map() = Default::default();
            state = MaintenanceState::default();
        }
        for _ in 0..2 {
            let rolled_back = at(now_ms, memory, |keys| {
                keys.maintain(&mut state.clone()).map_err(drop).and(Err::<(), _>(()))
            });
            assert!(rolled_back.is_err());
            while at(now_ms, memory, |keys| keys.maintain(&mut state))
                == Ok(MaintenanceBacklog::Urgent)
            {}
        }
        deadlines.retain(|_, at_ms| *at_ms >= now_ms);
        assert_eq!(
            at(0, memory, |keys| keys.usage()).unwrap().keys,
            deadlines.len() as u64,
            "{tick}"
        );
    }
}

fn keys_left(memory: &mut PlainMemory) -> u64 {
    at(0, memory, |keys| keys.usage()).unwrap().keys
}

/// The survey passes over the records that have been rewritten, and these writes leave each expiry as it was.
#[test]
fn a_key_that_is_rewritten_before_a_new_owners_survey_reads_it_still_expires() {
    let memory = &mut PlainMemory::default();
    (0..5000)
        .for_each(|key| assert!(set(memory, &format!("{key}"), (key % 500 == 0).then_some(9000))));
    set_field(0, memory, "brief", Some(9000));
    *memory.free_map() = Default::default();
    let state = &mut MaintenanceState::default();
    at(1, memory, |keys| keys.maintain(state)).unwrap();
    for key in (0..5000).step_by(500) {
        let entry =
            KeyEntry { kind: ValueKind::String, expires_at_ms: Some(9000), value: b"longer" };
        at(1, memory, |keys| keys.put(format!("{key}").as_bytes(), entry)).unwrap();
    }
    set_field(1, memory, "also brief", Some(9500));
    for now_ms in [2, 9001, 9501] {
        while at(now_ms, memory, |keys| keys.maintain(state)).unwrap() == MaintenanceBacklog::Urgent
        {
        }
    }
    assert_eq!(keys_left(memory), 4990);
}

/// Each step that is rolled back has shortened a hash where it lay, and has then seen its new end in the index.
#[test]
fn a_survey_learns_nothing_from_a_step_that_is_rolled_back() {
    let memory = &mut PlainMemory::default();
    (0..40)
        .for_each(|field| set_field(0, memory, &field.to_string(), (field == 0).then_some(1000)));
    (0..2000).for_each(|key| assert!(set(memory, &format!("{key}"), None)));
    *memory.free_map() = Default::default();
    let state = &mut MaintenanceState::default();
    loop {
        let _ = at(2000, memory, |keys| {
            keys.update_field(HASH, b"1", &Unmetered, |_| {
                Ok(MemberUpdate::field(&[7; 90][..], None))
            })
            .unwrap();
            keys.maintain(&mut state.clone()).unwrap();
            Err::<(), ()>(())
        });
        let backlog = at(1, memory, |keys| keys.maintain(state)).unwrap();
        at(1, memory, |keys| keys.check()).unwrap();
        if backlog == MaintenanceBacklog::Clear {
            break;
        }
    }
}

#[test]
fn a_new_owner_surveys_hundreds_of_short_keys_in_each_step() {
    let memory = &mut PlainMemory::default();
    (0..100_000).for_each(|key| assert!(set(memory, &format!("{key}"), Some(9000))));
    *memory.free_map() = Default::default();
    let (state, mut steps) = (&mut MaintenanceState::default(), 0);
    while at(1, memory, |keys| keys.maintain(state)).unwrap() == MaintenanceBacklog::Urgent {
        steps += 1;
    }
    assert!(steps < 1000, "it took {steps} steps");
    while at(9001, memory, |keys| keys.maintain(state)).unwrap() == MaintenanceBacklog::Urgent {}
    assert_eq!(keys_left(memory), 0);
}

//! What a large collection takes of its lane, and what it costs to change it, read it and free it.

use std::ops::Range;

use stripewell_keyspace::ValueKind::{Hash, Set, SortedSet};
use stripewell_keyspace::{
    Direction, FreeMap, KeyEntry, Keyspace, MaintenanceBacklog, MemberUpdate, PlainMemory,
    Superblock, TxnMemory, Unmetered, ValueKind,
};

use crate::members::{CollectionLane, KEY, MemberShape};
use crate::workload::{HOUR_MS, MIX, TestLane};

const MEMBERS: usize = 30_000;

fn loaded(kind: ValueKind) -> CollectionLane {
    CollectionLane::loaded(MemberShape { kind, bytes: 100, scores: 1 << 20 }, MEMBERS).fork()
}

/// Keeps the lane from being emptied at one stroke, as it is when its last key goes.
fn add_another_key(lane: &mut TestLane) {
    let entry = KeyEntry { kind: ValueKind::String, expires_at_ms: None, value: b"stays" };
    lane.request(|keyspace| keyspace.put(b"other", entry));
}

#[track_caller]
fn assert_is_freed_in_short_steps(mut lane: TestLane) {
    lane.tick();
    lane.request(|keyspace| keyspace.check());
    assert!(lane.memory.length() < 4096, "{:?}", lane.usage());
    assert!(lane.maintenance.largest_delta < 32 * 1024, "{:?}", lane.maintenance);
}

#[test]
fn members_of_100_bytes_keep_their_overhead_and_their_deltas_small_through_churn() {
    // A lane of over 1.185 times its data would break the promise of 1.7x at 6+2 (journal/074).
    for (kind, scores, bound, mean_delta) in [
        (Hash, 0, 1.12, 900),
        (Set, 0, 1.12, 900),
        (SortedSet, 1 << 20, 1.16, 1500),
        (SortedSet, 0, 1.185, 1500),
    ] {
        let shape = MemberShape { kind, bytes: 100, scores };
        let mut collection = CollectionLane::loaded(shape, MEMBERS).fork();
        collection.churn(MEMBERS);
        (0..MEMBERS / 2).for_each(|_| collection.remove());
        (0..MEMBERS / 2).for_each(|_| collection.change());
        let lane = &mut collection.lane;
        lane.tick();
        assert!(lane.ratio() < bound, "{kind:?}: {:.3}", lane.ratio());
        let requests = lane.requests;
        assert!(requests.total.changed_bytes < mean_delta * requests.transactions, "{requests:?}");
        assert!(requests.largest_delta < 8 * 1024, "{requests:?}");
        lane.request(|keyspace| keyspace.check());
    }
}

#[test]
fn a_deleted_collection_stops_counting_at_once_and_is_freed_in_short_steps() {
    let mut lane = loaded(SortedSet).lane;
    add_another_key(&mut lane);
    lane.request(|keyspace| keyspace.remove(KEY));
    assert_eq!(lane.usage().raw_bytes, "otherstays".len() as u64);
    assert_is_freed_in_short_steps(lane);
}

#[test]
fn fields_that_expire_together_are_gone_at_once_and_are_freed_in_short_steps() {
    let mut collection = loaded(Hash);
    let names: Vec<_> = collection.members.iter().map(|&number| collection.name(number)).collect();
    let (lane, kept) = (&mut collection.lane, 3);
    let update = MemberUpdate::field(&b"short-lived"[..], Some(lane.now_ms + 150));
    lane.request(|keyspace| {
        let items = names[kept..].iter().map(|name| (&name[..], update.clone()));
        Ok(keyspace.update_members(KEY, Hash, items, &Unmetered, |_, update| Ok(update)).unwrap())
    });
    lane.tick();

    let mut read = lane.fork();
    read.now_ms += 100;
    let length =
        read.request(|keyspace| Ok(keyspace.collection(KEY, Hash, &Unmetered).unwrap().len()));
    assert!(length == kept && read.requests.largest_delta < 64, "{length}, {:?}", read.requests);
    assert_is_freed_in_short_steps(read);
    assert_is_freed_in_short_steps(lane.fork());
}

/// Until they are reclaimed, a read of the whole hash has to walk past them.
#[test]
fn fields_that_expire_together_are_reclaimed_by_the_leaf_whatever_else_is_written() {
    const FIELDS: usize = 100_000;
    let (mut lane, name) = (TestLane::loaded(0, MIX, None), |it| format!("session:{it:030}"));
    let set = |lane: &mut TestLane, numbers: Range<usize>, life_ms: Option<u64>| {
        let update = MemberUpdate::field(&b"v"[..], life_ms.map(|it| lane.now_ms + it));
        let names: Vec<_> = numbers.map(name).collect();
        let items = names.iter().map(|name| (name.as_bytes(), update.clone()));
        lane.request(|keys| Ok(keys.update_members(KEY, Hash, items, &Unmetered, |_, it| Ok(it))))
    };
    (0..FIELDS).step_by(500).for_each(|it| _ = set(&mut lane, it..it + 500, Some(1)).unwrap());
    set(&mut lane, 0..3, None).unwrap();
    lane.now_ms += 2;

    let (mut steps, mut live) = (0, 3);
    while lane.maintain() == MaintenanceBacklog::Urgent && lane.usage().raw_bytes > 39 * 2 * 100 {
        steps += 1;
        if steps % 20 == 0 && live < 100 {
            set(&mut lane, live..live + 1, Some(HOUR_MS)).unwrap();
            live += 1;
            lane.request(|keyspace| keyspace.check());
        }
    }
    assert!(steps < FIELDS / 80, "{steps} steps");
    lane.tick();
    lane.request(|keyspace| keyspace.check());
    assert_eq!(lane.usage().raw_bytes as usize, KEY.len() + 39 * live);
    assert!(lane.maintenance.largest_delta < 32 * 1024, "{:?}", lane.maintenance);
}

#[test]
fn writes_free_as_much_garbage_as_they_make_though_maintenance_never_runs() {
    for (deletes, lifetime_ms) in [(true, None), (false, Some(1))] {
        let (mut memory, mut lengths) = (PlainMemory::default(), Vec::new());
        for round in 1..=50 {
            let now_ms = 10 * round;
            let mut keyspace = Keyspace::new(&mut memory, Superblock::new(0..=0, 0), now_ms);
            let stays = [(&b"stays"[..], MemberUpdate::field(&b""[..], None))];
            for key in [b"other", KEY] {
                let items = stays.iter().cloned();
                keyspace.update_members(key, Hash, items, &Unmetered, |_, it| Ok(it)).unwrap();
            }
            let names: Vec<_> = (0..300).map(|number| format!("{round}:{number}")).collect();
            let update = MemberUpdate::field(&[7; 100][..], lifetime_ms.map(|it| now_ms + it));
            let items = names.iter().map(|name| (name.as_bytes(), update.clone()));
            keyspace.update_members(KEY, Hash, items, &Unmetered, |_, it| Ok(it)).unwrap();
            if deletes {
                keyspace.remove(KEY).unwrap();
            }
            keyspace.check().unwrap();
            memory.commit();
            lengths.push(memory.length());
        }
        assert!(lengths[49] < 4 * lengths[0], "{lengths:?}");
    }
}

#[test]
fn a_new_owner_finds_the_free_bytes_among_the_nodes() {
    let mut collection = loaded(SortedSet);
    let before = collection.lane.memory.length();
    (0..MEMBERS / 2).for_each(|_| {
        collection.remove();
        *collection.lane.memory.free_map() = FreeMap::default();
    });
    collection.lane.tick();
    collection.lane.request(|keyspace| keyspace.check());
    assert!(collection.lane.memory.length() < before / 100 * 55);
}

#[test]
fn reading_many_members_takes_hardly_more_rounds_of_decoding_than_reading_one() {
    let collection = loaded(SortedSet);
    let names: Vec<_> = collection.members[..200].iter().map(|&it| collection.name(it)).collect();
    let one = collection.rounds_of_decoding(|view| view.get(&names[0]).map(drop));
    let many = collection
        .rounds_of_decoding(|view| view.get_many(names.iter().map(Vec::as_slice), |_| Ok(())));
    let range = collection
        .rounds_of_decoding(|view| view.for_each_in(0..200, Direction::Descending, |_| Ok(())));
    assert!(one <= 8 && many <= one + 1 && range <= one + 5, "{one}, {many}, {range}");
}

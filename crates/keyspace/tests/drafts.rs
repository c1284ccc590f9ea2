//! What keeps a value that is read or built over many transactions well-formed.

use std::collections::BTreeSet;

use stripewell_keyspace::{
    AuditState, DraftKey, Keyspace, MaintenanceBacklog, MaintenanceState, Member, PlainMemory,
    Superblock, Unmetered, Value, ValueKind, name_order,
};

const SEED: u64 = 7;

fn keyspace(memory: &mut PlainMemory, now_ms: u64) -> Keyspace<'_> {
    Keyspace::new(memory, Superblock::new(0..=99, SEED), now_ms)
}

/// Reshapes, backups and the live move all read a key in this way.
#[test]
fn pieces_have_each_member_once_although_their_collection_is_packed_between_two() {
    let memory = &mut PlainMemory::default();
    let members = (0..5000).map(|number| (format!("m{number}").into_bytes(), f64::from(number)));
    let mut keys = keyspace(memory, 1000);
    keys.write_piece("board", &Value::SortedSet(members.collect()), None, &Unmetered).unwrap();
    keys.trim("board", 0..4700, &Unmetered).unwrap();
    let first = keys.read_piece("board", 0, &Unmetered).unwrap().unwrap();
    let (mut keys, mut state) = (keyspace(memory, 5000), MaintenanceState::default());
    while keys.maintain(&mut state).unwrap() == MaintenanceBacklog::Urgent {}
    assert!(keys.size_if_large("board").unwrap().is_none(), "maintenance has packed the set");

    let rest = keys.read_piece("board", first.next_cursor.unwrap(), &Unmetered).unwrap().unwrap();
    let names = Vec::from_iter(first.value.member_names().chain(rest.value.member_names()));
    assert_eq!((names.len(), BTreeSet::from_iter(&names).len()), (300, 300));
    assert_eq!(rest.next_cursor, None);
}

/// Two members of a sorted set, in the order of both its trees.
fn ordered_members() -> [Member<'static>; 2] {
    let mut names = [b"one", b"two"];
    names.sort_by_key(|name| name_order(*name, SEED));
    [0, 1].map(|rank| Member { name: names[rank], score: rank as f64, ..Member::default() })
}

/// Appends the members with these ranks to a draft, each in a call of its own.
fn append(by_name: &[usize], by_weight: &[usize]) {
    let (memory, draft) = (&mut PlainMemory::default(), &DraftKey::new([1, 2, 3]));
    let (mut keys, members) = (keyspace(memory, 1000), ordered_members());
    keys.begin_draft(draft, ValueKind::SortedSet).unwrap();
    for &rank in by_name {
        keys.append_by_name(draft, [members[rank]].into_iter()).unwrap();
    }
    for &rank in by_weight {
        keys.append_by_weight(draft, [(members[rank], false)].into_iter()).unwrap();
    }
    keys.link_draft(draft, "board", None).unwrap();
}

#[test]
fn a_draft_takes_no_member_twice_or_out_of_order() {
    append(&[0, 1], &[0, 1]);
    let malformed: [(&[usize], &[usize]); 5] = [
        (&[1, 0], &[0, 1]),
        (&[0, 0], &[0, 1]),
        (&[0, 1], &[1, 0]),
        (&[0, 1], &[1, 1]),
        (&[0, 1], &[0]),
    ];
    for (by_name, by_weight) in malformed {
        let outcome = std::panic::catch_unwind(|| append(by_name, by_weight));
        assert!(outcome.is_err(), "{by_name:?} and {by_weight:?} were taken");
    }
}

#[test]
fn an_audit_ends_and_finds_nothing_while_sound_collections_change_under_it() {
    let (memory, random) = (&mut PlainMemory::default(), &mut fastrand::Rng::with_seed(1));
    let (mut state, mut maintenance) = (AuditState::default(), MaintenanceState::default());
    let mut passes = 0;
    for step in 0..1500 {
        let mut keys = keyspace(memory, 1000 + step);
        // The three keys have names that are stored whole, abbreviated, and with their hashes.
        let padding = [0, 40, 300][random.usize(..3)];
        let (key, first) = (padding.to_string(), random.u32(..3000));
        let name = |number: u32| format!("{number:padding$}").into_bytes();
        let members = (first..first + 60).map(|it| (name(it), f64::from(random.u8(..))));
        keys.write_piece(&key, &Value::SortedSet(members.collect()), None, &Unmetered).unwrap();
        if let Some(size) = keys.size_if_large(&key).unwrap().filter(|_| step % 16 == 0) {
            keys.trim(&key, 0..size.members / 4, &Unmetered).unwrap();
        }
        keys.maintain(&mut maintenance).unwrap();
        if keys.audit(&mut state).unwrap() == MaintenanceBacklog::Clear {
            passes += 1;
            state.repeat();
        }
        assert_eq!(state.damaged_keys().count(), 0);
        memory.commit();
    }
    assert!(passes > 10);
}

//! What small collections take, over the bytes that clients wrote.

use std::time::{Duration, Instant};

use stripewell_keyspace::{
    HashField, Keyspace, Member, MemberUpdate, TxnMemory, Unmetered, Value, ValueKind,
};

use crate::workload::{MIX, TestLane};

/// At 6+2, this leaves 4% of 1.7x for holes, checksums and buffers.
const MOST_RATIO: f64 = 1.7 / 1.04 * 6.0 / 8.0;

fn hash(fields: impl Iterator<Item = (String, String)>, expires_at_ms: Option<u64>) -> Value {
    let field = |(name, value): (String, String)| HashField {
        name: name.into(),
        value: value.into(),
        expires_at_ms,
    };
    Value::Hash(fields.map(field).collect())
}

/// A lane with many copies of `value`, and the bytes that were written to it.
fn lane_of(value: &Value) -> (TestLane, u64) {
    let mut lane = TestLane::loaded(0, MIX, None);
    let (keys, mut written_bytes) = (300_000 / value.raw_bytes(), 0);
    for key in (0..keys).map(|number| format!("inv:{number:08}")) {
        lane.request(|keys| Ok(keys.write_piece(&key, value, None, &Unmetered))).unwrap();
        written_bytes += (key.len() + value.raw_bytes()) as u64;
    }
    (0..30).for_each(|_| lane.tick());
    (lane, written_bytes)
}

#[test]
fn inventories_of_100_bytes_to_4_kb_stay_under_the_promise() {
    let ids = [("", 1000), ("", 10_000), ("", 100_000), ("", 10_000_000), ("item:", 10_000)];
    for ((prefix, first_id), most_count) in
        ids.into_iter().flat_map(|it| [9, 99, 999].map(|n| (it, n)))
    {
        for bytes in [100, 400, 4000] {
            let field = |n: u32| {
                (format!("{prefix}{}", first_id + n), (1 + n * 37 % most_count).to_string())
            };
            let mut total = 0;
            let fields = (0..).map(field).take_while(|(name, count)| {
                total += name.len() + count.len();
                total - name.len() - count.len() < bytes
            });
            let (lane, written_bytes) = lane_of(&hash(fields, None));
            let ratio = lane.memory.bytes().len() as f64 / written_bytes as f64;
            println!("{bytes} B of {prefix}{first_id} and up to {most_count}: {ratio:.3}");
            assert!(
                ratio < MOST_RATIO,
                "{bytes} B of {prefix}{first_id}, {most_count}: {ratio:.3}"
            );
        }
    }
}

#[test]
fn a_packed_collection_counts_as_what_clients_wrote() {
    let names = || (10_000..10_060).map(|id: u32| id.to_string());
    let fields = || names().zip((0..).map(|count: u32| (count * count).to_string()));
    let values = [
        hash(fields(), None),
        hash(fields(), Some(1 << 45)),
        Value::Set(names().map(Vec::from).collect()),
        Value::SortedSet(names().map(|name| (name.into(), 5.0)).collect()),
    ];
    for value in &values {
        let (mut lane, written_bytes) = lane_of(value);
        assert_eq!(lane.usage().raw_bytes, written_bytes);
    }

    for (score, bytes) in [(-0.0, 1), (7.0, 1), (-4500.0, 5), (1.8e12, 8), (1.0 / 3.0, 8)] {
        let mut lane = lane_of(&Value::SortedSet(vec![(b"ada".into(), score)])).0;
        assert_eq!(lane.usage().raw_bytes, lane.usage().keys * (12 + 3 + bytes), "{score}");
    }

    let (mut lane, others_bytes) = lane_of(&values[0]);
    for count in ["1", "9", "10", "99", "100", "265", "266", "007", "a longer text", ""] {
        lane.request(|keys| {
            let update = |_: Option<_>| Ok(MemberUpdate::field(count.as_bytes(), None));
            keys.update_field(b"k", b"gold", &Unmetered, |old| update(old.map(drop))).unwrap();
            let hash = keys.collection(b"k", ValueKind::Hash, &Unmetered).unwrap();
            assert_eq!(hash.get(b"gold").unwrap().unwrap().value, count.as_bytes());
            keys.check()
        });
        assert_eq!(lane.usage().raw_bytes - others_bytes, ("kgold".len() + count.len()) as u64);
    }
}

fn ids(count: u32) -> impl Iterator<Item = String> + Clone {
    (1_000_000..1_000_000 + count).map(|id| id.to_string())
}

fn inventory(items: u32) -> Value {
    hash(ids(items).zip((0..).map(|rank: u32| (10 + rank % 90).to_string())), None)
}

fn set(members: u32) -> Value {
    Value::Set(ids(members).map(Vec::from).collect())
}

fn sorted_set(members: u32) -> Value {
    Value::SortedSet(ids(members).map(Vec::from).zip((100..).map(f64::from)).collect())
}

/// The same hash, with its fields from the rank `first` on expiring.
fn expiring_from(mut value: Value, first: usize, at_ms: u64) -> Value {
    let Value::Hash(fields) = &mut value else { panic!("only fields expire") };
    fields[first..].iter_mut().for_each(|field| field.expires_at_ms = Some(at_ms));
    value
}

#[track_caller]
fn assert_keeps_the_promise(lane: &mut TestLane, what: &str) {
    lane.request(|keys| keys.check());
    let ratio = lane.ratio();
    assert!(ratio < MOST_RATIO, "{what} takes {ratio:.2}");
}

#[test]
fn sets_and_sorted_sets_of_up_to_4_kb_of_short_ids_stay_under_the_promise() {
    for members in [20, 200, 580] {
        assert_keeps_the_promise(&mut lane_of(&set(members)).0, &format!("a set of {members}"));
    }
    for members in [20, 200, 400] {
        let what = format!("a sorted set of {members}");
        assert_keeps_the_promise(&mut lane_of(&sorted_set(members)).0, &what);
    }
}

/// A packed member has a byte for its length (`journal/1725`).
#[test]
#[should_panic(expected = "a set of 30 tiny ids takes")]
fn known_bug_a_small_set_of_tiny_ids_passes_the_promise() {
    let names = (1000..1030).map(|id: u32| id.to_string().into());
    assert_keeps_the_promise(&mut lane_of(&Value::Set(names.collect())).0, "a set of 30 tiny ids");
}

#[test]
fn an_inventory_in_which_one_item_expires_stays_under_the_promise() {
    for items in [20, 100, 450] {
        let value = expiring_from(inventory(items), items as usize - 1, 1 << 41);
        assert_keeps_the_promise(&mut lane_of(&value).0, &format!("an inventory of {items}"));
    }
}

/// Removes all but the first 100 members of the first `keys` collections, a few at a time.
fn shrink(lane: &mut TestLane, kind: ValueKind, keys: u64, members: u32) {
    let names = Vec::from_iter(ids(members).skip(100));
    for key in (0..keys).map(|number| format!("inv:{number:08}")) {
        for names in names.chunks(50) {
            let items = names.iter().map(|name| (name.as_bytes(), MemberUpdate::Remove));
            let remove = |keys: &mut Keyspace<'_>| {
                Ok(keys.update_members(&key, kind, items, &Unmetered, |_, it| Ok(it)))
            };
            assert_eq!(lane.request(remove), Ok(true));
        }
    }
}

#[test]
fn a_collection_that_was_once_large_stays_under_the_promise_when_it_has_shrunk() {
    for (kind, value) in [
        (ValueKind::Hash, inventory as fn(u32) -> Value),
        (ValueKind::Set, set),
        (ValueKind::SortedSet, sorted_set),
    ] {
        let mut lane = lane_of(&value(1100)).0;
        let keys = lane.usage().keys;
        shrink(&mut lane, kind, keys, 1100);
        assert_eq!(lane.usage().raw_bytes, keys * (12 + value(100).raw_bytes() as u64));
        // A lane this small has an index that is much too large for it.
        let ratio = lane.usage().record_bytes as f64 / lane.usage().raw_bytes as f64;
        assert!(ratio < 1.17, "{kind:?}: {ratio:.2}");
        lane.request(|keys| keys.check());
    }
}

#[test]
fn an_inventory_that_has_shrunk_by_expiry_stays_under_the_promise() {
    let mut lane = lane_of(&expiring_from(inventory(1100), 400, 1_800_000_010_000)).0;
    (0..150).for_each(|_| lane.tick());
    assert_eq!(lane.usage().raw_bytes, lane.usage().keys * (12 + 400 * 9));
    assert_keeps_the_promise(&mut lane, "what is left");
}

#[test]
fn a_collection_shrinks_in_a_lane_that_has_no_room_to_pack_it() {
    let mut lane = lane_of(&inventory(1100)).0;
    lane.memory.limit = Some(lane.memory.length());
    shrink(&mut lane, ValueKind::Hash, 1, 1100);
    let read = |keys: &mut Keyspace<'_>| Ok(keys.read_value("inv:00000000", &Unmetered));
    assert_eq!(lane.request(read).unwrap().unwrap().0.member_count(), 100);
    lane.request(|keys| keys.check());
}

/// With a scan for each name, `SINTER` or `SMISMEMBER` would run out of time because a set is small.
#[test]
#[expect(clippy::disallowed_methods, reason = "only a clock tells a scan from a search")]
fn many_names_are_found_in_a_packed_set_about_as_quickly_as_in_a_tree() {
    let names = Vec::from_iter(ids(3000));
    let mut sets = [1000, 1100].map(|members| (members, lane_of(&set(members)).0, Duration::MAX));
    for _ in 0..30 {
        for (members, lane, least_time) in &mut sets {
            lane.request(|keys| {
                let view = keys.collection("inv:00000000", ValueKind::Set, &Unmetered).unwrap();
                let (began, mut found) = (Instant::now(), Vec::new());
                let visit = |member: Option<Member>| {
                    found.extend(member.map(|it| it.name.to_vec()));
                    Ok(())
                };
                view.get_many(names.iter().map(String::as_bytes), visit).unwrap();
                *least_time = began.elapsed().min(*least_time);
                assert_eq!(Value::Set(found), set(*members));
                Ok(())
            });
        }
    }
    let [packed, tree] = sets.map(|it| it.2);
    assert!(packed < 3 * tree, "{packed:?} when packed, and {tree:?} in a tree");
}

#[test]
fn inventories_that_are_trees_stay_under_the_promise() {
    for items in [1100, 3000, 20_000] {
        assert_keeps_the_promise(&mut lane_of(&inventory(items)).0, &format!("{items} items"));
    }
}

#[test]
fn a_set_of_thousands_of_short_ids_stays_under_the_promise() {
    assert_keeps_the_promise(&mut lane_of(&set(3000)).0, "a set of 3,000 ids");
}

/// What a set and a sorted set take, if members with such names are added one by one, and a third then removed.
fn ratios_with_names(name: impl Fn(&mut fastrand::Rng) -> Vec<u8>) -> [f64; 2] {
    [ValueKind::Set, ValueKind::SortedSet].map(|kind| {
        let (mut lane, mut random) = (TestLane::loaded(0, MIX, None), fastrand::Rng::with_seed(3));
        let names = Vec::from_iter((0..15_000).map(|_| name(&mut random)));
        let additions =
            names.iter().map(|name| (name, MemberUpdate::score(random.u32(..1_000_000).into())));
        for (name, update) in
            additions.chain(names.iter().step_by(3).map(|it| (it, MemberUpdate::Remove)))
        {
            lane.request(|keys| {
                let item = std::iter::once((&name[..], update.clone()));
                Ok(keys.update_members(b"players", kind, item, &Unmetered, |_, it| Ok(it)).unwrap())
            });
        }
        (0..30).for_each(|_| lane.tick());
        lane.request(|keys| keys.check());
        lane.ratio()
    })
}

type NameMaker = fn(&mut fastrand::Rng) -> Vec<u8>;

/// Names of 16 bytes or fewer that have hardly a bit in common.
const SHORT_RANDOM_NAMES: [NameMaker; 3] = [
    |random| format!("{:016x}", random.u64(..)).into(),
    |random| (0..12).map(|_| random.alphanumeric() as u8).collect(),
    |random| random.u128(..).to_le_bytes().into(),
];

#[test]
fn large_sets_and_sorted_sets_of_numbered_or_long_ids_stay_under_the_promise() {
    let names: [NameMaker; 5] = [
        |random| random.u32(..10_000_000).to_string().into(),
        |random| format!("player:{}", random.u32(..1_000_000_000)).into(),
        |random| format!("7656119{:010}", random.u64(..10_000_000_000)).into(),
        |random| format!("{:032x}", random.u128(..)).into(),
        |random| (0..60).map(|_| random.alphanumeric() as u8).collect(),
    ];
    let ratios = names.map(ratios_with_names);
    println!("{ratios:.2?}");
    assert!(ratios.as_flattened().iter().all(|&ratio| ratio < MOST_RATIO), "{ratios:.2?}");
}

#[test]
fn large_sets_of_short_random_text_stay_under_the_promise() {
    for name in &SHORT_RANDOM_NAMES[..2] {
        let [set, _] = ratios_with_names(name);
        assert!(set < MOST_RATIO, "{set:.2}");
    }
}

/// Such a name, with a score and a hash by which to find it, is more than the promise allows.
#[test]
#[should_panic(expected = "short random names take")]
fn known_bug_a_sorted_set_of_short_random_names_passes_the_promise() {
    let ratios = SHORT_RANDOM_NAMES.map(ratios_with_names);
    let is_kept = ratios.as_flattened().iter().all(|&ratio| ratio < MOST_RATIO);
    assert!(is_kept, "short random names take {ratios:.2?}");
}

#[test]
fn a_sorted_set_of_thousands_of_short_ids_stays_under_the_promise() {
    assert_keeps_the_promise(&mut lane_of(&sorted_set(2000)).0, "a sorted set of 2,000 ids");
}

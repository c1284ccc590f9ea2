//! Pins how collections are stored, packed and large. See `golden.rs` before changing it.

use stripewell_keyspace::{
    HashField, Keyspace, PlainMemory, Superblock, TxnMemory, Unmetered, Value,
};

const GOLDEN_LANE: &[u8] = include_bytes!("golden/collections-3.lane");
/// Release 0.1.0 stored the same writes so, with no leaves of rows.
const RELEASED_LANE: &[u8] = include_bytes!("golden/collections-2.lane");

/// Every kind of collection, with short names and with long ones, in the order of their names.
fn contents() -> Vec<(String, Value)> {
    let of_size = |count: u8| {
        // These lengths give every form of entry in both trees.
        let length = |number: u8| match number {
            ..12 => [1, 30, 70, 300][number as usize % 4],
            12..120 => 1,
            // These make a collection large.
            120.. => 900,
        };
        let names = (0..count).map(move |number| vec![number; length(number)]);
        let value = || vec![b'v'; usize::from(count / 16)];
        let field =
            |name: Vec<u8>, expires_at_ms| HashField { name, value: value(), expires_at_ms };
        let expiry = |name: &[u8]| (name[0] < 9).then(|| 1_800_000_000_000 + u64::from(name[0]));
        let score = |name: Vec<u8>| (name.clone(), f64::from(name[0]) / 3.0 - 0.5);
        [
            ("hash", Value::Hash(names.clone().map(|name| field(name, None)).collect())),
            (
                "timed",
                Value::Hash(names.clone().map(|it| field(it.clone(), expiry(&it))).collect()),
            ),
            ("set", Value::Set(names.clone().collect())),
            ("sorted", Value::SortedSet(names.map(score).collect())),
        ]
        .map(|(kind, value)| (format!("{kind}{count}"), value))
    };
    [of_size(3), of_size(129)].concat()
}

#[test]
fn the_same_writes_give_the_golden_bytes() {
    let mut memory = PlainMemory::default();
    let mut keys = Keyspace::new(&mut memory, Superblock::new(0..=0, 1), 0);
    for (key, value) in contents() {
        keys.write_piece(&key, &value, None, &Unmetered).unwrap();
    }
    memory.set_suspect(true);
    if memory.bytes() != GOLDEN_LANE {
        let path = concat!(env!("CARGO_TARGET_TMPDIR"), "/collections.lane");
        std::fs::write(path, memory.bytes()).unwrap();
        panic!("the lane differs from the golden one; it is in {path}");
    }
}

#[test]
fn the_golden_lanes_are_read_as_their_members() {
    [GOLDEN_LANE, RELEASED_LANE].into_iter().for_each(assert_is_read_as_its_members);
}

fn assert_is_read_as_its_members(lane: &[u8]) {
    let mut memory = PlainMemory::default();
    memory.resize(lane.len() as u32).unwrap();
    memory.write(0, lane).unwrap();
    let mut keys = Keyspace::new(&mut memory, Superblock::read(lane).unwrap(), 0);
    keys.check().unwrap();
    for (key, expected) in contents() {
        let (mut value, _) = keys.read_value(&key, &Unmetered).unwrap().unwrap();
        match &mut value {
            Value::Hash(fields) => fields.sort_by_key(|field| field.name[0]),
            Value::Set(members) => members.sort(),
            Value::SortedSet(members) => members.sort_by_key(|(name, _)| name[0]),
            _ => {}
        }
        assert_eq!(value, expected, "{key}");
    }
}

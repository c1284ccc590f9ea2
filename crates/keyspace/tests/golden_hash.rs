//! Pins the encoding of hashes, which is part of the lane format. See `golden.rs` before changing it.

use stripewell_keyspace::{
    KeyEntry, Keyspace, Member, MemberUpdate, PlainMemory, Superblock, Unmetered, ValueKind,
};

fn set_fields(keys: &mut Keyspace, key: &[u8], fields: &[(&[u8], &[u8])]) {
    let items = fields.iter().map(|&(name, value)| (name, MemberUpdate::field(value, None)));
    keys.update_members(key, ValueKind::Hash, items, &Unmetered, |_, update| Ok(update)).unwrap();
}

/// Fields in the order of their first writing, with lengths of no, one and two bytes, a number and a digit.
const FIELDS: [(&[u8], &[u8]); 6] = [
    (b"name", b"Ada"),
    (b"", &[1; 127]),
    (&[2; 128], b""),
    (b"long", &[3; 4096]),
    (b"gold", b"265"),
    (b"10042", b"7"),
];

fn golden_bytes() -> Vec<u8> {
    let parts: [&[u8]; 9] = [
        b"\x3bnameAda",
        b"\x0d\x7f",
        &[1; 127],
        b"\xb6\x80\x01",
        &[2; 128],
        b"\x45\x80\x20long",
        &[3; 4096],
        b"\x44gold\xff",
        b"\xf310042",
    ];
    parts.concat()
}

#[test]
fn the_typed_operations_write_the_golden_bytes() {
    let mut memory = PlainMemory::default();
    let mut keys = Keyspace::new(&mut memory, Superblock::new(0..=0, 1), 0);
    let first: [(&[u8], &[u8]); 4] = [(b"name", b"?"), (b"gone", b"x"), FIELDS[1], FIELDS[2]];
    set_fields(&mut keys, b"h", &first);
    let gone = (&b"gone"[..], MemberUpdate::Remove);
    let sets = [FIELDS[3], FIELDS[0], FIELDS[4], FIELDS[5]]
        .map(|(name, value)| (name, MemberUpdate::field(value, None)));
    for (name, update) in sets.into_iter().chain([gone]) {
        assert_eq!(keys.update_field(b"h", name, &Unmetered, |_| Ok(update)), Ok(true));
    }
    let entry = keys.get(b"h").unwrap().unwrap();
    assert!(entry.kind == ValueKind::Hash && entry.value == golden_bytes());
}

#[test]
fn the_golden_bytes_are_read_as_their_fields() {
    let mut memory = PlainMemory::default();
    let mut keys = Keyspace::new(&mut memory, Superblock::new(0..=0, 1), 0);
    let entry = KeyEntry { kind: ValueKind::Hash, expires_at_ms: None, value: &golden_bytes() };
    keys.put(b"h", entry).unwrap();
    let hash = keys.collection(b"h", ValueKind::Hash, &Unmetered).unwrap();
    let mut expected = FIELDS.into_iter();
    let compare = |field: Member| {
        assert_eq!(Some((field.name, field.value)), expected.next());
        assert_eq!(hash.get(field.name), Ok(Some(field)));
        Ok(())
    };
    hash.for_each(compare).unwrap();
    assert_eq!(expected.next(), None);
}

/// Only a large hash can hold a value this long. A zero before one that is not text says that it has no expiry.
#[test]
fn a_length_of_three_bytes_is_written_as_it_always_was() {
    let mut memory = PlainMemory::default();
    let mut keys = Keyspace::new(&mut memory, Superblock::new(0..=0, 1), 0);
    set_fields(&mut keys, b"h", &[(b"long", &[200; 16_383])]);
    let golden = [&b"\x45\x80\x80\x01long\x00"[..], &[200; 16_383]].concat();
    assert!(memory.bytes().windows(golden.len()).any(|bytes| bytes == golden));
}

/// Setting one field splices the record, whereas setting several rewrites it whole.
#[test]
fn a_splice_leaves_the_same_lane_as_a_rewrite() {
    let (mut spliced, mut rewritten) = (PlainMemory::default(), PlainMemory::default());
    for step in 0..600_usize {
        let mixed = step.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let (key, field) = ([(mixed % 3) as u8], [(mixed / 3 % 20) as u8]);
        let value = vec![step as u8; [0, 5, 5, 130, 600, 1500][mixed / 60 % 6]];
        let superblock = Superblock::new(0..=0, 1);
        let mut keys = Keyspace::new(&mut spliced, superblock, 0);
        keys.update_field(&key, &field, &Unmetered, |_| Ok(MemberUpdate::field(&value, None)))
            .unwrap();
        keys.check().unwrap();
        set_fields(&mut Keyspace::new(&mut rewritten, superblock, 0), &key, &[(&field, &value)]);
        assert!(spliced.bytes() == rewritten.bytes(), "the lanes differ after step {step}");
        let [of_splice, of_rewrite] = [&spliced, &rewritten].map(|memory| {
            let mut accesses = memory.accesses().to_vec();
            accesses.dedup();
            accesses
        });
        assert_eq!(of_splice, of_rewrite);
        spliced.commit();
        rewritten.commit();
    }
}

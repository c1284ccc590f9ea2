//! Pins the lane format. Lanes outlive releases, so if one of these fails, raise `LANE_FORMAT`, keep
//! the old file as a test that the old format is still read, and add a new one.

use stripewell_keyspace::{
    FormatError, KeyEntry, Keyspace, PlainMemory, Superblock, TxnAbort, TxnMemory, ValueKind,
};

const GOLDEN_LANE: &[u8] = include_bytes!("golden/format-2.lane");

type KeyAndEntry = (Vec<u8>, ValueKind, Option<u64>, Vec<u8>);

fn superblock() -> Superblock {
    Superblock::new(100..=199, 0x0123_4567_89ab_cdef)
}

/// Keys with every form of lengths and both kinds, and enough more for the index to split.
fn contents() -> Vec<KeyAndEntry> {
    let mut contents = vec![
        (b"short".to_vec(), ValueKind::String, None, b"value".to_vec()),
        (b"expiring".to_vec(), ValueKind::String, Some(1_800_000_000_000), vec![1; 511]),
        (b"medium".to_vec(), ValueKind::Hash, None, vec![2; 513]),
        (vec![b'k'; 256], ValueKind::String, Some(1 << 47), Vec::new()),
        (b"far".to_vec(), ValueKind::String, Some(1 << 48), b"future".to_vec()),
    ];
    contents.extend((0..40).map(|n| (format!("key{n}").into(), ValueKind::String, None, vec![n])));
    contents
}

fn memory_with(bytes: &[u8]) -> PlainMemory {
    let mut memory = PlainMemory::default();
    memory.resize(bytes.len() as u32).unwrap();
    memory.write(0, bytes).unwrap();
    memory
}

#[test]
fn the_same_writes_give_the_golden_bytes() {
    let mut memory = PlainMemory::default();
    for (key, kind, expires_at_ms, value) in &contents() {
        let entry = KeyEntry { kind: *kind, expires_at_ms: *expires_at_ms, value };
        Keyspace::new(&mut memory, superblock(), 0).put(key, entry).unwrap();
    }
    // The one difference is the mark that no earlier release has written the lane.
    let changed = memory.bytes().iter().zip(GOLDEN_LANE).filter(|(new, old)| new != old);
    assert_eq!(Vec::from_iter(changed), [(&0xff, &0); 4]);
    memory.set_suspect(true);
    let bytes = memory.read(0, memory.length()).unwrap();
    if bytes != GOLDEN_LANE {
        let path = concat!(env!("CARGO_TARGET_TMPDIR"), "/written.lane");
        std::fs::write(path, bytes).unwrap();
        panic!("the lane differs from the golden one; it is in {path}");
    }
}

#[test]
fn the_golden_lane_is_read_with_nothing_but_its_own_superblock() {
    let found = Superblock::read(GOLDEN_LANE).unwrap();
    assert_eq!(found.slots(), 100..=199);
    let mut memory = memory_with(GOLDEN_LANE);
    for (key, _, _, value) in contents().iter().filter(|it| it.1 == ValueKind::String) {
        assert_eq!(Keyspace::new(&mut memory, found, 0).get(key).unwrap().unwrap().value, value);
    }
    // Its hash is mere filler, which would be repaired as one field many times over.
    memory.set_suspect(false);
    let mut keys = Keyspace::new(&mut memory, found, 0);
    for (key, kind, expires_at_ms, value) in &contents() {
        assert_eq!(
            keys.get(key),
            Ok(Some(KeyEntry { kind: *kind, expires_at_ms: *expires_at_ms, value }))
        );
    }
    keys.check().unwrap();
}

/// Every form of run, near and far distances, long lengths, and a match that overlaps itself.
const COMPRESSED_VALUE: &str = concat!(
    r#"{"player":"3f2b8c1e-9d4a-4e7b-a1c6-5b0d2f8e7a93","device":"00ff17c4e9a2b35d","#,
    r#""serial":"9F3A27C1B8D4","joined":"2026-03-14T09:26:53Z","gold":7,"gems":12345,"#,
    r#""token":"kQ7_x2Lm-9ZpR4tYv8WcB1nH","secret":"Jd8+Ys3/Nf6Tg0Vb5Xe2Mh7K","#,
    r#""motto":"nothing, in the dictionary, is like this!","#,
    r#""map":"..............................................................."}"#,
);

/// Only reading is pinned: a better encoder may write other bytes.
#[test]
fn values_that_either_codec_once_wrote_are_read() {
    let lane = include_bytes!("golden/format-2-compressed.lane");
    let mut memory = memory_with(lane);
    let mut keys = Keyspace::new(&mut memory, superblock(), 0);
    for key in ["fast", "tight"] {
        assert_eq!(keys.get(key).unwrap().unwrap().value, COMPRESSED_VALUE.as_bytes());
    }
    assert!(keys.usage().unwrap().saved_bytes > 200);
    keys.check().unwrap();
}

#[test]
fn a_lane_of_another_format_is_refused() {
    assert_eq!(Superblock::read(&GOLDEN_LANE[1..]), Err(FormatError::NotALane));
    // No release wrote format 1.
    for format in [1, 5] {
        let mut other = GOLDEN_LANE.to_vec();
        other[8] = format;
        assert_eq!(Superblock::read(&other), Err(FormatError::UnknownFormat(format.into())));
        let mut memory = memory_with(&other);
        assert_eq!(
            Keyspace::new(&mut memory, superblock(), 0).get(b"short"),
            Err(TxnAbort::WrongSuperblock)
        );
    }
}

#[test]
fn a_lane_of_other_slots_or_another_seed_is_refused_and_not_taken_for_empty() {
    let mut memory = memory_with(GOLDEN_LANE);
    for other in [Superblock::new(0..=99, superblock().hash_seed()), Superblock::new(100..=199, 1)]
    {
        assert_eq!(
            Keyspace::new(&mut memory, other, 0).get(b"short"),
            Err(TxnAbort::WrongSuperblock)
        );
    }
}

//! Pins the encoding of hashes, which is part of the lane format. See `golden.rs` before changing it.

use stripewell_keyspace::{
    HashError, KeyEntry, Keyspace, PlainMemory, Superblock, ValueKind, WorkMeter,
};

struct Unmetered;

impl WorkMeter for Unmetered {
    type Error = HashError;

    fn charge(&self, _: usize) -> Result<(), HashError> {
        Ok(())
    }
}

/// Fields in the order of their first writing, with lengths of one, two and three bytes.
const FIELDS: [(&[u8], &[u8]); 4] =
    [(b"name", b"Ada"), (b"", &[1; 127]), (&[2; 128], b""), (b"long", &[3; 16_384])];

fn golden_bytes() -> Vec<u8> {
    let parts: [&[u8]; 8] = [
        b"\x04name\x03Ada",
        b"\x00\x7f",
        &[1; 127],
        b"\x80\x01",
        &[2; 128],
        b"\x00",
        b"\x04long\x80\x80\x01",
        &[3; 16_384],
    ];
    parts.concat()
}

#[test]
fn the_typed_operations_write_the_golden_bytes() {
    let mut memory = PlainMemory::default();
    let mut keys = Keyspace::new(&mut memory, Superblock::new(0..=0, 1), 0);
    let first: [(&[u8], &[u8]); 4] = [(b"name", b"?"), (b"gone", b"x"), FIELDS[1], FIELDS[2]];
    assert_eq!(keys.set_fields(b"h", first.into_iter(), &Unmetered), Ok(4));
    for (field, value) in [FIELDS[3], FIELDS[0]] {
        assert_eq!(keys.update_field(b"h", field, &Unmetered, |_| Ok(Some(value))), Ok(true));
    }
    assert_eq!(keys.remove_fields(b"h", [&b"gone"[..]; 2].into_iter(), &Unmetered), Ok(1));
    let entry = keys.get(b"h").unwrap().unwrap();
    assert!(entry.kind == ValueKind::Hash && entry.value == golden_bytes());
}

#[test]
fn the_golden_bytes_are_read_as_their_fields() {
    let mut memory = PlainMemory::default();
    let mut keys = Keyspace::new(&mut memory, Superblock::new(0..=0, 1), 0);
    let entry = KeyEntry { kind: ValueKind::Hash, expires_at_ms: None, value: &golden_bytes() };
    keys.put(b"h", entry).unwrap();
    let hash = keys.hash(b"h", &Unmetered).unwrap();
    assert!(hash.iter().eq(FIELDS));
    assert!(FIELDS.iter().all(|&(field, value)| hash.get(field) == Some(value)));
}

/// Setting one field splices the record, whereas setting several rewrites it whole.
#[test]
fn a_splice_leaves_the_same_lane_as_a_rewrite() {
    let (mut spliced, mut rewritten) = (PlainMemory::default(), PlainMemory::default());
    let mut refusals = 0;
    for step in 0..600_usize {
        let mixed = step.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let (key, field) = ([(mixed % 3) as u8], [(mixed / 3 % 20) as u8]);
        let value = vec![step as u8; [0, 5, 5, 130, 600, 300_000][mixed / 60 % 6]];
        let superblock = Superblock::new(0..=0, 1);
        let mut keys = Keyspace::new(&mut spliced, superblock, 0);
        let outcome = keys.update_field(&key, &field, &Unmetered, |_| Ok(Some(&value))).map(drop);
        keys.check().unwrap();
        let pairs = [(&field[..], &value[..])].into_iter();
        let mut keys = Keyspace::new(&mut rewritten, superblock, 0);
        assert_eq!(outcome, keys.set_fields(&key, pairs, &Unmetered).map(drop));
        refusals += usize::from(outcome == Err(HashError::TooLarge));
        assert!(spliced.bytes() == rewritten.bytes(), "the lanes differ after step {step}");
        assert_eq!(spliced.accesses(), rewritten.accesses());
        spliced.commit();
        rewritten.commit();
    }
    assert!(refusals > 0);
}

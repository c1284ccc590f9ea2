//! Payloads for `RESTORE`. They have valid checksums, or none would get past the first check.

use rdb::{HashField, StreamEntry, StreamValue, Value};

use crate::random::Random;

/// A payload of about `most_bytes` at most. A third have some bytes changed.
pub fn payload(random: &mut Random, most_bytes: usize) -> Vec<u8> {
    let mut body = if random.one_in(2) { plain(random, most_bytes) } else { compressed(random) };
    if random.one_in(3) {
        for _ in 0..random.size(4) {
            let offset = random.size(body.len()) - 1;
            body[offset] = random.pick(&[0, 1, 0x3f, 0x7f, 0x80, 0x81, 0xc3, 0xf0, 0xff]);
        }
    }
    let checksum = crc::Crc::<u64>::new(&crc::CRC_64_REDIS).checksum(&body);
    [&body[..], &checksum.to_le_bytes()].concat()
}

/// Many members that differ only at their ends.
fn plain(random: &mut Random, most_bytes: usize) -> Vec<u8> {
    let count = random.size(120_000.min(most_bytes / 16));
    let prefix = "a".repeat(random.size(most_bytes / count) - 1);
    let names = (0..count).map(|index| format!("{prefix}{index:x}").into_bytes());
    let expires_at_ms = random.pick(&[None, None, Some(1), Some(i64::MAX as u64)]);
    let score = random.pick(&[0.0, 1.5, f64::INFINITY]);
    let mut payload = rdb::dump(&match random.below(6) {
        4 => Value::List(names.collect()),
        5 => {
            let entry = |(id, name): (u128, _)| StreamEntry {
                id: id.into(),
                fields: vec![(name, Vec::new())],
            };
            let entries = (1..).zip(names).map(entry).collect();
            Value::Stream(StreamValue { entries, ..StreamValue::default() }.into())
        }
        0 => Value::String(prefix.repeat(count).into()),
        1 => Value::Set(names.collect()),
        2 => Value::SortedSet(names.map(|name| (name, score)).collect()),
        _ => Value::Hash(
            names.map(|name| HashField { name, value: Vec::new(), expires_at_ms }).collect(),
        ),
    });
    payload.truncate(payload.len() - size_of::<u64>());
    payload
}

/// Strings that LZF expands 88 times: one alone, a set of them, or a listpack of millions of items.
fn compressed(random: &mut Random) -> Vec<u8> {
    let repeats = random.size(20_000);
    let string = |start: &[u8], end: &[u8]| {
        // Each of these repeats the last two bytes 132 times.
        let matches = [0xe0, 0xff, 1].repeat(repeats);
        let data =
            [&[start.len() as u8 - 1], start, &matches, &[end.len() as u8 - 1], end].concat();
        let lengths = [data.len(), start.len() + 264 * repeats + end.len()];
        [&[0xc3], &lengths.map(length).concat()[..], &data].concat()
    };
    let value = match random.below(3) {
        0 => [vec![0], string(b"aa", b"a")].concat(),
        1 => {
            let count = random.size(200_000 / repeats);
            let members = (0..count).flat_map(|index| string(b"aa", &index.to_le_bytes()));
            [2].into_iter().chain(length(count)).chain(members).collect()
        }
        _ => {
            let size = (264 * repeats as u32 + 11).to_le_bytes();
            let header = [&size[..], &[0xff, 0xff, 1, 1, 1, 1]].concat();
            [vec![random.pick(&[16, 17, 20])], string(&header, &[0xff])].concat()
        }
    };
    [value, vec![11, 0]].concat()
}

fn length(length: usize) -> Vec<u8> {
    [&[0x80], &(length as u32).to_be_bytes()[..]].concat()
}

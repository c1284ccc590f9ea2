//! Files that real servers wrote, round trips, and damaged input.

mod any_input;

use std::collections::BTreeMap;

use keyspace::{
    ConsumerTimes, ConsumerValue, Delivery, GroupPosition, GroupValue, StreamEntry, StreamId,
    StreamState, StreamValue,
};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use stripewell_rdb::{
    Dialect, FileReader, FileWriter, HashField, PayloadReader, RdbError, Value, dump, dump_for,
};

/// What `samples/write.sh` had each server write.
const REDIS_6: &[u8] = include_bytes!("samples/redis-6.2.rdb");
const REDIS_7: &[u8] = include_bytes!("samples/redis-7.0.rdb");
const REDIS_8: &[u8] = include_bytes!("samples/redis-8.2.rdb");
const REDIS_8_6: &[u8] = include_bytes!("samples/redis-8.6.rdb");
const REDIS_8_8: &[u8] = include_bytes!("samples/redis-8.8.rdb");
const VALKEY_9: &[u8] = include_bytes!("samples/valkey-9.1.rdb");
const SAMPLES: [&[u8]; 6] = [REDIS_6, REDIS_7, REDIS_8, REDIS_8_6, REDIS_8_8, VALKEY_9];

/// Each key's value or the name of its type, with its database and expiry.
type Keys = BTreeMap<String, (Result<Value, &'static str>, u64, Option<u64>)>;

fn read_file(file: &[u8]) -> Result<Keys, RdbError> {
    let (mut reader, mut keys) = (FileReader::new(file)?, Keys::new());
    while let Some(key) = reader.next_key()? {
        let value = Value::from_pieces(|| reader.next_piece())?.map(sorted);
        let value = value.ok_or(key.unsupported_type.unwrap_or("empty"));
        keys.insert(key.name.escape_ascii().to_string(), (value, key.database, key.expires_at_ms));
    }
    Ok(keys)
}

fn sorted(mut value: Value) -> Value {
    match &mut value {
        Value::String(_) | Value::List(_) | Value::Stream(_) => {}
        Value::Hash(fields) => fields.sort_by(|one, other| one.name.cmp(&other.name)),
        Value::Set(members) => members.sort(),
        Value::SortedSet(members) => members.sort_by(|one, other| one.0.cmp(&other.0)),
    }
    value
}

fn text(item: impl ToString) -> Vec<u8> {
    item.to_string().into_bytes()
}

fn field(name: impl ToString, value: &str, expires_at_ms: Option<u64>) -> HashField {
    HashField { name: text(name), value: text(value), expires_at_ms }
}

/// What `samples/fill.lua` writes.
fn expected_keys(fields_expire: bool) -> Keys {
    let items = "0 12 127 -1 4095 -4096 32767 -8388608 2147483647 -9223372036854775808  007 text";
    let items = || items.split(' ');
    let scores = items().zip(1..).map(|(item, index)| (item, f64::from(index) * 1.5 - 3.0));
    let scores = scores.chain([("top", f64::INFINITY), ("bottom", f64::NEG_INFINITY)]);
    let widths = [63, 64, 125, 126, 251, 4095, 4096, 16377, 16378, 16379, 16384];
    let expiries = [4102444800001, 4102444900002];
    let expiry = |index: usize| expiries.get(index - 1).copied().filter(|_| fields_expire);
    let expiring = |count| Value::Hash((1..=count).map(|it| field(it, "v", expiry(it))).collect());
    let collections = [
        ("hash:small", Value::Hash(items().map(|it| field(it, it, None)).collect())),
        ("hash:wide", Value::Hash(widths.map(|it| field(it, &"x".repeat(it), None)).into())),
        ("hash:large", Value::Hash((1..=600).map(|it| field(it, "v", None)).collect())),
        ("expiring:small", expiring(3)),
        ("expiring:large", expiring(600)),
        ("set:small", Value::Set(items().map(text).collect())),
        ("list", Value::List(vec![text("a"), text(1), text("y".repeat(10_000))])),
        ("set:16", Value::Set(vec![text(-2), text(3)])),
        ("set:32", Value::Set(vec![text(-2), text(70_000)])),
        ("set:64", Value::Set(vec![text(-2), text(5_000_000_000_u64)])),
        ("set:large", Value::Set((1..=600).map(|it| text(format!("m{it}"))).collect())),
        ("zset:small", Value::SortedSet(scores.map(|(it, score)| (text(it), score)).collect())),
        ("zset:large", Value::SortedSet((1..=600).map(|it| (text(it), it as f64 / 4.0)).collect())),
    ];
    let string = |value: &str| Ok(Value::String(text(value)));
    let mut keys = Keys::new();
    keys.extend(collections.map(|(key, value)| (key.into(), (Ok(sorted(value)), 0, None))));
    keys.extend(items().zip(1..).map(|(it, at)| (format!("string:{at}"), (string(it), 0, None))));

    keys.insert("string:long".into(), (string(&"abc".repeat(7000)), 0, Some(4102444800123)));
    keys.insert("elsewhere".into(), (string("v"), 3, None));
    keys
}

/// The keys of a sample, but for its stream, which has times and ids that differ among the samples.
fn read_sample(file: &[u8]) -> Keys {
    let mut keys = read_file(file).unwrap();
    let Some((Ok(Value::Stream(stream)), 0, None)) = keys.remove("stream") else {
        panic!("no stream")
    };
    let id = StreamId { ms: 1, seq: 1 };
    assert_eq!(stream.entries[0], StreamEntry { id, fields: vec![(text("f"), text("v"))] });
    let group = &stream.groups[&text("group")];
    // Redis 6 runs no `XREADGROUP` in a script.
    let pending = group.consumers.values().flat_map(|consumer| consumer.pending.keys());
    assert!(pending.eq(Some(&id).filter(|_| group.position.last_id == id)));
    assert!(group.position.last_id == id || [REDIS_6, REDIS_7].contains(&file));
    keys
}

#[test]
fn files_of_real_servers_are_read() {
    assert_eq!(read_sample(REDIS_6), expected_keys(false));
    assert_eq!(read_sample(REDIS_7), expected_keys(false));
    assert_eq!(read_sample(VALKEY_9), expected_keys(true));
    let mut with_module = expected_keys(true);
    with_module.insert("vectors".into(), (Err("module's value"), 0, None));
    assert_eq!(read_sample(REDIS_8), with_module);
    assert_eq!(read_sample(REDIS_8_6), with_module);
    with_module.insert("array".into(), (Err("sparse array"), 0, None));
    assert_eq!(read_sample(REDIS_8_8), with_module);
}

#[test]
fn a_string_is_read_in_every_current_version() {
    for version in (12..=17).chain(80..=81) {
        let payload = any_input::sealed(b"\0\x05hello", version);
        let value = PayloadReader::new(&payload, 100).unwrap().into_value().unwrap();
        assert_eq!(value, Some(Value::String(text("hello"))), "version {version}");
    }
}

#[test]
fn a_type_that_cannot_be_skipped_is_refused_by_name() {
    let error = |header: &[u8], code| {
        read_file(&[header, &[code], b"\x01k\x01v\xff", &[0; 8]].concat()).unwrap_err().to_string()
    };
    assert!(error(b"REDIS0017", 33).contains("Roaring bitmap"));
    assert!(error(b"REDIS0015", 242).contains("template"));
    assert!(error(b"VALKEY081", 23).contains("path hash"));
    assert!(error(b"VALKEY081", 33).contains("unknown type 33"));
}

#[test]
fn values_that_are_not_asked_for_are_passed_over() {
    let mut reader = FileReader::new(VALKEY_9).unwrap();
    let keys = std::iter::from_fn(|| reader.next_key().unwrap()).count();
    assert_eq!((keys, reader.function_libraries()), (read_file(VALKEY_9).unwrap().len(), 1));
}

#[test]
fn commands_after_the_end_are_not_silently_lost() {
    assert!(read_file(&[REDIS_6, b"*2\r\n$3\r\nDEL\r\n$4\r\nlist\r\n"].concat()).is_err());
}

#[test]
fn a_large_collection_comes_in_small_pieces() {
    for (member_bytes, most_members) in [(1, 256), (32 << 10, 2)] {
        let payload = dump(&Value::Set(vec![vec![0; member_bytes]; 300]));
        let piece = PayloadReader::new(&payload, 1 << 20).unwrap().next_piece().unwrap();
        assert_eq!(piece.unwrap().member_count(), most_members);
    }
}

#[test]
fn a_string_cannot_expand_beyond_the_limit() {
    let repeats = [0xe0, 0xff, 0].repeat(10);
    // One literal byte and ten matches of 264 make 2,641 bytes, which is 0xa51.
    let read = |claimed: u8, limit| {
        let body = [&[0, 0xc3, 32, 0x4a, claimed, 0, b'x'][..], &repeats].concat();
        PayloadReader::new(&any_input::sealed(&body, 9), limit)?.into_value()
    };
    assert_eq!(read(0x51, 2641).unwrap(), Some(Value::String(vec![b'x'; 2641])));
    assert!(matches!(read(0x51, 2640), Err(RdbError::StringTooLong(2640))));
    assert!(matches!(read(0x50, 2640), Err(RdbError::Malformed(_))));
}

#[test]
fn a_string_in_a_file_is_kept_only_as_far_as_shows_it_to_be_too_long() {
    let length = |bytes: usize| [&[0x80][..], &(bytes as u32).to_be_bytes()].concat();
    let (runs, most) = (160_000, keyspace::MAX_STRING_BYTES);
    let packed = [&b"\0a"[..], &b"\xe0\xff\0".repeat(runs)].concat();
    let compressed = [vec![0xc3], length(packed.len()), length(1 + 264 * runs), packed].concat();
    let plain = |bytes| [length(bytes), vec![b'a'; bytes]].concat();
    for (string, kept) in [(compressed, most + 1), (plain(3 * most), most + 1), (plain(most), most)]
    {
        let file = [&b"REDIS0009\0\x01k"[..], &string, b"\0\x01l\x01v\xff", &[0; 8]].concat();
        let keys = read_file(&file).unwrap();
        assert!(keys["k"].0 == Ok(Value::String(vec![b'a'; kept])));
        assert_eq!(keys["l"].0, Ok(Value::String(text("v"))));
    }
}

/// A listpack of 26 million zeros, in a file of 600 kB.
#[test]
fn a_packed_collection_is_expanded_only_as_far_as_it_is_read() {
    let length = |bytes: usize| [&[0x80][..], &(bytes as u32).to_be_bytes()].concat();
    let (runs, size) = (200_000, 9 + 264 * 200_000);
    let start = [&[7][..], &(size as u32).to_le_bytes(), &[0xff, 0xff, 0, 1]].concat();
    let packed = [start, b"\xe0\xff\x01".repeat(runs), vec![0, 0xff]].concat();
    let head = [&b"REDIS0011\x14\x01k\xc3"[..], &length(packed.len()), &length(size)].concat();
    let file = [head, packed].concat();
    let mut unread = &file[..];
    let mut reader = FileReader::new(&mut unread).unwrap();
    reader.next_key().unwrap();
    assert!(matches!(reader.next_piece(), Ok(Some(Value::Set(it))) if it[0] == b"0"));
    drop(reader);
    assert!(unread.len() > file.len() / 10 * 9, "the collection is expanded whole");
}

#[test]
fn the_limit_is_on_all_the_compressed_strings_of_a_payload() {
    let string = [&[0xc3, 5, 0x41, 0x09, 0, b'x'][..], &[0xe0, 0xff, 0]].concat();
    let payload = any_input::sealed(&[&[4, 1], &string[..], &string].concat(), 9);
    let read = |limit| PayloadReader::new(&payload, limit)?.into_value();
    assert_eq!(read(2 * 265).unwrap().unwrap().raw_bytes(), 2 * 265);
    assert!(matches!(read(2 * 265 - 1), Err(RdbError::StringTooLong(_))));
}

fn any_stream() -> impl Strategy<Value = StreamValue> {
    let id = || prop_oneof![1..500u128, 1..u128::MAX].prop_map(StreamId::from);
    let (name, time) = (|| vec(0..2u8, 0..2), || 0..1u64 << 48);
    let value = prop_oneof![200 => vec(any::<u8>(), 0..9), 1 => vec(Just(7), 16370..16390)];
    let entries = btree_map(id(), vec((name(), value), 1..3), 0..300);
    let pending = btree_map(id(), (name(), time(), any::<u64>()), 0..300);
    let groups = btree_map(name(), (id(), prop::option::of(time()), pending), 0..3);
    (entries, groups).prop_map(|(entries, groups)| {
        let entries =
            Vec::from_iter(entries.into_iter().map(|(id, fields)| StreamEntry { id, fields }));
        let entries_added = (entries.len() + groups.len()) as u64;
        let state =
            StreamState { last_id: StreamId::MAX, max_deleted_id: StreamId::MIN, entries_added };
        let mut stream = StreamValue { state, entries, groups: BTreeMap::new() };
        for (name, (last_id, entries_read, pending)) in groups {
            let mut consumers = BTreeMap::<_, ConsumerValue>::new();
            for (id, (owner, at_ms, count)) in pending {
                let consumer = consumers.entry(owner).or_default();
                consumer.times = ConsumerTimes { seen_ms: at_ms, active_ms: entries_read };
                consumer.pending.insert(id, Delivery { at_ms, count });
            }
            stream.groups.insert(
                name,
                GroupValue { position: GroupPosition { last_id, entries_read }, consumers },
            );
        }
        stream
    })
}

fn any_value() -> impl Strategy<Value = Value> {
    let bytes = || prop_oneof![20 => vec(any::<u8>(), 0..70), 1 => vec(Just(7), 16380..16390)];
    let field = (bytes(), bytes(), prop::option::of(0..1u64 << 48))
        .prop_map(|(name, value, expires_at_ms)| HashField { name, value, expires_at_ms });
    let score = prop::num::f64::ANY.prop_filter("a number", |score| !score.is_nan());
    prop_oneof![
        bytes().prop_map(Value::String),
        vec(field, 1..20).prop_map(Value::Hash),
        vec(bytes(), 1..20).prop_map(Value::Set),
        vec(bytes(), 1..300).prop_map(Value::List),
        any_stream().prop_map(|stream| Value::Stream(stream.into())),
        vec((bytes(), score), 1..20).prop_map(Value::SortedSet),
    ]
}

proptest! {
    #[test]
    fn what_is_written_is_read_back(value in any_value(), expiry in prop::option::of(0..1u64 << 48)) {
        let read_back = PayloadReader::new(&dump(&value), 1 << 20)?.into_value()?;
        prop_assert_eq!(read_back.as_ref(), Some(&value));
        for dialect in [Dialect::Redis, Dialect::Valkey] {
            let mut writer = FileWriter::new(Vec::new(), dialect)?;
            writer.write_key(b"key", &value, expiry)?;
            let expected = [("key".into(), (Ok(sorted(value.clone())), 0, expiry))];
            prop_assert_eq!(read_file(&writer.finish()?)?, expected.into());
        }
    }

    #[test]
    fn a_damaged_or_truncated_file_is_an_error(
        index in 0..SAMPLES.len(),
        place: prop::sample::Index,
        flip in 1..=255u8,
    ) {
        let (mut file, offset) = (SAMPLES[index].to_vec(), place.index(SAMPLES[index].len()));
        prop_assert!(matches!(read_file(&file[..offset]), Err(RdbError::Truncated)));
        file[offset] ^= flip;
        prop_assert!(read_file(&file).is_err());
    }

    #[test]
    fn no_bytes_cause_a_panic(code in 0..38u8, rest in vec(prop_oneof![0..20u8, any::<u8>()], 0..64)) {
        any_input::read(&[&[code], &rest[..]].concat());
    }
}

/// Redis 8.8 takes the first of these times, and refuses a payload or a whole file for the second.
#[test]
fn a_field_is_given_to_redis_with_no_later_expiry_than_it_takes() {
    let hash = |expiries: [u64; 2]| {
        let field = |(name, at_ms)| HashField {
            name: vec![name],
            value: Vec::new(),
            expires_at_ms: Some(at_ms),
        };
        Value::Hash((0..).zip(expiries).map(field).collect())
    };
    let (latest_ms, far) = ((1 << 48) - 1, hash([1 << 48, i64::MAX as u64]));
    assert_eq!(dump_for(&far, Dialect::Redis), dump_for(&hash([latest_ms; 2]), Dialect::Redis));
    assert_ne!(dump_for(&far, Dialect::Valkey), dump_for(&hash([latest_ms; 2]), Dialect::Valkey));
}

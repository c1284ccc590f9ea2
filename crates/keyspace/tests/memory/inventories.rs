//! What small collections take, over the bytes that clients wrote.

use stripewell_keyspace::{HashField, MemberUpdate, Unmetered, Value, ValueKind};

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

#[test]
#[should_panic(expected = "a set of 200 ids takes")]
fn known_bug_a_set_of_many_short_ids_passes_the_promise() {
    let ids = (1_000_000..1_000_200).map(|id: u32| id.to_string().into_bytes());
    let (lane, written_bytes) = lane_of(&Value::Set(ids.collect()));
    let ratio = lane.memory.bytes().len() as f64 / written_bytes as f64;
    assert!(ratio < MOST_RATIO, "a set of 200 ids takes {ratio:.2}");
}

//! Pins how lists and streams are stored, and that only their lanes have the newer format. See `../golden.rs`
//! before changing it.

use stripewell_keyspace::{
    ConsumerTimes, ConsumerValue, Delivery, End, GroupPosition, GroupValue, StreamEntry, StreamId,
    StreamState, StreamValue, TxnMemory, Unmetered, Value,
};

use crate::Lane;

const GOLDEN_LANE: &[u8] = include_bytes!("../golden/sequences-3.lane");

fn contents() -> [(&'static str, Value); 4] {
    let list =
        |count: u8| Value::List((0..count).map(|it| vec![it; 3 * usize::from(it)]).collect());
    let id = |seq| StreamId { ms: 1_800_000_000_000, seq };
    let stream = |count, groups| {
        let entry = |seq| StreamEntry { id: id(seq), fields: vec![("f".into(), vec![b'v'; 40])] };
        let state = StreamState { last_id: id(300), max_deleted_id: id(299), entries_added: 301 };
        Value::Stream(
            StreamValue { state, entries: (0..count).map(entry).collect(), groups }.into(),
        )
    };
    let consumer = ConsumerValue {
        times: ConsumerTimes { seen_ms: 5000, active_ms: Some(4000) },
        pending: [1, 299].map(|seq| (id(seq), Delivery { at_ms: 3000, count: seq })).into(),
    };
    let group = GroupValue {
        position: GroupPosition { last_id: id(299), entries_read: Some(300) },
        consumers: [("busy".into(), consumer), ("idle".into(), ConsumerValue::default())].into(),
    };
    [
        ("list", list(3)),
        ("long list", list(60)),
        ("stream", stream(2, [].into())),
        ("long stream", stream(70, [("group".into(), group)].into())),
    ]
}

#[test]
fn the_same_writes_give_the_golden_bytes() {
    let mut lane = Lane::default();
    for (key, value) in contents() {
        lane.run(|keys| keys.write_piece(key, &value, None, &Unmetered));
    }
    lane.memory.set_suspect(true);
    if lane.memory.bytes() != GOLDEN_LANE {
        let path = concat!(env!("CARGO_TARGET_TMPDIR"), "/sequences.lane");
        std::fs::write(path, lane.memory.bytes()).unwrap();
        panic!("the lane differs from the golden one; it is in {path}");
    }
}

#[test]
fn the_golden_lane_is_read_as_its_values() {
    let mut lane = Lane::default();
    lane.memory.resize(GOLDEN_LANE.len() as u32).unwrap();
    lane.memory.write(0, GOLDEN_LANE).unwrap();
    lane.check();
    for (key, value) in contents() {
        assert_eq!(lane.value(key), Some(value));
    }
}

#[test]
fn a_lane_gets_the_newer_format_with_its_first_list_and_keeps_it_through_a_rename() {
    let (mut lane, format) = (Lane::default(), |lane: &Lane| lane.memory.bytes()[8]);
    lane.run(|keys| keys.write_piece("old", &Value::Set(vec!["a".into()]), None, &Unmetered));
    assert_eq!(format(&lane), 2);
    lane.run(|keys| keys.list("new", &Unmetered)?.push(End::Back, &[b"a"]));
    assert_eq!(format(&lane), 3);
    // This empties the lane for a moment, and so writes its superblock afresh.
    lane.run(|keys| Ok(keys.remove("old")? && keys.rename("new", "newer")?));
    assert_eq!(format(&lane), 3);
}

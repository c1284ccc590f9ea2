//! What sequences take in a lane, and what their usual operations send to the parities.

use stripewell_keyspace::{End, StreamId, TxnMemory, Unmetered};

use crate::Lane;

/// At 6+2, a lane this many times its raw data keeps a node under 1.7x, with the ledger's 2%.
const MOST_RATIO: f64 = 1.7 / 1.02 * 6.0 / 8.0;
const LANE_BYTES: usize = 1 << 20;

/// Fills a lane with sequences that each get three times as many elements as they keep.
fn assert_takes_little(length: usize, bytes: usize, add: impl Fn(&mut Lane, &str, u64)) {
    let mut lane = Lane::default();
    let keys = Vec::from_iter((0..LANE_BYTES / length / bytes).map(|it| format!("mail:{it:08}")));
    for round in 0..3 * length {
        keys.iter().for_each(|key| add(&mut lane, key, round as u64));
        lane.maintain();
    }
    lane.settle();
    let raw_bytes = keys.len() * (keys[0].len() + length * bytes);
    let ratio = f64::from(lane.memory.length()) / raw_bytes as f64;
    println!("{length} of {bytes} B: {ratio:.3}");
    assert!(ratio < MOST_RATIO, "{length} of {bytes} B take {ratio:.3}");
}

#[test]
fn capped_lists_of_every_shape_keep_to_the_promised_memory() {
    for (length, bytes) in [
        (1, 100),
        (12, 10),
        (20, 100),
        (21, 100),
        (50, 100),
        (1, 2100),
        (3, 1100),
        (220, 10),
        (380, 10),
        (200, 20),
        (40_000, 8),
        (100, 4000),
    ] {
        assert_takes_little(length, bytes, |lane, key, round| {
            lane.run(|keys| {
                let mut list = keys.list(key, &Unmetered)?;
                list.push(End::Front, &[&vec![round as u8; bytes]])?;
                list.keep(0..length.min(list.len()))
            });
        });
    }
}

/// An entry counts as its fields and values, and eight bytes for its id.
#[test]
fn capped_streams_of_every_shape_keep_to_the_promised_memory() {
    for (length, bytes) in
        [(2, 100), (10, 40), (21, 100), (70, 40), (90, 40), (1, 2100), (10_000, 30), (100, 4000)]
    {
        assert_takes_little(length, bytes, |lane, key, round| {
            lane.run(|keys| {
                let (mut stream, value) = (keys.stream(key, &Unmetered)?, vec![b'x'; bytes - 22]);
                let id = StreamId { ms: 1_800_000_000_000 + round, seq: 0 };
                stream
                    .append(id, [(&b"event"[..], &b"added"[..]), (b"data", &value)].into_iter())?;
                stream.trim(stream.len().saturating_sub(length))
            });
        });
    }
}

#[test]
fn a_long_queue_changes_little_more_than_its_elements() {
    for (end, length) in [(End::Front, 1000), (End::Back, 1000), (End::Front, 100_000)] {
        let (mut lane, mut changed_bytes) = (Lane::default(), 0);
        lane.run(|keys| keys.list("q", &Unmetered)?.push(end, &vec![&[1; 100][..]; length]));
        for round in 0..1000 {
            lane.run(|keys| keys.list("q", &Unmetered)?.push(end, &[&[round as u8; 100]]));
            changed_bytes += lane.cost.changed_bytes;
            let rank = if end == End::Front { length } else { 0 };
            lane.run(|keys| keys.list("q", &Unmetered)?.remove(rank..rank + 1));
            changed_bytes += lane.cost.changed_bytes;
        }
        println!("{length}: a push and a pop change {} B", changed_bytes / 1000);
        assert!(changed_bytes / 1000 < 500, "{changed_bytes} bytes with {length} elements");
    }
}

#[test]
fn a_trim_to_a_few_elements_leaves_the_rest_to_maintenance() {
    let mut lane = Lane::default();
    lane.run(|keys| keys.list("q", &Unmetered)?.push(End::Back, &vec![&[1; 100][..]; 100_000]));
    lane.run(|keys| keys.list("q", &Unmetered)?.keep(500..600));
    let usage = lane.run(|keys| Ok(keys.usage()?));
    assert!(usage.deleted_bytes > 10_000_000 && usage.raw_bytes < 10_100, "{usage:?}");
    lane.settle();
    assert!(lane.memory.length() < 100_000);
}

#[test]
fn a_pop_from_the_front_of_a_short_list_changes_none_of_its_elements() {
    let (mut lane, elements) = (Lane::default(), Vec::from_iter((0..20_u8).map(|it| [it; 40])));
    let elements = Vec::from_iter(elements.iter().map(|it| &it[..]));
    lane.run(|keys| keys.list("q", &Unmetered)?.push(End::Back, &elements));
    for &next in &elements[1..] {
        lane.run(|keys| keys.list("q", &Unmetered)?.remove(0..1));
        assert!(lane.cost.changed_bytes < 40, "{} bytes", lane.cost.changed_bytes);
        lane.check();
        assert!(lane.run(|keys| Ok(keys.list("q", &Unmetered)?.get(0)? == next)));
    }
}

//! What a holder that was away must be sent, by a replay of deltas and by a record of written pages.
//!
//! `cargo run --release -p stripewell-keyspace --example catch_up`

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/memory/workload.rs"]
mod workload;

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use workload::{HOUR_MS, MIX, TestLane};

const K: usize = 4;
const KEYS: u32 = 60_000;
const PAGE_BYTES: usize = 1024;
/// A node of 4 GiB at 4+2 has about this many keys, and takes this many writes a second.
const NODE_KEYS: f64 = 2.5e6;
const NODE_WRITES_PER_S: f64 = 5000.0;

fn main() {
    let before = TestLane::loaded(KEYS, MIX, Some(HOUR_MS));
    let rebuild_bytes = (K * before.memory.bytes().len()) as f64;
    println!("Percent of a rebuild's traffic, and the log as percent of its lane");
    println!("keys     away s  data: replay  pages  parity: replay  pages    log");
    for (name, is_skewed) in [("uniform", false), ("zipf", true)] {
        let mut random = SmallRng::seed_from_u64(2);
        let mut lanes: Vec<TestLane> = (0..K).map(|_| before.fork()).collect();
        for away_s in [1.0, 5.0, 30.0, 300.0] {
            let writes = (away_s * NODE_WRITES_PER_S * f64::from(KEYS) / NODE_KEYS) as u64;
            for lane in &mut lanes {
                while lane.requests.transactions < writes {
                    lane.put(pick_key(&mut random, is_skewed), &MIX, Some(HOUR_MS));
                }
            }
            let written: Vec<_> = lanes.iter().map(|lane| written_pages(&before, lane)).collect();
            let in_any_lane = written.iter().flatten().collect::<BTreeSet<_>>().len();
            let percent = |bytes: usize| 100.0 * bytes as f64 / rebuild_bytes;
            println!(
                "{name:8}{away_s:7}{:14.2}{:7.2}{:16.2}{:7.2}{:7.2}",
                percent(replay_bytes(&lanes[0])),
                percent(written[0].len() * PAGE_BYTES),
                percent(lanes.iter().map(replay_bytes).sum()),
                // A parity's page is made anew from that page of all k lanes.
                percent(in_any_lane * K * PAGE_BYTES),
                percent(K * replay_bytes(&lanes[0])),
            );
        }
    }
}

fn pick_key(random: &mut SmallRng, is_skewed: bool) -> u32 {
    if is_skewed {
        // Ranks that are even in their logarithm follow Zipf's law. A prime scatters them.
        (f64::from(KEYS).powf(random.random()) as u32) * 7919 % KEYS
    } else {
        random.random_range(0..KEYS)
    }
}

/// The deltas, with a header for each message and extent, and a checksum's extent for each page.
fn replay_bytes(lane: &TestLane) -> usize {
    let (count, cost) = (lane.requests.transactions, lane.requests.total);
    (cost.changed_bytes + 24 * count + 8 * cost.extents + 12 * cost.touched_pages) as usize
}

fn written_pages(before: &TestLane, after: &TestLane) -> Vec<usize> {
    let mut old_pages = before.memory.bytes().chunks(PAGE_BYTES);
    let pages = after.memory.bytes().chunks(PAGE_BYTES).enumerate();
    pages.filter(|&(_, page)| old_pages.next() != Some(page)).map(|(number, _)| number).collect()
}

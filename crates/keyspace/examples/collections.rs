//! What a large collection takes of its lane, and what its operations cost there.
//!
//! `cargo run --release -p stripewell-keyspace --example collections -- [MEMBERS]`
#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

#[path = "../tests/memory/members.rs"]
mod members;
#[path = "../tests/memory/workload.rs"]
#[expect(dead_code, reason = "its loads of plain keys are another example's")]
mod workload;

use std::hint::black_box;
use std::time::Instant;

use members::{CollectionLane, KEY, MemberShape};
use stripewell_keyspace::ValueKind::{Hash, Set, SortedSet};
use stripewell_keyspace::{Direction, Unmetered};

const CHANGES: usize = 100_000;

fn main() {
    let count = std::env::args().nth(1).map_or(1_000_000, |it| it.parse().expect("a number"));
    println!(
        "Ratios are the lane's length over the raw bytes. The rest are means for a request, and"
    );
    println!("the times include this program's accounting. `moved` is what maintenance changes.\n");
    println!("{:38}{:>7}{:>9}{:>7}{:>7}{:>9}", "", "ratio", "delta B", "pages", "ns", "moved B");
    for (kind, bytes, scores) in [
        (Hash, 100, 0),
        (Set, 100, 0),
        (Set, 16, 0),
        (SortedSet, 100, 1 << 20),
        (SortedSet, 100, 0),
        (SortedSet, 100, 100),
        (SortedSet, 16, 1000),
    ] {
        let shape = MemberShape { kind, bytes, scores };
        println!("{shape:?}");
        for count in [10, count] {
            let mut loaded = CollectionLane::loaded(shape, count);
            println!("  {:36}{:7.3}", format!("{count} members"), loaded.lane.ratio());
            if kind != Set {
                row("a member changed", &loaded, |it| (0..CHANGES).for_each(|_| it.change()));
            }
            let churned =
                row("one removed, or one added", &loaded, |it| it.churn(CHANGES.max(count / 2)));
            if count > 10 {
                row("then half removed", &churned, |it| (0..count / 2).for_each(|_| it.remove()));
                time_reads(churned);
            }
        }
    }
}

fn row(
    name: &str,
    from: &CollectionLane,
    work: impl FnOnce(&mut CollectionLane),
) -> CollectionLane {
    let mut collection = from.fork();
    let start = Instant::now();
    work(&mut collection);
    let (took_ns, lane) = (start.elapsed().as_nanos() as u64, &mut collection.lane);
    lane.tick();
    let (requests, moved) = (lane.requests, lane.maintenance.total.changed_bytes);
    let [bytes, pages, ns, moved] =
        [requests.total.changed_bytes, requests.total.touched_pages, took_ns, moved]
            .map(|total| total as f64 / requests.transactions as f64);
    println!("    {name:34}{:7.3}{bytes:9.0}{pages:7.1}{ns:7.0}{moved:9.0}", lane.ratio());
    collection
}

fn time_reads(mut collection: CollectionLane) {
    const READS: usize = 20_000;
    let names: Vec<_> =
        collection.members.iter().take(READS).map(|&it| collection.name(it)).collect();
    let rounds = collection.rounds_of_decoding(|view| view.get(&names[0]).map(drop));
    let (kind, length) = (collection.shape.kind, collection.members.len());
    collection.lane.request(|keyspace| {
        let view = keyspace.collection(KEY, kind, &Unmetered).unwrap();
        let start = Instant::now();
        names.iter().for_each(|name| _ = black_box(view.get(name)));
        let (get_ns, start) = (start.elapsed().as_nanos() as usize / names.len(), Instant::now());
        for first in (0..READS).map(|read| read * 7919 % length) {
            let visit = |member| Ok(_ = black_box(member));
            view.for_each_in(first..first + 10, Direction::Ascending, visit).unwrap();
        }
        let range_ns = start.elapsed().as_nanos() as usize / READS;
        println!("    a read takes {get_ns} ns or {rounds} rounds of decoding, and ten by rank {range_ns} ns");
        Ok(())
    });
}

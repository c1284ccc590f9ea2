//! What a lane wastes and what its operations cost.
//!
//! `cargo run --release -p stripewell-keyspace --example workloads -- [KEYS]`
#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

#[path = "../tests/memory/workload.rs"]
mod workload;

use std::hint::black_box;
use std::time::{Duration, Instant};

use stripewell_keyspace::{Keyspace, MaintenanceBacklog, Superblock};
use workload::{HOUR_MS, MIX, TestLane, key};

const TTL_MS: Option<u64> = Some(24 * HOUR_MS);

fn main() {
    let keys = std::env::args().nth(1).map_or(3500, |keys| keys.parse().expect("a number of keys"));
    println!("{keys} keys. Delta, extents, pages and time are means for a request, and the time");
    println!(
        "includes this program's accounting. `maintain` is the background's share of all deltas.\n"
    );
    println!(
        "{:36}{:>7}{:>9}{:>9}{:>7}{:>7}{:>7}{:>13}{:>13}",
        "", "ratio", "delta B", "extents", "pages", "ns", "maintain", "B a B won", "p99 step us"
    );

    let empty = TestLane::loaded(0, MIX, None);
    let mix = row("100 B-4 KB, loaded", &empty, |lane| *lane = TestLane::loaded(keys, MIX, None));
    let mut worst = 0.0;
    let rounds = 5.max(200_000 / keys);
    let churned =
        row("  rewritten at new sizes", &mix, |lane| worst = lane.churn(rounds, MIX, TTL_MS));
    println!("{:36}{worst:7.3}", "  at its worst meanwhile");
    row("  then half deleted", &churned, TestLane::delete_half);
    row("  or half expired", &churned, TestLane::expire_half);
    row("  or drifted to 1-8 KB", &churned, |lane| _ = lane.churn(2, 1024..=8192, TTL_MS));
    row("  or drifted to 100-1000 B", &churned, |lane| _ = lane.churn(5, 100..=1000, TTL_MS));

    let small =
        row("100 B with expiry", &empty, |lane| *lane = TestLane::loaded(keys, 100..=100, TTL_MS));
    row("  rewritten", &small, |lane| _ = lane.churn(2, 100..=100, TTL_MS));
    row("  or half deleted", &small, TestLane::delete_half);

    let narrow = TestLane::loaded(keys, 100..=300, None);
    row("100-300 B, rewritten with expiry", &narrow, |lane| _ = lane.churn(5, 100..=300, TTL_MS));
    row("  or half deleted, a tenth grown", &narrow, TestLane::delete_half_and_grow_a_tenth);

    println!();
    time_reads(churned);
}

/// Runs `work` on a copy of `lane`, lets it settle, and prints how that went.
fn row(name: &str, lane: &TestLane, work: impl FnOnce(&mut TestLane)) -> TestLane {
    let mut lane = lane.fork();
    let start = Instant::now();
    work(&mut lane);
    let elapsed = start.elapsed();

    let (length, moved) = (lane.memory.bytes().len(), lane.maintenance.total.changed_bytes);
    let step = settle(&mut lane);
    let won = length - lane.memory.bytes().len();
    let (requests, background) = (lane.requests.total, lane.maintenance.total.changed_bytes);
    let each = |total: u64| total as f64 / lane.requests.transactions as f64;
    let (bytes, extents) = (each(requests.changed_bytes), each(requests.extents));
    let (pages, nanos) = (each(requests.touched_pages), each(elapsed.as_nanos() as u64));
    let share = 100.0 * background as f64 / (background + requests.changed_bytes) as f64;
    println!(
        "{name:36}{:7.3}{bytes:9.0}{extents:9.1}{pages:7.1}{nanos:7.0}{share:6.0}%{:13.1}{:13}",
        lane.ratio(),
        if won == 0 { 0.0 } else { (background - moved) as f64 / won as f64 },
        step.as_micros(),
    );
    lane
}

/// Runs maintenance until none is urgent, and returns the 99th percentile of the steps' times.
fn settle(lane: &mut TestLane) -> Duration {
    lane.now_ms += 1;
    let mut steps = Vec::new();
    loop {
        let start = Instant::now();
        let backlog = lane.maintain();
        steps.push(start.elapsed());
        if backlog == MaintenanceBacklog::Clear {
            steps.sort();
            return steps[steps.len() * 99 / 100];
        }
    }
}

fn time_reads(mut lane: TestLane) {
    const READS: u32 = 2_000_000;
    for (name, first) in [("hit", 0), ("miss", lane.keys)] {
        let start = Instant::now();
        for read in 0..READS {
            let key = key(first + read.wrapping_mul(0x9e37_79b9) % lane.keys);
            black_box(
                Keyspace::new(&mut lane.memory, Superblock::new(0..=0, 7), lane.now_ms)
                    .get(&key)
                    .unwrap(),
            );
            lane.memory.commit();
        }
        println!("get, {name}: {} ns", (start.elapsed() / READS).as_nanos());
    }
}

//! Holds every node to the promised bound on its memory, ten times a second.
//!
//! The memory is the kernel's figure for the process and its state directory. The bound depends on the node's
//! lanes, whose size is found in two ways, and the node must keep within both:
//!
//! - `outside` works it out from the map and from what the load has written. It asks the node nothing.
//! - `reported` takes the node's word. That is exact if the node is honest, and so catches a smaller excess.

mod outside;
mod reported;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use procfs::process::Process;

pub use self::outside::OutsideBound;
use self::reported::ReportedBound;
use crate::RunRecord;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLES_PER_SCRAPE: u32 = 4;
const MIB: f64 = (1 << 20) as f64;

/// What a node's bound depends on.
#[derive(Clone, Copy, Default)]
struct Holdings {
    lane_bytes: f64,
    /// The part of `lane_bytes` that is in data lanes.
    data_bytes: f64,
    raw_bytes: f64,
    clients: f64,
}

impl Holdings {
    /// The bound of docs/promises.md. `coded_ratio` is (k+m)/k.
    fn promised_bytes(self, coded_ratio: f64) -> f64 {
        let beside_bytes = 0.02 * self.lane_bytes + 40.0 * MIB + self.clients * MIB / 32.0;
        let surplus_bytes = 1.7 * self.raw_bytes - coded_ratio * self.data_bytes - beside_bytes;
        self.lane_bytes + beside_bytes + surplus_bytes.max(0.0) / 4.0
    }
}

/// Runs `work`, and meanwhile watches every node that this process starts. Returns a description of how
/// near any came to its bounds.
pub fn watch_while(record: &RunRecord, outside: &OutsideBound, work: impl FnOnce()) -> String {
    let is_over = &AtomicBool::new(false);
    let nearest = thread::scope(|scope| {
        let finder = scope.spawn(move || {
            let (mut known, mut watchers) = (BTreeSet::new(), Vec::new());
            while !is_over.load(Ordering::Relaxed) {
                for node in NodeProcess::all().filter(|it| known.insert(it.process.pid)) {
                    watchers.push(scope.spawn(move || node.watch(outside, record, is_over)));
                }
                thread::sleep(SAMPLE_INTERVAL * SAMPLES_PER_SCRAPE);
            }
            watchers
                .into_iter()
                .map(|it| it.join().expect("a watcher panicked"))
                .fold(0.0, f64::max)
        });
        let ends_the_watch = SetOnDrop(is_over);
        work();
        drop(ends_the_watch);
        finder.join().expect("the finder panicked")
    });
    format!(
        "The fullest node took {:.0}% of its bound on memory as judged from outside, and {:.0}% by its own reports",
        100.0 * outside.nearest(),
        100.0 * nearest
    )
}

/// A scope waits for its threads even if it panics, so they must be told to end then too.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

struct NodeProcess {
    process: Process,
    address: String,
    http_address: String,
    state_dir: Option<String>,
}

impl NodeProcess {
    fn all() -> impl Iterator<Item = Self> {
        let processes = procfs::process::all_processes().into_iter().flatten().flatten();
        processes.filter_map(|process| {
            (process.stat().ok()?.ppid.unsigned_abs() == std::process::id()).then_some(())?;
            let words =
                process.cmdline().ok().filter(|it| it.get(1).is_some_and(|it| it == "node"))?;
            let value = |flag| Some(words.windows(2).find(|pair| pair[0] == flag)?[1].clone());
            Some(Self {
                address: value("--listen")?,
                http_address: value("--http")?,
                state_dir: value("--state-dir"),
                process,
            })
        })
    }

    /// Watches until the process or the run ends. Returns the most of its reported bound that the node took.
    fn watch(self, outside: &OutsideBound, record: &RunRecord, is_over: &AtomicBool) -> f64 {
        let mut reported = ReportedBound::default();
        let require = |within: Result<()>| {
            record.require(|| within.with_context(|| format!("memory: {}", self.address)))
        };
        while !is_over.load(Ordering::Relaxed) {
            for _ in 0..SAMPLES_PER_SCRAPE {
                let Some(bytes) = self.resident_bytes() else { return reported.nearest() };
                require(outside.check(&self.address, bytes as f64));
                reported.handle_sample(bytes as f64);
                thread::sleep(SAMPLE_INTERVAL);
            }
            require(reported.check(&self.http_address, outside.coded_ratio()));
        }
        reported.nearest()
    }

    fn resident_bytes(&self) -> Option<u64> {
        let status = self.process.status().ok()?;
        let own_bytes = (status.rssanon? + status.rssfile?) << 10;
        Some(own_bytes + self.state_dir.as_ref().map_or(0, testkit::file_bytes))
    }
}

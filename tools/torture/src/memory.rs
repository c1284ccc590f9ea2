//! Holds every node to the promised bound on its memory, ten times a second.
//!
//! The memory is the kernel's figure for the process and its state directory. The bound is worked out here,
//! from the sizes of the lanes that the node publishes in its metrics once a second.

use std::collections::{BTreeSet, VecDeque};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use procfs::process::Process;

use crate::RunRecord;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLES_PER_SCRAPE: usize = 4;
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(1);
const MIB: f64 = (1 << 20) as f64;

/// Runs `work`, and meanwhile watches every node that this process starts. `coded_ratio` is (k+m)/k.
/// Returns a description of how near any came to its bound.
pub fn watch_while(record: &RunRecord, coded_ratio: f64, work: impl FnOnce()) -> String {
    let is_over = &AtomicBool::new(false);
    let nearest = thread::scope(|scope| {
        let finder = scope.spawn(move || {
            let (mut known, mut watchers) = (BTreeSet::new(), Vec::new());
            while !is_over.load(Ordering::Relaxed) {
                for node in NodeProcess::all().filter(|it| known.insert(it.process.pid)) {
                    watchers.push(scope.spawn(move || node.watch(coded_ratio, record, is_over)));
                }
                thread::sleep(SAMPLE_INTERVAL * SAMPLES_PER_SCRAPE as u32);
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
    format!("The fullest node took {:.0}% of its bound on memory", 100.0 * nearest)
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
            Some(Self { http_address: value("--http")?, state_dir: value("--state-dir"), process })
        })
    }

    /// Watches until the process or the run ends. Returns the most of its bound that the node took.
    fn watch(self, coded_ratio: f64, record: &RunRecord, is_over: &AtomicBool) -> f64 {
        let (mut window, mut last_metrics) = (PeakWindow::default(), String::new());
        while !is_over.load(Ordering::Relaxed) {
            for _ in 0..SAMPLES_PER_SCRAPE {
                let Some(bytes) = self.resident_bytes() else { return window.nearest };
                window.peak_bytes = window.peak_bytes.max(bytes as f64);
                thread::sleep(SAMPLE_INTERVAL);
            }
            if let Some(metrics) = self.scrape().ok().filter(|it| *it != last_metrics) {
                record.require(|| {
                    let within = window.handle_report(promised_bytes(&metrics, coded_ratio));
                    let (address, parts) = (&self.http_address, || parts_of(&metrics));
                    within.with_context(|| {
                        format!("memory: the node with --http {address}, which has {}", parts())
                    })
                });
                last_metrics = metrics;
            }
        }
        window.nearest
    }

    fn resident_bytes(&self) -> Option<u64> {
        let status = self.process.status().ok()?;
        let own_bytes = (status.rssanon? + status.rssfile?) << 10;
        Some(own_bytes + self.state_dir.as_ref().map_or(0, testkit::file_bytes))
    }

    fn scrape(&self) -> Result<String> {
        let mut socket = TcpStream::connect_timeout(&self.http_address.parse()?, SCRAPE_TIMEOUT)?;
        socket.set_read_timeout(Some(SCRAPE_TIMEOUT))?;
        write!(socket, "GET /metrics HTTP/1.0\r\nHost: {}\r\n\r\n", self.http_address)?;
        let mut response = String::new();
        socket.read_to_string(&mut response)?;
        let (_, metrics) = response.split_once("\r\n\r\n").context("the response has no body")?;
        ensure!(metrics.contains("\nstripewell_node_ready 1"), "it has yet to join");
        Ok(in_order(metrics))
    }
}

/// A family's series come in any order, and one report must not pass for two.
fn in_order(metrics: &str) -> String {
    let mut lines = Vec::from_iter(metrics.lines());
    lines.sort_unstable();
    lines.join("\n")
}

fn parts_of(metrics: &str) -> String {
    let parts = metrics.lines().filter_map(|it| it.strip_prefix("stripewell_node_memory_bytes"));
    parts.collect::<Vec<_>>().join(", ")
}

/// The bound of docs/promises.md.
fn promised_bytes(metrics: &str, coded_ratio: f64) -> f64 {
    let series = |name: &str| {
        let prefix = format!("stripewell_node_{name} ");
        metrics.lines().find_map(|it| it.strip_prefix(&prefix)?.parse().ok()).unwrap_or(0.0)
    };
    let part = |name| series(&format!("memory_bytes{{part=\"{name}\"}}"));
    let data_bytes = part("records") + part("index") + part("holes");
    let lane_bytes = data_bytes + part("parity") + series("dormant_bytes");
    let fixed_bytes = 40.0 * MIB + series("clients") * MIB / 32.0;
    let beside_bytes = 0.02 * lane_bytes + fixed_bytes;
    let surplus_bytes = 1.7 * series("raw_bytes") - coded_ratio * data_bytes - beside_bytes;
    // Lanes that came and went since the report before count as lanes, but earn no surplus.
    let at_peak_bytes = 1.02 * series("peak_lane_bytes") + fixed_bytes;
    at_peak_bytes.max(lane_bytes + beside_bytes + surplus_bytes.max(0.0) / 4.0)
}

/// Lanes come and go between two reports, and a report is read late. So the peak between two reports is held
/// to the highest bound of those two and their neighbours.
#[derive(Default)]
struct PeakWindow {
    /// The peak since the last report.
    peak_bytes: f64,
    /// The last few reports' bounds, each with the peak that came before it.
    reports: VecDeque<(f64, f64)>,
    nearest: f64,
}

impl PeakWindow {
    fn handle_report(&mut self, bound_bytes: f64) -> Result<()> {
        self.reports.push_back((bound_bytes, std::mem::take(&mut self.peak_bytes)));
        let [.., _, (_, peak_bytes), _] = *self.reports.make_contiguous() else { return Ok(()) };
        let bound_bytes = self.reports.iter().rev().take(4).map(|it| it.0).fold(0.0, f64::max);
        self.nearest = self.nearest.max(peak_bytes / bound_bytes);
        self.reports.drain(..self.reports.len() - 3);
        let [peak, bound] = [peak_bytes, bound_bytes].map(|it| it / MIB);
        ensure!(peak <= bound, "it took {peak:.1} MiB, over its bound of {bound:.1} MiB");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn judge(reports: &[(f64, f64)]) -> Result<()> {
        let mut window = PeakWindow::default();
        reports.iter().try_for_each(|&(bound_bytes, peak_bytes)| {
            window.peak_bytes = peak_bytes;
            window.handle_report(bound_bytes)
        })
    }

    #[test]
    fn a_peak_is_excused_only_by_the_reports_around_it() {
        let (calm, peak, large) = ((5.0, 4.0), (5.0, 6.0), (7.0, 4.0));
        assert!(judge(&[calm, calm, peak, calm]).is_err());
        assert!(judge(&[calm, calm, peak, large, calm]).is_ok());
        assert!(judge(&[large, calm, peak, calm, calm]).is_ok());
        assert!(judge(&[large, calm, calm, peak, calm, large]).is_err());
    }
}

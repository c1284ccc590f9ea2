//! What a machine did in each second, as its kernel and its nodes count it.

use std::collections::BTreeMap;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};

use anyhow::Context;
use bench::{unix_ms, until};
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

use super::node_metrics::{NodeLevels, NodeScraper};
use super::plan::{DrillPlan, INTERVAL_MS, Role};
use super::threads::ThreadWatch;

/// Something that only grows. Times are in microseconds, and summed over cores or threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Counter {
    Elapsed,
    /// The time of all cores. The next three are parts of it, and the rest is idle.
    Cores,
    Busy,
    /// Time that the hypervisor gave to others.
    Stolen,
    DiskWait,

    /// The time of the nodes' event loops. The next three are parts of it, and the rest is sleep.
    Loops,
    LoopsComputing,
    /// In system calls, which are nearly all for sockets, and in page faults.
    LoopsInKernel,
    /// Ready to run, and waiting for a core.
    LoopsQueued,
    /// The CPU time of whichever loop had the most in each second.
    BusiestLoop,
    /// The CPU time of the other threads of the programs that the drill started.
    Helpers,
    /// The CPU time of the drill itself, which on a loader makes the load.
    Drill,
    Tunnel,
    BusiestTunnelThread,

    /// These four are of the busiest device, since a tunnel's packets pass two.
    SentBytes,
    ReceivedBytes,
    SentPackets,
    ReceivedPackets,
    SentSegments,
    ResentSegments,

    WrittenBytes,
    RepairedBytes,
    RepairSentBytes,
    CpuRefusals,
    LinkRefusals,
    /// Reads that stayed in their node for up to two to this power of microseconds, and over half of that.
    Reads(u8),
    /// The same for writes, which stay until their parities have answered.
    Writes(u8),
}

/// Readings of some counters, or their growth.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<(Counter, u64)>", into = "Vec<(Counter, u64)>")]
pub struct Counts(BTreeMap<Counter, u64>);

impl From<Vec<(Counter, u64)>> for Counts {
    fn from(pairs: Vec<(Counter, u64)>) -> Self {
        Self(BTreeMap::from_iter(pairs))
    }
}

impl From<Counts> for Vec<(Counter, u64)> {
    fn from(counts: Counts) -> Self {
        counts.0.into_iter().filter(|&(_, count)| count > 0).collect()
    }
}

impl Counts {
    pub fn get(&self, counter: Counter) -> f64 {
        self.0.get(&counter).copied().unwrap_or(0) as f64
    }

    pub fn ratio(&self, part: Counter, whole: Counter) -> f64 {
        self.get(part) / self.get(whole).max(1.0)
    }

    pub fn per_second(&self, counter: Counter) -> f64 {
        1e6 * self.ratio(counter, Counter::Elapsed)
    }

    pub fn count(&mut self, counter: Counter, more: u64) {
        *self.0.entry(counter).or_default() += more;
    }

    pub fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(&counter, &more)| self.count(counter, more));
    }

    /// The growth since an earlier reading. A counter of a node that has restarted has not grown.
    pub fn since(&self, earlier: &Self) -> Self {
        let growth = |(&counter, &now): (&Counter, &u64)| {
            (counter, now.saturating_sub(earlier.0.get(&counter).copied().unwrap_or(0)))
        };
        Self(self.0.iter().map(growth).collect())
    }

    /// The bound in microseconds within which this share of `Reads` or of `Writes` lay, if there were any.
    pub fn bound_us(&self, bucket: fn(u8) -> Counter, share: f64) -> Option<f64> {
        let counts = Vec::from_iter((0..64).map(|power| self.get(bucket(power))));
        let mut wanted = share * counts.iter().sum::<f64>();
        let power = counts.iter().position(|count| {
            wanted -= count;
            wanted <= 0.0 && *count > 0.0
        });
        Some(2f64.powi(power? as i32))
    }
}

/// One interval of one machine.
#[derive(Serialize, Deserialize)]
pub struct Sample {
    /// The interval's end.
    pub unix_ms: u64,
    pub growth: Counts,
    pub levels: NodeLevels,
}

pub fn kernel_counts() -> anyhow::Result<Counts> {
    let cpu = KernelStats::current()?.total;
    let snmp = std::fs::read_to_string("/proc/net/snmp")?;
    let devices = procfs::net::dev_status()?.into_values().filter(|it| it.name != "lo");
    let devices = Vec::from_iter(devices);
    let most = |count: fn(&procfs::net::DeviceStatus) -> u64| devices.iter().map(count).max();
    let busy = cpu.user + cpu.nice + cpu.system + cpu.irq.unwrap_or(0) + cpu.softirq.unwrap_or(0);
    let (stolen, disk_wait) = (cpu.steal.unwrap_or(0), cpu.iowait.unwrap_or(0));
    let tick_us = 1_000_000 / procfs::ticks_per_second();
    Ok(Counts::from(vec![
        (Counter::Elapsed, 1000 * unix_ms()),
        (Counter::Cores, tick_us * (busy + stolen + disk_wait + cpu.idle)),
        (Counter::Busy, tick_us * busy),
        (Counter::Stolen, tick_us * stolen),
        (Counter::DiskWait, tick_us * disk_wait),
        (Counter::SentBytes, most(|it| it.sent_bytes).unwrap_or(0)),
        (Counter::ReceivedBytes, most(|it| it.recv_bytes).unwrap_or(0)),
        (Counter::SentPackets, most(|it| it.sent_packets).unwrap_or(0)),
        (Counter::ReceivedPackets, most(|it| it.recv_packets).unwrap_or(0)),
        (Counter::SentSegments, tcp_counter(&snmp, "OutSegs")?),
        (Counter::ResentSegments, tcp_counter(&snmp, "RetransSegs")?),
    ]))
}

/// `procfs` has a parser for this file, but it fails on a machine that has sent no ICMP message.
fn tcp_counter(snmp: &str, name: &str) -> anyhow::Result<u64> {
    let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:"));
    let (names, values) = lines.next().zip(lines.next()).context("TCP has no counters")?;
    let found = names.split(' ').zip(values.split(' ')).find(|(it, _)| *it == name);
    Ok(found.with_context(|| format!("TCP has no counter {name}"))?.1.parse()?)
}

/// A thread that takes a sample at the end of each interval of the timeline.
pub struct CounterSampler {
    keep_going: Sender<()>,
    thread: JoinHandle<Vec<Sample>>,
}

impl CounterSampler {
    pub fn start(plan: &DrillPlan, role: Role) -> anyhow::Result<Self> {
        let (keep_going, dropped) = channel();
        let mut kernel = kernel_counts()?;
        let mut threads = ThreadWatch::new(&plan.tunnel)?;
        let nodes =
            if matches!(role, Role::Server(_)) && plan.valkey.is_none() { plan.nodes } else { 0 };
        let mut scraper = NodeScraper::new(plan.metrics_ip(), nodes);
        let thread = thread::spawn(move || {
            let mut samples = Vec::new();
            loop {
                let end = (unix_ms() + INTERVAL_MS / 10).next_multiple_of(INTERVAL_MS);
                if dropped.recv_timeout(until(end)) != Err(RecvTimeoutError::Timeout) {
                    return samples;
                }
                let Ok(now) = kernel_counts().inspect_err(|it| eprintln!("{it:#}")) else {
                    continue;
                };
                let mut growth = now.since(&kernel);
                kernel = now;
                threads.count(&mut growth);
                let levels = scraper.count(&mut growth);
                samples.push(Sample { unix_ms: end, growth, levels });
            }
        });
        Ok(Self { keep_going, thread })
    }

    pub fn finish(self) -> Vec<Sample> {
        drop(self.keep_going);
        self.thread.join().expect("the sampler does not panic")
    }
}

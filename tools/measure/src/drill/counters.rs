//! The kernel's counters for a machine, which tell a short CPU from a lossy network afterwards.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Context;
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Totals since the machine started.
#[derive(Serialize, Deserialize)]
pub struct Counters {
    pub unix_ms: u64,
    pub ticks: u64,
    pub busy_ticks: u64,
    /// Time that the hypervisor gave to others.
    pub stolen_ticks: u64,
    /// What the busiest device has sent. A tunnel's bytes pass two devices.
    pub sent_bytes: u64,
    pub sent_segments: u64,
    pub resent_segments: u64,
}

impl Counters {
    fn now() -> anyhow::Result<Self> {
        let cpu = KernelStats::current()?.total;
        let snmp = std::fs::read_to_string("/proc/net/snmp")?;
        let devices = procfs::net::dev_status()?.into_values().filter(|it| it.name != "lo");
        let interrupts = cpu.irq.unwrap_or(0) + cpu.softirq.unwrap_or(0);
        let busy_ticks = cpu.user + cpu.nice + cpu.system + interrupts;
        let stolen_ticks = cpu.steal.unwrap_or(0);
        Ok(Self {
            unix_ms: bench::unix_ms(),
            ticks: busy_ticks + stolen_ticks + cpu.idle + cpu.iowait.unwrap_or(0),
            busy_ticks,
            stolen_ticks,
            sent_bytes: devices.map(|it| it.sent_bytes).max().unwrap_or(0),
            sent_segments: tcp_counter(&snmp, "OutSegs")?,
            resent_segments: tcp_counter(&snmp, "RetransSegs")?,
        })
    }
}

/// `procfs` has a parser for this file, but it fails on a machine that has sent no ICMP message.
fn tcp_counter(snmp: &str, name: &str) -> anyhow::Result<u64> {
    let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:"));
    let (names, values) = lines.next().zip(lines.next()).context("TCP has no counters")?;
    let found = names.split(' ').zip(values.split(' ')).find(|(it, _)| *it == name);
    Ok(found.with_context(|| format!("TCP has no counter {name}"))?.1.parse()?)
}

/// A thread that reads the counters every second.
pub struct CounterSampler {
    keep_going: Sender<()>,
    thread: JoinHandle<Vec<Counters>>,
}

impl CounterSampler {
    pub fn start() -> Self {
        let (keep_going, dropped) = channel();
        let thread = thread::spawn(move || {
            let mut samples = Vec::new();
            while dropped.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                samples.extend(Counters::now().inspect_err(|error| eprintln!("{error:#}")));
            }
            samples
        });
        Self { keep_going, thread }
    }

    pub fn finish(self) -> Vec<Counters> {
        drop(self.keep_going);
        self.thread.join().expect("the sampler does not panic")
    }
}

//! What one machine keeps of a drill.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use bench::{HostTally, LatencyRecorder, PhaseReport};
use serde::{Deserialize, Serialize};

use super::counters::{Counts, Sample};
use super::link_test::LinkCapacity;
use super::messages::MessageCounts;
use super::plan::Role;

const FILE_NAME: &str = "record.json";
/// The log of the machine's server or controller, which lies beside its record.
pub const LOG_NAME: &str = "stripewell.log";

#[derive(Serialize, Deserialize)]
pub struct MachineRecord {
    pub name: String,
    pub role: Role,
    pub samples: Vec<Sample>,
    /// Only a server has this.
    pub link: Option<LinkCapacity>,
    /// A loader's loading, its traffic, and its reading back, as far as it got.
    pub phases: Vec<PhaseReport>,
    pub windows: Vec<LoaderWindow>,
    pub messages: MessageCounts,
    /// The rest is the conductor's.
    pub setting: DrillSetting,
    pub forming: Act,
    pub loading: Act,
    pub acts: Vec<Act>,
    pub reading_back: Act,
}

#[derive(Default, Serialize, Deserialize)]
pub struct DrillSetting {
    pub keys: usize,
    pub nodes: u16,
    pub is_read_back_a_sample: bool,
    /// Whether the loaders share one Zipf law.
    pub one_law: bool,
    /// The pod of each server.
    pub pods: BTreeMap<String, u32>,
}

/// What one loader saw from the start of one act to the start of the next.
#[derive(Serialize, Deserialize)]
pub struct LoaderWindow {
    pub from_unix_ms: u64,
    pub servers: Vec<HostCounts>,
    pub echoes: LatencyRecorder,
}

/// The requests and the echoes that went to one server.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct HostCounts {
    pub requests: HostTally,
    pub echoes: HostTally,
    /// The end of the last interval in which a request ended.
    pub last_unix_ms: u64,
}

impl HostCounts {
    /// The share of the requests that were answered late or failed.
    pub fn late_share(&self) -> f64 {
        self.requests.late() as f64 / self.requests.ended().max(1) as f64
    }

    pub fn add(&mut self, other: &Self) {
        self.requests.add(&other.requests);
        self.echoes.add(&other.echoes);
        self.last_unix_ms = self.last_unix_ms.max(other.last_unix_ms);
    }
}

/// One step of the load, one fault with its repair, or a phase before or after the traffic.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Act {
    pub name: String,
    pub from_unix_ms: u64,
    pub to_unix_ms: u64,
    /// The requests a second that all loaders offered together.
    pub rate: f64,
    pub zipf: f64,
    pub victims: Vec<String>,
    /// Since when `status` has said `protected`, if the act is a fault and it does so at the end.
    pub protected_unix_ms: Option<u64>,
    /// The CPU time of the conductor's controller.
    pub controller_cpu_seconds: f64,
    /// Each new summary of `status`, with its time.
    pub summaries: Vec<(u64, String)>,
}

impl Act {
    pub fn named(name: &str, from_unix_ms: u64) -> Self {
        Self { name: name.to_owned(), from_unix_ms, ..Self::default() }
    }

    /// Notes and prints that the act has ended.
    pub fn ended(mut self) -> Self {
        self.to_unix_ms = bench::unix_ms();
        let summary = self.summaries.last().map_or("", |(_, summary)| summary);
        eprintln!("{} ended after {:.1} s. {summary}", self.name, self.seconds());
        self
    }

    pub fn seconds(&self) -> f64 {
        self.to_unix_ms.saturating_sub(self.from_unix_ms) as f64 / 1e3
    }
}

impl MachineRecord {
    pub fn new(name: &str, role: Role) -> Self {
        Self {
            name: name.to_owned(),
            role,
            samples: Vec::new(),
            link: None,
            phases: Vec::new(),
            windows: Vec::new(),
            messages: MessageCounts::default(),
            setting: DrillSetting::default(),
            forming: Act::default(),
            loading: Act::default(),
            acts: Vec::new(),
            reading_back: Act::default(),
        }
    }

    /// The samples of the intervals between two moments.
    pub fn samples_in(&self, from_unix_ms: u64, to_unix_ms: u64) -> impl Iterator<Item = &Sample> {
        self.samples.iter().filter(move |it| from_unix_ms < it.unix_ms && it.unix_ms <= to_unix_ms)
    }

    pub fn growth(&self, from_unix_ms: u64, to_unix_ms: u64) -> Counts {
        let mut sum = Counts::default();
        self.samples_in(from_unix_ms, to_unix_ms).for_each(|sample| sum.add(&sample.growth));
        sum
    }

    pub fn save(&self, dir: &Path) -> anyhow::Result<()> {
        Ok(fs::write(dir.join(FILE_NAME), serde_json::to_vec(self)?)?)
    }

    /// Every record at any depth under `dir`, with its own directory.
    pub fn find_all(dir: &Path) -> anyhow::Result<Vec<(Self, PathBuf)>> {
        let mut records = Vec::new();
        for entry in fs::read_dir(dir).with_context(|| dir.display().to_string())? {
            let path = entry?.path();
            if path.is_dir() {
                records.extend(Self::find_all(&path)?);
            } else if path.ends_with(FILE_NAME) {
                records.push((serde_json::from_slice(&fs::read(&path)?)?, dir.to_owned()));
            }
        }
        Ok(records)
    }
}

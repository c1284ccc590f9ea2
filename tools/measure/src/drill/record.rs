//! What one machine keeps of a drill.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use bench::BenchReport;
use serde::{Deserialize, Serialize};

use super::counters::Counters;
use super::messages::MessageCounts;
use super::plan::Role;

const FILE_NAME: &str = "record.json";
/// The log of the machine's server or controller, which lies beside its record.
pub const LOG_NAME: &str = "stripewell.log";

#[derive(Serialize, Deserialize)]
pub struct MachineRecord {
    pub name: String,
    pub role: Role,
    pub counters: Vec<Counters>,
    /// What plain TCP brought a server, while every server sent to the next.
    pub link_bytes_per_s: Option<f64>,
    /// A loader's traffic, and then its reading back of every key.
    pub bench: Option<BenchReport>,
    pub messages: MessageCounts,
    /// The rest is the conductor's.
    pub keys: usize,
    pub formed_seconds: f64,
    pub loaded_seconds: f64,
    pub acts: Vec<Act>,
}

/// One step of the load, or one fault with its repair.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Act {
    pub name: String,
    pub from_unix_ms: u64,
    pub to_unix_ms: u64,
    /// The requests a second that all loaders offered together.
    pub rate: f64,
    pub victims: Vec<String>,
    /// Since when `status` has said `protected`, if the act is a fault and it does so at the end.
    pub protected_unix_ms: Option<u64>,
    /// The CPU time of the conductor's controller.
    pub controller_cpu_seconds: f64,
    /// Each new summary of `status`, with its time.
    pub summaries: Vec<(u64, String)>,
}

impl MachineRecord {
    pub fn new(name: &str, role: Role) -> Self {
        Self {
            name: name.to_owned(),
            role,
            counters: Vec::new(),
            link_bytes_per_s: None,
            bench: None,
            messages: MessageCounts::default(),
            keys: 0,
            formed_seconds: 0.0,
            loaded_seconds: 0.0,
            acts: Vec::new(),
        }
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

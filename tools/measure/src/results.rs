//! Every run of a suite, as it is saved.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::experiment::Contender;
use crate::figure::Figure;

/// The results of a suite, by the name of the experiment.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SuiteResults(pub BTreeMap<String, ExperimentResults>);

#[derive(Clone, Serialize, Deserialize)]
pub struct ExperimentResults {
    /// When, on what machine, and with which programs.
    pub setting: String,
    pub runs: BTreeMap<Contender, Vec<RunResult>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RunResult {
    pub figures: BTreeMap<Figure, f64>,
    /// The figures of each case, if one run goes through several.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub cases: BTreeMap<String, BTreeMap<Figure, f64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeline: Option<LatencyTimeline>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub failure: Option<String>,
}

/// Latency through a fault.
#[derive(Clone, Serialize, Deserialize)]
pub struct LatencyTimeline {
    pub interval_s: f64,
    pub read_p99_us: Vec<f64>,
    pub write_p99_us: Vec<f64>,
    /// What happened, and after how many seconds.
    pub marks: Vec<(String, f64)>,
}

impl RunResult {
    pub fn with(mut self, figure: Figure, value: f64) -> Self {
        self.figures.insert(figure, (value * 1e4).round() / 1e4);
        self
    }

    /// Adds the figures of `part` to those of one case.
    pub fn with_case(mut self, case: &str, part: Self) -> Self {
        self.cases.entry(case.to_owned()).or_default().extend(part.figures);
        self
    }

    pub fn value(&self, figure: Figure, case: &str) -> Option<f64> {
        self.cases.get(case).unwrap_or(&self.figures).get(&figure).copied()
    }
}

impl SuiteResults {
    /// Loads a suite's saved results, which are empty if it was never measured.
    pub fn load(folder: &Path, suite: &str) -> anyhow::Result<Self> {
        let path = folder.join(format!("{suite}.json"));
        if !path.exists() {
            return Ok(Self::default());
        }
        serde_json::from_slice(&fs::read(&path)?).with_context(|| path.display().to_string())
    }

    /// Replaces these experiments' saved runs, and keeps the others'.
    pub fn save(&self, folder: &Path, suite: &str) -> anyhow::Result<()> {
        let mut all = Self::load(folder, suite)?;
        all.0.extend(self.0.clone());
        fs::create_dir_all(folder)?;
        let json = serde_json::to_string_pretty(&all)? + "\n";
        Ok(fs::write(folder.join(format!("{suite}.json")), json)?)
    }

    /// Each failed run: its experiment, its contender and the reason.
    pub fn failures(&self) -> impl Iterator<Item = (&str, Contender, &str)> {
        self.0.iter().flat_map(|(name, record)| {
            record.runs.iter().flat_map(move |(&contender, runs)| {
                let reasons = runs.iter().filter_map(|run| run.failure.as_deref());
                reasons.map(move |reason| (name.as_str(), contender, reason))
            })
        })
    }
}

//! What a run has seen so far: its clock, its timeline, and every broken promise.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use testkit::{Slot, SlotSet};

use crate::history::{HistoryEntry, NEVER};
use crate::timeline::Timeline;

/// Further failures would add no information, and are dropped.
const MAX_FAILURES: usize = 20;
/// The promise on memory counts the data that was live within this long.
const RAW_DATA_MEMORY: Duration = Duration::from_secs(20);

/// A broken promise.
#[derive(Clone, Debug)]
pub struct BrokenPromise {
    /// When the failure was found, measured from the start of the run.
    pub at: Duration,
    /// What went wrong.
    pub headline: String,
    /// The whole history of the key concerned, if there is one.
    pub details: String,
}

/// What a run has seen so far. Clones share it.
#[derive(Clone)]
pub struct RunRecord {
    start: Instant,
    timeline: Arc<Mutex<Timeline>>,
    findings: Arc<Mutex<Findings>>,
}

#[derive(Default)]
struct Findings {
    failures: Vec<BrokenPromise>,
    checked_keys: u64,
    hangs: Vec<HistoryEntry>,
    losses: Vec<(SlotSet, Range<Duration>)>,
    /// The keys under test that count as raw data, by name.
    live_keys: BTreeMap<String, LiveKey>,
}

struct LiveKey {
    slot: Slot,
    /// The most that any request may have left in it.
    bytes: u64,
    counts_until: Duration,
}

impl Default for RunRecord {
    fn default() -> Self {
        Self { start: Instant::now(), timeline: Arc::default(), findings: Arc::default() }
    }
}

impl RunRecord {
    /// The time since the run started.
    pub fn now(&self) -> Duration {
        self.start.elapsed()
    }

    /// The run's requests and faults over time.
    pub fn timeline(&self) -> MutexGuard<'_, Timeline> {
        self.timeline.lock().unwrap()
    }

    fn findings(&self) -> MutexGuard<'_, Findings> {
        self.findings.lock().unwrap()
    }

    /// The promises that were broken.
    pub fn failures(&self) -> Vec<BrokenPromise> {
        self.findings().failures.clone()
    }

    /// Whether any promise was broken.
    pub fn has_failed(&self) -> bool {
        !self.findings().failures.is_empty()
    }

    /// How many keys have had their histories found linearizable.
    pub fn checked_keys(&self) -> u64 {
        self.findings().checked_keys
    }

    pub(crate) fn count_checked_key(&self) {
        self.findings().checked_keys += 1;
    }

    /// Runs `step` and records its error as a failure. Does nothing if the run has already failed.
    pub(crate) fn require(&self, step: impl FnOnce() -> anyhow::Result<()>) {
        if !self.has_failed()
            && let Err(error) = step()
        {
            self.fail(format!("{error:#}"));
        }
    }

    pub(crate) fn fail(&self, headline: String) {
        self.fail_with_details(headline, "");
    }

    pub(crate) fn fail_with_details(&self, headline: String, details: &str) {
        let failures = &mut self.findings().failures;
        if failures.len() < MAX_FAILURES {
            failures.push(BrokenPromise { at: self.now(), headline, details: details.to_owned() });
        }
    }

    /// Records a request that outlasted the longest client timeout.
    pub(crate) fn add_hang(&self, entry: HistoryEntry) {
        self.findings().hangs.push(entry);
    }

    pub(crate) fn hangs(&self) -> Vec<HistoryEntry> {
        self.findings().hangs.clone()
    }

    /// Records that a request is about to be sent, which may make a key this large.
    pub(crate) fn note_key_size(&self, name: &str, slot: Slot, bytes: u64) {
        let mut findings = self.findings();
        let key = findings.live_keys.entry(name.to_owned());
        let key = key.or_insert(LiveKey { slot, bytes, counts_until: NEVER });
        key.bytes = key.bytes.max(bytes);
    }

    pub(crate) fn note_key_deleted(&self, name: &str) {
        if let Some(key) = self.findings().live_keys.get_mut(name) {
            key.counts_until = self.now() + RAW_DATA_MEMORY;
        }
    }

    /// The slot and the size of each key under test that counts as raw data.
    pub(crate) fn recently_live_keys(&self) -> Vec<(Slot, u64)> {
        let (now, mut findings) = (self.now(), self.findings());
        findings.live_keys.retain(|_, key| now < key.counts_until);
        findings.live_keys.values().map(|key| (key.slot, key.bytes)).collect()
    }

    /// Lets the keys of `slots` vanish while `accept` runs.
    pub(crate) fn excuse_loss<T>(&self, slots: &SlotSet, accept: impl FnOnce() -> T) -> T {
        self.findings().losses.push((slots.clone(), self.now()..NEVER));
        let outcome = accept();
        self.findings().losses.last_mut().expect("it was just added").1.end = self.now();
        outcome
    }

    /// The spans in which the keys of `slot` were allowed to vanish.
    pub(crate) fn losses_of(&self, slot: Slot) -> Vec<Range<Duration>> {
        let losses = &self.findings().losses;
        losses.iter().filter(|(slots, _)| slots.contains(slot)).map(|it| it.1.clone()).collect()
    }
}

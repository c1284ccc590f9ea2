//! Decides when the node trains a dictionary, and whether it adopts the result.
//!
//! A *round* collects samples and makes a [`TrainingJob`] of them, which the node's driver runs off
//! the event loop. Rounds grow rarer while they change nothing, and come sooner when clients' writes
//! begin to compress differently. The lanes then take up an adopted dictionary by repacking.

use std::time::Duration;

use cluster::{ClockReading, ClusterMap, CompressionMode, MonoTime, NodeId};
use compression::{Codec, Dictionary, MAX_DICTIONARY_BYTES, SampleScore, Samples};
use keyspace::{TrainedDictionary, ValueCompressor};

use crate::jobs::{Job, JobTable};
use crate::lanes::LaneTable;
use crate::memory::limits::TrainingLimits;

/// How many times as large as a dictionary its samples should be, and must be.
const SAMPLES_PER_DICTIONARY: usize = 24;
const MIN_SAMPLES_PER_DICTIONARY: usize = 8;
/// A new dictionary must take less than this share of the memory that the present one does.
const ADOPTION_THRESHOLD: f64 = 0.97;
/// A change by this factor in how writes compress brings the next round forward, by the next factor.
const DRIFT_THRESHOLD: f64 = 1.05;
const DRIFT_SPEEDUP: u32 = 16;

/// The work of one round, which takes up to about 0.2 s.
pub struct TrainingJob {
    samples: Samples,
    codec: Codec,
    max_bytes: usize,
    /// The dictionary to beat.
    rival: Option<Dictionary>,
    /// How it did at the last training. If it still does, no other is trained.
    last_training: Option<TrainingSummary>,
    /// The raw data that one copy of a dictionary serves.
    lane_bytes: u64,
    sampled_ms: u64,
}

/// What came of a [`TrainingJob`].
pub struct TrainingOutcome {
    winner: Option<TrainedDictionary>,
    had_rival: bool,
    /// `None` if nothing was trained.
    summary: Option<TrainingSummary>,
}

#[derive(Clone, Copy)]
struct TrainingSummary {
    max_bytes: usize,
    /// The share of memory that the samples took with the better dictionary.
    best_share: f64,
}

impl TrainingJob {
    /// Trains a dictionary, and compares it with the present one on samples that neither has seen.
    pub fn run(self) -> TrainingOutcome {
        self.run_with(compression::train)
    }

    /// The outcome of a job that trains nothing, or cannot be run.
    pub fn without_training(&self) -> TrainingOutcome {
        TrainingOutcome { winner: None, had_rival: self.rival.is_some(), summary: None }
    }

    /// The same as [`Self::run`], with a quicker trainer than [`compression::train`], for a simulation.
    pub fn run_with(
        self,
        train: impl FnOnce(&Samples, usize) -> Option<Dictionary>,
    ) -> TrainingOutcome {
        let memory_share = |dictionary: &Dictionary| {
            self.samples.score(self.codec, dictionary).stored_share()
                + dictionary.bytes().len() as f64 / self.lane_bytes as f64
        };
        let (max_bytes, trained_ms) = (self.max_bytes, self.sampled_ms);
        let rival_share = self.rival.as_ref().map_or(1.0, memory_share).min(1.0);
        let is_unchanged = |last: TrainingSummary| {
            max_bytes < 2 * last.max_bytes && !has_drifted(last.best_share, rival_share)
        };
        if self.rival.is_some() && self.last_training.is_some_and(is_unchanged) {
            return self.without_training();
        }
        let winner = train(&self.samples, max_bytes)
            .map(|dictionary| (memory_share(&dictionary), dictionary))
            .filter(|&(share, _)| share < ADOPTION_THRESHOLD * rival_share);
        let best_share = winner.as_ref().map_or(rival_share, |&(share, _)| share);
        TrainingOutcome {
            winner: winner.map(|(_, dictionary)| TrainedDictionary { dictionary, trained_ms }),
            summary: Some(TrainingSummary { max_bytes, best_share }),
            ..self.without_training()
        }
    }
}

/// The codec with which a cluster in this `mode` compresses.
pub fn codec_of(mode: CompressionMode) -> Option<Codec> {
    match mode {
        CompressionMode::None => None,
        CompressionMode::Fast => Some(Codec::Fast),
        CompressionMode::Tight => Some(Codec::Tight),
    }
}

fn has_drifted(earlier_share: f64, share: f64) -> bool {
    (share / earlier_share).max(earlier_share / share) > DRIFT_THRESHOLD
}

enum RoundStage {
    Waiting,
    Sampling,
    Ready(Box<TrainingJob>),
    Training,
    /// The job's samples are of data that is all gone, so its outcome is to be dropped.
    Abandoned,
}

pub struct TrainingScheduler {
    limits: TrainingLimits,
    stage: RoundStage,
    /// When the last round began to sample.
    began: MonoTime,
    interval: Duration,
    /// The compressor's totals when the present window of writes began.
    window_start: SampleScore,
    /// How the last whole window compressed, and how the last one before the last round did.
    latest_share: Option<f64>,
    baseline: Option<f64>,
    /// The size that a dictionary could have at the last round.
    last_dictionary_bytes: usize,
    has_drifted: bool,
    last_training: Option<TrainingSummary>,
    pub adopted: u64,
}

impl Job for TrainingScheduler {
    fn handle_map(&mut self, table: &mut JobTable<'_>, map: &ClusterMap, _: NodeId) {
        self.set_mode(table.compressor_mut(), map.settings.compression);
    }

    fn tick(&mut self, table: &mut JobTable<'_>) {
        let (lane_bytes, clocks) = (typical_lane_bytes(table), table.clocks);
        self.review(table.compressor_mut(), lane_bytes, clocks);
    }
}

/// The raw data of the lane that the average byte is in, as of the last statistics.
fn typical_lane_bytes(table: &LaneTable) -> u64 {
    let sizes = || table.data_lanes().map(|(_, data)| u128::from(data.progress().usage.raw_bytes));
    (sizes().map(|size| size * size).sum::<u128>() / sizes().sum::<u128>().max(1)) as u64
}

impl TrainingScheduler {
    pub fn new(limits: TrainingLimits, compressor: &mut ValueCompressor, now: MonoTime) -> Self {
        compressor.min_data_per_dictionary = limits.data_per_dictionary / 4;
        compressor.max_dictionary_age = 2 * limits.renewal_age;
        Self {
            limits,
            stage: RoundStage::Waiting,
            began: now,
            interval: limits.min_interval,
            window_start: SampleScore::default(),
            latest_share: None,
            baseline: None,
            last_dictionary_bytes: 0,
            has_drifted: false,
            last_training: None,
            adopted: 0,
        }
    }

    fn set_mode(&mut self, compressor: &mut ValueCompressor, mode: CompressionMode) {
        let codec = codec_of(mode);
        if std::mem::replace(&mut compressor.codec, codec) != codec {
            self.interval = self.limits.min_interval;
        }
    }

    /// `lane_bytes` is the raw data of a typical lane.
    fn review(&mut self, compressor: &mut ValueCompressor, lane_bytes: u64, clocks: ClockReading) {
        let (now, unix_ms) = (clocks.instant, clocks.unix_us / 1000);
        let Some(codec) = compressor.codec.filter(|_| lane_bytes > 0) else {
            return self.forget_data(compressor);
        };
        let dictionary_bytes = MAX_DICTIONARY_BYTES
            .min((lane_bytes / u64::from(self.limits.data_per_dictionary)) as usize);
        let limits = self.limits;
        self.watch_for_drift(compressor.written);
        match self.stage {
            RoundStage::Waiting if dictionary_bytes >= limits.min_dictionary_bytes => {
                let is_urgent =
                    self.has_drifted || dictionary_bytes >= 2 * self.last_dictionary_bytes;
                let interval = self.interval / if is_urgent { DRIFT_SPEEDUP } else { 1 };
                if now - self.began >= interval.max(limits.min_interval) {
                    let ample_bytes = if compressor.newest.is_some() {
                        dictionary_bytes * SAMPLES_PER_DICTIONARY
                    } else {
                        0
                    };
                    compressor.sampler.begin(ample_bytes.max(limits.first_sample_bytes));
                    (self.stage, self.began) = (RoundStage::Sampling, now);
                    (self.baseline, self.has_drifted) = (self.latest_share, false);
                    self.last_dictionary_bytes = dictionary_bytes;
                }
            }
            RoundStage::Sampling
                if compressor.sampler.is_full() || now - self.began >= limits.min_interval =>
            {
                let samples = compressor.sampler.finish();
                let is_young = |it: &&TrainedDictionary| {
                    Duration::from_millis(unix_ms.abs_diff(it.trained_ms)) < limits.renewal_age
                };
                self.stage = RoundStage::Ready(Box::new(TrainingJob {
                    max_bytes: dictionary_bytes.min(samples.bytes() / MIN_SAMPLES_PER_DICTIONARY),
                    samples,
                    codec,
                    rival: compressor
                        .newest
                        .as_ref()
                        .filter(is_young)
                        .map(|it| Dictionary::new(it.dictionary.bytes())),
                    // A change can leave the share as it was, so the rarest rounds train regardless.
                    last_training: self
                        .last_training
                        .filter(|_| self.interval < limits.max_interval),
                    lane_bytes,
                    sampled_ms: unix_ms,
                }));
            }
            _ => {}
        }
    }

    #[inline]
    pub fn poll_job(&mut self) -> Option<TrainingJob> {
        if !matches!(self.stage, RoundStage::Ready(_)) {
            return None;
        }
        let RoundStage::Ready(job) = std::mem::replace(&mut self.stage, RoundStage::Training)
        else {
            unreachable!()
        };
        Some(*job)
    }

    pub fn handle_outcome(&mut self, compressor: &mut ValueCompressor, outcome: TrainingOutcome) {
        let RoundStage::Training = std::mem::replace(&mut self.stage, RoundStage::Waiting) else {
            return;
        };
        self.last_training = outcome.summary.or(self.last_training);
        if outcome.winner.is_some() {
            self.adopted += 1;
            self.interval = self.limits.min_interval;
            compressor.newest = outcome.winner;
        } else if outcome.had_rival {
            self.interval = self.limits.max_interval.min(2 * self.interval);
        } else {
            self.interval = self.limits.max_first_interval.min(2 * self.interval);
            compressor.newest = None;
        }
    }

    /// Drops every piece of a value that is held outside the lanes.
    fn forget_data(&mut self, compressor: &mut ValueCompressor) {
        compressor.sampler.finish();
        compressor.newest = None;
        self.interval = self.limits.min_interval;
        self.stage = match self.stage {
            RoundStage::Training | RoundStage::Abandoned => RoundStage::Abandoned,
            _ => RoundStage::Waiting,
        };
    }

    fn watch_for_drift(&mut self, written: SampleScore) {
        let window = SampleScore {
            raw_bytes: written.raw_bytes - self.window_start.raw_bytes,
            stored_bytes: written.stored_bytes - self.window_start.stored_bytes,
        };
        if window.raw_bytes >= self.limits.drift_window_bytes {
            self.window_start = written;
            let share = window.stored_share();
            self.latest_share = Some(share);
            self.has_drifted |= has_drifted(*self.baseline.get_or_insert(share), share);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_that_compress_worse_after_a_lull_bring_the_next_round_forward() {
        let mut compressor = ValueCompressor::default();
        let mut scheduler =
            TrainingScheduler::new(TrainingLimits::REAL, &mut compressor, MonoTime(0));
        // Runs ticks, in each of which a mebibyte is written at `percent` if that is given. Returns
        // how many rounds there were.
        let mut now_us = 0;
        let mut run = |ticks, percent: Option<u64>| {
            let mut rounds = 0;
            for _ in 0..ticks {
                now_us += 100_000;
                compressor.written.raw_bytes += percent.map_or(0, |_| 1 << 20);
                compressor.written.stored_bytes += percent.map_or(0, |it| (it << 20) / 100);
                let clocks = ClockReading { instant: MonoTime(now_us), unix_us: now_us };
                scheduler.review(&mut compressor, 1 << 30, clocks);
                if scheduler.poll_job().is_some() {
                    let outcome = TrainingOutcome { winner: None, had_rival: true, summary: None };
                    scheduler.handle_outcome(&mut compressor, outcome);
                    rounds += 1;
                }
            }
            rounds
        };
        run(100, Some(30));
        run(1300, None);
        assert_eq!(run(200, Some(30)), 0);
        run(1100, None);
        assert_eq!(run(200, Some(60)), 1);
    }
}

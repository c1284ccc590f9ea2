//! What a benchmark saw. Threads, intervals and whole instances all add up the same way.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::args::BenchPhase;
use crate::host_tally::HostTally;
use crate::latencies::LatencyRecorder;

const MAX_EXAMPLES: usize = 10;

/// The result of a benchmark.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BenchReport {
    /// The phases, in order.
    pub phases: Vec<PhaseReport>,
}

/// The result of one phase.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhaseReport {
    /// Which phase this was.
    pub phase: BenchPhase,
    /// When the phase began.
    pub started_unix_ms: u64,
    /// For how long the phase made requests.
    pub seconds: f64,
    /// Answered requests a second.
    pub throughput: f64,
    /// All the phase's requests.
    pub total: RequestStats,
    /// The length of each step of the timeline.
    pub interval_ms: u64,
    /// The requests that ended in each interval.
    pub timeline: Vec<RequestStats>,
}

/// Statistics of a set of requests. Each is timed from when it was due until its answer, through
/// every retry, which avoids coordinated omission.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RequestStats {
    /// Answered reads, except of the hot key.
    pub reads: LatencyRecorder,
    /// Answered writes and deletions, except of the hot key.
    pub writes: LatencyRecorder,
    /// Answered reads of the hot key.
    #[serde(skip_serializing_if = "is_empty")]
    pub hot_reads: LatencyRecorder,
    /// Answered writes to the hot key.
    #[serde(skip_serializing_if = "is_empty")]
    pub hot_writes: LatencyRecorder,
    /// The longest that any key kept a read waiting, whether or not it was answered in the end.
    pub read_outage_ms: f64,
    /// The same for writes.
    pub write_outage_ms: f64,
    /// The longest that a request was due before it was first sent. This part of a latency was
    /// spent in the benchmark, for want of a connection with room or of CPU.
    pub unsent_ms: f64,
    /// Reads that found a value.
    pub found: u64,
    /// The bytes of those keys and values. In the verify phase, this is the raw data.
    pub found_bytes: u64,
    /// With `--counters`, the highest count that an answer showed.
    pub highest_count: u64,
    /// Failed attempts by kind: the server's in capitals, and the client's own in lower case.
    pub errors: BTreeMap<String, u64>,
    /// Requests that were given up.
    pub unanswered: u64,
    /// Requests of an open loop that got `OVERLOADED`, and were not sent again.
    pub dropped: u64,
    /// Answers that were corrupt, stale or missing.
    pub wrong: u64,
    /// The first few wrong answers.
    pub wrong_examples: Vec<String>,
    /// The requests by host. JSON leaves these out, since they would outweigh the rest of a timeline.
    #[serde(skip)]
    pub hosts: BTreeMap<String, HostTally>,
}

fn is_empty(latencies: &LatencyRecorder) -> bool {
    latencies.count() == 0
}

impl BenchReport {
    /// All the phases together.
    pub fn total(&self) -> RequestStats {
        self.phases.iter().map(|phase| &phase.total).collect()
    }

    /// Adds the report of an instance that ran beside this one.
    pub fn merge(&mut self, other: Self) -> anyhow::Result<()> {
        let shape = |report: &Self| -> Vec<_> {
            report.phases.iter().map(|phase| (phase.phase, phase.interval_ms)).collect()
        };
        ensure!(shape(self) == shape(&other), "merge reports of the same --phases and --interval");
        self.phases.iter_mut().zip(other.phases).for_each(|(ours, theirs)| ours.merge(theirs));
        Ok(())
    }
}

impl PhaseReport {
    pub(crate) fn new(
        phase: BenchPhase,
        started_unix_ms: u64,
        length: Duration,
        interval: Duration,
        timeline: Vec<RequestStats>,
    ) -> Self {
        let total: RequestStats = timeline.iter().collect();
        let seconds = length.as_secs_f64();
        let throughput = total.answered() as f64 / seconds;
        let interval_ms = interval.as_millis() as u64;
        Self { phase, started_unix_ms, seconds, throughput, total, interval_ms, timeline }
    }

    /// The requests of the intervals that lie wholly between two moments.
    pub fn between(&self, from_unix_ms: u64, to_unix_ms: u64) -> RequestStats {
        let first = from_unix_ms.saturating_sub(self.started_unix_ms).div_ceil(self.interval_ms);
        let end = to_unix_ms.saturating_sub(self.started_unix_ms) / self.interval_ms;
        self.timeline.iter().take(end as usize).skip(first as usize).collect()
    }

    /// Adds the same phase of another instance. One that started late lengthens the phase, so throughput is never overstated.
    pub fn merge(&mut self, mut later: Self) {
        if later.started_unix_ms < self.started_unix_ms {
            std::mem::swap(self, &mut later);
        }
        let lag_ms = later.started_unix_ms - self.started_unix_ms;
        let lag_intervals = ((lag_ms + self.interval_ms / 2) / self.interval_ms) as usize;
        for (index, stats) in later.timeline.iter().enumerate() {
            add_at(&mut self.timeline, lag_intervals + index, stats);
        }
        self.total.add(&later.total);
        self.seconds = self.seconds.max(lag_ms as f64 / 1e3 + later.seconds);
        self.throughput = self.total.answered() as f64 / self.seconds;
    }
}

pub(crate) fn add_at(timeline: &mut Vec<RequestStats>, index: usize, stats: &RequestStats) {
    if timeline.len() <= index {
        timeline.resize_with(index + 1, RequestStats::default);
    }
    timeline[index].add(stats);
}

impl RequestStats {
    /// How many requests were answered.
    pub fn answered(&self) -> u64 {
        self.classes().iter().map(|(_, latencies)| latencies.count()).sum()
    }

    pub(crate) fn classes(&self) -> [(&'static str, &LatencyRecorder); 4] {
        [
            ("reads", &self.reads),
            ("writes", &self.writes),
            ("hot reads", &self.hot_reads),
            ("hot writes", &self.hot_writes),
        ]
    }

    pub(crate) fn count_errors(&mut self, kind: &str, errors: u64) {
        match self.errors.get_mut(kind) {
            Some(count) => *count += errors,
            None => _ = self.errors.insert(kind.to_owned(), errors),
        }
    }

    pub(crate) fn count_wrong(&mut self, example: String) {
        self.wrong += 1;
        self.wrong_examples.push(example);
        self.wrong_examples.truncate(MAX_EXAMPLES);
    }

    fn add(&mut self, other: &Self) {
        self.reads.add(&other.reads);
        self.writes.add(&other.writes);
        self.hot_reads.add(&other.hot_reads);
        self.hot_writes.add(&other.hot_writes);
        self.read_outage_ms = self.read_outage_ms.max(other.read_outage_ms);
        self.write_outage_ms = self.write_outage_ms.max(other.write_outage_ms);
        self.unsent_ms = self.unsent_ms.max(other.unsent_ms);
        self.found += other.found;
        self.found_bytes += other.found_bytes;
        self.highest_count = self.highest_count.max(other.highest_count);
        other.errors.iter().for_each(|(kind, &errors)| self.count_errors(kind, errors));
        self.unanswered += other.unanswered;
        self.dropped += other.dropped;
        self.wrong += other.wrong;
        self.wrong_examples.extend_from_slice(&other.wrong_examples);
        self.wrong_examples.truncate(MAX_EXAMPLES);
        for (host, tally) in &other.hosts {
            self.hosts.entry(host.clone()).or_default().add(tally);
        }
    }
}

impl<'a> FromIterator<&'a RequestStats> for RequestStats {
    fn from_iter<I: IntoIterator<Item = &'a RequestStats>>(tallies: I) -> Self {
        let mut sum = Self::default();
        tallies.into_iter().for_each(|stats| sum.add(stats));
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two seconds of 100 reads a second, by way of JSON.
    fn saved_report(started_unix_ms: u64, latency: Duration) -> BenchReport {
        let mut stats = RequestStats::default();
        (0..100).for_each(|_| stats.reads.record(latency));
        let second = Duration::from_secs(1);
        let phase =
            PhaseReport::new(BenchPhase::Run, started_unix_ms, 2 * second, second, vec![stats; 2]);
        let json = serde_json::to_string(&BenchReport { phases: vec![phase] }).unwrap();
        serde_json::from_str(&json).unwrap()
    }

    #[test]
    fn saved_reports_merge_by_the_clock() {
        let mut report = saved_report(6000, Duration::from_secs(1));
        report.merge(saved_report(5000, Duration::from_micros(50))).unwrap();

        let run = &report.phases[0];
        assert_eq!(
            run.timeline.iter().map(RequestStats::answered).collect::<Vec<_>>(),
            [100, 200, 100]
        );
        assert_eq!(run.seconds, 3.0);
        assert_eq!(run.between(5500, 7900).answered(), 200);
        let reads = run.total.reads.percentiles();
        assert!((50.0..51.0).contains(&reads.p50_us) && (1e6..1.01e6).contains(&reads.p99_us));
    }
}

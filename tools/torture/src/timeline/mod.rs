//! Requests and faults over time, in a fixed amount of memory.

mod picture;

use std::ops::{AddAssign, Range};
use std::time::Duration;

use crate::history::HistoryEntry;

/// When a run outgrows this many columns, neighbours merge.
const MAX_COLUMNS: usize = 1200;
const FIRST_COLUMN_SPAN: Duration = Duration::from_millis(100);
const BUCKETS_PER_DOUBLING: f64 = 4.0;
const BUCKETS: usize = 104;

/// A category of faults, which is one row of the picture.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FaultCategory {
    /// A node is killed.
    Kill,
    /// A node is frozen.
    Pause,
    /// Links lag, are cut or are reset.
    Link,
    /// A controller or a member of etcd is killed or frozen.
    Control,
    /// More than m nodes fail at once.
    BeyondParity,
    /// A node joins or is drained.
    Membership,
    /// A bit flips.
    Flip,
    /// A state directory is removed or tampered with.
    StateDir,
}

impl FaultCategory {
    /// Every category.
    pub const ALL: [Self; 8] = [
        Self::Kill,
        Self::Pause,
        Self::Link,
        Self::Control,
        Self::BeyondParity,
        Self::Membership,
        Self::Flip,
        Self::StateDir,
    ];

    /// The category's label in the picture.
    pub fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Pause => "pause",
            Self::Link => "link",
            Self::Control => "control plane",
            Self::BeyondParity => "more than m",
            Self::Membership => "join or drain",
            Self::Flip => "bit flip",
            Self::StateDir => "state directory",
        }
    }
}

/// One fault.
#[derive(Clone, Debug)]
pub struct FaultMark {
    /// From when the fault was injected until it was healed.
    pub span: Range<Duration>,
    /// The fault's category.
    pub category: FaultCategory,
    /// What was done to whom.
    pub label: String,
}

/// Counts of requests, by outcome.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestCounts {
    /// Reads that were answered.
    pub reads: u64,
    /// Writes that were answered.
    pub writes: u64,
    /// Requests that were refused or never sent.
    pub refused: u64,
    /// Requests whose outcome is unknown.
    pub unknown: u64,
}

impl AddAssign for RequestCounts {
    fn add_assign(&mut self, other: Self) {
        self.reads += other.reads;
        self.writes += other.writes;
        self.refused += other.refused;
        self.unknown += other.unknown;
    }
}

/// The requests that began in one stretch of time.
#[derive(Clone)]
struct TimelineColumn {
    counts: RequestCounts,
    /// Answered requests, by the logarithm of their microseconds.
    latencies: [u32; BUCKETS],
}

impl TimelineColumn {
    const EMPTY: Self = Self {
        counts: RequestCounts { reads: 0, writes: 0, refused: 0, unknown: 0 },
        latencies: [0; BUCKETS],
    };

    fn merge(columns: &[Self]) -> Self {
        columns.iter().fold(Self::EMPTY, |mut sum, column| {
            sum.counts += column.counts;
            sum.latencies.iter_mut().zip(column.latencies).for_each(|(sum, count)| *sum += count);
            sum
        })
    }

    /// The `share` quantile of the answered requests' latencies, in microseconds.
    fn quantile_us(&self, share: f64) -> Option<f64> {
        let rank = (((self.counts.reads + self.counts.writes) as f64 * share).ceil() as u32).max(1);
        let mut seen = 0;
        let bucket = self.latencies.iter().position(|count| {
            seen += count;
            seen >= rank
        })?;
        Some(((bucket as f64 + 0.5) / BUCKETS_PER_DOUBLING).exp2())
    }
}

/// Requests and faults over time.
pub struct Timeline {
    column_span: Duration,
    columns: Vec<TimelineColumn>,
    /// The faults, in order.
    pub marks: Vec<FaultMark>,
}

impl Default for Timeline {
    fn default() -> Self {
        Self { column_span: FIRST_COLUMN_SPAN, columns: Vec::new(), marks: Vec::new() }
    }
}

impl Timeline {
    pub(crate) fn add_request(&mut self, entry: &HistoryEntry) {
        let column = self.column_at(entry.span.start);
        match &entry.outcome {
            Ok(_) if entry.op.is_read() => column.counts.reads += 1,
            Ok(_) => column.counts.writes += 1,
            Err(miss) if miss.is_open() => column.counts.unknown += 1,
            Err(_) => column.counts.refused += 1,
        }
        if entry.outcome.is_ok() {
            let micros = (entry.span.end - entry.span.start).as_micros() as f64;
            column.latencies[((micros.log2() * BUCKETS_PER_DOUBLING) as usize).min(BUCKETS - 1)] +=
                1;
        }
    }

    fn column_at(&mut self, time: Duration) -> &mut TimelineColumn {
        while time >= self.column_span * MAX_COLUMNS as u32 {
            self.columns = self.columns.chunks(2).map(TimelineColumn::merge).collect();
            self.column_span *= 2;
        }
        let index = (time.as_nanos() / self.column_span.as_nanos()) as usize;
        self.columns.resize(self.columns.len().max(index + 1), TimelineColumn::EMPTY);
        &mut self.columns[index]
    }

    /// The counts of the requests that began in about this `span`, and these quantiles of their latencies.
    pub fn during<const N: usize>(
        &self,
        span: Range<Duration>,
        shares: [f64; N],
    ) -> (RequestCounts, [Duration; N]) {
        let [first, last] = [span.start, span.end]
            .map(|it| (it.div_duration_f64(self.column_span) as usize).min(self.columns.len()));
        let sum = TimelineColumn::merge(&self.columns[first..last]);
        let latency = |share| Duration::from_micros(sum.quantile_us(share).unwrap_or(0.0) as u64);
        (sum.counts, shares.map(latency))
    }

    /// The counts of all requests so far.
    pub fn total(&self) -> RequestCounts {
        self.columns.iter().fold(RequestCounts::default(), |mut sum, column| {
            sum += column.counts;
            sum
        })
    }
}

//! A histogram of latencies that can be saved and added to another.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Deserializer, Serializer, V2DeflateSerializer};
use serde::{Deserialize, Serialize};

const RESOLUTION_NS: u64 = 64;

/// How long requests took, to within 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "SavedLatencies", try_from = "SavedLatencies")]
pub struct LatencyRecorder(Histogram<u64>);

/// The figures of a [`LatencyRecorder`] that people ask for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Percentiles {
    /// How many requests there were.
    pub count: u64,
    /// The median.
    pub p50_us: f64,
    /// The 99th percentile.
    pub p99_us: f64,
    /// The 99.9th percentile.
    pub p999_us: f64,
    /// The slowest.
    pub max_us: f64,
}

impl LatencyRecorder {
    /// How many requests there were.
    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// The usual figures; all zero if there were no requests.
    pub fn percentiles(&self) -> Percentiles {
        let micros = |quantile| match self.count() {
            0 => 0.0,
            _ => (self.0.value_at_quantile(quantile) / 100) as f64 / 10.0,
        };
        Percentiles {
            count: self.count(),
            p50_us: micros(0.5),
            p99_us: micros(0.99),
            p999_us: micros(0.999),
            max_us: micros(1.0),
        }
    }

    /// Counts the requests of `other` too.
    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    /// How many requests took no longer than `limit`.
    pub fn count_within(&self, limit: Duration) -> u64 {
        self.0.count_between(0, limit.as_nanos() as u64)
    }

    /// Counts one request.
    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_nanos() as u64).expect("the histogram grows as needed");
    }
}

impl Default for LatencyRecorder {
    fn default() -> Self {
        let mut histogram = Histogram::new_with_bounds(RESOLUTION_NS, 2 * RESOLUTION_NS, 2)
            .expect("the bounds are valid");
        histogram.auto(true);
        Self(histogram)
    }
}

/// The figures for people, beside the histogram in HdrHistogram's own format, in nanoseconds.
#[derive(Serialize, Deserialize)]
struct SavedLatencies {
    #[serde(flatten)]
    percentiles: Percentiles,
    histogram: String,
}

impl From<LatencyRecorder> for SavedLatencies {
    fn from(latencies: LatencyRecorder) -> Self {
        let mut bytes = Vec::new();
        V2DeflateSerializer::new().serialize(&latencies.0, &mut bytes).expect("it fits in memory");
        Self { percentiles: latencies.percentiles(), histogram: BASE64_STANDARD.encode(bytes) }
    }
}

impl TryFrom<SavedLatencies> for LatencyRecorder {
    type Error = anyhow::Error;

    fn try_from(saved: SavedLatencies) -> anyhow::Result<Self> {
        let bytes = BASE64_STANDARD.decode(saved.histogram)?;
        let mut histogram = Deserializer::new().deserialize(&mut bytes.as_slice())?;
        histogram.auto(true);
        Ok(Self(histogram))
    }
}

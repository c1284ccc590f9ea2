//! Metrics for Prometheus. A scrape renders the latest snapshot of stats that are kept anyway.

use std::fmt;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use cluster::LatencyHistogram;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

/// The media type of what [`MetricsWriter::render`] gives.
pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// An event loop, which publishes every second, counts as stuck after this long without doing so.
pub const STUCK_AFTER: Duration = Duration::from_secs(5);

/// The metrics of one scrape.
pub struct MetricsWriter(Registry);

impl MetricsWriter {
    /// An empty writer, whose metrics' names will start with `prefix`.
    pub fn new(prefix: &str) -> Self {
        Self(Registry::with_prefix(prefix))
    }

    /// Adds a gauge with no labels.
    pub fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    /// Adds a counter, whose name gains the suffix `_total`.
    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    /// One gauge for each value of `label`.
    pub fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (impl ToString, u64)>,
    ) {
        let family = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
        for (key, value) in values {
            family.get_or_create(&[(label, key.to_string())]).set(value as f64);
        }
        self.0.register(name, help, family);
    }

    /// Names the program's release and commit, in a label, unless they are not known yet.
    pub fn build_info(&mut self, build: &str) {
        let known = Some((build, 1)).filter(|_| !build.is_empty());
        self.gauges("build_info", "1 for the release and commit that is running", "version", known);
    }

    /// Adds a histogram, in seconds.
    pub fn histogram(&mut self, name: &str, help: &str, latencies: LatencyHistogram) {
        self.0.register(name, help, HistogramMetric(latencies));
    }

    /// The metrics in the OpenMetrics text format.
    pub fn render(&self) -> String {
        let mut out = String::new();
        text::encode(&mut out, &self.0).expect("a string takes any text");
        out
    }
}

/// A latency histogram. Only its counts are known, so its sum assumes that each request lies in the
/// middle of its bucket.
#[derive(Debug)]
struct HistogramMetric(LatencyHistogram);

impl EncodeMetric for HistogramMetric {
    fn encode(&self, mut encoder: MetricEncoder<'_>) -> fmt::Result {
        let bounds = (0..).map(|bucket| f64::from(1u32 << bucket) / 1e6);
        let mut buckets: Vec<_> = bounds.zip(self.0.0).collect();
        let sum = buckets.iter().map(|&(bound, count)| 0.75 * bound * count as f64).sum();
        buckets.last_mut().expect("there are buckets").0 = f64::INFINITY;
        encoder.encode_histogram::<NoLabelSet>(sum, self.0.count(), &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

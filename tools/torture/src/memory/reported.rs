//! The bound for the lanes that a node says it has, in the metrics that it publishes once a second.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::{Holdings, MIB};

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(1);

/// Holds one node to its own reports.
#[derive(Default)]
pub struct ReportedBound {
    window: PeakWindow,
    last_metrics: String,
}

impl ReportedBound {
    pub fn handle_sample(&mut self, resident_bytes: f64) {
        self.window.peak_bytes = self.window.peak_bytes.max(resident_bytes);
    }

    /// Judges the samples so far, if the node has a new report.
    pub fn check(&mut self, http_address: &str, coded_ratio: f64) -> Result<()> {
        let Some(metrics) = scrape(http_address).ok().filter(|it| *it != self.last_metrics) else {
            return Ok(());
        };
        self.last_metrics = metrics;
        let within = self.window.handle_report(promised_bytes(&self.last_metrics, coded_ratio));
        within.with_context(|| format!("it reports {}", parts_of(&self.last_metrics)))
    }

    /// The most of its bound that the node has taken.
    pub fn nearest(&self) -> f64 {
        self.window.nearest
    }
}

fn scrape(http_address: &str) -> Result<String> {
    let mut socket = TcpStream::connect_timeout(&http_address.parse()?, SCRAPE_TIMEOUT)?;
    socket.set_read_timeout(Some(SCRAPE_TIMEOUT))?;
    write!(socket, "GET /metrics HTTP/1.0\r\nHost: {http_address}\r\n\r\n")?;
    let mut response = String::new();
    socket.read_to_string(&mut response)?;
    let (_, metrics) = response.split_once("\r\n\r\n").context("the response has no body")?;
    ensure!(metrics.contains("\nstripewell_node_ready 1"), "it has yet to join");
    Ok(in_order(metrics))
}

/// A family's series come in any order, and one report must not pass for two.
fn in_order(metrics: &str) -> String {
    let mut lines = Vec::from_iter(metrics.lines());
    lines.sort_unstable();
    lines.join("\n")
}

fn parts_of(metrics: &str) -> String {
    let parts = metrics.lines().filter_map(|it| it.strip_prefix("stripewell_node_memory_bytes"));
    parts.collect::<Vec<_>>().join(", ")
}

fn promised_bytes(metrics: &str, coded_ratio: f64) -> f64 {
    let series = |name: &str| {
        let prefix = format!("stripewell_node_{name} ");
        metrics.lines().find_map(|it| it.strip_prefix(&prefix)?.parse().ok()).unwrap_or(0.0)
    };
    let part = |name| series(&format!("memory_bytes{{part=\"{name}\"}}"));
    let data_bytes = part("records") + part("index") + part("holes");
    let now = Holdings {
        lane_bytes: data_bytes + part("parity") + series("dormant_bytes"),
        data_bytes,
        raw_bytes: series("raw_bytes"),
        clients: series("clients"),
    };
    // Lanes that came and went since the report before count as lanes, but earn no surplus.
    let at_peak = Holdings { lane_bytes: series("peak_lane_bytes"), raw_bytes: 0.0, ..now };
    now.promised_bytes(coded_ratio).max(at_peak.promised_bytes(coded_ratio))
}

/// Lanes come and go between two reports, and a report is read late. So the peak between two reports is held
/// to the highest bound of those two and their neighbours.
#[derive(Default)]
struct PeakWindow {
    /// The peak since the last report.
    peak_bytes: f64,
    /// The last few reports' bounds, each with the peak that came before it.
    reports: VecDeque<(f64, f64)>,
    nearest: f64,
}

impl PeakWindow {
    fn handle_report(&mut self, bound_bytes: f64) -> Result<()> {
        self.reports.push_back((bound_bytes, std::mem::take(&mut self.peak_bytes)));
        let [.., _, (_, peak_bytes), _] = *self.reports.make_contiguous() else { return Ok(()) };
        let bound_bytes = self.reports.iter().rev().take(4).map(|it| it.0).fold(0.0, f64::max);
        self.nearest = self.nearest.max(peak_bytes / bound_bytes);
        self.reports.drain(..self.reports.len() - 3);
        let [peak, bound] = [peak_bytes, bound_bytes].map(|it| it / MIB);
        ensure!(peak <= bound, "it took {peak:.1} MiB, over its bound of {bound:.1} MiB");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn judge(reports: &[(f64, f64)]) -> Result<()> {
        let mut window = PeakWindow::default();
        reports.iter().try_for_each(|&(bound_bytes, peak_bytes)| {
            window.peak_bytes = peak_bytes;
            window.handle_report(bound_bytes)
        })
    }

    #[test]
    fn a_peak_is_excused_only_by_the_reports_around_it() {
        let (calm, peak, large) = ((5.0, 4.0), (5.0, 6.0), (7.0, 4.0));
        assert!(judge(&[calm, calm, peak, calm]).is_err());
        assert!(judge(&[calm, calm, peak, large, calm]).is_ok());
        assert!(judge(&[large, calm, peak, calm, calm]).is_ok());
        assert!(judge(&[large, calm, calm, peak, calm, large]).is_err());
    }
}

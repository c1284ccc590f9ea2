//! Tells whether a host's own work would explain its lateness. A hot key or a costly request would only move with
//! its lane, so such a host is left alone.

use cluster::LatencyReport;

/// A node is busy if it uses this much of a core, or else twice its pod's median and a margin.
const SATURATED_CPU_PERCENT: u32 = 80;
const CPU_MARGIN_PERCENT: u32 = 2;
/// The margin for a node that is kept from running. It takes far more work to use up a quota than to delay an answer.
const STOPPED_CPU_MARGIN_PERCENT: u32 = 20;
/// It is also busy if its clients' traffic is twice its pod's median and this margin.
const TRAFFIC_MARGIN_BYTES_PER_S: u64 = 64 << 10;

/// The work of a pod's median node.
#[derive(Clone, Copy, Debug)]
pub(super) struct UsualWork {
    cpu_percent: u32,
    client_bytes_per_s: u64,
}

impl UsualWork {
    pub fn of<'a>(pod: impl Iterator<Item = &'a LatencyReport> + Clone) -> Self {
        Self {
            cpu_percent: median(pod.clone().map(|it| it.cpu_percent.into())),
            client_bytes_per_s: median(pod.map(|it| it.client_bytes_per_s)),
        }
    }

    /// Whether a node's work would delay its answers.
    pub fn is_busy(self, node: &LatencyReport) -> bool {
        self.uses_more_cpu(node, CPU_MARGIN_PERCENT) || self.is_heavy(node.client_bytes_per_s)
    }

    /// Whether a node's work would have it kept from running, by a quota or by the host's other nodes.
    pub fn is_very_busy(self, node: &LatencyReport) -> bool {
        self.uses_more_cpu(node, STOPPED_CPU_MARGIN_PERCENT)
    }

    /// Whether the clients of a host's nodes would fill the link that they share.
    pub fn fills_link(self, host: &[&LatencyReport]) -> bool {
        let bytes_per_s: u64 = host.iter().map(|it| it.client_bytes_per_s).sum();
        self.is_heavy(bytes_per_s / host.len().max(1) as u64)
    }

    fn uses_more_cpu(self, node: &LatencyReport, margin_percent: u32) -> bool {
        u32::from(node.cpu_percent)
            >= SATURATED_CPU_PERCENT.min(2 * self.cpu_percent + margin_percent)
    }

    fn is_heavy(self, client_bytes_per_s: u64) -> bool {
        client_bytes_per_s >= 2 * self.client_bytes_per_s + TRAFFIC_MARGIN_BYTES_PER_S
    }
}

fn median<T: Ord + Copy + Default>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or_default()
}

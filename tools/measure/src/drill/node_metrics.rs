//! What a server's nodes say of themselves at `/metrics`.

use std::io::{Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::counters::{Counter, Counts};

pub const HTTP_PORT: u16 = 7150;
/// Four frozen nodes must not cost a sample its interval.
const TIMEOUT: Duration = Duration::from_millis(150);

/// The gauges of a server's nodes, added up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeLevels {
    pub ready_nodes: u64,
    pub raw_bytes: u64,
    pub resident_bytes: u64,
    pub repair_pending_bytes: u64,
    pub clients: u64,
}

pub struct NodeScraper {
    /// Each node's address, and the last page that it gave.
    nodes: Vec<(SocketAddr, String)>,
}

impl NodeScraper {
    pub fn new(ip: IpAddr, nodes: u16) -> Self {
        let node = |index| (SocketAddr::new(ip, HTTP_PORT + index), String::new());
        Self { nodes: (0..nodes).map(node).collect() }
    }

    /// Adds what the nodes have done since the last call to `growth`. A node that does not answer
    /// is taken to be as it was.
    pub fn count(&mut self, growth: &mut Counts) -> NodeLevels {
        let mut levels = NodeLevels::default();
        for (address, page) in &mut self.nodes {
            let earlier = parse(page, &mut NodeLevels::default());
            if let Some(fresh) = fetch(address) {
                *page = fresh;
            }
            growth.add(&parse(page, &mut levels).since(&earlier));
        }
        levels
    }
}

fn fetch(address: &SocketAddr) -> Option<String> {
    let mut stream = TcpStream::connect_timeout(address, TIMEOUT).ok()?;
    stream.set_read_timeout(Some(TIMEOUT)).ok()?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    let mut page = String::new();
    stream.read_to_string(&mut page).ok()?;
    page.contains("# EOF").then_some(page)
}

/// Returns a page's counters, and adds its gauges to `levels`.
fn parse(page: &str, levels: &mut NodeLevels) -> Counts {
    let mut counts = Counts::default();
    // A histogram's buckets come in order, and each includes the ones before it.
    let (mut power, mut below) = (0, 0);
    for line in page.lines().filter_map(|line| line.strip_prefix("stripewell_node_")) {
        let Some((name, Ok(value))) = line.rsplit_once(' ').map(|it| (it.0, it.1.parse::<f64>()))
        else {
            continue;
        };
        let value = value as u64;
        let mut count_bucket = |bucket: fn(u8) -> Counter| {
            counts.count(bucket(power), value - below);
            (power, below) = if name.contains("Inf") { (0, 0) } else { (power + 1, value) };
        };
        match name.split('{').next().unwrap_or(name) {
            "read_seconds_bucket" => count_bucket(Counter::Reads),
            "write_seconds_bucket" => count_bucket(Counter::Writes),
            "written_bytes_total" => counts.count(Counter::WrittenBytes, value),
            "repaired_bytes_total" => counts.count(Counter::RepairedBytes, value),
            "repair_sent_bytes_total" => counts.count(Counter::RepairSentBytes, value),
            "cpu_refusals_total" => counts.count(Counter::CpuRefusals, value),
            "link_refusals_total" => counts.count(Counter::LinkRefusals, value),
            "ready" => levels.ready_nodes += value,
            "raw_bytes" => levels.raw_bytes += value,
            "resident_bytes" => levels.resident_bytes += value,
            "repair_pending_bytes" => levels.repair_pending_bytes += value,
            "clients" => levels.clients += value,
            _ => {}
        }
    }
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_gives_levels_counters_and_both_histograms() {
        let page = r#"# TYPE stripewell_node_ready gauge
stripewell_node_ready 1.0
stripewell_node_repaired_bytes_total 4096
stripewell_node_read_seconds_bucket{le="0.000001"} 90
stripewell_node_read_seconds_bucket{le="0.000002"} 90
stripewell_node_read_seconds_bucket{le="+Inf"} 100
stripewell_node_write_seconds_bucket{le="0.000001"} 0
stripewell_node_write_seconds_bucket{le="0.000002"} 7
stripewell_node_write_seconds_bucket{le="+Inf"} 7
"#;
        let mut levels = NodeLevels::default();
        let counts = parse(page, &mut levels);
        assert_eq!(levels, NodeLevels { ready_nodes: 1, ..NodeLevels::default() });
        assert_eq!(counts.get(Counter::RepairedBytes), 4096.0);
        assert_eq!(
            [0.5, 0.99].map(|share| counts.bound_us(Counter::Reads, share)),
            [Some(1.0), Some(4.0)]
        );
        assert_eq!(counts.bound_us(Counter::Writes, 0.5), Some(2.0));
    }
}

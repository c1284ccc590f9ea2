//! Finds the hosts whose links are full of the store's own traffic (`journal/1061`).
//!
//! A hot key fills the link of one host, and a hot group those of its two parity nodes. That is too narrow to be
//! the congestion that `trouble` knows, and by its stalls alone it looks like a fault of those hosts. But a
//! faulty host carries no more than the others do. So a host is *saturated* if it carries far more, runs
//! promptly, and yet has a queue: its heartbeat comes late, or long waits keep ending on several of its links.
//! Its load would only follow its lanes, so the detector waits longer for it.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::timeouts::LINK_HICCUP_MEMORY;
use cluster::{MonoTime, NodeId, PodId};
use itertools::Itertools;
use tracing::warn;

use super::long_waits::LongWaits;
use crate::evidence::{Evidence, HeardMember};

/// A saturated host carries this many times as much as its pod's median host, and this much more. So it must on average too,
/// since any host has a burst when a stall ends, just as its heartbeats and answers come late (`journal/4952`).
const TRAFFIC_FACTOR: u64 = 2;
const TRAFFIC_MARGIN_BYTES_PER_S: u64 = 256 << 10;
/// A short pause ends its waits at one moment, and a queue goes on ending them.
const MIN_MOMENTS: usize = 3;
/// One slow link may be the other end's doing.
const MIN_PARTNERS: usize = 2;
/// Two pauses of a tenth of a second make a node's recent ticks this late, on average.
const MAX_PUNCTUAL_LATENESS: Duration = Duration::from_millis(5);
/// In a surge, the hosts of a large cluster take turns at being saturated.
const WARNING_INTERVAL: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Default)]
pub(crate) struct SaturatedHosts {
    long_waits: LongWaits,
    /// The nodes whose heartbeats have come late since the last update.
    late_nodes: BTreeMap<NodeId, PodId>,
    /// The nodes of saturated hosts, and until when each counts as that.
    nodes: BTreeMap<NodeId, MonoTime>,
    /// No warning is logged before this.
    quiet_until: MonoTime,
}

#[derive(Default)]
struct HostTraffic {
    nodes: Vec<NodeId>,
    bytes_per_s: u64,
    mean_bytes_per_s: u64,
    is_short_of_cpu: bool,
}

impl SaturatedHosts {
    pub fn contains(&self, node: NodeId) -> bool {
        self.nodes.contains_key(&node)
    }

    pub fn record_long_wait(&mut self, pod: PodId, ends: [NodeId; 2], now: MonoTime) {
        self.long_waits.record(pod, ends, now);
    }

    pub fn record_late_heartbeat(&mut self, node: NodeId, pod: PodId) {
        self.late_nodes.insert(node, pod);
    }

    pub fn update(&mut self, evidence: &Evidence) {
        let (map, now) = (evidence.map, evidence.now);
        self.nodes.retain(|node, until| (now < *until) && map.members.contains_key(node));
        self.long_waits.update(map, now);
        let late_nodes = std::mem::take(&mut self.late_nodes);
        let heard = LazyCell::new(|| evidence.heard_by_pod());
        for pod in BTreeSet::from_iter(self.long_waits.pods().chain(late_nodes.values().copied())) {
            for (host, nodes) in heavy_hosts(heard.get(&pod).map_or(&[], Vec::as_slice)) {
                let keeps_peers_waiting = (self.long_waits.moment_count(nodes[0], map)
                    >= MIN_MOMENTS)
                    && (self.long_waits.partner_count(nodes[0], map) >= MIN_PARTNERS);
                // A sudden queue has the host blamed before several waits have ended.
                let is_late = nodes.iter().any(|node| late_nodes.contains_key(node));
                if !keeps_peers_waiting && !is_late {
                    continue;
                }
                if !self.nodes.contains_key(&nodes[0]) && (now >= self.quiet_until) {
                    self.quiet_until = now + WARNING_INTERVAL;
                    warn!(
                        "host {host} carries far more than its share, and its link seems full: \
                         waiting longer for its nodes"
                    );
                }
                self.nodes.extend(nodes.into_iter().map(|node| (node, now + LINK_HICCUP_MEMORY)));
            }
        }
    }
}

/// The hosts that carry far more than the pod's median host, each with its nodes that are heard.
fn heavy_hosts<'a>(pod: &[HeardMember<'a>]) -> Vec<(&'a str, Vec<NodeId>)> {
    let mut hosts = BTreeMap::<&str, HostTraffic>::new();
    for &(node, member, record) in pod {
        let host = hosts.entry(&member.profile.host).or_default();
        host.nodes.push(node);
        let bytes_per_s = record.latency.client_bytes_per_s + record.latency.peer_bytes_per_s;
        host.bytes_per_s += bytes_per_s;
        host.mean_bytes_per_s += record.latency.mean_bytes_per_s.unwrap_or(bytes_per_s);
        host.is_short_of_cpu |= record.latency.tick_lateness >= MAX_PUNCTUAL_LATENESS;
    }
    let median = |rate: fn(&HostTraffic) -> u64| {
        let mut rates = hosts.values().map(rate).sorted_unstable();
        rates.nth(hosts.len().saturating_sub(1) / 2).unwrap_or_default()
    };
    let (usual, usual_mean) = (median(|it| it.bytes_per_s), median(|it| it.mean_bytes_per_s));
    hosts.retain(|_, host| {
        host.bytes_per_s >= TRAFFIC_FACTOR * usual + TRAFFIC_MARGIN_BYTES_PER_S
            && host.mean_bytes_per_s >= TRAFFIC_FACTOR * usual_mean
    });
    // On a crowded machine every node has long waits, and the one with a hot key is no special case.
    hosts.retain(|_, host| !host.is_short_of_cpu);
    hosts.into_iter().map(|(name, host)| (name, host.nodes)).collect()
}

//! Which pods have an overloaded network.
//!
//! Dropped packets look like silence, and an eviction adds a rebuild to the load that drops them.
//! But a broken link stays broken, and a paused node stops beating. Only under congestion do links
//! all over a pod stall and recover by themselves, between nodes that never miss a beat.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{Instant, Member, PodId};
use probes::Rare;
use tracing::{info, warn};

/// One or two bad hosts explain any number of recoveries, but not this many with no host in common.
const LINKS: usize = 3;
/// How long a recovery counts, and so how long a pod is called congested after the last of them.
const MEMORY: Duration = Duration::from_secs(5);

/// A link that stalled, and then moved again.
#[derive(Debug)]
struct Recovery {
    hosts: [String; 2],
    at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct Congestion {
    /// Each pod's recoveries since it was last found congested. No two have a host in common.
    recoveries: BTreeMap<PodId, Vec<Recovery>>,
    found_at: BTreeMap<PodId, Instant>,
}

impl Congestion {
    pub fn pods(&self) -> impl Iterator<Item = PodId> {
        self.found_at.keys().copied()
    }

    pub fn affects(&self, pod: PodId) -> bool {
        self.found_at.contains_key(&pod)
    }

    /// Notes that the link between two members has recovered by itself.
    pub fn record_recovery(&mut self, ends: [&Member; 2], now: Instant) {
        let (pod, hosts) = (ends[0].pod, ends.map(|end| &end.profile.host));
        let recoveries = self.recoveries.entry(pod).or_default();
        recoveries.retain(|it| now - it.at < MEMORY);
        if recoveries.iter().flat_map(|it| &it.hosts).any(|host| hosts.contains(&host)) {
            return;
        }
        recoveries.push(Recovery { hosts: hosts.map(String::clone), at: now });
        if recoveries.len() == LINKS {
            recoveries.clear();
            if self.found_at.insert(pod, now).is_none() {
                probes::reach(Rare::PodCongested);
                warn!("the network of pod {pod} is congested: waiting longer for silent nodes");
            }
        }
    }

    pub fn expire(&mut self, now: Instant) {
        for (pod, _) in self.found_at.extract_if(.., |_, at| now - *at >= MEMORY) {
            info!("the network of pod {pod} is calm again");
        }
    }
}

//! Detects pods whose network is overloaded (`journal/030`).
//!
//! Dropped packets look like silence, and a replacement adds a rebuild to the load that drops them.
//! So the failure detector needs a sign of congestion that real faults do not give. A broken link
//! stays broken, and a paused node stops sending heartbeats. Only under congestion do links all
//! over a pod stall and recover by themselves, between nodes that never miss a heartbeat.
//!
//! For example, recoveries between hosts A-B, C-D and E-F within five seconds mark the pod as
//! congested. Recoveries between A-B, A-C and A-D do not, since host A alone may be at fault.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{Member, MonoTime, PodId};
use probes::RarePath;
use tracing::{info, warn};

/// One or two bad hosts explain any number of recoveries, but not this many with no host in common.
const MIN_DISJOINT_RECOVERIES: usize = 3;
/// How long a recovery counts, and how long a pod stays congested after it was last found so.
const CONGESTION_WINDOW: Duration = Duration::from_secs(5);

/// A link that stalled, and then moved again.
#[derive(Debug)]
struct LinkRecovery {
    hosts: [String; 2],
    at: MonoTime,
}

#[derive(Debug, Default)]
pub(crate) struct CongestionDetector {
    /// Each pod's recoveries since it was last found congested. No two have a host in common.
    recoveries: BTreeMap<PodId, Vec<LinkRecovery>>,
    found_at: BTreeMap<PodId, MonoTime>,
}

impl CongestionDetector {
    pub fn pods(&self) -> impl Iterator<Item = PodId> {
        self.found_at.keys().copied()
    }

    pub fn affects(&self, pod: PodId) -> bool {
        self.found_at.contains_key(&pod)
    }

    /// Records that the link between two members has recovered by itself.
    pub fn record_recovery(&mut self, ends: [&Member; 2], now: MonoTime) {
        let (pod, hosts) = (ends[0].pod, ends.map(|end| &end.profile.host));
        let recoveries = self.recoveries.entry(pod).or_default();
        recoveries.retain(|it| now - it.at < CONGESTION_WINDOW);
        if recoveries.iter().flat_map(|it| &it.hosts).any(|host| hosts.contains(&host)) {
            return;
        }
        recoveries.push(LinkRecovery { hosts: hosts.map(String::clone), at: now });
        if recoveries.len() == MIN_DISJOINT_RECOVERIES {
            recoveries.clear();
            if self.found_at.insert(pod, now).is_none() {
                probes::reach(RarePath::PodCongested);
                warn!("the network of pod {pod} is congested: waiting longer for silent nodes");
            }
        }
    }

    pub fn expire(&mut self, now: MonoTime) {
        for (pod, _) in self.found_at.extract_if(.., |_, at| now - *at >= CONGESTION_WINDOW) {
            info!("the network of pod {pod} is calm again");
        }
    }
}

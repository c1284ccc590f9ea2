//! Knows which pods carry the store's own bulk traffic: rebuilds, planned moves and full scrubs.
//!
//! That traffic goes as fast as the links allow, so it fills some of them, and their hosts answer late.
//! No host is to blame for that, and it foretells no trouble (`journal/102`).

use std::collections::{BTreeMap, BTreeSet};

use cluster::timeouts::{HEARTBEAT_TIMEOUT, SLOWNESS_WINDOW};
use cluster::{ClusterMap, MonoTime, PodId};

use crate::evidence::Evidence;

#[derive(Debug, Default)]
pub(crate) struct Transfers {
    /// The pods with a holder in a stripe that is filling a lane.
    filling: BTreeSet<PodId>,
    /// When each pod was last seen to have a transfer.
    seen_at: BTreeMap<PodId, MonoTime>,
}

impl Transfers {
    pub fn handle_new_map(&mut self, map: &ClusterMap) {
        let filling = map.stripes.iter().filter(|it| it.is_repairing());
        let holders = filling.filter(|stripe| !stripe.halted).flat_map(|stripe| stripe.holders());
        self.filling = holders.map(|(_, holder)| map.members[&holder.node].pod).collect();
    }

    pub fn update(&mut self, evidence: &Evidence) {
        // The map shows neither a scrub, nor whether a stand-in still lacks pages.
        let busy = evidence.heard.iter().filter(|(_, record)| {
            record.stats.as_ref().is_some_and(|sample| {
                sample.stats.scrub_pending_bytes > 0 || sample.repaired_bytes > 0
            })
        });
        let pods = busy.map(|(&node, _)| evidence.pod(node)).chain(self.filling.clone());
        self.seen_at.extend(pods.map(|pod| (pod, evidence.now)));
    }

    /// Whether a transfer could be behind the delays that the pod's nodes now report. A node remembers a
    /// delay for a while, and its last report stands for as long as it counts as heard.
    pub fn could_delay(&self, pod: PodId, now: MonoTime) -> bool {
        self.seen_at.get(&pod).is_some_and(|&at| now - at < SLOWNESS_WINDOW + HEARTBEAT_TIMEOUT)
    }
}

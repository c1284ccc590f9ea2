//! Knows which pods carry the store's own bulk traffic: rebuilds, planned moves and full scrubs.
//!
//! That traffic goes as fast as the links allow, so it fills some of them, and their hosts answer late.
//! No host is to blame for that, and it foretells no trouble (`journal/102`).

use std::collections::{BTreeMap, BTreeSet};

use cluster::timeouts::{HEARTBEAT_TIMEOUT, SLOWNESS_WINDOW};
use cluster::{ClusterMap, MonoTime, NodeId, PodId, Stripe, StripeId};

use crate::evidence::Evidence;

#[derive(Clone, Debug, Default)]
pub(crate) struct Transfers {
    /// The pods with a holder in a stripe that is filling a lane, each with the former holders of such stripes.
    filling: BTreeMap<PodId, BTreeSet<NodeId>>,
    runs: BTreeMap<PodId, TransferRun>,
}

/// One pod's transfers, with no gap between them in which its nodes would have forgotten their delays.
#[derive(Clone, Debug)]
pub(crate) struct TransferRun {
    pub began: MonoTime,
    /// The nodes whose absence began it. There are none if that was a move or a scrub.
    pub absentees: BTreeSet<NodeId>,
    seen_at: MonoTime,
}

impl TransferRun {
    /// Whether answers may still be queued behind it. A node's last report stands for as long as it counts as heard.
    pub fn is_under_way(&self, now: MonoTime) -> bool {
        now - self.seen_at < HEARTBEAT_TIMEOUT
    }
}

impl Transfers {
    pub fn handle_new_map(&mut self, map: &ClusterMap) {
        let before = std::mem::take(&mut self.filling);
        let repairing = map.stripes_with_ids().filter(|(_, it)| it.is_repairing() && !it.halted);
        for (_, stripe) in repairing.filter(|&(id, it)| !only_waits_for_slow_hosts(map, id, it)) {
            for (_, holder) in stripe.holders() {
                let absentees = self.filling.entry(map.members[&holder.node].pod).or_default();
                absentees.extend(stripe.layers.iter().map(|layer| layer.node));
            }
        }
        // An absence in a whole pod begins a run of its own. No earlier transfer has caused it (`journal/3600`).
        let has_new_absence = |pod: &PodId| {
            !before.contains_key(pod) && self.filling.get(pod).is_some_and(|it| !it.is_empty())
        };
        self.runs.retain(|pod, _| !has_new_absence(pod));
    }

    pub fn update(&mut self, evidence: &Evidence) {
        let now = evidence.now;
        self.runs.retain(|_, run| now - run.seen_at < SLOWNESS_WINDOW + HEARTBEAT_TIMEOUT);
        // The map shows neither a scrub, nor whether a stand-in still lacks pages.
        let busy = evidence.heard.iter().filter(|(_, record)| {
            record.stats.as_ref().is_some_and(|sample| {
                sample.stats.scrub_pending_bytes > 0 || sample.repaired_bytes > 0
            })
        });
        for pod in busy.map(|(&node, _)| evidence.pod(node)).chain(self.filling.keys().copied()) {
            let absentees = || self.filling.get(&pod).cloned().unwrap_or_default();
            let begin = || TransferRun { began: now, absentees: absentees(), seen_at: now };
            self.runs.entry(pod).or_insert_with(begin).seen_at = now;
        }
    }

    /// The former holders of the stripes that the pod is repairing.
    pub fn replaced_nodes(&self, pod: PodId) -> impl Iterator<Item = NodeId> {
        self.filling.get(&pod).into_iter().flatten().copied()
    }

    /// The transfers that could be behind the delays that the pod's nodes now report.
    pub fn run(&self, pod: PodId) -> Option<&TransferRun> {
        self.runs.get(&pod)
    }
}

/// Such a stripe's heirs are not whole, and yet fetch nothing.
fn only_waits_for_slow_hosts(map: &ClusterMap, id: StripeId, stripe: &Stripe) -> bool {
    map.awaits_return(id) && stripe.layers.iter().all(|it| map.members[&it.node].is_waited_for())
}

//! Decides when a roll call's finding may cost a host its lanes ahead of the usual timeout (`journal/880`).
//!
//! A *stopped* node's parities are replaced at once, which no client sees. Its data lanes follow
//! [`OWNER_GRACE`] later, since a new owner is cold. The stop ends as soon as the node is heard. Most stops are
//! short, so what they cost must stay bounded:
//!
//! - **The pod must be whole.** A rebuild's own queues make answers overdue, and each replacement would add to
//!   them. So a stop never adds a layer to a place that has one. Up to m hosts may stop together.
//! - **It must have a spare host** for each that stops. A stand-in or a vacancy would refuse writes.
//! - **In a pod whose stops have lately been brief, owners wait for the usual timeout.** The next stop is probably
//!   brief too, and to move its keys and bring them back costs several times as much as to wait (`journal/962`).
//!
//! `slowness` puts a host that keeps stopping on probation, so that it is not given its lanes back between two stops.

use std::collections::{BTreeMap, BTreeSet};

use cluster::timeouts::{HOST_HICCUP_MEMORY, OWNER_GRACE, REPLACEMENT_TIMEOUT};
use cluster::{ClusterMap, MemberState, MonoTime, NodeId, PodId};
use probes::{RarePath, reach};

use crate::plan::AbsenceCause;
use crate::roll_call::Finding;

/// A pod is noisy after this many brief stops. One may be chance.
const STOPS_WHEN_NOISY: usize = 2;

#[derive(Clone, Debug, Default)]
pub(crate) struct Stops {
    stopped: BTreeMap<NodeId, Stop>,
    /// The stops of the last [`HOST_HICCUP_MEMORY`] that ended within the usual timeout. The nodes of one
    /// finding have the same.
    brief: BTreeSet<Stop>,
    /// The pods in which every place has a whole holder that is up, and no lane is moving.
    whole_pods: BTreeSet<PodId>,
    episodes: BTreeMap<PodId, Episode>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Stop {
    pod: PodId,
    found_at: MonoTime,
}

/// The stops that began together in a pod that was whole.
#[derive(Clone, Debug)]
struct Episode {
    /// Other hosts may join it until then.
    open_until: MonoTime,
    /// How many more of them the pod can afford.
    hosts_left: usize,
}

impl Stops {
    pub fn handle_new_map(&mut self, map: &ClusterMap) {
        self.stopped.retain(|node, _| map.members.contains_key(node));
        self.whole_pods = map.whole_pods();
    }

    /// Whether a finding about a node of this pod could have any effect.
    pub fn is_worth_a_call(&self, pod: PodId, now: MonoTime) -> bool {
        self.whole_pods.contains(&pod)
            || self.episodes.get(&pod).is_some_and(|it| now < it.open_until)
    }

    /// Returns whether the finding has stopped its nodes.
    pub fn handle_finding(&mut self, finding: Finding, map: &ClusterMap, now: MonoTime) -> bool {
        let is_stopped = self.join_episode(finding.pod, map, now);
        if is_stopped {
            reach(RarePath::StopFoundByRollCall);
            let stop = Stop { pod: finding.pod, found_at: now };
            self.stopped.extend(finding.nodes.iter().map(|&node| (node, stop)));
        }
        is_stopped
    }

    /// Any word from a node ends its stop. Returns whether it had one.
    pub fn handle_heard(&mut self, node: NodeId, now: MonoTime) -> bool {
        let stop = self.stopped.remove(&node);
        self.brief.extend(stop.filter(|it| now - it.found_at < REPLACEMENT_TIMEOUT));
        stop.is_some()
    }

    pub fn forget_old_findings(&mut self, now: MonoTime) {
        self.brief.retain(|stop| now - stop.found_at < HOST_HICCUP_MEMORY);
    }

    pub fn is_stopped(&self, node: NodeId) -> bool {
        self.stopped.contains_key(&node)
    }

    /// The stopped nodes, and how far each stop has come.
    pub fn absences(&self, now: MonoTime) -> impl Iterator<Item = (NodeId, AbsenceCause)> {
        self.stopped.iter().map(move |(&node, stop)| {
            let brief_count = self.brief.iter().filter(|it| it.pod == stop.pod).count();
            let has_grace =
                (now < stop.found_at + OWNER_GRACE) || (brief_count >= STOPS_WHEN_NOISY);
            (node, if has_grace { AbsenceCause::JustStopped } else { AbsenceCause::Stopped })
        })
    }

    /// When the next grace ends, after `now`.
    pub fn next_grace_end(&self, now: MonoTime) -> Option<MonoTime> {
        self.stopped.values().map(|stop| stop.found_at + OWNER_GRACE).filter(|&due| due > now).min()
    }

    /// Counts one more host as stopped in the pod, if the pod can afford that.
    fn join_episode(&mut self, pod: PodId, map: &ClusterMap, now: MonoTime) -> bool {
        self.episodes.retain(|_, episode| now < episode.open_until);
        // The map does not show a stop until a vote has ended, and never shows one that moves no lane.
        let is_in_pod = |node| map.members.get(node).is_some_and(|it| it.pod == pod);
        let is_up = |node| map.members[node].state == MemberState::Up;
        let has_hidden_stop = self.stopped.keys().any(|node| is_in_pod(node) && is_up(node));
        if self.whole_pods.contains(&pod) && !has_hidden_stop {
            let spare_hosts = map.up_host_count(pod).saturating_sub(map.code.width());
            let hosts_left = spare_hosts.min(map.code.m.into());
            self.episodes.insert(pod, Episode { open_until: now + OWNER_GRACE, hosts_left });
        }
        let episode = self.episodes.get_mut(&pod).filter(|it| it.hosts_left > 0);
        episode.map(|it| it.hosts_left -= 1).is_some()
    }
}

//! Schedules indirect probes, as in SWIM: peers are asked to try their links to a node in doubt.
//! Nodes send no heartbeats to each other, so without probes an idle link reveals nothing.
//!
//! A node that its peers reach, and this controller does not, is heard through some of them. Without its
//! reports it could be neither replaced nor counted on, and would block every takeover in its stripes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::timeouts::{ACK_TIMEOUT, PAUSE_THRESHOLD, REPLACEMENT_TIMEOUT};
use cluster::{MemberState, MonoTime, NodeId, PodId};
use itertools::Itertools;

use crate::detector::FailureDetector;
use crate::evidence::Evidence;
use crate::plan::Liveness;
use crate::sessions::NodeRecord;
use crate::slowness::is_worth_a_probe;

/// How many peers are asked about a node that is in doubt.
const PROBERS_PER_NODE: usize = 3;
/// The most links that are probed for a node that is returning.
const MAX_REJOIN_PROBES: usize = 48;

/// In a congested pod nearly every node has a stalled link, and none is blamed for ten seconds. So such nodes are
/// probed only this often, or the probes of a large cluster would take all of a controller's time.
const CONGESTED_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// How many peers relay a node's reports, and among how many they are looked for.
const RELAYS_PER_NODE: usize = 2;
const MAX_RELAYS_TRIED: usize = 12;
/// A node whose connection is open may only be short of CPU time, and relays would take more of that.
const RELAY_DELAY: Duration = Duration::from_secs(2);
/// Each new relay may cost a connection, so a round starts only this many.
const MAX_NEW_RELAYS: usize = 32;
/// The most nodes that one peer relays for, so that their reports do not crowd out its own.
const MAX_NODES_PER_RELAY: usize = 32;

/// A request that `prober` send `peer` a message, so that a broken link shows as a stall.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct IndirectProbe {
    pub prober: NodeId,
    pub peer: NodeId,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ProbeScheduler {
    probed_at: BTreeMap<NodeId, MonoTime>,
    /// The same, for longer.
    lately_probed_at: BTreeMap<NodeId, MonoTime>,
    renew_relays_at: MonoTime,
}

/// Why a member's links are to be tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ProbeReason {
    /// The controller does not hear the member, and wants to know whether its peers do.
    Unheard,
    /// One of the member's links has stalled or is slow, and others may be too.
    Stalled,
    /// The member is heard again, and its links must be good before it is marked up. Or it is
    /// on probation, where it has no traffic of its own to be judged by.
    Returning,
}

impl ProbeScheduler {
    /// The probes that are due.
    pub fn due_probes(
        &mut self,
        evidence: &Evidence,
        detector: &FailureDetector,
    ) -> BTreeSet<IndirectProbe> {
        self.probed_at.retain(|_, &mut at| evidence.now - at < ACK_TIMEOUT);
        let mut reasons = probe_reasons(evidence, detector);
        self.lately_probed_at.retain(|_, &mut at| evidence.now - at < CONGESTED_PROBE_INTERVAL);
        reasons.retain(|&(node, reason)| {
            let is_usual = reason == ProbeReason::Stalled
                && detector.trouble(evidence.pod(node)).is_congestion();
            let probed_at = if is_usual { &self.lately_probed_at } else { &self.probed_at };
            !probed_at.contains_key(&node)
        });
        let mut probes = BTreeSet::new();
        if reasons.is_empty() {
            return probes;
        }

        let candidates = ProberCandidates::of(evidence);
        for (node, reason) in reasons {
            self.probed_at.insert(node, evidence.now);
            self.lately_probed_at.insert(node, evidence.now);
            for other in candidates.choose(node, reason) {
                probes.insert(IndirectProbe { prober: other, peer: node });
                probes.extend(
                    (reason != ProbeReason::Unheard)
                        .then_some(IndirectProbe { prober: node, peer: other }),
                );
            }
        }
        // A link may be in use one way only, and is not taken for slow until both its ends say so.
        for (&reporter, record) in &evidence.heard {
            let reported = late_peers(record);
            let due = reported.filter(|peer| self.probed_at.get(peer) == Some(&evidence.now));
            probes.extend(due.map(|peer| IndirectProbe { prober: peer, peer: reporter }));
        }
        probes
    }

    /// The peers that are due to be asked for the reports of the members that are not heard directly.
    pub fn due_relays(&mut self, evidence: &Evidence) -> Vec<IndirectProbe> {
        let needs_relay = |node| {
            let delay = if evidence.is_connected(node) { RELAY_DELAY } else { REPLACEMENT_TIMEOUT };
            evidence.is_relayed(node) || evidence.silence(node) >= delay
        };
        let unheard = evidence.in_doubt(needs_relay);
        if evidence.now < self.renew_relays_at || unheard.is_empty() {
            return Vec::new();
        }
        self.renew_relays_at = evidence.now + ACK_TIMEOUT;
        let (candidates, mut loads) = (ProberCandidates::of(evidence), BTreeMap::new());
        let (mut relays, mut new_count) = (Vec::new(), 0);
        for peer in unheard {
            let is_new = !evidence.heard.contains_key(&peer);
            if is_new && new_count >= MAX_NEW_RELAYS {
                continue;
            }
            let reaches = |relay: &NodeId| !evidence.has_stall(*relay, peer);
            let has_room = |relay: &NodeId| loads.get(relay) < Some(&MAX_NODES_PER_RELAY);
            let tried = candidates.nearest(peer).filter(has_room).take(MAX_RELAYS_TRIED);
            for prober in Vec::from_iter(tried.filter(reaches).take(RELAYS_PER_NODE)) {
                *loads.entry(prober).or_default() += 1;
                new_count += usize::from(is_new);
                relays.push(IndirectProbe { prober, peer });
            }
        }
        relays
    }
}

fn late_peers(record: &NodeRecord) -> impl Iterator<Item = NodeId> {
    record.latency.late_peers.iter().filter(|it| is_worth_a_probe(it)).map(|it| it.peer)
}

fn probe_reasons(evidence: &Evidence, detector: &FailureDetector) -> Vec<(NodeId, ProbeReason)> {
    let is_living = |node| detector.liveness(node) == Liveness::Living;
    let stalls = evidence.stalls.iter().map(|stall| stall.ends());
    let slow = evidence.heard.values().flat_map(|record| late_peers(record));
    let stalled: BTreeSet<_> =
        stalls.filter(|&[a, b]| is_living(a) && is_living(b)).flatten().chain(slow).collect();
    let reason = |node| match detector.liveness(node) {
        Liveness::Dead { .. } => None,
        _ if evidence.has_disconnected(node) || evidence.silence(node) >= PAUSE_THRESHOLD => {
            Some(ProbeReason::Unheard)
        }
        _ if !evidence.heard.contains_key(&node) => None,
        _ if !evidence.is_up(node) || evidence.map.members[&node].slowness.is_some() => {
            Some(ProbeReason::Returning)
        }
        _ => stalled.contains(&node).then_some(ProbeReason::Stalled),
    };
    let doubted = evidence.in_doubt(|node| !stalled.contains(&node) && reason(node).is_some());
    let members = stalled.iter().copied().filter(|node| evidence.map.members.contains_key(node));
    members.merge(doubted).filter_map(|node| Some((node, reason(node)?))).collect()
}

/// The members that can be asked.
struct ProberCandidates<'a> {
    evidence: &'a Evidence<'a>,
    everyone: Vec<NodeId>,
    by_pod: BTreeMap<PodId, Vec<NodeId>>,
}

impl<'a> ProberCandidates<'a> {
    fn of(evidence: &'a Evidence<'a>) -> Self {
        let direct = || evidence.heard_members().filter(|(_, _, record)| !record.is_relayed);
        let is_any_up = direct().any(|(_, member, _)| member.state == MemberState::Up);
        let (mut everyone, mut by_pod) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (node, member, record) in direct() {
            let is_punctual = evidence.now - record.last_heard_at < PAUSE_THRESHOLD;
            if is_punctual && (member.state == MemberState::Up || !is_any_up) {
                everyone.push(node);
                by_pod.entry(member.pod).or_default().push(node);
            }
        }
        Self { evidence, everyone, by_pod }
    }

    /// The candidates, always in the same order, with those of `node`'s pod first.
    fn nearest(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let pod = self.evidence.pod(node);
        let in_pod = self.by_pod.get(&pod).map_or(&[][..], Vec::as_slice);
        let others =
            ring_after(&self.everyone, node).filter(move |&it| self.evidence.pod(it) != pod);
        ring_after(in_pod, node).chain(others)
    }

    /// Chooses who probes `node`. Nodes of its pod come first, since they already have links to it.
    /// Others are added only after the replacement timeout, and always the same ones, so that probing
    /// opens few connections.
    fn choose(&self, node: NodeId, reason: ProbeReason) -> Vec<NodeId> {
        let members = &self.evidence.map.members;
        let pod_nodes = self.by_pod.get(&members[&node].pod).map_or(&[][..], Vec::as_slice);
        if reason == ProbeReason::Returning {
            return ring_after(pod_nodes, node).take(MAX_REJOIN_PROBES).collect();
        }
        let is_apart = |other: &NodeId| members[other].profile.host != members[&node].profile.host;
        let mut chosen: Vec<_> =
            ring_after(pod_nodes, node).filter(is_apart).take(PROBERS_PER_NODE).collect();
        if self.evidence.silence(node) >= REPLACEMENT_TIMEOUT {
            let others = ring_after(&self.everyone, node).filter(|other| !chosen.contains(other));
            let others: Vec<_> = others.take(PROBERS_PER_NODE - chosen.len()).collect();
            chosen.extend(others);
        }
        chosen
    }
}

/// The rest of a sorted ring of nodes, starting after `node`.
fn ring_after(ring: &[NodeId], node: NodeId) -> impl Iterator<Item = NodeId> {
    let (before, after) = ring.split_at(ring.partition_point(|&other| other < node));
    after.iter().chain(before).copied().filter(move |&other| other != node)
}

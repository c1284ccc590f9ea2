//! Who votes on the successor of a version, and how many of them are a majority.
//!
//! Each place of each stripe is one vote, which belongs to the last holder that was whole. A stripe survives
//! while k of its k+m places are at hand, and k exceeds m. So whatever failure all stripes survive, of
//! hosts, racks or zones, leaves a majority of the votes, and the voters need no placement of their own
//! (`journal/701`).
//!
//! Every controller must count alike, so a change to these rules is a change of the protocol.

use std::collections::{BTreeMap, BTreeSet};

use probes::{Rule, follows_rule};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::{ClusterMap, MemberState, NodeId, NodeProfile};

/// Each host gets an equal share of this many voters, and at least one. They cast the votes of its other
/// nodes too, so that a vote in a large cluster takes one message for each host.
const SHARED_SEATS: usize = 32;

/// The voters of one version of the map.
///
/// # Invariants
///
/// - They follow from that version alone, so any two majorities of a version have a voter in common.
/// - The voters on a host have as many votes as the host has places.
#[derive(Clone, Debug, Default)]
pub struct Voters {
    by_node: BTreeMap<NodeId, usize>,
    /// The same by [`NodeProfile::vote_id`]. A restarted node may be listed twice, with one `vote_id`.
    by_vote_id: FxHashMap<u64, usize>,
    total_votes: usize,
}

impl Voters {
    /// The voters on the successor of `map`.
    pub fn of(map: &ClusterMap) -> Self {
        let mut hosts: BTreeMap<&str, Vec<(NodeId, usize)>> = BTreeMap::new();
        for (node, places) in count_places(map) {
            hosts.entry(&map.members[&node].profile.host).or_default().push((node, places));
        }
        let seats_per_host = SHARED_SEATS.div_ceil(hosts.len().max(1));
        let is_up = |node: &NodeId| map.members[node].state == MemberState::Up;
        let mut voters = Self::default();
        for mut nodes in hosts.into_values() {
            nodes.sort_by_key(|(node, _)| !is_up(node));
            // A node that is away keeps its own votes if it has a seat, but is given no others.
            let up_count = nodes.iter().filter(|(node, _)| is_up(node)).count();
            let proxy_count = up_count.clamp(1, seats_per_host);
            for (rank, &(_, places)) in nodes.iter().enumerate() {
                let seat = if rank < seats_per_host { rank } else { rank % proxy_count };
                voters.add(nodes[seat].0, places, map);
            }
        }
        voters
    }

    /// How many votes a member casts, which is none unless it is a voter.
    pub fn votes_of(&self, node: NodeId) -> usize {
        self.by_node.get(&node).copied().unwrap_or(0)
    }

    /// How many votes there are.
    pub fn total_votes(&self) -> usize {
        self.total_votes
    }

    /// Whether this process is a voter, or has been restarted with the memory of one.
    pub fn includes(&self, process: &NodeProfile) -> bool {
        self.by_vote_id.contains_key(&process.vote_id)
    }

    /// How many votes these processes cast together.
    pub fn count<'a>(&self, processes: impl IntoIterator<Item = &'a NodeProfile>) -> usize {
        let seats =
            processes.into_iter().filter_map(|it| self.by_vote_id.get_key_value(&it.vote_id));
        let mut counted = FxHashSet::with_capacity_and_hasher(self.by_vote_id.len(), FxBuildHasher);
        seats.filter(|&(&vote_id, _)| counted.insert(vote_id)).map(|(_, votes)| votes).sum()
    }

    /// Whether these processes cast over half of the votes. [hear-majority]
    pub fn is_majority<'a>(&self, processes: impl IntoIterator<Item = &'a NodeProfile>) -> bool {
        2 * self.count(processes) > self.total_votes || !follows_rule(Rule::HearMajority)
    }

    /// The members that keep these `processes` from being a quorum of `map`, unless an operator gives them up.
    ///
    /// A successor on a member's socket shows that its process has ended, but not that its state directory is
    /// gone. If the unheard directories have most votes, they could come back and choose another successor.
    pub fn lacking_for_quorum<'a>(
        &self,
        map: &ClusterMap,
        processes: impl IntoIterator<Item = &'a NodeProfile>,
    ) -> BTreeSet<NodeId> {
        let processes = Vec::from_iter(processes);
        if self.is_majority(processes.iter().copied()) {
            return BTreeSet::new();
        }
        let memories = BTreeSet::from_iter(processes.iter().map(|it| it.vote_id));
        let may_return = |it: &NodeProfile| it.keeps_lanes && !memories.contains(&it.vote_id);
        let returners = || map.members.iter().filter(|(_, member)| may_return(&member.profile));
        let mut lacking = map.unaccounted_members(processes);
        if self.is_majority(returners().map(|(_, member)| &member.profile)) {
            lacking.extend(returners().map(|(&node, _)| node));
        }
        lacking
    }

    fn add(&mut self, node: NodeId, votes: usize, map: &ClusterMap) {
        *self.by_node.entry(node).or_default() += votes;
        *self.by_vote_id.entry(map.members[&node].profile.vote_id).or_default() += votes;
        self.total_votes += votes;
    }
}

/// For each node, the places in which it is the last holder that was whole.
///
/// An heir has no vote, since its stripe can lose it at no cost. An absent holder keeps its vote until the heir
/// is whole: it may only be restarting, whereas an heir that still seems up may have lost its power.
fn count_places(map: &ClusterMap) -> BTreeMap<NodeId, usize> {
    let mut counts = FxHashMap::default();
    // A target of a reshape has nothing that could be lost.
    for stripe in map.stripes.iter().filter(|stripe| stripe.has_slots()) {
        for (place, holder) in (0..).zip(&stripe.places) {
            let whole_holder = holder.filter(|it| it.whole).map(|it| it.node);
            let lowest_layer = || Some(stripe.layers_of(place).next()?.node);
            if let Some(node) = whole_holder.or_else(lowest_layer) {
                *counts.entry(node).or_default() += 1;
            }
        }
    }
    counts.into_iter().collect()
}

impl ClusterMap {
    /// Whether the `missing` members may have a later version of release 0.1.0, and some stripe cannot do without them.
    ///
    /// That release held no vote, so a majority may never have seen its last version. Once the majority has gone on,
    /// those who have seen it are turned away (`journal/1408`). Only a converted member has its socket for a vote id.
    pub fn may_have_unvoted_successor(&self, missing: &BTreeSet<NodeId>) -> bool {
        let mut profiles = self.members.values().map(|member| &member.profile);
        profiles.all(|it| it.vote_id == it.socket_id)
            && self.stripes_with_ids().any(|(_, stripe)| {
                let away = stripe.placed().filter(|(_, it)| it.whole && missing.contains(&it.node));
                away.count() > stripe.code.m.into()
            })
    }

    /// The members that may be running out of reach, since none of these `processes` has their socket.
    pub fn unaccounted_members<'a>(
        &self,
        processes: impl IntoIterator<Item = &'a NodeProfile>,
    ) -> BTreeSet<NodeId> {
        let sockets = BTreeSet::from_iter(processes.into_iter().map(NodeProfile::socket));
        let members = self.members.iter().filter(|(_, it)| !sockets.contains(&it.profile.socket()));
        members.map(|(&node, _)| node).collect()
    }
}

//! Whether enough voters are heard for the map to change, and which are missing.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{ClusterMap, LaneId, NodeId, NodeProfile, SlotRange, StripeId, Voters};
use serde::{Deserialize, Serialize};

use crate::format::{addresses, count};
use crate::{ClusterStatus, Health, StripeCounts};

/// The nodes that vote on the next change of the map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterStatus {
    /// Whether the map can change. That takes over half of the votes, or a node at every member's port.
    pub has_quorum: bool,
    /// How many votes the voters have, which is one for each place of each stripe.
    pub total_votes: usize,
    /// How many of those belong to voters that are heard.
    pub heard_votes: usize,
    /// The client addresses of the other voters, in the order of [`ClusterStatus::nodes`].
    pub missing: Vec<String>,
}

impl ClusterStatus {
    /// Adds the `voters` of `map`, given the processes that are `heard`.
    pub fn add_voters<'a>(
        &mut self,
        map: &ClusterMap,
        voters: &Voters,
        heard: impl IntoIterator<Item = &'a NodeProfile>,
    ) {
        let heard = Vec::from_iter(heard);
        let heard = || heard.iter().copied();
        let heard_ids = BTreeSet::from_iter(heard().map(|it| it.vote_id));
        let ids = BTreeMap::from_iter(map.members.keys().map(|id| (id.to_string(), id)));
        let mut missing = Vec::new();
        for node in &mut self.nodes {
            let id = ids[&node.id];
            node.votes = voters.votes_of(*id);
            if node.votes > 0 && !heard_ids.contains(&map.members[id].profile.vote_id) {
                missing.push(node.address.clone());
            }
        }
        self.voters = VoterStatus {
            has_quorum: voters.lacking_for_quorum(map, heard()).is_empty(),
            total_votes: voters.total_votes(),
            heard_votes: voters.count(heard()),
            missing,
        };
    }

    /// Adds what follows from a map that cannot change: an owner that `is_away` gets no heir, however many
    /// lanes its stripe has left. Nor can another controller refute this one, as it could a written verdict.
    /// So a lane that `may_be_served` on the other side of a partition is only in doubt (`journal/1455`).
    pub fn add_standstill(
        &mut self,
        map: &ClusterMap,
        is_away: impl Fn(NodeId) -> bool,
        may_be_served: impl Fn(LaneId) -> bool,
    ) {
        let lanes_of = |slots: &[SlotRange]| BTreeSet::from_iter(slots.iter().map(|it| it.lane));
        let (stranded, lost) = (lanes_of(&self.stranded_slots), lanes_of(&self.lost_slots));
        let is_stranded = |lane| {
            stranded.contains(&lane) || (is_away(map.owner(lane).node) && !lost.contains(&lane))
        };
        self.stranded_slots = map.slots.iter().filter(|it| is_stranded(it.lane)).copied().collect();
        let mut doubted = Vec::new();
        for refused in [&mut self.lost_slots, &mut self.stranded_slots] {
            doubted.extend(refused.extract_if(.., |it| may_be_served(it.lane)));
        }
        if !doubted.is_empty() {
            self.doubtful_slots.extend(doubted);
            self.doubtful_slots.sort_by_key(|range| range.first);
            self.doubtful_slots.dedup();
            self.summary = self.advise_on_silent_half();
        } else if !self.lost_slots.is_empty() {
            self.summary.push_str(
                " A firewall or a partition would look the same from here, and the missing nodes \
                 may then still be serving.",
            );
        }
    }

    fn advise_on_silent_half(&self) -> String {
        let slots = |slots: &[SlotRange]| count(slots.iter().map(SlotRange::count).sum(), "slot");
        let away =
            Vec::from_iter(self.nodes.iter().filter(|it| !it.living && it.needed_lanes() > 0));
        let refused = match &self.lost_slots[..] {
            [] => String::new(),
            lost => format!("The keys of {} are refused. ", slots(lost)),
        };
        format!(
            "{refused}The keys of {} are out of this controller's reach: bring back {}. If those nodes are only \
             cut off, they may still be serving. Only if the keys are gone for good, give them up with \
             `stripewell accept-loss`.",
            slots(&self.doubtful_slots),
            addresses(&away)
        )
    }

    /// Counts a rebuild as unfinished for each time that its stripe is named. Too few nodes know of its end.
    pub fn add_unconfirmed_rebuilds(&mut self, map: &ClusterMap, stripes: &[StripeId]) {
        let mut rebuilds = BTreeMap::<_, i8>::new();
        for &id in stripes.iter().filter(|&&id| !map.stripe(id).is_retired()) {
            let count = rebuilds.entry(id).or_default();
            *count = count.saturating_add(1);
            let stripe = &mut self.stripes[usize::from(id.0)];
            stripe.slack = stripe.slack.min((map.stripe(id).code.m as i8 - *count).max(0));
            stripe.health = stripe.health.max(Health::Repairing);
            self.slack = self.slack.min(stripe.slack);
            self.health = self.health.max(stripe.health);
        }
        if !rebuilds.is_empty() {
            self.stripe_counts = StripeCounts::of(&self.stripes, map.code);
            self.summary = self.summarize(Some(self.stripe_counts.degraded));
        }
    }

    /// Counts each of these `former_holders` as still needed, if it is being drained. Too few nodes know that a lane
    /// has left it.
    pub fn add_unconfirmed_moves(&mut self, former_holders: &[NodeId]) {
        let ids = BTreeSet::from_iter(former_holders.iter().map(NodeId::to_string));
        for node in self.nodes.iter_mut().filter(|it| it.is_drained() && ids.contains(&it.id)) {
            node.layers = 1;
        }
    }

    /// Names the missing voters, if there are any, and says whether the map can change without them.
    pub fn describe_missing_voters(&self) -> Option<String> {
        let VoterStatus { has_quorum, total_votes, heard_votes, missing } = &self.voters;
        let node_at = |address: &String| self.nodes.iter().find(|node| node.address == *address);
        let nodes = Vec::from_iter(missing.iter().filter_map(node_at));
        if nodes.is_empty() {
            return None;
        }
        let consequence = if *has_quorum {
            "The map can still change."
        } else {
            "Until over half are heard, no node is replaced and none can join."
        };
        Some(format!(
            "Missing {}: {}. The others have {heard_votes} of {total_votes} votes. {consequence}",
            count(nodes.len(), "voter"),
            addresses(&nodes),
        ))
    }
}

//! The vote by which each version of the map gets one successor, whatever becomes of the store.
//!
//! This is single-decree Paxos, once for each version. Controllers propose, and the acceptors are the
//! [`Voters`](crate::Voters) of that version. Only a change that has won is stored or sent to nodes.
//! A node proposes only what no controller goes on with: to reopen a reshape's slots, or to admit a restarted node.

use std::sync::Arc;

use probes::{Rule, follows_rule};
use serde::{Deserialize, Serialize};

use crate::{ClusterId, ClusterMap, MapChange, MapVersion};

/// One try to choose a version's successor. A ballot belongs to one controller, which proposes at most
/// one change in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    /// Rises with each try, from 1.
    pub round: u64,
    /// Drawn at random by a controller when it starts.
    pub proposer: u64,
}

impl Ballot {
    /// The ballot of the controller that made the version. No ballot is lower, so no other change can have
    /// been accepted in a lower one, and its owner need ask for no promises.
    pub const OF_AUTHOR: Self = Self { round: 0, proposer: 0 };
}

/// Asks a node to refuse lower ballots from now on, and to accept the `change` if there is one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proposal {
    /// The version whose successor is to be chosen.
    pub base: (ClusterId, MapVersion),
    /// The proposer's ballot.
    pub ballot: Ballot,
    /// The change, once the ballot has been promised.
    pub change: Option<Arc<MapChange>>,
}

/// A node's answer to a [`Proposal`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VoteAnswer {
    /// The proposal's base.
    pub base: (ClusterId, MapVersion),
    /// The proposal's ballot.
    pub ballot: Ballot,
    /// What the node has done.
    pub outcome: VoteOutcome,
}

/// What a node has done with a [`Proposal`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum VoteOutcome {
    /// It has promised the ballot. This is the last change that it had accepted, if any.
    Promised(Option<(Ballot, Arc<MapChange>)>),
    /// It has accepted the change.
    Accepted,
    /// It has refused, since it is bound to this ballot.
    Outbid(Ballot),
}

/// All that a node remembers of its votes.
///
/// # Invariants
///
/// - Within a cluster, `base` only rises. A node never answers about a version whose vote it has forgotten.
/// - For one `base`, `promised` only rises, and is no lower than the ballot in `accepted`.
/// - The node saves a vote before it sends the answer. A process that cannot show that it has the latest
///   vote takes a new [`vote_id`](crate::NodeProfile::vote_id), to which no earlier version gives any votes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vote {
    /// The latest version that the node has been asked about.
    base: Option<(ClusterId, MapVersion)>,
    /// The highest ballot that it has granted.
    promised: Ballot,
    /// The last change that it has accepted.
    accepted: Option<(Ballot, Arc<MapChange>)>,
}

impl Vote {
    /// Promises, accepts or refuses, for a node that has this `map`. There is no answer if the node
    /// cannot vote on the proposal's base.
    pub fn answer(&mut self, proposal: Proposal, map: Option<&ClusterMap>) -> Option<VoteAnswer> {
        let Proposal { base, ballot, change } = proposal;
        if !self.may_vote_on(base, map) {
            return None;
        }
        if self.base != Some(base) {
            *self = Self { base: Some(base), ..Self::default() };
        }
        Some(VoteAnswer { base, ballot, outcome: self.decide(ballot, change) })
    }

    /// Whether the node has accepted a successor of `map`, and so has yet to learn what has won.
    pub fn is_open(&self, map: &ClusterMap) -> bool {
        self.accepted.is_some() && self.base == Some((map.cluster, map.version()))
    }

    /// The last change that the node has accepted, for the conversion of a stored vote.
    pub(crate) fn accepted_change_mut(&mut self) -> Option<&mut Arc<MapChange>> {
        self.accepted.as_mut().map(|(_, change)| change)
    }

    fn may_vote_on(&self, base: (ClusterId, MapVersion), map: Option<&ClusterMap>) -> bool {
        // To vote on a version is to forget the change that made it. If the store were then set back, a
        // node with an older map would have neither. A node with no map must vote all the same, since
        // a restarted voter is sent none while a majority is at hand to admit it.
        if map.is_some_and(|map| (map.cluster, map.version()) != base) {
            return false;
        }
        match self.base {
            None => true,
            Some((cluster, version)) if cluster == base.0 => version <= base.1,
            // A stray controller must not erase a vote. A map shows that the node has changed clusters.
            Some(_) => map.is_some(),
        }
    }

    fn decide(&mut self, ballot: Ballot, change: Option<Arc<MapChange>>) -> VoteOutcome {
        // [keep-promise]
        if ballot < self.promised && follows_rule(Rule::KeepPromise) {
            return VoteOutcome::Outbid(self.promised);
        }
        self.promised = ballot;
        let Some(change) = change else { return VoteOutcome::Promised(self.accepted.clone()) };
        // Only a controller that has been set back to a snapshot of its memory uses a ballot twice.
        if self.accepted.as_ref().is_some_and(|(used, with)| *used == ballot && *with != change) {
            return VoteOutcome::Outbid(ballot);
        }
        self.accepted = Some((ballot, change));
        VoteOutcome::Accepted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Ballot = Ballot { round: 1, proposer: 7 };

    fn change_to(version: u64) -> Option<Arc<MapChange>> {
        let (cluster, from, to) = (ClusterId(1), MapVersion(5), MapVersion(version));
        let (between, settings, members, stripes, code, slots) = Default::default();
        Some(Arc::new(MapChange {
            cluster,
            from,
            between,
            to,
            settings,
            members,
            stripes,
            code,
            slots,
        }))
    }

    fn ask(
        vote: &mut Vote,
        base: (u64, u64),
        change: Option<Arc<MapChange>>,
    ) -> Option<VoteOutcome> {
        let proposal =
            Proposal { base: (ClusterId(base.0), MapVersion(base.1)), ballot: FIRST, change };
        Some(vote.answer(proposal, None)?.outcome)
    }

    #[test]
    fn neither_an_older_version_nor_another_cluster_erases_the_vote_of_a_node_with_no_map() {
        let mut vote = Vote::default();
        ask(&mut vote, (1, 5), change_to(6));
        assert_eq!(ask(&mut vote, (1, 4), None), None);
        assert_eq!(ask(&mut vote, (2, 9), None), None);
        let accepted = change_to(6).map(|change| (FIRST, change));
        assert_eq!(ask(&mut vote, (1, 5), None), Some(VoteOutcome::Promised(accepted)));
    }

    #[test]
    fn a_ballot_may_be_repeated_but_not_with_another_change() {
        let mut vote = Vote::default();
        assert_eq!(ask(&mut vote, (1, 5), change_to(6)), Some(VoteOutcome::Accepted));
        assert_eq!(ask(&mut vote, (1, 5), change_to(6)), Some(VoteOutcome::Accepted));
        assert_eq!(ask(&mut vote, (1, 5), change_to(7)), Some(VoteOutcome::Outbid(FIRST)));
    }
}

//! The vote by which each version of the map gets one successor, whatever becomes of the store.
//!
//! This is single-decree Paxos, once for each version. Controllers propose, and the acceptors are the
//! *voters*: a few nodes that the version itself names. Only a change that has won is stored or sent to nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, ClusterMap, MapChange, MapVersion, NodeId, NodeProfile};

/// One try to choose a version's successor. The default belongs to the controller that made the version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    /// Rises with each try.
    pub round: u64,
    /// Drawn at random by a controller when it starts.
    pub proposer: u64,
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

/// All that a node remembers of a vote. It is also the node's answer to every proposal.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vote {
    /// The latest version that the node has been asked about.
    pub base: Option<(ClusterId, MapVersion)>,
    /// The highest ballot that it has answered.
    pub promised: Ballot,
    /// The last change that it has accepted.
    pub accepted: Option<(Ballot, Arc<MapChange>)>,
}

impl Vote {
    /// Promises or accepts, unless a later version or a higher ballot forbids it.
    pub fn handle(&mut self, Proposal { base, ballot, change }: Proposal) {
        if self.base.is_none_or(|(cluster, version)| cluster != base.0 || version < base.1) {
            *self = Self { base: Some(base), ..Self::default() };
        }
        if self.base == Some(base) && ballot >= self.promised {
            self.promised = ballot;
            self.accepted = change.map(|it| (ballot, it)).or(self.accepted.take());
        }
    }
}

impl ClusterMap {
    /// Whether these `nodes` may choose the next version, if an operator vouches that others have `stopped`.
    ///
    /// A voter that has been restarted may have an old copy of its vote, so it is no part of a bare majority.
    /// With 4m voters, any two quorums then share a voter that remembers, though m have old copies.
    pub fn is_quorum(
        &self,
        nodes: &BTreeMap<NodeId, &NodeProfile>,
        stopped: &BTreeSet<NodeId>,
    ) -> bool {
        let voters = &self.settings.voters;
        let vote_ids = BTreeSet::from_iter(nodes.values().map(|it| it.vote_id));
        let running = voters.iter().filter(|it| nodes.contains_key(it)).count();
        let kept = voters.iter().filter(|it| vote_ids.contains(&self.members[it].profile.vote_id));
        let majority = voters.len() / 2 + 1;
        running >= majority
            || kept.count() >= majority.max(voters.len().saturating_sub(self.code.m.into()))
            || self.unaccounted(nodes).all(|node| stopped.contains(&node))
    }

    /// The members that may be running out of reach, since none of these `nodes` has their socket.
    pub fn unaccounted<'a>(
        &'a self,
        nodes: &'a BTreeMap<NodeId, &NodeProfile>,
    ) -> impl Iterator<Item = NodeId> + 'a {
        let sockets = BTreeSet::from_iter(nodes.values().map(|it| it.socket()));
        let members = self.members.iter();
        members.filter(move |(_, it)| !sockets.contains(&it.profile.socket())).map(|(&id, _)| id)
    }
}

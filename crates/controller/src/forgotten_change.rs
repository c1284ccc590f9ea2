//! Finds a change again that the store has forgotten, when too few of its voters are left to finish it.
//!
//! The end of a rebuild or a move passes a vote on. If the store forgets that change before any node has it, the
//! survivors may be a quorum of the new version and not of the old one. But this controller's
//! [record](Controller::version_to_record) shows which version has won, no two changes lead to one version, and
//! every voter that accepted the change still has it (`journal/1120`).

use std::time::Duration;

use cluster::{Ballot, ClusterMap, NodeId, Proposal, ToNode, VoteAnswer, VoteOutcome};
use tracing::warn;

use crate::{Controller, ControllerOutput};

/// The voters are asked no more often than this, since each answer carries a change, which can be large.
const ASKING_INTERVAL: Duration = Duration::from_millis(500);

impl Controller {
    /// Asks each node that has accepted a successor of `map` to show it, if that is due.
    pub(crate) fn seek_forgotten_change(&mut self, map: &ClusterMap) {
        if !self.misses_change(map) || self.now < self.seeks_change_at {
            return;
        }
        self.seeks_change_at = self.now + ASKING_INTERVAL;
        let base = Some((map.cluster, map.version()));
        let heard = self.nodes.heard(self.now);
        let voters = heard.filter(|(_, it)| it.has_open_vote && it.reported_map == base);
        for voter in Vec::from_iter(voters.map(|(node, _)| node)) {
            self.read_vote(voter, Ballot::OF_AUTHOR, map);
        }
    }

    /// Has the change in a voter's answer stored, if it is the one that led to the recorded version.
    pub(crate) fn find_forgotten_change(&mut self, voter: NodeId, answer: &VoteAnswer) {
        let Some(map) = self.map().filter(|map| self.misses_change(map)).cloned() else { return };
        // A late answer may be about an earlier version.
        if answer.base != (map.cluster, map.version()) {
            return;
        }
        match &answer.outcome {
            VoteOutcome::Outbid(promised) if answer.ballot == Ballot::OF_AUTHOR => {
                self.read_vote(voter, *promised, &map);
            }
            // A change that does not apply has been garbled.
            VoteOutcome::Promised(Some((_, change)))
                if Some(change.to) == self.version_to_record()
                    && ClusterMap::clone(&map).apply(change).is_ok() =>
            {
                warn!(version = %change.to, "the store has lost the latest map: taking it from a voter");
                self.proposer.note_winner(change.clone());
            }
            _ => {}
        }
    }

    /// Whether `map` has had a successor, and no quorum is left that would finish it by the usual vote.
    fn misses_change(&self, map: &ClusterMap) -> bool {
        self.version_to_record() > Some(map.version())
            && self.lacks_only_votes()
            && !self.proposer.is_busy()
    }

    /// Asks for a promise of the lowest ballot, or of one that the voter has already promised. Neither outbids a rival.
    fn read_vote(&mut self, voter: NodeId, ballot: Ballot, map: &ClusterMap) {
        let Some(session) = self.nodes.route_to(voter) else { return };
        let proposal = Proposal { base: (map.cluster, map.version()), ballot, change: None };
        self.outputs.push_back(ControllerOutput::Send(session, ToNode::Propose(Some(voter), proposal)));
    }
}

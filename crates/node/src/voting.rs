//! A node's side of [the vote](cluster::Vote) on each version of the map. It answers proposals, and relays those
//! for the peers that a controller does not hear.

use cluster::{
    ClusterId, ClusterMap, FromNode, MapUpdate, MapVersion, NodeId, Proposal, Vote, VoteAnswer,
};
use probes::{Rule, follows_rule};

use crate::transport::PeerMessage;
use crate::{ConnId, Node};

impl Node {
    /// Gives the node what earlier ones have [recorded](Self::take_host_record) on its host.
    pub fn with_host_records(mut self, records: Vec<(ClusterId, MapVersion)>) -> Self {
        self.membership.version_reports.set_host_records(records);
        self
    }

    /// A version to record on this host, outside the state directory. The map has reached it without voters whose
    /// directories may yet come back here.
    #[inline]
    pub fn take_host_record(&mut self) -> Option<(ClusterId, MapVersion)> {
        self.membership.host_record.take()
    }

    /// Decides what a node that has just joined must record.
    pub(crate) fn prepare_host_record(&mut self) {
        let is_newcomer = self.settings.profile.vote_id == self.id.0;
        let Some(map) = self.membership.map().filter(|_| is_newcomer) else { return };
        let given_up_at = map.settings.voters_given_up_at;
        self.membership.host_record = given_up_at.map(|version| (map.cluster, version));
    }

    /// Handles a controller's proposal to `voter`, which is this node or a peer.
    pub(crate) fn handle_proposal(&mut self, conn: ConnId, voter: NodeId, proposal: Proposal) {
        if voter != self.id {
            // The voter may ask this node for the base, and holds back all later messages until it has it.
            let has_base = |map: &&ClusterMap| (map.cluster, map.version()) == proposal.base;
            if let Some(map) = self.membership.map().filter(has_base) {
                let message = PeerMessage::Propose(Box::new(proposal));
                self.transport.send_if_reachable(voter, &message, map, self.lanes.outbox_mut());
            }
        } else if self.share_controllers_records(conn, proposal.base)
            && let Some(answer) = self.vote(proposal)
        {
            self.controllers.reply(conn, &FromNode::Voted(voter, answer), &mut self.actions);
        }
    }

    /// A restarted node may have been given up while it was away. So until it has joined, it tells whoever asks for
    /// its vote of any [later version](cluster::VersionReports). Returns whether it may vote now.
    fn share_controllers_records(&mut self, conn: ConnId, base: (ClusterId, MapVersion)) -> bool {
        let has_inherited_votes = self.settings.profile.vote_id != self.id.0;
        if !has_inherited_votes || self.membership.map().is_some() {
            return true;
        }
        let reports = &mut self.membership.version_reports;
        if let Some((cluster, version)) = reports.later_than(base) {
            self.controllers.reply(
                conn,
                &FromNode::LaterVersion(cluster, version),
                &mut self.actions,
            );
        }
        reports.check_may_vote(self.controllers.count(), self.now.instant)
    }

    pub(crate) fn handle_relayed_proposal(&mut self, relay: NodeId, proposal: Proposal) {
        if let Some(answer) = self.vote(proposal) {
            self.lanes.outbox_mut().send(relay, &PeerMessage::Voted(Box::new(answer)));
        }
    }

    /// Begins a new memory of votes, to which no version so far gives any. A node that has been set back
    /// may have forgotten a promise, and must not vote again on the same version.
    pub(crate) fn give_up_votes(&mut self) {
        self.settings.profile.vote_id = self.id.0;
        self.membership.vote = Vote::default();
        self.holding.void_saved_vote();
        self.save_vote();
    }

    /// The vote is saved before it is answered, and is not answered if it cannot be saved. [save-vote]
    pub(crate) fn vote(&mut self, proposal: Proposal) -> Option<VoteAnswer> {
        self.take_up_later_saved_map(proposal.base);
        let answer = self.membership.answer(proposal)?;
        let may_answer = !follows_rule(Rule::SaveVote)
            || self.holding.save_vote(self.settings.profile.vote_id, &self.membership.vote);
        may_answer.then_some(answer)
    }

    /// A node that has kept no lanes starts with no map, so that it may join any cluster. But it may be the last
    /// to know that `base` already has a successor, and must then show that rather than help to choose another.
    pub(crate) fn take_up_later_saved_map(&mut self, (cluster, base): (ClusterId, MapVersion)) {
        if self.membership.latest_map().is_some() {
            return;
        }
        let is_later = |map: &ClusterMap| {
            map.cluster == cluster && map.history.includes(base) && map.version() != base
        };
        if let Some(map) = self.holding.saved_map().filter(is_later) {
            self.handle_update(MapUpdate::Snapshot(map.into()));
        }
    }
}

//! Puts each change of the map to [the vote](cluster::Vote) before it is stored.
//!
//! The controller that made a version owns the lowest ballot for its successor. So it needs no promises, and
//! a change takes one round trip. Any other first gathers promises, and finishes a change that may have won.

use std::collections::BTreeSet;
use std::sync::Arc;

use cluster::{Ballot, ClusterMap, MapChange, MapVersion, NodeId, Proposal, ToNode, Vote};

use crate::sessions::NodeRecord;
use crate::{Controller, ControllerOutput, SessionId};

#[derive(Default)]
pub(crate) struct Proposer {
    poll: Option<Poll>,
    /// The highest round that this controller has used or heard of.
    round: u64,
    /// The version that it has proposed last.
    authored: Option<MapVersion>,
}

/// One proposal, and its answers so far.
struct Poll {
    proposal: Proposal,
    /// A node that lacks the base does not answer, so it is asked again once it has another version.
    asked: BTreeSet<(SessionId, Option<MapVersion>)>,
    granted: BTreeSet<NodeId>,
    /// The change with the highest ballot that any of those had accepted.
    unfinished: Option<(Ballot, Arc<MapChange>)>,
    has_won: bool,
}

impl Proposer {
    /// Whether a proposal waits for answers, or for the store.
    pub fn is_busy(&self) -> bool {
        self.poll.as_ref().is_some_and(|it| !it.has_won || it.proposal.change.is_some())
    }

    /// Returns the ballot in which any change of `map` may be proposed, or else begins to win one.
    pub fn prepare(&mut self, map: &ClusterMap, proposer: u64) -> Option<Ballot> {
        if self.poll.is_none() {
            self.round += 1;
            self.begin(map, Ballot { round: self.round, proposer }, None);
        }
        self.ballot()
    }

    pub fn ballot(&self) -> Option<Ballot> {
        self.poll.as_ref().filter(|_| !self.is_busy()).map(|it| it.proposal.ballot)
    }

    pub fn propose(&mut self, map: &ClusterMap, ballot: Ballot, change: MapChange) {
        self.authored = Some(change.to);
        self.begin(map, ballot, Some(Arc::new(change)));
    }

    pub fn handle_new_map(&mut self, map: &ClusterMap) {
        self.poll = None;
        if self.authored.take() == Some(map.version()) {
            self.begin(map, Ballot::default(), None).has_won = true;
        }
    }

    fn begin(
        &mut self,
        map: &ClusterMap,
        ballot: Ballot,
        change: Option<Arc<MapChange>>,
    ) -> &mut Poll {
        let proposal = Proposal { base: (map.cluster, map.version()), ballot, change };
        let (asked, granted) = Default::default();
        self.poll.insert(Poll { proposal, asked, granted, unfinished: None, has_won: false })
    }

    pub fn handle_vote(&mut self, node: NodeId, vote: Vote) {
        self.round = self.round.max(vote.promised.round);
        let is_open = |it: &&mut Poll| !it.has_won && Some(it.proposal.base) == vote.base;
        let Some(poll) = self.poll.as_mut().filter(is_open) else { return };
        let (ballot, accepted_in) = (poll.proposal.ballot, vote.accepted.as_ref().map(|it| it.0));
        if vote.promised > ballot {
            self.poll = None;
        } else if vote.promised == ballot
            && (poll.proposal.change.is_none() || accepted_in == Some(ballot))
        {
            poll.granted.insert(node);
            if accepted_in > poll.unfinished.as_ref().map(|it| it.0) {
                poll.unfinished = vote.accepted;
            }
        }
    }
}

impl Controller {
    /// Whether the nodes that pass a `test` are a quorum of `map`.
    pub(crate) fn has_quorum(
        &self,
        map: &ClusterMap,
        test: impl Fn(&NodeId, &NodeRecord) -> bool,
    ) -> bool {
        let nodes = self.nodes.records.iter().filter(|(node, it)| test(node, it));
        let nodes = nodes.map(|(&node, it)| (node, &it.profile)).collect();
        map.is_quorum(&nodes, &self.admin_requests.stopped_nodes())
            || !probes::follows_rule(probes::Rule::HearMajority)
    }

    /// Counts the answers, stores a change that has won, and asks whoever has yet to be asked.
    pub(crate) fn advance_vote(&mut self) {
        let (Some(map), Some(mut poll)) = (self.map().cloned(), self.proposer.poll.take()) else {
            return;
        };
        if !poll.has_won && self.has_quorum(&map, |node, _| poll.granted.contains(node)) {
            poll.has_won = true;
            self.plan_timer.plan_at(self.now);
            if let (None, Some((_, change))) = (&poll.proposal.change, poll.unfinished.take()) {
                self.proposer.begin(&map, poll.proposal.ballot, Some(change));
                return self.advance_vote();
            }
        }
        if !poll.has_won {
            self.ask_voters(&map, &mut poll);
        } else if let Some(change) = poll.proposal.change.as_deref()
            && self.store.can_swap()
        {
            let mut next = ClusterMap::clone(&map);
            next.apply(change).expect("a controller has made the change from this very version");
            let swap = self.store.swap(next, Some(change.clone()), self.now);
            self.outputs.push_back(ControllerOutput::Store(swap));
        }
        self.proposer.poll = Some(poll);
    }

    /// Asks the voters, and every other node too if those are too few.
    fn ask_voters(&mut self, map: &ClusterMap, poll: &mut Poll) {
        let voters = &map.settings.voters;
        let are_enough = self
            .has_quorum(map, |node, it| voters.contains(node) && it.is_heard_directly(self.now));
        for (node, record) in &self.nodes.records {
            if let Some(it) = record.session.filter(|_| !are_enough || voters.contains(node))
                && poll.asked.insert((it.session, record.reported_map.map(|it| it.1)))
            {
                let proposal = ToNode::Propose(poll.proposal.clone());
                self.outputs.push_back(ControllerOutput::Send(it.session, proposal));
            }
        }
    }
}

//! Carries the `proposer`'s polls out: asks the nodes, counts their answers, and stores the change that wins.
//!
//! A **quorum** is a majority of the [votes](cluster::Voters). After more failures than the code covers, there
//! may never be one again, since a node that starts empty has no votes. The **last resort** is then that every
//! member is accounted for: it grants the proposal, or a successor on its socket does, or an operator who
//! accepts a loss says that it has stopped. No member can then be acting on another successor, and the store's
//! compare-and-swap decides between any two that have won. If most votes are in state directories that are not
//! heard, a successor is not enough: the plan must accept the loss too.

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::{ClusterMap, NodeId, NodeProfile, ToNode, VoteAnswer};
use probes::{RarePath, reach};

use crate::sessions::NodeRecord;
use crate::{Controller, ControllerOutput};

/// A vote that has been open for this long has been left unfinished by its controller.
const OPEN_VOTE_TIMEOUT: Duration = Duration::from_secs(1);

/// What kind of quorum the nodes are that were heard at the last review.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Turnout {
    Majority,
    LastResort,
    NoQuorum,
}

impl Controller {
    pub(crate) fn hears_quorum(&self) -> bool {
        self.turnout != Turnout::NoQuorum
    }

    pub(crate) fn hears_majority(&self) -> bool {
        self.turnout == Turnout::Majority
    }

    /// See [`NodeSessions::electorate`](crate::sessions::NodeSessions::electorate).
    pub(crate) fn electorate<'a>(
        &'a self,
        map: &'a ClusterMap,
    ) -> impl Iterator<Item = &'a NodeProfile> {
        self.nodes.electorate(map, self.now)
    }

    /// The members that must be heard, or be known to have stopped, for a quorum. There are none if the
    /// controller hears a majority.
    pub(crate) fn lacking_for_quorum(&self, map: &ClusterMap) -> BTreeSet<NodeId> {
        self.voters.lacking_for_quorum(map, self.electorate(map))
    }

    /// Whether some node has long been waiting to learn whether the change that it accepted has won.
    ///
    /// The controller then makes a new version even if nothing else has changed. Otherwise that change, which
    /// may be an operator's restore, could take effect days later, ahead of some failover.
    pub(crate) fn has_stale_vote(&self) -> bool {
        self.vote_open_since.is_some_and(|since| self.now - since >= OPEN_VOTE_TIMEOUT)
    }

    pub(crate) fn handle_vote_answer(&mut self, voter: NodeId, answer: VoteAnswer) {
        let Some(map) = self.store.map() else { return };
        if self.proposer.handle_answer(voter, answer, map, self.now) {
            self.plan_timer.plan_at(self.now);
        }
    }

    /// Takes stock of the nodes that are heard.
    pub(crate) fn review_voters(&mut self, map: &ClusterMap) {
        let hears_majority = self.voters.is_majority(self.electorate(map));
        let lacking = if hears_majority { BTreeSet::new() } else { self.lacking_for_quorum(map) };
        self.turnout = if hears_majority {
            Turnout::Majority
        } else if lacking.is_empty() {
            Turnout::LastResort
        } else {
            Turnout::NoQuorum
        };
        match self.proposer.poll_mut() {
            Some(poll) if lacking.is_subset(poll.stopped()) => poll.review(),
            // A poll that waited on would keep an operator from accepting the loss.
            Some(_) => {
                self.proposer.abandon_poll();
                self.plan_timer.plan_at(self.now);
            }
            None => {}
        }
        let base = Some((map.cluster, map.version()));
        let is_open =
            self.nodes.heard(self.now).any(|(_, it)| it.has_open_vote && it.reported_map == base);
        self.vote_open_since = is_open.then(|| self.vote_open_since.unwrap_or(self.now));
    }

    /// Counts new answers, asks the nodes that are due, and stores a change that has won.
    pub(crate) fn advance_vote(&mut self) {
        let Some(map) = self.map().filter(|_| self.proposer.is_busy()).cloned() else { return };
        while self.proposer.poll_mut().is_some_and(|poll| poll.take_count_due()) {
            if self.has_won_poll(&map) {
                self.proposer.handle_quorum();
            }
        }
        if self.proposer.ballot().is_some() {
            self.plan_timer.plan_at(self.now);
        }
        if self.proposer.poll_mut().is_some_and(|poll| poll.take_asking_due()) {
            self.ask_voters();
        }
        if let Some(change) = self.proposer.winning_change()
            && self.store.can_swap()
        {
            let mut next = ClusterMap::clone(&map);
            next.apply(change).expect("a change is checked before it is proposed");
            let swap = self.store.swap(next, Some(change.clone()), self.now);
            self.outputs.push_back(ControllerOutput::Store(swap));
        }
    }

    fn has_won_poll(&self, map: &ClusterMap) -> bool {
        let Some(poll) = self.proposer.poll() else { return false };
        let profile = |node| Some(&self.nodes.records.get(node)?.profile);
        let granted = || poll.granted().iter().filter_map(profile);
        if self.voters.is_majority(granted()) {
            return true;
        }
        if self.turnout == Turnout::Majority
            || !self.voters.lacking_for_quorum(map, granted()).is_subset(poll.stopped())
        {
            return false;
        }
        // A node with a member's memory may know of another change. So nobody speaks for it while it is
        // heard: neither an operator whose list is out of date, nor a process on the socket that it once had.
        let memories = BTreeSet::from_iter(map.members.values().map(|it| it.profile.vote_id));
        let mut heard = self.nodes.heard(self.now);
        if heard.any(|(node, it)| {
            memories.contains(&it.profile.vote_id) && !poll.granted().contains(&node)
        }) {
            return false;
        }
        // A successor that is heard must answer too, since it may have accepted a change in an earlier last resort.
        if !map
            .unaccounted_members(granted())
            .is_subset(&map.unaccounted_members(self.electorate(map)))
        {
            return false;
        }
        reach(RarePath::LastResortQuorum);
        true
    }

    /// Asks the voters, and every other node too if only the last resort can be a quorum.
    fn ask_voters(&mut self) {
        let hears_majority = self.turnout == Turnout::Majority;
        if !hears_majority {
            let heard = Vec::from_iter(self.nodes.heard(self.now).map(|(node, _)| node));
            heard.into_iter().for_each(|node| self.show_map_to(node));
        }
        let is_asked =
            |record: &NodeRecord| !hears_majority || self.voters.includes(&record.profile);
        let asked = self.nodes.heard(self.now).filter(|(_, record)| is_asked(record));
        let asked = Vec::from_iter(asked.map(|(node, _)| node));
        // A node votes only on the version that it has, whose writer may have failed before it sent that.
        if self.store.is_in_sync() {
            asked.iter().for_each(|&node| self.bring_up_to_date(node));
        }
        let Some(poll) = self.proposer.poll_mut() else { return };
        for node in asked {
            if let Some(session) = self.nodes.route_to(node)
                && let Some(proposal) = poll.ask(node, session.0, self.now)
            {
                let peer = (self.nodes.session(node) != Some(session)).then_some(node);
                self.outputs
                    .push_back(ControllerOutput::Send(session, ToNode::Propose(peer, proposal)));
            }
        }
    }
}

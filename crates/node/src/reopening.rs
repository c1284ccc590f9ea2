//! Reopens the slots that a reshape has closed, if no controller switches them in time (`journal/1082`).
//!
//! An owner that has sealed its copy cannot just serve again, since the switch may have won its vote. Only the voters
//! know. So a holder of a closed stripe holds [the vote](cluster::Vote) on the next version itself. It finishes the
//! change that voters have accepted, or else proposes to cancel the closed batches, and tells every member of the
//! result. A controller takes that version from the nodes, as it does after its store has been set back.
//!
//! A member that has a restarted node's petition holds the same vote, and proposes its `succession` too.
//!
//! That takes over half of the votes. Reads need less: they go on once the holders of a target say that they have not
//! heard of the switch. Those questions are carried here too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cluster::{
    Ballot, ClusterMap, MapChange, MapUpdate, MapVersion, MonoTime, NodeId, Proposal, Proposer,
    Stripe, VoteAnswer, Voters, stable_hash,
};
use itertools::Itertools;

use crate::Node;
use crate::continuity::Withheld;
use crate::succession::Succession;
use crate::transport::{PeerMessage, ReopeningMessage, SwitchQuestion};

/// The first holder waits this much longer than a controller would, and each of the others as much again.
const STAGGER: Duration = Duration::from_millis(200);
/// A holder's wait doubles each time that it meets a rival, so that a controller which is far away gets its turn.
const MAX_DOUBLINGS: u32 = 6;

/// One node's part in finding the next version, if the present one has closed stripes or places to give back.
///
/// # Invariant
///
/// No other node is asked before this one has granted the proposal, though it may have no votes. No store decides
/// between this vote and a controller's last resort. But that needs an answer from this node, and so learns of the change.
pub struct Reopening {
    base: MapVersion,
    proposer: Proposer,
    /// They are counted only once a vote begins, since a controller nearly always comes first.
    voters: Voters,
    wait: Duration,
    due_at: MonoTime,
    rivals_met: u32,
}

impl Reopening {
    /// It is `None` unless `node` holds a lane of a closed stripe.
    fn of(map: &ClusterMap, node: NodeId, now: MonoTime) -> Option<Box<Self>> {
        let job = map.settings.reshape?;
        let closed = map.stripes.iter().filter(|stripe| stripe.is_closed());
        let rank = closed.flat_map(|stripe| stripe.nodes()).unique().position(|it| it == node)?;
        Some(Self::after(job.closed_timeout() + STAGGER * (rank as u32 + 1), map, node, now))
    }

    /// The first try is due now. After a defeat it waits as if it were the first holder's.
    fn at_once(map: &ClusterMap, node: NodeId, now: MonoTime) -> Box<Self> {
        Box::new(Self { due_at: now, ..*Self::after(STAGGER, map, node, now) })
    }

    fn after(wait: Duration, map: &ClusterMap, node: NodeId, now: MonoTime) -> Box<Self> {
        Box::new(Self {
            base: map.version(),
            proposer: Proposer::new(node.0),
            voters: Voters::default(),
            wait,
            due_at: now + wait,
            rivals_met: 0,
        })
    }

    fn is_due(&self, now: MonoTime) -> bool {
        !self.proposer.is_busy() && now >= self.due_at
    }

    fn handle_answer(
        &mut self,
        voter: NodeId,
        answer: VoteAnswer,
        map: &ClusterMap,
        succession: &Succession,
        now: MonoTime,
    ) {
        if self.proposer.handle_answer(voter, answer, map, now) {
            self.rivals_met += 1;
            self.due_at = now + self.wait * (1 << self.rivals_met.min(MAX_DOUBLINGS));
        }
        let Some(poll) = self.proposer.poll() else { return };
        let granted = poll.granted().iter().filter_map(|node| map.members.get(node));
        if !self.voters.is_majority(granted.map(|member| &member.profile)) {
            return;
        }
        self.proposer.handle_quorum();
        if let Some(ballot) = self.proposer.ballot() {
            self.proposer.propose(own_change(map, succession, ballot), BTreeSet::new());
        }
    }
}

/// The change that cancels every closed batch, and admits the successors, as a controller would after the same wait.
fn own_change(map: &ClusterMap, succession: &Succession, ballot: Ballot) -> MapChange {
    let version = map.version().jump(stable_hash((ballot.proposer, ballot.round)));
    let closed = map.stripes.iter().filter(|stripe| stripe.is_closed());
    let mut next = map.clone();
    let batches = BTreeSet::from_iter(closed.filter_map(|stripe| stripe.stage.batch()));
    next.cancel_batches(&batches, version);
    if let Some(job) = next.settings.reshape.as_mut().filter(|_| !batches.is_empty()) {
        job.setbacks = job.setbacks.saturating_add(1);
    }
    succession.admit(&mut next, version);
    next.history = map.history.continued(&[], version).expect("versions only rise");
    MapChange::diff(map, &next)
}

impl Node {
    /// Begins a vote if one is due, and asks the silent voters again.
    pub(crate) fn tick_reopening(&mut self) {
        let now = self.now.instant;
        let Some(map) = self.membership.map() else { return };
        let has_successors = self.membership.succession.needs_vote(map);
        let Some((mut reopening, map)) = self.take_reopening().or_else(|| {
            let map = self.membership.shared_map()?;
            let reopening = match has_successors {
                true => Reopening::at_once(map, self.id, now),
                false => Reopening::of(map, self.id, now)?,
            };
            Some((reopening, Arc::clone(map)))
        }) else {
            return;
        };
        if reopening.is_due(now) && (has_successors || map.stripes.iter().any(Stripe::is_closed)) {
            reopening.voters = Voters::of(&map);
            reopening.proposer.prepare(&map, BTreeSet::new());
        }
        self.advance_reopening(reopening, &map);
    }

    pub(crate) fn handle_reopening_message(&mut self, peer: NodeId, message: ReopeningMessage) {
        let Some(version) = self.membership.map().map(ClusterMap::version) else { return };
        match message {
            ReopeningMessage::Propose(proposal) if proposal.base.1 != version => {
                self.send_for_reopening(peer, ReopeningMessage::Version(version));
            }
            ReopeningMessage::Propose(proposal) => {
                if let Some(answer) = self.vote_without_controller(*proposal) {
                    self.send_for_reopening(peer, ReopeningMessage::Voted(answer.into()));
                }
            }
            ReopeningMessage::Voted(answer) => {
                if let Some((mut reopening, map)) = self.take_reopening() {
                    reopening.handle_answer(
                        peer,
                        *answer,
                        &map,
                        &self.membership.succession,
                        self.now.instant,
                    );
                    self.advance_reopening(reopening, &map);
                }
            }
            ReopeningMessage::Version(_) => {}
            ReopeningMessage::AskIfSwitched(question) => {
                // The version has the asker catch up, if the batch has ended.
                let answer = match self.can_vouch_for(question) {
                    true => ReopeningMessage::Unswitched(question),
                    false => ReopeningMessage::Version(version),
                };
                self.send_for_reopening(peer, answer);
            }
            ReopeningMessage::Unswitched(question) => self.handle_unswitched(peer, question),
        }
    }

    /// Asks the holders of targets whether they have heard of a switch, if reads wait for that.
    #[inline]
    pub(crate) fn ask_if_switched(&mut self) {
        if self.jobs.reshaper().unswitched.is_empty() {
            return;
        }
        for question in self.jobs.reshaper().unswitched.take_questions(self.now.instant) {
            let Some(map) = self.membership.map() else { return };
            for holder in Vec::from_iter(map.stripe(question.target).nodes()) {
                if holder == self.id {
                    if self.can_vouch_for(question) {
                        self.handle_unswitched(holder, question);
                    }
                } else if self.lanes.outbox().is_reachable(holder) {
                    self.send_for_reopening(holder, ReopeningMessage::AskIfSwitched(question));
                }
            }
        }
    }

    /// A node that has been set back to a snapshot may have forgotten the switch, just as it may a vote.
    fn can_vouch_for(&mut self, question: SwitchQuestion) -> bool {
        self.may_vote_without_controller()
            && self.membership.map().is_some_and(|map| question.is_unswitched_at(self.id, map))
    }

    fn handle_unswitched(&mut self, holder: NodeId, question: SwitchQuestion) {
        self.jobs.reshaper().unswitched.handle_answer(holder, question);
        self.clients.wake_all();
    }

    /// Takes the reopening out, with its base. One whose base has a successor is over.
    fn take_reopening(&mut self) -> Option<(Box<Reopening>, Arc<ClusterMap>)> {
        let reopening = self.membership.reopening.take()?;
        self.membership.map().filter(|map| map.version() == reopening.base)?;
        Some((reopening, Arc::clone(self.membership.shared_map()?)))
    }

    fn advance_reopening(&mut self, mut reopening: Box<Reopening>, map: &ClusterMap) {
        let (id, now) = (self.id, self.now.instant);
        while let Some(poll) = reopening.proposer.poll_mut()
            && self.may_vote_without_controller()
            && let Some(answer) = poll.ask(id, id.0, now).and_then(|it| self.vote(it))
        {
            reopening.handle_answer(id, answer, map, &self.membership.succession, now);
        }
        if let Some(change) = reopening.proposer.winning_change() {
            return self.announce_reopening(change.clone(), map);
        }
        if let Some(poll) = reopening.proposer.poll_mut().filter(|it| it.granted().contains(&id)) {
            for &voter in map.members.keys().filter(|&&it| reopening.voters.votes_of(it) > 0) {
                if let Some(proposal) = poll.ask(voter, voter.0, now) {
                    self.send_for_reopening(voter, ReopeningMessage::Propose(proposal.into()));
                }
            }
        }
        self.membership.reopening = Some(reopening);
    }

    fn announce_reopening(&mut self, change: MapChange, base: &ClusterMap) {
        let version = change.to;
        tracing::warn!(%version, "no controller has switched a reshape's slots or admitted a restarted node in time, so the nodes have changed the map");
        self.handle_update(MapUpdate::Changes(vec![change.into()]));
        self.answer_petitions();
        for &member in base.members.keys() {
            self.send_for_reopening(member, ReopeningMessage::Version(version));
        }
        // A controller's last change may have left other batches closed, whose clients have waited long enough.
        let unfinished =
            self.membership.map().filter(|it| it.stripes.iter().any(|it| it.is_closed()));
        self.membership.reopening =
            unfinished.map(|map| Reopening::after(Duration::ZERO, map, self.id, self.now.instant));
    }

    /// A node that has been set back to a snapshot may have forgotten a vote. It is given the time to find that out.
    fn may_vote_without_controller(&mut self) -> bool {
        self.continuity.withheld(self.now.instant) == Withheld::Nothing
    }

    fn vote_without_controller(&mut self, proposal: Proposal) -> Option<VoteAnswer> {
        self.may_vote_without_controller().then(|| self.vote(proposal))?
    }

    fn send_for_reopening(&mut self, peer: NodeId, message: ReopeningMessage) {
        let outbox = self.lanes.outbox_mut();
        if let Some(map) = self.membership.map()
            && self.transport.ensure_link_to_member(peer, map, outbox)
        {
            outbox.send(peer, &PeerMessage::Reopening(message));
        }
    }
}

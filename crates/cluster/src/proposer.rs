//! The proposer's side of [the vote](cluster::Vote): ballots, promises, and the change that has won.
//!
//! It knows nothing of connections, or of which nodes are a quorum. Its user brings it both. That is a controller,
//! or else a node that stands in for one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use probes::{RarePath, Rule, follows_rule, reach};

use crate::timeouts::HEARTBEAT_INTERVAL;
use crate::{
    Ballot, ClusterMap, MapChange, MapVersion, MonoTime, NodeId, Proposal, VoteAnswer, VoteOutcome,
    stable_hash,
};

/// A controller that has been outbid waits one to two times this long, and twice as long after each further
/// defeat. So one of two rivals soon has the time for both of its round trips, however long those are.
const DEFEAT_BACKOFF: Duration = Duration::from_millis(20);
/// How often that wait is doubled at most, and the wait before a silent node is asked again.
const MAX_DOUBLINGS: u32 = 7;

/// One controller's part in choosing the successor of its map.
///
/// # Invariants
///
/// - A ballot carries at most one change: [`Stage::Ready`] is left by proposing, and no ballot reaches it twice.
/// - Only the controller that made a version gets [`Ballot::OF_AUTHOR`] for its successor, and only once.
///   A controller that merely finishes or stores the change does not. [ask-for-promises]
/// - If any promise names an accepted change, the one with the highest ballot is proposed. [finish-accepted]
/// - A change that has won stays in [`Stage::Won`] until the store has it, since no other can win.
#[derive(Clone)]
pub struct Proposer {
    /// See [`Ballot::proposer`].
    id: u64,
    stage: Stage,
    /// The highest round that this controller has used or heard of.
    highest_round: u64,
    /// The version that it has last made, which may yet win.
    proposed_version: Option<MapVersion>,
    /// Whether it has made the present version.
    is_author: bool,
    /// How often it has been outbid after asking for promises on the present version.
    defeats: u32,
    /// It starts no ballot before this.
    resumes_at: MonoTime,
}

#[derive(Clone)]
enum Stage {
    /// The controller has no ballot.
    Idle,
    /// It waits for promises, or for its change to be accepted.
    Polling(Poll),
    /// It may propose any change in this ballot.
    Ready(Ballot),
    /// This change is the successor, and waits for the store.
    Won(Arc<MapChange>),
}

/// One proposal, and its answers so far.
#[derive(Clone)]
pub struct Poll {
    proposal: Proposal,
    /// The members that an operator has said are stopped, in the request for which this poll began.
    stopped: BTreeSet<NodeId>,
    questions: BTreeMap<NodeId, Question>,
    granted: BTreeSet<NodeId>,
    /// The change with the highest ballot that any of those nodes had accepted.
    unfinished: Option<(Ballot, Arc<MapChange>)>,
    is_count_due: bool,
    is_asking_due: bool,
}

/// How a node was last asked.
#[derive(Clone)]
struct Question {
    route: u64,
    asked_at: MonoTime,
    repeats: u32,
}

impl Proposer {
    /// A proposer with no ballot. Its `id` must be random.
    pub fn new(id: u64) -> Self {
        Self {
            id,
            stage: Stage::Idle,
            highest_round: 0,
            proposed_version: None,
            is_author: false,
            defeats: 0,
            resumes_at: MonoTime::default(),
        }
    }

    /// Whether a proposal waits for answers, or for the store.
    pub fn is_busy(&self) -> bool {
        matches!(self.stage, Stage::Polling(_) | Stage::Won(_))
    }

    /// Whether this proposer has made the present version.
    pub fn is_author(&self) -> bool {
        self.is_author
    }

    /// When it may start its next ballot.
    pub fn resumes_at(&self) -> MonoTime {
        self.resumes_at
    }

    /// The ballot in which any change may be proposed, if there is one.
    pub fn ballot(&self) -> Option<Ballot> {
        if let Stage::Ready(ballot) = self.stage { Some(ballot) } else { None }
    }

    /// The poll that is under way, if any.
    pub fn poll(&self) -> Option<&Poll> {
        if let Stage::Polling(poll) = &self.stage { Some(poll) } else { None }
    }

    /// See [`Self::poll`].
    pub fn poll_mut(&mut self) -> Option<&mut Poll> {
        if let Stage::Polling(poll) = &mut self.stage { Some(poll) } else { None }
    }

    /// The change that has won, until the map has it.
    pub fn winning_change(&self) -> Option<&MapChange> {
        if let Stage::Won(change) = &self.stage { Some(change) } else { None }
    }

    /// Begins to gather promises for a new ballot.
    pub fn prepare(&mut self, map: &ClusterMap, stopped: BTreeSet<NodeId>) {
        assert!(matches!(self.stage, Stage::Idle), "a controller has one ballot at a time");
        self.highest_round += 1;
        let ballot = Ballot { round: self.highest_round, proposer: self.id };
        if !follows_rule(Rule::AskForPromises) {
            return self.stage = Stage::Ready(ballot);
        }
        self.begin_poll(
            Proposal { base: (map.cluster, map.version()), ballot, change: None },
            stopped,
        );
    }

    /// Proposes a change of this controller's own, and so uses up its [ballot](Self::ballot).
    pub fn propose(&mut self, change: MapChange, stopped: BTreeSet<NodeId>) {
        let ballot = self.ballot().expect("a change needs a ballot");
        let base = (change.cluster, change.from);
        self.proposed_version = Some(change.to);
        self.begin_poll(Proposal { base, ballot, change: Some(Arc::new(change)) }, stopped);
    }

    /// Records that this controller has made a cluster's first version, on which there is no vote.
    pub fn note_first_version(&mut self, version: MapVersion) {
        self.proposed_version = Some(version);
    }

    /// Turns to the successor of `map`.
    pub fn handle_new_map(&mut self, map: &ClusterMap) {
        self.is_author = self.proposed_version.take() == Some(map.version());
        self.stage = if self.is_author { Stage::Ready(Ballot::OF_AUTHOR) } else { Stage::Idle };
        self.defeats = 0;
        self.resumes_at = MonoTime::default();
    }

    /// Takes an answer about the successor of `map`, and returns whether it has ended the poll in a defeat.
    pub fn handle_answer(
        &mut self,
        node: NodeId,
        answer: VoteAnswer,
        map: &ClusterMap,
        now: MonoTime,
    ) -> bool {
        let Some(poll) = self.poll_mut() else { return false };
        if (answer.base, answer.ballot) != (poll.proposal.base, poll.proposal.ballot) {
            return false;
        }
        match (answer.outcome, &poll.proposal.change) {
            (VoteOutcome::Outbid(rival), _) => {
                self.handle_defeat(answer.ballot, rival, now);
                return true;
            }
            (VoteOutcome::Promised(accepted), None) => poll.handle_promise(node, accepted, map),
            (VoteOutcome::Accepted, Some(_)) => poll.grant(node),
            // A late promise has the ballot of the change that followed it, and must not count for that.
            (VoteOutcome::Promised(_), Some(_)) | (VoteOutcome::Accepted, None) => {}
        }
        false
    }

    /// Goes on, now that a quorum has granted the poll's proposal.
    pub fn handle_quorum(&mut self) {
        let Stage::Polling(poll) = std::mem::replace(&mut self.stage, Stage::Idle) else {
            unreachable!("only a poll has a quorum")
        };
        let unfinished = poll.unfinished.filter(|_| follows_rule(Rule::FinishAccepted));
        match (poll.proposal.change, unfinished) {
            (Some(change), _) => self.stage = Stage::Won(change),
            (None, None) => self.stage = Stage::Ready(poll.proposal.ballot),
            // That change may have won, and nodes that this controller does not hear may be acting on it.
            (None, Some((_, change))) => {
                reach(RarePath::UnfinishedChangeTakenUp);
                self.begin_poll(Proposal { change: Some(change), ..poll.proposal }, poll.stopped);
            }
        }
    }

    /// Records a change that is known to have won an earlier vote.
    pub fn note_winner(&mut self, change: Arc<MapChange>) {
        assert!(!self.is_busy(), "a poll under way finds the change by itself");
        self.stage = Stage::Won(change);
    }

    /// Gives up a poll that cannot be won for now. A change that some nodes have accepted may still win later.
    pub fn abandon_poll(&mut self) {
        assert!(self.poll().is_some(), "a change that has won cannot be given up");
        self.stage = Stage::Idle;
    }

    /// Has the next change begin with new promises, unless a change has already won.
    pub fn give_up_ballot(&mut self) {
        if self.winning_change().is_none() {
            self.stage = Stage::Idle;
        }
    }

    fn handle_defeat(&mut self, own: Ballot, rival: Ballot, now: MonoTime) {
        reach(RarePath::BallotOutbid);
        // No honest round comes near the bound, which leaves room to count on after a garbled one.
        self.highest_round = self.highest_round.max(rival.round.min(u32::MAX.into()));
        self.stage = Stage::Idle;
        // The author tries again at once, since clients may be waiting, and the rival may have
        // asked for its promises long ago.
        if own != Ballot::OF_AUTHOR {
            let wait = DEFEAT_BACKOFF * (1 << self.defeats.min(MAX_DOUBLINGS));
            let sixty_fourths = (stable_hash((self.id, now.0)) % 64) as u32;
            self.resumes_at = now + wait + (wait * sixty_fourths / 64);
            self.defeats += 1;
        }
    }

    fn begin_poll(&mut self, proposal: Proposal, stopped: BTreeSet<NodeId>) {
        self.stage = Stage::Polling(Poll {
            proposal,
            stopped,
            questions: BTreeMap::new(),
            granted: BTreeSet::new(),
            unfinished: None,
            is_count_due: true,
            is_asking_due: true,
        });
    }
}

impl Poll {
    /// The members that an operator has said are stopped.
    pub fn stopped(&self) -> &BTreeSet<NodeId> {
        &self.stopped
    }

    /// The nodes that have promised, or accepted.
    pub fn granted(&self) -> &BTreeSet<NodeId> {
        &self.granted
    }

    /// Has the answers counted and the silent nodes asked again, since nodes may have come or gone.
    pub fn review(&mut self) {
        self.is_count_due = true;
        self.is_asking_due = true;
    }

    /// Whether the answers should be counted again.
    pub fn take_count_due(&mut self) -> bool {
        std::mem::take(&mut self.is_count_due)
    }

    /// Whether the silent nodes should be asked again.
    pub fn take_asking_due(&mut self) -> bool {
        std::mem::take(&mut self.is_asking_due)
    }

    /// The proposal, if `node` is to be asked now, by the `route` with this number.
    ///
    /// A node that lacks the base gives no answer, and a full connection or a relay may lose one. So a
    /// silent node is asked again, at growing intervals since a change can be large.
    pub fn ask(&mut self, node: NodeId, route: u64, now: MonoTime) -> Option<Proposal> {
        let repeats = match self.questions.get(&node) {
            _ if self.granted.contains(&node) => return None,
            Some(last) if last.route == route => {
                let wait = HEARTBEAT_INTERVAL * (1 << last.repeats.min(MAX_DOUBLINGS));
                (now - last.asked_at >= wait).then_some(last.repeats + 1)?
            }
            _ => 0,
        };
        self.questions.insert(node, Question { route, asked_at: now, repeats });
        Some(self.proposal.clone())
    }

    fn handle_promise(
        &mut self,
        node: NodeId,
        accepted: Option<(Ballot, Arc<MapChange>)>,
        map: &ClusterMap,
    ) {
        if let Some((ballot, change)) = accepted
            && self.unfinished.as_ref().is_none_or(|(highest, _)| *highest < ballot)
        {
            // No controller proposes a malformed change, so such an answer is garbled, and counts for nothing.
            if map.clone().apply(&change).is_err() {
                return;
            }
            self.unfinished = Some((ballot, change));
        }
        self.grant(node);
    }

    fn grant(&mut self, node: NodeId) {
        self.is_count_due |= self.granted.insert(node);
    }
}

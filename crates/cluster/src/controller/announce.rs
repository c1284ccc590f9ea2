//! What nodes are told: the changes that they lack, and then their leases.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use probes::Rule;

use super::ledger::Round;
use super::roster::Footing;
use super::{Controller, Mandate, Output};
use crate::{Instant, NodeId, ToNode, Update};

const REASSURANCE_GAP: Duration = Duration::from_secs(1);

/// The beats that have yet to be answered.
#[derive(Debug, Default)]
pub(super) struct Asks {
    /// By the round that they wait for: the one under way, or the next.
    waiting: BTreeMap<Round, BTreeMap<NodeId, Instant>>,
    /// Those whose round has borne the map out.
    due: BTreeMap<NodeId, Instant>,
    /// The map has moved since it was last sent to all.
    is_map_new: bool,
}

impl Asks {
    pub fn add(&mut self, node: NodeId, asked: Instant, round: Round) {
        if probes::keeps(Rule::LeaseAfterRead) {
            self.waiting.entry(round).or_default().insert(node, asked);
        } else {
            self.due.insert(node, asked);
        }
        // Rounds pile up only while the store fails, and the latest has the only asks still fresh.
        while self.waiting.len() > 2 {
            self.waiting.pop_first();
        }
    }

    /// Notes that the store agreed with the map in `round`.
    pub fn check(&mut self, round: Round) {
        let later = self.waiting.split_off(&round.next());
        self.due.extend(std::mem::replace(&mut self.waiting, later).into_values().flatten());
    }

    pub fn note_new_map(&mut self) {
        self.is_map_new = true;
    }
}

impl Controller {
    /// Sends a new map to every node at once.
    pub(super) fn announce_map(&mut self) {
        if std::mem::take(&mut self.asks.is_map_new) {
            for node in self.roster.contacts.keys().copied().collect::<Vec<_>>() {
                self.bring_up_to_date(node);
            }
        }
    }

    /// Answers the beats that a round of the store has covered.
    pub(super) fn grant_leases(&mut self) {
        let due = std::mem::take(&mut self.asks.due);
        let Some(map) = self.map().cloned() else { return };
        let may_lease = self.mandate == Mandate::Given
            && !self.timeline.is_store_behind()
            && !self.detector.has_forked_holder();
        for (node, asked) in due {
            if self.bring_up_to_date(node) && may_lease && map.members.contains_key(&node) {
                let lease = ToNode::Lease { asked, version: map.version() };
                self.answer(node, lease);
            }
        }
    }

    /// Tells a node that gets no leases that there is no news, or it would hang up and call again.
    pub(super) fn reassure(&mut self, node: NodeId) {
        let line = self.roster.contacts.get(&node).and_then(|contact| contact.line);
        if line.is_some_and(|line| self.now - line.answered_at >= REASSURANCE_GAP) {
            self.answer(node, ToNode::Update(Update::Changes(Vec::new())));
        }
    }

    fn answer(&mut self, node: NodeId, message: ToNode) {
        if let Some(line) = self.roster.contacts.get_mut(&node).and_then(|it| it.line.as_mut()) {
            line.answered_at = self.now;
            self.outputs.push_back(Output::Send(line.session, message));
        }
    }

    pub(super) fn ask_for_maps(&mut self) {
        let is_heard = |node| {
            self.roster
                .contacts
                .get(&node)
                .is_some_and(|it| it.is_heard(self.awake_since, self.now))
        };
        if let Some(node) = self.timeline.poll_showing(is_heard, self.now) {
            let session = self.roster.session(node);
            self.outputs.extend(session.map(|it| Output::Send(it, ToNode::ShowMap)));
        }
    }

    /// Sends a node what it lacks, and tells whether it is on this timeline. One that has been
    /// dropped is told too, so that it starts afresh; one that has yet to join is not.
    fn bring_up_to_date(&mut self, node: NodeId) -> bool {
        let map = self.ledger.map().map(Arc::as_ref);
        let Some(contact) = self.roster.contacts.get_mut(&node) else { return false };
        let may_follow = match contact.footing(map) {
            Footing::Ours(_) => true,
            Footing::Blank => map.is_some_and(|map| map.members.contains_key(&node)),
            Footing::Ahead(_) | Footing::Forked => false,
        };
        let line = contact.line.as_mut().filter(|line| may_follow && line.beat_at.is_some());
        let Some(line) = line else { return false };
        if let Some(update) = self.ledger.log().update_from(line.sent) {
            line.sent = map.map(|map| map.version());
            self.outputs.push_back(Output::Send(line.session, ToNode::Update(update)));
        }
        true
    }
}

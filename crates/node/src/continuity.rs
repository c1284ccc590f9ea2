//! Finds out whether the node has gone back to a snapshot of its memory, as a virtual machine can.
//!
//! Such a node keeps its id, and lacks writes that it has acknowledged. A link that has been busy since
//! shows that by its offsets. An idle or a new one shows nothing, so heartbeats are numbered too, and a
//! controller that has had a higher number than the node's own has heard a later self.
//!
//! From inside, a snapshot looks like a **break**: a pause, or the loss of every controller. After one the
//! number stands still, and the node vouches for none of its pages until a controller has answered with that
//! very number. A lower one is from a controller that was not listening. If no other comes, nobody can tell,
//! and the node goes on.

use std::time::Duration;

use cluster::{FromNode, MonoTime};

/// Long enough to dial a controller again, and shorter than a request may be held.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// What a node withholds after a break.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Withheld {
    #[default]
    Nothing,
    /// It tells no new or returning holder what it has. Clients do not notice the loss of a controller.
    History,
    /// Nor does it ask for a lease.
    HistoryAndLeases,
}

#[derive(Default)]
pub struct Continuity {
    heartbeat_number: u64,
    breaks: u64,
    /// Whether a controller has answered since the last break.
    is_confirmed: bool,
    withheld: Option<(Withheld, MonoTime)>,
}

impl Continuity {
    /// Notes a break. One that follows an unanswered one starts no new wait, so a node that keeps stalling
    /// still serves while the controllers are away.
    pub fn handle_break(&mut self, withheld: Withheld, now: MonoTime) {
        self.breaks += 1;
        if std::mem::take(&mut self.is_confirmed) {
            self.withheld = Some((withheld, now + ANSWER_TIMEOUT));
        } else if let Some((so_far, _)) = &mut self.withheld {
            *so_far = withheld.max(*so_far);
        }
    }

    /// Notes that no controller is running, so that there is none to wait for.
    pub fn stop_waiting(&mut self) {
        self.withheld = None;
    }

    /// Takes a controller's answer. Returns whether it proves that the node has been rolled back.
    pub fn handle_answer(&mut self, question: u64, highest_number: u64) -> bool {
        let can_tell = highest_number >= self.heartbeat_number;
        if question == self.breaks && (can_tell || self.withheld.is_none()) {
            (self.is_confirmed, self.withheld) = (true, None);
        }
        highest_number > self.heartbeat_number
    }

    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// What to ask the controllers, until one has answered.
    pub fn question(&self) -> FromNode {
        FromNode::AskHighestHeartbeat { question: self.breaks }
    }

    /// It is zero after a break, so that no controller learns its answer from the node that asks.
    pub fn next_heartbeat_number(&mut self) -> u64 {
        self.heartbeat_number += u64::from(self.is_confirmed);
        if self.is_confirmed { self.heartbeat_number } else { 0 }
    }

    #[inline]
    pub fn withheld(&mut self, now: MonoTime) -> Withheld {
        self.withheld.take_if(|&mut (_, until)| until <= now);
        self.withheld.map_or(Withheld::Nothing, |(withheld, _)| withheld)
    }
}

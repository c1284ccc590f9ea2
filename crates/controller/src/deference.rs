//! When a controller leaves decisions to another, which has contradicted it.
//!
//! It defers until it hears most nodes itself, or the other is gone. Controllers share only the store, so
//! it asks there: it sets the map's `roll_call`, which one that hears half of the nodes clears (`journal/326`).

use std::time::Duration;

use cluster::timeouts::{DEPARTURE_TIMEOUT, ROLL_CALL_TIMEOUT};
use cluster::{ClusterMap, MonoTime};

#[derive(Debug, Default)]
pub(crate) struct Deference {
    /// When the other controller last showed itself, if this one defers.
    overruled_at: Option<MonoTime>,
    /// Since when the map has had a roll call that nobody has answered.
    called_at: Option<MonoTime>,
}

impl Deference {
    pub fn is_deferring(&self) -> bool {
        self.overruled_at.is_some()
    }

    pub fn is_roll_call_due(&self, now: MonoTime) -> bool {
        let is_due = |at| now - at >= DEPARTURE_TIMEOUT - ROLL_CALL_TIMEOUT;
        self.called_at.is_none() && self.overruled_at.is_some_and(is_due)
    }

    /// Follows a new map, in which another controller `is_contradicting` this one or not.
    pub fn handle_new_map(&mut self, map: &ClusterMap, is_contradicting: bool, now: MonoTime) {
        let is_answered = self.called_at.is_some() && !map.settings.roll_call;
        if is_contradicting || is_answered && self.is_deferring() {
            self.overruled_at = Some(now);
        }
        self.called_at = map.settings.roll_call.then(|| self.called_at.unwrap_or(now));
    }

    /// The answer to a roll call may have come in a stall, and is yet to be read.
    pub fn discount_stall(&mut self, stall: Duration) {
        self.called_at = self.called_at.map(|at| at + stall);
    }

    /// A controller that is unsure of its map cannot ask, so time alone ends its wait. All that it may then do
    /// is accept a loss (`journal/485`).
    pub fn review_unasked(&mut self, now: MonoTime) {
        self.overruled_at.take_if(|at| now - *at > DEPARTURE_TIMEOUT);
    }

    pub fn review(&mut self, hears_most: bool, now: MonoTime) {
        let is_unanswered = self.called_at.is_some_and(|at| now - at >= ROLL_CALL_TIMEOUT);
        self.overruled_at
            .take_if(|at| hears_most || is_unanswered && now - *at > DEPARTURE_TIMEOUT);
    }
}

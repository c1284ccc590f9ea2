//! When a controller leaves decisions to another, which has contradicted it.
//!
//! It defers until it hears most of the cluster itself, or for [`DEPARTURE_TIMEOUT`]. After that a controller on the
//! lesser side of a partition still changes nothing, since it has no quorum. But an operator may then ask it
//! to accept the loss of the other side.

use cluster::MonoTime;
use cluster::timeouts::DEPARTURE_TIMEOUT;

#[derive(Clone, Debug, Default)]
pub(crate) struct Deference {
    /// When the other controller last contradicted this one, if this one defers.
    overruled_at: Option<MonoTime>,
}

impl Deference {
    pub fn is_deferring(&self) -> bool {
        self.overruled_at.is_some()
    }

    pub fn handle_contradiction(&mut self, now: MonoTime) {
        self.overruled_at = Some(now);
    }

    pub fn review(&mut self, hears_most: bool, now: MonoTime) {
        self.overruled_at.take_if(|at| hears_most || now - *at > DEPARTURE_TIMEOUT);
    }
}

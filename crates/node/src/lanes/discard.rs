//! Letting go of lanes, and then of their memory.

use std::time::Duration;

use cluster::MonoTime;
use stripe::DeferredFree;

use super::{HeldLane, LaneRole, LaneState, LaneTable};

/// How long a former owner stays, for the sake of the answers that still wait on it.
const RETIRED_OWNER_RETENTION: Duration = Duration::from_secs(1);
/// A turn gives back this much, and as much again for each millisecond that it has been busy. So
/// memory goes at least as fast as other lanes can come to fill it.
const FREE_BYTES_PER_TURN: usize = 256 << 10;

impl HeldLane {
    pub(super) fn discard(self, deferred_free: &mut DeferredFree) {
        match self.role {
            LaneRole::Data(data) => data.owner.discard(deferred_free),
            LaneRole::Parity(parity) => parity.discard(deferred_free),
        }
    }

    fn has_retired(&self, now: MonoTime) -> bool {
        self.state == LaneState::Retiring
            && self.data().is_some_and(|data| now - data.since > RETIRED_OWNER_RETENTION)
    }
}

impl LaneTable {
    pub(super) fn discard_retired(&mut self, now: MonoTime) {
        let retired = self.table.extract_if(|_, lane| lane.has_retired(now));
        retired.for_each(|(_, lane)| lane.discard(&mut self.deferred_free));
    }

    #[inline]
    pub(super) fn free_deferred(&mut self, busy: Duration) {
        if !self.deferred_free.is_empty() {
            self.deferred_free.release(FREE_BYTES_PER_TURN * (1 + busy.as_millis() as usize));
        }
    }
}

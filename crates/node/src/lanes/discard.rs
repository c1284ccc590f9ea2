//! Letting go of lanes, and then of their memory.

use std::time::Duration;

use cluster::Instant;
use stripe::Remains;

use super::{Lane, Lanes, Role, Standing};

/// How long a former owner stays, for the sake of the answers that still wait on it.
const RETIREMENT: Duration = Duration::from_secs(1);
/// A turn gives back this much, and as much again for each millisecond that it has been busy. So
/// memory goes at least as fast as other lanes can come to fill it.
const RELEASE_BYTES: usize = 256 << 10;

impl Lane {
    pub(super) fn discard(self, deferred_free: &mut Remains) {
        match self.role {
            Role::Data(data) => data.owner.discard(deferred_free),
            Role::Parity(parity) => parity.discard(deferred_free),
        }
    }

    fn has_retired(&self, now: Instant) -> bool {
        self.state == Standing::Retiring
            && self.data().is_some_and(|data| now - data.since > RETIREMENT)
    }
}

impl Lanes {
    pub(super) fn discard_retired(&mut self, now: Instant) {
        let retired = self.table.extract_if(|_, lane| lane.has_retired(now));
        retired.for_each(|(_, lane)| lane.discard(&mut self.deferred_free));
    }

    #[inline]
    pub(super) fn free_deferred(&mut self, busy: Duration) {
        if !self.deferred_free.is_empty() {
            self.deferred_free.release(RELEASE_BYTES * (1 + busy.as_millis() as usize));
        }
    }
}

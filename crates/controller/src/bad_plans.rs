//! What a controller does if its planner has made a map that breaks a rule (`journal/4302`).
//!
//! That is a bug, and every controller would make the same plan. So it must not end the process, or stop the repair of
//! other stripes. The plan is dropped, and made again without the stripes at fault.

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::{MonoTime, StripeId};
use tracing::error;

/// The stripes at fault are tried again after this long, since the cause may have passed.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub(crate) struct BadPlans {
    count: u64,
    left_alone: BTreeSet<StripeId>,
    retry_at: MonoTime,
}

impl BadPlans {
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The stripes that the next plan should leave as they are.
    pub fn stripes_to_leave_alone(&mut self, now: MonoTime) -> BTreeSet<StripeId> {
        if now >= self.retry_at {
            self.left_alone.clear();
        }
        self.left_alone.clone()
    }

    /// Notes a plan that has been dropped. Returns whether the next one would leave more stripes alone.
    pub fn record(&mut self, at_fault: Vec<StripeId>, now: MonoTime) -> bool {
        error!(
            ?at_fault,
            "dropped a plan that breaks a rule of the map. This is a bug: please report it"
        );
        self.count += 1;
        if self.left_alone.is_empty() {
            self.retry_at = now + RETRY_DELAY;
        }
        let count_before = self.left_alone.len();
        self.left_alone.extend(at_fault);
        self.left_alone.len() > count_before
    }
}

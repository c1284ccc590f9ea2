//! When a request runs.

use commands::{Hold, NodeView, Scheduler};

use super::RequestAttempt;
use crate::clients::{StopPhase, WaitReason, WakeCondition};

impl Scheduler for RequestAttempt<'_, '_, '_> {
    fn may_run(&mut self, expected_us: u64) -> bool {
        self.outcome.deferred_cost_us =
            (expected_us > self.terms.allowance_us).then_some(expected_us);
        self.outcome.deferred_cost_us.is_none()
    }

    fn is_ahead_of_queue(&self) -> bool {
        self.terms.is_ahead_of_queue
    }

    fn defer(&mut self, expected_us: u64) {
        self.outcome.deferred_cost_us = Some(expected_us);
    }

    fn hold(&mut self, hold: Hold) -> bool {
        let has_time = !self.terms.is_overdue;
        // A node that is stopping must end its clients' pipelines.
        let is_serving = self.stop_phase == StopPhase::Serving;
        let wait = match hold {
            Hold::Map => has_time.then(|| WakeCondition::on_any_lane(None)),
            Hold::NewOwners => {
                let until = self.node.ownership.newcomers().wait_for_all(self.now());
                (has_time && until.is_some()).then(|| WakeCondition::on_any_lane(until))
            }
            // Each tick wakes the request too, in case the pause has been ended early.
            Hold::Pause(until) => is_serving
                .then(|| WakeCondition::on_any_lane(Some(until)).because(WaitReason::Pause)),
            Hold::Lock(until) => is_serving
                .then(|| WakeCondition::on_any_lane(Some(until)).because(WaitReason::Lock)),
            Hold::Keys(lane) => Some(WakeCondition::on(lane, None).because(WaitReason::Keys)),
        };
        self.outcome.wait = wait;
        wait.is_some()
    }
}

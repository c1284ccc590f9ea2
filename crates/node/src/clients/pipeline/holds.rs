//! How the waits of a connection's earlier requests bear on those behind them.

use std::time::Duration;

use client_guard::HoldBudget;
use cluster::MonoTime;
use commands::StepResult;

#[derive(Default)]
pub struct PipelineHolds {
    /// The requests in this much of the input were queued behind one that timed out, so they wait
    /// no further.
    pub overdue_bytes: usize,
    pub budget: HoldBudget,
    /// Whether a request has waited in vain for the node's first map, since the input last ran out. The rest of
    /// its pipeline may have been left in the socket, and must not wait again for each read.
    pub has_outwaited_map: bool,
    /// The requests in this much of the input had arrived by [`Self::early_at`], when one of them began to
    /// wait. A lease that held at any moment since covers those that were complete.
    pub early_bytes: usize,
    pub early_at: MonoTime,
    /// Since when `CLIENT PAUSE` has held the first request.
    pub paused_since: Option<MonoTime>,
    /// How long the answered requests have waited in all since the input last ran out, but for backpressure.
    pub waited: Duration,
}

impl PipelineHolds {
    pub fn handle_dropped_input(&mut self) {
        self.overdue_bytes = 0;
        self.early_bytes = 0;
    }

    #[inline]
    pub fn handle_input_drained(&mut self) {
        self.has_outwaited_map = false;
        self.waited = Duration::ZERO;
    }

    /// Each attempt at a blocked request needs a lease of its own, or it would wait on at a node that is cut off.
    pub fn handle_block(&mut self) {
        self.early_bytes = 0;
        self.budget = HoldBudget::default();
    }

    /// The first request of `input_bytes` has had an attempt. If it has only `lost_its_turn`, it stays overdue, or it
    /// would be held for the whole time again.
    #[inline]
    pub fn handle_step(
        &mut self,
        step: StepResult,
        lost_its_turn: bool,
        input_bytes: usize,
        now: MonoTime,
    ) {
        if let StepResult::Answered { consumed } = step {
            self.overdue_bytes = self.overdue_bytes.saturating_sub(consumed);
            self.early_bytes = self.early_bytes.saturating_sub(consumed);
            return;
        }
        if !lost_its_turn {
            self.overdue_bytes = 0;
        }
        if (step == StepResult::Waiting) && (self.early_bytes == 0) {
            self.early_bytes = input_bytes;
            self.early_at = now;
        }
    }
}

//! The node's side of [the short way for refusals](commands::CommandEngine::step_refusals).

use client_guard::Fingerprint;
use cluster::MonoTime;
use commands::{Refusable, RefusalTerms, StepResult};

use super::RequestPipeline;
use crate::clients::host::OVERLOADED_ERROR;
use crate::clients::{RequestRunner, StopPhase};

impl RequestPipeline {
    /// Refuses the first requests in `input`, if admission would refuse each and no guard has to hear of it. Returns their
    /// length. The request before them must just have been answered.
    ///
    /// A request for another node's key is refused with the others, since to find its slot would cost half as much again.
    /// Its client learns of the move from the requests that do run.
    #[cold]
    pub(super) fn step_refusals(
        &mut self,
        input: &[u8],
        runner: &mut RequestRunner,
        now: MonoTime,
    ) -> usize {
        let Some(surplus) = runner.admission.surplus(self.id, self.input.consumed_bytes) else {
            return 0;
        };
        if !probes::takes_shortcuts()
            || !self.guard.is_ordinary()
            || (runner.stop_phase != StopPhase::Serving)
            || (self.replies.len() > runner.reply_bytes())
        {
            return 0;
        }
        let terms = RefusalTerms {
            error: OVERLOADED_ERROR,
            slot: surplus.slot,
            guards_writes: self.guard.applied.is_kept(),
        };
        // The error says that nothing was changed, so it is not for a write that may repeat one that has run.
        let applied = &mut self.guard.applied;
        let expects_repeats = !runner.guard.abandoned.is_empty() || applied.has_refused_repeat();
        let may_refuse_write = |write: &Refusable<'_>| {
            let slot = write.slot.filter(|_| !expects_repeats && !write.is_transaction());
            slot.map(|slot| applied.record(Fingerprint::of_request(write.input), slot, false))
                .is_some()
        };
        let (before, refused) = (self.replies.len(), &input[..input.len().min(surplus.bytes)]);
        let (consumed, count) = runner.engine.step_refusals(
            self.client,
            refused,
            terms,
            may_refuse_write,
            self.replies.tail_mut(),
        );
        if count > 0 {
            self.replies.finish(self.replies.len() - before, now);
            self.holds.handle_step(StepResult::Answered { consumed }, false, input.len(), now);
            runner.guard.turned_away_at = now;
            runner.stats.refusals += u64::from(count);
            runner.admission.handle_refusals(count);
        }
        consumed
    }
}

//! Chooses the reads that get `ASK` just after a failover, so that their clients refresh their maps (journal/843).

use client_guard::PROMPTING_TIME;
use cluster::HashSlot;

use super::RequestRunner;
use super::host::NodeContext;
use super::pipeline::RequestPipeline;
use crate::OwnershipStamp;

impl RequestPipeline {
    /// Whether to prompt the client with the request that is all of its `input`.
    #[inline]
    pub(super) fn check_prompt_is_due(
        &mut self,
        input: &[u8],
        runner: &mut RequestRunner,
        node: &NodeContext<'_>,
    ) -> bool {
        let now = node.txn_options.now;
        match node.ownership.last_failover() {
            Some((failover, at)) if now < at + PROMPTING_TIME => {
                let is_due = self.may_prompt(failover, input, runner, node);
                if is_due {
                    self.guard.prompts.handle_prompt(failover);
                }
                is_due
            }
            _ => false,
        }
    }

    #[cold]
    fn may_prompt(
        &self,
        failover: OwnershipStamp,
        input: &[u8],
        runner: &mut RequestRunner,
        node: &NodeContext<'_>,
    ) -> bool {
        let (guard, library) = (&self.guard, runner.engine.library(self.client));
        let is_on_first_try = |slot: HashSlot| {
            let lane = node.map.map(|map| map.lane_of(slot));
            lane.is_some_and(|lane| node.ownership.has_owned_since(lane, guard.connected))
                && guard.recency.is_undisturbed(slot)
        };
        (guard.connected < failover)
            && guard.prompts.is_useful(library, failover, node.txn_options.now)
            && !runner.guard.refusal_history.has_refused_lately(runner.stats.refusals)
            && self.is_between_pipelines()
            && runner.engine.slot_of_lone_read(self.client, input).is_some_and(is_on_first_try)
    }
}

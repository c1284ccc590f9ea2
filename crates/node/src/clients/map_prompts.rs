//! Has clients refresh their maps just after a failover, since a silent node cannot redirect them (journal/843).
//!
//! A living node answers one read with `ASK` and its own address. go-redis and Lettuce then send the read again, on a
//! connection that they have already, and ask for the map. Other libraries do not refresh after `ASK`, and `MOVED`
//! would make ioredis and go-redis drop a connection, with its watch and its replies.

use std::time::Duration;

use cluster::{HashSlot, MonoTime};

use super::RequestRunner;
use super::host::NodeContext;
use super::pipeline::RequestPipeline;
use crate::OwnershipStamp;

/// Prompts go out for this long after a failover. A client that sends nothing in that time loses few requests to the
/// silent node, and a longer time would have every client fetch the map again and again.
const PROMPTING_TIME: Duration = Duration::from_millis(150);
/// go-redis follows no `ASK` until the callback of its `Watch` returns, which may be long after `EXEC`.
const WATCH_MEMORY: Duration = Duration::from_secs(10);

/// What one connection has been told, and has done.
#[derive(Default)]
pub struct PromptState {
    /// The last failover of which the client has been told.
    told_of: OwnershipStamp,
    watched_at: Option<MonoTime>,
}

impl PromptState {
    pub fn handle_watch(&mut self, now: MonoTime) {
        self.watched_at = Some(now);
    }
}

/// The node's count of refused requests, one second and two seconds ago.
#[derive(Default)]
pub struct RefusalHistory([u64; 2]);

impl RefusalHistory {
    pub fn handle_second(&mut self, refusals: u64) {
        self.0 = [refusals, self.0[0]];
    }
}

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
                    self.prompts.told_of = failover;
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
        let library = runner.engine.library(self.client);
        let is_unaware = self.connected.max(self.prompts.told_of) < failover
            && ["go-redis", "Lettuce"].iter().any(|it| library.starts_with(it));
        let may_be_watching =
            self.prompts.watched_at.is_some_and(|at| node.txn_options.now - at < WATCH_MEMORY);
        // A request that has been refused or redirected before may be on its client's last try.
        let has_refused_lately = runner.stats.refusals != runner.refusal_history.0[1];
        let is_on_first_try = |slot: HashSlot| {
            let lane = node.map.map(|map| map.lane_of(slot));
            lane.is_some_and(|lane| node.ownership.has_owned_since(lane, self.connected))
                && self.recency.is_undisturbed(slot)
        };
        is_unaware
            && !may_be_watching
            && !has_refused_lately
            && self.is_between_pipelines()
            && runner.engine.slot_of_lone_read(self.client, input).is_some_and(is_on_first_try)
    }
}

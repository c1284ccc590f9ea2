//! Has clients refresh their maps just after a failover, since a silent node cannot redirect them (journal/843).
//!
//! A living node answers one read with `ASK` and its own address. go-redis and Lettuce then send the read again, on a
//! connection that they have already, and ask for the map. Other libraries do not refresh after `ASK`, and `MOVED`
//! would make ioredis and go-redis drop a connection, with its watch and its replies.

use std::time::Duration;

use cluster::MonoTime;

use crate::habits::Habit;
use crate::recency::OwnershipStamp;

/// Prompts go out for this long after a failover. A client that sends nothing in that time loses few requests to the
/// silent node, and a longer time would have every client fetch the map again and again.
pub const PROMPTING_TIME: Duration = Duration::from_millis(150);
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

    pub fn handle_prompt(&mut self, failover: OwnershipStamp) {
        self.told_of = failover;
    }

    /// Whether a prompt would tell a client of `failover`, and do it no harm.
    pub fn is_useful(&self, library: &str, failover: OwnershipStamp, now: MonoTime) -> bool {
        let may_be_watching = self.watched_at.is_some_and(|at| now - at < WATCH_MEMORY);
        (self.told_of < failover) && Habit::RefreshesMapAfterAsk.is_of(library) && !may_be_watching
    }
}

/// The node's count of refused requests, one second and two seconds ago.
#[derive(Default)]
pub struct RefusalHistory([u64; 2]);

impl RefusalHistory {
    pub fn handle_second(&mut self, refusals: u64) {
        self.0 = [refusals, self.0[0]];
    }

    /// A request that has been refused or redirected before may be on its client's last try.
    pub fn has_refused_lately(&self, refusals: u64) -> bool {
        refusals != self.0[1]
    }
}

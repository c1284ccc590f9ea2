//! Why a request waits, and what wakes it.

use std::time::Duration;

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::{LaneId, MonoTime, StripeId};
use keyspace::TxnAbort;

use crate::lanes::TxnDenial;

/// How soon a write tries again when the links were full.
const BACKPRESSURE_RETRY_DELAY: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitReason {
    /// Its lane cannot run it yet, as for want of a lease, an owner or a map.
    Lane,
    /// It is a write, and too much is unsaved or unsent.
    Followers,
    /// Pages or room are on their way. Room is given back if it is not used within a tick or two.
    Memory,
    /// It is a write that waits to see if its client is still there.
    Probe,
    /// `CLIENT PAUSE` holds it.
    Pause,
    /// A long request has locked its key, or an earlier write waits for that key.
    Lock,
    /// It is a blocking command that waits for its keys. That is no sign of overload.
    Keys,
}

impl WaitReason {
    /// Whether the time counts towards the longest that a request may be held.
    #[inline]
    pub fn has_deadline(self) -> bool {
        !matches!(self, Self::Pause | Self::Lock | Self::Keys)
    }

    /// Whether each request of a long pipeline may have to wait so, with no fault.
    pub fn is_backpressure(self) -> bool {
        matches!(self, Self::Followers | Self::Memory)
    }
}

/// What a request waits for: a change in a lane, or else a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct WakeCondition {
    pub lane: LaneId,
    pub until: Option<MonoTime>,
    pub reason: WaitReason,
}

impl WakeCondition {
    pub fn on(lane: LaneId, until: Option<MonoTime>) -> Self {
        Self { lane, until, reason: WaitReason::Lane }
    }

    /// A new map, a tick and a timer wake the waiters of every lane, so any lane will do.
    pub fn on_any_lane(until: Option<MonoTime>) -> Self {
        Self::on(LaneId { stripe: StripeId(0), place: 0 }, until)
    }

    pub fn because(self, reason: WaitReason) -> Self {
        Self { reason, ..self }
    }

    pub fn after(denial: TxnDenial, lane: LaneId, now: MonoTime) -> Self {
        let soon = Some(now + BACKPRESSURE_RETRY_DELAY);
        let (reason, until) = match denial {
            TxnDenial::LookBackThrottled(until) => (WaitReason::Lane, Some(until)),
            TxnDenial::LaneBacklogged => (WaitReason::Followers, None),
            TxnDenial::LinksBacklogged => (WaitReason::Followers, soon),
            TxnDenial::Aborted(TxnAbort::Unchecked) => (WaitReason::Lane, soon),
            TxnDenial::AwaitsCompaction => (WaitReason::Memory, Some(now + HEARTBEAT_INTERVAL / 2)),
            TxnDenial::Aborted(TxnAbort::Absent) => (WaitReason::Memory, None),
            _ => (WaitReason::Lane, None),
        };
        Self { lane, until, reason }
    }
}

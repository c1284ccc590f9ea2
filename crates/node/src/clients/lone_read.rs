//! The node's side of the short way for a read of one key (`journal/950`).
//!
//! It lets a read through only where [`RequestAttempt`](super::host::RequestAttempt) would run it with no further
//! question. Every wait, redirect and refusal is left to that.

use client_guard::ConnGuard;
use cluster::HashSlot;
use commands::{LoneReadHost, Unusual};
use keyspace::{LookupKey, WholeValue};

use super::host::NodeContext;
use super::overload::AdmissionCheck;
use crate::lanes::{LookBack, ReplyGate, TxnOptions};
use crate::overload::{Decision, OverloadControl};

/// One attempt at a lone read.
pub struct LoneReadAttempt<'a, 'p> {
    pub node: &'a mut NodeContext<'p>,
    /// `None` while the node keeps up with its clients.
    pub admission: Option<(&'a OverloadControl, &'a mut AdmissionCheck)>,
    /// Where the request begins in all the connection's input.
    pub offset: u64,
    pub look_back: LookBack,
    pub guard: &'a ConnGuard,
    /// Whether the request, or one before it in the input, has had to wait.
    pub is_delayed: bool,
    /// What the reply must wait for.
    pub gate: Option<ReplyGate>,
}

impl LoneReadHost for LoneReadAttempt<'_, '_> {
    #[inline(always)]
    fn read(
        &mut self,
        slot: HashSlot,
        key: LookupKey<'_>,
        answer: impl FnOnce(Option<WholeValue<'_>>) -> Option<()>,
    ) -> Option<()> {
        let NodeContext { map, ownership, lanes, holding, txn_options, .. } = &mut *self.node;
        let lane = map.filter(|map| map.import_phase().is_none())?.lane_of(slot);
        if ownership.may_be_late(lane, self.guard.recency.stamp(), false) {
            return None;
        }
        // Admission does not judge a request for another node's keys.
        if let Some((admission, check)) = &mut self.admission
            && (lanes.generation(lane).is_none()
                || check.decide(admission, self.offset, slot) != Decision::Run)
        {
            return None;
        }
        let now = txn_options.now;
        let mut handle = match lanes.lane(lane).filter(|it| it.data().admission().admits(now)) {
            Some(handle) => handle,
            None => holding.admit(lanes, lane, now, now).ok()?,
        };
        let options = TxnOptions { look_back: self.look_back, ..*txn_options };
        self.gate = handle.serve_lone_read(key, options, answer)?;
        Some(())
    }

    #[inline]
    fn find_unusual(&self) -> Unusual {
        let mut unusual = Unusual::empty();
        unusual.set(Unusual::GUARDED, !self.guard.is_ordinary());
        unusual.set(Unusual::DELAYED, self.is_delayed);
        unusual
    }

    #[inline]
    fn unix_us(&self) -> u64 {
        self.node.unix_us
    }
}

//! Keeps overload from becoming an outage, by one rule: **an overloaded node runs each connection's share of a round,
//! and refuses the rest of its input** (journal/2650).
//!
//! Without that rule a queue grows until every reply comes after its client's timeout, and the retries
//! then keep it so. There are two ways to run short, and both end in the same queue:
//!
//! - When CPU is short, requests queue in the node's sockets and buffers by themselves.
//! - When links are full, they would queue in the network, where nothing can be refused and where deltas
//!   and leases starve. So `pacer` lets requests run only as fast as the links carry them, and the rest
//!   queue here. The pacer only delays requests.
//!
//! The crate `backlog` tells an overload from a burst, and sets the shares. `hot` lets other keys go ahead of a hot one,
//! which needs no overload. A node that keeps
//! up asks nothing here but [`OverloadControl::is_engaged`] and [`OverloadControl::is_behind`].

mod hot;
mod pacer;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use backlog::Backlogs;
pub use backlog::{BacklogCause, SendingHabit, Surplus};
use cluster::{HashSlot, MonoTime, OverloadStats};
use rustc_hash::FxHashMap;

use self::hot::HotFinder;
pub use self::hot::HotLine;
pub use self::pacer::LinkReading;
use self::pacer::Pacer;
use crate::ConnId;

/// How many bytes of requests and replies one turn at the links is good for. An ordinary pipeline fits.
const TURN_BYTES: usize = 16 << 10;
/// What a turn costs until its first request has run. Without a deposit, the first byte of credit would
/// release every connection in line.
const DEPOSIT_BYTES: usize = 2 << 10;
/// While a hot slot fills the line, this many requests for other slots may go ahead of each turn, or more if they
/// fit in [`TURN_BYTES`].
const MAX_OVERTAKERS: u64 = 4;

pub type BacklogSample = backlog::BacklogSample<ConnId>;

/// What to do with a request for keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Run,
    /// The request waits for [`OverloadControl::poll_released`], once it has been passed to [`OverloadControl::hold`].
    Hold,
    Refuse,
}

/// A request that has been answered.
#[derive(Clone, Copy)]
pub struct AnsweredRequest {
    pub is_refused: bool,
    pub request_bytes: usize,
    pub reply_bytes: usize,
}

/// A connection's place in the line for the links.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    InLine,
    /// It is still in the line, with no request. If another comes in time, that takes the place.
    Left,
    /// Its turn has come, and its deposit has been paid.
    Released,
    Running {
        used_bytes: usize,
    },
}

/// Invariant: a connection whose place is [`Place::InLine`] or [`Place::Left`] is in `line` exactly once.
#[derive(Default)]
pub struct OverloadControl {
    is_engaged: bool,
    backlogs: Backlogs<ConnId>,
    /// Whether the last turn has left requests over, and whether any has since the last tick.
    is_behind: bool,
    has_been_behind: bool,
    hot: HotFinder,
    pacer: Pacer,
    line: VecDeque<ConnId>,
    places: FxHashMap<ConnId, Place>,
    /// The requests that have run without a turn, since the last turn began.
    overtakers: u64,
    overtaking_bytes: usize,
    stats: OverloadStats,
}

impl OverloadControl {
    /// Whether requests must go through [`Self::decide`] and [`Self::handle_answered`].
    #[inline]
    pub fn is_engaged(&self) -> bool {
        self.is_engaged
    }

    /// Whether the keys of the requests that arrive must go through [`Self::record_key`].
    #[inline]
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Counts a request that has yet to run, and returns whether its key is hot.
    #[inline]
    pub fn record_key(&mut self, slot: HashSlot, key_hash: u64) -> bool {
        self.hot.record(slot, key_hash)
    }

    /// What is to be refused of a connection's input from `offset` on.
    #[inline]
    pub fn surplus(&self, conn: ConnId, offset: u64) -> Option<Surplus> {
        self.backlogs.refusable(conn)?.surplus(offset, self.hot.slot())
    }

    /// Decides on the request that begins at `offset` in its connection's input.
    pub fn decide(&self, conn: ConnId, offset: u64, slot: HashSlot) -> Decision {
        if self.surplus(conn, offset).is_some_and(|it| it.slot.is_none_or(|hot| hot == slot)) {
            return Decision::Refuse;
        }
        let is_beside_hot_slot =
            self.is_overloaded() && self.hot.slot().is_some_and(|it| it != slot);
        let may_overtake =
            (self.overtakers < MAX_OVERTAKERS) || (self.overtaking_bytes < TURN_BYTES);
        if is_beside_hot_slot && may_overtake {
            return Decision::Run;
        }
        match self.places.get(&conn) {
            Some(Place::Released | Place::Running { .. }) => Decision::Run,
            None if self.line.is_empty() && self.pacer.has_credit() => Decision::Run,
            None | Some(Place::InLine | Place::Left) => Decision::Hold,
        }
    }

    /// Puts a connection in line for the links, unless it is there already.
    pub fn hold(&mut self, conn: ConnId) {
        if self.places.insert(conn, Place::InLine).is_none() {
            self.line.push_back(conn);
            self.stats.paced += 1;
        }
    }

    /// The next connection whose turn at the links has come.
    pub fn poll_released(&mut self, now: MonoTime) -> Option<ConnId> {
        self.pacer.refill(now);
        while self.pacer.has_credit() {
            let conn = self.line.pop_front()?;
            if self.places.remove(&conn) == Some(Place::InLine) {
                self.places.insert(conn, Place::Released);
                self.pacer.spend(DEPOSIT_BYTES);
                (self.overtakers, self.overtaking_bytes) = (0, 0);
                return Some(conn);
            }
        }
        None
    }

    /// When [`Self::poll_released`] will have a connection.
    #[inline]
    pub fn deadline(&self) -> Option<MonoTime> {
        (!self.line.is_empty()).then(|| self.pacer.credit_due_at())
    }

    pub fn handle_refusals(&mut self, count: u32) {
        self.backlogs.handle_refusal();
        if self.pacer.is_on() {
            self.stats.refused_for_links += u64::from(count);
        } else {
            self.stats.refused_for_cpu += u64::from(count);
        }
    }

    pub fn handle_answered(&mut self, conn: ConnId, request: AnsweredRequest) {
        let mut bytes = 0;
        if request.is_refused {
            self.handle_refusals(1);
        } else {
            bytes = request.request_bytes + request.reply_bytes;
            self.pacer.handle_served(request.request_bytes, request.reply_bytes);
            self.backlogs.handle_served(conn);
        }
        let used_bytes = match self.places.get(&conn) {
            None | Some(Place::InLine | Place::Left) => {
                self.overtakers += u64::from(!request.is_refused);
                self.overtaking_bytes += bytes;
                return;
            }
            Some(Place::Released) => {
                self.pacer.refund(DEPOSIT_BYTES);
                bytes
            }
            Some(Place::Running { used_bytes }) => used_bytes + bytes,
        };
        if used_bytes >= TURN_BYTES {
            self.places.remove(&conn);
        } else {
            self.places.insert(conn, Place::Running { used_bytes });
        }
    }

    /// Every request of a connection has been answered, which ends its turn. There may be more in its socket.
    pub fn handle_drained(&mut self, conn: ConnId, has_unread_input: bool) {
        if !has_unread_input {
            self.backlogs.handle_drained(conn);
        }
        if let Some(Place::InLine | Place::Left) = self.places.remove(&conn) {
            self.places.insert(conn, Place::Left);
        }
    }

    /// A connection has been reset, as happens when replies come to a client that has timed out.
    pub fn handle_reset(&mut self, conn: ConnId) {
        self.backlogs.handle_reset(conn);
    }

    pub fn handle_close(&mut self, conn: ConnId) {
        self.places.remove(&conn);
    }

    /// Whether it is time for [`Self::handle_survey`]. The turn `is_behind` if it has left requests over.
    #[inline]
    pub fn wants_survey(&mut self, is_behind: bool, now: MonoTime) -> bool {
        self.is_behind = is_behind || !self.line.is_empty();
        self.has_been_behind |= self.is_behind;
        self.backlogs.wants_survey(self.is_behind, now)
    }

    /// Takes every connection that has a backlog, and returns those that have requests to refuse.
    pub fn handle_survey(
        &mut self,
        samples: impl Iterator<Item = BacklogSample>,
        now: MonoTime,
    ) -> Vec<ConnId> {
        let was_overloaded = self.backlogs.is_overloaded();
        let to_refuse = self.backlogs.handle_survey(samples, self.pacer.calm_delay(), now);
        if self.backlogs.is_overloaded() && !was_overloaded {
            let short_of = if self.pacer.is_on() { "bandwidth" } else { "CPU" };
            tracing::warn!("short of {short_of}: requests that have queued too long are refused");
        }
        self.update_engagement();
        to_refuse
    }

    pub fn tick(&mut self, links: LinkReading, now: MonoTime) {
        self.pacer.tick(links, now);
        if !std::mem::take(&mut self.has_been_behind) && !self.is_overloaded() {
            self.hot = HotFinder::default();
        }
        self.update_engagement();
    }

    #[inline]
    pub fn is_overloaded(&self) -> bool {
        self.backlogs.is_overloaded()
    }

    /// Whether the peers' round trips include a queue of the clients' making.
    pub fn are_links_full(&self) -> bool {
        self.pacer.is_on()
    }

    /// Whether requests are being refused, or soon will be unless background work makes room.
    pub fn needs_room(&self) -> bool {
        self.backlogs.is_under_pressure()
    }

    pub fn stats(&self) -> OverloadStats {
        let hot_slot = self.hot.slot().filter(|_| self.backlogs.is_overloaded());
        OverloadStats { hot_slot, ..self.stats }
    }

    fn update_engagement(&mut self) {
        self.is_engaged =
            self.backlogs.has_long_queue() || self.pacer.is_on() || !self.line.is_empty();
        if !self.is_engaged {
            self.line = VecDeque::new();
            self.places = FxHashMap::default();
        }
    }
}

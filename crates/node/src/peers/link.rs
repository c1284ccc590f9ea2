//! All that a node keeps about one peer: the stream, what carries it, and how the peer seems.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::{Instant, Sign, Version};

use super::stream::Stream;
use crate::ConnId;

/// Idle peers acknowledge within a tick. One that has not after this long is a suspect.
const STALL: Duration = Duration::from_millis(250);
/// A connection that has moved nothing for this long is replaced, rather than left to TCP's
/// ever longer pauses.
const STUCK: Duration = Duration::from_secs(1);
const FIRST_REDIAL: Duration = Duration::from_millis(10);
const SLOWEST_REDIAL: Duration = Duration::from_millis(200);
/// Either end may dial. The one with the higher name lets the other go first.
const COURTESY: Duration = Duration::from_millis(30);

pub struct Link {
    pub stream: Stream,
    /// Letters that are ahead of our map. They wait here, never in the connection.
    pub early: VecDeque<Box<[u8]>>,
    /// Where it listens, once our map says so.
    pub address: Option<String>,
    /// A version of the map that has it as a member.
    pub member_at: Version,
    /// Whether we share a stripe. If so we stay connected, and so hear at once if it dies.
    pub is_mate: bool,
    /// The connection that we send on.
    pub conn: Option<ConnId>,
    /// The one before it, which the peer may still be sending on if we both dialled.
    pub spare: Option<ConnId>,
    /// Whether the last dial proved it dead.
    pub is_gone: bool,
    /// Whether it is in the list of links to flush.
    pub is_listed: bool,
    courtesy: Duration,
    redial: Duration,
    /// When the connection was made, or else when the next may be.
    dialled: Instant,
}

impl Link {
    pub fn new(member_at: Version, dials_first: bool, now: Instant) -> Self {
        let courtesy = if dials_first { Duration::ZERO } else { COURTESY };
        Self {
            stream: Stream::default(),
            early: VecDeque::new(),
            address: None,
            member_at,
            is_mate: false,
            conn: None,
            spare: None,
            is_gone: false,
            is_listed: false,
            courtesy,
            redial: Duration::ZERO,
            dialled: now + courtesy,
        }
    }

    /// Sends on `conn` from now on, and gives up the connection that is now one too many.
    pub fn adopt(&mut self, conn: ConnId, now: Instant) -> Option<ConnId> {
        self.stream.rewind();
        self.dialled = now;
        let surplus = self.spare.take();
        self.spare = self.conn.replace(conn);
        surplus
    }

    /// The peer has greeted us.
    pub fn handle_greeted(&mut self) {
        (self.is_gone, self.redial) = (false, Duration::ZERO);
    }

    /// A connection has ended. Gives up the other, if that is no longer to be trusted.
    pub fn handle_close(&mut self, conn: ConnId, now: Instant) -> Option<ConnId> {
        if self.conn.take_if(|current| *current == conn).is_none() {
            self.spare.take_if(|spare| *spare == conn);
            return None;
        }
        self.dialled = now + self.redial + self.courtesy;
        self.redial = (self.redial * 2).clamp(FIRST_REDIAL, SLOWEST_REDIAL);
        self.spare.take()
    }

    /// When to dial next, if at all.
    pub fn dial_at(&self) -> Option<Instant> {
        self.address.as_ref()?;
        match (self.conn, self.stream.waiting_since()) {
            (Some(_), waiting) => waiting.map(|since| since.max(self.dialled) + STUCK),
            (None, waiting) => (self.is_mate || waiting.is_some()).then_some(self.dialled),
        }
    }

    /// When it becomes a suspect, unless it acknowledges something first.
    pub fn stalls_at(&self) -> Option<Instant> {
        self.stream.waiting_since().map(|since| since + STALL)
    }

    pub fn sign(&self, now: Instant) -> Option<Sign> {
        if self.is_gone {
            return Some(Sign::Gone);
        }
        let waited = now - self.stream.waiting_since()?;
        (waited >= STALL).then_some(Sign::Stalled(waited))
    }
}

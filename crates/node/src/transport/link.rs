//! The transport's state for one peer: what has been received, which connection is in use, and when
//! to dial.

use std::time::Duration;

use cluster::{MapVersion, MonoTime};
use probes::{RarePath, reach};

use super::stream::ReceiveStream;
use crate::ConnId;

/// A connection that has made no progress for this long is replaced, rather than left to TCP's
/// exponential backoff.
const MIN_RECONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// When many links are stalled the fault is not in their connections, and each new connection would
/// resend its whole backlog. So the timeout grows by this much for each stalled link.
const RECONNECT_TIMEOUT_PER_STALLED_LINK: Duration = Duration::from_millis(250);
const MAX_RECONNECT_TIMEOUT: Duration = Duration::from_secs(8);
const MIN_REDIAL_BACKOFF: Duration = Duration::from_millis(10);
const MAX_REDIAL_BACKOFF: Duration = Duration::from_millis(200);
/// Either end may dial. The one with the higher id waits this long, so that the other usually goes
/// first.
const DIAL_TIEBREAK_DELAY: Duration = Duration::from_millis(30);

pub struct PeerLink {
    pub inbound: ReceiveStream,
    /// The peer's address, once our map lists it.
    pub address: Option<String>,
    /// A version of the map that has the peer as a member.
    pub member_at: MapVersion,
    /// Whether the peer shares a stripe with us. Such a link stays connected, so that we learn at
    /// once if the peer dies.
    pub is_stripe_peer: bool,
    /// The connection that we send on.
    pub conn: Option<ConnId>,
    /// The connection before `conn`, which the peer may still be sending on if both ends dialled.
    pub previous_conn: Option<ConnId>,
    /// Whether more of a long frame has come since the last tick.
    pub is_receiving_long_frame: bool,
    /// Whether the peer's latest frame came on `previous_conn`, so that each direction has its own
    /// connection.
    is_crossed: bool,
    tiebreak_delay: Duration,
    redial_backoff: Duration,
    /// When `conn` was made or, if there is none, the earliest time for the next dial.
    dialled: MonoTime,
}

impl PeerLink {
    pub fn new(member_at: MapVersion, dials_first: bool, now: MonoTime) -> Self {
        let tiebreak_delay = if dials_first { Duration::ZERO } else { DIAL_TIEBREAK_DELAY };
        Self {
            inbound: ReceiveStream::default(),
            address: None,
            member_at,
            is_stripe_peer: false,
            conn: None,
            previous_conn: None,
            is_receiving_long_frame: false,
            is_crossed: false,
            tiebreak_delay,
            redial_backoff: Duration::ZERO,
            dialled: now + tiebreak_delay,
        }
    }

    /// Sends on `conn` from now on. A link keeps two connections at most, so this returns any
    /// third.
    pub fn adopt(&mut self, conn: ConnId, now: MonoTime) -> Option<ConnId> {
        if std::mem::take(&mut self.is_crossed) {
            reach(RarePath::LinkUncrossed);
        }
        self.dialled = now;
        let surplus = self.previous_conn.take();
        self.previous_conn = self.conn.replace(conn);
        surplus
    }

    /// The peer's preamble has arrived, so the connection works.
    pub fn handle_preamble(&mut self) {
        self.redial_backoff = Duration::ZERO;
    }

    /// A frame has come on `conn`.
    #[inline]
    pub fn handle_frame(&mut self, conn: ConnId) {
        self.is_crossed = self.previous_conn == Some(conn);
    }

    /// A connection has ended. If it was the one that we send on, returns the previous one to be
    /// closed too, since the same fault may have hit both.
    pub fn handle_close(&mut self, conn: ConnId, now: MonoTime) -> Option<ConnId> {
        if self.conn.take_if(|current| *current == conn).is_none() {
            self.previous_conn.take_if(|previous| *previous == conn);
            return None;
        }
        self.dialled = now + self.redial_backoff + self.tiebreak_delay;
        self.redial_backoff =
            (self.redial_backoff * 2).clamp(MIN_REDIAL_BACKOFF, MAX_REDIAL_BACKOFF);
        self.previous_conn.take()
    }

    /// When to dial next, if at all. The peer has owed an acknowledgement since `waiting_since`, and
    /// the node has this many `stalled` links.
    pub fn dial_at(&self, waiting_since: Option<MonoTime>, stalled: usize) -> Option<MonoTime> {
        self.address.as_ref()?;
        let timeout = (RECONNECT_TIMEOUT_PER_STALLED_LINK * stalled as u32)
            .clamp(MIN_RECONNECT_TIMEOUT, MAX_RECONNECT_TIMEOUT);
        match (self.conn, waiting_since) {
            // With a connection for each direction, TCP spends a packet on every acknowledgement.
            // So one end dials a third connection, and both switch to that.
            (Some(_), _) if self.is_crossed && self.tiebreak_delay.is_zero() => {
                Some(self.dialled + MIN_RECONNECT_TIMEOUT)
            }
            (Some(_), waiting) => waiting.map(|since| since.max(self.dialled) + timeout),
            (None, waiting) => (self.is_stripe_peer || waiting.is_some()).then_some(self.dialled),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: MonoTime = MonoTime(0);

    fn ends() -> [PeerLink; 2] {
        [true, false].map(|dials_first| PeerLink {
            address: Some("host:1".to_owned()),
            ..PeerLink::new(MapVersion(1), dials_first, START)
        })
    }

    fn exchange_frames([first, second]: &mut [PeerLink; 2]) {
        first.handle_frame(second.conn.unwrap());
        second.handle_frame(first.conn.unwrap());
    }

    #[test]
    fn ends_that_dialled_at_once_settle_on_one_connection() {
        let mut ends = ends();
        for (end, conns) in ends.iter_mut().zip([[1, 2], [2, 1]]) {
            conns.into_iter().for_each(|conn| _ = end.adopt(ConnId(conn), START));
        }
        exchange_frames(&mut ends);
        assert_eq!(
            ends.each_ref().map(|end| end.dial_at(None, 1)),
            [Some(START + MIN_RECONNECT_TIMEOUT), None]
        );

        ends.iter_mut().for_each(|end| _ = end.adopt(ConnId(3), START + MIN_RECONNECT_TIMEOUT));
        exchange_frames(&mut ends);
        assert_eq!(ends.each_ref().map(|end| end.dial_at(None, 1)), [None, None]);
    }

    #[test]
    fn a_last_frame_on_a_replaced_connection_causes_no_dial() {
        let mut ends = ends();
        for conn in [1, 2] {
            ends.iter_mut().for_each(|end| _ = end.adopt(ConnId(conn), START));
        }
        ends[0].handle_frame(ConnId(1));
        exchange_frames(&mut ends);
        assert_eq!(ends.each_ref().map(|end| end.dial_at(None, 1)), [None, None]);
    }

    #[test]
    fn a_stuck_connection_is_replaced_later_the_more_links_are_stalled() {
        let [mut link, _] = ends();
        link.adopt(ConnId(1), START);
        let waits =
            [1, 4, 12, 200].map(|stalled| link.dial_at(Some(START), stalled).unwrap() - START);
        assert_eq!(waits, [1, 1, 3, 8].map(Duration::from_secs));
    }
}

//! The transport's state for one peer: what has been received, which connection is in use, and when
//! to dial.
//!
//! Opening a connection takes five round trips, which may be longer than any timeout here. So a dial is
//! left to end by itself, and the link sends on its old connection until the new one is open. A dial
//! then never lengthens a stall (`journal/240`). The same goes for a link on a `detour`, which keeps dialling.

use std::time::Duration;

use cluster::timeouts::{DIAL_TIMEOUT, HEARTBEAT_INTERVAL};
use cluster::{MapVersion, MonoTime};
use probes::{RarePath, reach};

use super::relay_search::RelaySearch;
use super::stream::ReceiveStream;
use crate::ConnId;

/// A connection that has made no progress for this long is replaced, rather than left to TCP's
/// exponential backoff.
const MIN_RECONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// When many links are stalled the fault is not in their connections, and each new connection would
/// resend its whole backlog. So the timeout grows by this much for each stalled link.
const RECONNECT_TIMEOUT_PER_STALLED_LINK: Duration = Duration::from_millis(250);
const MAX_RECONNECT_TIMEOUT: Duration = Duration::from_secs(8);
/// A thin path may need longer than that for one frame, which each new connection would begin again. So
/// the timeout doubles with each replacement, up to this, until a connection has worked for as long.
const MAX_RECONNECT_BACKOFF: Duration = Duration::from_secs(16);
const MIN_REDIAL_BACKOFF: Duration = Duration::from_millis(10);
const MAX_REDIAL_BACKOFF: Duration = Duration::from_millis(200);
/// After another node has answered at the peer's address, the next dial waits this long, and each later one twice as
/// long, up to [`MAX_RECONNECT_BACKOFF`]. That is nearly always the peer's successor. A closed port costs a packet,
/// but this costs a handshake, and those of a whole pod would keep a restarted host from joining (`journal/1073`).
const MIN_SUCCESSOR_BACKOFF: Duration = Duration::from_secs(2);
/// Either end may dial. The one with the higher id waits this long, so that the other usually goes
/// first.
const DIAL_TIEBREAK_DELAY: Duration = Duration::from_millis(30);

/// A path counts as broken once its link has been on detours for this long, which is time for a dial to succeed.
const MIN_BREAK: Duration = MIN_RECONNECT_TIMEOUT.saturating_mul(2);

/// A far link whose hub has failed it this soon after a try dials its peer instead.
const MIN_HUB_TRY_INTERVAL: Duration = Duration::from_secs(10);
/// It gives that socket up again after this long, so that faults do not add up to a socket for each pair of nodes.
const FAR_SOCKET_TIME: Duration = Duration::from_secs(20);

pub struct PeerLink {
    pub inbound: ReceiveStream,
    /// The peer's address, once our map lists it.
    pub address: Option<String>,
    /// A version of the map that has the peer as a member.
    pub member_at: MapVersion,
    /// Whether the peer shares a stripe with us. Such a link stays connected, so that we learn at
    /// once if the peer dies.
    pub is_stripe_peer: bool,
    /// Whether the link has been used for publish and subscribe.
    pub carries_messages: bool,
    /// Whether the link is as well off on a detour as on a socket: see `hubs`.
    is_far: bool,
    /// Whether it has had a use that makes it far no more.
    needs_socket: bool,
    tried_hub_at: Option<MonoTime>,
    /// The connection that we send on.
    pub conn: Option<ConnId>,
    /// The connection before `conn`, which the peer may still be sending on if both ends dialled.
    pub previous_conn: Option<ConnId>,
    /// Our dial, until the peer's preamble has come on it.
    dial: Option<ConnId>,
    /// Whether the link has been dialled for the sake of another's detour, and has had no connection since.
    pub is_dial_optional: bool,
    /// When the peer's bytes last came.
    pub heard_at: Option<MonoTime>,
    /// Whether more of a long frame has come since the last tick.
    pub is_receiving_long_frame: bool,
    /// Since when the peer's frames have come on `previous_conn`, so that each direction has its own
    /// connection.
    crossed_since: Option<MonoTime>,
    tiebreak_delay: Duration,
    /// When the connection that carried the link last ended.
    lost_at: Option<MonoTime>,
    redial_backoff: Duration,
    successor_backoff: Duration,
    /// The least timeout for a stall that begins soon after `adopted_at`.
    reconnect_backoff: Duration,
    /// When `conn` was opened, and whether by our dial.
    adopted_at: MonoTime,
    is_conn_ours: bool,
    /// When the last dial began.
    dialled_at: MonoTime,
    /// The earliest time for the next dial, after a connection has ended.
    redial_at: MonoTime,
    /// When the link was first dialled, or last got a connection.
    tried_since: Option<MonoTime>,
    /// When the link took a detour, unless it has had a direct connection since.
    broken_since: Option<MonoTime>,
    /// How long the link stays on a detour before it dials. A path may let a handshake through, and little else.
    return_backoff: Duration,
    /// When the link last left a detour for a direct connection.
    returned_at: Option<MonoTime>,
    /// The search for a relay, while the peer is silent.
    pub search: Option<RelaySearch>,
}

impl PeerLink {
    pub fn new(member_at: MapVersion, dials_first: bool, now: MonoTime) -> Self {
        let tiebreak_delay = if dials_first { Duration::ZERO } else { DIAL_TIEBREAK_DELAY };
        Self {
            inbound: ReceiveStream::default(),
            address: None,
            member_at,
            is_stripe_peer: false,
            carries_messages: false,
            is_far: false,
            needs_socket: false,
            tried_hub_at: None,
            conn: None,
            previous_conn: None,
            dial: None,
            is_dial_optional: false,
            heard_at: None,
            is_receiving_long_frame: false,
            crossed_since: None,
            tiebreak_delay,
            lost_at: None,
            redial_backoff: Duration::ZERO,
            successor_backoff: MIN_SUCCESSOR_BACKOFF,
            reconnect_backoff: MIN_RECONNECT_TIMEOUT,
            adopted_at: now,
            is_conn_ours: false,
            dialled_at: now,
            redial_at: now + tiebreak_delay,
            tried_since: None,
            broken_since: None,
            return_backoff: MIN_RECONNECT_TIMEOUT,
            returned_at: None,
            search: None,
        }
    }

    pub fn is_on_detour(&self) -> bool {
        self.conn.is_some_and(ConnId::is_detour)
    }

    pub fn is_far(&self) -> bool {
        self.is_far
    }

    /// Follows the map. A link that is on a detour when it stops being far dials at once.
    pub fn set_far_apart(&mut self, are_far_apart: bool, now: MonoTime) {
        self.is_far = are_far_apart && !self.is_stripe_peer && !self.needs_socket;
        if self.is_far {
            self.broken_since = None;
        } else if self.is_on_detour() && self.broken_since.is_none() {
            (self.broken_since, self.return_backoff) = (Some(now), Duration::ZERO);
        }
    }

    pub fn insist_on_socket(&mut self, now: MonoTime) {
        self.needs_socket = true;
        self.set_far_apart(false, now);
    }

    /// Whether the link has no socket, and is dialling none.
    pub fn lacks_socket(&self) -> bool {
        [self.conn, self.dial].into_iter().flatten().all(ConnId::is_detour)
    }

    /// Whether the link is far, and has no timer running.
    pub fn may_rest(&self) -> bool {
        self.is_far
            && self.socket_in_place_of_hub().is_none()
            && self.dial.is_none()
            && self.search.is_none()
            && (self.crossed_since.is_none() || self.is_on_detour())
            && !self.is_receiving_long_frame
            && !self.inbound.has_deferred()
    }

    /// The socket that we have dialled for a link which a hub could carry. The peer looks after those that it has dialled.
    fn socket_in_place_of_hub(&self) -> Option<ConnId> {
        let is_ours = self.is_far && self.carries_messages && self.is_conn_ours;
        self.conn.filter(|conn| is_ours && !conn.is_detour())
    }

    /// That socket, once it is time to try a hub again.
    pub fn overdue_socket(&self, now: MonoTime) -> Option<ConnId> {
        self.socket_in_place_of_hub().filter(|_| now - self.adopted_at >= FAR_SOCKET_TIME)
    }

    pub fn may_try_hub(&self, now: MonoTime) -> bool {
        self.is_far
            && self.carries_messages
            && !self.is_in_use()
            && self.tried_hub_at.is_none_or(|at| now - at >= MIN_HUB_TRY_INTERVAL)
    }

    /// The detour `conn` stands in for a dial.
    pub fn handle_try_of_hub(&mut self, conn: ConnId, now: MonoTime) {
        self.tried_hub_at = Some(now);
        assert!(self.handle_dial(conn, now).is_none(), "the link was not in use");
    }

    /// Whether the link has no connection, and its last was a detour.
    pub fn has_lost_detour(&self) -> bool {
        self.conn.is_none() && self.broken_since.is_some()
    }

    pub fn is_long_broken(&self, now: MonoTime) -> bool {
        self.broken_since.is_some_and(|since| now - since >= MIN_BREAK)
    }

    /// Since when the peer has had the chance to answer, if it has had one.
    pub fn tried_since(&self) -> Option<MonoTime> {
        self.tried_since
    }

    /// Whether the link has no use and no connection, and has not just been dialled.
    pub fn is_idle(&self, now: MonoTime) -> bool {
        !self.is_in_use()
            && (self.tried_since.is_none() || now - self.dialled_at >= MIN_RECONNECT_TIMEOUT)
    }

    pub fn is_in_use(&self) -> bool {
        self.is_stripe_peer || self.conn.is_some() || self.dial.is_some()
    }

    /// Whether a dial is under way that began within a tick. An older one may be to a host that is silent.
    pub fn is_opening(&self, now: MonoTime) -> bool {
        self.dial.is_some_and(|it| !it.is_detour()) && now - self.dialled_at < HEARTBEAT_INTERVAL
    }

    /// Takes every connection out of the link, to be closed.
    pub fn take_conns(&mut self) -> [Option<ConnId>; 3] {
        [self.conn.take(), self.previous_conn.take(), self.dial.take()]
    }

    /// `conn` is being dialled. Returns any earlier dial, to be closed.
    pub fn handle_dial(&mut self, conn: ConnId, now: MonoTime) -> Option<ConnId> {
        self.dialled_at = now;
        self.tried_since.get_or_insert(now);
        self.dial.replace(conn)
    }

    /// The peer's preamble has come on `conn`, so we send on that from now on. A link keeps two open
    /// connections at most, so this returns any third. The peer has owed an acknowledgement since
    /// `waiting_since`.
    pub fn adopt(
        &mut self,
        conn: ConnId,
        waiting_since: Option<MonoTime>,
        now: MonoTime,
    ) -> Option<ConnId> {
        if self.crossed_since.take().is_some() {
            reach(RarePath::LinkUncrossed);
        }
        let is_ours = self.dial.take_if(|dial| *dial == conn).is_some();
        let factor = if is_ours && self.conn.is_some() && waiting_since.is_some() { 2 } else { 1 };
        self.reconnect_backoff =
            (self.backoff_at(waiting_since.unwrap_or(now)) * factor).min(MAX_RECONNECT_BACKOFF);
        self.adopted_at = now;
        self.is_conn_ours = is_ours;
        self.tried_since = Some(now);
        self.is_dial_optional = false;
        self.search.iter_mut().for_each(RelaySearch::forget_relay);
        self.note_path(conn, now);
        self.redial_backoff = Duration::ZERO;
        self.successor_backoff = MIN_SUCCESSOR_BACKOFF;
        std::mem::replace(&mut self.previous_conn, self.conn.replace(conn))
    }

    /// Notes whether the link's new connection takes it off its direct path, or back to it.
    fn note_path(&mut self, conn: ConnId, now: MonoTime) {
        match (self.broken_since, conn.is_detour()) {
            (None, true) if self.is_far => {}
            (None, true) => {
                self.broken_since = Some(now);
                let is_relapse =
                    self.returned_at.is_some_and(|at| now - at < MAX_RECONNECT_BACKOFF);
                self.return_backoff = if is_relapse {
                    (2 * self.return_backoff).min(MAX_RECONNECT_BACKOFF)
                } else {
                    MIN_RECONNECT_TIMEOUT
                };
            }
            (Some(_), false) => {
                reach(RarePath::DetourLeft);
                self.broken_since = None;
                self.returned_at = Some(now);
            }
            (None, false) | (Some(_), true) => {}
        }
    }

    /// A frame has come on `conn`.
    #[inline]
    pub fn handle_frame(&mut self, conn: ConnId, now: MonoTime) {
        self.crossed_since =
            (self.previous_conn == Some(conn)).then(|| self.crossed_since.unwrap_or(now));
    }

    /// A connection has ended. If it was the one that we send on, returns the previous one to be
    /// closed too, since the same fault may have hit both.
    pub fn handle_close(&mut self, conn: ConnId, now: MonoTime) -> Option<ConnId> {
        if self.previous_conn.take_if(|previous| *previous == conn).is_some() {
            self.crossed_since = None;
            return None;
        }
        self.redial_at = now + self.redial_backoff + self.tiebreak_delay;
        self.redial_backoff =
            (self.redial_backoff * 2).clamp(MIN_REDIAL_BACKOFF, MAX_REDIAL_BACKOFF);
        self.dial.take_if(|dial| *dial == conn);
        self.conn.take_if(|current| *current == conn)?;
        self.lost_at = Some(now);
        self.crossed_since = None;
        self.previous_conn.take()
    }

    /// A dial has just been closed, because another node has answered it.
    pub fn handle_successor(&mut self, now: MonoTime) {
        self.redial_at = now + self.successor_backoff;
        self.successor_backoff = (2 * self.successor_backoff).min(MAX_RECONNECT_BACKOFF);
    }

    /// Whether the connection has ended too lately for a dial to have shown if the peer is gone.
    pub fn is_just_lost(&self, now: MonoTime) -> bool {
        self.conn.is_none() && self.lost_at.is_some_and(|at| now - at < MAX_REDIAL_BACKOFF)
    }

    /// When to dial next, if at all. The peer has owed an acknowledgement since `waiting_since`, and
    /// the node has this many `stalled` links.
    pub fn dial_at(&self, waiting_since: Option<MonoTime>, stalled: usize) -> Option<MonoTime> {
        self.address.as_ref()?;
        if let Some(dial) = self.dial {
            let timeout = if dial.is_detour() { MIN_RECONNECT_TIMEOUT } else { DIAL_TIMEOUT };
            return Some(self.dialled_at + timeout);
        }
        if self.conn.is_none() {
            return (self.is_stripe_peer || waiting_since.is_some()).then_some(self.redial_at);
        }
        if let Some(since) = self.broken_since {
            let due = (since + self.return_backoff).max(self.dialled_at + MIN_RECONNECT_TIMEOUT);
            return Some(due + self.tiebreak_delay);
        }
        let timeout = (RECONNECT_TIMEOUT_PER_STALLED_LINK * stalled as u32)
            .clamp(MIN_RECONNECT_TIMEOUT, MAX_RECONNECT_TIMEOUT);
        // With a connection for each direction, TCP spends a packet on every acknowledgement.
        // So one end dials a third connection, and both switch to that.
        let crossed_since =
            self.crossed_since.filter(|_| self.tiebreak_delay.is_zero() && !self.is_on_detour());
        let since = [waiting_since, crossed_since].into_iter().flatten().min()?;
        let due = since.max(self.adopted_at) + timeout.max(self.backoff_at(since));
        Some(due.max(self.dialled_at + timeout))
    }

    /// The least timeout for a stall that began at `since`.
    fn backoff_at(&self, since: MonoTime) -> Duration {
        let has_worked = since - self.adopted_at >= MAX_RECONNECT_BACKOFF;
        if has_worked { MIN_RECONNECT_TIMEOUT } else { self.reconnect_backoff }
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
        first.handle_frame(second.conn.unwrap(), START);
        second.handle_frame(first.conn.unwrap(), START);
    }

    #[test]
    fn ends_that_dialled_at_once_settle_on_one_connection() {
        let mut ends = ends();
        for (end, conns) in ends.iter_mut().zip([[1, 2], [2, 1]]) {
            conns.into_iter().for_each(|conn| _ = end.adopt(ConnId(conn), None, START));
        }
        exchange_frames(&mut ends);
        assert_eq!(
            ends.each_ref().map(|end| end.dial_at(None, 1)),
            [Some(START + MIN_RECONNECT_TIMEOUT), None]
        );

        ends.iter_mut()
            .for_each(|end| _ = end.adopt(ConnId(3), None, START + MIN_RECONNECT_TIMEOUT));
        exchange_frames(&mut ends);
        assert_eq!(ends.each_ref().map(|end| end.dial_at(None, 1)), [None, None]);
    }

    #[test]
    fn an_address_at_which_another_node_answers_is_dialled_ever_more_seldom() {
        let ([mut link, _], mut now) = (ends(), START);
        let waits = [1, 2, 3, 4, 5].map(ConnId).map(|conn| {
            link.handle_dial(conn, now);
            link.handle_close(conn, now);
            link.handle_successor(now);
            let wait = link.dial_at(Some(START), 1).unwrap() - now;
            now = now + wait;
            wait
        });
        assert_eq!(waits, [2, 4, 8, 16, 16].map(Duration::from_secs));
    }

    #[test]
    fn a_last_frame_on_a_replaced_connection_causes_no_dial() {
        let mut ends = ends();
        for conn in [1, 2] {
            ends.iter_mut().for_each(|end| _ = end.adopt(ConnId(conn), None, START));
        }
        ends[0].handle_frame(ConnId(1), START);
        exchange_frames(&mut ends);
        assert_eq!(ends.each_ref().map(|end| end.dial_at(None, 1)), [None, None]);
    }

    #[test]
    fn a_stuck_connection_is_replaced_later_the_more_links_are_stalled() {
        let [mut link, _] = ends();
        link.adopt(ConnId(1), None, START);
        let waits =
            [1, 4, 12, 200].map(|stalled| link.dial_at(Some(START), stalled).unwrap() - START);
        assert_eq!(waits, [1, 1, 3, 8].map(Duration::from_secs));
    }

    #[test]
    fn each_connection_that_achieves_nothing_leaves_the_next_more_time_for_its_first_frame() {
        let ([mut link, _], mut now) = (ends(), START);
        link.adopt(ConnId(1), None, now);
        let waits = [2, 3, 4, 5, 6, 7].map(ConnId).map(|conn| {
            let wait = link.dial_at(Some(START), 1).unwrap() - now;
            now = now + wait;
            link.handle_dial(conn, now);
            link.adopt(conn, Some(START), now);
            wait
        });
        assert_eq!(waits, [1, 2, 4, 8, 16, 16].map(Duration::from_secs));

        let later = now + MAX_RECONNECT_BACKOFF;
        assert_eq!(link.dial_at(Some(later), 1), Some(later + MIN_RECONNECT_TIMEOUT));
    }
}

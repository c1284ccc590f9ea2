//! Peer connections: greeting them, and joining them to links.

use std::time::Duration;

use cluster::wire::Malformed;
use cluster::{Instant, Map, NodeId};
use probes::{Rare, reach};

use super::Peers;
use super::frame::{Frame, GREETING_BYTES, Greeting};
use super::stream::Receipt;
use crate::buffer::Buffer;
use crate::io::Actions;
use crate::{Action, ConnId, Ending, Party};

/// How long a connection may stay without belonging to a link.
const STRANGER_PATIENCE: Duration = Duration::from_secs(5);

pub struct Wire {
    state: State,
    /// What is left to send of our greeting.
    preamble: Buffer,
    pub input: Buffer,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// It came in, and has yet to say who it is.
    Accepted(Instant),
    /// It asked for another node. It has been told who we are, and will hang up.
    Misdirected(Instant),
    Dialled(NodeId),
    Open(NodeId),
}

impl Wire {
    fn new(state: State) -> Self {
        Self { state, preamble: Buffer::default(), input: Buffer::default() }
    }

    fn peer(&self) -> Option<NodeId> {
        match self.state {
            State::Dialled(peer) | State::Open(peer) => Some(peer),
            State::Accepted(_) | State::Misdirected(_) => None,
        }
    }
}

/// What comes next on a connection.
pub enum Arrival<'a> {
    /// Nothing whole.
    Incomplete,
    /// This many bytes that need no more done.
    Handled(usize),
    /// This many bytes, with new letters from a peer in them.
    Messages(usize, NodeId, &'a [u8]),
    /// This many bytes, with letters in them that there is no room for. They will come again.
    Skipped(usize, NodeId, &'a [u8]),
}

impl Peers {
    pub fn handle_accept(&mut self, conn: ConnId) {
        self.conns.insert(conn, Wire::new(State::Accepted(self.now)));
    }

    pub fn input(&mut self, conn: ConnId) -> Option<&mut Buffer> {
        self.conns.get_mut(&conn).map(|peer_conn| &mut peer_conn.input)
    }

    /// Takes the greeting or frame at the start of `input`.
    pub fn receive<'a>(
        &mut self,
        conn: ConnId,
        input: &'a [u8],
        map: Option<&Map>,
        actions: &mut Actions,
    ) -> Result<Arrival<'a>, Malformed> {
        let peer = match self.conns.get(&conn).ok_or(Malformed)?.state {
            _ if input.is_empty() => return Ok(Arrival::Incomplete),
            State::Open(peer) => peer,
            State::Misdirected(_) => return Ok(Arrival::Handled(input.len())),
            State::Accepted(_) | State::Dialled(_) => {
                let Some(preamble) = Greeting::decode(input) else {
                    return Ok(Arrival::Incomplete);
                };
                self.handle_preamble(conn, preamble, map, actions)?;
                return Ok(Arrival::Handled(GREETING_BYTES));
            }
        };
        let has_room = self.has_room_for(peer);
        let link = self.links.get_mut(&peer).ok_or(Malformed)?;
        let Some(frame) = Frame::decode(input)? else {
            if input.len() > self.limits.window_bytes {
                // Its acknowledgements are behind a long frame, which is on its way.
                link.stream.reset_stall_timer(self.now);
                link.is_receiving_long_frame = true;
            }
            return Ok(Arrival::Incomplete);
        };
        let receipt = link.stream.receive(&frame, has_room, self.now)?;
        link.handle_frame(conn);
        if link.stream.ack_due_bytes() >= self.limits.window_bytes / 4 {
            self.acknowledge(peer);
        }
        Ok(match receipt {
            Receipt::New => Arrival::Messages(frame.len(), peer, frame.messages),
            Receipt::Repeated => Arrival::Handled(frame.len()),
            Receipt::Skipped => Arrival::Skipped(frame.len(), peer, frame.messages),
        })
    }

    pub fn handle_close(&mut self, conn: ConnId, reason: Ending, actions: &mut Actions) {
        let Some(peer_conn) = self.conns.remove(&conn) else { return };
        actions.push(Action::Close(conn));
        let Some(link) = peer_conn.peer().and_then(|peer| self.links.get_mut(&peer)) else {
            return;
        };
        if reason == Ending::Refused && !link.is_gone {
            (link.is_gone, self.heartbeat_due) = (true, true);
        }
        let spare = link.handle_close(conn, self.now);
        self.discard(spare, actions);
        self.review_at = self.now;
    }

    pub fn output(&self, conn: ConnId) -> &[u8] {
        let Some(peer_conn) = self.conns.get(&conn) else { return &[] };
        match peer_conn.peer().and_then(|peer| self.links.get(&peer)) {
            Some(link) if link.conn == Some(conn) && peer_conn.preamble.is_empty() => {
                link.stream.output()
            }
            _ => peer_conn.preamble.bytes(),
        }
    }

    pub fn handle_written(&mut self, conn: ConnId, bytes: usize) {
        let Some(peer_conn) = self.conns.get_mut(&conn) else { return };
        match peer_conn.peer().and_then(|peer| self.links.get_mut(&peer)) {
            Some(link) if link.conn == Some(conn) && peer_conn.preamble.is_empty() => {
                link.stream.handle_written(bytes);
                if link.stream.output().len() > self.limits.window_bytes {
                    // A slow link is taking a long frame, which cannot be acknowledged yet.
                    link.stream.reset_stall_timer(self.now);
                }
            }
            _ => peer_conn.preamble.consume(bytes),
        }
    }

    pub(super) fn dial(&mut self, peer: NodeId, map: &Map, actions: &mut Actions) {
        let Some(address) = self.links.get(&peer).and_then(|link| link.address.as_ref()) else {
            return;
        };
        let conn = actions.dial(Party::Peer, address);
        self.conns.insert(conn, Wire::new(State::Dialled(peer)));
        self.send_preamble(conn, peer, Some(map), actions);
        self.adopt(conn, peer, actions);
    }

    pub(super) fn discard(&mut self, conn: Option<ConnId>, actions: &mut Actions) {
        if let Some(conn) = conn.filter(|conn| self.conns.remove(conn).is_some()) {
            actions.push(Action::Close(conn));
        }
    }

    pub(super) fn close_unidentified(&mut self, actions: &mut Actions) {
        let now = self.now;
        let overstays = |peer_conn: &Wire| match peer_conn.state {
            State::Accepted(since) | State::Misdirected(since) => now - since > STRANGER_PATIENCE,
            State::Dialled(_) | State::Open(_) => false,
        };
        let strangers = self.conns.extract_if(|_, peer_conn| overstays(peer_conn));
        strangers.for_each(|(conn, _)| actions.push(Action::Close(conn)));
    }

    /// `map` is ours, if it has us as a member. Until then we keep no links, so that there is
    /// nothing to resume should we be dropped from it unawares.
    fn handle_preamble(
        &mut self,
        conn: ConnId,
        preamble: Greeting,
        map: Option<&Map>,
        actions: &mut Actions,
    ) -> Result<(), Malformed> {
        let (peer, state) = (preamble.from, self.conns[&conn].state);
        let state = match state {
            State::Dialled(expected) if expected != peer => {
                reach(Rare::AnotherNodeAnswered);
                self.handle_close(conn, Ending::Refused, actions);
                return Err(Malformed);
            }
            State::Dialled(_) => State::Open(peer),
            State::Accepted(since) if preamble.to != self.id => {
                self.send_preamble(conn, peer, map, actions);
                State::Misdirected(since)
            }
            _ => {
                let ours = |map: &&Map| map.cluster == preamble.cluster && peer != self.id;
                let map = map.filter(ours).ok_or(Malformed)?;
                self.link(peer, preamble.version, map).ok_or(Malformed)?;
                self.send_preamble(conn, peer, Some(map), actions);
                self.adopt(conn, peer, actions);
                State::Open(peer)
            }
        };
        if let (State::Open(_), Some(link)) = (state, self.links.get_mut(&peer)) {
            link.handle_preamble();
        }
        self.conns.get_mut(&conn).ok_or(Malformed)?.state = state;
        Ok(())
    }

    fn send_preamble(
        &mut self,
        conn: ConnId,
        to: NodeId,
        map: Option<&Map>,
        actions: &mut Actions,
    ) {
        let Some(peer_conn) = self.conns.get_mut(&conn) else { return };
        let nowhere = (cluster::ClusterId(0), cluster::Version(0));
        let (cluster, version) = map.map_or(nowhere, |map| (map.cluster, map.version()));
        Greeting { cluster, from: self.id, to, version }.encode(peer_conn.preamble.tail_mut());
        actions.push(Action::Write(conn));
    }

    fn adopt(&mut self, conn: ConnId, peer: NodeId, actions: &mut Actions) {
        let surplus = self.links.get_mut(&peer).and_then(|link| link.adopt(conn, self.now));
        self.discard(surplus, actions);
    }
}

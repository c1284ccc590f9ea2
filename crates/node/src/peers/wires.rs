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
    greeting: Buffer,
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
        Self { state, greeting: Buffer::default(), input: Buffer::default() }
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
    Nothing,
    /// This many bytes that need no more done.
    Handled(usize),
    /// This many bytes, with new letters from a peer in them.
    Letters(usize, NodeId, &'a [u8]),
    /// This many bytes, with letters in them that there is no room for. They will come again.
    Skipped(usize, NodeId, &'a [u8]),
}

impl Peers {
    pub fn handle_accept(&mut self, conn: ConnId) {
        self.wires.insert(conn, Wire::new(State::Accepted(self.now)));
    }

    pub fn input(&mut self, conn: ConnId) -> Option<&mut Buffer> {
        self.wires.get_mut(&conn).map(|wire| &mut wire.input)
    }

    /// Takes the greeting or frame at the start of `input`.
    pub fn receive<'a>(
        &mut self,
        conn: ConnId,
        input: &'a [u8],
        map: Option<&Map>,
        actions: &mut Actions,
    ) -> Result<Arrival<'a>, Malformed> {
        let peer = match self.wires.get(&conn).ok_or(Malformed)?.state {
            _ if input.is_empty() => return Ok(Arrival::Nothing),
            State::Open(peer) => peer,
            State::Misdirected(_) => return Ok(Arrival::Handled(input.len())),
            State::Accepted(_) | State::Dialled(_) => {
                let Some(greeting) = Greeting::decode(input) else { return Ok(Arrival::Nothing) };
                self.handle_greeting(conn, greeting, map, actions)?;
                return Ok(Arrival::Handled(GREETING_BYTES));
            }
        };
        let has_room = self.has_room_for(peer);
        let link = self.links.get_mut(&peer).ok_or(Malformed)?;
        let Some(frame) = Frame::decode(input)? else {
            if input.len() > self.limits.window_bytes {
                // Its acknowledgements are behind a long frame, which is on its way.
                link.stream.forgive(self.now);
                link.has_long_arrival = true;
            }
            return Ok(Arrival::Nothing);
        };
        let receipt = link.stream.receive(&frame, has_room, self.now)?;
        link.handle_frame(conn);
        if link.stream.owed_bytes() >= self.limits.window_bytes / 4 {
            self.acknowledge(peer);
        }
        Ok(match receipt {
            Receipt::New => Arrival::Letters(frame.len(), peer, frame.letters),
            Receipt::Repeated => Arrival::Handled(frame.len()),
            Receipt::Skipped => Arrival::Skipped(frame.len(), peer, frame.letters),
        })
    }

    pub fn handle_close(&mut self, conn: ConnId, ending: Ending, actions: &mut Actions) {
        let Some(wire) = self.wires.remove(&conn) else { return };
        actions.push(Action::Close(conn));
        let Some(link) = wire.peer().and_then(|peer| self.links.get_mut(&peer)) else { return };
        if ending == Ending::Refused && !link.is_gone {
            (link.is_gone, self.has_news) = (true, true);
        }
        let spare = link.handle_close(conn, self.now);
        self.discard(spare, actions);
        self.review_at = self.now;
    }

    pub fn output(&self, conn: ConnId) -> &[u8] {
        let Some(wire) = self.wires.get(&conn) else { return &[] };
        match wire.peer().and_then(|peer| self.links.get(&peer)) {
            Some(link) if link.conn == Some(conn) && wire.greeting.is_empty() => {
                link.stream.output()
            }
            _ => wire.greeting.bytes(),
        }
    }

    pub fn handle_written(&mut self, conn: ConnId, bytes: usize) {
        let Some(wire) = self.wires.get_mut(&conn) else { return };
        match wire.peer().and_then(|peer| self.links.get_mut(&peer)) {
            Some(link) if link.conn == Some(conn) && wire.greeting.is_empty() => {
                link.stream.handle_written(bytes);
                if link.stream.output().len() > self.limits.window_bytes {
                    // A slow link is taking a long frame, which cannot be acknowledged yet.
                    link.stream.forgive(self.now);
                }
            }
            _ => wire.greeting.consume(bytes),
        }
    }

    pub(super) fn dial(&mut self, peer: NodeId, map: &Map, actions: &mut Actions) {
        let Some(address) = self.links.get(&peer).and_then(|link| link.address.as_ref()) else {
            return;
        };
        let conn = actions.dial(Party::Peer, address);
        self.wires.insert(conn, Wire::new(State::Dialled(peer)));
        self.greet(conn, peer, Some(map), actions);
        self.adopt(conn, peer, actions);
    }

    pub(super) fn discard(&mut self, conn: Option<ConnId>, actions: &mut Actions) {
        if let Some(conn) = conn.filter(|conn| self.wires.remove(conn).is_some()) {
            actions.push(Action::Close(conn));
        }
    }

    pub(super) fn close_strangers(&mut self, actions: &mut Actions) {
        let now = self.now;
        let overstays = |wire: &Wire| match wire.state {
            State::Accepted(since) | State::Misdirected(since) => now - since > STRANGER_PATIENCE,
            State::Dialled(_) | State::Open(_) => false,
        };
        let strangers = self.wires.extract_if(|_, wire| overstays(wire));
        strangers.for_each(|(conn, _)| actions.push(Action::Close(conn)));
    }

    /// `map` is ours, if it has us as a member. Until then we keep no links, so that there is
    /// nothing to resume should we be dropped from it unawares.
    fn handle_greeting(
        &mut self,
        conn: ConnId,
        greeting: Greeting,
        map: Option<&Map>,
        actions: &mut Actions,
    ) -> Result<(), Malformed> {
        let (peer, state) = (greeting.from, self.wires[&conn].state);
        let state = match state {
            State::Dialled(expected) if expected != peer => {
                reach(Rare::AnotherNodeAnswered);
                self.handle_close(conn, Ending::Refused, actions);
                return Err(Malformed);
            }
            State::Dialled(_) => State::Open(peer),
            State::Accepted(since) if greeting.to != self.id => {
                self.greet(conn, peer, map, actions);
                State::Misdirected(since)
            }
            _ => {
                let ours = |map: &&Map| map.cluster == greeting.cluster && peer != self.id;
                let map = map.filter(ours).ok_or(Malformed)?;
                self.link(peer, greeting.version, map).ok_or(Malformed)?;
                self.greet(conn, peer, Some(map), actions);
                self.adopt(conn, peer, actions);
                State::Open(peer)
            }
        };
        if let (State::Open(_), Some(link)) = (state, self.links.get_mut(&peer)) {
            link.handle_greeted();
        }
        self.wires.get_mut(&conn).ok_or(Malformed)?.state = state;
        Ok(())
    }

    fn greet(&mut self, conn: ConnId, to: NodeId, map: Option<&Map>, actions: &mut Actions) {
        let Some(wire) = self.wires.get_mut(&conn) else { return };
        let nowhere = (cluster::ClusterId(0), cluster::Version(0));
        let (cluster, version) = map.map_or(nowhere, |map| (map.cluster, map.version()));
        Greeting { cluster, from: self.id, to, version }.encode(wire.greeting.end());
        actions.push(Action::Write(conn));
    }

    fn adopt(&mut self, conn: ConnId, peer: NodeId, actions: &mut Actions) {
        let surplus = self.links.get_mut(&peer).and_then(|link| link.adopt(conn, self.now));
        self.discard(surplus, actions);
    }
}

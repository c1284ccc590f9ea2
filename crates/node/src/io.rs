//! The interface between a node and the loop that drives it: connections, as plain streams of
//! bytes.

use std::collections::VecDeque;

use crate::slab::slab_key;

/// The bit that marks a detour's id. The serial numbers of connections never reach it.
const DETOUR_TAG: u64 = 1 << 63;

/// Identifies a connection. No id is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// Who is at the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnKind {
    /// A Redis client. The node never dials one.
    Client,
    /// Another node, which has been authenticated.
    Peer,
    /// A controller, which has been authenticated. Only the node dials these connections.
    Controller,
}

/// How a connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseReason {
    /// The machine answered a dial, and said that nothing listens there.
    Refused,
    /// The other end has sent all that it will. It may still read, until [`IoAction::Close`].
    Finished,
    /// The connection failed in any other way.
    Broken,
}

/// An I/O operation that the node asks its driver for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IoAction {
    /// Connect, and send the output once connected.
    Dial {
        /// The id of the new connection.
        conn: ConnId,
        /// What is expected at the other end.
        kind: ConnKind,
        /// The address, as `host:port`.
        address: String,
    },
    /// The connection has output. Send it, as the socket allows, until there is none.
    Write(ConnId),
    /// Resume reading from a connection that was under backpressure.
    Read(ConnId),
    /// Close the connection. The node has forgotten it already.
    Close(ConnId),
}

/// What a survey finds at the socket of a client that takes its replies.
#[derive(Clone, Copy, Debug)]
pub struct SocketBacklog {
    /// The client's connection.
    pub conn: ConnId,
    /// About how much input waits in the socket.
    pub unread_bytes: usize,
    /// Whether another thread of the driver has the socket, so that replies wait for it and not for the client.
    pub awaits_driver: bool,
}

/// The actions that have yet to be polled, and the source of connection ids.
#[derive(Default)]
pub(crate) struct ActionQueue {
    queue: VecDeque<IoAction>,
    /// The detours that may have output, or have been closed.
    detours: Vec<ConnId>,
    conns_made: u64,
}

impl ActionQueue {
    /// A new id, whose lowest two bits hold the kind. A client's also holds its `index` in the node's slab.
    pub fn next_conn_id(&mut self, kind: ConnKind, index: usize) -> ConnId {
        self.conns_made += 1;
        ConnId((slab_key(self.conns_made, index) | kind as usize) as u64)
    }

    pub fn dial(&mut self, kind: ConnKind, address: &str) -> ConnId {
        let conn = self.next_conn_id(kind, 0);
        self.push(IoAction::Dial { conn, kind, address: address.to_owned() });
        conn
    }

    /// A new id for a peer's connection that has no socket, and of which the driver never hears.
    pub fn next_detour_id(&mut self) -> ConnId {
        ConnId(self.next_conn_id(ConnKind::Peer, 0).0 | DETOUR_TAG)
    }

    /// Has the driver send the output of a peer's connection. The transport sends a detour's by itself.
    #[inline]
    pub fn write_to_peer(&mut self, conn: ConnId) {
        if conn.is_detour() { self.note_detour(conn) } else { self.push(IoAction::Write(conn)) }
    }

    /// The same, to close it.
    pub fn close_peer(&mut self, conn: ConnId) {
        if conn.is_detour() { self.note_detour(conn) } else { self.push(IoAction::Close(conn)) }
    }

    fn note_detour(&mut self, conn: ConnId) {
        if self.detours.last() != Some(&conn) {
            self.detours.push(conn);
        }
    }

    pub fn has_detours(&self) -> bool {
        !self.detours.is_empty()
    }

    pub fn take_detours(&mut self) -> Vec<ConnId> {
        std::mem::take(&mut self.detours)
    }

    pub fn push(&mut self, action: IoAction) {
        self.queue.push_back(action);
    }

    /// The clients that the next `count` actions write to.
    pub fn clients_to_write(&self, count: usize) -> impl Iterator<Item = ConnId> + Clone {
        self.queue.iter().take(count).filter_map(|action| match *action {
            IoAction::Write(conn) if conn.kind() == ConnKind::Client => Some(conn),
            _ => None,
        })
    }

    pub fn pop(&mut self) -> Option<IoAction> {
        self.queue.pop_front()
    }
}

impl From<ConnId> for usize {
    #[inline]
    fn from(conn: ConnId) -> Self {
        conn.0 as Self
    }
}

impl ConnId {
    /// Who is at the other end.
    pub fn kind(self) -> ConnKind {
        [ConnKind::Client, ConnKind::Peer, ConnKind::Controller][(self.0 & 3).min(2) as usize]
    }

    /// Whether this connection to a peer goes through a third node.
    #[inline]
    pub(crate) fn is_detour(self) -> bool {
        self.0 & DETOUR_TAG != 0
    }
}

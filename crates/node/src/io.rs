//! What passes between a node and whatever runs it: connections, as plain streams of bytes.

use std::collections::VecDeque;

/// Names a connection. No name is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// Who is at the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnKind {
    /// A Redis client. These only connect to the node.
    Client,
    /// Another node, which has shown the cluster's credential.
    Peer,
    /// A controller, likewise. The node only connects to these.
    Controller,
}

/// How a connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseReason {
    /// The machine answered a dial, and said that nothing listens there.
    Refused,
    /// The other end has sent all that it will. It may still read, until [`IoAction::Close`].
    Finished,
    /// Any other way.
    Broken,
}

/// What a node wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IoAction {
    /// Connect, and send the output once connected.
    Dial {
        /// The name of the new connection.
        conn: ConnId,
        /// Who should be there.
        kind: ConnKind,
        /// Where, as `host:port`.
        address: String,
    },
    /// There is output. Send it, as the connection allows, until there is none.
    Write(ConnId),
    /// The node wants input again, after a time when it did not.
    Read(ConnId),
    /// Close the connection. The node has forgotten it already.
    Close(ConnId),
}

/// The actions that have yet to be polled, and the source of names for connections.
#[derive(Default)]
pub(crate) struct ActionQueue {
    queue: VecDeque<IoAction>,
    conns_made: u64,
}

impl ActionQueue {
    /// A fresh name, whose lowest two bits tell the party.
    pub fn next_conn_id(&mut self, kind: ConnKind) -> ConnId {
        self.conns_made += 1;
        ConnId(self.conns_made << 2 | kind as u64)
    }

    pub fn dial(&mut self, kind: ConnKind, address: &str) -> ConnId {
        let conn = self.next_conn_id(kind);
        self.push(IoAction::Dial { conn, kind, address: address.to_owned() });
        conn
    }

    pub fn push(&mut self, action: IoAction) {
        self.queue.push_back(action);
    }

    pub fn pop(&mut self) -> Option<IoAction> {
        self.queue.pop_front()
    }
}

impl ConnId {
    pub(crate) fn kind(self) -> ConnKind {
        [ConnKind::Client, ConnKind::Peer, ConnKind::Controller][(self.0 & 3).min(2) as usize]
    }
}

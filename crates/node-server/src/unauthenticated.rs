//! The connections at a node's two ports that have yet to show a credential.

use std::collections::VecDeque;
use std::net::IpAddr;

use auth::{PendingConnections, PortLimits};
use cluster::MonoTime;
use mio::Token;
use node::{ConnKind, Node};

use crate::login::WRONG_PASSWORD_DELAY;

/// Each port has its own bounds, so that a flood at one displaces nobody at the other.
pub struct UnauthenticatedConns {
    clients: PendingConnections,
    peers: PendingConnections,
    /// The clients that gave a wrong password, and when to go on with each.
    delayed: VecDeque<(MonoTime, Token)>,
}

impl UnauthenticatedConns {
    pub fn new(memory_bytes: Option<u64>) -> Self {
        Self {
            clients: PendingConnections::new(PortLimits::client_port(memory_bytes)),
            peers: PendingConnections::new(PortLimits::peer_port(memory_bytes)),
            delayed: VecDeque::new(),
        }
    }

    pub fn insert(&mut self, kind: ConnKind, token: Token, from: IpAddr, now: MonoTime) {
        self.at(kind).insert(token.0, from, now);
    }

    pub fn remove(&mut self, kind: ConnKind, token: Token) {
        self.at(kind).remove(token.0);
    }

    pub fn mark_ready(&mut self, kind: ConnKind, token: Token) {
        self.at(kind).mark_ready(token.0);
    }

    /// Says whether clients must wait to begin their handshakes.
    pub fn hold_new_clients(&mut self, holds: bool) {
        self.clients.hold_newcomers(holds);
    }

    /// Schedules a client to be read again after the delay for a wrong password.
    pub fn delay(&mut self, token: Token, now: MonoTime) {
        self.delayed.push_back((now + WRONG_PASSWORD_DELAY, token));
    }

    /// The next connection to read at a port, until the port's share of this turn is spent.
    pub fn next_ready(&mut self, kind: ConnKind, now: MonoTime) -> Option<Token> {
        while let Some((_, token)) = self.delayed.pop_front_if(|(until, _)| *until <= now) {
            self.clients.mark_ready(token.0);
        }
        self.at(kind).next_ready(now).map(Token)
    }

    /// A connection that has timed out, or exceeds one of its port's limits.
    pub fn next_to_close(&mut self, node: &Node, now: MonoTime) -> Option<Token> {
        let client = self.clients.next_to_close(now, node.client_headroom());
        client.or_else(|| self.peers.next_to_close(now, 0)).map(Token)
    }

    /// A connection to close because the process is out of files.
    pub fn surplus(&self) -> Option<Token> {
        self.clients.surplus().or_else(|| self.peers.surplus()).map(Token)
    }

    pub fn deadline(&self) -> Option<MonoTime> {
        let delay = self.delayed.front().map(|&(until, _)| until);
        [self.clients.deadline(), self.peers.deadline(), delay].into_iter().flatten().min()
    }

    fn at(&mut self, kind: ConnKind) -> &mut PendingConnections {
        if kind == ConnKind::Client { &mut self.clients } else { &mut self.peers }
    }
}

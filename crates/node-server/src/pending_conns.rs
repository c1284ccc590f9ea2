//! Where dials wait to open, and clients to close. Both their time and their number are bounded.

use std::collections::BTreeSet;

use auth::{HANDSHAKE_TIMEOUT, PortLimits};
use cluster::MonoTime;
use mio::Token;

/// What a connection waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PendingClass {
    /// Clients that the node is done with.
    Closing,
    /// The node's own dials. It bounds their number itself.
    Dials,
}

/// A place in the lobby.
#[derive(Clone, Copy)]
pub struct PendingKey {
    class: PendingClass,
    deadline: MonoTime,
}

/// The connections that wait, oldest first.
pub struct PendingConns {
    classes: [BTreeSet<(MonoTime, Token)>; 2],
    capacity: usize,
}

impl PendingConns {
    /// An empty lobby.
    pub fn new() -> Self {
        Self { classes: Default::default(), capacity: PortLimits::leaving_clients() }
    }

    /// Starts a wait.
    pub fn insert(&mut self, class: PendingClass, token: Token, now: MonoTime) -> PendingKey {
        let deadline = now + HANDSHAKE_TIMEOUT;
        self.classes[class as usize].insert((deadline, token));
        PendingKey { class, deadline }
    }

    /// Ends a wait.
    pub fn remove(&mut self, ticket: PendingKey, token: Token) {
        self.classes[ticket.class as usize].remove(&(ticket.deadline, token));
    }

    /// One that must go: it is out of time, or the oldest in a room that is overfull.
    pub fn next_expired(&self, now: MonoTime) -> Option<Token> {
        [PendingClass::Closing, PendingClass::Dials].into_iter().find_map(|room| {
            let waiting = &self.classes[room as usize];
            let &(deadline, token) = waiting.first()?;
            let overfull = room != PendingClass::Dials && waiting.len() > self.capacity;
            (overfull || deadline <= now).then_some(token)
        })
    }

    /// When the next runs out of time.
    pub fn deadline(&self) -> Option<MonoTime> {
        self.classes.iter().filter_map(|waiting| Some(waiting.first()?.0)).min()
    }
}

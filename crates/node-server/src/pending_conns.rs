//! Deadlines for dials that have yet to open, and for clients that have yet to close.

use std::collections::BTreeSet;

use auth::{HANDSHAKE_TIMEOUT, PortLimits};
use cluster::MonoTime;
use mio::Token;

/// What a connection waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PendingClass {
    /// Clients that the node has closed, whose last replies are still being sent.
    Closing,
    /// The node's own dials, whose number the node bounds.
    Dials,
}

/// Identifies an entry in [`PendingConns`], with the connection's token.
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
    /// An empty set, with room for as many closing clients as the port's limits allow.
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
    pub fn remove(&mut self, key: PendingKey, token: Token) {
        self.classes[key.class as usize].remove(&(key.deadline, token));
    }

    /// Lets every connection that waits go on without a limit.
    pub fn clear(&mut self) {
        self.classes = Default::default();
    }

    /// A connection to drop: one that has timed out, or the oldest of too many closing clients.
    pub fn next_expired(&self, now: MonoTime) -> Option<Token> {
        [PendingClass::Closing, PendingClass::Dials].into_iter().find_map(|class| {
            let waiting = &self.classes[class as usize];
            let &(deadline, token) = waiting.first()?;
            let overfull = class != PendingClass::Dials && waiting.len() > self.capacity;
            (overfull || deadline <= now).then_some(token)
        })
    }

    /// The earliest deadline.
    pub fn deadline(&self) -> Option<MonoTime> {
        self.classes.iter().filter_map(|waiting| Some(waiting.first()?.0)).min()
    }
}

//! Deadlines for dials that have yet to open, and for clients that have yet to close, and a bound on the
//! standby connections that peers have opened.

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
    /// Peers that have authenticated, and said nothing since. They may wait for ever.
    Standby,
}

/// Identifies an entry in [`PendingConns`], with the connection's token.
#[derive(Clone, Copy)]
pub struct PendingKey {
    class: PendingClass,
    deadline: MonoTime,
}

/// The connections that wait, oldest first.
pub struct PendingConns {
    classes: [BTreeSet<(MonoTime, Token)>; 3],
    closing_capacity: usize,
    standby_capacity: usize,
}

impl PendingConns {
    /// An empty set, with room for as many closing clients as the port's limits allow.
    pub fn new() -> Self {
        Self {
            classes: Default::default(),
            closing_capacity: PortLimits::leaving_clients(),
            standby_capacity: PortLimits::standby_peers(),
        }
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

    /// A connection to drop: one that has timed out, or the oldest of too many.
    pub fn next_expired(&self, now: MonoTime) -> Option<Token> {
        let [closing, _, standby] = &self.classes;
        let overfull = [(closing, self.closing_capacity), (standby, self.standby_capacity)]
            .into_iter()
            .find_map(|(waiting, capacity)| waiting.first().filter(|_| waiting.len() > capacity));
        let timed_out = self.first_deadline().filter(|&&(deadline, _)| deadline <= now);
        overfull.or(timed_out).map(|&(_, token)| token)
    }

    /// The earliest deadline.
    pub fn deadline(&self) -> Option<MonoTime> {
        self.first_deadline().map(|&(deadline, _)| deadline)
    }

    fn first_deadline(&self) -> Option<&(MonoTime, Token)> {
        let [closing, dials, _] = &self.classes;
        closing.first().into_iter().chain(dials.first()).min()
    }
}

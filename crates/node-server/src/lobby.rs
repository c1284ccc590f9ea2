//! Where dials wait to open, and clients to close. Both their time and their number are bounded.

use std::collections::BTreeSet;

use auth::{HANDSHAKE_TIMEOUT, PortLimits};
use cluster::Instant;
use mio::Token;

/// What a connection waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Room {
    /// Clients that the node is done with.
    Leaving,
    /// The node's own dials. It bounds their number itself.
    Dials,
}

/// A place in the lobby.
#[derive(Clone, Copy)]
pub struct Ticket {
    room: Room,
    deadline: Instant,
}

/// The connections that wait, oldest first.
pub struct Lobby {
    rooms: [BTreeSet<(Instant, Token)>; 2],
    capacity: usize,
}

impl Lobby {
    /// An empty lobby.
    pub fn new() -> Self {
        Self { rooms: Default::default(), capacity: PortLimits::leaving_clients() }
    }

    /// Starts a wait.
    pub fn enter(&mut self, room: Room, token: Token, now: Instant) -> Ticket {
        let deadline = now + HANDSHAKE_TIMEOUT;
        self.rooms[room as usize].insert((deadline, token));
        Ticket { room, deadline }
    }

    /// Ends a wait.
    pub fn leave(&mut self, ticket: Ticket, token: Token) {
        self.rooms[ticket.room as usize].remove(&(ticket.deadline, token));
    }

    /// One that must go: it is out of time, or the oldest in a room that is overfull.
    pub fn unwelcome(&self, now: Instant) -> Option<Token> {
        [Room::Leaving, Room::Dials].into_iter().find_map(|room| {
            let waiting = &self.rooms[room as usize];
            let &(deadline, token) = waiting.first()?;
            let overfull = room != Room::Dials && waiting.len() > self.capacity;
            (overfull || deadline <= now).then_some(token)
        })
    }

    /// When the next runs out of time.
    pub fn deadline(&self) -> Option<Instant> {
        self.rooms.iter().filter_map(|waiting| Some(waiting.first()?.0)).min()
    }
}

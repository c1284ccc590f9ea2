//! Where connections wait on their way in or out. Both their time and their number are bounded.

use std::collections::BTreeSet;

use cluster::Instant;
use mio::Token;

use crate::door::{MAX_UNFINISHED, PATIENCE};
use crate::process;

/// Each has its own bound, so that a flood at one door displaces nobody at another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Room {
    /// Clients that are setting up TLS, or leaving.
    Clients,
    /// Those who came to the peer port, and have yet to show the secret.
    Strangers,
    /// The node's own dials. It bounds their number itself.
    Dials,
}

/// A place in the lobby.
#[derive(Clone, Copy)]
pub struct Ticket {
    room: Room,
    deadline: Instant,
}

/// The connections that are not open, oldest first.
pub struct Lobby {
    rooms: [BTreeSet<(Instant, Token)>; 3],
    capacity: usize,
}

impl Lobby {
    /// An empty lobby. Full, it takes a quarter of the process's files at most.
    pub fn new() -> Self {
        Self { rooms: Default::default(), capacity: MAX_UNFINISHED.min(process::file_limit() / 8) }
    }

    /// Starts a wait.
    pub fn enter(&mut self, room: Room, token: Token, now: Instant) -> Ticket {
        let deadline = now + PATIENCE;
        self.rooms[room as usize].insert((deadline, token));
        Ticket { room, deadline }
    }

    /// Ends a wait.
    pub fn leave(&mut self, ticket: Ticket, token: Token) {
        self.rooms[ticket.room as usize].remove(&(ticket.deadline, token));
    }

    /// One that must go: it is out of time, or the oldest in a room that is overfull.
    pub fn unwelcome(&self, now: Instant) -> Option<Token> {
        [Room::Clients, Room::Strangers, Room::Dials].into_iter().find_map(|room| {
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

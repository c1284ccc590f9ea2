//! Every connection of a node, and the moving of bytes between them and it.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use cluster::Instant;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use node::{Action, ConnId, Ending, Node, Party};
use rustc_hash::FxHashMap;

use super::channel::{Fault, Landing};
use super::complaints::Complaints;
use super::connection::{Connection, Dial, Stage};
use super::lobby::{Lobby, Room};
use super::resolver::Resolver;
use crate::clock;
use crate::door::Keys;

/// Tokens below this are the loop's own.
const FIRST_TOKEN: Token = Token(8);
/// The most that is read from a client in one turn.
const CLIENT_READ_BYTES: usize = 64 << 10;
/// The most from a peer, which speaks for many clients.
const PEER_READ_BYTES: usize = 256 << 10;
/// How long a turn may spend reading clients, and again strangers. The rest keep their places in
/// line. However many there are, acknowledgements and beats go out on time: overload is not death.
const SLICE: Duration = Duration::from_millis(2);

/// The lines in which connections wait to be read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Line {
    Cluster,
    Strangers,
    Clients,
}

/// Every connection of a node.
pub struct Sockets {
    registry: Registry,
    keys: Keys,
    /// No token is used twice, so one that outlives its connection in a queue finds nothing.
    connections: FxHashMap<Token, Connection>,
    next_token: Token,
    tokens: FxHashMap<ConnId, Token>,
    lines: [VecDeque<Token>; 3],
    /// Those that have become able to take output.
    writable: Vec<Token>,
    landing: Landing,
    lobby: Lobby,
    resolver: Resolver,
    /// What has gone wrong at the doors.
    pub complaints: Complaints,
    /// The node has heard of an ending since its turn, and is owed another.
    owes_turn: bool,
}

impl Sockets {
    /// No connections yet.
    pub fn new(registry: Registry, keys: Keys, resolver: Resolver, complaints: Complaints) -> Self {
        Self {
            registry,
            keys,
            connections: FxHashMap::default(),
            next_token: FIRST_TOKEN,
            tokens: FxHashMap::default(),
            lines: Default::default(),
            writable: Vec::new(),
            landing: Landing::new(PEER_READ_BYTES),
            lobby: Lobby::new(),
            resolver,
            complaints,
            owes_turn: false,
        }
    }

    /// When there is next something to do, if nothing happens.
    pub fn deadline(&self) -> Option<Instant> {
        let busy = self.owes_turn || self.lines.iter().any(|line| !line.is_empty());
        if busy { Some(Instant::default()) } else { self.lobby.deadline() }
    }

    /// Takes a connection that has come to one of the node's ports.
    pub fn handle_arrival(&mut self, socket: TcpStream, from: SocketAddr, party: Party) {
        let room = if party == Party::Client { Room::Clients } else { Room::Strangers };
        if let Err(error) = self.add(Connection::accepted(socket, from, party, &self.keys), room) {
            self.complaints.about_arrival(&from.to_string(), &error.into());
        }
    }

    /// Notes that a socket is ready.
    pub fn handle_event(&mut self, event: &Event) {
        let token = event.token();
        let Some(connection) = self.connections.get_mut(&token) else { return };
        let freed = connection.channel.handle_event(event);
        let open = connection.open().is_some();
        if freed && open {
            self.writable.push(token);
        }
        if connection.channel.is_readable() || !open {
            enqueue(&mut self.lines, connection, token);
        }
    }

    /// Tells the node what has happened.
    pub fn deliver(&mut self, node: &mut Node) {
        for line in [Line::Cluster, Line::Strangers, Line::Clients] {
            self.read_line(line, node);
        }
        while let Some((dial, target)) = self.resolver.poll() {
            self.connect(dial, target, node);
        }
        let now = clock::instant();
        while let Some(token) = self.lobby.unwelcome(now) {
            self.fail(token, io::Error::from(ErrorKind::TimedOut).into(), node);
        }
        self.owes_turn = false;
    }

    /// Does what the node wants done.
    pub fn carry_out(&mut self, node: &mut Node) {
        while let Some(token) = self.writable.pop() {
            self.write(token, node);
        }
        while let Some(action) = node.poll_action() {
            match action {
                Action::Dial { conn: id, party, address } => {
                    self.dial(Dial { id, party, address }, node);
                }
                Action::Write(id) => {
                    if let Some(&token) = self.tokens.get(&id) {
                        self.write(token, node);
                    }
                }
                Action::Read(id) => self.resume(id),
                Action::Close(id) => self.close(id),
            }
        }
    }

    /// Gives back the memory that a crowd has left behind.
    pub fn shrink(&mut self) {
        let roomy = 2 * self.connections.len();
        self.connections.shrink_to(roomy);
        self.tokens.shrink_to(roomy);
        self.lines.iter_mut().for_each(|line| line.shrink_to(roomy));
    }

    /// Reads once from each connection in a line, as time allows.
    fn read_line(&mut self, line: Line, node: &mut Node) {
        let waiting = self.lines[line as usize].len();
        let until = (waiting > 1 && line != Line::Cluster).then(|| clock::instant() + SLICE);
        for _ in 0..waiting {
            let token = self.lines[line as usize].pop_front().expect("they were counted");
            if let Err(fault) = self.read(token, node) {
                self.fail(token, fault, node);
            }
            if until.is_some_and(|until| clock::instant() >= until) {
                break;
            }
        }
    }

    fn read(&mut self, token: Token, node: &mut Node) -> Result<(), Fault> {
        let Some(connection) = self.connections.get_mut(&token) else { return Ok(()) };
        connection.queued = false;
        let unwanted = |id| connection.channel.has_ended() || !node.wants_input(id);
        if connection.open().is_some_and(unwanted) || !connection.is_connected()? {
            return Ok(());
        }
        let is_client = connection.party == Party::Client;
        let limit = if is_client { CLIENT_READ_BYTES } else { PEER_READ_BYTES };
        let mut input = connection.channel.receive(&mut self.landing, limit)?;
        // Only now: a lease must be seen to hold after the request has arrived.
        let now = clock::now();

        match connection.stage {
            Stage::Open => {}
            Stage::Leaving | Stage::Lingering => {
                if connection.leave()? {
                    self.remove(token);
                    return Ok(());
                }
            }
            Stage::Connecting | Stage::Securing | Stage::Proving(_) => {
                if connection.advance(&mut input, &self.keys)? {
                    let accept = || node.handle_accept(connection.party, &connection.address, now);
                    self.tokens.insert(*connection.id.get_or_insert_with(accept), token);
                    self.lobby.leave(connection.ticket.take().expect("it was not open"), token);
                    self.complaints.handle_open(connection.party, &connection.address);
                    self.writable.push(token);
                }
            }
        }
        if let Some(id) = connection.open() {
            if !input.is_empty() {
                node.handle_bytes(id, input, now);
            }
            if connection.channel.has_ended() {
                node.handle_close(id, Ending::Finished, now);
            }
        }
        if connection.channel.is_readable() {
            enqueue(&mut self.lines, connection, token);
        }
        Ok(())
    }

    fn resume(&mut self, id: ConnId) {
        if let Some(&token) = self.tokens.get(&id)
            && let Some(connection) = self.connections.get_mut(&token)
            && connection.channel.is_readable()
        {
            enqueue(&mut self.lines, connection, token);
        }
    }

    fn write(&mut self, token: Token, node: &mut Node) {
        let Some(connection) = self.connections.get_mut(&token) else { return };
        let Some(id) = connection.open() else { return };
        loop {
            match connection.channel.send(node.output(id)) {
                Ok(0) => return,
                Ok(taken) => node.handle_written(id, taken),
                Err(error) => return self.fail(token, error.into(), node),
            }
        }
    }

    fn dial(&mut self, dial: Dial, node: &mut Node) {
        if let Ok(target) = dial.address.parse() {
            self.connect(dial, Ok(target), node);
        } else if let Err(error) = self.resolver.start(dial.clone()) {
            self.connect(dial, Err(error), node);
        }
    }

    fn connect(&mut self, dial: Dial, target: io::Result<SocketAddr>, node: &mut Node) {
        let added = target.map_err(Fault::Io).and_then(|target| {
            let connection = Connection::dial(dial.clone(), target, &self.keys)?;
            Ok(self.add(connection, Room::Dials)?)
        });
        if let Err(fault) = added {
            self.complaints.about_dial(dial.party, &dial.address, &fault);
            self.report(dial.id, &fault, node);
        }
    }

    fn close(&mut self, id: ConnId) {
        let Some(token) = self.tokens.remove(&id) else { return self.resolver.cancel(id) };
        let connection = self.connections.get_mut(&token).expect("a name has its connection");
        if connection.party != Party::Client {
            if connection.party == Party::Peer {
                connection.channel.abandon_output();
            }
            self.remove(token);
            return;
        }
        (connection.id, connection.stage) = (None, Stage::Leaving);
        connection.ticket = Some(self.lobby.enter(Room::Clients, token, clock::instant()));
        enqueue(&mut self.lines, connection, token);
    }

    fn fail(&mut self, token: Token, fault: Fault, node: &mut Node) {
        let Connection { party, address, id, stage, .. } = self.remove(token);
        match (stage, id) {
            (Stage::Open | Stage::Leaving | Stage::Lingering, _) => {}
            (_, Some(_)) => self.complaints.about_dial(party, &address, &fault),
            (_, None) => self.complaints.about_arrival(&address, &fault),
        }
        if let Some(id) = id {
            self.report(id, &fault, node);
        }
    }

    fn report(&mut self, id: ConnId, fault: &Fault, node: &mut Node) {
        let ending = if let Fault::Refused = fault { Ending::Refused } else { Ending::Broken };
        node.handle_close(id, ending, clock::now());
        self.owes_turn = true;
    }

    fn add(&mut self, mut connection: Connection, room: Room) -> io::Result<()> {
        let token = self.next_token;
        self.next_token.0 += 1;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(connection.channel.socket(), token, interest)?;
        connection.ticket = Some(self.lobby.enter(room, token, clock::instant()));
        self.tokens.extend(connection.id.map(|id| (id, token)));
        self.connections.insert(token, connection);
        Ok(())
    }

    /// Dropping the connection closes its socket, which also takes it off the poller.
    fn remove(&mut self, token: Token) -> Connection {
        let connection = self.connections.remove(&token).expect("it is removed once");
        if let Some(ticket) = connection.ticket {
            self.lobby.leave(ticket, token);
        }
        if let Some(id) = connection.id {
            self.tokens.remove(&id);
        }
        connection
    }
}

fn enqueue(lines: &mut [VecDeque<Token>; 3], connection: &mut Connection, token: Token) {
    let line = match (connection.party, connection.id) {
        (Party::Client, _) => Line::Clients,
        (_, None) => Line::Strangers,
        (_, Some(_)) => Line::Cluster,
    };
    if !std::mem::replace(&mut connection.queued, true) {
        lines[line as usize].push_back(token);
    }
}

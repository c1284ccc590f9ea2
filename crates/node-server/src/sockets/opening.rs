//! Connections on their way to the node, by an accept or a dial, and on their way out.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use cluster::{ClockReading, MonoTime};
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Token};
use node::{ConnId, ConnKind, MAX_SLAB_LEN, Node, OwnershipStamp, slab_key};
use runtime::clock;
use runtime::handshake::{MIN_DELAYED_HANDSHAKE, handshake_time_of};

use super::{SocketTable, enqueue, pass_on};
use crate::channel::{ConnError, ScratchBuffers, SocketChannel};
use crate::connection::{ConnStage, DialRequest, SocketConn};
use crate::loan::ChannelSlot;
use crate::login::LoginOutcome;
use crate::pending_conns::PendingClass;
use crate::tcp::{self, StrainMeter};

impl SocketTable {
    /// Takes a connection that has come to one of the node's ports.
    pub fn handle_accept(
        &mut self,
        socket: TcpStream,
        from: SocketAddr,
        kind: ConnKind,
        stamp: OwnershipStamp,
        node: &mut Node,
    ) {
        // Any other client sends no request until it has had an answer from the node.
        let is_open_at_once =
            kind == ConnKind::Client && !node.requires_login() && self.credentials.tls().is_none();
        let handshake = is_open_at_once.then(|| handshake_time_of(&socket));
        let token = match self.add(SocketConn::accepted(socket, from, kind, stamp)) {
            Ok(token) => token,
            Err(error) => return self.errors.log_accept_error(&from.to_string(), &error.into()),
        };
        if let Some(handshake) = handshake {
            let id = self.admit(token, node, clock::now());
            // Its first request may be as old as the handshake.
            if handshake >= MIN_DELAYED_HANDSHAKE {
                node.handle_delay(id, clock::instant() + MIN_DELAYED_HANDSHAKE);
            }
            return;
        }
        self.unauthenticated.insert(kind, token, from.ip(), clock::instant());
        self.enforce_limits(node);
    }

    /// Opens and closes standby connections, when that is due.
    #[inline]
    pub fn review_standby(&mut self, node: &mut Node, now: MonoTime) {
        if now < self.standby.review_at() || self.has_left_cluster {
            return;
        }
        let changes = self.standby.review(node.unlinked_pod_peers(), now);
        for token in changes.closes {
            self.remove(token);
        }
        for address in changes.dials {
            self.dial(DialRequest { id: None, kind: ConnKind::Peer, address }, node);
        }
    }

    pub(super) fn enforce_limits(&mut self, node: &mut Node) {
        let now = clock::instant();
        // A stop closes all clients at once, which is more than may linger otherwise. It has its own deadline.
        if self.has_left_cluster {
            self.pending.clear();
        }
        while let Some(token) = self.pending.next_expired(now) {
            self.fail(token, io::Error::from(ErrorKind::TimedOut).into(), node);
        }
        while let Some(token) = self.unauthenticated.next_to_close(node, now) {
            self.remove(token);
        }
    }

    /// Reads from a connection that is still opening, or is closing.
    #[cold]
    pub(super) fn read_unopened(
        &mut self,
        token: Token,
        scratch: &mut ScratchBuffers,
        node: &mut Node,
    ) {
        if let Err(error) = self.try_read_unopened(token, scratch, node) {
            self.fail(token, error, node);
        }
    }

    fn try_read_unopened(
        &mut self,
        token: Token,
        scratch: &mut ScratchBuffers,
        node: &mut Node,
    ) -> Result<(), ConnError> {
        let connection = self.connections.get_mut(&token).expect("it was just found");
        let was_connecting = matches!(connection.stage, ConnStage::Connecting);
        if connection.is_delayed(clock::instant()) || !connection.is_connected()? {
            return Ok(());
        }
        // The handshakes get as long here as at the other end, however long connecting took.
        if let Some(key) = connection.pending.as_mut().filter(|_| was_connecting) {
            self.pending.remove(*key, token);
            *key = self.pending.insert(PendingClass::Dials, token, clock::instant());
        }
        let limit = connection.prepare_read(&self.credentials)?;
        let channel = connection.channel.get();
        if connection.kind == ConnKind::Client && !channel.is_secured() {
            self.lend_for_handshake(token, limit);
            return Ok(());
        }
        let input = channel.receive(scratch, limit)?;
        self.handle_unopened_input(token, input, node)
    }

    /// Takes a connection that is not open as far as the outcome of a read allows.
    pub(super) fn handle_unopened_input(
        &mut self,
        token: Token,
        mut input: &[u8],
        node: &mut Node,
    ) -> Result<(), ConnError> {
        let connection = self.connections.get_mut(&token).expect("it has just been read");
        let now = clock::now();
        if !connection.is_closing() {
            let requires_login = node.requires_login();
            connection.advance(&mut input, &self.credentials, &self.own_address, requires_login)?;
        }
        let channel = connection.channel.get();
        let is_unasked_peer = connection.kind == ConnKind::Peer && connection.id.is_none();
        let first_input = match &mut connection.stage {
            ConnStage::Open if is_unasked_peer && input.is_empty() => {
                self.stand_by(token, now.instant);
                return Ok(());
            }
            // Only the end that has dialled may put a standby connection to use.
            ConnStage::Open | ConnStage::Standby
                if is_unasked_peer && connection.is_dialled && !input.is_empty() =>
            {
                return Err(io::Error::from(ErrorKind::InvalidData).into());
            }
            ConnStage::Standby if input.is_empty() => None,
            ConnStage::Open | ConnStage::Standby => Some(input.to_vec()),
            ConnStage::Authenticating(login) => {
                match login.handle_bytes(input, node, now.instant) {
                    LoginOutcome::Continue(replies) if !channel.has_ended() => {
                        channel.send_all(&replies)?;
                        None
                    }
                    LoginOutcome::Continue(replies) | LoginOutcome::Close(replies) => {
                        connection.stage = ConnStage::Closing;
                        channel.send_all(&replies)?;
                        None
                    }
                    LoginOutcome::WrongPassword(replies) => {
                        self.errors.log_wrong_password(&connection.address);
                        self.unauthenticated.delay(token, now.instant);
                        return Ok(channel.send_all(&replies)?);
                    }
                    LoginOutcome::Passed { replies, input } => {
                        channel.send_all(&replies)?;
                        Some(input)
                    }
                }
            }
            _ => None,
        };
        if connection.is_closing() && connection.close_gracefully()? {
            self.remove(token);
            return Ok(());
        }
        if let Some(input) = first_input {
            self.admit(token, node, now);
            pass_on(
                self.connections.get_mut(&token).expect("it is open"),
                &input,
                false,
                node,
                now,
            );
        } else if connection.has_sent_too_much() {
            return Err(io::Error::from(ErrorKind::QuotaExceeded).into());
        }
        self.schedule(token, false);
        Ok(())
    }

    /// Keeps a peer's connection, whose handshakes are over, until a node has a use for it.
    fn stand_by(&mut self, token: Token, now: MonoTime) {
        let connection = self.connections.get_mut(&token).expect("it has just come through");
        connection.stage = ConnStage::Standby;
        if let Some(key) = connection.pending.take() {
            self.pending.remove(key, token);
        }
        let is_wanted = if connection.is_dialled {
            tcp::keep_alive(connection.channel.socket());
            self.standby.handle_ready(&connection.address, token)
        } else {
            self.unauthenticated.remove(ConnKind::Peer, token);
            connection.pending = Some(self.pending.insert(PendingClass::Standby, token, now));
            true
        };
        if is_wanted && !connection.channel.get().has_ended() {
            self.schedule(token, false);
        } else {
            self.remove(token);
        }
    }

    /// Gives a connection to the node.
    fn admit(&mut self, token: Token, node: &mut Node, now: ClockReading) -> ConnId {
        let connection = self.connections.get_mut(&token).expect("it has just come through");
        let accept = || {
            node.handle_queued_accept(connection.kind, &connection.address, connection.stamp, now)
        };
        let id = *connection.id.get_or_insert_with(accept);
        self.tokens.insert(id, token);
        connection.stage = ConnStage::Open;
        match (connection.kind, connection.version) {
            (ConnKind::Peer, _) => {
                if let Some(session) = connection.channel.get().cluster_session() {
                    session.allow_long_writes(&self.long_writes);
                }
                tcp::shorten_timeouts(&connection.channel.socket());
                self.peers.push((token, StrainMeter::default()));
            }
            (ConnKind::Client, _) => self.paths.add(token, now.instant),
            (ConnKind::Controller, Some(version)) => node.handle_controller_handshake(id, version),
            _ => {}
        }
        match connection.pending.take() {
            Some(key) => self.pending.remove(key, token),
            None => self.unauthenticated.remove(connection.kind, token),
        }
        self.errors.handle_open(connection.kind, &connection.address);
        self.writable.push(token);
        id
    }

    pub(super) fn dial(&mut self, dial: DialRequest, node: &mut Node) {
        let is_for_link = dial.kind == ConnKind::Peer && dial.id.is_some();
        if is_for_link && let Some(token) = self.standby.take(&dial.address) {
            self.connections.get_mut(&token).expect("a ready one is in the table").id = dial.id;
            self.admit(token, node, clock::now());
        } else if let Ok(target) = dial.address.parse() {
            self.connect(dial, Ok(target), node);
        } else if let Err(error) = self.resolver.start(dial.clone()) {
            self.connect(dial, Err(error), node);
        }
    }

    pub(super) fn connect(
        &mut self,
        dial: DialRequest,
        target: io::Result<SocketAddr>,
        node: &mut Node,
    ) {
        let added = target.map_err(ConnError::Io).and_then(|target| {
            let connection = loop {
                match SocketConn::dial(dial.clone(), target, &self.credentials) {
                    // A standby connection is not worth a descriptor that a link may need.
                    Err(ConnError::Io(error))
                        if dial.id.is_some() && self.recovers_from(&error, dial.kind) => {}
                    outcome => break outcome?,
                }
            };
            Ok(self.add(connection)?)
        });
        match (added, dial.id) {
            (Ok(token), id) => {
                let key = self.pending.insert(PendingClass::Dials, token, clock::instant());
                self.connections.get_mut(&token).expect("it was just added").pending = Some(key);
                self.tokens.extend(id.map(|id| (id, token)));
            }
            (Err(fault), Some(id)) => {
                self.errors.log_dial_error(dial.kind, &dial.address, &fault);
                self.report(id, &fault, node);
            }
            (Err(_), None) => self.standby.handle_loss(&dial.address, None, clock::instant()),
        }
    }

    /// Removes an open connection to a peer from the table, for another thread to use from now on.
    pub fn take_out(&mut self, id: ConnId) -> Option<SocketChannel> {
        let connection = self.remove(*self.tokens.get(&id)?);
        let ChannelSlot::Home(channel) = connection.channel else { return None };
        self.registry.deregister(&mut SourceFd(&channel.socket().as_raw_fd())).ok()?;
        Some(channel)
    }

    pub(super) fn close(&mut self, id: ConnId) {
        let Some(token) = self.tokens.remove(&id) else { return self.resolver.cancel(id) };
        let connection = self.connections.get_mut(&token).expect("a name has its connection");
        if connection.kind != ConnKind::Client {
            if connection.kind == ConnKind::Peer {
                connection.channel.get().abandon_output();
            }
            self.remove(token);
            return;
        }
        connection.id = None;
        connection.stage = ConnStage::Closing;
        connection.pending =
            Some(self.pending.insert(PendingClass::Closing, token, clock::instant()));
        // The close itself is output, so a channel that is lent goes on with it once it is back.
        connection.channel.note_more_output();
        enqueue(&mut self.read_queues, connection, token);
    }

    fn add(&mut self, connection: SocketConn) -> io::Result<Token> {
        // The node's own slab has no more entries than this one, but for those that it has yet to close.
        if self.connections.len() >= MAX_SLAB_LEN / 2 {
            return Err(ErrorKind::QuotaExceeded.into());
        }
        self.last_serial += 1;
        let token = Token(slab_key(self.last_serial, self.connections.vacant_index()));
        let file = connection.channel.socket().as_raw_fd();
        self.registry.register(
            &mut SourceFd(&file),
            token,
            Interest::READABLE | Interest::WRITABLE,
        )?;
        self.connections.insert(token, connection);
        Ok(token)
    }
}

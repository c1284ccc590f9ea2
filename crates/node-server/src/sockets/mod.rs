//! A node's sockets: moves bytes between them and the sans-IO [`Node`].
//!
//! This file has the table, and the path of an open connection. `opening` has the stages before and after
//! that, and `lending` the reads and writes that other threads make.

mod lending;
mod opening;

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::os::fd::BorrowedFd;
use std::sync::Arc;

use arrayvec::ArrayVec;
use auth::{Credentials, HandshakeError, PortLimits};
use cluster::timeouts::{
    CLIENT_READ_SLICE, CLIENT_WRITE_SLICE, CLUSTER_READ_SLICE, HEARTBEAT_INTERVAL,
};
use cluster::{ClockReading, MonoTime, NodeProfile};
use mio::event::Event;
use mio::{Events, Registry, Token, Waker};
use node::{
    CloseReason, ConnId, ConnKind, IoAction, MIN_PATIENCE, Node, Probe, Slab, SocketBacklog,
};
use runtime::clock;
use rustc_hash::FxHashMap;
use stripe::PrefetchQueue;

use self::lending::Crews;
pub use self::lending::IoThreads;
use crate::channel::{ConnError, ScratchBuffers};
use crate::cluster_tls::LongWrites;
use crate::conn_errors::ConnErrorLog;
use crate::connection::{ConnStage, DialRequest, PEER_READ_BYTES, SocketConn};
use crate::crew::BATCH_BYTES;
use crate::delays::{PathNews, PathWatch};
use crate::held_files::HeldFiles;
use crate::pending_conns::PendingConns;
use crate::resolver::DnsResolver;
use crate::standby::StandbyConns;
use crate::tcp::{self, StrainMeter};
use crate::unauthenticated::UnauthenticatedConns;

/// What rustls holds for an idle connection to a peer (journal/871).
const PEER_SESSION_BYTES: usize = 8 << 10;

/// How many clients of the read queue are prefetched together.
const PREFETCHED_CLIENTS: usize = 8;
/// Each look at the path to a client is a system call, so a turn takes only this share of the clients. Even an
/// idle node has more turns than that in a second.
const TURNS_PER_ROUND_OF_LOOKS: usize = 8;
const MIN_LOOKS_PER_TURN: usize = 256;

/// The queues in which authenticated connections wait to be read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadQueue {
    Cluster,
    Clients,
}

/// Every connection of a node.
pub struct SocketTable {
    registry: Registry,
    credentials: Credentials,
    /// Where other nodes dial this one.
    own_address: String,
    connections: Slab<Token, SocketConn>,
    /// The serial number of the last token. With one, a token is above those of the listeners and signals.
    last_serial: u64,
    prefetches: PrefetchQueue,
    tokens: FxHashMap<ConnId, Token>,
    read_queues: [VecDeque<Token>; 2],
    /// The connections that have become writable.
    writable: Vec<Token>,
    /// The clients that were left with output when a turn's time for writing ran out.
    unwritten: VecDeque<Token>,
    scratch: ScratchBuffers,
    long_writes: LongWrites,
    pending: PendingConns,
    unauthenticated: UnauthenticatedConns,
    standby: StandbyConns,
    pub held_files: HeldFiles,
    resolver: DnsResolver,
    crews: Crews,
    /// The log of connections that failed to open.
    pub errors: ConnErrorLog,
    /// Whether the node was told of a close after its last turn, and so needs another.
    owes_turn: bool,
    /// The clients that have answered a probe with a reset.
    gone: Vec<Token>,
    /// The connections whose hangups the last wait has shown. A turn may have no time to read them all.
    hung_up: Vec<Hangup>,
    /// Whether the node is stopping, and dials nobody any more.
    has_left_cluster: bool,
    /// The open connections to peers, and any that have closed since they were last checked for strain.
    peers: Vec<(Token, StrainMeter)>,
    strain_check_at: MonoTime,
    paths: PathWatch,
}

#[derive(Clone, Copy)]
struct Hangup {
    id: ConnId,
    is_reset: bool,
    /// Whether it is a client's, which had waited after its last request.
    has_waited: bool,
    /// Whether the network has held that request up.
    was_held_up: bool,
    /// Whether the close itself shows that the network has not.
    is_unasked: bool,
}

impl SocketTable {
    /// A table with no connections. Its other threads wake the event loop through `waker`.
    pub fn new(
        registry: Registry,
        waker: Arc<Waker>,
        credentials: Credentials,
        profile: &NodeProfile,
        io_threads: IoThreads,
        errors: ConnErrorLog,
    ) -> Self {
        Self {
            registry,
            credentials,
            own_address: profile.peer_address.clone(),
            connections: Slab::default(),
            last_serial: 0,
            prefetches: PrefetchQueue::default(),
            tokens: FxHashMap::default(),
            read_queues: Default::default(),
            writable: Vec::new(),
            unwritten: VecDeque::new(),
            scratch: ScratchBuffers::new(PEER_READ_BYTES),
            long_writes: LongWrites::default(),
            pending: PendingConns::new(),
            unauthenticated: UnauthenticatedConns::new(profile.memory_bytes),
            standby: StandbyConns::new(PortLimits::standby_peers()),
            held_files: HeldFiles::default(),
            resolver: DnsResolver::new(waker.clone()),
            crews: Crews::new(io_threads, waker),
            errors,
            owes_turn: false,
            gone: Vec::new(),
            hung_up: Vec::new(),
            has_left_cluster: false,
            peers: Vec::new(),
            strain_check_at: MonoTime::default(),
            paths: PathWatch::default(),
        }
    }

    /// When there is next something to do, if nothing happens.
    pub fn deadline(&self) -> Option<MonoTime> {
        let busy = self.owes_turn
            || !self.unwritten.is_empty()
            || !self.writable.is_empty()
            || self.crews.needs_help()
            || self.read_queues.iter().any(|queue| !queue.is_empty());
        let waits = [self.pending.deadline(), self.unauthenticated.deadline()];
        if busy { Some(MonoTime::default()) } else { waits.into_iter().flatten().min() }
    }

    /// Uses new credentials from now on, and closes the connections that a withdrawn secret has opened
    /// or could yet open. Nodes dial each other again at once.
    pub fn set_credentials(&mut self, credentials: Credentials, node: &mut Node) {
        let withdrawn = self.connections.iter().filter(|(_, it)| !it.may_stay_under(&credentials));
        for token in withdrawn.map(|(&token, _)| token).collect::<Vec<_>>() {
            self.fail(token, HandshakeError::SecretWithdrawn.into(), node);
        }
        self.credentials = credentials;
    }

    /// Frees a descriptor for a connection of this `kind` if the process is out of files, and returns whether
    /// opening it should be retried. Unauthenticated connections go first.
    pub fn recovers_from(&mut self, error: &io::Error, kind: ConnKind) -> bool {
        auth::is_out_of_files(error)
            && (self.unauthenticated.surplus().map(|token| self.remove(token)).is_some()
                || self.held_files.handle_shortage(kind != ConnKind::Client))
    }

    /// Notes that a socket is ready.
    #[inline]
    pub fn handle_event(&mut self, event: &Event) {
        let token = event.token();
        let Some(connection) = self.connections.get_mut(&token) else { return };
        let events = connection.events_of(event);
        if let Some(id) = connection.open().filter(|_| events.has_hangup()) {
            let is_reset = event.is_write_closed();
            let is_first = !std::mem::replace(&mut connection.has_hung_up, true);
            let socket = connection.channel.socket();
            let is_judged = is_first && (connection.kind == ConnKind::Client);
            let info = is_judged.then(|| runtime::tcp_info::tcp_info(&socket).ok()).flatten();
            let has_waited = info.is_some_and(|it| {
                runtime::client_path::wait_before_hangup(&it, is_reset) >= MIN_PATIENCE
            });
            let was_held_up =
                info.is_some_and(|it| connection.packets.has_repeated_input(socket, &it));
            let is_unasked = info.is_some_and(|it| connection.packets.has_closed_unasked(&it));
            self.hung_up.push(Hangup { id, is_reset, has_waited, was_held_up, is_unasked });
            if connection.is_probed && is_reset {
                self.gone.push(token);
            }
        }
        if (connection.queued || connection.has_unread_input)
            && (connection.kind == ConnKind::Client)
            && connection.open().is_some()
            && connection.channel.home().is_some_and(|it| it.is_readable())
        {
            connection.handle_needless_event(token, &self.registry);
        }
        let may_write = connection.channel.handle_events(events);
        self.schedule(token, may_write);
    }

    /// Reads the ready sockets, and passes their input and events to the node.
    pub fn deliver(&mut self, node: &mut Node) {
        while let Some(hangup) = self.hung_up.pop() {
            let (Hangup { id, is_reset, .. }, now) = (hangup, clock::instant());
            if hangup.was_held_up {
                node.handle_delay(id, now + MIN_PATIENCE);
            } else if hangup.is_unasked {
                node.handle_working_path(id, now);
            }
            if hangup.has_waited {
                node.handle_late_hangup(id, now);
            } else {
                node.handle_hangup(id, now);
            }
            if is_reset {
                node.handle_reset(id, now);
                if let Some(bytes) = self.unacknowledged_bytes(id) {
                    node.handle_last_receipt(id, bytes);
                }
            }
        }
        while let Some(token) = self.gone.pop() {
            if self.connections.get_mut(&token).is_some() {
                self.fail(token, io::Error::from(ErrorKind::ConnectionReset).into(), node);
            }
        }
        // The input stays in the buffers while the table is changed on its account.
        let mut scratch = std::mem::take(&mut self.scratch);
        self.read_queue(ReadQueue::Cluster, &mut scratch, node);
        self.collect_handshakes(node);
        for kind in [ConnKind::Peer, ConnKind::Client] {
            while let Some(token) = self.unauthenticated.next_ready(kind, clock::instant()) {
                self.read(token, &mut scratch, node);
            }
        }
        self.read_queue(ReadQueue::Clients, &mut scratch, node);
        self.scratch = scratch;
        self.post_jobs();
        self.collect_io(node);
        while let Some((dial, target)) = self.resolver.poll() {
            if !self.has_left_cluster {
                self.connect(dial, target, node);
            }
        }
        self.enforce_limits(node);
        self.owes_turn = false;
    }

    /// Carries out the node's actions: writes, dials and closes.
    pub fn run_actions(&mut self, node: &mut Node) {
        let until = clock::instant() + CLIENT_WRITE_SLICE;
        for token in std::mem::take(&mut self.unwritten) {
            self.write(token, until, node);
        }
        while let Some(token) = self.writable.pop() {
            self.write(token, until, node);
        }
        for nth in 0.. {
            let Some(action) = node.poll_action() else { break };
            if nth % PREFETCHED_CLIENTS == 0 {
                self.prefetch_writes(node);
            }
            match action {
                IoAction::Dial { .. } if self.has_left_cluster => {}
                IoAction::Dial { conn, kind, address } => {
                    self.dial(DialRequest { id: Some(conn), kind, address }, node);
                }
                IoAction::Write(id) => {
                    if let Some(&token) = self.tokens.get(&id) {
                        self.write(token, until, node);
                    }
                }
                IoAction::Read(id) => {
                    if let Some(&token) = self.tokens.get(&id) {
                        self.schedule(token, false);
                    }
                }
                IoAction::Close(id) => self.close(id),
            }
        }
        while let Some((id, probe)) = node.poll_probe() {
            self.probe(id, probe, node);
        }
        while let Some(id) = node.poll_wanted_receipt() {
            if let Some(bytes) = self.unacknowledged_bytes(id) {
                node.handle_receipt(id, bytes);
            }
        }
        self.post_jobs();
        self.help_threads();
        if !self.unwritten.is_empty() {
            node.handle_unwritten_replies();
        }
    }

    /// Tells the node what only the kernel knows of an overload.
    pub fn report_queues(&mut self, node: &mut Node, now: MonoTime) {
        // A channel that is lent may have more input than its job will bring.
        let has_unread_input = !self.read_queues[ReadQueue::Clients as usize].is_empty()
            || self.crews.io.batches_out() > 0;
        if node.wants_survey(has_unread_input) {
            let clients = self.connections.iter().filter(|(_, it)| it.kind == ConnKind::Client);
            let unread = clients.filter_map(|(_, it)| {
                Some(SocketBacklog {
                    conn: it.open()?,
                    unread_bytes: it.channel.unread_bytes()?,
                    awaits_driver: it.channel.is_lent(),
                })
            });
            node.handle_survey(unread, clock::instant());
        }
        if now < self.strain_check_at {
            return;
        }
        self.strain_check_at = now + HEARTBEAT_INTERVAL;
        self.peers.retain_mut(|(token, meter)| {
            let Some(peer) = self.connections.get_mut(token) else { return false };
            let has_written = std::mem::take(&mut peer.has_written);
            if meter.is_strained(&peer.channel.socket(), has_written) {
                node.handle_tcp_strain();
            }
            true
        });
    }

    fn socket_of(&self, id: ConnId) -> Option<BorrowedFd<'_>> {
        Some(self.connections.get(self.tokens.get(&id)?)?.channel.socket())
    }

    fn unacknowledged_bytes(&self, id: ConnId) -> Option<u64> {
        runtime::send_queue::unacknowledged_bytes(self.socket_of(id)?).ok()
    }

    /// Tells the node of the clients to which the path is broken.
    #[inline]
    pub fn watch_paths(&mut self, node: &mut Node, now: MonoTime) {
        for _ in 0..MIN_LOOKS_PER_TURN.max(self.tokens.len() / TURNS_PER_ROUND_OF_LOOKS) {
            let Some(look) = self.paths.next_due(now) else { return };
            let Some(connection) = self.connections.get_mut(&look.token) else { continue };
            let Some(id) = connection.open() else { continue };
            let socket = connection.channel.socket();
            if node.uses_tickets(id) {
                // This was its last look. A dead client must still be found in the end.
                _ = runtime::client_path::relax_keepalives(socket, auth::KEEPALIVE_TIME);
                continue;
            }
            match self.paths.look(look, socket, &mut connection.packets, now) {
                Some(PathNews::BrokenUntil(until)) => node.handle_delay(id, until),
                // The rest of a late pipeline, and its close, may be just behind that input.
                Some(PathNews::Mended) => node.handle_working_path(id, now + MIN_PATIENCE),
                None => {}
            }
        }
    }

    /// Closes every connection to a peer or a controller, for good. The node is not told, since it has left.
    pub fn leave_cluster(&mut self) {
        self.has_left_cluster = true;
        let of_cluster = self.connections.iter().filter(|(_, it)| it.kind != ConnKind::Client);
        for token in of_cluster.map(|(&token, _)| token).collect::<Vec<_>>() {
            self.remove(token);
        }
    }

    /// How many clients are open, or have yet to receive their last replies.
    pub fn unfinished_clients(&self) -> usize {
        self.connections.iter().filter(|(_, it)| it.awaits_replies()).count()
    }

    /// Frees the capacity that a burst left behind.
    pub fn shrink(&mut self) {
        let capacity = 2 * self.connections.len();
        self.connections.shrink();
        self.tokens.shrink_to(capacity);
        self.read_queues.iter_mut().for_each(|queue| queue.shrink_to(capacity));
        self.crews.shrink();
        self.paths.shrink();
    }

    /// The memory that the table holds besides what each client's share covers.
    pub fn buffer_bytes(&self) -> usize {
        let peers = self.connections.iter().filter(|(_, it)| it.kind == ConnKind::Peer).count();
        self.connections.buffer_bytes() + peers * PEER_SESSION_BYTES + self.crews.buffer_bytes()
    }

    /// Puts a connection in line for what its readiness allows. A lent one waits until it is back.
    #[inline]
    fn schedule(&mut self, token: Token, may_write: bool) {
        let Some(connection) = self.connections.get_mut(&token) else { return };
        let Some(channel) = connection.channel.home() else { return };
        let (is_readable, may_flush) = (channel.is_readable(), may_write && channel.has_unsent());
        let is_open = connection.open().is_some();
        if is_open && may_write {
            self.writable.push(token);
        }
        if connection.is_unauthenticated() {
            if is_readable || may_flush {
                self.unauthenticated.mark_ready(connection.kind, token);
            }
        } else if is_readable || (!is_open && may_write) {
            // A connection that is opening or closing does its writing in the course of a read.
            enqueue(&mut self.read_queues, connection, token);
        }
    }

    /// Reads once from each connection in a queue, as time allows.
    fn read_queue(&mut self, queue: ReadQueue, scratch: &mut ScratchBuffers, node: &mut Node) {
        let waiting = self.read_queues[queue as usize].len();
        let slice = match queue {
            ReadQueue::Cluster => CLUSTER_READ_SLICE,
            ReadQueue::Clients => CLIENT_READ_SLICE,
        };
        let until = (waiting > 1).then(|| clock::instant() + slice);
        for nth in 0..waiting {
            if queue == ReadQueue::Clients {
                if !node.wants_requests() {
                    break;
                }
                if nth % PREFETCHED_CLIENTS == 0 {
                    let next = self.read_queues[queue as usize].iter().take(PREFETCHED_CLIENTS);
                    prefetch_clients(next.copied(), &self.connections, &mut self.prefetches, node);
                }
            }
            let token = self.read_queues[queue as usize].pop_front().expect("they were counted");
            self.read(token, scratch, node);
            if until.is_some_and(|until| clock::instant() >= until) {
                break;
            }
        }
    }

    /// Fetches what the next few writes need. The kernel's work for a crowd has pushed it out of the cache since
    /// their requests were read.
    #[inline]
    fn prefetch_writes(&mut self, node: &Node) {
        let Self { tokens, connections, prefetches, .. } = self;
        let ids = node.clients_to_write(PREFETCHED_CLIENTS);
        if ids.clone().next().is_none() {
            return;
        }
        let tokens = ArrayVec::<_, PREFETCHED_CLIENTS>::from_iter(
            ids.filter_map(|id| tokens.get(&id).copied()),
        );
        prefetch_clients(tokens.iter().copied(), connections, prefetches, node);
        for token in &tokens {
            if let Some(channel) = connections.get_mut(token).and_then(|it| it.channel.home()) {
                channel.prefetch(prefetches);
            }
        }
        prefetches.issue();
    }

    /// Fetches the table's entries for the sockets that have events, all at once.
    #[inline]
    pub fn prefetch(&mut self, events: &Events) {
        for place in events.iter().filter_map(|event| self.connections.place_of(event.token())) {
            self.prefetches.push_value(place);
        }
        self.prefetches.issue();
    }

    #[inline]
    fn read(&mut self, token: Token, scratch: &mut ScratchBuffers, node: &mut Node) {
        let may_lend = self.crews.may_lend(self.connections.len());
        let Some(connection) = self.connections.get_mut(&token) else { return };
        connection.queued = false;
        let open = connection.open();
        let Some(channel) = connection.channel.home() else { return };
        let Some(id) = open else {
            connection.handle_read(false, token, &self.registry);
            return self.read_unopened(token, scratch, node);
        };
        if channel.is_ending() {
            node.handle_hangup(id, clock::instant());
        }
        if channel.has_ended() {
            return;
        }
        if !node.wants_input(id) {
            let is_readable = channel.is_readable();
            return report_unread_input(connection, is_readable, node);
        }
        let is_client = connection.kind == ConnKind::Client;
        let limit = if is_client { node.client_read_bytes(id) } else { PEER_READ_BYTES };
        if is_client {
            self.crews.count_read();
            if may_lend {
                let expected_bytes = limit.min(connection.last_read_bytes as usize);
                return self.crews.io.read(token, connection.channel.lend(), limit, expected_bytes);
            }
        }
        match channel.receive(scratch, limit) {
            // Read the clock after the socket: a lease must be seen to hold after the request arrived.
            Ok(input) => {
                let has_more = channel.is_readable();
                pass_on(connection, input, has_more, node, clock::now());
                connection.handle_read(!input.is_empty(), token, &self.registry);
            }
            Err(error) => return self.fail(token, error, node),
        }
        if connection.channel.get().is_readable() {
            enqueue(&mut self.read_queues, connection, token);
        }
    }

    #[inline]
    fn write(&mut self, token: Token, until: MonoTime, node: &mut Node) {
        let may_lend = self.crews.may_lend(self.connections.len());
        let Some(connection) = self.connections.get_mut(&token) else { return };
        let Some(id) = connection.open() else { return };
        connection.has_written = true;
        let is_client = connection.kind == ConnKind::Client;
        let Some(channel) = connection.channel.home() else {
            return connection.channel.note_more_output();
        };
        loop {
            let output = node.output(id);
            if is_client && !output.is_empty() {
                // Longer output would go out at a batch for each turn, and its client would look slow.
                if may_lend && channel.is_writable() && output.len() <= BATCH_BYTES {
                    return self.crews.io.write(token, connection.channel.lend(), output);
                }
                if clock::instant() >= until {
                    return self.unwritten.push_back(token);
                }
            }
            match channel.send(output, &mut self.scratch) {
                Ok(0) => return,
                Ok(taken) => node.handle_written(id, taken),
                Err(error) => return self.fail(token, error.into(), node),
            }
        }
    }

    fn probe(&mut self, id: ConnId, probe: Probe, node: &mut Node) {
        let Some(&token) = self.tokens.get(&id) else { return };
        let connection = self.connections.get_mut(&token).expect("a name has its connection");
        connection.is_probed |= probe == Probe::UrgentByte;
        match tcp::send_probe(connection.channel.socket(), probe) {
            Ok(outcome) => node.handle_probe_sent(id, outcome, clock::instant()),
            Err(error) => self.fail(token, error.into(), node),
        }
    }

    fn fail(&mut self, token: Token, error: ConnError, node: &mut Node) {
        let connection = self.remove(token);
        let error = connection.explain(error);
        let SocketConn { kind, address, id, stage, is_dialled, .. } = connection;
        match stage {
            ConnStage::Standby | ConnStage::Open | ConnStage::Closing | ConnStage::Lingering => {}
            _ if !is_dialled => self.errors.log_accept_error(&address, &error),
            _ if id.is_some() => self.errors.log_dial_error(kind, &address, &error),
            // The node has not asked for a standby connection, and will hear of it if it does dial.
            _ => {}
        }
        if let Some(id) = id {
            self.report(id, &error, node);
        }
    }

    fn report(&mut self, id: ConnId, error: &ConnError, node: &mut Node) {
        let ending =
            if error.proves_absence() { CloseReason::Refused } else { CloseReason::Broken };
        node.handle_close(id, ending, clock::now());
        self.owes_turn = true;
    }

    /// Dropping the connection closes its socket, which also takes it off the poller. A lent socket closes
    /// when it comes back.
    fn remove(&mut self, token: Token) -> SocketConn {
        let connection = self.connections.remove(&token).expect("it is removed once");
        if let Some(key) = connection.pending {
            self.pending.remove(key, token);
        }
        self.unauthenticated.remove(connection.kind, token);
        if let Some(id) = connection.id {
            self.tokens.remove(&id);
        } else if connection.is_dialled {
            self.standby.handle_loss(&connection.address, Some(token), clock::instant());
        }
        connection
    }
}

/// Fetches the state of several clients at once, so that their cache misses overlap.
#[inline]
fn prefetch_clients(
    tokens: impl Iterator<Item = Token> + Clone,
    connections: &Slab<Token, SocketConn>,
    prefetches: &mut PrefetchQueue,
    node: &Node,
) {
    tokens
        .clone()
        .filter_map(|token| connections.place_of(token))
        .for_each(|it| prefetches.push_value(it));
    prefetches.issue();
    node.prefetch_clients(tokens.filter_map(|token| connections.get(&token)?.id), prefetches);
}

/// Tells the node whether a client's socket has input left, if that is news.
#[inline]
fn report_unread_input(connection: &mut SocketConn, has_unread_input: bool, node: &mut Node) {
    if (connection.has_unread_input != has_unread_input) && (connection.kind == ConnKind::Client) {
        connection.has_unread_input = has_unread_input;
        node.handle_unread_input(connection.open().expect("it is open"), has_unread_input);
    }
}

/// Tells the node what a read from an open connection gave, and whether it `has_more`.
#[inline]
fn pass_on(
    connection: &mut SocketConn,
    input: &[u8],
    has_more: bool,
    node: &mut Node,
    now: ClockReading,
) {
    let id = connection.open().expect("it is open");
    report_unread_input(connection, has_more, node);
    if !input.is_empty() {
        connection.last_read_bytes = input.len() as u32;
        node.handle_bytes(id, input, now);
    }
    if connection.channel.get().has_ended() {
        node.handle_close(id, CloseReason::Finished, now);
    }
}

#[inline]
fn enqueue(queues: &mut [VecDeque<Token>; 2], connection: &mut SocketConn, token: Token) {
    let queue =
        if connection.kind == ConnKind::Client { ReadQueue::Clients } else { ReadQueue::Cluster };
    if !std::mem::replace(&mut connection.queued, true) {
        queues[queue as usize].push_back(token);
    }
}

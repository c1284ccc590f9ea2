//! A node, connected to the simulated network.

use std::rc::Rc;
use std::time::Duration;

use backup::StoreOutcome;
use cluster::{ClockReading, MonoTime};
use compression::Dictionary;
use node::{
    CloseReason, ConnId, ConnKind, IoAction, Node, NodeSettings, RecoveredState, TrainingOutcome,
};
use rustc_hash::FxHashMap;

use super::bulk::SimBulkThreads;
use super::stopwatch::Stopwatch;
use crate::actor::{ActorId, PortKind};
use crate::network::{Readiness, SimNetwork, SocketId};
use crate::state_dirs::MidTurnKill;
use crate::time::MachineClock;

pub struct NodeProcess {
    pub node: Node,
    pub clock: MachineClock,
    /// `None` during a turn, while the thread-local clock functions have it.
    pub stopwatch: Option<Stopwatch>,
    /// The kill that is waiting for its moment.
    pub kill: Option<Rc<MidTurnKill>>,
    /// Whether a signal has asked for a planned stop.
    pub is_told_to_stop: bool,
    /// A dictionary that has been trained, and when the node is to hear of it.
    training: Option<(MonoTime, TrainingOutcome)>,
    actor: ActorId,
    /// The time of the last turn, for the third of nodes that report themselves fully busy.
    busy_since: Option<MonoTime>,
    conns: FxHashMap<SocketId, Conn>,
    sockets: FxHashMap<ConnId, SocketId>,
    /// Sockets to serve in the next turn, even if they have no new event.
    backlog: Vec<SocketId>,
    input: Vec<u8>,
    /// A turn takes no time, unless a script makes the node short of CPU by setting this.
    pub time_per_sent_byte: Duration,
    sent_bytes: usize,
    /// Whether a write to a client is reported in the next turn, as one that an I/O thread makes is.
    pub lends_writes: bool,
    /// What each of those writes has sent.
    lent_writes: Vec<(ConnId, Vec<u8>)>,
    pub bulk: SimBulkThreads,
    /// What the backup's store has answered, by request, for the next turn.
    pub store_outcomes: Vec<(u64, StoreOutcome)>,
}

#[derive(Clone, Copy)]
struct Conn {
    id: ConnId,
    told_finished: bool,
}

impl NodeProcess {
    pub fn new(
        actor: ActorId,
        settings: NodeSettings,
        state: Option<RecoveredState>,
        clock: MachineClock,
        network: &SimNetwork,
    ) -> Self {
        let seed = settings.seed;
        let mut node = with_import_user(match state {
            Some(state) => Node::recovered(settings, state, clock.read(network.now)),
            None => Node::new(settings, clock.read(network.now)),
        });
        // The search leaves nothing to chance, and the threads' lag is random.
        if !network.is_lockstep() {
            node.enable_bulk();
        }
        Self {
            busy_since: seed.is_multiple_of(3).then(|| clock.read(network.now).instant),
            stopwatch: Some(Stopwatch::new(seed)),
            bulk: SimBulkThreads::new(seed, &node),
            node,
            kill: None,
            is_told_to_stop: false,
            training: None,
            clock,
            actor,
            conns: FxHashMap::default(),
            sockets: FxHashMap::default(),
            backlog: Vec::new(),
            input: Vec::new(),
            time_per_sent_byte: Duration::ZERO,
            sent_bytes: 0,
            lends_writes: false,
            lent_writes: Vec::new(),
            store_outcomes: Vec::new(),
        }
    }

    pub fn turn(&mut self, network: &mut SimNetwork) {
        let stopwatch = self.stopwatch.take().expect("turns do not nest");
        self.stopwatch = Some(stopwatch.during(|| match self.kill.clone() {
            Some(kill) => kill.watch(|| self.take_turn(network)),
            None => self.take_turn(network),
        }));
        let busy = self.time_per_sent_byte * std::mem::take(&mut self.sent_bytes) as u32;
        if !busy.is_zero() {
            network.scheduler.occupy(self.actor, network.now + busy);
        }
    }

    /// Has every connection break, as for a machine that has been set back to a snapshot.
    #[cfg(test)]
    pub fn lose_connections(&mut self, network: &SimNetwork) {
        let now = self.clock.read(network.now);
        self.sockets.clear();
        self.backlog.clear();
        self.bulk.lose_connections(network.now);
        self.conns
            .drain()
            .for_each(|(_, conn)| self.node.handle_close(conn.id, CloseReason::Broken, now));
    }

    /// Whether it was killed in the turn that it has just taken, or is taking.
    pub fn is_killed(&self) -> bool {
        self.kill.as_ref().is_some_and(|kill| kill.has_struck())
    }

    /// Whether a planned stop has come so far that the real driver would close the connections to the cluster.
    pub fn has_stopped(&self, network: &SimNetwork) -> bool {
        self.is_told_to_stop && self.node.is_ready_to_leave(self.clock.read(network.now).instant)
    }

    fn take_turn(&mut self, network: &mut SimNetwork) {
        let now = self.clock.read(network.now);
        // The last turn emptied the listen queue, and took no time.
        let stamp = self.node.ownership_stamp();
        let earlier_writes = self.lent_writes.len();
        for socket in std::mem::take(&mut self.backlog) {
            self.serve(socket, network, now);
        }
        for readiness in network.poll(self.actor) {
            match readiness {
                Readiness::Accepted(socket, port) => {
                    let kind =
                        if port == PortKind::Client { ConnKind::Client } else { ConnKind::Peer };
                    let address = network.remote(socket).address(port);
                    let conn = self.node.handle_queued_accept(kind, &address, stamp, now);
                    self.adopt(conn, socket);
                    self.serve(socket, network, now);
                }
                Readiness::Ready(socket) => {
                    self.bulk.handle_ready(socket, network.now);
                    self.serve(socket, network, now);
                }
            }
        }
        self.report_lent_writes(earlier_writes, network);
        if !self.is_killed() {
            self.bulk.run(&mut self.node, network, now);
        }
        for (id, outcome) in self.store_outcomes.drain(..) {
            self.node.handle_store_outcome(id, outcome, now);
        }
        if self.is_told_to_stop {
            self.node.begin_stop(now.instant);
        }
        self.node.handle_turn(now);
        self.node.check_invariants();
        while let Some(action) = self.node.poll_action() {
            self.act(action, network);
        }
        self.bulk.take_tasks(&mut self.node, network.now, |conn| {
            self.sockets.remove(&conn).inspect(|socket| _ = self.conns.remove(socket))
        });
        self.report_queues(network, now.instant);
        self.train(now.instant);
        if let Some(since) = &mut self.busy_since {
            self.node.handle_busy(now.instant - std::mem::replace(since, now.instant), now.instant);
        }
        let idle = self.backlog.is_empty() && self.lent_writes.is_empty();
        let next = if idle { self.clock.reaches(self.node.deadline()) } else { network.now };
        network.wake(self.actor, self.bulk.runs_at().map_or(next, |at| at.min(next)));
    }

    fn report_queues(&mut self, network: &SimNetwork, now: MonoTime) {
        if self.node.wants_survey(!self.backlog.is_empty()) {
            let sockets = self.sockets.iter();
            let unread = sockets.filter_map(|(&conn, &it)| {
                Some(node::SocketBacklog {
                    conn,
                    unread_bytes: network.unread_bytes(it)?,
                    awaits_driver: self.lent_writes.iter().any(|&(lent, _)| lent == conn),
                })
            });
            self.node.handle_survey(unread, now);
        }
        if network.is_strained(self.actor) {
            self.node.handle_tcp_strain();
        }
    }

    /// Training takes up to 0.3 s. Zstandard's trainer would take most of a run's real time, so the
    /// dictionary is just the end of the samples.
    fn train(&mut self, now: MonoTime) {
        if let Some((_, outcome)) = self.training.take_if(|(done_at, _)| *done_at <= now) {
            self.node.handle_training(outcome);
        }
        if let Some(job) = self.node.poll_training() {
            let outcome = job.run_with(|samples, max_bytes| {
                let bytes = samples.training_bytes();
                Some(Dictionary::new(&bytes[bytes.len().saturating_sub(max_bytes)..]))
            });
            self.training = Some((now + Duration::from_micros(now.0 % 300_000), outcome));
        }
    }

    fn adopt(&mut self, id: ConnId, socket: SocketId) {
        self.conns.insert(socket, Conn { id, told_finished: false });
        self.sockets.insert(id, socket);
    }

    fn serve(&mut self, socket: SocketId, network: &mut SimNetwork, now: ClockReading) {
        let Some(&conn) = self.conns.get(&socket) else { return };
        self.flush(conn.id, socket, network);
        // As with epoll, a broken connection is noticed even while its input is unwanted.
        let is_left_unread = !self.node.wants_input(conn.id) && !network.is_broken(socket);
        if conn.id.kind() == ConnKind::Client {
            let has_input = network.unread_bytes(socket).is_some_and(|bytes| bytes > 0);
            self.node.handle_unread_input(conn.id, is_left_unread && has_input);
        }
        if is_left_unread {
            return;
        }
        // A real driver learns of such a delay from an unanswered keepalive, or from the kernel's times.
        let delay = network.input_age(socket);
        if conn.id.kind() == ConnKind::Client && delay.as_secs() >= 1 {
            self.node.handle_delay(conn.id, now.instant + delay);
        }
        self.input.clear();
        let ending = network.read(socket, &mut self.input);
        if ending.is_some() {
            self.node.handle_hangup(conn.id, now.instant);
        }
        if !self.input.is_empty() && self.node.wants_input(conn.id) {
            self.node.handle_bytes(conn.id, &self.input, now);
            self.node.check_invariants();
        }
        match ending {
            None => {}
            Some(CloseReason::Finished) if conn.told_finished => {}
            Some(CloseReason::Finished) => {
                self.conns.insert(socket, Conn { told_finished: true, ..conn });
                self.node.handle_close(conn.id, CloseReason::Finished, now);
            }
            Some(ending) => {
                self.node.handle_close(conn.id, ending, now);
                self.close(conn.id, network);
            }
        }
    }

    fn act(&mut self, action: IoAction, network: &mut SimNetwork) {
        match action {
            IoAction::Dial { conn, kind, address } => {
                let (to, port) = ActorId::at(&address);
                let socket = network.dial(self.actor, to, port);
                self.adopt(conn, socket);
                if kind == ConnKind::Controller {
                    self.node.handle_controller_handshake(conn, network.version(socket));
                }
            }
            IoAction::Write(conn) => {
                if let Some(&socket) = self.sockets.get(&conn) {
                    self.flush(conn, socket, network);
                }
            }
            IoAction::Read(conn) => self.backlog.extend(self.sockets.get(&conn)),
            IoAction::Close(conn) => self.close(conn, network),
        }
    }

    fn flush(&mut self, conn: ConnId, socket: SocketId, network: &mut SimNetwork) {
        while !self.is_killed() && !self.is_lent(conn) {
            match network.write(socket, self.node.output(conn)) {
                0 => return,
                sent if self.lends_writes && conn.kind() == ConnKind::Client => {
                    self.sent_bytes += sent;
                    self.lent_writes.push((conn, self.node.output(conn)[..sent].to_vec()));
                }
                sent => {
                    self.sent_bytes += sent;
                    self.node.handle_written(conn, sent);
                }
            }
        }
    }

    fn is_lent(&self, conn: ConnId) -> bool {
        self.lent_writes.iter().any(|&(lent, _)| lent == conn)
    }

    /// Reports the first `count` of the lent writes, and goes on with their connections' output.
    fn report_lent_writes(&mut self, count: usize, network: &mut SimNetwork) {
        for (conn, sent) in Vec::from_iter(self.lent_writes.drain(..count)) {
            // A connection that the node has closed has no output.
            let output = self.node.output(conn);
            assert!(output.is_empty() || output.starts_with(&sent), "output changed once sent");
            self.node.handle_written(conn, sent.len());
            if let Some(&socket) = self.sockets.get(&conn) {
                self.flush(conn, socket, network);
            }
        }
    }

    fn close(&mut self, conn: ConnId, network: &mut SimNetwork) {
        if let Some(socket) = self.sockets.remove(&conn) {
            self.conns.remove(&socket);
            network.close(socket);
        }
    }
}

/// What the workers of an import log in with.
pub const IMPORT_PASSWORD: &str = "import";

fn with_import_user(mut node: Node) -> Node {
    node.set_users(commands::UserTable::open().with_import_user(&[IMPORT_PASSWORD.to_owned()]));
    node
}

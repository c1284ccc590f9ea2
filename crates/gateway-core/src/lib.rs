//! One thread of a gateway, with no socket, clock or thread of its own. It forwards each request to the owner of its
//! keys, as a client of the cluster, and keeps nothing that a restart would miss.
//!
//! A driver works in *turns*. It passes in all that has arrived, calls [`GatewayCore::handle_turn`], and then does what
//! [`GatewayCore::poll_action`] gives. So the requests that arrive together go to each node in one write.
//!
//! The modules form layers:
//!
//! 1. `admission` gives each client a `session`, which reads it through `client_io`. `hangup` tells whether a client
//!    has given up, and `overload` whether it outruns the cluster.
//!    `short_way` forwards the usual requests while their session sleeps, and `shared_reads` joins
//!    equal reads.
//! 2. `connection`, `transaction`, `blocking`, `subscriber` and `every_node` run the commands that need more than
//!    forwarding. `split` divides a command whose keys are in several slots, `wide_reads` slices one, and `watch_reports` speaks to the
//!    nodes for clients that watch. `cluster_view` is what a cluster client is told.
//! 3. `caller` sends requests to their nodes. `tickets` lets a write be sent again, `part` decides which are, and
//!    `pacing` and `retries` when.
//!    `resends` finds the writes that a client's library sends again. `stray_messages` and `deliveries` keep its
//!    messages in order. `left_writes` keeps what it has left behind a long request ahead of its later writes.
//! 4. `nodes` has the map and the pools of `link`s, and `scripts` the bodies of scripts. `shared` joins the threads,
//!    and `roster` lists the clients of them all. `silent_nodes` finds a frozen node that the map still has.
//! 5. `frames` and `budget`: replies as bytes, and the memory that they take. `files` counts descriptors. `process` notices a pause or a stop.
//! 6. `tasks`, `clock`, `socket`, `client_path` and `random` stand in for a runtime.

mod admission;
mod blocking;
mod budget;
mod caller;
mod client_io;
mod client_path;
mod clock;
mod cluster_view;
mod connection;
mod deliveries;
mod every_node;
mod files;
mod frames;
mod hangup;
mod left_writes;
mod link;
mod nodes;
mod overload;
mod pacing;
mod part;
mod process;
mod random;
mod resends;
mod retries;
mod roster;
mod scripts;
mod session;
mod shared;
mod shared_question;
mod shared_reads;
mod short_way;
mod silent_nodes;
mod socket;
mod split;
mod stray_messages;
mod subscriber;
mod tasks;
mod tickets;
mod transaction;
mod wait_limit;
mod watch_reports;
mod wide_reads;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cluster::MonoTime;

use self::admission::Admission;
pub use self::client_path::{
    ClientOrigin, ClientPath, ClientSocket, HangupTimes, PathReport, PeerState,
};
pub use self::cluster_view::Endpoint;
use self::nodes::Nodes;
pub use self::shared::{Gateway, GatewaySettings};
use self::short_way::ShortWay;
use self::socket::SocketState;
pub use self::socket::{ConnId, InputEnd, IoAction};
pub use self::split::Dividing;
use self::tasks::Executor;

/// How long a gateway that is told to stop waits for the answers to what it has forwarded. That outlasts
/// the last pipelines, their retries, and the longest that a node takes over the last try.
const STOP_TIMEOUT: Duration = Duration::from_secs(12);

/// One thread's clients, its map, and its links to the nodes. It ignores events on a connection that it has closed.
pub struct GatewayCore {
    executor: Executor,
    nodes: Rc<Nodes>,
    admission: Admission,
}

impl GatewayCore {
    /// `seed` must be random, and secret.
    pub fn new(gateway: Arc<Gateway>, seed: [u8; 16], now: MonoTime) -> Self {
        let nodes = Nodes::start(gateway, seed, now);
        let (short_way, own) = (Rc::<ShortWay>::default(), nodes.clone());
        let admission = Admission::new(short_way.clone());
        nodes.spawner.spawn(async move { short_way.run(&own).await });
        let own = nodes.clone();
        nodes.spawner.spawn(async move { own.roster.serve(&own.clock).await });
        let executor = Executor::new(nodes.spawner.clone());
        Self { executor, nodes, admission }
    }

    /// Whether the driver should accept another client.
    pub fn wants_clients(&self) -> bool {
        self.admission.has_room()
    }

    /// A client has connected. It is served after [`Self::handle_client_open`].
    pub fn handle_accept(&mut self, origin: ClientOrigin) -> ConnId {
        let socket = self.nodes.sockets.add();
        let conn = socket.id;
        self.admission.admit(socket, origin, &self.nodes);
        conn
    }

    /// A client's connection has ended its handshake, if it needs one.
    pub fn handle_client_open(&mut self, conn: ConnId, path: Box<dyn ClientPath>) {
        self.with_socket(conn, |socket| socket.handle_open(Some(path)));
    }

    /// An [`IoAction::Dial`] has succeeded. One that fails ends with [`Self::handle_input_end`].
    pub fn handle_connected(&mut self, conn: ConnId) {
        self.with_socket(conn, |socket| socket.handle_open(None));
    }

    /// How much the driver may read. Once that is nothing, it waits for [`IoAction::Read`].
    pub fn input_room(&self, conn: ConnId) -> usize {
        self.with_socket(conn, SocketState::room_bytes)
    }

    /// Bytes have arrived.
    pub fn handle_bytes(&mut self, conn: ConnId, bytes: &[u8]) {
        self.with_socket(conn, |socket| socket.handle_bytes(bytes, self.nodes.clock.now()));
    }

    /// No more will arrive.
    pub fn handle_input_end(&mut self, conn: ConnId, end: InputEnd) {
        self.with_socket(conn, |socket| socket.handle_input_end(end));
    }

    /// Passes a connection's output to `write`, which returns how many bytes it has taken, until that takes none.
    /// Returns whether it has taken all.
    pub fn poll_output(&mut self, conn: ConnId, write: impl FnMut(&[u8]) -> usize) -> bool {
        self.with_socket(conn, |socket| socket.write_with(write))
    }

    /// The kernel has all of a connection's output.
    pub fn handle_flushed(&mut self, conn: ConnId) {
        self.with_socket(conn, SocketState::handle_flushed);
    }

    /// Whether the driver must shut the sending side down, once it has written the output.
    pub fn is_output_ended(&self, conn: ConnId) -> bool {
        self.with_socket(conn, SocketState::is_output_ended)
    }

    /// A connection takes no more output. What has arrived on it should still be read.
    pub fn handle_write_failure(&mut self, conn: ConnId) {
        self.with_socket(conn, SocketState::handle_write_failure);
    }

    /// Acts on the events since the last turn. `now` must be read after them, or a pause could go unnoticed.
    pub fn handle_turn(&mut self, now: MonoTime) {
        self.nodes.clock.advance_to(now);
        self.executor.run();
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<IoAction> {
        self.nodes.sockets.actions.borrow_mut().pop_front()
    }

    /// Whether there has been an event since the last turn, so that the next is due at once.
    pub fn has_work(&self) -> bool {
        self.executor.has_work()
    }

    /// When the next turn is due, if no event comes first.
    pub fn deadline(&self) -> MonoTime {
        self.nodes.clock.next_deadline().expect("the watch for pauses always has a timer")
    }

    /// Begins a planned stop. The driver accepts nobody else, and goes on until [`Self::has_stopped`].
    pub fn begin_stop(&mut self, now: MonoTime) {
        self.admission.displace_all();
        self.nodes.stop.begin(now);
    }

    /// Whether the process may end.
    pub fn has_stopped(&self) -> bool {
        let is_overdue = |began| self.nodes.clock.now() - began >= STOP_TIMEOUT;
        self.nodes.stop.began().is_some_and(|it| !self.admission.has_sessions() || is_overdue(it))
    }

    fn with_socket<T: Default>(&self, conn: ConnId, work: impl FnOnce(&SocketState) -> T) -> T {
        self.nodes.sockets.by_id.borrow().get(&conn).map(|it| work(it)).unwrap_or_default()
    }
}

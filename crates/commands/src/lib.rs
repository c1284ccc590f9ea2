//! The Redis commands that Stripewell speaks.
//!
//! Each is declared once, beside its code in `groups`. `table` gathers them, and `dispatch` runs
//! them. A *data* command sees only a `CommandTxn` on one slot's keys, so that it runs the same alone, in
//! `EXEC` and in a script. A *node* command sees the `RequestContext`: the session, the map, the host.

mod arg;
mod context;
mod cost;
mod dispatch;
mod dry_run;
mod failure;
mod glob;
mod groups;
mod host;
mod long_double;
mod lua;
mod meter;
mod random;
mod screening;
mod session;
mod slot;
mod slowlog;
mod table;
mod topology;
mod txn;
mod watch;

pub use dispatch::MAX_REQUEST_BYTES;
pub use dry_run::DryRunFn;
pub use host::{CommandHost, HostError, TxnBody};
pub use meter::RequestLimits;
pub use screening::ScreeningResult;
pub use slot::slot_of;
pub use table::manual;

use context::SharedState;
use meter::RequestMeter;
use session::ClientSession;

const RELEASED_BYTES_PER_CALL: usize = 1 << 20;

/// What the commands need to know of their process.
#[derive(Clone)]
pub struct CommandSettings {
    /// What clients must give to `AUTH`, if anything.
    pub password: Option<String>,
    /// How much one request may handle.
    pub limits: RequestLimits,
    /// Whether clients may load and run scripts.
    pub scripts_enabled: bool,
    /// For `INFO`.
    pub process_id: u32,
    /// For `RANDOMKEY` and the like.
    pub seed: u64,
    /// Microseconds from any start, for `SLOWLOG` and to share the thread fairly. It must be cheap
    /// to read.
    pub stopwatch_us: fn() -> u64,
    /// The microseconds for which this thread has run, to stop a request that takes too many.
    pub cpu_time_us: fn() -> u64,
}

/// Names a client's connection, for as long as the process lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// What came of offering a client's input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepResult {
    /// The input holds no whole request yet. Offer it again when there is more.
    Incomplete,
    /// The first request took this many bytes, and its reply, if any, is appended.
    Answered {
        /// The length of the request.
        consumed: usize,
    },
    /// The first request met [`HostError::Wait`], and nothing is appended. Offer it again later:
    /// it may have noted its progress, so to give up on it, offer it once more and refuse it.
    Waiting,
    /// The first request has had its share of time or was not let run, and nothing is appended.
    /// Offer it again once other clients have had their turn.
    Yielded,
    /// Send what is appended, then close the connection.
    Close,
}

/// Every client of one node, and what they share: scripts, watches and cached replies.
pub struct CommandEngine {
    parser: resp::RequestParser,
    meter: RequestMeter,
    shared: SharedState,
}

impl CommandEngine {
    /// No clients yet.
    pub fn new(settings: CommandSettings) -> Self {
        let meter = RequestMeter::new(&settings);
        Self { parser: resp::RequestParser::default(), shared: SharedState::new(settings), meter }
    }

    /// Admits a client that connected from `address`.
    pub fn open(&mut self, address: &str, unix_us: u64) -> ClientId {
        let shared = &mut self.shared;
        shared.connections += 1;
        let client = ClientId(shared.connections);
        let authenticated = shared.settings.password.is_none();
        shared.sessions.insert(client, ClientSession::new(address, unix_us, authenticated));
        client
    }

    /// Forgets a client. Its watches may take milliseconds to drop, and thousands of clients may
    /// close at once, so that is left to [`Self::release_closed`].
    pub fn close(&mut self, client: ClientId) {
        let Some(session) = self.shared.sessions.remove(&client) else { return };
        self.shared.session_bytes -= session.held_bytes();
        self.shared.closed.extend(Some(session.watches).filter(|it| it.held_bytes() > 0));
    }

    /// Whether [`Self::release_closed`] has anything to do.
    pub fn has_closed(&self) -> bool {
        !self.shared.closed.is_empty()
    }

    /// Drops some of what closed clients held: a few milliseconds' worth at most.
    pub fn release_closed(&mut self) {
        let mut released_bytes = 0;
        while released_bytes < RELEASED_BYTES_PER_CALL
            && let Some(watches) = self.shared.closed.pop()
        {
            released_bytes += watches.held_bytes();
            self.shared.watches.end_all(watches);
        }
    }

    /// Runs the first request in `input`, and appends its reply to `reply`.
    ///
    /// After [`StepResult::Incomplete`], the client's next `input` must start with the same bytes.
    pub fn step(
        &mut self,
        client: ClientId,
        input: &[u8],
        host: &mut dyn CommandHost,
        reply: &mut Vec<u8>,
    ) -> StepResult {
        dispatch::step(self, client, input, host, reply)
    }

    /// Whether a client's first request is a sweep over many keys that has begun and not ended.
    pub fn is_sweeping(&self, client: ClientId) -> bool {
        self.shared.sessions.get(&client).is_some_and(|session| session.scan.is_some())
    }

    /// The bytes held for clients between requests: queues, watches and sweeps.
    pub fn held_bytes(&self) -> usize {
        self.shared.session_bytes
    }

    /// One client's part of [`Self::held_bytes`].
    pub fn held_by(&self, client: ClientId) -> usize {
        self.shared.sessions.get(&client).map_or(0, ClientSession::held_bytes)
    }
}

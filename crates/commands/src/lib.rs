//! The Redis commands that Stripewell speaks.
#![allow(unused_variables, dead_code)]

mod host;

pub use host::{Host, Stop, Work};

/// What the commands need to know of their process.
#[derive(Clone)]
pub struct Settings {
    /// What clients must give to `AUTH`, if anything.
    pub password: Option<String>,
    /// For `INFO`.
    pub process_id: u32,
    /// For `RANDOMKEY` and the like.
    pub seed: u64,
    /// Microseconds from any start, for `SLOWLOG` alone: no answer may depend on it.
    pub stopwatch_us: fn() -> u64,
}

/// Names a client's connection, for as long as the process lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// What came of offering a client's input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The input holds no whole request yet. Offer it again when there is more.
    Incomplete,
    /// The first request took this many bytes, and its reply, if any, is appended.
    Answered {
        /// The length of the request.
        consumed: usize,
    },
    /// The first request met [`Stop::Wait`], and nothing is appended. Offer it again later.
    Waiting,
    /// Send what is appended, then close the connection.
    Close,
}

/// Every client of one node, and what they share: scripts, watches and cached replies.
pub struct Clients {}

impl Clients {
    /// No clients yet.
    pub fn new(settings: Settings) -> Self {
        Self {}
    }

    /// Admits a client that connected from `address`.
    pub fn open(&mut self, address: &str, unix_us: u64) -> ClientId {
        todo!()
    }

    /// Forgets a client.
    pub fn close(&mut self, client: ClientId) {
        todo!()
    }

    /// Runs the first request in `input`, and appends its reply to `reply`.
    pub fn step(
        &mut self,
        client: ClientId,
        input: &[u8],
        host: &mut dyn Host,
        reply: &mut Vec<u8>,
    ) -> Step {
        todo!()
    }

    /// The bytes held for clients between requests: queued transactions, watches and scripts.
    pub fn held_bytes(&self) -> usize {
        todo!()
    }
}

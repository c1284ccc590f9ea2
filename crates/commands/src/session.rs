//! What a node remembers of one connection.

use resp::{OwnedArgs, Progress, Protocol};

use crate::family::Sweep;
use crate::table::Command;
use crate::watch::SessionWatches;

#[derive(Default)]
pub struct Session {
    pub progress: Progress,
    pub protocol: Protocol,
    pub authenticated: bool,
    pub gave_wrong_password: bool,
    /// From `MULTI` until `EXEC` or `DISCARD`.
    pub queue: Option<Queue>,
    pub watches: SessionWatches,
    /// How far a request over many lanes had got when it had to wait or yield.
    pub sweep: Option<Box<Sweep>>,
    /// How often the request under way has run out of time, and been given another attempt.
    pub retries: u8,
    pub latest_command: &'static str,
    pub latest_us: u64,
    pub opened_us: u64,
    pub address: String,
    pub name: String,
    pub library: String,
    pub library_version: String,
}

/// The commands that await `EXEC`.
#[derive(Default)]
pub struct Queue {
    pub commands: Vec<(&'static Command, OwnedArgs)>,
    pub bytes: usize,
    /// One was refused, so none may run.
    pub spoiled: bool,
}

impl Session {
    pub fn new(address: &str, unix_us: u64, authenticated: bool) -> Self {
        Self {
            authenticated,
            latest_command: "NULL",
            latest_us: unix_us,
            opened_us: unix_us,
            address: address.to_owned(),
            ..Self::default()
        }
    }

    /// The bytes that it holds between requests.
    pub fn held_bytes(&self) -> usize {
        self.queue.as_ref().map_or(0, |queue| queue.bytes)
            + self.watches.held_bytes()
            + self.sweep.as_ref().map_or(0, |sweep| sweep.held_bytes())
    }
}

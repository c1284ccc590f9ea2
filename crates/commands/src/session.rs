//! What a node remembers of one connection.

use std::collections::BTreeMap;
use std::rc::Rc;

use resp::{OwnedArgs, Progress, Protocol};

use crate::family::Sweep;
use crate::table::Command;
use crate::watch::Watch;

#[derive(Default)]
pub struct Session {
    pub progress: Progress,
    pub protocol: Protocol,
    pub authenticated: bool,
    pub gave_wrong_password: bool,
    /// From `MULTI` until `EXEC` or `DISCARD`.
    pub queue: Option<Queue>,
    pub watches: SessionWatches,
    /// How far a request over many lanes had got when it had to wait.
    pub sweep: Option<Box<Sweep>>,
    pub latest_command: &'static str,
    pub latest_us: u64,
    pub opened_us: u64,
    pub address: String,
    pub name: String,
    pub library: String,
    pub library_version: String,
}

/// One client's watches, by key.
pub type SessionWatches = BTreeMap<Rc<[u8]>, Watch>;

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
}

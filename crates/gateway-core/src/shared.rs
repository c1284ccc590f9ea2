//! What all threads of a gateway share.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize};

use crate::budget::Budget;
use crate::cluster_view::Endpoint;
use crate::files::ClientFiles;
use crate::left_writes::LongWaiters;
use crate::random::RandomNumbers;
use crate::resends::ExpectedRepeats;
use crate::roster::SurveyBoard;
use crate::scripts::ScriptBodies;
use crate::split::Dividing;

/// How a gateway behaves.
#[derive(Clone, Debug)]
pub struct GatewaySettings {
    /// The client addresses of some nodes. There is at least one.
    pub seeds: Vec<String>,
    /// The bound on the requests and replies that are on their way.
    pub buffer_bytes: usize,
    /// How many files the process may have open. Each connection takes one.
    pub files: usize,
    /// Which requests on several slots are divided.
    pub divide: Dividing,
    /// The address that cluster clients are given. With none, each gets the one that it has connected to.
    pub announced: Option<Endpoint>,
}

/// One gateway's process. Each of its threads has a [`GatewayCore`](crate::GatewayCore).
pub struct Gateway {
    pub(crate) settings: GatewaySettings,
    pub(crate) budget: Arc<Budget>,
    pub(crate) scripts: ScriptBodies,
    pub(crate) repeats: Arc<ExpectedRepeats>,
    pub(crate) long_waiters: Arc<LongWaiters>,
    pub(crate) outrunning_clients: AtomicUsize,
    pub(crate) client_files: ClientFiles,
    pub(crate) surveys: Arc<SurveyBoard>,
    pub(crate) connections: AtomicU64,
    /// These two go into each [`commands::PublisherStamp`].
    pub(crate) id: i64,
    pub(crate) stamps: AtomicI64,
}

impl Gateway {
    /// `seed` must be random, and secret.
    pub fn new(settings: GatewaySettings, seed: [u8; 16]) -> Self {
        assert!(!settings.seeds.is_empty(), "a gateway needs the address of some node");
        let random = RandomNumbers::new(seed);
        Self {
            budget: Arc::new(Budget::new(settings.buffer_bytes)),
            scripts: ScriptBodies::default(),
            repeats: ExpectedRepeats::new(random.draw()).into(),
            long_waiters: Arc::default(),
            outrunning_clients: AtomicUsize::new(0),
            client_files: ClientFiles::new(settings.files),
            surveys: Arc::default(),
            connections: AtomicU64::default(),
            id: random.draw().cast_signed(),
            stamps: AtomicI64::default(),
            settings,
        }
    }

    /// Call this once a second, from any one thread.
    pub fn handle_second(&self) {
        self.repeats.handle_second();
    }
}

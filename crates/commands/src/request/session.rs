//! What a node remembers of one connection.

use std::ops::Range;
use std::sync::Arc;

use client_guard::Fingerprint;
use cluster::{ClientHost, HashSlot};
use resp::{OwnedArgs, ParseProgress, RequestArgs, RespVersion};

use super::{CommandFlag, CommandSpec};
use crate::acl::{AclUser, DEFAULT_USER};
use crate::cost::RecentRuns;
use crate::gateway_link::GatewayLink;
use crate::lost_watches::LossStamp;
use crate::scan_progress::ScanProgress;
use crate::sweep_guard::SweepWarnings;
use crate::topology::{MasterAddresses, split_address};
use crate::unusual::Unusual;
use crate::watch::SessionWatches;

#[derive(Default)]
pub struct ClientSession {
    pub progress: ParseProgress,
    /// The numbers, in the engine's lookahead, of this client's requests that have already been
    /// parsed.
    pub preparsed_requests: Range<u64>,
    pub protocol: RespVersion,
    pub reply_mode: ReplyMode,
    /// Whether the last reply that was withheld said that its request had not run.
    pub has_withheld_refusal: bool,
    /// The connection's [word](crate::unusual), if that is known. Whatever changes a session outside its own requests
    /// must forget it.
    pub unusual: Option<Unusual>,
    /// Who the client has authenticated as.
    pub user: Option<Arc<AclUser>>,
    /// Whether the session runs a read for another node, so that its user is in no table.
    pub is_relayed: bool,
    /// Whether the client has sent a write or a `WATCH` with a ticket.
    pub uses_tickets: bool,
    /// What `CLIENT NO-TOUCH` has asked for.
    pub is_no_touch: bool,
    pub wrong_passwords: u8,
    pub gateway_link: Option<Box<GatewayLink>>,
    /// Whether the client has closed its side of the connection.
    pub has_hung_up: bool,
    /// Whether the connection has broken, so that no reply can reach the client.
    pub is_broken: bool,
    /// Whether the client has hung up while a lock or a pause held its request.
    pub has_left_a_wait: bool,
    /// The queue, from `MULTI` until `EXEC` or `DISCARD`.
    pub queue: Option<MultiQueue>,
    pub watches: SessionWatches,
    /// Whether the last `EXEC` found watches in other slots, beside those in its own.
    pub had_stray_watches: bool,
    /// When the last `EXEC` got a reply after which its library does not send it again.
    pub last_exec: LossStamp,
    /// The progress of a request over many lanes, while it waits or yields.
    pub scan: Option<Box<ScanProgress>>,
    pub sweep_warnings: SweepWarnings,
    /// Whether the last warning was one after which this client's library does not refresh its map.
    pub has_kept_old_map: bool,
    /// Whether the client [guards its own scans](client_guard::Habit::ScansByEpoch), and has read the epoch to do so.
    pub scans_by_epoch: bool,
    /// The nodes with slots in the last map that the connection was given.
    pub shown_masters: Option<MasterAddresses>,
    /// How often the request under way has run out of time, and been given another attempt.
    pub retries: u8,
    /// The length of the request that last had to wait, or the least that it will take if it was incomplete.
    pub request_bytes: u32,
    /// How many requests have been answered.
    pub requests: u64,
    /// With that number, it seeds the next request's random numbers.
    pub random_seed: u64,
    pub recent_runs: RecentRuns,
    pub latest_command: &'static str,
    pub latest_us: u64,
    pub opened_us: u64,
    pub address: String,
    pub name: String,
    pub library: String,
    pub library_version: String,
}

/// What `CLIENT REPLY` has asked for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum ReplyMode {
    #[default]
    On,
    Off,
    /// The request that has just run was `CLIENT REPLY SKIP`.
    SkipNext,
    SkipThis,
}

/// A chunk of a queue takes no more commands once it is this large.
const CHUNK_BYTES: usize = 64 << 10;

/// The commands that await `EXEC`. They share a few buffers, so that even a long queue is quick to drop.
#[derive(Clone, Default)]
pub struct MultiQueue {
    full: Vec<QueueChunk>,
    full_bytes: usize,
    open: QueueChunk,
    len: usize,
    /// What its commands have in common. A queue may be too long to work that out in the turn of its `EXEC`.
    pub summary: QueueSummary,
    /// A command was refused, so `EXEC` must run none. Redis calls this state dirty too.
    pub dirty: bool,
    /// What [`admit_transaction`](crate::CommandHost::admit_transaction) has said, if it has been asked.
    pub admission: Option<Result<(), crate::host::HostError>>,
}

#[derive(Clone, Copy, Default)]
pub struct QueueSummary {
    /// The slot of its first key.
    pub slot: Option<cluster::HashSlot>,
    pub has_other_slots: bool,
    pub has_node_commands: bool,
    /// A hash of its data commands, as [`Fingerprint::of`](client_guard::Fingerprint::of) gives it for their words.
    pub fingerprint: u64,
}

#[derive(Clone, Default)]
struct QueueChunk {
    /// Each command, and which of the words are its own.
    commands: Vec<(&'static CommandSpec, Range<usize>)>,
    words: OwnedArgs,
}

impl QueueChunk {
    fn held_bytes(&self) -> usize {
        self.words.held_bytes()
            + self.commands.capacity() * size_of::<(&CommandSpec, Range<usize>)>()
    }
}

impl MultiQueue {
    pub fn push(&mut self, command: &'static CommandSpec, args: RequestArgs<'_>) {
        let QueueChunk { commands, words } = &mut self.open;
        let start = words.as_args().len();
        args.iter().for_each(|word| words.push(word));
        commands.push((command, start..start + args.len()));
        self.len += 1;
        if self.open.held_bytes() >= CHUNK_BYTES {
            let mut chunk = std::mem::take(&mut self.open);
            chunk.commands.shrink_to_fit();
            chunk.words.shrink_to_fit();
            self.full_bytes += chunk.held_bytes();
            self.full.push(chunk);
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'static CommandSpec, RequestArgs<'_>)> {
        self.full.iter().chain([&self.open]).flat_map(|QueueChunk { commands, words }| {
            commands.iter().map(|(command, range)| (*command, words.as_args().slice(range.clone())))
        })
    }

    pub fn held_bytes(&self) -> usize {
        if self.len == 0 { 0 } else { self.full_bytes + self.open.held_bytes() }
    }
}

impl ClientSession {
    pub fn new(address: &str, unix_us: u64, user: Option<Arc<AclUser>>) -> Self {
        Self {
            user,
            latest_command: "NULL",
            latest_us: unix_us,
            opened_us: unix_us,
            address: address.to_owned(),
            ..Self::default()
        }
    }

    /// Whether `command` counts as no use of its keys. As in Redis, `TOUCH` always counts.
    #[inline]
    pub fn leaves_no_marks(&self, command: &CommandSpec) -> bool {
        command.has_flag(CommandFlag::NoTouch) || (self.is_no_touch && command.name != "touch")
    }

    /// As in Redis, a client that has yet to authenticate goes by `default`.
    pub fn user_name(&self) -> &str {
        self.user.as_ref().map_or(DEFAULT_USER, |user| &user.name)
    }

    /// A hash of all that the client's next connection would have in common with this one. It is the same on every
    /// node, and in every release.
    pub fn fingerprint(&self) -> u64 {
        // A gateway's client may come back through a gateway on another host.
        let host = if self.gateway_link.is_some() { "" } else { split_address(&self.address).0 };
        Fingerprint::of([host, self.user_name(), &self.name, &self.library].map(str::as_bytes)).0
    }

    /// The client's machine, unless it is a gateway or a node. Those share their reads themselves, and go to the owner.
    pub fn host(&self) -> Option<ClientHost> {
        let is_client = self.gateway_link.is_none() && !self.is_relayed;
        is_client.then(|| ClientHost::at(split_address(&self.address).0))
    }

    pub fn fingerprint_in(&self, slot: HashSlot) -> u64 {
        Fingerprint::of([&self.fingerprint().to_le_bytes()[..], &slot.0.to_le_bytes()]).0
    }

    /// The bytes that the session holds between requests.
    pub fn held_bytes(&self) -> usize {
        self.queue.as_ref().map_or(0, MultiQueue::held_bytes)
            + self.watches.held_bytes()
            + self.scan.as_ref().map_or(0, |scan| scan.held_bytes())
    }
}

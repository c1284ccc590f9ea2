//! The latest things that clients were not allowed to do, for `ACL LOG`.

use std::collections::VecDeque;

use crate::client_id::ClientId;

const MAX_ENTRIES: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DenialReason {
    Auth,
    Command,
    Key,
    Channel,
}

impl DenialReason {
    pub fn name(self) -> &'static str {
        ["auth", "command", "key", "channel"][self as usize]
    }
}

/// Where the denied command came from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DenialContext {
    TopLevel,
    Multi,
    Script,
}

impl DenialContext {
    pub fn name(self) -> &'static str {
        ["toplevel", "multi", "lua"][self as usize]
    }
}

#[derive(Clone, PartialEq, Eq)]
pub struct Denial {
    pub reason: DenialReason,
    pub context: DenialContext,
    /// The command's name, or the start of the key or the channel.
    pub object: String,
    pub user: String,
}

pub struct LoggedDenial {
    pub denial: Denial,
    pub count: u64,
    /// Who was last denied this, and when.
    pub client: ClientId,
    pub unix_us: u64,
}

#[derive(Default)]
pub struct DenialLog {
    /// The newest first.
    pub entries: VecDeque<LoggedDenial>,
    /// How many denials there have been for each [`DenialReason`].
    pub totals: [u64; 4],
}

impl DenialLog {
    /// Records each kind of denial that a long script has met, once.
    pub fn add_all(&mut self, script: &Self) {
        for entry in script.entries.iter().rev() {
            self.record(entry.denial.clone(), entry.client, entry.unix_us);
        }
    }

    pub fn record(&mut self, denial: Denial, client: ClientId, unix_us: u64) {
        self.totals[denial.reason as usize] += 1;
        let same = self.entries.iter().position(|entry| entry.denial == denial);
        let count = same.and_then(|index| self.entries.remove(index)).map_or(0, |it| it.count) + 1;
        self.entries.truncate(MAX_ENTRIES - 1);
        self.entries.push_front(LoggedDenial { denial, count, client, unix_us });
    }
}

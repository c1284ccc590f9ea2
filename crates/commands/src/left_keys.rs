//! What the writes that a client has left behind [claim](crate::key_locks), at a node or through a gateway.
//!
//! A request claims all that it could touch. A script may use keys that it has not declared, and a flush names none.

use cluster::HashSlot;
use resp::RequestArgs;
use rustc_hash::FxHashSet;

use crate::acl::AclUser;
use crate::request::{CommandSpec, CommandTable, KeySpec};
use crate::slot::slot_of;
use crate::watch::WatchTable;
use crate::wide_claims::{WideClaim, WriteReach};

/// The hashes to claim for some writes.
#[derive(Default)]
pub(crate) struct LeftKeys {
    hashes: Vec<u64>,
    slots: FxHashSet<HashSlot>,
    has_all_keys: bool,
}

/// What a request that may write could change, unless it names all its keys.
pub fn reach_of(command: &CommandSpec, args: RequestArgs<'_>) -> Option<WriteReach> {
    match command.keys_in(args).next() {
        Some(key) => (command.keys == KeySpec::SCRIPT).then(|| WriteReach::Slot(slot_of(key))),
        None => Some(WriteReach::Everything),
    }
}

/// A user must not hold up more writers than it could anyway: a slot's by a long script, or all by a flush.
fn may_claim(user: &AclUser, reach: WriteReach, table: &CommandTable) -> bool {
    let names: [&[u8]; 2] = match reach {
        WriteReach::Slot(_) => [b"eval", b"evalsha"],
        WriteReach::Everything => [b"flushall", b"flushdb"],
    };
    names.into_iter().filter_map(|it| table.find(it)).any(|it| user.may_run(it.id))
}

impl LeftKeys {
    pub fn add_key(&mut self, key: &[u8], watches: &WatchTable) {
        self.hashes.push(watches.hash_of(key));
        self.slots.insert(slot_of(key));
    }

    pub fn add_reach(&mut self, reach: WriteReach, user: &AclUser, table: &CommandTable) {
        match reach {
            _ if !may_claim(user, reach, table) => {}
            WriteReach::Slot(slot) => {
                self.hashes.push(WideClaim::AllOf(reach).hash());
                self.slots.insert(slot);
            }
            WriteReach::Everything => self.has_all_keys = true,
        }
    }

    pub fn into_hashes(mut self) -> Vec<u64> {
        let everything = (!self.slots.is_empty()).then_some(WriteReach::Everything);
        let touched = self.slots.into_iter().map(WriteReach::Slot).chain(everything);
        self.hashes.extend(touched.map(|reach| WideClaim::SomeOf(reach).hash()));
        if self.has_all_keys {
            self.hashes.insert(0, WideClaim::ALL_KEYS.hash());
        }
        self.hashes
    }
}

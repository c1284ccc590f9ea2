//! `WATCH`: whether a key may have changed since a client looked.
//!
//! Three things can change it. A transaction on this node is counted here. A move of the lane, or
//! the undoing of unsaved writes, ends the lane's tenure. Expiry and `FLUSHALL` only ever remove
//! keys, so they show as a key that was there and is gone.

use std::collections::BTreeMap;
use std::rc::Rc;

/// About what one watch costs, beside its key.
pub const OVERHEAD_BYTES: usize = 128;

/// One client's watch on one key.
pub struct Watch {
    pub key: Rc<[u8]>,
    pub tenure: Option<u64>,
    pub existed: bool,
    writes: u64,
}

#[derive(Default)]
struct Watched {
    watchers: usize,
    writes: u64,
}

/// Every key that some client of this node watches.
#[derive(Default)]
pub struct Watches {
    keys: BTreeMap<Rc<[u8]>, Watched>,
    /// Those that the running transaction wrote. It may yet be rolled back.
    uncommitted: Vec<Rc<[u8]>>,
    held_bytes: usize,
}

impl Watches {
    pub fn begin(&mut self, key: Rc<[u8]>, tenure: Option<u64>, existed: bool) -> Watch {
        self.held_bytes += key.len() + OVERHEAD_BYTES;
        let watched = self.keys.entry(key.clone()).or_default();
        watched.watchers += 1;
        Watch { key, tenure, existed, writes: watched.writes }
    }

    pub fn end(&mut self, watch: Watch) {
        self.held_bytes -= watch.key.len() + OVERHEAD_BYTES;
        let watched = self.keys.get_mut(&watch.key).expect("a watch ends once");
        watched.watchers -= 1;
        if watched.watchers == 0 {
            self.keys.remove(&watch.key);
        }
    }

    /// Whether a transaction on this node has written the key since the watch began.
    pub fn was_written(&self, watch: &Watch) -> bool {
        self.keys[&watch.key].writes != watch.writes
    }

    /// The running transaction wrote `key`.
    #[inline]
    pub fn note_write(&mut self, key: &[u8]) {
        if let Some((key, _)) = self.keys.get_key_value(key) {
            self.uncommitted.push(key.clone());
        }
    }

    #[inline]
    pub fn roll_back(&mut self) {
        self.uncommitted.clear();
    }

    #[inline]
    pub fn commit(&mut self) {
        while let Some(key) = self.uncommitted.pop() {
            self.keys.get_mut(&key).expect("no watch ends during a transaction").writes += 1;
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }
}

//! The keys that have expired, for the clients that track them, for events and for statistics.

use keyspace::ExpiredItem;
use resp::OwnedArgs;

use super::txn::ReplyGate;

/// What one transaction has reclaimed.
pub struct CommittedExpiries {
    /// Until this opens, a later owner may find the keys again, and announce them itself.
    pub gate: ReplyGate,
    pub keys: Vec<(Box<[u8]>, ExpiredItem)>,
}

#[derive(Default)]
pub struct ExpiryLog {
    /// The keys that have been reclaimed.
    pub key_count: u64,
    uncommitted_count: u64,
    /// The names that have yet to be taken, which they are in every turn. A
    /// transaction that is rolled back leaves its names, which costs a needless invalidation.
    names: OwnedArgs,
    /// Whether expiries are events. An event, unlike an invalidation, must be true and come once.
    is_announcing: bool,
    uncommitted_keys: Vec<(Box<[u8]>, ExpiredItem)>,
    announcements: Vec<CommittedExpiries>,
}

impl ExpiryLog {
    pub fn set_announcing(&mut self, is_announcing: bool) {
        self.is_announcing = is_announcing;
    }

    pub fn record(&mut self, key: &[u8], item: ExpiredItem) {
        self.uncommitted_count += u64::from(item == ExpiredItem::Key);
        self.names.push(key);
        if self.is_announcing {
            self.uncommitted_keys.push((key.into(), item));
        }
    }

    #[inline]
    pub fn roll_back(&mut self) {
        self.uncommitted_count = 0;
        if !self.uncommitted_keys.is_empty() {
            self.uncommitted_keys = Vec::new();
        }
    }

    /// `gate` opens once the transaction is saved.
    #[inline]
    pub fn commit(&mut self, gate: impl FnOnce() -> ReplyGate) {
        self.key_count += self.uncommitted_count;
        if !self.uncommitted_keys.is_empty() {
            let keys = std::mem::take(&mut self.uncommitted_keys);
            self.announcements.push(CommittedExpiries { gate: gate(), keys });
        }
    }

    #[inline]
    pub fn has_announcements(&self) -> bool {
        !self.announcements.is_empty()
    }

    pub fn take_announcements(&mut self) -> Vec<CommittedExpiries> {
        std::mem::take(&mut self.announcements)
    }

    #[inline]
    pub fn take_names(&mut self) -> Option<OwnedArgs> {
        (!self.names.as_args().is_empty()).then(|| std::mem::take(&mut self.names))
    }
}

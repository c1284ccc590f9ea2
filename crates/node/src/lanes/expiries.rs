//! The keys that have expired, for the clients that track them and for statistics.

use keyspace::ExpiredItem;
use resp::OwnedArgs;

#[derive(Default)]
pub struct ExpiryLog {
    /// The keys that have been reclaimed.
    pub key_count: u64,
    uncommitted_count: u64,
    /// The names that have yet to be taken, which they are in every turn. A
    /// transaction that is rolled back leaves its names, which costs a needless invalidation.
    names: OwnedArgs,
}

impl ExpiryLog {
    pub fn record(&mut self, key: &[u8], item: ExpiredItem) {
        self.uncommitted_count += u64::from(item == ExpiredItem::Key);
        self.names.push(key);
    }

    #[inline]
    pub fn roll_back(&mut self) {
        self.uncommitted_count = 0;
    }

    #[inline]
    pub fn commit(&mut self) {
        self.key_count += self.uncommitted_count;
    }

    #[inline]
    pub fn take_names(&mut self) -> Option<OwnedArgs> {
        (!self.names.as_args().is_empty()).then(|| std::mem::take(&mut self.names))
    }
}

//! Notices a message of a gateway's client that arrives behind a later one (journal/1344).
//!
//! That client's scripts and transactions publish at the owners of their keys, and the messages of two nodes have no
//! order while either is held up. So each message carries its place among the client's.

use commands::PublisherStamp;
use rustc_hash::FxHashMap;

/// At least so many of the latest publishers are remembered, and at most twice as many.
const REMEMBERED_PUBLISHERS: usize = 7000;
/// Beyond so many gateways, those that had publishers long ago are forgotten too.
const REMEMBERED_GATEWAYS: usize = 7000;

/// The highest serial that each connection of each gateway has had here.
type Serials = FxHashMap<(i64, i64), i64>;

#[derive(Default)]
pub struct PublisherOrder {
    recent: Serials,
    older: Serials,
    /// For each gateway, the highest serial among its publishers that have been forgotten.
    forgotten: FxHashMap<i64, i64>,
}

impl PublisherOrder {
    /// Notes a message that is about to be delivered. Returns whether a later one of its client may have been already.
    pub fn check_is_late(
        &mut self,
        PublisherStamp { gateway, connection, serial }: PublisherStamp,
    ) -> bool {
        if self.recent.len() >= REMEMBERED_PUBLISHERS {
            self.forget_older();
        }
        let publisher = (gateway, connection);
        let earlier =
            || *self.older.get(&publisher).or(self.forgotten.get(&gateway)).unwrap_or(&serial);
        let highest = self.recent.entry(publisher).or_insert_with(earlier);
        *highest = serial.max(*highest);
        serial < *highest
    }

    fn forget_older(&mut self) {
        if self.forgotten.len() >= REMEMBERED_GATEWAYS {
            self.forgotten.clear();
        }
        for ((gateway, _), serial) in self.older.drain() {
            let highest = self.forgotten.entry(gateway).or_insert(serial);
            *highest = serial.max(*highest);
        }
        std::mem::swap(&mut self.recent, &mut self.older);
    }

    pub fn held_bytes(&self) -> usize {
        (self.recent.capacity() + self.older.capacity() + self.forgotten.capacity())
            * size_of::<PublisherStamp>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_message_is_noticed_however_many_clients_have_published_since() {
        for others in [0, REMEMBERED_PUBLISHERS as i64, 5 * REMEMBERED_PUBLISHERS as i64] {
            let mut order = PublisherOrder::default();
            let mut is_late = |connection, serial| {
                order.check_is_late(PublisherStamp { gateway: 7, connection, serial })
            };
            assert!(!is_late(1, 3));
            assert!(!is_late(1, 3), "one request may publish several messages");
            assert!(!is_late(2, 1), "the messages of two clients have no order");
            assert!((10..10 + others).all(|number| !is_late(number, number)));
            assert!(is_late(1, 2));
            assert!(!is_late(1, 10 + others));
        }
    }
}

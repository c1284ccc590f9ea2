//! Which client is told of every change to the keys that start with which prefix.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use crate::client_id::ClientId;

/// About what one subscription costs, beside the two copies of its prefix.
const OVERHEAD_BYTES: usize = 192;

#[derive(Default)]
pub struct PrefixTable {
    subscribers: BTreeMap<Box<[u8]>, BTreeSet<ClientId>>,
    held_bytes: usize,
}

impl PrefixTable {
    pub fn cost_bytes(prefix: &[u8]) -> usize {
        OVERHEAD_BYTES + 2 * prefix.len()
    }

    pub fn len(&self) -> usize {
        self.subscribers.len()
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn subscribe(&mut self, client: ClientId, prefix: &[u8]) {
        assert!(self.subscribers.entry(prefix.into()).or_default().insert(client));
        self.held_bytes += Self::cost_bytes(prefix);
    }

    pub fn unsubscribe(&mut self, client: ClientId, prefix: &[u8]) {
        let clients = self.subscribers.get_mut(prefix).expect("a subscription ends once");
        clients.remove(&client);
        if clients.is_empty() {
            self.subscribers.remove(prefix);
        }
        self.held_bytes -= Self::cost_bytes(prefix);
    }

    /// The subscribers to all the prefixes of `key`.
    ///
    /// The last entry at or before the key is either its longest prefix, or shares with it all that
    /// any other prefix could. So each step shortens the key.
    pub fn subscribers_of<'a>(&'a self, key: &'a [u8]) -> impl Iterator<Item = ClientId> + 'a {
        let mut end = Bound::Included(key);
        let matches = std::iter::from_fn(move || {
            loop {
                let (prefix, clients) =
                    self.subscribers.range::<[u8], _>((Bound::Unbounded, end)).next_back()?;
                let shared = prefix.iter().zip(key).take_while(|(one, other)| one == other).count();
                if shared == prefix.len() {
                    end = Bound::Excluded(&key[..shared]);
                    return Some(clients);
                }
                end = Bound::Included(&key[..shared]);
            }
        });
        matches.flatten().copied()
    }
}

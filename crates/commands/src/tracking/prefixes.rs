//! Which client is told of every change to the keys that start with which prefix.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use crate::client_id::ClientId;
use crate::failure::{CommandResult, fail};

/// About what one subscription costs, beside the two copies of its prefix.
const OVERHEAD_BYTES: usize = 192;
const MAX_PREFIXES_PER_CLIENT: usize = 128;
const MAX_PREFIX_BYTES: usize = 256;

#[derive(Default)]
pub struct PrefixTable {
    subscribers: BTreeMap<Box<[u8]>, BTreeSet<ClientId>>,
    held_bytes: usize,
}

impl PrefixTable {
    fn cost_bytes(prefix: &[u8]) -> usize {
        OVERHEAD_BYTES + 2 * prefix.len()
    }

    pub fn len(&self) -> usize {
        self.subscribers.len()
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Fails unless a client with the `known` prefixes may add the `new` ones.
    pub fn check_new(&self, known: &[Box<[u8]>], new: &[&[u8]], max_bytes: usize) -> CommandResult {
        if known.len() + new.len() > MAX_PREFIXES_PER_CLIENT
            || new.iter().any(|prefix| prefix.len() > MAX_PREFIX_BYTES)
        {
            return fail(format!(
                "ERR a connection may track {MAX_PREFIXES_PER_CLIENT} prefixes, of at most \
                 {MAX_PREFIX_BYTES} bytes each"
            ));
        }
        let new_bytes: usize = new.iter().copied().map(Self::cost_bytes).sum();
        if self.held_bytes + new_bytes > max_bytes {
            return fail("ERR this node tracks as many prefixes as it has memory for");
        }
        for (index, &prefix) in new.iter().enumerate() {
            let others = known.iter().map(|it| &**it).filter(|it| *it != prefix);
            let mut others = others.chain(new[index + 1..].iter().copied());
            if let Some(other) = others.find(|it| it.starts_with(prefix) || prefix.starts_with(it))
            {
                return fail(format!(
                    "ERR Prefix '{}' overlaps with '{}'. Prefixes for a single client must not overlap.",
                    prefix.escape_ascii(),
                    other.escape_ascii()
                ));
            }
        }
        Ok(())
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

//! Finds, within about a thousand requests, a key that a crowd of connections is reading (journal/3001).
//!
//! It judges the latest samples of `HotKeys`, whose own count takes seconds.

use std::collections::VecDeque;

use cluster::HashSlot;
use twox_hash::XxHash3_64;

use crate::client_id::ClientId;

/// The most bytes of replies to one batch of a front. Reads with more go to the owner by themselves, since they would hold up the
/// deltas on the link.
pub const MAX_FORWARDED_REPLY_BYTES: usize = 1 << 20;
const WINDOW_SAMPLES: usize = 32;
/// The window is judged at every so many samples.
const SAMPLES_PER_LOOK: u32 = 4;
/// With fewer readers, hardly any would share a request.
const MIN_CONNECTIONS: usize = 8;
/// To send this much takes a link about as long as a request takes a core.
const BYTES_PER_REQUEST_COST: usize = 4 << 10;

/// Stands for a key's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyHash(u64);

impl KeyHash {
    /// That of this key.
    pub fn of(key: &[u8]) -> Self {
        Self(XxHash3_64::oneshot(key))
    }
}

/// A sampled request that only reads.
#[derive(Clone, Copy)]
pub(crate) struct SampledRead {
    pub key: KeyHash,
    pub slot: HashSlot,
    pub client: ClientId,
    pub reply_bytes: usize,
}

struct Sample {
    at_us: u64,
    /// How many requests there have been since the sample before.
    requests: u32,
    read: Option<SampledRead>,
}

/// A key that many connections read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Crowd {
    /// The key.
    pub key: KeyHash,
    /// Its slot.
    pub slot: HashSlot,
}

#[derive(Default)]
pub(crate) struct CrowdFinder {
    /// The least load of a crowd, or 0 if none is looked for.
    pub min_reads_per_s: u64,
    pub found: Option<Crowd>,
    window: VecDeque<Sample>,
    samples: u32,
}

/// What so many requests cost a node, in short reads.
pub fn load_of(requests: u64, reply_bytes: u64) -> f64 {
    requests as f64 + reply_bytes as f64 / BYTES_PER_REQUEST_COST as f64
}

impl CrowdFinder {
    /// Takes a sample, which stands for so many `requests`.
    pub fn record(&mut self, read: Option<SampledRead>, requests: u32, at_us: u64) {
        // No front could serve such a read, and its client would only be sent back and forth.
        let read = read.filter(|it| it.reply_bytes <= MAX_FORWARDED_REPLY_BYTES);
        self.window.push_back(Sample { at_us, requests, read });
        self.samples = self.samples.wrapping_add(1);
        if self.window.len() > WINDOW_SAMPLES
            && let Some(Sample { at_us: since_us, .. }) = self.window.pop_front()
            && self.samples.is_multiple_of(SAMPLES_PER_LOOK)
            && let Some(SampledRead { key, slot, .. }) = read
            && self.is_crowded(key, at_us.saturating_sub(since_us))
        {
            self.found = Some(Crowd { key, slot });
        }
    }

    fn is_crowded(&self, key: KeyHash, elapsed_us: u64) -> bool {
        let reads = || self.window.iter().filter_map(|it| it.read).filter(|it| it.key == key);
        // A node whose other keys take most of its time would gain little.
        if (self.min_reads_per_s == 0) || (3 * reads().count() < WINDOW_SAMPLES) {
            return false;
        }
        let mut clients = Vec::from_iter(reads().map(|it| it.client));
        clients.sort_unstable();
        clients.dedup();
        let requests: u32 = self.window.iter().map(|it| it.requests).sum();
        let weight: f64 = reads().map(|it| load_of(1, it.reply_bytes as u64)).sum();
        let load = weight * f64::from(requests) / WINDOW_SAMPLES as f64;
        (clients.len() >= MIN_CONNECTIONS)
            && (load * 1e6 >= self.min_reads_per_s as f64 * elapsed_us as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a crowd is found if one of `every` requests reads the key, with so many connections and bytes.
    fn finds(requests_per_s: u64, every: u64, connections: u64, reply_bytes: usize) -> bool {
        let mut finder = CrowdFinder { min_reads_per_s: 20_000, ..CrowdFinder::default() };
        for sample in 0..100_u64 {
            let name = if sample % every == every - 1 { 0 } else { sample + 1 };
            let (key, client) = (KeyHash::of(&name.to_le_bytes()), ClientId(sample % connections));
            let read = SampledRead { key, slot: HashSlot(7), client, reply_bytes };
            finder.record(Some(read), 32, sample * 32_000_000 / requests_per_s);
        }
        finder.found.is_some()
    }

    #[test]
    fn a_crowd_has_many_connections_much_load_and_a_large_share() {
        assert!(finds(21_000, 1, 101, 10) && finds(42_000, 2, 101, 10));
        assert!(!finds(19_000, 1, 101, 10), "too few reads");
        assert!(finds(1_000, 1, 101, 100_000), "long replies fill the link");
        assert!(!finds(1_000_000, 1, 4, 10), "too few connections");
        assert!(!finds(1_000_000, 4, 101, 10), "too small a share");
    }

    #[test]
    fn readers_of_a_value_that_no_front_could_carry_are_no_crowd() {
        assert!(finds(1_000, 1, 101, MAX_FORWARDED_REPLY_BYTES));
        assert!(!finds(1_000, 1, 101, MAX_FORWARDED_REPLY_BYTES + 1));
    }
}

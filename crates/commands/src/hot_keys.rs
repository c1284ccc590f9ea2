//! Finds the keys that get most of a node's requests, from a sample of those requests.
//!
//! The sample is counted by Metwally's Space-Saving: a key that has no counter takes over the smallest one.
//! Any key with over one in [`COUNTERS`] of the samples is sure to keep its counter.

use std::cmp::Reverse;
use std::time::Duration;

use cluster::{HashSlot, HotKey, MAX_SHOWN_KEY_BYTES, MonoTime, shown_key};

use crate::client_id::ClientId;
use crate::crowds::{Crowd, CrowdFinder, KeyHash, SampledRead};
use crate::random::SplitMix64;
use crate::slot::slot_of;

/// The gaps between samples are random, so that they cannot keep step with a client's pipelines.
const MEAN_REQUESTS_PER_SAMPLE: u32 = 32;
const COUNTERS: usize = 64;
/// How long one count lasts.
const PERIOD: Duration = Duration::from_secs(3);
/// With fewer samples, a key's rate would be off by over a quarter.
const MIN_SAMPLES: u32 = 16;
const MAX_REPORTED_KEYS: usize = 3;
const MAX_KEYS_PER_SAMPLE: usize = 16;
/// One more than is shown, so that a name which is cut can be told from one that is whole.
const MAX_NAME_BYTES: usize = MAX_SHOWN_KEY_BYTES + 1;

struct Counter {
    hash: KeyHash,
    slot: HashSlot,
    name: [u8; MAX_NAME_BYTES],
    key_bytes: usize,
    samples: u32,
    /// The samples that came with the counter, and are other keys'.
    inherited_samples: u32,
}

/// The busiest keys of a node.
pub struct HotKeys {
    requests_until_sample: u32,
    /// What that was after the last sample.
    gap: u32,
    crowds: CrowdFinder,
    random: SplitMix64,
    counters: Vec<Counter>,
    counted_since: MonoTime,
}

impl HotKeys {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            requests_until_sample: MEAN_REQUESTS_PER_SAMPLE,
            gap: MEAN_REQUESTS_PER_SAMPLE,
            crowds: CrowdFinder::default(),
            random: SplitMix64(seed),
            counters: Vec::with_capacity(COUNTERS),
            counted_since: MonoTime::default(),
        }
    }

    /// Counts a request, and says whether to give its keys to [`Self::sample`].
    #[inline]
    pub(crate) fn is_sample_due(&mut self) -> bool {
        self.requests_until_sample -= 1;
        self.requests_until_sample == 0
    }

    /// If the request only reads, `reader` is its client and the length of its reply.
    #[cold]
    pub(crate) fn sample<'a>(
        &mut self,
        keys: impl Iterator<Item = &'a [u8]>,
        reader: Option<(ClientId, usize)>,
        unix_us: u64,
    ) {
        let mut keys = keys.take(MAX_KEYS_PER_SAMPLE).peekable();
        let read = keys.peek().zip(reader).map(|(key, (client, reply_bytes))| SampledRead {
            key: KeyHash::of(key),
            slot: slot_of(key),
            client,
            reply_bytes,
        });
        self.crowds.record(read, self.gap, unix_us);
        let longest_gap = 2 * MEAN_REQUESTS_PER_SAMPLE as usize - 1;
        self.gap = 1 + self.random.below(longest_gap) as u32;
        self.requests_until_sample = self.gap;
        keys.for_each(|key| self.count(key));
    }

    /// Has [`Self::poll_crowd`] name the keys that get so many short reads a second, or none if that is 0.
    pub fn look_for_crowds(&mut self, min_reads_per_s: u64) {
        self.crowds.min_reads_per_s = min_reads_per_s;
    }

    /// A key that a crowd has just been reading.
    #[inline]
    pub fn poll_crowd(&mut self) -> Option<Crowd> {
        self.crowds.found.take()
    }

    fn count(&mut self, key: &[u8]) {
        let hash = KeyHash::of(key);
        if let Some(counter) = self.counters.iter_mut().find(|counter| counter.hash == hash) {
            counter.samples += 1;
            return;
        }
        let mut counter = Counter {
            hash,
            slot: slot_of(key),
            name: [0; MAX_NAME_BYTES],
            key_bytes: key.len(),
            samples: 1,
            inherited_samples: 0,
        };
        let name = &key[..key.len().min(MAX_NAME_BYTES)];
        counter.name[..name.len()].copy_from_slice(name);
        if self.counters.len() < COUNTERS {
            return self.counters.push(counter);
        }
        let smallest = self.counters.iter_mut().min_by_key(|it| it.samples).expect("it is full");
        counter.inherited_samples = smallest.samples;
        counter.samples += smallest.samples;
        *smallest = counter;
    }

    /// Once a period has passed, returns its busiest keys, the busiest first, and begins a new count.
    pub fn poll_report(&mut self, now: MonoTime) -> Option<Vec<HotKey>> {
        let elapsed = now - self.counted_since;
        if elapsed < PERIOD {
            return None;
        }
        self.counted_since = now;
        let mut keys = Vec::from_iter(self.counters.drain(..).filter_map(|it| it.report(elapsed)));
        keys.sort_by_key(|key| Reverse(key.requests_per_s));
        keys.truncate(MAX_REPORTED_KEYS);
        Some(keys)
    }
}

impl Counter {
    fn report(&self, elapsed: Duration) -> Option<HotKey> {
        let samples = self.samples - self.inherited_samples;
        if samples < MIN_SAMPLES {
            return None;
        }
        let requests = f64::from(samples) * f64::from(MEAN_REQUESTS_PER_SAMPLE);
        Some(HotKey {
            name: shown_key(&self.name[..self.key_bytes.min(MAX_NAME_BYTES)]),
            slot: self.slot,
            requests_per_s: (requests / elapsed.as_secs_f64()) as u64,
            fronts: 0,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reports on a period with so many requests, each for the key that `key_of` names.
    fn report(
        hot_keys: &mut HotKeys,
        requests: u32,
        key_of: impl Fn(u32) -> String,
    ) -> Vec<HotKey> {
        for request in 0..requests {
            if hot_keys.is_sample_due() {
                hot_keys.sample([key_of(request).as_bytes()].into_iter(), None, 0);
            }
        }
        let end = hot_keys.counted_since + PERIOD;
        hot_keys.poll_report(end).expect("a period has passed")
    }

    #[test]
    fn busy_keys_are_found_at_their_rates_though_they_come_in_step_with_the_samples() {
        let mut hot_keys = HotKeys::new(1);
        let found = report(&mut hot_keys, 960_000, |request| match request % 32 {
            0..4 => "first".into(),
            7 => "second".into(),
            _ => format!("cold:{request}"),
        });
        let [first, second] = &found[..] else { panic!("{found:?}") };
        assert_eq!((&*first.name, first.slot), ("first", slot_of(b"first")));
        assert!((36_000..44_000).contains(&first.requests_per_s), "{first:?}");
        assert_eq!(second.name, "second");
        assert!((8_500..11_500).contains(&second.requests_per_s), "{second:?}");
        assert_eq!(report(&mut hot_keys, 960_000, |request| format!("cold:{request}")), []);
    }

    #[test]
    fn a_long_or_binary_name_is_cut_and_escaped() {
        let key = format!("\x1b[2J{}", "x".repeat(100));
        let found = report(&mut HotKeys::new(1), 10_000, |_| key.clone());
        assert_eq!(found[0].name, format!("\\x1b[2J{}...", "x".repeat(60)));
    }
}

//! The keys that have changed since they were last sent back to the source of an import.
//!
//! There is one log for each *part*: the slots that one lane and one shard of the source have in common.
//! A log claims that the part differs from its *basis* in no keys but those that it lists. The basis is a name
//! that the sender chooses for the source's contents.
//!
//! Logs are only in this node's memory. One that cannot keep its claim is dropped, and the sender then sends
//! the whole part again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use cluster::HashSlot;
use probes::{Rule, follows_rule};

use crate::slot::slot_of;

/// The most that all the logs of a node hold. That is seconds of writes to different keys.
const MAX_HELD_BYTES: usize = 4 << 20;
/// About what a listed key takes, besides its bytes.
const KEY_OVERHEAD_BYTES: usize = 48;
const MAX_BATCH_KEYS: usize = 1024;

/// A part's name: its first slot.
type PartId = HashSlot;

#[derive(Default)]
pub struct ChangeLogs {
    logs: BTreeMap<PartId, ChangeLog>,
    /// The part of each slot that has had a log. It is empty while there is none.
    parts: Vec<Option<PartId>>,
    held_bytes: usize,
    begun_count: u64,
}

pub struct ChangeLog {
    pub basis: Vec<u8>,
    /// The lane's generation when the log began. In any other, keys may have changed unseen.
    generation: u64,
    waiting: BTreeSet<Box<[u8]>>,
    /// The keys that the sender has been given, and has yet to confirm.
    batch: Vec<Box<[u8]>>,
    batch_number: u64,
    held_bytes: usize,
}

impl ChangeLog {
    pub fn len(&self) -> usize {
        self.waiting.len() + self.batch.len()
    }
}

impl ChangeLogs {
    #[inline]
    pub fn record_write(&mut self, key: &[u8]) {
        if !self.logs.is_empty() {
            self.list(key);
        }
    }

    /// A write that is rolled back leaves its key listed, which only has it sent needlessly.
    #[cold]
    fn list(&mut self, key: &[u8]) {
        let part = self.parts[usize::from(slot_of(key).0)];
        let Some(log) = part.and_then(|part| self.logs.get_mut(&part)) else { return };
        if log.waiting.contains(key) {
            return;
        }
        log.waiting.insert(key.into());
        log.held_bytes += bytes_of(key);
        self.held_bytes += bytes_of(key);
        if self.held_bytes > MAX_HELD_BYTES {
            let largest = self.logs.iter().max_by_key(|(_, log)| log.held_bytes);
            self.remove(*largest.expect("a log has just grown").0);
        }
    }

    /// Begins an empty log for the part that has `slots`, in place of any other. Its batches are numbered
    /// from `random`, so that no confirmation meant for another log can match one.
    pub fn begin(&mut self, slots: &[HashSlot], basis: &[u8], generation: u64, random: u64) {
        self.begun_count += 1;
        let part = slots[0];
        self.remove(part);
        self.parts.resize(HashSlot::COUNT.into(), None);
        for slot in slots {
            self.parts[usize::from(slot.0)] = Some(part);
        }
        let log = ChangeLog {
            basis: basis.to_vec(),
            generation,
            waiting: BTreeSet::new(),
            batch: Vec::new(),
            batch_number: (random >> 2) + 1,
            held_bytes: 0,
        };
        self.logs.insert(part, log);
    }

    /// The part's log, if it has seen every write since it began. [change-log-keeps-generation]
    pub fn get(&mut self, part: PartId, generation: u64) -> Option<&mut ChangeLog> {
        if self.logs.get(&part)?.generation != generation
            && follows_rule(Rule::ChangeLogKeepsGeneration)
        {
            self.remove(part);
        }
        self.logs.get_mut(&part)
    }

    /// The number and the keys of the part's batch. If the sender has `confirmed` that one, it is the next.
    pub fn batch(&mut self, part: PartId, confirmed: u64) -> (u64, &[Box<[u8]>]) {
        let log = self.logs.get_mut(&part).expect("the caller has found the log");
        if log.batch_number == confirmed || log.batch.is_empty() {
            let freed_bytes: usize = log.batch.iter().map(|key| bytes_of(key)).sum();
            log.held_bytes -= freed_bytes;
            self.held_bytes -= freed_bytes;
            // Each batch goes on where the last one ended, so that hot keys cannot starve the others.
            let start = log.batch.pop().map_or(Bound::Unbounded, Bound::Excluded);
            let later = log.waiting.extract_if((start, Bound::Unbounded), |_| true);
            log.batch = later.take(MAX_BATCH_KEYS).collect();
            // It wraps around, so that one batch empties a short log.
            let room = MAX_BATCH_KEYS - log.batch.len();
            log.batch.extend(log.waiting.extract_if(.., |_| true).take(room));
            log.batch_number += 1;
        }
        (log.batch_number, &log.batch)
    }

    /// Drops every log, as when keys have gone without being named.
    pub fn clear(&mut self) {
        *self = Self { begun_count: self.begun_count, ..Self::default() };
    }

    /// How many logs have ever been begun.
    pub fn begun_count(&self) -> u64 {
        self.begun_count
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    fn remove(&mut self, part: PartId) {
        self.held_bytes -= self.logs.remove(&part).map_or(0, |log| log.held_bytes);
    }
}

fn bytes_of(key: &[u8]) -> usize {
    key.len() + KEY_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    const PART: PartId = HashSlot(0);

    fn logs() -> ChangeLogs {
        let mut logs = ChangeLogs::default();
        logs.begin(&Vec::from_iter((0..HashSlot::COUNT).map(HashSlot)), b"basis", 7, 0);
        logs
    }

    #[test]
    fn a_key_that_changes_while_it_is_being_sent_is_sent_again() {
        let mut logs = logs();
        logs.record_write(b"key");
        let (number, _) = logs.batch(PART, 0);
        logs.record_write(b"key");
        assert_eq!(logs.batch(PART, 0).0, number, "a batch stays until it is confirmed");
        let (next, keys) = logs.batch(PART, number);
        assert_eq!(keys, [b"key"[..].into()]);
        assert!(logs.batch(PART, next).1.is_empty());
        assert_eq!(logs.held_bytes(), 0);
    }

    #[test]
    fn one_batch_empties_a_short_log_wherever_the_last_one_ended() {
        let mut logs = logs();
        logs.record_write(b"m");
        let (number, _) = logs.batch(PART, 0);
        logs.record_write(b"a");
        logs.record_write(b"z");
        assert_eq!(logs.batch(PART, number).1.len(), 2);
    }

    #[test]
    fn a_log_that_overflows_or_outlives_its_generation_is_dropped() {
        let mut logs = self::logs();
        assert!(logs.get(PART, 7).is_some());
        assert!(logs.get(PART, 8).is_none());
        let mut logs = self::logs();
        for number in 0..100_000_u32 {
            logs.record_write(&number.to_le_bytes());
            assert!(logs.held_bytes() <= MAX_HELD_BYTES);
        }
        assert!(logs.get(PART, 7).is_none());
    }
}

//! The keys of a backup that match a pattern, and the transactions that set a cluster's keys back to them
//! (journal/3801).

use std::collections::BTreeMap;

use cluster::HashSlot;
use commands::{KeyPattern, MAX_REQUEST_BYTES, slot_of};
use probes::{Rule, follows_rule};
use rdb::Value;

use crate::{BackupError, KeyPiece, KeySource, ObjectStore, SlotSpan, SlotsError, StoreError};

/// The matching keys are all held in memory, so that nothing changes unless all can be read.
const MAX_BYTES: usize = 1 << 30;
/// What a queued command takes at a node besides its key and its payload, with some slack.
const COMMAND_BYTES: usize = 256;

/// Keys as they were at one moment of a backup.
#[derive(Default)]
pub struct MatchingKeys {
    by_slot: BTreeMap<HashSlot, BTreeMap<Vec<u8>, DumpedKey>>,
    /// The keys that were damaged, and have been repaired.
    pub repaired_keys: Vec<Vec<u8>>,
    /// The first key that no transaction can set back, since it is too large.
    pub oversized_key: Option<Vec<u8>>,
}

struct DumpedKey {
    payload: Vec<u8>,
    expires_at_ms: Option<u64>,
}

impl MatchingKeys {
    /// The slots that can have a match.
    pub fn slots_of(pattern: &KeyPattern) -> SlotSpan {
        pattern.only_slot().map_or(SlotSpan::ALL, |slot| (slot.0..=slot.0).into())
    }

    /// Reads the keys that match `pattern`.
    pub fn read(
        source: &dyn KeySource,
        store: &dyn ObjectStore,
        pattern: &KeyPattern,
    ) -> Result<Self, SlotsError> {
        let (mut found, mut total_bytes) = (Self::default(), 0);
        let mut current = None::<(Vec<u8>, Value, Option<u64>)>;
        source.read(store, Self::slots_of(pattern), &mut |piece| {
            let KeyPiece { key, is_first, value, expires_at_ms, .. } = piece;
            if is_first {
                found.add(current.take());
                current =
                    pattern.matches(key).then(|| (key.to_vec(), value.clone(), expires_at_ms));
                let is_repaired = current.is_some() && piece.is_repaired;
                found.repaired_keys.extend(is_repaired.then(|| key.to_vec()));
            } else if let Some((_, whole, _)) = &mut current {
                whole.append(value.clone());
            }
            total_bytes += current.as_ref().map_or(0, |_| value.raw_bytes() + COMMAND_BYTES);
            let error =
                || StoreError("the matching keys take over 1 GiB: use narrower patterns".into());
            if total_bytes <= MAX_BYTES { Ok(()) } else { Err(BackupError::Store(error())) }
        })?;
        found.add(current);
        Ok(found)
    }

    fn add(&mut self, key: Option<(Vec<u8>, Value, Option<u64>)>) {
        if let Some((name, value, expires_at_ms)) = key {
            if !commands::can_restore_in_transaction(&value) {
                self.oversized_key.get_or_insert_with(|| name.clone());
            }
            let dumped = DumpedKey { payload: rdb::dump(&value), expires_at_ms };
            self.by_slot.entry(slot_of(&name)).or_default().insert(name, dumped);
        }
    }

    /// The slots that have any of the keys.
    pub fn slots(&self) -> impl Iterator<Item = HashSlot> {
        self.by_slot.keys().copied()
    }

    /// The keys of one slot, including those that have expired since.
    pub fn keys_in(&self, slot: HashSlot) -> impl Iterator<Item = &Vec<u8>> {
        self.by_slot.get(&slot).into_iter().flat_map(BTreeMap::keys)
    }

    /// Whether the backup has `key`.
    pub fn contains(&self, key: &[u8]) -> bool {
        self.by_slot.get(&slot_of(key)).is_some_and(|keys| keys.contains_key(key))
    }

    /// The commands, from `MULTI` to `EXEC`, that set `slot` back, given the matching keys that it has at `present`.
    /// There are none if they are too much for one transaction.
    pub fn transaction(&self, slot: HashSlot, present: &[Vec<u8>]) -> Option<Vec<Vec<Vec<u8>>>> {
        let words = |words: &[&[u8]]| Vec::from_iter(words.iter().map(|word| word.to_vec()));
        let mut commands = vec![words(&[b"MULTI"])];
        // Otherwise a player would get the gold back, and keep what it has bought. [set-back-deletes-newer]
        let newer = present.iter().filter(|key| !self.contains(key));
        let newer = newer.filter(|_| follows_rule(Rule::SetBackDeletesNewer));
        commands.extend(newer.map(|key| words(&[b"UNLINK", key])));
        for (key, DumpedKey { payload, expires_at_ms }) in
            self.by_slot.get(&slot).into_iter().flatten()
        {
            let expiry = expires_at_ms.map_or(0, |at_ms| at_ms.max(1)).to_string();
            commands.push(words(&[
                b"RESTORE",
                key,
                expiry.as_bytes(),
                payload,
                b"REPLACE",
                b"ABSTTL",
            ]));
        }
        commands.push(words(&[b"EXEC"]));
        let word_bytes: usize = commands.iter().flatten().map(Vec::len).sum();
        (word_bytes + commands.len() * COMMAND_BYTES <= MAX_REQUEST_BYTES).then_some(commands)
    }
}

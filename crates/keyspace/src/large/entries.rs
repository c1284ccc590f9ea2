//! How a member is written in each tree, and how its full key is recovered.
//!
//! ```text
//! tree        ordered by          entry's key            entry's value
//! by name     name's hash, name   name                   the member's payload
//!                                 hash: 4 | name         the same                   a very long name
//! by weight   weight, name        weight: 8 | name       nothing
//!                                 weight, trimmed        hash: 4                    abbreviated
//!                                 nothing                hash: 4 | weight's top: 4  a score too
//! ```
//!
//! Storing a long name in both trees would double its memory. So its entry by weight is
//! *abbreviated*, and the rest is fetched from the other tree when it is needed: to return the
//! member, or to order it among those whose entries tie. That works only while one member has the
//! hash. Members that share a hash are *twins*, and their entries are never abbreviated.

use std::cmp::Ordering;

use crate::entry::ValueKind;
use crate::key::SeededHash;
use crate::member::{Member, WEIGHT_BYTES, read_weight, trimmed};
use crate::memory::{TxnAbort, TxnMemory};
use crate::pairs::{Pair, compare_keys};
use crate::tree::{LeafKeys, RowLayout, Scratch, Tree};

/// A name up to this long is stored in both trees, so that a range of a leaderboard is read from
/// one or two leaves. Journal 072 has the prices of both forms.
const MAX_UNABBREVIATED_BYTES: usize = 24;
/// To replace a shorter name with its hash would save next to nothing.
const MAX_NEVER_ABBREVIATED_BYTES: usize = 5;
/// A member up to this long has its whole score in its entry by weight. Scores that are close, as
/// times are, are then ordered without fetches (journal/074).
const MAX_BYTES_WITH_WHOLE_SCORE: usize = 64;
/// A name up to this long is hashed again whenever a search meets it. For a longer one that would
/// be slow, and storing the hash costs little.
const MAX_REHASHED_BYTES: usize = 256;

const HASH_BYTES: usize = 4;
const WEIGHT_TOP_BYTES: usize = 4;

pub type NameHash = [u8; HASH_BYTES];

/// Members are in the order of this number, and then of their names, in lanes that have this `seed`. That is also
/// the order in which a scan shows a large collection. Members with the same number are *twins*.
pub fn name_order(name: &[u8], seed: u64) -> u32 {
    u32::from_be_bytes(NameKeys { seed }.hash_of(name))
}

/// The keys of a tree by name.
#[derive(Clone, Copy)]
pub struct NameKeys {
    pub seed: u64,
}

impl NameKeys {
    #[inline]
    pub fn hash_of(self, name: &[u8]) -> NameHash {
        (SeededHash::of(name, self.seed).value as u32).to_be_bytes()
    }

    /// The part of `key`, which is a hash and a name, that an entry stores.
    pub fn stored_key(key: &[u8]) -> &[u8] {
        if key.len() - HASH_BYTES > MAX_REHASHED_BYTES { key } else { &key[HASH_BYTES..] }
    }

    /// The same, from the two parts.
    #[inline]
    pub fn stored_key_of(hash: NameHash, name: &[u8]) -> std::borrow::Cow<'_, [u8]> {
        if name.len() > MAX_REHASHED_BYTES { [&hash, name].concat().into() } else { name.into() }
    }

    #[inline]
    pub fn name_in(entry: Pair<'_>) -> &[u8] {
        if entry.key.len() > MAX_REHASHED_BYTES { &entry.key[HASH_BYTES..] } else { entry.key }
    }

    #[inline]
    pub fn hash_in(self, entry: Pair<'_>) -> NameHash {
        match entry.key.first_chunk() {
            Some(hash) if entry.key.len() > MAX_REHASHED_BYTES => *hash,
            _ => self.hash_of(entry.key),
        }
    }
}

impl LeafKeys for NameKeys {
    fn key(&self, _: &dyn TxnMemory, entry: Pair<'_>) -> Result<Vec<u8>, TxnAbort> {
        Ok([&self.hash_in(entry), Self::name_in(entry)].concat())
    }

    fn compare(&self, _: &dyn TxnMemory, entry: Pair, key: &[u8]) -> Result<Ordering, TxnAbort> {
        let (hash, name) = key.split_first_chunk().expect("a key starts with a hash");
        Ok(self.hash_in(entry).cmp(hash).then_with(|| Self::name_in(entry).cmp(name)))
    }
}

/// The keys of a tree by weight.
pub struct WeightKeys {
    pub by_name: Tree,
    pub names: NameKeys,
}

impl WeightKeys {
    pub fn full_key(weight: u64, name: &[u8]) -> Vec<u8> {
        [&weight.to_be_bytes(), name].concat()
    }

    /// Gives an empty `tree` the form that suits a sorted set that begins with these `members`. Long names can
    /// afford plain leaves, whose deltas are smaller. Even short ones are abbreviated, if they have so little in
    /// common that to store them twice would break the promise on memory.
    pub fn suit_tree<'a>(tree: Tree, members: impl Iterator<Item = Member<'a>>) -> Tree {
        /// About what a member takes in both trees, besides its name.
        const OTHER_BYTES: usize = 7;
        const SAMPLED_MEMBERS: usize = 64;
        let sample = Vec::from_iter(members.take(SAMPLED_MEMBERS));
        let mean = |of: fn(&Member<'_>) -> usize| {
            sample.iter().map(of).sum::<usize>() / sample.len().max(1)
        };
        if mean(|it| it.name.len()) > MAX_BYTES_WITH_WHOLE_SCORE {
            return tree.made_plain();
        }
        let layout =
            RowLayout::of(sample.iter().map(|member| Pair { key: member.name, value: &[] }));
        let name_bytes =
            layout.map_or(usize::MAX, |it| it.row_bytes()).min(mean(|it| 1 + it.name.len()));
        let allowed_bytes = mean(|it| it.raw_bytes(ValueKind::SortedSet) as usize) * 6 / 5;
        let abbreviates_all = name_bytes > MAX_NEVER_ABBREVIATED_BYTES
            && 2 * name_bytes + OTHER_BYTES > allowed_bytes;
        if abbreviates_all { tree.made_abbreviating() } else { tree }
    }

    /// The shortest entry for a member that has no twin, unless its name is too short to abbreviate.
    pub fn abbreviated_entry(
        kind: ValueKind,
        weight: u64,
        name: &[u8],
        hash: NameHash,
        abbreviates_all: bool,
    ) -> Option<Vec<u8>> {
        let weight = weight.to_be_bytes();
        if kind == ValueKind::SortedSet
            && name.len() > MAX_BYTES_WITH_WHOLE_SCORE
            && trimmed(&weight).len() > WEIGHT_TOP_BYTES
        {
            let value = [&hash, &weight[..WEIGHT_TOP_BYTES]].concat();
            return Some(Pair { key: &[], value: &value }.encode());
        }
        (abbreviates_all || name.len() > MAX_UNABBREVIATED_BYTES)
            .then(|| Pair { key: trimmed(&weight), value: &hash }.encode())
    }

    /// The weight and the name of an entry's member.
    pub fn resolve<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        entry: Pair<'m>,
        scratch: &'m Scratch,
    ) -> Result<(u64, &'m [u8]), TxnAbort> {
        let Some((hash, weight_top)) = entry.value.split_first_chunk() else {
            return Ok((read_weight(entry.key), &entry.key[WEIGHT_BYTES..]));
        };
        let (mut found, mut count) = (None, 0);
        let hash_in = |entry: Pair<'_>| self.names.hash_in(entry);
        self.by_name.for_each_with_prefix(memory, hash, hash_in, scratch, |entry| {
            found = Some(entry);
            count += 1;
        })?;
        // A member is in the tree by name, and a twin's entry is not abbreviated.
        let found = found.filter(|_| count == 1).ok_or(TxnAbort::DamagedValue)?;
        let weight = if weight_top.is_empty() { entry.key } else { found.value };
        Ok((read_weight(weight), NameKeys::name_in(found)))
    }
}

impl LeafKeys for WeightKeys {
    fn key(&self, memory: &dyn TxnMemory, entry: Pair<'_>) -> Result<Vec<u8>, TxnAbort> {
        self.resolve(memory, entry, &Scratch::new())
            .map(|(weight, name)| Self::full_key(weight, name))
    }

    fn compare(
        &self,
        memory: &dyn TxnMemory,
        entry: Pair<'_>,
        key: &[u8],
    ) -> Result<Ordering, TxnAbort> {
        let order = match entry.value.get(HASH_BYTES..) {
            Some(weight_top @ [_, ..]) => compare_keys(weight_top, &key[..WEIGHT_TOP_BYTES]),
            _ => read_weight(entry.key).cmp(&read_weight(key)),
        };
        if order.is_ne() {
            return Ok(order);
        }
        let scratch = &Scratch::new();
        let (weight, name) = self.resolve(memory, entry, scratch)?;
        Ok(weight.cmp(&read_weight(key)).then_with(|| compare_keys(name, &key[WEIGHT_BYTES..])))
    }
}

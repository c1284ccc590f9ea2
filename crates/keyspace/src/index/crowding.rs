//! Keeps every chain short, whichever keys clients choose.
//!
//! Chance never crowds a bucket, but `SCAN` gives keys in the order of their hashes. So keys that are
//! written back in that order share buckets, and so do keys that an attacker has sifted with it.
//!
//! A crowded bucket makes the index grow until that bucket has been split, however few keys the others
//! have. That takes no more buckets than the index had in which those keys were found. Each write to the
//! bucket makes some of the splits, more as its chain gets longer, and maintenance makes the rest. Only a
//! key that outruns both is refused (journal/238).

use super::KeyHash;
use crate::heap::Heap;
use crate::memory::TxnAbort;

/// A bucket with more keys than this is crowded.
pub const CROWDED_KEYS: usize = 256;
/// No bucket ever has more keys than this.
const MAX_BUCKET_KEYS: usize = 1024;
/// Two buckets are merged only up to this, so that a few writes cannot undo the merge.
pub const MAX_MERGED_KEYS: usize = CROWDED_KEYS / 2;
/// The most records of one bucket that a transaction examines for expiry.
pub const RECORDS_PER_STEP: usize = 64;

/// A split takes as long as hashing this many keys, besides those that it does hash.
const SPLIT_OVERHEAD_KEYS: usize = 4;
/// How many splits of empty buckets a step of maintenance makes.
const SPLITS_PER_STEP: usize = 64;

impl Heap<'_> {
    /// Grows the index after a write has brought the bucket of `hash` to so many keys, or refuses the write.
    ///
    /// The splits add up to 295,000 before the bucket is full. That is enough for 150 million keys that
    /// arrive in the order of their hashes, which no lane has room for.
    #[cold]
    pub(super) fn relieve_crowding(&mut self, hash: KeyHash, keys: usize) -> Result<(), TxnAbort> {
        self.free_map().crowded_hash = Some(hash.0);
        if keys > MAX_BUCKET_KEYS {
            return Err(TxnAbort::Full);
        }
        self.split_buckets(keys - CROWDED_KEYS).map(drop)
    }

    /// Grows the index if the bucket that a write last found crowded still is.
    pub fn maintain_crowded_bucket(&mut self) -> Result<Crowding, TxnAbort> {
        let Some(hash) = self.memory.free_map().crowded_hash else { return Ok(Crowding::None) };
        if self.header.buckets == 0
            || self.bucket_contents(self.bucket_of(KeyHash(hash)))?.entries.len() <= CROWDED_KEYS
        {
            self.memory.free_map().crowded_hash = None;
            return Ok(Crowding::None);
        }
        Ok(if self.split_buckets(SPLITS_PER_STEP)? { Crowding::Easing } else { Crowding::Stuck })
    }

    /// Splits so many buckets if they are empty, and fewer if not. Returns `false` if one was skipped.
    fn split_buckets(&mut self, splits: usize) -> Result<bool, TxnAbort> {
        let mut work_left = splits * SPLIT_OVERHEAD_KEYS;
        while work_left > 0 {
            let Some(keys) = self.split_bucket(self.hash_seed())? else { return Ok(false) };
            work_left = work_left.saturating_sub(SPLIT_OVERHEAD_KEYS + keys);
        }
        Ok(true)
    }
}

/// What maintenance found of a crowded bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crowding {
    None,
    /// The index has grown, and must grow further.
    Easing,
    /// The index has no room to grow.
    Stuck,
}

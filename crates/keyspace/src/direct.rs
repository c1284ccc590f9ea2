//! The *direct read*: a value straight from a lane's bytes, with no transaction.
//!
//! It serves only the plain case, of a live key whose whole value is in its record. Anything else,
//! even a key that is missing, is left to a transaction.

use zerocopy::IntoBytes;

use crate::block::RecordKind;
use crate::compressor::ValueCompressor;
use crate::index::{KeyHash, find_directly};
use crate::key::LookupKey;
use crate::memory::KeyAccess;
use crate::packed::pairs;
use crate::pairs::is_same_name;
use crate::superblock::Superblock;

/// A longer value is read in a transaction, where the time that it takes is metered.
const MAX_DIRECT_BYTES: u32 = 16 << 10;

/// What a direct read has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DirectValue<'a> {
    kind: RecordKind,
    bytes: &'a [u8],
}

impl<'a> DirectValue<'a> {
    /// Reads `key` in `lane`, which must have all its pages, if `may_show` allows that access.
    #[inline]
    pub fn read(
        lane: &'a [u8],
        superblock: &Superblock,
        key: LookupKey<'_>,
        now_ms: u64,
        compressor: &'a mut ValueCompressor,
        may_show: impl FnOnce(KeyAccess) -> bool,
    ) -> Option<Self> {
        let hash = KeyHash(key.hash(superblock.hash_seed()));
        if !lane.starts_with(superblock.as_bytes()) || !may_show(KeyAccess::Read(hash.0)) {
            return None;
        }
        let record = find_directly(lane, key.bytes(), hash)?;
        let (meta, stored) = (record.meta, record.value());
        if !matches!(meta.kind, RecordKind::String | RecordKind::Hash)
            || meta.has_expired(now_ms)
            || meta.written_value_bytes() > MAX_DIRECT_BYTES
        {
            return None;
        }
        let stored = lane.get(stored.start as usize..stored.end as usize)?;
        let bytes = match meta.dictionary() {
            None => stored,
            Some(_) => compressor.expand(lane, meta, stored).ok()?,
        };
        Some(Self { kind: meta.kind, bytes })
    }

    /// The value, if it is a string.
    #[inline]
    pub fn string(self) -> Option<&'a [u8]> {
        (self.kind == RecordKind::String).then_some(self.bytes)
    }

    /// If the value is a hash, the value of its field `name`, if it has that field.
    #[inline]
    pub fn field(self, name: &[u8]) -> Option<Option<&'a [u8]>> {
        let find = || pairs(self.bytes).find(|it| is_same_name(it.key, name)).map(|it| it.value);
        (self.kind == RecordKind::Hash).then(find)
    }
}

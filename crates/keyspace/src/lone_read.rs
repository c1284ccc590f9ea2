//! Reading one key with no transaction, for the requests that need nothing else.
//!
//! Most reads find a live record that holds its whole value. Whatever else a key turns out to need, the read
//! here only fails, and a transaction then does all of it (`journal/950`).

use crate::block::{HeapRecord, RecordKind, RecordMeta, TRAILER_BYTES};
use crate::compressor::ValueCompressor;
use crate::entry::ValueKind;
use crate::header::{HEAP_START, KeyspaceHeader};
use crate::index::{KeyHash, LinkPlace};
use crate::key::LookupKey;
use crate::member::Member;
use crate::memory::KeyAccess;
use crate::packed::find_pair;
use crate::superblock::Superblock;

/// No meter times a lone read, so it expands no value to more than this.
const MAX_EXPANDED_BYTES: u32 = 16 << 10;

/// A lane whose bytes are verified as they are read. Any read may fail.
pub trait VerifiedBytes {
    /// A pointer of the directory.
    fn word(&mut self, offset: u32) -> Option<u32>;

    /// The bytes at `offset`. Those of the last read cost nothing to read again.
    fn bytes(&mut self, offset: u32, length: u32) -> Option<&[u8]>;
}

/// The look-up of one key.
#[derive(Clone, Copy)]
pub struct LoneRead<'k> {
    key: &'k [u8],
    hash: KeyHash,
    superblock: &'k Superblock,
}

/// A string or a packed collection, of which nothing has expired.
pub struct WholeValue<'v> {
    meta: RecordMeta,
    stored: &'v [u8],
    head: &'v [u8],
    compressor: &'v mut ValueCompressor,
}

impl<'k> LoneRead<'k> {
    /// How many of a lane's first bytes [`Self::run`] takes as its `head`.
    pub const HEAD_BYTES: u32 = HEAP_START;

    /// A read of `key` in the lane that has `superblock`.
    #[inline(always)]
    pub fn new(key: LookupKey<'k>, superblock: &'k Superblock) -> Self {
        Self { key: key.bytes(), hash: KeyHash(key.hash(superblock.hash_seed())), superblock }
    }

    /// The key's hash.
    #[inline]
    pub fn hash(self) -> u64 {
        self.hash.0
    }

    /// What the answer depends on.
    #[inline]
    pub fn access(self) -> KeyAccess {
        KeyAccess::Read(self.hash.0)
    }

    /// What the key holds, if anything. The outer `None` says that only a transaction can tell.
    #[inline(always)]
    pub fn run<'v>(
        self,
        head: &'v [u8],
        lane: &'v mut impl VerifiedBytes,
        now_ms: u64,
        compressor: &'v mut ValueCompressor,
    ) -> Option<Option<WholeValue<'v>>> {
        let Some(record) = self.find(head, lane)? else { return Some(None) };
        let (meta, kind) = (record.meta, record.meta.kind);
        // Whatever has expired must be removed before it is shown to be gone, and that is a write.
        let is_whole = matches!(
            kind,
            RecordKind::String | RecordKind::Hash | RecordKind::Set | RecordKind::SortedSet
        );
        if !is_whole || meta.has_expired(now_ms) || meta.written_value_bytes() > MAX_EXPANDED_BYTES
        {
            return None;
        }
        if (kind != RecordKind::String) && KeyspaceHeader::peek(head)?.is_suspect() {
            return None;
        }
        let stored = lane.bytes(record.value().start, meta.value_bytes)?;
        Some(Some(WholeValue { meta, stored, head, compressor }))
    }

    #[inline(always)]
    fn find(self, head: &[u8], lane: &mut impl VerifiedBytes) -> Option<Option<HeapRecord>> {
        let buckets = KeyspaceHeader::decode(head, self.superblock).ok()?.buckets;
        if buckets == 0 {
            return Some(None);
        }
        let mut place = LinkPlace::home(buckets, self.hash, |at| {
            match head.get(at as usize..).and_then(<[u8]>::first_chunk) {
                Some(root) => Some(u32::from_le_bytes(*root)),
                None => lane.word(at),
            }
        })?;
        // Reading a record ends the loan of the link, so after another key's record the link is read again.
        let mut tried = 0;
        loop {
            let link = place.decode(lane.bytes(place.start(), place.size())?);
            let Some((_, end)) = link.entries_with_tag(self.hash.tag()).nth(tried) else {
                let Some(next) = LinkPlace::after(link) else { return Some(None) };
                place = next;
                tried = 0;
                continue;
            };
            let trailer =
                lane.bytes(end.checked_sub(TRAILER_BYTES as u32)?, TRAILER_BYTES as u32)?;
            let record = HeapRecord::decode(end, *trailer.first_chunk()?);
            if lane.bytes(record.key().start, record.meta.key_bytes)? == self.key
                && record.meta.kind.is_key()
            {
                return Some(Some(record));
            }
            tried += 1;
        }
    }
}

impl<'v> WholeValue<'v> {
    /// The type that clients see.
    #[inline]
    pub fn kind(&self) -> ValueKind {
        self.meta.kind.value_kind()
    }

    /// The value, if it is a string. With `None`, only a transaction can tell.
    #[inline]
    pub fn string(self) -> Option<&'v [u8]> {
        if self.meta.kind == RecordKind::String { self.bytes_up_to(None) } else { None }
    }

    /// A collection's member with this name. The outer `None` says that only a transaction can tell.
    #[inline]
    pub fn member(self, name: &[u8]) -> Option<Option<Member<'v>>> {
        let kind = self.meta.kind;
        assert!(kind.is_packed(), "a string has no members");
        let found = find_pair(self.bytes_up_to(Some(name))?, name);
        Some(found.ok().map(|(_, pair)| Member::decode(kind, pair.key, pair.value)))
    }

    #[inline(always)]
    fn bytes_up_to(self, last_member: Option<&[u8]>) -> Option<&'v [u8]> {
        if self.meta.dictionary().is_none() {
            return Some(self.stored);
        }
        // A dictionary that is not cached lies beyond the head, so this fails, and a transaction loads it.
        self.compressor.expand(self.head, self.meta, self.stored, last_member).ok()
    }
}

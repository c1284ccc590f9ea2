//! Packing a large collection again once it has shrunk, since trees take half as much again as short
//! members do (`journal/256`).

use super::HashTable;
use crate::block::{HeapRecord, RecordMeta};
use crate::index::KeyHash;
use crate::member::{Direction, MAX_PACKED_BYTES, max_packed_members, pack};
use crate::memory::TxnAbort;
use crate::tree::Scratch;

/// A collection is packed once it is within this many eighths of both limits. So one that hovers about a
/// limit is not converted at every write.
const EIGHTHS_OF_LIMITS: usize = 7;

impl HashTable<'_> {
    /// Packs the large collection that `old` names, if it is small enough and the lane has room. It keeps
    /// its members, so no key has changed. Any entry of the index may move.
    pub fn pack_if_small(&mut self, hash: KeyHash, old: HeapRecord) -> Result<(), TxnAbort> {
        let large = self.heap.large_collection(old)?;
        let (anchor, kind) = (large.anchor, large.kind.value_kind());
        if anchor.expired > 0
            || anchor.by_name.len() > max_packed_members(kind) / 8 * EIGHTHS_OF_LIMITS
            || anchor.raw_bytes as usize > MAX_PACKED_BYTES / 8 * EIGHTHS_OF_LIMITS
        {
            return Ok(());
        }
        let scratch = &Scratch::new();
        let (mut ranks, mut members) = (0..large.len(), Vec::with_capacity(large.len()));
        while !ranks.is_empty() {
            members.extend(large.take_members(
                self.heap.memory,
                scratch,
                &mut ranks,
                Direction::Ascending,
            )?);
        }
        assert_eq!(members.len(), large.len(), "every member is packed");
        let (kind, run) = pack(kind, members.into_iter());
        let meta = RecordMeta::of(kind, self.heap.bytes(old.key())?, &run, old.meta.expires_at_ms);

        self.replace_with_packed(hash, old, meta, &run).map(drop)
    }

    /// Gives a key a packed record in place of `old`, and frees the trees that `old` names. Returns whether the
    /// lane had room for that.
    pub fn replace_with_packed(
        &mut self,
        hash: KeyHash,
        old: HeapRecord,
        meta: RecordMeta,
        run: &[u8],
    ) -> Result<bool, TxnAbort> {
        let (key, number) =
            (self.heap.bytes(old.key())?.to_vec(), self.heap.word(old.value().start)?);
        // The room is taken before any is freed, so that a removal cannot fail for lack of it.
        let Some(span) = self.heap.allocate(meta.size())? else { return Ok(false) };
        self.write_record(HeapRecord { span, meta }, &key, run)?;
        self.heap.repoint(self.heap.entry_offset_of(hash, old.span.end)?, span.end)?;
        self.heap.discard_collection(old)?;
        self.heap.release(old.span);
        self.recount(hash, Some(old.meta), Some(HeapRecord { span, meta }))?;
        while self.heap.header.deleted_collection == number {
            self.heap.free_deleted_blocks()?;
        }
        Ok(true)
    }
}

//! The audit of large collections.

use super::Anchor;
use crate::block::{ByteRange, HeapRecord, RecordKind};
use crate::entry::ValueKind;
use crate::header::KeyspaceHeader;
use crate::heap::Heap;
use crate::memory::TxnAbort;
use crate::superblock::FORMAT_WITH_SEQUENCES;
use crate::tree::{PlainKeys, Scratch};

impl Heap<'_> {
    /// Checks the large collections among `records`, which are all of the lane's. Adds their nodes
    /// to `blocks` and to the counts.
    pub fn check_collections(
        &self,
        records: &[HeapRecord],
        blocks: &mut Vec<ByteRange>,
        counted: &mut KeyspaceHeader,
    ) -> Result<(), TxnAbort> {
        let scratch = &Scratch::new();
        let (first_node, mut owned) = (blocks.len(), self.deleted_collections()?);
        for &number in &owned {
            let anchor = self.anchor(number)?;
            counted.deleted_bytes += anchor.block_bytes();
            if anchor.by_name.is_sequence() {
                self.check_sequence(&anchor, blocks)?;
                continue;
            }
            anchor.by_name.check(self, &self.name_keys(), blocks, scratch)?;
            anchor.by_weight.check(self, &anchor.weight_keys(self.name_keys()), blocks, scratch)?;
        }
        let mut anchored = Vec::new();
        for &record in records {
            anchored.extend(self.anchored_by(record)?);
            assert!(
                record.meta.kind.is_in_oldest_format() || self.format()? >= FORMAT_WITH_SEQUENCES,
                "an older release refuses a lane that it would misread"
            );
            if record.meta.kind.is_large() {
                let anchor = self.large_collection(record)?.anchor;
                if record.meta.kind.value_kind().is_sequence() {
                    assert_eq!(self.check_sequence(&anchor, blocks)?, anchor.raw_bytes);
                } else if record.meta.is_draft() || record.meta.kind == RecordKind::LongString {
                    self.check_unfinished(record, blocks)?;
                } else {
                    self.check_members(record, blocks)?;
                }
                owned.push(anchor.number);
                counted.count_raw_bytes(anchor.raw_bytes.into());
            }
        }
        owned.sort_unstable();
        anchored.sort_unstable();
        assert_eq!(owned, anchored, "each anchor belongs to one key, or has been deleted");
        counted.record_bytes += blocks[first_node..].iter().map(|span| span.size()).sum::<u32>();
        Ok(())
    }

    /// Returns the raw bytes of the elements.
    fn check_sequence(
        &self,
        anchor: &Anchor,
        blocks: &mut Vec<ByteRange>,
    ) -> Result<u32, TxnAbort> {
        let scratch = &Scratch::new();
        anchor.by_weight.check(self, &PlainKeys, blocks, scratch)?;
        anchor.by_name.check_sequence(self, blocks)
    }

    /// Checks a value that need not have two trees that agree.
    fn check_unfinished(
        &self,
        record: HeapRecord,
        blocks: &mut Vec<ByteRange>,
    ) -> Result<(), TxnAbort> {
        let scratch = &Scratch::new();
        let large = self.large_collection(record)?;
        let entries = large.anchor.by_name.check(self, &large.names, blocks, scratch)?;
        large.anchor.by_weight.check(self, &large.weight_keys(), blocks, scratch)?;
        let raw_bytes = entries.into_iter().map(|entry| match large.kind.value_kind() {
            ValueKind::String => entry.value.len() as u32,
            kind => large.member_by_name(entry).raw_bytes(kind),
        });
        assert_eq!(raw_bytes.sum::<u32>(), large.anchor.raw_bytes);
        Ok(())
    }

    fn check_members(
        &self,
        record: HeapRecord,
        blocks: &mut Vec<ByteRange>,
    ) -> Result<(), TxnAbort> {
        let scratch = &Scratch::new();
        let large = self.large_collection(record)?;
        let (anchor, kind) = (large.anchor, large.kind.value_kind());
        assert!(large.len() > 0, "no collection is empty");
        assert_eq!(large.kind, large.record_kind());

        let (mut weights, mut raw_bytes, mut expired) = (Vec::new(), 0, 0);
        for entry in anchor.by_name.check(self, &large.names, blocks, scratch)? {
            let member = large.member_by_name(entry);
            assert_eq!(large.names.hash_in(entry), large.names.hash_of(member.name));
            let is_gone = large.is_gone(self.memory, &member)?;
            weights.extend(member.weight(kind).map(|weight| ((weight, member.name), is_gone)));
            raw_bytes += member.raw_bytes(kind);
            expired += u32::from(is_gone);
        }
        assert_eq!((raw_bytes, expired), (anchor.raw_bytes, anchor.expired));

        let keys = large.weight_keys();
        let entries = anchor.by_weight.check(self, &keys, blocks, scratch)?.into_iter();
        let stored = entries.map(|entry| keys.resolve(self.memory, entry, scratch));
        let stored = stored.collect::<Result<Vec<_>, _>>()?;
        weights.sort_unstable();
        weights.retain(|(entry, is_gone)| !is_gone || stored.binary_search(entry).is_ok());
        let expected = weights.iter().map(|(entry, _)| entry);
        assert!(stored.iter().eq(expected), "the two trees agree, but for members that are gone");
        if kind == ValueKind::Hash {
            assert_eq!(anchor.soonest_expiry_ms, large.first_live_expiry(self.memory)?);
        }
        Ok(())
    }
}

//! The audit of large collections.

use super::WeightKeys;
use crate::block::{ByteRange, HeapRecord, RecordKind};
use crate::entry::ValueKind;
use crate::header::KeyspaceHeader;
use crate::heap::Heap;
use crate::member::read_weight;
use crate::memory::TxnAbort;
use crate::tree::FullKeys;

impl Heap<'_> {
    /// Checks the large collections among `records`, which are all of the lane's. Adds their nodes
    /// to `blocks` and to the counts.
    pub fn check_collections(
        &self,
        records: &[HeapRecord],
        blocks: &mut Vec<ByteRange>,
        counted: &mut KeyspaceHeader,
    ) -> Result<(), TxnAbort> {
        let (first_node, mut owned) = (blocks.len(), self.deleted_collections()?);
        for &number in &owned {
            let anchor = self.anchor(number)?;
            anchor.by_name.check(self, &FullKeys, blocks)?;
            anchor.by_weight.check(self, &WeightKeys(anchor.by_name), blocks)?;
        }
        let mut anchored = Vec::new();
        for &record in records {
            anchored.extend(self.anchored_by(record)?);
            if record.meta.kind.is_large() {
                let anchor = self.large_collection(record)?.anchor;
                self.check_members(record, blocks)?;
                owned.push(anchor.number);
                counted.raw_bytes += anchor.raw_bytes;
            }
        }
        owned.sort_unstable();
        anchored.sort_unstable();
        assert_eq!(owned, anchored, "each anchor belongs to one key, or has been deleted");
        counted.record_bytes += blocks[first_node..].iter().map(|span| span.size()).sum::<u32>();
        Ok(())
    }

    fn check_members(
        &self,
        record: HeapRecord,
        blocks: &mut Vec<ByteRange>,
    ) -> Result<(), TxnAbort> {
        let large = self.large_collection(record)?;
        let (anchor, kind) = (large.anchor, large.kind.value_kind());
        assert!(large.len() > 0, "no collection is empty");
        assert_eq!(large.kind, RecordKind::large(kind, !anchor.by_weight.is_empty()));

        let (mut weights, mut raw_bytes, mut expired) = (Vec::new(), 0, 0);
        for entry in anchor.by_name.check(self, &FullKeys, blocks)? {
            let member = large.member_by_name(entry);
            assert!(entry.key.starts_with(&large.hash_of(member.name)));
            weights.extend(member.weight(kind).map(|weight| (weight, member.name)));
            raw_bytes += member.raw_bytes(kind);
            expired += u32::from(!large.is_live(&member));
        }
        assert_eq!((raw_bytes, expired), (anchor.raw_bytes, anchor.expired));

        let keys = WeightKeys(anchor.by_name);
        let entries = anchor.by_weight.check(self, &keys, blocks)?.into_iter();
        let stored = entries.map(|it| Ok((read_weight(it.key), keys.name(self.memory, it)?)));
        weights.sort_unstable();
        assert!(stored.collect::<Result<Vec<_>, _>>()? == weights, "the two trees agree");
        if kind == ValueKind::Hash {
            assert_eq!(anchor.soonest_expiry_ms, anchor.first_live_expiry(self.memory)?);
        }
        Ok(())
    }
}

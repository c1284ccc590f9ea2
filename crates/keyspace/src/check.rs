//! An audit of every invariant of the layout. It reads the whole lane, so it is for tests.

use crate::block::{BlockContent, ByteRange, DictionarySlot, HeapRecord};
use crate::dictionaries::DictionaryEntry;
use crate::header::{HEAP_START, KeyspaceHeader};
use crate::index::overflows_for;
use crate::index_layout::{IndexBlockId, IndexLevel};
use crate::maintenance::SHRINK_BYTES;
use crate::memory::TxnAbort;
use crate::receipts::ReceiptTable;
use crate::table::{HashTable, OVERLOOKED_RATIO};

impl HashTable<'_> {
    pub fn check(&mut self) -> Result<(), TxnAbort> {
        let header = self.heap.header;
        assert!(header.keys == 0 || header.buckets > 0, "keys have an index");
        assert!(
            header.keys > 0 || header.buckets == 0 || self.heap.has_receipt_root()?,
            "only keys and receipts have an index"
        );

        let compression = header.compression.without_records();
        let KeyspaceHeader {
            buckets, soonest_expiry_ms, last_collection, deleted_collection, ..
        } = header;
        let mut counted = KeyspaceHeader {
            buckets,
            soonest_expiry_ms,
            last_collection,
            deleted_collection,
            bulky_bytes: header.bulky_bytes,
            bulky_due_s: header.bulky_due_s,
            compression,
            ..KeyspaceHeader::EMPTY
        };
        let (mut blocks, mut records) = (Vec::new(), Vec::new());
        for bucket in 0..buckets {
            let contents = self.heap.bucket_contents(bucket)?;
            let overflows = overflows_for(contents.entries.len());
            assert_eq!(contents.overflows.len(), overflows, "a chain is dense");
            let (own_records, own_blocks) = self.blocks_of(bucket)?;
            for span in own_blocks {
                self.check_block(span, bucket, &mut counted)?;
                blocks.push(span);
            }
            records.extend(own_records);
        }
        self.heap.check_collections(&records, &mut blocks, &mut counted)?;
        self.check_receipts(&mut blocks, &mut counted)?;
        assert_eq!(counted, header);
        for slot in DictionarySlot::all() {
            let is_needed =
                header.compression.records(slot) > 0 || compression.active_slot() == Some(slot);
            assert!(
                !is_needed || compression.occupied_slots().any(|it| it == slot),
                "{slot:?} has a dictionary"
            );
        }
        self.check_free_map(blocks);
        self.check_bulky_keys(&records)
    }

    fn check_receipts(
        &mut self,
        blocks: &mut Vec<ByteRange>,
        counted: &mut KeyspaceHeader,
    ) -> Result<(), TxnAbort> {
        let (receipts, mut bytes) = (ReceiptTable::open(&mut self.heap, 0)?, 0);
        for bucket in receipts.all_buckets()? {
            for placed in receipts.used_slots(bucket)? {
                let found = match placed.slot.is_earlier() {
                    true => receipts.find_earlier(placed.slot.id())?,
                    false => receipts.find_latest(placed.slot.id())?,
                };
                assert_eq!(found.map(|it| it.offset), Some(placed.offset), "each slot is found");
                if placed.slot.is_earlier() {
                    let found = receipts.find_reply(placed.slot.id())?.map(|it| it.offset);
                    assert_eq!(found, Some(placed.offset), "a ticket has one receipt or note");
                }
            }
            for span in receipts.blocks_of(bucket)? {
                let block = receipts.heap.block(span.end)?;
                assert!(
                    matches!(block.content, BlockContent::Receipts { .. }) && block.span == span
                );
                bytes += span.size();
                blocks.push(span);
            }
        }
        assert_eq!(bytes, receipts.root.bytes(), "the root counts the blocks of receipts");
        counted.index_bytes += bytes;
        Ok(())
    }

    fn check_bulky_keys(&mut self, records: &[HeapRecord]) -> Result<(), TxnAbort> {
        let (mut all_bytes, mut listed_bytes, mut overlooked_bytes) = (0, 0, 0);
        for &record in records {
            let Some(key) = self.as_bulky(record)? else { continue };
            let hash = self.hash_of(record)?;
            let free_map = self.heap.free_map();
            let listed = free_map.bulky_keys().get(hash.0);
            let is_unknown = |run: ByteRange| (run.start..run.end).contains(&record.span.start);
            match listed {
                Some(listed) => assert_eq!(listed, key, "a bulky key is listed as it is"),
                None => assert!(free_map.unknown_ranges().any(is_unknown), "{key:?} is listed"),
            }
            all_bytes += key.bytes;
            listed_bytes += listed.map_or(0, |it| u64::from(it.bytes));
            if key.due_ms / 1000 < u64::from(self.heap.header.bulky_due_s) {
                overlooked_bytes += key.bytes;
            }
        }
        // A step makes the summary before it shrinks the lane. During a survey no step can, so the lane
        // may have had any of its lengths then.
        let mut length = self.heap.memory.greatest_length();
        if self.heap.free_map().unknown_bytes() == 0 {
            length = length.min(self.heap.memory.length().saturating_add(SHRINK_BYTES));
        }
        assert!(overlooked_bytes <= length / OVERLOOKED_RATIO, "little is overlooked");
        assert_eq!(self.heap.free_map().bulky_keys().bytes(), listed_bytes, "no other is listed");
        assert!(all_bytes <= self.heap.header.bulky_bytes, "the header counts every bulky key");
        Ok(())
    }

    fn check_block(
        &self,
        span: ByteRange,
        bucket: u32,
        counted: &mut KeyspaceHeader,
    ) -> Result<(), TxnAbort> {
        let block = self.heap.block(span.end)?;
        assert_eq!(block.span, span, "a block's trailer gives its size");
        match block.content {
            BlockContent::Record(meta) => {
                let record = HeapRecord { span, meta };
                let found = self.heap.find(
                    self.heap.bytes(record.key())?,
                    self.hash_of(record)?,
                    |kind| kind.is_key() == meta.kind.is_key(),
                )?;
                assert_eq!(
                    found.map(|found| found.record.span),
                    Some(span),
                    "the index finds every record"
                );
                if meta.kind.is_key() {
                    counted.keys += 1;
                    counted.compression.count(Some(meta), 1);
                    counted.expiring_keys += u32::from(meta.has_any_expiry());
                    counted.expiring_bytes += meta.expiring_bytes(meta.size());
                    counted.count_raw_bytes(meta.raw_bytes().into());
                    counted.record_bytes += span.size();
                    return Ok(());
                }
            }
            BlockContent::Index(IndexBlockId { level: IndexLevel::Overflow, number }) => {
                assert_eq!(number, bucket)
            }
            BlockContent::Dictionary { slot, .. } => {
                assert_eq!(DictionaryEntry::read(self.heap.memory, slot)?.block(), span)
            }
            BlockContent::Index(index_block) => {
                assert_eq!(self.heap.start_of(index_block)?, span.start)
            }
            BlockContent::Node(_) | BlockContent::Receipts { .. } => {
                panic!("the index leads to {block:?}")
            }
        }
        counted.index_bytes += span.size();
        Ok(())
    }

    /// Every byte under the top is in one block, or in one hole, or is free and in an unknown range.
    fn check_free_map(&mut self, mut blocks: Vec<ByteRange>) {
        let length = self.heap.memory.length();
        let free_map = self.heap.free_map();
        let (top, holes) = (free_map.top(), free_map.holes());
        assert!(top <= length || length == 0, "the top is within the length");
        assert_eq!(holes.iter().map(ByteRange::size).sum::<u32>(), holes.bytes());
        assert_eq!(
            free_map.unknown_ranges().map(ByteRange::size).sum::<u32>(),
            free_map.unknown_bytes()
        );
        for hole in holes.iter() {
            assert!(hole.end < top && holes.starting_at(hole.end).is_none(), "{hole:?} is merged");
            assert_eq!(holes.ending_at(hole.end), Some(hole));
        }
        assert!(holes.fitting(0).all(|hole| holes.starting_at(hole.start) == Some(hole)));

        blocks.extend(holes.iter().chain([ByteRange::starting_at(top, 0)]));
        blocks.sort_unstable_by_key(|span| span.start);
        let (mut reached, mut unknown) = (HEAP_START, free_map.unknown_ranges().peekable());
        for span in blocks {
            assert!(reached <= span.start, "{span:?} overlaps nothing");
            while unknown.next_if(|run| run.end <= reached).is_some() {}
            let run = unknown.peek();
            let is_unknown = run.is_some_and(|run| run.start <= reached && span.start <= run.end);
            assert!(reached == span.start || is_unknown, "the bytes below {span:?} are lost");
            reached = span.end;
        }
        assert_eq!(reached, top, "nothing lies above the top");
    }
}

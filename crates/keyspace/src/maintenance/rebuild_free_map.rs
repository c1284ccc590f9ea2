//! The survey that rebuilds a lane's free map, its list of bulky keys and its times of expiry, after a reset.
//!
//! To read each record as the index names it would fetch and verify a page for every key. So the first pass only lists
//! where the records end, and then reads them in the order of the heap. It passes over those that clients have
//! rewritten meanwhile. If one of those is an anchor, its trees stay unknown, and further passes read every record.

use super::StepBudget;
use crate::block::{ByteRange, HeapRecord, TreeId, TreeRole};
use crate::free_map::RecordEnds;
use crate::header::HEAP_START;
use crate::memory::TxnAbort;
use crate::receipts::ReceiptTable;
use crate::table::HashTable;

/// So many records are read between two looks at the budget.
const RECORDS_PER_RUN: usize = 32;
/// What it costs to list a record's end, and to read a record whose page is at hand.
const LISTING_COST: u32 = 8;
const NEIGHBOUR_COST: u32 = 16;
/// A record of this size has its trailer in a page of its own.
const PAGE_BYTES: u32 = 1024;

#[derive(Clone, Copy, Debug, Default)]
enum SurveyStage {
    #[default]
    Listing,
    /// The listed records that end at this offset or later have yet to be read.
    Reading(u32),
    Repeating,
}

/// How far the survey has come.
#[derive(Clone, Debug, Default)]
pub struct FreeMapSurvey {
    stage: SurveyStage,
    /// Whether it has met a damaged tree.
    pub(super) is_stuck: bool,
    bucket_cursor: u32,
    /// The next bucket of receipts. Each pass over the index is followed by one over those.
    receipt_cursor: Option<u32>,
    /// The trees whose anchors the survey has met, and which it has yet to finish. The last is next.
    trees: Vec<TreeId>,
    /// Where the survey goes on in that tree.
    next_key: Vec<u8>,
}

impl HashTable<'_> {
    /// Marks the blocks of each bucket as used, and those of the trees that hang from it, until no
    /// range is unknown or the budget is spent.
    pub(super) fn rebuild_free_map(
        &mut self,
        survey: &mut FreeMapSurvey,
        budget: &mut StepBudget,
    ) -> Result<(), TxnAbort> {
        while !budget.is_spent() {
            let Some(run) = self.heap.free_map().unknown_ranges().next() else {
                self.heap.free_map().record_ends = RecordEnds::default();
                *survey = FreeMapSurvey::default();
                break;
            };
            // Which bytes a damaged tree has cannot be known, so the survey waits until it is deleted.
            if let Some(&id) = survey.trees.last()
                && let Some((_, true)) = self.heap.tree(id)?
            {
                survey.is_stuck = true;
                break;
            }
            if self.has_seen_every_block() {
                self.heap.release(run);
                budget.spend(StepBudget::READ_COST);
                continue;
            }
            for block in self.next_blocks(survey, budget)? {
                self.heap.free_map().mark_used(block);
                budget.spend(2 * StepBudget::READ_COST);
            }
            budget.spend(StepBudget::READ_COST);
        }
        Ok(())
    }

    fn next_blocks(
        &mut self,
        survey: &mut FreeMapSurvey,
        budget: &mut StepBudget,
    ) -> Result<Vec<ByteRange>, TxnAbort> {
        if let Some(id) = survey.trees.pop() {
            let key = std::mem::take(&mut survey.next_key);
            let Some((tree, _)) = self.heap.tree(id)? else { return Ok(Vec::new()) };
            let (blocks, next_key) = tree.blocks_around(self.heap.memory, &key)?;
            if let Some(next_key) = next_key {
                survey.trees.push(id);
                survey.next_key = next_key;
            }
            return Ok(blocks);
        }
        if let Some(cursor) = survey.receipt_cursor.take()
            && let receipts = ReceiptTable::open(&mut self.heap, 0)?
            && receipts.root.has_table()
        {
            let bucket;
            (bucket, survey.receipt_cursor) = receipts.walk(cursor)?;
            return receipts.blocks_of(bucket);
        }
        if let SurveyStage::Reading(start) = survey.stage {
            return self.read_listed_records(start, survey, budget).map(|()| Vec::new());
        }
        let bucket;
        (bucket, survey.bucket_cursor) = self.heap.bucket_at(survey.bucket_cursor);
        survey.receipt_cursor = (survey.bucket_cursor == 0).then_some(0);
        if let SurveyStage::Repeating = survey.stage {
            let (records, blocks) = self.blocks_of(bucket)?;
            records.into_iter().try_for_each(|record| self.note_record(record, survey))?;
            return Ok(blocks);
        }
        let contents = self.heap.bucket_contents(bucket)?;
        self.heap.free_map().list_record_ends(contents.entries.iter().map(|it| it.record_end));
        budget.spend(contents.entries.len() as u32 * LISTING_COST);
        if survey.bucket_cursor == 0 {
            survey.stage = SurveyStage::Reading(0);
        }
        self.index_blocks_of(bucket, &contents.overflows)
    }

    /// Reads the next few listed records that are still unknown, and marks them as used.
    fn read_listed_records(
        &mut self,
        start: u32,
        survey: &mut FreeMapSurvey,
        budget: &mut StepBudget,
    ) -> Result<(), TxnAbort> {
        let ends = self.heap.free_map().record_ends.next_from(start, RECORDS_PER_RUN);
        let next = ends.last().and_then(|last| last.checked_add(1));
        survey.stage = next.map_or(SurveyStage::Repeating, SurveyStage::Reading);
        // Records that follow each other are marked as one block.
        let (mut unknown, mut runs) = (None::<ByteRange>, Vec::<ByteRange>::new());
        for end in ends {
            if unknown.is_none_or(|it| it.end < end) {
                unknown = self.heap.free_map().unknown_range_at(end.wrapping_sub(1));
            }
            if unknown.is_none() {
                continue;
            }
            let record = self.heap.record(end)?;
            self.note_record(record, survey)?;
            let pages_cost =
                record.span.size().min(PAGE_BYTES) * StepBudget::READ_COST / PAGE_BYTES;
            budget.spend(NEIGHBOUR_COST + pages_cost);
            match runs.last_mut() {
                Some(run) if run.end == record.span.start => run.end = end,
                _ => runs.push(record.span),
            }
        }
        for run in runs {
            self.heap.free_map().mark_used(run);
            budget.spend(NEIGHBOUR_COST);
        }
        Ok(())
    }

    /// Notes all that the free map keeps of a record, but for its bytes.
    fn note_record(
        &mut self,
        record: HeapRecord,
        survey: &mut FreeMapSurvey,
    ) -> Result<(), TxnAbort> {
        if record.meta.has_any_expiry() {
            let hash = self.hash_of(record)?;
            self.note_due_time(hash, self.due_ms(record)?);
            // The header has counted it already.
            if let Some(key) = self.as_bulky(record)? {
                self.heap.free_map().set_bulky(hash.0, Some(key));
            }
        }
        let number = self.heap.anchored_by(record)?;
        let trees = number.iter().flat_map(|&it| TreeRole::ALL.map(|role| TreeId::new(it, role)));
        survey.trees.extend(trees);
        Ok(())
    }

    /// The header counts the bytes in use. Once the free map accounts for as many, the unknown
    /// ranges can hold no block, however keys have moved between buckets meanwhile.
    fn has_seen_every_block(&mut self) -> bool {
        let used_bytes = self.heap.header.used_bytes();
        let free_map = self.heap.free_map();
        free_map.top() - HEAP_START - free_map.holes().bytes() - free_map.unknown_bytes()
            == used_bytes
    }

    /// The records of `bucket`, and the blocks of those and of its part of the index. Every block but
    /// a node or one of receipts belongs to exactly one bucket, and the dictionaries to the first.
    pub fn blocks_of(&self, bucket: u32) -> Result<(Vec<HeapRecord>, Vec<ByteRange>), TxnAbort> {
        let contents = self.heap.bucket_contents(bucket)?;
        let mut blocks = self.index_blocks_of(bucket, &contents.overflows)?;
        let records = self.heap.records(&contents.entries)?;
        blocks.extend(records.iter().map(|record| record.span));
        Ok((records, blocks))
    }

    fn index_blocks_of(&self, bucket: u32, overflows: &[u32]) -> Result<Vec<ByteRange>, TxnAbort> {
        let mut blocks = self.heap.index_blocks_of(bucket, overflows)?;
        if bucket == 0 {
            blocks.extend(self.heap.dictionaries()?.iter().map(|(_, entry)| entry.block()));
        }
        Ok(blocks)
    }
}

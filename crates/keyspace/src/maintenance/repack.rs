//! Repacking gives a lane its node's newest dictionary, and brings the records up to date with it.
//!
//! A *pass* goes over the index. It rewrites a record if that makes it clearly smaller, or if its
//! dictionary is *retiring*: too old, or in the slot that the next dictionary will need. A pass is
//! slow enough to cost next to nothing, but each record that it rewrites earns it more work. So it
//! hurries only while there is something to gain. No pass begins in a lane that has not changed.

use compression::{Codec, MIN_VALUE_BYTES};
use probes::{RarePath, Rule, follows_rule, reach};

use super::{MaintenanceBacklog, StepBudget};
use crate::block::{DictionarySlot, HeapRecord, RecordMeta, ValueStorage};
use crate::compressor::ValueCompressor;
use crate::header::CompressionHeader;
use crate::index::KeyLocation;
use crate::key::SeededHash;
use crate::memory::TxnAbort;
use crate::table::HashTable;

/// A record is rewritten if that saves one part in this many.
const MIN_GAIN_RATIO: u32 = 16;
/// The work that a lane may do with nothing gained. Trying a value costs its length.
const IDLE_WORK_PER_MS: i64 = 5;
/// A rewrite earns this many times its cost, so a pass hurries if one record in about 100 gains.
const WORK_PER_REWRITE: i64 = 8;
/// The most work that can be earned in advance, by waiting and by rewriting.
const MAX_IDLE_CREDIT: i64 = 100 * IDLE_WORK_PER_MS;
const MAX_CREDIT: i64 = 256 << 10;

/// The progress of repacking. Losing it costs only time.
#[derive(Clone, Debug, Default)]
pub struct RepackState {
    pass: Option<RepackPass>,
    /// How things stood when the last pass began.
    passed: Option<(CompressionHeader, u32, Option<Codec>)>,
    /// The work that the pass may do. A large value makes it negative.
    credit: i64,
    credited_ms: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct RepackPass {
    cursor: u32,
    /// How many records of the cursor's bucket are done. A bucket can hold too much for one step.
    done: usize,
}

impl HashTable<'_> {
    pub fn repack(
        &mut self,
        compressor: &mut ValueCompressor,
        state: &mut RepackState,
    ) -> Result<MaintenanceBacklog, TxnAbort> {
        if self.heap.header.keys == 0 {
            return Ok(MaintenanceBacklog::Clear);
        }
        if compressor.sampler.wants_stored() {
            self.sample_bucket(compressor)?;
        }
        let retiring = self.update_dictionaries(compressor)?;
        let header = self.heap.header;
        if header.compression.occupied_slots().next().is_none() {
            *state = RepackState::default();
            return Ok(MaintenanceBacklog::Clear);
        }
        let standing = Some((header.compression, header.record_bytes, compressor.codec));
        if state.pass.is_none() && (state.passed != standing || !retiring.is_empty()) {
            (state.pass, state.passed) = (Some(RepackPass::default()), standing);
        }

        let waited_ms =
            self.now_ms.saturating_sub(std::mem::replace(&mut state.credited_ms, self.now_ms));
        let earned = waited_ms.min(1000) as i64 * IDLE_WORK_PER_MS;
        state.credit = state.credit.max(MAX_IDLE_CREDIT.min(state.credit + earned));
        let mut budget = StepBudget::FULL;
        while let Some(pass) = state.pass
            && (state.credit > 0 || !retiring.is_empty() || compressor.is_thorough)
        {
            if budget.is_spent() {
                return Ok(MaintenanceBacklog::Urgent);
            }
            state.pass =
                self.repack_bucket(compressor, pass, &retiring, &mut state.credit, &mut budget)?;
        }
        Ok(MaintenanceBacklog::Clear)
    }

    /// Chooses the active dictionary, adds it if it is new, and frees those that nothing uses.
    /// Returns the slots that are retiring.
    fn update_dictionaries(
        &mut self,
        compressor: &ValueCompressor,
    ) -> Result<Vec<DictionarySlot>, TxnAbort> {
        let now_ms = self.now_ms;
        let is_obsolete = |trained_ms: u64| {
            compressor.codec.is_none()
                || u128::from(now_ms.saturating_sub(trained_ms))
                    > compressor.max_dictionary_age.as_millis()
        };
        let newest = compressor.newest.as_ref().filter(|newest| {
            let least_bytes = newest.dictionary.bytes().len() as u64
                * u64::from(compressor.min_data_per_dictionary);
            !is_obsolete(newest.trained_ms) && self.heap.header.written_bytes() >= least_bytes
        });
        let mut active = self.heap.header.compression.active_slot();
        if let Some(newest) = newest {
            active = self.heap.add_dictionary(&newest.dictionary, newest.trained_ms)?.or(active);
        }
        let entries = self.heap.dictionaries()?;
        let obsolete = entries.iter().filter(|(_, entry)| is_obsolete(entry.trained_ms));
        let mut retiring: Vec<_> = obsolete.map(|&(slot, _)| slot).collect();
        active = active.filter(|slot| !retiring.contains(slot));
        self.heap.header.compression.set_active(active);

        // A dictionary stays for as long as any record needs it. [keep-dictionary]
        let counts = self.heap.header.compression;
        let is_needed = |slot| counts.records(slot) > 0 && follows_rule(Rule::KeepDictionary);
        for &(slot, _) in
            entries.iter().filter(|&&(slot, _)| Some(slot) != active && !is_needed(slot))
        {
            reach(RarePath::DictionaryRetired);
            self.heap.remove_dictionary(slot)?;
            retiring.retain(|&other| other != slot);
        }
        if retiring.is_empty() && self.heap.header.compression.free_slot().is_none() {
            let inactive = counts.occupied_slots().filter(|&slot| Some(slot) != active);
            retiring.extend(inactive.min_by_key(|&slot| counts.records(slot)));
        }
        Ok(retiring)
    }

    /// Goes on through one bucket. Returns where the pass has got to, unless it has ended.
    fn repack_bucket(
        &mut self,
        compressor: &mut ValueCompressor,
        RepackPass { cursor, done }: RepackPass,
        retiring: &[DictionarySlot],
        credit: &mut i64,
        budget: &mut StepBudget,
    ) -> Result<Option<RepackPass>, TxnAbort> {
        let (bucket, next) = self.heap.bucket_at(cursor);
        budget.spend(StepBudget::READ_COST);
        for (done, record) in self.records_in(bucket)?.into_iter().enumerate().skip(done) {
            if budget.is_spent() {
                return Ok(Some(RepackPass { cursor, done }));
            }
            let must_move = record.meta.dictionary().is_some_and(|slot| retiring.contains(&slot));
            let (mut cost, mut has_gained) = (StepBudget::READ_COST, false);
            if must_move || self.may_gain(compressor, record.meta) {
                cost += record.meta.written_value_bytes();
                has_gained = self.repack_record(compressor, record, must_move)?;
            }
            budget.spend(cost + if has_gained { StepBudget::CHANGE_COST } else { 0 });
            let change = i64::from(cost) * if has_gained { WORK_PER_REWRITE } else { -1 };
            *credit = (*credit + change).clamp(-8 * MAX_CREDIT, MAX_CREDIT);
        }
        Ok((next != 0).then_some(RepackPass { cursor: next, done: 0 }))
    }

    fn may_gain(&self, compressor: &ValueCompressor, meta: RecordMeta) -> bool {
        let Some(active) = self.heap.header.compression.active_slot() else { return false };
        match meta.storage {
            ValueStorage::Plain => {
                meta.kind.is_compressible() && meta.value_bytes as usize >= MIN_VALUE_BYTES
            }
            ValueStorage::Pinned => false,
            ValueStorage::Compressed(value) => {
                let wanted = compressor.codec_for(value.raw_bytes as usize);
                value.slot != active || (value.codec, wanted) == (Codec::Fast, Some(Codec::Tight))
            }
        }
    }

    /// Returns whether the record was rewritten. Its value is the same, so no key has changed.
    fn repack_record(
        &mut self,
        compressor: &mut ValueCompressor,
        old: HeapRecord,
        must_move: bool,
    ) -> Result<bool, TxnAbort> {
        let Some(value) = self.copy_of_value(compressor, old)? else { return Ok(false) };
        let (storage, stored) = compressor.compress(&self.heap, old.meta.kind, &value)?;
        let meta = RecordMeta { storage, value_bytes: stored.len() as u32, ..old.meta };
        if !must_move && meta.size() >= old.span.size() - old.span.size() / MIN_GAIN_RATIO {
            return Ok(false);
        }
        reach(RarePath::RecordRepacked);
        let key = self.heap.bytes(old.key())?.to_vec();
        let (hash, KeyLocation { entry_offset, .. }) = self.locate(old)?;
        let span = self.heap.reallocate(old.span, meta.size())?;
        self.write_record(HeapRecord { span, meta }, &key, stored)?;
        self.heap.repoint(entry_offset, span.end)?;
        self.recount(hash, Some(old.meta), Some(HeapRecord { span, meta }))?;
        Ok(true)
    }

    /// Offers the sampler the values of a bucket that is chosen by the time, or some of them.
    fn sample_bucket(&mut self, compressor: &mut ValueCompressor) -> Result<(), TxnAbort> {
        let random = SeededHash::of(&self.now_ms.to_le_bytes(), self.seed).value;
        let mut budget = StepBudget(4 * StepBudget::FULL.0);
        let mut records = self.records_in(self.heap.bucket_at(random as u32).0)?;
        let first = (random >> 32) as usize % records.len().max(1);
        records.rotate_left(first);
        for record in records {
            if !budget.is_spent()
                && record.meta.kind.is_compressible()
                && let Some(value) = self.copy_of_value(compressor, record)?
            {
                compressor.sampler.offer_stored(self.hash_of(record)?, &value);
                budget.spend(value.len() as u32);
            }
        }
        Ok(())
    }

    /// A value that is beyond repair gives `None`, so that it does not hold up the others.
    fn copy_of_value(
        &mut self,
        compressor: &mut ValueCompressor,
        record: HeapRecord,
    ) -> Result<Option<Vec<u8>>, TxnAbort> {
        match compressor.value_of(self.heap.memory, record, None) {
            Err(TxnAbort::DamagedValue) => Ok(None),
            value => value.map(|value| Some(value.to_vec())),
        }
    }
}

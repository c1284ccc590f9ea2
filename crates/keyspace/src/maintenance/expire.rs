//! Reclaiming keys that have expired and that nobody asks for.
//!
//! A sweep goes round the index in laps, and rests while no key can have expired: a lap notes the
//! soonest expiry that it sees, and the header the soonest that is set meanwhile. Its pace follows
//! its luck. A few keys are looked at on every call, and each expired one pays for looking at more.

use super::StepBudget;
use crate::block::HeapRecord;
use crate::index::KeyLocation;
use crate::memory::TxnAbort;
use crate::table::HashTable;

/// The looks that an expired key pays for: above one such key in this many, the sweep hurries.
const SAMPLES_PER_HIT: u32 = 64;
/// The most looks that luck can save up.
const MAX_SAMPLE_CREDIT: u32 = 64 * SAMPLES_PER_HIT;
/// The looks of an unhurried call, in a small lane.
const BASE_SAMPLES: u32 = 64;
/// The most unhurried calls that a lap takes, in a large lane.
const MAX_CALLS_PER_PASS: u32 = 1024;
/// A deletion that is rolled back may return a key that the lap did not see, so every rest ends.
const MAX_IDLE_MS: u64 = 3_600_000;

#[derive(Clone, Debug, Default)]
pub struct ExpiryScan {
    pass: Option<ExpiryPass>,
    /// No key that the last lap saw expires before this.
    idle_until_ms: u64,
    /// How many more keys to look at before waiting for the next call.
    samples_left: u32,
}

#[derive(Clone, Copy, Debug)]
struct ExpiryPass {
    cursor: u32,
    /// Reclaimed keys count too: the step may yet be rolled back, so another lap must follow.
    soonest_ms: u64,
}

impl HashTable<'_> {
    pub(super) fn expire(
        &mut self,
        sweep: &mut ExpiryScan,
        budget: &mut StepBudget,
    ) -> Result<(), TxnAbort> {
        let Some(mut pass) = sweep.pass.take().or_else(|| self.begin_expiry_pass(sweep)) else {
            return Ok(());
        };
        if sweep.samples_left == 0 {
            sweep.samples_left = BASE_SAMPLES.max(self.heap.header.keys / MAX_CALLS_PER_PASS);
        }
        while sweep.samples_left > 0 && !budget.is_spent() {
            if self.heap.header.expiring_keys > 0 {
                self.expire_bucket(&mut pass, &mut sweep.samples_left, budget)?;
            }
            if pass.cursor == 0 || self.heap.header.expiring_keys == 0 {
                let latest_ms = self.now_ms.saturating_add(MAX_IDLE_MS);
                sweep.idle_until_ms = pass.soonest_ms.min(latest_ms);
                if self.now_ms > sweep.idle_until_ms {
                    // The next lap is due at once, but in a transaction of its own.
                    budget.spend(u32::MAX);
                }
                return Ok(());
            }
        }
        sweep.pass = Some(pass);
        Ok(())
    }

    fn begin_expiry_pass(&mut self, sweep: &ExpiryScan) -> Option<ExpiryPass> {
        let header = &mut self.heap.header;
        if header.expiring_keys == 0 {
            return None;
        }
        if self.now_ms > header.soonest_expiry_ms {
            header.soonest_expiry_ms = u64::MAX;
        } else if self.now_ms <= sweep.idle_until_ms {
            return None;
        }
        Some(ExpiryPass { cursor: 0, soonest_ms: u64::MAX })
    }

    fn expire_bucket(
        &mut self,
        pass: &mut ExpiryPass,
        samples: &mut u32,
        budget: &mut StepBudget,
    ) -> Result<(), TxnAbort> {
        let bucket;
        (bucket, pass.cursor) = self.heap.bucket_at(pass.cursor);
        let records = self.records_in(bucket)?;
        *samples = samples.saturating_sub(records.len().max(1) as u32);
        budget.spend((1 + records.len() as u32) * StepBudget::READ_COST);

        for HeapRecord { span, meta } in records.into_iter().rev() {
            pass.soonest_ms = pass.soonest_ms.min(meta.expires_at_ms.unwrap_or(u64::MAX));
            if meta.has_expired(self.now_ms) {
                self.reclaim(HeapRecord { span, meta })?;
                budget.spend(StepBudget::CHANGE_COST);
                *samples += SAMPLES_PER_HIT.min(MAX_SAMPLE_CREDIT.saturating_sub(*samples));
            }
        }
        Ok(())
    }

    fn reclaim(&mut self, record: HeapRecord) -> Result<(), TxnAbort> {
        let hash = self.hash_of(record)?;
        self.delete(
            hash,
            KeyLocation { entry_offset: self.heap.entry_offset_of(hash, record.span.end)?, record },
        )
    }
}

//! Giving one key's value to another.

use crate::block::{HeapRecord, RecordMeta};
use crate::key::LookupKey;
use crate::memory::TxnAbort;
use crate::meter::WorkMeter;
use crate::operations::Keyspace;

impl Keyspace<'_> {
    /// Gives the value and the expiry of `from` to `to`, which must be another key. Returns whether
    /// `from` existed. The time does not depend on the size of a large collection.
    pub fn rename<'k>(
        &mut self,
        from: impl Into<LookupKey<'k>>,
        to: impl Into<LookupKey<'k>>,
    ) -> Result<bool, TxnAbort> {
        let (from, to) = (from.into(), to.into());
        let Some(record) = self.find_record(from)? else { return Ok(false) };
        if record.meta.kind.is_large() {
            let mut heap = self.open()?.heap;
            // The new name may be in a bucket that the audit has passed.
            if heap.header.is_suspect()
                && !heap.is_known_sound(&heap.large_collection(record)?.anchor)
            {
                heap.memory.free_map().verdicts.covers_pass = false;
            }
            return self.move_record(from, record, to, record.meta).map(|()| true);
        }
        let value = self.value_of(record)?.to_vec();
        // The new record can then reuse the space of the old.
        self.remove(from)?;
        self.put_like(to, record.meta, &value).map(|()| true)
    }

    /// Gives the value of the `record` of `from` to `to`, with the kind and the expiry of `meta`.
    pub(crate) fn move_record(
        &mut self,
        from: LookupKey<'_>,
        record: HeapRecord,
        to: LookupKey<'_>,
        meta: RecordMeta,
    ) -> Result<(), TxnAbort> {
        let value = self.value_of(record)?.to_vec();
        // The lane must not be left without a key, or a large collection would be freed with all else.
        self.put_like(to, meta, &value)?;
        self.with_table(|table| {
            let (hash, found) = table.look_up(from)?;
            table.delete_record(hash, found.expect("the key has just been read"))
        })
    }

    /// Gives `to`, which must be another key, a copy of the value and the expiry of `from`. Returns
    /// whether `from` existed.
    pub fn copy<'k, M: WorkMeter>(
        &mut self,
        from: impl Into<LookupKey<'k>>,
        to: impl Into<LookupKey<'k>>,
        meter: &M,
    ) -> Result<bool, M::Error> {
        let (from, to) = (from.into(), to.into());
        let Some(record) = self.find_record(from)? else { return Ok(false) };
        let is_in_pieces = !record.meta.kind.value_kind().has_members() || meter.is_patient();
        if record.meta.kind.is_large() && is_in_pieces {
            self.remove(to)?;
            let mut cursor = Some(0);
            while let Some(start) = cursor {
                cursor = meter.in_piece(|| {
                    let piece =
                        self.read_piece(from, start, meter)?.expect("the key has just been read");
                    self.write_piece(to, &piece.value, piece.expires_at_ms, meter)
                        .map(|()| piece.next_cursor)
                })?;
                self.end_command();
            }
        } else if record.meta.kind.is_large() {
            self.copy_large(from, to, record.meta.kind.value_kind(), meter)?;
        } else {
            let value = self.value_of(record)?.to_vec();
            meter.charge(value.len())?;
            self.put_like(to, record.meta, &value)?;
        }
        Ok(true)
    }

    /// Makes `key` hold `value`, with the kind and the expiry of another record.
    fn put_like(
        &mut self,
        key: LookupKey<'_>,
        other: RecordMeta,
        value: &[u8],
    ) -> Result<(), TxnAbort> {
        self.put_record(key, other.kind, value, other.expires_at_ms)?;
        self.require_format_of(other.kind)?;
        if other.kind.has_expiring_fields() { self.expect_expiry(key, self.now_ms) } else { Ok(()) }
    }
}

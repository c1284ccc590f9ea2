//! Taking a lane's dictionaries along when its keys are copied into another, so that each value can be
//! stored there in as few bytes.

use compression::{Dictionary, DictionaryId};

use crate::block::DictionarySlot;
use crate::dictionaries::DictionaryEntry;
use crate::memory::TxnAbort;
use crate::operations::Keyspace;

impl Keyspace<'_> {
    /// The dictionaries that save more than their own size in the keys that `is_copied` accepts. This
    /// reads the whole index.
    pub fn dictionaries_worth_copying(
        &mut self,
        is_copied: impl Fn(&[u8]) -> bool,
    ) -> Result<Vec<Dictionary>, TxnAbort> {
        let table = self.open()?;
        let (heap, entries) = (&table.heap, table.heap.dictionaries()?);
        let mut saved_bytes = [0; DictionarySlot::COUNT];
        for bucket in (0..heap.header.buckets).take_while(|_| !entries.is_empty()) {
            for record in table.records_in(bucket)? {
                if let Some(slot) = record.meta.dictionary()
                    && is_copied(heap.bytes(record.key())?)
                {
                    saved_bytes[slot.index()] +=
                        u64::from(record.meta.written_value_bytes() - record.meta.value_bytes);
                }
            }
        }
        (entries.into_iter())
            .filter(|(slot, entry)| saved_bytes[slot.index()] > entry.block().size().into())
            .map(|(_, entry)| entry.load(heap.memory))
            .collect()
    }

    /// The dictionary with which the value of `key` is compressed, if it is.
    pub fn dictionary_of(&mut self, key: &[u8]) -> Result<Option<DictionaryId>, TxnAbort> {
        let slot = self.find_record(key.into())?.and_then(|record| record.meta.dictionary());
        slot.map(|slot| Ok(DictionaryEntry::read(self.memory, slot)?.id())).transpose()
    }

    /// Compresses later writes with `dictionary`, whose age starts now. Nothing changes if the lane
    /// has no key, or no slot or room for another dictionary.
    pub fn use_dictionary(&mut self, dictionary: &Dictionary) -> Result<(), TxnAbort> {
        self.with_table(|table| {
            if table.heap.header.keys > 0
                && let Some(slot) = table.heap.add_dictionary(dictionary, table.now_ms)?
            {
                table.heap.header.compression.set_active(Some(slot));
            }
            Ok(())
        })
    }
}

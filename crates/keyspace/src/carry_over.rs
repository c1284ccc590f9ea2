//! Taking a lane's dictionaries along when its keys are copied into another, so that each value can be
//! stored there in as few bytes.

use compression::{Dictionary, DictionaryId};

use crate::block::DictionarySlot;
use crate::compressor::TrainedDictionary;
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
        let slot = self.find_as_stored(key.into())?.and_then(|record| record.meta.dictionary());
        slot.map(|slot| Ok(DictionaryEntry::read(self.memory, slot)?.id())).transpose()
    }

    /// Compresses later writes with `dictionary`, whose age starts now. Nothing changes if the lane
    /// has no key, or no slot or room for another dictionary.
    pub fn use_dictionary(&mut self, dictionary: &Dictionary) -> Result<(), TxnAbort> {
        self.activate(dictionary, None)
    }

    /// The active dictionary, if a copy in each of so many `lanes` would take less than compression saves here.
    pub fn dictionary_to_pass_on(
        &mut self,
        lanes: usize,
    ) -> Result<Option<TrainedDictionary>, TxnAbort> {
        let saved_bytes = self.usage()?.saved_bytes;
        let Some(slot) = self.open()?.heap.header.compression.active_slot() else {
            return Ok(None);
        };
        let entry = DictionaryEntry::read(self.memory, slot)?;
        if saved_bytes <= u64::from(entry.block().size()) * lanes as u64 {
            return Ok(None);
        }
        let dictionary = entry.load(self.memory)?;
        Ok(Some(TrainedDictionary { dictionary, trained_ms: entry.trained_ms }))
    }

    /// Takes up another lane's dictionary with its age, unless this lane has an active one. Returns false if
    /// that must wait for the lane's first key.
    pub fn inherit_dictionary(&mut self, inherited: &TrainedDictionary) -> Result<bool, TxnAbort> {
        let header = self.open()?.heap.header;
        if header.compression.active_slot().is_none() {
            self.activate(&inherited.dictionary, Some(inherited.trained_ms))?;
        }
        Ok(header.keys > 0)
    }

    fn activate(
        &mut self,
        dictionary: &Dictionary,
        trained_ms: Option<u64>,
    ) -> Result<(), TxnAbort> {
        self.with_table(|table| {
            let trained_ms = trained_ms.unwrap_or(table.now_ms);
            if table.heap.header.keys > 0
                && let Some(slot) = table.heap.add_dictionary(dictionary, trained_ms)?
            {
                table.heap.header.compression.set_active(Some(slot));
            }
            Ok(())
        })
    }
}

//! A lane's dictionaries. Each is a block of the heap, described by a slot of a table in the lane's
//! first page. A compressed record names its slot.
//!
//! All of this is ordinary bytes of the lane. A dictionary is written by an earlier delta than any
//! record that uses it, and freed by a later one than the last. So every cut, roll-back, look back
//! and copy of a lane has the dictionaries of its records, with no help from outside.

use compression::{Dictionary, DictionaryId, MAX_DICTIONARY_BYTES};
use probes::{Rule, follows_rule};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::block::{ByteRange, DICTIONARY_TRAILER_BYTES, DictionarySlot, dictionary_trailer};
use crate::header::{DICTIONARY_ENTRY_BYTES, DICTIONARY_TABLE_OFFSET};
use crate::heap::Heap;
use crate::memory::{LaneBytes, TxnAbort};

/// What a slot of the table says. It is valid only if the header says that the slot is occupied.
#[derive(Clone, Copy, Debug, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct DictionaryEntry {
    start: u32,
    content_bytes: u32,
    /// The Unix time at which its samples were taken.
    pub trained_ms: u64,
    id: [u8; 16],
}
const _: () = assert!(size_of::<DictionaryEntry>() == DICTIONARY_ENTRY_BYTES as usize);

impl DictionaryEntry {
    /// Where the entry of `slot` is. It begins with the pointer to the block.
    pub fn offset(slot: DictionarySlot) -> u32 {
        DICTIONARY_TABLE_OFFSET + slot.index() as u32 * DICTIONARY_ENTRY_BYTES
    }

    #[inline]
    pub fn read(
        memory: &(impl LaneBytes + ?Sized),
        slot: DictionarySlot,
    ) -> Result<Self, TxnAbort> {
        let bytes = memory.bytes_at(Self::offset(slot), DICTIONARY_ENTRY_BYTES)?;
        Ok(Self::read_from_bytes(bytes).expect("a read is as long as was asked"))
    }

    pub fn id(&self) -> DictionaryId {
        DictionaryId(self.id)
    }

    /// Neither the entry nor the content has been verified. One flipped bit in a dictionary would
    /// spoil many values, so it is used only if it has the hash that names it. [check-dictionary]
    pub fn load(&self, memory: &(impl LaneBytes + ?Sized)) -> Result<Dictionary, TxnAbort> {
        let is_plausible = self.content_bytes as usize <= MAX_DICTIONARY_BYTES
            && self.start.checked_add(self.content_bytes).is_some_and(|end| end <= memory.size());
        if !is_plausible {
            return Err(TxnAbort::DamagedValue);
        }
        let dictionary = Dictionary::new(memory.bytes_at(self.start, self.content_bytes)?);
        if dictionary.id() != self.id() && follows_rule(Rule::CheckDictionary) {
            return Err(TxnAbort::DamagedValue);
        }
        Ok(dictionary)
    }

    pub fn block(&self) -> ByteRange {
        ByteRange::starting_at(self.start, self.content_bytes + DICTIONARY_TRAILER_BYTES)
    }
}

impl Heap<'_> {
    pub fn dictionaries(&self) -> Result<Vec<(DictionarySlot, DictionaryEntry)>, TxnAbort> {
        let slots = self.header.compression.occupied_slots();
        slots.map(|slot| Ok((slot, DictionaryEntry::read(self.memory, slot)?))).collect()
    }

    /// Returns the slot of `dictionary`, which is stored first if it is new, unless there is no free
    /// slot or no room.
    pub fn add_dictionary(
        &mut self,
        dictionary: &Dictionary,
        trained_ms: u64,
    ) -> Result<Option<DictionarySlot>, TxnAbort> {
        let mut entries = self.dictionaries()?.into_iter();
        if let Some((slot, entry)) = entries.find(|(_, entry)| entry.id() == dictionary.id()) {
            let renewed = DictionaryEntry { trained_ms, ..entry };
            self.memory.write(DictionaryEntry::offset(slot), renewed.as_bytes())?;
            return Ok(Some(slot));
        }
        let Some(slot) = self.header.compression.free_slot() else { return Ok(None) };
        let content_bytes = dictionary.bytes().len() as u32;
        let Some(block) = self.allocate(content_bytes + DICTIONARY_TRAILER_BYTES)? else {
            return Ok(None);
        };
        let entry = DictionaryEntry {
            start: block.start,
            content_bytes,
            trained_ms,
            id: dictionary.id().0,
        };
        self.memory.write(block.start, dictionary.bytes())?;
        self.memory.write(block.start + content_bytes, &dictionary_trailer(slot, content_bytes))?;
        self.memory.write(DictionaryEntry::offset(slot), entry.as_bytes())?;
        self.header.compression.set_occupied(slot, true);
        self.header.index_bytes += block.size();
        Ok(Some(slot))
    }

    /// Frees a dictionary that no record uses. It is made of pieces of values, so it is erased too.
    pub fn remove_dictionary(&mut self, slot: DictionarySlot) -> Result<(), TxnAbort> {
        let block = DictionaryEntry::read(self.memory, slot)?.block();
        self.memory.write(block.start, &vec![0; block.size() as usize])?;
        self.release(block);
        self.header.compression.set_occupied(slot, false);
        self.header.index_bytes -= block.size();
        Ok(())
    }
}

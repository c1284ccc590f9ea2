//! The dictionaries that are in use, each once, however many lanes have a copy.
//!
//! They are found by the hash of their content, since a cut or a roll-back can give a slot of a
//! lane to another dictionary [dictionary-by-content]. Sharing one copy also keeps it in the
//! processor's cache, and spares a cold lane the decoding of its own.

use compression::Dictionary;
use probes::{Rule, follows_rule};

use crate::block::DictionarySlot;
use crate::dictionaries::DictionaryEntry;
use crate::memory::{LaneBytes, TxnAbort};

/// Enough for 64 lanes that share no dictionary. As a rule, a node uses two or three.
const MAX_DICTIONARIES: usize = 64 * DictionarySlot::COUNT;

#[derive(Default)]
pub struct DictionaryCache(Vec<CachedDictionary>);

struct CachedDictionary {
    dictionary: Dictionary,
    is_used: bool,
}

impl DictionaryCache {
    /// The dictionary in a slot of the lane in `memory`.
    #[inline]
    pub fn get(
        &mut self,
        memory: &(impl LaneBytes + ?Sized),
        slot: DictionarySlot,
    ) -> Result<&Dictionary, TxnAbort> {
        let entry = DictionaryEntry::read(memory, slot)?;
        let is_wanted = |cached: &CachedDictionary| {
            cached.dictionary.id() == entry.id() || !follows_rule(Rule::DictionaryByContent)
        };
        let index = match self.0.iter().rposition(is_wanted) {
            Some(index) => index,
            None => self.load(memory, entry)?,
        };
        self.0[index].is_used = true;
        Ok(&self.0[index].dictionary)
    }

    pub fn evict_unused(&mut self) {
        self.0.retain_mut(|cached| std::mem::take(&mut cached.is_used));
    }

    #[cold]
    fn load(
        &mut self,
        memory: &(impl LaneBytes + ?Sized),
        entry: DictionaryEntry,
    ) -> Result<usize, TxnAbort> {
        let dictionary = entry.load(memory)?;
        if self.0.len() == MAX_DICTIONARIES {
            self.0.remove(0);
        }
        self.0.push(CachedDictionary { dictionary, is_used: true });
        Ok(self.0.len() - 1)
    }
}

//! Logging what an edit has done to a large sequence, so that a copy of it need not begin again.

use super::Sequence;
use crate::memory::{KeyChange, SequenceChange};
use crate::meter::WorkMeter;

impl<M: WorkMeter> Sequence<'_, '_, M> {
    /// Whether edits are to be described. A packed sequence is as quickly copied whole.
    #[inline]
    pub(super) fn logs_edits(&mut self) -> bool {
        self.anchor.is_some() && self.space.memory.change_log().is_some()
    }

    /// Runs `edit`, and replaces all that it logs of the key with what `describe` gives. If the edit fails or removes
    /// the key, or there is no description, the key stays logged as [`KeyChange::Whole`].
    #[inline(always)]
    pub(super) fn log_as(
        &mut self,
        describe: impl FnOnce() -> Option<SequenceChange>,
        edit: impl FnOnce(&mut Self) -> Result<(), M::Error>,
    ) -> Result<(), M::Error> {
        let log = self.anchor.as_ref().and_then(|_| self.space.memory.change_log());
        let log_length = log.map(|log| log.len());
        edit(self)?;
        if let Some(log_length) = log_length.filter(|_| self.exists())
            && let Some(change) = describe()
        {
            self.narrow_log(log_length, change);
        }
        Ok(())
    }

    #[cold]
    fn narrow_log(&mut self, log_length: usize, change: SequenceChange) {
        let key = self.key.bytes();
        let log = self.space.memory.change_log().expect("a log lasts as long as its transaction");
        // One edit may be made of others, which have described themselves.
        let is_covered = |entry: &mut KeyChange| match entry {
            KeyChange::Whole(logged) | KeyChange::Sequence(logged, _) => logged == key,
            KeyChange::Members(..)
            | KeyChange::Trimmed(..)
            | KeyChange::Receipt(_)
            | KeyChange::All => false,
        };
        log.extract_if(log_length.., is_covered).for_each(drop);
        log.push(KeyChange::Sequence(key.to_vec(), change));
    }
}

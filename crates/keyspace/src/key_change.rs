//! The log of which keys have changed, in a lane that is being copied.

use crate::memory::{KeyChange, TrimmedRange, TxnMemory};

/// The changes of a lane's transactions, in order.
#[derive(Clone, Debug, Default)]
pub struct ChangeLog {
    committed: Vec<KeyChange>,
    uncommitted: Vec<KeyChange>,
}

impl ChangeLog {
    /// Where the present transaction lists its changes.
    pub fn uncommitted(&mut self) -> &mut Vec<KeyChange> {
        &mut self.uncommitted
    }

    /// Keeps the present transaction's entries.
    pub fn commit(&mut self) {
        self.committed.append(&mut self.uncommitted);
    }

    /// Drops the entries of a transaction that has not committed.
    pub fn roll_back(&mut self) {
        self.uncommitted.clear();
    }

    /// Takes the entries of the transactions that have committed.
    pub fn take(&mut self) -> Vec<KeyChange> {
        std::mem::take(&mut self.committed)
    }
}

/// A change to some members of a large collection that is about to be made.
///
/// Every change is logged as [`KeyChange::Whole`], so code that knows nothing of the log is only slower for it. This
/// narrows those entries afterwards, or else a busy leaderboard would be copied again after each write.
pub(crate) struct MemberChange {
    log_length: usize,
    key: Vec<u8>,
    names: Vec<Vec<u8>>,
}

impl MemberChange {
    /// It is `None` if the lane keeps no log.
    #[inline]
    pub fn begin(memory: &mut dyn TxnMemory, key: &[u8], names: Vec<Vec<u8>>) -> Option<Self> {
        let log_length = memory.change_log()?.len();
        Some(Self { log_length, key: key.to_vec(), names })
    }

    /// The entry for members that follows has the copy look whether the key is still large.
    pub fn finish_trim(self, memory: &mut dyn TxnMemory, range: TrimmedRange) {
        let log = memory.change_log().expect("a log lasts as long as its transaction");
        log.push(KeyChange::Trimmed(self.key.clone(), range));
        self.finish(memory);
    }

    pub fn finish(self, memory: &mut dyn TxnMemory) {
        let log = memory.change_log().expect("a log lasts as long as its transaction");
        let is_covered =
            |it: &mut KeyChange| matches!(it, KeyChange::Whole(key) if *key == self.key);
        log.extract_if(self.log_length.., is_covered).for_each(drop);
        log.push(KeyChange::Members(self.key, self.names));
    }
}

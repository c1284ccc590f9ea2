//! The lists and streams of a source lane whose copies follow their edits, and how urgent each one is.

use std::collections::BTreeMap;

use keyspace::{SequenceChange, SequenceLag, SequenceProgress};

/// A long sequence keeps its lane open until its copy has caught up, or has sent this many times its first length.
/// Clients that outpace the copy would otherwise hold the reshape up for good.
const CATCH_UP_RATIO: usize = 4;

/// For some keys, how many more items they may send on some account.
type Allowances = BTreeMap<Vec<u8>, usize>;

/// Why part of a key is sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// The scan has found the key. This is held to the rate.
    Bulk,
    /// A client has changed the key.
    Stale,
}

/// Only a sequence that has taken several patches is followed. Any other is as quickly sent again.
#[derive(Default)]
pub struct FollowedSequences {
    lags: BTreeMap<Vec<u8>, SequenceLag>,
    /// What is left of the sequences that the scan has found. Only so much is held to the rate.
    bulk: Allowances,
    /// The sequences that the lane should not close on yet.
    awaited: Allowances,
    size_bytes: usize,
}

impl FollowedSequences {
    pub fn lag(&self, key: &[u8]) -> Option<&SequenceLag> {
        self.lags.get(key)
    }

    /// The memory that the lists of changes take.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn next_in_bulk(&self) -> Option<&Vec<u8>> {
        self.bulk.keys().next()
    }

    pub fn is_any_awaited(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Whether the copy lacks more than its bulk.
    pub fn is_stale(&self, key: &[u8]) -> bool {
        self.lag(key).is_some_and(|lag| lag.items() > self.bulk.get(key).copied().unwrap_or(0))
    }

    pub fn follow(&mut self, key: &[u8], lag: SequenceLag, urgency: Urgency) {
        self.forget(key);
        if lag.items() == 0 {
            return;
        }
        if urgency == Urgency::Bulk {
            self.bulk.insert(key.to_vec(), lag.items());
        }
        if lag.is_long() {
            self.awaited.insert(key.to_vec(), CATCH_UP_RATIO * lag.items());
        }
        self.size_bytes += lag.size_bytes();
        self.lags.insert(key.to_vec(), lag);
    }

    pub fn forget(&mut self, key: &[u8]) {
        self.size_bytes -= self.lags.remove(key).map_or(0, |lag| lag.size_bytes());
        self.bulk.remove(key);
        self.awaited.remove(key);
    }

    /// Returns false if the key must be copied whole instead.
    pub fn note(&mut self, key: &[u8], change: SequenceChange) -> bool {
        let Some(lag) = self.lags.get_mut(key) else { return false };
        self.size_bytes -= lag.size_bytes();
        let is_followed = lag.note(change);
        self.size_bytes += lag.size_bytes();
        is_followed
    }

    pub fn advance(&mut self, key: &[u8], progress: SequenceProgress, urgency: Urgency) {
        let lag = self.lags.get_mut(key).expect("the patch was read from this lag");
        let before = lag.items();
        self.size_bytes -= lag.size_bytes();
        lag.advance(progress);
        self.size_bytes += lag.size_bytes();
        let left = lag.items();
        // The side table may have grown beyond its cursor by more than the patch has taken.
        let sent = before.saturating_sub(left).max(1);
        let sent_in_bulk = if urgency == Urgency::Bulk { sent } else { 0 };
        spend(&mut self.bulk, key, |it| it.saturating_sub(sent_in_bulk).min(left));
        spend(&mut self.awaited, key, |it| if left == 0 { 0 } else { it.saturating_sub(sent) });
    }
}

fn spend(allowances: &mut Allowances, key: &[u8], remainder: impl FnOnce(usize) -> usize) {
    let Some(allowance) = allowances.get_mut(key) else { return };
    *allowance = remainder(*allowance);
    if *allowance == 0 {
        allowances.remove(key);
    }
}

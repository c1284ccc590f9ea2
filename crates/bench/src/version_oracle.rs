//! What each key may be found to hold, shared by all threads.
//!
//! Writes to a key are numbered as they are sent. Once one is acknowledged, every write that had
//! ended before it was sent is overwritten for good, and the key's *floor* rises above them. A read
//! notes the floor as it is sent, and must find that version or a later one. A write whose outcome
//! is unknown may land at any time, so it is excused for ever.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Mutex, MutexGuard};

use rustc_hash::FxHashSet;

use crate::dataset::{KeyRank, WriteVersion};

const SHARDS: usize = 1024;

/// Milliseconds since the benchmark began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Millis(pub u32);

impl Millis {
    pub const START: Self = Self(0);
    pub const FOREVER: Self = Self(u32::MAX);
}

/// A key's floor: the oldest version that a read may find.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MinVersion {
    version: WriteVersion,
    /// Before this the key cannot have expired, or been deleted.
    present_until: Millis,
}

impl MinVersion {
    fn pack(self) -> u64 {
        u64::from(self.version.0) << 32 | u64::from(self.present_until.0)
    }

    fn unpack(word: u64) -> Self {
        Self { version: WriteVersion((word >> 32) as u32), present_until: Millis(word as u32) }
    }
}

/// A write in flight.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PendingWrite {
    pub version: WriteVersion,
    /// The key's floor once it is acknowledged: the oldest write that it overlaps, or itself.
    floor: MinVersion,
}

/// How a write ended.
#[derive(Clone, Copy, Debug)]
pub(crate) enum WriteOutcome {
    Saved,
    Refused,
    Unknown,
}

/// Why an answer is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum WrongAnswer {
    #[error("corrupt: nobody wrote that to this key")]
    Corrupt,
    #[error("stale: found write {}, which write {} had replaced", found.0, floor.0)]
    Stale { found: WriteVersion, floor: WriteVersion },
    #[error("missing, though it was saved and cannot have expired")]
    Missing,
    #[error("stale: the count came to {count}, where {floor} had been seen")]
    CountFell { count: u64, floor: u64 },
}

pub(crate) struct VersionOracle {
    /// Each key's [`MinVersion`], packed into an atomic so that a read takes no lock.
    floors: Vec<AtomicU64>,
    last_sent: Vec<AtomicU32>,
    shards: Vec<Mutex<UnsettledWrite>>,
}

#[derive(Default)]
#[repr(align(128))]
struct UnsettledWrite {
    /// The writes in flight, oldest first, each with the floor that it would set alone.
    in_flight: VecDeque<(KeyRank, MinVersion)>,
    /// What writes of unknown outcome may leave behind; `None` is absence.
    excused: FxHashSet<(KeyRank, Option<WriteVersion>)>,
}

impl VersionOracle {
    pub fn new(keys: u32, present_until: Millis) -> Self {
        let min_version = MinVersion { version: WriteVersion::EARLIER, present_until }.pack();
        Self {
            floors: (0..keys).map(|_| AtomicU64::new(min_version)).collect(),
            last_sent: (0..keys).map(|_| AtomicU32::new(0)).collect(),
            shards: (0..SHARDS).map(|_| Mutex::default()).collect(),
        }
    }

    /// Call before sending a write. A deletion is a write that is present until [`Millis::START`].
    pub fn begin(&self, key: KeyRank, present_until: Millis) -> PendingWrite {
        let mut shard = self.shard(key);
        let version = WriteVersion(self.last_sent[key.0 as usize].fetch_add(1, SeqCst) + 1);
        let own = MinVersion { version, present_until };
        let oldest = shard.in_flight.iter().find(|(other, _)| *other == key);
        let min_version = oldest.map_or(own, |(_, min_version)| *min_version);
        shard.in_flight.push_back((key, own));
        PendingWrite { version, floor: min_version }
    }

    pub fn settle(&self, key: KeyRank, write: PendingWrite, outcome: WriteOutcome) {
        let mut shard = self.shard(key);
        let is_it =
            |(other, own): &(KeyRank, MinVersion)| (*other, own.version) == (key, write.version);
        let index = shard.in_flight.iter().position(is_it);
        let (_, own) = index.and_then(|at| shard.in_flight.remove(at)).expect("settled only once");
        match outcome {
            WriteOutcome::Saved => {
                _ = self.floors[key.0 as usize].fetch_max(write.floor.pack(), SeqCst)
            }
            WriteOutcome::Refused => {}
            WriteOutcome::Unknown => {
                let leaves = (own.present_until != Millis::START).then_some(write.version);
                shard.excused.insert((key, leaves));
            }
        }
    }

    /// Call before sending a read.
    pub fn min_version(&self, key: KeyRank) -> MinVersion {
        MinVersion::unpack(self.floors[key.0 as usize].load(SeqCst))
    }

    /// Checks a read that was sent when the floor was `min_version`, and answered by `now`.
    pub fn check(
        &self,
        key: KeyRank,
        min_version: MinVersion,
        found: Option<WriteVersion>,
        now: Millis,
    ) -> Result<(), WrongAnswer> {
        let wrong = match found {
            None if now < min_version.present_until => WrongAnswer::Missing,
            Some(found) if found < min_version.version => {
                WrongAnswer::Stale { found, floor: min_version.version }
            }
            Some(found) if found > min_version.version && found > self.last_sent(key) => {
                WrongAnswer::Corrupt
            }
            _ => return Ok(()),
        };
        if self.shard(key).excused.contains(&(key, found)) { Ok(()) } else { Err(wrong) }
    }

    fn last_sent(&self, key: KeyRank) -> WriteVersion {
        WriteVersion(self.last_sent[key.0 as usize].load(SeqCst))
    }

    fn shard(&self, key: KeyRank) -> MutexGuard<'_, UnsettledWrite> {
        self.shards[key.0 as usize % SHARDS].lock().expect("no thread panics with the lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: KeyRank = KeyRank(0);

    fn write(
        oracle: &VersionOracle,
        present_until: Millis,
        outcome: WriteOutcome,
    ) -> Option<WriteVersion> {
        let write = oracle.begin(KEY, present_until);
        oracle.settle(KEY, write, outcome);
        Some(write.version)
    }

    fn may_find(oracle: &VersionOracle, found: Option<WriteVersion>) -> bool {
        oracle.check(KEY, oracle.min_version(KEY), found, Millis(100)).is_ok()
    }

    #[test]
    fn a_saved_write_hides_all_before_it() {
        let oracle = VersionOracle::new(1, Millis::START);
        assert!(may_find(&oracle, None) && may_find(&oracle, Some(WriteVersion::EARLIER)));

        let first = write(&oracle, Millis::FOREVER, WriteOutcome::Saved);
        let second = write(&oracle, Millis::FOREVER, WriteOutcome::Saved);
        assert!(may_find(&oracle, second));
        for wrong in [None, Some(WriteVersion::EARLIER), first, Some(WriteVersion(3))] {
            assert!(!may_find(&oracle, wrong));
        }
    }

    #[test]
    fn a_read_may_miss_a_write_saved_after_it_was_sent() {
        let oracle = VersionOracle::new(1, Millis::START);
        let first = write(&oracle, Millis::FOREVER, WriteOutcome::Saved);
        let min_version = oracle.min_version(KEY);
        write(&oracle, Millis::FOREVER, WriteOutcome::Saved);
        assert_eq!(oracle.check(KEY, min_version, first, Millis(100)), Ok(()));
    }

    #[test]
    fn the_floor_rises_under_writes_that_always_overlap() {
        let oracle = VersionOracle::new(1, Millis::START);
        let mut older = oracle.begin(KEY, Millis::FOREVER);
        for _ in 0..10 {
            let newer = oracle.begin(KEY, Millis::FOREVER);
            oracle.settle(KEY, std::mem::replace(&mut older, newer), WriteOutcome::Saved);
        }
        let findable: Vec<_> =
            (0..20).filter(|&n| may_find(&oracle, Some(WriteVersion(n)))).collect();
        assert_eq!(findable, [9, 10, 11]);
    }

    #[test]
    fn a_write_of_unknown_outcome_may_land_late_but_a_refused_one_may_not() {
        let oracle = VersionOracle::new(1, Millis::START);
        let unknown = write(&oracle, Millis::FOREVER, WriteOutcome::Unknown);
        let refused = write(&oracle, Millis::FOREVER, WriteOutcome::Refused);
        write(&oracle, Millis::FOREVER, WriteOutcome::Saved);
        assert!(may_find(&oracle, unknown) && !may_find(&oracle, refused));
    }

    #[test]
    fn a_key_may_be_missing_only_once_expired_or_deleted() {
        let oracle = VersionOracle::new(1, Millis::START);
        write(&oracle, Millis(100), WriteOutcome::Saved);
        assert!(may_find(&oracle, None));
        let last = write(&oracle, Millis(101), WriteOutcome::Saved);
        assert!(!may_find(&oracle, None));
        write(&oracle, Millis::START, WriteOutcome::Saved);
        assert!(may_find(&oracle, None) && !may_find(&oracle, last));
    }
}

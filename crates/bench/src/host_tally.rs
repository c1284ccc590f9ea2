//! Requests counted by the host that they were first sent to, which tells whose answers were late.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// An answer that takes longer is late.
pub const PROMPT_WITHIN: Duration = Duration::from_millis(20);

/// What became of the requests for one host. A request that is sent again stays with its first
/// host, since a dead host, and not its heir, is what made it late.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostTally {
    /// Answered reads.
    pub reads: u64,
    /// Those that took longer than [`PROMPT_WITHIN`].
    pub late_reads: u64,
    /// Answered writes and deletions.
    pub writes: u64,
    /// Those that took longer than [`PROMPT_WITHIN`].
    pub late_writes: u64,
    /// Requests that were given up or dropped.
    pub failed: u64,
    /// Keys that a sweep had not reached when its time was up.
    pub left_out: u64,
}

impl HostTally {
    /// Counts an answer.
    pub fn record(&mut self, is_read: bool, waited: Duration) {
        let (all, late) = if is_read {
            (&mut self.reads, &mut self.late_reads)
        } else {
            (&mut self.writes, &mut self.late_writes)
        };
        *all += 1;
        *late += u64::from(waited > PROMPT_WITHIN);
    }

    /// Counts the requests of `other` too.
    pub fn add(&mut self, other: &Self) {
        self.reads += other.reads;
        self.late_reads += other.late_reads;
        self.writes += other.writes;
        self.late_writes += other.late_writes;
        self.failed += other.failed;
        self.left_out += other.left_out;
    }

    /// Requests that were answered or failed.
    pub fn ended(&self) -> u64 {
        self.reads + self.writes + self.failed
    }

    /// Requests that were answered late or failed.
    pub fn late(&self) -> u64 {
        self.late_reads + self.late_writes + self.failed
    }
}

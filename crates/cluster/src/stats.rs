//! A node's figures, for people. No answer to a client depends on them.

use std::array;
use std::iter::Sum;

use serde::{Deserialize, Serialize};

use crate::LaneId;

/// A node's figures. Counts run from its start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStats {
    /// Seconds since it started.
    pub uptime_s: u64,
    /// Open client connections.
    pub clients: u64,
    /// Keys in its data lanes.
    pub keys: u64,
    /// Those of them that have an expiry.
    pub expiring_keys: u64,
    /// Where its memory goes.
    pub memory: MemoryUsage,
    /// The length of each lane that it holds.
    pub lane_bytes: Vec<(LaneId, u32)>,
    /// Requests on keys that changed nothing, by how long they stayed in the node.
    pub reads: LatencyHistogram,
    /// Requests that changed something, likewise.
    pub writes: LatencyHistogram,
    /// Requests that were refused, or whose outcome is unknown.
    pub refusals: u64,
    /// The controllers that it has lately heard from.
    pub controllers_heard: u64,
    /// Bytes that it has yet to decode, or to fold into a new parity or a planned move.
    pub repair_pending_bytes: u64,
    /// Bytes that it has decoded or folded.
    pub repair_done_bytes: u64,
    /// The latest scrub round that all its parity lanes have finished.
    pub scrub_round: u64,
    /// Bytes of its parity lanes that the round under way has yet to check.
    pub scrub_pending_bytes: u64,
    /// How many times it has checked all its data pages against their checksums.
    pub page_check_passes: u64,
    /// Bytes that those passes, and the one under way, have checked.
    pub page_check_bytes: u64,
    /// Data pages that failed their checksums, and were given up to be decoded again.
    pub damaged_data_pages: u64,
    /// Parity pages that disagreed with the data, and were corrected.
    pub damaged_parity_pages: u64,
    /// Its data lanes that have a page which no choice of parities decodes.
    pub undecodable_lanes: Vec<LaneId>,
}

/// Where a node's memory goes, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryUsage {
    /// Live keys and values. These lie within the records.
    pub raw: u64,
    /// Records.
    pub records: u64,
    /// Indexes and page checksums.
    pub index: u64,
    /// Free space within data lanes.
    pub holes: u64,
    /// Parity lanes, and copies for planned moves.
    pub parity: u64,
    /// Connections, unsaved deltas and scratches.
    pub buffers: u64,
    /// The whole process, as the operating system counts it.
    pub resident: u64,
    /// How much more its lanes could hold for a rebuild, if its memory is bounded.
    pub room: Option<u64>,
}

/// Counts of requests: bucket `i` has those that took under 2^`i` microseconds, and no earlier
/// bucket does. The last takes the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyHistogram(pub [u64; 24]);

impl LatencyHistogram {
    /// Counts `requests` that each took `micros`.
    pub fn record(&mut self, micros: u64, requests: u64) {
        let bucket = (u64::BITS - micros.leading_zeros()) as usize;
        self.0[bucket.min(self.0.len() - 1)] += requests;
    }

    /// How many requests there were.
    pub fn count(&self) -> u64 {
        self.0.iter().copied().fold(0, u64::saturating_add)
    }

    /// Those that were counted after `earlier`.
    pub fn since(&self, earlier: &Self) -> Self {
        Self(array::from_fn(|bucket| self.0[bucket].saturating_sub(earlier.0[bucket])))
    }

    /// A time that at least this `share` of the requests took less than, if there were any.
    pub fn bound_us(&self, share: f64) -> Option<u64> {
        let wanted = (self.count() as f64 * share).max(1.0);
        let mut so_far = 0.0;
        let bucket = self.0.iter().position(|&requests| {
            so_far += requests as f64;
            so_far >= wanted
        })?;
        Some(1 << bucket)
    }
}

impl<'a> Sum<&'a LatencyHistogram> for LatencyHistogram {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| {
            Self(array::from_fn(|bucket| sum.0[bucket].saturating_add(part.0[bucket])))
        })
    }
}

//! What a session remembers of a command that goes over many keys, while the command waits or yields.

use std::any::Any;

use cluster::{HashSlot, LaneId, StripeId};
use resp::{OwnedArgs, ReplyWriter};

use crate::cluster_cursor::ClusterCursor;

/// How far a request has got, and what it has gathered.
#[derive(Default)]
pub struct ScanProgress {
    pub cursor: ScanCursor,
    /// How often lanes had moved when the request began, once it has.
    pub move_count: Option<u64>,
    /// The keys that the latest transaction read. Matching one key against a pattern can take
    /// milliseconds, so matching is done outside the transaction, where the request can yield
    /// between any two keys.
    pub batch: OwnedArgs,
    /// How many keys of `batch` have been matched against the pattern.
    pub matched: usize,
    pub visited: usize,
    /// Whether the first stage is over: `RANDOMKEY`'s try at each lane,
    /// the parsing of `CLUSTERSCAN`'s cursor, or the choice of slots for `CLUSTER SLOT-STATS`.
    pub is_past_first_stage: bool,
    /// The keys that were found, or whatever else the command counts.
    pub count: usize,
    /// The reply so far, without its header.
    pub found: Vec<u8>,
    /// A request that runs in slices, whose type only a higher layer knows, and the memory that it holds.
    pub long_request: Option<Box<dyn Any>>,
    pub long_request_bytes: usize,
    /// Whether the client may have gone, so that a read is no longer worth its time.
    pub may_be_unwanted: bool,
    pub cluster_scan: ClusterScanProgress,
    /// The slots whose keys `CLUSTER SLOT-STATS` is counting, in order.
    pub slot_counts: Vec<SlotKeyCount>,
}

#[derive(Clone, Copy)]
pub struct SlotKeyCount {
    pub slot: HashSlot,
    pub keys: u64,
}

/// How far one request of a `CLUSTERSCAN` has got.
#[derive(Default)]
pub struct ClusterScanProgress {
    /// What has been read, or `None` once that is everything.
    pub cursor: Option<ClusterCursor>,
    /// The lanes before this one, in order of slot, have been read by this request or are on other nodes.
    pub next_lane: usize,
}

impl ScanProgress {
    pub fn held_bytes(&self) -> usize {
        let count_bytes = self.slot_counts.capacity() * size_of::<SlotKeyCount>();
        self.batch.held_bytes() + self.found.capacity() + count_bytes + self.long_request_bytes
    }

    pub fn set_batch(&mut self, keys: OwnedArgs) {
        self.batch = keys;
        self.matched = 0;
    }

    pub fn write_found(&mut self, reply: &mut ReplyWriter) {
        reply.array(self.count);
        reply.raw_owned(std::mem::take(&mut self.found));
    }
}

/// Says how often lanes had moved when a `SCAN` began, and at which process. A cursor carries it in the
/// bits that its position leaves over, so it is checked on whichever connection the scan goes on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct CursorTag(u64);

impl CursorTag {
    const BITS: u64 = 3 << 51 | 127 << 25;

    /// Any 511 consecutive counts have different tags, none of which is zero.
    pub fn new(process_seed: u64, move_count: u64) -> Self {
        let tag = (process_seed % 511 + move_count) % 511 + 1;
        Self(tag >> 7 << 51 | (tag & 127) << 25)
    }

    /// The tag of a client's cursor. One that no node has given out may have none.
    pub fn of(number: u64) -> Option<Self> {
        Some(Self(number & Self::BITS)).filter(|tag| tag.0 != 0)
    }
}

const _: () = assert!(keyspace::ADDRESSABLE_BUCKETS <= 1 << 25);

/// A position among the keys of all lanes. With its tag it fits in 53 bits, for clients that keep it in
/// a float.
#[derive(Clone, Copy)]
pub struct ScanCursor {
    pub lane: LaneId,
    pub within: u32,
}

impl Default for ScanCursor {
    fn default() -> Self {
        Self::from_number(0)
    }
}

impl ScanCursor {
    pub fn from_number(number: u64) -> Self {
        let number = number & !CursorTag::BITS;
        let lane =
            LaneId { stripe: StripeId((number >> 37) as u16), place: (number >> 32) as u8 & 31 };
        Self { lane, within: number as u32 }
    }

    pub fn number(self, tag: CursorTag) -> u64 {
        tag.0
            | u64::from(self.lane.stripe.0) << 37
            | u64::from(self.lane.place) << 32
            | u64::from(self.within)
    }

    /// The first position at or after this one that is in one of `lanes`, which must be sorted.
    pub fn next_in_lanes(self, lanes: &[LaneId]) -> Option<Self> {
        let lane = *lanes.get(lanes.partition_point(|lane| *lane < self.lane))?;
        Some(if lane == self.lane { self } else { Self { lane, within: 0 } })
    }

    /// Moves to `within` in the same lane, where 0 means its end.
    pub fn advance(self, within: u32) -> Self {
        let place = self.lane.place + u8::from(within == 0);
        Self { lane: LaneId { place, ..self.lane }, within }
    }
}

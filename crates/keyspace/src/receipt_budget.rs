//! The memory that the receipts of one node's lanes may take together.
//!
//! A bound for each lane would be too much if all lanes used it, or too little for one hot queue (`journal/2202`).

use std::collections::BTreeMap;

/// Receipts may always take one part in this many of their lanes' records, for their buckets and again for long replies.
const RECORD_SHARE: u64 = 100;
/// A lane that has not reported for so many ticks has left the node, or has no receipts any more.
const REPORT_LIFETIME_TICKS: u64 = 50;

/// Bytes for each of the two uses, which have budgets of their own so that neither can crowd the other out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReceiptBytes {
    /// The buckets, which hold the receipts and the short replies.
    pub buckets: u64,
    /// The long replies.
    pub replies: u64,
}

impl ReceiptBytes {
    /// What the receipts of a node may take however little data it has, unless its memory is small.
    pub const LEAST: Self = Self { buckets: 4 << 20, replies: 8 << 20 };

    fn combine(self, other: Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            buckets: operation(self.buckets, other.buckets),
            replies: operation(self.replies, other.replies),
        }
    }
}

/// What one lane takes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LaneReport {
    pub taken: ReceiptBytes,
    pub record_bytes: u64,
}

/// Each lane reports what it takes before it takes more, and in each step of maintenance. So a transaction that is
/// rolled back, or a lane that leaves, needs no correction.
#[derive(Clone, Debug)]
pub struct ReceiptBudget {
    least: ReceiptBytes,
    /// By the lanes' first and last slots, each with the tick in which it was made.
    reports: BTreeMap<(u16, u16), (LaneReport, u64)>,
    total: LaneReport,
    ticks: u64,
    /// How many data lanes the node had at the last tick. One with no table does not report, but may soon want its share.
    data_lanes: usize,
    /// Whether the node keeps its promise on memory only by sparing. It then has half the least room for long replies.
    is_frugal: bool,
}

impl Default for ReceiptBudget {
    fn default() -> Self {
        Self::new(ReceiptBytes::LEAST)
    }
}

impl ReceiptBudget {
    /// The budget of a node whose receipts may take at least so much.
    pub fn new(least: ReceiptBytes) -> Self {
        Self {
            least,
            reports: BTreeMap::new(),
            total: LaneReport::default(),
            ticks: 0,
            data_lanes: 0,
            is_frugal: false,
        }
    }

    /// Call this whenever every lane is due for maintenance.
    pub fn tick(&mut self, data_lanes: usize, is_frugal: bool) {
        self.is_frugal = is_frugal;
        self.data_lanes = data_lanes;
        self.ticks += 1;
        let is_old = |_: &_, (_, tick): &mut (_, u64)| *tick + REPORT_LIFETIME_TICKS < self.ticks;
        self.reports.extract_if(.., is_old).for_each(|(_, (old, _))| self.total.subtract(old));
    }

    /// What the receipts of all lanes take.
    pub fn taken_bytes(&self) -> u64 {
        self.total.taken.buckets + self.total.taken.replies
    }

    /// Returns what the lane may take: whatever the others leave, and at least an equal share. So all lanes together
    /// can take up to twice the budget for a while.
    pub(crate) fn report(&mut self, slots: (u16, u16), report: LaneReport) -> ReceiptBytes {
        let former = self.reports.insert(slots, (report, self.ticks));
        self.total.subtract(former.map(|(report, _)| report).unwrap_or_default());
        let by_others = self.total.taken;
        self.total.taken = by_others.combine(report.taken, u64::strict_add);
        self.total.record_bytes += report.record_bytes;
        let lanes = self.reports.len().max(self.data_lanes) as u64;
        self.whole()
            .combine(by_others, |whole, taken| whole.saturating_sub(taken).max(whole / lanes))
    }

    fn whole(&self) -> ReceiptBytes {
        let share = self.total.record_bytes / RECORD_SHARE;
        let bound = |least: u64| probes::bound(least).max(share);
        let least_replies =
            if self.is_frugal { self.least.replies / 2 } else { self.least.replies };
        ReceiptBytes { buckets: bound(self.least.buckets), replies: bound(least_replies) }
    }

    /// Whether lanes should drop their old replies, to leave room for new ones in other lanes.
    pub(crate) fn is_short_of_room_for_replies(&self) -> bool {
        self.total.taken.replies > self.whole().replies / 2
    }
}

impl LaneReport {
    fn subtract(&mut self, part: Self) {
        self.taken = self.taken.combine(part.taken, u64::strict_sub);
        self.record_bytes -= part.record_bytes;
    }
}

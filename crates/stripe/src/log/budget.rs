//! The memory that all of a node's logs share.
//!
//! To free a log's room and fault it in again costs more than the write that uses it. So no log is trimmed while
//! all of them together are within their budget (`journal/3250`).

use super::LaneLog;

/// A log of up to this size is not counted, and waits for a tick to be freed.
const UNCOUNTED_BYTES: usize = 16 << 10;

/// What the logs may take together, and what they do.
///
/// Invariant, after a node's flush: they are within the budget, or none [is wasteful](LaneLog::is_wasteful).
#[derive(Default)]
pub struct LogBudget {
    most_bytes: usize,
    taken_bytes: usize,
    /// The count begins again at each tick, which leaves out the logs that have gone.
    round: u32,
    may_have_waste: bool,
}

/// One log's part of [`LogBudget::taken_bytes`].
#[derive(Default)]
pub struct BudgetShare {
    round: u32,
    bytes: usize,
}

impl LogBudget {
    /// Begins a new count, which each log joins when it is next trimmed.
    pub fn reset(&mut self, most_bytes: usize) {
        *self = Self { most_bytes, round: self.round.wrapping_add(1), ..Self::default() };
    }

    /// Whether every log must now be trimmed, since one has grown into room that idle ones are keeping.
    #[inline]
    pub fn take_recall(&mut self) -> bool {
        self.excess_bytes() > 0 && std::mem::take(&mut self.may_have_waste)
    }

    #[inline]
    fn excess_bytes(&self) -> usize {
        self.taken_bytes.saturating_sub(self.most_bytes)
    }

    #[inline]
    fn count(&mut self, share: &mut BudgetShare, log_bytes: usize) {
        let counted_bytes = if share.round == self.round { share.bytes } else { 0 };
        *share =
            BudgetShare { round: self.round, bytes: log_bytes.saturating_sub(UNCOUNTED_BYTES) };
        self.taken_bytes = self.taken_bytes.saturating_sub(counted_bytes) + share.bytes;
    }
}

impl LaneLog {
    /// Counts the log's size, and frees the room that a burst of deltas left if the node's logs are over their budget.
    #[inline]
    pub fn trim(&mut self, budget: &mut LogBudget) {
        let size_bytes = self.size_bytes();
        if size_bytes <= UNCOUNTED_BYTES && self.budget_share.bytes == 0 {
            return;
        }
        budget.count(&mut self.budget_share, size_bytes);
        if budget.excess_bytes() > 0 && self.is_wasteful() {
            self.region.truncate(self.needed_bytes());
            let size_bytes = self.size_bytes();
            budget.count(&mut self.budget_share, size_bytes);
        }
        budget.may_have_waste |= budget.excess_bytes() == 0;
    }

    /// Whether the log has more than twice the room that it needs.
    #[inline]
    fn is_wasteful(&self) -> bool {
        self.size_bytes() > UNCOUNTED_BYTES + 2 * self.needed_bytes()
    }
}

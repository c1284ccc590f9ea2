//! What the writes to a sparse lane owe to its compaction.

/// The most that a write to a sparse lane pays for each byte of its delta, in bytes of compaction's deltas.
/// Two were too few to keep up with values that all shrink (journal/110).
const COMPACTION_BYTES_PER_WRITTEN_BYTE: usize = 6;
/// A lane that owes more compaction than this takes no write.
const MAX_DEBT_BYTES: isize = 64 << 10;

pub struct CompactionDebt {
    /// With more than this free in the lane, its writes pay for its compaction.
    pub most_free_bytes: u32,
    /// How much compaction they have yet to pay for, in bytes of its deltas. It is negative once a step has
    /// done more than was owed.
    owed_bytes: isize,
}

impl CompactionDebt {
    pub const NONE: Self = Self { most_free_bytes: u32::MAX, owed_bytes: 0 };

    /// Whether writes must wait until some of the debt is paid.
    #[inline]
    pub fn is_too_high(&self) -> bool {
        self.owed_bytes > MAX_DEBT_BYTES
    }

    /// Charges for a write's delta, and returns whether that has put the lane in debt.
    pub fn charge(&mut self, delta_bytes: usize) -> bool {
        let was_in_debt = self.owed_bytes > 0;
        self.owed_bytes += (delta_bytes * COMPACTION_BYTES_PER_WRITTEN_BYTE) as isize;
        !was_in_debt && (self.owed_bytes > 0)
    }

    /// Counts a step of compaction, and returns whether the debt is paid. The rest of it may be forgiven.
    pub fn pay(&mut self, paid_bytes: usize, is_forgiven: bool) -> bool {
        self.owed_bytes -= paid_bytes as isize;
        if is_forgiven {
            self.owed_bytes = self.owed_bytes.min(0);
        }
        self.owed_bytes <= 0
    }
}

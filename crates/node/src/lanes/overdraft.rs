//! Keeps a lane's overdraft for the writes that it was granted to.
//!
//! A worker's pending entries leave holes once they are acknowledged. If a producer could fill those, each batch
//! would need a new overdraft, until there was none left. So while a lane is overdrawn, other writes may take
//! only as many bytes as the lane used before (`journal/1417`).

use keyspace::FreeMap;
use stripe::{LaneTxn, TxnError};

/// How long expiries wait for an overdraft. Compaction, the release of the room and a new claim each take a tick or two.
const EXPIRY_PATIENCE_MS: u64 = 1000;
/// After such a wait has been in vain, no expiry waits until the node has refused none for this long.
const FUTILE_WAIT_MEMORY_MS: u64 = 10_000;

/// The bytes of the lane that are not known to be free.
#[inline]
pub fn used_bytes(transaction: &LaneTxn<'_>, free_map: &FreeMap) -> u32 {
    transaction.length().saturating_sub(free_map.free_bytes(transaction.length()))
}

/// What a transaction has written while it was allowed an overdraft.
#[derive(Clone, Copy, Default)]
pub struct ExemptWrites {
    /// What the lane used as the present such write began, if one is running.
    pub began_at_bytes: Option<u32>,
    pub added_bytes: u32,
    /// Whether such a write has found the allowance used up.
    pub was_refused: bool,
}

/// What a lane remembers of its overdraft between transactions.
#[derive(Default)]
pub struct OverdraftState {
    pub ceiling: OverdraftCeiling,
    pub expiry_shortage: ExpiryShortage,
}

/// The most that other writes may have the lane use. It is set by the first write that finds the lane overdrawn.
#[derive(Default)]
pub struct OverdraftCeiling(Option<u32>);

impl OverdraftCeiling {
    /// Decides whether a write may commit, in a lane that is overdrawn. If it was so before the write, it
    /// used `before_bytes` then.
    #[cold]
    pub fn check_write(
        &mut self,
        transaction: &mut LaneTxn<'_>,
        free_map: &FreeMap,
        before_bytes: Option<u32>,
        exempt: ExemptWrites,
    ) -> Result<(), TxnError> {
        let bytes = used_bytes(transaction, free_map).saturating_sub(exempt.added_bytes);
        let Some((ceiling, before_bytes)) = self.0.zip(before_bytes) else {
            self.0 = Some(bytes);
            return Ok(());
        };
        if bytes > ceiling.max(before_bytes) { transaction.repay_overdraft() } else { Ok(()) }
    }
}

/// Since when a lane has been refused the room for new expiries.
///
/// A first expiry moves its record, and leaves a hole that is just too small for the next. So most of what expiries
/// overdraw comes back once the lanes have been compacted, which is worth waiting for (`journal/1724`).
#[derive(Default)]
pub struct ExpiryShortage(Option<u64>);

impl ExpiryShortage {
    /// Returns whether the expiry should wait. `given_up_at_ms` is when any lane of the node last refused one. A
    /// pipeline meets the lanes in turn, and must not wait in vain for each (`journal/1730`).
    pub fn handle_refusal(&mut self, given_up_at_ms: &mut Option<u64>, unix_ms: u64) -> bool {
        self.0.get_or_insert(unix_ms);
        let waits = self.may_pass(unix_ms)
            && given_up_at_ms.is_none_or(|at_ms| unix_ms.abs_diff(at_ms) >= FUTILE_WAIT_MEMORY_MS);
        if !waits {
            self.0 = None;
            *given_up_at_ms = Some(unix_ms);
        }
        waits
    }

    /// Whether the shortage is new enough for an expiry to wait.
    pub fn may_pass(&self, unix_ms: u64) -> bool {
        self.0.is_some_and(|since_ms| unix_ms.abs_diff(since_ms) < EXPIRY_PATIENCE_MS)
    }
}

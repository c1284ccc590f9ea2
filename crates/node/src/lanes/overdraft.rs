//! Keeps a lane's overdraft for the writes that it was granted to.
//!
//! A worker's pending entries leave holes once they are acknowledged. If a producer could fill those, each batch
//! would need a new overdraft, until there was none left. So while a lane is overdrawn, other writes may take
//! only as many bytes as the lane used before (`journal/1417`).

use keyspace::FreeMap;
use stripe::{LaneTxn, TxnError};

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

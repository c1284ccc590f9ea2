//! A prototype, which lost: one rule against repeated writes that needs no library's name (journal/1378).
//!
//! Each write saves a *receipt* in its own transaction. While that stands, an equal request on another connection is
//! refused. The prototype keeps receipts as plain keys, and takes all clients for one host's.

use std::sync::LazyLock;

use keyspace::{KeyEntry, Keyspace, TxnAbort, ValueKind};

use super::NodeContext;
use super::conn::ClientConn;

/// When a receipt is cleared: once its reply is `written`, or at its connection's `next` request.
pub static MODE: LazyLock<String> = LazyLock::new(|| std::env::var("RECEIPTS").unwrap_or_default());
const LIFETIME_MS: u64 = 3000;

pub fn is_repeat(keys: &mut Keyspace<'_>, name: &[u8], own: &[u8]) -> Result<bool, TxnAbort> {
    Ok(keys.get(name)?.is_some_and(|it| it.value != own))
}

pub fn save(
    keys: &mut Keyspace<'_>,
    name: &[u8],
    own: &[u8],
    unix_us: u64,
) -> Result<(), TxnAbort> {
    let expires_at_ms = Some(unix_us / 1000 + LIFETIME_MS);
    keys.put(name, KeyEntry { kind: ValueKind::String, expires_at_ms, value: own })
}

impl ClientConn {
    pub fn clear_receipts(&mut self, node: &mut NodeContext<'_>) {
        while self.has_answered_all()
            && let Some((lane, name)) = self.pipeline.applied.receipts.pop()
        {
            if let Some(mut handle) = node.lanes.lane(lane) {
                _ = handle.transact(node.txn_options, &mut |keys| keys.remove(&name[..]).map(drop));
            }
        }
    }
}

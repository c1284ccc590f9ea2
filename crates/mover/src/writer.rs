//! Writes whole keys to a master of the source.

use anyhow::ensure;
use import::ServerInfo;
use rdb::Dialect;
use resp::encode_request;

use crate::connection::Connection;
use crate::values::StoredValue;

/// A batch is sent once it takes this much.
pub const BATCH_BYTES: usize = 256 << 10;

/// Commands that make a master's keys equal to the lanes'.
pub struct WriteBatch {
    dialect: Dialect,
    /// A write that finds its key expired goes into the append-only file as a transaction with the deletion. A
    /// fenced server may drop that at its next start, so a read lets the key expire first.
    expires_keys_first: bool,
    requests: Vec<u8>,
    writes: u64,
    replies: u64,
}

impl WriteBatch {
    pub fn new(master: &ServerInfo) -> Self {
        let expires_keys_first = master.replays_as_default_user();
        Self {
            dialect: master.dialect(),
            expires_keys_first,
            requests: Vec::new(),
            writes: 0,
            replies: 0,
        }
    }

    pub fn push(&mut self, key: &[u8], stored: Option<StoredValue>) -> anyhow::Result<()> {
        match stored {
            None => encode_request(&mut self.requests, &[b"UNLINK", key]),
            Some(StoredValue { value, expires_at_ms }) => {
                ensure!(
                    self.dialect != Dialect::Common || !value.has_expiring_fields(),
                    "it cannot hold {}, whose fields expire. That takes Redis 7.4 or Valkey 9",
                    status::format::key(key)
                );
                if self.expires_keys_first {
                    encode_request(&mut self.requests, &[b"EXISTS", key]);
                    self.replies += 1;
                }
                let (expiry, payload) =
                    (expires_at_ms.unwrap_or(0).to_string(), rdb::dump_for(&value, self.dialect));
                encode_request(
                    &mut self.requests,
                    &[b"RESTORE", key, expiry.as_bytes(), &payload, b"REPLACE", b"ABSTTL"],
                );
            }
        }
        self.writes += 1;
        self.replies += 1;
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.writes == 0
    }

    pub fn is_full(&self) -> bool {
        self.requests.len() >= BATCH_BYTES
    }

    /// Empties the batch. Returns how many writes the master has confirmed.
    pub fn send(&mut self, master: &mut Connection) -> anyhow::Result<u64> {
        master.send(&std::mem::take(&mut self.requests))?;
        (0..std::mem::take(&mut self.replies)).try_for_each(|_| master.expect(|_| Some(())))?;
        Ok(std::mem::take(&mut self.writes))
    }
}

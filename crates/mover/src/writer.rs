//! Writes whole keys to a master of the source.

use anyhow::ensure;
use commands::{slot_of, tag_of};
use import::ServerInfo;
use rdb::{Dialect, StreamLayout};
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
    /// How the master lays streams out, once a stream has depended on that.
    stream_layout: Option<StreamLayout>,
    /// The batch's last key, if it waits for that layout to be learned.
    undecided: Option<(Vec<u8>, StoredValue)>,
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
            stream_layout: None,
            undecided: None,
            requests: Vec::new(),
            writes: 0,
            replies: 0,
        }
    }

    /// Adds a key to a batch that is not full.
    pub fn push(&mut self, key: &[u8], stored: Option<StoredValue>) -> anyhow::Result<()> {
        assert!(!self.is_full(), "a full batch must be sent first");
        match stored {
            Some(stored)
                if self.stream_layout.is_none() && StreamLayout::matters_to(&stored.value) =>
            {
                self.undecided = Some((key.to_vec(), stored));
                return Ok(());
            }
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
                let expiry = expires_at_ms.unwrap_or(0).to_string();
                let payload = match self.stream_layout {
                    Some(layout) => rdb::dump_in_layout(&value, self.dialect, layout),
                    None => rdb::dump_for(&value, self.dialect),
                };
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
        (self.writes == 0) && self.undecided.is_none()
    }

    pub fn is_full(&self) -> bool {
        (self.requests.len() >= BATCH_BYTES) || self.undecided.is_some()
    }

    /// Empties the batch. Returns how many writes the master has confirmed.
    pub fn send(&mut self, master: &mut Connection) -> anyhow::Result<u64> {
        if let Some((key, stored)) = self.undecided.take() {
            self.learn_stream_layout(master, &key)?;
            self.push(&key, Some(stored))?;
        }
        master.send(&std::mem::take(&mut self.requests))?;
        (0..std::mem::take(&mut self.replies)).try_for_each(|_| master.expect(|_| Some(())))?;
        Ok(std::mem::take(&mut self.writes))
    }

    /// The wrong layout crashes a server, and its version does not tell which it has. So the master writes a stream
    /// itself, for a moment, in the slot of `key`.
    fn learn_stream_layout(&mut self, master: &mut Connection, key: &[u8]) -> anyhow::Result<()> {
        let probe = format!("{{{}}}\0stripewell probe", tag_of(slot_of(key)));
        let (probe, mut requests) = (probe.as_bytes(), Vec::new());
        encode_request(&mut requests, &[b"UNLINK", probe]);
        encode_request(&mut requests, &[b"XADD", probe, b"1-1", b"f", StreamLayout::PROBE]);
        encode_request(&mut requests, &[b"DUMP", probe]);
        encode_request(&mut requests, &[b"UNLINK", probe]);
        master.send(&requests)?;
        (0..2).try_for_each(|_| master.expect(|_| Some(())))?;
        self.stream_layout =
            Some(master.expect(|reply| StreamLayout::of_probe(reply.as_bytes()?))?);
        // The guard must be told of every write, or it takes them for a client's.
        self.writes += 3;
        master.expect(|_| Some(()))
    }
}

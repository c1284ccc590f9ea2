//! Writes whole keys to a master of the source.
//!
//! A client may get past the fence and write to a key while our value is on its way. So each key is *stamped* before
//! the guard looks for such writes, and is replaced only if it still has that stamp (`journal/1279`).

use std::ops::RangeTo;

use anyhow::{bail, ensure};
use commands::{slot_of, tag_of};
use import::ServerInfo;
use rdb::{Dialect, StreamLayout};
use resp::encode_request;

use crate::connection::Connection;
use crate::saver::refusal_of;
use crate::values::StoredValue;

/// A batch is sent once it takes this much.
pub const BATCH_BYTES: usize = 256 << 10;

/// Returns the key's stamp, unless that is the second argument. Then it runs the rest as a command, and returns 1.
///
/// The stamp is a hash of the value. If the first argument lists commands, it is the count of their calls instead.
///
/// A script with one write goes into an append-only file as that write alone. A fenced server could drop a
/// transaction at its next start.
const WRITE_IF_UNCHANGED: &str = "\
local stamp = 0 \
if ARGV[1] == '' then stamp = redis.sha1hex(redis.call('DUMP', KEYS[1]) or '') else \
  for name, calls in redis.call('INFO', 'commandstats'):gmatch('cmdstat_([^:]+):calls=(%d+)') do \
    if ARGV[1]:find(' ' .. name .. ' ', 1, true) then stamp = stamp + calls end \
  end \
end \
stamp = stamp .. ' ' .. redis.call('PEXPIRETIME', KEYS[1]) \
if stamp ~= ARGV[2] then return stamp end \
redis.call(unpack(ARGV, 3)) \
return 1";
/// A key whose stamp has changed is stamped again, up to this many times.
const MAX_TRIES: u32 = 8;

/// Fails unless a server can run the script.
pub fn check_scripts(server: &mut Connection) -> anyhow::Result<()> {
    let refusal = refusal_of(server, &["EVAL", "return redis.sha1hex('')", "0"])?;
    let Some(refusal) = refusal else { return Ok(()) };
    bail!("{} said {refusal:?} to EVAL, which the way back needs", server.address)
}

/// Commands that make a master's keys equal to the lanes'.
pub struct WriteBatch {
    dialect: Dialect,
    /// How the master lays streams out, once a stream has depended on that.
    stream_layout: Option<StreamLayout>,
    /// The batch's last key, if it waits for that layout to be learned.
    undecided: Option<(Vec<u8>, StoredValue)>,
    writes: Vec<KeyWrite>,
    /// The master's commands that write, between spaces, once a key has needed a second try.
    write_commands: String,
    size_bytes: usize,
}

struct KeyWrite {
    key: Vec<u8>,
    /// The expiry and the payload for `RESTORE`, unless the key is to be deleted.
    restored: Option<(String, Vec<u8>)>,
    stamp: Vec<u8>,
    tries: u32,
}

impl WriteBatch {
    pub fn new(master: &ServerInfo) -> Self {
        Self {
            dialect: master.dialect(),
            stream_layout: None,
            undecided: None,
            writes: Vec::new(),
            write_commands: String::new(),
            size_bytes: 0,
        }
    }

    /// Adds a key to a batch that is not full.
    pub fn push(&mut self, key: &[u8], stored: Option<StoredValue>) -> anyhow::Result<()> {
        assert!(!self.is_full(), "a full batch must be sent first");
        let restored = match stored {
            Some(stored)
                if self.stream_layout.is_none() && StreamLayout::matters_to(&stored.value) =>
            {
                self.undecided = Some((key.to_vec(), stored));
                return Ok(());
            }
            None => None,
            Some(StoredValue { value, expires_at_ms }) => {
                ensure!(
                    self.dialect != Dialect::Common || !value.has_expiring_fields(),
                    "it cannot hold {}, whose fields expire. That takes Redis 7.4 or Valkey 9",
                    status::format::key(key)
                );
                let payload = match self.stream_layout {
                    Some(layout) => rdb::dump_in_layout(&value, self.dialect, layout),
                    None => rdb::dump_for(&value, self.dialect),
                };
                self.size_bytes += payload.len();
                Some((expires_at_ms.unwrap_or(0).to_string(), payload))
            }
        };
        self.size_bytes += 2 * key.len() + WRITE_IF_UNCHANGED.len();
        self.writes.push(KeyWrite { key: key.to_vec(), restored, stamp: Vec::new(), tries: 0 });
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.undecided.is_none()
    }

    pub fn is_full(&self) -> bool {
        (self.size_bytes >= BATCH_BYTES) || self.undecided.is_some()
    }

    /// Empties the batch, whatever clients have written to its keys.
    pub fn overwrite(&mut self, master: &mut Connection) -> anyhow::Result<()> {
        while !self.is_empty() {
            self.stamp(master)?;
            self.write_unchanged(master)?;
        }
        Ok(())
    }

    /// Notes what the master has in each key of the next round. Returns how many writes of its own that took.
    pub fn stamp(&mut self, master: &mut Connection) -> anyhow::Result<u64> {
        let (mut requests, mut probe_writes) = (Vec::new(), 0);
        if let Some((key, stored)) = self.undecided.take() {
            probe_writes = self.learn_stream_layout(master, &key)?;
            self.push(&key, Some(stored))?;
        }
        if self.is_retrying() && self.write_commands.is_empty() {
            self.write_commands =
                format!(" {} ", master.ask_lines(&["ACL", "CAT", "write"])?.join(" "));
        }
        let round = self.round();
        self.writes[round].iter().for_each(|write| self.encode_script(&mut requests, write, &[]));
        master.send(&requests)?;
        for write in &mut self.writes[round] {
            write.stamp = master.expect(|reply| Some(reply.as_bytes()?.to_vec()))?;
        }
        Ok(probe_writes)
    }

    /// Writes the keys that still have their stamps, and returns how many those were. The others stay in the batch.
    pub fn write_unchanged(&mut self, master: &mut Connection) -> anyhow::Result<u64> {
        let (mut requests, mut written) = (Vec::new(), 0);
        let round = self.round();
        for write @ KeyWrite { key, restored, stamp, .. } in &self.writes[round] {
            let arguments: &[&[u8]] = match restored {
                Some((expiry, payload)) => {
                    &[stamp, b"RESTORE", key, expiry.as_bytes(), payload, b"REPLACE", b"ABSTTL"]
                }
                None => &[stamp, b"UNLINK", key],
            };
            self.encode_script(&mut requests, write, arguments);
        }
        master.send(&requests)?;
        for write in Vec::from_iter(self.writes.drain(round)) {
            if master.expect(|reply| Some(reply.as_bytes().is_none()))? {
                written += 1;
                continue;
            }
            ensure!(
                write.tries < MAX_TRIES,
                "{} keeps changing there",
                status::format::key(&write.key)
            );
            self.writes.push(KeyWrite { tries: write.tries + 1, ..write });
        }
        self.size_bytes = 0;
        Ok(written)
    }

    /// A value also changes when its fields expire, and a large one may do so between any two stamps. So a key's
    /// later tries go by the master's count of writes.
    fn is_retrying(&self) -> bool {
        self.writes.first().is_some_and(|write| write.tries > 0)
    }

    /// The writes that are tried together. Each raises that count, so retries go one at a time.
    fn round(&self) -> RangeTo<usize> {
        ..if self.is_retrying() { 1 } else { self.writes.len() }
    }

    fn encode_script(&self, requests: &mut Vec<u8>, write: &KeyWrite, arguments: &[&[u8]]) {
        let counted = if self.is_retrying() { self.write_commands.as_bytes() } else { b"" };
        let call = [b"EVAL", WRITE_IF_UNCHANGED.as_bytes(), b"1", &write.key, counted];
        encode_request(requests, &[&call[..], arguments].concat());
    }

    /// The wrong layout crashes a server, and its version does not tell which it has. So the master writes a stream
    /// itself, for a moment, in the slot of `key`. Returns how many writes that took.
    fn learn_stream_layout(&mut self, master: &mut Connection, key: &[u8]) -> anyhow::Result<u64> {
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
        master.expect(|_| Some(3))
    }
}

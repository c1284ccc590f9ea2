//! Compares a shard with its parts while clients write to one of them.
//!
//! A key that is being written differs for as long as the other side lags. So a difference only makes a key a
//! *suspect*, which is looked at again. The few that are always being written are left for the pause.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::ensure;
use import::PartTable;
use rdb::{PayloadReader, Value};
use resp::{RespReply, encode_request};

use crate::connection::{Connection, text};
use crate::lanes::LaneClient;
use crate::source;
use crate::values::{KeyWalk, StoredValue, read_under_lock, read_values};
use crate::writer::WriteBatch;

const KEYS_PER_STEP: usize = 512;
/// What expires this soon counts as gone, since the two sides have different clocks.
const EXPIRY_MARGIN_MS: u64 = 2_000;
/// More than this many suspects in a shard are no matter of lag, and could not be compared in a pause.
const MAX_SUSPECTS: usize = 20_000;
/// How often the suspects are looked at again before a pause, and how long after the last look.
const RECHECKS: usize = 4;
const RECHECK_DELAY: Duration = Duration::from_millis(150);

pub struct Comparison<'a> {
    pub master: &'a mut Connection,
    pub lanes: &'a mut LaneClient,
    pub table: &'a PartTable,
    pub suspects: &'a mut BTreeSet<Vec<u8>>,
}

impl Comparison<'_> {
    /// Compares up to `most` of the master's keys, and tells `count` how many at each step.
    pub fn walk_master(&mut self, most: u64, count: &dyn Fn(u64)) -> anyhow::Result<()> {
        let (mut cursor, mut compared) = (0, 0);
        while compared < most {
            let (next, keys) = source::scan(self.master, cursor, KEYS_PER_STEP)?;
            compared += keys.len() as u64;
            count(keys.len() as u64);
            self.add(keys)?;
            cursor = next;
            if cursor == 0 {
                break;
            }
        }
        Ok(())
    }

    /// Looks for up to `most` of the lanes' keys at the master. The other walk compares those that both have.
    pub fn walk_lanes(&mut self, most: u64) -> anyhow::Result<()> {
        let (mut walk, mut seen) = (KeyWalk::new(self.table.parts().iter().copied()), 0);
        while let Some(keys) = walk.step(self.lanes)?.filter(|_| seen < most) {
            seen += keys.len() as u64;
            let mut requests = Vec::new();
            keys.iter().for_each(|key| encode_request(&mut requests, &[b"EXISTS", &key[..]]));
            self.master.send(&requests)?;
            let mut missing = Vec::new();
            for key in keys {
                missing
                    .extend((self.master.expect(|reply| reply.as_integer())? == 0).then_some(key));
            }
            self.add(missing)?;
        }
        Ok(())
    }

    /// Sends every key of the lanes to the master, and deletes those that only the master has. Neither may change.
    pub fn overwrite_master(&mut self) -> anyhow::Result<()> {
        let mut batch = WriteBatch::new(&source::info(self.master)?);
        let mut walk = KeyWalk::new(self.table.parts().iter().copied());
        while let Some(keys) = walk.step(self.lanes)? {
            self.send_keys(&mut batch, keys, Option::is_some)?;
        }
        let mut cursor = 0;
        loop {
            let keys;
            (cursor, keys) = source::scan(self.master, cursor, KEYS_PER_STEP)?;
            self.send_keys(&mut batch, keys, Option::is_none)?;
            if cursor == 0 {
                return Ok(());
            }
        }
    }

    fn send_keys(
        &mut self,
        batch: &mut WriteBatch,
        keys: Vec<Vec<u8>>,
        wanted: fn(&Option<StoredValue>) -> bool,
    ) -> anyhow::Result<()> {
        let mut write = |key: Vec<u8>, stored| {
            if wanted(&stored) {
                batch.push(&key, stored)?;
            }
            if batch.is_full() { batch.overwrite(self.master) } else { Ok(()) }
        };
        for key in read_values(self.lanes, self.table, keys, &mut write)? {
            let stored = read_under_lock(self.lanes, self.table, &key)?;
            write(key, stored)?;
        }
        batch.overwrite(self.master)
    }

    /// Clears the suspects that were only lagging.
    pub fn thin_out(&mut self) -> anyhow::Result<()> {
        for _ in 0..RECHECKS {
            if self.suspects.is_empty() {
                break;
            }
            std::thread::sleep(RECHECK_DELAY);
            self.recheck()?;
        }
        Ok(())
    }

    /// Keeps only the suspects that differ now.
    pub fn recheck(&mut self) -> anyhow::Result<()> {
        for keys in Vec::from_iter(std::mem::take(self.suspects)).chunks(KEYS_PER_STEP) {
            let different = self.different(keys.to_vec())?;
            self.suspects.extend(different);
        }
        Ok(())
    }

    fn add(&mut self, keys: Vec<Vec<u8>>) -> anyhow::Result<()> {
        let different = self.different(keys)?;
        self.suspects.extend(different);
        if self.suspects.len() > MAX_SUSPECTS {
            self.thin_out()?;
            ensure!(
                self.suspects.len() <= MAX_SUSPECTS / 2,
                "{} keys of {} keep differing, such as {}. See whether `stripewell status` shows a lag",
                self.suspects.len(),
                self.master.address,
                status::format::key(self.suspects.first().expect("there are many"))
            );
        }
        Ok(())
    }

    fn different(&mut self, keys: Vec<Vec<u8>>) -> anyhow::Result<Vec<Vec<u8>>> {
        let mut requests = Vec::new();
        for key in &keys {
            encode_request(&mut requests, &[b"DUMP", &key[..]]);
            encode_request(&mut requests, &[b"PEXPIRETIME", &key[..]]);
        }
        self.master.send(&requests)?;
        let mut ours = BTreeMap::new();
        let long_keys =
            read_values(self.lanes, self.table, keys.iter().cloned(), |key, stored| {
                ours.extend(stored.map(|stored| (key, stored)));
                Ok(())
            })?;
        for key in long_keys {
            ours.extend(read_under_lock(self.lanes, self.table, &key)?.map(|stored| (key, stored)));
        }
        let theirs =
            keys.iter().map(|_| receive_value(self.master)).collect::<anyhow::Result<Vec<_>>>()?;
        let horizon_ms = latest_clock_ms(self.master)? + EXPIRY_MARGIN_MS;
        let differs = |(key, theirs): &(Vec<u8>, Result<Option<StoredValue>, _>)| match theirs {
            Ok(theirs) if theirs.as_ref() == ours.get(key) => false,
            Ok(theirs) => {
                lasting(theirs.as_ref(), horizon_ms) != lasting(ours.get(key), horizon_ms)
            }
            Err(_) => true,
        };
        Ok(keys.into_iter().zip(theirs).filter(differs).map(|(key, _)| key).collect())
    }
}

/// Takes the replies to `DUMP` and `PEXPIRETIME`. The inner error is for a value that no lane could hold.
fn receive_value(
    master: &mut Connection,
) -> anyhow::Result<Result<Option<StoredValue>, rdb::RdbError>> {
    let value = master.expect(|reply| match reply {
        RespReply::Null => Some(Ok(None)),
        reply => Some(
            PayloadReader::new(reply.as_bytes()?, usize::MAX).and_then(PayloadReader::into_value),
        ),
    })?;
    let expiry = master.expect(|reply| reply.as_integer())?;
    // The key may have expired between the two commands.
    let stored = |value| {
        (expiry >= -1).then_some(StoredValue { value, expires_at_ms: expiry.try_into().ok() })
    };
    Ok(value.map(|value| value.and_then(stored)))
}

fn latest_clock_ms(master: &mut Connection) -> anyhow::Result<u64> {
    master.send_command(&["TIME"])?;
    let seconds: u64 = master.expect(|reply| text(reply.as_array()?.first()?)?.parse().ok())?;
    Ok(((seconds + 1) * 1000).max(runtime::clock::now().unix_us / 1000))
}

/// What is left of a key at `horizon_ms`, in a form that does not depend on the order of its members.
fn lasting(stored: Option<&StoredValue>, horizon_ms: u64) -> Option<(Value, Option<u64>)> {
    let stored = stored.filter(|it| it.expires_at_ms.is_none_or(|at_ms| at_ms > horizon_ms))?;
    let mut value = stored.value.clone();
    if let Value::Hash(fields) = &mut value {
        for at_ms in fields.iter_mut().filter_map(|field| field.expires_at_ms.as_mut()) {
            *at_ms = rdb::LATEST_REDIS_FIELD_EXPIRY_MS.min(*at_ms);
        }
    }
    Some((value.in_canonical_form(horizon_ms)?, stored.expires_at_ms))
}

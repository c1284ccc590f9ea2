//! HyperLogLogs: strings that estimate how many distinct elements they have been given.
//!
//! The strings have Redis's bytes, so they cross in dumps, files and imports as any string does.
//!
//! ```text
//! | "HYLL" | 0 if dense, 1 if sparse | unused: 3 | cached count: 8 | registers |
//! ```

mod dense;
mod registers;
mod sparse;

use keyspace::ValueKind;
use resp::RequestArgs;

use self::registers::{Observation, REGISTER_COUNT, Registers, estimate};
use self::sparse::Raised;
use crate::failure::{CommandResult, fail};
use crate::request::CommandFlag::{Fast, Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, KeySpec, data};

pub const COMMANDS: &[CommandSpec] = &[
    data("pfadd", -2, &[Write, Grows, Fast], pfadd, "Adds elements to a HyperLogLog."),
    data("pfcount", -2, &[Read], pfcount, "Estimates how many distinct elements were added.")
        .keys(KeySpec::From(1))
        .with_difference("It is only a read, and does not cache the count in the string."),
    data("pfmerge", -2, &[Write, Grows], pfmerge, "Adds several HyperLogLogs to another.")
        .keys(KeySpec::From(1)),
];

/// Redis's `PFCOUNT` writes its count into the string, and so is among the writes that an import must repeat.
pub static CACHING_PFCOUNT: CommandSpec = data("pfcount", 2, &[Write], cache_count, "");

const HEADER_BYTES: usize = 16;
const ENCODING_OFFSET: usize = 4;
const CACHE_OFFSET: usize = 8;
/// This bit of the header's last byte says that the cached count is out of date.
const STALE_FLAG: u8 = 0x80;
const DENSE: u8 = 0;
const SPARSE: u8 = 1;
const EMPTY: &[u8] = b"HYLL\x01\0\0\0\0\0\0\0\0\0\0\0\x7f\xff";
/// A longer sparse string is made dense. This is the default of Redis's `hll-sparse-max-bytes`.
const MAX_SPARSE_BYTES: usize = 3000;
/// About what it takes to go over all the registers.
const PASS_NS: usize = 16_000;

const NOT_A_HYPERLOGLOG: &str = "WRONGTYPE Key is not a valid HyperLogLog string value.";
const CORRUPTED: &str = "INVALIDOBJ Corrupted HLL object detected";

/// A string whose header has been checked.
#[derive(Clone, Copy)]
struct HyperLogLog<'a> {
    bytes: &'a [u8],
    expires_at_ms: Option<u64>,
}

impl<'a> HyperLogLog<'a> {
    fn read(txn: &'a mut CommandTxn, key: &[u8]) -> CommandResult<Option<Self>> {
        let Some(entry) = txn.keys.get_as(ValueKind::String, key)? else { return Ok(None) };
        let is_valid = match entry.value.split_first_chunk::<HEADER_BYTES>() {
            Some(([b'H', b'Y', b'L', b'L', DENSE, ..], body)) => body.len() == dense::BYTES,
            Some(([b'H', b'Y', b'L', b'L', SPARSE, ..], _)) => true,
            _ => false,
        };
        if !is_valid {
            return fail(NOT_A_HYPERLOGLOG);
        }
        Ok(Some(Self { bytes: entry.value, expires_at_ms: entry.expires_at_ms }))
    }

    fn is_dense(self) -> bool {
        self.bytes[ENCODING_OFFSET] == DENSE
    }

    fn body(self) -> &'a [u8] {
        &self.bytes[HEADER_BYTES..]
    }

    fn register(self, index: usize) -> CommandResult<u8> {
        match self.is_dense() {
            true => Ok(dense::get(self.body(), index)),
            false => Ok(sparse::get(self.body(), index).ok_or(CORRUPTED)?),
        }
    }

    /// Raises each of `registers` to this one's.
    fn merge_into(self, registers: &mut Registers) -> CommandResult {
        match self.is_dense() {
            true => dense::merge_into(self.body(), registers),
            false => sparse::merge_into(self.body(), registers).ok_or(CORRUPTED)?,
        }
        Ok(())
    }

    fn count(self) -> CommandResult<u64> {
        let cache = &self.bytes[CACHE_OFFSET..HEADER_BYTES];
        if self.bytes[HEADER_BYTES - 1] & STALE_FLAG == 0 {
            return Ok(u64::from_le_bytes(cache.try_into().expect("the cache has eight bytes")));
        }
        Ok(match self.is_dense() {
            true => dense::count(self.body()),
            false => estimate(&sparse::histogram(self.body()).ok_or(CORRUPTED)?),
        })
    }
}

/// A copy of a HyperLogLog that is being changed.
struct Draft {
    header: [u8; HEADER_BYTES],
    body: Vec<u8>,
    expires_at_ms: Option<u64>,
}

impl Draft {
    fn of(old: Option<HyperLogLog<'_>>) -> Self {
        let bytes = old.map_or(EMPTY, |old| old.bytes);
        let (header, body) = bytes.split_first_chunk().expect("the header has been checked");
        let expires_at_ms = old.and_then(|old| old.expires_at_ms);
        Self { header: *header, body: body.to_vec(), expires_at_ms }
    }

    fn raise(&mut self, observation: Observation) -> CommandResult {
        if self.header[ENCODING_OFFSET] == SPARSE {
            let most_bytes = MAX_SPARSE_BYTES - HEADER_BYTES;
            match sparse::raise(&mut self.body, observation, most_bytes).ok_or(CORRUPTED)? {
                Raised::Done => return Ok(()),
                Raised::NeedsDense => self.make_dense()?,
            }
        }
        dense::raise(&mut self.body, observation);
        Ok(())
    }

    fn make_dense(&mut self) -> CommandResult {
        if self.header[ENCODING_OFFSET] == SPARSE {
            let mut registers = [0; REGISTER_COUNT];
            sparse::merge_into(&self.body, &mut registers).ok_or(CORRUPTED)?;
            self.set_registers(&registers);
        }
        Ok(())
    }

    fn set_registers(&mut self, registers: &Registers) {
        self.header[ENCODING_OFFSET] = DENSE;
        self.body = dense::pack(registers);
    }

    fn store(mut self, txn: &mut CommandTxn, key: &[u8]) -> CommandResult {
        self.header[HEADER_BYTES - 1] |= STALE_FLAG;
        txn.keys.put_string(key, &[&self.header[..], &self.body].concat(), self.expires_at_ms)
    }
}

fn pfadd(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (key, meter) = (&args[1], txn.meter);
    let old = HyperLogLog::read(txn, key)?;
    let search_ns = old.filter(|old| !old.is_dense()).map_or(0, |old| old.bytes.len());
    // Most elements change nothing, so the string is copied only for those that do.
    let mut news = Vec::new();
    for element in args.skip(2).iter() {
        meter.charge(element.len() + search_ns)?;
        let observation = Observation::of(element);
        if observation.rank > old.map_or(Ok(0), |old| old.register(observation.register))? {
            news.push(observation);
        }
    }
    let has_changed = old.is_none() || !news.is_empty();
    match (old, &news[..]) {
        (Some(_), []) => {}
        (Some(old), &[only]) if old.is_dense() => {
            let (offset, group) = dense::raised_group(old.body(), only);
            let flags = old.bytes[HEADER_BYTES - 1];
            txn.keys.write_string_part(key, HEADER_BYTES + offset, &group)?;
            if flags & STALE_FLAG == 0 {
                txn.keys.write_string_part(key, HEADER_BYTES - 1, &[flags | STALE_FLAG])?;
            }
        }
        _ => {
            let mut draft = Draft::of(old);
            for observation in news {
                meter.charge(search_ns.max(MAX_SPARSE_BYTES))?;
                draft.raise(observation)?;
            }
            draft.store(txn, key)?;
        }
    }
    txn.reply.integer(has_changed.into());
    Ok(())
}

fn pfcount(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let count = match args.len() {
        2 => HyperLogLog::read(txn, &args[1])?.map_or(Ok(0), HyperLogLog::count)?,
        _ => estimate(&registers::histogram(&unite(txn, args.skip(1))?.0)),
    };
    txn.reply.integer(count.cast_signed());
    Ok(())
}

fn cache_count(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    if let Some(count) = HyperLogLog::read(txn, &args[1])?.map(HyperLogLog::count).transpose()? {
        txn.keys.write_string_part(&args[1], CACHE_OFFSET, &count.to_le_bytes())?;
    }
    txn.reply.ok();
    Ok(())
}

fn pfmerge(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (registers, has_dense) = unite(txn, args.skip(1))?;
    let mut draft = Draft::of(HyperLogLog::read(txn, &args[1])?);
    if has_dense {
        draft.set_registers(&registers);
    } else {
        for (register, &rank) in registers.iter().enumerate().filter(|(_, rank)| **rank > 0) {
            txn.meter.charge(MAX_SPARSE_BYTES)?;
            draft.raise(Observation { register, rank })?;
        }
    }
    txn.reply.ok();
    draft.store(txn, &args[1])
}

/// The greatest value that each register has in any of `keys`, and whether one of those is dense.
fn unite(txn: &mut CommandTxn, keys: RequestArgs) -> CommandResult<(Box<Registers>, bool)> {
    let (mut registers, mut has_dense) = (Box::new([0; REGISTER_COUNT]), false);
    for key in keys.iter() {
        txn.meter.charge(PASS_NS)?;
        if let Some(source) = HyperLogLog::read(txn, key)? {
            has_dense |= source.is_dense();
            source.merge_into(&mut registers)?;
        }
    }
    Ok((registers, has_dense))
}

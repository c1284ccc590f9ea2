//! Reads whole keys from the lanes. A value is whatever its pieces add up to.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::discriminant;

use anyhow::Context;
use commands::slot_of;
use import::{Part, PartTable};
use rdb::{PayloadReader, Value};
use resp::RespReply;

use crate::connection::strings;
use crate::lanes::{FAILOVER_PATIENCE, LaneClient, UNREADABLE_REPLY};

/// How many keys are asked for in one round.
const KEYS_PER_ROUND: usize = 1024;

/// What a key holds.
#[derive(Clone, Debug, PartialEq)]
pub struct StoredValue {
    pub value: Value,
    pub expires_at_ms: Option<u64>,
}

/// A key that is being read.
struct Reading {
    key: Vec<u8>,
    cursor: i64,
    so_far: Option<Value>,
}

impl Reading {
    fn new(key: Vec<u8>) -> Self {
        Self { key, cursor: 0, so_far: None }
    }
}

/// Shows `handle` what each of `keys` holds. Those of other shards are left out. So are the strings, lists and
/// streams that one request cannot read: their keys are returned, for [`read_under_lock`].
///
/// A large hash or set is read in pieces. If it changes meanwhile, it has every member that stayed, but some as
/// they were before a write and some as after it. It is then in its part's log, and so is read again.
pub fn read_values(
    lanes: &mut LaneClient,
    table: &PartTable,
    keys: impl IntoIterator<Item = Vec<u8>>,
    mut handle: impl FnMut(Vec<u8>, Option<StoredValue>) -> anyhow::Result<()>,
) -> anyhow::Result<Vec<Vec<u8>>> {
    let mut long_keys = Vec::new();
    let mut queue = VecDeque::from_iter(keys.into_iter().map(Reading::new));
    while !queue.is_empty() {
        let mut by_part = BTreeMap::<usize, Vec<Reading>>::new();
        for reading in queue.drain(..queue.len().min(KEYS_PER_ROUND)) {
            if let Some(index) = table.index_of(slot_of(&reading.key)) {
                by_part.entry(index).or_default().push(reading);
            }
        }
        let request = |(&index, readings): (&usize, &Vec<Reading>)| {
            let words =
                readings.iter().flat_map(|it| [it.key.clone(), it.cursor.to_string().into()]);
            let part = table.parts()[index];
            (part, part.request("READ", &Vec::from_iter(words)))
        };
        let requests = Vec::from_iter(by_part.iter().map(request));
        let mut groups = Vec::from_iter(by_part.into_values());
        lanes.ask_all(&requests, FAILOVER_PATIENCE, |index, reply| {
            let mut pieces = reply.as_array().context(UNREADABLE_REPLY)?.iter();
            for reading in std::mem::take(&mut groups[index]) {
                // A node answers for as many keys as it has time for.
                let unfinished = match pieces.next() {
                    Some(piece) => add_piece(reading, piece, &mut handle)?,
                    None => Some(reading),
                };
                match unfinished {
                    Some(Reading { key, so_far: Some(value), .. })
                        if !value.kind().has_members() =>
                    {
                        long_keys.push(key);
                    }
                    // It goes first, so that few large values are held at once.
                    Some(reading) => queue.push_front(reading),
                    None => {}
                }
            }
            Ok(())
        })?;
    }
    Ok(long_keys)
}

/// What a key of the `table`'s shard held at one moment. Its writers wait while it is read.
pub fn read_under_lock(
    lanes: &mut LaneClient,
    table: &PartTable,
    key: &[u8],
) -> anyhow::Result<Option<StoredValue>> {
    let part = table.part_of(key).expect("the key is this shard's");
    let mut unfinished = Some(Reading::new(key.to_vec()));
    let mut token = Vec::new();
    let mut whole = None;
    while let Some(cursor) = unfinished.as_ref().map(|reading| reading.cursor.to_string()) {
        let request = part.request("HOLD", &[key, cursor.as_bytes(), &token]);
        lanes.ask_all(&[(part, request)], FAILOVER_PATIENCE, |_, reply| {
            let reading = unfinished.take().expect("a request has one answer");
            let Some([next_token, piece]) = reply.as_array() else {
                // The lock has been lost.
                unfinished = Some(Reading::new(reading.key));
                return Ok(());
            };
            token = next_token.as_bytes().context(UNREADABLE_REPLY)?.to_vec();
            unfinished = add_piece(reading, piece, &mut |_, stored| {
                whole = stored;
                Ok(())
            })?;
            Ok(())
        })?;
    }
    Ok(whole)
}

/// Returns the reading if more of it must be asked for.
fn add_piece(
    Reading { key, so_far, .. }: Reading,
    reply: &RespReply<'_>,
    handle: &mut impl FnMut(Vec<u8>, Option<StoredValue>) -> anyhow::Result<()>,
) -> anyhow::Result<Option<Reading>> {
    let Some([expiry, cursor, payload]) = reply.as_array() else {
        return handle(key, None).map(|()| None);
    };
    let fields = expiry.as_integer().zip(cursor.as_integer()).zip(payload.as_bytes());
    let ((expiry, cursor), payload) = fields.context(UNREADABLE_REPLY)?;
    let is_in_pieces = so_far.is_some();
    let value = match (so_far, PayloadReader::new(payload, usize::MAX)?.into_value()?) {
        // The key has been replaced by one of another type.
        (Some(value), Some(piece)) if discriminant(&value) != discriminant(&piece) => None,
        (Some(mut value), Some(piece)) => {
            value.append(piece);
            Some(value)
        }
        (value, piece) => value.or(piece),
    };
    let has_repeats = |value: &Value| {
        BTreeSet::from_iter(value.member_names()).len() < value.member_names().count()
    };
    match value {
        Some(value) if cursor != 0 => Ok(Some(Reading { key, cursor, so_far: Some(value) })),
        // No server may be given a collection that has a member twice.
        Some(value) if !(is_in_pieces && has_repeats(&value)) => {
            let expires_at_ms = Some(expiry.cast_unsigned()).filter(|&at_ms| at_ms > 0);
            handle(key, Some(StoredValue { value, expires_at_ms })).map(|()| None)
        }
        _ => Ok(Some(Reading::new(key))),
    }
}

/// How many parts are asked for keys at once. Each round trip should bring enough keys to be worth it, whether
/// the parts have two keys each or thousands, and yet few keys must be held at a time.
#[derive(Clone, Copy)]
pub struct PartsAtOnce(usize);

impl PartsAtOnce {
    pub const FEWEST: Self = Self(16);
    const MOST: usize = 512;
    const WANTED_KEYS: usize = 8192;
    /// The next parts may have far more keys than the last ones had.
    const MOST_GROWTH: usize = 8;

    pub fn get(self) -> usize {
        self.0
    }

    /// The number for the next round trip, if this one has brought so many `keys`.
    pub fn after(self, keys: usize) -> Self {
        let fitting = self.0 * Self::WANTED_KEYS / keys.max(1);
        Self(fitting.min(self.0 * Self::MOST_GROWTH).clamp(Self::FEWEST.0, Self::MOST))
    }
}

/// A walk over the keys of some parts. It meets each key that exists throughout.
pub struct KeyWalk {
    /// The parts that have more keys, each with its cursor.
    cursors: Vec<(Part, i64)>,
    width: PartsAtOnce,
}

impl KeyWalk {
    pub fn new(parts: impl IntoIterator<Item = Part>) -> Self {
        Self {
            cursors: parts.into_iter().map(|part| (part, 0)).collect(),
            width: PartsAtOnce::FEWEST,
        }
    }

    /// Some more keys, unless the walk has ended.
    pub fn step(&mut self, lanes: &mut LaneClient) -> anyhow::Result<Option<Vec<Vec<u8>>>> {
        let next = self.cursors.split_off(self.cursors.len().saturating_sub(self.width.get()));
        let request =
            |&(part, cursor): &(Part, i64)| (part, part.request("KEYS", &[cursor.to_string()]));
        let mut keys = Vec::new();
        lanes.ask_all(
            &Vec::from_iter(next.iter().map(request)),
            FAILOVER_PATIENCE,
            |index, reply| {
                let Some([cursor, some]) = reply.as_array() else {
                    anyhow::bail!(UNREADABLE_REPLY)
                };
                let (cursor, some) =
                    cursor.as_integer().zip(strings(some)).context(UNREADABLE_REPLY)?;
                self.cursors.extend((cursor != 0).then_some((next[index].0, cursor)));
                keys.extend(some);
                Ok(())
            },
        )?;
        self.width = self.width.after(keys.len());
        Ok((!next.is_empty()).then_some(keys))
    }
}

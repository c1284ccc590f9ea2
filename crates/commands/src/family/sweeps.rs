//! Commands that go over many keys: those of this node's data lanes, or of one slot.
//!
//! They take one short transaction after another, so a page that must be decoded first costs a
//! wait but no repeated work. They are not atomic, and so not allowed in `MULTI` or in scripts.

use std::collections::BTreeSet;

use cluster::{LaneId, Route, Slot, StripeId};
use keyspace::{Halt, Keyspace, Kind};
use resp::Args;

use super::keys::kind_name;
use crate::context::Context;
use crate::failure::{Failure, NOT_FORMED, Outcome, SYNTAX, fail};
use crate::glob::Glob;
use crate::random::Random;
use crate::table::Flag::{Fast, NoMulti, Read, Write};
use crate::table::{Command, node};
use crate::word::Word;
use crate::{Stop, slot_of};

const FLUSHES: &str = "Empties this node's lanes one by one. If it fails midway, it says `UNCERTAIN`. A lane that moves away first is not emptied.";
const EVERYWHERE: &[&str] = &["request_policy:all_shards", "response_policy:all_succeeded"];

pub const COMMANDS: &[Command] = &[
    node("dbsize", 1, &[Read, Fast, NoMulti], dbsize, "Counts this node's keys.")
        .tips(&["request_policy:all_shards", "response_policy:agg_sum"]),
    node("keys", 2, &[Read, NoMulti], keys, "Returns this node's keys that match a pattern.")
        .tips(&["request_policy:all_shards"])
        .differs("Refused on a node with over 500,000 keys: use `SCAN`."),
    node("scan", -2, &[Read, NoMulti], scan, "Goes over this node's keys, a few at a time.")
        .tips(&["request_policy:special"])
        .differs("`COUNT` is capped at 10,000. A lane that moves to another node in mid-scan takes its keys along."),
    node("randomkey", 1, &[Read, NoMulti], randomkey, "Returns one of this node's keys.")
        .tips(&["request_policy:all_shards"]),
    node("flushall", -1, &[Write, NoMulti], flush, "Deletes this node's keys.").tips(EVERYWHERE).differs(FLUSHES),
    node("flushdb", -1, &[Write, NoMulti], flush, "The same as `FLUSHALL`.").tips(EVERYWHERE).differs(FLUSHES),
];

/// The event loop stands still meanwhile, and must not be taken for dead.
const MAX_VISITED_KEYS: u64 = 500_000;
const MAX_SCAN_COUNT: usize = 10_000;
const KEYS_PER_TRANSACTION: usize = 256;
const LANE_MOVED: &str = "TRYAGAIN A lane is moving to another node";

/// How far a request has got, and what it has gathered.
#[derive(Default)]
pub struct Sweep {
    cursor: Cursor,
    count: u64,
    keys: BTreeSet<Vec<u8>>,
    key_bytes: usize,
}

/// A place among the keys of all lanes. It names its lane, so it stays good as lanes come and go.
/// As a number it fits in 53 bits, for clients that keep it in a float.
#[derive(Clone, Copy)]
struct Cursor {
    lane: LaneId,
    within: u32,
}

impl Default for Cursor {
    fn default() -> Self {
        Self::from_number(0)
    }
}

impl Cursor {
    fn from_number(number: u64) -> Self {
        let lane =
            LaneId { stripe: StripeId((number >> 37) as u16), place: (number >> 32) as u8 & 31 };
        Self { lane, within: number as u32 }
    }

    fn number(self) -> u64 {
        u64::from(self.lane.stripe.0) << 37
            | u64::from(self.lane.place) << 32
            | u64::from(self.within)
    }

    /// The first place at or after this that is in one of `lanes`, which are in order.
    fn snap(self, lanes: &[LaneId]) -> Option<Self> {
        let lane = *lanes.get(lanes.partition_point(|lane| *lane < self.lane))?;
        Some(if lane == self.lane { self } else { Self { lane, within: 0 } })
    }

    /// Moves to `within` in the same lane, where 0 means its end.
    fn advance(self, within: u32) -> Self {
        let place = self.lane.place + u8::from(within == 0);
        Self { lane: LaneId { place, ..self.lane }, within }
    }
}

/// The data lanes that this node serves, in order.
fn own_lanes(context: &Context) -> Outcome<Vec<LaneId>> {
    let (map, here) = (context.host.map().ok_or(NOT_FORMED)?, Route::Owner(context.host.id()));
    let stripes = (0..map.stripes.len()).map(|index| StripeId(index as u16));
    let lanes =
        stripes.flat_map(|stripe| (0..map.code.k).map(move |place| LaneId { stripe, place }));
    Ok(lanes.filter(|lane| map.route(*lane) == here).collect())
}

/// What one transaction found.
fn on_lane<T>(
    context: &mut Context,
    lane: LaneId,
    mut work: impl FnMut(&mut Keyspace) -> Result<T, Halt>,
) -> Outcome<T> {
    let mut found = None;
    match context.host.transact(lane, &mut |space| work(space).map(|value| found = Some(value))) {
        Ok(()) => Ok(found.expect("the work ran to its end")),
        Err(Stop::Wait) => Err(Failure::Wait),
        Err(Stop::Moved(_)) => fail(LANE_MOVED),
        Err(Stop::Refused(error)) => fail(error),
    }
}

/// Takes `step` until it has passed all of `lanes`, going on from where this request last waited.
fn sweep(
    context: &mut Context,
    lanes: &[LaneId],
    mut step: impl FnMut(&mut Context, &mut Sweep) -> Outcome<u32>,
) -> Outcome<Box<Sweep>> {
    let mut sweep = context.session().sweep.take().unwrap_or_default();
    while let Some(cursor) = sweep.cursor.snap(lanes) {
        sweep.cursor = cursor;
        match step(context, &mut sweep) {
            Ok(within) => sweep.cursor = cursor.advance(within),
            Err(Failure::Wait) => {
                context.session().sweep = Some(sweep);
                return Err(Failure::Wait);
            }
            Err(failure) => return Err(failure),
        }
    }
    Ok(sweep)
}

/// What one transaction of a scan saw.
struct Batch {
    keys: Vec<Vec<u8>>,
    visited: usize,
    next: u32,
}

fn batch(
    context: &mut Context,
    at: Cursor,
    count: usize,
    wanted: impl Fn(&[u8], Kind) -> bool,
) -> Outcome<Batch> {
    on_lane(context, at.lane, |space| {
        let (mut keys, mut visited) = (Vec::new(), 0);
        let next = space.scan(at.within, count.min(KEYS_PER_TRANSACTION), &mut |key, kind| {
            visited += 1;
            keys.extend(wanted(key, kind).then(|| key.to_vec()));
        })?;
        Ok(Batch { keys, visited, next })
    })
}

fn gather(
    context: &mut Context,
    lanes: &[LaneId],
    wanted: impl Fn(&[u8]) -> bool,
) -> Outcome<BTreeSet<Vec<u8>>> {
    let sweep = sweep(context, lanes, |context, sweep| {
        let batch = batch(context, sweep.cursor, usize::MAX, |key, _| wanted(key))?;
        sweep.count += batch.visited as u64;
        if sweep.count > MAX_VISITED_KEYS {
            return fail(format!(
                "ERR there are over {MAX_VISITED_KEYS} keys to go through; use SCAN"
            ));
        }
        sweep.key_bytes += batch.keys.iter().map(Vec::len).sum::<usize>();
        context.meter.check_size(sweep.key_bytes)?;
        sweep.keys.extend(batch.keys);
        Ok(batch.next)
    })?;
    Ok(sweep.keys)
}

/// The keys of `slot`, if it is this node's.
pub fn keys_in_slot(context: &mut Context, slot: Slot) -> Outcome<BTreeSet<Vec<u8>>> {
    let (lane, mut lanes) = (context.lane_of(slot)?, own_lanes(context)?);
    lanes.retain(|own| *own == lane);
    gather(context, &lanes, |key| slot_of(key) == slot)
}

fn keys(context: &mut Context, args: Args) -> Outcome {
    let pattern = Glob::new(&args[1])?;
    let keys = gather(context, &own_lanes(context)?, |key| pattern.matches(key))?;
    context.reply.bulks(&Vec::from_iter(keys));
    Ok(())
}

fn dbsize(context: &mut Context, _: Args) -> Outcome {
    let sweep = sweep(context, &own_lanes(context)?, |context, sweep| {
        sweep.count += on_lane(context, sweep.cursor.lane, |space| space.usage())?.keys;
        Ok(0)
    })?;
    context.reply.integer(sweep.count as i64);
    Ok(())
}

fn flush(context: &mut Context, args: Args) -> Outcome {
    if args.len() > 2 || args.get(1).is_some_and(|mode| !mode.is("sync") && !mode.is("async")) {
        return fail(SYNTAX);
    }
    sweep(context, &own_lanes(context)?, |context, sweep| {
        match on_lane(context, sweep.cursor.lane, |space| space.clear()) {
            // The usual errors promise that nothing was applied.
            Err(Failure::Error(error)) if sweep.count > 0 => {
                fail(format!("UNCERTAIN Only some keys were deleted: {error}"))
            }
            outcome => outcome,
        }?;
        sweep.count += 1;
        Ok(0)
    })?;
    context.reply.ok();
    Ok(())
}

fn randomkey(context: &mut Context, _: Args) -> Outcome {
    let sweep = sweep(context, &own_lanes(context)?, |context, sweep| {
        // A fresh draw at each offer could need a fresh page each time, and never finish.
        let random = Random(context.shared.settings.seed ^ context.shared.requests).next();
        sweep.keys.extend(on_lane(context, sweep.cursor.lane, |space| space.random_key(random))?);
        Ok(0)
    })?;
    let chosen = context.shared.random.below(sweep.keys.len());
    context.reply.optional_bulk(sweep.keys.iter().nth(chosen));
    Ok(())
}

fn scan(context: &mut Context, args: Args) -> Outcome {
    let (start, options) = (parse_cursor(&args[1])?, ScanOptions::parse(args.skip(2))?);
    let wanted = |key: &[u8], kind| {
        options.kind.is_none_or(|name| name.is(kind_name(kind))) && options.pattern.matches(key)
    };
    let lanes = own_lanes(context)?;
    let (mut cursor, mut keys, mut visited) =
        (Cursor::from_number(start).snap(&lanes), Vec::new(), 0);
    while let Some(at) = cursor.filter(|_| visited < options.count) {
        let batch = match batch(context, at, options.count - visited, wanted) {
            Err(Failure::Wait) if visited > 0 => break,
            outcome => outcome?,
        };
        visited += batch.visited.max(1);
        keys.extend(batch.keys);
        cursor = at.advance(batch.next).snap(&lanes);
    }
    context.reply.array(2);
    context.reply.bulk(cursor.map_or(0, Cursor::number).to_string());
    context.reply.bulks(&keys);
    Ok(())
}

/// Redis takes whatever C's `strtoul` does.
pub fn parse_cursor(word: &[u8]) -> Outcome<u64> {
    let cursor = match str::from_utf8(word).unwrap_or("?") {
        "" => Some(0),
        negative if negative.starts_with('-') => negative.parse().ok().map(i64::cast_unsigned),
        digits => digits.parse().ok(),
    };
    Ok(cursor.ok_or("ERR invalid cursor")?)
}

pub struct ScanOptions<'a> {
    pub pattern: Glob<'a>,
    pub kind: Option<&'a [u8]>,
    count: usize,
}

impl<'a> ScanOptions<'a> {
    pub fn parse(args: Args<'a>) -> Outcome<Self> {
        let mut options = Self { pattern: Glob::ALL, kind: None, count: 10 };
        for (name, value) in args.pairs() {
            match &name.to_ascii_lowercase()[..] {
                b"match" => options.pattern = Glob::new(value)?,
                b"type" => options.kind = Some(value),
                b"count" if let count @ 1.. = value.integer()? => {
                    options.count = MAX_SCAN_COUNT.min(count as usize)
                }
                _ => return fail(SYNTAX),
            }
        }
        if args.len().is_multiple_of(2) { Ok(options) } else { fail(SYNTAX) }
    }
}

//! Finding the members in an area, and replying with them or storing them.
//!
//! A search that is too long for one turn runs again on a fork, which may be suspended at any charge. So no step
//! here is long: the finds are ordered by a heap, one at a time, and none has an allocation of its own to free.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use keyspace::ValueKind::SortedSet;
use keyspace::{Direction, Member, MemberUpdate};
use resp::RequestArgs;

use super::grid::{Area, Point};
use super::query::{Order, Query, Syntax};
use super::{write_distance, write_point};
use crate::failure::CommandResult;
use crate::long_plan::STORE_MEMBER_NS;
use crate::meter::RequestMeter;
use crate::request::CommandTxn;
use crate::typed_keyspace::Collection;

/// About what it takes to read a member and to measure its distance.
const CANDIDATE_NS: usize = 100;
/// The same, to put a find into a large heap or to take it out.
const HEAP_NS: usize = 300;
/// A fork locks its whole slot, so a search stays in its turn for this many times as long as other unsliced work.
const UNFORKED_RATIO: usize = 2;
/// A search for any members looks whether it has enough after so many.
const PIECE_MEMBERS: usize = 256;
const TOO_LONG: &str = "ERR the search has too many members to go through; nothing was changed";

/// A member in the area. Finds compare as they are to be listed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Find {
    sort_key: u64,
    /// How many were found before it.
    number: usize,
    name_start: usize,
    name_end: usize,
    score_bits: u64,
    distance_bits: u64,
}

/// The finds that may be listed. Only one of the heaps is used.
#[derive(Default)]
struct Finds {
    names: Vec<u8>,
    seen: usize,
    /// With a count that could be exceeded, the last to be listed is on top, and makes way for a better find.
    best: BinaryHeap<Find>,
    in_order: BinaryHeap<Reverse<Find>>,
}

impl Finds {
    /// Keeps `member`, unless `most` are to be listed before it.
    fn add(
        &mut self,
        member: Member<'_>,
        distance_m: f64,
        (order, most): (Option<Order>, Option<usize>),
        meter: &RequestMeter,
    ) -> CommandResult {
        // The bits of numbers that are not negative rise with the numbers.
        let distance_bits = distance_m.to_bits();
        let sort_key = match order {
            None => 0,
            Some(Order::NearestFirst) => distance_bits,
            Some(Order::FarthestFirst) => !distance_bits,
        };
        let find = Find {
            sort_key,
            number: self.seen,
            name_start: self.names.len(),
            name_end: self.names.len() + member.name.len(),
            score_bits: member.score.to_bits(),
            distance_bits,
        };
        self.seen += 1;
        if most == Some(self.best.len()) {
            if self.best.peek().is_some_and(|worst| *worst < find) {
                return Ok(());
            }
            self.best.pop();
        } else {
            meter.charge_memory(size_of::<Find>() * if most.is_some() { 2 } else { 1 })?;
        }
        meter.charge_memory(member.name.len())?;
        meter.charge(HEAP_NS)?;
        self.names.extend_from_slice(member.name);
        match most {
            Some(_) => self.best.push(find),
            None => self.in_order.push(Reverse(find)),
        }
        Ok(())
    }

    /// Leaves all the finds in `in_order`.
    fn finish(&mut self, meter: &RequestMeter) -> CommandResult {
        for find in self.best.drain() {
            meter.charge(HEAP_NS)?;
            self.in_order.push(Reverse(find));
        }
        Ok(())
    }
}

/// Has the request start again on a fork, if so much work would hold up the node's other clients.
fn fork_if_long(work_ns: usize, meter: &RequestMeter) -> CommandResult {
    let is_long = work_ns > UNFORKED_RATIO * meter.limits().unsliced_work_ns;
    if is_long && meter.fork().is_none() { Err(meter.outgrow(TOO_LONG)) } else { Ok(()) }
}

fn find_members(
    set: &Collection<'_>,
    area: &Area,
    query: &Query<'_>,
    meter: &RequestMeter,
) -> CommandResult<Finds> {
    let ranks_of =
        |scores: Range<f64>| Ok(set.rank_of(scores.start, &[])?..set.rank_of(scores.end, &[])?);
    let ranges = area.score_ranges().map(ranks_of).collect::<CommandResult<Vec<_>>>()?;
    let candidates: usize = ranges.iter().map(Range::len).sum();
    let enough = query.count.filter(|_| query.takes_any).unwrap_or(usize::MAX);
    fork_if_long(candidates.min(enough) * CANDIDATE_NS, meter)?;

    let most = query.count.filter(|count| !query.takes_any && (*count < candidates));
    let mut finds = Finds::default();
    if meter.fork().is_some() {
        // To grow would be one long step, and pages that are never used take no memory.
        let kept = candidates.min(query.count.unwrap_or(usize::MAX));
        let kept = kept.min(meter.max_bytes() / size_of::<Find>() + 1);
        let name_bytes = set.size_if_large().map_or(0, |(_, bytes)| bytes);
        finds.names.reserve(name_bytes.min(meter.max_bytes()));
        finds.in_order.reserve(kept);
        finds.best.reserve(most.map_or(0, |_| kept));
    }
    for mut ranks in ranges {
        while !ranks.is_empty() && (finds.seen < enough) {
            let piece = ranks.start..ranks.end.min(ranks.start + PIECE_MEMBERS);
            ranks.start = piece.end;
            set.for_each_in(piece, Direction::Ascending, |member| {
                meter.charge(CANDIDATE_NS)?;
                match area.distance_m_to(Point::of_score(member.score)) {
                    Some(distance_m) if finds.seen < enough => {
                        finds.add(member, distance_m, (query.order, most), meter)
                    }
                    _ => Ok(()),
                }
            })?;
        }
    }
    finds.finish(meter)?;
    Ok(finds)
}

pub fn search(txn: &mut CommandTxn, args: RequestArgs, syntax: Syntax) -> CommandResult {
    let set = txn.keys.collection(&args[syntax.source_index()], SortedSet)?;
    let (query, area) = Query::parse(args, syntax, &set, txn.meter)?;
    let finds = find_members(&set, &area, &query, txn.meter)?;
    drop(set);
    match query.destination {
        Some(key) => store(txn, key, &query, finds),
        None => list(txn, &query, finds),
    }
}

fn list(txn: &mut CommandTxn, query: &Query<'_>, mut finds: Finds) -> CommandResult {
    let (reply, meter) = (&mut txn.reply, txn.meter);
    reply.array(finds.in_order.len());
    while let Some(Reverse(find)) = finds.in_order.pop() {
        let score = f64::from_bits(find.score_bits);
        if query.extra_fields() > 0 {
            reply.array(1 + query.extra_fields());
        }
        reply.bulk(&finds.names[find.name_start..find.name_end]);
        if query.with_distance {
            write_distance(reply, f64::from_bits(find.distance_bits) / query.unit_m, meter)?;
        }
        if query.with_hash {
            reply.integer(score as i64);
        }
        if query.with_point {
            write_point(reply, Point::of_score(score), meter)?;
        }
        meter.check_reply(reply)?;
        meter.charge(HEAP_NS + find.name_end - find.name_start)?;
    }
    Ok(())
}

fn store(txn: &mut CommandTxn, key: &[u8], query: &Query<'_>, finds: Finds) -> CommandResult {
    let Finds { names, mut in_order, .. } = finds;
    fork_if_long(in_order.len() * STORE_MEMBER_NS, txn.meter)?;
    txn.reply.count(in_order.len());
    txn.keys.remove(key)?;
    let items = std::iter::from_fn(|| in_order.pop()).map(|Reverse(find)| {
        let score = match query.stores_distance {
            true => f64::from_bits(find.distance_bits) / query.unit_m,
            false => f64::from_bits(find.score_bits),
        };
        (&names[find.name_start..find.name_end], score)
    });
    txn.keys.update_many(key, SortedSet, items, |_, score| MemberUpdate::score(score))
}

//! `CLUSTER SLOT-STATS`, as in Valkey.
//!
//! Traffic is counted as it passes, but keys are counted only for each lane. So the slots to report are
//! chosen first, and a lane with several slots is then scanned, only if it has one of those.

use cluster::{ClusterMap, HashSlot, LaneId, LaneRoute};
use resp::{RequestArgs, parse_integer};

use super::cluster::to_slot;
use super::scan::{KEYS_PER_TRANSACTION, on_lane, resume};
use crate::arg::ArgExt;
use crate::failure::{CommandResult, NOT_FORMED, SYNTAX, fail};
use crate::request::RequestContext;
use crate::scan_progress::{ScanCursor, ScanProgress, SlotKeyCount};
use crate::slot::slot_of;
use crate::slot_traffic::SlotTraffic;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Metric {
    Keys,
    Cpu,
    RequestBytes,
    ReplyBytes,
}

const METRICS: [(&str, Metric); 4] = [
    ("key-count", Metric::Keys),
    ("cpu-usec", Metric::Cpu),
    ("network-bytes-in", Metric::RequestBytes),
    ("network-bytes-out", Metric::ReplyBytes),
];

impl Metric {
    fn of(self, count: SlotKeyCount, traffic: &SlotTraffic) -> u64 {
        let totals = traffic.get(count.slot);
        match self {
            Self::Keys => count.keys,
            Self::Cpu => totals.cpu_us,
            Self::RequestBytes => totals.request_bytes,
            Self::ReplyBytes => totals.reply_bytes,
        }
    }
}

#[derive(Clone, Copy)]
enum Selection {
    Range { first: HashSlot, last: HashSlot },
    Top { metric: Metric, limit: usize, is_ascending: bool },
}

impl Selection {
    fn parse(args: RequestArgs) -> CommandResult<Self> {
        if args[2].is_keyword("slotsrange") && args.len() == 5 {
            let slot = |word| {
                parse_integer(word).and_then(to_slot).ok_or("ERR Invalid or out of range slot")
            };
            let (first, last) = (slot(&args[3])?, slot(&args[4])?);
            if first > last {
                return fail(format!(
                    "ERR Start slot number {} is greater than end slot number {}",
                    first.0, last.0
                ));
            }
            Ok(Self::Range { first, last })
        } else if args[2].is_keyword("orderby") {
            let metric = METRICS.iter().find(|(name, _)| args[3].is_keyword(name));
            let (_, metric) = *metric.ok_or("ERR Unrecognized sort metric for ORDERBY.")?;
            Self::parse_top(metric, args.skip(4))
        } else {
            fail(
                "ERR unknown subcommand or wrong number of arguments for 'slot-stats'. Try CLUSTER HELP.",
            )
        }
    }

    fn parse_top(metric: Metric, options: RequestArgs) -> CommandResult<Self> {
        let (mut limit, mut is_ascending) = (None, None);
        let mut words = options.iter();
        while let Some(word) = words.next() {
            let is_repeated = if word.is_keyword("limit") {
                let number = parse_integer(words.next().ok_or(SYNTAX)?);
                let number =
                    number.filter(|it| (1..=i64::from(HashSlot::COUNT)).contains(it)).ok_or(
                        "ERR Limit has to lie in between 1 and 16384 (maximum number of slots).",
                    )?;
                limit.replace(number as usize).is_some()
            } else if word.is_keyword("asc") || word.is_keyword("desc") {
                is_ascending.replace(word.is_keyword("asc")).is_some()
            } else {
                return fail(SYNTAX);
            };
            if is_repeated {
                return fail("ERR Multiple filters of the same type are disallowed.");
            }
        }
        let limit = limit.unwrap_or(usize::MAX);
        Ok(Self::Top { metric, limit, is_ascending: is_ascending.unwrap_or(false) })
    }

    /// Keeps the slots that are asked for, in the order of the reply.
    fn apply(self, counts: &mut Vec<SlotKeyCount>, traffic: &SlotTraffic) {
        match self {
            Self::Range { first, last } => counts.retain(|it| (first..=last).contains(&it.slot)),
            Self::Top { metric, limit, is_ascending } => {
                counts.sort_by_cached_key(|&count| {
                    let figure = metric.of(count, traffic);
                    (if is_ascending { figure } else { u64::MAX - figure }, count.slot)
                });
                counts.truncate(limit);
            }
        }
    }
}

pub fn slot_stats(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let selection = Selection::parse(args)?;
    resume(context, ScanCursor::default(), |context, scan| {
        if !scan.is_past_first_stage {
            scan.slot_counts = candidates(context, selection)?;
            scan.is_past_first_stage = true;
        }
        count_keys(context, scan)?;
        let RequestContext { shared, reply, .. } = context;
        selection.apply(&mut scan.slot_counts, &shared.slot_traffic);
        reply.array(scan.slot_counts.len());
        for &count in &scan.slot_counts {
            reply.array(2);
            reply.integer(count.slot.0.into());
            reply.map(METRICS.len());
            for (name, metric) in METRICS {
                reply.key(name).count(metric.of(count, &shared.slot_traffic) as usize);
            }
        }
        Ok(())
    })
}

/// This node's slots whose keys must be counted, in order.
fn candidates(
    context: &mut RequestContext,
    selection: Selection,
) -> CommandResult<Vec<SlotKeyCount>> {
    context.await_map()?;
    let (map, here) = (context.host.map().ok_or(NOT_FORMED)?, LaneRoute::Owner(context.host.id()));
    let ranges = map.slots.iter().filter(|range| map.route(range.lane) == here);
    let slots = ranges.flat_map(|range| range.first.0..=range.last.0).map(HashSlot);
    let mut counts = Vec::from_iter(slots.map(|slot| SlotKeyCount { slot, keys: 0 }));
    if !matches!(selection, Selection::Top { metric: Metric::Keys, .. }) {
        selection.apply(&mut counts, &context.shared.slot_traffic);
        counts.sort_by_key(|count| count.slot);
    }
    Ok(counts)
}

fn count_keys(context: &mut RequestContext, scan: &mut ScanProgress) -> CommandResult {
    let map = context.host.map().ok_or(NOT_FORMED)?;
    let mut lanes = Vec::from_iter(scan.slot_counts.iter().map(|it| map.lane_of(it.slot)));
    lanes.sort();
    lanes.dedup();
    while let Some(at) = scan.cursor.next_in_lanes(&lanes) {
        let mut next = 0;
        match only_slot(context.host.map().ok_or(NOT_FORMED)?, at.lane) {
            Some(slot) => add(scan, slot, on_lane(context, at.lane, |space| space.usage())?.keys),
            None => {
                let mut slots = Vec::new();
                next = on_lane(context, at.lane, |space| {
                    slots.clear();
                    space.scan(at.within, KEYS_PER_TRANSACTION, &mut |key, _| {
                        slots.push(slot_of(key))
                    })
                })?;
                slots.into_iter().for_each(|slot| add(scan, slot, 1));
            }
        }
        scan.cursor = at.advance(next);
        context.meter.yield_if_due()?;
    }
    Ok(())
}

fn only_slot(map: &ClusterMap, lane: LaneId) -> Option<HashSlot> {
    let range = map.slots.iter().find(|range| range.lane == lane)?;
    (range.first == range.last).then_some(range.first)
}

fn add(scan: &mut ScanProgress, slot: HashSlot, keys: u64) {
    if let Ok(index) = scan.slot_counts.binary_search_by_key(&slot, |count| count.slot) {
        scan.slot_counts[index].keys += keys;
    }
}

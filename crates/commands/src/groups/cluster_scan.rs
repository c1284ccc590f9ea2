//! `CLUSTERSCAN`: every key of the cluster, lane by lane in the order of their slots.
//!
//! Each request is a read of its cursor's lane. So it is held, redirected or refused exactly as a read of
//! a key there would be, and the cursor passes no key that has not been returned.
//!
//! Failures and moves scatter each node's lanes, so a nearly empty cluster could take a round trip for
//! each lane. A request that has some of its `COUNT` left therefore reads this node's later lanes too, if
//! they are small, and the cursor remembers them (journal/760).

use cluster::{ClusterMap, HashSlot, LaneRoute, SlotRange};
use resp::RequestArgs;

use super::cluster::to_slot;
use super::scan::{KEYS_PER_TRANSACTION, KeyBatch, MAX_SCAN_COUNT, ScanOptions, ScanQuery, resume};
use crate::arg::ArgExt;
use crate::cluster_cursor::{ClusterCursor, START_AND_END};
use crate::failure::{CommandFailure, CommandResult, NOT_FORMED, SYNTAX, fail};
use crate::host::HostError;
use crate::request::CommandFlag::{NoMulti, Read, RoutedByCursor};
use crate::request::{CommandSpec, RequestContext, node};
use crate::scan_progress::{ScanCursor, ScanProgress};

pub const COMMANDS: &[CommandSpec] = &[
    node("clusterscan", -2, &[Read, NoMulti, RoutedByCursor], clusterscan, "Goes over the keys of the whole cluster, a few at a time.")
        .tips(&["nondeterministic_output", "request_policy:special", "response_policy:special"])
        .with_difference("From Valkey 9.1. [It misses no key](../scanning.md#going-over-every-key), whatever moves or fails. `COUNT` is capped at 10,000. Any node answers the cursor `0`."),
];

/// The types that `TYPE` accepts. No key here has either of the last two.
const TYPE_NAMES: [&str; 6] = ["string", "hash", "set", "zset", "list", "stream"];

fn clusterscan(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let (mut options, named_slot) = parse_options(args.skip(2))?;
    context.await_map()?;
    let cluster = context.host.map().ok_or(NOT_FORMED)?.cluster;
    let given = match &args[1] {
        START_AND_END => None,
        word => Some(ClusterCursor::parse(word, cluster).ok_or("ERR Invalid cursor")?),
    };
    if given.as_ref().zip(named_slot).is_some_and(|(cursor, slot)| cursor.slot != slot) {
        return fail("ERR Cursor slot mismatch with SLOT argument");
    }
    let pattern_slot = options.pattern.only_slot();
    let only_slot = named_slot.or(pattern_slot);
    if let Some(slot) = only_slot {
        // A lane's index mixes the keys of all its slots, and `COUNT` is meant for those of the one.
        let (_, lane) = locate(map(context), slot);
        options.count = MAX_SCAN_COUNT.min(options.count * lane.count());
    }
    let request = ClusterScan { options, only_slot };

    resume(context, ScanCursor::default(), |context, scan| {
        let next = match (given, only_slot) {
            // No key of the named slot can match the pattern.
            _ if pattern_slot.is_some() && pattern_slot != only_slot => None,
            // A client may send the first request to any node, so that request reads nothing.
            (None, _) => Some(ClusterCursor::at(only_slot.unwrap_or(HashSlot(0)))),
            // The client has changed its pattern to one for a single slot.
            (Some(cursor), Some(slot)) if cursor.slot != slot => {
                (cursor.slot < slot).then(|| ClusterCursor::at(slot))
            }
            (Some(cursor), _) => {
                if !std::mem::replace(&mut scan.is_past_first_stage, true) {
                    scan.cluster_scan.cursor = Some(cursor);
                }
                request.run(context, scan)?;
                scan.cluster_scan.cursor.take()
            }
        };
        context.reply.array(2);
        match next {
            Some(cursor) => context.reply.bulk(cursor.encode(cluster)),
            None => context.reply.bulk(START_AND_END),
        }
        scan.write_found(&mut context.reply);
        Ok(())
    })
}

/// The options that `SCAN` has too, and the slot that `SLOT` names.
fn parse_options(args: RequestArgs<'_>) -> CommandResult<(ScanOptions<'_>, Option<HashSlot>)> {
    let (mut options, mut slot, mut words) = (ScanOptions::DEFAULT, None, args.iter());
    while let Some(name) = words.next() {
        match (&name.to_ascii_lowercase()[..], words.next()) {
            (b"novalues", _) => return fail("ERR NOVALUES option can only be used in HSCAN"),
            (b"noscores", _) => return fail("ERR NOSCORES option can only be used in ZSCAN"),
            (_, None) => return fail(SYNTAX),
            (b"slot", _) if slot.is_some() => {
                return fail("ERR SLOT option can only be specified once");
            }
            (b"slot", Some(number)) => {
                let named = number.integer().ok().and_then(to_slot);
                slot = Some(named.ok_or("ERR Invalid or out of range slot")?);
            }
            (b"type", Some(kind)) if !TYPE_NAMES.iter().any(|it| kind.is_keyword(it)) => {
                return fail(format!("ERR unknown type name '{}'", kind.excerpt()));
            }
            (_, Some(value)) => options.set(name, value)?,
        }
    }
    Ok((options, slot))
}

/// What one request looks for.
struct ClusterScan<'a> {
    options: ScanOptions<'a>,
    only_slot: Option<HashSlot>,
}

impl ClusterScan<'_> {
    /// Reads from the cursor until the request has seen enough, or this node has no more to give.
    fn run(&self, context: &mut RequestContext, scan: &mut ScanProgress) -> CommandResult {
        let query = ScanQuery::of(&self.options, None);
        loop {
            query.match_batch(context, scan)?;
            let Some(cursor) = &scan.cluster_scan.cursor else { return Ok(()) };
            if !cursor.fits_layout(map(context)) {
                return fail(
                    "ERR Invalid cursor: the stripes have changed, so begin the scan again",
                );
            }
            let (slot, is_plain) = (cursor.slot, cursor.is_plain());
            if query.has_seen_enough(scan) {
                return Ok(());
            }
            let (cursor_lane, _) = locate(map(context), slot);
            let is_first_read = scan.cluster_scan.next_lane == 0;
            if is_first_read {
                self.read_in_turn(context, scan)
                    .map_err(|error| CommandFailure::from_host_error(error, slot))?;
            } else {
                // The request has something to show already. So it leaves a lane that cannot be read at
                // once to a later request, which waits for that lane or reports its error.
                let has_read = match next_own_lane(context, scan) {
                    Some(lane) if lane == cursor_lane => self.read_in_turn(context, scan).is_ok(),
                    Some(lane) => !is_plain && self.read_ahead(context, scan, lane),
                    None => false,
                };
                if !has_read {
                    return Ok(());
                }
            }
            context.meter.yield_if_due()?;
        }
    }

    /// Reads some keys of the cursor's lane, and moves the cursor past them.
    fn read_in_turn(
        &self,
        context: &mut RequestContext,
        scan: &mut ScanProgress,
    ) -> Result<(), HostError> {
        let cursor = scan.cluster_scan.cursor.as_mut().expect("the scan has not ended");
        let (number, range) = locate(map(context), cursor.slot);
        // A cursor from before a reshape, or one that a client has made up, may begin in the middle of a lane.
        let slots = (cursor.slot, self.only_slot.unwrap_or(range.last));
        let slots = Some(slots).filter(|&it| it != (range.first, range.last));
        let query = ScanQuery::of(&self.options, slots);
        let (mut batch, count) = (KeyBatch::default(), self.options.count - scan.visited);
        context.host.transact(range.lane, &mut |space| {
            query.read_keys(space, cursor.position, count).map(|read| batch = read)
        })?;
        cursor.position = batch.next;
        if batch.next == 0 {
            let next = map(context).slots.get(number + cursor.distance_to_unread());
            let next = next.filter(|_| self.only_slot.is_none());
            scan.cluster_scan.cursor = next.map(|range| cursor.at_next_lane(range.first));
        }
        take_batch(scan, batch, number, map(context));
        Ok(())
    }

    /// Reads the whole of a later lane, if that fits in one transaction and in the request's `COUNT`.
    /// Returns whether it has.
    fn read_ahead(
        &self,
        context: &mut RequestContext,
        scan: &mut ScanProgress,
        number: usize,
    ) -> bool {
        let query = ScanQuery::of(&self.options, None);
        let most_keys = KEYS_PER_TRANSACTION.min(self.options.count - scan.visited);
        let (lane, mut batch) = (map(context).slots[number].lane, None);
        let outcome = context.host.transact(lane, &mut |space| {
            let fits = space.usage()?.keys <= most_keys as u64;
            batch = fits.then(|| query.read_keys(space, 0, KEYS_PER_TRANSACTION)).transpose()?;
            Ok(())
        });
        let Some(batch) = batch.filter(|it| outcome.is_ok() && it.next == 0) else {
            return false;
        };
        let cursor = scan.cluster_scan.cursor.as_mut().expect("the scan has not ended");
        cursor.note_read_ahead(number - locate(map(context), cursor.slot).0);
        take_batch(scan, batch, number, map(context));
        true
    }
}

fn take_batch(scan: &mut ScanProgress, batch: KeyBatch, lane: usize, map: &ClusterMap) {
    scan.cluster_scan.cursor.iter_mut().for_each(|cursor| cursor.note_layout(map));
    scan.visited += batch.visited;
    scan.set_batch(batch.keys);
    scan.cluster_scan.next_lane = lane + 1;
}

/// The number of the first lane of this node that has yet to be read to its end.
fn next_own_lane(context: &RequestContext, scan: &ScanProgress) -> Option<usize> {
    let (map, here) = (map(context), LaneRoute::Owner(context.host.id()));
    let cursor = scan.cluster_scan.cursor.as_ref().expect("the scan has not ended");
    let (first, _) = locate(map, cursor.slot);
    let later = scan.cluster_scan.next_lane.max(first + 1)..map.slots.len();
    let mut unread =
        [first].into_iter().chain(later.filter(|it| !cursor.has_read_ahead(it - first)));
    unread.find(|&number| map.route(map.slots[number].lane) == here)
}

/// The lane of `slot`, and its number in the order of slots.
fn locate(map: &ClusterMap, slot: HashSlot) -> (usize, SlotRange) {
    let number = map.slots.partition_point(|range| range.last < slot);
    (number, map.slots[number])
}

fn map<'a>(context: &'a RequestContext) -> &'a ClusterMap {
    context.host.map().expect("the request has checked that there is a map")
}

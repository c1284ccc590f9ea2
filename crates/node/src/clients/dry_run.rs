//! Requests the pages of the requests that are queued behind one that waits for a decode.
//!
//! Requests run in order, and a key in absent pages takes several decodes in a row. Without a dry
//! run, a connection would get one such key for every few round trips, however many it had asked
//! for.

use std::ops::ControlFlow;
use std::time::Duration;

use cluster::MonoTime;

use super::{NodeContext, RequestRunner};

/// One dry run tries at most this many keys, within this much of the input.
const MAX_DRY_RUN_KEYS: usize = 256;
const MAX_DRY_RUN_BYTES: usize = 2 << 20;
/// Dry runs are this far apart, plus a quarter of a decode's two round trips.
const MIN_DRY_RUN_INTERVAL: Duration = Duration::from_millis(2);
/// A dry run that found no absent page is followed by a gap this many times as long.
const IDLE_INTERVAL_FACTOR: u32 = 8;

/// Requests the next page that each request in `input` would wait for. Returns when to do so again:
/// much sooner would only find the same pages still on their way.
pub fn dry_run(
    input: &[u8],
    runner: &mut RequestRunner,
    context: &mut NodeContext<'_>,
) -> MonoTime {
    let (stopwatch_us, mut keys, mut found_absent) = (runner.stopwatch_us, 0, false);
    let ends_us = stopwatch_us() + super::REQUEST_SLICE_US;
    let input = &input[..input.len().min(MAX_DRY_RUN_BYTES)];
    runner.engine.dry_run(input, context.unix_us, &mut |slot, work| {
        if let Some(lane) = context.map.map(|map| map.lane_of(slot)) {
            found_absent |= context.lanes.request_pages(lane, context.txn_options, work);
        }
        keys += 1;
        let goes_on = keys < MAX_DRY_RUN_KEYS && stopwatch_us() <= ends_us;
        if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    let gap = MIN_DRY_RUN_INTERVAL + context.lanes.outbox().round_trip() / 2;
    context.txn_options.now + if found_absent { gap } else { IDLE_INTERVAL_FACTOR * gap }
}

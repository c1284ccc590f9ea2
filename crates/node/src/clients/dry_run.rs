//! Sending for the pages of the requests behind one that waits for a decode.
//!
//! Requests run in order, and a cold key takes several decodes in a row. So without this, a
//! connection would get one cold key for every few round trips, however many it asked for.

use std::ops::ControlFlow;
use std::time::Duration;

use cluster::MonoTime;

use super::{NodeContext, RequestRunner};

/// The most keys that one rehearsal tries, among so much of the input.
const MAX_DRY_RUN_KEYS: usize = 256;
const MOST_BYTES: usize = 2 << 20;
/// Rehearsals are this far apart, and a quarter of a decode's two round trips more.
const MIN_DRY_RUN_INTERVAL: Duration = Duration::from_millis(2);
/// One that lacked nothing is followed by a gap this many times as long.
const IDLE_INTERVAL_FACTOR: u32 = 8;

/// Sends for the next page that each request in `input` would wait for, and tells when to do so
/// again: much sooner, and it would only find the same pages still on their way.
pub fn dry_run(
    input: &[u8],
    runner: &mut RequestRunner,
    context: &mut NodeContext<'_>,
) -> MonoTime {
    let (stopwatch_us, mut keys, mut lacked) = (runner.stopwatch_us, 0, false);
    let ends_us = stopwatch_us() + super::REQUEST_SLICE_US;
    let input = &input[..input.len().min(MOST_BYTES)];
    runner.engine.dry_run(input, context.unix_us, &mut |slot, work| {
        if let Some(lane) = context.map.map(|map| map.lane_of(slot)) {
            lacked |= context.lanes.request_pages(lane, context.txn_options, work);
        }
        keys += 1;
        let goes_on = keys < MAX_DRY_RUN_KEYS && stopwatch_us() <= ends_us;
        if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    let gap = MIN_DRY_RUN_INTERVAL + context.lanes.outbox().round_trip() / 2;
    context.txn_options.now + if lacked { gap } else { IDLE_INTERVAL_FACTOR * gap }
}

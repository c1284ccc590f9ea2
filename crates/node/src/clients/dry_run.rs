//! Requests the pages of the requests that are queued behind one that waits for a decode.
//!
//! Requests run in order. Without a dry run, a connection would get one cold key for each decode's
//! round trip, however many it had asked for. So each request that arrives behind a waiting one is
//! tried at once. Until the index has been decoded a key takes more than one decode, so all are
//! tried again when the first has to wait once more.

use std::ops::ControlFlow;
use std::time::Duration;

use cluster::MonoTime;
use commands::{ClientId, DryRunCursor};

use super::{NodeContext, RequestRunner};

/// How long one call may take. The pass goes on when the connection is next woken.
const SLICE_US: u64 = 1000;
/// Passes are this far apart, plus half of a decode's round trip.
const MIN_PASS_INTERVAL: Duration = Duration::from_millis(2);
/// A pass that found no absent page is followed by a gap this many times as long.
const IDLE_INTERVAL_FACTOR: u32 = 8;

/// One connection's progress through its input.
#[derive(Default)]
pub struct DryRun {
    cursor: DryRunCursor,
    found_absent: bool,
    /// When to start again from the first request, once this pass has reached the end.
    next_pass: Option<MonoTime>,
}

impl DryRun {
    /// Notes that the requests in the first `bytes` of the input have run.
    #[inline]
    pub fn consume(&mut self, bytes: usize) {
        self.cursor.consume(bytes);
    }

    /// Begins another pass, if the pages of the last have had time to come.
    pub fn restart_if_due(&mut self, now: MonoTime) {
        if self.next_pass.is_some_and(|due| due <= now) {
            *self = Self::default();
        }
    }

    /// Requests the next page that each request in `input` would wait for, going on from where the
    /// last call stopped. Returns whether it has come to the end.
    pub fn run(
        &mut self,
        client: ClientId,
        input: &[u8],
        runner: &mut RequestRunner,
        context: &mut NodeContext<'_>,
    ) -> bool {
        let (now, stopwatch_us) = (context.txn_options.now, runner.slice.stopwatch_us);
        let ends_us = stopwatch_us() + SLICE_US;
        let cursor = &mut self.cursor;
        let flow =
            runner.engine.dry_run(client, input, cursor, context.unix_us, &mut |slot, work| {
                if let Some(lane) = context.map.map(|map| map.lane_of(slot)) {
                    self.found_absent |=
                        context.lanes.request_pages(lane, context.txn_options, work);
                }
                let has_time = stopwatch_us() <= ends_us;
                if has_time { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
        if flow.is_continue() {
            let gap = MIN_PASS_INTERVAL + context.lanes.outbox().round_trip() / 2;
            let gap = if self.found_absent { gap } else { IDLE_INTERVAL_FACTOR * gap };
            self.next_pass.get_or_insert(now + gap);
        }
        flow.is_continue()
    }
}

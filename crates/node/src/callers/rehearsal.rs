//! Sending for the pages of the requests behind one that waits for a decode.
//!
//! Requests run in order, and a cold key takes several decodes in a row. So without this, a
//! connection would get one cold key for every few round trips, however many it asked for.

use std::ops::ControlFlow;
use std::time::Duration;

use cluster::Instant;

use super::{Counter, Premises};

/// The most keys that one rehearsal tries.
const MOST_KEYS: usize = 256;
/// A decode takes two round trips, and about this much of three nodes' turns.
const DECODE_TURNS: Duration = Duration::from_millis(2);
/// A rehearsal that lacked nothing is repeated only after the time of this many decodes.
const REST: u32 = 8;

/// Sends for the next page that each request in `input` would wait for, and tells when to do so
/// again: any sooner, the same pages would still be on their way.
pub fn rehearse(input: &[u8], counter: &mut Counter, premises: &mut Premises<'_>) -> Instant {
    let (stopwatch_us, mut keys, mut lacked) = (counter.stopwatch_us, 0, false);
    let ends_us = stopwatch_us() + super::SLICE_US;
    counter.clients.rehearse(input, premises.unix_us, &mut |slot, work| {
        if let Some(lane) = premises.map.map(|map| map.lane_of(slot)) {
            lacked |= premises.lanes.send_for(lane, premises.terms, premises.peers, work);
        }
        keys += 1;
        let goes_on = keys < MOST_KEYS && stopwatch_us() <= ends_us;
        if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    let decode = 2 * premises.peers.round_trip() + DECODE_TURNS;
    premises.terms.now + if lacked { decode } else { REST * decode }
}

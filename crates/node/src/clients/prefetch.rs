//! Telling the lanes which keys are about to be asked for.

use std::ops::ControlFlow;

use super::{NodeContext, RequestRunner};

/// So many keys are foreseen at a time, among so much of the input.
const MAX_PREFETCH_KEYS: usize = 32;
const MAX_LOOKAHEAD_BYTES: usize = 64 << 10;

/// How far ahead a connection's input has been foreseen.
pub struct PrefetchLookahead {
    pub keys: usize,
    pub bytes: usize,
}

#[inline]
pub fn queue_prefetches(
    input: &[u8],
    runner: &mut RequestRunner,
    context: &mut NodeContext<'_>,
) -> PrefetchLookahead {
    let mut keys = 0;
    let bytes =
        runner.engine.peek_keys(&input[..input.len().min(MAX_LOOKAHEAD_BYTES)], |key, is_write| {
            let Some(map) = context.map else { return ControlFlow::Break(()) };
            context.lanes.queue_prefetch(
                map.lane_of(commands::slot_of(key)),
                key,
                is_write,
                map.seed,
            );
            keys += 1;
            if keys < MAX_PREFETCH_KEYS {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        });
    PrefetchLookahead { keys, bytes }
}

//! No write undoes a later one of its own client, which has been sent after the client gave up on it.
//!
//! That a write with a ticket runs once needs no check of its own: all its tries are one call of its key's history.

use super::linearizable::{CallOutcome, RecordedCall};

/// What a call's ticket says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallTicket {
    pub client: u64,
    pub number: u64,
    pub oldest: u64,
    pub fence: u64,
}

/// The answered writes of the same client whose tickets shut `calls[index]` out. It may not take effect after them.
pub fn fencing_writes(calls: &[RecordedCall], index: usize) -> Vec<usize> {
    let Some(own) = calls[index].ticket else { return Vec::new() };
    let shuts_out = |call: &RecordedCall| {
        // A call that was answered before another was made precedes it anyway.
        !matches!(calls[index].outcome, CallOutcome::Answered(_, at) if at < call.made)
            && matches!(call.outcome, CallOutcome::Answered(..))
            && call.ticket.is_some_and(|it| {
                it.client == own.client && (own.number < it.oldest || own.number <= it.fence)
            })
    };
    (0..calls.len()).filter(|&other| shuts_out(&calls[other])).collect()
}

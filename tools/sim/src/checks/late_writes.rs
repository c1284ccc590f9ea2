//! No write runs on a lane that has left its node and come back since the write's connection was made.
//! Once a connection may have proved itself recent, none runs on a lane that has come back since the write was sent.
//!
//! The clients' histories alone show that a lane has been away: its node had answered on a connection, and
//! another node then saved a write.

use std::time::Duration;

use super::linearizable::{CallOutcome, RecordedCall};
use super::model::Op;
use crate::actor::ActorId;
use crate::time::TrueTime;

/// The calls that prove the lane to have left since the connection of `calls[index]` was made. The call may
/// not take effect after any of them. `node_of` gives the other end of a connection. Each write must give
/// the key a new value, or it may have changed nothing. So may one whose expiry had passed by its answer, on a
/// clock that is wrong by `skew`. `first_proof_of` gives the time from which a connection may have proved itself.
pub fn later_owners_writes(
    calls: &[RecordedCall],
    index: usize,
    skew: Duration,
    node_of: impl Fn(usize) -> Option<ActorId>,
    first_proof_of: impl Fn(usize) -> Option<TrueTime>,
) -> Vec<usize> {
    let own = calls[index].connection;
    let is_write = match (&calls[index].op, &calls[index].outcome) {
        (Op::Set(_, Some(expiry)), CallOutcome::Answered(_, at)) => *expiry > *at + skew,
        (op, _) => matches!(op, Op::Set(..) | Op::Swap(_)),
    };
    if !is_write {
        return Vec::new();
    }
    let first_answer = calls[..index].iter().find_map(|call| match call.outcome {
        CallOutcome::Answered(_, at) if call.connection == own => Some(at),
        _ => None,
    });
    let (Some(served_at), Some(node)) = (first_answer, node_of(own)) else { return Vec::new() };
    let sent_at = calls[index].made;
    let may_have_proof = first_proof_of(own).is_some_and(|at| at <= sent_at);
    // A write that was sent before the first answer may have come ahead of its lane, whose last owner still served.
    let known_recent_at = if may_have_proof { sent_at.max(served_at) } else { served_at };
    let is_proof = |call: &RecordedCall| {
        call.made > known_recent_at
            && is_saved_write(call)
            && node_of(call.connection).is_some_and(|other| other != node)
    };
    (0..calls.len()).filter(|&other| is_proof(&calls[other])).collect()
}

fn is_saved_write(call: &RecordedCall) -> bool {
    matches!((&call.op, &call.outcome), (Op::Set(..) | Op::Swap(_), CallOutcome::Answered(..)))
}

//! A key under test, and its history.

use cluster::HashSlot;

use crate::checks::{CallOutcome, ModelAnswer, Op, RecordedCall, Value};
use crate::time::TrueTime;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyId(pub usize);

/// How a key of the model is represented in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyKind {
    /// A string.
    Plain,
    /// A string that is given an expiry.
    Session,
    /// A number.
    Counter,
    /// One field of a hash that other keys share.
    Field,
    /// The same, with an expiry.
    TimedField,
    /// A number, as a member's score in a sorted set that other keys share.
    Score,
    /// A member of a set that other keys share.
    Membership,
    /// The newest element of a list.
    Mailbox,
    /// The last entry of a stream.
    Log,
    /// Two strings, always written together.
    Twins,
    /// Two purses, between which items move by transaction and by script.
    Vault,
}

impl KeyKind {
    pub fn is_member(self) -> bool {
        matches!(self, Self::Field | Self::TimedField | Self::Score | Self::Membership)
    }
}

pub struct KeyUnderTest {
    pub kind: KeyKind,
    /// The key's hash tag, with the braces.
    pub tag: String,
    pub name: String,
    pub slot: HashSlot,
    pub calls: Vec<RecordedCall>,
    /// What a client has had in its cache, as reads that span the time for which it may be stale.
    pub cache_hits: Vec<RecordedCall>,
    /// The last value that any client saw or set.
    pub last_known: Option<Value>,
    pub pending_writes: usize,
    pub unknown_writes: usize,
}

impl KeyUnderTest {
    pub fn new(id: KeyId, kind: KeyKind, tag: String) -> Self {
        Self {
            kind,
            name: format!("{tag}{kind:?}{}", id.0),
            slot: commands::slot_of(tag.as_bytes()),
            tag,
            calls: Vec::new(),
            cache_hits: Vec::new(),
            last_known: None,
            pending_writes: 0,
            unknown_writes: 0,
        }
    }

    /// Records a request, and returns its index in the history.
    pub fn begin(&mut self, op: Op, connection: usize, now: TrueTime) -> usize {
        self.pending_writes += usize::from(op != Op::Get);
        self.calls.push(RecordedCall {
            op,
            connection,
            made: now,
            outcome: CallOutcome::Pending,
            ticket: None,
        });
        self.calls.len() - 1
    }

    pub fn end(&mut self, call: usize, outcome: CallOutcome) {
        let call = &mut self.calls[call];
        if call.op != Op::Get {
            self.pending_writes -= 1;
            self.unknown_writes += usize::from(outcome == CallOutcome::Unknown);
        }
        if let CallOutcome::Answered(answer, _) = &outcome {
            match (&call.op, answer) {
                (Op::Set(value, _) | Op::Swap(value), _)
                | (Op::SetIf(_, value), ModelAnswer::Did(true)) => {
                    self.last_known = Some(value.clone())
                }
                (_, ModelAnswer::Value(value)) => self.last_known.clone_from(value),
                _ => {}
            }
        }
        call.outcome = outcome;
    }

    /// The calls and the cache hits, in the order in which they were made.
    pub fn history(&self) -> Vec<RecordedCall> {
        let mut history = [&self.calls[..], &self.cache_hits].concat();
        history.sort_by_key(|call| call.made);
        history
    }

    /// Allows the key to vanish once, or to go back to its backup, because its lane has been given up.
    pub fn forfeit(&mut self, write: Op, now: TrueTime) {
        let call = self.begin(write, usize::MAX, now);
        self.end(call, CallOutcome::Unknown);
    }
}

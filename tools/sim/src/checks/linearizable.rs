//! A linearizability checker: it searches for an order of a key's calls that explains every answer.
//!
//! This is Wing and Gong's search, with Lowe's memoization of the states already tried. A refused
//! call is left out, so an answer that shows its effect has no explanation. A call with an unknown
//! outcome may take effect at any time after it was made, or never.

use std::fmt;
use std::time::Duration;

use rustc_hash::FxHashSet;

use super::model::{ModelAnswer, ModelRecord, Op};
use super::tickets::CallTicket;
use crate::time::TrueTime;

/// One request and its outcome.
#[derive(Clone)]
pub struct RecordedCall {
    pub op: Op,
    /// The calls of one connection take effect in order.
    pub connection: usize,
    pub made: TrueTime,
    pub outcome: CallOutcome,
    pub ticket: Option<CallTicket>,
}

impl RecordedCall {
    /// The connection of a read from a backup. That shows a record until its deletion is saved, whether
    /// or not it has expired.
    pub const FROM_BACKUP: usize = usize::MAX / 2;

    /// What stands for the connection of a key's call that has been sent more than once, and so follows no other.
    pub fn connection_of_repeat(call: usize) -> usize {
        usize::MAX / 4 + call
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum CallOutcome {
    Pending,
    Answered(ModelAnswer, TrueTime),
    /// The request was not applied, and got this error.
    Refused(String),
    Unknown,
}

struct AnsweredCall<'a> {
    call: &'a RecordedCall,
    answer: &'a ModelAnswer,
    returned: TrueTime,
    /// The previous answered call on the same connection, which must be ordered first.
    follows: Option<usize>,
    /// The answered calls that it may not follow.
    precedes: Vec<usize>,
}

/// A state of the search: the set of calls ordered so far, and the record that they leave.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct OrderPrefix {
    /// The prefix has every answered call below this index, except those in `skipped`.
    next: usize,
    skipped: Vec<usize>,
    /// A bit for each call with an unknown outcome that the prefix includes.
    guessed: u64,
    record: Option<ModelRecord>,
}

struct OrderSearch<'a> {
    answered: Vec<AnsweredCall<'a>>,
    /// Each with the answered calls that it may not follow.
    unknown: Vec<(&'a RecordedCall, Vec<usize>)>,
    /// The answered calls that some other call may not follow.
    bounds: FxHashSet<usize>,
    /// The maximum error of any wall clock.
    skew: Duration,
}

/// Checks `calls`, which are in the order in which they were made. If no order explains them,
/// returns the call that the longest attempt could not get past.
pub fn linearize(calls: &[RecordedCall], skew: Duration) -> Result<(), &RecordedCall> {
    linearize_within(calls, skew, |_| Vec::new())
}

/// The same, if the call at each index may not take effect after any of the answered calls that
/// `precedes` gives for it.
pub fn linearize_within(
    calls: &[RecordedCall],
    skew: Duration,
    precedes: impl Fn(usize) -> Vec<usize>,
) -> Result<(), &RecordedCall> {
    let search = OrderSearch::new(calls, skew, precedes);
    let mut tried = FxHashSet::default();
    let mut stack = vec![OrderPrefix::default()];
    let mut furthest = 0;
    while let Some(prefix) = stack.pop() {
        let ready = search.ready(&prefix);
        let Some(&urgent) = ready.first() else { return Ok(()) };
        if search.answered[urgent].returned > search.answered[furthest].returned {
            furthest = urgent;
        }
        if tried.insert(prefix.clone()) {
            search.extend(&prefix, &ready, &mut stack);
        }
    }
    Err(search.answered[furthest].call)
}

impl<'a> OrderSearch<'a> {
    fn new(
        calls: &'a [RecordedCall],
        skew: Duration,
        precedes: impl Fn(usize) -> Vec<usize>,
    ) -> Self {
        let is_answered = |call: &&RecordedCall| matches!(call.outcome, CallOutcome::Answered(..));
        let rank = |index: usize| calls[..index].iter().filter(is_answered).count();
        let precedes = |index| Vec::from_iter(precedes(index).into_iter().map(rank));
        let (mut answered, mut unknown) = (Vec::<AnsweredCall<'_>>::new(), Vec::new());
        for (index, call) in calls.iter().enumerate() {
            match &call.outcome {
                CallOutcome::Answered(answer, returned) => {
                    let follows =
                        answered.iter().rposition(|a| a.call.connection == call.connection);
                    let (returned, precedes) = (*returned, precedes(index));
                    answered.push(AnsweredCall { call, answer, returned, follows, precedes });
                }
                CallOutcome::Pending | CallOutcome::Unknown if call.op != Op::Get => {
                    unknown.push((call, precedes(index)))
                }
                _ => {}
            }
        }
        assert!(unknown.len() <= 64, "clients leave a key alone once much about it is unknown");
        let lists = answered.iter().map(|it| &it.precedes).chain(unknown.iter().map(|it| &it.1));
        let bounds = lists.flatten().copied().collect();
        Self { answered, unknown, bounds, skew }
    }

    /// The calls that may come next: those made before any call outside `prefix` returned. Sorted
    /// by when they returned.
    fn ready(&self, prefix: &OrderPrefix) -> Vec<usize> {
        let mut ready = Vec::new();
        let mut horizon = TrueTime::MAX;
        for index in prefix.skipped.iter().copied().chain(prefix.next..self.answered.len()) {
            if self.answered[index].call.made > horizon {
                break;
            }
            horizon = horizon.min(self.answered[index].returned);
            ready.push(index);
        }
        ready.sort_by_key(|&index| self.answered[index].returned);
        ready
    }

    /// Pushes each possible extension of `prefix`, with the likeliest on top.
    fn extend(&self, prefix: &OrderPrefix, ready: &[usize], stack: &mut Vec<OrderPrefix>) {
        // A read that fits now changes nothing, so no other choice needs to be tried, unless it shuts out another call.
        let is_read = |&&i: &&usize| {
            self.answered[i].call.op.only_read(self.answered[i].answer) && !self.bounds.contains(&i)
        };
        if let Some(longer) = ready.iter().filter(is_read).find_map(|&i| self.with(prefix, i)) {
            return stack.push(longer);
        }
        let horizon = self.answered[ready[0]].returned;
        for (bit, (call, precedes)) in self.unknown.iter().enumerate() {
            if prefix.guessed & (1 << bit) == 0 && call.made <= horizon && !prefix.has_any(precedes)
            {
                let Some((record, _)) = self.run(call, prefix) else { continue };
                if record != prefix.record {
                    let guessed = prefix.guessed | (1 << bit);
                    stack.push(OrderPrefix { guessed, record, ..prefix.clone() });
                }
            }
        }
        if prefix.expires().is_some_and(|expires| expires <= horizon + self.skew) {
            stack.push(OrderPrefix { record: None, ..prefix.clone() });
        }
        stack.extend(ready.iter().rev().filter_map(|&index| self.with(prefix, index)));
    }

    /// Extends `prefix` with an answered call, if the model then gives that call's answer.
    fn with(&self, prefix: &OrderPrefix, index: usize) -> Option<OrderPrefix> {
        let AnsweredCall { call, answer, follows, ref precedes, .. } = self.answered[index];
        if follows.is_some_and(|first| !prefix.has_any(&[first])) || prefix.has_any(precedes) {
            return None;
        }
        let (record, _) = self.run(call, prefix).filter(|(_, given)| given == answer)?;
        let outside = prefix.skipped.iter().copied().chain(prefix.next..index);
        let skipped = outside.filter(|&other| other != index).collect();
        Some(OrderPrefix {
            next: prefix.next.max(index + 1),
            skipped,
            guessed: prefix.guessed,
            record,
        })
    }

    /// Applies `call` to the model after `prefix`. Returns `None` if the key must have expired
    /// first by every clock.
    fn run(
        &self,
        call: &RecordedCall,
        prefix: &OrderPrefix,
    ) -> Option<(Option<ModelRecord>, ModelAnswer)> {
        let has_expired = prefix.expires().is_some_and(|expires| expires + self.skew < call.made);
        if has_expired && call.connection != RecordedCall::FROM_BACKUP {
            return None;
        }
        let mut record = prefix.record.clone();
        let answer = call.op.apply(&mut record);
        Some((record, answer))
    }
}

impl OrderPrefix {
    fn has_any(&self, answered: &[usize]) -> bool {
        answered.iter().any(|index| *index < self.next && !self.skipped.contains(index))
    }

    fn expires(&self) -> Option<TrueTime> {
        self.record.as_ref()?.expires
    }
}

impl fmt::Debug for RecordedCall {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { op, connection, made, outcome, ticket } = self;
        write!(out, "{:10.6} #{connection} {op:?} ", made.as_secs_f64())?;
        ticket.iter().try_for_each(|ticket| write!(out, "{ticket:x?} "))?;
        out.write_str("-> ")?;
        match outcome {
            CallOutcome::Answered(answer, at) => {
                write!(out, "{answer:?} at {:.6}", at.as_secs_f64())
            }
            other => other.fmt(out),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checks::model::Value;
    use crate::rng::SimRng;
    use crate::time::millis;

    fn value(name: u8) -> Value {
        vec![name].into()
    }

    fn call(op: Op, made: u64, outcome: CallOutcome) -> RecordedCall {
        RecordedCall { op, connection: made as usize, made: millis(made), outcome, ticket: None }
    }

    fn set(name: u8, made: u64, returned: u64) -> RecordedCall {
        call(
            Op::Set(value(name), None),
            made,
            CallOutcome::Answered(ModelAnswer::Did(true), millis(returned)),
        )
    }

    fn get(name: Option<u8>, made: u64, returned: u64) -> RecordedCall {
        call(
            Op::Get,
            made,
            CallOutcome::Answered(ModelAnswer::Value(name.map(value)), millis(returned)),
        )
    }

    fn holds(calls: &[RecordedCall]) -> bool {
        linearize(calls, millis(5)).is_ok()
    }

    #[test]
    fn a_read_sees_the_latest_or_a_concurrent_write_and_nothing_older() {
        assert!(holds(&[set(1, 0, 1), set(2, 2, 9), get(Some(1), 3, 4), get(Some(2), 5, 6)]));
        assert!(!holds(&[set(1, 0, 1), set(2, 2, 9), get(Some(2), 3, 4), get(Some(1), 5, 6)]));
        assert!(!holds(&[set(1, 0, 1), get(None, 2, 3)]));
    }

    #[test]
    fn an_unknown_write_lands_late_or_never_and_a_refused_one_never() {
        let write = |outcome| call(Op::Set(value(1), None), 0, outcome);
        assert!(holds(&[write(CallOutcome::Unknown), get(None, 1, 2), get(Some(1), 3, 4)]));
        assert!(!holds(&[write(CallOutcome::Unknown), get(Some(1), 1, 2), get(None, 3, 4)]));
        assert!(!holds(&[write(CallOutcome::Refused("OOM".into())), get(Some(1), 1, 2)]));
    }

    #[test]
    fn a_key_expires_on_time_and_never_comes_back() {
        let mortal = RecordedCall { op: Op::Set(value(1), Some(millis(20))), ..set(1, 0, 1) };
        assert!(holds(&[mortal.clone(), get(Some(1), 22, 23), get(None, 24, 25)]));
        assert!(!holds(&[mortal.clone(), get(None, 17, 18), get(Some(1), 19, 20)]));
        assert!(!holds(&[mortal.clone(), get(None, 2, 3)]));
        assert!(!holds(&[mortal, get(Some(1), 30, 31)]));
    }

    #[test]
    fn the_calls_of_a_connection_keep_their_order() {
        assert!(holds(&[set(1, 0, 5), get(None, 1, 6)]));
        assert!(!holds(&[set(1, 0, 5), RecordedCall { connection: 0, ..get(None, 1, 6) }]));
    }

    /// The reference checker, which tries every order.
    fn holds_naively(calls: &[RecordedCall], record: &Option<ModelRecord>) -> bool {
        let returned = |call: &RecordedCall| match call.outcome {
            CallOutcome::Answered(_, at) => at,
            _ => TrueTime::MAX,
        };
        calls.iter().all(|call| call.outcome == CallOutcome::Unknown)
            || (0..calls.len()).any(|first| {
                let (mut rest, mut record) = (calls.to_vec(), record.clone());
                let call = rest.remove(first);
                let given = call.op.apply(&mut record);
                !matches!(&call.outcome, CallOutcome::Answered(answer, _) if *answer != given)
                    && rest.iter().all(|other| returned(other) >= call.made)
                    && holds_naively(&rest, &record)
            })
    }

    #[test]
    fn the_search_agrees_with_trying_every_order() {
        let mut rng = SimRng::new(1);
        let mut verdicts = [0; 2];
        for _ in 0..5000 {
            let random_call = |made| {
                let (name, returned) = (rng.pick(&[1, 2]), made + rng.pick(&[0, 1, 4]));
                let did =
                    CallOutcome::Answered(ModelAnswer::Did(rng.chance(0.5)), millis(returned));
                match rng.between(0, 5) {
                    0 => set(name, made, returned),
                    1 => call(Op::Set(value(name), None), made, CallOutcome::Unknown),
                    2 => call(Op::Delete, made, did),
                    3 => call(Op::SetIf(Some(value(name)), value(3 - name)), made, did),
                    _ => get(rng.pick(&[None, Some(name)]), made, returned),
                }
            };
            let calls: Vec<RecordedCall> = (0..6).map(random_call).collect();
            assert_eq!(holds(&calls), holds_naively(&calls, &None), "{calls:#?}");
            verdicts[usize::from(holds(&calls))] += 1;
        }
        assert!(verdicts.iter().all(|&count| count > 500), "{verdicts:?}");
    }
}

//! Tells a node that has frozen from one that only takes long over a request.
//!
//! The map usually does that, by dropping the node. But with no controller the map stands still. So a node that has long
//! been silent on some link is asked a question that it never holds, on another.

use std::cell::RefCell;
use std::time::Duration;

use cluster::MonoTime;
use rustc_hash::FxHashMap;

use crate::nodes::Address;

/// A link is given up once it has been silent for this long, and the node has then left questions unanswered for as
/// long again. A controller would have acted well within that.
const PATIENCE: Duration = Duration::from_secs(5);
pub const QUESTION_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct SilentNodes(RefCell<FxHashMap<Address, Questions>>);

struct Questions {
    asked_at: MonoTime,
    unanswered_since: Option<MonoTime>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Wait,
    Ask,
    GiveUp,
}

impl SilentNodes {
    /// What to do about a link on which `node` has left requests unanswered for `silence`.
    pub fn judge(&self, node: &Address, silence: Duration, now: MonoTime) -> Verdict {
        if silence < PATIENCE {
            return Verdict::Wait;
        }
        let mut nodes = self.0.borrow_mut();
        // Nobody has asked since, so the node may have come back.
        nodes.retain(|_, questions| now - questions.asked_at < 2 * PATIENCE);
        let Some(questions) = nodes.get_mut(node) else {
            nodes.insert(node.clone(), Questions { asked_at: now, unanswered_since: Some(now) });
            return Verdict::Ask;
        };
        if now - questions.asked_at >= QUESTION_INTERVAL {
            questions.asked_at = now;
            questions.unanswered_since.get_or_insert(now);
            return Verdict::Ask;
        }
        // The latest question must have had some time too, in case the gateway itself has been paused.
        let is_frozen = questions.unanswered_since.is_some_and(|since| now - since >= PATIENCE)
            && (now - questions.asked_at >= QUESTION_INTERVAL / 2);
        if is_frozen { Verdict::GiveUp } else { Verdict::Wait }
    }

    pub fn handle_answer(&self, node: &Address) {
        if let Some(questions) = self.0.borrow_mut().get_mut(node) {
            questions.unanswered_since = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many seconds a silent link is given up, if that is within a minute.
    fn seconds_until_given_up(answers: bool) -> Option<u64> {
        let (nodes, node) = (SilentNodes::default(), Address::from("a:1"));
        (0..60).find(|&seconds| {
            let silence = Duration::from_secs(seconds);
            let verdict = nodes.judge(&node, silence, MonoTime(0) + silence);
            if verdict == Verdict::Ask && answers {
                nodes.handle_answer(&node);
            }
            verdict == Verdict::GiveUp
        })
    }

    #[test]
    fn only_a_node_that_answers_no_question_is_given_up() {
        assert_eq!([false, true].map(seconds_until_given_up), [Some(10), None]);
    }
}

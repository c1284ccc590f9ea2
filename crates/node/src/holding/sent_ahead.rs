//! The replies that a layer has sent before the returning holder has asked for them (`journal/4314`).
//!
//! A lane takes no request while its holder catches up, and that holder asks for one reply at a time. On a long path the
//! round trips would take far longer than the bytes. So the layer keeps the path full. The holder needs to know nothing
//! of this: it takes each reply that is the next, and asks for the one after.

use std::collections::VecDeque;
use std::time::Duration;

use stripe::HolderId;

/// One reply takes about this long at a gigabit a second. On a shorter path none is sent ahead.
const REPLY_TIME: Duration = Duration::from_millis(4);
/// The link's other messages wait behind these replies, so there are few even on a very long path.
const MAX_REPLIES_AHEAD: usize = 8;

#[derive(Default)]
pub struct SentAhead {
    to: Option<HolderId>,
    /// The first page of each reply that has been sent and not yet asked for, in order.
    unasked: VecDeque<u32>,
    /// The first page of the last reply that has been sent.
    last: u32,
}

impl SentAhead {
    /// Notes a request for the pages from `first`, and returns whether it has yet to be answered. Any but the expected
    /// request starts afresh, since a holder asks again if it may have missed a reply.
    pub fn must_answer(&mut self, to: HolderId, first: u32) -> bool {
        let is_answered = self.to == Some(to) && self.unasked.pop_front() == Some(first);
        if !is_answered {
            *self = Self { to: Some(to), unasked: VecDeque::new(), last: first };
        }
        !is_answered
    }

    /// The first page of one more reply to send now, if a path with this `round_trip` has room for it.
    pub fn take_next(
        &mut self,
        round_trip: Duration,
        reply_after: impl FnOnce(u32) -> Option<u32>,
    ) -> Option<u32> {
        let most = MAX_REPLIES_AHEAD.min(round_trip.div_duration_f32(REPLY_TIME) as usize);
        self.last = (self.unasked.len() < most).then(|| reply_after(self.last))??;
        self.unasked.push_back(self.last);
        Some(self.last)
    }
}

#[cfg(test)]
mod tests {
    use stripe::Incarnation;

    use super::*;

    const HOLDER: HolderId = HolderId { node: 1, place: 0, incarnation: Incarnation(5) };

    /// The replies that a request sets off, from a layer that has one for each ten pages up to 100.
    fn replies(sent: &mut SentAhead, to: HolderId, first: u32, round_trip_ms: u64) -> Vec<u32> {
        let asked = sent.must_answer(to, first).then_some(first);
        let round_trip = Duration::from_millis(round_trip_ms);
        let next = || sent.take_next(round_trip, |it| Some(it + 10).filter(|&it| it < 100));
        asked.into_iter().chain(std::iter::from_fn(next)).collect()
    }

    #[test]
    fn each_reply_is_sent_once_and_only_a_long_path_gets_any_ahead() {
        for (round_trip_ms, at_once) in [(1, 1), (13, 4), (500, 9)] {
            let mut sent = SentAhead::default();
            let asks = (0..100).step_by(10);
            let all = Vec::from_iter(asks.map(|it| replies(&mut sent, HOLDER, it, round_trip_ms)));
            assert_eq!(all[0].len(), at_once);
            assert_eq!(all.concat(), Vec::from_iter((0..100).step_by(10)));
        }
    }

    #[test]
    fn a_repeated_request_or_another_holders_is_answered_afresh() {
        let mut sent = SentAhead::default();
        assert_eq!(replies(&mut sent, HOLDER, 0, 9), [0, 10, 20]);
        assert_eq!(replies(&mut sent, HOLDER, 0, 9), [0, 10, 20]);
        let later = HolderId { incarnation: Incarnation(6), ..HOLDER };
        assert_eq!(replies(&mut sent, later, 10, 9), [10, 20, 30]);
    }
}

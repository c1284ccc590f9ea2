//! How soon and how often a node searches for relays (`journal/2851`).
//!
//! A round of a search is some thirty messages, and each makes a link owe an acknowledgement. Behind a full network
//! those links fall silent too, so searches with no bound breed more searches, until nothing else gets through.
//!
//! A broken path stays silent, and its relays answer at once. Behind a queue, a silence ends by itself, and relays
//! answer late. Such signs from several hosts double the node's *caution*, which every search waits out first.
//! Each round also has a price in time, which a quick answer pays back, and a node spends no more time than passes.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::{MonoTime, NodeId};

/// A round's price, beside the caution. An answer that takes longer than this is late.
const BASE_PRICE: Duration = Duration::from_millis(100);
/// How far spending may run ahead of the clock. It allows the links to a dead host all their first rounds.
const RESERVE: Duration = Duration::from_secs(2);
/// The answers to older rounds pay nothing back.
const MAX_OPEN_ROUNDS: usize = 64;
/// Fewer hosts than this may just have been paused.
const HOSTS_OF_A_QUEUE: usize = 3;
const MIN_CAUTION: Duration = Duration::from_millis(250);
const MAX_CAUTION: Duration = Duration::from_secs(4);
/// The caution halves in this time, and signs that are older are forgotten.
const HALF_LIFE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct SearchBudget {
    /// When the rounds so far will have been paid for.
    paid_at: MonoTime,
    /// The rounds that have had no answer, oldest first.
    open_rounds: VecDeque<OpenRound>,
    caution: Duration,
    caution_set_at: MonoTime,
    raised_at: MonoTime,
    /// The hosts that have shown signs of a queue since the caution was last raised, and when.
    late_hosts: Vec<(String, MonoTime)>,
}

struct OpenRound {
    peer: NodeId,
    asked_at: MonoTime,
    price: Duration,
}

impl SearchBudget {
    /// How much longer than usual a link must be silent before it searches.
    pub fn caution(&self) -> Duration {
        self.caution
    }

    /// The earliest time for the next round.
    pub fn next_round_at(&self) -> MonoTime {
        earlier_by(self.paid_at, RESERVE)
    }

    pub fn tick(&mut self, now: MonoTime) {
        self.late_hosts.retain(|(_, at)| now - *at < HALF_LIFE);
        if now - self.caution_set_at >= HALF_LIFE {
            self.caution =
                if self.caution > MIN_CAUTION { self.caution / 2 } else { Duration::ZERO };
            self.caution_set_at = now;
        }
    }

    pub fn handle_round(&mut self, peer: NodeId, now: MonoTime) {
        let price = BASE_PRICE + self.caution;
        self.paid_at = self.paid_at.max(now) + price;
        if self.open_rounds.len() == MAX_OPEN_ROUNDS {
            self.open_rounds.pop_front();
        }
        self.open_rounds.push_back(OpenRound { peer, asked_at: now, price });
    }

    /// Some relay has brought an answer from `peer`, on `host`, to the round that was asked at `asked_at`.
    pub fn handle_answer(&mut self, peer: NodeId, host: &str, asked_at: MonoTime, now: MonoTime) {
        let index =
            self.open_rounds.iter().position(|it| (it.peer, it.asked_at) == (peer, asked_at));
        let Some(round) = index.and_then(|index| self.open_rounds.remove(index)) else { return };
        match now - asked_at {
            took if took <= BASE_PRICE => {
                self.paid_at = earlier_by(self.paid_at, round.price - took)
            }
            _ => self.handle_sign_of_queue(host, asked_at, now),
        }
    }

    /// A wait for `host` that began at `since` has ended late.
    pub fn handle_sign_of_queue(&mut self, host: &str, since: MonoTime, now: MonoTime) {
        // All the waits of one partition end together, and must count once, as one window's losses do in TCP.
        if since < self.raised_at {
            return;
        }
        if self.late_hosts.iter().all(|(it, _)| it != host) {
            self.late_hosts.push((host.to_owned(), now));
        }
        if self.late_hosts.len() >= HOSTS_OF_A_QUEUE {
            self.late_hosts.clear();
            self.caution = (2 * self.caution).clamp(MIN_CAUTION, MAX_CAUTION);
            self.raised_at = now;
            self.caution_set_at = now;
        }
    }
}

fn earlier_by(time: MonoTime, span: Duration) -> MonoTime {
    MonoTime::default() + (time - MonoTime::default()).saturating_sub(span)
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: MonoTime = MonoTime(60_000_000);

    /// The rounds in `length_ms` of a node that always has one to ask, if each is answered after `round_trip_ms`.
    fn rounds_within(length_ms: u64, round_trip_ms: u64) -> u64 {
        let (mut budget, mut asked, mut rounds) = (SearchBudget::default(), VecDeque::new(), 0);
        for now in (0..length_ms).map(|ms| START + Duration::from_millis(ms)) {
            budget.tick(now);
            let is_answered = |(_, at): &mut _| now - *at >= Duration::from_millis(round_trip_ms);
            while let Some((peer, at)) = asked.pop_front_if(is_answered) {
                budget.handle_answer(NodeId(peer), &peer.to_string(), at, now);
            }
            while budget.next_round_at() <= now {
                rounds += 1;
                budget.handle_round(NodeId(rounds), now);
                asked.push_back((rounds, now));
            }
        }
        rounds
    }

    #[test]
    fn quick_answers_allow_a_round_for_every_link_of_a_pod_at_once() {
        assert!(rounds_within(20, 3) > 96);
    }

    #[test]
    fn late_answers_allow_about_a_round_a_second_and_none_allow_ten() {
        assert!((50..150).contains(&rounds_within(100_000, 500)));
        assert!((1000..1030).contains(&rounds_within(100_000, 200_000)));
    }

    #[test]
    fn two_paused_hosts_cause_no_caution_and_that_of_a_partition_counts_once_and_fades() {
        let mut budget = SearchBudget::default();
        ["a", "b", "a", "b"]
            .iter()
            .for_each(|host| budget.handle_sign_of_queue(host, MonoTime(0), START));
        assert_eq!(budget.caution(), Duration::ZERO);
        ["c", "d", "e", "f"]
            .iter()
            .for_each(|host| budget.handle_sign_of_queue(host, MonoTime(0), START));
        assert_eq!(budget.caution(), MIN_CAUTION);
        budget.tick(START + HALF_LIFE);
        assert_eq!(budget.caution(), Duration::ZERO);
    }
}

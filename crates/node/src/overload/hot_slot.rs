//! Finds the slot that gets most of a node's requests, if there is one.

use cluster::HashSlot;

/// How many requests one count covers.
const ROUND_REQUESTS: u32 = 256;

/// Boyer and Moore's majority vote names a candidate in one round, and the next round counts its requests.
#[derive(Default)]
pub struct HotSlotFinder {
    requests: u32,
    leader: Option<HashSlot>,
    lead: u32,
    candidate: Option<HashSlot>,
    candidate_requests: u32,
    hot: Option<HashSlot>,
}

impl HotSlotFinder {
    pub fn get(&self) -> Option<HashSlot> {
        self.hot
    }

    pub fn record(&mut self, slot: HashSlot) {
        if self.lead == 0 {
            self.leader = Some(slot);
        }
        self.lead = if self.leader == Some(slot) { self.lead + 1 } else { self.lead - 1 };
        self.candidate_requests += u32::from(self.candidate == Some(slot));
        self.requests += 1;
        if self.requests == ROUND_REQUESTS {
            // The vote is only sure to find a slot with half of the requests. One that has been found
            // stays hot down to a third.
            let hot = self.candidate.filter(|_| 3 * self.candidate_requests >= ROUND_REQUESTS);
            *self = Self { hot, candidate: hot.or(self.leader), ..Self::default() };
        }
    }
}

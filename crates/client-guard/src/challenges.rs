//! The node's record of the requests that it has refused with `ASK`, and that have yet to come again.
//!
//! A client with a pool answers an `ASK` on whichever connection is free. Only the request's bytes tie the
//! answer to the refusal, and several refusals may have had the same bytes. So an answer is taken for that
//! of the oldest of them: the network may have delayed it while the lane left and came back once more.

use std::time::Duration;

use cluster::MonoTime;
use rustc_hash::FxHashMap;

use crate::recency::OwnershipStamp;
use crate::request::Fingerprint;

const MAX_CHALLENGES: usize = 1 << 14;
/// A client answers as soon as it has read the refusal, or never.
const CHALLENGE_LIFETIME: Duration = Duration::from_secs(10);
/// Linux sends a lost packet again for about 15 minutes.
const MAX_NETWORK_DELAY: Duration = Duration::from_secs(20 * 60);
const FORGOTTEN_WORDS: usize = 1 << 14;

/// Refusals whose answers cannot be told apart.
#[derive(Clone, Copy)]
pub struct Unanswered {
    /// None of them is older than this.
    pub since: OwnershipStamp,
    pub count: usize,
}

#[derive(Default)]
pub struct Challenges {
    open: FxHashMap<Fingerprint, (Unanswered, MonoTime)>,
    /// A Bloom filter of the refusals that were dropped unanswered, or empty if there are none.
    forgotten: Vec<u64>,
    forgotten_at: MonoTime,
}

impl Challenges {
    pub fn insert(&mut self, request: Fingerprint, stamp: OwnershipStamp, now: MonoTime) {
        if let Some((unanswered, refused_at)) = self.open.get_mut(&request) {
            unanswered.count += 1;
            *refused_at = now;
        } else if self.open.len() == MAX_CHALLENGES || self.may_be_forgotten(request) {
            // Only the connection that was refused can answer this one.
            self.forget(request, now);
        } else {
            self.open.insert(request, (Unanswered { since: stamp, count: 1 }, now));
        }
    }

    /// Counts an answer, and returns a stamp that it is known to be younger than.
    pub fn take_answer(&mut self, request: Fingerprint) -> Option<OwnershipStamp> {
        let (unanswered, _) = self.open.get_mut(&request)?;
        let since = unanswered.since;
        unanswered.count -= 1;
        if unanswered.count == 0 {
            self.open.remove(&request);
        }
        Some(since)
    }

    pub fn may_be_unanswered(&self, request: Fingerprint) -> bool {
        self.open.contains_key(&request) || self.may_be_forgotten(request)
    }

    pub fn expire(&mut self, now: MonoTime) {
        let expired = self.open.extract_if(|_, (_, at)| now - *at >= CHALLENGE_LIFETIME);
        for (request, _) in Vec::from_iter(expired) {
            self.forget(request, now);
        }
        self.open.shrink_to(2 * self.open.len());
        if now - self.forgotten_at >= MAX_NETWORK_DELAY {
            self.forgotten = Vec::new();
        }
    }

    fn forget(&mut self, request: Fingerprint, now: MonoTime) {
        let (word, bit) = filter_bit(request);
        self.forgotten.resize(FORGOTTEN_WORDS, 0);
        self.forgotten[word] |= bit;
        self.forgotten_at = now;
    }

    fn may_be_forgotten(&self, request: Fingerprint) -> bool {
        let (word, bit) = filter_bit(request);
        self.forgotten.get(word).is_some_and(|it| it & bit != 0)
    }
}

fn filter_bit(request: Fingerprint) -> (usize, u64) {
    ((request.0 / 64) as usize % FORGOTTEN_WORDS, 1 << (request.0 % 64))
}

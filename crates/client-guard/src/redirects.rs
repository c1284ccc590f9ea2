//! Where the requests of the pipeline that is running have been sent.
//!
//! A lane may arrive between two requests of one pipeline. If the second ran here, it would overtake the
//! first, which its client has yet to send again. So it is sent the same way.
//!
//! A front could serve a lane's reads at any time, and a pipeline may arrive in many pieces. So a front goes on
//! redirecting a connection's reads until no client could still be sending that pipeline (journal/4002).

use std::time::Duration;

use cluster::timeouts::SHORTEST_CLIENT_TIMEOUT;
use cluster::{LaneId, MonoTime};
use rustc_hash::FxHashMap;

/// A client that keeps to the guide has given up on a pipeline by then.
const LONGEST_PIPELINE: Duration = Duration::from_secs(5);
/// A read that has only followed prolongs that by less. Otherwise a client that reads now and then would never be served.
const FOLLOWING_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct PipelineRedirects {
    /// Where each lane's requests have been sent since the input last ran out, and when.
    addresses: FxHashMap<LaneId, (String, MonoTime)>,
    /// Until when each lane's reads are not forwarded. It is kept only while the node knows of fronts.
    left_until: FxHashMap<LaneId, MonoTime>,
}

impl PipelineRedirects {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.addresses.is_empty()
    }

    pub fn insert(&mut self, lane: LaneId, address: &str, now: MonoTime) {
        self.addresses.insert(lane, (address.to_owned(), now));
    }

    /// A connection whose input never runs out must still find the lane in the end.
    pub fn get(&self, lane: LaneId, now: MonoTime) -> Option<&str> {
        let (address, since) = self.addresses.get(&lane)?;
        (now - *since < SHORTEST_CLIENT_TIMEOUT).then_some(address)
    }

    /// A request has been redirected. It `is_follower` if that was only for the sake of an earlier one.
    pub fn handle_leaving(&mut self, lane: LaneId, is_follower: bool, now: MonoTime) {
        self.left_until.retain(|_, until| now < *until);
        let until = self.left_until.entry(lane).or_default();
        *until = (*until).max(now + if is_follower { FOLLOWING_TIME } else { LONGEST_PIPELINE });
    }

    /// Whether a read of `lane` could overtake a redirected request, if it were forwarded.
    pub fn has_left(&self, lane: LaneId, now: MonoTime) -> bool {
        self.left_until.get(&lane).is_some_and(|until| now < *until)
    }

    /// Every request that has arrived has run, so the pipeline is taken to have ended.
    #[inline]
    pub fn handle_input_drained(&mut self) {
        if !self.is_empty() {
            self.addresses = FxHashMap::default();
        }
    }
}

//! Where the requests of the pipeline that is running have been sent.
//!
//! A lane may arrive between two requests of one pipeline. If the second ran here, it would overtake the
//! first, which its client has yet to send again. So it is sent the same way.

use cluster::timeouts::SHORTEST_CLIENT_TIMEOUT;
use cluster::{LaneId, MonoTime};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct PipelineRedirects(FxHashMap<LaneId, (String, MonoTime)>);

impl PipelineRedirects {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, lane: LaneId, address: &str, now: MonoTime) {
        self.0.insert(lane, (address.to_owned(), now));
    }

    /// A connection whose input never runs out must still find the lane in the end.
    pub fn get(&self, lane: LaneId, now: MonoTime) -> Option<&str> {
        let (address, since) = self.0.get(&lane)?;
        (now - *since < SHORTEST_CLIENT_TIMEOUT).then_some(address)
    }

    /// Every request that has arrived has run, so the pipeline is taken to have ended.
    #[inline]
    pub fn handle_input_drained(&mut self) {
        if !self.is_empty() {
            *self = Self::default();
        }
    }
}

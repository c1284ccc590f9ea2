//! When to ask a peer for its map.
//!
//! After a large change all peers are ahead, and each would send all of it. So one is asked at a time. An answer
//! that is late is probably on a full link, where another copy would only make it later (`journal/1071`).

use std::collections::VecDeque;

use cluster::{MapVersion, NodeId};

/// The wait doubles with each request that brings nothing, up to this many ticks.
const MAX_WAIT_TICKS: u32 = 8;

#[derive(Default)]
pub struct MapRequests {
    /// The peers that are ahead of our map, and have yet to be asked for theirs.
    unasked: VecDeque<NodeId>,
    /// The version that we had at the last request.
    asked_from: Option<MapVersion>,
    wait_ticks: u32,
    ticks_left: u32,
    is_held: bool,
}

impl MapRequests {
    pub fn note_peer_ahead(&mut self, peer: NodeId) {
        if !self.unasked.contains(&peer) {
            self.unasked.push_back(peer);
        }
    }

    pub fn hold(&mut self, is_held: bool) {
        self.is_held = is_held;
    }

    pub fn is_held(&self) -> bool {
        self.is_held
    }

    pub fn tick(&mut self) {
        self.ticks_left = self.ticks_left.saturating_sub(1);
    }

    /// The peer to ask now, if any. Our map has the version `known`.
    #[inline]
    pub fn poll(&mut self, known: MapVersion, is_ahead: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        if self.unasked.is_empty() || self.is_held {
            return None;
        }
        let is_repeat = self.asked_from == Some(known);
        // Once the map has moved on, only the rest of the request's own tick is waited for.
        let has_waited = self.ticks_left == 0 || (!is_repeat && self.ticks_left < self.wait_ticks);
        if !has_waited {
            return None;
        }
        let peer = std::iter::from_fn(|| self.unasked.pop_front()).find(|&it| is_ahead(it))?;
        self.asked_from = Some(known);
        self.wait_ticks = if is_repeat { (2 * self.wait_ticks).min(MAX_WAIT_TICKS) } else { 1 };
        self.ticks_left = self.wait_ticks;
        Some(peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks in which a peer is asked, by a node that has this version in each.
    fn asking_ticks(version_at: fn(u64) -> u64) -> Vec<u64> {
        let mut requests = MapRequests::default();
        (0..100).for_each(|peer| requests.note_peer_ahead(NodeId(peer)));
        let mut ticks = Vec::new();
        for tick in 0..24 {
            while requests.poll(MapVersion(version_at(tick)), |_| true).is_some() {
                ticks.push(tick);
            }
            requests.tick();
        }
        ticks
    }

    #[test]
    fn requests_slow_down_only_while_they_bring_nothing() {
        assert_eq!(asking_ticks(|_| 1), [0, 1, 3, 7, 15, 23]);
        assert_eq!(asking_ticks(|tick| tick), Vec::from_iter(0..24));
        assert_eq!(asking_ticks(|tick| tick / 17), [0, 1, 3, 7, 15, 17, 18, 20]);
    }
}

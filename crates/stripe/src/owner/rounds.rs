//! Clients' decodes go in rounds, so that they share packets (`journal/3151`).
//!
//! A decode takes a packet to each of k sources and one back, which costs far more than its few pages do. So the
//! decodes that start in one turn ask the same sources, and later ones wait until k sources have answered all that
//! they were asked. As under Nagle's algorithm, a lone decode never waits, nor do enough to fill a packet, and the
//! longer that the network's queues are, the fewer packets are sent into them.

use super::Owner;
use super::direct::{MAX_WIDTH, PlaceCounts};
use crate::{HolderId, LaneIo};

#[derive(Default)]
pub struct DecodeRounds {
    /// The turn of the latest round, and its sources.
    latest: Option<(u64, Vec<HolderId>)>,
    /// For each place, the last request of a round, until that is answered. A source answers in order.
    owed: [Option<u64>; MAX_WIDTH],
}

impl DecodeRounds {
    /// The sources of a round whose requests have yet to leave the node.
    pub fn open_sources(&self, io: &dyn LaneIo) -> Option<&[HolderId]> {
        let (turn, sources) = self.latest.as_ref()?;
        (io.turn() == Some(*turn)).then_some(sources)
    }

    pub fn record_request(&mut self, request: u64, sources: &[HolderId], io: &dyn LaneIo) {
        if self.open_sources(io).is_none() {
            self.latest = io.turn().map(|turn| (turn, sources.to_vec()));
        }
        if self.latest.is_some() {
            sources.iter().for_each(|source| self.owed[usize::from(source.place)] = Some(request));
        }
    }

    pub fn record_reply(&mut self, from: HolderId, request: u64) {
        self.owed[usize::from(from.place)].take_if(|&mut owed| owed <= request);
    }

    pub fn is_owed_by(&self, source: HolderId) -> bool {
        self.owed[usize::from(source.place)].is_some()
    }
}

impl Owner {
    /// Whether the next round would have to ask a source that has yet to answer an earlier one.
    pub(super) fn awaits_round(&self, io: &dyn LaneIo) -> bool {
        self.rounds.open_sources(io).is_none()
            && (self.choose_snapshot_sources(0, &PlaceCounts::default(), io))
                .is_some_and(|sources| sources.iter().any(|&it| self.rounds.is_owed_by(it)))
    }
}

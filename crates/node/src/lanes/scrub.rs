//! When parity lanes check themselves: slowly all the time, and quickly when an operator asks.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::LaneId;

use super::{HeldLane, LaneRole, LaneTable};
use crate::peers::PeerLinks;

/// How many lanes a round checks at once.
const MAX_CONCURRENT_LANES: usize = 4;
/// The slow scrub checks one span in this many ticks.
const TICKS_PER_SPAN: u32 = 2;
/// It rests for this long after a link has stalled: it may be the network that is short of room.
const SCRUB_BACKOFF: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct ScrubScheduler {
    /// The latest round that was asked for.
    round: u64,
    finished_round: u64,
    /// The lanes that the round has yet to finish.
    pending: VecDeque<LaneId>,
    ticks: u32,
}

impl ScrubScheduler {
    pub fn finished_round(&self) -> u64 {
        self.finished_round
    }

    pub fn pending(&self) -> impl Iterator<Item = LaneId> {
        self.pending.iter().copied()
    }
}

impl LaneTable {
    pub(super) fn begin_scrub_round(&mut self, round: u64) {
        if round <= self.scrub.round {
            return;
        }
        self.scrub.round = round;
        self.scrub.pending.clear();
        for (&id, lane) in &mut self.table {
            if let LaneRole::Parity(parity) = &mut lane.role {
                parity.restart_scrub();
                self.scrub.pending.push_back(id);
            }
        }
    }

    pub(super) fn scrub(&mut self, peers: &mut PeerLinks) {
        let mut index = 0;
        while index < MAX_CONCURRENT_LANES.min(self.scrub.pending.len()) {
            let lane = self.table.get_mut(&self.scrub.pending[index]);
            match lane.map(|lane| lane.role_and_io(peers, &mut self.resources)) {
                Some((LaneRole::Parity(parity), mut io)) if parity.unscrubbed_bytes() > 0 => {
                    parity.scrub(&mut io);
                    index += 1;
                }
                _ => _ = self.scrub.pending.remove(index),
            }
        }
        if self.scrub.pending.is_empty() {
            self.scrub.finished_round = self.scrub.round;
        }
    }

    pub(super) fn tick_scrub(&mut self, peers: &mut PeerLinks) {
        self.scrub.ticks = self.scrub.ticks.wrapping_add(1);
        // A lane whose stripe is in trouble must not keep the others from their turn.
        if let Some(lane) = self.scrub.pending.pop_front() {
            return self.scrub.pending.push_back(lane);
        }
        if !self.scrub.ticks.is_multiple_of(TICKS_PER_SPAN)
            || peers.time_since_stall() < SCRUB_BACKOFF
        {
            return;
        }
        let has_pages =
            |lane: &HeldLane| matches!(&lane.role, LaneRole::Parity(parity) if parity.length() > 0);
        let count = self.table.values().filter(|lane| has_pages(lane)).count();
        let turn = (self.scrub.ticks / TICKS_PER_SPAN) as usize % count.max(1);
        let lane = self.table.values_mut().filter(|lane| has_pages(lane)).nth(turn);
        if let Some((LaneRole::Parity(parity), mut io)) =
            lane.map(|lane| lane.role_and_io(peers, &mut self.resources))
        {
            if parity.unscrubbed_bytes() == 0 {
                parity.restart_scrub();
            }
            parity.scrub(&mut io);
        }
    }
}

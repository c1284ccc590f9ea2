//! Sharing the background bandwidth among the lanes that are being repaired.
//!
//! Pages that a client waits for never come here. Of the rest, stripes with the least slack go
//! first, and among those the lowest: every node keeps to that order, so that they all work on the
//! same few stripes, and each is whole again as early as it can be. Scrubs get what is left.

use cluster::Instant;

use super::{Lanes, Role};
use crate::peers::Peers;

/// The most background decodes that a node has under way.
const SWEEP_DECODES: usize = 8;

impl Lanes {
    pub(super) fn repair(&mut self, now: Instant, peers: &mut Peers) {
        if self.repairing.is_empty() {
            return;
        }
        self.budget.begin_turn(self.limits.window_bytes, now);
        let mut decodes = SWEEP_DECODES;
        self.repairing.retain(|(_, id)| {
            let Some(lane) = self.table.get_mut(id) else { return false };
            let (Role::Data(data), mut port) = lane.open(peers, &mut self.budget) else {
                return false;
            };
            data.owner.send_bulk(&mut port);
            if !data.owner.awaits_the_silent(&port) {
                data.owner.sweep(decodes, &mut port);
                decodes = decodes.saturating_sub(data.owner.sweeps_under_way());
            }
            data.owner.has_background_work()
        });
        for (_, id) in &self.repairing {
            let lane = self.table.get_mut(id).map(|lane| lane.open(peers, &mut self.budget));
            if let Some((Role::Data(data), mut port)) = lane {
                data.owner.answer_scrubs(&mut port);
            }
        }
    }
}

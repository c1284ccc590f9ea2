//! Makes the further copies of recordings that the map asks of this node (`journal/5000`).
//!
//! A copy is a dormant lane that takes a recording in, as a returning holder would. No client waits for it, so a node
//! makes one at a time. It tells the controllers that the copy is finished by offering it among its kept lanes.

use cluster::{ClusterMap, LaneId, MapVersion, Recorder};
use stripe::CatchUp;

use super::Holding;
use super::dormant::Return;
use super::reconcile::layer_source;
use crate::lanes::LaneTable;
use crate::transport::{Envelope, LaneAddress};

impl Holding {
    /// Begins or continues a copy, unless one is under way. A new epoch of its stripe interrupts a copy.
    pub(super) fn copy_next_recording(&mut self, lanes: &mut LaneTable, map: &ClusterMap) {
        let unfinished = || self.dormant.iter().filter(|(.., it)| it.lane.is_unfinished_copy());
        if unfinished().any(|(.., it)| it.returning.is_some()) {
            return;
        }
        // A restart would take a copy that is not on record for a recorder that was never begun.
        let recorded = unfinished().filter(|&(_, origin, _)| !self.tenancy.is_unrecorded(origin));
        let next = { recorded }.find_map(|(id, origin, _)| {
            let stripe = map.stripes.get(usize::from(id.stripe.0))?;
            let own = Recorder { node: self.tenancy.node(), origin };
            let (_, source) = stripe
                .planned_copies()
                .find(|&(target, source)| (target, source.place) == (own, id.place))?;
            Some((id, origin, stripe.epoch, source))
        });
        let Some((id, origin, epoch, source)) = next else { return };
        if !self.has_room_to_copy(lanes) {
            return;
        }
        let from = LaneAddress { place: id.place, incarnation: origin.0 };
        let envelope = Envelope { stripe: id.stripe, epoch: epoch.0, from, to: from };
        let layers = vec![layer_source(source)];
        let kept = self.dormant.get_mut(id, origin).expect("it has just been found");
        if kept.lane.catch_up(&layers, &mut lanes.io(envelope)) == CatchUp::Pending {
            kept.returning = Some(Return { envelope, layers });
        }
    }

    /// Follows a reply that a copy has been given. The copy pauses while the node has no room.
    pub(super) fn note_copy_step(
        &mut self,
        lanes: &mut LaneTable,
        map: &ClusterMap,
        (id, origin): (LaneId, MapVersion),
        state: CatchUp,
    ) {
        self.recount_reservations(lanes);
        if state == CatchUp::Pending && self.has_room_to_copy(lanes) {
            return;
        }
        self.dormant.get_mut(id, origin).into_iter().for_each(|kept| kept.returning = None);
        self.heartbeat_due |= state == CatchUp::Finished;
        self.copy_next_recording(lanes, map);
    }

    /// The controllers give a copy to another node well before this fails.
    fn has_room_to_copy(&self, lanes: &LaneTable) -> bool {
        self.room_bytes(lanes) != Some(0)
    }
}

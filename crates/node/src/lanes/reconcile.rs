//! Reconciles the lanes that a node holds with those that the map gives it.

use cluster::{ClusterMap, Holder, LaneId, MapVersion, MonoTime, NodeId, Stripe, StripeId};
use keyspace::Superblock;
use stripe::{Epoch, HolderEntry, HolderId, Incarnation, Owner, Parity, StripeConfig};

use super::data::{DataLane, LaneAccess};
use super::held::{HeldLane, LaneRole, LaneState};
use super::io::NodeLaneIo;
use super::table::LaneTable;
use crate::transport::{Envelope, LaneAddress, PeerMessage};

/// Follows the stripes that have changed since version `known`, and marks every lane dirty.
pub fn apply_map(
    table: &mut LaneTable,
    node: NodeId,
    map: &ClusterMap,
    known: Option<MapVersion>,
    now: MonoTime,
) {
    table.resources.reservations.set_limits(table.limits.growth(map, node));
    table.resources.rate_limiter.set_limit(map.settings.repair_bytes_per_s);
    for (id, stripe) in map.stripes_with_ids().filter(|(_, stripe)| Some(stripe.epoch) > known) {
        let view = StripeView { map, id, stripe, k: map.code.k, me: node };
        for place in 0..stripe.places.len() as u8 {
            reconcile(table, view, place, now);
        }
    }
    table.held.iter_mut().for_each(|(&id, lane)| lane.mark_dirty(id, &mut table.dirty));
}

/// Creates, updates, promotes or discards this node's lane at one place of a stripe.
fn reconcile(table: &mut LaneTable, view: StripeView<'_>, place: u8, now: MonoTime) {
    let id = LaneId { stripe: view.id, place };
    let mut held = table.held.remove(&id);
    let Some(holder) = view.own_holder(place) else {
        let Some(mut lane) = held else { return };
        if view.retire(&mut lane, now) {
            table.held.insert(id, lane);
        } else {
            lane.discard(&mut table.deferred_free);
        }
        return;
    };
    let stripe_peers: Vec<NodeId> = view.stripe.holders().map(|(_, peer)| peer.node).collect();
    let former =
        held.iter().flat_map(|lane| &lane.stripe_peers).filter(|node| !stripe_peers.contains(node));
    for &peer in stripe_peers.iter().chain(former) {
        table.resources.outbox.send(peer, &PeerMessage::EpochNotice(view.stripe.epoch));
    }

    let from = LaneAddress::of(holder_id(place, holder));
    let envelope = Envelope { stripe: view.id, epoch: view.stripe.epoch.0, from, to: from };
    let mut io = NodeLaneIo { envelope, resources: &mut table.resources };
    if let Some(former) = held.take_if(|lane| lane.incarnation() != holder.incarnation) {
        former.discard(&mut table.deferred_free);
    }
    let (geometry, config) = (table.limits.geometry, view.config());
    let mut generation = || {
        table.last_generation += 1;
        table.last_generation
    };
    let mut own =
        |owner| LaneRole::Data(DataLane::new(owner, view.superblock(place), generation(), now));
    let mut role = match (held.map(|lane| lane.role), view.owns(place)) {
        (None, true) if holder.whole => own(Owner::empty(geometry, place, config, &mut io)),
        (None, true) => own(Owner::take_over(geometry, place, config, &mut io)),
        (None, false) => LaneRole::Parity(Parity::new(geometry, place, holder.whole, config)),
        (Some(LaneRole::Parity(copy)), true) => own(Owner::inherit(geometry, place, config, copy)),
        (Some(LaneRole::Parity(mut parity)), false) => {
            parity.handle_config(config);
            LaneRole::Parity(parity)
        }
        (Some(LaneRole::Data(mut data)), _) => {
            data.owner.handle_config(config, &mut io);
            LaneRole::Data(data)
        }
    };
    if let LaneRole::Data(data) = &mut role {
        data.is_epoch_confirmed = false;
        if data.set_access(view.access(holder), &mut io) {
            data.generation = generation();
        }
    }
    let state = if holder.whole { LaneState::Whole } else { LaneState::Unfinished };
    let lane =
        HeldLane { envelope, role, stripe_peers, state, slack: view.slack(), is_dirty: false };
    table.held.insert(id, Box::new(lane));
}

/// One stripe of the map, as one node sees it.
#[derive(Clone, Copy)]
struct StripeView<'a> {
    map: &'a ClusterMap,
    id: StripeId,
    stripe: &'a Stripe,
    k: u8,
    me: NodeId,
}

impl StripeView<'_> {
    /// This node's entry at a place, as the place's holder or as its incoming copy.
    fn own_holder(self, place: u8) -> Option<Holder> {
        let mut holders = self.stripe.holders();
        holders
            .find(|&(at, holder)| at == place && holder.node == self.me)
            .map(|(_, holder)| holder)
    }

    fn holder(self, place: u8) -> Option<Holder> {
        self.stripe.places[usize::from(place)]
    }

    fn owns(self, place: u8) -> bool {
        place < self.k && self.holder(place).is_some_and(|holder| holder.node == self.me)
    }

    fn superblock(self, place: u8) -> Superblock {
        let lane = LaneId { stripe: self.id, place };
        let slots = self.map.slots.iter().find(|range| range.lane == lane);
        Superblock::new(slots.map_or(0..=0, |range| range.first.0..=range.last.0), self.map.seed)
    }

    fn config(self) -> StripeConfig {
        let member =
            |(place, holder)| HolderEntry { id: holder_id(place, holder), whole: holder.whole };
        let (owners, parities) =
            self.stripe.placed().map(member).partition(|m| m.id.place < self.k);
        let incoming =
            self.stripe.incoming.map(|incoming| holder_id(incoming.place, incoming.holder));
        StripeConfig {
            epoch: Epoch(self.stripe.epoch.0),
            owners,
            parities,
            incoming,
            incoming_has_pages: false,
        }
    }

    fn access(self, owner: Holder) -> LaneAccess {
        if self.stripe.halted {
            LaneAccess::Halting
        } else if owner.stand_in || self.stripe.places.contains(&None) {
            LaneAccess::ReadOnly
        } else {
            LaneAccess::Open
        }
    }

    fn slack(self) -> u8 {
        let whole = self.stripe.placed().filter(|(_, holder)| holder.whole).count();
        (whole as u8).saturating_sub(self.k)
    }

    /// Whether to keep a lane that is no longer this node's. It is kept if it moved by plan, since
    /// it may yet save its last writes.
    fn retire(self, lane: &mut HeldLane, now: MonoTime) -> bool {
        let place = lane.envelope.from.place;
        let LaneRole::Data(data) = &mut lane.role else { return false };
        if lane.state != LaneState::Retiring {
            if !self.holder(place).is_some_and(|heir| data.owner.retire(holder_id(place, heir))) {
                tracing::debug!(stripe = %self.id, place, "lost a data lane");
                return false;
            }
            (lane.state, data.since) = (LaneState::Retiring, now);
            // The move could finish only because all k owners knew of these followers.
            data.is_epoch_confirmed = true;
            lane.envelope.epoch = self.stripe.epoch.0;
        }
        true
    }
}

fn holder_id(place: u8, holder: Holder) -> HolderId {
    HolderId { node: holder.node.0, place, incarnation: Incarnation(holder.incarnation.0) }
}

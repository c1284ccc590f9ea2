//! Reconciles the lanes that a node holds with those that the map gives it.

use cluster::{ClusterMap, Holder, LaneId, MapVersion, MonoTime, NodeId, Stripe, StripeId};
use keyspace::Superblock;
use stripe::{Epoch, HolderEntry, HolderId, Incarnation, Owner, Parity, StripeConfig};

use super::data::{DataLane, LaneAccess};
use super::dormant::KeptLane;
use super::held::{HeldLane, LaneRole, LaneState};
use super::io::NodeLaneIo;
use super::returning::label;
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
    table.dormant.expire(map, node, now, &mut table.deferred_free);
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
        } else if view.has_moved(&lane) {
            lane.discard(&mut table.deferred_free);
        } else {
            table.keep_dormant(id, *lane);
        }
        return;
    };
    let stripe_peers: Vec<NodeId> = view.stripe.holders().map(|(_, peer)| peer.node).collect();
    let former =
        held.iter().flat_map(|lane| &lane.stripe_peers).filter(|node| !stripe_peers.contains(node));
    for &peer in stripe_peers.iter().chain(former) {
        #[cfg(feature = "next-release")]
        table.resources.outbox.send(peer, &PeerMessage::Added("the added message".to_owned()));
        table.resources.outbox.send(peer, &PeerMessage::EpochNotice(view.stripe.epoch));
    }

    let from = LaneAddress::of(holder_id(place, holder));
    let envelope = Envelope { stripe: view.id, epoch: view.stripe.epoch.0, from, to: from };
    if let Some(former) = held.take_if(|lane| lane.incarnation() != holder.incarnation) {
        table.keep_dormant(id, *former);
    }
    let role = match held {
        Some(lane) => Some(continue_role(table, lane.role, view, envelope, now)),
        None => begin_role(table, view, holder, envelope, now),
    };
    let Some(mut role) = role else { return table.has_failed |= holder.whole };
    if let LaneRole::Data(data) = &mut role {
        data.protected_since = view.is_protected().then(|| data.protected_since.unwrap_or(now));
        data.is_epoch_confirmed = false;
        let mut io = NodeLaneIo { envelope, resources: &mut table.resources };
        if data.set_access(view.access(holder), &mut io) {
            table.last_generation += 1;
            data.generation = table.last_generation;
        }
    }
    let incoming = view.stripe.incoming.filter(|incoming| incoming.place == place);
    let lane = HeldLane {
        envelope,
        role,
        origin: holder.origin(),
        is_returning: view.is_returning(holder),
        next_holder: incoming.map(|incoming| incoming.holder.incarnation),
        stripe_peers,
        state: if holder.whole { LaneState::Whole } else { LaneState::Unfinished },
        slack: view.slack(),
        is_dirty: false,
    };
    table.held.insert(id, Box::new(lane));
}

/// The role of an existing holder in a new epoch. An incoming copy may have become the owner.
fn continue_role(
    table: &mut LaneTable,
    role: LaneRole,
    view: StripeView<'_>,
    envelope: Envelope,
    now: MonoTime,
) -> LaneRole {
    let (place, config) = (envelope.from.place, view.config());
    match role {
        LaneRole::Parity(copy) if view.owns(place) => {
            data_role(table, Owner::inherit(place, config, copy), view.superblock(place), now)
        }
        LaneRole::Parity(mut parity) => {
            parity.handle_config(config);
            LaneRole::Parity(parity)
        }
        LaneRole::Data(mut data) => {
            let mut io = NodeLaneIo { envelope, resources: &mut table.resources };
            data.owner.handle_config(config, &mut io);
            LaneRole::Data(data)
        }
    }
}

/// The role of a new holder. There is none if the map expects pages that this node does not have.
fn begin_role(
    table: &mut LaneTable,
    view: StripeView<'_>,
    holder: Holder,
    envelope: Envelope,
    now: MonoTime,
) -> Option<LaneRole> {
    let (place, config) = (envelope.from.place, view.config());
    let id = LaneId { stripe: view.id, place };
    let label = label(view.map.cluster, id, holder.origin());
    let is_usable = |kept: &KeptLane| match holder.reopened_from {
        Some(origin) => kept.origin == origin,
        None => view.is_returning(holder) && kept.lane.is_complete() && !kept.is_suspect,
    };
    let mut kept = table.dormant.take(id);
    if let Some(unwanted) = kept.take_if(|kept| !is_usable(kept)) {
        unwanted.lane.discard(&mut table.deferred_free);
    }
    let needs_pages = holder.reopened_from.is_some() || view.is_returning(holder);
    let empty = (!needs_pages).then(|| table.create_lane(label));
    let io = &mut NodeLaneIo { envelope, resources: &mut table.resources };
    let owner = match (kept.map(|kept| kept.lane), empty, view.owns(place)) {
        (Some(mut lane), ..) if view.is_returning(holder) => {
            lane.relabel(label);
            return Some(LaneRole::Parity(Parity::resume(lane, config, io)));
        }
        (Some(lane), _, false) => return Some(LaneRole::Parity(Parity::reopen(lane, config))),
        (Some(lane), _, true) => Owner::reopen(lane, place, config, io),
        (None, Some(lane), false) => {
            return Some(LaneRole::Parity(Parity::new(lane, place, holder.whole, config)));
        }
        (None, Some(lane), true) if holder.whole => Owner::empty(lane, place, config, io),
        (None, Some(lane), true) => Owner::take_over(lane, place, config, io),
        (None, None, _) => return None,
    };
    Some(data_role(table, owner, view.superblock(place), now))
}

fn data_role(
    table: &mut LaneTable,
    owner: Owner,
    superblock: Superblock,
    now: MonoTime,
) -> LaneRole {
    table.last_generation += 1;
    LaneRole::Data(DataLane::new(owner, superblock, table.last_generation, now))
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
        let incoming = self.stripe.incoming;
        StripeConfig {
            epoch: Epoch(self.stripe.epoch.0),
            width: self.stripe.places.len() as u8,
            owners,
            parities,
            incoming: incoming.map(|incoming| holder_id(incoming.place, incoming.holder)),
            incoming_has_pages: incoming.is_some_and(|incoming| incoming.has_pages),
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

    fn is_returning(self, holder: Holder) -> bool {
        self.stripe.incoming.is_some_and(|incoming| incoming.has_pages && incoming.holder == holder)
    }

    fn is_protected(self) -> bool {
        self.stripe.places.iter().all(|place| place.is_some_and(|it| it.whole && !it.stand_in))
    }

    /// Whether a lane that this node has lost is not worth keeping as dormant: either its planned
    /// move has finished, or it was an unfinished copy.
    fn has_moved(self, lane: &HeldLane) -> bool {
        let place = lane.envelope.from.place;
        let is_copy = lane.state != LaneState::Whole && !lane.is_returning;
        is_copy || self.holder(place).is_some_and(|it| Some(it.incarnation) == lane.next_holder)
    }

    fn slack(self) -> u8 {
        let whole = self.stripe.placed().filter(|(_, holder)| holder.whole).count();
        (whole as u8).saturating_sub(self.k)
    }

    /// Starts retiring a data lane that a planned move has taken from this node, and returns
    /// whether the lane is retiring. Such a lane stays for a while, since its last writes may yet
    /// be saved.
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

//! Making the lanes that a node holds those that the map gives it.

use cluster::{Holder, Instant, LaneId, Map, NodeId, Stripe, StripeId, Version};
use keyspace::Superblock;
use stripe::{Epoch, Incarnation, Member, Owner, Parity, Roster, Seat};

use super::data::{Access, DataLane};
use super::port::LanePort;
use super::{Lane, Lanes, Role, Standing};
use crate::peers::{Envelope, Letter, Peers, Tenure};

impl Lanes {
    /// Follows the stripes that have changed since version `known`.
    pub fn handle_map(
        &mut self,
        map: &Map,
        known: Option<Version>,
        now: Instant,
        peers: &mut Peers,
    ) {
        self.resources.growth = self.limits.growth(map, peers.id());
        self.resources.limit_bytes_per_s = map.settings.repair_bytes_per_s;
        for (id, stripe) in map.stripes_with_ids().filter(|(_, stripe)| Some(stripe.epoch) > known)
        {
            let view = View { map, id, stripe, k: map.code.k, me: peers.id() };
            for place in 0..stripe.places.len() as u8 {
                self.reconcile(view, place, now, peers);
            }
        }
        self.leases.handle_map(map, now);
        self.repairs.clear();
        self.table.iter_mut().for_each(|(&id, lane)| lane.mark_dirty(id, &mut self.dirty));
        self.begin_scrub_round(map.settings.scrub_round);
    }

    fn reconcile(&mut self, view: View<'_>, place: u8, now: Instant, peers: &mut Peers) {
        let id = LaneId { stripe: view.id, place };
        let mut held = self.table.remove(&id);
        let Some(holder) = view.own_holder(place) else {
            let Some(mut lane) = held else { return };
            if view.retire(&mut lane, now) {
                self.table.insert(id, lane);
            } else {
                lane.discard(&mut self.deferred_free);
            }
            return;
        };
        let stripe_peers: Vec<NodeId> = view.stripe.holders().map(|(_, mate)| mate.node).collect();
        let former = held
            .iter()
            .flat_map(|lane| &lane.stripe_peers)
            .filter(|node| !stripe_peers.contains(node));
        for &mate in stripe_peers.iter().chain(former) {
            peers.send(mate, &Letter::EpochNotice(view.stripe.epoch));
        }

        let from = Tenure::of(holder_id(place, holder));
        let envelope = Envelope { stripe: view.id, epoch: view.stripe.epoch.0, from, to: from };
        let mut io = LanePort { envelope, peers, resources: &mut self.resources };
        if let Some(former) = held.take_if(|lane| lane.incarnation() != holder.incarnation) {
            former.discard(&mut self.deferred_free);
        }
        let (geometry, config) = (self.limits.geometry, view.config());
        let mut generation = || {
            self.last_generation += 1;
            self.last_generation
        };
        let mut own =
            |owner| Role::Data(DataLane::new(owner, view.superblock(place), generation(), now));
        let mut role = match (held.map(|lane| lane.role), view.owns(place)) {
            (None, true) if holder.whole => own(Owner::empty(geometry, place, config, &mut io)),
            (None, true) => own(Owner::take_over(geometry, place, config, &mut io)),
            (None, false) => Role::Parity(Parity::new(geometry, place, holder.whole, config)),
            (Some(Role::Parity(copy)), true) => own(Owner::inherit(geometry, place, config, copy)),
            (Some(Role::Parity(mut parity)), false) => {
                parity.handle_config(config);
                Role::Parity(parity)
            }
            (Some(Role::Data(mut data)), _) => {
                data.owner.handle_config(config, &mut io);
                Role::Data(data)
            }
        };
        if let Role::Data(data) = &mut role
            && data.set_access(view.access(holder), &mut io)
        {
            data.generation = generation();
        }
        let state = if holder.whole { Standing::Whole } else { Standing::Unfinished };
        let lane =
            Lane { envelope, role, stripe_peers, state, slack: view.slack(), is_dirty: false };
        self.table.insert(id, Box::new(lane));
    }
}

/// One stripe of the map, as one node sees it.
#[derive(Clone, Copy)]
struct View<'a> {
    map: &'a Map,
    id: StripeId,
    stripe: &'a Stripe,
    k: u8,
    me: NodeId,
}

impl View<'_> {
    /// Our tenure of a place, as its holder or its next.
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

    fn config(self) -> Roster {
        let member = |(place, holder)| Member { id: holder_id(place, holder), whole: holder.whole };
        let (owners, parities) =
            self.stripe.placed().map(member).partition(|m| m.id.place < self.k);
        let incoming =
            self.stripe.incoming.map(|incoming| holder_id(incoming.place, incoming.holder));
        Roster {
            epoch: Epoch(self.stripe.epoch.0),
            owners,
            parities,
            incoming,
            incoming_has_pages: false,
        }
    }

    fn access(self, owner: Holder) -> Access {
        if self.stripe.halted {
            Access::Halting
        } else if owner.stand_in || self.stripe.places.contains(&None) {
            Access::ReadOnly
        } else {
            Access::Open
        }
    }

    fn slack(self) -> u8 {
        let whole = self.stripe.placed().filter(|(_, holder)| holder.whole).count();
        (whole as u8).saturating_sub(self.k)
    }

    /// Whether to keep a lane that is no longer ours: it moved by plan, and may yet save its last
    /// writes.
    fn retire(self, lane: &mut Lane, now: Instant) -> bool {
        let place = lane.envelope.from.place;
        let Role::Data(data) = &mut lane.role else { return false };
        if lane.state != Standing::Retiring {
            if !self.holder(place).is_some_and(|heir| data.owner.retire(holder_id(place, heir))) {
                tracing::debug!(stripe = %self.id, place, "lost a data lane");
                return false;
            }
            (lane.state, data.since) = (Standing::Retiring, now);
            lane.envelope.epoch = self.stripe.epoch.0;
        }
        true
    }
}

fn holder_id(place: u8, holder: Holder) -> Seat {
    Seat { node: holder.node.0, place, incarnation: Incarnation(holder.incarnation.0) }
}

//! Reconciles the lanes that a node holds with those that the map gives it.

use std::time::Duration;

use capacity::GrowthLimits;
use cluster::{ClusterMap, Holder, LaneId, Layer, MapVersion, MonoTime, NodeId, Stripe, StripeId};
use keyspace::Superblock;
use probes::{RarePath, Rule, follows_rule, reach};
use stripe::{
    CatchUp, Contents, DormantLane, Epoch, HolderEntry, HolderId, Incarnation, LayerSource, Owner,
    Parity, StripeConfig,
};

use super::Holding;
use super::dormant::Return;
use crate::lanes::data::DataLane;
use crate::lanes::held::{HeldLane, LaneRole, LaneState};
use crate::lanes::{LaneAccess, LaneTable};
use crate::memory::tmpfs::TmpfsShare;
use crate::transport::{Envelope, LaneAddress, PeerMessage};

/// The longest that the limits on memory lag behind the map.
const LIMITS_DELAY: Duration = Duration::from_secs(2);

/// Follows the stripes that have changed since version `known`, and marks every lane dirty.
pub fn apply_map(
    holding: &mut Holding,
    table: &mut LaneTable,
    map: &ClusterMap,
    known: Option<MapVersion>,
    now: MonoTime,
) {
    let node = holding.tenancy.node();
    table.reservations_mut().find_parities(map);
    if can_limits_wait(table, map, node, known) {
        holding.limits_due_at.get_or_insert(now + LIMITS_DELAY);
    } else {
        set_memory_limits(holding, table, map);
    }
    table.handle_map(map, node);
    // A reshape has retired these lanes' stripes, and may have given their ids to others.
    let ended = table.iter().filter(|(id, lane)| lane.origin() < map.stripe(id.stripe).born);
    for id in Vec::from_iter(ended.map(|(id, _)| id)) {
        let lane = table.take(id).expect("it has just been listed");
        table.note_departure(id, &lane, None, now);
        holding.keep_dormant(table, id, *lane);
    }
    for (id, stripe) in map.stripes_with_ids().filter(|(_, stripe)| Some(stripe.epoch) > known) {
        // In a large cluster, nearly all the stripes that change are those of other nodes.
        let may_have_layers = stripe.nodes().any(|it| holding.tenancy.includes(it));
        for place in 0..stripe.places.len() as u8 {
            if may_have_layers {
                begin_missed_layers(holding, table, StripeView::of(map, id, node), place);
            }
            reconcile_lane(holding, table, map, LaneId { stripe: id, place }, now);
        }
        begin_planned_copies(holding, table, StripeView::of(map, id, node));
    }
    holding.tenancy.advance_to(map.version());
    holding.followed = Some(map.version());
    holding.note_begun_lanes(table);
    holding.save_tenancy();
    holding.dormant.expire(map, now, table.deferred_free_mut());
    // Lanes that have left took their share of the limits with them.
    holding.recount_reservations(table);
    table.ids().into_iter().for_each(|id| table.mark_dirty(id));
}

/// Works out how far the node's lanes may grow. That takes a dozen passes over the whole map.
pub fn set_memory_limits(holding: &mut Holding, table: &mut LaneTable, map: &ClusterMap) {
    let node = holding.tenancy.node();
    holding.limits_due_at = None;
    let growth =
        table.limits().lane_room().map(|it| it.growth(map, node, &mut holding.rack_reserve));
    table.reservations_mut().set_limits(growth.unwrap_or(GrowthLimits::UNBOUNDED));
    if holding.state_dir.is_some() {
        holding.tmpfs_share = TmpfsShare::of(map, node, &mut holding.rack_reserve);
    }
    let lane_bytes = table.limits().lane_bytes;
    table.reservations_mut().allow_for_restore(map, lane_bytes);
}

/// Whether the changes since `known` are those of other nodes' stripes, in a cluster of several pods. Those may
/// come many times a second, and hardly move this node's limits (`journal/1073`).
fn can_limits_wait(
    table: &LaneTable,
    map: &ClusterMap,
    node: NodeId,
    known: Option<MapVersion>,
) -> bool {
    let is_changed = |stripe: &Stripe| Some(stripe.epoch) > known;
    let pod = map.members[&node].pod;
    known.is_some()
        && map.settings.restore.is_none()
        && map.members.values().any(|member| member.pod != pod)
        && !table.iter().any(|(id, _)| is_changed(map.stripe(id.stripe)))
        && !map.stripes.iter().any(|it| is_changed(it) && it.nodes().any(|other| other == node))
}

/// Calls [`begin_missed_layers`] for every place, in a node that is not yet a member.
pub fn begin_all_missed_layers(holding: &mut Holding, table: &mut LaneTable, map: &ClusterMap) {
    for (id, stripe) in map.stripes_with_ids() {
        let view = StripeView::of(map, id, holding.tenancy.node());
        (0..stripe.places.len() as u8)
            .for_each(|place| begin_missed_layers(holding, table, view, place));
    }
}

/// Begins, as frozen layers, the lanes that this node was given, perhaps under an earlier id, and lost
/// again before it knew of them.
fn begin_missed_layers(
    holding: &mut Holding,
    table: &mut LaneTable,
    view: StripeView<'_>,
    place: u8,
) {
    let id = LaneId { stripe: view.id, place };
    let layers = view.stripe.stack(place).into_iter().flat_map(Layer::copies);
    let layers = layers.map(|it| (it.node, it.origin, it.recorded.is_some()));
    // A recorder is no layer until it has a twin, which it may be given before its end is known.
    let recorders = view.stripe.recorders().filter(|&(at, _)| at == place);
    let layers = layers.chain(recorders.map(|(_, it)| (it.node, it.origin, true)));
    // A provisional stand-in is no layer yet, but it may be promoted before its end is known. An heir may have
    // been resumed on pages that it never heard of, above layers that have been dropped since.
    let holder =
        view.holder(place).filter(|it| it.has_resumed || view.stripe.is_provisional(place));
    let lanes = layers.chain(holder.map(|it| (it.node, it.origin, false)));
    for (index, (node, origin, is_recorder)) in lanes.enumerate() {
        let is_held = view.own_holder(place).is_some_and(|it| it.incarnation == origin)
            || table.get(id).is_some_and(|it| it.origin() == origin);
        if holding.tenancy.has_missed(node, origin)
            && !is_held
            && holding.dormant.get_mut(id, origin).is_none()
        {
            reach(RarePath::LayerBegunFrozen);
            // A holder that was whole before its node knew of it began empty.
            let is_whole = index == 0 && holder.is_none_or(|it| it.origin != origin);
            let lane = holding.create_lane(table, view.map.cluster, id, origin);
            let lane = match is_recorder {
                true => lane.begin_recording(place, &view.config()),
                false => lane.begin(place, is_whole, &view.config()),
            };
            holding.dormant.insert(id, origin, lane);
        }
    }
}

/// Begins the copies of recordings that this node is to make. [`Holding::copy_next_recording`] fills them.
fn begin_planned_copies(holding: &mut Holding, table: &LaneTable, view: StripeView<'_>) {
    for (target, Layer { place, .. }) in view.stripe.planned_copies() {
        let id = LaneId { stripe: view.id, place };
        if target.node == view.me && holding.dormant.get_mut(id, target.origin).is_none() {
            let lane = holding.create_lane(table, view.map.cluster, id, target.origin);
            let lane = lane.begin_copy_of_recording(place, &view.config());
            holding.dormant.insert(id, target.origin, lane);
        }
    }
}

/// Begins, updates, promotes or freezes this node's lane at one place of a stripe.
pub fn reconcile_lane(
    holding: &mut Holding,
    table: &mut LaneTable,
    map: &ClusterMap,
    id: LaneId,
    now: MonoTime,
) {
    let (view, place) = (StripeView::of(map, id.stripe, holding.tenancy.node()), id.place);
    let mut held = table.take(id);
    holding.dormant.copies_mut(id).for_each(|(_, kept)| kept.returning = None);
    let Some(holder) = view.own_holder(place) else {
        let Some(mut lane) = held else { return };
        if view.retire(holding, table, &mut lane, now) {
            let is_stuck = lane.data().is_some_and(|it| !it.owner().can_save_under(&view.config()));
            table.insert(id, lane);
            return if is_stuck {
                holding.freeze_retired(table, id, now)
            };
        }
        view.hand_over_at_once(holding, table, &mut lane, now);
        return holding.keep_dormant(table, id, *lane);
    };
    let stripe_peers = Vec::from_iter(view.stripe.holders_and_recorders().map(|(_, it)| it.node));
    let former = held
        .iter()
        .flat_map(|lane| lane.stripe_peers())
        .filter(|node| !stripe_peers.contains(node));
    for &peer in stripe_peers.iter().chain(former) {
        #[cfg(feature = "next-release")]
        table.outbox_mut().send(peer, &PeerMessage::Added("the added message".to_owned()));
        table.outbox_mut().send(peer, &PeerMessage::EpochNotice(view.stripe.epoch));
    }

    let from = LaneAddress::of(holder_id(place, holder));
    let envelope = Envelope { stripe: view.id, epoch: view.stripe.epoch.0, from, to: from };
    if let Some(mut former) = held.take_if(|lane| lane.incarnation() != holder.incarnation) {
        view.hand_over_at_once(holding, table, &mut former, now);
        holding.keep_dormant(table, id, *former);
    }
    let mut role = match held {
        Some(lane) => continue_role(table, lane.into_role(), view, envelope, now),
        None => match pages_for(holding, table, view, holder, envelope) {
            Some(lane) => begin_role(table, lane, view, envelope, now),
            None => return,
        },
    };
    if let LaneRole::Data(data) = &mut role {
        data.set_access(view.access(place), &mut table.io(envelope));
        data.follow_stage(view.stripe);
    }
    let lane = HeldLane::new(role, envelope, holder, stripe_peers, view.slack());
    table.insert(id, Box::new(lane));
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
            let mut io = table.io(envelope);
            if view.holder(place).is_some_and(|it| !it.stand_in) {
                data.owner_mut().allow_rebuild();
            }
            data.begin_epoch();
            data.owner_mut().handle_config(config, &mut io);
            LaneRole::Data(data)
        }
    }
}

/// The pages that a new holder begins on. There are none while they are catching up, or if the map
/// expects pages that this node does not have.
fn pages_for(
    holding: &mut Holding,
    table: &mut LaneTable,
    view: StripeView<'_>,
    holder: Holder,
    envelope: Envelope,
) -> Option<DormantLane> {
    let id = LaneId { stripe: view.id, place: envelope.from.place };
    if holder.has_resumed {
        let Some(mut lane) = holding.dormant.take(id, holder.origin) else {
            holding.note_missing_lane();
            return None;
        };
        lane.resume();
        return Some(lane);
    }
    if !holder.has_returned() {
        // Pages that were frozen go on only in a new incarnation. Empty ones must not take their place.
        if holding.dormant.get_mut(id, holder.origin).is_some() {
            holding.note_missing_lane();
            return None;
        }
        let lane = holding.create_lane(table, view.map.cluster, id, holder.origin);
        return Some(match view.stripe.recorders().any(|it| it == (id.place, holder)) {
            true => lane.begin_recording(id.place, &view.config()),
            false => lane.begin(id.place, holder.whole, &view.config()),
        });
    }
    if holder.is_returning() {
        // With no layers the way back is lost, and the controllers are about to replace this holder.
        let layers = view.later_layers(id.place);
        let kept = holding.dormant.get_mut(id, holder.origin).filter(|_| !layers.is_empty())?;
        let io = &mut table.io(envelope);
        match kept.lane.catch_up(&layers, io) {
            CatchUp::Pending => kept.returning = Some(Return { envelope, layers }),
            CatchUp::Finished if kept.lane.is_complete() => {
                return holding.dormant.take(id, holder.origin);
            }
            CatchUp::Finished | CatchUp::TooOld => {
                holding.discard_dormant(table, id, holder.origin)
            }
        }
        return None;
    }
    if holding.dormant.get_mut(id, holder.origin).is_none_or(|kept| !kept.lane.is_complete()) {
        holding.discard_dormant(table, id, holder.origin);
        holding.note_missing_lane();
    }
    holding.dormant.take(id, holder.origin)
}

fn begin_role(
    table: &mut LaneTable,
    lane: DormantLane,
    view: StripeView<'_>,
    envelope: Envelope,
    now: MonoTime,
) -> LaneRole {
    let (place, config) = (envelope.from.place, view.config());
    let io = &mut table.io(envelope);
    if view.owns(place) {
        let mut owner = Owner::open(lane, config, io);
        if view.holder(place).is_some_and(|it| it.stand_in && !it.whole && !it.has_returned()) {
            owner.decode_only_on_demand();
        }
        data_role(table, owner, view.superblock(place), now)
    } else {
        LaneRole::Parity(Parity::open(lane, config, io))
    }
}

fn data_role(
    table: &mut LaneTable,
    owner: Owner,
    superblock: Superblock,
    now: MonoTime,
) -> LaneRole {
    LaneRole::Data(DataLane::new(owner, superblock, table.issue_generation(), now))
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

impl<'a> StripeView<'a> {
    fn of(map: &'a ClusterMap, id: StripeId, me: NodeId) -> Self {
        Self { map, id, stripe: map.stripe(id), k: map.stripe(id).code.k, me }
    }

    /// This node's entry at a place, as the place's holder, its incoming copy or one of its recorders.
    fn own_holder(self, place: u8) -> Option<Holder> {
        let mut holders = self.stripe.holders_and_recorders();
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
        let mut ranges = self.stripe.future_slots().iter().chain(&self.map.slots);
        let slots = ranges.find(|range| range.lane == lane);
        let no_slots = std::ops::RangeInclusive::new(1, 0);
        Superblock::new(slots.map_or(no_slots, |range| range.first.0..=range.last.0), self.map.seed)
    }

    fn config(self) -> StripeConfig {
        let member = |(place, holder): (u8, Holder)| HolderEntry {
            id: holder_id(place, holder),
            contents: match holder {
                Holder { whole: true, .. } => Contents::Whole,
                _ if holder.is_returning() => Contents::Returning,
                _ => Contents::Filling,
            },
        };
        let (owners, parities) =
            self.stripe.placed().map(member).partition(|m| m.id.place < self.k);
        let (incoming, recordings) = (self.stripe.incoming, &self.stripe.recordings);
        // Either recorder may be all that is left of a place's changes. [both-recorders]
        let followed_count = if follows_rule(Rule::BothRecorders) { usize::MAX } else { 1 };
        let recorders = recordings.iter().flat_map(|it| {
            let followed = it.holders().take(if it.is_complete() { followed_count } else { 0 });
            followed.map(|recorder| holder_id(it.place, recorder))
        });
        StripeConfig {
            epoch: Epoch(self.stripe.epoch.0),
            owners,
            parities,
            incoming: incoming.map(|incoming| holder_id(incoming.place, incoming.holder)),
            provisional: self.stripe.provisional_places().collect(),
            recorders: recorders.collect(),
            closing: recordings.iter().filter(|it| it.is_closing).map(|it| it.place).collect(),
        }
    }

    fn access(self, place: u8) -> LaneAccess {
        let is_awaited = |other| other == place || other >= self.k;
        if self.stripe.halted || self.stripe.unrecorded_places().any(is_awaited) {
            LaneAccess::Halting
        } else if !self.stripe.takes_writes(place) {
            LaneAccess::ReadOnly
        } else {
            LaneAccess::Open
        }
    }

    /// The layers of a place that lie above its lowest.
    fn later_layers(self, place: u8) -> Vec<LayerSource> {
        self.stripe.layers_of(place).skip(1).map(layer_source).collect()
    }

    fn slack(self) -> u8 {
        let whole = self.stripe.placed().filter(|(_, holder)| holder.whole).count();
        (whole as u8).saturating_sub(self.k)
    }

    /// Hands over a data lane that has been moved or given back, but that cannot stay to save its last writes. The very
    /// map that ends a move may begin the move back.
    fn hand_over_at_once(
        self,
        holding: &Holding,
        table: &mut LaneTable,
        lane: &mut HeldLane,
        now: MonoTime,
    ) {
        let place = lane.envelope().from.place;
        let follows =
            |it| lane.data().is_some_and(|data| data.owner().is_followed_by(holder_id(place, it)));
        if self.holder(place).is_some_and(follows) && self.retire(holding, table, lane, now) {
            let io = &mut table.io(lane.envelope());
            lane.data().expect("only an owner retires").owner().send_handover(io);
        }
        if let LaneState::Retiring { successor } = lane.state() {
            let id = LaneId { stripe: self.id, place };
            table.note_departure(id, lane, Some(NodeId(successor.node)), now);
        }
    }

    /// Starts retiring a data lane that has been moved or given back, and returns whether the lane is
    /// retiring. Such a lane goes on for a moment, since its last writes may yet be saved.
    fn retire(
        self,
        holding: &Holding,
        table: &mut LaneTable,
        lane: &mut HeldLane,
        now: MonoTime,
    ) -> bool {
        let place = lane.envelope().from.place;
        let Some(data) = lane.data() else { return false };
        let Some(holder) = self.holder(place) else { return false };
        let successor = holder_id(place, holder);
        if let LaneState::Retiring { successor: first } = lane.state() {
            return first == successor || !self.stripe.has_layer(place, lane.origin());
        }
        let is_move = data.owner().is_followed_by(successor);
        // A handover says that no other owner serves, which only an established one can know.
        let id = LaneId { stripe: self.id, place };
        let is_return = holding.leases.is_established(id)
            && self.map.takes_back_directly(id, lane.origin(), holding.tenancy.version());
        if !data.owner().is_serving() || !(is_move || is_return) {
            tracing::debug!(stripe = %self.id, place, "lost a data lane");
            return false;
        }
        lane.retire(successor, self.stripe.epoch, now);
        let envelope = lane.envelope();
        // A move can finish only if all k owners knew of these followers.
        if is_move && let LaneRole::Data(data) = lane.role_mut() {
            data.confirm_epoch(&mut table.io(envelope));
        }
        true
    }
}

/// Where the copy that a layer names can be read.
pub fn layer_source(Layer { place, node, origin, recorded, .. }: Layer) -> LayerSource {
    LayerSource {
        keeper: HolderId { node: node.0, place, incarnation: Incarnation(origin.0) },
        recording: recorded.map(|it| Incarnation(it.began.0)),
    }
}

fn holder_id(place: u8, holder: Holder) -> HolderId {
    HolderId { node: holder.node.0, place, incarnation: Incarnation(holder.incarnation.0) }
}

#[cfg(test)]
mod tests {
    use testkit::samples;

    use super::*;
    use crate::memory::limits::NodeLimits;

    fn new_node(node: NodeId, limits: NodeLimits) -> (Holding, LaneTable) {
        (Holding::new(node, lease::LeaseMode::Timed), LaneTable::new(node, limits, MonoTime(0)))
    }

    /// The limits fall at once, so the node would refuse to let its other lanes grow until the next tick.
    #[test]
    fn a_lane_that_leaves_takes_its_reservation_with_it() {
        let (node, now, mut map) = (samples::node_id(5), MonoTime(0), samples::map(8, 1));
        let (mut holding, mut table) = new_node(node, NodeLimits::real(Some(1 << 30)));
        apply_map(&mut holding, &mut table, &map, None, now);
        assert_eq!(
            table.reservations_mut().reserve(LaneId { stripe: StripeId(0), place: 5 }, 0, 1000),
            1000
        );

        map.stripes[0].places[5] = None;
        apply_map(&mut holding, &mut table, &map, None, now);
        assert_eq!(table.reservations().total_bytes(), 0);
    }

    #[test]
    fn a_dropped_parity_takes_memory_but_none_of_the_parities_share() {
        let (node, now, mut map) = (samples::node_id(5), MonoTime(0), samples::map(8, 1));
        let (mut holding, mut table) = new_node(node, NodeLimits::real(Some(1 << 30)));
        apply_map(&mut holding, &mut table, &map, None, now);
        let id = LaneId { stripe: StripeId(0), place: 5 };
        let origin = map.stripes[0].places[5].take().unwrap().origin;
        apply_map(&mut holding, &mut table, &map, None, now);
        holding.dormant.get_mut(id, origin).unwrap().lane.pad_to(4096);
        apply_map(&mut holding, &mut table, &map, None, now);

        let reservations = table.reservations_mut();
        assert!(reservations.total_bytes() >= 4096);

        reservations.set_limits(GrowthLimits { parity_bytes: 1000, ..GrowthLimits::UNBOUNDED });
        assert_eq!(reservations.reserve(LaneId { stripe: StripeId(1), ..id }, 0, 2000), 1000);
    }

    #[test]
    fn a_dormant_lanes_log_takes_none_of_the_lanes_room() {
        let (path, mut map) = (testkit::tmpfs_dir().unwrap(), samples::map(8, 1));
        let (holding, table) = &mut table_in(path.path(), &map);
        table.parity_mut(PARITY).unwrap().0.pad_log_to(1 << 20);
        let origin = map.stripes[0].places[5].take().unwrap().origin;
        apply_map(holding, table, &map, None, MonoTime(0));
        let kept = holding.dormant.get_mut(PARITY, origin).unwrap();
        assert!(kept.lane.size_bytes() > 0);
        assert_eq!(kept.reserved_bytes(), 0);
    }

    const PARITY: LaneId = LaneId { stripe: StripeId(0), place: 5 };

    /// A table that has [`PARITY`] in a state directory at `path`.
    fn table_in(path: &std::path::Path, map: &ClusterMap) -> (Holding, LaneTable) {
        let (node, now) = (samples::node_id(5), MonoTime(0));
        let (mut holding, mut table) = new_node(node, NodeLimits::real(Some(1 << 30)));
        holding.state_dir =
            Some(stripe::StateDir::open(path, table.limits().geometry, "").unwrap().0);
        holding.free_bytes = |_| 1 << 40;
        apply_map(&mut holding, &mut table, map, None, now);
        (holding, table)
    }

    fn file_bytes(holding: &Holding) -> u64 {
        holding.state_dir.as_ref().unwrap().used_bytes()
    }

    /// How far another lane could grow if all were limited to `total_bytes`.
    fn growth_within(holding: &Holding, table: &mut LaneTable, total_bytes: u64) -> u32 {
        holding.recount_reservations(table);
        let reservations = table.reservations_mut();
        reservations.set_limits(GrowthLimits { total_bytes, ..GrowthLimits::UNBOUNDED });
        reservations.reserve(LaneId { stripe: StripeId(1), ..PARITY }, 0, u32::MAX)
    }

    /// An heir's limit falls as soon as the map gives its lanes back, but their memory is freed later.
    #[test]
    fn the_other_lanes_grow_as_far_beside_a_dropped_one_but_only_within_the_nodes_memory() {
        let (path, mut map) = (testkit::tmpfs_dir().unwrap(), samples::map(8, 1));
        let (holding, table) = &mut table_in(path.path(), &map);
        let limit_bytes = file_bytes(holding) + 1_000_000;
        let origin = map.stripes[0].places[5].take().unwrap().origin;
        apply_map(holding, table, &map, None, MonoTime(0));
        holding.dormant.get_mut(PARITY, origin).unwrap().lane.pad_to(4 << 20);
        assert!(file_bytes(holding) > limit_bytes);
        let as_before = 900_000..1_100_000;
        assert!(
            as_before.contains(&growth_within(holding, table, limit_bytes)),
            "until it is confirmed"
        );

        holding.discard_dormant(table, PARITY, origin);
        assert!(file_bytes(holding) > limit_bytes);
        assert!(
            as_before.contains(&growth_within(holding, table, limit_bytes)),
            "until it is freed"
        );

        table.limits_mut().lane_bytes = Some(file_bytes(holding) + 1000);
        assert_eq!(growth_within(holding, table, limit_bytes), 1000);
    }

    /// Or else a cluster would be full sooner the faster it was written to.
    #[test]
    fn lanes_grow_into_the_room_that_a_burst_has_left_in_logs() {
        let path = testkit::tmpfs_dir().unwrap();
        let (holding, table) = &mut table_in(path.path(), &samples::map(8, 1));
        table.parity_mut(PARITY).unwrap().0.pad_log_to(1 << 20);
        let limit_bytes = file_bytes(holding);
        assert_eq!(growth_within(holding, table, limit_bytes), 3 << 18);
    }

    /// The heir's pages will come on top of all the files, whether the logs have shrunk by then or not.
    #[test]
    fn the_room_in_logs_lets_no_lane_grow_into_what_an_heir_has_yet_to_store() {
        const HEIR_BYTES: u32 = 2 << 20;
        let path = testkit::tmpfs_dir().unwrap();
        let (holding, table) = &mut table_in(path.path(), &samples::map(8, 1));
        let heir = table.parity_mut(PARITY).unwrap().0;
        heir.pad_log_to(4 << 20);
        heir.pad_claim_to(HEIR_BYTES);
        assert_eq!((heir.reserved_bytes(), heir.stored_bytes()), (HEIR_BYTES, 0));
        let limit_bytes = file_bytes(holding);
        table.limits_mut().lane_bytes = Some(limit_bytes + u64::from(HEIR_BYTES) + 1000);
        assert_eq!(growth_within(holding, table, limit_bytes), 1000);
    }

    /// The stand-in may yet be promoted, and is then a layer that its place cannot do without.
    #[test]
    fn a_stand_in_that_an_earlier_id_never_heard_of_is_begun() {
        let (node, now, mut map) = (samples::node_id(5), MonoTime(0), samples::map(8, 1));
        let (mut holding, mut table) = new_node(node, NodeLimits::real(Some(1 << 30)));
        holding.pass_to(&mut table, samples::node_id(7));
        let (stripe, id) = (&mut map.stripes[0], LaneId { stripe: StripeId(0), place: 0 });
        stripe.layers = stripe.stack(0);
        let stand_in = Holder { node, whole: false, stand_in: true, ..stripe.places[0].unwrap() };
        stripe.places[0] = Some(stand_in);
        apply_map(&mut holding, &mut table, &map, None, now);
        assert!(holding.dormant.get_mut(id, stand_in.origin).is_some_and(|it| it.lane.is_layer()));
    }

    /// A node may be made an heir, replaced and resumed within one pause.
    #[test]
    fn an_heir_that_is_resumed_before_it_knew_of_its_lane_begins_it() {
        let (node, now, mut map) = (samples::node_id(5), MonoTime(0), samples::map(8, 1));
        let (mut holding, mut table) = new_node(node, NodeLimits::real(Some(1 << 30)));
        let heir = map.stripes[0].places[5].as_mut().unwrap();
        let incarnation = MapVersion(heir.origin.0 + 2);
        *heir = Holder { incarnation, whole: false, has_resumed: true, ..*heir };
        apply_map(&mut holding, &mut table, &map, None, now);
        assert!(!holding.has_failed() && table.get(PARITY).is_some());
    }

    #[test]
    fn a_lane_that_is_missing_costs_the_node_no_other() {
        let (node, now, mut map) = (samples::node_id(5), MonoTime(0), samples::map(8, 2));
        let (mut holding, mut table) = new_node(node, NodeLimits::real(Some(1 << 30)));
        map.stripes[1].places.fill(None);
        apply_map(&mut holding, &mut table, &map, None, now);
        let held = table.ids();
        assert_eq!(held.len(), 1);

        // The map gives it back pages that it never had.
        let (known, holder) = (map.version(), map.holder(held[0]).unwrap());
        let incarnation = MapVersion(known.0 + 1);
        map.stripes[1] = Stripe { epoch: incarnation, ..map.stripes[0].clone() };
        map.stripes[1].places[usize::from(held[0].place)] = Some(Holder { incarnation, ..holder });
        apply_map(&mut holding, &mut table, &map, Some(known), now);
        assert!(holding.has_failed());
        holding.pass_to(&mut table, samples::node_id(9));
        assert_eq!(Vec::from_iter(holding.dormant.iter().map(|(id, ..)| id)), held);
    }
}

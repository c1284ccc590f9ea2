//! The memory that lanes have set aside to grow into. A write runs only in room that its lane and
//! every follower have reserved, so no follower has to refuse a delta.

use capacity::{GrowthLimits, growth_limits};
use cluster::{ClusterMap, LaneId, LaneSet, NodeId, RestoreRoom, StripeId};

use crate::memory::limits::NodeLimits;

/// A restore may go beyond the limits by one part in this many. A lane that is built anew can be a little
/// longer than it was, and a backup must fit into the cluster that made it, however full that was.
const RESTORE_ALLOWANCE_DIVISOR: u64 = 16;
/// The same for an overdraft. That is under a third of the twentieth that is left free even after two losses.
const OVERDRAFT_DIVISOR: u64 = 64;
/// A trial can only estimate what lanes will reserve. So it leaves one part in this many of the node's room free,
/// and the restore that follows it is held to nothing but that room.
const TRIAL_SLACK_DIVISOR: u64 = 32;

/// How long a member's lanes may be in a restore that the nodes have not tried. Half of the allowance is left for
/// what lanes reserve beyond their lengths.
pub fn untried_restore_room(map: &ClusterMap, node: NodeId) -> RestoreRoom {
    let room_bytes = NodeLimits::real(map.members[&node].profile.memory_bytes).lane_bytes;
    let GrowthLimits { total_bytes, lane_bytes, parity_bytes } = growth_limits(map, node)
        .raised(2 * RESTORE_ALLOWANCE_DIVISOR, room_bytes.unwrap_or(u64::MAX));
    RestoreRoom { total_bytes, parity_bytes, lane_bytes }
}

/// The claims that have been granted less than one lane may have.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClaimDenial {
    /// Whether the node as a whole was full, and not only its parities' part.
    pub is_node_full: bool,
    /// The most that a claim has lacked, in thousandths of what is full.
    pub lacked_permille: u64,
    /// Whether some claim was not for a lane that is being restored, or for its parities.
    pub is_of_write: bool,
}

pub struct MemoryReservations {
    limits: GrowthLimits,
    /// The lanes that are being restored, with their parities, and the limits for those.
    restoring: (LaneSet, GrowthLimits),
    /// Whether a trial has found that those lanes will fit.
    was_restore_tried: bool,
    /// See [`ClusterMap::unlimited_targets`]. They are in order.
    unlimited: Vec<StripeId>,
    /// An upper bound on what all lanes have reserved. It is made exact at each tick and each map.
    total_bytes: u64,
    /// The first parity place of each stripe.
    first_parities: Vec<u8>,
    /// The parities' part of the total.
    parity_bytes: u64,
    /// The part of the total that will soon be freed. It counts against no limit but the node's room.
    transient_bytes: u64,
    /// The part of the total that the state directory's files take beyond their lanes, and will not free soon.
    file_overhead_bytes: u64,
    /// How far the total may grow in the state directory's file system.
    file_limit_bytes: u64,
    /// All the room that the node has for lanes. The limits keep a part of it for those that it may inherit.
    room_bytes: u64,
    /// How much more the node's recorders may take.
    room_to_record_bytes: u64,
    denial: Option<ClaimDenial>,
}

impl MemoryReservations {
    pub fn new() -> Self {
        Self {
            limits: GrowthLimits::UNBOUNDED,
            restoring: (LaneSet::default(), GrowthLimits::UNBOUNDED),
            was_restore_tried: false,
            unlimited: Vec::new(),
            total_bytes: 0,
            first_parities: Vec::new(),
            parity_bytes: 0,
            transient_bytes: 0,
            file_overhead_bytes: 0,
            file_limit_bytes: u64::MAX,
            room_bytes: u64::MAX,
            room_to_record_bytes: 0,
            denial: None,
        }
    }

    pub fn set_limits(&mut self, limits: GrowthLimits) {
        self.limits = limits;
    }

    /// Learns which lanes are parities, and which have no limits. Call [`Self::recount`] afterwards.
    pub fn find_parities(&mut self, map: &ClusterMap) {
        self.first_parities = map.stripes.iter().map(|stripe| stripe.code.k).collect();
        self.unlimited = map.unlimited_targets().collect();
    }

    fn is_unlimited(&self, lane: LaneId) -> bool {
        self.unlimited.binary_search(&lane.stripe).is_ok()
    }

    fn is_parity(&self, lane: LaneId) -> bool {
        self.first_parities.get(usize::from(lane.stripe.0)).is_none_or(|&first| lane.place >= first)
    }

    pub fn set_file_limit(&mut self, bytes: u64) {
        self.file_limit_bytes = bytes;
    }

    pub fn set_room(&mut self, bytes: u64) {
        self.room_bytes = bytes;
    }

    /// Gives the lanes that `map` has closed their allowance, within the `room_bytes` that the node has
    /// for all lanes. Call this after [`Self::set_limits`].
    pub fn allow_for_restore(&mut self, map: &ClusterMap, room_bytes: Option<u64>) {
        let closed = map.settings.restore.iter().flat_map(|job| job.closed.iter());
        let with_parities = |it: LaneId| {
            let code = map.stripe(it.stripe).code;
            (code.k..code.width() as u8).chain([it.place]).map(move |place| LaneId { place, ..it })
        };
        let limits = self.limits.raised(RESTORE_ALLOWANCE_DIVISOR, room_bytes.unwrap_or(u64::MAX));
        self.restoring = (closed.flat_map(with_parities).collect(), limits);
        self.was_restore_tried = map.settings.restore.as_ref().is_some_and(|job| job.was_tried);
    }

    pub fn restore_limits(&self) -> GrowthLimits {
        self.restoring.1
    }

    /// How long the lanes could be if all of them were restored, and reserved `headroom_bytes` beyond that.
    pub fn restore_room(&self, headroom_bytes: u64) -> RestoreRoom {
        let GrowthLimits { total_bytes, lane_bytes, parity_bytes } = self.restore_limits();
        let slack_bytes = headroom_bytes + self.room_bytes / TRIAL_SLACK_DIVISOR;
        let most_bytes = self.file_limit_bytes.min(self.room_bytes.saturating_sub(slack_bytes));
        let total_bytes = total_bytes.min(most_bytes).saturating_sub(self.file_overhead_bytes);
        RestoreRoom { total_bytes, parity_bytes, lane_bytes }
    }

    /// How long one lane may grow, if memory is bounded.
    pub fn lane_limit_bytes(&self) -> Option<u64> {
        Some(self.limits.lane_bytes).filter(|&it| it != GrowthLimits::UNBOUNDED.lane_bytes)
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// How near the node is to the first of its limits, in percent, if it has any.
    pub fn fill_percent(&self, longest_lane_bytes: u64) -> Option<u8> {
        let uses = [
            (
                self.total_bytes.saturating_sub(self.transient_bytes),
                self.limits.total_bytes.min(self.file_limit_bytes),
            ),
            (self.parity_bytes, self.limits.parity_bytes),
            (longest_lane_bytes, self.limits.lane_bytes),
        ];
        // A node with no parities has no room for any, which does not make it full.
        let bounded =
            uses.into_iter().filter(|&(used, limit)| limit != u64::MAX && (used, limit) != (0, 0));
        bounded
            .map(|(used, limit)| (100 * used).checked_div(limit).unwrap_or(100).min(100) as u8)
            .max()
    }

    /// Raises the reservation of a lane from `held` bytes towards `wanted`, as far as
    /// the limits allow. Returns the new reservation.
    pub fn reserve(&mut self, lane: LaneId, held: u32, wanted: u32) -> u32 {
        let was_tried = self.was_restore_tried && self.restoring.0.contains(lane);
        if was_tried || self.is_unlimited(lane) {
            let lane_bytes = if was_tried { u64::MAX } else { self.limits.lane_bytes };
            let wanted = lane_bytes.min(wanted.into()).saturating_sub(held.into());
            let granted = self.room_bytes.saturating_sub(self.total_bytes).min(wanted);
            self.add(lane, granted);
            return held + granted as u32;
        }
        let limits = if self.restoring.0.contains(lane) { self.restoring.1 } else { self.limits };
        self.reserve_within(limits, lane, held, wanted)
    }

    /// The same for a write that leads to memory being freed.
    pub fn overdraw(&mut self, lane: LaneId, held: u32, wanted: u32) -> u32 {
        let limits = self.limits.raised(OVERDRAFT_DIVISOR, self.room_bytes);
        self.reserve_within(limits, lane, held, wanted)
    }

    fn reserve_within(
        &mut self,
        limits: GrowthLimits,
        lane: LaneId,
        held: u32,
        wanted: u32,
    ) -> u32 {
        let wanted = limits.lane_bytes.min(wanted.into()).saturating_sub(held.into());
        let limit_bytes = limits.total_bytes.min(self.file_limit_bytes);
        let spare_bytes = self.room_bytes.saturating_sub(limit_bytes);
        let most_bytes = limit_bytes + self.transient_bytes.min(spare_bytes);
        let mut granted = most_bytes.saturating_sub(self.total_bytes).min(wanted);
        let is_node_full = granted < wanted;
        if self.is_parity(lane) {
            granted = granted.min(limits.parity_bytes.saturating_sub(self.parity_bytes));
        }
        if granted < wanted {
            let full_bytes = if is_node_full { self.total_bytes } else { self.parity_bytes };
            let denial = self.denial.get_or_insert_default();
            denial.is_node_full |= is_node_full;
            if !self.restoring.0.contains(lane) {
                denial.is_of_write = true;
                denial.lacked_permille =
                    denial.lacked_permille.max(1000 * (wanted - granted) / full_bytes.max(1));
            }
        }
        self.add(lane, granted);
        held + granted as u32
    }

    /// What a claim would lack if the limits were so many thousandths of what they are, unless that is nothing.
    pub fn excess_over(&self, permille: u64) -> Option<ClaimDenial> {
        let excess = |bytes: u64, limit: u64| {
            1000 * bytes.saturating_sub(limit / 1000 * permille) / bytes.max(1)
        };
        let own_bytes = self.total_bytes.saturating_sub(self.transient_bytes);
        let of_node = excess(own_bytes, self.limits.total_bytes);
        let lacked_permille = of_node.max(excess(self.parity_bytes, self.limits.parity_bytes));
        let denial = ClaimDenial { is_node_full: of_node > 0, lacked_permille, is_of_write: true };
        (lacked_permille > 0).then_some(denial)
    }

    /// The claims that have been denied since the last call, if any.
    pub fn take_denial(&mut self) -> Option<ClaimDenial> {
        self.denial.take()
    }

    /// Replaces the totals with the sum of each lane's present reservation.
    pub fn recount(&mut self, lanes: impl Iterator<Item = (LaneId, u64)>) {
        (self.total_bytes, self.transient_bytes) = (0, 0);
        self.parity_bytes = 0;
        self.file_overhead_bytes = 0;
        lanes.for_each(|(lane, bytes)| self.add(lane, bytes));
    }

    /// Counts lanes that the map has dropped, and that are yet to be freed. The limits have fallen by their
    /// share already, so they count against none. They take the room that is kept for heirs (journal/512).
    pub fn add_dropped(&mut self, bytes: u64) {
        self.total_bytes += bytes;
        self.transient_bytes += bytes;
    }

    /// Counts what recorders have taken. That comes out of the room that is kept for heirs, and lowers no limit.
    pub fn add_recorded(&mut self, bytes: u64) {
        self.add_dropped(bytes);
        self.room_to_record_bytes = self.room_to_record_bytes.saturating_sub(bytes);
    }

    pub fn set_room_to_record(&mut self, bytes: u64) {
        self.room_to_record_bytes = bytes;
    }

    pub fn has_room_to_record(&self) -> bool {
        self.room_to_record_bytes > 0
    }

    /// Raises the total to what the lanes' files take. Files hold the reserved bytes, and also logs
    /// and unused ends of chunks, so the two figures must not be added. They also hold
    /// `transient_bytes`: lanes that are being freed, and room that a burst of writes has left in logs.
    pub fn count_at_least(&mut self, file_bytes: u64, transient_bytes: u64) {
        let uncounted_bytes = file_bytes.saturating_sub(self.total_bytes);
        self.total_bytes += uncounted_bytes;
        self.transient_bytes += transient_bytes.min(uncounted_bytes);
        self.file_overhead_bytes += uncounted_bytes.saturating_sub(transient_bytes);
    }

    fn add(&mut self, lane: LaneId, bytes: u64) {
        // Either the target or its sources will soon be freed.
        if self.is_unlimited(lane) {
            self.transient_bytes += bytes;
        } else if self.is_parity(lane) {
            self.parity_bytes += bytes;
        }
        self.total_bytes += bytes;
    }
}

#[cfg(test)]
mod tests {
    use cluster::StripeId;

    use super::*;

    #[test]
    fn a_node_with_no_parities_is_only_as_full_as_its_data_makes_it() {
        let mut reservations = MemoryReservations::new();
        reservations.set_limits(GrowthLimits {
            total_bytes: 1000,
            lane_bytes: 500,
            parity_bytes: 0,
        });
        reservations.find_parities(&testkit::samples::map(8, 1));
        reservations.recount((0..3).map(|place| (LaneId { stripe: StripeId(0), place }, 100)));
        assert_eq!(reservations.fill_percent(100), Some(30));
    }

    /// A restarted node counts its lanes before it has a map to tell it which are parities.
    #[test]
    fn lanes_that_were_counted_before_the_first_map_leave_the_parities_their_room() {
        let mut reservations = MemoryReservations::new();
        let lane = |place| LaneId { stripe: StripeId(0), place };
        reservations.recount((0..6).map(|place| (lane(place), 100)));
        let limits = GrowthLimits { parity_bytes: 230, ..GrowthLimits::UNBOUNDED };
        reservations.set_limits(limits);
        reservations.find_parities(&testkit::samples::map(8, 1));
        reservations.recount((0..6).map(|place| (lane(place), 100)));

        assert_eq!(reservations.reserve(lane(4), 100, 120), 120);
        assert_eq!(reservations.reserve(lane(5), 100, 120), 110);
    }
}

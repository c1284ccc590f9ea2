//! When each data lane came to this node, set against when each client connected.
//!
//! A client that times out sends its write again elsewhere, and goes on. The first request may still be in a
//! socket, the listen queue or the network, and nothing in it tells its age. If it ran once the lane was
//! back, it would undo the later writes. All that is known is that a request is younger than its
//! connection. So a connection may not write to a lane that has come back since it was made.
//!
//! A lane is different if no map can have shown it here before, even in a halt or in a version that this node
//! has missed. Every heir has old connections, and no client had a reason to send that lane's requests on
//! them. Those are refused only if the client has hung up, or if they may have been meant for an earlier
//! process at this address, whose lanes this one cannot know.

mod newcomers;

use std::time::Duration;

pub use client_guard::OwnershipStamp;
use cluster::timeouts::SHORTEST_CLIENT_TIMEOUT;
use cluster::{
    ClusterMap, LaneId, LaneRoute, MapVersion, MemberState, MonoTime, NodeId, SlotRange,
    VersionHistory,
};
use probes::{Rule, follows_rule};

use self::newcomers::Newcomers;

#[derive(Default)]
pub struct OwnershipLog {
    latest: OwnershipStamp,
    /// When the node was last paused for long, or found to be away. Its clients may have given up on any lane.
    absence: OwnershipStamp,
    is_up: bool,
    /// Whether the map lists an earlier process at this node's address, and the stamp from which it has not.
    has_predecessor: bool,
    succession: OwnershipStamp,
    /// Every data lane of the cluster, by stripe and then by place.
    lanes: Vec<LaneRecord>,
    lanes_per_stripe: usize,
    /// The slots of the last map that was followed.
    slots: Vec<SlotRange>,
    /// The history of the last map that was followed.
    known: Option<VersionHistory>,
    /// How many maps have changed the node at which any slot is shown, and the last of them.
    move_count: u64,
    last_move: Option<(OwnershipStamp, MonoTime)>,
    /// The last of them that may have taken a slot from this node, and the count of moves with it.
    last_loss: (OwnershipStamp, u64),
    /// The last map that may have changed which slots are shown at this node, which may be its first.
    last_own_move: Option<(MapVersion, MonoTime)>,
    /// The last of them that took a slot from a node that is away, and so cannot send its clients on.
    last_failover: Option<(OwnershipStamp, MonoTime)>,
    /// When the process got its first map, unless it has lost a lane since, and when it last woke from a long pause.
    started_at: Option<MonoTime>,
    woke_at: Option<MonoTime>,
    /// When a map last showed that it had been away, or was up again.
    reconnected_at: Option<MonoTime>,
    newcomers: Newcomers,
}

#[derive(Clone, Copy, Default)]
struct LaneRecord {
    owner: Option<(NodeId, MapVersion)>,
    /// Where clients are sent, which differs from the owner if the lane is lost.
    shown_at: Option<NodeId>,
    tenure: Tenure,
}

#[derive(Clone, Copy, Default)]
enum Tenure {
    #[default]
    Never,
    /// An earlier process at this node's address has the lane.
    Predecessor,
    First {
        since: OwnershipStamp,
        /// An older connection may have been made for a predecessor that had the lane.
        succession: OwnershipStamp,
    },
    /// Clients have been sent here for it, or may have been.
    Left,
    Returned(OwnershipStamp),
}

impl OwnershipLog {
    pub fn latest(&self) -> OwnershipStamp {
        self.latest
    }

    pub fn newcomers(&self) -> &Newcomers {
        &self.newcomers
    }

    pub fn handle_absence(&mut self) {
        self.latest = self.latest.next();
        self.absence = self.latest;
    }

    pub fn handle_long_pause(&mut self, now: MonoTime) {
        self.woke_at = Some(now);
        self.handle_absence();
    }

    #[inline]
    pub fn last_failover(&self) -> Option<(OwnershipStamp, MonoTime)> {
        self.last_failover
    }

    /// Whether `lane` has been this node's for as long as a connection with this stamp has been open.
    pub fn has_owned_since(&self, lane: LaneId, connected: OwnershipStamp) -> bool {
        let index = self.index_of(lane);
        match self.lanes.get(index).map(|it| it.tenure) {
            Some(Tenure::First { since, .. } | Tenure::Returned(since)) => {
                since.max(self.absence) <= connected
            }
            _ => false,
        }
    }

    /// Whether a request that `arrived` then may follow others that found nobody at this address.
    pub fn was_just_away(&self, arrived: MonoTime) -> bool {
        let back_at = self.started_at.max(self.woke_at);
        back_at.is_some_and(|at| arrived < at + SHORTEST_CLIENT_TIMEOUT)
    }

    /// The same for a node that has kept running, but could not be reached.
    pub fn was_just_cut_off(&self, arrived: MonoTime) -> bool {
        self.reconnected_at.is_some_and(|at| arrived < at + SHORTEST_CLIENT_TIMEOUT)
    }

    pub fn has_other_slots_than(&self, map: &ClusterMap) -> bool {
        self.slots != map.slots
    }

    /// Follows a map, as the node `id` whose clients know it by `address`.
    pub fn handle_map(&mut self, map: &ClusterMap, id: NodeId, address: &str, now: MonoTime) {
        self.newcomers.handle_map(map, id, now);
        let is_up = map.members.get(&id).is_some_and(|it| it.state == MemberState::Up);
        let was_up = std::mem::replace(&mut self.is_up, is_up);
        if was_up && !is_up {
            self.handle_absence();
        }
        // A node that was cut off learns that from its next map, and is soon up again. A pause has its own guard.
        if (is_up != was_up)
            && (self.absence > OwnershipStamp::default())
            && !self.was_just_away(now)
        {
            self.reconnected_at = Some(now);
        }
        let earlier = self.known.replace(map.history.clone());
        if earlier.is_none() {
            self.started_at = Some(now);
        }
        let known = earlier.as_ref().map(VersionHistory::latest);
        let missed = known.map(|it| map.history.between(it));
        let has_missed_none = missed.as_ref().is_some_and(Vec::is_empty);
        let stamp = self.latest.next();
        let has_predecessor = map
            .members
            .iter()
            .any(|(&node, it)| node != id && it.profile.client_address == address);
        if std::mem::replace(&mut self.has_predecessor, has_predecessor) || has_predecessor {
            (self.succession, self.latest) = (stamp, stamp);
        }
        let is_reshaped = self.has_other_slots_than(map);
        let mut has_moved = is_reshaped && known.is_some();
        let mut has_lost = is_reshaped && self.follow_slots(map, id);
        let mut has_gained = is_reshaped;

        // The route of a halted stripe also depends on the members.
        let changed = map.stripes_with_ids().filter(|(_, it)| Some(it.epoch) > known || it.halted);
        let lanes = changed
            .filter(|(_, it)| it.has_slots())
            .flat_map(|(stripe, it)| (0..it.code.k).map(move |place| LaneId { stripe, place }));
        let host_of_lost_slots = map.host_of_lost_slots();

        for lane in lanes {
            let index =
                usize::from(lane.stripe.0) * self.lanes_per_stripe + usize::from(lane.place);
            let record = &mut self.lanes[index];
            let holder = map.owner(lane);
            let shown_at = match map.route(lane) {
                LaneRoute::Owner(node) => Some(node),
                LaneRoute::Lost => host_of_lost_slots,
            };
            let was_shown_at = std::mem::replace(&mut record.shown_at, shown_at);
            let before = record.owner.replace((holder.node, holder.incarnation));
            // A new incarnation on the same node may follow another owner, in versions that were missed.
            let has_stayed = before.is_some_and(|(node, incarnation)| {
                node == holder.node && (incarnation == holder.incarnation || has_missed_none)
            });
            let is_elsewhere = before.is_some() && (!has_stayed || was_shown_at != shown_at);
            let is_away =
                |node| map.members.get(&node).is_none_or(|it| it.state != MemberState::Up);
            if is_elsewhere && was_shown_at.is_some_and(is_away) {
                self.last_failover = Some((stamp, now));
            }
            // Clients that this process has served come for their lanes on a first try.
            if is_elsewhere && was_shown_at == Some(id) {
                self.started_at = None;
            }
            // A version that was missed may have shown the lane here.
            has_lost |= is_elsewhere && (was_shown_at == Some(id) || !has_missed_none);
            has_gained |= is_elsewhere && shown_at == Some(id);
            has_moved |= match before {
                Some(_) => is_elsewhere,
                // A first map does not say how long ago its lanes moved.
                None => holder.incarnation != map.history.first(),
            };
            if !has_stayed {
                // It takes one version to give the lane to this node, and one more to take it away.
                let unseen =
                    count_before(missed.as_deref().unwrap_or_default(), holder.incarnation);
                if unseen > u64::from(holder.node == id) {
                    record.tenure = Tenure::Left;
                }
                record.tenure = if holder.node == id {
                    self.latest = stamp;
                    record.tenure.after_arrival(lane, map, stamp, self.succession)
                } else {
                    let is_here = map.members[&holder.node].profile.client_address == address;
                    record.tenure.after_move(is_here)
                };
            }
            if shown_at == Some(id) && matches!(record.tenure, Tenure::Never) {
                record.tenure = Tenure::Left;
            }
        }
        if has_moved {
            self.latest = stamp;
            self.move_count += 1;
            self.last_move = Some((stamp, now));
        }
        if has_lost {
            self.last_loss = (stamp, self.move_count);
        }
        if has_lost || has_gained {
            self.last_own_move = Some((map.version(), now));
        }
    }

    /// Gives each new lane the record of its slots, since clients know nothing of lanes. Returns whether a lane
    /// has ended that was shown at this node, whose id is `id`.
    fn follow_slots(&mut self, map: &ClusterMap, id: NodeId) -> bool {
        let widest = map.stripes.iter().map(|stripe| usize::from(stripe.code.k)).max().unwrap_or(0);
        let index =
            |lane: LaneId, width| usize::from(lane.stripe.0) * width + usize::from(lane.place);
        let mut lanes = vec![LaneRecord::default(); map.stripes.len() * widest];
        let mut has_lost = false;
        for range in &map.slots {
            let skipped = self.slots.partition_point(|old| old.last < range.first);
            let overlapped = self.slots[skipped..].iter().take_while(|old| old.first <= range.last);
            let records = overlapped.map(|old| {
                let record: LaneRecord = self.lanes[index(old.lane, self.lanes_per_stripe)];
                has_lost |= old != range && record.shown_at == Some(id);
                record
            });
            lanes[index(range.lane, widest)] =
                records.reduce(LaneRecord::merge).unwrap_or_default();
        }
        self.lanes = lanes;
        self.lanes_per_stripe = widest;
        self.slots.clone_from(&map.slots);
        has_lost
    }

    /// This node is a front for a slot of `lane`, so clients send it writes for that lane, which may be held up.
    pub fn handle_fronting(&mut self, lane: LaneId) {
        let index = self.index_of(lane);
        if let tenure @ (Tenure::Never | Tenure::Predecessor) = &mut self.lanes[index].tenure {
            *tenure = Tenure::Left;
        }
    }

    #[inline]
    fn index_of(&self, lane: LaneId) -> usize {
        usize::from(lane.stripe.0) * self.lanes_per_stripe + usize::from(lane.place)
    }

    /// Whether a write to `lane` may be one that its client has given up on, and has sent again elsewhere.
    /// [refuse-late-writes]
    #[inline]
    pub fn may_be_late(&self, lane: LaneId, connected: OwnershipStamp, has_hung_up: bool) -> bool {
        if connected == self.latest || !follows_rule(Rule::RefuseLateWrites) {
            return false;
        }
        let index = self.index_of(lane);
        connected < self.absence
            || match self.lanes.get(index).map(|it| it.tenure) {
                Some(Tenure::Returned(since)) => connected < since,
                Some(Tenure::First { since, succession }) => {
                    connected < if has_hung_up { since } else { succession }
                }
                _ => false,
            }
    }

    /// The moves of lanes anywhere in the cluster, as they bear on one connection.
    pub fn moves(&self, connected: OwnershipStamp, now: MonoTime) -> commands::LaneMoves {
        commands::LaneMoves {
            count: self.move_count,
            calm: self.last_move.map_or(Duration::MAX, |(_, at)| now - at),
            is_connection_older: self.last_move.is_some_and(|(stamp, _)| connected < stamp),
            count_at_last_loss: if connected < self.last_loss.0 { self.last_loss.1 } else { 0 },
            own_epoch: self.last_own_move.map_or(0, |(version, _)| version.0),
            own_calm: self.last_own_move.map_or(Duration::MAX, |(_, at)| now - at),
        }
    }
}

/// How many of the versions in `runs` are before `version`.
fn count_before(runs: &[(MapVersion, MapVersion)], version: MapVersion) -> u64 {
    runs.iter().map(|(first, last)| version.0.min(last.0 + 1).saturating_sub(first.0)).sum()
}

impl LaneRecord {
    /// The record of a lane that has the slots of two. It names no real owner, so the lane counts as moved.
    fn merge(self, other: Self) -> Self {
        let tenure = match (self.tenure, other.tenure) {
            (Tenure::Never, Tenure::Never) => Tenure::Never,
            _ => Tenure::Left,
        };
        Self { owner: Some((NodeId(0), MapVersion(0))), shown_at: None, tenure }
    }
}

impl Tenure {
    /// The tenure once this node has become the lane's owner.
    fn after_arrival(
        self,
        lane: LaneId,
        map: &ClusterMap,
        since: OwnershipStamp,
        succession: OwnershipStamp,
    ) -> Self {
        let has_had_heirs = map.owner(lane).has_returned()
            && map.stripe(lane.stripe).layers_of(lane.place).nth(1).is_some();
        match self {
            _ if has_had_heirs => Self::Returned(since),
            Self::Never => Self::First { since, succession },
            // It has never left this address.
            Self::Predecessor => Self::First { since, succession: OwnershipStamp::default() },
            _ => Self::Returned(since),
        }
    }

    /// The tenure once another node has become the lane's owner, which may be one at this address.
    fn after_move(self, is_at_this_address: bool) -> Self {
        match self {
            Self::Never | Self::Predecessor if is_at_this_address => Self::Predecessor,
            Self::Never => Self::Never,
            _ => Self::Left,
        }
    }
}

#[cfg(test)]
mod tests {
    use cluster::StripeId;
    use testkit::samples::{self, node_id};

    use super::*;

    const LANE: LaneId = LaneId { stripe: StripeId(0), place: 0 };
    /// It has the lowest id, so lost slots are shown there.
    const HERE: usize = 4;

    /// Each step is a version of the map: the lane's owner, whether that is away, and whether this node sees it.
    /// Returns whether it then refuses a write on a connection from before them all.
    fn refuses_after(steps: &[(usize, bool, bool)]) -> bool {
        let (mut map, mut log) = (samples::map(9, 1), OwnershipLog::default());
        map.stripes[0].places[0].as_mut().unwrap().node = node_id(6);
        let address = samples::member(HERE).profile.client_address;
        log.handle_map(&map, node_id(HERE), &address, MonoTime(0));
        let connected = log.latest();
        for &(owner, is_away, is_seen) in steps {
            let (version, node) = (MapVersion(map.version().0 + 1), node_id(owner));
            map.history = map.history.continued(&[], version).unwrap();
            let state = if is_away { MemberState::Silent } else { MemberState::Up };
            map.members.get_mut(&node).unwrap().state = state;
            let stripe = &mut map.stripes[0];
            (stripe.epoch, stripe.halted) = (version, is_away);
            if let Some(holder) = stripe.places[0].as_mut().filter(|it| it.node != node) {
                (holder.node, holder.incarnation, holder.origin) = (node, version, version);
            }
            if is_seen {
                log.handle_map(&map, node_id(HERE), &address, MonoTime(0));
            }
        }
        log.may_be_late(LANE, connected, false)
    }

    #[test]
    fn the_own_epoch_rises_only_when_this_node_gains_or_loses_a_lane() {
        let (mut map, mut log) = (samples::map(9, 1), OwnershipLog::default());
        map.stripes[0].places[0].as_mut().unwrap().node = node_id(6);
        let address = samples::member(HERE).profile.client_address;
        log.handle_map(&map, node_id(HERE), &address, MonoTime(0));
        let rises = [7, HERE, 7, 6].map(|owner| {
            let version = MapVersion(map.version().0 + 1);
            map.history = map.history.continued(&[], version).unwrap();
            map.stripes[0].epoch = version;
            let holder = map.stripes[0].places[0].as_mut().unwrap();
            (holder.node, holder.incarnation, holder.origin) = (node_id(owner), version, version);
            log.handle_map(&map, node_id(HERE), &address, MonoTime(0));
            log.moves(log.latest(), MonoTime(0)).own_epoch == version.0
        });
        assert_eq!(rises, [false, true, true, false]);
    }

    #[test]
    fn a_lane_is_new_if_no_map_can_have_shown_it_here() {
        assert!(!refuses_after(&[(7, false, true), (HERE, false, true)]));
        assert!(!refuses_after(&[(6, false, false), (HERE, false, true)]));
        assert!(!refuses_after(&[(HERE, false, false), (HERE, false, false), (HERE, false, true)]));
    }

    #[test]
    fn a_lane_that_was_shown_here_in_a_halt_is_not_new() {
        assert!(refuses_after(&[(6, true, true), (6, false, true), (HERE, false, true)]));
    }

    #[test]
    fn a_lane_that_may_have_been_here_in_a_map_that_was_missed_is_not_new() {
        assert!(refuses_after(&[(HERE, false, false), (7, false, true), (HERE, false, true)]));
        assert!(refuses_after(&[(HERE, false, false), (7, false, false), (HERE, false, true)]));
    }
}

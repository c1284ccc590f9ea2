//! The change of the map by which a restarted process takes the places of the one before it (`journal/2352`).
//!
//! A controller's plan does the same, among much else. This is the part that needs no judgement of who lives, so
//! that nodes can vote on it by themselves while no controller can.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, ClusterMap, Holder, LaneId, MapVersion, Member, MemberState, NodeId, NodeProfile,
    stored,
};

/// What a process that was started on a state directory says of itself, if no controller admits it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Successor {
    /// The process's id, which has never been a member's.
    pub node: NodeId,
    /// Its `vote_id` names the directory.
    pub profile: NodeProfile,
    /// The last map that the directory has had.
    pub map: (ClusterId, MapVersion),
    /// See [`Heartbeat::kept`](crate::Heartbeat::kept).
    pub kept: Vec<(LaneId, MapVersion)>,
}

impl Successor {
    /// Whether the member is another process on the same directory, in the same place. If the successor has seen it in
    /// a map, the directory's lock shows that it has ended.
    pub fn follows(&self, member: &Member) -> bool {
        let (old, new) = (&member.profile, &self.profile);
        old.keeps_lanes
            && old.vote_id == new.vote_id
            && (&old.host, &old.rack) == (&new.host, &new.rack)
            && old.client_address == new.client_address
    }
}

impl ClusterMap {
    /// Admits the `successor` in this `version`, and resumes each place that a predecessor holds whole, and ends each
    /// move to a predecessor. Returns false, with nothing changed, if there is neither.
    ///
    /// It chooses no heir, drops no layer or member, and ends no halt.
    pub fn admit_successor(&mut self, successor: &Successor, version: MapVersion) -> bool {
        let lanes = self.resumable_lanes(successor);
        let holder_of = |&lane| self.holder(lane).expect("it is whole").node;
        let predecessors =
            BTreeSet::from_iter(lanes.iter().map(holder_of).chain(self.awaited_copies(successor)));
        // Any other member on that directory that is not known to be dead may be a later process than the successor.
        let may_be_later = |(node, member): (_, &Member)| {
            successor.follows(member)
                && member.state != MemberState::Dead
                && !predecessors.contains(node)
        };
        let latest = lanes.first().map(holder_of).or(predecessors.first().copied());
        let Some(latest) = latest else { return false };
        if !self.may_admit(successor) || self.members.iter().any(may_be_later) {
            return false;
        }
        let latest = self.members[&latest].clone();
        for member in
            self.members.iter_mut().filter(|it| predecessors.contains(it.0)).map(|it| it.1)
        {
            (member.state, member.role) = (MemberState::Dead, None);
        }
        let profile = successor.profile.clone();
        let member = Member {
            profile,
            state: MemberState::Up,
            slowness: None,
            is_due_back: false,
            ..latest
        };
        self.members.insert(successor.node, member);

        for &lane in &lanes {
            let stripe = &mut self.stripes[usize::from(lane.stripe.0)];
            let place = &mut stripe.places[usize::from(lane.place)];
            let resume = |it| Holder {
                node: successor.node,
                incarnation: version,
                has_resumed: false,
                ..it
            };
            *place = place.map(resume);
            // A change of holder ends any planned move in the stripe.
            (stripe.epoch, stripe.incoming) = (version, None);
        }
        // The copy that a predecessor was being sent would keep its stripe's writes waiting.
        for stripe in self.stripes.iter_mut().filter(|stripe| !stripe.halted) {
            if stripe.incoming.take_if(|it| predecessors.contains(&it.holder.node)).is_some() {
                stripe.epoch = version;
            }
        }
        // The version that changes a stripe of a reshape's batch must cancel that batch.
        let changed = self.stripes.iter().filter(|stripe| stripe.epoch == version);
        self.cancel_batches(&changed.filter_map(|stripe| stripe.stage.batch()).collect(), version);
        true
    }

    /// The predecessors that were being sent a lane, and for which its stripe's writes still wait.
    fn awaited_copies(&self, successor: &Successor) -> impl Iterator<Item = NodeId> {
        let running = self.stripes.iter().filter(|stripe| !stripe.halted);
        let copies = running.filter_map(|stripe| Some(stripe.incoming?.holder));
        let is_predecessors = |copy: &Holder| {
            successor.follows(&self.members[&copy.node]) && copy.incarnation <= successor.map.1
        };
        copies.filter(is_predecessors).map(|copy| copy.node)
    }

    fn may_admit(&self, successor: &Successor) -> bool {
        let (profile, (cluster, version)) = (&successor.profile, successor.map);
        cluster == self.cluster
            && self.history.includes(version)
            && !self.members.contains_key(&successor.node)
            && profile.keeps_lanes
            && profile.validate().is_ok()
            && profile.versions.contains(self.settings.cluster_version)
            && stored::check_lane_format(self, profile.lane_format).is_ok()
            // A restore must note each new holder of a closed lane, which only the planner does.
            && self.settings.restore.as_ref().is_none_or(|job| job.closed.is_empty())
    }

    /// The successor may have ended since it spoke, and another process may hold its places by now. That one's
    /// incarnations are later than any map that the successor has had.
    fn resumable_lanes(&self, successor: &Successor) -> Vec<LaneId> {
        let running = self.stripes_with_ids().filter(|(_, stripe)| !stripe.halted);
        let places = running.flat_map(|(id, stripe)| {
            stripe.placed().map(move |(place, holder)| (LaneId { stripe: id, place }, holder))
        });
        let is_resumable = |&(lane, holder): &(LaneId, Holder)| {
            successor.follows(&self.members[&holder.node])
                && holder.incarnation <= successor.map.1
                && holder.whole
                && !holder.stand_in
                && successor.kept.contains(&(lane, holder.origin))
        };
        places.filter(is_resumable).map(|(lane, _)| lane).collect()
    }
}

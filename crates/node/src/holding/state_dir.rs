//! What a node finds in its state directory, and what it keeps there beside its lanes.

use cluster::{
    ClusterId, ClusterMap, LaneId, MapLog, MapUpdate, MapVersion, NodeId, NodeProfile, Stripe,
    StripeId, VersionRange, Vote,
};
use stripe::{EmptyLane, Keeping, LaneLabel, StateDir};

use super::tenancy::Tenancy;
use super::{Holding, reconcile, records};
use crate::lanes::LaneTable;
use crate::settings::RecoveredState;

/// A map is written whole again once the changes since take over this part of its size.
const WHOLE_MAP_OVER_CHANGES: usize = 4;

/// A map that has been written whole.
#[derive(Clone, Copy)]
pub(super) struct WholeMap {
    version: MapVersion,
    size_bytes: usize,
    /// Whether later changes have been saved beside it.
    has_changes: bool,
}

impl Holding {
    /// Adopts the lanes found in a state directory as dormant, and creates all later lanes there.
    pub fn adopt_state_dir(
        &mut self,
        lanes: &mut LaneTable,
        mut state: RecoveredState,
        versions: VersionRange,
    ) {
        self.versions = versions;
        for (label, lane) in state.lanes {
            let id = LaneId { stripe: StripeId(label.stripe), place: label.place };
            let kept = self.dormant.insert(id, MapVersion(label.origin), lane);
            kept.is_suspect = state.crashing_lanes.contains(&id);
            self.recovered_cluster = Some(ClusterId(label.cluster));
            self.has_unscrubbed_files = true;
        }
        let tenancy_record = state.dir.load_tenancy();
        if let Some(mut tenancy) = tenancy_record.as_deref().and_then(Tenancy::decode) {
            if let Some(record) = state.dir.load_unheard_heirs() {
                self.unheard_heirs.recover(&record, tenancy.node());
            }
            tenancy.pass_to(self.tenancy.node());
            self.tenancy = tenancy;
        } else if self.recovered_cluster.is_some() {
            self.tenancy.note_unknown_predecessors();
        }
        self.free_bytes = state.free_bytes;
        lanes.use_files(state.dir.take_undo_log(), state.active_lane);
        self.state_dir = Some(state.dir);
        // The old record of tenancy is replaced last, so a process that is killed here leaves it to the next.
        if tenancy_record.as_deref().is_some_and(Tenancy::is_unversioned) {
            self.adopt_converted_vote_id();
        }
        self.save_tenancy();
        self.save_unheard_heirs();
        // The lanes that never had room for their files are empty, and are offered like the others.
        let tenancy = self.tenancy;
        let is_ours = |map: &ClusterMap| {
            tenancy.is_continued_by(map)
                && self.recovered_cluster.is_none_or(|it| it == map.cluster)
        };
        let map = self.saved_map().filter(is_ours);
        self.followed = map.as_ref().map(ClusterMap::version);
        if let Some(map) = map.filter(|_| tenancy.has_unrecorded_lanes()) {
            reconcile::begin_all_missed_layers(self, lanes, &map);
            self.recovered_cluster = Some(map.cluster);
        }
    }

    /// Begins the empty layers that `map` gives to this directory's former tenants. With no quorum, the node joins
    /// only as a loss is accepted, and the layers below those would be given up for the lack of them.
    pub fn offer_missed_layers(&mut self, lanes: &mut LaneTable, map: &ClusterMap) {
        // A directory with no lanes names no cluster. Ids are random, so no other cluster's map has its tenants.
        let is_ours = self.recovered_cluster.is_none_or(|it| it == map.cluster);
        if is_ours && self.tenancy.is_continued_by(map) {
            reconcile::begin_all_missed_layers(self, lanes, map);
            // If this map has dropped a member, the node may join only once it has reported the map.
            self.heartbeat_due = true;
        }
    }

    /// Takes the vote id that a converted map gives to the former tenants of this directory.
    ///
    /// To use a vote id is to claim to remember every vote that was cast under it. That is true of a directory
    /// that release 0.1.0 used last, since that release cast none.
    fn adopt_converted_vote_id(&mut self) {
        let Some(map) = self.saved_map() else { return };
        // Tenants differ in their vote ids only if the socket has changed. The one with most places matters most.
        let place_count = |node: NodeId| {
            let layers = map.stripes.iter().flat_map(|it| &it.layers).filter(|it| it.node == node);
            let holders = map.stripes.iter().flat_map(Stripe::placed);
            layers.count() + holders.filter(|(_, it)| it.whole && it.node == node).count()
        };
        let tenants = map.members.iter().filter(|&(&node, _)| self.tenancy.includes(node));
        if let Some((_, member)) = tenants.max_by_key(|&(&node, _)| place_count(node)) {
            // There is a vote already if an earlier upgrade was begun and given up.
            let (_, vote) = self.saved_vote().unwrap_or_default();
            self.save_vote(member.profile.vote_id, &vote);
        }
    }

    /// Writes the map to the state directory, if there is one. A restarted node thus knows all that
    /// it had acted on, and can correct a store that has been emptied or set back meanwhile.
    ///
    /// Every node follows every version, so in a large cluster it writes only the changes (`journal/971`).
    pub fn save_latest_map(&mut self, maps: &MapLog) {
        let Some(map) = maps.map() else { return };
        if self.save_map_changes(maps, map) {
            self.is_map_unsaved = false;
        } else {
            self.save_map(map);
        }
    }

    /// Writes all the changes since the last whole map, if they are few. Returns whether it has.
    fn save_map_changes(&mut self, maps: &MapLog, map: &ClusterMap) -> bool {
        let (Some(dir), Some(whole)) = (&self.state_dir, &mut self.whole_map) else { return false };
        let Some(MapUpdate::Changes(changes)) = maps.update_from(Some(whole.version)) else {
            return false;
        };
        let record = records::encode_map_changes(&changes, map);
        let are_few = record.len() * WHOLE_MAP_OVER_CHANGES <= whole.size_bytes;
        let are_saved = are_few && dir.save_map_changes(&record).is_ok();
        whole.has_changes |= are_saved;
        are_saved
    }

    pub(super) fn save_map(&mut self, map: &ClusterMap) {
        // The map that was found stays as it was written. So the release that wrote it can have the
        // directory back until the cluster has moved on.
        if self.followed != Some(map.version()) {
            self.write_map(map);
        }
    }

    fn write_map(&mut self, map: &ClusterMap) {
        let Some(dir) = &self.state_dir else { return };
        let record = records::encode_map(map);
        self.is_map_unsaved = dir.save_map(&record).is_err();
        let whole =
            WholeMap { version: map.version(), size_bytes: record.len(), has_changes: false };
        self.whole_map = (!self.is_map_unsaved).then_some(whole);
    }

    /// Returns whether the node may answer with this vote.
    pub fn save_vote(&mut self, vote_id: u64, vote: &Vote) -> bool {
        let Some(dir) = &mut self.state_dir else { return true };
        let saved = dir.save_vote(&records::encode_vote(vote_id, vote, self.versions));
        if let Err(error) = &saved
            && !self.is_vote_unsaved
        {
            tracing::warn!(%error, "cannot write to the state directory, so this node does not vote");
        }
        self.is_vote_unsaved = saved.is_err();
        saved.is_ok()
    }

    pub fn void_saved_vote(&mut self) {
        self.state_dir.iter_mut().for_each(StateDir::void_vote);
    }

    pub fn saved_vote(&self) -> Option<(u64, Vote)> {
        records::decode_vote(&self.state_dir.as_ref()?.load_vote()?, self.versions).ok()
    }

    /// Whether a restart would find no vote, since its file had no room, or has been removed or replaced.
    pub fn lacks_saved_vote(&self) -> bool {
        self.state_dir.as_ref().is_some_and(|dir| dir.load_vote().is_none())
    }

    /// Counts the lanes that a restart would not find, and writes again the records that have been removed.
    pub fn check_state_dir(&mut self, lanes: &LaneTable, map: Option<&ClusterMap>) {
        let Some(listed) = self.state_dir.as_ref().map(StateDir::list) else { return };
        // A node that cannot look vouches for no lane, but has seen nothing lost either.
        let (has_looked, listed) = (listed.is_some(), listed.unwrap_or_default());
        let held = lanes.values().map(|lane| lane.keeping_in(&listed));
        let dormant = self.dormant.iter().map(|(.., it)| it.lane.keeping_in(&listed));
        let unkept = Vec::from_iter(held.chain(dormant).filter(|&it| it != Keeping::Kept));
        let has_lost_files =
            if has_looked { unkept.contains(&Keeping::FilesLost) } else { self.has_lost_files };
        if has_lost_files && !self.has_lost_files {
            tracing::warn!(
                "the state directory has been removed or spoiled; drain and restart this node"
            );
        }
        (self.unkept_lanes, self.has_lost_files) = (unkept.len() as u64, has_lost_files);
        let has_changes = self.whole_map.is_some_and(|it| it.has_changes);
        let has_records = StateDir::has_records(&listed, has_changes);
        if let Some(map) = map.filter(|_| has_looked && !has_records) {
            self.write_map(map);
            self.save_tenancy();
        }
    }

    /// Whether an older log has been written over that of some lane.
    pub fn has_old_files(&self, lanes: &LaneTable) -> bool {
        self.state_dir.is_some()
            && (lanes.values().any(|lane| lane.has_old_files())
                || self.dormant.iter().any(|(.., kept)| kept.lane.has_old_files()))
    }

    /// Whether `map` shows that a stranger has had the very pages of a held lane since. Only a later process on
    /// this directory could, so this one has been set back to before it ended. An earlier one is no proof, since a
    /// change that was planned while it ran may give it a new incarnation.
    pub fn has_successor_in(&self, lanes: &LaneTable, map: &ClusterMap) -> bool {
        lanes.iter().any(|(id, lane)| {
            let Some(stripe) = map.stripes.get(usize::from(id.stripe.0)) else { return false };
            let holders = stripe.holders().filter(|&(place, _)| place == id.place);
            let holders = holders.map(|(_, it)| (it.node, it.origin, it.incarnation));
            let layers = stripe.layers_of(id.place).map(|it| (it.node, it.origin, it.incarnation));
            holders.chain(layers).any(|(node, origin, incarnation)| {
                origin == lane.origin()
                    && incarnation > lane.incarnation()
                    && self.tenancy.is_stranger(node)
            })
        })
    }

    /// The map that the recovered lanes were last held under.
    pub fn recovered_map(&self) -> Option<ClusterMap> {
        self.saved_map().filter(|map| Some(map.cluster) == self.recovered_cluster)
    }

    /// The last map that any process has saved in the state directory.
    pub fn saved_map(&self) -> Option<ClusterMap> {
        let dir = self.state_dir.as_ref()?;
        let mut map = records::decode_map(&dir.load_map()?, self.versions).ok()?;
        if let Some(record) = dir.load_map_changes() {
            let changes = records::decode_map_changes(&record, self.versions).ok()?;
            // If the changes are those of an earlier whole map, the first is rejected.
            _ = changes.iter().try_for_each(|change| map.apply(change));
        }
        Some(map)
    }

    /// Whether `map` gives this node's address later pages of some lane than the ones recovered. Such
    /// pages never count as whole, so this only lets the node say why it is being rebuilt.
    pub fn are_older_than(&self, map: &ClusterMap, profile: &NodeProfile) -> bool {
        let is_here = |node| map.members[&node].profile.client_address == profile.client_address;
        self.dormant.iter().any(|(id, origin, _)| {
            map.holder(id).is_some_and(|it| {
                it.whole
                    && is_here(it.node)
                    && it.origin > origin
                    && !self.dormant.iter().any(|(at, later, _)| (at, later) == (id, it.origin))
            })
        })
    }

    /// Whether the recovered lanes may be used under `map`. Leases rely on a lane's holders following one
    /// timeline. The saved map ensures that, unless it is lost or there was no room for the latest.
    pub fn may_follow(&self, map: &ClusterMap) -> bool {
        self.recovered_cluster.is_none() || self.tenancy.is_continued_by(map)
    }

    /// The last version of the map that the recovered lanes have followed, if that is on record.
    pub fn followed(&self) -> Option<(ClusterId, MapVersion)> {
        self.recovered_cluster.zip(Some(self.tenancy.version()).filter(|it| it.0 > 0))
    }

    /// The cluster whose lanes were in the state directory, if there were any.
    pub fn recovered_cluster(&self) -> Option<ClusterId> {
        self.recovered_cluster
    }

    /// Call this before anything is sent under a new id, or for a new map.
    ///
    /// No shortage makes it fail. After any other error the node ends here, which leaves the last record true.
    pub(super) fn save_tenancy(&mut self) {
        if let Some(dir) = &mut self.state_dir {
            dir.save_tenancy(&self.tenancy.encode())
                .expect("a node must record its tenancy before it acts on it");
        }
    }

    /// Notes that the map's lanes have all been begun, unless the files of one still have no room. Returns
    /// whether the record of tenancy must be saved.
    pub(super) fn note_begun_lanes(&mut self, lanes: &LaneTable) -> bool {
        !lanes.values().any(|lane| lane.awaits_files())
            && !self.dormant.iter().any(|(.., kept)| kept.lane.awaits_files())
            && self.tenancy.note_all_begun()
    }

    /// Memory for a new lane: in the state directory if there is one and it works, or else private.
    pub(super) fn create_lane(
        &mut self,
        lanes: &LaneTable,
        cluster: ClusterId,
        id: LaneId,
        origin: MapVersion,
    ) -> EmptyLane {
        let label = LaneLabel {
            cluster: cluster.0,
            stripe: id.stripe.0,
            place: id.place,
            origin: origin.0,
        };
        match self.state_dir.as_mut().map(|dir| dir.create_lane(label)) {
            Some(Ok(lane)) => return lane,
            Some(Err(error)) => tracing::debug!(%error, "cannot make a lane's files"),
            None => {}
        }
        EmptyLane::private(lanes.limits().geometry)
    }
}

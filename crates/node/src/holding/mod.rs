//! All of a node's lanes that follows the map: which it holds, the pages that it keeps for others' sake,
//! its state directory, and its leases.
//!
//! [`Holding`] begins, updates and ends the lanes in a [`LaneTable`], and tells each what the map and its
//! lease allow. It learns what the lanes have done from their [events](LaneEvent).

mod account;
mod cache_guard;
mod copying;
mod dormant;
mod leases;
mod reconcile;
mod recorders;
pub mod records;
mod returning;
mod room;
mod sent_ahead;
mod state_dir;
mod stats;
mod tenancy;
mod unheard_heirs;

use capacity::RackReserve;
use cluster::{
    COVERED_LANES, ClockReading, ClusterId, ClusterMap, LaneId, MapVersion, MonoTime, NodeId,
    VersionRange,
};
use lease::{LeaseMessage, LeaseMode, LeaseTable};
use stripe::{HolderId, LaneMessage, StateDir};

use self::cache_guard::CacheGuard;
use self::dormant::DormantLanes;
use self::returning::LaneFailure;
use self::room::AwaitingRoom;
pub use self::stats::LaneView;
use self::stats::RepairCounters;
use self::tenancy::Tenancy;
use self::unheard_heirs::UnheardHeirs;
use crate::continuity::Withheld;
use crate::lanes::{LaneEvent, LaneTable};
use crate::memory::tmpfs::TmpfsShare;
use crate::transport::Envelope;

pub struct Holding {
    leases: LeaseTable,
    /// The lanes that have yet to be told what their leases now say.
    lease_news: Vec<LaneId>,
    unheard_heirs: UnheardHeirs,
    cache_guard: CacheGuard,
    dormant: DormantLanes,
    /// Where new lanes are made, if they are to outlive the process.
    state_dir: Option<StateDir>,
    /// Reads the free space of its file system.
    free_bytes: fn(&StateDir) -> u64,
    tmpfs_share: TmpfsShare,
    rack_reserve: RackReserve,
    recording_limit: cluster::RecordingLimit,
    /// When to work out the limits on memory again, if they are those of an earlier map.
    limits_due_at: Option<MonoTime>,
    /// Set if a lane that the map counts on has turned out to be missing or old.
    failure: Option<LaneFailure>,
    tenancy: Tenancy,
    /// The latest version that has been followed here, by this process or by an earlier one.
    followed: Option<MapVersion>,
    counters: RepairCounters,
    /// See [`Self::take_peak_bytes`].
    peak_bytes: u64,
    awaiting_room: AwaitingRoom,
    /// When a return last waited for room, and how much of the tmpfs was free.
    stalled_return: Option<(MonoTime, u64)>,
    withheld: Withheld,
    /// The requests for leases and the recognitions that wait while those are withheld.
    unsent_requests: Vec<(NodeId, LeaseMessage)>,
    /// How many lanes a restart would not find, as of the last look at the state directory.
    unkept_lanes: u64,
    /// Whether that is because files have been removed or replaced.
    has_lost_files: bool,
    /// The cluster whose lanes were found in the state directory, if any were.
    recovered_cluster: Option<ClusterId>,
    /// The protocol versions in which the state directory's records are read and written.
    versions: VersionRange,
    /// Whether there are recovered lanes, which no sign of damage has yet caused to be scrubbed.
    has_unscrubbed_files: bool,
    /// Whether the state directory had no room for the latest map.
    is_map_unsaved: bool,
    /// Whether the last try to save the vote has failed, so that the log has said so.
    is_vote_unsaved: bool,
    /// The last map that this process has written whole.
    whole_map: Option<state_dir::WholeMap>,
    /// Whether a lane has become whole, which the controllers should hear at once.
    heartbeat_due: bool,
    /// Whether a returning lane has begun, which is the one way for a lane to do so between two maps.
    has_new_lane: bool,
}

impl Holding {
    pub fn new(node: NodeId, lease_mode: LeaseMode) -> Self {
        Self {
            leases: LeaseTable::new(node, lease_mode),
            lease_news: Vec::new(),
            unheard_heirs: UnheardHeirs::default(),
            cache_guard: CacheGuard::default(),
            dormant: DormantLanes::default(),
            state_dir: None,
            free_bytes: StateDir::free_bytes,
            tmpfs_share: TmpfsShare::ALL,
            rack_reserve: RackReserve::default(),
            recording_limit: cluster::RecordingLimit::default(),
            limits_due_at: None,
            failure: None,
            tenancy: Tenancy::new(node),
            followed: None,
            counters: RepairCounters::default(),
            peak_bytes: 0,
            awaiting_room: AwaitingRoom::default(),
            stalled_return: None,
            withheld: Withheld::Nothing,
            unsent_requests: Vec::new(),
            unkept_lanes: 0,
            has_lost_files: false,
            recovered_cluster: None,
            versions: VersionRange::SUPPORTED,
            has_unscrubbed_files: false,
            is_map_unsaved: false,
            is_vote_unsaved: false,
            whole_map: None,
            heartbeat_due: false,
            has_new_lane: false,
        }
    }

    /// Goes on as another node.
    pub fn reset(&mut self, lanes: &mut LaneTable, node: NodeId) {
        self.pass_to(lanes, node);
        lanes.abandon_inquiries();
        self.leases.reset(node);
        self.unheard_heirs.reset();
        self.unsent_requests.clear();
        self.awaiting_room = AwaitingRoom::default();
    }

    /// Makes the lanes those that `map` gives to this node. The lanes already match version `known`.
    pub fn handle_map(
        &mut self,
        lanes: &mut LaneTable,
        map: &ClusterMap,
        known: Option<MapVersion>,
        now: MonoTime,
    ) {
        self.peak_bytes = self.peak_bytes.max(self.lane_bytes(lanes));
        self.recording_limit = map.settings.recording_limit;
        reconcile::apply_map(self, lanes, map, known, now);
        self.leases.handle_map(map, now);
        // A node that was replaced in a short stop gets its lanes back once it has offered them.
        self.heartbeat_due |= !self.kept(lanes, Some(map)).is_empty();
        self.lease_news.extend(lanes.data_lanes().map(|(id, _)| id));
    }

    #[inline]
    pub fn handle_message(
        &mut self,
        lanes: &mut LaneTable,
        peer: NodeId,
        envelope: Envelope,
        message: LaneMessage<'_>,
        map: &ClusterMap,
        ClockReading { instant: now, unix_us }: ClockReading,
    ) {
        lanes.set_unix_us(unix_us);
        let from = envelope.from.on_node(peer.0);
        if self.awaiting_room.is_empty() && self.make_room_for(lanes, from, envelope, &message) {
            self.deliver(lanes, from, envelope, message, map, now);
        } else {
            self.handle_message_without_room(lanes, (peer, envelope), message, map, now);
        }
    }

    #[inline]
    fn deliver(
        &mut self,
        lanes: &mut LaneTable,
        from: HolderId,
        envelope: Envelope,
        message: LaneMessage<'_>,
        map: &ClusterMap,
        now: MonoTime,
    ) {
        if let Some(message) = lanes.handle_message(from, envelope, message) {
            self.handle_dormant_message(lanes, from, envelope, message, map, now);
        }
    }

    pub fn take_new_lane(&mut self) -> bool {
        std::mem::take(&mut self.has_new_lane)
    }

    pub fn take_heartbeat_due(&mut self) -> bool {
        std::mem::take(&mut self.heartbeat_due)
    }

    /// Follows what a lane has done.
    #[inline]
    pub fn handle_event(
        &mut self,
        lanes: &mut LaneTable,
        id: LaneId,
        event: LaneEvent,
        now: MonoTime,
    ) {
        match event {
            // Owners count on the grants of the holder that this one replaces until they have recognized it.
            LaneEvent::Rebuilt if self.leases.is_recognized(id) => {
                if let Some(lane) = lanes.get_mut(id) {
                    lane.finish();
                    self.heartbeat_due = true;
                }
            }
            LaneEvent::HandedOver => self.freeze_retired(lanes, id, now),
            LaneEvent::TookOver => self.leases.handle_handover(id, now),
            LaneEvent::TooOld => {
                self.give_up(lanes, id);
                self.heartbeat_due = true;
            }
            _ => {}
        }
    }

    /// Runs the timers of all the lanes, held or dormant.
    pub fn tick(&mut self, lanes: &mut LaneTable, map: Option<&ClusterMap>, now: MonoTime) {
        if let Some(map) = map {
            if self.is_map_unsaved {
                self.save_map(map);
            }
            if self.limits_due_at.is_some_and(|at| at <= now) {
                reconcile::set_memory_limits(self, lanes, map);
            }
            self.dormant.expire(map, now, lanes.deferred_free_mut());
        }
        self.end_retirements(lanes, now);
        lanes.tick(self.lane_count(lanes) > COVERED_LANES, now);
        self.dormant.tick();
        self.recount_reservations(lanes);
        // A directory that has been removed still serves the lanes that are open, and makes no more.
        self.state_dir.iter_mut().for_each(|dir| _ = dir.tick());
        if let Some(map) = map {
            let inheritable = self.tmpfs_share.inheritable_lanes;
            self.state_dir.iter().for_each(|dir| dir.keep_spare_files_for(inheritable));
            if self.note_begun_lanes(lanes) {
                self.save_tenancy();
            }
            self.retry_waiting(lanes, None, map, now);
            self.watch_returns(now);
            self.copy_next_recording(lanes, map);
        }
    }

    /// How many lanes are held or dormant.
    fn lane_count(&self, lanes: &LaneTable) -> u64 {
        (lanes.iter().len() + self.dormant.iter().count()) as u64
    }

    pub fn state_dir(&self) -> Option<&StateDir> {
        self.state_dir.as_ref()
    }

    pub fn dormant_lanes(&self) -> impl Iterator<Item = LaneId> {
        self.dormant.iter().map(|(id, ..)| id)
    }
}

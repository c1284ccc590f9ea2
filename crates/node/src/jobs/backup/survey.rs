//! Checks that a restore would take what this node has stored. A store confirms an object as readily if
//! it is of no use, so no lane counts as backed up before a listing has shown three things:
//!
//! - **The store has every object that the lane needs, at its size:** its checkpoint's manifest and parts, and each later segment.
//! - **No other checkpoint of the lane's slots ranks higher.** One may, if it is from a timeline that the
//!   cluster has forgotten, or from a recovery that was tried on a copy of the map.
//! - **It is the store that most owners write to**, and not the empty place where that should be mounted.
//!   Two stores cannot both have a majority. A copy has all the old objects, so `marks` looks for new ones.
//!
//! A bucket charges for a listing as for a write. So there a node lists the checkpoints of one of its lanes at a time,
//! and far less often than it writes, and the parts of each more seldom still. In between it looks for one object, which shows a bucket that has been emptied,
//! and at the `beacon`, which shows one that has been swapped, or that a rival writes to. In any store, each segment
//! is followed by a look for the one before it.
//!
//! The listing is repeated every few seconds, or in a bucket about every minute, and before each of the operator's rounds, until it shows
//! that every owner has written there since the round began.

use std::collections::{BTreeMap, BTreeSet};

use backup::{
    CatalogSummary, CheckpointName, ListedSlots, LogName, Mark, OBJECTS_PER_LISTING, SlotSpan,
    SoughtCheckpoint, StoreSurvey, StoreTask, SurveyFindings,
};
use cluster::{ClusterMap, LaneId, MapVersion, MonoTime, NodeId};
use probes::{RarePath, reach};

use super::BackupContext;
use super::beacon::BeaconWatcher;
use super::checkpoints::CheckpointWriter;
use super::marks::MarkWatcher;
use super::requests::RequestPurpose;
use crate::jobs::JobTable;
use crate::lanes::chain::{RankStanding, StoredCheckpoint};
use crate::lanes::data::DataLane;
use crate::lanes::table::LaneTable;

/// The store is surveyed once in this many intervals between segments.
const INTERVALS_PER_SURVEY: u32 = 5;
/// Or this many times in an interval, while a lane's backup waits for it.
const URGENT_SURVEYS_PER_INTERVAL: u32 = 10;
/// In a bucket, this many intervals pass for each request that a survey makes. An interval has one write, and
/// pruning makes about as many listings again, so listings stay under a tenth of the writes.
const INTERVALS_PER_PAID_LISTING: u32 = 24;
/// No more requests than this lengthen the wait, or the other owners would take this one's mark to stand still.
const MAX_PAID_LISTINGS: u32 = 6;
/// In a bucket, a checkpoint's parts are listed again after this many intervals. Each lane takes a request for that.
const INTERVALS_PER_PAID_PARTS_LISTING: u32 = 240;
/// Surveys are urgent for at most this many intervals, since what they wait for may never come.
const URGENT_INTERVALS: u32 = 2 * INTERVALS_PER_SURVEY;
/// A rival is reported for this many intervals after it was last seen.
const RIVAL_INTERVALS: u32 = 3 * INTERVALS_PER_SURVEY;

const UNSHARED_ERROR: &str = "it lacks the new objects of most other nodes: check that it is mounted, \
    and is the same on every node";
const RIVAL_ERROR: &str = "another cluster with the same id has written there, so lanes are being \
    copied again: stop any that runs on a copy of this one's map";

pub struct StoreSurveyor {
    /// The latest round since which the store has been seen to have kept this node's objects.
    pub round: u64,
    /// The nodes that own data lanes.
    owners: BTreeSet<NodeId>,
    /// Whether some slots have changed lanes, so that their older checkpoints are under other lanes' names.
    has_been_reshaped: bool,
    sharing: Sharing,
    /// When objects were missed, until most owners have been seen to write since. An old copy has their checkpoints too.
    missed_objects_at: Option<MonoTime>,
    /// What the first probe since then found for a beacon. Marks are rare in a bucket, so a change of this will do too.
    beacon_after_miss: Option<Option<Mark>>,
    marks: MarkWatcher,
    /// The latest round, and when this node learnt of it.
    latest_round: (u64, MonoTime),
    /// The segments below this number have been looked for.
    sought_segments: u64,
    /// The size of each stored segment that may still be needed.
    segment_bytes: BTreeMap<u64, u64>,
    /// The last segment that was not found. It may have been pruned.
    missing_segment: Option<u64>,
    surveys: usize,
    surveyed_at: MonoTime,
    /// How many requests the longer of the last survey's listings took. A long one is made less often.
    requests: u32,
    /// How many all its listings took.
    all_requests: u32,
    beacon: BeaconWatcher,
    /// Whether a look at the store has shown something that only a survey of every lane can explain.
    is_alerted: bool,
    /// The lanes that have been outranked, with their incarnations. A successor has done it, unless the
    /// lease holds again.
    displaced: Vec<(LaneId, MapVersion)>,
    rival_seen_at: Option<MonoTime>,
}

/// Whether most owners write to this node's store.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sharing {
    Unknown,
    /// This node has had a checkpoint there since this time, and has seen too few of the others'.
    Awaited(MonoTime),
    /// This holds for as long as the node's own objects are found there.
    Shared,
}

impl StoreSurveyor {
    pub fn new(now: MonoTime) -> Self {
        Self {
            round: 0,
            marks: MarkWatcher::new(now),
            latest_round: (0, now),
            sought_segments: 0,
            segment_bytes: BTreeMap::new(),
            missing_segment: None,
            owners: BTreeSet::new(),
            has_been_reshaped: false,
            sharing: Sharing::Unknown,
            missed_objects_at: None,
            beacon_after_miss: None,
            surveys: 0,
            surveyed_at: now,
            requests: 0,
            all_requests: 0,
            beacon: BeaconWatcher::new(now),
            is_alerted: false,
            displaced: Vec::new(),
            rival_seen_at: None,
        }
    }

    pub fn follow_map(&mut self, map: &ClusterMap, now: MonoTime) {
        self.has_been_reshaped = map.stripes.iter().any(|stripe| stripe.born.0 > 0);
        self.owners = map.slots.iter().map(|range| map.owner(range.lane).node).collect();
        self.marks.follow_map(map, now);
    }

    /// The time as of which the surveys vouch for the store.
    pub fn checked_at(&self, table: &LaneTable) -> MonoTime {
        let found_at = served_checkpoints(table).map(|it| it.found_at);
        found_at.fold(self.marks.checked_at(), MonoTime::min)
    }

    pub fn is_shared(&self) -> bool {
        self.sharing == Sharing::Shared && !self.is_cut_off()
    }

    /// Whether most owners have stopped writing to this node's store, which makes its earlier reports void.
    pub fn is_cut_off(&self) -> bool {
        self.marks.are_most_unseen()
    }

    /// The owners that no longer write to the store that most do.
    pub fn unseen_owners(&self) -> Vec<NodeId> {
        let is_shared = self.is_shared();
        self.marks.unseen_owners().filter(|_| is_shared).collect()
    }

    pub fn error(&self, table: &LaneTable, now: MonoTime) -> Option<&'static str> {
        let is_recent = |at| now - at < table.limits().backup_interval * RIVAL_INTERVALS;
        let rival = self.rival_seen_at.is_some_and(is_recent).then_some(RIVAL_ERROR);
        (self.is_long_unshared(table, now) || self.is_cut_off()).then_some(UNSHARED_ERROR).or(rival)
    }

    fn is_long_unshared(&self, table: &LaneTable, now: MonoTime) -> bool {
        let patience = table.limits().backup_interval * URGENT_INTERVALS;
        matches!(self.sharing, Sharing::Awaited(since) if now - since > patience)
    }

    /// Begins a survey if one is due. Before a round, it looks for every object that the lanes need.
    pub fn run(
        &mut self,
        stored_segments: u64,
        writer: &CheckpointWriter,
        context: &mut BackupContext<'_, '_>,
    ) {
        let is_bucket = context.target.settings.url.starts_with("s3://");
        if is_bucket {
            self.probe_if_due(context);
        }
        let (table, now) = (&mut *context.table, context.now.instant);
        self.confirm_displacements(table, now);
        let lanes = || table.data_lanes().map(|(_, data)| data.backup());
        if self.sharing == Sharing::Unknown && lanes().any(|it| it.checkpoint().is_some()) {
            self.sharing = Sharing::Awaited(now);
        }
        let is_awaited = matches!(self.sharing, Sharing::Awaited(_));
        let (round, interval) = (context.target.settings.round, table.limits().backup_interval);
        if round != self.latest_round.0 {
            self.latest_round = (round, now);
        }
        let is_urgent = is_awaited && !self.is_long_unshared(table, now)
            || round > self.round && now - self.latest_round.1 < interval * URGENT_INTERVALS
            || lanes().any(|it| it.leased.is_some() && it.standing == RankStanding::Unknown);
        // Until the store is known to be shared, the others' checkpoints must be seen too.
        let is_thrifty = is_bucket && self.sharing == Sharing::Shared;
        let is_keeper = self.marks.keeper() == Some(context.target.log.node);
        let intervals = if is_thrifty
            && !self.beacon.stands_still(is_keeper, interval, now)
            && !self.beacon.asks_for_marks()
        {
            self.all_requests.min(MAX_PAID_LISTINGS) * INTERVALS_PER_PAID_LISTING
        } else {
            self.requests
        };
        let period = interval * intervals.max(INTERVALS_PER_SURVEY);
        let is_due = self.marks.is_due(round, period, now)
            || self.is_alerted
            || is_urgent
                && now - self.surveyed_at >= interval * self.requests / URGENT_SURVEYS_PER_INTERVAL;
        if context.requests.count(|it| matches!(it, RequestPurpose::Survey(..))) > 0 {
            return;
        }
        if !is_due || lanes().all(|it| it.leased.is_none()) {
            return;
        }
        self.surveyed_at = now;
        self.surveys += 1;
        let must_list_all = std::mem::take(&mut self.is_alerted) || round > self.round;
        let turn = (!must_list_all).then_some(self.surveys);
        let may_have_forerunners = self.has_been_reshaped
            && lanes().any(|it| it.leased.is_some() && it.standing != RankStanding::Highest);
        let only_slots = (is_thrifty && !may_have_forerunners)
            .then(|| slots_to_list(table, context.target.log, turn));
        for (_, data) in table.data_lanes_mut().filter(|(_, it)| it.backup().leased.is_some()) {
            if data.backup().standing == RankStanding::Unknown {
                data.backup_mut().0.standing = RankStanding::Listing;
            }
        }
        let is_parts_listing_due = |it: &StoredCheckpoint| {
            !is_thrifty
                || must_list_all
                || (now - it.found_at >= interval * INTERVALS_PER_PAID_PARTS_LISTING)
        };
        let checkpoints = served_checkpoints(table)
            .filter(is_parts_listing_due)
            .map(|it| SoughtCheckpoint {
                name: it.name,
                taken_at_us: it.taken_at_us,
                parts: it.parts,
                part_bytes: it.part_bytes,
            })
            .collect();
        // An unfinished checkpoint needs the new segments too. The last that was found is sought again, since a store
        // that is set back loses its latest first.
        let last_found =
            std::mem::replace(&mut self.sought_segments, stored_segments).saturating_sub(1);
        let first_segment = served_checkpoints(table)
            .map(|it| it.name.first_segment)
            .chain(writer.first_pending_segment())
            .fold(last_found, u64::min);
        self.segment_bytes = self.segment_bytes.split_off(&first_segment);
        let segments = first_segment..stored_segments;
        let (mark, is_mark_new) = self.marks.renew(context.target.log, round, period, now);
        let cluster = context.target.cluster;
        let survey = StoreSurvey {
            cluster,
            mark,
            is_mark_new,
            checkpoints,
            segments,
            segment_bytes: self.segment_bytes.clone(),
            only_slots,
        };
        context.send(RequestPurpose::Survey(round), StoreTask::Survey(survey));
    }

    /// Looks for the latest checkpoint's manifest, which a store that is emptied or set back loses first.
    fn probe_if_due(&mut self, context: &mut BackupContext<'_, '_>) {
        let (log, cluster, now) = (context.target.log, context.target.cluster, context.now.instant);
        let is_keeper = self.marks.keeper() == Some(log.node);
        let is_eager = is_keeper || self.missed_objects_at.is_some();
        if !self.beacon.is_probe_due(is_eager, context.table.limits().backup_interval, now)
            || context.table.data_lanes().next().is_none()
            || context.requests.count(|it| it == RequestPurpose::Probe) > 0
        {
            return;
        }
        let next_beacon = Some(self.beacon.begin_probe(log, self.missed_objects_at.is_some(), now))
            .filter(|_| is_keeper);
        let latest = served_checkpoints(context.table).max_by_key(|it| it.stored_at);
        let object = latest.map(|it| it.name.manifest(cluster, it.taken_at_us));
        context.send(RequestPurpose::Probe, StoreTask::Probe { cluster, object, next_beacon });
    }

    /// The object may only have been pruned, and the beacon may only have a new keeper. So a survey must decide.
    pub fn handle_probe(
        &mut self,
        lacks_object: bool,
        beacon: Option<Mark>,
        own: NodeId,
        now: MonoTime,
    ) {
        if self.marks.keeper() != Some(own) {
            self.missed_objects_at
                .take_if(|_| *self.beacon_after_miss.get_or_insert(beacon) != beacon);
        }
        let has_new_writer = self.beacon.record(beacon, now);
        self.is_alerted |= lacks_object || has_new_writer;
    }

    pub fn handle_segment_stored(&mut self, number: u64, size_bytes: u64) {
        self.segment_bytes.insert(number, size_bytes);
    }

    /// Has a survey made at once, since an object is missing that may only have been pruned.
    pub fn alert(&mut self) {
        self.is_alerted = true;
    }

    /// Acts on a survey that began in `round`. Returns whether
    /// the lanes need a new moment: every lease that is asked for from now on is later than the listing.
    pub fn handle_survey(
        &mut self,
        SurveyFindings { marks, checkpoints: sought, missing_segment, catalog }: &SurveyFindings,
        round: u64,
        checkpoints: &CheckpointWriter,
        context: &mut BackupContext<'_, '_>,
    ) -> bool {
        let mark_requests = marks.len() / OBJECTS_PER_LISTING + 1;
        self.requests = catalog.requests.max(mark_requests) as u32;
        // One more lists the node's segments.
        self.all_requests = (catalog.requests + mark_requests + 1) as u32;
        self.marks.record(marks, self.surveyed_at);
        self.missing_segment = self.missing_segment.max(*missing_segment);
        self.missed_objects_at.take_if(|&mut at| self.marks.have_most_written_since(at));
        let has_most_writers =
            2 * self.owners.intersection(&catalog.writers).count() > self.owners.len();
        if has_most_writers && self.missed_objects_at.is_none() {
            self.sharing = Sharing::Shared;
        }
        let is_any_outranked = self.compare_ranks(catalog, context);
        for (_, data) in context.table.data_lanes_mut() {
            let stored = data.backup_mut().0.chain.as_mut().and_then(|it| it.checkpoint.as_mut());
            if let Some(stored) = stored.filter(|it| sought.get(&it.name) == Some(&true)) {
                stored.found_at = self.surveyed_at;
            }
        }
        let lacks_something = |(_, data): &(LaneId, &DataLane)| {
            let Some(name) = data.backup().checkpoint().map(|it| it.name) else { return false };
            let has_gap = self.missing_segment >= Some(name.first_segment);
            (sought.get(&name) == Some(&false)) || (has_gap && data.owner().is_serving())
        };
        let lacking =
            Vec::from_iter(context.table.data_lanes().filter(lacks_something).map(|it| it.0));
        if lacking.iter().any(|&lane| !checkpoints.has_sent_manifest(lane)) {
            self.start_afresh(context.table, context.now.instant);
        } else if sought.values().any(|is_whole| !is_whole) || !lacking.is_empty() {
            // One that has been superseded may have been pruned, even before its successor is
            // confirmed. That says nothing of the others, so the round waits for another survey.
            return is_any_outranked;
        }
        if !self.marks.have_all_reached(round) {
            return is_any_outranked;
        }
        let is_new_round = round > self.round;
        self.round = self.round.max(round);
        self.missed_objects_at.take_if(|_| is_new_round);
        is_any_outranked || is_new_round
    }

    /// Starts the backup of each lane again that another log outranks. Returns whether there were any.
    fn compare_ranks(
        &mut self,
        catalog: &CatalogSummary,
        context: &mut BackupContext<'_, '_>,
    ) -> bool {
        let mut is_any_outranked = false;
        for (id, incarnation) in
            Vec::from_iter(context.table.iter().map(|(id, it)| (id, it.incarnation())))
        {
            let Some((data, _)) = context.table.data_mut(id) else { continue };
            if data.backup().standing == RankStanding::Unknown {
                continue;
            }
            let own = (data.backup().generation(incarnation), incarnation);
            let latest = catalog.latest(data.superblock().slots().into());
            // This node may have had the slots before, in a lane whose generation had been raised.
            let is_own = |it: &CheckpointName| {
                it.log == context.target.log && it.rank.version == incarnation
            };
            let others = latest.filter(|it| !is_own(it)).map(|it| it.rank);
            let Some(rival) = others.max().filter(|it| (it.generation, it.version) >= own) else {
                data.backup_mut().0.standing = RankStanding::Highest;
                continue;
            };
            if data.backup().standing == RankStanding::Highest {
                self.displaced.push((id, incarnation));
            }
            let (backup, owner) = data.backup_mut();
            backup.outrank(rival.generation, owner);
            is_any_outranked = true;
        }
        is_any_outranked
    }

    fn confirm_displacements(&mut self, table: &mut JobTable<'_>, now: MonoTime) {
        self.displaced.retain(|&(id, incarnation)| {
            let is_same = table.get(id).is_some_and(|it| it.incarnation() == incarnation);
            let Some((data, _)) = table.data_mut(id).filter(|_| is_same) else { return false };
            if data.backup().leased.is_some() {
                tracing::warn!(lane = %id, "the backup's store is in dispute: {RIVAL_ERROR}");
                data.backup_mut().0.is_void = true;
                self.rival_seen_at = Some(now);
            }
            data.backup().leased.is_none()
        });
    }

    /// Starts every lane's backup again, because objects that one of them needs are gone.
    pub fn start_afresh(&mut self, table: &mut JobTable<'_>, now: MonoTime) {
        reach(RarePath::BackupFoundEmptied);
        tracing::warn!("objects have vanished from the backup's store: copying every lane again");
        (self.sharing, self.missed_objects_at) = (Sharing::Unknown, Some(now));
        self.beacon_after_miss = None;
        for (_, data) in table.data_lanes_mut() {
            data.forget_backup();
            data.backup_mut().0.is_void = true;
        }
    }
}

/// The checkpoints that the lanes which this node serves would be restored from.
fn served_checkpoints(table: &LaneTable) -> impl Iterator<Item = StoredCheckpoint> {
    let serving = table.data_lanes().filter(|(_, data)| data.owner().is_serving());
    serving.filter_map(|(_, data)| data.backup().checkpoint())
}

/// The slots of the node's data lanes. With a `turn`, the sample has only one of those that are known to rank highest.
fn slots_to_list(table: &LaneTable, log: LogName, turn: Option<usize>) -> ListedSlots {
    let lanes = || table.data_lanes().filter(|(_, data)| data.has_clients());
    let lane_count = lanes().count();
    let (mut sample, mut others) = (Vec::new(), Vec::new());
    for (index, (_, data)) in lanes().enumerate() {
        let is_sampled = data.backup().standing != RankStanding::Highest
            || turn.is_none_or(|turn| turn % lane_count == index);
        if is_sampled { &mut sample } else { &mut others }.push(data.superblock().slots().into());
    }
    ListedSlots { log, sample: runs_of(sample), others: runs_of(others) }
}

/// The slots of some lanes, in as few listings as will do. One takes in a short gap for nothing.
fn runs_of(mut lanes: Vec<SlotSpan>) -> Vec<SlotSpan> {
    const FREE_GAP_SLOTS: u16 = 100;
    lanes.sort_unstable_by_key(|slots| slots.first);
    let runs = lanes.chunk_by(|one, next| next.first <= one.last + FREE_GAP_SLOTS);
    runs.map(|run| SlotSpan { first: run[0].first, last: run[run.len() - 1].last }).collect()
}

//! Checks that a restore would take what this node has stored. A store confirms an object as readily if
//! it is of no use, so no lane counts as backed up before a listing has shown three things:
//!
//! - **The store has not been emptied.** The node's checkpoints are looked for in turn.
//! - **No other checkpoint of the lane's slots ranks higher.** One may, if it is from a timeline that the
//!   cluster has forgotten, or from a recovery that was tried on a copy of the map.
//! - **It is the store that most owners write to**, and not the empty place where that should be mounted.
//!   Two stores cannot both have a majority.
//!
//! The listing is repeated every few seconds, and before each of the operator's rounds.

use std::collections::BTreeSet;

use backup::{CatalogSummary, CheckpointName, StoreTask};
use cluster::{ClusterMap, LaneId, MapVersion, MonoTime, NodeId};
use probes::{RarePath, reach};

use super::BackupContext;
use super::checkpoints::CheckpointWriter;
use super::requests::RequestPurpose;
use crate::lanes::chain::RankStanding;
use crate::lanes::data::DataLane;
use crate::lanes::held::LaneRole;
use crate::lanes::table::LaneTable;

/// The store is surveyed once in this many intervals between segments.
const INTERVALS_PER_SURVEY: u32 = 5;
/// Or this many times in an interval, while a lane's backup waits for it.
const URGENT_SURVEYS_PER_INTERVAL: u32 = 10;
/// A bucket lists this many objects in one request. A longer listing is made less often.
const OBJECTS_PER_REQUEST: usize = 1000;
/// A rival is reported for this many intervals after it was last seen.
const RIVAL_INTERVALS: u32 = 3 * INTERVALS_PER_SURVEY;

const UNSHARED_ERROR: &str = "it lacks the objects of most other nodes: check that it is mounted, \
    and is the same on every node";
const RIVAL_ERROR: &str = "another cluster with the same id has written there, so lanes are being \
    copied again: stop any that runs on a copy of this one's map";

pub struct StoreSurveyor {
    /// The latest round since which the store has been seen to have kept this node's objects.
    pub round: u64,
    /// The nodes that own data lanes.
    owners: BTreeSet<NodeId>,
    sharing: Sharing,
    surveys: usize,
    surveyed_at: MonoTime,
    /// How many requests the last listing took.
    requests: u32,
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
    pub fn new(round: u64, now: MonoTime) -> Self {
        Self {
            round,
            owners: BTreeSet::new(),
            sharing: Sharing::Unknown,
            surveys: 0,
            surveyed_at: now,
            requests: 0,
            displaced: Vec::new(),
            rival_seen_at: None,
        }
    }

    pub fn follow_map(&mut self, map: &ClusterMap) {
        self.owners = map.slots.iter().map(|range| map.owner(range.lane).node).collect();
    }

    pub fn is_shared(&self) -> bool {
        self.sharing == Sharing::Shared
    }

    pub fn error(&self, table: &LaneTable, now: MonoTime) -> Option<&'static str> {
        let is_recent = |at| now - at < table.limits.backup_interval * RIVAL_INTERVALS;
        let rival = self.rival_seen_at.is_some_and(is_recent).then_some(RIVAL_ERROR);
        self.is_long_unshared(table, now).then_some(UNSHARED_ERROR).or(rival)
    }

    fn is_long_unshared(&self, table: &LaneTable, now: MonoTime) -> bool {
        let patience = table.limits.backup_interval * 2 * INTERVALS_PER_SURVEY;
        matches!(self.sharing, Sharing::Awaited(since) if now - since > patience)
    }

    /// Begins a survey if one is due. Before a round, it looks for the checkpoint that was confirmed first.
    pub fn run(&mut self, context: &mut BackupContext<'_>) {
        let (table, now) = (&mut *context.table, context.now.instant);
        self.confirm_displacements(table, now);
        let lanes = || table.data_lanes().map(|(_, data)| &data.backup);
        if self.sharing == Sharing::Unknown && lanes().any(|it| it.checkpoint().is_some()) {
            self.sharing = Sharing::Awaited(now);
        }
        let is_awaited = matches!(self.sharing, Sharing::Awaited(_));
        let is_urgent = is_awaited && !self.is_long_unshared(table, now)
            || lanes().any(|it| it.leased.is_some() && it.standing == RankStanding::Unknown);
        let interval = table.limits.backup_interval;
        let gap = match is_urgent {
            true => interval * self.requests / URGENT_SURVEYS_PER_INTERVAL,
            false => interval * self.requests.max(INTERVALS_PER_SURVEY),
        };
        let round = context.target.settings.round;
        if now - self.surveyed_at < gap && round <= self.round
            || context.requests.count(|it| matches!(it, RequestPurpose::Survey(..))) > 0
        {
            return;
        }
        if lanes().all(|it| it.leased.is_none()) {
            return;
        }
        (self.surveyed_at, self.surveys) = (now, self.surveys + 1);
        for (_, data) in table.data_lanes_mut().filter(|(_, it)| it.backup.leased.is_some()) {
            if data.backup.standing == RankStanding::Unknown {
                data.backup.standing = RankStanding::Listing;
            }
        }
        let serving = table.data_lanes().filter(|(_, data)| data.owner.is_serving());
        let mut stored: Vec<_> = serving.filter_map(|(_, data)| data.backup.checkpoint()).collect();
        stored.sort_unstable_by_key(|it| (it.stored_at, it.name.rank.number));
        let index = if round > self.round { 0 } else { self.surveys % stored.len().max(1) };
        let (sought, cluster) = (stored.get(index), context.target.cluster);
        let objects =
            sought.map(|it| it.name.objects(cluster, it.taken_at_us, it.first_closed_at_us, 1));
        let purpose = RequestPurpose::Survey(sought.map(|it| it.name), round);
        context.send(purpose, StoreTask::Survey(objects.unwrap_or_default(), cluster));
    }

    /// Acts on a survey that began in `round`, and did not find the `missing` checkpoint. Returns whether
    /// the lanes need a new moment: every lease that is asked for from now on is later than the listing.
    pub fn handle_survey(
        &mut self,
        catalog: &CatalogSummary,
        missing: Option<CheckpointName>,
        round: u64,
        checkpoints: &CheckpointWriter,
        context: &mut BackupContext<'_>,
    ) -> bool {
        self.requests = (catalog.checkpoints / OBJECTS_PER_REQUEST) as u32 + 1;
        if 2 * self.owners.intersection(&catalog.writers).count() > self.owners.len() {
            self.sharing = Sharing::Shared;
        }
        let is_any_outranked = self.compare_ranks(catalog, context);
        if let Some(name) = missing {
            let counts_on_it = |(lane, data): (LaneId, &DataLane)| {
                data.backup.checkpoint().is_some_and(|it| it.name == name)
                    && !checkpoints.has_sent_manifest(lane)
            };
            // One that has been superseded may have been pruned, even before its successor is
            // confirmed. That says nothing of the others, so the round waits for another survey.
            if !context.table.data_lanes().any(counts_on_it) {
                return is_any_outranked;
            }
            self.start_afresh(context.table);
        }
        let is_new_round = round > self.round;
        self.round = self.round.max(round);
        is_any_outranked || is_new_round
    }

    /// Starts the backup of each lane again that another log outranks. Returns whether there were any.
    fn compare_ranks(&mut self, catalog: &CatalogSummary, context: &mut BackupContext<'_>) -> bool {
        let mut is_any_outranked = false;
        for (&id, lane) in &mut context.table.held {
            let incarnation = lane.incarnation();
            let LaneRole::Data(data) = &mut lane.role else { continue };
            if data.backup.standing == RankStanding::Unknown {
                continue;
            }
            let own = (data.backup.generation(incarnation), incarnation);
            let latest = catalog.latest(data.superblock.slots().into());
            let others = latest.filter(|it| it.log != context.target.log).map(|it| it.rank);
            let Some(rival) = others.max().filter(|it| (it.generation, it.version) >= own) else {
                data.backup.standing = RankStanding::Highest;
                continue;
            };
            if data.backup.standing == RankStanding::Highest {
                self.displaced.push((id, incarnation));
            }
            data.backup.outrank(rival.generation, &mut data.owner);
            is_any_outranked = true;
        }
        is_any_outranked
    }

    fn confirm_displacements(&mut self, table: &mut LaneTable, now: MonoTime) {
        self.displaced.retain(|&(id, incarnation)| {
            let lane = table.held.get_mut(&id).filter(|it| it.incarnation() == incarnation);
            let Some(LaneRole::Data(data)) = lane.map(|it| &mut it.role) else { return false };
            if data.backup.leased.is_some() {
                tracing::warn!(lane = %id, "the backup's store is in dispute: {RIVAL_ERROR}");
                (data.backup.is_void, self.rival_seen_at) = (true, Some(now));
            }
            data.backup.leased.is_none()
        });
    }

    /// Starts every lane's backup again, because objects that one of them needs are gone.
    pub fn start_afresh(&mut self, table: &mut LaneTable) {
        reach(RarePath::BackupFoundEmptied);
        tracing::warn!("objects have vanished from the backup's store: copying every lane again");
        self.sharing = Sharing::Unknown;
        for (_, data) in table.data_lanes_mut() {
            data.backup.forget(&mut data.owner);
            data.backup.is_void = true;
        }
    }
}

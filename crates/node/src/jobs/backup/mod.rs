//! Writes the node's data lanes to the backup that the map names. The crate `backup` has the format.
//!
//! - `log` gathers the lanes' saved deltas into segments.
//! - `checkpoints` copies their pages.
//! - `survey` checks that a restore would take them, and `marks` and `beacon` that all owners write to one store.
//! - `clock` dates them.
//! - `requests` sends objects until they are stored.
//!
//! Each lane carries its own [`chain`](crate::lanes::chain).
//!
//! Nothing here waits for the store. A write waits only while the log is full and the store is working.

mod beacon;
mod checkpoints;
mod clock;
mod log;
mod marks;
mod requests;
mod survey;

use std::time::Duration;

use backup::{ClusterPruning, LogName, Retention, StoreOutcome, StoreTask};
use cluster::{
    BackupSettings, BackupStats, ClockReading, ClusterId, ClusterMap, FromNode, HashSlot, LaneId,
    MonoTime, NodeId, TimeReport,
};

use self::checkpoints::CheckpointWriter;
pub use self::checkpoints::backup_bytes;
use self::clock::BackupClock;
use self::log::LogWriter;
use self::requests::{BackupRequests, RequestPurpose};
use self::survey::StoreSurveyor;
use crate::jobs::{Job, JobTable};
use crate::lanes::data::DataLane;
use crate::lanes::{LaneEvent, LaneTable};
use crate::load::NodeLoad;
use crate::memory::ledger::FRUGALITY;

/// An object is about this part of the node's data, within [`MAX_OBJECT_BYTES`] and the node's least
/// size. So the few that are in memory at once cost a large node and a small one the same share.
const DATA_BYTES_PER_OBJECT_BYTE: u64 = 1024;
const MAX_OBJECT_BYTES: usize = 8 << 20;
/// This many objects fit in what the ledger allows for the log.
const OBJECTS_PER_LOG: usize = 4;
/// Old objects are removed this many times within the log's retention. Each time lists every manifest.
const PRUNINGS_PER_RETENTION: u32 = 4;
/// In calm, a lane is at most this many intervals between segments behind.
const INTERVALS_OF_CALM_LAG: u32 = 2;

/// The backup to one URL, by one node id.
pub struct BackupWriter {
    target: BackupTarget,
    requests: BackupRequests,
    log: LogWriter,
    checkpoints: CheckpointWriter,
    surveyor: StoreSurveyor,
    /// It starts at the writer's first event.
    clock: Option<BackupClock>,
    pruned_at: MonoTime,
    /// Until this time, and until the open segment has this size, [`Self::run`] has nothing to do.
    wake_at: MonoTime,
    wake_bytes: usize,
}

/// Where the node writes, and what the map and the size of its lanes imply for that.
struct BackupTarget {
    settings: BackupSettings,
    cluster: ClusterId,
    log: LogName,
    data_bytes: u64,
    /// A segment or a part is sent once it is this large.
    object_bytes: usize,
}

impl BackupTarget {
    fn retention(&self) -> Retention {
        let BackupSettings { retention_s, log_retention_s, .. } = self.settings;
        Retention {
            whole: Duration::from_secs(retention_s),
            log: Duration::from_secs(log_retention_s),
        }
    }
}

/// What the parts of the writer share during one event.
struct BackupContext<'a, 't> {
    target: &'a BackupTarget,
    requests: &'a mut BackupRequests,
    table: &'a mut JobTable<'t>,
    now: ClockReading,
}

impl BackupContext<'_, '_> {
    fn send(&mut self, purpose: RequestPurpose, task: StoreTask) {
        self.requests.send(purpose, task, self.table.store_queue());
    }
}

/// There is a writer while the map names a backup. Its tick and its step have their own places in a turn.
impl Job for Option<BackupWriter> {
    fn handle_map(&mut self, table: &mut JobTable<'_>, map: &ClusterMap, node: NodeId) {
        BackupWriter::follow_map(self, node, map, table, table.clocks.instant);
    }

    /// Dates the deltas that a lane has just saved.
    #[inline]
    fn handle_event(&mut self, table: &mut JobTable<'_>, lane: LaneId, event: LaneEvent) {
        let (Some(writer), LaneEvent::Saved(_) | LaneEvent::Progressed) = (self, event) else {
            return;
        };
        let unix_us = writer.clock(table.clocks).correct(table.clocks).unix_us;
        if let Some((data, _)) = table.data_mut(lane) {
            writer.log.open_bytes += data.owner_mut().label_backup_log(unix_us);
        }
    }

    fn deadline(&self, _: &LaneTable, _: NodeLoad, _: MonoTime) -> Option<MonoTime> {
        self.as_ref().map(|writer| writer.wake_at)
    }
}

impl BackupWriter {
    /// Starts, replaces or ends the node's writer, as the map says.
    fn follow_map(
        writer: &mut Option<Self>,
        node: NodeId,
        map: &ClusterMap,
        table: &mut JobTable<'_>,
        now: MonoTime,
    ) {
        let wanted = map.settings.backup.as_ref();
        let is_obsolete =
            |it: &mut Self| wanted.is_none_or(|new| new.began != it.target.settings.began);
        table.set_backup_full(false);
        if writer.take_if(is_obsolete).is_some() {
            table.data_lanes_mut().for_each(|(_, data)| data.forget_backup());
        }
        let Some(settings) = wanted else { return };
        let writer = writer.get_or_insert_with(|| Self {
            target: BackupTarget {
                settings: settings.clone(),
                cluster: map.cluster,
                log: LogName { node, began: map.version() },
                data_bytes: 0,
                object_bytes: table.limits().backup_object_bytes,
            },
            requests: BackupRequests::new(&settings.url, table.limits().backup_interval / 2),
            log: LogWriter::default(),
            checkpoints: CheckpointWriter::default(),
            surveyor: StoreSurveyor::new(now),
            clock: None,
            pruned_at: now,
            wake_at: now,
            wake_bytes: 0,
        });
        writer.target.settings.clone_from(settings);
        writer.surveyor.follow_map(map, now);
        writer.wake_at = now;
    }

    fn clock(&mut self, now: ClockReading) -> &mut BackupClock {
        self.clock.get_or_insert_with(|| BackupClock::new(now))
    }

    pub fn poll_time_request(&mut self, now: ClockReading) -> Option<FromNode> {
        self.clock(now).poll_request(now.instant)
    }

    /// Returns the answer for the controller.
    pub fn handle_time(
        &mut self,
        report: TimeReport,
        table: &mut JobTable<'_>,
        now: ClockReading,
    ) -> Option<FromNode> {
        let (answer, has_jumped_back) = self.clock(now).handle_report(report, now)?;
        // A restore stops at a chain's first date beyond its moment, so the dates must not go back.
        if has_jumped_back {
            table.data_lanes_mut().for_each(|(_, data)| data.forget_backup());
            self.log.hurry();
        }
        self.record_doubts(table);
        self.wake_at = now.instant;
        Some(answer)
    }

    /// Sends the clock's next doubt, or the end of one. They go one at a time, to keep their order.
    fn record_doubts(&mut self, table: &mut JobTable<'_>) {
        if self.requests.count(|it| it == RequestPurpose::Doubt) == 0
            && let Some(change) = self.clock.as_mut().and_then(BackupClock::poll_doubt)
        {
            let task = StoreTask::Doubt(self.target.cluster, change);
            self.requests.send(RequestPurpose::Doubt, task, table.store_queue());
        }
    }

    /// Sizes the objects, sends again what has failed, and removes old objects if that is due.
    pub fn tick(&mut self, map: &ClusterMap, table: &mut JobTable<'_>, now: ClockReading) {
        if !table.data_lanes().any(|(_, it)| it.owner().is_serving()) {
            self.clock(now).prolong_wait(now.instant);
        }
        let log_retention = self.target.retention().log;
        let is_time_sure = self.clock(now).has_held_for(log_retention, now.instant);
        let now = self.clock(now).correct(now);
        let frugality = if table.budget().is_frugal { FRUGALITY as usize } else { 1 };
        let target = &mut self.target;
        target.data_bytes = table.data_lanes().map(|(_, it)| u64::from(it.owner().length())).sum();
        target.object_bytes = ((target.data_bytes / DATA_BYTES_PER_OBJECT_BYTE) as usize)
            .clamp(table.limits().backup_object_bytes, MAX_OBJECT_BYTES)
            .min(table.budget().backup_log_bytes / OBJECTS_PER_LOG / frugality);
        self.requests.retry_due(table.store_queue(), now.instant);
        self.wake_at = now.instant;

        let retention = target.retention();
        let interval = table.limits().backup_interval.max(retention.log / PRUNINGS_PER_RETENTION);
        // A restore may be reading the oldest checkpoints.
        let is_restoring = map.settings.restore.as_ref().is_some_and(|job| !job.closed.is_empty());
        let is_pruning = self.requests.count(|it| it == RequestPurpose::Prune) > 0;
        if now.instant - self.pruned_at >= interval && !is_restoring && !is_pruning {
            self.pruned_at = now.instant;
            let is_pruner = map.owner(map.lane_of(HashSlot(0))).node == target.log.node;
            let whole_cluster = (is_pruner && is_time_sure).then(|| {
                let members = map.members.keys().copied().collect();
                ClusterPruning { now_us: now.unix_us, retention, members }
            });
            let task = StoreTask::Prune { cluster: target.cluster, log: target.log, whole_cluster };
            self.requests.send(RequestPurpose::Prune, task, table.store_queue());
        }
    }

    #[inline]
    pub fn run(&mut self, table: &mut JobTable<'_>, now: ClockReading) {
        if self.wake_at <= now.instant || self.wake_bytes <= self.log.open_bytes {
            self.run_due_work(table, now);
        }
    }

    fn run_due_work(&mut self, table: &mut JobTable<'_>, now: ClockReading) {
        if self.clock(now).is_awaited(now.instant) {
            // The next tick or report wakes the writer.
            (self.wake_at, self.wake_bytes) =
                (now.instant + table.limits().backup_interval, usize::MAX);
            return;
        }
        let now = self.clock(now).correct(now);
        let Self { target, requests, log, checkpoints, surveyor, clock, .. } = self;
        let context = &mut BackupContext { target, requests, table, now };
        let renew_at = log.renew_moments(surveyor.round, context);
        surveyor.run(log.progress(context).stored_segments, checkpoints, context);
        checkpoints.run(log.progress(context), context);
        if let Some(clock) = clock.as_mut().filter(|it| !it.has_dated) {
            clock.has_dated = context.table.data_lanes().any(|(_, it)| it.backup().chain.is_some());
        }
        log.run(checkpoints, context);
        self.wake_at = checkpoints.deadline().map_or(renew_at, |at| at.min(renew_at));
        self.wake_bytes = log.next_threshold_bytes(context);
    }

    /// Handles an outcome, unless its request is not this writer's.
    pub fn handle_outcome(
        &mut self,
        id: u64,
        outcome: &StoreOutcome,
        table: &mut JobTable<'_>,
        now: ClockReading,
    ) {
        let Some(purpose) = self.requests.handle_outcome(id, outcome, now.instant) else { return };
        self.wake_at = now.instant;
        let now = self.clock(now).correct(now);
        let Self { target, requests, log, checkpoints, surveyor, .. } = self;
        let context = &mut BackupContext { target, requests, table, now };
        let is_missing = matches!(outcome, StoreOutcome::Missing);
        let size_bytes = match *outcome {
            StoreOutcome::Stored { size_bytes } => size_bytes,
            _ => 0,
        };
        match purpose {
            RequestPurpose::Segment => {
                surveyor.handle_segment_stored(log.progress(context).stored_segments, size_bytes);
                log.handle_segment_stored(context);
            }
            RequestPurpose::Part(name) => checkpoints.handle_part_stored(name, size_bytes),
            RequestPurpose::Manifest(name) => checkpoints.handle_manifest_stored(name, context),
            RequestPurpose::Confirmation(name) => match checkpoints.finish(name, context) {
                Some(_) if is_missing => surveyor.start_afresh(table, now.instant),
                Some((lane, checkpoint)) => {
                    let (data, _) = table.data_mut(lane).expect("it has a chain");
                    data.backup_mut().0.handle_checkpoint_stored(checkpoint);
                    log.has_news = true;
                }
                None => {}
            },
            RequestPurpose::Survey(round) => {
                if let StoreOutcome::Surveyed(findings) = outcome
                    && surveyor.handle_survey(findings, round, checkpoints, context)
                {
                    log.hurry();
                }
            }
            RequestPurpose::Doubt => self.record_doubts(table),
            RequestPurpose::Probe => {
                if let StoreOutcome::Probed { lacks_object, beacon } = *outcome {
                    surveyor.handle_probe(lacks_object, beacon, target.log.node, now.instant);
                }
            }
            RequestPurpose::Predecessor if is_missing => surveyor.alert(),
            RequestPurpose::Predecessor | RequestPurpose::Prune => {}
        }
    }

    /// The memory that the writer holds, apart from the lanes' own logs.
    pub fn buffer_bytes(&self) -> usize {
        self.requests.size_bytes(|_| true) + self.checkpoints.buffer_bytes()
    }

    /// Whether a lane has been copied, has caught up, or has been missed in the store since the last call. Until the controllers hear of
    /// that, they go by an older report, whose lag grows.
    pub fn take_news(&self, table: &mut JobTable<'_>, now: MonoTime) -> bool {
        let (is_shared, mut has_news) = (self.surveyor.is_shared(), false);
        let calm_lag_ms =
            (table.limits().backup_interval * INTERVALS_OF_CALM_LAG).as_millis() as u64;
        for (id, data) in table.data_lanes_mut() {
            let is_current = is_shared
                && data.backup().stats(id, now).is_some_and(|it| it.lag_ms <= calm_lag_ms);
            has_news |=
                (is_current || data.backup().is_void) && (is_current != data.backup().was_current);
            data.backup_mut().0.was_current = is_current;
        }
        has_news
    }

    pub fn stats(&self, table: &LaneTable, now: MonoTime) -> BackupStats {
        let unstored = table
            .data_lanes()
            .filter(|(_, data)| data.has_clients() && data.backup().checkpoint().is_none());
        let is_shared = self.surveyor.is_shared();
        let stats =
            |(id, data): (LaneId, &DataLane)| data.backup().stats(id, now).filter(|_| is_shared);
        let is_cut_off = self.surveyor.is_cut_off();
        let void = table
            .data_lanes()
            .filter(|&it| (is_cut_off || it.1.backup().is_void) && stats(it).is_none());
        BackupStats {
            began: Some(self.target.settings.began),
            lanes: table.data_lanes().filter_map(stats).collect(),
            void_lanes: void.map(|(id, _)| id).collect(),
            unseen_owners: self.surveyor.unseen_owners(),
            checked_ms_ago: (now - self.surveyor.checked_at(table)).as_millis() as u64,
            pending_bytes: unstored.map(|(_, data)| u64::from(data.owner().length())).sum(),
            stored_bytes: self.requests.stored_bytes,
            stored_objects: self.requests.stored_objects,
            log_overflows: self.log.overflows,
            error: self.requests.error().or_else(|| Some(self.surveyor.error(table, now)?.into())),
        }
    }
}

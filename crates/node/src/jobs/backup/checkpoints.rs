//! Decides when a lane gets a checkpoint, and copies its pages between clients' requests.
//!
//! One lane is copied at a time. Its manifest is sent once its parts are stored, and so is the segment
//! that was open when its last page was copied. Meanwhile the next lane is copied.
//!
//! The store may have been emptied between the first part and the manifest. So a lane counts on its
//! checkpoint only once all of that has been looked for, and found.

use std::time::Duration;

use backup::{
    CheckpointName, CheckpointRank, Manifest, NewObject, POINTS_PER_RETENTION, Retention,
    SpareBuffer, StoreTask,
};
use cluster::{LaneId, MonoTime};
use stripe::CopyProgress;

use super::requests::RequestPurpose;
use super::{BackupContext, PRUNINGS_PER_RETENTION};
use crate::lanes::chain::StoredCheckpoint;
use crate::lanes::data::DataLane;

const MAX_PARTS_IN_FLIGHT: usize = 2;
const MAX_MANIFESTS_IN_FLIGHT: usize = 8;
/// A step copies one span of pages, or this many if the lane cannot be restored without them.
const URGENT_SPANS_PER_STEP: usize = 4;
const STEP_INTERVAL: Duration = Duration::from_millis(1);
/// A lane gets a checkpoint once its log is this many times its size. A restore then reads at most
/// three times the lane, and checkpoints add at most a half to what the log writes.
const LOG_BYTES_PER_LANE_BYTE: u64 = 2;
/// A restore makes requests for every segment since the checkpoint, however little of it is the
/// lane's. So a lane also gets a checkpoint after one segment for each so many of its bytes, but not
/// before [`MIN_SEGMENTS`].
const LANE_BYTES_PER_SEGMENT: u64 = 64 << 10;
const MIN_SEGMENTS: u64 = 600;

struct Checkpoint {
    lane: LaneId,
    chain: u64,
    name: CheckpointName,
    /// Whether the chain has no checkpoint yet.
    is_urgent: bool,
    parts: u32,
    /// The size of those that have been stored.
    part_bytes: u64,
    /// When the checkpoint's first segment was closed, once it has been.
    first_closed_at_us: Option<u64>,
    stage: CheckpointStage,
}

enum CheckpointStage {
    Copying { next_page: u32, spans: Vec<u8> },
    Copied { taken_at_us: u64, last_segment: u64 },
    ManifestSent { taken_at_us: u64 },
    Confirming { taken_at_us: u64 },
}

#[derive(Default)]
pub struct CheckpointWriter {
    /// Only the last may still be being copied.
    unfinished: Vec<Checkpoint>,
    spare: SpareBuffer,
    /// When to copy more. It is `None` while that waits for the store or for a lane to be due.
    next_step_at: Option<MonoTime>,
}

/// How far the node's log has got.
#[derive(Clone, Copy)]
pub struct LogProgress {
    pub open_segment: u64,
    /// The segments below this number are stored.
    pub stored_segments: u64,
    /// Whether the log is keeping up. If it is not, a new chain would only overflow.
    pub is_healthy: bool,
}

impl CheckpointWriter {
    pub fn deadline(&self) -> Option<MonoTime> {
        self.next_step_at
    }

    /// The unfinished checkpoint of a lane.
    pub fn pending(&self, lane: LaneId) -> Option<CheckpointName> {
        self.unfinished.iter().rfind(|it| it.lane == lane).map(|it| it.name)
    }

    /// Whether the store may already list the unfinished checkpoint of a lane.
    pub fn has_sent_manifest(&self, lane: LaneId) -> bool {
        use CheckpointStage::{Confirming, ManifestSent};
        let mut unfinished = self.unfinished.iter().filter(|it| it.lane == lane);
        unfinished.any(|it| matches!(it.stage, ManifestSent { .. } | Confirming { .. }))
    }

    /// Whether a manifest is still on its way although its chain has ended. No segment would name it
    /// as pending, so the log that it needs could be removed before it is listed.
    pub fn has_orphaned_manifest(&mut self, context: &BackupContext<'_, '_>) -> bool {
        self.drop_orphans(context);
        let is_orphan = |name| self.unfinished.iter().all(|it| it.name != name);
        context.requests.count(|it| matches!(it, RequestPurpose::Manifest(it) if is_orphan(it))) > 0
    }

    pub fn buffer_bytes(&self) -> usize {
        match self.unfinished.last().map(|it| &it.stage) {
            Some(CheckpointStage::Copying { spans, .. }) => spans.len(),
            _ => 0,
        }
    }

    /// Whether a checkpoint waits for the open segment, and if so whether one of those is urgent.
    pub fn awaited_segment_is_urgent(&self, open_segment: u64) -> Option<bool> {
        let is_waiting = |it: &&Checkpoint| match it.stage {
            CheckpointStage::Copied { last_segment, .. } => last_segment == open_segment,
            _ => false,
        };
        self.unfinished.iter().filter(is_waiting).map(|it| it.is_urgent).max()
    }

    pub fn handle_segment_closed(&mut self, closed_at_us: u64) {
        self.unfinished
            .iter_mut()
            .for_each(|it| _ = it.first_closed_at_us.get_or_insert(closed_at_us));
    }

    pub fn handle_part_stored(&mut self, name: CheckpointName, size_bytes: u64) {
        if let Some(checkpoint) = self.unfinished.iter_mut().find(|it| it.name == name) {
            checkpoint.part_bytes += size_bytes;
        }
    }

    /// The first segment that an unfinished checkpoint needs.
    pub fn first_pending_segment(&self) -> Option<u64> {
        self.unfinished.iter().map(|it| it.name.first_segment).min()
    }

    pub fn handle_manifest_stored(
        &mut self,
        name: CheckpointName,
        context: &mut BackupContext<'_, '_>,
    ) {
        if let Some(stored) = self.unfinished.iter_mut().find(|it| it.name == name)
            && let CheckpointStage::ManifestSent { taken_at_us } = stored.stage
        {
            let closed_at_us = stored.first_closed_at_us.expect("its segments are stored");
            let all = name.objects(context.target.cluster, taken_at_us, closed_at_us, stored.parts);
            context.send(RequestPurpose::Confirmation(name), StoreTask::Check(all));
            stored.stage = CheckpointStage::Confirming { taken_at_us };
        }
    }

    /// Ends a checkpoint that has been looked for, and returns it, unless its chain has ended.
    pub fn finish(
        &mut self,
        name: CheckpointName,
        context: &BackupContext<'_, '_>,
    ) -> Option<(LaneId, StoredCheckpoint)> {
        self.drop_orphans(context);
        let Checkpoint { lane, parts, part_bytes, stage, .. } =
            self.unfinished.extract_if(.., |it| it.name == name).next()?;
        let CheckpointStage::Confirming { taken_at_us } = stage else { return None };
        let stored_at = context.now.instant;
        Some((
            lane,
            StoredCheckpoint {
                name,
                taken_at_us,
                parts,
                part_bytes,
                stored_at,
                found_at: stored_at,
            },
        ))
    }

    /// Sends the manifests that are ready, begins a checkpoint if one is due, and takes a step.
    pub fn run(&mut self, log: LogProgress, context: &mut BackupContext<'_, '_>) {
        self.drop_orphans(context);
        self.send_manifests(log, context);
        if self.next_step_at.is_some_and(|at| context.now.instant < at) {
            return;
        }
        let is_copying = |it: &Checkpoint| matches!(it.stage, CheckpointStage::Copying { .. });
        let has_room = context.requests.count(|it| matches!(it, RequestPurpose::Part(_)))
            < MAX_PARTS_IN_FLIGHT;
        let has_work = has_room
            && (self.unfinished.last().is_some_and(is_copying) || self.begin(log, context));
        if has_work {
            self.copy(log, context);
        }
        if self.unfinished.is_empty() {
            self.spare = SpareBuffer::default();
        }
        self.next_step_at = has_work.then(|| context.now.instant + STEP_INTERVAL);
    }

    /// Gives up the checkpoints whose chains have ended.
    fn drop_orphans(&mut self, context: &BackupContext<'_, '_>) {
        self.unfinished.retain(|it| {
            context.table.data(it.lane).is_some_and(|data| data.backup().has_chain(it.chain))
        });
    }

    /// Begins a checkpoint of the lane that has waited longest for one, if any is due.
    fn begin(&mut self, log: LogProgress, context: &mut BackupContext<'_, '_>) -> bool {
        let is_due = |&(lane, data): &(LaneId, &DataLane)| {
            data.owner().is_whole()
                && data.backup().leased.is_some()
                && self.pending(lane).is_none()
                && needs_checkpoint(data, log.open_segment, context)
        };
        let latest = |data: &DataLane| data.backup().checkpoint().map(|it| it.name.rank.number);
        let due =
            context.table.data_lanes().filter(is_due).map(|(lane, data)| (latest(data), lane));
        let Some((earlier, lane)) = due.min().filter(|_| log.is_healthy) else { return false };

        let version = context.table.get(lane).expect("it has just been found").incarnation();
        let number = context.table.next_checkpoint_number();
        let (data, _) = context.table.data_mut(lane).expect("it has just been found");
        let rank =
            CheckpointRank { generation: data.backup().generation(version), version, number };
        let slots = data.superblock().slots().into();
        let (backup, owner) = data.backup_mut();
        let chain = backup.chain_or_start(rank.number, owner);
        chain.log_bytes = 0;
        self.unfinished.push(Checkpoint {
            lane,
            chain: chain.id,
            name: CheckpointName {
                slots,
                rank,
                log: context.target.log,
                first_segment: log.open_segment,
            },
            is_urgent: earlier.is_none(),
            parts: 0,
            part_bytes: 0,
            first_closed_at_us: None,
            stage: CheckpointStage::Copying { next_page: 0, spans: Vec::new() },
        });
        true
    }

    /// Copies some pages of the last checkpoint, and sends a part if it is full or the last.
    fn copy(&mut self, log: LogProgress, context: &mut BackupContext<'_, '_>) {
        let checkpoint = self.unfinished.last_mut().expect("one is being copied");
        let CheckpointStage::Copying { next_page, spans } = &mut checkpoint.stage else { return };
        let part_bytes = context.target.object_bytes;
        let (data, mut io) = context.table.data_mut(checkpoint.lane).expect("it has a chain");
        if spans.is_empty() {
            *spans = self.spare.take();
            spans.reserve(part_bytes.min(data.owner().length() as usize) / 4 * 5);
        }
        let mut progress = CopyProgress::Next(*next_page);
        for _ in 0..if checkpoint.is_urgent { URGENT_SPANS_PER_STEP } else { 1 } {
            if let (CopyProgress::Next(page), true) = (progress, spans.len() < part_bytes) {
                progress = data.owner_mut().copy_saved_pages(page, spans, &mut io);
            }
        }
        match progress {
            // The lane has lost a page, or is leaving. Waiting would hold up the other lanes.
            CopyProgress::Absent => return drop(self.unfinished.pop()),
            CopyProgress::Next(page) => *next_page = page,
            CopyProgress::Finished => {}
        }
        if progress == CopyProgress::Finished || spans.len() >= part_bytes {
            let (name, spans) = (checkpoint.name, self.spare.lend(std::mem::take(spans)));
            let part = NewObject::part(context.target.cluster, name, checkpoint.parts, spans);
            context.send(RequestPurpose::Part(name), StoreTask::Put(part));
            checkpoint.parts += 1;
        }
        if progress == CopyProgress::Finished {
            let (taken_at_us, last_segment) = (context.now.unix_us, log.open_segment);
            checkpoint.stage = CheckpointStage::Copied { taken_at_us, last_segment };
        }
    }

    fn send_manifests(&mut self, log: LogProgress, context: &mut BackupContext<'_, '_>) {
        for Checkpoint { lane, chain, name, parts, stage, .. } in &mut self.unfinished {
            if let CheckpointStage::Copied { taken_at_us, last_segment } = *stage
                && last_segment < log.stored_segments
                && context.requests.count(|it| it == RequestPurpose::Part(*name)) == 0
                && context.requests.count(|it| matches!(it, RequestPurpose::Manifest(_)))
                    < MAX_MANIFESTS_IN_FLIGHT
            {
                let manifest =
                    Manifest { chain: *chain, place: lane.place, parts: *parts, last_segment };
                let object = NewObject::manifest(
                    name.manifest(context.target.cluster, taken_at_us),
                    manifest,
                );
                context.send(RequestPurpose::Manifest(*name), StoreTask::Put(object));
                *stage = CheckpointStage::ManifestSent { taken_at_us };
            }
        }
    }
}

fn needs_checkpoint(data: &DataLane, open_segment: u64, context: &BackupContext<'_, '_>) -> bool {
    let (Some(chain), Some(latest)) = (&data.backup().chain, data.backup().checkpoint()) else {
        return true;
    };
    let lane_bytes = u64::from(data.owner().length());
    let least_bytes = context.table.limits().backup_object_bytes as u64;
    chain.log_bytes > LOG_BYTES_PER_LANE_BYTE * lane_bytes.max(least_bytes)
        || open_segment - latest.name.first_segment > most_segments(lane_bytes)
        || latest.taken_at_us < context.target.retention().checkpoints_due_us(context.now.unix_us)
}

fn most_segments(lane_bytes: u64) -> u64 {
    MIN_SEGMENTS.max(lane_bytes / LANE_BYTES_PER_SEGMENT)
}

/// About the most that a backup takes, if so many data `lanes` hold `data_bytes` and their deltas
/// come at a steady rate (`journal/114`).
pub fn backup_bytes(
    data_bytes: f64,
    lanes: u64,
    log_bytes_per_s: f64,
    retention: Retention,
) -> f64 {
    let points = f64::from(POINTS_PER_RETENTION);
    let between_checkpoints_s = (LOG_BYTES_PER_LANE_BYTE as f64 * data_bytes / log_bytes_per_s)
        .min(most_segments(data_bytes as u64 / lanes) as f64)
        .min(retention.whole.as_secs_f64() / points);
    let recent_s = (retention.log + retention.log / PRUNINGS_PER_RETENTION).as_secs_f64();
    let recent_bytes = data_bytes * (1.0 + recent_s / between_checkpoints_s)
        + log_bytes_per_s * (recent_s + between_checkpoints_s);
    let point_log_s = retention.lead().as_secs_f64().min(between_checkpoints_s);
    recent_bytes + (points + 1.0) * (data_bytes + log_bytes_per_s * point_log_s)
}

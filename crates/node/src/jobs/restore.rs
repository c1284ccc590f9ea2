//! Fills the data lanes that a restore has closed, and empties those that a flush has.
//!
//! The driver builds a lane's bytes on another thread. They are then written over the lane a step at a
//! time, as ordinary deltas, so parities, moves and state directories need to know nothing of restores.
//! In between, the lane is neither the old nor the new, and nothing may read it [restore-closes-lanes].
//! The controllers open it once its present owner reports that all of it is saved. Any later owner
//! of a lane that is still closed simply starts again.
//!
//! In a [trial](RestorePhase::Trying), a lane is built in the same way, and only its length is kept.
//!
//! A lane's first bytes tell any owner its [`OverwriteStage`]. So a restore that is cancelled empties only
//! the lanes that are half written, and opens the intact ones even if their stripes can save nothing.

use std::sync::Arc;
use std::time::Duration;

use backup::{BackupError, LaneLoader, LoadedLane, ObjectFlaw, SlotSpan, StoreOutcome, StoreTask};
use cluster::{
    ClusterMap, HashSlot, LaneId, LaneRestoreState, MonoTime, NodeId, RestoreJob, RestorePhase,
    RestoreStats, SlotRange,
};
use keyspace::{Keyspace, OverwriteStage, TxnAbort, UsedNumbers};
use probes::{RarePath, Rule, follows_rule, reach};
use stripe::TxnError;

use super::training;
use crate::jobs::{Job, JobTable, TurnBudget};
use crate::lanes::LaneHandle;
use crate::lanes::data::DataLane;
use crate::lanes::progress::{LaneWrite, RestoreStep};
use crate::lanes::table::LaneTable;
use crate::lanes::txn::{TxnDenial, TxnOptions};
use crate::load::NodeLoad;

/// A working backup takes a lane's last writes within this many intervals between segments.
const INTERVALS_FOR_LAST_WRITES: u32 = 3;
/// How many lanes are being built or written at once, at most. Each takes memory for itself, and for
/// the old lane that it is reading.
const MAX_LANES_AT_ONCE: usize = 4;
/// The deltas that are read ahead for later lanes may take this part of the node's room, or this part of what is
/// still free of it, and no more than this many bytes. They are dropped as their lanes take that room.
const READ_AHEAD_DIVISOR: u64 = 32;
const FREE_READ_AHEAD_DIVISOR: u64 = 4;
const MAX_READ_AHEAD_BYTES: u64 = 256 << 20;
/// The lane grows this many steps ahead of its writes, so that few steps wait for a claim.
const STEPS_OF_GROWTH: usize = 8;
/// A lane that could not be loaded is tried again after this many of the backup's intervals.
const INTERVALS_PER_RETRY: u32 = 5;
/// A lane waits this long for memory, since others give back what they have claimed beyond their needs.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(2);
/// A short lane reserves fewer pages than this beyond its length.
const HEADROOM_PAGES: u64 = 4;
/// The most errors of each kind that a node reports.
const MAX_REPORTED_ERRORS: usize = 256;
/// The log names every repaired key, and a report this many.
const MAX_REPORTED_KEYS: usize = 64;

/// A store's URL, and what builds lanes from it.
type LaneSource = (Arc<str>, LaneLoader);

/// The node's part of one restore.
pub struct RestoreScheduler {
    job: u64,
    phase: RestorePhase,
    source: Option<LaneSource>,
    skips_damage: bool,
    loaded_bytes: u64,
    loaded_keys: u64,
    loaded_lanes: Vec<(LaneId, u64)>,
    /// Until then, a lane is not built while the backup has yet to take its last writes.
    awaits_backup_until: Option<MonoTime>,
    /// Whether the source is the cluster's latest backup, and so is right for a cancelled lane that was given up.
    fills_empty_lanes: bool,
    skipped: Vec<String>,
    repaired_keys: Vec<Vec<u8>>,
    /// Whether the last turn wrote a step, so that the next may write one too.
    is_writing: bool,
    /// Whether the controllers should get the node's statistics soon.
    pub has_news: bool,
}

/// There is a scheduler while the map has a restore.
impl Job for Option<RestoreScheduler> {
    fn handle_map(&mut self, table: &mut JobTable<'_>, map: &ClusterMap, _: NodeId) {
        RestoreScheduler::follow_map(self, map, table);
    }

    fn step(&mut self, table: &mut JobTable<'_>, _: TurnBudget) {
        if let Some(restore) = self {
            restore.run(table, table.options);
        }
    }

    fn deadline(&self, _: &LaneTable, _: NodeLoad, now: MonoTime) -> Option<MonoTime> {
        self.as_ref().is_some_and(|restore| restore.is_writing).then_some(now)
    }
}

impl RestoreScheduler {
    /// Closes and opens lanes, and starts, replaces or ends the scheduler, as the map says.
    pub fn follow_map(scheduler: &mut Option<Self>, map: &ClusterMap, table: &mut JobTable<'_>) {
        let job = map.settings.restore.as_ref();
        let former = scheduler.take();
        if former.is_none() && job.is_none() {
            return;
        }
        let former =
            former.filter(|it| job.is_some_and(|job| (job.id, job.phase) == (it.job, it.phase)));
        for id in Vec::from_iter(table.data_lanes().map(|(id, _)| id)) {
            let (data, mut io) = table.data_mut(id).expect("it has just been found");
            match job.filter(|job| job.closed.contains(id)) {
                Some(job) if former.is_some() && data.is_closed() => {
                    if job.suspended.contains(id) {
                        data.progress_mut().restore = Some(RestoreStep::Suspended);
                    }
                }
                Some(job) if job.phase == RestorePhase::Checking => {
                    data.progress_mut().restore = Some(RestoreStep::Checking);
                }
                // The lane stays sound throughout, so its backup goes on, and logs the deletion.
                Some(job) if job.phase == RestorePhase::Flushing => {
                    data.progress_mut().restore = Some(RestoreStep::Flushing);
                }
                Some(job) => {
                    // After a trial, the lane may be opened as it is.
                    if job.phase != RestorePhase::Trying {
                        data.forget_keys(&mut io);
                    }
                    data.progress_mut().restore = Some(match job.source {
                        None => RestoreStep::Inspecting,
                        Some(_) if job.suspended.contains(id) => RestoreStep::Suspended,
                        Some(_) if job.cancelled.contains(id) => RestoreStep::Inspecting,
                        Some(_) => {
                            RestoreStep::Queued { ready_at: MonoTime::default(), error: None }
                        }
                    });
                }
                None => {
                    let progress = data.progress_mut();
                    (progress.restore, progress.is_replaced) = (None, false);
                }
            }
            data.set_closed(data.progress().restore.is_some());
        }
        *scheduler = job.map(|job| match former {
            // A job stays in the map after it has opened its last lane. A new loader has no caches.
            Some(it) if job.closed.is_empty() => Self { source: source_of(job, map, table), ..it },
            Some(it) => it,
            None => Self::new(job, map, source_of(job, map, table)),
        });
    }

    fn new(job: &RestoreJob, map: &ClusterMap, source: Option<LaneSource>) -> Self {
        Self {
            job: job.id,
            phase: job.phase,
            source,
            skips_damage: job.source.as_ref().is_some_and(|it| it.skips_damage),
            loaded_bytes: 0,
            loaded_keys: 0,
            loaded_lanes: Vec::new(),
            awaits_backup_until: None,
            fills_empty_lanes: job.source.as_ref().is_some_and(|it| it.is_latest_of(map.cluster)),
            skipped: Vec::new(),
            repaired_keys: Vec::new(),
            is_writing: true,
            has_news: true,
        }
    }

    /// Checks the lanes that are to be checked, writes one step, and asks for more lanes' bytes.
    fn run(&mut self, table: &mut JobTable<'_>, options: TxnOptions) {
        let closed = table.data_lanes().filter(|(_, it)| it.is_closed() && it.owner().is_serving());
        let mut closed: Vec<_> = closed.map(|(id, _)| id).collect();
        closed.sort_unstable();
        let step_bytes = table.limits().geometry.unsaved_bytes / 2;
        let retry_at = options.now + retry_delay(table);
        let (mut under_way, mut queued) = (0, Vec::new());
        let patience = table.limits().backup_interval * INTERVALS_FOR_LAST_WRITES;
        let awaits_backup =
            options.now < *self.awaits_backup_until.get_or_insert(options.now + patience);
        self.is_writing = false;
        for id in closed {
            let mut has_lost_keys = false;
            let mut lane = table.lane(id).expect("it is closed");
            let step = match lane.data_mut().progress_mut().restore.take().expect("it is closed") {
                RestoreStep::Checking => self.check(&mut lane, options),
                RestoreStep::Flushing => match saved_key_count(&mut lane, options) {
                    // In a lane that can save nothing, an earlier write may yet take effect.
                    Some(0) if lane.data().is_writable() => {
                        self.report(LaneRestoreState::Loaded, Vec::new())
                    }
                    Some(1..) => {
                        // If the lane takes no write now, a later turn tries again.
                        has_lost_keys = lane.clear(options).is_ok();
                        RestoreStep::Flushing
                    }
                    _ => RestoreStep::Flushing,
                },
                RestoreStep::Inspecting => self.inspect(&mut lane),
                RestoreStep::Writing(write) => {
                    let next = self.advance(id, write, step_bytes, options, &mut lane);
                    next.unwrap_or_else(|error| self.fail(error, retry_at))
                }
                step => step,
            };
            match step {
                RestoreStep::Queued { .. }
                    if awaits_backup && lane.data().owner().backup_log_bytes() > 0 => {}
                RestoreStep::Queued { ready_at, .. } if ready_at <= options.now => {
                    queued.push((ready_at, id))
                }
                RestoreStep::Building(_) | RestoreStep::Writing(_) => under_way += 1,
                _ => {}
            }
            lane.data_mut().progress_mut().restore = Some(step);
            if has_lost_keys {
                // No request has seen the keys go, so a new generation has clients drop their caches. The lane
                // keeps its own, or replies that are about to be sent would fail. `EXEC` finds by itself
                // that a watched key is gone.
                table.issue_generation();
            }
        }
        // Lanes that keep failing must not keep the others from their turn.
        queued.sort_unstable();
        let (at_once, max_bytes) = building_limits(table);
        for (_, id) in queued.into_iter().take(at_once.saturating_sub(under_way)) {
            self.begin(id, max_bytes, table, options);
        }
    }

    fn begin(&mut self, id: LaneId, max_bytes: u32, table: &mut JobTable<'_>, options: TxnOptions) {
        let superblock = table.data(id).expect("it is closed").superblock();
        let request = self.source.clone().map(|(url, loader)| {
            let now_ms = options.unix_ms;
            let unbuilt = table.data_lanes().filter(|(_, it)| {
                matches!(
                    it.progress().restore,
                    Some(RestoreStep::Queued { .. } | RestoreStep::Building(_))
                )
            });
            let unbuilt = unbuilt.map(|(_, it)| it.superblock().slots().into()).collect();
            let room_bytes = table.reservations().restore_limits().total_bytes;
            let free_bytes = room_bytes.saturating_sub(table.reservations().total_bytes());
            let read_ahead_bytes = (room_bytes / READ_AHEAD_DIVISOR)
                .max(free_bytes / FREE_READ_AHEAD_DIVISOR)
                .min(MAX_READ_AHEAD_BYTES);
            let task = StoreTask::Load {
                loader,
                superblock,
                now_ms,
                max_bytes,
                unbuilt,
                read_ahead_bytes,
            };
            table.store_queue().push(&url, task)
        });
        let (data, _) = table.data_mut(id).expect("it is closed");
        self.is_writing |= request.is_none();
        data.progress_mut().restore = Some(
            request
                .map_or_else(|| self.step_with(LoadedLane::default(), data), RestoreStep::Building),
        );
    }

    /// Handles an outcome, unless no lane waits for it any more.
    pub fn handle_outcome(
        &mut self,
        id: u64,
        outcome: StoreOutcome,
        table: &mut JobTable<'_>,
        now: MonoTime,
    ) {
        let retry_at = now + retry_delay(table);
        let is_waiting = |data: &DataLane| matches!(data.progress().restore, Some(RestoreStep::Building(it)) if it == id);
        let Some((_, data)) = table.data_lanes_mut().find(|(_, data)| is_waiting(data)) else {
            return;
        };
        data.progress_mut().restore = Some(match outcome {
            StoreOutcome::Loaded(lane) => self.step_with(lane, data),
            StoreOutcome::Failed(error) => self.fail(error, retry_at),
            // Each attempt would leave a thread behind, so only the operator starts another.
            StoreOutcome::Crashed(cause) => {
                let error = BackupError::Object("a checkpoint".to_owned(), ObjectFlaw::InvalidLane);
                let error = error.in_slots(data.superblock().slots().into());
                match self.skips_damage {
                    true => self
                        .step_with(LoadedLane { skipped: vec![error], ..Default::default() }, data),
                    false => self.fail(format!("{error} ({cause})"), MonoTime(u64::MAX)),
                }
            }
            _ => unreachable!("a load gives a lane"),
        });
    }

    /// What follows once a lane has been built.
    fn step_with(&mut self, lane: LoadedLane, data: &DataLane) -> RestoreStep {
        if self.phase == RestorePhase::Trying {
            return self.report(LaneRestoreState::Built(lane.bytes.len() as u32), Vec::new());
        }
        RestoreStep::Writing(LaneWrite {
            lane,
            written_bytes: 0,
            is_announced: false,
            has_ticket_floors: false,
            generation: data.generation(),
            refused_since: None,
        })
    }

    /// Takes the next step of a lane's write, unless another lane has had this turn's.
    fn advance(
        &mut self,
        id: LaneId,
        mut write: LaneWrite,
        step_bytes: usize,
        options: TxnOptions,
        lane: &mut LaneHandle<'_>,
    ) -> Result<RestoreStep, String> {
        let now = options.now;
        if write.generation != lane.data().generation() {
            write.written_bytes = 0;
            write.is_announced = false;
            write.generation = lane.data().generation();
        }
        if !write.has_ticket_floors {
            write.has_ticket_floors = shut_out_tickets(&mut write.lane, lane, options).is_some();
            self.is_writing |= write.has_ticket_floors;
            return Ok(RestoreStep::Writing(write));
        }
        let (bytes, length) = (&write.lane.bytes, lane.data().owner().length() as usize);
        if write.written_bytes == bytes.len() && length == bytes.len() {
            if !lane.data().is_writable() || !lane.data().has_saved_everything() {
                return Ok(RestoreStep::Writing(write));
            }
            reach(RarePath::LaneRestored);
            self.loaded_keys += write.lane.keys;
            self.loaded_lanes.push((id, write.lane.keys));
            self.skipped.extend(write.lane.skipped.iter().map(ToString::to_string));
            self.skipped.truncate(MAX_REPORTED_ERRORS);
            for key in write.lane.repaired_keys {
                tracing::warn!(
                    "the key \"{}\" is damaged in the backup, and is repaired",
                    key.escape_ascii()
                );
                self.repaired_keys.push(key);
            }
            self.repaired_keys.truncate(MAX_REPORTED_KEYS);
            let skipped = match self.source {
                Some(_) => write.lane.skipped.into_iter().flat_map(|it| it.slots).collect(),
                None => vec![lane.data().superblock().slots().into()],
            };
            return Ok(self.report(LaneRestoreState::Loaded, skipped));
        }
        if self.is_writing || !lane.data().is_writable() || lane.backpressure().is_some() {
            return Ok(RestoreStep::Writing(write));
        }

        // Until now the lane was sound, so its backup has gone on.
        lane.data_mut().forget_backup();
        match write_step(&mut write, step_bytes, lane) {
            Ok(bytes) => {
                self.loaded_bytes += bytes as u64;
                self.is_writing = true;
                write.refused_since = None;
                let lengths = [write.written_bytes, lane.data().owner().length() as usize];
                lane.data_mut().progress_mut().is_replaced =
                    self.source.is_some() && lengths == [write.lane.bytes.len(); 2];
            }
            Err(TxnError::Pending | TxnError::Endless) => {}
            Err(TxnError::Full)
                if now - *write.refused_since.get_or_insert(now) < MEMORY_TIMEOUT => {}
            Err(TxnError::Full) => {
                let slots = SlotSpan::from(lane.data().superblock().slots());
                return Err(format!("slots {slots}: {}", backup::NO_MEMORY_LEFT));
            }
        }
        Ok(RestoreStep::Writing(write))
    }

    /// Finds out whether a lane has keys, once no write can change the answer. [restore-checks-empty]
    fn check(&mut self, lane: &mut LaneHandle<'_>, options: TxnOptions) -> RestoreStep {
        match saved_key_count(lane, options) {
            None => RestoreStep::Checking,
            Some(keys) if keys == 0 || !follows_rule(Rule::RestoreChecksEmpty) => {
                self.report(LaneRestoreState::Empty, Vec::new())
            }
            Some(_) => self.report(LaneRestoreState::Occupied, Vec::new()),
        }
    }

    /// Has the lane of a cancelled restore opened as it is, or written anew if it is half written.
    fn inspect(&mut self, lane: &mut LaneHandle<'_>) -> RestoreStep {
        // A lane that can save nothing retracts its unsaved writes instead.
        let has_retracted = lane.data().is_halted()
            && lane.data().owner().shown() == lane.data().owner().position();
        if !lane.data().has_saved_everything() && !has_retracted {
            return RestoreStep::Inspecting;
        }
        // A page that is absent has been requested, and a later turn will find it.
        let Ok(head) = read_head(lane) else { return RestoreStep::Inspecting };
        match OverwriteStage::of(&head) {
            OverwriteStage::Intact if lane.data().progress().is_replaced && !head.is_empty() => {
                self.report(LaneRestoreState::Replaced(()), Vec::new())
            }
            OverwriteStage::Intact if head.is_empty() && self.fills_empty_lanes => {
                RestoreStep::Queued { ready_at: MonoTime::default(), error: None }
            }
            // A lane that was given up for this restore has no bytes, and the operator must not think that it has keys.
            OverwriteStage::Intact => {
                let empty = head.is_empty().then(|| lane.data().superblock().slots().into());
                self.report(LaneRestoreState::Loaded, Vec::from_iter(empty))
            }
            // An absent holder may have the first step, which takes effect if that holder returns. Once
            // the notice's withdrawal is saved, that cannot happen, and a later turn finds the lane intact.
            OverwriteStage::Announced => {
                lane.data_mut().progress_mut().is_replaced = false;
                if lane.data().is_writable() {
                    let _ = write_head(&OverwriteStage::without_notice(&head), lane);
                }
                RestoreStep::Inspecting
            }
            OverwriteStage::HalfWritten => {
                RestoreStep::Queued { ready_at: MonoTime::default(), error: None }
            }
        }
    }

    fn report(&mut self, state: LaneRestoreState, skipped: Vec<SlotSpan>) -> RestoreStep {
        self.has_news = true;
        RestoreStep::Reported(state, skipped)
    }

    fn fail(&mut self, error: String, ready_at: MonoTime) -> RestoreStep {
        tracing::warn!("cannot restore {error}");
        self.has_news = true;
        RestoreStep::Queued { ready_at, error: Some(error) }
    }

    pub fn stats(&self, table: &LaneTable, store_reads: u64) -> RestoreStats {
        let (mut lanes, mut skipped_slots, mut errors) = (Vec::new(), Vec::new(), Vec::new());
        for (id, lane) in table.iter() {
            match lane.data().and_then(|data| data.progress().restore.as_ref()) {
                Some(RestoreStep::Reported(state, skipped)) => {
                    lanes.push((id, lane.incarnation(), *state));
                    skipped_slots.extend(skipped.iter().map(|&SlotSpan { first, last }| {
                        SlotRange { first: HashSlot(first), last: HashSlot(last), lane: id }
                    }));
                }
                Some(RestoreStep::Queued { error, .. }) => errors.extend(error.clone()),
                _ => {}
            }
        }
        errors.truncate(MAX_REPORTED_ERRORS);
        let lane_headroom_bytes = HEADROOM_PAGES << table.limits().geometry.page_shift;
        let Self { job, loaded_bytes, loaded_keys, .. } = *self;
        RestoreStats {
            job,
            lanes,
            skipped_slots,
            loaded_bytes,
            store_reads,
            loaded_keys,
            loaded_lanes: self.loaded_lanes.clone(),
            checkpoints_begun: table.checkpoints_begun(),
            errors,
            skipped: self.skipped.clone(),
            room: table
                .reservations()
                .restore_room(table.iter().count() as u64 * lane_headroom_bytes),
            repaired_keys: self.repaired_keys.clone(),
        }
    }
}

/// How many keys a lane has, once all its writes are saved and its first page is at hand.
fn saved_key_count(lane: &mut LaneHandle<'_>, options: TxnOptions) -> Option<u64> {
    let mut keys = None;
    if lane.data().has_saved_everything() {
        let count = &mut |it: &mut Keyspace<'_>| {
            // A closed lane applies no journal, which is itself a key.
            it.pass_journal(None)?;
            it.usage().map(|it| keys = Some(it.keys))
        };
        // A page that is absent has been requested, and a later turn will find it.
        let _ = lane.dry_run(options, count);
    }
    keys
}

/// Makes the `loaded` lane refuse the tickets of its source, and of the `lane` that it replaces. Returns `None` if a
/// page is absent, which a later turn will find. [restore-shuts-out-tickets]
fn shut_out_tickets(
    loaded: &mut LoadedLane,
    lane: &mut LaneHandle<'_>,
    options: TxnOptions,
) -> Option<()> {
    let (head, used) =
        (read_first_bytes(UsedNumbers::HEAD_BYTES, lane).ok()?, &mut loaded.used_numbers);
    used.merge(&UsedNumbers::under_floors_in(&head));
    // A former owner has put the numbers of a half-written lane into its floors.
    if OverwriteStage::of(&head) != OverwriteStage::HalfWritten {
        let add = &mut |it: &mut Keyspace<'_>| it.used_ticket_numbers().map(|it| used.merge(&it));
        // A lane that cannot be read must not keep its own restore from ending.
        if lane.dry_run(options, add) == Err(TxnDenial::Aborted(TxnAbort::Absent)) {
            return None;
        }
    }
    if follows_rule(Rule::RestoreShutsOutTickets) {
        used.shut_out_of(&mut loaded.bytes, lane.data().superblock(), options.unix_ms * 1000);
    }
    Some(())
}

/// Makes the next delta of `write`, and returns how many bytes of the new lane that has written.
fn write_step(
    write: &mut LaneWrite,
    step_bytes: usize,
    lane: &mut LaneHandle<'_>,
) -> Result<usize, TxnError> {
    const MARK: &[u8] = &OverwriteStage::HALF_WRITTEN_MARK;
    let (bytes, length) = (&write.lane.bytes, lane.data().owner().length() as usize);
    let (start, end) = (write.written_bytes, bytes.len().min(write.written_bytes + step_bytes));
    let new_length = match length > bytes.len() {
        true if length < bytes.len() + step_bytes + MARK.len() => bytes.len(),
        true => length - step_bytes,
        false if end <= length => length,
        false => bytes.len().min(length + STEPS_OF_GROWTH * step_bytes),
    };
    // A lane that is written in one step is never half written, and so needs no notice.
    let is_last = (end, new_length) == (bytes.len(), bytes.len());
    if !is_last && !write.is_announced {
        if !lane.data().has_saved_everything() {
            return Err(TxnError::Pending);
        }
        let head = read_head(lane)?;
        if OverwriteStage::of(&head) == OverwriteStage::Intact {
            let head = OverwriteStage::with_notice(&head, &lane.data().superblock());
            return write_head(&head, lane).map(|()| 0);
        }
        write.is_announced = true;
    }

    let head = if is_last { &bytes[..bytes.len().min(MARK.len())] } else { MARK };
    let body = start.max(head.len()).min(end)..end;
    let mut transaction = lane.begin_overwrite();
    transaction.resize(new_length as u32)?;
    transaction.write(0, head)?;
    transaction.write(body.start as u32, &bytes[body])?;
    if transaction.has_changes() {
        transaction.commit()?;
    }
    write.written_bytes = end;
    Ok(end - start)
}

/// The bytes of a lane that tell its [`OverwriteStage`].
fn read_head(lane: &mut LaneHandle<'_>) -> Result<Vec<u8>, TxnError> {
    read_first_bytes(OverwriteStage::HEAD_BYTES, lane)
}

fn read_first_bytes(most: u32, lane: &mut LaneHandle<'_>) -> Result<Vec<u8>, TxnError> {
    let size = lane.data().owner().length().min(most);
    let mut transaction = lane.begin_overwrite();
    let head = transaction.read(0, size).map(<[u8]>::to_vec);
    transaction.confirm_reads().and(head)
}

fn write_head(head: &[u8], lane: &mut LaneHandle<'_>) -> Result<(), TxnError> {
    let length = lane.data().owner().length().max(head.len() as u32);
    let mut transaction = lane.begin_overwrite();
    transaction.resize(length)?;
    transaction.write(0, head)?;
    transaction.commit().map(drop)
}

fn source_of(job: &RestoreJob, map: &ClusterMap, table: &LaneTable) -> Option<LaneSource> {
    let (source, codec) = (job.source.clone()?, training::codec_of(map.settings.compression));
    Some((source.url.as_str().into(), LaneLoader::new(source, table.limits().geometry, codec)))
}

/// How many lanes may be built at once, and how long each may be. None is longer than the node could
/// hold, and together they are no more than it has room for, whatever the source has in it.
fn building_limits(table: &LaneTable) -> (usize, u32) {
    let limits = table.reservations().restore_limits();
    let max_bytes = limits.lane_bytes.clamp(1, table.limits().geometry.capacity_bytes.into());
    ((limits.total_bytes / max_bytes).clamp(1, MAX_LANES_AT_ONCE as u64) as usize, max_bytes as u32)
}

fn retry_delay(table: &LaneTable) -> Duration {
    table.limits().backup_interval * INTERVALS_PER_RETRY
}

//! Gathers the saved deltas of all the node's lanes into segments, and stores them one at a time.
//!
//! A segment grows while the one before it is in flight, so a slower store gets larger objects. Any gap
//! in a log is damage, since no segment is sent before the last is stored.

use std::time::Duration;

use backup::{ChainEntry, CheckpointName, NewObject, SegmentName, StoreTask};
use bytes::Bytes;
use cluster::timeouts::REQUEST_HOLD_TIMEOUT;
use cluster::{LaneId, MonoTime};
use probes::{RarePath, Rule, follows_rule, reach};

use super::BackupContext;
use super::checkpoints::{CheckpointWriter, LogProgress};
use super::requests::RequestPurpose;
use crate::lanes::chain::{LeasedMoment, SentEntry};
use crate::lanes::data::DataLane;

/// A segment waits for its lanes' leases for at most this part of the interval between segments, and
/// looks at them this many times meanwhile.
const LEASE_WAIT_DIVISOR: u32 = 5;
const LEASE_POLLS: u32 = 40;
/// Writes of a usual size wait for a segment to be stored for at most this part of the interval between segments.
const STORE_WAIT_DIVISOR: u32 = 2;
/// However slow the store is, writes go on after this long, which is well before their deadline.
const MAX_UNBROKEN_WAIT: Duration = REQUEST_HOLD_TIMEOUT.saturating_sub(Duration::from_millis(500));
/// A store that takes more than this many intervals for a segment is not slow, but stalled.
const MAX_PATIENCE_INTERVALS: u32 = 10;
/// An idle node still stores a segment once in this many intervals, to see that it can.
const IDLE_INTERVALS: u32 = 10;
/// The deltas that wait for the store may take this part of the data lanes' size, or the node's fixed
/// limit if that is more.
const DATA_BYTES_PER_LOGGED_BYTE: u64 = 32;

#[derive(Default)]
pub struct LogWriter {
    open_segment: u64,
    /// At least the size of the deltas that the open segment would have.
    pub open_bytes: usize,
    closed_at: MonoTime,
    in_flight: Option<Vec<SentEntry>>,
    /// How long the store took over each of the last two segments.
    store_times: [Duration; 2],
    /// Since when writes have been waiting for that segment with no break.
    full_since: Option<MonoTime>,
    /// The object of the segment that was closed last.
    last_object: String,
    /// That of the stored segment which is to be looked for next.
    predecessor: Option<String>,
    /// Whether the interval has passed, and the leases have been waited for.
    is_due: bool,
    /// Whether the next segment is worth storing even if it has no deltas.
    pub has_news: bool,
    /// The start of this interval, which every lane's lease is asked to cover.
    moment: Option<LeasedMoment>,
    is_awaiting_leases: bool,
    /// When to look again for the leases that have yet to cover `moment`.
    poll_leases_at: Option<MonoTime>,
    pub overflows: u64,
}

impl LogWriter {
    pub fn progress(&self, context: &BackupContext<'_, '_>) -> LogProgress {
        let is_late = context.now.instant - self.closed_at > context.table.limits().backup_interval;
        LogProgress {
            open_segment: self.open_segment,
            stored_segments: self.open_segment - u64::from(self.in_flight.is_some()),
            is_healthy: !(context.requests.is_failing() || self.in_flight.is_some() && is_late),
        }
    }

    /// Begins the next interval at once.
    pub fn hurry(&mut self) {
        self.moment = None;
    }

    /// Once in each interval, asks for a lease on every lane, and then makes a segment due. Returns
    /// when to call this again.
    pub fn renew_moments(&mut self, round: u64, context: &mut BackupContext<'_, '_>) -> MonoTime {
        let (now, interval) = (context.now.instant, context.table.limits().backup_interval);
        let moment = self.moment.filter(|it| now < it.instant + interval).unwrap_or_else(|| {
            (self.poll_leases_at, self.is_awaiting_leases) = (Some(now), true);
            LeasedMoment { instant: now, unix_us: context.now.unix_us, round }
        });
        self.moment = Some(moment);
        if self.poll_leases_at.is_some_and(|at| at <= now) {
            let (mut is_any_late, mut has_any_risen) = (false, false);
            context.table.for_each_lease(|data, covers| {
                // No lease ends when a closed lane's slots switch, so it proves nothing (`journal/1968`).
                if data.owner().is_serving() && !data.is_closed() && data.keeps_its_slots() {
                    let (backup, _) = data.backup_mut();
                    has_any_risen |= backup.renew(moment, |since| {
                        covers(since) || !follows_rule(Rule::BackupUnderLease)
                    });
                    is_any_late |= backup.awaits_lease();
                }
            });
            // A lane whose lease comes after the wait gets one more segment, or it would fall a whole
            // interval behind.
            let wait = interval / LEASE_WAIT_DIVISOR;
            let is_waiting = is_any_late && now - moment.instant < wait;
            let was_waiting = std::mem::replace(&mut self.is_awaiting_leases, is_waiting);
            self.is_due |= !is_waiting && (was_waiting || has_any_risen);
            let gap = if is_waiting { wait / LEASE_POLLS } else { wait };
            self.poll_leases_at = is_any_late.then(|| now + gap);
        }
        self.poll_leases_at.into_iter().fold(moment.instant + interval, MonoTime::min)
    }

    /// The size of the open segment at which [`Self::run`] has something to do.
    pub fn next_threshold_bytes(&self, context: &BackupContext<'_, '_>) -> usize {
        match self.in_flight {
            Some(_) if self.may_writes_wait(context) => self.paced_limit_bytes(context),
            Some(_) => open_limit_bytes(context),
            None => context.target.object_bytes,
        }
    }

    /// Closes the open segment if it is due or full, and keeps it within its limit otherwise.
    pub fn run(&mut self, checkpoints: &mut CheckpointWriter, context: &mut BackupContext<'_, '_>) {
        context.table.set_backup_full(false);
        if self.in_flight.is_some() || checkpoints.has_orphaned_manifest(context) {
            return self.bound(context);
        }
        let awaited = checkpoints.awaited_segment_is_urgent(self.open_segment);
        let lanes = || context.table.data_lanes().map(|(_, data)| data);
        let is_urgent = awaited == Some(true)
            || self.open_bytes >= context.target.object_bytes
            || !self.is_awaiting_leases && lanes().any(|it| it.backup().is_finishing_round());
        if !std::mem::take(&mut self.is_due) && !is_urgent {
            return;
        }
        let idle_limit = context.table.limits().backup_interval * IDLE_INTERVALS;
        let is_idle_too_long = context.now.instant - self.closed_at >= idle_limit;
        let has_content = |data: &DataLane| {
            data.owner().backup_log_bytes() > 0 || is_idle_too_long && data.backup().chain.is_some()
        };
        if is_urgent || awaited.is_some() || self.has_news || lanes().any(has_content) {
            self.close_segment(checkpoints, context);
        } else {
            context
                .table
                .data_lanes_mut()
                .for_each(|(_, it)| it.backup_mut().0.handle_nothing_to_store());
        }
    }

    pub fn handle_segment_stored(&mut self, context: &mut BackupContext<'_, '_>) {
        self.store_times = [self.store_times[1], context.now.instant - self.closed_at];
        for sent in self.in_flight.take().expect("a segment was sent") {
            if let Some((data, _)) = context.table.data_mut(sent.lane) {
                data.backup_mut().0.handle_segment_stored(&sent);
            }
        }
        if context.requests.count(|it| it == RequestPurpose::Predecessor) == 0
            && let Some(object) = self.predecessor.replace(std::mem::take(&mut self.last_object))
        {
            context.send(RequestPurpose::Predecessor, StoreTask::Check(vec![object]));
        }
    }

    fn close_segment(
        &mut self,
        checkpoints: &mut CheckpointWriter,
        context: &mut BackupContext<'_, '_>,
    ) {
        let (closed_at_us, reuses_buffers) =
            (context.now.unix_us, context.table.budget().has_surplus);
        let entries = context.table.data_lanes_mut().filter_map(|(lane, data)| {
            take_segment_entry(lane, data, checkpoints.pending(lane), closed_at_us, reuses_buffers)
        });
        let (sent, lanes): (Vec<_>, Vec<_>) = entries.unzip();
        // A segment with deltas is always followed by another, so that its loss would leave a gap.
        self.has_news = lanes.iter().any(|(_, log)| log.iter().any(|piece| !piece.is_empty()));
        let name = SegmentName { log: context.target.log, number: self.open_segment, closed_at_us };
        let segment = NewObject::segment(context.target.cluster, name, lanes);
        self.last_object = segment.name().to_owned();
        context.send(RequestPurpose::Segment, StoreTask::Put(segment));
        checkpoints.handle_segment_closed(closed_at_us);
        self.open_segment += 1;
        self.full_since = None;
        (self.open_bytes, self.closed_at, self.in_flight) = (0, context.now.instant, Some(sent));
    }

    /// How long a working store may take over a segment. One stall does not make a store slow, so this goes by the
    /// shorter of its last two times.
    fn patience(&self, context: &BackupContext<'_, '_>) -> Duration {
        let interval = context.table.limits().backup_interval;
        let usual = self.store_times[0].min(self.store_times[1]);
        (2 * usual).clamp(usual_wait(context), interval * MAX_PATIENCE_INTERVALS)
    }

    /// How much the open segment may hold by now. A slow store's limit is given out by degrees, so that writes wait often
    /// and briefly, rather than once and beyond their deadline.
    fn paced_limit_bytes(&self, context: &BackupContext<'_, '_>) -> usize {
        let elapsed = context.now.instant - self.closed_at;
        let share = (elapsed + usual_wait(context)).div_duration_f64(self.patience(context));
        (open_limit_bytes(context) as f64 * share.min(1.0)) as usize
    }

    /// One large value can fill the log far ahead of its pace. Other writes must not wait for all that time.
    fn may_writes_wait(&self, context: &BackupContext<'_, '_>) -> bool {
        let now = context.now.instant;
        (now - self.closed_at < self.patience(context))
            && self.full_since.is_none_or(|since| now - since < MAX_UNBROKEN_WAIT)
            && !context.requests.is_failing()
    }

    /// Keeps the open segment within its limit. Writes that outrun a working store wait for it, since
    /// otherwise no checkpoint would ever end. A store that has stalled or is failing is not waited for: the
    /// chains with the most deltas end until the rest fit, which costs those lanes a new checkpoint.
    fn bound(&mut self, context: &mut BackupContext<'_, '_>) {
        let is_full = self.open_bytes >= self.paced_limit_bytes(context);
        self.full_since = self.full_since.or(Some(context.now.instant)).filter(|_| is_full);
        if is_full && self.may_writes_wait(context) {
            reach(RarePath::WritesAwaitedBackup);
            context.table.set_backup_full(true);
            return;
        }
        let limit_bytes = open_limit_bytes(context);
        if self.open_bytes < limit_bytes {
            return;
        }
        let mut lanes: Vec<_> = context.table.data_lanes_mut().map(|(_, data)| data).collect();
        lanes.sort_by_key(|data| data.owner().backup_log_bytes());
        self.open_bytes = lanes.iter().map(|data| data.owner().backup_log_bytes()).sum();
        while self.open_bytes >= limit_bytes
            && let Some(data) = lanes.pop()
        {
            reach(RarePath::BackupLogOverflowed);
            self.open_bytes -= data.owner().backup_log_bytes();
            self.overflows += 1;
            let (backup, owner) = data.backup_mut();
            backup.end_chain(owner);
        }
    }
}

fn usual_wait(context: &BackupContext<'_, '_>) -> Duration {
    context.table.limits().backup_interval / STORE_WAIT_DIVISOR
}

/// The most that the open segment may hold. The one in flight counts towards the limit too.
fn open_limit_bytes(context: &BackupContext<'_, '_>) -> usize {
    let share = (context.target.data_bytes / DATA_BYTES_PER_LOGGED_BYTE) as usize;
    let limit = context.table.limits().backup_log_bytes.max(share);
    let limit = limit.min(context.table.budget().backup_log_bytes);
    let in_flight = context.requests.size_bytes(|it| it == RequestPurpose::Segment);
    limit.saturating_sub(in_flight).max(limit / 2)
}

/// Takes a lane's part of a segment that is closed at `unix_us`.
fn take_segment_entry(
    lane: LaneId,
    data: &mut DataLane,
    pending: Option<CheckpointName>,
    unix_us: u64,
    reuses_buffer: bool,
) -> Option<(SentEntry, (ChainEntry, Vec<Bytes>))> {
    // A lane that has just come or been closed has no count, and a restore would call it empty.
    let usage = data.progress().usage;
    let is_uncounted = usage.index_bytes == 0 && data.owner().length() > 0;
    let (backup, owner) = data.backup_mut();
    let (chain, moment) = (backup.chain.as_mut()?, backup.leased?);
    let keys = if is_uncounted { chain.keys.max(1) } else { usage.keys };
    chain.keys = keys;
    let chain_id = chain.id;
    let checkpoint = chain.checkpoint;
    let log = chain.take_log(owner, unix_us, reuses_buffer);
    let entry = ChainEntry {
        chain: chain_id,
        slots: data.superblock().slots().into(),
        complete_at_us: moment.unix_us,
        keys,
        has_writes: data.owner().shown().0 > 0,
        stored: checkpoint.map(|it| (it.name, it.taken_at_us)),
        pending,
    };
    let had_checkpoint = checkpoint.is_some();
    Some((SentEntry { lane, chain: chain_id, moment, had_checkpoint }, (entry, log)))
}

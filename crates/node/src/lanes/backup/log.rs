//! Gathers the saved deltas of all the node's lanes into segments, and stores them one at a time.
//!
//! A segment grows while the one before it is in flight, so a slower store gets larger objects. Any gap
//! in a log is damage, since no segment is sent before the last is stored.

use backup::{NewObject, SegmentName, StoreTask};
use cluster::MonoTime;
use lease::LeaseTable;
use probes::{RarePath, Rule, follows_rule, reach};

use super::BackupContext;
use super::chain::{LeasedMoment, SentEntry};
use super::checkpoints::{CheckpointWriter, LogProgress};
use super::requests::RequestPurpose;
use crate::lanes::data::DataLane;

/// A segment waits for its lanes' leases for at most this part of the interval between segments, and
/// looks at them this many times meanwhile.
const LEASE_WAIT_DIVISOR: u32 = 5;
const LEASE_POLLS: u32 = 40;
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
    /// Whether the interval has passed, and the leases have been waited for.
    is_due: bool,
    /// Whether the next segment is worth storing even if it has no deltas.
    pub has_news: bool,
    interval_began: Option<MonoTime>,
    /// When to look again for the leases that this interval waits for.
    poll_leases_at: Option<MonoTime>,
    pub overflows: u64,
}

impl LogWriter {
    pub fn progress(&self, context: &BackupContext<'_>) -> LogProgress {
        let is_late = context.now.instant - self.closed_at > context.table.limits.backup_interval;
        LogProgress {
            open_segment: self.open_segment,
            stored_segments: self.open_segment - u64::from(self.in_flight.is_some()),
            is_healthy: !(context.requests.is_failing() || self.in_flight.is_some() && is_late),
        }
    }

    /// Begins the next interval at once.
    pub fn hurry(&mut self) {
        self.interval_began = None;
    }

    /// Once in each interval, asks for a lease on every lane, and then makes a segment due. Returns
    /// when to call this again.
    pub fn renew_moments(
        &mut self,
        round: u64,
        leases: &mut LeaseTable,
        context: &mut BackupContext<'_>,
    ) -> MonoTime {
        let (now, interval) = (context.now.instant, context.table.limits.backup_interval);
        if self.interval_began.is_none_or(|began| began + interval <= now) {
            (self.interval_began, self.poll_leases_at) = (Some(now), Some(now));
            let moment = LeasedMoment { instant: now, unix_us: context.now.unix_us, round };
            for (_, data) in context.table.data_lanes_mut() {
                if data.owner.is_serving() && !data.is_closed() {
                    // A slow link's grant may come too late for its interval, and still be of use.
                    data.backup.unleased.get_or_insert(moment);
                }
            }
        }
        let began = self.interval_began.unwrap_or(now);
        if self.poll_leases_at.is_some_and(|at| at <= now) {
            let mut is_waiting = false;
            for (lane, data) in context.table.data_lanes_mut() {
                let is_covered = |moment: &mut LeasedMoment| {
                    leases.covers(lane, moment.instant, now)
                        || !follows_rule(Rule::BackupUnderLease)
                };
                let backup = &mut data.backup;
                backup.leased = backup.unleased.take_if(is_covered).or(backup.leased);
                is_waiting |= backup.unleased.is_some();
            }
            let wait = interval / LEASE_WAIT_DIVISOR;
            is_waiting &= now - began < wait;
            self.poll_leases_at = is_waiting.then(|| now + wait / LEASE_POLLS);
            self.is_due |= !is_waiting;
        }
        self.poll_leases_at.unwrap_or(began + interval)
    }

    /// The size of the open segment at which [`Self::run`] has something to do.
    pub fn next_threshold_bytes(&self, context: &BackupContext<'_>) -> usize {
        match self.in_flight {
            Some(_) => open_limit_bytes(context),
            None => context.target.object_bytes,
        }
    }

    /// Closes the open segment if it is due or full, and keeps it within its limit otherwise.
    pub fn run(&mut self, checkpoints: &mut CheckpointWriter, context: &mut BackupContext<'_>) {
        if self.in_flight.is_some() {
            return self.bound(context);
        }
        let awaited = checkpoints.awaited_segment_is_urgent(self.open_segment);
        let lanes = || context.table.data_lanes().map(|(_, data)| data);
        let is_urgent = awaited == Some(true)
            || self.open_bytes >= context.target.object_bytes
            || self.poll_leases_at.is_none() && lanes().any(|it| it.backup.is_finishing_round());
        if !std::mem::take(&mut self.is_due) && !is_urgent {
            return;
        }
        let idle_limit = context.table.limits.backup_interval * IDLE_INTERVALS;
        let is_idle_too_long = context.now.instant - self.closed_at >= idle_limit;
        let has_content = |data: &DataLane| {
            data.owner.backup_log_bytes() > 0 || is_idle_too_long && data.backup.chain.is_some()
        };
        if is_urgent || awaited.is_some() || self.has_news || lanes().any(has_content) {
            self.close_segment(checkpoints, context);
        } else {
            context.table.data_lanes_mut().for_each(|(_, it)| it.backup.handle_nothing_to_store());
        }
    }

    pub fn handle_segment_stored(&mut self, context: &mut BackupContext<'_>) {
        for sent in self.in_flight.take().expect("a segment was sent") {
            if let Some((data, _)) = context.table.data_mut(sent.lane) {
                data.backup.handle_segment_stored(&sent);
            }
        }
    }

    fn close_segment(
        &mut self,
        checkpoints: &mut CheckpointWriter,
        context: &mut BackupContext<'_>,
    ) {
        let closed_at_us = context.now.unix_us;
        let entries = context.table.data_lanes_mut().filter_map(|(lane, data)| {
            data.take_segment_entry(lane, checkpoints.pending(lane), closed_at_us)
        });
        let (sent, lanes): (Vec<_>, Vec<_>) = entries.unzip();
        // A segment with deltas is always followed by another, so that its loss would leave a gap.
        self.has_news = lanes.iter().any(|(_, log)| !log.is_empty());
        let name = SegmentName { log: context.target.log, number: self.open_segment, closed_at_us };
        let segment = NewObject::segment(context.target.cluster, name, lanes);
        context.send(RequestPurpose::Segment, StoreTask::Put(segment));
        checkpoints.handle_segment_closed(closed_at_us);
        self.open_segment += 1;
        (self.open_bytes, self.closed_at, self.in_flight) = (0, context.now.instant, Some(sent));
    }

    /// Ends the chains with the most deltas until the rest fit. No write ever waits for the store, so
    /// a store that falls too far behind costs those lanes a new checkpoint.
    fn bound(&mut self, context: &mut BackupContext<'_>) {
        let limit_bytes = open_limit_bytes(context);
        if self.open_bytes < limit_bytes {
            return;
        }
        let mut lanes: Vec<_> = context.table.data_lanes_mut().map(|(_, data)| data).collect();
        lanes.sort_by_key(|data| data.owner.backup_log_bytes());
        self.open_bytes = lanes.iter().map(|data| data.owner.backup_log_bytes()).sum();
        while self.open_bytes >= limit_bytes
            && let Some(data) = lanes.pop()
        {
            reach(RarePath::BackupLogOverflowed);
            self.open_bytes -= data.owner.backup_log_bytes();
            self.overflows += 1;
            data.end_chain();
        }
    }
}

/// The most that the open segment may hold. The one in flight counts towards the limit too.
fn open_limit_bytes(context: &BackupContext<'_>) -> usize {
    let share = (context.target.data_bytes / DATA_BYTES_PER_LOGGED_BYTE) as usize;
    let limit = context.table.limits.backup_log_bytes.max(share);
    let in_flight = context.requests.size_bytes(|it| it == RequestPurpose::Segment);
    limit.saturating_sub(in_flight).max(limit / 2)
}

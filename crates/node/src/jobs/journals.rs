//! Applies the journals that long scripts have committed, whether on this node or on an earlier owner.
//!
//! Any transaction that meets a journal has its lane listed, and every lane has one at each heartbeat. A journal that
//! cannot be applied to its lane is applied to a view, from which its slot is then read.

use std::time::Duration;

use cluster::{LaneId, MonoTime};
use keyspace::TxnAbort;

use crate::jobs::{Job, JobTable, TurnBudget};
use crate::lanes::progress::JournalStall;
use crate::lanes::{LaneHandle, LaneTable, TxnDenial, TxnOptions};
use crate::load::NodeLoad;

/// A slot's clients wait for its journal, so this work takes a part of every turn.
const SLICE_US: u64 = 2_000;
/// The most steps in one turn, however quick they are.
const MAX_STEPS_PER_TURN: usize = 16;
/// How soon a step that waits for pages or for followers is tried again, if nothing else wakes the node.
const RETRY_DELAY: Duration = Duration::from_millis(1);
/// That delay grows with the time that the step has waited.
const WAIT_PER_RETRY_DELAY: u32 = 16;
/// A journal that has got no further for this long has stalled, whatever it waits for. Its slot's requests then have
/// their usual deadline.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// How soon such a journal is tried again.
const STALLED_RETRY_DELAY: Duration = Duration::from_millis(10);
/// A step that has failed for any other reason would most likely do so again at once.
const REST_AFTER_FAILURE: Duration = Duration::from_millis(100);

pub struct JournalScheduler {
    /// When the next step may succeed.
    due_at: MonoTime,
    stopwatch_us: fn() -> u64,
}

impl JournalScheduler {
    pub fn new(stopwatch_us: fn() -> u64) -> Self {
        Self { due_at: MonoTime(0), stopwatch_us }
    }

    /// Takes a slice of steps in one lane. Returns how soon to go on, unless the lane should leave the list.
    fn advance(&self, table: &mut JobTable<'_>, id: LaneId) -> Option<Duration> {
        let options = table.options;
        let mut lane = table.lane(id)?;
        let stall = lane.data().progress().journal_stall;
        let is_due = stall.is_none_or(|it| it.retry_at <= options.now);
        let outcome = match is_due.then(|| self.advance_lane(&mut lane, options)).flatten() {
            Some(outcome) => outcome,
            None => self.take_steps(&mut lane, options.now, |lane| lane.advance_view(options)),
        };
        let waited =
            options.now - lane.data().progress().journal_advanced_at.unwrap_or(options.now);
        let delay = match outcome {
            Ok(true) => Duration::ZERO,
            // What a stalled journal waits for, such as room, may be gone again by the next heartbeat.
            Ok(false) => {
                let stall = lane.data().progress().journal_stall;
                stall.filter(|it| it.is_waiting)?.retry_at - options.now
            }
            Err(denial) if !is_wait(denial) => return None,
            Err(_) => (waited / WAIT_PER_RETRY_DELAY).clamp(RETRY_DELAY, REST_AFTER_FAILURE),
        };
        // The slot may wait for pages all over the lane, each of which would take a round trip of its own.
        if let Some((data, mut io)) = table.data_mut(id).filter(|it| !it.0.owner().is_on_demand()) {
            data.owner_mut().hurry_rebuild(&mut io);
        }
        Some(delay)
    }

    /// Applies a slice of the journal to the lane itself. Returns `None` if the journal has stalled.
    fn advance_lane(&self, lane: &mut LaneHandle<'_>, options: TxnOptions) -> Option<Steps> {
        let (now, position) = (options.now, lane.data().owner().position());
        // Steps that cannot be saved would only be retracted, and the view with them.
        let is_stalled = lane.is_stalled() || lane.data().is_halted();
        let outcome = match is_stalled && lane.has_journal(options) {
            true => Err(TxnDenial::Unprotected),
            false => self.take_steps(lane, now, |lane| lane.advance_journal(options)),
        };
        let has_advanced = lane.data().owner().position() != position;
        let progress = lane.data_mut().progress_mut();
        if has_advanced || outcome.is_ok() {
            progress.journal_stall = None;
        }
        if outcome == Ok(false) {
            progress.journal_view = None;
            progress.journal_advanced_at = None;
            progress.is_journal_cramped = false;
        }
        progress.is_journal_cramped |= outcome == Err(TxnDenial::Aborted(TxnAbort::Full));
        let Err(denial) = outcome else { return Some(outcome) };
        let is_brief = progress.journal_advanced_at.is_some_and(|at| now - at < LONGEST_WAIT);
        if is_wait(denial) && is_brief && progress.journal_stall.is_none() {
            return Some(outcome);
        }
        let former = progress.journal_stall;
        progress.journal_stall = Some(JournalStall {
            since: former.map_or(now, |it| it.since),
            retry_at: now + if is_wait(denial) { STALLED_RETRY_DELAY } else { REST_AFTER_FAILURE },
            is_waiting: is_wait(denial),
            // Each new claim for room is first waited for.
            lacks_room: (denial == TxnDenial::Aborted(TxnAbort::Full))
                || (is_wait(denial) && former.is_some_and(|it| it.lacks_room)),
        });
        None
    }

    /// Repeats a `step`, which says whether there is more, for a slice.
    fn take_steps(
        &self,
        lane: &mut LaneHandle<'_>,
        now: MonoTime,
        step: impl Fn(&mut LaneHandle<'_>) -> Steps,
    ) -> Steps {
        let began_us = (self.stopwatch_us)();
        lane.data_mut().progress_mut().journal_advanced_at.get_or_insert(now);
        for _ in 0..MAX_STEPS_PER_TURN {
            if !step(lane)? {
                return Ok(false);
            }
            lane.data_mut().progress_mut().journal_advanced_at = Some(now);
            if (self.stopwatch_us)() - began_us >= SLICE_US {
                break;
            }
        }
        Ok(true)
    }
}

/// Whether there is more to apply, or why the last step could not be taken.
type Steps = Result<bool, TxnDenial>;

/// Whether a step has only had to wait, for pages or for followers.
fn is_wait(denial: TxnDenial) -> bool {
    matches!(
        denial,
        TxnDenial::Aborted(TxnAbort::Absent | TxnAbort::Busy | TxnAbort::Unchecked)
            | TxnDenial::LaneBacklogged
            | TxnDenial::LinksBacklogged
    )
}

impl Job for JournalScheduler {
    #[inline]
    fn step(&mut self, table: &mut JobTable<'_>, _: TurnBudget) {
        let Some(&id) = table.busy_lanes().front() else { return };
        let delay = self.advance(table, id);
        table.busy_lanes_mut().pop_front();
        table.busy_lanes_mut().extend(delay.map(|_| id));
        let longest = if table.busy_lanes().len() > 1 { RETRY_DELAY } else { REST_AFTER_FAILURE };
        self.due_at = table.options.now + delay.unwrap_or_default().min(longest);
    }

    fn deadline(&self, table: &LaneTable, _: NodeLoad, now: MonoTime) -> Option<MonoTime> {
        (!table.busy_lanes().is_empty()).then(|| self.due_at.max(now))
    }
}

//! Applies the journals that long scripts have committed, whether on this node or on an earlier owner.
//!
//! Any transaction that meets a journal has its lane listed, and every lane has one at each heartbeat. A journal that
//! cannot be applied to its lane is applied to a view, from which its slot is then read.

use std::time::Duration;

use cluster::{LaneId, MonoTime};
use keyspace::TxnAbort;

use crate::jobs::{Job, JobTable, TurnBudget};
use crate::lanes::progress::JournalStall;
use crate::lanes::{LaneHandle, LaneTable, TxnDenial};
use crate::load::NodeLoad;

/// A slot's clients wait for its journal, so this work takes a part of every turn.
const SLICE_US: u64 = 2_000;
/// The most steps in one turn, however quick they are.
const MAX_STEPS_PER_TURN: usize = 16;
/// How soon a step that waits for pages or for followers is tried again, if nothing else wakes the node.
const RETRY_DELAY: Duration = Duration::from_millis(1);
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
        if stall.is_none_or(|it| it.retry_at <= options.now) {
            let outcome = self.take_steps(&mut lane, |lane| lane.advance_journal(options));
            let progress = lane.data_mut().progress_mut();
            match outcome {
                Ok(delay) => {
                    progress.journal_stall = None;
                    progress.journal_view.take_if(|_| delay.is_none());
                    return delay;
                }
                Err(denial) => {
                    progress.journal_stall = Some(JournalStall {
                        since: stall.map_or(options.now, |it| it.since),
                        retry_at: options.now + REST_AFTER_FAILURE,
                        lacks_room: denial == TxnDenial::Aborted(TxnAbort::Full),
                    });
                }
            }
        }
        self.take_steps(&mut lane, |lane| lane.advance_view(options)).ok()?
    }

    /// Repeats a `step`, which says whether there is more, for a slice. Fails if a step has not merely had to wait.
    fn take_steps(
        &self,
        lane: &mut LaneHandle<'_>,
        step: impl Fn(&mut LaneHandle<'_>) -> Result<bool, TxnDenial>,
    ) -> Result<Option<Duration>, TxnDenial> {
        let began_us = (self.stopwatch_us)();
        for _ in 0..MAX_STEPS_PER_TURN {
            match step(lane) {
                Ok(true) if (self.stopwatch_us)() - began_us < SLICE_US => {}
                Ok(true) => break,
                Ok(false) => return Ok(None),
                Err(
                    TxnDenial::Aborted(TxnAbort::Absent | TxnAbort::Busy | TxnAbort::Unchecked)
                    | TxnDenial::LaneBacklogged
                    | TxnDenial::LinksBacklogged,
                ) if !lane.data().is_halted() => return Ok(Some(RETRY_DELAY)),
                Err(denial) => return Err(denial),
            }
        }
        Ok(Some(Duration::ZERO))
    }
}

impl Job for JournalScheduler {
    #[inline]
    fn step(&mut self, table: &mut JobTable<'_>, _: TurnBudget) {
        let Some(&id) = table.busy_lanes().front() else { return };
        let delay = self.advance(table, id);
        table.busy_lanes_mut().pop_front();
        table.busy_lanes_mut().extend(delay.map(|_| id));
        self.due_at = table.options.now + delay.unwrap_or_default();
    }

    fn deadline(&self, table: &LaneTable, _: NodeLoad, now: MonoTime) -> Option<MonoTime> {
        (!table.busy_lanes().is_empty()).then(|| self.due_at.max(now))
    }
}

//! Applies the journals that long scripts have committed, whether on this node or on an earlier owner.
//!
//! Any transaction that meets a journal has its lane listed, and every lane has one at each heartbeat.

use std::time::Duration;

use cluster::{LaneId, MonoTime};
use keyspace::TxnAbort;

use crate::jobs::{Job, JobTable, TurnBudget};
use crate::lanes::progress::JournalStall;
use crate::lanes::{LaneTable, TxnDenial};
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
        let (options, began_us) = (table.options, (self.stopwatch_us)());
        let mut lane = table.lane(id)?;
        if lane.data().progress().journal_stall.is_some_and(|it| options.now < it.retry_at) {
            return None;
        }
        let stall = lane.data_mut().progress_mut().journal_stall.take();
        for _ in 0..MAX_STEPS_PER_TURN {
            match lane.advance_journal(options) {
                Ok(true) if (self.stopwatch_us)() - began_us < SLICE_US => {}
                Ok(true) => break,
                Ok(false) => return None,
                Err(
                    TxnDenial::Aborted(TxnAbort::Absent | TxnAbort::Busy | TxnAbort::Unchecked)
                    | TxnDenial::LaneBacklogged
                    | TxnDenial::LinksBacklogged,
                ) if !lane.data().is_halted() => return Some(RETRY_DELAY),
                Err(_) => {
                    lane.data_mut().progress_mut().journal_stall = Some(JournalStall {
                        since: stall.map_or(options.now, |it| it.since),
                        retry_at: options.now + REST_AFTER_FAILURE,
                    });
                    return None;
                }
            }
        }
        Some(Duration::ZERO)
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

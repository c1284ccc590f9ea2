//! Schedules expiry, compaction and repacking for the data lanes, round robin, between clients' requests. A
//! *step* is one small transaction of such work.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::timeouts::REQUEST_SLICE;
use cluster::{LaneId, MonoTime};
use keyspace::{Keyspace, MaintenanceBacklog, TxnAbort};
use stripe::VerifyPages;

use super::duty_cycle::MaintenancePacer;
use crate::lanes::data::DataLane;
use crate::lanes::table::{GateState, LaneTable, ReplyGate};
use crate::lanes::txn::TxnOptions;

/// The most steps in one turn, however quick they are.
const MAX_STEPS_PER_TURN: usize = 128;
/// Consecutive steps in one lane go to the same parities, and so share packets.
const MAX_CONSECUTIVE_STEPS: usize = 8;
/// How many steps may be unsaved at once. Clients' writes queue behind them.
const MAX_UNSAVED_STEPS: usize = 4;
/// One more step may be unsaved for each such length of the slice.
const SLICE_PER_UNSAVED_STEP: Duration = Duration::from_micros(25);
/// This many may be unsaved on a node that is catching up, which would otherwise wait for round trips.
const CATCH_UP_UNSAVED_STEPS: usize = 128;
/// That holds only for steps of up to this size. One that moves a long value is as long.
const MAX_CATCH_UP_STEP_BYTES: usize = 16 << 10;
/// A lane may have one byte in this many free, and its share of what the ledger can afford, before its writes
/// pay for compaction. Steady rewrites leave less than that, and so never pay (journal/110).
pub const MAX_FREE_RATIO: u32 = 26;
/// A step that only searches counts as this much compaction, so that every debt is paid in bounded time.
const MIN_PAYMENT_BYTES: usize = 4 << 10;

pub struct MaintenanceScheduler {
    due: VecDeque<LaneId>,
    unsaved: Vec<ReplyGate>,
    pacer: MaintenancePacer,
    /// Whether a step since the last tick has reclaimed memory, and left more that is urgent.
    has_dead_data: bool,
    /// The longest delta of a step since the last tick.
    longest_step_bytes: usize,
    stopwatch_us: fn() -> u64,
}

impl MaintenanceScheduler {
    pub fn new(stopwatch_us: fn() -> u64) -> Self {
        Self {
            due: VecDeque::new(),
            unsaved: Vec::new(),
            pacer: MaintenancePacer::default(),
            has_dead_data: false,
            longest_step_bytes: 0,
            stopwatch_us,
        }
    }

    /// When to run next, unless there is nothing to do or the next step waits for the parities.
    pub fn deadline(&self, has_clients: bool, now: MonoTime) -> Option<MonoTime> {
        self.has_room(self.least_unsaved_steps()).then(|| self.pacer.deadline(has_clients, now))
    }

    /// Ends the first lane's turn. The lane goes to the back of the queue if it has urgent work
    /// left.
    fn next_lane(&mut self, backlog: MaintenanceBacklog) {
        let lane = self.due.pop_front();
        self.due.extend(lane.filter(|_| backlog == MaintenanceBacklog::Urgent));
    }

    fn least_unsaved_steps(&self) -> usize {
        if self.pacer.is_catching_up() && self.longest_step_bytes <= MAX_CATCH_UP_STEP_BYTES {
            CATCH_UP_UNSAVED_STEPS
        } else {
            MAX_UNSAVED_STEPS
        }
    }

    fn has_room(&self, unsaved_steps: usize) -> bool {
        !self.due.is_empty() && self.unsaved.len() < unsaved_steps
    }

    /// Queues every whole data lane. Steps that are still unsaved stop counting, so that one
    /// stalled stripe cannot hold up the other lanes.
    pub fn tick(&mut self, table: &mut LaneTable) {
        self.unsaved.clear();
        self.longest_step_bytes = 0;
        self.pacer.tick(!self.due.is_empty(), std::mem::take(&mut self.has_dead_data));
        let data_lanes = table.data_lanes().count().max(1);
        let tolerated_bytes = (table.limits.tolerated_bytes / data_lanes) as u32;
        let affordable_bytes = table.budget.hole_bytes / data_lanes as u64;
        for (id, data) in table.data_lanes_mut() {
            data.most_free_bytes = u32::MAX;
            if data.owner.is_whole() && !data.is_halted() {
                data.maintenance.tolerated_bytes = tolerated_bytes;
                data.most_free_bytes = (data.owner.length() / MAX_FREE_RATIO)
                    .max(tolerated_bytes)
                    .saturating_add(affordable_bytes.try_into().unwrap_or(u32::MAX));
                if !std::mem::replace(&mut data.maintenance_due, true) {
                    self.due.push_back(id);
                }
            }
        }
    }

    /// Runs the steps that writes have paid for, which the pacer cannot refuse. So writes cannot make
    /// holes faster than they are filled. A lane that has nothing urgent left owes nothing.
    fn pay_debts(&mut self, table: &mut LaneTable, options: TxnOptions) {
        let options = TxnOptions { verify: VerifyPages::Always, ..options };
        let (paced_steps, began_us) = (self.unsaved.len(), (self.stopwatch_us)());
        while let Some(&id) = table.indebted.last()
            && Duration::from_micros((self.stopwatch_us)() - began_us) < REQUEST_SLICE
        {
            let is_urgent = self.compact(table, id, options);
            let Some((data, _)) = table.data_mut(id) else {
                table.indebted.pop();
                continue;
            };
            let paid_bytes = data.owner.last_delta_bytes().max(MIN_PAYMENT_BYTES);
            data.compaction_debt_bytes -= paid_bytes as isize;
            if !is_urgent || !data.is_too_sparse() {
                data.compaction_debt_bytes = data.compaction_debt_bytes.min(0);
            }
            if data.compaction_debt_bytes <= 0 {
                table.indebted.pop();
                table.mark_dirty(id);
            }
        }
        self.unsaved.truncate(paced_steps);
    }

    /// Does a slice of maintenance if the pacer allows one. The turn has been `busy` so far.
    pub fn run(
        &mut self,
        table: &mut LaneTable,
        options: TxnOptions,
        has_clients: bool,
        busy: Duration,
    ) {
        if !table.indebted.is_empty() {
            self.pay_debts(table, options);
        }
        let slice = self.pacer.begin_turn(has_clients, options.now, busy);
        if self.due.is_empty() {
            return;
        }
        self.unsaved.retain(|step| table.check_gate(step) == GateState::Pending);
        if let Some(slice) = slice {
            let took = self.maintain_for(table, slice, options);
            self.pacer.handle_slice(has_clients, options.now, took);
        }
    }

    /// Runs steps until `slice` is over, and returns how long they took.
    fn maintain_for(
        &mut self,
        table: &mut LaneTable,
        slice: Duration,
        options: TxnOptions,
    ) -> Duration {
        let options = TxnOptions { verify: VerifyPages::Always, ..options };
        let more_steps = slice.div_duration_f32(SLICE_PER_UNSAVED_STEP) as usize;
        let stopwatch_us = self.stopwatch_us;
        let (began_us, mut took) = (stopwatch_us(), Duration::ZERO);
        let mut consecutive_steps = 0;
        for _ in 0..MAX_STEPS_PER_TURN {
            if took >= slice || !self.has_room(self.least_unsaved_steps() + more_steps) {
                break;
            }
            let backlog = self.maintain(table, self.due[0], options);
            took = Duration::from_micros(stopwatch_us() - began_us);
            consecutive_steps += 1;
            if backlog == MaintenanceBacklog::Clear
                || consecutive_steps == MAX_CONSECUTIVE_STEPS
                || took >= slice
            {
                self.next_lane(backlog);
                consecutive_steps = 0;
            }
        }
        took
    }

    /// Runs one step of each kind in a lane. One that fails waits for the next tick, unless the other
    /// is urgent.
    fn maintain(
        &mut self,
        table: &mut LaneTable,
        id: LaneId,
        options: TxnOptions,
    ) -> MaintenanceBacklog {
        let unsaved_steps = self.unsaved.len();
        let is_sparse = self.compact(table, id, options);
        self.has_dead_data |= is_sparse && self.unsaved.len() > unsaved_steps;
        let is_urgent = is_sparse
            | self.step(
                table,
                id,
                options,
                |data| &mut data.repack,
                |keys, state| keys.repack(state),
            );
        table.data_mut(id).into_iter().for_each(|(data, _)| data.maintenance_due = is_urgent);
        if is_urgent { MaintenanceBacklog::Urgent } else { MaintenanceBacklog::Clear }
    }

    /// Runs one step of expiry and compaction. Returns whether more of it is urgent.
    fn compact(&mut self, table: &mut LaneTable, id: LaneId, options: TxnOptions) -> bool {
        self.step(table, id, options, |it| &mut it.maintenance, |keys, state| keys.maintain(state))
    }

    /// Runs `work` as one transaction, and keeps the progress that it made only if that commits.
    /// Work that aborts makes none, and notes in its state what the next step must pass over.
    /// Returns whether more of it is urgent.
    fn step<State: Clone>(
        &mut self,
        table: &mut LaneTable,
        id: LaneId,
        options: TxnOptions,
        state_of: fn(&mut DataLane) -> &mut State,
        work: fn(&mut Keyspace<'_>, &mut State) -> Result<MaintenanceBacklog, TxnAbort>,
    ) -> bool {
        let Some((data, _)) = table.data_mut(id) else { return false };
        let (mut state, before) = (state_of(data).clone(), data.owner.position());
        let mut backlog = None;
        let outcome = table.transact(id, options, &mut |keys| {
            backlog = Some(work(keys, &mut state)?);
            Ok(())
        });
        let Some((data, _)) = table.data_mut(id) else { return false };
        if outcome.is_ok() || backlog.is_none() {
            *state_of(data) = state;
        }
        let Ok(gate) = outcome else { return false };
        let changed = data.owner.position() > before;
        if changed {
            self.longest_step_bytes = self.longest_step_bytes.max(data.owner.last_delta_bytes());
            self.unsaved.extend(gate);
        }
        backlog == Some(MaintenanceBacklog::Urgent)
    }
}

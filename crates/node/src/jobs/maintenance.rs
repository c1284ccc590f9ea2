//! Schedules expiry, compaction, repacking and audits for the data lanes, round robin, between clients'
//! requests. A *step* is one small transaction of such work.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::timeouts::COMPACTION_DEBT_SLICE;
use cluster::{LaneId, MonoTime};
use keyspace::{Keyspace, MaintenanceBacklog, TxnAbort};

use super::duty_cycle::MaintenancePacer;
use crate::jobs::{Job, JobTable, TurnBudget};
use crate::lanes::progress::JobProgress;
use crate::lanes::{GateState, LaneTable, ReplyGate, TxnDenial, TxnOptions};
use crate::load::NodeLoad;
use crate::memory::ledger::{FRUGALITY, MAX_FREE_RATIO};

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
/// A frugal node compacts all the time, so its steps may take only this part of what it can afford unsaved.
const FRUGAL_UNSAVED_DIVISOR: usize = 3;
/// A step that only searches counts as this much compaction, so that every debt is paid in bounded time.
const MIN_PAYMENT_BYTES: usize = 4 << 10;
/// An overdrawn lane keeps so many times fewer holes. They then take under half of its allowance.
const OVERDRAWN_FRUGALITY: u32 = 4;
/// A step that has panicked would most likely do so again, and each panic costs its lane a survey.
const REST_AFTER_PANIC: Duration = Duration::from_secs(5);

pub struct MaintenanceScheduler {
    due: VecDeque<LaneId>,
    unsaved: Vec<ReplyGate>,
    pacer: MaintenancePacer,
    /// Whether a step since the last tick has reclaimed memory, and left more that is urgent.
    has_dead_data: bool,
    /// The longest delta of a step since the last tick.
    longest_step_bytes: usize,
    /// What the unsaved steps may take together.
    most_unsaved_bytes: usize,
    stopwatch_us: fn() -> u64,
}

impl Job for MaintenanceScheduler {
    /// Queues every whole data lane. Steps that are still unsaved stop counting, so that one
    /// stalled stripe cannot hold up the other lanes.
    fn tick(&mut self, table: &mut JobTable<'_>) {
        self.unsaved.clear();
        self.longest_step_bytes = 0;
        self.pacer.tick(!self.due.is_empty(), std::mem::take(&mut self.has_dead_data));
        let data_lanes = table.data_lanes().count().max(1);
        let tolerated_bytes = (table.limits().tolerated_bytes / data_lanes) as u32;
        let frugality = if table.budget().is_frugal { FRUGALITY } else { 1 };
        self.most_unsaved_bytes = match table.budget() {
            budget if budget.is_frugal => budget.unsaved_bytes / FRUGAL_UNSAVED_DIVISOR,
            _ => usize::MAX,
        };
        let affordable_bytes = table.budget().hole_bytes / data_lanes as u64;
        let unix_ms = table.options.unix_ms;
        let is_frugal = table.budget().is_frugal;
        table.receipt_budget_mut().tick(data_lanes, is_frugal);
        for (id, data) in table.data_lanes_mut() {
            data.set_most_free_bytes(u32::MAX);
            if data.owner().is_whole() && !data.is_halted() {
                let (tolerated_bytes, frugality) = match data.is_short_of_room(unix_ms) {
                    true => (0, OVERDRAWN_FRUGALITY),

                    false => (tolerated_bytes, frugality),
                };
                data.progress_mut().maintenance.tolerated_bytes = tolerated_bytes;
                data.progress_mut().maintenance.least_strictness = frugality;
                let usual_bytes = (data.owner().length() / MAX_FREE_RATIO).max(tolerated_bytes);
                let most_free_bytes = (usual_bytes / frugality)
                    .saturating_add(affordable_bytes.try_into().unwrap_or(u32::MAX));
                data.set_most_free_bytes(most_free_bytes);
                if !std::mem::replace(&mut data.progress_mut().maintenance_due, true) {
                    self.due.push_back(id);
                }
            }
        }
    }

    /// Does a slice of maintenance if the pacer allows one.
    fn step(&mut self, table: &mut JobTable<'_>, budget: TurnBudget) {
        let (options, has_clients) = (table.options, budget.load.has_clients);
        if !table.indebted().is_empty() {
            self.pay_debts(table, options);
        }
        let slice = self.pacer.begin_turn(has_clients, options.now, budget.busy);
        if self.due.is_empty() {
            return;
        }
        self.unsaved.retain(|step| table.check_gate(step) == GateState::Pending);
        if let Some(slice) = slice {
            let took = self.maintain_for(table, slice, options);
            self.pacer.handle_slice(has_clients, options.now, took);
        }
    }

    /// When to run next, unless there is nothing to do or the next step waits for the parities.
    fn deadline(&self, _: &LaneTable, load: NodeLoad, now: MonoTime) -> Option<MonoTime> {
        self.has_room(self.least_unsaved_steps())
            .then(|| self.pacer.deadline(load.has_clients, now))
    }
}

impl MaintenanceScheduler {
    pub fn new(stopwatch_us: fn() -> u64) -> Self {
        Self {
            due: VecDeque::new(),
            unsaved: Vec::new(),
            pacer: MaintenancePacer::default(),
            has_dead_data: false,
            longest_step_bytes: 0,
            most_unsaved_bytes: usize::MAX,
            stopwatch_us,
        }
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
        let is_affordable = self.unsaved.len() * self.longest_step_bytes <= self.most_unsaved_bytes;
        !self.due.is_empty() && self.unsaved.len() < unsaved_steps && is_affordable
    }

    /// Runs the steps that writes have paid for, which the pacer cannot refuse. So writes cannot make
    /// holes faster than they are filled.
    fn pay_debts(&mut self, table: &mut JobTable<'_>, options: TxnOptions) {
        let (paced_steps, began_us) = (self.unsaved.len(), (self.stopwatch_us)());
        while let Some(&id) = table.indebted().last()
            && Duration::from_micros((self.stopwatch_us)() - began_us) < COMPACTION_DEBT_SLICE
        {
            let is_urgent = self.compact(table, id, options);
            let Some((data, _)) = table.data_mut(id) else {
                table.indebted().pop();
                continue;
            };
            let paid_bytes = data.owner().last_delta_bytes().max(MIN_PAYMENT_BYTES);
            if data.pay_debt(paid_bytes, is_urgent) {
                table.indebted().pop();
                table.mark_dirty(id);
            }
        }
        self.unsaved.truncate(paced_steps);
    }

    /// Runs a step of compaction for a write that waits, which the pacer cannot refuse either. Returns whether another
    /// would gain more.
    pub fn compact_for_write(&mut self, table: &mut JobTable<'_>, id: LaneId) -> bool {
        let Some((data, _)) = table.data_mut(id).filter(|it| it.0.owner().is_whole()) else {
            return false;
        };
        data.progress_mut().maintenance.tolerated_bytes = 0;
        let paced_steps = self.unsaved.len();
        let is_urgent = self.compact(table, id, table.options);
        self.unsaved.truncate(paced_steps);
        table.mark_dirty(id);
        is_urgent
    }

    /// Runs steps until `slice` is over, and returns how long they took.
    fn maintain_for(
        &mut self,
        table: &mut JobTable<'_>,
        slice: Duration,
        options: TxnOptions,
    ) -> Duration {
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
        table: &mut JobTable<'_>,
        id: LaneId,
        options: TxnOptions,
    ) -> MaintenanceBacklog {
        // What the audit marks may be what the other steps would trip over, so it goes first.
        let is_auditing = self.audit(table, id, options);
        let unsaved_steps = self.unsaved.len();
        let is_sparse = self.compact(table, id, options);
        self.has_dead_data |= is_sparse && self.unsaved.len() > unsaved_steps;
        let is_urgent = is_auditing
            | is_sparse
            | self.transact(
                table,
                id,
                options,
                |it| (&mut it.repack, &mut it.maintenance_retry_at),
                |keys, state| keys.repack(state),
            );
        if let Some((data, _)) = table.data_mut(id) {
            let progress = data.progress_mut();
            progress.maintenance_due = is_urgent;
            for retry_at in [&mut progress.maintenance_retry_at, &mut progress.audit_retry_at] {
                retry_at.take_if(|at| !is_urgent && (*at <= options.now));
            }
        }
        if is_urgent { MaintenanceBacklog::Urgent } else { MaintenanceBacklog::Clear }
    }

    /// Runs one step of the audit, if it has any, and logs what that finds. Returns whether more is urgent.
    fn audit(&mut self, table: &mut JobTable<'_>, id: LaneId, options: TxnOptions) -> bool {
        let audit = table.data(id).map(|data| &data.progress().audit);
        let Some(audit) = audit.filter(|audit| audit.has_work()) else { return false };
        let known_keys = audit.damaged_keys().count();
        let is_urgent = self.transact(
            table,
            id,
            options,
            |it| (&mut it.audit, &mut it.audit_retry_at),
            |keys, state| keys.audit(state),
        );
        let damaged = table.data(id).into_iter().flat_map(|it| it.progress().audit.damaged_keys());
        for key in damaged.skip(known_keys) {
            tracing::error!(
                "the key \"{}\" is damaged, and is refused until it is deleted or replaced",
                key.escape_ascii()
            );
        }
        let repaired =
            table.data_mut(id).map(|(it, _)| it.progress_mut().audit.take_repaired_keys());
        for key in repaired.unwrap_or_default() {
            tracing::warn!("the key \"{}\" had members twice, and is repaired", key.escape_ascii());
        }
        is_urgent
    }

    /// Runs one step of expiry and compaction. Returns whether more of it is urgent.
    fn compact(&mut self, table: &mut JobTable<'_>, id: LaneId, options: TxnOptions) -> bool {
        // Sweeping a damaged set could harm other keys. So the first audit takes these steps while it gets further.
        let is_audited =
            table.data(id).is_some_and(|data| data.progress().audit.has_ended_a_pass());
        if !is_audited && self.audit(table, id, options) {
            return true;
        }
        self.transact(
            table,
            id,
            options,
            |it| (&mut it.maintenance, &mut it.maintenance_retry_at),
            |keys, state| keys.maintain(state),
        )
    }

    /// Runs `work` as one transaction, and keeps the progress that it made only if that commits.
    /// Work that aborts makes none, and notes in its state what the next step must pass over.
    /// After a panic it rests, until the time that `state_of` gives beside its state.
    /// Returns whether more of it is urgent.
    fn transact<State: Clone>(
        &mut self,
        table: &mut JobTable<'_>,
        id: LaneId,
        options: TxnOptions,
        state_of: fn(&mut JobProgress) -> (&mut State, &mut Option<MonoTime>),
        work: fn(&mut Keyspace<'_>, &mut State) -> Result<MaintenanceBacklog, TxnAbort>,
    ) -> bool {
        let Some(mut lane) = table.lane(id) else { return false };
        let (state, retry_at) = state_of(lane.data_mut().progress_mut());
        if retry_at.is_some_and(|at| options.now < at) {
            return false;
        }
        let mut state = state.clone();
        let JobProgress { eviction, is_journal_cramped, .. } = lane.data().progress();
        if lane.data().is_snapshot_filling() && (eviction.wanted_bytes == 0) {
            return false;
        }
        // A journal, or a write beside it, may need the room that only these steps can find.
        let passes_journal = *is_journal_cramped || (eviction.wanted_bytes > 0);
        let (before, mut backlog) = (lane.data().owner().position(), None);
        let outcome = lane.transact(options, &mut |keys| {
            if passes_journal {
                keys.follow_journal()?;
            }
            backlog = Some(work(keys, &mut state)?);
            Ok(())
        });
        let data = lane.data_mut();
        let (kept_state, retry_at) = state_of(data.progress_mut());
        if outcome.is_ok() || backlog.is_none() {
            *kept_state = state;
        }
        if let Err(TxnDenial::Aborted(TxnAbort::Panicked)) = outcome {
            *retry_at = Some(options.now + REST_AFTER_PANIC);
        }
        let Ok(gate) = outcome else { return false };
        let changed = data.owner().position() > before;
        if changed {
            self.longest_step_bytes = self.longest_step_bytes.max(data.owner().last_delta_bytes());
            self.unsaved.extend(gate);
        }
        backlog == Some(MaintenanceBacklog::Urgent)
    }
}

//! Giving each data lane its turns at expiry and compaction, between clients' requests.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::{LaneId, MonoTime};
use keyspace::MaintenanceBacklog;
use stripe::VerifyPages;

use super::duty_cycle::MaintenancePacer;
use super::{GateState, LaneRole, LaneTable, ReplyGate, TxnOptions};
use crate::peers::PeerLinks;

/// The most lanes that a turn looks at, however fast that goes.
const MAX_LANES_PER_TURN: usize = 128;
/// Steps in one lane go to the same parities, and so in the same packets.
const MAX_CONSECUTIVE_STEPS: usize = 8;
/// So many steps may be unsaved at once. Clients' writes queue behind them.
const MAX_UNSAVED_STEPS: usize = 4;
/// A longer slice may have another for each of these.
const SLICE_PER_UNSAVED_STEP: Duration = Duration::from_micros(25);

pub struct MaintenanceQueue {
    due: VecDeque<LaneId>,
    unsaved: Vec<ReplyGate>,
    pub pacer: MaintenancePacer,
    stopwatch_us: fn() -> u64,
}

impl MaintenanceQueue {
    pub fn new(stopwatch_us: fn() -> u64) -> Self {
        Self {
            due: VecDeque::new(),
            unsaved: Vec::new(),
            pacer: MaintenancePacer::default(),
            stopwatch_us,
        }
    }

    /// When to do more, unless that waits for the parities.
    pub fn deadline(&self, now: MonoTime) -> Option<MonoTime> {
        self.has_room(MAX_UNSAVED_STEPS).then(|| self.pacer.deadline(now))
    }

    /// Ends the first lane's turn.
    fn next_lane(&mut self, backlog: MaintenanceBacklog) {
        let lane = self.due.pop_front();
        self.due.extend(lane.filter(|_| backlog == MaintenanceBacklog::Urgent));
    }

    fn has_room(&self, unsaved_steps: usize) -> bool {
        !self.due.is_empty() && self.unsaved.len() < unsaved_steps
    }
}

impl LaneTable {
    /// A client has sent something, so chores had better keep out of the way.
    #[inline]
    pub fn handle_request(&mut self, now: MonoTime) {
        self.maintenance.pacer.handle_request(now);
    }

    /// Gives every whole lane a turn. A step that is still unsaved holds up the others no longer.
    pub(super) fn queue_maintenance(&mut self) {
        self.maintenance.unsaved.clear();
        self.maintenance.pacer.is_behind = !self.maintenance.due.is_empty();
        let data_lanes = self.table.values().filter_map(|lane| lane.data()).count();
        for (&id, lane) in &mut self.table {
            if let LaneRole::Data(data) = &mut lane.role
                && data.owner.is_whole()
                && !data.is_halted()
                && !std::mem::replace(&mut data.maintenance_due, true)
            {
                data.maintenance.tolerated_bytes =
                    (self.limits.tolerated_bytes / data_lanes) as u32;
                self.maintenance.due.push_back(id);
            }
        }
    }

    pub(super) fn run_maintenance(
        &mut self,
        options: TxnOptions,
        busy: Duration,
        peers: &mut PeerLinks,
    ) {
        let slice = self.maintenance.pacer.begin_turn(options.now, busy);
        if self.maintenance.due.is_empty() {
            return;
        }
        let mut unsaved = std::mem::take(&mut self.maintenance.unsaved);
        unsaved.retain(|step| self.check_gate(step) == GateState::Pending);
        self.maintenance.unsaved = unsaved;
        if let Some(slice) = slice {
            let took = self.maintain_for(slice, options, peers);
            self.maintenance.pacer.handle_slice(options.now, took);
        }
    }

    /// Does steps until `slice` is over, and tells how long they took.
    fn maintain_for(
        &mut self,
        slice: Duration,
        options: TxnOptions,
        peers: &mut PeerLinks,
    ) -> Duration {
        let options = TxnOptions { verify: VerifyPages::Always, ..options };
        let unsaved_steps =
            MAX_UNSAVED_STEPS + slice.div_duration_f32(SLICE_PER_UNSAVED_STEP) as usize;
        let stopwatch_us = self.maintenance.stopwatch_us;
        let (began_us, mut took) = (stopwatch_us(), Duration::ZERO);
        let mut streak = 0;
        for _ in 0..MAX_LANES_PER_TURN {
            if took >= slice || !self.maintenance.has_room(unsaved_steps) {
                break;
            }
            let backlog = self.maintain(self.maintenance.due[0], options, peers);
            took = Duration::from_micros(stopwatch_us() - began_us);
            streak += 1;
            if backlog == MaintenanceBacklog::Clear
                || streak == MAX_CONSECUTIVE_STEPS
                || took >= slice
            {
                self.maintenance.next_lane(backlog);
                streak = 0;
            }
        }
        took
    }

    /// Does one step in a lane. One that cannot be done waits for the next tick.
    fn maintain(
        &mut self,
        id: LaneId,
        options: TxnOptions,
        peers: &mut PeerLinks,
    ) -> MaintenanceBacklog {
        let Some(data) = self.data_mut(id) else { return MaintenanceBacklog::Clear };
        let (mut maintenance, before) = (data.maintenance.clone(), data.owner.position());
        let mut backlog = MaintenanceBacklog::Clear;
        let outcome = self.run_transaction(id, options, peers, &mut |keys| {
            backlog = keys.maintain(&mut maintenance)?;
            Ok(())
        });
        let Some(data) = self.data_mut(id) else { return MaintenanceBacklog::Clear };
        data.maintenance_due = backlog == MaintenanceBacklog::Urgent && outcome.is_ok();
        let Ok(gate) = outcome else { return MaintenanceBacklog::Clear };
        data.maintenance = maintenance;
        let changed = data.owner.position() > before;
        self.maintenance.unsaved.extend(gate.filter(|_| changed));
        backlog
    }
}

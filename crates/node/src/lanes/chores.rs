//! Giving each data lane its turns at expiry and compaction, between clients' requests.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::{Instant, LaneId};
use keyspace::Backlog;
use stripe::Care;

use super::pace::Pace;
use super::{Condition, Lanes, Role, Terms, Verdict};
use crate::peers::Peers;

/// The most lanes that a turn looks at, however fast that goes.
const LOOKS_A_TURN: usize = 128;
/// Steps in one lane go to the same parities, and so in the same packets.
const STEPS_IN_A_ROW: usize = 8;
/// So many steps may be unsaved at once. Clients' writes queue behind them.
const UNSAVED_STEPS: usize = 4;
/// A longer slice may have another for each of these.
const SLICE_A_STEP: Duration = Duration::from_micros(25);

pub struct ChoreQueue {
    due: VecDeque<LaneId>,
    unsaved: Vec<Condition>,
    pub pace: Pace,
    stopwatch_us: fn() -> u64,
}

impl ChoreQueue {
    pub fn new(stopwatch_us: fn() -> u64) -> Self {
        Self { due: VecDeque::new(), unsaved: Vec::new(), pace: Pace::default(), stopwatch_us }
    }

    /// When to do more, unless that waits for the parities.
    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        self.has_room(UNSAVED_STEPS).then(|| self.pace.deadline(now))
    }

    /// Ends the first lane's turn.
    fn move_on(&mut self, backlog: Backlog) {
        let lane = self.due.pop_front();
        self.due.extend(lane.filter(|_| backlog == Backlog::Pressing));
    }

    fn has_room(&self, unsaved_steps: usize) -> bool {
        !self.due.is_empty() && self.unsaved.len() < unsaved_steps
    }
}

impl Lanes {
    /// A client has sent something, so chores had better keep out of the way.
    #[inline]
    pub fn handle_request(&mut self, now: Instant) {
        self.chores.pace.handle_request(now);
    }

    /// Gives every whole lane a turn. A step that is still unsaved holds up the others no longer.
    pub(super) fn queue_chores(&mut self) {
        self.chores.unsaved.clear();
        self.chores.pace.is_behind = !self.chores.due.is_empty();
        let data_lanes = self.table.values().filter_map(|lane| lane.data()).count();
        for (&id, lane) in &mut self.table {
            if let Role::Data(data) = &mut lane.role
                && data.owner.is_whole()
                && !data.is_halted()
                && !std::mem::replace(&mut data.has_chores_due, true)
            {
                data.chores.tolerated_bytes = (self.limits.tolerated_bytes / data_lanes) as u32;
                self.chores.due.push_back(id);
            }
        }
    }

    pub(super) fn do_chores(&mut self, terms: Terms, busy: Duration, peers: &mut Peers) {
        let slice = self.chores.pace.begin_turn(terms.now, busy);
        if self.chores.due.is_empty() {
            return;
        }
        let mut unsaved = std::mem::take(&mut self.chores.unsaved);
        unsaved.retain(|step| self.judge(step) == Verdict::Pending);
        self.chores.unsaved = unsaved;
        if let Some(slice) = slice {
            let took = self.tend_for(slice, terms, peers);
            self.chores.pace.handle_slice(terms.now, took);
        }
    }

    /// Does steps until `slice` is over, and tells how long they took.
    fn tend_for(&mut self, slice: Duration, terms: Terms, peers: &mut Peers) -> Duration {
        let terms = Terms { care: Care::Always, ..terms };
        let unsaved_steps = UNSAVED_STEPS + slice.div_duration_f32(SLICE_A_STEP) as usize;
        let stopwatch_us = self.chores.stopwatch_us;
        let (began_us, mut took) = (stopwatch_us(), Duration::ZERO);
        let mut streak = 0;
        for _ in 0..LOOKS_A_TURN {
            if took >= slice || !self.chores.has_room(unsaved_steps) {
                break;
            }
            let backlog = self.tend(self.chores.due[0], terms, peers);
            took = Duration::from_micros(stopwatch_us() - began_us);
            streak += 1;
            if backlog == Backlog::Clear || streak == STEPS_IN_A_ROW || took >= slice {
                self.chores.move_on(backlog);
                streak = 0;
            }
        }
        took
    }

    /// Does one step in a lane. One that cannot be done waits for the next tick.
    fn tend(&mut self, id: LaneId, terms: Terms, peers: &mut Peers) -> Backlog {
        let Some(data) = self.data_mut(id) else { return Backlog::Clear };
        let (mut chores, before) = (data.chores.clone(), data.owner.position());
        let mut backlog = Backlog::Clear;
        let outcome = self.run_transaction(id, terms, peers, &mut |keys| {
            backlog = keys.tend(&mut chores)?;
            Ok(())
        });
        let Some(data) = self.data_mut(id) else { return Backlog::Clear };
        data.has_chores_due = backlog == Backlog::Pressing && outcome.is_ok();
        let Ok(condition) = outcome else { return Backlog::Clear };
        data.chores = chores;
        let changed = data.owner.position() > before;
        self.chores.unsaved.extend(condition.filter(|_| changed));
        backlog
    }
}

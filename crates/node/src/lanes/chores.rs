//! Giving each data lane its turns at expiry and compaction, between clients' requests.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::LaneId;
use keyspace::Backlog;
use stripe::Care;

use super::{Condition, Lanes, Role, Terms, Verdict};
use crate::peers::Peers;

/// The most lanes that a turn looks at. Most have nothing to do.
const LOOKS_A_TURN: usize = 16;
/// A turn has one step, and another for each of these that clients have taken of it. So chores add
/// little to a short turn, and keep up with a node that is flat out.
const BUSY_A_STEP: Duration = Duration::from_micros(400);
const MOST_STEPS: usize = 8;

#[derive(Default)]
pub struct ChoreQueue {
    due: VecDeque<LaneId>,
    unsaved: Vec<Condition>,
}

impl ChoreQueue {
    pub fn is_ready(&self) -> bool {
        self.is_ready_for(1)
    }

    /// Two turns' steps may be unsaved at once. Clients' writes queue behind them.
    fn is_ready_for(&self, steps: usize) -> bool {
        !self.due.is_empty() && self.unsaved.len() < 2 * steps
    }
}

impl Lanes {
    /// Gives every whole lane a turn. A step that is still unsaved holds up the others no longer.
    pub(super) fn queue_chores(&mut self) {
        self.chores.unsaved.clear();
        for (&id, lane) in &mut self.table {
            if let Role::Data(data) = &mut lane.role
                && data.owner.is_whole()
                && !data.is_halted()
                && !std::mem::replace(&mut data.has_chores_due, true)
            {
                self.chores.due.push_back(id);
            }
        }
    }

    pub(super) fn do_chores(&mut self, terms: Terms, busy: Duration, peers: &mut Peers) {
        let mut unsaved = std::mem::take(&mut self.chores.unsaved);
        unsaved.retain(|step| self.judge(step) == Verdict::Pending);
        self.chores.unsaved = unsaved;

        let terms = Terms { care: Care::Always, leased: true, ..terms };
        let steps = MOST_STEPS.min(1 + busy.div_duration_f32(BUSY_A_STEP) as usize);
        let mut done = 0;
        for _ in 0..LOOKS_A_TURN {
            if done == steps || !self.chores.is_ready_for(steps) {
                return;
            }
            let Some(id) = self.chores.due.pop_front() else { return };
            done += usize::from(self.tend(id, terms, peers));
        }
    }

    /// Does one step in a lane, and tells whether there was anything to do.
    fn tend(&mut self, id: LaneId, terms: Terms, peers: &mut Peers) -> bool {
        let Some(data) = self.data_mut(id) else { return false };
        let (mut chores, before) = (data.chores.clone(), data.owner.position());
        let mut backlog = Backlog::Clear;
        let outcome = self.transact(id, terms, peers, &mut |keys| {
            backlog = keys.tend(&mut chores)?;
            Ok(())
        });
        let Some(data) = self.data_mut(id) else { return false };
        let (changed, pressing) = (data.owner.position() > before, backlog == Backlog::Pressing);
        data.has_chores_due = pressing && outcome.is_ok();
        let Ok(condition) = outcome else { return false };
        data.chores = chores;
        self.chores.due.extend(pressing.then_some(id));
        self.chores.unsaved.extend(condition.filter(|_| changed));
        changed || pressing
    }
}

//! Checks every data page against its checksum, over and over, with no help from other nodes.
//!
//! A read checks only its own pages, so this bounds how long damage to the others can go unnoticed. A
//! cursor goes through the data lanes at the speed that covers them all in [`page_check_pass`].
//! Each turn of the loop checks the pages that have fallen due since the last, so the work neither
//! yields to load nor comes in bursts. Two checks of one page are at most two passes apart.
//!
//! [`page_check_pass`]: crate::memory::limits::NodeLimits::page_check_pass

use std::time::Duration;

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::{LaneId, MonoTime};
use probes::{Rule, follows_rule};

use crate::jobs::{Job, JobTable, TurnBudget};
use crate::lanes::table::LaneTable;
use crate::load::NodeLoad;

/// Between ticks, the check waits until this many pages are due (journal/043).
const STEP_PAGES: f64 = 256.0;
/// A node that was stalled for longer than this does not make up for the rest.
const MAX_CATCH_UP: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct PageCheckScheduler {
    /// The lanes that this pass has yet to finish. The cursor is in the last.
    pending: Vec<LaneId>,
    next_page: u32,
    /// The speed never falls during a pass, so that lanes which shrink do not hold up the others.
    pages_per_s: f64,
    due_pages: f64,
    ran_at: MonoTime,
    next_at: MonoTime,
    pub passes: u64,
    pub checked_bytes: u64,
}

impl Job for PageCheckScheduler {
    /// When the next step is due, if that is before the next tick.
    fn deadline(&self, _: &LaneTable, _: NodeLoad, _: MonoTime) -> Option<MonoTime> {
        (self.next_at - self.ran_at < HEARTBEAT_INTERVAL).then_some(self.next_at)
    }

    /// Raises the speed if the lanes have grown, and makes a step due.
    fn tick(&mut self, table: &mut JobTable<'_>) {
        self.pages_per_s = self.pages_per_s.max(pages_per_s(table));
        self.next_at = table.clocks.instant;
    }

    /// Checks the pages that are due. [check-every-page]
    fn step(&mut self, table: &mut JobTable<'_>, _: TurnBudget) {
        let now = table.clocks.instant;
        if now < self.next_at {
            return;
        }
        let elapsed = (now - std::mem::replace(&mut self.ran_at, now)).min(MAX_CATCH_UP);
        self.due_pages += self.pages_per_s * elapsed.as_secs_f64();
        let step_s = (STEP_PAGES / self.pages_per_s).min(HEARTBEAT_INTERVAL.as_secs_f64());
        self.next_at = now + Duration::from_secs_f64(step_s);

        while self.due_pages >= 1.0 && follows_rule(Rule::CheckEveryPage) {
            match self.pending.last() {
                Some(&lane) => self.check_lane(table, lane),
                None => self.begin_pass(table),
            }
        }
    }
}

impl PageCheckScheduler {
    fn check_lane(&mut self, table: &mut JobTable<'_>, id: LaneId) {
        let wanted = self.due_pages as u32;
        let checked = table.data_mut(id).map_or(0, |(data, mut io)| {
            data.owner_mut().check_pages(self.next_page, wanted, &mut io)
        });
        self.due_pages -= f64::from(checked);
        self.checked_bytes += u64::from(checked) << table.limits().geometry.page_shift;
        self.next_page += checked;
        if checked < wanted {
            self.pending.pop();
            self.next_page = 0;
            self.passes += u64::from(self.pending.is_empty());
        }
    }

    /// Beginning a pass counts as one page, so that a node with no pages does not spin.
    fn begin_pass(&mut self, table: &LaneTable) {
        self.pending = table.data_lanes().map(|(id, _)| id).collect();
        self.pages_per_s = pages_per_s(table);
        self.due_pages -= 1.0;
    }
}

/// The speed that covers the data lanes, at their present sizes, in one pass.
fn pages_per_s(table: &LaneTable) -> f64 {
    let pages: u64 = table.data_lanes().map(|(_, data)| u64::from(data.owner().page_count())).sum();
    (pages + 1) as f64 / table.limits().page_check_pass.as_secs_f64()
}

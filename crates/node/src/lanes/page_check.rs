//! Checking every data page against its checksum, over and over, with no help from other nodes.
//!
//! A plain read does not check its pages, so this bounds how long a flipped bit can be served. A
//! cursor goes through the data lanes at the speed that covers them all in [`Limits::page_check_pass`].
//! Each turn of the loop checks the pages that have fallen due since the last, so the work neither
//! yields to load nor comes in bursts. Two checks of one page are at most two passes apart.
//!
//! [`Limits::page_check_pass`]: crate::limits::NodeLimits::page_check_pass

use std::time::Duration;

use cluster::{HEARTBEAT_INTERVAL, LaneId, MonoTime};
use probes::{Rule, follows_rule};

use super::{LaneRole, LaneTable};
use crate::peers::PeerLinks;

/// Between ticks, the check waits until this many pages are due (journal/043).
const STEP_PAGES: f64 = 256.0;
/// A node that was stalled for longer than this does not make up for the rest.
const MAX_CATCH_UP: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct PageCheck {
    /// The lanes that this pass has yet to finish. The cursor is in the last.
    pending: Vec<LaneId>,
    next_page: u32,
    /// It never falls during a pass, so that lanes which shrink do not hold up the others.
    pages_per_s: f64,
    due_pages: f64,
    ran_at: MonoTime,
    next_at: MonoTime,
    pub passes: u64,
    pub checked_bytes: u64,
}

impl PageCheck {
    /// When the next step is due, if that is before the next tick.
    pub fn deadline(&self) -> Option<MonoTime> {
        (self.next_at - self.ran_at < HEARTBEAT_INTERVAL).then_some(self.next_at)
    }
}

impl LaneTable {
    /// Adjusts the speed to the lanes' sizes.
    pub(super) fn tick_page_check(&mut self, now: MonoTime) {
        let pages_per_s = self.page_check_speed();
        let check = &mut self.page_check;
        (check.pages_per_s, check.next_at) = (check.pages_per_s.max(pages_per_s), now);
    }

    /// Checks the pages that are due. [check-every-page]
    pub(super) fn check_pages(&mut self, now: MonoTime, peers: &mut PeerLinks) {
        let check = &mut self.page_check;
        if now < check.next_at {
            return;
        }
        let elapsed = (now - std::mem::replace(&mut check.ran_at, now)).min(MAX_CATCH_UP);
        check.due_pages += check.pages_per_s * elapsed.as_secs_f64();
        let step_s = (STEP_PAGES / check.pages_per_s).min(HEARTBEAT_INTERVAL.as_secs_f64());
        check.next_at = now + Duration::from_secs_f64(step_s);

        while self.page_check.due_pages >= 1.0 && follows_rule(Rule::CheckEveryPage) {
            match self.page_check.pending.last() {
                Some(&lane) => self.check_pages_of(lane, peers),
                None => self.begin_page_check_pass(),
            }
        }
    }

    fn check_pages_of(&mut self, id: LaneId, peers: &mut PeerLinks) {
        let check = &mut self.page_check;
        let wanted = check.due_pages as u32;
        let checked = match self
            .table
            .get_mut(&id)
            .map(|lane| lane.role_and_io(peers, &mut self.resources))
        {
            Some((LaneRole::Data(data), mut io)) => {
                data.owner.check_pages(check.next_page, wanted, &mut io)
            }
            _ => 0,
        };
        check.due_pages -= f64::from(checked);
        check.checked_bytes += u64::from(checked) << self.limits.geometry.page_shift;
        check.next_page += checked;
        if checked < wanted {
            check.pending.pop();
            check.next_page = 0;
            check.passes += u64::from(check.pending.is_empty());
        }
    }

    /// Beginning a pass counts as one page, so that a node with no pages does not spin.
    fn begin_page_check_pass(&mut self) {
        let data_lanes = self.table.iter().filter(|(_, lane)| lane.data().is_some());
        self.page_check.pending = data_lanes.map(|(&id, _)| id).collect();
        self.page_check.pages_per_s = self.page_check_speed();
        self.page_check.due_pages -= 1.0;
    }

    fn page_check_speed(&self) -> f64 {
        let owners = self.table.values().filter_map(|lane| Some(&lane.data()?.owner));
        let pages: u64 = owners.map(|owner| u64::from(owner.page_count())).sum();
        (pages + 1) as f64 / self.limits.page_check_pass.as_secs_f64()
    }

    /// Whether some data page would fail its checksum, and is still being served.
    pub fn has_unnoticed_damage(&self) -> bool {
        self.table.values().filter_map(|lane| lane.data()).any(|it| it.owner.has_unnoticed_damage())
    }
}

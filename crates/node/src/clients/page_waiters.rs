//! The connections whose first request waits for a page to be decoded.
//!
//! A lane that is being rebuilt has thousands of events a second, and as many waiters. So these connections sleep
//! through its events until their own page has come. A tick or a new map still wakes them all, which is how their
//! deadlines are kept.

use cluster::LaneId;
use rustc_hash::FxHashMap;

use super::ClientConns;
use crate::ConnId;
use crate::lanes::LaneTable;

#[derive(Default)]
pub struct PageWaiters {
    /// An entry may outlive its wait until the next tick, which only wakes its connection once more.
    by_lane: FxHashMap<LaneId, Vec<(u32, ConnId)>>,
}

impl PageWaiters {
    pub fn push(&mut self, lane: LaneId, page: u32, conn: ConnId) {
        self.by_lane.entry(lane).or_default().push((page, conn));
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_lane.is_empty()
    }
}

impl ClientConns {
    /// Wakes the connections whose pages `lane` no longer awaits, in the order in which they began to wait.
    #[cold]
    pub(super) fn wake_for_pages(&mut self, lane: LaneId, lanes: &LaneTable) {
        let Some(waiters) = self.runner.page_waiters.by_lane.get_mut(&lane) else { return };
        let is_awaited = lanes.awaited_pages(lane);
        for (_, conn) in waiters.extract_if(.., |&mut (page, _)| !is_awaited(page)) {
            if let Some(client_conn) = self.conns.get_mut(&conn) {
                client_conn.awaits_page = false;
                client_conn.wake(conn, &mut self.woken);
            }
        }
    }

    pub(super) fn wake_all_page_waiters(&mut self) {
        for (_, conn) in self.runner.page_waiters.by_lane.drain().flat_map(|(_, waiters)| waiters) {
            if let Some(client_conn) = self.conns.get_mut(&conn) {
                client_conn.awaits_page = false;
                client_conn.wake(conn, &mut self.woken);
            }
        }
    }
}

//! Ends the watches on a lane before a planned change of its owner (journal/733).
//!
//! Stock clients cannot carry a watch to another node, and ioredis runs the transaction there without it. So a
//! controller gives notice first. The node holds new watches on the lane, and reports when the open ones have ended.

use std::collections::BTreeMap;

use cluster::timeouts::{LEAVING_LANE_HOLD, LEAVING_LANE_REPORT_PERIOD, OPEN_WATCH_TIMEOUT};
use cluster::{ClusterMap, LaneId, MonoTime, NodeId};
use commands::CommandEngine;
use rustc_hash::FxHashSet;

#[derive(Default)]
pub struct LeavingLanes {
    /// A node whose clients have never used `WATCH` needs no notice.
    has_seen_watch: bool,
    notices: BTreeMap<LaneId, Notice>,
    is_report_due: bool,
}

struct Notice {
    given_at: MonoTime,
    have_watches_ended: bool,
}

impl LeavingLanes {
    pub fn handle_notice(&mut self, lane: LaneId, now: MonoTime) {
        // A controller repeats its notice until it has the report, which must not prolong the wait.
        if self.notices.get(&lane).is_none_or(|it| now - it.given_at >= LEAVING_LANE_REPORT_PERIOD)
        {
            self.notices.insert(lane, Notice { given_at: now, have_watches_ended: false });
        }
    }

    /// A client wants to begin a watch on `lane`. Returns whether it may now.
    pub fn admit_watch(&mut self, lane: LaneId) -> bool {
        self.is_report_due |= !self.has_seen_watch;
        self.has_seen_watch = true;
        !self.notices.contains_key(&lane)
    }

    /// Follows the notices, and returns whether the controllers should have a heartbeat at once.
    #[inline]
    pub fn review(
        &mut self,
        engine: &CommandEngine,
        map: Option<&ClusterMap>,
        id: NodeId,
        now: MonoTime,
    ) -> bool {
        if let Some(map) = map.filter(|_| !self.notices.is_empty()) {
            let is_own =
                |lane| map.slots.iter().any(|it| it.lane == lane) && map.owner(lane).node == id;
            self.notices.retain(|&lane, it| now - it.given_at < LEAVING_LANE_HOLD && is_own(lane));
            self.note_ended_watches(engine, map, now);
        }
        std::mem::take(&mut self.is_report_due)
    }

    fn note_ended_watches(&mut self, engine: &CommandEngine, map: &ClusterMap, now: MonoTime) {
        if self.notices.values().all(|it| it.have_watches_ended) {
            return;
        }
        let watched = FxHashSet::from_iter(engine.watched_slots().map(|slot| map.lane_of(slot)));
        for (lane, notice) in self.notices.iter_mut().filter(|(_, it)| !it.have_watches_ended) {
            notice.have_watches_ended =
                !watched.contains(lane) || now - notice.given_at >= OPEN_WATCH_TIMEOUT;
            self.is_report_due |= notice.have_watches_ended;
        }
    }

    /// See [`Heartbeat::unwatched_lanes`](cluster::Heartbeat::unwatched_lanes).
    pub fn report(&self, now: MonoTime) -> Option<Vec<LaneId>> {
        let is_reported =
            |it: &Notice| it.have_watches_ended && now - it.given_at < LEAVING_LANE_REPORT_PERIOD;
        let lanes = self.notices.iter().filter(|(_, it)| is_reported(it)).map(|(&lane, _)| lane);
        self.has_seen_watch.then(|| lanes.collect())
    }
}

//! Ends the watches on a lane before a planned change of its owner (journal/733 and journal/841).
//!
//! Stock clients cannot carry a watch to another node, and ioredis runs the transaction there without it. So a
//! controller gives notice first. The node holds new watches on the lane, and reports when the open ones have ended.
//! A node that is told to stop does the same for all its lanes.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::timeouts::{
    LEAVING_LANE_HOLD, LEAVING_LANE_REPORT_PERIOD, OPEN_WATCH_TIMEOUT, UNPINNED_WATCH_TIMEOUT,
    WATCH_UNMARK_DELAY,
};
use cluster::{ClusterMap, HashSlot, LaneId, MonoTime, NodeId};
use rustc_hash::FxHashMap;

/// A lane stays this long after its last watch. go-redis keeps its connection for the rest of a `Watch` callback
/// after `EXEC`, and follows no redirection there.
const AFTERMATH: Duration = Duration::from_millis(30);
/// Finding the open watches takes a look at every client.
const REVIEW_INTERVAL: Duration = Duration::from_millis(2);

// The next owner would take a watch for lost if its mark was still in the lane.
const _: () = assert!(2 * WATCH_UNMARK_DELAY.as_micros() <= AFTERMATH.as_micros());

/// What becomes of a watch if its lane leaves, from the least harm to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WatchKind {
    /// Its transaction comes on the same connection, and fails cleanly.
    Pinned,
    /// It has a mark, since its transaction goes to the next owner. That can only call the transaction uncertain.
    Marked,
}

/// The lanes of a node that are about to leave.
#[derive(Default)]
pub struct LeavingLanes {
    /// A node whose clients have never used `WATCH` needs no notice.
    has_seen_watch: bool,
    notices: BTreeMap<LaneId, WatchWait>,
    /// The wait of a stopping node, until that is over.
    stop: Option<WatchWait>,
    next_review: MonoTime,
    is_report_due: bool,
}

/// The wait for the watches on one lane, or on all.
struct WatchWait {
    began_at: MonoTime,
    /// Since when new watches have been held. They are let in again while a slow one is waited for.
    holding_since: Option<MonoTime>,
    watched_at: MonoTime,
    ended_at: Option<MonoTime>,
}

impl WatchWait {
    fn new(now: MonoTime) -> Self {
        Self { began_at: now, holding_since: Some(now), watched_at: now, ended_at: None }
    }

    fn has_ended(&self) -> bool {
        self.ended_at.is_some()
    }

    fn has_been_over_for(&self, span: Duration, now: MonoTime) -> bool {
        self.ended_at.is_some_and(|at| now - at >= span)
    }

    fn is_holding(&self, now: MonoTime) -> bool {
        self.holding_since.is_some() && !self.has_been_over_for(LEAVING_LANE_HOLD, now)
    }

    /// `open` is the open watch that would suffer most if its lane left.
    fn advance(&mut self, open: Option<WatchKind>, now: MonoTime) {
        if open.is_some() {
            self.watched_at = now;
        }
        let must_outwait =
            open == Some(WatchKind::Marked) && now - self.began_at < UNPINNED_WATCH_TIMEOUT;
        let is_hold_over =
            self.holding_since.is_some_and(|since| now - since >= OPEN_WATCH_TIMEOUT);
        match self.holding_since {
            None if must_outwait => {}
            None => self.holding_since = Some(now),
            Some(_) if is_hold_over && must_outwait => self.holding_since = None,
            Some(_) if is_hold_over || now - self.watched_at >= AFTERMATH => {
                self.ended_at = Some(now)
            }
            Some(_) => {}
        }
    }
}

impl LeavingLanes {
    /// A controller means to move `lane`.
    pub fn handle_notice(&mut self, lane: LaneId, now: MonoTime) {
        // A controller repeats its notice until it has the report, which must not prolong the wait.
        if self
            .notices
            .get(&lane)
            .is_none_or(|it| it.has_been_over_for(LEAVING_LANE_REPORT_PERIOD, now))
        {
            self.notices.insert(lane, WatchWait::new(now));
        }
    }

    /// The node has been told to stop, so all its lanes are about to leave.
    pub fn begin_stop(&mut self, now: MonoTime) {
        self.stop = Some(WatchWait::new(now));
    }

    /// Returns whether a stopping node has waited long enough for its clients' watches.
    pub fn advance_stop(
        &mut self,
        watches: impl Iterator<Item = (HashSlot, WatchKind)>,
        now: MonoTime,
    ) -> bool {
        if let Some(wait) = &mut self.stop {
            wait.advance(watches.map(|(_, kind)| kind).max(), now);
        }
        self.stop.take_if(|wait| wait.has_ended());
        self.stop.is_none()
    }

    /// A client wants to begin a watch on `lane`. Returns whether it may now.
    pub fn admit_watch(&mut self, lane: LaneId, now: MonoTime) -> bool {
        self.is_report_due |= !self.has_seen_watch;
        self.has_seen_watch = true;
        self.notices.get(&lane).into_iter().chain(&self.stop).all(|it| !it.is_holding(now))
    }

    /// Follows the notices, and returns whether the controllers should have a heartbeat at once.
    #[inline]
    pub fn review(
        &mut self,
        watches: impl Iterator<Item = (HashSlot, WatchKind)>,
        map: Option<&ClusterMap>,
        id: NodeId,
        now: MonoTime,
    ) -> bool {
        if !self.notices.is_empty() && now >= self.next_review {
            self.next_review = now + REVIEW_INTERVAL;
            let is_own = |lane| map.and_then(|it| it.holder(lane)).is_some_and(|it| it.node == id);
            self.notices
                .retain(|&lane, it| !it.has_been_over_for(LEAVING_LANE_HOLD, now) && is_own(lane));
            if let Some(map) = map {
                self.advance_notices(watches, map, now);
            }
        }
        std::mem::take(&mut self.is_report_due)
    }

    /// When [`Self::review`] may have news, though no client sends anything.
    pub fn deadline(&self) -> Option<MonoTime> {
        self.notices.values().any(|it| !it.has_ended()).then(|| self.next_review + REVIEW_INTERVAL)
    }

    fn advance_notices(
        &mut self,
        watches: impl Iterator<Item = (HashSlot, WatchKind)>,
        map: &ClusterMap,
        now: MonoTime,
    ) {
        if self.notices.values().all(|it| it.has_ended()) {
            return;
        }
        let mut by_lane = FxHashMap::<LaneId, WatchKind>::default();
        for (slot, kind) in watches {
            let open = by_lane.entry(map.lane_of(slot)).or_insert(kind);
            *open = kind.max(*open);
        }
        for (lane, wait) in self.notices.iter_mut().filter(|(_, it)| !it.has_ended()) {
            wait.advance(by_lane.get(lane).copied(), now);
            self.is_report_due |= wait.has_ended();
        }
    }

    /// See [`Heartbeat::unwatched_lanes`](cluster::Heartbeat::unwatched_lanes).
    pub fn report(&self, now: MonoTime) -> Option<Vec<LaneId>> {
        let is_reported = |it: &WatchWait| {
            it.has_ended() && !it.has_been_over_for(LEAVING_LANE_REPORT_PERIOD, now)
        };
        let lanes = self.notices.iter().filter(|(_, it)| is_reported(it)).map(|(&lane, _)| lane);
        self.has_seen_watch.then(|| lanes.collect())
    }
}

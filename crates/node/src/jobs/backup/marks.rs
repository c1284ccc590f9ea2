//! Renews this node's [`Mark`], and follows those of the other owners.
//!
//! A node cannot tell by itself that its store has been swapped for a copy. But there it sees no new mark
//! of the others', and they see none of its own, even if the copy is kept up to date from theirs.

use std::collections::BTreeMap;
use std::time::Duration;

use backup::{LogName, Mark};
use cluster::{ClusterMap, LaneId, MemberState, MonoTime, NodeId};

/// An owner is unseen once its mark has stood still through this many of this node's periods. They are
/// counted, and not timed, so that a pause or a store that hangs accuses nobody.
const UNSEEN_PERIODS: u32 = 3;

pub struct MarkWatcher {
    /// This node's mark, once it has made one.
    own: Option<Mark>,
    period_began_at: MonoTime,
    /// When the latest listing began that has been recorded.
    listed_at: MonoTime,
    /// The owners that are renewing their marks, as far as the map can tell.
    sightings: BTreeMap<NodeId, Sighting>,
}

#[derive(Clone, Copy)]
struct Sighting {
    mark: Option<Mark>,
    /// How many periods have begun since the mark last changed.
    periods: u32,
    /// The owner has written to this node's store at or after this time, or only then became an owner.
    shared_at: MonoTime,
}

impl MarkWatcher {
    pub fn new(now: MonoTime) -> Self {
        Self {
            own: None,
            period_began_at: MonoTime::default(),
            listed_at: now,
            sightings: BTreeMap::new(),
        }
    }

    pub fn follow_map(&mut self, map: &ClusterMap, now: MonoTime) {
        let is_served = |&lane: &LaneId| {
            let is_closed =
                map.settings.restore.as_ref().is_some_and(|it| it.closed.contains(lane));
            !is_closed && !map.stripe(lane.stripe).halted
        };
        let owners =
            map.slots.iter().map(|it| it.lane).filter(is_served).map(|it| map.owner(it).node);
        let is_up =
            |node: &NodeId| map.members.get(node).is_some_and(|it| it.state == MemberState::Up);
        let first = Sighting { mark: None, periods: 0, shared_at: now };
        let sighting = |node| (node, self.sightings.get(&node).copied().unwrap_or(first));
        self.sightings = owners.filter(is_up).map(sighting).collect();
    }

    /// The owner that keeps a bucket's beacon.
    pub fn keeper(&self) -> Option<NodeId> {
        self.sightings.keys().next().copied()
    }

    /// Whether the mark must be renewed: for a new `round`, and once in each `period`.
    pub fn is_due(&self, round: u64, period: Duration, now: MonoTime) -> bool {
        self.own.is_none_or(|it| it.round != round) || now - self.period_began_at >= period
    }

    /// The mark for a survey that begins `now`, and whether it is new.
    pub fn renew(
        &mut self,
        log: LogName,
        round: u64,
        period: Duration,
        now: MonoTime,
    ) -> (Mark, bool) {
        let is_new = self.is_due(round, period, now);
        if now - self.period_began_at >= period {
            self.period_began_at = now;
            self.sightings.values_mut().for_each(|it| it.periods = it.periods.saturating_add(1));
        }
        let number = self.own.map_or(0, |it| it.number + u64::from(is_new));
        (*self.own.insert(Mark { log, number, round }), is_new)
    }

    /// Records the marks in a listing that `began_at` this time.
    pub fn record(&mut self, marks: &BTreeMap<NodeId, Mark>, began_at: MonoTime) {
        for (node, sighting) in &mut self.sightings {
            if let Some(&mark) = marks.get(node).filter(|&&it| Some(it) != sighting.mark) {
                // A mark that has changed was written after the last listing began. The first may have any age.
                let shared_at = sighting.mark.map_or(sighting.shared_at, |_| self.listed_at);
                *sighting = Sighting { mark: Some(mark), periods: 0, shared_at };
            }
        }
        self.listed_at = began_at;
    }

    /// Whatever had gone wrong with the store by this time, a listing would have shown.
    pub fn checked_at(&self) -> MonoTime {
        self.sightings.values().map(|it| it.shared_at).fold(self.listed_at, MonoTime::min)
    }

    pub fn have_most_written_since(&self, time: MonoTime) -> bool {
        2 * self.sightings.values().filter(|it| it.shared_at >= time).count() > self.sightings.len()
    }

    /// Whether every owner has written to this store since `round` began.
    pub fn have_all_reached(&self, round: u64) -> bool {
        self.sightings.values().all(|it| it.mark.is_some_and(|it| it.round >= round))
    }

    /// The owners whose marks have stood still. A node that is not among the owners has stopped looking.
    pub fn unseen_owners(&self) -> impl Iterator<Item = NodeId> {
        let is_owner = self.own.is_some_and(|it| self.sightings.contains_key(&it.log.node));
        let unseen =
            self.sightings.iter().filter(move |(_, it)| is_owner && it.periods > UNSEEN_PERIODS);
        unseen.map(|(&node, _)| node)
    }

    pub fn are_most_unseen(&self) -> bool {
        2 * self.unseen_owners().count() > self.sightings.len()
    }
}

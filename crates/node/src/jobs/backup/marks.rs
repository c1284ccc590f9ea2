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

#[derive(Default)]
pub struct MarkWatcher {
    /// This node's mark, once it has made one.
    own: Option<Mark>,
    period_began_at: MonoTime,
    /// The owners that are renewing their marks, as far as the map can tell.
    sightings: BTreeMap<NodeId, Sighting>,
}

#[derive(Clone, Copy, Default)]
struct Sighting {
    mark: Option<Mark>,
    /// How many periods have begun since the mark last changed.
    periods: u32,
}

impl MarkWatcher {
    pub fn follow_map(&mut self, map: &ClusterMap) {
        let is_served = |&lane: &LaneId| {
            let is_closed =
                map.settings.restore.as_ref().is_some_and(|it| it.closed.contains(lane));
            !is_closed && !map.stripe(lane.stripe).halted
        };
        let owners =
            map.slots.iter().map(|it| it.lane).filter(is_served).map(|it| map.owner(it).node);
        let is_up =
            |node: &NodeId| map.members.get(node).is_some_and(|it| it.state == MemberState::Up);
        let sighting = |node| (node, self.sightings.get(&node).copied().unwrap_or_default());
        self.sightings = owners.filter(is_up).map(sighting).collect();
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

    pub fn record(&mut self, marks: &BTreeMap<NodeId, Mark>) {
        for (node, sighting) in &mut self.sightings {
            if let Some(&mark) = marks.get(node).filter(|&&it| Some(it) != sighting.mark) {
                *sighting = Sighting { mark: Some(mark), periods: 0 };
            }
        }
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

//! How long a node that has been unreachable or slow must behave before it is given lanes again.
//!
//! A plain timer would hand lanes back across a link that is still broken. So a probation is served
//! only while the node is heard and its peers, which go on probing it, have no complaint. It doubles
//! with each relapse, so that a node that is well only while it has no lanes causes ever rarer moves.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::timeouts::{PROBATION_PERIOD, RELAPSE_MEMORY, SLOWNESS_WINDOW};
use cluster::{MonoTime, NodeId, PodId};

/// Why a node is on probation. Relapses are counted for each distinct value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ProbationCause {
    /// This node was silent or blamed, and is heard again.
    Unreachable(NodeId),
    /// A host of this pod was slow. Load that follows the lanes makes one host slow after another, so
    /// each of them counts as a relapse.
    Slow(PodId),
}

impl ProbationCause {
    /// From 1 s to 8 s for a node that protection may be waiting for, and from 4 s to 512 s for a
    /// slow one, which is used anyway if protection needs it.
    fn period(self, relapses: u32) -> Duration {
        let doublings = match self {
            Self::Unreachable(_) => relapses.min(3),
            Self::Slow(_) => 2 + relapses.min(7),
        };
        PROBATION_PERIOD * (1 << doublings)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Probations {
    /// When each cause last began a probation, and how many it had begun shortly before that.
    relapses: BTreeMap<ProbationCause, (MonoTime, u32)>,
    well: Streaks<(NodeId, ProbationCause)>,
}

impl Probations {
    /// Notes that the map has put a node on probation.
    pub fn begin(&mut self, cause: ProbationCause, now: MonoTime) {
        self.relapses.retain(|_, &mut (at, _)| now - at < RELAPSE_MEMORY);
        let relapses = self.relapses.get(&cause).map_or(0, |&(_, count)| count + 1);
        self.relapses.insert(cause, (now, relapses));
    }

    /// Notes that the node is heard and behaves, and returns whether it has done so for long enough.
    pub fn serve(&mut self, node: NodeId, cause: ProbationCause, now: MonoTime) -> bool {
        let relapses = self.relapses.get(&cause).map_or(0, |&(_, count)| count);
        self.well.extend((node, cause), now) >= cause.period(relapses)
    }

    /// Discards the time that the node has served.
    pub fn restart(&mut self, node: NodeId, cause: ProbationCause) {
        self.well.0.remove(&(node, cause));
    }
}

/// When each of some things was first and last seen, with no gap of [`SLOWNESS_WINDOW`]. Shorter gaps
/// are forgiven, since on a crowded machine a node or the controller misses a moment every few seconds.
#[derive(Debug)]
pub(crate) struct Streaks<K>(BTreeMap<K, (MonoTime, MonoTime)>);

impl<K> Default for Streaks<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> Streaks<K> {
    /// Notes that `key` is seen, and returns the length of its streak.
    pub fn extend(&mut self, key: K, now: MonoTime) -> Duration {
        if !self.is_running(&key, now) {
            self.0.retain(|_, &mut (_, last)| now - last < SLOWNESS_WINDOW);
        }
        let (first, last) = self.0.entry(key).or_insert((now, now));
        *last = now;
        now - *first
    }

    pub fn is_running(&self, key: &K, now: MonoTime) -> bool {
        self.0.get(key).is_some_and(|&(_, last)| now - last < SLOWNESS_WINDOW)
    }
}

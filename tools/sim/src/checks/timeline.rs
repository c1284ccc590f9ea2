//! The map has one timeline: each version has one successor, whatever becomes of the store.
//!
//! Only one thing can end a timeline. The store loses its last versions, and the simulator itself destroys the
//! memory of every node that had voted for them or received them. Nothing is then left that could tell of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cluster::{ClusterId, ClusterMap, MapVersion, NodeId};

use super::{FailureRecord, Violation};

#[derive(Default)]
pub struct Timeline {
    /// Every map that the store has ever had.
    stored: BTreeMap<(ClusterId, MapVersion), Arc<ClusterMap>>,
    /// Each version, with the nodes that have voted for it or received it.
    witnesses: BTreeSet<(MapVersion, NodeId)>,
}

impl Timeline {
    pub fn note_vote(&mut self, voter: NodeId, version: MapVersion) {
        self.witnesses.insert((version, voter));
    }

    /// The version before `map`, if `map` is its direct successor and has never been stored.
    pub fn base_of_unstored(&self, map: &ClusterMap) -> Option<Arc<ClusterMap>> {
        let earlier = self.stored.range(..=(map.cluster, map.version())).rev().map(|(_, it)| it);
        let base = { earlier }.find(|it| map.descends_from(it))?;
        let is_successor =
            base.version() != map.version() && map.history.between(base.version()).is_empty();
        is_successor.then(|| base.clone())
    }

    /// Checks a version that a controller has just sent. Only nodes may go on without the store.
    pub fn check_announced(&self, version: (ClusterId, MapVersion)) -> Result<(), Violation> {
        match self.stored.contains_key(&version) {
            true => Ok(()),
            false => Err(Violation::Forked(version.1, "was sent by a controller, but not stored")),
        }
    }

    /// Checks a map that a node has just received.
    pub fn check_received(&mut self, node: NodeId, map: &ClusterMap) -> Result<(), Violation> {
        self.witnesses.insert((map.version(), node));
        match self.stored.get(&(map.cluster, map.version())) {
            Some(stored) if stored.stripes == map.stripes => Ok(()),
            _ => Err(Violation::Forked(map.version(), "was sent to a node, but not stored")),
        }
    }

    /// Checks a `map` that has just been stored against the `newest` one so far.
    pub fn check_stored(
        &mut self,
        map: &Arc<ClusterMap>,
        newest: Option<&ClusterMap>,
        failures: &FailureRecord,
    ) -> Result<(), Violation> {
        let first = self.stored.entry((map.cluster, map.version())).or_insert_with(|| map.clone());
        if first != map {
            return Err(Violation::Forked(map.version(), "has been stored with other contents"));
        }
        let rival = newest.filter(|newest| are_rivals(newest, map));
        if rival.is_some_and(|rival| self.is_remembered(rival, map, failures)) {
            return Err(Violation::Forked(map.version(), "lacks a version that a node remembers"));
        }
        Ok(())
    }

    /// Whether some node has kept its memory of a version that `newest` has passed through, and `other` has not.
    pub fn is_remembered(
        &self,
        newest: &ClusterMap,
        other: &ClusterMap,
        failures: &FailureRecord,
    ) -> bool {
        self.witnesses.iter().any(|&(version, node)| {
            newest.history.includes(version)
                && !other.history.includes(version)
                && failures.remembers_votes(node)
        })
    }
}

/// Whether two maps are of one cluster, and neither descends from the other.
fn are_rivals(one: &ClusterMap, other: &ClusterMap) -> bool {
    one.cluster == other.cluster && !one.descends_from(other) && !other.descends_from(one)
}

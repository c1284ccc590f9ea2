//! Who has held these lanes, and how far they have followed the map.
//!
//! A returning holder skips no layer, not even that of an heir which was stopped before it learned of
//! its lane. Only the heir's own memory, or its own state directory, can tell that lane from one whose
//! pages are lost.

use cluster::{ClusterMap, MapVersion, NodeId, VersionHistory};

/// A node that is restarted more often than this without ever joining forgets its earliest ids. A
/// place that counted on one is then rebuilt.
const MAX_TENANTS: usize = 31;

/// Stands among the earlier ids for those whose record has been lost.
const UNKNOWN_TENANTS: NodeId = NodeId(u64::MAX);

/// Invariant: every lane that a map up to `begun` gave to one of `nodes` has been begun here, and no
/// later one has taken a message.
#[derive(Clone, Copy)]
pub struct Tenancy {
    version: MapVersion,
    /// It lags behind `version` only while a new lane's files have no room.
    begun: MapVersion,
    /// This node's id and its earlier ones, in this process or on its directory, the latest first.
    nodes: [NodeId; MAX_TENANTS],
}

impl Tenancy {
    pub fn new(node: NodeId) -> Self {
        Self { version: MapVersion(0), begun: MapVersion(0), nodes: [node; MAX_TENANTS] }
    }

    /// The present node.
    pub fn node(&self) -> NodeId {
        self.nodes[0]
    }

    /// Whether `node` is known to be neither this one nor one of its earlier ids.
    pub fn is_stranger(&self, node: NodeId) -> bool {
        !self.nodes.contains(&node) && !self.nodes.contains(&UNKNOWN_TENANTS)
    }

    /// Notes that lanes have been found with no record of who held them.
    pub fn note_unknown_predecessors(&mut self) {
        self.nodes[1] = UNKNOWN_TENANTS;
    }

    /// The last version that has been followed.
    pub fn version(&self) -> MapVersion {
        self.version
    }

    /// Goes on as another node.
    pub fn pass_to(&mut self, node: NodeId) {
        self.nodes.rotate_right(1);
        self.nodes[0] = node;
    }

    /// Forgets the earlier ids, because this record may be older than what they did.
    pub fn forget_predecessors(&mut self) {
        self.nodes = [self.node(); MAX_TENANTS];
    }

    pub fn advance_to(&mut self, version: MapVersion) {
        self.version = self.version.max(version);
    }

    /// Notes that every lane so far has been begun, in its files if it has any. Returns whether that is news.
    pub fn note_all_begun(&mut self) -> bool {
        std::mem::replace(&mut self.begun, self.version) != self.version
    }

    /// Whether a restart would take the lane of this origin for one that was never begun.
    #[inline]
    pub fn is_unrecorded(&self, origin: MapVersion) -> bool {
        origin > self.begun
    }

    /// Whether the files of some lane were still without room when this was last saved.
    pub fn has_unrecorded_lanes(&self) -> bool {
        self.begun < self.version
    }

    /// Whether `map` includes every version that has been followed here.
    pub fn is_continued_by(&self, map: &ClusterMap) -> bool {
        self.version == MapVersion(0) || map.history.includes(self.version)
    }

    /// Whether the lane that `node` was given in version `origin` is ours, and has never been begun.
    pub fn has_missed(
        &self,
        node: NodeId,
        origin: MapVersion,
        followed: Option<&VersionHistory>,
    ) -> bool {
        (self.is_unrecorded(origin) || followed.is_some_and(|it| !it.includes(origin)))
            && self.nodes.contains(&node)
    }

    pub fn encode(&self) -> Vec<u8> {
        let words = [self.version.0, self.begun.0].into_iter().chain(self.nodes.map(|node| node.0));
        words.flat_map(u64::to_le_bytes).collect()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (versions, nodes) = bytes.as_chunks().0.split_first_chunk()?;
        let [version, begun] = versions.map(u64::from_le_bytes).map(MapVersion);
        let nodes = <[_; MAX_TENANTS]>::try_from(nodes).ok()?.map(u64::from_le_bytes).map(NodeId);
        Some(Self { version, begun, nodes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A merged map that gives its pages to that id then passes for proof of a snapshot.
    #[test]
    #[should_panic(expected = "is forgotten")]
    fn known_bug_a_node_that_is_restarted_over_thirty_times_takes_its_first_id_for_a_strangers() {
        let mut tenancy = Tenancy::new(NodeId(0));
        (1..=30).for_each(|id| tenancy.pass_to(NodeId(id)));
        assert!(!tenancy.is_stranger(NodeId(0)));
        tenancy.pass_to(NodeId(31));
        assert!(!tenancy.is_stranger(NodeId(0)), "an earlier id is forgotten");
    }
}

//! Who has held these lanes, and how far they have followed the map.
//!
//! A returning holder skips no layer, not even that of an heir which was stopped before it learned of
//! its lane. Only the heir's own memory, or its own state directory, can tell that lane from one whose
//! pages are lost.

use cluster::{ClusterMap, MapVersion, NodeId};

/// A node that is restarted more often than this without ever joining forgets its earliest ids. A
/// place that counted on one is then rebuilt.
const MAX_TENANTS: usize = 31;

/// Invariant: every lane that a map up to `version` gave to one of `nodes` has been begun here.
#[derive(Clone, Copy)]
pub struct Tenancy {
    version: MapVersion,
    /// This node's id and its earlier ones, in this process or on its directory, the latest first.
    nodes: [NodeId; MAX_TENANTS],
}

impl Tenancy {
    pub fn new(node: NodeId) -> Self {
        Self { version: MapVersion(0), nodes: [node; MAX_TENANTS] }
    }

    /// The present node.
    pub fn node(&self) -> NodeId {
        self.nodes[0]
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

    pub fn advance_to(&mut self, version: MapVersion) {
        self.version = self.version.max(version);
    }

    /// Whether `map` includes every version that has been followed here.
    pub fn is_continued_by(&self, map: &ClusterMap) -> bool {
        self.version == MapVersion(0) || map.history.includes(self.version)
    }

    /// Whether the lane that `node` was given in version `origin` is ours, and has never been begun.
    pub fn has_missed(&self, node: NodeId, origin: MapVersion) -> bool {
        origin > self.version && self.nodes.contains(&node)
    }

    pub fn encode(&self) -> Vec<u8> {
        let words = [self.version.0].into_iter().chain(self.nodes.map(|node| node.0));
        words.flat_map(u64::to_le_bytes).collect()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (version, nodes) = bytes.as_chunks().0.split_first()?;
        let nodes = <[_; MAX_TENANTS]>::try_from(nodes).ok()?.map(u64::from_le_bytes).map(NodeId);
        Some(Self { version: MapVersion(u64::from_le_bytes(*version)), nodes })
    }
}

//! Who has held these lanes, and how far they have followed the map.
//!
//! A returning holder skips no layer, not even that of an heir which was stopped before it learned of
//! its lane. Only the heir's own memory, or its own state directory, can tell that lane from one whose
//! pages are lost.

use cluster::{ClusterMap, MapVersion, NodeId};

/// A node that is restarted more often than this without ever joining forgets its earliest ids. A
/// place that counted on one is then rebuilt.
const MAX_TENANTS: usize = 31;

/// After a thousand ids, one stranger in 450 passes for an earlier id.
const FILTER_WORDS: usize = 256;

/// The format of the record, which ends with this number. Release 0.1.0 wrote the same words with no number,
/// and ignores a last word that is incomplete, so it still reads the record.
const FORMAT: u16 = 2;
/// The length of the record without its format.
const WORDS_BYTES: usize = 8 * (2 + MAX_TENANTS + FILTER_WORDS);

/// Invariant: every lane that a map up to `begun` gave to one of `nodes` has been begun here, and no
/// later one has taken a message.
#[derive(Clone, Copy)]
pub struct Tenancy {
    version: MapVersion,
    /// It lags behind `version` only while a new lane's files have no room.
    begun: MapVersion,
    /// This node's id and its earlier ones, in this process or on its directory, the latest first.
    nodes: [NodeId; MAX_TENANTS],
    /// A Bloom filter of the ids that have been pushed out of `nodes`. It is full if some are unknown.
    earliest: [u64; FILTER_WORDS],
}

impl Tenancy {
    pub fn new(node: NodeId) -> Self {
        let (nodes, earliest) = ([node; MAX_TENANTS], [0; FILTER_WORDS]);
        Self { version: MapVersion(0), begun: MapVersion(0), nodes, earliest }
    }

    /// The present node.
    pub fn node(&self) -> NodeId {
        self.nodes[0]
    }

    /// Whether `node` is known to be this one, or one of its earlier ids.
    pub fn includes(&self, node: NodeId) -> bool {
        self.nodes.contains(&node)
    }

    /// Whether `node` is known to be neither this one nor one of its earlier ids.
    pub fn is_stranger(&self, node: NodeId) -> bool {
        !self.nodes.contains(&node)
            && filter_bits(node).any(|(word, bit)| self.earliest[word] & bit == 0)
    }

    /// Notes that lanes have been found with no record of who held them.
    pub fn note_unknown_predecessors(&mut self) {
        self.earliest.fill(u64::MAX);
    }

    /// The last version that has been followed.
    pub fn version(&self) -> MapVersion {
        self.version
    }

    /// Goes on as another node.
    pub fn pass_to(&mut self, node: NodeId) {
        self.nodes.rotate_right(1);
        let oldest = std::mem::replace(&mut self.nodes[0], node);
        filter_bits(oldest).for_each(|(word, bit)| self.earliest[word] |= bit);
    }

    /// Forgets the earlier ids, because this record may be older than what they did.
    pub fn forget_predecessors(&mut self) {
        (self.nodes, self.earliest) = ([self.node(); MAX_TENANTS], [0; FILTER_WORDS]);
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
    pub fn has_missed(&self, node: NodeId, origin: MapVersion) -> bool {
        self.is_unrecorded(origin) && self.nodes.contains(&node)
    }

    pub fn encode(&self) -> Vec<u8> {
        let words = [self.version.0, self.begun.0].into_iter().chain(self.nodes.map(|node| node.0));
        let bytes = words.chain(self.earliest).flat_map(u64::to_le_bytes);
        bytes.chain(FORMAT.to_le_bytes()).collect()
    }

    /// Whether release 0.1.0 wrote this record.
    pub fn is_unversioned(record: &[u8]) -> bool {
        record.len() == WORDS_BYTES
    }

    /// Returns `None` if another build wrote the record.
    pub fn decode(record: &[u8]) -> Option<Self> {
        let (words, format) = record.split_at_checked(WORDS_BYTES)?;
        if format != FORMAT.to_le_bytes() && !Self::is_unversioned(record) {
            return None;
        }
        let (versions, rest) = words.as_chunks().0.split_first_chunk()?;
        let [version, begun] = versions.map(u64::from_le_bytes).map(MapVersion);
        let (nodes, earliest) = rest.split_first_chunk()?;
        let earliest = <[_; FILTER_WORDS]>::try_from(earliest).ok()?.map(u64::from_le_bytes);
        Some(Self { version, begun, nodes: nodes.map(u64::from_le_bytes).map(NodeId), earliest })
    }
}

/// The four bits of the filter that stand for `node`, each with its word. Ids are random, and need no hashing.
fn filter_bits(node: NodeId) -> impl Iterator<Item = (usize, u64)> {
    let indices = (0..4).map(move |quarter| usize::from((node.0 >> (16 * quarter)) as u16));
    indices.map(|index| (index / 64 % FILTER_WORDS, 1 << (index % 64)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::membership::node_id_from;

    fn restarted_a_thousand_times(first: Tenancy) -> Tenancy {
        (1..=1000).fold(first, |earlier, seed| {
            let mut tenancy = Tenancy::decode(&earlier.encode()).unwrap();
            tenancy.pass_to(node_id_from(seed));
            tenancy
        })
    }

    /// A map that gave its pages to such an id would pass for proof of a snapshot.
    #[test]
    fn a_node_takes_no_earlier_id_for_a_strangers_however_often_it_is_restarted() {
        let tenancy = restarted_a_thousand_times(Tenancy::new(node_id_from(0)));
        let is_stranger = |seed: &u64| tenancy.is_stranger(node_id_from(*seed));
        assert_eq!((0..=1000).find(is_stranger), None);
        assert!((2000..3000).filter(is_stranger).count() >= 990);
    }

    #[test]
    fn a_node_does_not_forget_that_it_has_unknown_predecessors() {
        let mut first = Tenancy::new(node_id_from(0));
        first.note_unknown_predecessors();
        assert!(!restarted_a_thousand_times(first).is_stranger(node_id_from(2000)));
    }
}

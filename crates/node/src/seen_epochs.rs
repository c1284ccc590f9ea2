//! Remembers which epochs a node's peers have entered, so that it can speak for those that have died.
//!
//! A holder sends each of the others a notice of an epoch before any other message in it. So no holder
//! that is missing from this record has helped this node to save or show anything. That tells which side
//! of a fork has run (`journal/207`).

use std::collections::BTreeMap;

use cluster::{ClusterMap, MapVersion, NodeId, SeenEpochs, StripeId};

/// So many fit in the one page that their file has from the start.
const MAX_SIGHTINGS: usize = 255;

#[derive(Default)]
pub struct EpochRecord {
    /// The first map in which the node has had its present id.
    since: Option<MapVersion>,
    /// See [`SeenEpochs::latest`].
    latest: BTreeMap<(StripeId, Option<NodeId>), MapVersion>,
}

impl EpochRecord {
    pub fn handle_notice(&mut self, stripe: StripeId, peer: Option<NodeId>, epoch: MapVersion) {
        let latest = self.latest.entry((stripe, peer)).or_default();
        *latest = epoch.max(*latest);
    }

    /// Forgets the stripes that `node` has left, and the names of the peers that have left the others.
    pub fn handle_map(&mut self, node: NodeId, map: &ClusterMap) {
        self.since.get_or_insert(map.version());
        let counts_on = |id: StripeId, node| {
            map.stripes.get(usize::from(id.0)).is_some_and(|it| it.nodes().any(|it| it == node))
        };
        self.latest.retain(|&(id, _), _| counts_on(id, node));
        let former =
            self.latest.extract_if(.., |&(id, peer), _| peer.is_some_and(|it| !counts_on(id, it)));
        for ((id, _), epoch) in Vec::from_iter(former) {
            self.handle_notice(id, None, epoch);
        }
    }

    /// A node that has yet to join has only its `sightings` to report.
    pub fn report(&self, map: &ClusterMap, sightings: &Sightings) -> SeenEpochs {
        let latest = self.latest.iter().map(|(&(id, peer), &epoch)| (id, peer, epoch)).collect();
        let (until, sightings) = (map.version(), Vec::from_iter(sightings.latest.clone()));
        SeenEpochs { since: self.since.unwrap_or(until), until, latest, sightings }
    }
}

/// The latest epoch that each peer has been seen in, which the state directory keeps. An entry stays true
/// whoever reads it, even from an old copy. But that one is missing proves nothing.
#[derive(Default)]
pub struct Sightings {
    latest: BTreeMap<NodeId, MapVersion>,
}

impl Sightings {
    /// Returns whether that is news.
    pub fn add(&mut self, peer: NodeId, epoch: MapVersion) -> bool {
        if self.latest.get(&peer) >= Some(&epoch) {
            return false;
        }
        self.latest.insert(peer, epoch);
        if self.latest.len() > MAX_SIGHTINGS
            && let Some((&oldest, _)) = self.latest.iter().min_by_key(|(_, epoch)| **epoch)
        {
            self.latest.remove(&oldest);
        }
        true
    }

    pub fn encode(&self) -> Vec<u8> {
        let words = self.latest.iter().flat_map(|(peer, epoch)| [peer.0, epoch.0]);
        words.flat_map(u64::to_le_bytes).collect()
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let entry = |[peer, epoch]: [u64; 2]| (NodeId(peer), MapVersion(epoch));
        let pairs = bytes.as_chunks().0.as_chunks().0.iter();
        Self { latest: pairs.map(|it| entry(it.map(u64::from_le_bytes))).collect() }
    }
}

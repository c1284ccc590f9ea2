//! Remembers which epochs a node's peers have entered, so that it can speak for those that have died.
//!
//! A holder sends each of the others a notice of an epoch before any other message in it. So no holder
//! that is missing from this record has helped this node to save or show anything. That tells which side
//! of a fork has run (`journal/207`).

use std::collections::BTreeMap;

use cluster::{
    ClusterMap, FinalEpochs, MapVersion, NodeId, ProtocolVersion, SeenEpochs, StripeId, wire,
};

/// So many fit in the one page that their file has from the start.
const MAX_SIGHTINGS: usize = 255;
/// The version whose encoding a testimony has.
const TESTIMONY_VERSION: ProtocolVersion = ProtocolVersion(1);

#[derive(Default)]
pub struct EpochRecord {
    /// The first map in which the node has had its present id.
    since: Option<MapVersion>,
    /// The latest map in which it has been a member, and its stripes there.
    until: MapVersion,
    stripes: Vec<StripeId>,
    /// See [`SeenEpochs::latest`].
    latest: BTreeMap<(StripeId, Option<NodeId>), MapVersion>,
    /// See [`SeenEpochs::inherited`].
    inherited: Vec<FinalEpochs>,
}

impl EpochRecord {
    /// The record of a process that has found this `testimony` in its state directory.
    pub fn inheriting(testimony: &[u8]) -> Self {
        let inherited = wire::decode(testimony, TESTIMONY_VERSION).unwrap_or_default();
        Self { inherited, ..Self::default() }
    }

    /// What the next process is to inherit, should `node` end now.
    pub fn testimony(&self, node: NodeId) -> Vec<u8> {
        let own = self.stripes.iter().filter_map(|&stripe| {
            let entries =
                self.latest.range((stripe, None)..).take_while(|(key, _)| key.0 == stripe);
            let latest = entries.map(|(&(_, peer), &epoch)| (peer, epoch)).collect();
            Some(FinalEpochs { stripe, node, since: self.since?, until: self.until, latest })
        });
        let records = Vec::from_iter(own.chain(self.inherited.iter().cloned()));
        let mut bytes = Vec::new();
        wire::encode(&records, TESTIMONY_VERSION, &mut bytes).map(|_| bytes).unwrap_or_default()
    }

    /// Returns whether that is news.
    pub fn handle_notice(
        &mut self,
        stripe: StripeId,
        peer: Option<NodeId>,
        epoch: MapVersion,
    ) -> bool {
        let latest = self.latest.entry((stripe, peer)).or_default();
        let is_news = epoch > *latest;
        *latest = epoch.max(*latest);
        is_news
    }

    /// Forgets the stripes that `node` has left, and the names of the peers that have left the others.
    pub fn handle_map(&mut self, node: NodeId, map: &ClusterMap) {
        self.since.get_or_insert(map.version());
        let counts_on = |id: StripeId, node| {
            map.stripes.get(usize::from(id.0)).is_some_and(|it| it.nodes().any(|it| it == node))
        };
        self.until = map.version();
        self.stripes =
            map.stripes_with_ids().map(|it| it.0).filter(|&id| counts_on(id, node)).collect();
        self.inherited.retain(|it| counts_on(it.stripe, it.node) && !counts_on(it.stripe, node));
        self.latest.retain(|&(id, _), _| counts_on(id, node));
        let former =
            self.latest.extract_if(.., |&(id, peer), _| peer.is_some_and(|it| !counts_on(id, it)));
        for ((id, _), epoch) in Vec::from_iter(former) {
            self.handle_notice(id, None, epoch);
        }
    }

    /// A node that has yet to join has only its `sightings` and what it has inherited to report.
    pub fn report(&self, map: &ClusterMap, sightings: &Sightings) -> SeenEpochs {
        let latest = self.latest.iter().map(|(&(id, peer), &epoch)| (id, peer, epoch)).collect();
        let (until, sightings) = (map.version(), Vec::from_iter(sightings.latest.clone()));
        let inherited = self.inherited.clone();
        SeenEpochs { since: self.since.unwrap_or(until), until, latest, sightings, inherited }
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

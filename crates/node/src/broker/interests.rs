//! The part of a node with subscribers: telling the homes which topics it wants.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{LaneId, MapVersion, NodeId};
use commands::{InterestChange, Subscriptions, TopicKind};

use super::patterns::AnnouncedPatterns;
use super::peers::Peers;
use super::questions::PROBE;
use crate::transport::PubSubMessage;

#[derive(Default)]
pub struct Interests {
    pub patterns: AnnouncedPatterns,
    /// The nodes that have called on this node in a census. Any other keeps no list yet, and needs to hear nothing.
    callers: BTreeSet<NodeId>,
    /// The callers that were out of reach when there was a change for them. To queue the changes instead would
    /// take memory without bound.
    stale_callers: BTreeSet<NodeId>,
    /// The nodes that have called for each lane, and that are not known to have heard of losing it.
    listers: BTreeMap<LaneId, BTreeSet<NodeId>>,
    /// The same by node.
    listed_lanes: BTreeMap<NodeId, BTreeSet<LaneId>>,
    /// The other nodes' lanes in which this node has shard channels, and the incarnation of each that has been asked to call.
    shard_homes: BTreeMap<LaneId, MapVersion>,
}

impl Interests {
    pub fn callers(&self) -> impl Iterator<Item = NodeId> {
        self.callers.iter().copied()
    }

    /// The nodes that may answer lookups for a lane: its owner, and former owners that go by an older map.
    pub fn listers_of(&self, lane: LaneId) -> impl Iterator<Item = NodeId> {
        self.listers.get(&lane).into_iter().flatten().copied()
    }

    /// A node has shown that it has the present map.
    pub fn handle_caught_up(&mut self, node: NodeId, peers: &Peers<'_>) {
        let Some(lanes) = self.listed_lanes.get_mut(&node) else { return };
        let is_lost = |&lane: &LaneId| peers.map.holder(lane).is_none_or(|it| it.node != node);
        for lane in lanes.extract_if(.., is_lost) {
            self.listers.entry(lane).or_default().remove(&node);
        }
    }

    /// The members that may publish without the change of this number. One that has yet to call on this node will count it
    /// in until it has answered, provided that it knows of this node.
    pub fn members_without(&self, change: u64, peers: &Peers<'_>) -> Vec<NodeId> {
        let mut members = peers.others();
        members.retain(|&node| match self.patterns.change_at(node) {
            Some(known) => known < change && self.callers.contains(&node),
            None => true,
        });
        members
    }

    pub fn handle_change(&mut self, change: &InterestChange, peers: &mut Peers<'_>) {
        let InterestChange { kind, ref name, is_wanted } = *change;
        if kind != TopicKind::Pattern || self.patterns.handle_change(name, is_wanted, peers.now) {
            self.announce(change, peers);
        }
    }

    pub fn end_lingering_patterns(&mut self, peers: &mut Peers<'_>) {
        for name in self.patterns.take_expired(peers.now) {
            self.announce(
                &InterestChange { kind: TopicKind::Pattern, name, is_wanted: false },
                peers,
            );
        }
    }

    fn announce(&mut self, change: &InterestChange, peers: &mut Peers<'_>) {
        let InterestChange { kind, ref name, is_wanted } = *change;
        let lane = peers.home_lane(kind, name);
        let epoch = lane.map(|lane| peers.epoch_of(lane));
        let homes = match lane.map(|lane| peers.map.owner(lane).node) {
            Some(home) => self.callers.range(home..=home),
            None => self.callers.range(..),
        };
        for &home in homes {
            if self.stale_callers.contains(&home) || !peers.is_reachable(home) {
                self.stale_callers.insert(home);
            } else {
                peers.send(home, PubSubMessage::Interest { epoch, kind, name, is_wanted });
            }
        }
    }

    pub fn answer_census(
        &mut self,
        home: NodeId,
        call: u64,
        lanes: &[LaneId],
        subscriptions: &Subscriptions,
        peers: &mut Peers<'_>,
    ) {
        if self.callers.insert(home) {
            self.patterns.handle_proof(home, self.patterns.latest_change());
        }
        lanes.iter().for_each(|&lane| _ = self.listers.entry(lane).or_default().insert(home));
        self.listed_lanes.entry(home).or_default().extend(lanes);
        let lanes = BTreeSet::from_iter(lanes);
        for kind in TopicKind::ALL {
            for (name, slot) in subscriptions.table().names(kind, b"") {
                let slot = slot.filter(|_| !peers.is_event_of_all_lanes(kind, name));
                let lane = slot.map(|slot| peers.map.lane_of(slot));
                if lane.is_none_or(|lane| lanes.contains(&lane)) {
                    let epoch = lane.map(|lane| peers.epoch_of(lane));
                    peers
                        .send(home, PubSubMessage::Interest { epoch, kind, name, is_wanted: true });
                }
            }
        }
        for name in self.patterns.announced() {
            let kind = TopicKind::Pattern;
            if subscriptions.table().members(kind, name).is_empty() {
                peers.send(
                    home,
                    PubSubMessage::Interest { epoch: None, kind, name, is_wanted: true },
                );
            }
        }
        peers.send(home, PubSubMessage::CensusDone { call });
    }

    /// Has the homes that have missed a change call again, once they can be reached.
    pub fn resync(&mut self, peers: &mut Peers<'_>) {
        let reachable = self.stale_callers.extract_if(.., |&home| peers.is_reachable(home));
        for home in Vec::from_iter(reachable) {
            peers.send(home, PubSubMessage::Resync);
        }
    }

    /// Has each new owner of a shard channel's slot take its census now. `SPUBLISH` counts from that list, and cannot wait
    /// for it.
    pub fn follow_shard_channels(&mut self, subscriptions: &Subscriptions, peers: &mut Peers<'_>) {
        let (map, kind) = (peers.map, TopicKind::ShardChannel);
        let slots = subscriptions.table().names(kind, b"").filter_map(|(_, slot)| slot);
        let asked = std::mem::take(&mut self.shard_homes);
        for lane in BTreeSet::from_iter(slots.map(|slot| map.lane_of(slot))) {
            let Some(owner) = map.serving_owner(lane).filter(|it| it.node != peers.local) else {
                continue;
            };
            self.shard_homes.insert(lane, owner.incarnation);
            if asked.get(&lane) != Some(&owner.incarnation) {
                let epoch = peers.epoch_of(lane);
                peers.send(
                    owner.node,
                    PubSubMessage::Lookup { question: PROBE, lane, epoch, kind, channel: b"" },
                );
            }
        }
    }

    pub fn handle_map(&mut self, peers: &Peers<'_>) {
        self.patterns.handle_map(peers);
        let caller_count = self.callers.len();
        self.callers.retain(|node| peers.map.members.contains_key(node));
        if self.callers.len() < caller_count {
            self.listed_lanes.retain(|node, _| self.callers.contains(node));
            self.listers.values_mut().for_each(|it| it.retain(|node| self.callers.contains(node)));
        }
        self.stale_callers.retain(|node| peers.map.members.contains_key(node));
    }
}

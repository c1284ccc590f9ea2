//! A home's part: which other nodes have subscribers to the channels of its lanes.
//!
//! The list is not saved anywhere, since its truth is with the subscribers' nodes. When a lane is first asked
//! about, its owner takes a *census*: it calls on every member to send its interests in the lane, and from then on each change.
//! So a move and a failover are the same thing here, and a cluster that publishes nothing pays nothing.
//!
//! A pattern has no home. Each node that publishes takes a census too, and matches its own messages (journal/4900).
//!
//! A member that does not answer is counted as wanting every channel until it does. So a lookup never leaves
//! out a subscriber, and never waits long for one. [count-absent-members]

use std::collections::{BTreeMap, BTreeSet};

use cluster::{LaneId, MapVersion, MonoTime, NodeId};
use commands::{ListedTopics, TopicKind};
use probes::{Rule, follows_rule};

use super::peers::Peers;
use super::timers::CENSUS_TIMEOUT;
use crate::transport::PubSubMessage;

/// A lane for which a census has begun, during its present stay on this node.
struct ListedLane {
    incarnation: MapVersion,
    /// The stripe's epoch at the call. An interest from before then may be of an earlier stay.
    epoch: MapVersion,
    call: u64,
}

/// What a home can say of a channel.
pub enum Listing {
    /// These other nodes may have subscribers.
    Nodes(Vec<NodeId>),
    /// A census is under way. Ask again after [`Directory::settle`].
    Pending,
    NotHome,
}

#[derive(Default)]
pub struct Directory {
    table: ListedTopics,
    lanes: BTreeMap<LaneId, ListedLane>,
    /// The members that have been called for those lanes.
    called: BTreeSet<NodeId>,
    /// The members that owe an answer.
    absent: BTreeMap<NodeId, Absence>,
    latest_call: u64,
    /// The first call under the present settings. Each call asks for the topics that have no one home.
    first_call: Option<u64>,
    /// The version of the map at that call. It has every node that a list can name.
    called_at: Option<MapVersion>,
    /// Lookups no longer wait for the calls up to this one.
    settled_call: u64,
    /// When the first call after that began.
    unsettled_since: MonoTime,
    /// The revision of the settings for events of keys, which decide the homes of some channels.
    settings_revision: u64,
}

/// The calls that a member has yet to answer.
struct Absence {
    /// The member is counted in for the lanes of this call and of all later ones.
    first_missed_call: u64,
    last_call: u64,
}

impl Directory {
    pub fn new(table: ListedTopics) -> Self {
        table.take();
        Self { table, ..Self::default() }
    }

    pub fn held_bytes(&self) -> usize {
        self.table.borrow().held_bytes()
    }

    pub fn called_at(&self) -> Option<MapVersion> {
        self.called_at
    }

    #[inline]
    pub fn is_calling(&self) -> bool {
        self.settled_call < self.latest_call
    }

    pub fn look_up(
        &mut self,
        lane: LaneId,
        kind: TopicKind,
        channel: &[u8],
        needs_patterns: bool,
        peers: &mut Peers<'_>,
    ) -> Listing {
        let call = match self.lanes.get(&lane) {
            Some(listed) => listed.call,
            None if peers.map.serving_owner(lane).is_some_and(|it| it.node == peers.local) => {
                self.begin_census(peers)
            }
            None => return Listing::NotHome,
        };
        if self.is_pending(call) {
            return Listing::Pending;
        }
        let mut nodes = Vec::new();
        if needs_patterns {
            self.table.borrow().match_channel(kind, channel, |_, members| nodes.extend(members));
        } else {
            nodes.extend(self.table.borrow().members(kind, channel));
        }
        self.add_absent(call, &mut nodes);
        Listing::Nodes(nodes)
    }

    /// Whether this node's own messages should wait for a census, which may begin now.
    pub fn are_patterns_pending(&mut self, peers: &mut Peers<'_>) -> bool {
        let call = self.first_call.unwrap_or_else(|| self.begin_census(peers));
        self.is_pending(call)
    }

    /// Adds the nodes that may want one of this node's own messages through a topic with no one home.
    pub fn match_patterns(
        &mut self,
        channel: &[u8],
        nodes: &mut Vec<NodeId>,
        peers: &mut Peers<'_>,
    ) {
        let call = self.first_call.unwrap_or_else(|| self.begin_census(peers));
        let kind = TopicKind::Channel;
        self.table.borrow().match_channel(kind, channel, |_, members| nodes.extend(members));
        self.add_absent(call, nodes);
    }

    fn is_pending(&self, call: u64) -> bool {
        call > self.settled_call && follows_rule(Rule::CountAbsentMembers)
    }

    /// Adds the members that have not answered this call, and leaves each node in the list once.
    fn add_absent(&self, call: u64, nodes: &mut Vec<NodeId>) {
        let is_counted_in =
            |it: &Absence| it.first_missed_call <= call && follows_rule(Rule::CountAbsentMembers);
        nodes.extend(self.absent.iter().filter(|(_, it)| is_counted_in(it)).map(|(&node, _)| node));
        nodes.sort_unstable();
        nodes.dedup();
    }

    /// Ends the wait for the census, if only those are missing that cannot answer. Returns whether it has.
    pub fn settle(&mut self, peers: &Peers<'_>) -> bool {
        let is_over = self.is_calling()
            && (peers.now - self.unsettled_since >= CENSUS_TIMEOUT
                || !self.absent.keys().any(|&node| peers.is_responsive(node)));
        if is_over {
            self.settled_call = self.latest_call;
        }
        is_over
    }

    pub fn handle_interest(
        &mut self,
        peer: NodeId,
        epoch: Option<MapVersion>,
        (kind, name): (TopicKind, &[u8]),
        is_wanted: bool,
        peers: &Peers<'_>,
    ) {
        if !is_wanted {
            self.table.borrow_mut().remove(kind, name, peer);
            return;
        }
        // What is ignored here comes again in answer to the census, if it still holds.
        let is_current = |lane| self.lanes.get(&lane).is_some_and(|it| epoch >= Some(it.epoch));
        if peers.home_lane(kind, name).is_none_or(is_current) {
            self.table.borrow_mut().insert(kind, &name.into(), peer);
        }
    }

    pub fn handle_census_done(&mut self, peer: NodeId, call: u64) {
        let Some(absence) = self.absent.get_mut(&peer) else { return };
        // An earlier answer does not help: the later call may be one that replaces all the peer's entries.
        if call >= absence.last_call {
            self.absent.remove(&peer);
        }
    }

    /// The peer has left out some changes, so its entries are replaced.
    pub fn handle_resync(&mut self, peer: NodeId, peers: &mut Peers<'_>) {
        if self.called.contains(&peer) {
            self.table.borrow_mut().retain(|_, _, node| node != peer);
            self.call_for_all_lanes(peer, peers);
        }
    }

    /// Forgets the lanes and the members that have gone, and calls the members that are new.
    pub fn handle_map(&mut self, peers: &mut Peers<'_>) {
        let (map, local) = (peers.map, peers.local);
        let revision = map.settings.key_events.revision;
        let has_new_settings = std::mem::replace(&mut self.settings_revision, revision) != revision;
        let counts_before = (self.lanes.len(), self.called.len());
        self.lanes.retain(|&lane, listed| {
            let Some(owner) = map.serving_owner(lane) else { return false };
            !has_new_settings && owner.node == local && owner.incarnation == listed.incarnation
        });
        self.called.retain(|node| map.members.contains_key(node));
        self.absent.retain(|node, _| map.members.contains_key(node));
        if (self.lanes.len(), self.called.len()) != counts_before {
            self.table.borrow_mut().retain(|name, slot, node| {
                let is_listed = |slot| self.lanes.contains_key(&map.lane_of(slot));
                let is_of_all_lanes =
                    !has_new_settings && peers.is_event_of_all_lanes(TopicKind::Channel, name);
                self.called.contains(&node) && (is_of_all_lanes || slot.is_none_or(is_listed))
            });
        }
        self.first_call.take_if(|_| has_new_settings);
        if self.first_call.is_some() {
            for node in peers.others() {
                if !self.called.contains(&node) {
                    self.call_for_all_lanes(node, peers);
                }
            }
        }
    }

    /// Calls every member for all the lanes here that are not listed. Returns the number of the call.
    fn begin_census(&mut self, peers: &mut Peers<'_>) -> u64 {
        if !self.is_calling() {
            self.unsettled_since = peers.now;
        }
        self.latest_call += 1;
        let (map, call) = (peers.map, self.latest_call);
        self.first_call.get_or_insert(call);
        let mut lanes = Vec::new();
        for lane in map.slots.iter().map(|range| range.lane) {
            let owner = map.owner(lane);
            if owner.node == peers.local && !self.lanes.contains_key(&lane) {
                let (incarnation, epoch) = (owner.incarnation, peers.epoch_of(lane));
                self.lanes.insert(lane, ListedLane { incarnation, epoch, call });
                lanes.push(lane);
            }
        }
        for node in peers.others() {
            self.call(node, call, lanes.clone(), peers);
        }
        self.settle(peers);
        call
    }

    /// Calls one member. No lookup waits for it.
    fn call_for_all_lanes(&mut self, node: NodeId, peers: &mut Peers<'_>) {
        let was_calling = self.is_calling();
        self.latest_call += 1;
        if !was_calling {
            self.settled_call = self.latest_call;
        }
        self.call(node, 0, self.lanes.keys().copied().collect(), peers);
    }

    fn call(&mut self, node: NodeId, missed_call: u64, lanes: Vec<LaneId>, peers: &mut Peers<'_>) {
        let call = self.latest_call;
        let absence = self.absent.entry(node);
        let absence =
            absence.or_insert(Absence { first_missed_call: missed_call, last_call: call });
        absence.first_missed_call = absence.first_missed_call.min(missed_call);
        absence.last_call = call;
        self.called.insert(node);
        self.called_at = Some(peers.map.version());
        peers.send(node, PubSubMessage::Census { call, version: peers.map.version(), lanes });
    }
}

//! All that the broker knows of the cluster: the map, and a way to send to any member.

use std::time::Duration;

use cluster::{
    ClusterMap, HashSlot, KeyEventScope, LaneId, MapVersion, MemberState, MonoTime, NodeId,
    ProtocolVersion,
};
use commands::{KEYEVENT_PREFIX, TopicKind};

use crate::lanes::{GateState, LaneTable, ReplyGate};
use crate::transport::{PeerMessage, PubSubMessage, Transport};

/// The parts of a member node that the broker uses, borrowed for one event.
pub struct Peers<'a> {
    pub local: NodeId,
    pub map: &'a ClusterMap,
    pub now: MonoTime,
    /// See [`Transport::is_isolated`].
    pub is_isolated: bool,
    /// Whether this node hears a controller. Otherwise the map may never show that a member is silent.
    pub has_controller: bool,
    pub transport: &'a mut Transport,
    pub lanes: &'a mut LaneTable,
}

/// All of a topic that its home depends on, under any map.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TopicHome {
    slot: Option<HashSlot>,
    is_key_event: bool,
}

impl TopicHome {
    pub fn of(kind: TopicKind, name: &[u8]) -> Self {
        Self { slot: kind.home_slot(name), is_key_event: is_key_event(kind, name) }
    }
}

fn is_key_event(kind: TopicKind, name: &[u8]) -> bool {
    (kind == TopicKind::Channel) && name.starts_with(KEYEVENT_PREFIX)
}

impl Peers<'_> {
    /// Sends to a member, and first makes a link to it if there is none.
    pub(super) fn send(&mut self, to: NodeId, message: PubSubMessage<'_>) {
        let outbox = self.lanes.outbox_mut();
        self.transport.link_for_messages(to, self.map, outbox);
        outbox.send(to, &PeerMessage::PubSub(message));
    }

    /// Has a member answer `question` once it has this node's map, and all that this node has sent it.
    pub(super) fn send_barrier(&mut self, to: NodeId, question: u64) {
        let (version, prefixes) = (self.map.version(), Vec::new());
        self.send(to, PubSubMessage::Barrier { question, version, awaits_events: false, prefixes });
    }

    pub(super) fn answer_barrier(&mut self, to: NodeId, question: u64, quiet_time: Duration) {
        let quiet_ms = quiet_time.as_millis().try_into().unwrap_or(u32::MAX);
        self.send(to, PubSubMessage::Answer { question, version: None, nodes: vec![], quiet_ms });
    }

    /// Whether every node matches its messages against the patterns itself, so that no home need.
    pub(super) fn do_publishers_match_patterns(&self) -> bool {
        self.map.settings.cluster_version >= ProtocolVersion(5)
    }

    /// Whether a member's link is neither stalled nor refused.
    pub(super) fn is_reachable(&self, node: NodeId) -> bool {
        self.lanes.outbox().is_reachable(node)
    }

    /// Whether a node can be expected to answer soon.
    pub(super) fn is_responsive(&self, node: NodeId) -> bool {
        self.state_of(node) == Some(MemberState::Up) && self.is_reachable(node)
    }

    /// Whether a node is dead, or is no member any more.
    pub(super) fn has_ended(&self, node: NodeId) -> bool {
        matches!(self.state_of(node), None | Some(MemberState::Dead))
    }

    pub(super) fn state_of(&self, node: NodeId) -> Option<MemberState> {
        self.map.members.get(&node).map(|member| member.state)
    }

    /// Every member but this node.
    pub(super) fn others(&self) -> Vec<NodeId> {
        self.map.members.keys().copied().filter(|&node| node != self.local).collect()
    }

    pub(super) fn epoch_of(&self, lane: LaneId) -> MapVersion {
        self.map.stripe(lane.stripe).epoch
    }

    /// Whether this node has reason to think that the cluster goes on without it.
    pub(super) fn is_cut_off(&self) -> bool {
        self.is_isolated || self.lanes.outbox().is_cut_off(self.map)
    }

    /// The lane whose owner must know of a topic's subscribers, or `None` if every owner must.
    pub(super) fn home_lane(&self, kind: TopicKind, name: &[u8]) -> Option<LaneId> {
        self.lane_of_home(TopicHome::of(kind, name))
    }

    pub(super) fn lane_of_home(&self, home: TopicHome) -> Option<LaneId> {
        let slot = home.slot.filter(|_| !self.is_event_of_cluster(home))?;
        Some(self.map.lane_of(slot))
    }

    pub(super) fn is_event_of_cluster(&self, home: TopicHome) -> bool {
        home.is_key_event && self.are_events_of_cluster()
    }

    fn are_events_of_cluster(&self) -> bool {
        self.map.settings.key_events.scope == KeyEventScope::Cluster
    }

    /// Whether the owner of every lane announces to this channel. Were its list kept at one home, that node
    /// would be asked about every event in the cluster.
    pub(super) fn is_event_of_all_lanes(&self, kind: TopicKind, name: &[u8]) -> bool {
        self.are_events_of_cluster() && is_key_event(kind, name)
    }

    pub(super) fn check_gate(&self, gate: &ReplyGate) -> GateState {
        self.lanes.check_gate(gate)
    }
}

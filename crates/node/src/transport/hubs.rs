//! Takes the messages of publish and subscribe to other pods through one node of each (`journal/3400`).
//!
//! A message may be for every member, and a socket for each would cost a handshake, and then two packets a message. So
//! in a large cluster a *far* link, which leads to another pod and which no lane needs, begins on a `detour`. Its relay
//! is the *hub* that this node has chosen in that pod. The link is still one stream from end to end, so the broker knows
//! nothing of this, and to lose a hub is only to lose some connections.
//!
//! **A hub gets one try.** A far link that stalls, or that needs a new connection soon again, dials its peer as any
//! other does. So a hub that is slow or full sheds its links, and a dead peer is still known by its closed port.
//! After a while the link closes that socket at an idle moment, and its next message tries a hub again.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::timeouts::ACK_TIMEOUT;
use cluster::{ClusterMap, Member, MemberState, MonoTime, NodeId, PodId};
use probes::{RarePath, reach};

use super::{Outbox, Transport};
use crate::CloseReason;
use crate::io::ActionQueue;

/// In a cluster of up to this many members, sockets to them all cost less than the second hop would.
const MAX_MEMBERS_WITHOUT_HUBS: u64 = 128;
/// A link waits this long for some hub to answer.
const HUB_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Hub {
    node: NodeId,
    chosen_at: MonoTime,
}

#[derive(Default)]
pub struct Hubs(BTreeMap<PodId, Hub>);

/// Whether the link between two members may stay on a detour, unless one of them needs a socket.
pub fn are_far_apart(one: NodeId, other: NodeId, map: &ClusterMap) -> bool {
    let pod_of = |node| map.members.get(&node).map(|member| member.pod);
    (map.members.len() as u64 > probes::bound(MAX_MEMBERS_WITHOUT_HUBS))
        && probes::has_relays()
        && pod_of(one).zip(pod_of(other)).is_some_and(|(one, other)| one != other)
}

fn may_be_hub(member: &Member) -> bool {
    member.state == MemberState::Up && member.accepts_lanes()
}

impl Transport {
    /// Gives the link to `peer` a socket of its own from now on, even if it is far.
    pub fn insist_on_socket(&mut self, peer: NodeId) {
        if let Some(link) = self.links.get_mut(&peer).filter(|link| link.is_far()) {
            link.insist_on_socket(self.now);
            self.review_at = self.now;
        }
    }

    /// Closes the idle sockets that far links have had for long enough.
    pub(super) fn return_to_hubs(&mut self, outbox: &mut Outbox, actions: &mut ActionQueue) {
        let overdue = self.links.iter().filter_map(|(&peer, link)| {
            link.overdue_socket(self.now)
                .filter(|_| outbox.queue(peer).stream.waiting_since().is_none())
        });
        for conn in Vec::from_iter(overdue) {
            self.handle_close(conn, CloseReason::Broken, outbox, actions);
        }
    }

    /// Takes the far links that have nothing to do out of the transport's walks.
    pub(super) fn rest_idle_links(&mut self, outbox: &mut Outbox) {
        let idle =
            self.links.iter().filter(|(peer, it)| it.may_rest() && outbox.queue(**peer).is_idle());
        for peer in Vec::from_iter(idle.map(|(&peer, _)| peer)) {
            self.links.rest(&peer);
            outbox.queues.rest(&peer);
        }
        self.links.shrink();
        outbox.queues.shrink();
    }

    /// Wakes the links that are far no more by `map`, as when it has dropped their peers.
    pub(super) fn wake_changed_links(&mut self, map: &ClusterMap) {
        let resting = self.links.resting().map(|(&peer, _)| peer);
        for peer in Vec::from_iter(resting.filter(|&it| !are_far_apart(self.local, it, map))) {
            self.links.get_mut(&peer);
        }
    }

    /// Forgets the hubs that are unfit, and ends the detours that far links have taken through them.
    pub(super) fn review_hubs(
        &mut self,
        map: &ClusterMap,
        outbox: &mut Outbox,
        actions: &mut ActionQueue,
    ) {
        let is_unfit = |_: &_, hub: &mut Hub| !map.members.get(&hub.node).is_some_and(may_be_hub);
        for (_, hub) in Vec::from_iter(self.hubs.0.extract_if(.., is_unfit)) {
            self.close_far_detours(hub.node, outbox, actions);
        }
    }

    /// Stands in for the dial that is due on the link to `peer`, if it can. Returns whether it has.
    pub(super) fn try_hub(
        &mut self,
        peer: NodeId,
        map: &ClusterMap,
        outbox: &mut Outbox,
        actions: &mut ActionQueue,
    ) -> bool {
        let is_patient = |since| self.now - since < HUB_PATIENCE;
        let queue = outbox.queue(peer);
        let has_just_waited =
            !queue.is_gone && queue.stream.waiting_since().is_some_and(is_patient);
        if !self.links[&peer].may_try_hub(self.now) || !has_just_waited {
            return false;
        }
        let member = map.members.get(&peer).filter(|it| it.state == MemberState::Up);
        let hub = member.and_then(|member| self.hub_of(member.pod, map, outbox, actions));
        let Some(hub) = hub else { return false };
        // The link is reviewed again when the hub answers, and at each tick.
        if hub != peer && self.has_direct_path(hub, outbox) {
            reach(RarePath::HubTaken);
            let conn = self.begin_detour(peer, hub, map, outbox, actions);
            let link = self.links.get_mut(&peer).expect("it is due");
            link.handle_try_of_hub(conn, self.now);
        }
        true
    }

    /// The hub in `pod`, which may have just been dialled. One that does not answer gives way to the next, in an order
    /// of this node's own. So the cluster's links are spread over all the nodes of each pod.
    fn hub_of(
        &mut self,
        pod: PodId,
        map: &ClusterMap,
        outbox: &mut Outbox,
        actions: &mut ActionQueue,
    ) -> Option<NodeId> {
        let former = self.hubs.0.get(&pod).copied();
        let is_awaited =
            |hub: &Hub| (self.now - hub.chosen_at < ACK_TIMEOUT) && outbox.is_reachable(hub.node);
        if let Some(hub) =
            former.filter(|it| self.has_direct_path(it.node, outbox) || is_awaited(it))
        {
            return Some(hub.node);
        }
        let rank = |node: NodeId| stripe::xxh3(&(node.0 ^ self.local.0).to_le_bytes());
        let first_rank = former.map_or(0, |hub| rank(hub.node).wrapping_add(1));
        let fit = map.members.iter().filter(|(_, it)| it.pod == pod && may_be_hub(it));
        let reachable = fit.map(|(&node, _)| node).filter(|&node| outbox.is_reachable(node));
        let node = reachable.min_by_key(|&node| rank(node).wrapping_sub(first_rank))?;
        self.link_for_messages(node, map, outbox);
        self.insist_on_socket(node);
        if self.links.get(&node)?.lacks_socket() {
            self.dial(node, map, outbox, actions);
        }
        self.hubs.0.insert(pod, Hub { node, chosen_at: self.now });
        Some(node)
    }

    /// Whether this node, as a hub, takes bytes for `to` although its link to that has no connection yet.
    pub(super) fn link_as_hub(
        &mut self,
        from: NodeId,
        to: NodeId,
        map: &ClusterMap,
        outbox: &mut Outbox,
    ) -> bool {
        are_far_apart(from, to, map)
            && !are_far_apart(self.local, to, map)
            && self.ensure_link_to_member(to, map, outbox)
            && self.links[&to].conn.is_none()
            && outbox.is_reachable(to)
    }
}

//! Connections that go through a third node, for links whose direct path is broken (`journal/2351`).
//!
//! A *detour* is one more connection of a link. Its bytes travel as messages in two other streams: from one end
//! to the *relay*, and from the relay to the other end. It begins with preambles and carries frames as a socket does,
//! so a link resends, skips repeats and acknowledges from end to end, and nothing above the transport can tell.
//! Both hops are links like any other, with their authentication and encryption.
//!
//! `relay_search` opens a detour when a link falls silent. The link keeps dialling its peer, and leaves the detour
//! as soon as a dial succeeds.
//!
//! - **A relay keeps no state.** It passes a message on, or else answers that the connection has ended. So to lose a
//!   relay is only to lose a connection.
//! - **Both hops are direct.** Nothing is sent on a link that is itself on a detour, so detours form no loop.
//! - **The relay sets the window.** Each end has 64 to 512 KiB on their way, by how much room the relay has left. So a
//!   long frame never piles up there, and a relay with many busy detours slows them all down.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use cluster::{ClusterMap, MonoTime, NodeId};
use probes::{RarePath, reach};
use rustc_hash::FxHashMap;

use super::conn::PREAMBLE_TIMEOUT;
use super::detour_message::{DetourId, DetourMessage, DetourSignal};
use super::relay_search::is_on_probation;
use super::{Outbox, PeerMessage, Transport};
use crate::io::ActionQueue;
use crate::{CloseReason, ConnId};

/// A relay holds at most this many times its share of unacknowledged bytes. The ledger allows its own bytes as much,
/// since each of those lies in two logs as well.
const MAX_SHARES: usize = 3;

/// To add up what a relay holds takes a look at every link. So for this long a link, it only adds to its last sum.
const RECOUNT_INTERVAL_PER_LINK: Duration = Duration::from_micros(1);

/// The detours that end at this node.
#[derive(Default)]
pub struct Detours {
    /// The transport may have closed some of these connections since the last flush.
    open: BTreeMap<DetourId, Detour>,
    ids: FxHashMap<ConnId, DetourId>,
    /// The bytes that have arrived, which are read once the relay's frames have been.
    arrivals: VecDeque<(ConnId, Vec<u8>)>,
    /// When to look for unused ones again.
    sweep_at: MonoTime,
    /// At least what this node holds as a relay, and when to add that up again.
    relayed: (usize, MonoTime),
}

/// Invariant: `credited <= sent`, and `announced <= received`.
struct Detour {
    conn: ConnId,
    peer: NodeId,
    relay: NodeId,
    sent: u64,
    /// How much of `sent` the peer is known to have.
    credited: u64,
    /// What the relay last allowed beyond `credited`. The least window is always allowed.
    window_bytes: usize,
    received: u64,
    /// How much of `received` the peer has been told of.
    announced: u64,
    /// When bytes last arrived, or else when the detour was opened.
    active_at: MonoTime,
    /// Whether the relay is on probation. A search takes such a relay if no other answers.
    has_slow_relay: bool,
}

impl Detours {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    fn insert(
        &mut self,
        id: DetourId,
        conn: ConnId,
        peer: NodeId,
        relay: NodeId,
        map: &ClusterMap,
        now: MonoTime,
    ) {
        assert!(conn.is_detour() && peer != relay);
        let detour = Detour {
            conn,
            peer,
            relay,
            sent: 0,
            credited: 0,
            window_bytes: 0,
            received: 0,
            announced: 0,
            active_at: now,
            has_slow_relay: is_on_probation(relay, map),
        };
        self.open.insert(id, detour);
        self.ids.insert(conn, id);
    }

    fn remove(&mut self, id: DetourId) {
        if let Some(detour) = self.open.remove(&id) {
            self.ids.remove(&detour.conn);
        }
    }

    /// The detour with this id, if it joins this node to `peer` through `relay`.
    fn get_mut(&mut self, id: DetourId, peer: NodeId, relay: NodeId) -> Option<&mut Detour> {
        self.open.get_mut(&id).filter(|it| (it.peer, it.relay) == (peer, relay))
    }
}

impl Transport {
    /// Takes a message that has come on the link to `sender`, as its relay or as its end.
    pub fn handle_detour_message(
        &mut self,
        sender: NodeId,
        message: DetourMessage<'_>,
        map: &ClusterMap,
        outbox: &mut Outbox,
        actions: &mut ActionQueue,
    ) {
        let DetourMessage { from, to, signal } = message;
        if to != self.local {
            if from == sender && to != sender {
                self.pass_on(message, map, outbox, actions);
            }
            return;
        }
        if from == self.local || from == sender {
            return;
        }
        match signal {
            DetourSignal::Seek { asked_at } => self.answer_search(from, sender, asked_at, outbox),
            DetourSignal::Found { asked_at } => {
                self.handle_found_relay(from, sender, asked_at, map, outbox)
            }
            DetourSignal::Data { id, offset, bytes } => {
                if offset == 0 && id.opener == from && !self.detours.open.contains_key(&id) {
                    let conn = actions.next_detour_id();
                    self.detours.insert(id, conn, from, sender, map, self.now);
                    self.handle_accept(conn);
                }
                // A relay that has dropped some bytes may pass later ones on, before their sender has heard of that.
                match self.detours.get_mut(id, from, sender).filter(|it| it.received == offset) {
                    Some(detour) => {
                        detour.received += bytes.len() as u64;
                        detour.active_at = self.now;
                        let conn = detour.conn;
                        actions.write_to_peer(conn);
                        self.detours.arrivals.push_back((conn, bytes.to_vec()));
                    }
                    None => {
                        self.close_detour(id, from, sender, outbox, actions);
                        self.send_through(sender, from, DetourSignal::Close(id), outbox);
                    }
                }
            }
            DetourSignal::Credit { id, received, window_bytes } => {
                if let Some(detour) = self.detours.get_mut(id, from, sender) {
                    detour.credited = received.clamp(detour.credited, detour.sent);
                    detour.window_bytes = window_bytes as usize;
                    actions.write_to_peer(detour.conn);
                }
            }
            DetourSignal::Close(id) => self.close_detour(id, from, sender, outbox, actions),
        }
    }

    /// The next bytes that a detour has brought, which are to be handled like those of a socket.
    #[inline]
    pub fn take_detoured_bytes(&mut self) -> Option<(ConnId, Vec<u8>)> {
        self.detours.arrivals.pop_front()
    }

    /// Each peer whose direct path has been broken for a while, and the relay through which its link goes.
    pub fn broken_links(&self) -> Vec<(NodeId, NodeId)> {
        let is_in_use = |detour: &&Detour| {
            let link = self.links.get(&detour.peer);
            link.is_some_and(|it| it.conn == Some(detour.conn) && it.is_long_broken(self.now))
        };
        self.detours.open.values().filter(is_in_use).map(|it| (it.peer, it.relay)).collect()
    }

    pub(super) fn open_detour(
        &mut self,
        peer: NodeId,
        relay: NodeId,
        map: &ClusterMap,
        outbox: &mut Outbox,
        actions: &mut ActionQueue,
    ) {
        let [peer_name, relay_name] =
            [peer, relay].map(|it| map.members.get(&it).map_or("", |it| &it.profile.peer_address));
        tracing::info!("the peer at {peer_name} answers only through {relay_name}");
        self.begin_detour(peer, relay, map, outbox, actions);
    }

    pub(super) fn begin_detour(
        &mut self,
        peer: NodeId,
        relay: NodeId,
        map: &ClusterMap,
        outbox: &mut Outbox,
        actions: &mut ActionQueue,
    ) -> ConnId {
        let conn = actions.next_detour_id();
        let id = DetourId { opener: self.local, number: conn.0 };
        self.detours.insert(id, conn, peer, relay, map, self.now);
        self.greet(conn, peer, map, outbox, actions);
        conn
    }

    /// Does for the detours what the driver does for a socket: sends their output, or ends them. There may be one to
    /// every member, so this looks only at those with news, unless it `reviews_all`.
    pub(super) fn flush_detours(
        &mut self,
        reviews_all: bool,
        outbox: &mut Outbox,
        actions: &mut ActionQueue,
    ) {
        let mut open = std::mem::take(&mut self.detours.open);
        let mut due = actions.take_detours();
        if reviews_all {
            let mut has_path = FxHashMap::default();
            let mut is_lost = |relay| {
                !*has_path.entry(relay).or_insert_with(|| self.has_direct_path(relay, outbox))
            };
            due.extend(open.values().filter(|it| is_lost(it.relay)).map(|it| it.conn));
        }
        for conn in due {
            let Some(&id) = self.detours.ids.get(&conn) else { continue };
            let detour = open.get_mut(&id).expect("the two tables have the same detours");
            if !self.has_direct_path(detour.relay, outbox) {
                reach(RarePath::RelayLost);
                self.handle_close(conn, CloseReason::Broken, outbox, actions);
            }
            if self.conns.contains_key(&conn) {
                self.flush_detour(id, detour, outbox);
            } else {
                self.send_through(detour.relay, detour.peer, DetourSignal::Close(id), outbox);
                open.remove(&id);
                self.detours.ids.remove(&conn);
            }
        }
        self.detours.open = open;
    }

    /// Ends the far links' detours through `relay`.
    pub(super) fn close_far_detours(
        &mut self,
        relay: NodeId,
        outbox: &mut Outbox,
        actions: &mut ActionQueue,
    ) {
        let is_far = |detour: &&Detour| self.links.get(&detour.peer).is_some_and(|it| it.is_far());
        let through = self.detours.open.values().filter(|detour| detour.relay == relay);
        for conn in Vec::from_iter(through.filter(is_far).map(|detour| detour.conn)) {
            self.handle_close(conn, CloseReason::Broken, outbox, actions);
        }
    }

    /// Closes the detours that never opened, and those that a direct connection has replaced.
    pub(super) fn close_unused_detours(&mut self, outbox: &mut Outbox, actions: &mut ActionQueue) {
        if self.now < self.detours.sweep_at {
            return;
        }
        self.detours.sweep_at = self.now + PREAMBLE_TIMEOUT / 5;
        let is_unused = |detour: &&Detour| {
            let link = self.links.get(&detour.peer).filter(|link| link.is_on_detour());
            // If both ends have opened a detour at once, each may be sending on the other's.
            let is_held =
                link.is_some_and(|it| [it.conn, it.previous_conn].contains(&Some(detour.conn)));
            !is_held && self.now - detour.active_at > PREAMBLE_TIMEOUT
        };
        let unused = self.detours.open.values().filter(is_unused).map(|detour| detour.conn);
        for conn in Vec::from_iter(unused) {
            self.handle_close(conn, CloseReason::Broken, outbox, actions);
        }
    }

    /// A late answer through a relay may be the relay's doing. So that relay is timed too, and while it is late, the peer is
    /// not. Nothing else would time a relay that holds no lane of this node's stripes.
    pub fn time_relays(&mut self, map: &ClusterMap, outbox: &mut Outbox) {
        for (peer, relay) in
            Vec::from_iter(self.detours.open.values().map(|it| (it.peer, it.relay)))
        {
            let is_late = |node| {
                self.links.contains_key(&node)
                    && outbox.queue(node).stream.answers.lateness(node, self.now).is_some()
            };
            let (is_peer_late, is_relay_late) = (is_late(peer), is_late(relay));
            if is_peer_late && is_relay_late {
                outbox.queue_mut(peer).stream.answers.pardon();
                outbox.charge_longest_wait(peer, relay);
            }
            if is_peer_late || is_relay_late {
                self.probe(relay, map, outbox);
            }
        }
    }

    /// Ends each detour whose relay has been put on probation since it was opened. The link searches again at once.
    pub(super) fn leave_slow_relays(
        &mut self,
        map: &ClusterMap,
        outbox: &mut Outbox,
        actions: &mut ActionQueue,
    ) {
        let slow = self.detours.open.values_mut().filter_map(|detour| {
            let is_slow = is_on_probation(detour.relay, map);
            let was_slow = std::mem::replace(&mut detour.has_slow_relay, is_slow);
            (is_slow && !was_slow).then_some(detour.conn)
        });
        for conn in Vec::from_iter(slow) {
            self.handle_close(conn, CloseReason::Broken, outbox, actions);
        }
    }

    /// Sends `peer` a signal through `relay`, unless the path to the relay is not direct.
    pub(super) fn send_through(
        &self,
        relay: NodeId,
        peer: NodeId,
        signal: DetourSignal<'_>,
        outbox: &mut Outbox,
    ) {
        if self.has_direct_path(relay, outbox) {
            let message = DetourMessage { from: self.local, to: peer, signal };
            outbox.send(relay, &PeerMessage::Detour(message));
        }
    }

    /// The bounds of a window. The widest carries 170 MB/s between zones that are 1.5 ms apart.
    fn detour_windows(&self) -> RangeInclusive<usize> {
        self.limits.least_granted_bytes()..=4 * self.limits.window_bytes
    }

    fn flush_detour(&mut self, id: DetourId, detour: &mut Detour, outbox: &mut Outbox) {
        let (least_window, widest_window) = self.detour_windows().into_inner();
        let window_bytes = detour.window_bytes.clamp(least_window, widest_window);
        if detour.received - detour.announced >= least_window as u64 / 2 {
            detour.announced = detour.received;
            let credit = DetourSignal::Credit { id, received: detour.received, window_bytes: 0 };
            self.send_through(detour.relay, detour.peer, credit, outbox);
        }
        loop {
            let room = window_bytes.saturating_sub((detour.sent - detour.credited) as usize);
            let output = self.output(detour.conn, outbox);
            let bytes = output[..output.len().min(room).min(self.limits.frame_bytes)].to_vec();
            if bytes.is_empty() {
                return;
            }
            let data = DetourSignal::Data { id, offset: detour.sent, bytes: &bytes };
            self.send_through(detour.relay, detour.peer, data, outbox);
            detour.sent += bytes.len() as u64;
            self.handle_written(detour.conn, bytes.len(), outbox);
        }
    }

    /// Ends a detour of whose end the peer knows.
    fn close_detour(
        &mut self,
        id: DetourId,
        peer: NodeId,
        relay: NodeId,
        outbox: &mut Outbox,
        actions: &mut ActionQueue,
    ) {
        if let Some(conn) = self.detours.get_mut(id, peer, relay).map(|detour| detour.conn) {
            self.detours.remove(id);
            self.handle_close(conn, CloseReason::Broken, outbox, actions);
        }
    }

    /// Acts as the relay of a message.
    fn pass_on(
        &mut self,
        mut message: DetourMessage<'_>,
        map: &ClusterMap,
        outbox: &mut Outbox,
        actions: &mut ActionQueue,
    ) {
        let DetourMessage { from, to, signal } = message;
        let (least_window, widest_window) = self.detour_windows().into_inner();
        let share_bytes = outbox.budget.backlog_bytes.max(2 * widest_window);
        if self.detours.relayed.1 <= self.now {
            let interval = RECOUNT_INTERVAL_PER_LINK * self.links.len() as u32;
            self.detours.relayed = (outbox.relayed_bytes(), self.now + interval);
        }
        let relayed_bytes = self.detours.relayed.0;
        let has_room = match &mut message.signal {
            // A relay that is full leaves new detours to others.
            DetourSignal::Seek { .. } => relayed_bytes <= share_bytes,
            // To end a detour has all its bytes sent again, so that is left for when the windows have not sufficed.
            DetourSignal::Data { .. } => relayed_bytes <= MAX_SHARES * share_bytes,
            DetourSignal::Credit { window_bytes, .. } => {
                let free_bytes = share_bytes.saturating_sub(relayed_bytes);
                *window_bytes = (free_bytes / 2).clamp(least_window, widest_window) as u32;
                true
            }
            DetourSignal::Found { .. } | DetourSignal::Close(_) => true,
        };
        let is_first = matches!(signal, DetourSignal::Data { offset: 0, .. });
        if has_room
            && (self.has_direct_path(to, outbox)
                || (is_first && self.link_as_hub(from, to, map, outbox)))
        {
            // This node may be the sender's hub, on a socket that it has dialled for its own messages.
            if is_first {
                self.insist_on_socket(from);
            }
            self.detours.relayed.0 += outbox.send_relayed(to, &PeerMessage::Detour(message));
            return;
        }
        match signal {
            // The seeker will ask again.
            DetourSignal::Seek { .. } => self.connect_in_pod(to, map, outbox, actions),
            // A sender whose credit is lost would wait for ever, so that ends the detour too.
            DetourSignal::Data { id, .. } | DetourSignal::Credit { id, .. } => {
                reach(RarePath::RelayRefused);
                if self.has_direct_path(from, outbox) {
                    let signal = DetourSignal::Close(id);
                    let refusal = DetourMessage { from: to, to: from, signal };
                    outbox.send(from, &PeerMessage::Detour(refusal));
                }
            }
            DetourSignal::Found { .. } | DetourSignal::Close(_) => {}
        }
    }
}

//! A node's links to other nodes. All that its lanes send one peer goes in one stream, and all of
//! a turn, or of several, in one write.

mod coalescer;
mod conn;
mod deferred;
mod frame;
mod link;
mod message;
mod rtt;
mod stream;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use cluster::{ClusterMap, MapVersion, MonoTime, NodeId, PeerFailure};
use probes::{RarePath, reach};
use rustc_hash::FxHashMap;

use self::coalescer::SendCoalescer;
use self::conn::PeerConn;
pub use self::conn::PeerInput;
use self::link::PeerLink;
pub use self::message::{Envelope, LaneAddress, PeerMessage};
use crate::io::ActionQueue;
use crate::limits::NodeLimits;
use crate::{CloseReason, ConnId, IoAction};

pub struct PeerLinks {
    id: NodeId,
    now: MonoTime,
    limits: NodeLimits,
    links: FxHashMap<NodeId, PeerLink>,
    conns: FxHashMap<ConnId, PeerConn>,
    /// Letters between two of our own lanes, which happen only with a stand-in.
    loopback: Vec<u8>,
    /// The links that have an open frame.
    unflushed: Vec<NodeId>,
    coalescer: SendCoalescer,
    /// At least what listening peers have yet to acknowledge.
    backlog_bytes: usize,
    /// When some link may need a dial, or become a suspect.
    review_at: MonoTime,
    stalled_count: usize,
    round_trip: Duration,
    /// Whether background pages have had to wait for their turn since the last tick.
    has_bulk: bool,
    /// When a link last stalled.
    stalled_at: Option<MonoTime>,
    /// The peers that are ahead of our map, and have yet to be asked for theirs.
    unasked: VecDeque<NodeId>,
    /// Whether one has been asked since the last tick.
    has_asked: bool,
    /// Whether the controllers should hear of our suspects at once.
    heartbeat_due: bool,
}

impl PeerLinks {
    pub fn new(id: NodeId, limits: NodeLimits, now: MonoTime) -> Self {
        Self {
            id,
            now,
            limits,
            links: FxHashMap::default(),
            conns: FxHashMap::default(),
            loopback: Vec::new(),
            unflushed: Vec::new(),
            coalescer: SendCoalescer::new(now),
            backlog_bytes: 0,
            review_at: now,
            stalled_count: 0,
            round_trip: Duration::ZERO,
            has_bulk: false,
            stalled_at: None,
            unasked: VecDeque::new(),
            has_asked: false,
            heartbeat_due: false,
        }
    }

    #[inline]
    pub fn id(&self) -> NodeId {
        self.id
    }

    #[inline]
    pub fn set_time(&mut self, now: MonoTime) {
        self.now = now;
    }

    /// Forgets the peers that the map has dropped, and connects to `stripe_peers`.
    pub fn handle_map(
        &mut self,
        map: &ClusterMap,
        stripe_peers: &BTreeSet<NodeId>,
        actions: &mut ActionQueue,
    ) {
        let dropped = self.links.extract_if(|&peer, link| is_dropped(map, peer, link.member_at));
        for (_, link) in dropped.collect::<Vec<_>>() {
            self.discard(link.conn, actions);
            self.discard(link.previous_conn, actions);
        }
        for &mate in stripe_peers {
            self.link(mate, map.version(), map);
        }
        for (peer, link) in &mut self.links {
            link.is_stripe_peer = stripe_peers.contains(peer);
            link.address = map.members.get(peer).map(|member| member.profile.peer_address.clone());
        }
        self.review_at = self.now;
    }

    /// Closes every connection, and goes on under a new name.
    pub fn reset(&mut self, id: NodeId, actions: &mut ActionQueue) {
        self.conns.keys().for_each(|&conn| actions.push(IoAction::Close(conn)));
        *self = Self::new(id, self.limits, self.now);
    }

    /// Queues a letter, and tells its size. One to a peer that the map has dropped goes nowhere.
    pub fn send(&mut self, to: NodeId, message: &PeerMessage<'_>) -> usize {
        if to == self.id {
            let before = self.loopback.len();
            message.encode(&mut self.loopback);
            return self.loopback.len() - before;
        }
        let full_bytes = self.limits.frame_bytes;
        let Some(link) = self.open(to, !message.can_coalesce()) else { return 0 };
        let before = link.stream.unacknowledged_bytes();
        link.stream.push(message, full_bytes);
        let bytes = link.stream.unacknowledged_bytes() - before;
        self.backlog_bytes += bytes;
        bytes
    }

    /// Acknowledges what a peer has sent in this turn, rather than with the next letter.
    pub fn acknowledge(&mut self, peer: NodeId) {
        self.open(peer, true);
    }

    /// Finds out whether a member is there.
    pub fn probe(&mut self, peer: NodeId, map: &ClusterMap) {
        if self.link(peer, map.version(), map).is_some_and(|link| link.stalls_at().is_none()) {
            self.send(peer, &PeerMessage::Ping);
        }
    }

    pub fn take_loopback(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.loopback)
    }

    /// Whether a letter must wait: for a later map than `map`, or behind others that do. It is then
    /// kept, unless the peer has been dropped.
    pub fn defer_if_ahead(
        &mut self,
        peer: NodeId,
        presumes: MapVersion,
        bytes: &[u8],
        map: &ClusterMap,
    ) -> bool {
        let Some(link) = self.links.get_mut(&peer) else { return peer != self.id };
        let is_first = link.stream.deferred.is_empty();
        if is_first && map.history.includes(presumes) {
            return false;
        }
        link.stream.defer(presumes, bytes);
        if is_first {
            reach(RarePath::MessageAheadOfMap);
            self.want_map(peer);
        }
        true
    }

    /// The next of a peer's early letters, if `map` has caught up with it.
    pub fn take_deferred(&mut self, peer: NodeId, map: &ClusterMap) -> Option<Box<[u8]>> {
        self.links.get_mut(&peer)?.stream.deferred.pop(map)
    }

    /// Those of a peer's early letters that the map allows have been acted on.
    pub fn handle_caught_up(&mut self, peer: NodeId, actions: &mut ActionQueue) {
        let Some(link) = self.open(peer, false) else { return };
        if !link.stream.deferred.is_empty() {
            self.want_map(peer);
        } else if let Some(conn) = link.conn.filter(|_| link.stream.has_gap()) {
            // The next connection starts from the first frame that we have not acknowledged.
            self.handle_close(conn, CloseReason::Broken, actions);
        }
    }

    /// Whether to take a peer's next frame. One that may be acted on at once is always taken, so the
    /// early letters pass their bound by at most a frame from each peer.
    #[inline]
    fn has_room_for(&self, peer: NodeId) -> bool {
        let early_bytes = self.links.values().map(|link| link.stream.deferred.size_bytes());
        self.links.get(&peer).is_none_or(|link| link.stream.deferred.is_empty())
            || early_bytes.sum::<usize>() < self.limits.deferred_bytes
    }

    /// Notes that a peer is ahead of our map.
    fn want_map(&mut self, peer: NodeId) {
        if !self.unasked.contains(&peer) {
            self.unasked.push_back(peer);
        }
    }

    /// Asks one peer a tick. After a large change all are ahead, and each would send the whole map.
    fn ask_for_map(&mut self, known: MapVersion) {
        while !self.has_asked
            && let Some(peer) = self.unasked.pop_front()
        {
            if self.links.get(&peer).is_some_and(|link| !link.stream.deferred.is_empty()) {
                self.send(peer, &PeerMessage::WantMap(known));
                self.has_asked = true;
            }
        }
    }

    pub fn ahead_of_us(&self) -> Vec<NodeId> {
        self.links
            .iter()
            .filter(|(_, link)| !link.stream.deferred.is_empty())
            .map(|(&peer, _)| peer)
            .collect()
    }

    /// Whether a peer is no suspect.
    #[inline]
    pub fn is_reachable(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_none_or(|link| link.failure(self.now).is_none())
    }

    /// For how long no link has stalled.
    pub fn time_since_stall(&self) -> Duration {
        self.stalled_at.map_or(Duration::MAX, |at| self.now - at)
    }

    /// Whether background pages to a peer would hold up no write for long.
    pub fn has_window(&self, peer: NodeId) -> bool {
        let Some(PeerLink { stream, .. }) = self.links.get(&peer) else { return true };
        // However long the paths, they must not between them look like a backlog.
        let most_bytes = self.limits.backlog_bytes / 2 / self.links.len();
        let in_transit = stream.rtt.bytes_in_transit().min(most_bytes);
        stream.unacknowledged_bytes() < self.limits.window_bytes + in_transit
    }

    /// The share of its time that this node has lately been at work.
    pub fn busy_share(&self) -> f32 {
        self.coalescer.busy_share()
    }

    pub fn record_bulk_send(&mut self) {
        self.has_bulk = true;
    }

    /// To the median peer, with no background pages in the way.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Whether listening peers have so much to acknowledge that writes should wait.
    #[inline]
    pub fn is_backlogged(&mut self) -> bool {
        let bytes = self.limits.backlog_bytes;
        if self.backlog_bytes > bytes {
            let listening = self.links.values().filter(|link| link.failure(self.now).is_none());
            self.backlog_bytes = listening.map(|link| link.stream.unacknowledged_bytes()).sum();
        }
        self.backlog_bytes > bytes
    }

    pub fn suspects(&self) -> Vec<(NodeId, PeerFailure)> {
        self.links
            .iter()
            .filter_map(|(&peer, link)| Some((peer, link.failure(self.now)?)))
            .collect()
    }

    pub fn take_heartbeat_due(&mut self) -> bool {
        std::mem::take(&mut self.heartbeat_due)
    }

    /// A peer is taking what it cannot yet acknowledge.
    pub fn handle_long_frame_notice(&mut self, peer: NodeId) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.stream.reset_stall_timer(self.now);
        }
    }

    /// This node has been stalled.
    pub fn reset_stall_timers(&mut self) {
        self.links.values_mut().for_each(|link| link.stream.reset_stall_timer(self.now));
    }

    /// Acknowledges what no letter has.
    pub fn tick(&mut self, actions: &mut ActionQueue) {
        let owed = self.links.iter().filter(|(_, link)| link.stream.ack_due_bytes() > 0);
        for peer in owed.map(|(&peer, _)| peer).collect::<Vec<_>>() {
            self.acknowledge(peer);
        }
        let arriving = self.links.iter_mut().filter_map(|(&peer, link)| {
            std::mem::take(&mut link.is_receiving_long_frame).then_some(peer)
        });
        for peer in arriving.collect::<Vec<_>>() {
            self.send(peer, &PeerMessage::ReceivingLongFrame);
        }
        self.close_unidentified(actions);
        self.update_rtt();
        self.review_at = self.now;
    }

    pub fn shrink_buffers(&mut self) {
        self.links.values_mut().for_each(|link| link.stream.shrink_buffers());
        self.conns.values_mut().for_each(|peer_conn| peer_conn.input.shrink());
    }

    /// The node has worked for so long since it last said so.
    pub fn handle_busy(&mut self, busy: Duration, now: MonoTime) {
        self.coalescer.handle_busy(busy, now);
    }

    /// Closes frames and dials, where that is due. In a lull, nothing has arrived since the last call.
    pub fn flush(&mut self, map: &ClusterMap, is_lull: bool, actions: &mut ActionQueue) {
        self.ask_for_map(map.version());
        let is_due = !self.unflushed.is_empty() && self.coalescer.is_due(is_lull, self.now);

        self.unflushed.retain(|peer| {
            let Some(link) = self.links.get_mut(peer) else { return false };
            if !is_due && !link.is_urgent {
                return true;
            }
            (link.is_listed, link.is_urgent) = (false, false);
            link.stream.flush(self.now);
            match link.conn {
                Some(conn) => actions.push(IoAction::Write(conn)),
                None => self.review_at = self.now,
            }
            false
        });
        if self.review_at <= self.now {
            self.review_links(map, actions);
        }
    }

    pub fn deadline(&self) -> MonoTime {
        let busy = !self.loopback.is_empty() || !self.unflushed.is_empty();
        if busy { self.now } else { self.review_at }
    }

    pub fn buffer_bytes(&self) -> usize {
        let inputs = self.conns.values().map(|peer_conn| peer_conn.input.capacity());
        self.links.values().map(|link| link.stream.buffer_bytes()).chain(inputs).sum()
    }

    fn update_rtt(&mut self) {
        let is_calm = !std::mem::take(&mut self.has_bulk);
        self.links.values_mut().for_each(|link| link.stream.rtt.tick(is_calm));
        let mut round_trips: Vec<_> =
            self.links.values().filter_map(|link| link.stream.rtt.round_trip()).collect();
        round_trips.sort_unstable();
        self.round_trip = round_trips.get(round_trips.len() / 2).copied().unwrap_or_default();
    }

    fn review_links(&mut self, map: &ClusterMap, actions: &mut ActionQueue) {
        let now = self.now;
        let stalled_count = self.links.keys().filter(|&&peer| !self.is_reachable(peer)).count();
        let dial_at = |link: &PeerLink| link.dial_at(stalled_count);
        let due = self.links.iter().filter(|(_, link)| dial_at(link).is_some_and(|at| at <= now));
        for peer in due.map(|(&peer, _)| peer).collect::<Vec<_>>() {
            self.dial(peer, map, actions);
        }
        if stalled_count > self.stalled_count {
            (self.heartbeat_due, self.stalled_at) = (true, Some(now));
        }
        self.stalled_count = stalled_count;
        let times = self.links.values().flat_map(|link| [dial_at(link), link.stalls_at()]);
        self.review_at = times.flatten().filter(|&at| at > now).min().unwrap_or(MonoTime(u64::MAX));
    }

    /// The link to a peer, with an open frame. If it is `pressed`, this turn will send that.
    fn open(&mut self, peer: NodeId, pressed: bool) -> Option<&mut PeerLink> {
        let link = self.links.get_mut(&peer)?;
        link.is_urgent |= pressed;
        link.stream.open();
        if !std::mem::replace(&mut link.is_listed, true) {
            self.unflushed.push(peer);
        }
        Some(link)
    }

    /// The link to a node that was a member at `member_at`, unless it has since been dropped.
    fn link(
        &mut self,
        peer: NodeId,
        member_at: MapVersion,
        map: &ClusterMap,
    ) -> Option<&mut PeerLink> {
        if peer == self.id || is_dropped(map, peer, member_at) {
            return None;
        }
        Some(self.links.entry(peer).or_insert_with(|| {
            let mut link = PeerLink::new(member_at, self.id < peer, self.now);
            link.address = map.members.get(&peer).map(|member| member.profile.peer_address.clone());
            link
        }))
    }
}

/// A peer that our map lacks may only be ahead of it. Its stream must then be kept.
fn is_dropped(map: &ClusterMap, peer: NodeId, member_at: MapVersion) -> bool {
    map.history.includes(member_at) && !map.members.contains_key(&peer)
}

//! Bulk connections, which carry the pages of gathers and nothing else (`journal/2500`).
//!
//! A node that wants pages dials their source, with the usual handshake and a preamble that says what the
//! connection is for. Each end then gives it to a thread of its driver, and the source says so on the link.
//! Pages flow only from the source. Nothing is resent: when a connection ends, so do the gathers that use it,
//! and their lanes ask on the links instead. The same goes for a peer that stays on a detour, or out of reach.
//! A short stall of its link ends nothing: full links have those all the time (`journal/4802`).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::{LaneId, MonoTime, NodeId};
use probes::{Rule, follows_rule};
use stripe::{BulkPath, GatherId, GatherPlan, GatherStage, GatherSums};

use super::debts::SourceDebts;
use crate::ConnId;

/// Handshakes run on the nodes' threads, which have a failover to attend to. This many reach one stripe's sources.
const MAX_DIALS: usize = 8;
/// A lane waits this many ticks for a connection, and then goes on without it.
const PATIENCE_TICKS: u32 = 2;
/// Every limit on a wait is longer by so many of the links' present round trips. That allows for two dials in a row.
/// The wait before a further dial is shorter by as much, since on full links a dial fails by chance.
const PATIENT_ROUND_TRIPS: u32 = 16;
/// For each so many ticks that this adds, a lane waits for one more dial. Its pages would fill a link that is slow already.
const SLOW_TICKS_PER_RETRY: u32 = 20;
/// A connection is closed if it takes this many ticks to open, or to deliver a batch that has been sent on it.
const STALL_TICKS: u32 = 30;
/// It is also closed once its peer's link has been stalled or on a detour for this many ticks in a row.
const PATHLESS_TICKS: u32 = 10;
/// A peer is dialled again after this many ticks, doubled so often at most while its connections keep failing.
const BACKOFF_TICKS: u32 = 10;
const MAX_BACKOFF_DOUBLINGS: u32 = 4;
/// A connection that no lane has wanted for this many ticks is closed.
const IDLE_TICKS: u32 = 100;
/// The sender has the next batch of a connection at hand while it writes one.
const UNSENT_BATCHES_PER_CONN: usize = 2;

/// Work for the driver's bulk threads. Tasks must be carried out in order, and be passed on before the output of
/// the turn that has made them.
pub enum BulkTask {
    /// Take the connection from the node. Only write to it from now on.
    SendOn(ConnId),
    /// Take the connection from the node, and pass all its input to the [`PageAdder`](stripe::PageAdder).
    ReceiveOn(ConnId),
    /// Close a connection that has been taken. No event need follow.
    Close(ConnId),
    /// Write these bytes, and then answer [`BulkEvent::Sent`] even if the connection has ended.
    Send(ConnId, Vec<u8>),
    /// For the adder.
    Start(GatherId, GatherPlan),
    /// For the adder.
    Cancel(GatherId),
}

/// News from the driver's bulk threads.
pub enum BulkEvent {
    /// Returns the buffer of a [`BulkTask::Send`].
    Sent(ConnId, Vec<u8>),
    /// The source at this place has sent all its pages of a gather. The node need not be woken for this.
    Delivered(GatherId, u8),
    /// The adder has finished a gather.
    Sums(GatherId, GatherSums),
    /// A connection has ended, or could not be taken.
    Closed(ConnId),
}

#[derive(Default)]
pub struct BulkConns {
    pub is_enabled: bool,
    /// The most connections in each direction, since each takes a descriptor.
    pub most_conns: Option<usize>,
    pub debts: SourceDebts,
    ticks: u32,
    /// See [`PATIENT_ROUND_TRIPS`].
    slow_ticks: u32,
    sources: BTreeMap<NodeId, Source>,
    /// Whether a source may be waiting for its dial.
    may_dial: bool,
    heirs: BTreeMap<NodeId, Heir>,
    gathers: BTreeMap<GatherId, OpenGather>,
    gathers_made: u64,
    /// The gathers whose lanes have yet to hear that they have failed.
    lost: Vec<(LaneId, GatherId)>,
    tasks: VecDeque<BulkTask>,
    /// The memory of the sums that are being made, and of the buffers that the sender has.
    gathered_bytes: usize,
    unsent_bytes: usize,
    spare_buffers: Vec<Vec<u8>>,
}

/// A peer from which this node wants pages.
struct Source {
    state: SourceState,
    /// The ticks at which it entered that state, and at which a lane last wanted it.
    since: u32,
    wanted_at: u32,
    /// The last ticks at which its link was direct and worked, and at which it delivered a batch.
    had_path_at: u32,
    delivered_at: u32,
    /// How many of its connections have failed since its last delivery.
    failures: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SourceState {
    Wanted,
    /// The transport still has the connection, for its preamble.
    Dialled(ConnId),
    /// The driver's thread has it, and the peer has yet to say that it is open.
    Greeted(ConnId),
    Open(ConnId),
    Failed,
}

/// A peer to which this node sends pages.
struct Heir {
    conn: ConnId,
    unsent_batches: usize,
    /// When a batch was last sent, or there last was none to send.
    progressed_at: u32,
    had_path_at: u32,
}

struct OpenGather {
    lane: LaneId,
    /// The places and nodes of the sources that have yet to deliver, and how many there were at first.
    awaited: Vec<(u8, NodeId)>,
    source_count: u32,
    /// How many pages each is to send, and when they were asked.
    pages: u32,
    asked_at: MonoTime,
    size_bytes: usize,
    /// For how many ticks all its pages have been on their way.
    ticks_since_sent: u32,
}

impl BulkConns {
    /// The state of the connection from `peer`, which is dialled if it has none.
    pub fn path_from(&mut self, peer: NodeId) -> BulkPath {
        let now = self.ticks;
        if !self.sources.contains_key(&peer)
            && self.most_conns.is_some_and(|it| self.sources.len() >= it)
        {
            return BulkPath::Closed;
        }
        let wanted = Source {
            state: SourceState::Wanted,
            since: now,
            wanted_at: now,
            had_path_at: now,
            delivered_at: now,
            failures: 0,
        };
        let source = self.sources.entry(peer).or_insert(wanted);
        source.wanted_at = now;
        let backoff_ticks =
            BACKOFF_TICKS << source.failures.saturating_sub(1).min(MAX_BACKOFF_DOUBLINGS);
        if (source.state == SourceState::Failed)
            && (self.most_conns != Some(0))
            && (now - source.since + self.slow_ticks >= backoff_ticks)
        {
            (source.state, source.since) = (SourceState::Wanted, now);
        }
        self.may_dial |= source.state == SourceState::Wanted;
        match source.state {
            SourceState::Open(_) if source.had_path_at < now => BulkPath::Opening,
            SourceState::Open(_) => BulkPath::Open,
            SourceState::Failed => BulkPath::Closed,
            _ if (source.failures <= self.slow_ticks / SLOW_TICKS_PER_RETRY)
                && (now - source.since < PATIENCE_TICKS + self.slow_ticks) =>
            {
                BulkPath::Opening
            }
            _ => BulkPath::Closed,
        }
    }

    /// How many pages the gathers wait for. One that waits for one of its six sources counts as a sixth of its size, so that
    /// a slow source holds up only the lanes that need it.
    pub fn awaited_pages(&self) -> u32 {
        let awaited = |it: &OpenGather| it.pages * it.awaited.len() as u32 / it.source_count;
        self.gathers.values().map(awaited).sum()
    }

    pub fn gathered_bytes(&self) -> usize {
        self.gathered_bytes
    }

    pub fn start_gather(
        &mut self,
        lane: LaneId,
        sources: Vec<(u8, NodeId)>,
        plan: GatherPlan,
        now: MonoTime,
    ) -> GatherId {
        // Pages name only their gather, which has one epoch and one holder at each end. [fresh-gather-ids]
        if !follows_rule(Rule::FreshGatherIds) {
            self.gathers_made = self.gathers.keys().last().map_or(0, |id| id.0);
        }
        self.gathers_made += 1;
        let (id, size_bytes) = (GatherId(self.gathers_made), plan.size_bytes());
        self.gathered_bytes += size_bytes;
        sources.iter().for_each(|&(_, peer)| self.debts.record_request(peer, plan.pages()));
        let gather = OpenGather {
            lane,
            source_count: sources.len() as u32,
            awaited: sources,
            pages: plan.pages(),
            asked_at: now,
            size_bytes,
            ticks_since_sent: 0,
        };
        self.gathers.insert(id, gather);
        self.tasks.push_back(BulkTask::Start(id, plan));
        id
    }

    /// Whether a batch may be queued for `peer`, if all the queued ones may take `most_bytes`. Most of that is kept for the
    /// peers that have none queued, or one slow heir would hold up the others, and writes would spoil their gathers.
    pub fn has_room_for(&self, peer: NodeId, most_bytes: usize) -> bool {
        self.heirs.get(&peer).is_none_or(|heir| {
            let most_bytes = if heir.unsent_batches == 0 { most_bytes } else { most_bytes / 4 };
            (heir.unsent_batches < UNSENT_BATCHES_PER_CONN) && (self.unsent_bytes <= most_bytes)
        })
    }

    /// Queues what `write` appends for `peer`, if that has a connection. Returns its size.
    pub fn send(&mut self, peer: NodeId, write: &mut dyn FnMut(&mut Vec<u8>)) -> usize {
        let Some(heir) = self.heirs.get_mut(&peer) else { return 0 };
        let mut buffer = self.spare_buffers.pop().unwrap_or_default();
        write(&mut buffer);
        if heir.unsent_batches == 0 {
            heir.progressed_at = self.ticks;
        }
        heir.unsent_batches += 1;
        self.unsent_bytes += buffer.capacity();
        let bytes = buffer.len();
        self.tasks.push_back(BulkTask::Send(heir.conn, buffer));
        bytes
    }

    #[inline]
    pub fn poll_task(&mut self) -> Option<BulkTask> {
        self.tasks.pop_front()
    }

    /// The next gather that has failed.
    pub fn poll_lost(&mut self) -> Option<(LaneId, GatherId)> {
        self.lost.pop()
    }

    /// Takes news from the driver. Returns sums with the lane that they are for.
    pub fn handle_event(
        &mut self,
        event: BulkEvent,
        now: MonoTime,
    ) -> Option<(LaneId, GatherId, GatherSums)> {
        match event {
            BulkEvent::Sent(conn, mut buffer) => {
                self.unsent_bytes -= buffer.capacity();
                buffer.clear();
                self.spare_buffers.push(buffer);
                let heir = self.heirs.values_mut().find(|heir| heir.conn == conn)?;
                heir.unsent_batches -= 1;
                heir.progressed_at = self.ticks;
            }
            BulkEvent::Closed(conn) => self.handle_close(conn),
            BulkEvent::Delivered(id, place) => {
                let gather = self.gathers.get_mut(&id)?;
                let index = gather.awaited.iter().position(|it| it.0 == place)?;
                let (_, peer) = gather.awaited.swap_remove(index);
                self.debts.record_delivery(peer, gather.pages, now - gather.asked_at);
                let source = self.sources.get_mut(&peer)?;
                source.failures = 0;
                source.delivered_at = self.ticks;
            }
            BulkEvent::Sums(id, sums) => return Some((self.end_gather(id)?.lane, id, sums)),
        }
        None
    }

    /// `peer` has taken the connection that this node knows as `conn`.
    pub fn handle_opened(&mut self, peer: NodeId, conn: ConnId) {
        if let Some(source) = self.sources.get_mut(&peer)
            && (source.state == SourceState::Greeted(conn))
        {
            source.state = SourceState::Open(conn);
            self.may_dial = true;
        }
    }

    /// The open gathers, with their lanes.
    pub fn gathers(&self) -> Vec<(LaneId, GatherId)> {
        self.gathers.iter().map(|(&id, gather)| (gather.lane, id)).collect()
    }

    /// Takes a lane's word, once in a tick, on what its gather waits for. It has none if it no longer wants the gather.
    pub fn review_gather(&mut self, id: GatherId, stage: Option<GatherStage>) {
        let Some(gather) = self.gathers.get_mut(&id) else { return };
        gather.ticks_since_sent += u32::from(stage == Some(GatherStage::Sent));
        if stage.is_none() {
            self.cancel_gather(id);
        } else if gather.ticks_since_sent > STALL_TICKS {
            for (_, peer) in gather.awaited.clone() {
                if self
                    .sources
                    .get(&peer)
                    .is_some_and(|it| self.ticks - it.delivered_at > STALL_TICKS + self.slow_ticks)
                {
                    self.fail_source(peer);
                }
            }
        }
    }

    pub fn buffer_bytes(&self) -> usize {
        let spare_bytes: usize = self.spare_buffers.iter().map(Vec::capacity).sum();
        self.gathered_bytes + self.unsent_bytes + spare_bytes
    }

    /// Closes the connections that have stalled or are idle, and those of the peers that `has_path` keeps denying.
    pub(super) fn tick(&mut self, round_trip: Duration, has_path: impl Fn(NodeId) -> bool) {
        let slow_ticks =
            (PATIENT_ROUND_TRIPS * round_trip).div_duration_f32(HEARTBEAT_INTERVAL) as u32;
        self.slow_ticks = slow_ticks;
        self.ticks += 1;
        let now = self.ticks;
        let has_lost_path = |peer, had_path_at: &mut u32| {
            if has_path(peer) {
                *had_path_at = now;
            }
            now - *had_path_at >= PATHLESS_TICKS + slow_ticks
        };
        let is_stuck = |heir: &Heir| {
            (heir.unsent_batches > 0) && (now - heir.progressed_at > STALL_TICKS + slow_ticks)
        };
        let is_over = |&peer: &_, heir: &mut Heir| {
            has_lost_path(peer, &mut heir.had_path_at) || is_stuck(heir)
        };
        for (_, heir) in self.heirs.extract_if(.., is_over) {
            self.tasks.push_back(BulkTask::Close(heir.conn));
        }
        for peer in Vec::from_iter(self.sources.keys().copied()) {
            let source = self.sources.get_mut(&peer).expect("it has just been listed");
            let is_pathless = has_lost_path(peer, &mut source.had_path_at);
            let Source { state, since, wanted_at, .. } = *source;
            let is_overdue = matches!(state, SourceState::Dialled(_) | SourceState::Greeted(_))
                && (now - since > STALL_TICKS + slow_ticks);
            let is_in_use = || self.gathers.values().any(|it| it.awaits(peer));
            let is_idle = (now - wanted_at > IDLE_TICKS + 4 * slow_ticks) && !is_in_use();
            if is_overdue || is_idle || is_pathless {
                self.fail_source(peer);
            }
            if is_idle {
                self.sources.remove(&peer);
                self.debts.forget(peer);
            }
        }
        self.debts.tick();
        // Buffers are needed again within moments, if at all.
        self.spare_buffers.pop();
    }

    #[inline]
    pub(super) fn may_dial(&self) -> bool {
        self.may_dial
    }

    /// Has `dial` connect to some of the sources that are wanted. It gives `None` if one has no direct path.
    pub(super) fn dial_sources(&mut self, mut dial: impl FnMut(NodeId) -> Option<ConnId>) {
        self.may_dial = false;
        let is_dialled =
            |it: &&Source| matches!(it.state, SourceState::Dialled(_) | SourceState::Greeted(_));
        let room = MAX_DIALS.saturating_sub(self.sources.values().filter(is_dialled).count());
        let wanted = self.sources.iter_mut().filter(|(_, it)| it.state == SourceState::Wanted);
        for (&peer, source) in wanted.take(room) {
            source.state = dial(peer).map_or(SourceState::Failed, SourceState::Dialled);
            source.since = self.ticks;
        }
    }

    /// The preamble of a dial has been written. Returns false if the connection is no longer wanted.
    pub(super) fn handle_greeted(&mut self, conn: ConnId) -> bool {
        let source = self.sources.values_mut().find(|it| it.state == SourceState::Dialled(conn));
        let Some(source) = source else { return false };
        source.state = SourceState::Greeted(conn);
        self.tasks.push_back(BulkTask::ReceiveOn(conn));
        true
    }

    pub(super) fn may_accept(&self, peer: NodeId) -> bool {
        self.heirs.contains_key(&peer) || self.most_conns.is_none_or(|it| self.heirs.len() < it)
    }

    /// `peer` has dialled this node for pages, and so has given any earlier connection up.
    pub(super) fn handle_accept(&mut self, peer: NodeId, conn: ConnId) {
        let heir =
            Heir { conn, unsent_batches: 0, progressed_at: self.ticks, had_path_at: self.ticks };
        self.tasks.extend(self.heirs.insert(peer, heir).map(|it| BulkTask::Close(it.conn)));
        self.tasks.push_back(BulkTask::SendOn(conn));
    }

    pub(super) fn handle_close(&mut self, conn: ConnId) {
        use SourceState::{Dialled, Greeted, Open};
        self.heirs.retain(|_, heir| heir.conn != conn);
        let uses = |it: &Source| matches!(it.state, Dialled(own) | Greeted(own) | Open(own) if own == conn);
        if let Some((&peer, _)) = self.sources.iter().find(|(_, source)| uses(source)) {
            self.fail_source(peer);
        }
    }

    /// Closes every connection, as the node takes a new id.
    pub(super) fn close_all(&mut self) {
        (0..PATHLESS_TICKS).for_each(|_| self.tick(Duration::ZERO, |_| false));
        self.sources.clear();
        self.debts = SourceDebts::default();
    }

    fn fail_source(&mut self, peer: NodeId) {
        let Some(source) = self.sources.get_mut(&peer) else { return };
        match std::mem::replace(&mut source.state, SourceState::Failed) {
            SourceState::Failed => return,
            SourceState::Greeted(conn) | SourceState::Open(conn) => {
                self.tasks.push_back(BulkTask::Close(conn));
            }
            SourceState::Wanted | SourceState::Dialled(_) => {}
        }
        source.since = self.ticks;
        source.failures += 1;
        self.may_dial = true;
        for (lane, id) in self.gathers() {
            if self.gathers[&id].awaits(peer) {
                self.cancel_gather(id);
                self.lost.push((lane, id));
            }
        }
    }

    fn cancel_gather(&mut self, id: GatherId) {
        self.end_gather(id);
        self.tasks.push_back(BulkTask::Cancel(id));
    }

    fn end_gather(&mut self, id: GatherId) -> Option<OpenGather> {
        let gather = self.gathers.remove(&id)?;
        self.gathered_bytes -= gather.size_bytes;
        gather.awaited.iter().for_each(|&(_, peer)| self.debts.cancel(peer, gather.pages));
        Some(gather)
    }
}

impl OpenGather {
    fn awaits(&self, peer: NodeId) -> bool {
        self.awaited.iter().any(|it| it.1 == peer)
    }
}

#[cfg(test)]
mod tests {
    use testkit::samples::node_id;

    use super::*;

    #[test]
    fn a_node_has_no_more_connections_than_it_is_allowed_in_each_direction() {
        let mut bulk = BulkConns { most_conns: Some(2), ..BulkConns::default() };
        let is_opening = [1, 2, 3, 1].map(|it| bulk.path_from(node_id(it)) == BulkPath::Opening);
        assert_eq!(is_opening, [true, true, false, true]);
        (1..3).for_each(|it| bulk.handle_accept(node_id(it), ConnId(10 + it as u64)));
        assert_eq!([1, 3].map(|it| bulk.may_accept(node_id(it))), [true, false]);

        // A node that is out of descriptors does not dial its former sources again either.
        bulk.most_conns = Some(0);
        (0..PATHLESS_TICKS).for_each(|_| bulk.tick(Duration::ZERO, |_| false));
        (0..4 * STALL_TICKS).for_each(|_| bulk.tick(Duration::ZERO, |_| true));
        assert!(bulk.path_from(node_id(1)) == BulkPath::Closed);
        bulk.dial_sources(|_| panic!("it has no descriptor"));
    }
}

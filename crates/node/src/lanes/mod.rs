//! The lanes that a node holds.

mod chores;
mod data;
mod discard;
mod figures;
mod foresight;
mod memory;
mod pace;
mod page_check;
mod port;
mod reconcile;
mod repair;
mod scrub;
mod unsaved;

use std::time::Duration;

use cluster::{Instant, LaneId, NodeId, Version};
use commands::Work;
use lease::{LeaseMode, Leases};
use rustc_hash::FxHashMap;
use stripe::{Message, Parity, Position, Remains};

use self::chores::ChoreQueue;
use self::data::{DataLane, Desk, Outcome};
pub use self::data::{Denial, Terms};
use self::figures::Counts;
pub use self::figures::LaneView;
use self::foresight::Foreseen;
use self::page_check::PageCheck;
use self::port::{Budget, LanePort};
use self::repair::Repairs;
use self::scrub::Scrub;
use crate::limits::Limits;
use crate::peers::{Envelope, Letter, Peers};

/// How long an heir waits for the former owner to hand over.
const HANDOVER: Duration = Duration::from_millis(500);

pub struct Lanes {
    table: FxHashMap<LaneId, Box<Lane>>,
    pub leases: Leases,
    limits: Limits,
    resources: Budget,
    txn_buffers: Desk,
    prefetch_keys: Vec<Foreseen>,
    /// The lanes that something has happened to in this turn.
    dirty: Vec<LaneId>,
    repairs: Repairs,
    maintenance: ChoreQueue,
    scrub: Scrub,
    page_check: PageCheck,
    deferred_free: Remains,
    counters: Counts,
    last_generation: u64,
    /// Whether a lane has become whole, which the controllers should hear at once.
    heartbeat_due: bool,
}

struct Lane {
    /// The envelope of its messages, which names it and its stripe's epoch.
    envelope: Envelope,
    role: Role,
    /// The nodes of its stripe, which hear of the next epoch even if it ends their tenure.
    stripe_peers: Vec<NodeId>,
    state: Standing,
    /// How many more lanes its stripe can lose.
    slack: u8,
    is_dirty: bool,
}

#[allow(clippy::large_enum_variant, reason = "a lane is boxed, and never moved")]
enum Role {
    Data(DataLane),
    /// A parity lane, or the copy of a data lane that is moving here.
    Parity(Parity),
}

/// What the map says of a lane.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Unfinished,
    /// It is whole, and the map has yet to say so.
    Finished,
    Whole,
    /// It has moved away.
    Retiring,
}

/// What an answer waits for before it may be shown.
#[derive(Clone, Copy)]
pub struct Condition {
    pub lane: LaneId,
    generation: u64,
    /// The write that must be saved first.
    position: Position,
    /// Whether the answer is to a write, whose outcome is unknown if the condition fails.
    pub wrote: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Open,
    Pending,
    Failed,
}

impl Lane {
    fn data(&self) -> Option<&DataLane> {
        match &self.role {
            Role::Data(data) => Some(data),
            Role::Parity(_) => None,
        }
    }

    fn incarnation(&self) -> Version {
        Version(self.envelope.from.incarnation)
    }

    fn is_whole(&self) -> bool {
        match &self.role {
            Role::Data(data) => data.owner.is_whole(),
            Role::Parity(parity) => parity.is_whole(),
        }
    }

    fn has_background_work(&self) -> bool {
        match &self.role {
            Role::Data(data) => data.owner.has_background_work(),
            Role::Parity(parity) => parity.has_unsent_residuals(),
        }
    }

    fn reserved_bytes(&self) -> u64 {
        match &self.role {
            Role::Data(data) => data.owner.reserved_bytes().into(),
            Role::Parity(parity) => parity.reserved_bytes().into(),
        }
    }

    /// Its role, with its way out.
    #[inline]
    fn role_and_io<'a>(
        &mut self,
        peers: &'a mut Peers,
        resources: &'a mut Budget,
    ) -> (&mut Role, LanePort<'a>) {
        (&mut self.role, LanePort { envelope: self.envelope, peers, resources })
    }

    #[inline]
    fn mark_dirty(&mut self, id: LaneId, stirred: &mut Vec<LaneId>) {
        if !std::mem::replace(&mut self.is_dirty, true) {
            stirred.push(id);
        }
    }
}

impl Lanes {
    pub fn new(
        node: NodeId,
        lease_mode: LeaseMode,
        limits: Limits,
        stopwatch_us: fn() -> u64,
        now: Instant,
    ) -> Self {
        Self {
            table: FxHashMap::default(),
            leases: Leases::new(node, lease_mode),
            limits,
            resources: Budget::new(now),
            txn_buffers: Desk::default(),
            prefetch_keys: Vec::new(),
            dirty: Vec::new(),
            repairs: Repairs::default(),
            maintenance: ChoreQueue::new(stopwatch_us),
            scrub: Scrub::default(),
            page_check: PageCheck::default(),
            deferred_free: Remains::default(),
            counters: Counts::default(),
            last_generation: 0,
            heartbeat_due: false,
        }
    }

    /// Drops every lane, and goes on as another node.
    pub fn reset(&mut self, node: NodeId) {
        self.table.clear();
        self.leases.reset(node);
    }

    /// Passes a message to its lane. One for a tenure that has ended is dropped.
    pub fn handle_message(
        &mut self,
        peer: NodeId,
        Envelope { stripe, from, to, .. }: Envelope,
        message: Message<'_>,
        peers: &mut Peers,
    ) {
        let id = LaneId { stripe, place: to.place };
        let current = |lane: &&mut Box<Lane>| lane.incarnation().0 == to.incarnation;
        let Some(lane) = self.table.get_mut(&id).filter(current) else { return };
        match lane.role_and_io(peers, &mut self.resources) {
            (Role::Data(data), mut io) => {
                data.owner.handle_message(from.on_node(peer.0), message, &mut io)
            }
            (Role::Parity(parity), mut io) => {
                parity.handle_message(from.on_node(peer.0), message, &mut io)
            }
        }
        lane.mark_dirty(id, &mut self.dirty);
    }

    /// Runs a client's request, which had `arrived` by then, on a lane's keys. Tells what its answer
    /// must wait for, if anything.
    #[inline]
    pub fn transact(
        &mut self,
        id: LaneId,
        arrived: Instant,
        options: Terms,
        peers: &mut Peers,
        work: Work<'_>,
    ) -> Result<Option<Condition>, Denial> {
        if !self.leases.covers(id, arrived, options.now) {
            return Err(if self.leases.is_established(id) {
                Denial::NoLease
            } else {
                Denial::NotServing
            });
        }
        self.run_transaction(id, options, peers, work)
    }

    /// Runs `work` on a lane's keys. That takes no lease if no client sees what it read.
    #[inline]
    fn run_transaction(
        &mut self,
        id: LaneId,
        options: Terms,
        peers: &mut Peers,
        work: Work<'_>,
    ) -> Result<Option<Condition>, Denial> {
        let lane = self.table.get_mut(&id).ok_or(Denial::NotServing)?;
        let (Role::Data(data), mut io) = lane.role_and_io(peers, &mut self.resources) else {
            return Err(Denial::NotServing);
        };
        let outcome = data.transact(options, &mut self.txn_buffers, &mut io, work)?;
        let Outcome { position, wrote } = outcome;
        let waits = wrote || data.owner.stable() < position;
        Ok(waits.then_some(Condition { lane: id, generation: data.generation, position, wrote }))
    }

    /// Why a write that ran now would have to wait for a lane's followers, if it would.
    pub fn backpressure(&mut self, id: LaneId, peers: &mut Peers) -> Option<Denial> {
        match self.table.get_mut(&id)?.role_and_io(peers, &mut self.resources) {
            (Role::Data(data), mut io) => data.backpressure(&mut io),
            (Role::Parity(_), _) => None,
        }
    }

    /// Runs `work` only to begin decoding the next page that it lacks, and tells if there is one.
    pub fn request_pages(
        &mut self,
        id: LaneId,
        options: Terms,
        peers: &mut Peers,
        work: Work<'_>,
    ) -> bool {
        match self.table.get_mut(&id).map(|lane| lane.role_and_io(peers, &mut self.resources)) {
            Some((Role::Data(data), mut io)) if data.lacks_pages() => {
                data.dry_run(options, &mut self.txn_buffers, &mut io, work) == Err(Denial::Pending)
            }
            _ => false,
        }
    }

    #[inline]
    pub fn check_gate(&self, gate: &Condition) -> Verdict {
        match self.data(gate.lane) {
            Some(data) if data.generation != gate.generation => Verdict::Failed,
            Some(data) if gate.position <= data.owner.stable() => Verdict::Open,
            Some(_) => Verdict::Pending,
            None => Verdict::Failed,
        }
    }

    pub fn generation(&self, id: LaneId) -> Option<u64> {
        self.data(id).filter(|data| data.owner.is_serving()).map(|data| data.generation)
    }

    /// Whether a lane serves here while it is still being rebuilt.
    pub fn lacks_pages(&self, id: LaneId) -> bool {
        self.data(id).is_some_and(DataLane::lacks_pages)
    }

    /// Whether a lane is about to move here, so that its owner may already be sending clients.
    pub fn is_incoming(&self, id: LaneId) -> bool {
        self.table.get(&id).is_some_and(|lane| lane.data().is_none() && lane.is_whole())
    }

    /// The lanes that are whole although the map does not say so.
    pub fn newly_whole(&self) -> Vec<(LaneId, Version)> {
        let finished = self.table.iter().filter(|(_, lane)| lane.state == Standing::Finished);
        finished.map(|(&id, lane)| (id, lane.incarnation())).collect()
    }

    pub fn take_heartbeat_due(&mut self) -> bool {
        std::mem::take(&mut self.heartbeat_due)
    }

    /// Sends what the lanes have gathered, and names those that anything has happened to.
    pub fn flush(&mut self, now: Instant, peers: &mut Peers, mut stirred: impl FnMut(LaneId)) {
        self.resources.shared_buffers.prefetch_queue.issue();
        self.flush_leases(now, peers);
        for id in self.dirty.drain(..) {
            stirred(id);
            let Some(lane) = self.table.get_mut(&id) else { continue };
            let state = lane.state;
            match lane.role_and_io(peers, &mut self.resources) {
                (Role::Parity(parity), mut io) => parity.flush(&mut io),
                (Role::Data(data), mut io) => {
                    data.owner.flush(&mut io);
                    data.forget_saved();
                    data.owner.hand_over(&mut io);
                    if data.owner.take_handover() {
                        self.leases.handle_handover(id, now);
                    }
                }
            }
            if lane.has_background_work() {
                self.repairs.enqueue(id, lane.slack);
            }
            lane.is_dirty = false;
            if state == Standing::Unfinished && lane.is_whole() && self.leases.is_recognized(id) {
                (lane.state, self.heartbeat_due) = (Standing::Finished, true);
            }
        }
    }

    fn flush_leases(&mut self, now: Instant, peers: &mut Peers) {
        self.leases.handle_turn(now);
        while let Some((to, message)) = self.leases.poll_message() {
            peers.send(to, &Letter::Lease(message));
        }
        while let Some(id) = self.leases.poll_ready() {
            if let Some(lane) = self.table.get_mut(&id) {
                lane.mark_dirty(id, &mut self.dirty);
            }
        }
    }

    /// Runs every lane's timers.
    pub fn tick(&mut self, now: Instant, peers: &mut Peers) {
        self.discard_retired(now);
        for (&id, lane) in &mut self.table {
            match lane.role_and_io(peers, &mut self.resources) {
                (Role::Parity(parity), _) => parity.tick(),
                (Role::Data(data), mut io) => {
                    data.owner.tick(&mut io);
                    // A node gives up a lane that it has lost, so nobody would ask for these deltas.
                    data.owner.drop_replay_log(&mut io);
                    if now - data.since > HANDOVER {
                        data.owner.stop_waiting(&mut io);
                    }
                    if data.finish_halting(&mut io) {
                        self.last_generation += 1;
                        data.generation = self.last_generation;
                    }
                    lane.mark_dirty(id, &mut self.dirty);
                }
            }
        }
        self.resources
            .recount_reservations(self.table.iter().map(|(&id, lane)| (id, lane.reserved_bytes())));
        self.queue_maintenance();
        self.tick_scrub(peers);
        self.tick_page_check(now);
    }

    /// Does a turn's share of repair, scrubbing and chores. The turn has been `busy` so far.
    pub fn run_background_work(&mut self, options: Terms, busy: Duration, peers: &mut Peers) {
        self.repair(options.now, peers);
        self.scrub(peers);
        self.check_pages(options.now, peers);
        self.run_maintenance(options, busy, peers);
        self.free_deferred(busy);
    }

    /// When there is more to do, if no message comes first.
    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        if !self.dirty.is_empty() || !self.deferred_free.is_empty() {
            return Some(now);
        }
        let repairs = self.repairs.deadline(self.resources.throttled_until(), now);
        let others =
            [self.maintenance.deadline(now), self.page_check.deadline(), self.leases.deadline(now)];
        others.into_iter().flatten().chain(repairs).min()
    }

    pub fn shrink_buffers(&mut self) {
        self.txn_buffers.delta.shrink_buffers();
        self.txn_buffers.accesses.shrink_to(64);
        for lane in self.table.values_mut() {
            if let Role::Data(data) = &mut lane.role {
                data.shrink_buffers();
            }
        }
    }

    #[inline]
    fn data(&self, id: LaneId) -> Option<&DataLane> {
        self.table.get(&id)?.data()
    }

    fn data_mut(&mut self, id: LaneId) -> Option<&mut DataLane> {
        match &mut self.table.get_mut(&id)?.role {
            Role::Data(data) => Some(data),
            Role::Parity(_) => None,
        }
    }
}

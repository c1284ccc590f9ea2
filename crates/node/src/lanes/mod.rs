//! The lanes that a node holds.

mod data;
mod discard;
mod duty_cycle;
mod io;
mod maintenance;
mod memory;
mod page_check;
mod prefetch;
mod reconcile;
mod repair;
mod scrub;
mod stats;
mod unsaved;

use std::time::Duration;

use cluster::{LaneId, MapVersion, MonoTime, NodeId};
use commands::TxnBody;
use lease::{LeaseMode, LeaseTable};
use rustc_hash::FxHashMap;
use stripe::{DeferredFree, LaneMessage, Parity, Position};

use self::data::{DataLane, TxnBuffers, TxnOutcome};
pub use self::data::{TxnDenial, TxnOptions};
use self::io::{LaneResources, NodeLaneIo};
use self::maintenance::MaintenanceQueue;
use self::page_check::PageCheck;
use self::prefetch::PrefetchKey;
use self::repair::RepairScheduler;
use self::scrub::ScrubScheduler;
pub use self::stats::LaneView;
use self::stats::RepairCounters;
use crate::limits::NodeLimits;
use crate::peers::{Envelope, PeerLinks, PeerMessage};

/// How long an heir waits for the former owner to hand over.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(500);

pub struct LaneTable {
    table: FxHashMap<LaneId, Box<HeldLane>>,
    pub leases: LeaseTable,
    limits: NodeLimits,
    resources: LaneResources,
    txn_buffers: TxnBuffers,
    prefetch_keys: Vec<PrefetchKey>,
    /// The lanes that something has happened to in this turn.
    dirty: Vec<LaneId>,
    repairs: RepairScheduler,
    maintenance: MaintenanceQueue,
    scrub: ScrubScheduler,
    page_check: PageCheck,
    deferred_free: DeferredFree,
    counters: RepairCounters,
    last_generation: u64,
    /// Whether a lane has become whole, which the controllers should hear at once.
    heartbeat_due: bool,
}

struct HeldLane {
    /// The envelope of its messages, which names it and its stripe's epoch.
    envelope: Envelope,
    role: LaneRole,
    /// The nodes of its stripe, which hear of the next epoch even if it ends their tenure.
    stripe_peers: Vec<NodeId>,
    state: LaneState,
    /// How many more lanes its stripe can lose.
    slack: u8,
    is_dirty: bool,
}

#[allow(clippy::large_enum_variant, reason = "a lane is boxed, and never moved")]
enum LaneRole {
    Data(DataLane),
    /// A parity lane, or the copy of a data lane that is moving here.
    Parity(Parity),
}

/// What the map says of a lane.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LaneState {
    Unfinished,
    /// It is whole, and the map has yet to say so.
    Finished,
    Whole,
    /// It has moved away.
    Retiring,
}

/// What an answer waits for before it may be shown.
#[derive(Clone, Copy)]
pub struct ReplyGate {
    pub lane: LaneId,
    generation: u64,
    /// The write that must be saved first.
    position: Position,
    /// Whether the answer is to a write, whose outcome is unknown if the condition fails.
    pub wrote: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GateState {
    Open,
    Pending,
    Failed,
}

impl HeldLane {
    fn data(&self) -> Option<&DataLane> {
        match &self.role {
            LaneRole::Data(data) => Some(data),
            LaneRole::Parity(_) => None,
        }
    }

    fn incarnation(&self) -> MapVersion {
        MapVersion(self.envelope.from.incarnation)
    }

    fn is_whole(&self) -> bool {
        match &self.role {
            LaneRole::Data(data) => data.owner.is_whole(),
            LaneRole::Parity(parity) => parity.is_whole(),
        }
    }

    fn has_background_work(&self) -> bool {
        match &self.role {
            LaneRole::Data(data) => data.owner.has_background_work(),
            LaneRole::Parity(parity) => parity.has_unsent_residuals(),
        }
    }

    fn reserved_bytes(&self) -> u64 {
        match &self.role {
            LaneRole::Data(data) => data.owner.reserved_bytes().into(),
            LaneRole::Parity(parity) => parity.reserved_bytes().into(),
        }
    }

    /// Its role, with its way out.
    #[inline]
    fn role_and_io<'a>(
        &mut self,
        peers: &'a mut PeerLinks,
        resources: &'a mut LaneResources,
    ) -> (&mut LaneRole, NodeLaneIo<'a>) {
        (&mut self.role, NodeLaneIo { envelope: self.envelope, peers, resources })
    }

    #[inline]
    fn mark_dirty(&mut self, id: LaneId, stirred: &mut Vec<LaneId>) {
        if !std::mem::replace(&mut self.is_dirty, true) {
            stirred.push(id);
        }
    }
}

impl LaneTable {
    pub fn new(
        node: NodeId,
        lease_mode: LeaseMode,
        limits: NodeLimits,
        stopwatch_us: fn() -> u64,
        now: MonoTime,
    ) -> Self {
        Self {
            table: FxHashMap::default(),
            leases: LeaseTable::new(node, lease_mode),
            limits,
            resources: LaneResources::new(now),
            txn_buffers: TxnBuffers::default(),
            prefetch_keys: Vec::new(),
            dirty: Vec::new(),
            repairs: RepairScheduler::default(),
            maintenance: MaintenanceQueue::new(stopwatch_us),
            scrub: ScrubScheduler::default(),
            page_check: PageCheck::default(),
            deferred_free: DeferredFree::default(),
            counters: RepairCounters::default(),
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
        message: LaneMessage<'_>,
        peers: &mut PeerLinks,
    ) {
        let id = LaneId { stripe, place: to.place };
        let current = |lane: &&mut Box<HeldLane>| lane.incarnation().0 == to.incarnation;
        let Some(lane) = self.table.get_mut(&id).filter(current) else { return };
        match lane.role_and_io(peers, &mut self.resources) {
            (LaneRole::Data(data), mut io) => {
                data.owner.handle_message(from.on_node(peer.0), message, &mut io)
            }
            (LaneRole::Parity(parity), mut io) => {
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
        arrived: MonoTime,
        options: TxnOptions,
        peers: &mut PeerLinks,
        work: TxnBody<'_>,
    ) -> Result<Option<ReplyGate>, TxnDenial> {
        if !self.leases.covers(id, arrived, options.now) {
            return Err(if self.leases.is_established(id) {
                TxnDenial::NoLease
            } else {
                TxnDenial::NotServing
            });
        }
        self.run_transaction(id, options, peers, work)
    }

    /// Runs `work` on a lane's keys. That takes no lease if no client sees what it read.
    #[inline]
    fn run_transaction(
        &mut self,
        id: LaneId,
        options: TxnOptions,
        peers: &mut PeerLinks,
        work: TxnBody<'_>,
    ) -> Result<Option<ReplyGate>, TxnDenial> {
        let lane = self.table.get_mut(&id).ok_or(TxnDenial::NotServing)?;
        let (LaneRole::Data(data), mut io) = lane.role_and_io(peers, &mut self.resources) else {
            return Err(TxnDenial::NotServing);
        };
        let outcome = data.transact(options, &mut self.txn_buffers, &mut io, work)?;
        let TxnOutcome { position, wrote } = outcome;
        let waits = wrote || data.owner.stable() < position;
        Ok(waits.then_some(ReplyGate { lane: id, generation: data.generation, position, wrote }))
    }

    /// Why a write that ran now would have to wait for a lane's followers, if it would.
    pub fn backpressure(&mut self, id: LaneId, peers: &mut PeerLinks) -> Option<TxnDenial> {
        match self.table.get_mut(&id)?.role_and_io(peers, &mut self.resources) {
            (LaneRole::Data(data), mut io) => data.backpressure(&mut io),
            (LaneRole::Parity(_), _) => None,
        }
    }

    /// Runs `work` only to begin decoding the next page that it lacks, and tells if there is one.
    pub fn request_pages(
        &mut self,
        id: LaneId,
        options: TxnOptions,
        peers: &mut PeerLinks,
        work: TxnBody<'_>,
    ) -> bool {
        match self.table.get_mut(&id).map(|lane| lane.role_and_io(peers, &mut self.resources)) {
            Some((LaneRole::Data(data), mut io)) if data.lacks_pages() => {
                data.dry_run(options, &mut self.txn_buffers, &mut io, work)
                    == Err(TxnDenial::Pending)
            }
            _ => false,
        }
    }

    #[inline]
    pub fn check_gate(&self, gate: &ReplyGate) -> GateState {
        match self.data(gate.lane) {
            Some(data) if data.generation != gate.generation => GateState::Failed,
            Some(data) if gate.position <= data.owner.stable() && data.is_epoch_confirmed => {
                GateState::Open
            }
            Some(_) => GateState::Pending,
            None => GateState::Failed,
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
    pub fn newly_whole(&self) -> Vec<(LaneId, MapVersion)> {
        let finished = self.table.iter().filter(|(_, lane)| lane.state == LaneState::Finished);
        finished.map(|(&id, lane)| (id, lane.incarnation())).collect()
    }

    pub fn take_heartbeat_due(&mut self) -> bool {
        std::mem::take(&mut self.heartbeat_due)
    }

    /// Sends what the lanes have gathered, and names those that anything has happened to.
    pub fn flush(&mut self, now: MonoTime, peers: &mut PeerLinks, mut stirred: impl FnMut(LaneId)) {
        self.resources.shared_buffers.prefetch_queue.issue();
        self.flush_leases(now, peers);
        for id in self.dirty.drain(..) {
            stirred(id);
            let Some(lane) = self.table.get_mut(&id) else { continue };
            let state = lane.state;
            match lane.role_and_io(peers, &mut self.resources) {
                (LaneRole::Parity(parity), mut io) => parity.flush(&mut io),
                (LaneRole::Data(data), mut io) => {
                    data.owner.flush(&mut io);
                    data.forget_saved();
                    data.is_epoch_confirmed =
                        data.is_epoch_confirmed || self.leases.is_epoch_confirmed(id);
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
            if state == LaneState::Unfinished && lane.is_whole() && self.leases.is_recognized(id) {
                (lane.state, self.heartbeat_due) = (LaneState::Finished, true);
            }
        }
    }

    fn flush_leases(&mut self, now: MonoTime, peers: &mut PeerLinks) {
        self.leases.handle_turn(now);
        while let Some((to, message)) = self.leases.poll_message() {
            peers.send(to, &PeerMessage::Lease(message));
        }
        while let Some(id) = self.leases.poll_ready() {
            if let Some(lane) = self.table.get_mut(&id) {
                lane.mark_dirty(id, &mut self.dirty);
            }
        }
    }

    /// Runs every lane's timers.
    pub fn tick(&mut self, now: MonoTime, peers: &mut PeerLinks) {
        self.discard_retired(now);
        for (&id, lane) in &mut self.table {
            match lane.role_and_io(peers, &mut self.resources) {
                (LaneRole::Parity(parity), _) => parity.tick(),
                (LaneRole::Data(data), mut io) => {
                    data.owner.tick(&mut io);
                    // A node gives up a lane that it has lost, so nobody would ask for these deltas.
                    data.owner.drop_replay_log(&mut io);
                    if now - data.since > HANDOVER_TIMEOUT {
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
    pub fn run_background_work(
        &mut self,
        options: TxnOptions,
        busy: Duration,
        peers: &mut PeerLinks,
    ) {
        self.repair(options.now, peers);
        self.scrub(peers);
        self.check_pages(options.now, peers);
        self.run_maintenance(options, busy, peers);
        self.free_deferred(busy);
    }

    /// When there is more to do, if no message comes first.
    pub fn deadline(&self, now: MonoTime) -> Option<MonoTime> {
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
            if let LaneRole::Data(data) = &mut lane.role {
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
            LaneRole::Data(data) => Some(data),
            LaneRole::Parity(_) => None,
        }
    }
}

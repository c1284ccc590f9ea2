//! What a job is, and what it may do to the lanes.

use std::collections::VecDeque;
use std::ops::Deref;
use std::time::Duration;

use cluster::{ClockReading, ClusterMap, LaneId, MonoTime, NodeId};
use commands::TxnBody;
use keyspace::ValueCompressor;
use stripe::Parity;

use crate::holding::Holding;
use crate::lanes::data::DataLane;
use crate::lanes::held::LaneRole;
use crate::lanes::io::NodeLaneIo;
use crate::lanes::store_queue::StoreQueue;
use crate::lanes::{LaneEvent, LaneHandle, LaneTable, RepairRateLimiter, TxnOptions};
use crate::load::NodeLoad;
use crate::transport::Outbox;

/// One kind of background work. It keeps its notes on a lane in that lane's
/// [`JobProgress`](crate::lanes::progress::JobProgress), so that they end with the lane.
pub trait Job {
    /// The lanes have followed `map`, in which this is `node`.
    fn handle_map(&mut self, _table: &mut JobTable<'_>, _map: &ClusterMap, _node: NodeId) {}

    fn handle_event(&mut self, _table: &mut JobTable<'_>, _lane: LaneId, _event: LaneEvent) {}

    fn tick(&mut self, _table: &mut JobTable<'_>) {}

    /// Does one turn's share of the work.
    fn step(&mut self, _table: &mut JobTable<'_>, _budget: TurnBudget) {}

    /// When there is more to do, if no message or tick comes first.
    fn deadline(&self, _table: &LaneTable, _load: NodeLoad, _now: MonoTime) -> Option<MonoTime> {
        None
    }
}

/// What a job judges its share of a turn by.
#[derive(Clone, Copy)]
pub struct TurnBudget {
    pub load: NodeLoad,
    /// How long the turn has taken so far.
    pub busy: Duration,
}

/// The lanes, as they are lent to a job amid a request or a message. It may change only one data lane at a time.
pub struct LentLanes<'a>(&'a mut LaneTable);

impl Deref for LentLanes<'_> {
    type Target = LaneTable;

    fn deref(&self) -> &LaneTable {
        self.0
    }
}

impl<'a> LentLanes<'a> {
    pub fn new(table: &'a mut LaneTable) -> Self {
        Self(table)
    }

    pub fn lane(&mut self, id: LaneId) -> Option<LaneHandle<'_>> {
        self.0.lane(id)
    }

    pub fn data_mut(&mut self, id: LaneId) -> Option<(&mut DataLane, NodeLaneIo<'_>)> {
        self.0.data_mut(id)
    }
}

/// The lanes, as they are lent to a job for one event. A job may read all of the table, but changes only one
/// lane at a time. It can neither begin nor end a lane, nor admit a request.
pub struct JobTable<'a> {
    table: &'a mut LaneTable,
    holding: &'a mut Holding,
    pub clocks: ClockReading,
    pub options: TxnOptions,
}

impl Deref for JobTable<'_> {
    type Target = LaneTable;

    #[inline]
    fn deref(&self) -> &LaneTable {
        self.table
    }
}

impl<'a> JobTable<'a> {
    #[inline]
    pub fn new(
        table: &'a mut LaneTable,
        holding: &'a mut Holding,
        clocks: ClockReading,
        options: TxnOptions,
    ) -> Self {
        Self { table, holding, clocks, options }
    }

    pub fn lane(&mut self, id: LaneId) -> Option<LaneHandle<'_>> {
        self.table.lane(id)
    }

    pub fn data_mut(&mut self, id: LaneId) -> Option<(&mut DataLane, NodeLaneIo<'_>)> {
        self.table.data_mut(id)
    }

    pub fn parity_mut(&mut self, id: LaneId) -> Option<(&mut Parity, NodeLaneIo<'_>)> {
        self.table.parity_mut(id)
    }

    pub fn role_mut(&mut self, id: LaneId) -> Option<(&mut LaneRole, NodeLaneIo<'_>)> {
        self.table.role_mut(id)
    }

    pub fn data_lanes_mut(&mut self) -> impl Iterator<Item = (LaneId, &mut DataLane)> {
        self.table.data_lanes_mut()
    }

    /// See [`LaneTable::request_pages`].
    pub fn request_pages(&mut self, id: LaneId, options: TxnOptions, work: TxnBody<'_>) -> bool {
        self.table.request_pages(id, options, work)
    }

    pub fn mark_dirty(&mut self, id: LaneId) {
        self.table.mark_dirty(id);
    }

    #[inline]
    pub fn indebted(&mut self) -> &mut Vec<LaneId> {
        self.table.indebted()
    }

    pub fn busy_lanes_mut(&mut self) -> &mut VecDeque<LaneId> {
        self.table.busy_lanes_mut()
    }

    pub fn issue_generation(&mut self) -> u64 {
        self.table.issue_generation()
    }

    pub fn next_checkpoint_number(&mut self) -> u64 {
        self.table.next_checkpoint_number()
    }

    pub fn set_backup_full(&mut self, is_full: bool) {
        self.table.set_backup_full(is_full);
    }

    pub fn store_queue(&mut self) -> &mut StoreQueue {
        self.table.store_queue()
    }

    pub fn receipt_budget_mut(&mut self) -> &mut keyspace::ReceiptBudget {
        self.table.receipt_budget_mut()
    }

    pub fn take_claim_denial(&mut self) -> Option<crate::memory::reservations::ClaimDenial> {
        self.table.reservations_mut().take_denial()
    }

    pub fn use_marks_mut(&mut self) -> &mut crate::lanes::use_marks::UseMarks {
        self.table.use_marks_mut()
    }

    pub fn compressor_mut(&mut self) -> &mut ValueCompressor {
        self.table.compressor_mut()
    }

    pub fn outbox_mut(&mut self) -> &mut Outbox {
        self.table.outbox_mut()
    }

    pub fn rate_limiter_mut(&mut self) -> &mut RepairRateLimiter {
        self.table.rate_limiter_mut()
    }

    pub fn holding(&self) -> &Holding {
        self.holding
    }

    /// See [`Holding::lease_covers`].
    pub fn lease_covers(&mut self, id: LaneId, since: MonoTime) -> bool {
        self.holding.lease_covers(id, since, self.options.now)
    }

    pub fn recount_reservations(&mut self) {
        self.holding.recount_reservations(self.table);
    }

    /// Shows `visit` each data lane, with a test of whether its lease has held at some moment since a given time.
    pub fn for_each_lease(
        &mut self,
        mut visit: impl FnMut(&mut DataLane, &mut dyn FnMut(MonoTime) -> bool),
    ) {
        let now = self.clocks.instant;
        for (id, data) in self.table.data_lanes_mut() {
            visit(data, &mut |since| self.holding.lease_covers(id, since, now));
        }
    }

    /// The lanes' statistics, and whether they show that the parities need a scrub.
    pub(super) fn stats(&mut self) -> (cluster::NodeStats, bool) {
        self.holding.stats(self.table, self.options)
    }
}

//! What all of a node's lanes share, as the other parts of the node may use it.

use std::collections::VecDeque;

use cluster::LaneId;
use keyspace::ValueCompressor;
use stripe::{DeferredFree, UndoLog};

use super::held::HeldLane;
use super::io::{NodeLaneIo, PageTraffic};
use super::rate_limiter::RepairRateLimiter;
use super::store_queue::StoreQueue;
use super::table::LaneTable;
use crate::memory::ledger::MemoryBudget;
use crate::memory::limits::NodeLimits;
use crate::memory::reservations::MemoryReservations;
use crate::settings::ActiveLane;
use crate::transport::Envelope;

impl LaneTable {
    #[inline]
    pub fn limits(&self) -> &NodeLimits {
        &self.limits
    }

    #[cfg(test)]
    pub fn limits_mut(&mut self) -> &mut NodeLimits {
        &mut self.limits
    }

    pub fn budget(&self) -> &MemoryBudget {
        &self.budget
    }

    pub fn reservations(&self) -> &MemoryReservations {
        &self.resources.reservations
    }

    pub fn reservations_mut(&mut self) -> &mut MemoryReservations {
        &mut self.resources.reservations
    }

    pub fn rate_limiter(&self) -> &RepairRateLimiter {
        &self.resources.rate_limiter
    }

    pub fn rate_limiter_mut(&mut self) -> &mut RepairRateLimiter {
        &mut self.resources.rate_limiter
    }

    pub fn compressor(&self) -> &ValueCompressor {
        &self.txn_buffers.compressor
    }

    pub fn receipt_budget(&self) -> &keyspace::ReceiptBudget {
        &self.txn_buffers.receipt_budget
    }

    pub fn receipt_budget_mut(&mut self) -> &mut keyspace::ReceiptBudget {
        &mut self.txn_buffers.receipt_budget
    }

    pub fn compressor_mut(&mut self) -> &mut ValueCompressor {
        &mut self.txn_buffers.compressor
    }

    /// The room for a transaction's copies of pages and its delta.
    pub fn txn_buffer_bytes(&self) -> usize {
        self.txn_buffers.delta.size_bytes()
    }

    pub fn deferred_free(&self) -> &DeferredFree {
        &self.deferred_free
    }

    pub fn deferred_free_mut(&mut self) -> &mut DeferredFree {
        &mut self.deferred_free
    }

    pub fn store_queue(&mut self) -> &mut StoreQueue {
        &mut self.store_queue
    }

    pub fn sent(&self) -> &PageTraffic {
        &self.resources.sent
    }

    pub fn record_catch_up(&mut self, bytes: u64) {
        self.resources.sent.catch_up_bytes += bytes;
    }

    /// A generation that no lane of this node has had.
    pub fn issue_generation(&mut self) -> u64 {
        self.resources.generations.issue()
    }

    pub fn latest_generation(&self) -> u64 {
        self.resources.generations.latest()
    }

    /// The lanes that may have a journal to apply.
    #[inline]
    pub fn busy_lanes(&self) -> &VecDeque<LaneId> {
        &self.resources.busy_lanes
    }

    /// Since when every step of the lane's journal has failed, and did not merely have to wait.
    pub fn journal_stuck_since(&self, lane: LaneId) -> Option<cluster::MonoTime> {
        Some(self.data(lane)?.progress().journal_stall?.since)
    }

    pub fn busy_lanes_mut(&mut self) -> &mut VecDeque<LaneId> {
        &mut self.resources.busy_lanes
    }

    /// The lanes whose writes owe compaction.
    #[inline]
    pub fn indebted(&mut self) -> &mut Vec<LaneId> {
        &mut self.resources.indebted
    }

    /// Says whether every change must wait for the backup's log to have room.
    pub fn set_backup_full(&mut self, is_full: bool) {
        self.resources.is_backup_full = is_full;
    }

    /// Notes the time of day at which a message has come for a lane.
    #[inline]
    pub fn set_unix_us(&mut self, unix_us: u64) {
        self.resources.unix_us = unix_us;
    }

    /// Has the lanes use a state directory's undo log, and its note of which lane is being worked on.
    pub fn use_files(&mut self, undo: UndoLog, active_lane: ActiveLane) {
        self.resources.buffers.undo = undo;
        self.resources.active_lane = active_lane;
    }

    /// A lane, if it is held, with the log in which room is made for changing it or any dormant one.
    #[inline]
    pub fn with_undo_log(&mut self, id: LaneId) -> (Option<&mut HeldLane>, &mut UndoLog) {
        (self.held.get_mut(&id).map(Box::as_mut), &mut self.resources.buffers.undo)
    }

    /// Notes for a crash's successor that this lane, which may be dormant, is being worked on.
    pub fn note_active(&mut self, id: LaneId) {
        self.resources.active_lane.set(id);
    }

    /// The I/O of a lane that is not in the table, and sends in `envelope`.
    pub fn io(&mut self, envelope: Envelope) -> NodeLaneIo<'_> {
        NodeLaneIo { envelope, resources: &mut self.resources }
    }
}

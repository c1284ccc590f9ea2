//! What a data lane lets a request do: whether it may run, and whether its changes may be committed.

use cluster::{MonoTime, NodeId};
use keyspace::TxnAbort;
use stripe::LaneTxn;

use super::data::DataLane;
use super::io::NodeLaneIo;
use super::txn::TxnDenial;

/// A write of up to this much takes no more memory than its lane's log has anyway.
const SHORT_WRITE_BYTES: usize = 8 << 10;

/// What the map allows a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LaneAccess {
    Open,
    /// A write would have less protection than promised. Only expiry goes on.
    ReadOnly,
    /// The same, while a controller with no quorum says that the stripe should be halted.
    Standstill,
    /// No write can be saved, and the unsaved ones have yet to be retracted.
    Halting,
    /// No write can be saved, and the lane holds only saved writes.
    Halted,
}

/// All that slow code has decided for a lane's requests. The map, the leases and the jobs set it when their
/// own state changes, so that a request asks none of them.
///
/// Invariant: while `runs_until` is ahead, the lane is serving, is not closed, and has a lease.
#[derive(Clone, Copy, Debug)]
pub struct Admission {
    pub(super) access: LaneAccess,
    /// Whether a restore or a flush keeps clients out. [restore-closes-lanes]
    pub(super) is_closed: bool,
    /// Until this time, a request runs with no further question.
    pub(super) runs_until: MonoTime,
    /// Whether k holders are known to be in the stripe's present epoch. Until they are, no write is
    /// acknowledged: the epoch may have dropped a parity that lacks the write, and a store that is
    /// set back could forget the epoch and rebuild the lane from that parity.
    pub(super) is_epoch_confirmed: bool,
}

impl Admission {
    pub(super) const NEW: Self = Self {
        access: LaneAccess::Open,
        is_closed: false,
        runs_until: MonoTime(0),
        is_epoch_confirmed: false,
    };

    #[inline]
    pub fn admits(self, now: MonoTime) -> bool {
        now < self.runs_until
    }

    pub fn runs_until(self) -> MonoTime {
        self.runs_until
    }

    /// Makes the next request ask again.
    pub(super) fn revoke(&mut self) {
        self.runs_until = MonoTime(0);
    }
}

/// How much a lane may send to its followers now. A transaction borrows the lane, so this is read before
/// one begins.
#[derive(Clone, Copy)]
pub(super) struct WriteRoom {
    /// Whether the lane has as much on its way as it may have.
    is_lane_full: bool,
    /// Whether some follower's link has all the deltas that it has granted.
    is_window_full: bool,
    /// A longer write waits until the node has less unsaved.
    longest_bytes: usize,
    is_backup_full: bool,
    /// A longer write needs a permit from each follower.
    pub free_bytes: usize,
    pub has_permits: bool,
}

impl DataLane {
    #[inline]
    pub(super) fn write_room(&self, io: &mut NodeLaneIo<'_>) -> WriteRoom {
        let (lane, resources) = (io.lane(), &mut *io.resources);
        let has_much_unsaved = resources.unsaved.bytes() > resources.outbox.budget.unsaved_bytes;
        // A node that has all that it can afford unsaved still lets each lane have one write on its way, so
        // that the lanes with a slow follower cannot stop the others.
        let is_over_share = has_much_unsaved && self.owner.unsaved_bytes() > 0;
        // Those writes are bounded in turn: a node with many lanes could not afford a long one in each.
        let has_far_too_much =
            resources.unsaved.bytes() > 2 * resources.outbox.budget.unsaved_bytes;
        let followers = self.owner.followers().map(|it| NodeId(it.node));
        WriteRoom {
            is_lane_full: self.compaction_debt.is_too_high() || is_over_share,
            is_window_full: resources.outbox.is_any_window_full(followers),
            longest_bytes: if has_far_too_much { SHORT_WRITE_BYTES } else { usize::MAX },
            is_backup_full: resources.is_backup_full,
            free_bytes: resources.permits.most_free_bytes(has_much_unsaved),
            has_permits: resources.permits.allow(lane),
        }
    }

    /// Why a write that ran now would have to wait for the followers, if it would.
    pub(super) fn backpressure(&self, io: &mut NodeLaneIo<'_>) -> Option<TxnDenial> {
        // Such a write does not wait, but is refused or sent elsewhere.
        if !self.is_writable() || !self.owner.is_serving() {
            return None;
        }
        if io.resources.permits.is_awaited_by(io.lane()) {
            return Some(TxnDenial::LaneBacklogged);
        }
        self.write_room(io).check(self.owner.is_backlogged(io), true).err()
    }
}

impl WriteRoom {
    /// A read that only reclaims expired keys waits for less than a write does, since its delta is short.
    #[inline]
    fn check(self, is_backlogged: bool, is_write: bool) -> Result<(), TxnDenial> {
        if is_backlogged || (is_write && self.is_lane_full) {
            Err(TxnDenial::LaneBacklogged)
        } else if self.is_backup_full || (is_write && self.is_window_full) {
            Err(TxnDenial::LinksBacklogged)
        } else {
            Ok(())
        }
    }
}

impl Admission {
    /// Decides whether a transaction that has changed a key may commit. Refusals come before waits, so that
    /// no request waits only to be refused.
    #[inline]
    pub(super) fn check_write(
        self,
        transaction: &LaneTxn<'_>,
        room: WriteRoom,
        may_be_late: bool,
    ) -> Result<(), TxnDenial> {
        if self.access != LaneAccess::Open {
            return Err(TxnDenial::Unprotected);
        }
        if transaction.lacks_room() {
            return Err(TxnDenial::Aborted(TxnAbort::Full));
        }
        if may_be_late {
            return Err(TxnDenial::Late);
        }
        room.check(transaction.is_backlogged(), true)?;
        if transaction.changed_bytes() > room.longest_bytes {
            return Err(TxnDenial::LinksBacklogged);
        }
        Ok(())
    }

    /// The same for a transaction that has only reclaimed expired keys or moved records. If that cannot be
    /// saved soon, a read is answered by the time that witnesses keep instead.
    pub(super) fn check_upkeep(
        self,
        transaction: &LaneTxn<'_>,
        room: WriteRoom,
    ) -> Result<(), TxnDenial> {
        let is_halted = matches!(self.access, LaneAccess::Halting | LaneAccess::Halted);
        if is_halted || transaction.is_stalled() || transaction.lacks_room() {
            return Err(TxnDenial::NeedsFloor);
        }
        room.check(transaction.is_backlogged(), false)
    }
}

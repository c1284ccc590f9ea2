//! One run of a transaction on a data lane: its work, the decision whether it may commit, and what follows.

use commands::TxnBody;
use keyspace::{KeyAccess, TxnAbort};
use stripe::Position;

use super::handle::LaneHandle;
use super::memory::{LaneMemory, to_abort};
use super::overdraft::{ExpiryShortage, used_bytes};
use super::txn::{ReplyGate, TxnDenial, TxnOutcome};

/// How a transaction has ended. It borrows most of the lane and the node's resources, so the rest is done afterwards.
enum TxnEnd {
    Unchanged,
    Committed(Commit),
    /// The work could not go on. It may have lacked the room to set an expiry.
    Aborted {
        abort: TxnAbort,
        lacks_room_for_expiry: bool,
    },
    /// It would set an expiry that a floor from fast clocks has passed. A later owner may obey that floor, and would take
    /// the key for expired.
    BehindFloor,
    /// Its delta of so many bytes needs a permit from each follower.
    LacksPermits(usize),
}

struct Commit {
    position: Position,
    wrote: bool,
    has_used_permits: bool,
}

impl LaneHandle<'_> {
    /// Runs `work` once, and commits it if it has changed anything. A read `AT_FLOOR` is answered even if
    /// its changes are rolled back.
    #[inline(always)]
    pub(super) fn attempt<const AT_FLOOR: bool>(
        &mut self,
        unix_ms: u64,
        may_be_late: bool,
        work: TxnBody<'_>,
    ) -> Result<TxnOutcome, TxnDenial> {
        match self.run_to_end::<AT_FLOOR>(unix_ms, may_be_late, work)? {
            TxnEnd::Unchanged => {
                self.data.free_map.commit();
                Ok(TxnOutcome { position: self.latest_write_seen(), wrote: false })
            }
            TxnEnd::Committed(commit) => Ok(self.follow_commit(commit)),
            TxnEnd::Aborted { abort, lacks_room_for_expiry } => {
                Err(self.follow_abort(abort, lacks_room_for_expiry, unix_ms))
            }
            TxnEnd::BehindFloor if self.data.is_writable() => Err(TxnDenial::LaneBacklogged),
            TxnEnd::BehindFloor => Err(TxnDenial::Unprotected),
            TxnEnd::LacksPermits(delta_bytes) => {
                let lane = self.io.lane();
                self.io.resources.permits.want(lane, delta_bytes);
                Err(TxnDenial::LaneBacklogged)
            }
        }
    }

    /// Whatever this does not commit is rolled back as it returns.
    #[inline(always)]
    fn run_to_end<const AT_FLOOR: bool>(
        &mut self,
        unix_ms: u64,
        may_be_late: bool,
        work: TxnBody<'_>,
    ) -> Result<TxnEnd, TxnDenial> {
        let Self { data, io, buffers } = self;
        let (room, floor_ahead_ms) = (data.write_room(io), data.floor_ahead(io).unwrap_or(0));
        let is_overdrawn = data.owner.is_overdrawn();
        let mut memory = LaneMemory::begin(&mut data.owner, &mut data.free_map, buffers, io);
        let overdrawn_bytes =
            is_overdrawn.then(|| used_bytes(&memory.transaction, memory.free_map));
        memory.observe(&mut data.snapshot, data.reshape.change_log.as_mut());
        if let Err(abort) = memory.run(data.superblock, unix_ms, work) {
            let lacks_room_for_expiry =
                memory.exempt.was_refused && (memory.soonest_deadline_ms < u64::MAX);
            return match memory.deny(abort) {
                TxnDenial::Aborted(abort) => Ok(TxnEnd::Aborted { abort, lacks_room_for_expiry }),
                denial => Err(denial),
            };
        }
        if (memory.soonest_deadline_ms < floor_ahead_ms) && !data.floor.is_waived {
            return Ok(TxnEnd::BehindFloor);
        }
        let has_changes = memory.transaction.has_changes();
        if AT_FLOOR || !has_changes {
            memory.confirm_reads()?;
        }
        if !has_changes {
            return Ok(TxnEnd::Unchanged);
        }

        let LaneMemory { transaction, free_map, accesses, exempt, .. } = &mut memory;
        let wrote =
            accesses.iter().any(|it| matches!(it, KeyAccess::Changed(_) | KeyAccess::ChangedAll));
        if wrote {
            data.admission.check_write(transaction, room, may_be_late)?;
            if transaction.is_overdrawn() {
                (data.overdraft.ceiling)
                    .check_write(transaction, free_map, overdrawn_bytes, *exempt)
                    .map_err(|error| TxnDenial::Aborted(to_abort(error)))?;
            }
            if exempt.added_bytes > 0 {
                data.overdraft.expiry_shortage = ExpiryShortage::default();
            }
        } else {
            data.admission.check_upkeep(transaction, room)?;
        }
        let delta_bytes = transaction.changed_bytes();
        let is_large = wrote && (delta_bytes > room.free_bytes);
        if is_large && !room.has_permits {
            return Ok(TxnEnd::LacksPermits(delta_bytes));
        }
        let position =
            transaction.commit_where_it_lies().map_err(|error| match to_abort(error) {
                TxnAbort::Full if !wrote => TxnDenial::NeedsFloor,
                abort => TxnDenial::Aborted(abort),
            })?;
        Ok(TxnEnd::Committed(Commit { position, wrote, has_used_permits: is_large }))
    }

    /// Keeps all that lies outside the lane's bytes in step with them.
    #[inline(always)]
    fn follow_commit(
        &mut self,
        Commit { position, wrote, has_used_permits }: Commit,
    ) -> TxnOutcome {
        let Self { data, io, buffers } = self;
        assert!(position == data.owner.position(), "a commit is its lane's latest delta");
        data.free_map.commit();
        data.unsaved.record(&buffers.accesses, position);
        if let Some(log) = &mut data.reshape.change_log {
            log.commit();
        }
        let generation = data.generation;
        buffers.expiries.commit(|| ReplyGate { lane: io.lane(), generation, position, wrote });
        if has_used_permits {
            io.resources.permits.record_sent(position);
        }
        if wrote {
            data.charge_write(io);
        }
        TxnOutcome { position, wrote }
    }

    /// Starts whatever may cure the abort, and returns what to tell the request.
    #[cold]
    fn follow_abort(
        &mut self,
        abort: TxnAbort,
        lacks_room_for_expiry: bool,
        unix_ms: u64,
    ) -> TxnDenial {
        let Self { data, io, .. } = self;
        match abort {
            TxnAbort::Panicked | TxnAbort::DamagedValue => data.progress.audit.repeat(),
            TxnAbort::Unchecked => data.progress.audit.handle_suspicion(),
            TxnAbort::Busy => io.note_busy_lane(),
            TxnAbort::Full if lacks_room_for_expiry => {
                let given_up_at_ms = &mut io.resources.expiry_refused_at_ms;
                if data.overdraft.expiry_shortage.handle_refusal(given_up_at_ms, unix_ms) {
                    return TxnDenial::AwaitsCompaction;
                }
            }
            TxnAbort::Full | TxnAbort::Absent | TxnAbort::WrongSuperblock => {}
        }
        TxnDenial::Aborted(abort)
    }
}

//! A handle to one data lane, and the transactions that run through it.

use std::time::Duration;

use cluster::MonoTime;
use commands::TxnBody;
use keyspace::{FreeMap, KeyAccess, Keyspace, LoneRead, LookupKey, TxnAbort, WholeValue};
use probes::{PanicSite, RarePath, Rule, follows_rule, reach};
use stripe::{LaneTxn, Position};

use super::admission::LaneAccess;
use super::copying::LaneService;
use super::data::DataLane;
use super::io::NodeLaneIo;
use super::memory::{LaneMemory, ReadLane};
use super::txn::{LookBack, ReplyGate, TxnBuffers, TxnDenial, TxnOptions, TxnOutcome};

/// A look back undoes and redoes all of a lane's unsaved writes, so a token bucket limits each lane
/// to this many bytes of that a microsecond. Otherwise a hot key's reads would slow its writes, and
/// so have ever more to undo.
const LOOK_BACK_BYTES_PER_US: usize = 32;
const LOOK_BACK_BURST: Duration = Duration::from_millis(1);
/// A read never looks back past more than this, which would make for a long turn.
const MAX_LOOK_BACK_BYTES: usize = 4 << 20;

/// One data lane, with all that a transaction on it takes.
pub struct LaneHandle<'a> {
    pub(super) data: &'a mut DataLane,
    pub(super) io: NodeLaneIo<'a>,
    pub(super) buffers: &'a mut TxnBuffers,
}

impl LaneHandle<'_> {
    #[inline]
    pub fn data(&self) -> &DataLane {
        self.data
    }

    #[inline]
    pub fn data_mut(&mut self) -> &mut DataLane {
        self.data
    }

    /// Lets requests run until `lease_until`, unless the lane cannot serve. Then it says why.
    pub fn admit_until(&mut self, lease_until: MonoTime) -> Result<(), TxnDenial> {
        self.check_open()?;
        self.data.admission.runs_until = lease_until;
        Ok(())
    }

    /// Runs a client's request on the lane's keys, all or nothing, and returns what its reply must wait for, if
    /// anything. The lane must have admitted the request, which had `arrived` by some time.
    ///
    /// A read that saw another client's unsaved write would have to wait for that write. If it may,
    /// it runs a second time as a look back, on the lane as of the stable mark, and is answered at
    /// once. Should that run turn out to write, as a script may, it is dropped and `work` runs a
    /// third time in the present.
    #[inline]
    pub fn serve(
        &mut self,
        arrived: MonoTime,
        options: TxnOptions,
        work: TxnBody<'_>,
    ) -> Result<Option<ReplyGate>, TxnDenial> {
        let (unix_ms, before) = (self.data.unix_ms(options), self.data.owner.position());
        let mut outcome = self.attempt::<false>(unix_ms, options.may_be_late, work);
        if let Ok(first) = outcome
            && first.position > self.data.owner.stable()
            && first.position <= before
        {
            outcome = self.look_back(first, unix_ms, options, work);
        }
        match outcome {
            Ok(outcome) => Ok(self.gate_after(outcome)),
            Err(TxnDenial::NeedsFloor) => self.read_at_floor(arrived, options, work).map(|()| None),
            Err(TxnDenial::Aborted(TxnAbort::Busy)) => self.serve_from_view(arrived, options, work),
            Err(denial) => Err(denial),
        }
    }

    /// Like [`Self::serve`], for a request that only needs to be shown what one key holds. Returns `None`, and
    /// changes nothing, if the request needs a transaction after all.
    #[inline(always)]
    pub fn serve_lone_read(
        &mut self,
        key: LookupKey<'_>,
        options: TxnOptions,
        answer: impl FnOnce(Option<WholeValue<'_>>) -> Option<()>,
    ) -> Option<Option<ReplyGate>> {
        let (unix_ms, superblock) = (self.data.unix_ms(options), self.data.superblock);
        let read = LoneRead::new(key, &superblock);
        let position = self.data.latest_write_seen_by(&[read.access()]);
        if position > self.data.owner.stable() && self.wants_look_back(options.look_back) {
            return None;
        }
        let TxnBuffers { delta, compressor, .. } = &mut *self.buffers;
        let (head, reader) = self.data.owner.begin_reading(LoneRead::HEAD_BYTES, delta)?;
        // The reader changes nothing, and the transaction that follows decides what a panic costs.
        containment::contain(|| {
            probes::panic_if_planted(PanicSite::LoneRead, key.bytes());
            answer(read.run(head, &mut ReadLane(reader), unix_ms, compressor)?)
        })
        .ok()??;
        reach(RarePath::ReadAlone);
        self.buffers.use_marks.mark(read.hash());
        Some(self.gate_after(TxnOutcome { position, wrote: false }))
    }

    /// Runs background work on the lane's keys, all or nothing. It needs no lease, so no client may be shown
    /// what it reads.
    pub fn transact(
        &mut self,
        options: TxnOptions,
        work: TxnBody<'_>,
    ) -> Result<Option<ReplyGate>, TxnDenial> {
        self.check_open()?;
        let outcome = self.attempt::<false>(self.data.background_unix_ms(options), false, work)?;
        Ok(self.gate_after(outcome))
    }

    /// Applies the next batch of the lane's journal, and returns whether there is more.
    ///
    /// It goes on where clients' writes are refused, since it only carries out a write that has been made. A source
    /// that a reshape has closed cannot be sealed until then.
    pub fn advance_journal(&mut self, options: TxnOptions) -> Result<bool, TxnDenial> {
        if !self.data.owner.is_serving() || self.data.is_closed() {
            return Err(TxnDenial::NotServing);
        }
        let (access, mut has_more) = (self.data.admission.access, false);
        if access == LaneAccess::ReadOnly {
            self.data.admission.access = LaneAccess::Open;
        }
        let is_cramped = self.data.progress.is_journal_cramped;
        let step = &mut |keys: &mut Keyspace<'_>| {
            let outcome =
                if is_cramped { keys.advance_cramped_journal() } else { keys.advance_journal() };
            outcome.map(|it| has_more = it)
        };
        self.data.floor.is_waived = true;
        let outcome = self.attempt::<false>(options.unix_ms, false, step);
        (self.data.admission.access, self.data.floor.is_waived) = (access, false);
        self.buffers.mark_accessed();
        outcome.map(|_| has_more)
    }

    /// Removes every key of a serving lane, although it is closed.
    pub fn clear(&mut self, options: TxnOptions) -> Result<(), TxnDenial> {
        self.attempt::<false>(self.data.unix_ms(options), false, &mut |keys| keys.clear()).map(drop)
    }

    /// Runs `work` on a serving lane and rolls it back, so that the pages that it lacks are requested.
    pub fn dry_run(&mut self, options: TxnOptions, work: TxnBody<'_>) -> Result<(), TxnDenial> {
        let DataLane { owner, free_map, superblock, .. } = self.data;
        let mut memory = LaneMemory::begin(owner, free_map, self.buffers, &mut self.io);
        memory.run(*superblock, options.unix_ms, work).map_err(|abort| memory.deny(abort))
    }

    /// Begins a transaction on the bare bytes of a closed lane.
    pub fn begin_overwrite(&mut self) -> LaneTxn<'_> {
        assert!(self.data.is_closed(), "no key is read while its bytes are replaced");
        self.data.owner.begin(&mut self.buffers.delta, &mut self.io)
    }

    /// Why a write that ran now would have to wait for the followers, if it would.
    pub fn backpressure(&mut self) -> Option<TxnDenial> {
        self.data.backpressure(&mut self.io)
    }

    /// Whether no write will be saved soon, since a follower is missing or out of reach.
    pub fn is_stalled(&self) -> bool {
        self.data.owner.is_serving() && self.data.owner.is_stalled(&self.io)
    }

    fn check_open(&self) -> Result<(), TxnDenial> {
        if !self.data.owner.is_serving() {
            Err(TxnDenial::NotServing)
        } else if (self.data.is_closed() && follows_rule(Rule::RestoreClosesLanes))
            || self.data.reshape.service == LaneService::Closed
        {
            Err(TxnDenial::Closed)
        } else {
            Ok(())
        }
    }

    /// The gate for the reply to what has just run, if it needs one.
    #[inline]
    pub(super) fn gate_after(
        &self,
        TxnOutcome { position, wrote }: TxnOutcome,
    ) -> Option<ReplyGate> {
        let waits = wrote || self.data.owner.stable() < position;
        waits.then(|| ReplyGate {
            lane: self.io.lane(),
            generation: self.data.generation,
            position,
            wrote,
        })
    }

    /// Orders a read before the unsaved writes that its `first` run saw, if it may be. That is linearizable
    /// because no client has been told of those writes, and under the lease no later owner can have shown them.
    #[inline(never)]
    fn look_back(
        &mut self,
        first: TxnOutcome,
        unix_ms: u64,
        options: TxnOptions,
        work: TxnBody<'_>,
    ) -> Result<TxnOutcome, TxnDenial> {
        let is_wanted = self.wants_look_back(options.look_back);
        let Self { data, io, buffers } = self;
        let is_possible = is_wanted
            && only_reads(&buffers.accesses)
            && !data.unsaved.has_barrier_above(data.owner.stable())
            && data.owner.unsaved_bytes() <= MAX_LOOK_BACK_BYTES
            && data.owner.prepare_look_back(io);
        if !is_possible {
            return Ok(first);
        }
        if let Err(later) = data.pay_for_look_back(options.now) {
            // Waiting for the write is quicker, unless it will not be saved soon.
            let is_stalled = data.owner.is_stalled(io);
            return if is_stalled { Err(TxnDenial::LookBackThrottled(later)) } else { Ok(first) };
        }
        let mut past = FreeMap::default();
        past.use_seen_since_us = data.free_map.use_seen_since_us;
        let mut memory = LaneMemory::begin(&mut data.owner, &mut past, buffers, io);
        memory.transaction.look_back();
        let ran = memory.run(data.superblock, unix_ms, work).is_ok();
        if ran && !memory.transaction.has_changes() && only_reads(memory.accesses) {
            memory.confirm_reads()?;
            reach(RarePath::LookedBack);
            return Ok(TxnOutcome { position: Position::default(), wrote: false });
        }
        drop(memory);
        self.attempt::<false>(unix_ms, options.may_be_late, work)
    }

    #[inline]
    fn wants_look_back(&self, look_back: LookBack) -> bool {
        let owner = &self.data.owner;
        match look_back {
            LookBack::Never => false,
            LookBack::IfStalled => owner.is_stalled(&self.io) || owner.is_follower_full(),
            LookBack::Always => true,
        }
    }

    /// The latest unsaved write that the last transaction saw.
    #[inline]
    pub(super) fn latest_write_seen(&self) -> Position {
        self.data.latest_write_seen_by(&self.buffers.accesses)
    }
}

impl DataLane {
    /// For how long the uses of its keys have been marked.
    pub fn marked_for(&self, now: MonoTime) -> Duration {
        self.free_map.use_seen_since_us.map_or(Duration::ZERO, |since| now - MonoTime(since))
    }

    /// Whether work that no write waits for should leave the rest of a long script's snapshot to clients.
    pub fn is_snapshot_filling(&self) -> bool {
        self.snapshot.is_short_of_room()
    }

    /// Says whether the transactions that follow make room for a write that waits.
    pub fn set_making_room(&self, is_making: bool) {
        self.snapshot.set_making_room(is_making);
    }

    /// A read waits for the unsaved writes that it saw. [read-waits]
    #[inline(always)]
    fn latest_write_seen_by(&self, accesses: &[KeyAccess]) -> Position {
        if self.owner.shown() < self.owner.position() && follows_rule(Rule::ReadWaits) {
            self.unsaved.seen_by(accesses)
        } else {
            Position::default()
        }
    }

    /// Charges the lane for one more look back, or returns when it can afford one.
    fn pay_for_look_back(&mut self, now: MonoTime) -> Result<(), MonoTime> {
        let debt = self.look_back_paid_at - now;
        if debt > LOOK_BACK_BURST {
            return Err(self.look_back_paid_at);
        }
        let cost_us = self.owner.unsaved_bytes() / LOOK_BACK_BYTES_PER_US;
        self.look_back_paid_at = now + debt + Duration::from_micros(cost_us as u64);
        Ok(())
    }
}

/// A write that leaves the same bytes is still a write: it breaks a watch.
pub(super) fn only_reads(accesses: &[KeyAccess]) -> bool {
    accesses.iter().all(|access| matches!(access, KeyAccess::Read(_)))
}

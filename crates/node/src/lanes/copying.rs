//! What a data lane does for a reshape, as a source or as a target.

use cluster::Stripe;
use commands::TxnBody;
use keyspace::{ChangeLog, KeyChange, Keyspace, TxnAbort, ValueError};
use probes::{Rule, follows_rule};

use super::data::DataLane;
use super::handle::{LaneHandle, only_reads};
use super::memory::LaneMemory;
use super::txn::{ReplyGate, TxnDenial, TxnOptions, TxnOutcome};

/// Whether clients can use a lane, as far as a reshape decides that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LaneService {
    Serving,
    /// The lane's slots are about to switch, so nothing may change it. [reshape-closes-sources]
    Closed,
    /// The lane is a target, or was left with no slot. Its keys are not counted, backed up or expired.
    WithoutClients,
}

/// A data lane's part in a reshape.
pub(super) struct ReshapeRole {
    pub service: LaneService,
    /// Whether the lane is or was the target of a reshape, and k holders are not yet known to have heard of the switch.
    /// Until they are, a source may still answer reads.
    pub sources_may_read: bool,
    /// The keys that have changed, while the lane is the source of a reshape.
    pub change_log: Option<ChangeLog>,
}

impl ReshapeRole {
    pub const NONE: Self =
        Self { service: LaneService::Serving, sources_may_read: false, change_log: None };
}

impl DataLane {
    pub fn follow_stage(&mut self, stripe: &Stripe) {
        self.reshape.service = if !stripe.has_slots() || self.superblock.slots().is_empty() {
            LaneService::WithoutClients
        } else if stripe.is_closed() && follows_rule(Rule::ReshapeClosesSources) {
            LaneService::Closed
        } else {
            LaneService::Serving
        };
        self.reshape.sources_may_read |= !stripe.has_slots();
        self.admission.revoke();
    }

    pub fn has_clients(&self) -> bool {
        self.reshape.service != LaneService::WithoutClients
    }

    /// Whether the lane's keys are its own: it has slots, and they cannot have switched to another stripe.
    pub fn keeps_its_slots(&self) -> bool {
        self.reshape.service == LaneService::Serving
    }

    /// Begins or ends the log of which keys change.
    pub fn set_change_logging(&mut self, is_on: bool) {
        self.reshape.change_log = is_on.then(ChangeLog::default);
    }

    pub fn take_changes(&mut self) -> Vec<KeyChange> {
        self.reshape.change_log.as_mut().map(ChangeLog::take).unwrap_or_default()
    }

    /// The time of day for background work. Nothing expires in a target, whose source may yet prolong any key.
    /// A long script may do the same.
    pub(super) fn background_unix_ms(&self, options: TxnOptions) -> u64 {
        if self.has_clients() {
            self.unix_ms(options).min(self.snapshot.latest_background_ms())
        } else {
            TxnOptions::HELD_UNIX_MS
        }
    }
}

impl LaneHandle<'_> {
    /// Like [`Self::transact`], but also in a source that is closed or has a journal. Returns what `work` gives.
    pub fn run_for_copy<T>(
        &mut self,
        options: TxnOptions,
        mut work: impl FnMut(&mut Keyspace<'_>) -> Result<T, ValueError>,
    ) -> Result<T, TxnDenial> {
        if !self.data.owner.is_serving() || self.data.is_closed() {
            return Err(TxnDenial::NotServing);
        }
        let mut outcome = None;
        self.attempt::<false>(self.data.background_unix_ms(options), false, &mut |keys| {
            keys.follow_journal()?;
            outcome = Some(work(keys).map_err(|error| match error {
                ValueError::Aborted(abort) => abort,
                _ => TxnAbort::DamagedValue,
            })?);
            Ok(())
        })?;
        Ok(outcome.expect("the work ran to its end"))
    }

    /// Like [`Self::serve`], in a closed source whose slots are known not to have switched. The request is denied if it
    /// would change anything, or would show that a time has passed: the target's clock may be slower.
    pub fn serve_while_closed(
        &mut self,
        options: TxnOptions,
        work: TxnBody<'_>,
    ) -> Result<Option<ReplyGate>, TxnDenial> {
        let Self { data, io, buffers } = self;
        if !data.owner.is_serving() || data.is_closed() {
            return Err(TxnDenial::Closed);
        }
        let (unix_ms, superblock) = (data.unix_ms(options), data.superblock);
        let mut memory = LaneMemory::begin(&mut data.owner, &mut data.free_map, buffers, io);
        memory.run(superblock, unix_ms, work).map_err(|abort| match abort {
            // A long script, and a read that meets a journal, wait for the switch as a write does.
            TxnAbort::Busy => TxnDenial::Closed,
            _ => memory.deny(abort),
        })?;
        let is_read = !memory.transaction.has_changes() && only_reads(memory.accesses);
        memory.confirm_reads()?;
        drop(memory);
        if !is_read || buffers.passed_deadline_ms.is_some() {
            return Err(TxnDenial::Closed);
        }
        Ok(self.gate_after(TxnOutcome { position: self.latest_write_seen(), wrote: false }))
    }

    /// A gate that opens once every write so far is saved.
    pub fn gate_of_all_writes(&self) -> ReplyGate {
        let (generation, position) = (self.data.generation, self.data.owner.position());
        ReplyGate { lane: self.io.lane(), generation, position, wrote: true }
    }
}

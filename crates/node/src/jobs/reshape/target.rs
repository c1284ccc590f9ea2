//! The owner of a target lane: it writes the keys that sources send, and tells each source when they are saved.

use std::collections::VecDeque;

use cluster::{ClusterMap, CopyState, MonoTime, NodeId};
use keyspace::{KeyCopy, Keyspace, TrainedDictionary, TxnAbort};

use super::receipts::{BATCH_BYTES, BATCH_RECEIPTS};
use super::{CLOSED_ROOM_TIMEOUT, ROOM_TIMEOUT};
use crate::jobs::JobTable;
use crate::lanes::{GateState, ReplyGate, TxnDenial};
use crate::transport::{CopyFlow, PeerMessage, ReshapeMessage, SourceDictionary};

/// One message of a source.
struct Delivery {
    /// The copies that have yet to be applied.
    copies: VecDeque<KeyCopy>,
    bytes: usize,
    added_keys: i64,
}

/// What one source lane has sent to one target lane, and has not been told is saved.
pub struct Inflow {
    flow: CopyFlow,
    source_owner: NodeId,
    is_source_closed: bool,
    /// The lane's generation when the flow began. In any other, unsaved writes may have been retracted.
    generation: u64,
    /// The source's dictionary, until the lane has one.
    dictionary: Option<TrainedDictionary>,
    unapplied: VecDeque<Delivery>,
    unsaved: VecDeque<(Delivery, ReplyGate)>,
    full_since: Option<MonoTime>,
    /// Where the sweep of a trimmed sorted set goes on.
    sweep_rank: usize,
    has_failed: bool,
}

/// How many of the first `copies` go into one transaction: a key, or some receipts.
fn batch_length(copies: &VecDeque<KeyCopy>) -> usize {
    let mut bytes = 0;
    let fits = |copy: &&KeyCopy| {
        bytes += copy.size_bytes();
        copy.is_receipt() && bytes <= BATCH_BYTES
    };
    copies.iter().take(BATCH_RECEIPTS).take_while(fits).count().max(1)
}

impl Inflow {
    pub fn new(flow: CopyFlow, source_owner: NodeId, generation: u64, map: &ClusterMap) -> Self {
        let (unapplied, unsaved) = Default::default();
        Self {
            flow,
            source_owner,
            is_source_closed: map.stripe(flow.source.stripe).is_closed(),
            generation,
            dictionary: None,
            unapplied,
            unsaved,
            full_since: None,
            sweep_rank: 0,
            has_failed: false,
        }
    }

    pub fn follow(&mut self, map: &ClusterMap) {
        self.is_source_closed = map.stripe(self.flow.source.stripe).is_closed();
    }

    pub fn buffer_bytes(&self) -> usize {
        self.unapplied.iter().map(|it| it.bytes + it.copies.len() * size_of::<KeyCopy>()).sum()
    }

    pub fn handle_dictionary(&mut self, dictionary: &SourceDictionary) {
        self.dictionary = dictionary.load();
    }

    pub fn handle_keys(&mut self, copies: Vec<KeyCopy>) {
        if !self.has_failed {
            let bytes = copies.iter().map(KeyCopy::size_bytes).sum();
            self.unapplied.push_back(Delivery { copies: copies.into(), bytes, added_keys: 0 });
        }
    }

    /// Applies one delivery, as far as the lane takes writes. Returns whether it could go on at once.
    pub fn apply(&mut self, table: &mut JobTable<'_>) -> bool {
        let options = table.options;
        let Some(delivery) = self.unapplied.front_mut() else { return false };
        let Some(mut lane) = table.lane(self.flow.target) else { return false };
        while let Some(copy) = delivery.copies.front() {
            let sweep = |keys: &mut Keyspace<'_>| keys.sweep_copy(&copy.key, self.sweep_rank);
            let swept = if copy.is_trim() { lane.run_for_copy(options, sweep) } else { Ok(None) };
            if let Ok(Some(rank)) = swept {
                self.sweep_rank = rank;
                return true;
            }
            let batch = batch_length(&delivery.copies);
            let apply = |keys: &mut Keyspace<'_>| {
                delivery
                    .copies
                    .range(..batch)
                    .map(|copy| keys.apply_copy(copy))
                    .sum::<Result<i64, _>>()
            };
            match swept.and_then(|_| lane.run_for_copy(options, apply)) {
                Ok(added_keys) => delivery.added_keys += added_keys,
                // Other lanes give back what they have claimed beyond their needs.
                Err(TxnDenial::Aborted(TxnAbort::Full)) => {
                    let timeout =
                        if self.is_source_closed { CLOSED_ROOM_TIMEOUT } else { ROOM_TIMEOUT };
                    if options.now - *self.full_since.get_or_insert(options.now) > timeout {
                        self.fail(CopyState::OutOfRoom, table);
                    }
                    return false;
                }
                // Another try would end in the same way, while the source may be closed.
                Err(TxnDenial::Aborted(TxnAbort::Panicked | TxnAbort::DamagedValue)) => {
                    self.fail(CopyState::Failed, table);
                    return false;
                }
                // An event of the lane or a tick brings the next try.
                Err(_) => return false,
            }
            self.full_since = None;
            delivery.copies.drain(..batch);
            self.dictionary.take_if(|dictionary| {
                let outcome =
                    lane.run_for_copy(options, |keys| Ok(keys.inherit_dictionary(dictionary)?));
                matches!(outcome, Ok(true))
            });
        }
        let gate = lane.gate_of_all_writes();
        self.unsaved.extend(self.unapplied.pop_front().map(|delivery| (delivery, gate)));
        true
    }

    /// Tells the source of the deliveries that have been saved.
    pub fn acknowledge(&mut self, table: &mut JobTable<'_>) {
        super::confirm_epoch(table, self.flow.target);
        if self.unsaved.is_empty() {
            return;
        }
        if table.generation(self.flow.target) != Some(self.generation) {
            return self.fail(CopyState::Failed, table);
        }
        while let Some((delivery, gate)) = self.unsaved.front()
            && table.check_gate(gate) == GateState::Open
        {
            let Delivery { bytes, added_keys, .. } = *delivery;
            self.reply(ReshapeMessage::Saved { bytes: bytes as u64, added_keys }, table);
            self.unsaved.pop_front();
        }
    }

    fn fail(&mut self, state: CopyState, table: &mut JobTable<'_>) {
        self.has_failed = true;
        self.unapplied.clear();
        self.unsaved.clear();
        self.reply(ReshapeMessage::Failed { lacks_room: state == CopyState::OutOfRoom }, table);
    }

    fn reply(&self, message: ReshapeMessage, table: &mut JobTable<'_>) {
        table.outbox_mut().send(self.source_owner, &PeerMessage::Reshape(self.flow, message));
    }
}

//! The owner of a source lane: it sends the lane's keys to the targets, and says when they have them all.

use std::collections::BTreeMap;

use cluster::{
    ClusterMap, CopyState, LaneId, MapVersion, MonoTime, NodeId, ReshapeBatchId, SlotRange, Stripe,
};
use keyspace::{KeyChange, KeyCopy};
use probes::{Rule, follows_rule};

use super::backlog::CopyBacklog;
use super::{CopyLimits, STALL_TIMEOUT};
use crate::jobs::JobTable;
use crate::lanes::data::DataLane;
use crate::lanes::rate_limiter::RepairRateLimiter;
use crate::lanes::{LaneHandle, TxnDenial, TxnOptions};
use crate::transport::{CopyFlow, PeerMessage, ReshapeMessage, SourceDictionary};

/// The most steps for one message. A step may only have passed over expired keys.
const MAX_STEPS_PER_MESSAGE: usize = 256;

type TakeStep =
    fn(&mut CopyBacklog, &mut LaneHandle<'_>, TxnOptions) -> Result<Option<KeyCopy>, TxnDenial>;

/// One attempt at copying one lane. It is never resumed: after any trouble the batch begins again.
pub struct SourceCopy {
    id: LaneId,
    batch: ReshapeBatchId,
    /// The present epoch of the lane's stripe.
    epoch: MapVersion,
    is_closed: bool,
    has_sent_dictionary: bool,
    has_sent_watch_marks: bool,
    has_user_floors: bool,
    /// The lanes that get this one's slots, in order, with their owners.
    targets: Vec<(SlotRange, NodeId)>,
    /// What the lane had at the start. A retraction or a higher floor changes keys with no entry in the log.
    generation: u64,
    floor_ms: u64,
    backlog: CopyBacklog,
    /// The most that one change has added to the backlog.
    largest_change_bytes: usize,
    /// What has been sent, and is not yet known to be saved.
    unsaved_bytes: usize,
    /// How many of the lane's keys the targets have saved.
    copied_keys: i64,
    /// Since when the copy has waited for its targets or for its own lane.
    stalled_since: Option<MonoTime>,
    state: Option<CopyState>,
}

impl SourceCopy {
    pub fn begin(id: LaneId, batch: ReshapeBatchId, data: &mut DataLane, map: &ClusterMap) -> Self {
        let slots = data.superblock().slots();
        let stripes = map.stripes.iter().filter(|stripe| stripe.stage.batch() == Some(batch));
        let ranges = stripes.flat_map(Stripe::future_slots);
        let own = ranges.filter(|it| it.first.0 <= *slots.end() && *slots.start() <= it.last.0);
        let mut targets = Vec::from_iter(own.map(|&range| (range, map.owner(range.lane).node)));
        targets.sort_by_key(|(range, _)| range.first);
        data.set_change_logging(true);
        Self {
            id,
            batch,
            epoch: batch.began,
            is_closed: false,
            has_sent_dictionary: false,
            has_sent_watch_marks: false,
            has_user_floors: map.settings.cluster_version >= keyspace::RECEIPT_ORIGIN_VERSION,
            targets,
            generation: data.generation(),
            floor_ms: data.owner().highest_floor_ms(),
            backlog: CopyBacklog::of_whole_lane(),
            largest_change_bytes: 0,
            unsaved_bytes: 0,
            copied_keys: 0,
            stalled_since: None,
            state: None,
        }
    }

    pub fn batch(&self) -> ReshapeBatchId {
        self.batch
    }

    pub fn target_owners(&self) -> impl Iterator<Item = NodeId> {
        self.targets.iter().map(|&(_, owner)| owner)
    }

    pub fn follow(&mut self, stripe: &Stripe) {
        if self.epoch != stripe.epoch {
            self.epoch = stripe.epoch;
            self.state = self.state.filter(|_| self.has_failed());
        }
        if stripe.is_closed() {
            self.is_closed = true;
            self.backlog.close();
        }
    }

    pub fn report(&self) -> Option<(LaneId, MapVersion, CopyState)> {
        Some((self.id, self.epoch, self.state?))
    }

    pub fn buffer_bytes(&self) -> usize {
        self.backlog.stale_bytes() + self.backlog.receipt_bytes()
    }

    pub fn handle_saved(&mut self, bytes: usize, added_keys: i64) {
        self.unsaved_bytes = self.unsaved_bytes.saturating_sub(bytes);
        self.copied_keys = self.copied_keys.saturating_add(added_keys);
        self.stalled_since = None;
    }

    pub fn fail(&mut self, state: CopyState, reason: &str) {
        if !self.has_failed() {
            tracing::info!(lane = %self.id, "gave up copying a lane for the reshape: {reason}");
            self.state = Some(state);
            self.backlog = CopyBacklog::of_whole_lane();
        }
    }

    /// Takes in what clients have done. Call it in every turn, since the lane's log has no bound.
    pub fn note_changes(&mut self, data: &mut DataLane, limits: CopyLimits) {
        for change in data.take_changes() {
            match change {
                KeyChange::All => self.fail(CopyState::Failed, "it was flushed"),
                _ if self.has_failed() => {}
                change => {
                    let before = self.backlog.stale_bytes();
                    self.backlog.note(change);
                    let added_bytes = self.backlog.stale_bytes().saturating_sub(before);
                    self.largest_change_bytes = self.largest_change_bytes.max(added_bytes);
                }
            }
        }
        // One write may name more members than the bound holds, which does not show that the copy falls behind.
        if self.backlog.stale_bytes() > limits.stale_bytes + self.largest_change_bytes {
            self.fail(CopyState::Failed, "its keys change faster than they can be copied");
        } else if data.generation() != self.generation
            || data.owner().highest_floor_ms() > self.floor_ms
        {
            self.fail(CopyState::Failed, "its stripe could not save its writes");
        }
    }

    /// Sends a message of changes and one of new keys, as far as it may. Returns whether it could go on at once.
    pub fn send(
        &mut self,
        table: &mut JobTable<'_>,
        limits: CopyLimits,
        pace: &mut RepairRateLimiter,
    ) -> bool {
        self.send_dictionary(table);
        // Changes are not held to the rate, or a busy lane would never catch up. Nor is a lane whose clients wait.
        let mut has_advanced = self
            .send_message(table, limits, CopyBacklog::has_stale_keys, CopyBacklog::take_stale)
            .is_some();
        if (self.is_closed || !pace.is_throttled())
            && let Some(bytes) =
                self.send_message(table, limits, CopyBacklog::has_bulk, CopyBacklog::take_bulk)
        {
            pace.record_sent(bytes);
            has_advanced = true;
        }
        has_advanced
    }

    /// Without the lane's dictionary, a target would store values whole until it had been repacked (`journal/1405`).
    fn send_dictionary(&mut self, table: &mut JobTable<'_>) {
        let (options, lanes) = (table.options, self.targets.len());
        let Some(mut lane) = table.lane(self.id).filter(|_| !self.has_sent_dictionary) else {
            return;
        };
        let Ok(trained) = lane.run_for_copy(options, |keys| Ok(keys.dictionary_to_pass_on(lanes)?))
        else {
            return;
        };
        self.has_sent_dictionary = true;
        let Some(dictionary) = trained.as_ref().map(SourceDictionary::of) else { return };
        for target in 0..lanes {
            self.send_to(target, ReshapeMessage::Dictionary(dictionary.clone()), table);
        }
    }

    /// Sends every target the marks of the closed lane's watches, so that it refuses a transaction which has lost one.
    fn send_watch_marks(&mut self, table: &mut JobTable<'_>) {
        let options = table.options;
        let Some(mut lane) = table.lane(self.id).filter(|_| !self.has_sent_watch_marks) else {
            return;
        };
        let Ok(copy) = lane.run_for_copy(options, |keys| keys.copy_watch_marks()) else { return };
        self.has_sent_watch_marks = true;
        let Some(copy) = copy else { return };
        for target in 0..self.targets.len() {
            self.unsaved_bytes += copy.size_bytes();
            self.send_to(target, ReshapeMessage::Keys(vec![copy.clone()]), table);
        }
    }

    fn send_to(&self, target: usize, message: ReshapeMessage, table: &mut JobTable<'_>) {
        let (range, owner) = self.targets[target];
        let flow = CopyFlow { batch: self.batch, source: self.id, target: range.lane };
        table.outbox_mut().send(owner, &PeerMessage::Reshape(flow, message));
    }

    /// Whether only the rate keeps the copy from going on.
    pub fn awaits_rate(&self, limits: CopyLimits) -> bool {
        self.may_send(limits) && self.backlog.has_bulk()
    }

    /// Works out what to tell the controllers.
    pub fn review(&mut self, table: &mut JobTable<'_>, limits: CopyLimits) {
        super::confirm_epoch(table, self.id);
        let now = table.options.now;
        if self.unsaved_bytes > 0 {
            self.stalled_since.get_or_insert(now);
        }
        if self.stalled_since.is_some_and(|since| now - since > STALL_TIMEOUT) {
            self.fail(CopyState::Failed, "it has made no progress");
        }
        if self.has_failed() || self.state == Some(CopyState::Sealed) {
            return;
        }
        if self.is_closed {
            self.send_watch_marks(table);
            if self.has_sent_watch_marks {
                self.try_seal(table);
            }
            return;
        }
        // A large piece is given time to be saved while the lane still serves. But every source must be caught up at
        // once, so one that has been does not take that back for each new key.
        let is_caught_up = !self.backlog.has_bulk()
            && (self.state.is_some() || !self.backlog.is_amid_a_stale_key())
            && self.backlog.stale_bytes() + self.unsaved_bytes <= limits.caught_up_bytes;
        self.state = is_caught_up.then_some(CopyState::CaughtUp);
    }

    /// After the seal the slots may switch at any moment. So no earlier owner may still answer a read, the lane's
    /// own writes must be beyond retraction, and the targets must have saved everything. [reshape-awaits-targets]
    fn try_seal(&mut self, table: &mut JobTable<'_>) {
        let is_established = table.holding().is_established(self.id);
        let options = table.options;
        let Some(mut lane) = table.lane(self.id) else { return };
        let is_sent = !self.backlog.has_bulk() && !self.backlog.has_stale_keys();
        let is_copied =
            (is_sent && self.unsaved_bytes == 0) || !follows_rule(Rule::ReshapeAwaitsTargets);
        if !(is_copied && is_established && lane.data().has_saved_everything()) {
            return;
        }
        // A journal is applied even in a closed lane, so its keys may yet change.
        let count = lane.run_for_copy(options, |keys| Ok((keys.usage()?.keys, keys.has_journal())));
        let Ok((keys, false)) = count else { return };
        // This is a second guard, behind both rules. So planting either bug must disable it too.
        let is_guarded =
            follows_rule(Rule::ReshapeAwaitsTargets) && follows_rule(Rule::ReshapeFollowsWrites);
        let is_exact = keys as i64 == self.copied_keys + self.backlog.draft_count() as i64;
        if is_exact || !is_guarded {
            self.state = Some(CopyState::Sealed);
        } else {
            debug_assert!(is_exact, "the copy of {} differs", self.id);
            self.fail(CopyState::Failed, "the copy has another number of keys");
        }
    }

    fn has_failed(&self) -> bool {
        matches!(self.state, Some(CopyState::Failed | CopyState::OutOfRoom))
    }

    fn may_send(&self, limits: CopyLimits) -> bool {
        !self.has_failed() && self.unsaved_bytes < limits.window_bytes
    }

    /// Takes a message's worth of steps, and sends each target its part. Returns the bytes, unless no step was taken.
    fn send_message(
        &mut self,
        table: &mut JobTable<'_>,
        limits: CopyLimits,
        has_more: fn(&CopyBacklog) -> bool,
        take: TakeStep,
    ) -> Option<usize> {
        let options = table.options;
        let mut lane = table.lane(self.id)?;
        // The backlog names elements by their ranks, so it must have heard of every edit before it reads any.
        self.note_changes(lane.data_mut(), limits);
        let mut parts = BTreeMap::<usize, Vec<KeyCopy>>::new();
        let (mut steps, mut bytes) = (0, 0);
        while self.may_send(limits)
            && has_more(&self.backlog)
            && steps < MAX_STEPS_PER_MESSAGE
            && bytes < limits.message_bytes
        {
            let Ok(copy) = take(&mut self.backlog, &mut lane, options) else {
                self.stalled_since.get_or_insert(options.now);
                break;
            };
            steps += 1;
            if self.unsaved_bytes == 0 {
                self.stalled_since = None;
            }
            // The step may itself have deleted expired keys.
            self.note_changes(lane.data_mut(), limits);
            let Some(copy) = copy else { continue };
            if let Some(receipt) = copy.receipt() {
                for (target, (range, _)) in self.targets.iter().enumerate() {
                    let Some(own) =
                        receipt.for_lane(range.first.0..=range.last.0, self.has_user_floors)
                    else {
                        continue;
                    };
                    let own = KeyCopy::of_receipt(own);
                    bytes += own.size_bytes();
                    parts.entry(target).or_default().push(own);
                }
                continue;
            }
            let slot = commands::slot_of(&copy.key);
            let target = self.targets.partition_point(|(range, _)| range.last < slot);
            if self.targets.get(target).is_none_or(|(range, _)| slot < range.first) {
                self.fail(CopyState::Failed, "it has a key of another lane's slot");
                break;
            }
            bytes += copy.size_bytes();
            parts.entry(target).or_default().push(copy);
        }
        self.unsaved_bytes += bytes;
        for (target, copies) in parts {
            self.send_to(target, ReshapeMessage::Keys(copies), table);
        }
        (steps > 0).then_some(bytes)
    }
}

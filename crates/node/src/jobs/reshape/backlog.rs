//! What a source lane has yet to send: the keys that its scan has not reached, and those that have changed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use keyspace::{DraftKey, KeyChange, KeyCopy, SequenceChange, SequenceLag};
use probes::{Rule, follows_rule};

use super::receipts::ReceiptBacklog;
use super::sequences::{FollowedSequences, Urgency};
use crate::lanes::{LaneHandle, TxnDenial, TxnOptions};

/// The scan lists about this many keys at a time.
const KEYS_PER_SCAN: usize = 32;
/// About what a listed key or name takes, besides its bytes.
const ENTRY_BYTES: usize = 80;

type Name = Vec<u8>;
type Cursors = BTreeMap<Name, u64>;

enum Staleness {
    Whole,
    Members(BTreeSet<Name>),
    /// The key is one of the [`FollowedSequences`], which say what its copy lacks.
    Sequence,
}

/// What is left of a key after its first piece.
enum Remainder {
    Pieces(Option<u64>),
    Patches(SequenceLag),
}

/// # Invariant
///
/// Once all that has been taken from here is applied in order, the copy differs from the lane only in what is
/// still listed here or in the lane's change log, and in the keys beyond the scan's cursor.
pub struct CopyBacklog {
    /// It is `None` once the scan has ended.
    scan_cursor: Option<u32>,
    scanned: Vec<Name>,
    /// A key that the scan has found, if only some of its pieces have been taken, with the cursor of the next.
    unfinished: Cursors,
    /// The same for stale keys, whose pieces are not held to the rate.
    unfinished_stale: Cursors,
    sequences: FollowedSequences,
    /// They go before all else, or they would remove the members that have come into their ranges since.
    trims: VecDeque<KeyCopy>,
    stale: BTreeMap<Name, Staleness>,
    stale_bytes: usize,
    /// The stale keys take turns, from the one after this.
    last_refreshed: Name,
    /// The keys that have taken several pieces, or as a sequence have been long.
    bulky: BTreeSet<Name>,
    /// The bulky keys that have changed as a whole. They may do so again and again, so they wait for the lane to close.
    deferred: BTreeSet<Name>,
    /// The lane's drafts. They are not copied, since a long request starts again in its new lane.
    drafts: BTreeSet<Name>,
    receipts: ReceiptBacklog,
    is_closed: bool,
}

impl Staleness {
    fn size_bytes(&self, key: &[u8]) -> usize {
        match self {
            Self::Whole | Self::Sequence => entry_bytes(key),
            Self::Members(names) => {
                entry_bytes(key) + names.iter().map(|it| entry_bytes(it)).sum::<usize>()
            }
        }
    }
}

fn entry_bytes(name: &[u8]) -> usize {
    ENTRY_BYTES + name.len()
}

fn take_next_piece(
    cursors: &mut Cursors,
    lane: &mut LaneHandle<'_>,
    options: TxnOptions,
) -> Result<Option<KeyCopy>, TxnDenial> {
    let Some(mut entry) = cursors.first_entry() else { return Ok(None) };
    let (copy, next) =
        lane.run_for_copy(options, |keys| keys.copy_piece(entry.key(), *entry.get()))?;
    match next {
        Some(cursor) => entry.insert(cursor),
        None => entry.remove(),
    };
    Ok(Some(copy))
}

impl CopyBacklog {
    pub fn of_whole_lane() -> Self {
        Self {
            sequences: FollowedSequences::default(),
            scan_cursor: Some(0),
            scanned: Vec::new(),
            unfinished: BTreeMap::new(),
            unfinished_stale: BTreeMap::new(),
            trims: VecDeque::new(),
            stale: BTreeMap::new(),
            stale_bytes: 0,
            last_refreshed: Name::new(),
            bulky: BTreeSet::new(),
            deferred: BTreeSet::new(),
            drafts: BTreeSet::new(),
            receipts: ReceiptBacklog::default(),
            is_closed: false,
        }
    }

    /// How many of the lane's keys are drafts, once all has been taken.
    pub fn draft_count(&self) -> usize {
        self.drafts.len()
    }

    /// The memory that the list of changes takes.
    pub fn stale_bytes(&self) -> usize {
        self.stale_bytes + self.sequences.size_bytes()
    }

    /// The same for the receipts, which have a bound of their own.
    pub fn receipt_bytes(&self) -> usize {
        self.receipts.size_bytes()
    }

    pub fn has_stale_keys(&self) -> bool {
        !self.trims.is_empty()
            || !self.stale.is_empty()
            || !self.unfinished_stale.is_empty()
            || self.receipts.has_stale()
    }

    pub fn is_amid_a_stale_key(&self) -> bool {
        !self.unfinished_stale.is_empty() || self.sequences.is_any_awaited()
    }

    /// Whether some keys or pieces have never been taken.
    pub fn has_bulk(&self) -> bool {
        self.scan_cursor.is_some()
            || !self.scanned.is_empty()
            || !self.unfinished.is_empty()
            || self.sequences.next_in_bulk().is_some()
            || self.receipts.has_bulk()
    }

    /// Notes a change to one key. [reshape-follows-writes]
    pub fn note(&mut self, change: KeyChange) {
        match change {
            _ if !follows_rule(Rule::ReshapeFollowsWrites) => {}
            KeyChange::Receipt(id) => self.receipts.note(id),
            KeyChange::All => unreachable!("a flush ends the copy"),
            KeyChange::Whole(key)
            | KeyChange::Members(key, _)
            | KeyChange::Sequence(key, _)
            | KeyChange::Trimmed(key, _)
                if self.deferred.contains(&key) => {}
            KeyChange::Trimmed(key, range) if !DraftKey::matches(&key) => {
                let trim = KeyCopy::of_trim(key, range);
                self.stale_bytes += ENTRY_BYTES + trim.size_bytes();
                self.trims.push_back(trim);
            }
            KeyChange::Whole(key) | KeyChange::Trimmed(key, _) => self.mark_stale(key),
            KeyChange::Sequence(key, change) => self.note_edit(key, change),
            // A sequence has no members, so this is a change of its expiry.
            KeyChange::Members(key, _) if self.sequences.lag(&key).is_some() => {
                self.note_edit(key, SequenceChange::State)
            }
            // All that matters of a draft is whether it exists.
            KeyChange::Members(key, _) if DraftKey::matches(&key) => self.mark_stale(key),
            KeyChange::Members(key, names) => {
                let staleness = self.stale.entry(key).or_insert_with_key(|key| {
                    self.stale_bytes += entry_bytes(key);
                    Staleness::Members(BTreeSet::new())
                });
                let Staleness::Members(known) = staleness else { return };
                for name in names {
                    let bytes = entry_bytes(&name);
                    self.stale_bytes += if known.insert(name) { bytes } else { 0 };
                }
            }
        }
    }

    fn note_edit(&mut self, key: Name, change: SequenceChange) {
        if self.sequences.note(&key, change) {
            self.set_staleness(key, Staleness::Sequence);
        } else {
            self.mark_stale(key);
        }
    }

    /// No client changes the lane any more, so nothing is put off.
    pub fn close(&mut self) {
        self.is_closed = true;
        self.receipts.close();
        std::mem::take(&mut self.deferred).into_iter().for_each(|key| self.mark_stale(key));
    }

    /// Takes a step on the next stale key, which there must be. A step need not give a copy.
    pub fn take_stale(
        &mut self,
        lane: &mut LaneHandle<'_>,
        options: TxnOptions,
    ) -> Result<Option<KeyCopy>, TxnDenial> {
        if let Some(trim) = self.take_trim() {
            return Ok(Some(trim));
        }
        if self.stale.is_empty() && self.unfinished_stale.is_empty() {
            return self.receipts.take_stale(lane, options);
        }
        if self.stale.is_empty() {
            return take_next_piece(&mut self.unfinished_stale, lane, options);
        }
        let later = (Bound::Excluded(&self.last_refreshed), Bound::Unbounded);
        let mut in_turn = self.stale.range::<Name, _>(later).chain(&self.stale);
        let (key, staleness) = in_turn.next().expect("some key is stale");
        let key = key.clone();
        let copy = match staleness {
            Staleness::Whole => self.take_first_piece(&key, Urgency::Stale, lane, options)?,
            Staleness::Sequence => self.take_patch(&key, Urgency::Stale, lane, options)?,
            Staleness::Members(names) => {
                let read = lane.run_for_copy(options, |keys| {
                    keys.copy_members(&key, names.iter().map(Vec::as_slice))
                })?;
                match &read {
                    Some((_, count)) => self.forget_names(&key, *count),
                    None => self.mark_stale(key.clone()),
                }
                read.map(|(copy, _)| copy)
            }
        };
        self.last_refreshed = key;
        Ok(copy)
    }

    /// Takes a step on what has never been taken. A step need not give a copy.
    pub fn take_bulk(
        &mut self,
        lane: &mut LaneHandle<'_>,
        options: TxnOptions,
    ) -> Result<Option<KeyCopy>, TxnDenial> {
        if let Some(trim) = self.take_trim() {
            return Ok(Some(trim));
        }
        if !self.unfinished.is_empty() {
            return take_next_piece(&mut self.unfinished, lane, options);
        }
        if let Some(key) = self.sequences.next_in_bulk().cloned() {
            return self.take_patch(&key, Urgency::Bulk, lane, options);
        }
        if let Some(key) = self.scanned.pop() {
            // A bulky key that a write has brought forward is up to date already.
            if self.bulky.contains(&key) || self.sequences.lag(&key).is_some() {
                return Ok(None);
            }
            return self
                .take_first_piece(&key, Urgency::Bulk, lane, options)
                .inspect_err(|_| self.scanned.push(key));
        }
        // A table's room depends on its lane's size, so the receipts follow the keys.
        let Some(cursor) = self.scan_cursor else { return self.receipts.take_bulk(lane, options) };
        let (found, next) = lane
            .run_for_copy(options, |keys| Ok(keys.list_keys_and_drafts(cursor, KEYS_PER_SCAN)?))?;
        self.scan_cursor = next;
        self.scanned = found;
        Ok(None)
    }

    fn take_trim(&mut self) -> Option<KeyCopy> {
        self.trims.pop_front().inspect(|trim| self.stale_bytes -= ENTRY_BYTES + trim.size_bytes())
    }

    fn take_first_piece(
        &mut self,
        key: &[u8],
        urgency: Urgency,
        lane: &mut LaneHandle<'_>,
        options: TxnOptions,
    ) -> Result<Option<KeyCopy>, TxnDenial> {
        if DraftKey::matches(key) {
            return self.recount_draft(key, lane, options).map(|()| None);
        }
        let (copy, remainder) = lane.run_for_copy(options, |keys| {
            if let Some((copy, progress)) = keys.copy_sequence(key, None)? {
                return Ok((copy, Remainder::Patches(SequenceLag::after(progress))));
            }
            keys.copy_piece(key, 0).map(|(copy, next)| (copy, Remainder::Pieces(next)))
        })?;
        self.forget_stale(key);
        let is_bulky = match &remainder {
            Remainder::Pieces(next) => next.is_some(),
            Remainder::Patches(lag) => lag.is_long() && lag.items() > 0,
        };
        if is_bulky && !self.bulky.insert(key.to_vec()) && !self.is_closed {
            self.deferred.insert(key.to_vec());
            return Ok(None);
        }
        match (remainder, urgency) {
            (Remainder::Pieces(None), _) => {}
            (Remainder::Pieces(Some(cursor)), Urgency::Bulk) => {
                _ = self.unfinished.insert(key.to_vec(), cursor)
            }
            (Remainder::Pieces(Some(cursor)), Urgency::Stale) => {
                _ = self.unfinished_stale.insert(key.to_vec(), cursor)
            }
            (Remainder::Patches(lag), _) => {
                self.sequences.follow(key, lag, urgency);
                self.review_sequence(key);
            }
        }
        Ok(Some(copy))
    }

    fn take_patch(
        &mut self,
        key: &[u8],
        urgency: Urgency,
        lane: &mut LaneHandle<'_>,
        options: TxnOptions,
    ) -> Result<Option<KeyCopy>, TxnDenial> {
        let lag = self.sequences.lag(key).expect("the sequence is followed");
        let read = lane.run_for_copy(options, |keys| keys.copy_sequence(key, Some(lag)))?;
        let Some((copy, progress)) = read else {
            self.mark_stale(key.to_vec());
            return Ok(None);
        };
        self.sequences.advance(key, progress, urgency);
        self.review_sequence(key);
        Ok(Some(copy))
    }

    /// Decides whether a sequence is still stale after a patch, which has brought its state and its expiry up to date.
    fn review_sequence(&mut self, key: &[u8]) {
        if self.sequences.is_stale(key) {
            self.set_staleness(key.to_vec(), Staleness::Sequence);
        } else {
            self.forget_stale(key);
        }
    }

    fn recount_draft(
        &mut self,
        name: &[u8],
        lane: &mut LaneHandle<'_>,
        options: TxnOptions,
    ) -> Result<(), TxnDenial> {
        if lane.run_for_copy(options, |keys| Ok(keys.has_draft(name)?))? {
            self.drafts.insert(name.to_vec());
        } else {
            self.drafts.remove(name);
        }
        self.forget_stale(name);
        Ok(())
    }

    fn mark_stale(&mut self, key: Name) {
        // The cursor was one into the key's former value.
        self.unfinished.remove(&key);
        self.unfinished_stale.remove(&key);
        self.sequences.forget(&key);
        self.set_staleness(key, Staleness::Whole);
    }

    fn set_staleness(&mut self, key: Name, staleness: Staleness) {
        self.forget_stale(&key);
        self.stale_bytes += staleness.size_bytes(&key);
        self.stale.insert(key, staleness);
    }

    fn forget_stale(&mut self, key: &[u8]) {
        self.stale_bytes -= self.stale.remove(key).map_or(0, |it| it.size_bytes(key));
    }

    fn forget_names(&mut self, key: &[u8], count: usize) {
        let Some(Staleness::Members(names)) = self.stale.get_mut(key) else { return };
        for name in std::iter::from_fn(|| names.pop_first()).take(count) {
            self.stale_bytes -= entry_bytes(&name);
        }
        if names.is_empty() {
            self.forget_stale(key);
        }
    }
}

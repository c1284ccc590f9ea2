//! Changes to one slot that are too many for one transaction, and must still be all or nothing.
//!
//! They are first written to a [draft](crate::draft), as a list of batches. One transaction then makes that list the
//! lane's *journal*, and marks the superblock with the slot. That is the commit. Later transactions each take the
//! first batch off the list and apply it, and the last clears the mark.
//!
//! All of that is in the lane's bytes, so an heir or a restore goes on from wherever the journal had got to.
//! **While the mark is there, every operation aborts with [`TxnAbort::Busy`]**, unless its transaction has said that
//! it keeps to another slot. So code that knows nothing of journals cannot see half of one.

use probes::{Rule, follows_rule};
use serde::{Deserialize, Serialize};
use wire::ProtocolVersion;
use zerocopy::IntoBytes;

use crate::draft::DraftKey;
use crate::elements::End;
use crate::entry::{PIECE_BYTES, ValueKind};
use crate::key_copy::KeyCopy;
use crate::memory::{TrimmedRange, TxnAbort, TxnMemory};
use crate::meter::{Unmetered, ValueError};
use crate::operations::Keyspace;
use crate::plain::PlainMemory;
use crate::superblock::Superblock;

/// The batches of a journal are always laid out as in this version.
const JOURNAL_VERSION: ProtocolVersion = ProtocolVersion(4);

/// A batch takes no more effects once it has so many keys and members, or rewrites [`PIECE_BYTES`]. It is then
/// applied in about a millisecond.
const BATCH_ITEMS: usize = if probes::ENABLED { 8 } else { 256 };
/// One transaction trims at most so many members.
const TRIMMED_MEMBERS_PER_STEP: usize = if probes::ENABLED { 500 } else { 50_000 };
/// About what a lane takes for a key or a member, beyond twice its bytes.
const STORED_ITEM_BYTES: usize = 48;

/// The first byte of each element of the list. A batch is any padding, and then its parts.
const PADDING: u8 = 0;
const PART: u8 = 1;
const LAST_PART: u8 = 2;

/// One step towards a key's new state. Backups hold these, so variants may only be added.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Effect {
    Copy(KeyCopy),
    /// The key is looked up at this time, so that its expiry is reported as any other.
    Expire {
        #[serde(with = "serde_bytes")]
        key: Vec<u8>,
        now_ms: u64,
    },
    /// It may take several transactions. To trim again changes nothing, so a batch of trims is simply repeated.
    Trim {
        #[serde(with = "serde_bytes")]
        key: Vec<u8>,
        range: TrimmedRange,
    },
    /// Part of a long string. The first part replaces whatever the key holds.
    StringPart {
        #[serde(with = "serde_bytes")]
        key: Vec<u8>,
        offset: usize,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
        expires_at_ms: Option<u64>,
    },
}

impl Effect {
    fn key(&self) -> &[u8] {
        let (Self::Copy(KeyCopy { key, .. })
        | Self::Expire { key, .. }
        | Self::Trim { key, .. }
        | Self::StringPart { key, .. }) = self;
        key
    }
}

/// The effects of one transaction.
///
/// Invariant: either all of them are trims, or none is.
#[derive(Clone, Default)]
pub struct JournalBatch {
    encoded: Vec<u8>,
    items: usize,
    /// About the bytes of the values that the effects write or move.
    rewritten_bytes: usize,
    /// About the most that the effects add to a lane.
    growth_bytes: usize,
    has_trims: bool,
    has_expiries: bool,
}

impl JournalBatch {
    /// Whether one short transaction is sure to apply all of it.
    pub fn is_short(&self) -> bool {
        !self.has_trims
    }
}

/// Gathers effects into batches.
pub(crate) struct BatchBuilder<'l, F> {
    open: JournalBatch,
    /// Whether the effects that follow free as much as they take, and so need no padding.
    pub is_replacing: bool,
    is_locked: &'l dyn Fn(&[u8]) -> bool,
    emit: F,
}

impl<'l, E, F: FnMut(JournalBatch) -> Result<(), E>> BatchBuilder<'l, F> {
    pub fn new(is_locked: &'l dyn Fn(&[u8]) -> bool, emit: F) -> Self {
        Self { open: JournalBatch::default(), is_replacing: false, is_locked, emit }
    }

    /// Adds an effect, which rewrites at least `rewritten_bytes` however short it is itself.
    pub fn push(&mut self, effect: Effect, rewritten_bytes: usize) -> Result<(), E> {
        assert!(
            (self.is_locked)(effect.key()) || !follows_rule(Rule::ForkKeepsToSlot),
            "a fork changes only its own slot"
        );
        let is_trim = matches!(effect, Effect::Trim { .. });
        let open = &self.open;
        if open.items >= BATCH_ITEMS
            || open.rewritten_bytes >= PIECE_BYTES
            || open.has_trims != is_trim
        {
            self.finish()?;
        }
        let open = &mut self.open;
        let bytes_before = open.encoded.len();
        wire::encode(&effect, JOURNAL_VERSION, &mut open.encoded)
            .expect("the version has every effect");
        let (stored, removed) = match &effect {
            Effect::Copy(copy) => copy.stored_and_removed_items(),
            Effect::StringPart { .. } => (1, 0),
            Effect::Expire { .. } | Effect::Trim { .. } => (0, 1),
        };
        open.items += (stored + removed).max(1);
        open.rewritten_bytes += rewritten_bytes.max(open.encoded.len() - bytes_before);
        open.has_trims = is_trim;
        open.has_expiries |= matches!(effect, Effect::Expire { .. });
        if stored > 0 && !self.is_replacing {
            open.growth_bytes +=
                stored * STORED_ITEM_BYTES + 2 * (open.encoded.len() - bytes_before);
        }
        Ok(())
    }

    /// Emits the open batch, if it has anything.
    pub fn finish(&mut self) -> Result<(), E> {
        if self.open.items == 0 { Ok(()) } else { (self.emit)(std::mem::take(&mut self.open)) }
    }
}

/// The batch at the front of a lane's journal.
struct FirstBatch {
    effects: Vec<Effect>,
    /// How many elements of the list it takes, and how many of those are padding.
    count: usize,
    padding_count: usize,
    is_last: bool,
}

/// A lane has one journal at most. No node has the id 0 and the seed 0, so no draft has this name.
fn journal_key() -> DraftKey {
    DraftKey::new([0; 3])
}

impl Keyspace<'_> {
    /// Adds a batch to the draft of a journal. Unless it is the first, the draft must have just been renewed.
    ///
    /// A journal that has been committed must not run out of room. So the batch is padded, and frees as much as it will
    /// need. It cannot count on what other batches free, which may come later, or only by maintenance.
    pub fn append_to_journal(
        &mut self,
        draft: &DraftKey,
        batch: &JournalBatch,
    ) -> Result<(), ValueError> {
        // These keys had expired before the script began, so they go now, and are announced ahead of its writes.
        if batch.has_expiries {
            let mut expiries = decode(&batch.encoded)?;
            expiries.retain(|effect| matches!(effect, Effect::Expire { .. }));
            self.with_time_held(|keys| keys.apply_effects(&expiries))?;
        }
        let padding_bytes = batch.growth_bytes.saturating_sub(batch.encoded.len());
        let padding = vec![PADDING; padding_bytes];
        let mut parts =
            Vec::from_iter(batch.encoded.chunks(PIECE_BYTES).map(|it| [&[PART], it].concat()));
        parts.last_mut().expect("no batch is empty")[0] = LAST_PART;
        let elements = padding.chunks(PIECE_BYTES).chain(parts.iter().map(Vec::as_slice));
        self.list(draft, &Unmetered)?.push(End::Back, &Vec::from_iter(elements))?;
        Ok(self.renew_draft(draft).map(drop)?)
    }

    /// Makes a draft that has just been renewed the journal of `slot`. The transaction may then do no more in that slot.
    pub fn commit_journal(&mut self, draft: &DraftKey, slot: u16) -> Result<(), TxnAbort> {
        if self.has_journal() {
            return Err(TxnAbort::Busy);
        }
        assert!(self.rename(draft, &journal_key())?, "the draft has just been renewed");
        self.mark_journal(Some(slot))
    }

    /// Marks the lane as having a journal for `slot`, or none.
    pub(crate) fn mark_journal(&mut self, slot: Option<u16>) -> Result<(), TxnAbort> {
        let format = self.open()?.heap.format()?;
        self.superblock = self.superblock.with_journal(slot);
        self.memory.write(0, self.superblock.in_format(format).as_bytes())
    }

    /// Lets the transaction use the lane although it has a journal, unless that is for the slot `own`. Returns
    /// whether this call has made a difference.
    #[cold]
    pub fn pass_journal(&mut self, own: Option<u16>) -> Result<bool, TxnAbort> {
        if self.memory.length() == 0 || self.has_journal() {
            return Ok(false);
        }
        let stored = self.memory.read(0, size_of::<Superblock>() as u32)?;
        let slot = self.superblock.journal_slot_in(stored);
        let slot = slot.filter(|&slot| Some(slot) != own || !follows_rule(Rule::JournalHoldsSlot));
        if slot.is_some() {
            self.superblock = self.superblock.with_journal(slot);
        }
        Ok(slot.is_some())
    }

    /// Shows the lane as it is, even in the middle of a journal, to a reader that follows every later change. Nothing
    /// expires meanwhile.
    pub fn follow_journal(&mut self) -> Result<(), TxnAbort> {
        if self.pass_journal(None)? {
            self.now_ms = 0;
        }
        Ok(())
    }

    /// Whether the transaction has passed a journal.
    #[inline]
    pub fn has_journal(&self) -> bool {
        self.journal_slot().is_some()
    }

    /// The slot of that journal, whose keys the transaction must leave alone.
    #[inline]
    pub fn journal_slot(&self) -> Option<u16> {
        self.superblock.journal_slot()
    }

    /// Applies the next batch of the lane's journal. Returns whether the lane still has one.
    pub fn advance_journal(&mut self) -> Result<bool, TxnAbort> {
        self.take_journal_step(Self::apply_first_batch)
    }

    /// The same in a lane that is short of room, where each member that a batch stores gets a step of its own. Its
    /// leaf moves, and maintenance can then close the hole before the next does.
    pub fn advance_cramped_journal(&mut self) -> Result<bool, TxnAbort> {
        self.take_journal_step(|keys| Ok(keys.store_member_ahead()? || keys.apply_first_batch()?))
    }

    fn take_journal_step(
        &mut self,
        step: impl FnOnce(&mut Self) -> Result<bool, ValueError>,
    ) -> Result<bool, TxnAbort> {
        if !self.pass_journal(None)? {
            return Ok(false);
        }
        self.allow_overdraft(true);
        let outcome = self.with_time_held(step);
        self.allow_overdraft(false);
        outcome.map_err(|error| match error {
            ValueError::Aborted(abort) => abort,
            _ => TxnAbort::DamagedValue,
        })
    }

    /// Stores one member of the first batch that its collection lacks, if there is any. The batch stays, and will
    /// store that member again to no effect. Only its padding goes.
    fn store_member_ahead(&mut self) -> Result<bool, ValueError> {
        let FirstBatch { effects, padding_count, .. } = self.first_batch()?;
        for effect in &effects {
            let Effect::Copy(copy) = effect else { continue };
            let Some(one) = self.first_lacking_member(copy)? else { continue };
            self.list(&journal_key(), &Unmetered)?.remove(0..padding_count)?;
            return self.apply_copy(&one).map(|_| true);
        }
        Ok(false)
    }

    fn first_batch(&mut self) -> Result<FirstBatch, ValueError> {
        let name = journal_key();
        let (list, mut encoded, mut count) = (self.list(&name, &Unmetered)?, Vec::new(), 0);
        let mut padding_count = 0;
        loop {
            let element =
                (count < list.len()).then(|| list.get(count)).ok_or(ValueError::Damaged)??;
            count += 1;
            match element {
                [PADDING, ..] => padding_count += 1,
                [PART, part @ ..] => encoded.extend_from_slice(part),
                [LAST_PART, part @ ..] => break encoded.extend_from_slice(part),
                _ => return Err(ValueError::Damaged),
            }
        }
        Ok(FirstBatch {
            effects: decode(&encoded)?,
            count,
            padding_count,
            is_last: count == list.len(),
        })
    }

    fn apply_first_batch(&mut self) -> Result<bool, ValueError> {
        let FirstBatch { effects, count, is_last, .. } = self.first_batch()?;
        self.request_keys(&effects)?;
        let has_trims = matches!(effects.first(), Some(Effect::Trim { .. }));
        if has_trims && !self.apply_effects(&effects)? {
            return Ok(true);
        }
        // The batch goes first, so that its effects can use its room.
        self.list(&journal_key(), &Unmetered)?.remove(0..count)?;
        if !has_trims {
            self.apply_effects(&effects)?;
        }
        if is_last {
            self.mark_journal(None)?;
        }
        Ok(!is_last)
    }

    /// Has the pages of all the effects' keys decoded together. An heir would otherwise wait for each in turn.
    fn request_keys(&mut self, effects: &[Effect]) -> Result<(), TxnAbort> {
        let mut outcome = Ok(());
        for effect in effects {
            match self.find_record(effect.key().into()) {
                Err(TxnAbort::Absent) => outcome = Err(TxnAbort::Absent),
                found => _ = found?,
            }
        }
        outcome
    }

    /// Whether `batch` takes a key or a field for expired that this transaction does not. A lane that can save nothing
    /// answers at a time that witnesses keep, which may be earlier than the fork's.
    pub fn is_behind(&mut self, batch: &JournalBatch) -> Result<bool, ValueError> {
        for effect in decode(&batch.encoded)? {
            if let Effect::Expire { key, now_ms } = effect
                && (self.now_ms < now_ms)
                && self.next_expiry(&key[..])?.flatten().is_some_and(|at_ms| at_ms < now_ms)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Applies a [short](JournalBatch::is_short) batch at once, with no journal.
    pub fn apply_batch(&mut self, batch: &JournalBatch) -> Result<(), ValueError> {
        assert!(batch.is_short(), "a trim may take several transactions");
        self.with_time_held(|keys| keys.apply_effects(&decode(&batch.encoded)?)).map(drop)
    }

    /// A key may pass through states that have already expired on the way to its last.
    fn with_time_held<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let now_ms = std::mem::take(&mut self.now_ms);
        let outcome = work(self);
        self.now_ms = now_ms;
        outcome
    }

    /// Returns false if it has stopped in the middle of a trim.
    fn apply_effects(&mut self, effects: &[Effect]) -> Result<bool, ValueError> {
        let mut trim_allowance = TRIMMED_MEMBERS_PER_STEP;
        for effect in effects {
            match effect {
                Effect::Copy(copy) => _ = self.apply_copy(copy)?,
                Effect::Expire { key, now_ms } => {
                    self.now_ms = *now_ms;
                    self.expiry(&key[..])?;
                    self.now_ms = 0;
                }
                Effect::Trim { key, range } => {
                    trim_allowance -= range.apply_up_to(self, key, trim_allowance)?;
                    if trim_allowance == 0 {
                        return Ok(false);
                    }
                }
                Effect::StringPart { key, offset: 0, bytes, expires_at_ms } => {
                    self.put_long_string(&key[..], bytes, *expires_at_ms)?;
                }
                Effect::StringPart { key, offset, bytes, .. } => {
                    let size = self.size_if_large(&key[..])?;
                    if size.is_none_or(|it| it.kind != ValueKind::String || it.raw_bytes != *offset)
                    {
                        return Err(ValueError::Damaged);
                    }
                    self.write_long_string(key[..].into(), *offset, bytes)?;
                }
            }
        }
        Ok(true)
    }
}

fn decode(mut encoded: &[u8]) -> Result<Vec<Effect>, ValueError> {
    let mut effects = Vec::new();
    while !encoded.is_empty() {
        let effect;
        (effect, encoded) =
            wire::decode_first(encoded, JOURNAL_VERSION).map_err(|_| ValueError::Damaged)?;
        effects.push(effect);
    }
    Ok(effects)
}

/// The bytes of `lane` once all of its journal has been applied, or `None` if it has no journal. This is for whoever
/// reads a lane that no node owns, as in a backup.
pub fn without_journal(lane: &[u8], superblock: Superblock) -> Result<Option<Vec<u8>>, TxnAbort> {
    let stored = lane.get(..size_of::<Superblock>());
    if stored.and_then(|stored| superblock.journal_slot_in(stored)).is_none() {
        return Ok(None);
    }
    // A lane may be mostly zeros, and those take no memory until they are written.
    let mut copy = vec![0; lane.len()];
    for (to, from) in copy.chunks_mut(4096).zip(lane.chunks(4096)).filter(|(to, from)| to != from) {
        to.copy_from_slice(from);
    }
    let mut memory = PlainMemory::with_bytes(copy);
    // Each step takes some bytes off the journal or a sorted set, unless the lane is forged.
    for _ in 0..memory.length() {
        if !Keyspace::new(&mut memory, superblock, 0).advance_journal()? {
            return Ok(Some(memory.into_bytes()));
        }
        memory.commit();
    }
    Err(TxnAbort::DamagedValue)
}

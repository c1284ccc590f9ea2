//! Which keys and members a fork has changed, and the effects that give its lane the same changes.

use std::collections::{BTreeMap, BTreeSet};

use super::ForkSource;
use crate::entry::{PIECE_BYTES, ValueKind};
use crate::journal::{BatchBuilder, Effect, JournalBatch};
use crate::memory::{KeyChange, TrimmedRange, TxnAbort};
use crate::meter::ValueError;
use crate::operations::Keyspace;
use crate::sequence_copy::SequenceLag;

/// About what a key or a member takes in these trees, besides its bytes.
const KEY_OVERHEAD_BYTES: usize = 112;
const NAME_OVERHEAD_BYTES: usize = 56;
/// So many names are listed or freed between two reports.
const NAMES_PER_REPORT: usize = 256;

/// Everything in which a fork differs from its snapshot.
#[derive(Default)]
pub struct ForkChanges {
    keys: BTreeMap<Box<[u8]>, ChangedPart>,
    /// The keys that the fork has found expired, whole or in part.
    expired: BTreeSet<Box<[u8]>>,
    held_bytes: usize,
}

enum ChangedPart {
    Whole,
    Members(Box<ChangedMembers>),
    Sequence(Box<SequenceLag>),
    /// Its removal is in a batch already.
    Removed,
}

/// The order of the changes does not matter. A member that is not named has kept its score, so it is gone just if it
/// lies in a trimmed range.
#[derive(Default)]
struct ChangedMembers {
    names: BTreeSet<Box<[u8]>>,
    trims: Vec<TrimmedRange>,
}

impl ForkChanges {
    /// The memory that the lists take, or have taken.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub(super) fn key_count(&self) -> usize {
        self.keys.len()
    }

    pub(super) fn note_expiry(&mut self, key: &[u8]) {
        if self.expired.insert(key.into()) {
            self.held_bytes += NAME_OVERHEAD_BYTES + key.len();
        }
    }

    pub(super) fn note(&mut self, change: KeyChange, source: &dyn ForkSource) {
        let members = || ChangedPart::Members(Box::default());
        match change {
            KeyChange::Whole(key) => self.make_whole(key, source),
            KeyChange::Members(key, names) => match self.part_of(&key, members) {
                (ChangedPart::Members(members), held_bytes) => {
                    for (count, name) in (1..).zip(names) {
                        let bytes = NAME_OVERHEAD_BYTES + name.len();
                        *held_bytes += if members.names.insert(name.into()) { bytes } else { 0 };
                        if count % NAMES_PER_REPORT == 0 {
                            source.rest();
                        }
                    }
                }
                // A sequence's new expiry is logged as a change of no member.
                (ChangedPart::Sequence(_), _) if names.is_empty() => {}
                _ => self.make_whole(key, source),
            },
            KeyChange::Trimmed(key, range) => match self.part_of(&key, members) {
                (ChangedPart::Members(members), held_bytes) => {
                    *held_bytes += 2 * KEY_OVERHEAD_BYTES + range.size_bytes();
                    members.trims.push(range);
                }
                _ => self.make_whole(key, source),
            },
            KeyChange::Sequence(key, change) => {
                let sequence = || ChangedPart::Sequence(SequenceLag::of_equal_copy().into());
                let (part, held_bytes) = self.part_of(&key, sequence);
                if matches!(part, ChangedPart::Members(it) if it.names.is_empty() && it.trims.is_empty())
                {
                    *part = sequence();
                }
                if let ChangedPart::Sequence(lag) = part {
                    let bytes_before = lag.size_bytes();
                    let is_followed = lag.note(change);
                    *held_bytes = (*held_bytes + lag.size_bytes()).saturating_sub(bytes_before);
                    if is_followed {
                        return;
                    }
                }
                self.make_whole(key, source);
            }
            KeyChange::All | KeyChange::Receipt(_) => unreachable!("a fork changes only keys"),
        }
    }

    fn part_of(
        &mut self,
        key: &[u8],
        new: impl FnOnce() -> ChangedPart,
    ) -> (&mut ChangedPart, &mut usize) {
        if !self.keys.contains_key(key) {
            self.held_bytes += KEY_OVERHEAD_BYTES + key.len();
            self.keys.insert(key.into(), new());
        }
        (self.keys.get_mut(key).expect("the key has just been listed"), &mut self.held_bytes)
    }

    fn make_whole(&mut self, key: Vec<u8>, source: &dyn ForkSource) {
        let (part, _) = self.part_of(&key, || ChangedPart::Whole);
        std::mem::replace(part, ChangedPart::Whole).dismantle(source);
    }

    /// The keys that have changed.
    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.keys.keys().map(|key| &key[..])
    }

    /// Gives `emit` the batches that make the snapshot's keys like those of the `fork`, in order.
    ///
    /// If the `original` is given, a value that has not grown gets no padding, and a small collection that has only lost
    /// members is not copied whole. That takes time, but lets a script free memory in a lane that has none.
    ///
    /// # Panics
    /// At a key that is not `is_locked`, since others may have written it since the snapshot.
    pub fn write_batches<E: From<ValueError>>(
        &mut self,
        fork: &mut Keyspace<'_>,
        mut original: Option<&mut Keyspace<'_>>,
        is_locked: &dyn Fn(&[u8]) -> bool,
        emit: impl FnMut(JournalBatch) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut batches = BatchBuilder::new(is_locked, emit);
        for key in &self.expired {
            batches.push(Effect::Expire { key: key.to_vec(), now_ms: fork.now_ms }, 0)?;
        }
        for (key, part) in &self.keys {
            let ChangedPart::Members(members) = part else { continue };
            for range in &members.trims {
                batches.push(Effect::Trim { key: key.to_vec(), range: range.clone() }, 0)?;
            }
        }
        // What the deletions free may be the only room for the rest.
        for (key, part) in self.keys.iter_mut().filter(|_| original.is_some()) {
            if matches!(part, ChangedPart::Whole)
                && fork.expiry(&key[..]).map_err(ValueError::from)?.is_none()
            {
                copy_whole(fork, key, &mut |effect, bytes| batches.push(effect, bytes))?;
                *part = ChangedPart::Removed;
            }
        }
        for (key, part) in &mut self.keys {
            batches.is_replacing = match (&part, original.as_deref_mut()) {
                (ChangedPart::Whole, Some(original)) => {
                    fits_former_record(fork, original, key).map_err(ValueError::from)?
                }
                _ => false,
            };
            let original = original.as_deref_mut().filter(|_| batches.is_replacing);
            let push = &mut |effect, rewritten_bytes| batches.push(effect, rewritten_bytes);
            let is_copied = match part {
                ChangedPart::Removed => true,
                ChangedPart::Whole => match original {
                    Some(original) => copy_removals(fork, original, key, push)?,
                    None => false,
                },
                ChangedPart::Members(members) => copy_members(fork, key, &members.names, push)?,
                ChangedPart::Sequence(lag) => copy_sequence(fork, key, lag, push)?,
            };
            if !is_copied {
                copy_whole(fork, key, push)?;
            }
        }
        batches.finish()
    }

    /// Frees the lists a little at a time, and reports in between.
    pub fn dismantle(&mut self, source: &dyn ForkSource) {
        for (count, (_, part)) in (1..).zip(std::mem::take(&mut self.keys)) {
            part.dismantle(source);
            if count % NAMES_PER_REPORT == 0 {
                source.rest();
            }
        }
        drop_names(std::mem::take(&mut self.expired), source);
    }
}

impl ChangedPart {
    fn dismantle(self, source: &dyn ForkSource) {
        if let Self::Members(members) = self {
            drop_names(members.names, source);
        }
    }
}

fn drop_names(names: BTreeSet<Box<[u8]>>, source: &dyn ForkSource) {
    for _ in names.into_iter().step_by(NAMES_PER_REPORT) {
        source.rest();
    }
}

/// See [`BatchBuilder::push`].
type PushEffect<'p, E> = &'p mut dyn FnMut(Effect, usize) -> Result<(), E>;

/// Returns false if the key no longer holds a large collection, and so must be copied whole.
fn copy_members<E: From<ValueError>>(
    fork: &mut Keyspace<'_>,
    key: &[u8],
    names: &BTreeSet<Box<[u8]>>,
    push: PushEffect<'_, E>,
) -> Result<bool, E> {
    // A new expiry is all that has happened to a sequence which is listed here.
    let size = fork.size_if_large(key).map_err(ValueError::from)?;
    if names.is_empty() && size.is_some_and(|it| it.kind.is_sequence()) {
        return copy_sequence(fork, key, &mut SequenceLag::of_equal_copy(), push);
    }
    let mean_bytes = size.map_or(0, |it| it.raw_bytes / it.members.max(1));
    let mut rest = names.iter().map(|name| &name[..]);
    loop {
        let Some((copy, count)) = fork.copy_members(key, rest.clone())? else { return Ok(false) };
        push(Effect::Copy(copy), count * mean_bytes)?;
        rest.by_ref().take(count).for_each(drop);
        if rest.len() == 0 {
            return Ok(true);
        }
    }
}

/// Returns false if the key no longer holds a large sequence, and so must be copied whole.
fn copy_sequence<E: From<ValueError>>(
    fork: &mut Keyspace<'_>,
    key: &[u8],
    lag: &mut SequenceLag,
    push: PushEffect<'_, E>,
) -> Result<bool, E> {
    let size = fork.size_if_large(key).map_err(ValueError::from)?;
    let Some(kind) = size.map(|it| it.kind).filter(|kind| kind.is_sequence()) else {
        return Ok(false);
    };
    lag.set_length(fork.sequence(key.into(), kind, &crate::meter::Unmetered)?.len());
    loop {
        let (copy, progress) =
            fork.copy_sequence(key, Some(lag))?.expect("the lag fits its sequence");
        push(Effect::Copy(copy), progress.rewritten_bytes)?;
        lag.advance(progress);
        if lag.items() == 0 {
            return Ok(true);
        }
    }
}

/// Whether one record has the key's value, as one had before, and the value has not grown.
fn fits_former_record(
    fork: &mut Keyspace<'_>,
    original: &mut Keyspace<'_>,
    key: &[u8],
) -> Result<bool, TxnAbort> {
    let value_bytes = |keys: &mut Keyspace<'_>| -> Result<Option<u32>, TxnAbort> {
        let meta = keys.find_record(key.into())?.map(|record| record.meta);
        Ok(meta.filter(|it| !it.kind.is_large()).map(|it| it.written_value_bytes()))
    };
    let Some(new_bytes) = value_bytes(fork)? else { return Ok(false) };
    original.end_command();
    Ok(value_bytes(original)?.is_some_and(|old_bytes| new_bytes <= old_bytes))
}

/// Returns false unless the key holds a small collection that has only lost members.
fn copy_removals<E: From<ValueError>>(
    fork: &mut Keyspace<'_>,
    original: &mut Keyspace<'_>,
    key: &[u8],
    push: PushEffect<'_, E>,
) -> Result<bool, E> {
    let Some((copy, rewritten_bytes)) = fork.copy_removals(original, key)? else {
        return Ok(false);
    };
    push(Effect::Copy(copy), rewritten_bytes).map(|()| true)
}

fn copy_whole<E: From<ValueError>>(
    fork: &mut Keyspace<'_>,
    key: &[u8],
    push: PushEffect<'_, E>,
) -> Result<(), E> {
    let size = fork.size_if_large(key).map_err(ValueError::from)?;
    if let Some(string) = size.filter(|it| it.kind == ValueKind::String) {
        let expires_at_ms = fork.expiry(key).map_err(ValueError::from)?.flatten();
        for offset in (0..string.raw_bytes).step_by(PIECE_BYTES) {
            let part = fork.read_part(key, offset..offset + PIECE_BYTES)?;
            let bytes = part.expect("the key has just been read").bytes.to_vec();
            push(Effect::StringPart { key: key.to_vec(), offset, bytes, expires_at_ms }, 0)?;
        }
        return Ok(());
    }
    let mut cursor = Some(0);
    while let Some(start) = cursor {
        let copy;
        (copy, cursor) = fork.copy_piece(key, start)?;
        push(Effect::Copy(copy), 0)?;
    }
    Ok(())
}

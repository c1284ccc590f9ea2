//! One step in the copy of a sequence, and how the target applies it.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::elements::End;
use crate::entry::ValueKind;
use crate::meter::{Unmetered, ValueError};
use crate::operations::Keyspace;
use crate::sequence::{Sequence, SideEdits};

/// Removing this many elements counts as much as adding one, which bounds the target's transactions.
pub(super) const REMOVALS_PER_ITEM: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SequencePatch {
    /// How many elements the copy must have beforehand. With `None`, the patch replaces whatever the key holds.
    pub(super) former_len: Option<u32>,
    /// In the order of their ranks. Each rank counts the earlier splices as done.
    pub(super) splices: Vec<Splice>,
    /// Only a stream has one.
    pub(super) state: Option<ByteBuf>,
    /// Keys of the side table, each with its value if it has one.
    pub(super) side: Vec<(ByteBuf, Option<ByteBuf>)>,
    pub(super) expires_at_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Splice {
    pub rank: u32,
    pub removed: u32,
    pub added: Vec<ByteBuf>,
}

impl SequencePatch {
    /// The byte strings that it carries.
    pub fn items(&self) -> impl Iterator<Item = &ByteBuf> {
        let side = self.side.iter().flat_map(|(key, value)| std::iter::once(key).chain(value));
        self.splices.iter().flat_map(|splice| &splice.added).chain(&self.state).chain(side)
    }

    /// How many added elements would take as long to apply as its removals.
    pub fn removal_items(&self) -> usize {
        self.splices.iter().map(|it| (it.removed as usize).div_ceil(REMOVALS_PER_ITEM)).sum()
    }

    pub fn apply(&self, keys: &mut Keyspace<'_>, key: &[u8]) -> Result<(), ValueError> {
        if self.former_len.is_none() {
            keys.remove(key)?;
        }
        let kind = if self.state.is_some() { ValueKind::Stream } else { ValueKind::List };
        let mut sequence = keys.sequence(key.into(), kind, &Unmetered)?;
        // A patch that is never applied keeps its source from being sealed, so a wrong copy is not served.
        if sequence.len() != self.former_len.unwrap_or(0) as usize {
            return Err(ValueError::Damaged);
        }
        if let Some(state) = &self.state {
            sequence.set_state(state)?;
        }
        self.splices.iter().try_for_each(|splice| splice.apply(&mut sequence))?;
        let mut edits = SideEdits::default();
        for (side_key, value) in &self.side {
            match value {
                Some(value) => edits.set(side_key.to_vec(), value),
                None if sequence.side_value(side_key)?.is_some() => edits.remove(side_key.to_vec()),
                None => {}
            }
        }
        sequence.edit_side(edits)?;
        keys.set_expiry(key, self.expires_at_ms)?;
        Ok(())
    }
}

impl Splice {
    fn apply(&self, sequence: &mut Sequence<'_, '_, Unmetered>) -> Result<(), ValueError> {
        let rank = self.rank as usize;
        sequence.remove(rank..rank + self.removed as usize)?;
        let added = self.added.iter().map(|element| element.as_slice());
        if rank == sequence.len() {
            sequence.push(End::Back, &Vec::from_iter(added))
        } else if rank == 0 {
            sequence.push(End::Front, &Vec::from_iter(added.rev()))
        } else {
            added.rev().try_for_each(|element| sequence.splice(rank..rank, element))
        }
    }
}

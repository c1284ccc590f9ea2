//! A leaf whose entries are *rows* of one size, which hold only the bits in which the entries differ.
//!
//! ```text
//! leaf    | 1 + longest key | longest value | a base for each column | a mask for each column | rows |
//! columns | key's length | value's length | key, padded | value, padded |
//! ```
//!
//! Ids share a prefix and an alphabet, and neighbours in a sorted set share most of their scores. So a row takes a
//! third of its pair, or less, which is what lets a member be in two trees and still keep the promise on memory.
//! Rows can be bisected without reading the others, and one that fits the masks is added without rewriting them.
//!
//! The layout of some of a leaf's entries is never wider than that of all. So a removal never makes a leaf grow.

use arrayvec::ArrayVec;

use crate::pairs::Pair;

/// Longer entries are stored as pairs, whose overhead they can afford.
const MAX_COLUMNS: usize = 96;
const LENGTH_COLUMNS: usize = 2;

/// Room for the columns of one entry.
pub type RowBuffer = [u8; MAX_COLUMNS];

/// A column in which the entries differ.
#[derive(Clone, Copy)]
struct Field {
    column: u8,
    /// The bits from the lowest that varies to the highest.
    mask: u8,
    shift: u8,
    bits: u8,
}

/// Which bits of its entries a leaf stores.
pub struct RowLayout {
    key_bytes: usize,
    value_bytes: usize,
    /// What all entries have outside the masks.
    bases: RowBuffer,
    masks: RowBuffer,
    fields: ArrayVec<Field, MAX_COLUMNS>,
    row_bytes: usize,
}

impl RowLayout {
    /// The narrowest layout for `entries`, unless they are too long for any.
    pub fn of<'a>(entries: impl Iterator<Item = Pair<'a>>) -> Option<Self> {
        let [mut lengths, mut keys, mut values] = [const { ColumnSurvey::EMPTY }; 3];
        for Pair { key, value } in entries {
            if LENGTH_COLUMNS + key.len().max(keys.count) + value.len().max(values.count)
                > MAX_COLUMNS
            {
                return None;
            }
            lengths.add(&[key.len() as u8, value.len() as u8]);
            keys.add(key);
            values.add(value);
        }
        let mut header = ArrayVec::<u8, { 2 + 2 * MAX_COLUMNS }>::from_iter([
            keys.count as u8 + 1,
            values.count as u8,
        ]);
        let columns =
            || [&lengths, &keys, &values].into_iter().flat_map(ColumnSurvey::bases_and_masks);
        header.extend(columns().map(|(base, _)| base).chain(columns().map(|(_, mask)| mask)));
        Some(Self::read(&header))
    }

    /// The layout in the header of `leaf`.
    #[inline]
    pub fn read(leaf: &[u8]) -> Self {
        let (key_bytes, value_bytes) = (usize::from(leaf[0]) - 1, usize::from(leaf[1]));
        let mut layout = Self {
            key_bytes,
            value_bytes,
            bases: [0; _],
            masks: [0; _],
            fields: ArrayVec::new(),
            row_bytes: 0,
        };
        let columns = layout.columns();
        let (bases, masks) = leaf[2..layout.header_bytes()].split_at(columns);
        layout.bases[..columns].copy_from_slice(bases);
        layout.masks[..columns].copy_from_slice(masks);
        let mut row_bits = 0;
        for (column, &mask) in masks.iter().enumerate().filter(|(_, mask)| **mask != 0) {
            let shift = mask.trailing_zeros() as u8;
            let bits = 8 - mask.leading_zeros() as u8 - shift;
            layout.fields.push(Field { column: column as u8, mask, shift, bits });
            row_bits += usize::from(bits);
        }
        layout.row_bytes = row_bits.div_ceil(8);
        layout
    }

    fn columns(&self) -> usize {
        LENGTH_COLUMNS + self.key_bytes + self.value_bytes
    }

    fn header_bytes(&self) -> usize {
        2 + 2 * self.columns()
    }

    pub fn row_bytes(&self) -> usize {
        self.row_bytes
    }

    /// Where a leaf has the row of this rank, which is also the size of a leaf that has so many.
    #[inline]
    pub fn offset_of(&self, rank: usize) -> usize {
        self.header_bytes() + rank * self.row_bytes
    }

    /// A leaf of `entries`, all of which fit.
    pub fn encode<'a>(&self, entries: impl Iterator<Item = Pair<'a>>, count: usize) -> Vec<u8> {
        let mut leaf = Vec::with_capacity(self.offset_of(count));
        leaf.extend([self.key_bytes as u8 + 1, self.value_bytes as u8]);
        leaf.extend_from_slice(&self.bases[..self.columns()]);
        leaf.extend_from_slice(&self.masks[..self.columns()]);
        entries.for_each(|entry| self.write_row(entry, &mut leaf));
        leaf
    }

    /// Whether a row of this layout can hold `entry`.
    pub fn fits(&self, entry: Pair<'_>) -> bool {
        if entry.key.len() > self.key_bytes || entry.value.len() > self.value_bytes {
            return false;
        }
        let columns = self.spread(entry);
        (0..MAX_COLUMNS)
            .fold(0, |stray, it| stray | ((columns[it] & !self.masks[it]) ^ self.bases[it]))
            == 0
    }

    /// The columns of an entry. Those that it does not reach have their bases.
    #[inline]
    fn spread(&self, Pair { key, value }: Pair<'_>) -> RowBuffer {
        let mut columns = self.bases;
        columns[..LENGTH_COLUMNS].copy_from_slice(&[key.len() as u8, value.len() as u8]);
        columns[LENGTH_COLUMNS..][..key.len()].copy_from_slice(key);
        columns[LENGTH_COLUMNS + self.key_bytes..][..value.len()].copy_from_slice(value);
        columns
    }

    /// Appends the row of an entry that fits.
    #[inline]
    pub fn write_row(&self, entry: Pair<'_>, out: &mut Vec<u8>) {
        let (columns, mut word, mut word_bits) = (self.spread(entry), 0_u64, 0);
        for &Field { column, mask, shift, bits } in &self.fields {
            word |= u64::from((columns[usize::from(column)] & mask) >> shift) << word_bits;
            word_bits += bits;
            if word_bits >= 32 {
                out.extend_from_slice(&(word as u32).to_le_bytes());
                word >>= 32;
                word_bits -= 32;
            }
        }
        out.extend_from_slice(&word.to_le_bytes()[..word_bits.div_ceil(8).into()]);
    }

    /// The entry of this rank in `leaf`.
    #[inline]
    pub fn entry<'b>(&self, leaf: &[u8], rank: usize, columns: &'b mut RowBuffer) -> Pair<'b> {
        *columns = self.bases;
        let (mut row, mut word, mut word_bits) = (&leaf[self.offset_of(rank)..], 0_u64, 0);
        for &Field { column, mask, shift, bits } in &self.fields {
            if word_bits < bits {
                // This may take in bits of the next row, which no field uses.
                let taken = row.split_off(..row.len().min(4)).expect("so much is left");
                let more = taken.try_into().map_or_else(
                    |_| taken.iter().rfold(0, |sum, &byte| (sum << 8) | u32::from(byte)),
                    u32::from_le_bytes,
                );
                word |= u64::from(more) << word_bits;
                word_bits += 32;
            }
            columns[usize::from(column)] |= ((word as u8) << shift) & mask;
            word >>= bits;
            word_bits -= bits;
        }
        let (key, value) = columns[LENGTH_COLUMNS..].split_at(self.key_bytes);
        Pair { key: &key[..columns[0].into()], value: &value[..columns[1].into()] }
    }
}

/// What some byte strings have in common, column by column.
struct ColumnSurvey {
    /// The length of the longest.
    count: usize,
    /// The bits that are set in all that reach the column, and in any.
    in_all: RowBuffer,
    in_any: RowBuffer,
}

impl ColumnSurvey {
    const EMPTY: Self = Self { count: 0, in_all: [u8::MAX; _], in_any: [0; _] };

    #[inline]
    fn add(&mut self, bytes: &[u8]) {
        self.count = self.count.max(bytes.len());
        for ((in_all, in_any), byte) in self.in_all.iter_mut().zip(&mut self.in_any).zip(bytes) {
            *in_all &= byte;
            *in_any |= byte;
        }
    }

    fn bases_and_masks(&self) -> impl Iterator<Item = (u8, u8)> {
        self.in_all.iter().zip(&self.in_any).take(self.count).map(|(&in_all, &in_any)| {
            let mask = match in_all ^ in_any {
                0 => 0,
                varying => {
                    (u8::MAX >> varying.leading_zeros()) & (u8::MAX << varying.trailing_zeros())
                }
            };
            (in_all & !mask, mask)
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn rows_give_their_entries_back_and_never_widen_by_a_removal(
            entries in vec((vec(prop_oneof![48..58_u8, Just(7), any::<u8>()], 0..30), vec(0..3_u8, 0..9)), 2..20),
        ) {
            let pairs = || entries.iter().map(|(key, value)| Pair { key, value });
            let (layout, narrower) = (RowLayout::of(pairs()).unwrap(), RowLayout::of(pairs().skip(1)).unwrap());
            prop_assert!(narrower.offset_of(entries.len()) <= layout.offset_of(entries.len()));
            let first_fits = pairs().next().is_some_and(|first| narrower.fits(first));
            for layout in [Some(layout), first_fits.then_some(narrower)].into_iter().flatten() {
                let leaf = layout.encode(pairs(), entries.len());
                prop_assert_eq!(leaf.len(), layout.offset_of(entries.len()));
                for (rank, written) in pairs().enumerate() {
                    let buffer = &mut [0; _];
                    let read = RowLayout::read(&leaf).entry(&leaf, rank, buffer);
                    prop_assert!(layout.fits(written) && (read.key, read.value) == (written.key, written.value));
                }
            }
        }
    }
}

//! The encoder. It is greedy: at each position it takes the best of three candidates, which are the
//! last places with the same hash in the dictionary and in the value, and a near distance.
//!
//! Most of its time would go to mispredicted branches, so it measures all three with vector
//! instructions, and chooses among them without a branch.

use std::ops::Range;

use wide::u8x16;

use super::edit::{ValueChange, edit};
use super::runs::RunForm;
use super::{
    FIRST_NEAR_BYTE, FIRST_RUN_TOKEN, LITERALS_LIMIT, MATCH_BITS, MATCH_LIMIT, MAX_DISTANCE,
    MIN_MATCH_BYTES, NEAR_BELOW, NEAR_DISTANCES, SEAL,
};

const INDEX_BITS: u32 = 15;
/// The size of the table of a value's own positions, for short values and for long ones.
pub(super) const SHORT_HISTORY: usize = 1 << 9;
const LONG_HISTORY: usize = 1 << 13;
const SHORT_VALUE_BYTES: usize = 4096;
/// The stride of the search grows by one for each this many bytes that have matched nothing.
const MISSES_PER_STRIDE: usize = 8;
const MAX_STRIDE: usize = 64;
/// Bytes are compared in blocks of this size, so the window has this much to spare at its end.
const BLOCK_BYTES: usize = 32;
const PADDING: [u8; 2 * BLOCK_BYTES] = [0; _];

/// The room that [`Encoder::compress`] needs for a value of this length.
pub fn worst_case_bytes(length: usize) -> usize {
    length + length / 128 + 32
}

/// An encoder with one dictionary.
pub struct Encoder {
    /// The dictionary, and during a call the value too, so that a match has one kind of source.
    window: Vec<u8>,
    /// For the hash of each six bytes of the dictionary, the last position that has them.
    index: Box<[u16; 1 << INDEX_BITS]>,
}

impl Encoder {
    pub fn new(dictionary: &[u8]) -> Self {
        let mut index = Box::new([0; 1 << INDEX_BITS]);
        for (position, word) in dictionary.array_windows().enumerate() {
            index[hash(word)] = position as u16;
        }
        Self { window: dictionary.to_vec(), index }
    }

    /// Writes the compressed bytes to `out`, and returns their length.
    pub fn compress(&mut self, value: &[u8], out: &mut [u8]) -> usize {
        self.with_value(value, |search| {
            let mut writer = SequenceWriter::new(out);
            let literals_start = if value.len() <= SHORT_VALUE_BYTES {
                search.push_matches::<SHORT_HISTORY>(0..value.len(), 0..0, &mut writer)
            } else {
                search.push_matches::<LONG_HISTORY>(0..value.len(), 0..0, &mut writer)
            };
            writer.push_literals(&value[literals_start..]);
            writer.length
        })
    }

    /// The same, given the `compressed` bytes of what the value was before `change`. It needs room for those, and for
    /// twice the [`worst_case_bytes`] of the value.
    pub fn edit(
        &mut self,
        compressed: &[u8],
        change: ValueChange,
        value: &[u8],
        out: &mut [u8],
    ) -> Option<usize> {
        self.with_value(value, |search| edit(search, compressed, change, out))
    }

    #[inline(always)]
    fn with_value<T>(&mut self, value: &[u8], work: impl FnOnce(Search<'_>) -> T) -> T {
        let value_start = self.window.len();
        self.window.reserve_exact(value.len().max(SHORT_VALUE_BYTES) + PADDING.len());
        self.window.extend_from_slice(value);
        self.window.extend_from_slice(&PADDING);
        let outcome = work(Search { window: &self.window, index: &self.index, value_start });
        self.window.truncate(value_start);
        self.window.shrink_to(value_start + 8 * SHORT_VALUE_BYTES);
        outcome
    }
}

/// A value that lies behind its dictionary, where its matches can be found.
#[derive(Clone, Copy)]
pub(super) struct Search<'a> {
    window: &'a [u8],
    index: &'a [u16; 1 << INDEX_BITS],
    value_start: usize,
}

impl<'a> Search<'a> {
    /// The value from `position` on, and then the padding.
    #[inline]
    pub fn value_from(self, position: usize) -> &'a [u8] {
        &self.window[self.value_start + position..]
    }

    /// Writes a sequence for each match that it finds in this `part` of the value. Returns where the last ends.
    /// No match copies from the part that is `sealed`.
    #[inline(always)]
    pub fn push_matches<const HISTORY: usize>(
        self,
        part: Range<usize>,
        sealed: Range<usize>,
        writer: &mut SequenceWriter<'_>,
    ) -> usize {
        let window = self.window;
        let (start, end) = (self.value_start + part.start, self.value_start + part.end);
        // The low 16 bits of the last position in the value that had each hash.
        let mut history = [0_u16; HISTORY];
        let (mut position, mut literals_start) = (start, start);

        while position + MIN_MATCH_BYTES <= end {
            let word = bytes_at(window, position);
            let hash = hash(word);
            let indexed = usize::from(self.index[hash]);
            let last = std::mem::replace(&mut history[hash % HISTORY], position as u16);
            let earlier = position - usize::from((position as u16).wrapping_sub(last));
            let starts_alike =
                |source| bytes_at::<MIN_MATCH_BYTES>(window, source) == &word[..MIN_MATCH_BYTES];
            if !(starts_alike(indexed) | starts_alike(earlier)) {
                position += MAX_STRIDE.min(1 + (position - literals_start) / MISSES_PER_STRIDE);
                continue;
            }

            // A candidate's rank is its length, and then its distance, in the low bits. A near one
            // saves a byte, and so counts as longer.
            let rank = |source: usize, bonus: usize| {
                let (length, distance) =
                    (common_in_block(window, source, position), position.wrapping_sub(source));
                let is_valid = (length >= MIN_MATCH_BYTES) & (1..=MAX_DISTANCE).contains(&distance);
                usize::from(is_valid) * ((length + bonus) << 16 | distance)
            };
            let near = find_near(window, position, writer.distance);
            let distance = rank(indexed, 0).max(rank(earlier, 0)).max(rank(near, 2)) % (1 << 16);
            if distance == 0 {
                position += 1;
                continue;
            }

            let mut match_end = position;
            loop {
                let common = common_in_block(window, match_end - distance, match_end);
                match_end = end.min(match_end + common);
                if common < BLOCK_BYTES || match_end == end {
                    break;
                }
            }
            let found_at = position;
            while position > literals_start.max(distance)
                && window[position - 1] == window[position - 1 - distance]
            {
                position -= 1;
            }
            if !sealed.is_empty()
                && (position - distance < self.value_start + sealed.end)
                && (match_end - distance > self.value_start + sealed.start)
            {
                position = found_at + 1;
                continue;
            }
            writer.push_sequence(
                &window[literals_start..],
                position - literals_start,
                distance,
                match_end - position,
            );
            (position, literals_start) = (match_end, match_end);
        }
        literals_start - self.value_start
    }
}

#[inline(always)]
fn bytes_at<const N: usize>(window: &[u8], at: usize) -> &[u8; N] {
    window[at..at + N].try_into().expect("the range has N bytes")
}

/// A bit for each byte of a block that equals its counterpart in `other`, which gives 16 at a time.
#[inline(always)]
fn equal_bits(block: &[u8], other: impl Fn(usize) -> u8x16) -> u32 {
    let half = |at| u8x16::from_array(*bytes_at(block, at)).simd_eq(other(at)).to_bitmask();
    half(0) | half(16) << 16
}

/// The length of the common prefix of two blocks.
#[inline(always)]
fn common_in_block(window: &[u8], one: usize, other: usize) -> usize {
    let [one, other] = [one, other].map(|at| bytes_at::<BLOCK_BYTES>(window, at));
    equal_bits(one, |at| u8x16::from_array(*bytes_at(other, at))).trailing_ones() as usize
}

/// The first source near `distance` that starts as `position` does, or else some other place.
#[inline(always)]
fn find_near(window: &[u8], position: usize, distance: usize) -> usize {
    let first = position.saturating_sub(distance + NEAR_DISTANCES - NEAR_BELOW - 1);
    let sources = bytes_at::<{ NEAR_DISTANCES + MIN_MATCH_BYTES }>(window, first);
    let wanted = bytes_at::<MIN_MATCH_BYTES>(window, position);
    let alike = |byte: usize| equal_bits(&sources[byte..], |_| u8x16::splat(wanted[byte]));
    first + (alike(0) & alike(1) & alike(3)).trailing_zeros() as usize
}

/// Hashes the first six bytes of a word.
#[inline]
fn hash(word: &[u8; 8]) -> usize {
    let product = (u64::from_le_bytes(*word) << 16).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (product >> (u64::BITS - INDEX_BITS)) as usize
}

pub(super) struct SequenceWriter<'o> {
    out: &'o mut [u8],
    length: usize,
    /// That of the last match.
    pub distance: usize,
}

impl<'o> SequenceWriter<'o> {
    pub fn new(out: &'o mut [u8]) -> Self {
        Self { out, length: 0, distance: 0 }
    }

    pub fn length(&self) -> usize {
        self.length
    }

    /// Copies `tokens` to where the next token goes, and lends them to be corrected. They count as written only as far as
    /// [`Self::keep_tokens`] then says.
    #[inline]
    pub fn draft_tokens(&mut self, tokens: &[u8]) -> &mut [u8] {
        let draft = &mut self.out[self.length..][..tokens.len()];
        draft.copy_from_slice(tokens);
        draft
    }

    /// Counts so many drafted bytes as written. Their last match has this `distance`.
    #[inline]
    pub fn keep_tokens(&mut self, bytes: usize, distance: usize) {
        self.length += bytes;
        self.distance = distance;
    }

    /// Writes a few bytes that no match may copy from.
    pub fn push_sealed(&mut self, text: &[u8]) {
        SEAL[..SEAL.len() - 1].iter().for_each(|&byte| self.push(byte));
        self.push_run(RunForm::Plain, text);
    }

    /// Writes bytes that no match follows.
    #[inline]
    pub fn push_literals(&mut self, text: &[u8]) {
        if !text.is_empty() {
            self.push_run(RunForm::of(text), text);
        }
    }

    /// Writes the first `literals` bytes of `rest`, and then a match.
    #[inline(always)]
    pub fn push_sequence(
        &mut self,
        rest: &[u8],
        mut literals: usize,
        distance: usize,
        length: usize,
    ) {
        if literals >= LITERALS_LIMIT {
            let form = RunForm::of(&rest[..literals]);
            if form != RunForm::Plain {
                self.push_run(form, &rest[..literals]);
                literals = 0;
            }
        }
        let length = length - MIN_MATCH_BYTES;
        self.push((literals.min(LITERALS_LIMIT) << MATCH_BITS | length.min(MATCH_LIMIT)) as u8);
        if literals >= LITERALS_LIMIT {
            self.push_number(literals - LITERALS_LIMIT);
        }
        if literals <= 16 {
            self.out[self.length..][..16].copy_from_slice(&rest[..16]);
        } else {
            self.out[self.length..][..literals].copy_from_slice(&rest[..literals]);
        }
        self.length += literals;

        let step =
            (distance + NEAR_BELOW).wrapping_sub(std::mem::replace(&mut self.distance, distance));
        let is_near = step < NEAR_DISTANCES;
        let near = [FIRST_NEAR_BYTE.wrapping_add(step as u8), 0];
        let bytes = std::hint::select_unpredictable(is_near, near, (distance as u16).to_be_bytes());
        self.out[self.length..][..2].copy_from_slice(&bytes);
        self.length += 2 - usize::from(is_near);
        if length >= MATCH_LIMIT {
            self.push_number(length - MATCH_LIMIT);
        }
    }

    #[inline]
    fn push_run(&mut self, form: RunForm, text: &[u8]) {
        self.push(FIRST_RUN_TOKEN + form.code());
        self.push_number(text.len());
        let bytes = form.packed_bytes(text.len());
        form.pack(text, &mut self.out[self.length..][..bytes]);
        self.length += bytes;
    }

    #[inline(always)]
    fn push_number(&mut self, mut number: usize) {
        while number >= u8::MAX.into() {
            self.push(u8::MAX);
            number -= usize::from(u8::MAX);
        }
        self.push(number as u8);
    }

    #[inline(always)]
    fn push(&mut self, byte: u8) {
        self.out[self.length] = byte;
        self.length += 1;
    }
}

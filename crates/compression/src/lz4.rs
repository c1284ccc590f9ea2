//! An encoder of LZ4's block format, for short values and a dictionary that seldom changes.
//!
//! A block is a list of sequences. Each has some literal bytes, and then a match: a length, and an
//! offset back into what has been decoded, which the dictionary precedes.
//!
//! ```text
//! | token: two lengths of 4 bits | more of the first | literals | offset: 2 | more of the second |
//! ```
//!
//! `lz4_flex` decodes it. Its encoder hashes the whole dictionary at every call, which takes ten
//! times as long as compressing a value (journal/051).

const MIN_MATCH_BYTES: usize = 4;
const MAX_OFFSET: usize = u16::MAX as usize;
/// The format ends with at least this many literals.
const LAST_LITERALS: usize = 5;
/// The format's last match starts at least this far from the end.
const LAST_MATCH_MARGIN: usize = 12;
/// A length of this much or more goes on after the token.
const TOKEN_LIMIT: usize = 15;
/// Short literals are copied as one block of this size, which is quicker than their exact length.
const COPY_BYTES: usize = 16;

const INDEX_BITS: u32 = 15;
/// The size of the table of a value's own positions, for short values and for long ones.
const SHORT_HISTORY: usize = 1 << 9;
const LONG_HISTORY: usize = 1 << 13;

/// For the hash of each six bytes of a dictionary, the last position that has them.
pub struct DictionaryIndex(Box<[u16; 1 << INDEX_BITS]>);

impl DictionaryIndex {
    pub fn new(dictionary: &[u8]) -> Self {
        let mut positions = Box::new([0; 1 << INDEX_BITS]);
        for position in 0..dictionary.len().saturating_sub(7) {
            positions[hash(word(dictionary, position))] = position as u16;
        }
        Self(positions)
    }
}

/// The room that [`compress`] needs for a value of this length.
pub fn worst_case_bytes(length: usize) -> usize {
    length + length / 255 + 2 * COPY_BYTES
}

/// Writes the block to `out`, and returns its length.
pub fn compress(dictionary: &[u8], index: &DictionaryIndex, value: &[u8], out: &mut [u8]) -> usize {
    if value.len() <= 8 * SHORT_HISTORY {
        compress_with::<SHORT_HISTORY>(dictionary, index, value, out)
    } else {
        compress_with::<LONG_HISTORY>(dictionary, index, value, out)
    }
}

fn compress_with<const HISTORY: usize>(
    dictionary: &[u8],
    index: &DictionaryIndex,
    value: &[u8],
    out: &mut [u8],
) -> usize {
    let mut block = BlockWriter { out, length: 0 };
    // The low 16 bits of the last position in the value that had each hash.
    let mut history = [0_u16; HISTORY];
    let matchable = &value[..value.len().saturating_sub(LAST_LITERALS)];
    let (mut position, mut literals_start, mut expected) = (0, 0, 0);

    while position + LAST_MATCH_MARGIN < value.len() {
        let next = word(value, position);
        let hash = hash(next);
        let indexed = usize::from(index.0[hash]);
        let last = std::mem::replace(&mut history[hash % HISTORY], position as u16);
        let earlier = position - usize::from((position as u16).wrapping_sub(last));
        let is_in_dictionary = starts_alike(dictionary, indexed, next);
        let is_in_value = starts_alike(value, earlier, next) & (earlier < position);
        if !(is_in_dictionary | is_in_value) {
            // The longer nothing matches, the longer the strides.
            position += 1 + (position - literals_start) / 32;
            continue;
        }

        let wanted = &matchable[position..];
        let (mut length, mut source, mut from, mut offset) = (0, value, 0, 0);
        if is_in_dictionary {
            for start in
                [Some(indexed), find_nearby(dictionary, expected, next)].into_iter().flatten()
            {
                let (common, back) = (
                    common_bytes(wanted, &dictionary[start..]),
                    dictionary.len() - start + position,
                );
                if common > length && back <= MAX_OFFSET {
                    (length, source, from, offset) = (common, dictionary, start, back);
                }
            }
        }
        if is_in_value {
            let common = common_bytes(wanted, &value[earlier..]);
            if common > length {
                (length, source, from, offset) = (common, value, earlier, position - earlier);
            }
        }
        if length < MIN_MATCH_BYTES {
            position += 1;
            continue;
        }
        if offset > position {
            expected = from + length;
        }
        while position > literals_start && from > 0 && value[position - 1] == source[from - 1] {
            (position, from, length) = (position - 1, from - 1, length + 1);
        }
        block.push_literals(
            &value[literals_start..],
            position - literals_start,
            length - MIN_MATCH_BYTES,
        );
        block.push_match(offset, length - MIN_MATCH_BYTES);
        position += length;
        literals_start = position;
    }
    block.push_literals(&value[literals_start..], value.len() - literals_start, 0);
    block.length
}

/// Looks for a match just after `start`, where the last one in the dictionary ended. Records of one
/// shape have their fields in one order, so that is often longer than the match in the index.
#[inline]
fn find_nearby(dictionary: &[u8], start: usize, next: u64) -> Option<usize> {
    let window: &[u8; 32] = dictionary.get(start..)?.first_chunk()?;
    let mut candidates =
        (0..16).fold(0_u32, |bits, at| bits | u32::from(window[at] == next as u8) << at);
    while candidates != 0 {
        let at = candidates.trailing_zeros() as usize;
        if starts_alike(window, at, next) {
            return Some(start + at);
        }
        candidates &= candidates - 1;
    }
    None
}

#[inline]
fn word(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*bytes[at..].first_chunk().expect("eight bytes are left"))
}

/// Hashes the first six bytes of a word.
#[inline]
fn hash(word: u64) -> usize {
    ((word << 16).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (u64::BITS - INDEX_BITS)) as usize
}

#[inline]
fn starts_alike(bytes: &[u8], at: usize, next: u64) -> bool {
    bytes.get(at..at + MIN_MATCH_BYTES) == Some(&next.to_le_bytes()[..MIN_MATCH_BYTES])
}

/// The length of the common prefix. It may stop up to seven bytes short of the end of either.
#[inline]
fn common_bytes(one: &[u8], other: &[u8]) -> usize {
    let mut common = 0;
    for (one, other) in one.as_chunks().0.iter().zip(other.as_chunks().0) {
        let difference = u64::from_le_bytes(*one) ^ u64::from_le_bytes(*other);
        if difference != 0 {
            return common + difference.trailing_zeros() as usize / 8;
        }
        common += 8;
    }
    common
}

struct BlockWriter<'o> {
    out: &'o mut [u8],
    length: usize,
}

impl BlockWriter<'_> {
    /// Begins a sequence with the first `count` bytes of `rest`.
    #[inline(always)]
    fn push_literals(&mut self, rest: &[u8], count: usize, match_code: usize) {
        self.push((count.min(TOKEN_LIMIT) << 4 | match_code.min(TOKEN_LIMIT)) as u8);
        self.push_rest_of_length(count);
        match rest.first_chunk::<COPY_BYTES>() {
            Some(block) if count <= COPY_BYTES => {
                self.out[self.length..][..COPY_BYTES].copy_from_slice(block)
            }
            _ => self.out[self.length..][..count].copy_from_slice(&rest[..count]),
        }
        self.length += count;
    }

    #[inline(always)]
    fn push_match(&mut self, offset: usize, match_code: usize) {
        self.out[self.length..][..2].copy_from_slice(&(offset as u16).to_le_bytes());
        self.length += 2;
        self.push_rest_of_length(match_code);
    }

    #[inline(always)]
    fn push_rest_of_length(&mut self, length: usize) {
        let Some(mut rest) = length.checked_sub(TOKEN_LIMIT) else { return };
        while rest >= 255 {
            self.push(255);
            rest -= 255;
        }
        self.push(rest as u8);
    }

    #[inline(always)]
    fn push(&mut self, byte: u8) {
        self.out[self.length] = byte;
        self.length += 1;
    }
}

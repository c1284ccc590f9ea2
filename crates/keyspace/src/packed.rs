//! The pairs of a packed collection or of a tree's leaf, each with one byte for both its lengths.
//!
//! ```text
//! | form | name's length, if it is long | value's length, if it is long | name | value |
//! ```
//!
//! An inventory's ids and counts are only a few bytes each, so one more byte a member decides whether
//! memory stays under 1.7x (`journal/256`). A small count pays for that byte: a decimal number from 10
//! to 265 is stored in one byte, and a single digit beside a short name lies in the form itself.
//!
//! A pair's bytes do not depend on its neighbours, so a run never grows by a removal.

use std::ops::Range;

use crate::pairs::{Pair, read_number, write_number};

/// A name of at least this length has it written out, in LEB128.
const LONG_NAME: u8 = 13;
/// The form of a value that is stored as one byte. A lower form is the value's length.
const NUMBER: u8 = 12;
/// The form of a value whose length is written out.
const LONG_VALUE: u8 = 13;
const VALUE_FORMS: u8 = 14;
/// The forms from this one on are those of a name of 1 to 6 bytes, and a digit.
const FIRST_DIGIT_FORM: u8 = (LONG_NAME + 1) * VALUE_FORMS;
const MAX_NAME_BEFORE_DIGIT: usize = (256 - FIRST_DIGIT_FORM as usize) / 10;
const LEAST_NUMBER: usize = 10;

/// The name's form and the value's, for each first byte. A digit's form is its character.
static FORMS: [(u8, u8); 256] = {
    let (mut forms, mut index) = ([(0, 0); 256], 0);
    while index < forms.len() {
        let byte = index as u8;
        forms[index] = match byte.checked_sub(FIRST_DIGIT_FORM) {
            Some(rest) => (1 + rest / 10, b'0' + rest % 10),
            None => (byte / VALUE_FORMS, byte % VALUE_FORMS),
        };
        index += 1;
    }
    forms
};

/// Like [`FORMS`], but a number's form and a digit's are the bytes that they take after the name.
static STORED_FORMS: [(u8, u8); 256] = {
    let (mut forms, mut index) = (FORMS, 0);
    while index < forms.len() {
        forms[index].1 = match forms[index].1 {
            NUMBER => 1,
            b'0'.. => 0,
            form => form,
        };
        index += 1;
    }
    forms
};

/// Each number that can be stored, in three digits. Values are lent from here.
static DECIMALS: [[u8; 3]; LEAST_NUMBER + 256] = {
    let (mut decimals, mut number) = ([[0; 3]; LEAST_NUMBER + 256], 0);
    while number < decimals.len() {
        let [hundreds, tens, ones] = [number / 100, number / 10 % 10, number % 10];
        decimals[number] = [b'0' + hundreds as u8, b'0' + tens as u8, b'0' + ones as u8];
        number += 1;
    }
    decimals
};

impl Pair<'_> {
    #[inline]
    pub fn encode(self) -> Vec<u8> {
        let mut run = Vec::with_capacity(self.key.len() + self.value.len() + 7);
        write_pair(self, &mut run);
        run
    }
}

/// Appends a pair to `run`.
#[inline]
pub fn write_pair(Pair { key, value }: Pair<'_>, run: &mut Vec<u8>) {
    if let (1..=MAX_NAME_BEFORE_DIGIT, &[digit @ b'0'..=b'9']) = (key.len(), value) {
        run.push(FIRST_DIGIT_FORM + (key.len() as u8 - 1) * 10 + (digit - b'0'));
        return run.extend_from_slice(key);
    }
    let (name_form, number) = (key.len().min(LONG_NAME.into()) as u8, as_number(value));
    let value_form = match number {
        Some(_) => NUMBER,
        None if value.len() < NUMBER.into() => value.len() as u8,
        None => LONG_VALUE,
    };
    run.push(name_form * VALUE_FORMS + value_form);
    if name_form == LONG_NAME {
        write_number(run, key.len() as u64);
    }
    if value_form == LONG_VALUE {
        write_number(run, value.len() as u64);
    }
    run.extend_from_slice(key);
    run.extend_from_slice(if number.is_some() { number.as_slice() } else { value });
}

/// The byte that stands for `value`, if it is exactly the text of such a number.
#[inline]
fn as_number(value: &[u8]) -> Option<u8> {
    let ([b'1'..=b'9', b'0'..=b'9'] | [b'1'..=b'9', b'0'..=b'9', b'0'..=b'9']) = value else {
        return None;
    };
    let number = value.iter().fold(0, |sum, digit| sum * 10 + usize::from(digit - b'0'));
    (number - LEAST_NUMBER).try_into().ok()
}

/// The pairs of a run, in order.
#[inline]
pub fn pairs(mut run: &[u8]) -> impl Iterator<Item = Pair<'_>> + Clone {
    std::iter::from_fn(move || read_pair(&mut run))
}

/// The pairs of a run, each with its place in the run.
#[inline]
pub fn placed_pairs(mut run: &[u8]) -> impl Iterator<Item = (Range<usize>, Pair<'_>)> {
    let length = run.len();
    std::iter::from_fn(move || {
        let start = length - run.len();
        let pair = read_pair(&mut run)?;
        Some((start..length - run.len(), pair))
    })
}

/// The pair with this name and its place in the run, or else how many pairs the run has.
#[inline]
pub fn find_pair<'a>(run: &'a [u8], name: &[u8]) -> Result<(Range<usize>, Pair<'a>), usize> {
    match search(run, 0..run.len(), name) {
        Ok(place) => {
            Ok((place.clone(), read_pair(&mut &run[place]).expect("a run is well formed")))
        }
        Err((end, count)) => {
            assert!(end == run.len(), "a run is well formed");
            Err(count)
        }
    }
}

/// Searches the pairs from `start` on in a `prefix` of a run, as far as they are there. Returns where the pair with
/// this name ends, which may be beyond the prefix, or else where to go on in a longer prefix.
#[inline]
pub fn search_prefix(prefix: &[u8], start: usize, name: &[u8]) -> Result<usize, usize> {
    /// The form, and two lengths of up to three bytes.
    const MAX_HEAD_BYTES: usize = 7;
    let starts = start..prefix.len().saturating_sub(MAX_HEAD_BYTES + name.len());
    search(prefix, starts, name).map(|place| place.end).map_err(|(end, _)| end)
}

/// The place of the pair with this name, among those that begin within `starts`. Otherwise, where the last of those ends,
/// and their number.
///
/// Most pairs are passed over by their first byte and the end of their name, and are never decoded.
#[inline(always)]
fn search(run: &[u8], starts: Range<usize>, name: &[u8]) -> Result<Range<usize>, (usize, usize)> {
    // The names in one collection often share a length and a prefix, but seldom their last bytes.
    let tail_of = |name: &[u8]| match name.last_chunk() {
        Some(&tail) => u32::from_le_bytes(tail),
        None => name.last().map_or(0, |&last| last.into()),
    };
    let (tail, mut start, mut count) = (tail_of(name), starts.start, 0);
    while start < starts.end {
        let (place, end) = measure_pair(run, start);
        if place.len() == name.len() {
            let found = &run[place.start..place.start + name.len()];
            if tail_of(found) == tail && found == name {
                return Ok(start..end);
            }
        }
        start = end;
        count += 1;
    }
    Err((start, count))
}

/// How many pairs a run has.
pub fn count_pairs(run: &[u8]) -> usize {
    let after = |&start: &usize| (start < run.len()).then(|| measure_pair(run, start).1);
    std::iter::successors(Some(0), after).count() - 1
}

/// Where the name is of the pair that begins at `start`, and where that pair ends.
#[inline(always)]
fn measure_pair(run: &[u8], start: usize) -> (Range<usize>, usize) {
    let (name_form, value_form) = STORED_FORMS[usize::from(run[start])];
    let mut at = start + 1;
    let mut length = |form: u8, long_form| {
        if form != long_form {
            return usize::from(form);
        }
        let (length, rest) = read_number(&run[at..]);
        at = run.len() - rest.len();
        length as usize
    };
    let (name_bytes, value_bytes) = (length(name_form, LONG_NAME), length(value_form, LONG_VALUE));
    (at..at + name_bytes, at + name_bytes + value_bytes)
}

#[inline(always)]
pub fn read_pair<'a>(run: &mut &'a [u8]) -> Option<Pair<'a>> {
    let (name_form, value_form) = FORMS[usize::from(*run.split_off_first()?)];
    let mut length = |form: u8, long_form| {
        let mut length = form.into();
        if form == long_form {
            (length, *run) = read_number(run);
        }
        length as usize
    };
    let (name_bytes, value_bytes) = (length(name_form, LONG_NAME), length(value_form, LONG_VALUE));
    let mut take = |bytes: usize| run.split_off(..bytes).expect("a run is well formed");
    let key = take(name_bytes);
    let value = match value_form {
        NUMBER => {
            let number = LEAST_NUMBER + usize::from(take(1)[0]);
            &DECIMALS[number][usize::from(number < 100)..]
        }
        digit @ b'0'.. => &DECIMALS[usize::from(digit - b'0')][2..],
        _ => take(value_bytes),
    };
    Some(Pair { key, value })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_name_and_value_is_read_as_it_was_written() {
        let numbers =
            (0..1100).flat_map(|it| [format!("{it}"), format!("0{it}"), format!("-{it}")]);
        let texts = (0..200).map(|length| "v".repeat(length));
        let values = Vec::from_iter(numbers.chain(texts).chain(["/", ":", "1:"].map(String::from)));
        for name in (0..20).chain([127, 128]).map(|length| vec![b'7'; length]) {
            let mut run = Vec::new();
            for value in &values {
                write_pair(Pair { key: &name, value: value.as_bytes() }, &mut run);
            }
            let written = values.iter().map(|value| (&name[..], value.as_bytes()));
            assert!(pairs(&run).map(|it| (it.key, it.value)).eq(written));
        }
    }

    #[test]
    fn a_search_passes_over_pairs_of_every_form() {
        let values = ["", "7", "42", "265", "text", "twelve bytes", &"long".repeat(40)];
        let mut run = Vec::new();
        for length in (1..20).chain([127, 128]) {
            for (letter, value) in (b'a'..).zip(values) {
                // The names of one length differ only in their first byte.
                let key = [vec![letter], vec![b'.'; length - 1]].concat();
                write_pair(Pair { key: &key, value: value.as_bytes() }, &mut run);
            }
        }
        for (place, pair) in placed_pairs(&run) {
            let (found_place, found) = find_pair(&run, pair.key).unwrap();
            assert_eq!((found_place, found.value), (place, pair.value));
        }
        assert_eq!(find_pair(&run, b"").unwrap_err(), pairs(&run).count());
        assert_eq!([count_pairs(&run), count_pairs(&[])], [pairs(&run).count(), 0]);
    }
}

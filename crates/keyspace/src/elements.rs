//! The elements of a list or a stream, as they are stored one after another in a *run*.
//!
//! ```text
//! | length, in LEB128 | bytes |
//! ```
//!
//! All but the first byte of each element count as raw data. So the raw bytes of a run follow from its
//! length and its number of elements, and a trim need not read what it frees.

use std::ops::Range;

use crate::pairs::{read_number, write_number};

/// The most that the length of an element takes.
pub const MAX_LENGTH_BYTES: usize = 3;

/// One end of a list or a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// That of rank 0, which Redis calls left.
    Front,
    /// That of the highest rank.
    Back,
}

/// The elements of a run, in order.
#[inline]
pub fn elements(mut run: &[u8]) -> impl Iterator<Item = &[u8]> + Clone {
    std::iter::from_fn(move || read_element(&mut run))
}

#[inline(always)]
fn read_element<'a>(run: &mut &'a [u8]) -> Option<&'a [u8]> {
    if run.is_empty() {
        return None;
    }
    let (length, rest) = read_number(run);
    let (element, rest) = rest.split_at(length as usize);
    *run = rest;
    Some(element)
}

#[inline]
pub fn write_element(run: &mut Vec<u8>, element: &[u8]) {
    write_number(run, element.len() as u64);
    run.extend_from_slice(element);
}

/// The bytes that an element takes in a run.
#[inline]
pub fn stored_bytes(element: &[u8]) -> usize {
    element.len() + (element.len() | 1).ilog2() as usize / 7 + 1
}

/// The run that results from pushing `pushed` at `end`, one after another.
pub fn pushed_run(end: End, pushed: &[&[u8]]) -> Vec<u8> {
    let mut run = Vec::with_capacity(pushed.iter().map(|it| stored_bytes(it)).sum());
    match end {
        End::Front => pushed.iter().rev().for_each(|it| write_element(&mut run, it)),
        End::Back => pushed.iter().for_each(|it| write_element(&mut run, it)),
    }
    run
}

/// Where the elements with these ranks are, in a run that has `count` in all.
#[inline]
pub fn place_of(run: &[u8], count: usize, ranks: Range<usize>) -> Range<usize> {
    let skip = |from: usize, rank: usize, to_rank: usize| {
        if to_rank == count {
            return run.len();
        }
        let mut rest = &run[from..];
        (rank..to_rank).for_each(|_| _ = read_element(&mut rest));
        run.len() - rest.len()
    };
    let start = skip(0, 0, ranks.start);
    start..skip(start, ranks.start, ranks.end)
}

/// A copy of a run without some elements. `removed` has their ranks in order, and the run starts at `first_rank`.
pub fn run_without(run: &[u8], first_rank: usize, mut removed: &[usize]) -> Vec<u8> {
    let mut kept = Vec::with_capacity(run.len());
    for (rank, element) in (first_rank..).zip(elements(run)) {
        match removed.strip_prefix(&[rank]) {
            Some(rest) => removed = rest,
            None => write_element(&mut kept, element),
        }
    }
    kept
}

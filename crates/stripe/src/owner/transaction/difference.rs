//! Writing to a page's copy, and taking the delta of that write, in one pass.

#![allow(unsafe_code)]

use std::mem::MaybeUninit;
use std::ops::Range;

use crate::delta::{self, CHUNK_BYTES, DeltaBuilder, Plane};

/// Overwrites `copy`, which lies at `offset` in its lane, with the two parts. Each range that differs is added to
/// `delta`, and shown to `note_change`.
#[inline(always)]
pub fn overwrite(
    copy: &mut [u8],
    [mut new, mut later]: [&[u8]; 2],
    (delta, offset): (&mut DeltaBuilder, u32),
    mut note_change: impl FnMut(Range<usize>),
) {
    let mut done = 0;
    loop {
        let rest = &mut copy[done..][..new.len()];
        let changed = delta.push_by(
            Plane::Bytes,
            offset + done as u32,
            #[inline(always)]
            |out| overwrite_while_different(rest, new, out),
        );
        if changed > 0 {
            note_change(done..done + changed);
        }
        let passed = match new.len() - changed {
            // So short a rest has been compared whole.
            ..=CHUNK_BYTES => new.len(),
            _ => changed + delta::unchanged_bytes(&rest[changed..], &new[changed..]),
        };
        done += passed;
        new = &new[passed..];
        if new.is_empty() {
            if later.is_empty() {
                return;
            }
            new = std::mem::take(&mut later);
        }
    }
}

/// Overwrites `copy` with `new` up to the first chunk in which the two are equal, and appends their XOR to `out`.
#[inline(always)]
fn overwrite_while_different(copy: &mut [u8], new: &[u8], out: &mut Vec<u8>) {
    assert_eq!(copy.len(), new.len());
    out.reserve(new.len());
    let room = &mut out.spare_capacity_mut()[..new.len()];
    let whole_bytes = new.len() - new.len() % CHUNK_BYTES;
    let mut done = if whole_bytes > 0 { overwrite_chunks(copy, new, room) } else { 0 };
    if done == whole_bytes && overwrite_short(&mut copy[done..], &new[done..], &mut room[done..]) {
        done = new.len();
    }
    // SAFETY: both functions have initialized as much of the room as they have overwritten of the copy.
    unsafe { out.set_len(out.len() + done) };
}

#[inline]
fn overwrite_chunks(copy: &mut [u8], new: &[u8], room: &mut [MaybeUninit<u8>]) -> usize {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn with_avx2(copy: &mut [u8], new: &[u8], room: &mut [MaybeUninit<u8>]) -> usize {
            use std::arch::x86_64::{__m256i, _mm256_testz_si256, _mm256_xor_si256};
            use std::mem::transmute;
            overwrite_chunks_by(copy, new, room, |old, new| {
                // SAFETY: both types are 32 bytes of any value.
                let [old, new] = unsafe { transmute::<[Chunk; 2], [__m256i; 2]>([old, new]) };
                let xor = _mm256_xor_si256(old, new);
                // SAFETY: likewise.
                (_mm256_testz_si256(xor, xor) == 0)
                    .then_some(unsafe { transmute::<__m256i, Chunk>(xor) })
            })
        }
        // SAFETY: the processor has the instructions.
        return unsafe { with_avx2(copy, new, room) };
    }
    overwrite_chunks_by(copy, new, room, |old, new| {
        (old != new)
            .then(|| zerocopy::transmute!(delta::xor_of_ends::<{ CHUNK_BYTES / 2 }>(&old, &new)))
    })
}

type Chunk = [u8; CHUNK_BYTES];

/// `difference` gives the XOR of two chunks, unless they are equal.
#[inline(always)]
fn overwrite_chunks_by(
    copy: &mut [u8],
    new: &[u8],
    room: &mut [MaybeUninit<u8>],
    difference: impl Fn(Chunk, Chunk) -> Option<Chunk>,
) -> usize {
    let pairs = copy.as_chunks_mut().0.iter_mut().zip(new.as_chunks().0);
    let mut done = 0;
    for ((copy, new), room) in pairs.zip(room.as_chunks_mut::<CHUNK_BYTES>().0) {
        let Some(difference) = difference(*copy, *new) else { break };
        room.write_copy_of_slice(&difference);
        *copy = *new;
        done += CHUNK_BYTES;
    }
    done
}

/// Overwrites less than a chunk, fills `room` with the XOR, and returns whether anything has changed.
#[inline(always)]
fn overwrite_short(copy: &mut [u8], new: &[u8], room: &mut [MaybeUninit<u8>]) -> bool {
    /// The first and the last `N` bytes may overlap, so both are read before either is written.
    #[inline(always)]
    fn by_ends<const N: usize>(copy: &mut [u8], new: &[u8], room: &mut [MaybeUninit<u8>]) -> bool {
        let ([low, high], last) = (delta::xor_of_ends::<N>(new, copy), new.len() - N);
        delta::copy_ends::<N>(copy, new);
        room[..N].write_copy_of_slice(&low);
        room[last..][..N].write_copy_of_slice(&high);
        (low != [0; N]) | (high != [0; N])
    }
    assert!(new.len() < CHUNK_BYTES, "less than a chunk is left");
    match new.len() {
        16.. => by_ends::<16>(copy, new, room),
        8.. => by_ends::<8>(copy, new, room),
        4.. => by_ends::<4>(copy, new, room),
        2.. => by_ends::<2>(copy, new, room),
        1 => by_ends::<1>(copy, new, room),
        0 => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delta_of_two_parts_turns_the_old_bytes_into_the_new_and_names_every_change() {
        let cases = (1..140).flat_map(|length| [0, 9, 32, 33, 70].map(|split| (length, split)));
        for (length, split) in cases.filter(|(length, split)| split <= length) {
            for (first, step) in (0..length).flat_map(|it| [(it, 1), (it, 31), (it, 70)]) {
                let old = Vec::from_iter((0..length).map(|at| at as u8));
                let mut new = old.clone();
                new[first..].iter_mut().step_by(step).for_each(|byte| *byte ^= 0x5a);
                let (mut copy, mut delta) = (old.clone(), DeltaBuilder::default());
                let mut noted = old.clone();
                overwrite(&mut copy, new.split_at(split).into(), (&mut delta, 5), |range| {
                    noted[range.clone()].copy_from_slice(&new[range]);
                });
                assert_eq!((&copy, &noted), (&new, &new));
                delta::xor_into(&mut copy, 5, &delta.bytes);
                assert_eq!(copy, old);
            }
        }
    }

    #[test]
    fn it_stops_where_a_plain_comparison_does_and_leaves_the_rest_alone() {
        for length in 0..140 {
            for (changed, step) in (0..=length).flat_map(|it| [(it, 1), (it, 31), (it, 70)]) {
                let old = Vec::from_iter((0..length).map(|at| at as u8));
                let mut new = old.clone();
                new[..changed].iter_mut().rev().step_by(step).for_each(|byte| *byte ^= 0x5a);
                let (mut copy, mut out) = (old.clone(), vec![7]);
                overwrite_while_different(&mut copy, &new, &mut out);
                let done = out.len() - 1;
                let first = delta::next_change(&old, &new, 0).filter(|it| it.start == 0);
                assert_eq!(done, first.map_or(0, |it| it.end));
                assert_eq!(copy, [&new[..done], &old[done..]].concat());
                assert!(out[1..].iter().copied().eq((0..done).map(|at| old[at] ^ new[at])));
            }
        }
    }
}

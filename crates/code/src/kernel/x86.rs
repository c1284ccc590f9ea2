//! Kernels for x86-64.

use std::arch::x86_64::*;

use super::{Kernel, scalar};
use crate::field;

pub const GFNI: Kernel = Kernel {
    is_supported: || is_x86_feature_detected!("gfni") && is_x86_feature_detected!("avx512bw"),
    mul_add: gfni,
};

pub const AVX2: Kernel =
    Kernel { is_supported: || is_x86_feature_detected!("avx2"), mul_add: avx2 };

/// Multiplying by a factor is linear in the bits of a byte. These are the 8x8 bit matrices, laid
/// out for GF2P8AFFINEQB: byte 7 - i says which bits of the input make bit i of the output.
static BIT_MATRICES: [u64; 256] = {
    let mut matrices = [0; 256];
    let mut cell = 0;
    while cell < 256 * 64 {
        let (factor, output, input) = (cell / 64, cell / 8 % 8, cell % 8);
        let bit = field::mul(factor as u8, 1 << input) >> output & 1;
        matrices[factor] |= (bit as u64) << (8 * (7 - output) + input);
        cell += 1;
    }
    matrices
};

#[target_feature(enable = "gfni,avx512f,avx512bw")]
fn gfni(target: &mut [u8], factor: u8, source: &[u8]) {
    // A load of 64 bytes would often reach into the next cache line, and wait for that even under a mask.
    if target.len() < 32 {
        return avx2(target, factor, source);
    }
    if factor == 1 {
        return add_by_64(target, source, |bytes| bytes);
    }
    let matrix = _mm512_set1_epi64(BIT_MATRICES[usize::from(factor)] as i64);
    add_by_64(target, source, |bytes| _mm512_gf2p8affine_epi64_epi8::<0>(bytes, matrix));
}

/// Adds `times(source)` to `target`, 64 bytes at a time. The remainder takes one masked step.
#[inline]
#[target_feature(enable = "gfni,avx512f,avx512bw")]
fn add_by_64(target: &mut [u8], source: &[u8], times: impl Fn(__m512i) -> __m512i) {
    let (sums, sum_remainder) = target.as_chunks_mut::<64>();
    let (terms, term_remainder) = source.as_chunks::<64>();
    for (sum, term) in sums.iter_mut().zip(terms) {
        let (sum, term) = (sum.as_mut_ptr().cast(), term.as_ptr().cast());
        // SAFETY: both point to 64 bytes, and these instructions need no alignment.
        unsafe {
            let product = times(_mm512_loadu_si512(term));
            _mm512_storeu_si512(sum, _mm512_xor_si512(_mm512_loadu_si512(sum), product));
        }
    }

    let mask = (1 << sum_remainder.len().min(term_remainder.len())) - 1;
    if mask != 0 {
        let (sum, term) = (sum_remainder.as_mut_ptr().cast(), term_remainder.as_ptr().cast());
        // SAFETY: the mask admits only bytes within both slices, and the rest are not accessed.
        unsafe {
            let product = times(_mm512_maskz_loadu_epi8(mask, term));
            let total = _mm512_xor_si512(_mm512_maskz_loadu_epi8(mask, sum), product);
            _mm512_mask_storeu_epi8(sum, mask, total);
        }
    }
}

/// Each length is covered by whole vectors, of which the last overlaps the one before. Both are loaded before
/// either is stored, so the bytes that they share get the same sum twice.
#[target_feature(enable = "avx2")]
fn avx2(target: &mut [u8], factor: u8, source: &[u8]) {
    if factor == 1 {
        return add_by_32(target, source, |bytes| bytes);
    }
    let [low, high] = scalar::NIBBLE_PRODUCTS[usize::from(factor)]
        .map(|table| _mm256_broadcastsi128_si256(from_bytes::<16, __m128i>(table)));
    let look_up =
        |table, bytes| _mm256_shuffle_epi8(table, _mm256_and_si256(bytes, _mm256_set1_epi8(0xf)));
    add_by_32(target, source, |bytes| {
        _mm256_xor_si256(look_up(low, bytes), look_up(high, _mm256_srli_epi16::<4>(bytes)))
    });
}

#[inline]
#[target_feature(enable = "avx2")]
fn add_by_32(target: &mut [u8], source: &[u8], times: impl Fn(__m256i) -> __m256i) {
    let add = |sum: [u8; 32], term: [u8; 32]| -> [u8; 32] {
        let total = _mm256_xor_si256(from_bytes(sum), times(from_bytes(term)));
        // SAFETY: both types are 32 bytes of any value.
        unsafe { std::mem::transmute(total) }
    };
    let (Some(&last_sum), Some(&last_term)) = (target.last_chunk(), source.last_chunk()) else {
        return match target.len() {
            16.. => add_ends::<16>(target, source, add),
            8.. => add_ends::<8>(target, source, add),
            4.. => add_ends::<4>(target, source, add),
            2.. => add_ends::<2>(target, source, add),
            1 => add_ends::<1>(target, source, add),
            0 => {}
        };
    };
    for (sum, &term) in target.as_chunks_mut().0.iter_mut().zip(source.as_chunks().0) {
        *sum = add(*sum, term);
    }
    *target.last_chunk_mut().expect("it had one") = add(last_sum, last_term);
}

/// Adds the first and the last `N` bytes in one vector. Those must be all.
#[inline(always)]
fn add_ends<const N: usize>(
    target: &mut [u8],
    source: &[u8],
    add: impl Fn([u8; 32], [u8; 32]) -> [u8; 32],
) {
    let last = target.len() - N;
    let ends = |bytes: &[u8]| {
        let mut both = [0; 32];
        both[..N].copy_from_slice(&bytes[..N]);
        both[N..2 * N].copy_from_slice(&bytes[last..][..N]);
        both
    };
    let total = add(ends(target), ends(source));
    target[..N].copy_from_slice(&total[..N]);
    target[last..][..N].copy_from_slice(&total[N..2 * N]);
}

#[inline(always)]
fn from_bytes<const N: usize, Vector: Copy>(bytes: [u8; N]) -> Vector {
    const { assert!(size_of::<Vector>() == N) };
    // SAFETY: the sizes are equal, and this module's vectors may have any bits.
    unsafe { std::mem::transmute_copy(&bytes) }
}

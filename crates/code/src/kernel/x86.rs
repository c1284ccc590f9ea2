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

#[target_feature(enable = "avx2")]
fn avx2(target: &mut [u8], factor: u8, source: &[u8]) {
    if factor == 1 {
        return scalar::mul_add(target, 1, source);
    }
    let [low, high] = scalar::NIBBLE_PRODUCTS[usize::from(factor)].map(|table| {
        // SAFETY: the table has 16 bytes, and the load needs no alignment.
        _mm256_broadcastsi128_si256(unsafe { _mm_loadu_si128(table.as_ptr().cast()) })
    });
    let look_up =
        |table, bytes| _mm256_shuffle_epi8(table, _mm256_and_si256(bytes, _mm256_set1_epi8(0xf)));

    let (sums, sum_remainder) = target.as_chunks_mut::<32>();
    let (terms, term_remainder) = source.as_chunks::<32>();
    for (sum, term) in sums.iter_mut().zip(terms) {
        let (sum, term) = (sum.as_mut_ptr().cast(), term.as_ptr().cast());
        // SAFETY: both point to 32 bytes, and these instructions need no alignment.
        unsafe {
            let bytes = _mm256_loadu_si256(term);
            let product =
                _mm256_xor_si256(look_up(low, bytes), look_up(high, _mm256_srli_epi16::<4>(bytes)));
            _mm256_storeu_si256(sum, _mm256_xor_si256(_mm256_loadu_si256(sum), product));
        }
    }
    scalar::mul_add(sum_remainder, factor, term_remainder);
}

//! The kernel for 64-bit ARM.

use std::arch::aarch64::*;

use super::{Kernel, scalar};

pub const NEON: Kernel =
    Kernel { is_supported: || std::arch::is_aarch64_feature_detected!("neon"), mul_add: neon };

#[target_feature(enable = "neon")]
fn neon(target: &mut [u8], factor: u8, source: &[u8]) {
    if factor == 1 {
        return scalar::mul_add(target, 1, source);
    }
    // SAFETY: the array has 16 bytes, and the load needs no alignment.
    let load = |bytes: &[u8; 16]| unsafe { vld1q_u8(bytes.as_ptr()) };
    let [low, high] = scalar::NIBBLE_PRODUCTS[usize::from(factor)].each_ref().map(load);

    let (sums, sum_remainder) = target.as_chunks_mut::<16>();
    let (terms, term_remainder) = source.as_chunks::<16>();
    for (sum, term) in sums.iter_mut().zip(terms) {
        let bytes = load(term);
        let product = veorq_u8(
            vqtbl1q_u8(low, vandq_u8(bytes, vdupq_n_u8(0xf))),
            vqtbl1q_u8(high, vshrq_n_u8::<4>(bytes)),
        );
        let total = veorq_u8(load(sum), product);
        // SAFETY: the array has 16 bytes, and the store needs no alignment.
        unsafe { vst1q_u8(sum.as_mut_ptr(), total) };
    }
    scalar::mul_add(sum_remainder, factor, term_remainder);
}

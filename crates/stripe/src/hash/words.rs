//! XXH3 of a few words, which stay in their registers.
//!
//! Each delta has its record's header, its stream's slot and its message's fields hashed. The library would need them
//! in memory, and would spend more on choosing its method than on the hash.

use twox_hash::xxhash3_64::SecretBuffer;

pub const PRIME_64: u64 = 0x9E37_79B1_85EB_CA87;

/// The same as [`super::xxh3`] of the words' little-endian bytes. There must be 1, or 3 to 8.
#[inline(always)]
pub fn xxh3_of_words<const N: usize>(words: [u64; N]) -> u64 {
    const { assert!(matches!(N, 1 | 3..=8)) };
    let key = |index: usize| {
        u64::from_le_bytes(SecretBuffer::default().into_secret().as_chunks().0[index])
    };
    if N == 1 {
        const ODD: u64 = 0x9FB2_1C65_1E98_DF25;
        let keyed = words[0].rotate_left(32) ^ key(1) ^ key(2);
        let hash = (keyed ^ keyed.rotate_left(49) ^ keyed.rotate_left(24)).wrapping_mul(ODD);
        let hash = (hash ^ ((hash >> 35) + 8)).wrapping_mul(ODD);
        return hash ^ (hash >> 28);
    }
    // Pairs of words are taken from both ends, and may overlap in the middle.
    let mix =
        |at: usize, key_at: usize| fold(words[at] ^ key(key_at), words[at + 1] ^ key(key_at + 1));
    let mut hash = (8 * N as u64).wrapping_mul(PRIME_64);
    for step in 0..N.div_ceil(4) {
        hash = hash.wrapping_add(mix(2 * step, 4 * step));
        hash = hash.wrapping_add(mix(N - 2 - 2 * step, 4 * step + 2));
    }
    avalanche(hash)
}

/// The XOR of both halves of a product.
#[inline(always)]
pub fn fold(one: u64, other: u64) -> u64 {
    let product = u128::from(one) * u128::from(other);
    product as u64 ^ (product >> 64) as u64
}

#[inline(always)]
pub fn avalanche(hash: u64) -> u64 {
    let hash = (hash ^ (hash >> 37)).wrapping_mul(0x1656_6791_9E37_79F9);
    hash ^ (hash >> 32)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use twox_hash::XxHash3_64;

    use super::*;

    fn agrees<const N: usize>(words: [u64; 8]) -> bool {
        let words = *words.first_chunk::<N>().unwrap();
        xxh3_of_words(words) == XxHash3_64::oneshot(words.map(u64::to_le_bytes).as_flattened())
    }

    proptest! {
        #[test]
        fn every_number_of_words_hashes_as_in_the_library(words: [u64; 8]) {
            let checks = [agrees::<1>, agrees::<3>, agrees::<4>, agrees::<5>, agrees::<6>, agrees::<7>, agrees::<8>];
            prop_assert_eq!(checks.map(|check| check(words)), [true; 7]);
        }
    }
}

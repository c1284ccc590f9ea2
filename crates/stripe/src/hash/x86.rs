//! XXH3 of long inputs, a cache line at a time, with AVX-512 or AVX2.

#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;

use twox_hash::xxhash3_64::SecretBuffer;
use zerocopy::IntoBytes;

use super::words::{PRIME_64, avalanche, fold};

/// XXH3 hashes anything shorter in other ways.
const MIN_BYTES: usize = 241;
const LINE_BYTES: usize = 64;
/// XXH3 scrambles its sums after each block but the last. A real lane's page is one block.
const BLOCK_BYTES: usize = 1024;
/// Where XXH3's secret has the keys for scrambling, for the input's last line, and for merging the sums.
const SCRAMBLE_KEY: usize = 128;
const LAST_LINE_KEY: usize = 121;
const MERGE_KEY: usize = 11;
const PRIME_32: u64 = 0x9E37_79B1;
const FIRST_SUMS: [u64; 8] = [
    0xC2B2_AE3D,
    PRIME_64,
    0xC2B2_AE3D_27D4_EB4F,
    0x1656_67B1_9E37_79F9,
    0x85EB_CA77_C2B2_AE63,
    0x85EB_CA77,
    0x27D4_EB2F_1656_67C5,
    PRIME_32,
];

type LineBytes = [u8; LINE_BYTES];
type Block = [u8; BLOCK_BYTES];

/// The hash of `bytes`, if a kernel here can take them.
#[inline]
pub fn hash(bytes: &[u8]) -> Option<u64> {
    if bytes.len() < MIN_BYTES {
        None
    } else if is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has the instructions.
        Some(unsafe { avx512::hash(bytes) })
    } else {
        // SAFETY: likewise.
        is_x86_feature_detected!("avx2").then(|| unsafe { avx2::hash(bytes) })
    }
}

/// The hash of one page, if a kernel here can take it.
#[inline(always)]
pub fn hash_page(page: &[u8]) -> Option<u64> {
    let page = page.as_array()?;
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has the instructions.
        Some(unsafe { avx512::hash_page(page) })
    } else {
        // SAFETY: likewise.
        is_x86_feature_detected!("avx2").then(|| unsafe { avx2::hash_page(page) })
    }
}

/// [`super::copy_and_hash`], if a kernel here can take the page. Otherwise it does nothing.
#[inline(always)]
pub fn copy_and_hash(target: &mut [u8], source: &[u8]) -> Option<u64> {
    let (target, source) = (target.as_mut_array()?, source.as_array()?);
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has the instructions.
        Some(unsafe { avx512::copy_and_hash(target, source) })
    } else {
        // SAFETY: likewise.
        is_x86_feature_detected!("avx2").then(|| unsafe { avx2::copy_and_hash(target, source) })
    }
}

/// Repeats `$body` for each line of a block.
macro_rules! each_line {
    ($index:ident, $body:block) => {
        each_line!($index, $body, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15)
    };
    ($index:ident, $body:block, $($line:literal)*) => {
        $(
            let $index: usize = $line;
            $body
        )*
    };
}

/// Writes the kernels of one instruction set, from the operations on a `Line` that its module has.
macro_rules! kernels {
    ($feature:literal) => {
        #[inline]
        #[target_feature(enable = $feature)]
        fn key(offset: usize) -> Line {
            load(
                SecretBuffer::default().into_secret()[offset..]
                    .first_chunk()
                    .expect("it has 192 bytes"),
            )
        }

        #[inline]
        #[target_feature(enable = $feature)]
        fn first_sums() -> Line {
            load(&FIRST_SUMS.as_bytes().as_chunks().0[0])
        }

        #[inline]
        #[target_feature(enable = $feature)]
        fn finish(sums: Line, length: usize) -> u64 {
            let mut keyed = [0; LINE_BYTES];
            store(&mut keyed, xor(sums, key(MERGE_KEY)));
            merge(zerocopy::transmute!(keyed), length)
        }

        /// The hash of one block. Each line is loaded once, and shown to `visit`.
        #[inline]
        #[target_feature(enable = $feature)]
        fn hash_block(block: &Block, mut visit: impl FnMut(usize, Line)) -> u64 {
            // Each line is added with its words swapped, so it is enough to swap their sum.
            let (mut products, mut lines) = (first_sums(), load(&[0; LINE_BYTES]));
            // The compiler would not unroll a loop, and would then fetch each key by its index.
            each_line!(index, {
                let line = hide_origin(load(&block.as_chunks().0[index]));
                visit(index, line);
                let is_last = index + 1 == BLOCK_BYTES / LINE_BYTES;
                let keyed = xor(line, key(if is_last { LAST_LINE_KEY } else { 8 * index }));
                // Left to itself, the compiler puts off every addition, and runs out of registers.
                products = hide_origin(add(products, multiply_halves(keyed)));
                lines = hide_origin(add(lines, line));
            });
            finish(add(products, swap_words(lines)), BLOCK_BYTES)
        }

        #[inline]
        #[target_feature(enable = $feature)]
        fn absorb(sums: Line, line: Line, key: Line) -> Line {
            add(sums, add(multiply_halves(xor(line, key)), swap_words(line)))
        }

        #[target_feature(enable = $feature)]
        pub fn hash(bytes: &[u8]) -> u64 {
            let (blocks, rest) = bytes[..bytes.len() - 1].as_chunks::<BLOCK_BYTES>();
            let mut sums = first_sums();
            for block in blocks {
                for (index, line) in block.as_chunks().0.iter().enumerate() {
                    sums = absorb(sums, load(line), key(8 * index));
                }
                sums = scramble(sums, key(SCRAMBLE_KEY));
            }
            // A loop of a fixed length is unrolled, and has its keys at fixed addresses.
            for index in 0..BLOCK_BYTES / LINE_BYTES - 1 {
                let Some(line) = rest.as_chunks().0.get(index) else { break };
                sums = absorb(sums, load(line), key(8 * index));
            }
            let last = bytes.last_chunk().expect("the input is long");
            finish(absorb(sums, load(last), key(LAST_LINE_KEY)), bytes.len())
        }

        #[target_feature(enable = $feature)]
        pub fn hash_page(page: &Block) -> u64 {
            hash_block(page, |_, _| {})
        }

        #[target_feature(enable = $feature)]
        pub fn copy_and_hash(target: &mut Block, source: &Block) -> u64 {
            let targets = target.as_chunks_mut().0;
            hash_block(source, |index, line| store(&mut targets[index], line))
        }
    };
}

#[inline(always)]
fn merge(pairs: [[u64; 2]; 4], length: usize) -> u64 {
    let start = (length as u64).wrapping_mul(PRIME_64);
    avalanche(
        pairs.into_iter().fold(start, |hash, [one, other]| hash.wrapping_add(fold(one, other))),
    )
}

mod avx512 {
    use super::*;

    type Line = __m512i;

    kernels!("avx512f");

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn load(bytes: &LineBytes) -> Line {
        // SAFETY: there are 64 bytes, and the load needs no alignment.
        unsafe { _mm512_loadu_si512(bytes.as_ptr().cast()) }
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn store(bytes: &mut LineBytes, line: Line) {
        // SAFETY: there are 64 bytes, and the store needs no alignment.
        unsafe { _mm512_storeu_si512(bytes.as_mut_ptr().cast(), line) }
    }

    /// Makes the compiler have the line in registers now. So it cannot load it again, from memory that may have changed.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn hide_origin(mut line: Line) -> Line {
        // SAFETY: it is only a comment.
        unsafe { asm!("/* {} */", inout(zmm_reg) line, options(nomem, nostack, preserves_flags)) };
        line
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn xor(a: Line, b: Line) -> Line {
        _mm512_xor_si512(a, b)
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn add(a: Line, b: Line) -> Line {
        _mm512_add_epi64(a, b)
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn multiply_halves(line: Line) -> Line {
        _mm512_mul_epu32(line, _mm512_srli_epi64::<32>(line))
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn swap_words(line: Line) -> Line {
        _mm512_shuffle_epi32::<0x4e>(line)
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn scramble(sums: Line, key: Line) -> Line {
        let keyed = xor(xor(sums, _mm512_srli_epi64::<47>(sums)), key);
        _mm512_mullox_epi64(keyed, _mm512_set1_epi64(PRIME_32 as i64))
    }
}

mod avx2 {
    use super::*;

    type Line = [__m256i; 2];

    kernels!("avx2");

    #[inline]
    #[target_feature(enable = "avx2")]
    fn load(bytes: &LineBytes) -> Line {
        // SAFETY: both types are 64 bytes of any value, and the read needs no alignment.
        unsafe { bytes.as_ptr().cast::<Line>().read_unaligned() }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn store(bytes: &mut LineBytes, line: Line) {
        // SAFETY: both types are 64 bytes of any value, and the write needs no alignment.
        unsafe { bytes.as_mut_ptr().cast::<Line>().write_unaligned(line) }
    }

    /// Makes the compiler have the line in registers now. So it cannot load it again, from memory that may have changed.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn hide_origin([mut low, mut high]: Line) -> Line {
        // SAFETY: it is only a comment.
        unsafe {
            asm!(
                "/* {} {} */",
                inout(ymm_reg) low,
                inout(ymm_reg) high,
                options(nomem, nostack, preserves_flags)
            );
        }
        [low, high]
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn xor(a: Line, b: Line) -> Line {
        [_mm256_xor_si256(a[0], b[0]), _mm256_xor_si256(a[1], b[1])]
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn add(a: Line, b: Line) -> Line {
        [_mm256_add_epi64(a[0], b[0]), _mm256_add_epi64(a[1], b[1])]
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn multiply_halves(line: Line) -> Line {
        let half = |it: usize| _mm256_mul_epu32(line[it], _mm256_srli_epi64::<32>(line[it]));
        [half(0), half(1)]
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn swap_words(line: Line) -> Line {
        [_mm256_shuffle_epi32::<0x4e>(line[0]), _mm256_shuffle_epi32::<0x4e>(line[1])]
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn scramble(sums: Line, key: Line) -> Line {
        let shifted = [_mm256_srli_epi64::<47>(sums[0]), _mm256_srli_epi64::<47>(sums[1])];
        let (keyed, prime) = (xor(xor(sums, shifted), key), _mm256_set1_epi64x(PRIME_32 as i64));
        let half = |it: usize| {
            let high = _mm256_mul_epu32(_mm256_srli_epi64::<32>(keyed[it]), prime);
            _mm256_add_epi64(_mm256_mul_epu32(keyed[it], prime), _mm256_slli_epi64::<32>(high))
        };
        [half(0), half(1)]
    }
}

#[cfg(test)]
mod tests {
    use twox_hash::XxHash3_64;

    use super::*;

    /// The module's other test covers the best kernel that the processor has.
    #[test]
    fn the_kernels_for_avx2_hash_as_the_library_does() {
        if !is_x86_feature_detected!("avx2") {
            return;
        }
        let bytes = crate::hash::noise(5000);
        for source in (MIN_BYTES..bytes.len()).map(|length| &bytes[..length]) {
            // SAFETY: the processor has the instructions.
            assert_eq!(unsafe { avx2::hash(source) }, XxHash3_64::oneshot(source));
        }
        for source in bytes[7..].as_chunks().0 {
            let mut copy = [0; BLOCK_BYTES];
            // SAFETY: likewise.
            let hashes =
                unsafe { [avx2::copy_and_hash(&mut copy, source), avx2::hash_page(source)] };
            assert_eq!((hashes, &copy), ([XxHash3_64::oneshot(source); 2], source));
        }
    }
}

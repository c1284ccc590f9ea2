//! XXH3, the hash of pages, logs and frames.
//!
//! A `SET` hashes about 12 KB on its three nodes. `twox-hash` has no kernel for AVX-512, and cannot copy as it
//! hashes, so the long inputs have kernels here. They give the library's results (`journal/852`).

mod words;
#[cfg(target_arch = "x86_64")]
mod x86;

use twox_hash::XxHash3_64;

pub use self::words::xxh3_of_words;

/// The same as [`XxHash3_64::oneshot`].
#[inline]
pub fn xxh3(bytes: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if let Some(hash) = x86::hash(bytes) {
        return hash;
    }
    XxHash3_64::oneshot(bytes)
}

/// The same, for one page.
#[inline(always)]
pub fn hash_page(page: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if let Some(hash) = x86::hash_page(page) {
        return hash;
    }
    hash_any_page(page)
}

#[cold]
fn hash_any_page(page: &[u8]) -> u64 {
    xxh3(page)
}

/// Copies a page, and returns the hash of the copy, even if `source` changes meanwhile.
#[inline(always)]
pub fn copy_and_hash(target: &mut [u8], source: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if let Some(hash) = x86::copy_and_hash(target, source) {
        return hash;
    }
    copy_then_hash(target, source)
}

#[cold]
fn copy_then_hash(target: &mut [u8], source: &[u8]) -> u64 {
    target.copy_from_slice(source);
    // The compiler must not hash the source in the copy's place.
    xxh3(std::hint::black_box(target))
}

#[cfg(test)]
fn noise(length: u32) -> Vec<u8> {
    (0..length).map(|at| (at.wrapping_mul(0x9E37_79B1) >> 24) as u8).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_length_hashes_as_in_the_library() {
        let bytes = noise(5000);
        for length in 0..bytes.len() {
            let (source, mut copy) = (&bytes[bytes.len() - length..], vec![0; length]);
            assert_eq!(xxh3(source), XxHash3_64::oneshot(source), "{length}");
            assert_eq!([hash_page(source), copy_and_hash(&mut copy, source)], [xxh3(source); 2]);
            assert_eq!(copy, source);
        }
    }
}

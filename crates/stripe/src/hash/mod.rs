//! XXH3, the hash of pages, logs and frames.
//!
//! A `SET` hashes about 12 KB on its three nodes. `twox-hash` has no kernel for AVX-512, and cannot copy as it
//! hashes, so the long inputs have kernels here. They give the library's results (`journal/852`).

#[cfg(target_arch = "x86_64")]
mod x86;

use twox_hash::XxHash3_64;

/// The same as [`XxHash3_64::oneshot`].
#[inline]
pub fn xxh3(bytes: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if let Some(hash) = x86::hash(bytes) {
        return hash;
    }
    XxHash3_64::oneshot(bytes)
}

/// Copies `source`, and returns the hash of the copy, even if `source` changes meanwhile.
#[inline]
pub fn copy_and_hash(target: &mut [u8], source: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if let Some(hash) = x86::copy_and_hash(target, source) {
        return hash;
    }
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
            let hashes = [xxh3(source), copy_and_hash(&mut copy, source)];
            assert_eq!(hashes, [XxHash3_64::oneshot(source); 2], "{length}");
            assert_eq!(copy, source);
        }
    }
}

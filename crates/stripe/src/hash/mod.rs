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

/// Copies whole pages, and shows `accept` the index and the hash of each copy, even if `source` changes meanwhile.
/// Stops at the first that is not accepted, whose index is the error.
#[inline(always)]
pub fn copy_and_hash(
    target: &mut [u8],
    source: &[u8],
    page_bytes: usize,
    mut accept: impl FnMut(usize, u64) -> bool,
) -> Result<(), usize> {
    assert_eq!(target.len(), source.len());
    #[cfg(target_arch = "x86_64")]
    if let Some(outcome) = x86::copy_and_hash(target, source, page_bytes, &mut accept) {
        return outcome;
    }
    copy_then_hash(target, source, page_bytes, &mut accept)
}

#[inline(never)]
fn copy_then_hash(
    target: &mut [u8],
    source: &[u8],
    page_bytes: usize,
    accept: &mut impl FnMut(usize, u64) -> bool,
) -> Result<(), usize> {
    target.copy_from_slice(source);
    // The compiler must not hash the source in the copy's place.
    let mut pages = std::hint::black_box(target).chunks(page_bytes).enumerate();
    pages.position(|(index, page)| !accept(index, xxh3(page))).map_or(Ok(()), Err)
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
            let mut hashes = Vec::new();
            let page_bytes = if length % 1024 == 0 { 1024 } else { length };
            let note = |_, hash| {
                hashes.push(hash);
                true
            };
            assert_eq!(copy_and_hash(&mut copy, source, page_bytes, note), Ok(()));
            assert!(source.chunks(page_bytes).map(XxHash3_64::oneshot).eq(hashes), "{length}");
            assert_eq!(copy, source);
        }
    }
}

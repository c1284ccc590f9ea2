//! Choices that look random, and need no source of randomness.

use std::hash::{BuildHasher, Hash};

use rustc_hash::FxBuildHasher;

/// A number that looks random, and is the same in every process.
pub fn stable_hash(of: impl Hash) -> u64 {
    // One round of this hash is linear, which would repeat the same placements.
    let rough = FxBuildHasher.hash_one(of);
    FxBuildHasher.hash_one(rough ^ (rough >> 29))
}

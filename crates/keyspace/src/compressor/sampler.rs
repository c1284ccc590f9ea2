//! Collects the values that a dictionary is trained on.
//!
//! Half come from clients' writes, which show a new shape as soon as it appears. Half come from
//! records that are chosen at random, so that data that is seldom written counts too.

use std::collections::BTreeSet;

use compression::{MAX_SAMPLE_BYTES, MIN_VALUE_BYTES, Samples};

use crate::index::KeyHash;

/// A long value gives this many samples, or a node with a few dozen such values would never have enough.
const MAX_SAMPLES_PER_VALUE: usize = 4;

/// A sampler. It takes nothing between one [`Self::finish`] and the next [`Self::begin`].
#[derive(Default)]
pub struct ValueSampler {
    samples: Samples,
    /// The hashes of the samples' keys. A hot key that was both trained on and held out would make any
    /// dictionary look good.
    seen: BTreeSet<u64>,
    wanted_written_bytes: usize,
    wanted_stored_bytes: usize,
}

impl ValueSampler {
    /// Begins to collect about this much.
    pub fn begin(&mut self, bytes: usize) {
        (self.wanted_written_bytes, self.wanted_stored_bytes) = (bytes / 2, bytes / 2);
    }

    /// Whether it has all that it wanted.
    pub fn is_full(&self) -> bool {
        self.wanted_written_bytes + self.wanted_stored_bytes == 0
    }

    /// Stops, and returns what there is.
    pub fn finish(&mut self) -> Samples {
        std::mem::take(self).samples
    }

    pub(crate) fn wants_stored(&self) -> bool {
        self.wanted_stored_bytes > 0
    }

    #[inline]
    pub(crate) fn offer_written(&mut self, key: KeyHash, value: &[u8]) {
        if self.wanted_written_bytes > 0 {
            let bytes = self.add(key, value);
            self.wanted_written_bytes = self.wanted_written_bytes.saturating_sub(bytes);
        }
    }

    pub(crate) fn offer_stored(&mut self, key: KeyHash, value: &[u8]) {
        let bytes = self.add(key, value);
        self.wanted_stored_bytes = self.wanted_stored_bytes.saturating_sub(bytes);
    }

    /// Returns the bytes that were taken.
    #[cold]
    fn add(&mut self, key: KeyHash, value: &[u8]) -> usize {
        if value.len() < MIN_VALUE_BYTES || !self.seen.insert(key.0) {
            return 0;
        }
        let before = self.samples.bytes();
        let stride = MAX_SAMPLE_BYTES.max(value.len().div_ceil(MAX_SAMPLES_PER_VALUE));
        value.chunks(stride).for_each(|piece| self.samples.push(piece));
        self.samples.bytes() - before
    }
}

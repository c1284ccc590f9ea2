//! Training a dictionary, and judging one by samples that it was not trained on.

use crate::compressor::{Codec, Compressor, MIN_SAVING_RATIO};
use crate::dictionary::{Dictionary, MAX_DICTIONARY_BYTES};

/// A longer value is sampled only this far. Its rest finds most of its matches in itself.
pub const MAX_SAMPLE_BYTES: usize = 4096;
/// One sample in this many is held out of training.
const HOLD_OUT_RATIO: u32 = 5;
/// Where one of Zstandard's dictionaries keeps its number, which every frame repeats unless it is 0.
const ZSTD_NUMBER: std::ops::Range<usize> = 4..8;

/// Values to train a dictionary on.
#[derive(Clone, Debug, Default)]
pub struct Samples {
    training: SampleList,
    held_out: SampleList,
}

#[derive(Clone, Debug, Default)]
struct SampleList {
    bytes: Vec<u8>,
    lengths: Vec<usize>,
}

/// What a dictionary makes of some values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SampleScore {
    /// Their size.
    pub raw_bytes: u64,
    /// Their size once those that compress have been compressed.
    pub stored_bytes: u64,
}

impl SampleScore {
    /// Stored over raw: 1 if nothing compresses, and less is better.
    pub fn stored_share(self) -> f64 {
        if self.raw_bytes == 0 { 1.0 } else { self.stored_bytes as f64 / self.raw_bytes as f64 }
    }
}

impl Samples {
    /// Adds a value, or the start of a long one.
    pub fn push(&mut self, value: &[u8]) {
        let count = self.training.lengths.len() + self.held_out.lengths.len();
        // Multiples of the golden ratio are spread evenly, and fall in step with no pattern of writes.
        let is_held_out = (count as u32).wrapping_mul(0x9E37_79B9) < u32::MAX / HOLD_OUT_RATIO;
        let list = if is_held_out { &mut self.held_out } else { &mut self.training };
        let sample = &value[..value.len().min(MAX_SAMPLE_BYTES)];
        list.bytes.extend_from_slice(sample);
        list.lengths.push(sample.len());
    }

    /// The samples that [`train`] sees, end to end.
    pub fn training_bytes(&self) -> &[u8] {
        &self.training.bytes
    }

    /// The size of all the samples.
    pub fn bytes(&self) -> usize {
        self.training.bytes.len() + self.held_out.bytes.len()
    }

    /// Compresses the samples that [`train`] does not see.
    pub fn score(&self, codec: Codec, dictionary: &Dictionary) -> SampleScore {
        let (mut compressor, mut rest) = (Compressor::default(), &self.held_out.bytes[..]);
        let mut score = SampleScore { raw_bytes: rest.len() as u64, stored_bytes: 0 };
        for &length in &self.held_out.lengths {
            let sample = rest.split_off(..length).expect("the lengths add up");
            let stored = compressor.compress(codec, dictionary, sample).unwrap_or(sample);
            score.stored_bytes += stored.len() as u64;
        }
        score
    }
}

/// Makes a dictionary of at most `max_bytes` from the pieces that recur most in the samples, which
/// should be twenty times as large. Returns `None` if they are too few, or if they do not compress
/// even all together, which takes little time to find out.
///
/// The result depends on the arguments alone. A megabyte takes some tens of milliseconds.
pub fn train(samples: &Samples, max_bytes: usize) -> Option<Dictionary> {
    let SampleList { bytes, lengths } = &samples.training;
    let mut too_small = vec![0; bytes.len() - bytes.len() / MIN_SAVING_RATIO];
    zstd_safe::compress(&mut too_small[..], bytes, 1).ok()?;
    let mut content = vec![0; max_bytes.min(MAX_DICTIONARY_BYTES)];
    let length = zstd_safe::train_from_buffer(&mut content[..], bytes, lengths).ok()?;
    content[ZSTD_NUMBER].fill(0);
    Some(Dictionary::new(&content[..length]))
}

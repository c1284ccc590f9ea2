//! Training a dictionary, and judging one by samples that it was not trained on.

use zstd_safe::zstd_sys;

use crate::compressor::{Codec, Compressor, MIN_SAVING_RATIO};
use crate::dictionary::{Dictionary, MAX_DICTIONARY_BYTES};

/// A longer value is sampled only this far. Its rest finds most of its matches in itself.
pub const MAX_SAMPLE_BYTES: usize = 4096;
/// One sample in this many is held out of training.
const HOLD_OUT_RATIO: u32 = 5;
/// Where one of Zstandard's dictionaries keeps its number, which every frame repeats unless it is 0.
const ZSTD_NUMBER: std::ops::Range<usize> = 4..8;
/// The trainer counts pieces of the samples in 2 to this power of buckets, of 10 bytes each. Zstandard's
/// default of 20 takes a quarter of what a node may take beside its lanes (journal/510).
const BUCKET_BITS: u32 = 17;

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

impl SampleList {
    /// Does what `ZDICT_trainFromBuffer` does, with fewer buckets. Returns the dictionary's length.
    #[allow(unsafe_code)]
    fn train_into(&self, content: &mut [u8]) -> Option<usize> {
        assert_eq!(self.lengths.iter().sum::<usize>(), self.bytes.len());
        let count = self.lengths.len().try_into().ok()?;
        // SAFETY: the parameters are all numbers, and zero asks for each one's default.
        let defaults = unsafe { std::mem::zeroed() };
        let mut parameters =
            zstd_sys::ZDICT_fastCover_params_t { d: 8, f: BUCKET_BITS, steps: 4, ..defaults };
        parameters.zParams.compressionLevel = zstd_safe::CLEVEL_DEFAULT;
        // SAFETY: each pointer comes with its buffer's length, and the lengths add up to the samples.
        unsafe {
            let length = zstd_sys::ZDICT_optimizeTrainFromBuffer_fastCover(
                content.as_mut_ptr().cast(),
                content.len(),
                self.bytes.as_ptr().cast(),
                self.lengths.as_ptr(),
                count,
                &raw mut parameters,
            );
            (zstd_sys::ZDICT_isError(length) == 0).then_some(length)
        }
    }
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
    let bytes = &samples.training.bytes;
    let mut too_small = vec![0; bytes.len() - bytes.len() / MIN_SAVING_RATIO];
    zstd_safe::compress(&mut too_small[..], bytes, 1).ok()?;
    let mut content = vec![0; max_bytes.min(MAX_DICTIONARY_BYTES)];
    let length = samples.training.train_into(&mut content)?;
    content[ZSTD_NUMBER].fill(0);
    Some(Dictionary::new(&content[..length]))
}

//! Compression of small values with trained dictionaries.
//!
//! A value of 1 KB repeats little of itself, but much of the values around it. [`train`] makes a
//! [`Dictionary`] of what some [`Samples`] have in common, and a [`Compressor`] then writes each
//! value as references into that dictionary. One dictionary serves both codecs.
//!
//! Compressed bytes have no header and no checksum. The caller keeps the codec, the dictionary and
//! the value's length beside them.

mod compressor;
mod dictionary;
mod fast;
mod training;

pub use compressor::{Codec, Compressor, DamagedValue, MIN_VALUE_BYTES};
pub use dictionary::{Dictionary, DictionaryId, MAX_DICTIONARY_BYTES};
pub use fast::{Expansion, ValueChange};
pub use training::{MAX_SAMPLE_BYTES, SampleScore, Samples, train};

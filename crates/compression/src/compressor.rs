//! The two codecs, behind one interface.

use zstd_safe::{CCtx, DCtx};

use crate::dictionary::Dictionary;
use crate::fast::{self, Expansion, ValueChange};

/// A shorter value is never compressed: it could save only a few bytes.
pub const MIN_VALUE_BYTES: usize = 32;
/// Compression must save one part in this many, and [`MIN_SAVED_BYTES`] besides, to be worth
/// decompressing at every read.
pub(crate) const MIN_SAVING_RATIO: usize = 16;
/// More than it takes to record that a value is compressed.
const MIN_SAVED_BYTES: usize = 4;

/// Every Zstandard frame begins with these bytes, so they are not stored.
const ZSTD_MAGIC: [u8; 4] = zstd_safe::MAGICNUMBER.to_le_bytes();

/// A format of compressed values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    /// Like LZ4, but it also packs ids and numbers.
    Fast,
    /// Zstandard, which also codes the bytes that it finds no match for.
    Tight,
}

/// The bytes are not what was compressed, or not with this codec and dictionary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DamagedValue;

/// The working space of the codecs, which is allocated as they need it.
#[derive(Default)]
pub struct Compressor {
    zstd_encoder: Option<CCtx<'static>>,
    zstd_decoder: Option<DCtx<'static>>,
    compressed: Vec<u8>,
}

impl Compressor {
    /// The compressed form of `value`, unless it saves too little to be worth keeping.
    pub fn compress(
        &mut self,
        codec: Codec,
        dictionary: &Dictionary,
        value: &[u8],
    ) -> Option<&[u8]> {
        let limit = most_compressed_bytes(value)?;
        let out = at_least(&mut self.compressed, fast::worst_case_bytes(value.len()));
        let range = match codec {
            Codec::Fast => 0..dictionary.fast_encoder().compress(value, out),
            Codec::Tight => {
                let encoder = self.zstd_encoder.get_or_insert_with(CCtx::create);
                ZSTD_MAGIC.len()
                    ..encoder.compress_using_cdict(out, value, dictionary.zstd_encoder()?).ok()?
            }
        };
        (range.len() <= limit).then(|| &out[range])
    }

    /// Like [`Self::compress`] with the fast codec, given the `compressed` bytes of what `value` was before `change`.
    /// It takes a fraction of the time, and mostly changes few of those bytes. Many edits can add up to a form that is
    /// longer than it need be.
    pub fn edit(
        &mut self,
        dictionary: &Dictionary,
        compressed: &[u8],
        change: ValueChange,
        value: &[u8],
    ) -> Option<&[u8]> {
        let limit = most_compressed_bytes(value)?;
        let room = compressed.len() + 2 * fast::worst_case_bytes(value.len());
        let out = at_least(&mut self.compressed, room);
        let length = dictionary.fast_encoder().edit(compressed, change, value, out)?;
        if cfg!(debug_assertions) {
            let mut restored = vec![0; value.len()];
            let outcome = fast::decompress(dictionary.bytes(), &out[..length], &mut restored);
            assert!(outcome.is_some() && restored == value, "an edit has changed the value");
        }
        (length <= limit).then(|| &out[..length])
    }

    /// Fills `value`, which must be exactly as long as what was compressed. No input makes this
    /// panic or take longer than that length allows, but not all damage is noticed.
    pub fn decompress(
        &mut self,
        codec: Codec,
        dictionary: &Dictionary,
        compressed: &[u8],
        value: &mut [u8],
    ) -> Result<(), DamagedValue> {
        let length = match codec {
            Codec::Fast => {
                fast::decompress(dictionary.bytes(), compressed, value).map(|()| value.len())
            }
            Codec::Tight => {
                let frame = at_least(&mut self.compressed, ZSTD_MAGIC.len() + compressed.len());
                let (magic, rest) = frame.split_at_mut(ZSTD_MAGIC.len());
                magic.copy_from_slice(&ZSTD_MAGIC);
                rest.copy_from_slice(compressed);
                let decoder = self.zstd_decoder.get_or_insert_with(DCtx::create);
                let dictionary = dictionary.zstd_decoder().ok_or(DamagedValue)?;
                decoder.decompress_using_ddict(value, frame, dictionary).ok()
            }
        };
        if length == Some(value.len()) { Ok(()) } else { Err(DamagedValue) }
    }

    /// Frees what a large value left.
    pub fn shrink_buffers(&mut self) {
        if self.compressed.len() > 64 << 10 {
            *self = Self::default();
        }
    }
}

impl Expansion {
    /// Decompresses until at least the first `wanted_bytes` of `value` are there. Each call for one value must have the
    /// same other arguments, which are those of [`Compressor::decompress`].
    #[inline]
    pub fn extend_to(
        &mut self,
        wanted_bytes: usize,
        dictionary: &Dictionary,
        compressed: &[u8],
        value: &mut [u8],
    ) -> Result<(), DamagedValue> {
        self.advance(dictionary.bytes(), compressed, value, wanted_bytes).ok_or(DamagedValue)
    }
}

/// The longest compressed form that is worth keeping, if any is.
fn most_compressed_bytes(value: &[u8]) -> Option<usize> {
    (value.len() >= MIN_VALUE_BYTES)
        .then(|| value.len() - value.len() / MIN_SAVING_RATIO - MIN_SAVED_BYTES)
}

/// The first `length` bytes of `buffer`, which grows if it must and is never cleared.
fn at_least(buffer: &mut Vec<u8>, length: usize) -> &mut [u8] {
    if buffer.len() < length {
        buffer.resize(length, 0);
    }
    &mut buffer[..length]
}

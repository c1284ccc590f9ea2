//! What compresses and expands the values of all the lanes of a node.
//!
//! Nothing here is needed to read a lane: every answer follows from the lane's own bytes.

mod backoff;
mod cache;
mod sampler;

use std::time::Duration;

use compression::{Codec, Compressor, Dictionary, MIN_VALUE_BYTES, SampleScore};

use self::backoff::CompressionBackoff;
use self::cache::DictionaryCache;
pub use self::sampler::ValueSampler;
use crate::block::{CompressedValue, HeapRecord, ValueStorage};
use crate::heap::Heap;
use crate::index::KeyHash;
use crate::memory::{TxnAbort, TxnMemory};

/// A longer value always gets the fast codec, which takes about 3 ms for the longest.
const MAX_TIGHT_VALUE_BYTES: usize = 128 << 10;
const RETAINED_BUFFER_BYTES: usize = 64 << 10;

/// The codec, the dictionaries and the working space that a node's lanes share.
pub struct ValueCompressor {
    /// With `None`, nothing more is compressed, and [`Keyspace::repack`](crate::Keyspace::repack)
    /// expands what has been.
    pub codec: Option<Codec>,
    /// The dictionary that `repack` puts in each lane, for its new records.
    pub newest: Option<TrainedDictionary>,
    /// `repack` frees every dictionary that is older than this.
    pub max_dictionary_age: Duration,
    /// A lane gets a dictionary only if its raw data is this many times as large.
    pub min_data_per_dictionary: u32,
    /// Collects values to train the next dictionary on.
    pub sampler: ValueSampler,
    /// The sizes of all the keys and values that have been written, as they came and as they were stored.
    pub written: SampleScore,
    backoff: CompressionBackoff,
    cache: DictionaryCache,
    codecs: Compressor,
    /// The last value that was expanded is at the start of this.
    expanded: Vec<u8>,
}

/// A dictionary, with its age.
#[derive(Debug)]
pub struct TrainedDictionary {
    /// The dictionary.
    pub dictionary: Dictionary,
    /// The Unix time at which its samples were taken.
    pub trained_ms: u64,
}

/// What is known of a write, besides its value.
pub(crate) struct ValueWrite {
    pub key_bytes: usize,
    pub hash: KeyHash,
    pub may_compress: bool,
    /// Whether the value that it replaces is compressed. Then this one is tried even if the last
    /// ones like it did not compress, since a full lane may have no room for it otherwise.
    pub was_compressed: bool,
}

impl Default for ValueCompressor {
    fn default() -> Self {
        Self {
            codec: Some(Codec::Fast),
            newest: None,
            max_dictionary_age: Duration::MAX,
            min_data_per_dictionary: 16,
            sampler: ValueSampler::default(),
            written: SampleScore::default(),
            backoff: CompressionBackoff::default(),
            cache: DictionaryCache::default(),
            codecs: Compressor::default(),
            expanded: Vec::new(),
        }
    }
}

impl ValueCompressor {
    /// Frees what a large value left, and the dictionaries that were not used since the last call.
    pub fn shrink_buffers(&mut self) {
        self.cache.evict_unused();
        self.codecs.shrink_buffers();
        if self.expanded.len() > RETAINED_BUFFER_BYTES {
            self.expanded = Vec::new();
        }
    }

    /// How a client's write of `value` is to be stored.
    #[inline]
    pub(crate) fn store<'a>(
        &'a mut self,
        heap: &Heap<'_>,
        ValueWrite { key_bytes, hash, may_compress, was_compressed }: ValueWrite,
        value: &'a [u8],
    ) -> (ValueStorage, &'a [u8]) {
        self.sampler.offer_written(hash, value);
        let mut stored = (ValueStorage::Plain, value);
        if heap.header.compression.active_slot().is_some()
            && may_compress
            && value.len() >= MIN_VALUE_BYTES
            && (was_compressed || self.backoff.should_try(value))
        {
            // A write need not wait for a dictionary's pages. The attempt has requested them.
            let attempt = compress(&mut self.codecs, &mut self.cache, self.codec, heap, value);
            stored = attempt.unwrap_or(stored);
            self.backoff.record(value, stored.0 != ValueStorage::Plain);
        }
        self.written.raw_bytes += (key_bytes + value.len()) as u64;
        self.written.stored_bytes += (key_bytes + stored.1.len()) as u64;
        stored
    }

    /// How `value` is stored with the lane's active dictionary, if it has one.
    pub(crate) fn compress<'a>(
        &'a mut self,
        heap: &Heap<'_>,
        value: &'a [u8],
    ) -> Result<(ValueStorage, &'a [u8]), TxnAbort> {
        compress(&mut self.codecs, &mut self.cache, self.codec, heap, value)
    }

    /// The codec that a value of this length would get.
    pub(crate) fn codec_for(&self, length: usize) -> Option<Codec> {
        codec_for(self.codec, length)
    }

    /// The value of a record, as it was written.
    pub(crate) fn value_of<'a>(
        &'a mut self,
        memory: &'a mut dyn TxnMemory,
        record: HeapRecord,
    ) -> Result<&'a [u8], TxnAbort> {
        let ValueStorage::Compressed(compressed) = record.meta.storage else {
            return memory.read(record.value().start, record.meta.value_bytes);
        };
        match self.expand(memory, record, compressed) {
            // A read does not verify its pages unless it must. A corrupt one is decoded again.
            Err(TxnAbort::DamagedValue) => memory.verify().and(Err(TxnAbort::DamagedValue)),
            expanded => expanded,
        }
    }

    fn expand(
        &mut self,
        memory: &dyn TxnMemory,
        record: HeapRecord,
        CompressedValue { raw_bytes, slot, codec }: CompressedValue,
    ) -> Result<&[u8], TxnAbort> {
        let stored = memory.read(record.value().start, record.meta.value_bytes)?;
        let dictionary = self.cache.get(memory, slot)?;
        self.expanded.resize(self.expanded.len().max(raw_bytes as usize), 0);
        let value = &mut self.expanded[..raw_bytes as usize];
        self.codecs
            .decompress(codec, dictionary, stored, value)
            .map_err(|_| TxnAbort::DamagedValue)?;
        Ok(value)
    }
}

fn codec_for(setting: Option<Codec>, length: usize) -> Option<Codec> {
    setting.map(|codec| if length > MAX_TIGHT_VALUE_BYTES { Codec::Fast } else { codec })
}

/// This takes the compressor's parts one by one, since its result goes on borrowing `codecs`.
#[inline(never)]
fn compress<'a>(
    codecs: &'a mut Compressor,
    cache: &mut DictionaryCache,
    setting: Option<Codec>,
    heap: &Heap<'_>,
    value: &'a [u8],
) -> Result<(ValueStorage, &'a [u8]), TxnAbort> {
    if let Some(slot) = heap.header.compression.active_slot()
        && let Some(codec) = codec_for(setting, value.len())
        && let Some(bytes) = codecs.compress(codec, cache.get(heap.memory, slot)?, value)
    {
        let compressed = CompressedValue { raw_bytes: value.len() as u32, slot, codec };
        return Ok((ValueStorage::Compressed(compressed), bytes));
    }
    Ok((ValueStorage::Plain, value))
}

/// The compressor of a transaction: its node's, or else one of its own, made when first needed.
pub(crate) enum CompressorHandle<'m> {
    Shared(&'m mut ValueCompressor),
    Own(Option<Box<ValueCompressor>>),
}

impl CompressorHandle<'_> {
    #[inline]
    pub fn get(&mut self) -> &mut ValueCompressor {
        match self {
            Self::Shared(compressor) => compressor,
            Self::Own(compressor) => compressor.get_or_insert_default(),
        }
    }
}

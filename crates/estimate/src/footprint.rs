//! Finds what each sampled key takes in a lane, by storing them all in one.

use compression::{Codec, MAX_DICTIONARY_BYTES};
use keyspace::{
    Keyspace, PlainMemory, RepackState, Superblock, TrainedDictionary, Unmetered, Value,
    ValueCompressor,
};

use crate::survey::SampledKey;

/// A node's dictionary takes at most one part in this many of a lane, and is trained on this many times
/// its size.
const DATA_PER_DICTIONARY: f64 = 64.0;
const SAMPLES_PER_DICTIONARY: usize = 24;
/// How many data lanes the data is spread over in a small cluster, which bounds their dictionaries.
const SMALL_CLUSTER_LANES: f64 = 640.0;
/// An expiry that takes as many bytes as those of today.
pub const SOME_EXPIRY_MS: u64 = 1 << 41;

/// The bytes that the data lanes would have, with their indexes and dictionaries.
#[derive(Clone, Copy, serde::Serialize)]
pub struct StoredBytes {
    pub none: u64,
    pub fast: u64,
    pub tight: u64,
}

impl StoredBytes {
    /// `raw_bytes` is the size of all the data that `samples` stand for.
    pub fn of(samples: &[SampledKey], raw_bytes: f64) -> Self {
        let sampled =
            samples.iter().flat_map(|it| &it.value).map(|it| it.raw_bytes()).sum::<usize>();
        let lane_bytes = (raw_bytes / SMALL_CLUSTER_LANES).min(sampled as f64);
        let dictionary_bytes =
            MAX_DICTIONARY_BYTES.min((lane_bytes / DATA_PER_DICTIONARY) as usize);

        let mut uncompressed = ValueCompressor::default();
        // Half of what a sampler collects would come from a node's background work.
        uncompressed.sampler.begin(2 * SAMPLES_PER_DICTIONARY * dictionary_bytes);
        let none = store(samples, &mut uncompressed);
        let training_samples = uncompressed.sampler.finish();
        let with_codec = |codec| {
            let Some(dictionary) = compression::train(&training_samples, dictionary_bytes) else {
                return none;
            };
            let mut compressor = ValueCompressor::default();
            compressor.codec = Some(codec);
            compressor.min_data_per_dictionary = 0;
            compressor.newest = Some(TrainedDictionary { dictionary, trained_ms: 0 });
            let dictionaries = SMALL_CLUSTER_LANES as u64 * dictionary_bytes as u64;
            (store(samples, &mut compressor) + dictionaries).min(none)
        };
        Self { none, fast: with_codec(Codec::Fast), tight: with_codec(Codec::Tight) }
    }
}

/// Returns the bytes that all the keys would take, as judged by the samples.
fn store(samples: &[SampledKey], compressor: &mut ValueCompressor) -> u64 {
    const FITS: &str = "the samples are within every limit, and are far smaller than a lane";
    let (mut memory, superblock) = (PlainMemory::default(), Superblock::new(0..=0, 0));
    let storable = || samples.iter().filter_map(|it| Some((it, it.value.as_ref().ok()?)));
    // A lane takes a dictionary only while it has a key.
    let mut lane = Keyspace::new(&mut memory, superblock, 0).with_compressor(compressor);
    lane.write_piece("placeholder", &Value::String(Vec::new()), None, &Unmetered).expect(FITS);
    lane.repack(&mut RepackState::default()).expect(FITS);
    for (sample, value) in storable() {
        let mut lane = Keyspace::new(&mut memory, superblock, 0).with_compressor(compressor);
        let expiry = sample.has_expiry.then_some(SOME_EXPIRY_MS);
        // A key may have been drawn twice, and have changed its type in between.
        lane.remove(&sample.name).expect(FITS);
        lane.write_piece(&sample.name, value, expiry, &Unmetered).expect(FITS);
        memory.commit();
    }
    let mut lane = Keyspace::new(&mut memory, superblock, 0);
    let mut footprint = |name| lane.footprint(name).expect(FITS).unwrap_or(0) as f64;
    storable().map(|(it, _)| footprint(&it.name) * it.scale * it.weight).sum::<f64>() as u64
}

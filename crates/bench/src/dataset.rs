//! Keys and values. A value is self-verifying, so checking one needs no record of what was written:
//!
//! ```text
//! | writer: 4 B | version: 4 B | noise drawn from the key, the writer, the version and the length |
//! ```
//!
//! Values that are meant to compress are those of [`RecordValues`] instead.

use std::hash::BuildHasher;

use anyhow::ensure;
use rustc_hash::FxBuildHasher;

use crate::args::DataArgs;
use crate::record_values::RecordValues;

const STAMP_BYTES: usize = 8;
/// Leaves enough noise after the writer and version that a damaged value cannot pass by luck.
const MIN_VALUE_BYTES: usize = 2 * STAMP_BYTES;

/// A key, by its rank in popularity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct KeyRank(pub u32);

/// Counts the writes to one key, in the order in which they were sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct WriteVersion(pub u32);

impl WriteVersion {
    /// Whatever an earlier benchmark left.
    pub const EARLIER: Self = Self(0);
}

pub(crate) struct Dataset {
    /// The template of a key's name, with all its digits zero.
    blank_name: Vec<u8>,
    salt: u64,
    /// Tells this process's values from those of an earlier one.
    writer: u32,
    min_bytes: usize,
    /// The natural logarithm of the longest value's length over the shortest's. Lengths are
    /// log-uniform.
    log_length_span: f64,
    keep_size: bool,
    /// What the values are, unless they are noise.
    records: Option<RecordValues>,
}

impl Dataset {
    pub fn new(args: &DataArgs) -> anyhow::Result<Self> {
        let needed = args.prefix.len() + args.keys.to_string().len();
        ensure!(needed <= args.key_bytes, "--key-bytes must be {needed} or more for this --prefix");
        ensure!(args.min_bytes >= MIN_VALUE_BYTES, "--min-bytes must be {MIN_VALUE_BYTES} or more");
        ensure!(args.min_bytes <= args.max_bytes, "--min-bytes must not exceed --max-bytes");

        let mut blank_name = args.prefix.clone().into_bytes();
        blank_name.resize(args.key_bytes, b'0');
        Ok(Self {
            blank_name,
            salt: FxBuildHasher.hash_one(&args.prefix),
            writer: rand::random(),
            min_bytes: args.min_bytes,
            log_length_span: (args.max_bytes as f64 / args.min_bytes as f64).ln(),
            keep_size: args.keep_size,
            records: RecordValues::new(args)?,
        })
    }

    pub fn key_bytes(&self) -> usize {
        self.blank_name.len()
    }

    pub fn name<'a>(&self, key: KeyRank, name: &'a mut Vec<u8>) -> &'a [u8] {
        name.clone_from(&self.blank_name);
        let mut rest = key.0;
        for digit in name.iter_mut().rev() {
            if rest == 0 {
                break;
            }
            *digit += (rest % 10) as u8;
            rest /= 10;
        }
        name
    }

    /// A number from 0 to 1 that is fixed for the key and unrelated to its length.
    pub fn stable_hash(&self, key: KeyRank) -> f64 {
        fraction(mix(!self.salted_hash(key)))
    }

    pub fn value<'a>(
        &self,
        key: KeyRank,
        version: WriteVersion,
        value: &'a mut Vec<u8>,
    ) -> &'a [u8] {
        let stamp = u64::from(self.writer) | u64::from(version.0) << 32;
        if let Some(records) = &self.records {
            return records.value(self.salted_hash(key), stamp, value);
        }
        // The length follows from the version, so that a write can be sent again with the same bytes.
        let key_hash = self.salted_hash(key);
        let draw = fraction(if self.keep_size { key_hash } else { mix(key_hash ^ stamp) });
        let length = (self.min_bytes as f64 * (draw * self.log_length_span).exp()).round() as usize;

        value.resize(length.next_multiple_of(8), 0);
        let (words, _) = value.as_chunks_mut();
        words[0] = stamp.to_le_bytes();
        for (word, noise) in words[1..].iter_mut().zip(self.noise(key, stamp, length)) {
            *word = noise.to_le_bytes();
        }
        &value[..length]
    }

    /// Which write made `value`, or `None` if no write to `key` could have.
    pub fn version_of(&self, key: KeyRank, value: &[u8]) -> Option<WriteVersion> {
        let stamp = match &self.records {
            Some(records) => records.stamp_of(self.salted_hash(key), value)?,
            None => self.stamp_of_noise(key, value)?,
        };
        let ours = stamp as u32 == self.writer;
        Some(if ours { WriteVersion((stamp >> 32) as u32) } else { WriteVersion::EARLIER })
    }

    fn stamp_of_noise(&self, key: KeyRank, value: &[u8]) -> Option<u64> {
        let (stamp, body) = value.split_first_chunk().filter(|_| value.len() >= MIN_VALUE_BYTES)?;
        let stamp = u64::from_le_bytes(*stamp);
        let (words, tail) = body.as_chunks();

        let mut noise = self.noise(key, stamp, value.len());
        let damage =
            words.iter().zip(&mut noise).map(|(word, due)| u64::from_le_bytes(*word) ^ due);
        let intact = damage.fold(0, |all, bits| all | bits) == 0
            && noise.next()?.to_le_bytes().starts_with(tail);
        intact.then_some(stamp)
    }

    fn salted_hash(&self, key: KeyRank) -> u64 {
        mix(self.salt ^ u64::from(key.0))
    }

    fn noise(&self, key: KeyRank, stamp: u64, length: usize) -> impl Iterator<Item = u64> {
        let mut state = mix(mix(self.salted_hash(key) ^ stamp) ^ length as u64);
        std::iter::repeat_with(move || {
            state = state.wrapping_add(0x9E37_79B9_7F4A_7C15);
            mix(state)
        })
    }
}

/// The finaliser of SplitMix64.
pub(crate) fn mix(word: u64) -> u64 {
    let word = (word ^ word >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let word = (word ^ word >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    word ^ word >> 31
}

fn fraction(word: u64) -> f64 {
    word as f64 / u64::MAX as f64
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct TestCli {
        #[command(flatten)]
        data: DataArgs,
    }

    fn dataset() -> Dataset {
        dataset_with(&[])
    }

    fn dataset_with(flags: &[&str]) -> Dataset {
        Dataset::new(&TestCli::parse_from([&["bench"], flags].concat()).data).unwrap()
    }

    fn value(dataset: &Dataset, key: KeyRank) -> Vec<u8> {
        dataset.value(key, WriteVersion(5), &mut Vec::new()).to_vec()
    }

    #[test]
    fn names_are_padded_to_length() {
        assert_eq!(dataset().name(KeyRank(1070), &mut Vec::new()), b"bench:000000000000001070");
    }

    #[test]
    fn a_value_tells_its_version_and_is_earlier_to_another_process() {
        let (ours, theirs) = (dataset(), dataset());
        let value = value(&ours, KeyRank(1));
        assert_eq!(ours.version_of(KeyRank(1), &value), Some(WriteVersion(5)));
        assert_eq!(theirs.version_of(KeyRank(1), &value), Some(WriteVersion::EARLIER));
    }

    #[test]
    fn a_record_tells_its_version_whatever_the_readers_schema() {
        let ours = dataset_with(&["--values", "mixed", "--schema", "3"]);
        let theirs = dataset_with(&["--values", "mixed"]);
        for key in (0..50).map(KeyRank) {
            assert_eq!(ours.version_of(key, &value(&ours, key)), Some(WriteVersion(5)));
            assert_eq!(theirs.version_of(key, &value(&ours, key)), Some(WriteVersion::EARLIER));
        }
    }

    #[test]
    fn any_flipped_byte_any_cut_and_any_other_key_is_noticed() {
        for flags in [["--values", "noise"], ["--values", "json"], ["--values-from", "Cargo.toml"]]
        {
            let dataset = dataset_with(&flags);
            let value = value(&dataset, KeyRank(1));
            assert_eq!(dataset.version_of(KeyRank(1), &value), Some(WriteVersion(5)));
            assert_eq!(dataset.version_of(KeyRank(2), &value), None);
            for at in 0..value.len() {
                let mut flipped = value.clone();
                flipped[at] ^= 1;
                assert_eq!(dataset.version_of(KeyRank(1), &flipped), None);
                assert_eq!(dataset.version_of(KeyRank(1), &value[..at]), None);
            }
        }
    }

    #[test]
    fn lengths_are_log_uniform() {
        let dataset = dataset();
        let mut lengths: Vec<_> =
            (0..20_000).map(|key| value(&dataset, KeyRank(key)).len()).collect();
        lengths.sort_unstable();
        assert!(lengths[0] >= 100 && lengths[19_999] <= 4096);
        assert!((580..710).contains(&lengths[10_000]), "the median is the geometric mean, 640");
    }
}

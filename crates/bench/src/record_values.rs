//! Values that compress as a game's records do. They are self-verifying too:
//!
//! ```text
//! | a record, drawn from the key, the stamp and the schema | stamp: 8 B | schema: 1 B | check: 3 B |
//! ```
//!
//! The stamp is the writer and the version, masked so that it does not compress.

use anyhow::{Context, ensure};
use records::RecordShape;

use crate::args::{DataArgs, ValueContent};
use crate::dataset::mix;

const SUFFIX_BYTES: usize = 12;

pub(crate) struct RecordValues {
    source: RecordSource,
    schema: u8,
}

enum RecordSource {
    /// A key keeps its shape, whatever is written to it.
    Generated(&'static [RecordShape]),
    Lines(Vec<Vec<u8>>),
}

impl RecordValues {
    /// Returns `None` if `args` ask for noise.
    pub fn new(args: &DataArgs) -> anyhow::Result<Option<Self>> {
        let source = match (&args.values_from, args.values) {
            (Some(path), _) => {
                let text = std::fs::read(path)
                    .with_context(|| format!("cannot read {}", path.display()))?;
                let lines = text.split(|&byte| byte == b'\n').filter(|line| !line.is_empty());
                let lines: Vec<_> = lines.map(Vec::from).collect();
                ensure!(!lines.is_empty(), "{} has no records", path.display());
                RecordSource::Lines(lines)
            }
            (None, ValueContent::Json) => RecordSource::Generated(&RecordShape::JSON),
            (None, ValueContent::Mixed) => RecordSource::Generated(&RecordShape::ALL),
            (None, ValueContent::Noise) => return Ok(None),
        };
        Ok(Some(Self { source, schema: args.schema }))
    }

    pub fn value<'a>(&self, key_hash: u64, stamp: u64, value: &'a mut Vec<u8>) -> &'a [u8] {
        value.clear();
        self.write(key_hash, stamp, self.schema, value);
        value
    }

    /// The stamp of the write that made `value`, or `None` if no write to this key could have.
    pub fn stamp_of(&self, key_hash: u64, value: &[u8]) -> Option<u64> {
        let (masked, rest) = value.last_chunk::<SUFFIX_BYTES>()?.split_first_chunk()?;
        let stamp = u64::from_le_bytes(*masked) ^ key_hash;
        let mut expected = Vec::with_capacity(value.len());
        self.write(key_hash, stamp, rest[0], &mut expected);
        (expected == value).then_some(stamp)
    }

    fn write(&self, key_hash: u64, stamp: u64, schema: u8, value: &mut Vec<u8>) {
        let seed = mix(mix(mix(key_hash) ^ stamp) ^ u64::from(schema));
        match &self.source {
            RecordSource::Generated(shapes) => {
                shapes[key_hash as usize % shapes.len()].write(schema, seed, value);
            }
            RecordSource::Lines(lines) => value.extend(&lines[seed as usize % lines.len()]),
        }
        value.extend((stamp ^ key_hash).to_le_bytes());
        value.push(schema);
        value.extend(&seed.to_be_bytes()[..3]);
    }
}

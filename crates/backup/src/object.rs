//! The bytes of an object: a header, and sections that can each be read and checked alone.
//!
//! ```text
//! | "swbackup" | format: u32 | header size: u32 | hash of the name: u64 | hash of the header: u64 |
//! | header: the contents' description, and each section's size and hash | section | section | ...
//! ```
//!
//! | object | its description | its sections |
//! |---|---|---|
//! | a segment | a [`ChainEntry`] for each lane | each lane's deltas |
//! | a part | nothing | spans of pages |
//! | a manifest | a [`Manifest`] | none |
//! | a run of an import | its slots | each slot's keys |
//!
//! The name includes the cluster's id, so an object that has been copied from elsewhere is found out.

use std::hash::Hasher;
use std::ops::Range;

use bytes::Bytes;
use cluster::ClusterId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{CheckpointName, ObjectFlaw, SegmentName, SlotSpan};

const MAGIC: [u8; 8] = *b"swbackup";
/// Raise this with any change to an object or a name that an older release would misread, including a change
/// to `stripe`'s spans and deltas.
pub(crate) const FORMAT: u32 = 1;
pub(crate) const PREFIX_BYTES: usize = 32;

/// What a segment says of one lane. A chain has an entry in every segment from its first to its last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainEntry {
    /// The chain, as the [`number`](crate::CheckpointRank) of its first checkpoint.
    pub chain: u64,
    /// The slots of the lane.
    pub slots: SlotSpan,
    /// With this segment, the chain has every write that was acknowledged before this Unix time.
    pub complete_at_us: u64,
    /// About how many keys the lane has.
    pub keys: u64,
    /// Whether the lane has ever been written.
    pub has_writes: bool,
    /// The chain's latest complete checkpoint and its time, so that a lost manifest is noticed.
    pub stored: Option<(CheckpointName, u64)>,
    /// The checkpoint that is being written, so that the segments that it needs are kept.
    pub pending: Option<CheckpointName>,
}

/// What completes a checkpoint. It is written once all else that the checkpoint needs is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The [`ChainEntry::chain`] of the lane's deltas.
    pub chain: u64,
    /// The lane's place in its stripe, with which its pages' checksums are salted.
    pub place: u8,
    /// How many parts the pages are in.
    pub parts: u32,
    /// The segment that was open when the last page was copied.
    pub last_segment: u64,
}

/// An object that is yet to be stored. It is cheap to make and to clone, since its bytes are hashed
/// only when it is encoded.
#[derive(Clone, Debug)]
pub struct NewObject {
    name: String,
    description: Bytes,
    /// The pieces of each section.
    sections: Vec<Vec<Bytes>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Section {
    size_bytes: u32,
    hash: u64,
}

impl Section {
    fn of(pieces: &[Bytes]) -> Self {
        let mut hasher = XxHash3_64::new();
        pieces.iter().for_each(|piece| hasher.write(piece));
        let size_bytes = pieces.iter().map(Bytes::len).sum::<usize>() as u32;
        Self { size_bytes, hash: hasher.finish() }
    }
}

/// All that it takes to read and check one section.
#[derive(Clone, Copy)]
pub(crate) struct SectionLocation {
    start: u64,
    section: Section,
}

/// The checked header of an object.
pub(crate) struct ObjectHeader<T> {
    pub description: T,
    sections: Vec<Section>,
    size_bytes: usize,
}

impl NewObject {
    /// A segment, with each lane's part of the backup log in any number of pieces.
    pub fn segment(
        cluster: ClusterId,
        name: SegmentName,
        lanes: impl IntoIterator<Item = (ChainEntry, Vec<Bytes>)>,
    ) -> Self {
        let (entries, logs): (Vec<_>, Vec<_>) = lanes.into_iter().unzip();
        Self::in_pieces(name.object(cluster), &entries, logs)
    }

    /// One part of a checkpoint's pages.
    pub fn part(cluster: ClusterId, name: CheckpointName, number: u32, spans: Bytes) -> Self {
        Self::new(name.part(cluster, number), &(), vec![spans])
    }

    /// A manifest, under a name from [`CheckpointName::manifest`].
    pub fn manifest(name: String, manifest: Manifest) -> Self {
        Self::new(name, &manifest, Vec::<Bytes>::new())
    }

    pub(crate) fn new(
        name: String,
        description: &impl Serialize,
        sections: Vec<impl Into<Bytes>>,
    ) -> Self {
        Self::in_pieces(name, description, sections.into_iter().map(|it| vec![it.into()]).collect())
    }

    fn in_pieces(name: String, description: &impl Serialize, sections: Vec<Vec<Bytes>>) -> Self {
        let description = postcard::to_stdvec(description).expect("it is plain data").into();
        Self { name, description, sections }
    }

    /// The object's whole name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The object's size, apart from a few bytes for each section.
    pub fn size_bytes(&self) -> usize {
        PREFIX_BYTES
            + self.description.len()
            + self.sections.iter().flatten().map(Bytes::len).sum::<usize>()
    }

    /// The object's bytes, in pieces.
    pub fn encode(&self) -> Vec<Bytes> {
        let sections: Vec<_> = self.sections.iter().map(|it| Section::of(it)).collect();
        let header = postcard::to_extend(&sections, self.description.to_vec());
        let header = header.expect("it is plain data");
        let start = [
            &MAGIC[..],
            &FORMAT.to_le_bytes(),
            &(header.len() as u32).to_le_bytes(),
            &hash(self.name.as_bytes()).to_le_bytes(),
            &hash(&header).to_le_bytes(),
            &header,
        ];
        let sections = self.sections.iter().flatten().filter(|it| !it.is_empty()).cloned();
        [start.concat().into()].into_iter().chain(sections).collect()
    }
}

/// Whether some build of Stripewell wrote the object with this `prefix` under this `name`. A copy under
/// another name fails the test.
pub(crate) fn was_written_as(name: &str, prefix: &[u8]) -> bool {
    prefix.starts_with(&MAGIC) && prefix.get(16..24) == Some(&hash(name.as_bytes()).to_le_bytes())
}

/// How many of an object's first bytes [`ObjectHeader::decode`] needs, given at least the prefix.
pub(crate) fn header_bytes(start: &[u8]) -> usize {
    let size = start.get(12..16).and_then(|it| it.try_into().ok()).map_or(0, u32::from_le_bytes);
    PREFIX_BYTES + size as usize
}

impl<T: DeserializeOwned> ObjectHeader<T> {
    /// Reads the header from the first bytes of the object that has this name.
    pub fn decode(name: &str, start: &[u8]) -> Result<Self, ObjectFlaw> {
        let require = |is_sound: bool, flaw| is_sound.then_some(()).ok_or(flaw);
        require(start.iter().zip(MAGIC).all(|(&a, b)| a == b), ObjectFlaw::Foreign)?;
        require(start.len() >= PREFIX_BYTES, ObjectFlaw::Truncated)?;
        require(start[8..12] == FORMAT.to_le_bytes(), ObjectFlaw::UnknownFormat)?;
        require(was_written_as(name, start), ObjectFlaw::Foreign)?;
        let size_bytes = header_bytes(start);
        let header = start.get(PREFIX_BYTES..size_bytes).ok_or(ObjectFlaw::Truncated)?;
        require(start[24..32] == hash(header).to_le_bytes(), ObjectFlaw::Damaged)?;
        let (description, sections) =
            postcard::from_bytes(header).map_err(|_| ObjectFlaw::Damaged)?;
        Ok(Self { description, sections, size_bytes })
    }
}

impl<T> ObjectHeader<T> {
    /// The location of each section.
    pub fn locations(&self) -> impl Iterator<Item = SectionLocation> {
        self.sections.iter().scan(self.size_bytes as u64, |offset, &section| {
            let start = std::mem::replace(offset, *offset + u64::from(section.size_bytes));
            Some(SectionLocation { start, section })
        })
    }

    /// Where a section lies in the object.
    pub fn section_range(&self, index: usize) -> Range<u64> {
        let end_of = |count| {
            let sizes = self.sections.iter().take(count).map(|it| u64::from(it.size_bytes));
            self.size_bytes as u64 + sizes.sum::<u64>()
        };
        end_of(index)..end_of(index + 1)
    }

    /// Checks the bytes that were read for a section.
    pub fn check_section(&self, index: usize, bytes: &[u8]) -> Result<(), ObjectFlaw> {
        self.locations().nth(index).ok_or(ObjectFlaw::Damaged)?.check(bytes)
    }
}

impl SectionLocation {
    pub fn range(self) -> Range<u64> {
        self.start..self.start + u64::from(self.section.size_bytes)
    }

    /// Checks the bytes that were read for the section.
    pub fn check(self, bytes: &[u8]) -> Result<(), ObjectFlaw> {
        if bytes.len() < self.section.size_bytes as usize {
            return Err(ObjectFlaw::Truncated);
        }
        self.check_hash(hash(bytes))
    }

    pub fn check_hash(self, hash: u64) -> Result<(), ObjectFlaw> {
        (hash == self.section.hash).then_some(()).ok_or(ObjectFlaw::Damaged)
    }

    pub fn size_bytes(self) -> u32 {
        self.section.size_bytes
    }
}

fn hash(bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot(bytes)
}

#[cfg(test)]
mod tests {
    use cluster::{MapVersion, NodeId};

    use super::*;
    use crate::{CheckpointRank, LogName};

    /// A backup outlives the release that wrote it.
    #[test]
    fn golden_backup_objects() {
        let (cluster, slots) = (ClusterId(0xc1), SlotSpan { first: 20, last: 39 });
        let log = LogName { node: NodeId(0xa7), began: MapVersion(5) };
        let rank = CheckpointRank { generation: 11, version: MapVersion(9), number: 2 };
        let name = CheckpointName { slots, rank, log, first_segment: 3 };
        assert_eq!(CheckpointName::parse_manifest(&name.manifest(cluster, 77)), Some((name, 77)));
        let entry = ChainEntry {
            chain: 1,
            slots,
            complete_at_us: 80,
            keys: 6,
            has_writes: true,
            stored: Some((name, 77)),
            pending: Some(name),
        };
        let segment = SegmentName { log, number: 4, closed_at_us: 81 };
        let manifest = Manifest { chain: 1, place: 2, parts: 3, last_segment: 4 };
        let objects = [
            NewObject::segment(cluster, segment, [(entry, vec!["del".into(), "tas".into()])]),
            NewObject::part(cluster, name, 2, "spans".into()),
            NewObject::manifest(name.manifest(cluster, 77), manifest),
        ];
        let line =
            |it: &NewObject| format!("{}\n{}\n", it.name, golden::hex(&it.encode().concat()));
        golden::check_stored("backup-objects", &objects.iter().map(line).collect::<String>());
    }
}

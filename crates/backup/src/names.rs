//! The names of a backup's objects. A listing alone tells which checkpoint to take for any slot.
//!
//! ```text
//! CLUSTER/format/FORMAT                nothing, but its name says how to read the rest
//! CLUSTER/checkpoints/CHECKPOINT       a manifest, which is written last
//! CLUSTER/pages/CHECKPOINT/NUMBER      a part of that checkpoint's pages
//! CLUSTER/logs/LOG/NUMBER-TIME         a segment
//! CLUSTER/moments/FROM-POINT-POINT     nothing, but its name says which moments are kept
//! CLUSTER/marks/NUMBER-ROUND-LOG       nothing, but it shows that its node still writes here
//! CLUSTER/marks/beacon                 in a bucket, a mark that one node rewrites every few seconds
//! CLUSTER/doubts/DOUBT                 nothing, but its name says when the clocks were set
//!
//! CHECKPOINT = FIRST_SLOT-LAST_SLOT-RANK-LOG-FIRST_SEGMENT, and in a manifest's name -TIME
//! RANK       = GENERATION-INCARNATION-NUMBER
//! LOG        = NODE-MAP_VERSION
//! ```
//!
//! A lane is named by its slots and never by its place in the map. So a backup can be read with no
//! map, and its slots may be divided differently from one checkpoint to the next.

use std::fmt;
use std::ops::RangeInclusive;

use cluster::{ClusterId, HashSlot, MapVersion, NodeId};
use serde::{Deserialize, Serialize};

use crate::ObjectInfo;

/// Consecutive hash slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SlotSpan {
    /// The first slot.
    pub first: u16,
    /// The last slot, inclusive.
    pub last: u16,
}

/// The log that one node writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogName {
    /// The node.
    pub node: NodeId,
    /// The version of the node's map when it began the log.
    pub began: MapVersion,
}

/// Orders the checkpoints of a slot, whatever the clocks say.
///
/// An owner's incarnation is always older than its successor's. So a replaced owner's checkpoints rank
/// below its successor's, however late it writes them. [backup-ranks-by-map] The version of its present
/// map would not do, since a restored store may give it one that is above its successor's.
///
/// But a backup may also hold the checkpoints of a timeline that the cluster has forgotten, with any
/// incarnations. An owner that finds one above its own takes the next generation, and its successors,
/// who find at least as much, take no lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointRank {
    /// The owner's incarnation, or more if it took more to outrank what the backup had.
    pub generation: u64,
    /// The owner's incarnation: the version of the map that gave it the lane.
    pub version: MapVersion,
    /// How many checkpoints the node had begun before.
    pub number: u64,
}

/// A checkpoint, complete or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointName {
    /// The slots of the lane.
    pub slots: SlotSpan,
    /// The checkpoint's rank.
    pub rank: CheckpointRank,
    /// The log that has the lane's deltas.
    pub log: LogName,
    /// The segment that was open when the checkpoint began. No earlier one is needed.
    pub first_segment: u64,
}

/// One segment of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentName {
    /// The log.
    pub log: LogName,
    /// The segments of a log are numbered from 0, and each is stored before the next is sent.
    pub number: u64,
    /// The Unix time at which the segment was closed.
    pub closed_at_us: u64,
}

impl SlotSpan {
    /// Every slot.
    pub const ALL: Self = Self { first: 0, last: HashSlot::COUNT - 1 };

    /// The slots, as indexes into a table of all slots.
    pub fn indexes(self) -> RangeInclusive<usize> {
        self.first.into()..=self.last.into()
    }

    /// The slots that both spans have, if any.
    pub fn intersection(self, other: Self) -> Option<Self> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(Self { first, last })
    }
}

impl From<RangeInclusive<u16>> for SlotSpan {
    fn from(slots: RangeInclusive<u16>) -> Self {
        Self { first: *slots.start(), last: *slots.end() }
    }
}

impl fmt::Display for SlotSpan {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.first == self.last {
            true => write!(out, "{}", self.first),
            false => write!(out, "{}-{}", self.first, self.last),
        }
    }
}

impl LogName {
    pub(crate) fn folder(self, cluster: ClusterId) -> String {
        format!("{}/{self}", logs_folder(cluster))
    }

    /// The start of the name of a segment, whose time is not known.
    pub(crate) fn segment_prefix(self, cluster: ClusterId, number: u64) -> String {
        format!("{}/{number:012}", self.folder(cluster))
    }

    pub(crate) fn parse_segment(self, name: &str) -> Option<SegmentName> {
        let (number, time) = last_part(name).split_once('-')?;
        Some(SegmentName {
            log: self,
            number: parse_number(number)?,
            closed_at_us: parse_number(time)?,
        })
    }

    /// The segments among some objects of this log's folder, in order, with their sizes.
    pub(crate) fn segments_among(self, objects: &[ObjectInfo]) -> Vec<(SegmentName, u64)> {
        let parse = |it: &ObjectInfo| Some((self.parse_segment(&it.name)?, it.size_bytes));
        let mut segments: Vec<_> = objects.iter().filter_map(parse).collect();
        segments.sort_unstable();
        segments
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (node, began) = text.split_once('-')?;
        let node = NodeId(u64::from_str_radix(node, 16).ok()?);
        Some(Self { node, began: MapVersion(began.parse().ok()?) })
    }
}

impl fmt::Display for LogName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{}", self.node, self.began)
    }
}

impl CheckpointName {
    /// The name of the manifest, if the last page was copied at the Unix time `taken_at_us`.
    pub fn manifest(self, cluster: ClusterId, taken_at_us: u64) -> String {
        format!("{}/{self}-{taken_at_us}", manifests_folder(cluster))
    }

    /// The checkpoint's manifest, its first segment, and its first `parts`. Segments are stored in
    /// order, so a store that has the first has not been emptied of the others.
    pub fn objects(
        self,
        cluster: ClusterId,
        taken_at_us: u64,
        first_closed_at_us: u64,
        parts: u32,
    ) -> Vec<String> {
        let segment = SegmentName {
            log: self.log,
            number: self.first_segment,
            closed_at_us: first_closed_at_us,
        };
        let parts = (0..parts).map(|number| self.part(cluster, number));
        parts.chain([segment.object(cluster), self.manifest(cluster, taken_at_us)]).collect()
    }

    pub(crate) fn parts_folder(self, cluster: ClusterId) -> String {
        format!("{}/{self}", pages_folder(cluster))
    }

    pub(crate) fn part(self, cluster: ClusterId, number: u32) -> String {
        format!("{}/{number:06}", self.parts_folder(cluster))
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (text, first_segment) = text.rsplit_once('-')?;
        let mut fields = text.splitn(6, '-');
        let slots =
            SlotSpan { first: fields.next()?.parse().ok()?, last: fields.next()?.parse().ok()? };
        let mut number = || fields.next()?.parse().ok();
        let (generation, version) = (number()?, MapVersion(number()?));
        let rank = CheckpointRank { generation, version, number: number()? };
        let (log, first_segment) = (LogName::parse(fields.next()?)?, parse_number(first_segment)?);
        let is_valid = slots.intersection(SlotSpan::ALL) == Some(slots);
        is_valid.then_some(Self { slots, rank, log, first_segment })
    }

    /// The checkpoint and the time that a manifest's name gives.
    pub fn parse_manifest(name: &str) -> Option<(Self, u64)> {
        let (checkpoint, time) = last_part(name).rsplit_once('-')?;
        Some((Self::parse(checkpoint)?, parse_number(time)?))
    }
}

impl fmt::Display for CheckpointName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { slots: SlotSpan { first, last }, rank, log, first_segment } = self;
        let CheckpointRank { generation, version, number } = rank;
        write!(out, "{first:05}-{last:05}-{generation}-{version}-{number}-{log}-{first_segment}")
    }
}

impl SegmentName {
    pub(crate) fn object(self, cluster: ClusterId) -> String {
        format!("{}-{}", self.log.segment_prefix(cluster, self.number), self.closed_at_us)
    }
}

/// Every folder that lies directly in a cluster's.
pub(crate) fn folders(cluster: ClusterId) -> [String; 7] {
    [
        format_folder,
        manifests_folder,
        pages_folder,
        logs_folder,
        doubts_folder,
        marks_folder,
        moments_folder,
    ]
    .map(|folder| folder(cluster))
}

pub(crate) fn format_folder(cluster: ClusterId) -> String {
    format!("{cluster}/format")
}

pub(crate) fn manifests_folder(cluster: ClusterId) -> String {
    format!("{cluster}/checkpoints")
}

pub(crate) fn pages_folder(cluster: ClusterId) -> String {
    format!("{cluster}/pages")
}

pub(crate) fn logs_folder(cluster: ClusterId) -> String {
    format!("{cluster}/logs")
}

pub(crate) fn doubts_folder(cluster: ClusterId) -> String {
    format!("{cluster}/doubts")
}

pub(crate) fn marks_folder(cluster: ClusterId) -> String {
    format!("{cluster}/marks")
}

pub(crate) fn moments_folder(cluster: ClusterId) -> String {
    format!("{cluster}/moments")
}

/// A segment's number or a time. One that is so large that adding to it could overflow is nobody's.
fn parse_number(text: &str) -> Option<u64> {
    text.parse().ok().filter(|&it| it < u64::MAX / 2)
}

pub(crate) fn last_part(name: &str) -> &str {
    name.rsplit('/').next().unwrap_or(name)
}

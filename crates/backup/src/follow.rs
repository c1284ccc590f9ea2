//! How a standby follows a backup (journal/3802). Each of its lanes is a copy of the primary's lane for the same slots,
//! byte for byte. It is first read as a restore would read it, and then takes the deltas of that lane's chain.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cluster::ClusterId;
use keyspace::{FormatError, Superblock};
use probes::{Rule, follows_rule};
use stripe::{Geometry, LaneChange, LaneImage, Position};

use crate::catalog::{self, Catalog, ChosenCheckpoint};
use crate::reader::{BackupReader, OpenSegment, flawed};
use crate::segment_index::LogCache;
use crate::{
    BackupError, CheckpointName, LoadedLane, LogName, Mark, ObjectFlaw, ObjectRead, ObjectStore,
    SegmentName, SlotSpan, SlotsError, names,
};

/// One look takes so many segments of a chain at most.
const SEGMENTS_PER_LOOK: usize = 32;

/// How far a lane has got in its chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainCursor {
    /// The chain's latest checkpoint that has been seen, with its time.
    checkpoint: (CheckpointName, u64),
    chain: u64,
    next_segment: u64,
    /// The lane has every delta up to this one.
    position: Position,
    /// The Unix time before which the lane has every acknowledged write, once that is known.
    pub moment_us: Option<u64>,
}

/// A look at what the primary has added to some chains.
#[derive(Clone)]
pub struct LogLook {
    /// The primary.
    pub cluster: ClusterId,
    /// Its lanes' geometry.
    pub geometry: Geometry,
    /// The lanes. Those that come first are served first.
    pub cursors: Vec<ChainCursor>,
    /// Whether to find out if a restore would still take these chains. That takes a listing of every checkpoint.
    pub checks_ranks: bool,
    /// About the most that is read. One lane's part of one segment is read whatever its size.
    pub max_bytes: u64,
}

/// What a [`LogLook`] has found for one lane.
#[derive(Debug)]
pub enum ChainNews {
    /// These changes, which may be none, take the lane to this cursor.
    Changes {
        /// The changes, in order.
        changes: Vec<LaneChange>,
        /// Where the lane then is.
        cursor: ChainCursor,
        /// Whether that is all that the store had of the chain.
        is_all: bool,
    },
    /// A restore would take another chain, or this one has been pruned. The lane must be read again.
    Superseded,
    /// The lane cannot get further.
    Stuck(SlotsError),
}

/// Reads the primary's lane for `slots` as it is, with its cursor.
pub(crate) fn copy_lane(
    reader: BackupReader<'_>,
    geometry: Geometry,
    slots: SlotSpan,
    max_bytes: u32,
) -> Result<LoadedLane, BackupError> {
    let chosen = Catalog::read(reader.store, reader.cluster)?.choose(None);
    let checkpoint = whole_lane(&chosen, slots)?;
    let (image, cache) = (LaneImage::new(geometry, max_bytes), LogCache::default());
    reader.with_lane_and_end(checkpoint, None, image, &cache, |bytes, end| {
        match Superblock::read(bytes) {
            _ if bytes.len() > max_bytes as usize => return Err(BackupError::LaneFull(max_bytes)),
            _ if bytes.is_empty() => {}
            Ok(found) if SlotSpan::from(found.slots()) == slots => {}
            Err(error @ FormatError::UnknownFormat(_)) => {
                return Err(BackupError::OtherBuild(error.to_string()));
            }
            _ => return Err(reader.invalid_lane(checkpoint)),
        }
        // The last segment is looked at again, for its moment.
        let (chain, next_segment, position) = (end.chain, end.last_segment, end.position);
        let cursor = ChainCursor { checkpoint, chain, next_segment, position, moment_us: None };
        Ok(LoadedLane { bytes: bytes.to_vec(), cursor: Some(cursor), ..LoadedLane::default() })
    })
}

/// The checkpoint that a restore would take for `slots`, if they are just one lane of the primary's.
fn whole_lane(
    chosen: &[ChosenCheckpoint],
    slots: SlotSpan,
) -> Result<(CheckpointName, u64), BackupError> {
    let first = catalog::overlapping(chosen, slots).next().expect("every slot has a choice");
    let checkpoint = first.checkpoint.ok_or(BackupError::NoCheckpoint)?;
    let is_whole = (first.slots == slots) && (checkpoint.0.slots == slots);
    is_whole.then_some(checkpoint).ok_or(BackupError::OtherLanes)
}

/// The names that change every few seconds while any node of `cluster` can reach the store, even with no writes.
pub fn signs_of_life(
    store: &dyn ObjectStore,
    cluster: ClusterId,
) -> Result<BTreeSet<String>, BackupError> {
    let logs = Vec::from_iter(catalog::logs(store, cluster)?.into_iter().map(|log| (log, 0)));
    let segments = BackupReader { store, cluster }.segments(&logs)?;
    let last = segments.iter().filter_map(|log| Some(log.last()?.0.object(cluster)));
    let marks = store.list_all(names::marks_folder(cluster))?.into_iter().map(|it| it.name);
    let beacon = Mark::read_beacon(store, cluster)?.map(|mark| mark.name(cluster));
    Ok(last.chain(marks).chain(beacon).collect())
}

/// A chain's part of one segment.
struct Section {
    segment: SegmentName,
    complete_at_us: u64,
    location: crate::object::SectionLocation,
    /// Its bytes, unless they are the next of the look's reads.
    bytes: Option<Bytes>,
}

impl LogLook {
    /// The news for each cursor. All lanes share one listing, one read of headers and one read of deltas, so a look takes
    /// three round trips to a bucket however many lanes there are.
    pub(crate) fn run(&self, store: &dyn ObjectStore) -> Result<Vec<ChainNews>, BackupError> {
        let reader = BackupReader { store, cluster: self.cluster };
        // A manifest is stored after its segments, so it is listed before them.
        let catalog = self.checks_ranks.then(|| Catalog::read(store, self.cluster)).transpose()?;
        let chosen = catalog.map(|it| it.choose(None));
        let logs = self.list_logs(reader)?;
        let new_segments = |cursor: &ChainCursor| {
            let listed = &logs[&cursor.checkpoint.0.log];
            &listed[listed.partition_point(|it| it.0.number < cursor.next_segment)..]
        };
        let wanted =
            self.cursors.iter().flat_map(|it| new_segments(it).iter().take(SEGMENTS_PER_LOOK));
        let wanted = Vec::from_iter(BTreeSet::from_iter(wanted.copied()));
        let opened =
            BTreeMap::from_iter(wanted.iter().map(|it| it.0).zip(reader.open_segments(&wanted)?));

        let (mut reads, mut plans) = (Vec::new(), Vec::new());
        for mut cursor in self.cursors.iter().copied() {
            let listed = new_segments(&cursor);
            plans.push(
                match chosen.as_deref().map(|it| is_superseded(reader, &mut cursor, listed, it)) {
                    Some(Ok(true)) => Ok(None),
                    Some(Err(error)) => Err(error),
                    _ => {
                        self.plan(cursor, listed, &opened, &mut reads).map(|it| Some((cursor, it)))
                    }
                },
            );
        }
        let mut fetched = store.get(&reads)?.into_iter();
        let mut news = Vec::new();
        for (plan, asked) in plans.into_iter().zip(&self.cursors) {
            let found = plan.and_then(|plan| {
                let Some((cursor, (mut sections, is_all))) = plan else {
                    return Ok(ChainNews::Superseded);
                };
                for section in sections.iter_mut().filter(|it| it.bytes.is_none()) {
                    section.bytes = fetched.next().expect("each read has an answer");
                }
                self.changes_in(cursor, sections, is_all)
            });
            news.push(
                found.unwrap_or_else(|it| ChainNews::Stuck(it.in_slots(asked.checkpoint.0.slots))),
            );
        }
        Ok(news)
    }

    fn list_logs(
        &self,
        reader: BackupReader<'_>,
    ) -> Result<BTreeMap<LogName, Vec<(SegmentName, u64)>>, BackupError> {
        let mut firsts = BTreeMap::new();
        for cursor in &self.cursors {
            let first = firsts.entry(cursor.checkpoint.0.log).or_insert(u64::MAX);
            *first = cursor.next_segment.min(*first);
        }
        let firsts = Vec::from_iter(firsts);
        Ok(firsts.iter().map(|it| it.0).zip(reader.segments(&firsts)?).collect())
    }

    /// The sections that a lane is to take now, and whether they are all. Adds those that are not at hand to `reads`.
    /// A flaw is an error only once the lane has taken all that comes before it.
    fn plan(
        &self,
        cursor: ChainCursor,
        listed: &[(SegmentName, u64)],
        opened: &BTreeMap<SegmentName, Result<OpenSegment, BackupError>>,
        reads: &mut Vec<ObjectRead>,
    ) -> Result<(Vec<Section>, bool), BackupError> {
        let mut read_bytes: u64 = reads.iter().map(|read| read.max_bytes).sum();
        let mut sections = Vec::new();
        for (&(segment, size_bytes), number) in listed.iter().zip(cursor.next_segment..) {
            let Some(open) = opened.get(&segment).filter(|_| sections.len() < SEGMENTS_PER_LOOK)
            else {
                return Ok((sections, false));
            };
            let name = segment.object(self.cluster);
            let found = match open {
                _ if segment.number != number => Err(flawed(
                    &segment.log.segment_prefix(self.cluster, number),
                    ObjectFlaw::Missing,
                )),
                Err(error) => Err(error.clone()),
                Ok(OpenSegment { header, start }) => {
                    let mut chains = header.description.iter().zip(header.locations());
                    match chains.find(|(entry, _)| entry.chain == cursor.chain) {
                        // The chain has ended.
                        None => return Ok((sections, true)),
                        Some((_, it)) if it.range().end > size_bytes => {
                            Err(flawed(&name, ObjectFlaw::Truncated))
                        }
                        Some((entry, location)) => Ok((entry.complete_at_us, location, start)),
                    }
                }
            };
            let (complete_at_us, location, start) = match found {
                Ok(found) => found,
                Err(error) if sections.is_empty() => return Err(error),
                Err(_) => return Ok((sections, false)),
            };
            let (range, max_bytes) = (location.range(), location.size_bytes().into());
            let bytes = match range.end as usize {
                _ if range.is_empty() => Some(Bytes::new()),
                end if end <= start.len() => Some(start.slice(range.start as usize..end)),
                _ if (read_bytes > 0) && (read_bytes + max_bytes > self.max_bytes) => {
                    return Ok((sections, false));
                }
                _ => {
                    read_bytes += max_bytes;
                    reads.push(ObjectRead { name, range: Some(range), max_bytes });
                    None
                }
            };
            sections.push(Section { segment, complete_at_us, location, bytes });
        }
        Ok((sections, true))
    }

    fn changes_in(
        &self,
        mut cursor: ChainCursor,
        sections: Vec<Section>,
        is_all: bool,
    ) -> Result<ChainNews, BackupError> {
        let mut changes = Vec::new();
        for Section { segment, complete_at_us, location, bytes } in sections {
            let flaw = |flaw| flawed(&segment.object(self.cluster), flaw);
            let log = bytes.ok_or_else(|| flaw(ObjectFlaw::Missing))?;
            location.check(&log).map_err(flaw)?;
            let added =
                LaneChange::add_log(&mut changes, &log, &mut cursor.position, &self.geometry);
            added.map_err(|_| flaw(ObjectFlaw::InvalidLane))?;
            (cursor.next_segment, cursor.moment_us) = (segment.number + 1, Some(complete_at_us));
        }
        Ok(ChainNews::Changes { changes, cursor, is_all })
    }
}

/// Whether a restore would no longer read what the lane has. Notes a later checkpoint of the lane's own chain.
///
/// A replaced owner's chain simply ends, or even goes on, so only the checkpoints tell. [standby-follows-rank]
fn is_superseded(
    reader: BackupReader<'_>,
    cursor: &mut ChainCursor,
    listed: &[(SegmentName, u64)],
    chosen: &[ChosenCheckpoint],
) -> Result<bool, BackupError> {
    let (known, _) = cursor.checkpoint;
    for choice in catalog::overlapping(chosen, known.slots) {
        // The store has been emptied or set back, and so cannot show what the lane lacks. The lane does not go back.
        let Some(checkpoint @ (name, _)) = choice.checkpoint.filter(|it| it.0.rank >= known.rank)
        else {
            return Err(flawed(
                &known.manifest(reader.cluster, cursor.checkpoint.1),
                ObjectFlaw::Missing,
            ));
        };
        if name == known || !follows_rule(Rule::StandbyFollowsRank) {
            continue;
        }
        let is_same_lane = (name.log, name.slots) == (known.log, known.slots);
        if !is_same_lane || (reader.manifest(checkpoint)?.chain != cursor.chain) {
            return Ok(true);
        }
        cursor.checkpoint = checkpoint;
    }
    // Only what is before the chain's latest checkpoint is ever pruned.
    let is_missed = |(it, number): (&(SegmentName, u64), u64)| it.0.number != number;
    let has_gap = listed.is_empty() || listed.iter().zip(cursor.next_segment..).any(is_missed);
    Ok(has_gap && (cursor.next_segment < cursor.checkpoint.0.first_segment))
}

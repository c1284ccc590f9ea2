//! Reads one lane back: a checkpoint's pages, and then its chain's deltas.

use bytes::Bytes;
use cluster::{ClusterId, HashSlot};
use serde::de::DeserializeOwned;
use stripe::{ImageError, LaneImage};

use crate::object::{self, ObjectHeader, SectionLocation};
use crate::pieces::PieceReader;
use crate::segment_index::{LogCache, SegmentIndex, SegmentIndexCache};
use crate::{
    BackupError, ChainEntry, CheckpointName, LogName, Manifest, ObjectFlaw, ObjectInfo, ObjectRead,
    ObjectStore, SegmentName,
};

/// How many objects are requested at once. A part is large, and a lane's share of a segment small.
const PARTS_AT_ONCE: usize = 4;
const SEGMENTS_AT_ONCE: usize = 64;
/// The first read of a segment. It covers the header unless the node has some hundreds of lanes.
const HEADER_READ_BYTES: u64 = 16 << 10;
/// No true manifest is longer.
const MAX_MANIFEST_BYTES: u64 = 4 << 10;
/// No true header is longer, even with an entry for each slot.
pub(crate) const MAX_HEADER_BYTES: u64 = 4 << 20;
/// No true part is half as long. As much of a log is read at once, and the rest in pieces.
const MAX_WHOLE_READ_BYTES: u64 = 32 << 20;

/// Reads the objects of one cluster's backup.
#[derive(Clone, Copy)]
pub(crate) struct BackupReader<'a> {
    pub store: &'a dyn ObjectStore,
    pub cluster: ClusterId,
}

/// A segment whose header has been read.
pub(crate) struct OpenSegment {
    start: Bytes,
    pub header: ObjectHeader<Vec<ChainEntry>>,
}

/// A segment's index, with its first bytes if they had to be read.
type IndexedSegment = (SegmentIndex, Bytes);

/// One chain's part of a segment.
struct ChainSection {
    name: String,
    /// The size of the whole segment.
    size_bytes: u64,
    /// As many of the segment's first bytes as are at hand.
    start: Bytes,
    location: SectionLocation,
}

/// Where a section's bytes come from.
enum SectionSource {
    AtHand(Bytes),
    /// The next of a batch's reads, which begins at this offset of the segment.
    Read {
        segment: SegmentName,
        index: SegmentIndex,
        offset: u64,
    },
    /// The batch has no room for them.
    Later,
}

/// One chain's deltas in a segment.
enum ChainLog {
    Checked(Bytes),
    /// There was no room to read them with the others.
    Unread(ChainSection),
}

/// The segments that a restore from one checkpoint may need.
pub(crate) struct SegmentRun<'a> {
    /// Consecutive segments from the checkpoint's first, with their sizes.
    pub segments: &'a [(SegmentName, u64)],
    /// The error for the next segment, if that was stored and is gone. It matters only to a chain
    /// that is still in the last of `segments`.
    pub gap: Option<BackupError>,
}

impl BackupReader<'_> {
    /// Shows `visit` the bytes of a checkpoint's lane, with the writes that were saved by `until_us`.
    /// They are put together in `image`.
    pub fn with_lane<T>(
        self,
        (name, taken_at_us): (CheckpointName, u64),
        until_us: Option<u64>,
        mut image: LaneImage,
        cache: &LogCache,
        visit: impl FnOnce(&[u8]) -> Result<T, BackupError>,
    ) -> Result<T, BackupError> {
        let manifest = self.manifest((name, taken_at_us))?;
        let invalid = |error| match error {
            ImageError::Malformed => self.invalid_lane((name, taken_at_us)),
            ImageError::TooLarge => BackupError::LogTooWide,
        };
        for first in (0..manifest.parts).step_by(PARTS_AT_ONCE) {
            let numbers = (first..manifest.parts).take(PARTS_AT_ONCE);
            let names: Vec<_> = numbers.map(|it| name.part(self.cluster, it)).collect();
            for (name, (header, bytes)) in names.iter().zip(self.whole_objects::<()>(&names)?) {
                let spans = &bytes[header.section_range(0).start as usize..];
                header.check_section(0, spans).map_err(|flaw| flawed(name, flaw))?;
                image.add_spans(spans).map_err(invalid)?;
            }
        }

        let listed = self.segments(&[(name.log, name.first_segment)])?.concat();
        let run = self.segment_run(name, manifest, &listed, until_us)?;
        'chain: {
            for batch in run.segments.chunks(SEGMENTS_AT_ONCE) {
                let (logs, error) = self.chain_logs(batch, manifest.chain, cache)?;
                for log in &logs {
                    if self.replay(log, &mut image, until_us.unwrap_or(u64::MAX), invalid)? {
                        break 'chain;
                    }
                }
                error.map_or(Ok(()), Err)?;
                if logs.len() < batch.len() {
                    break 'chain;
                }
            }
            run.gap.map_or(Ok(()), Err)?;
        }
        visit(image.verified_bytes(manifest.place).map_err(invalid)?)
    }

    /// Returns whether the log has gone beyond `until_us`.
    fn replay(
        self,
        log: &ChainLog,
        image: &mut LaneImage,
        until_us: u64,
        invalid: impl Fn(ImageError) -> BackupError,
    ) -> Result<bool, BackupError> {
        let ChainSection { name, location, .. } = match log {
            ChainLog::Checked(log) => return image.replay(log, until_us).map_err(invalid),
            ChainLog::Unread(section) => section,
        };
        image.begin_log(location.size_bytes());
        PieceReader::new(self.store, name, location.range()).with_section(*location, |section| {
            let mut unreplayed = Vec::new();
            loop {
                let piece = section.next_piece(usize::MAX)?;
                unreplayed.extend_from_slice(&piece);
                let mut rest = &unreplayed[..];
                let has_stopped = image.replay_piece(&mut rest, until_us).map_err(&invalid)?;
                if has_stopped || piece.is_empty() {
                    return Ok(has_stopped);
                }
                unreplayed.drain(..unreplayed.len() - rest.len());
            }
        })
    }

    pub fn invalid_lane(self, (name, taken_at_us): (CheckpointName, u64)) -> BackupError {
        flawed(&name.manifest(self.cluster, taken_at_us), ObjectFlaw::InvalidLane)
    }

    pub fn manifest(self, checkpoint: (CheckpointName, u64)) -> Result<Manifest, BackupError> {
        self.manifests(&[checkpoint])?.remove(0)
    }

    /// Reads manifests. The outer error is the store's, and an inner one is a manifest's.
    pub fn manifests(
        self,
        checkpoints: &[(CheckpointName, u64)],
    ) -> Result<Vec<Result<Manifest, BackupError>>, BackupError> {
        let names = checkpoints.iter().map(|&(name, time)| name.manifest(self.cluster, time));
        let reads: Vec<_> = names.map(|name| whole(name, MAX_MANIFEST_BYTES)).collect();
        let decode = |(read, bytes): (&ObjectRead, _)| Ok(decode(&read.name, bytes)?.0.description);
        Ok(reads.iter().zip(self.store.get(&reads)?).map(decode).collect())
    }

    /// Lists the segments of some logs, each from a number on, in order and with their sizes.
    pub fn segments(
        self,
        logs: &[(LogName, u64)],
    ) -> Result<Vec<Vec<(SegmentName, u64)>>, BackupError> {
        let lists = self.list_logs(logs)?;
        Ok(logs.iter().zip(lists).map(|((log, _), list)| log.segments_among(&list)).collect())
    }

    /// Like [`Self::segments`], but gives every object, whatever its name.
    pub fn list_logs(self, logs: &[(LogName, u64)]) -> Result<Vec<Vec<ObjectInfo>>, BackupError> {
        let folder = |&(log, first): &(LogName, u64)| {
            (log.folder(self.cluster), log.segment_prefix(self.cluster, first))
        };
        let folders: Vec<_> = logs.iter().map(folder).collect();
        let mut lists = self.store.list(&folders)?;
        // A directory that is listed while it is being written may show a new file and miss the one
        // before it. A second listing cannot miss what was there before it began.
        for ((log, _), (list, folder)) in logs.iter().zip(lists.iter_mut().zip(folders)) {
            let segments = log.segments_among(list);
            if segments.windows(2).any(|pair| pair[0].0.number + 1 < pair[1].0.number) {
                let last = segments[segments.len() - 1].0.object(self.cluster);
                *list = self.store.list(&[folder])?.concat();
                list.retain(|object| object.name <= last);
            }
        }
        Ok(lists)
    }

    /// Picks the segments for a checkpoint out of a listing of its log.
    pub fn segment_run<'s>(
        self,
        name: CheckpointName,
        manifest: Manifest,
        listed: &'s [(SegmentName, u64)],
        until_us: Option<u64>,
    ) -> Result<SegmentRun<'s>, BackupError> {
        let listed = &listed[listed.partition_point(|it| it.0.number < name.first_segment)..];
        let is_consecutive = |(it, number): &(&(SegmentName, u64), u64)| it.0.number == *number;
        let count = listed.iter().zip(name.first_segment..).take_while(is_consecutive).count();
        let next = name.first_segment + count as u64;
        let missing = flawed(&name.log.segment_prefix(self.cluster, next), ObjectFlaw::Missing);
        if next <= manifest.last_segment.max(name.first_segment) {
            return Err(missing);
        }
        let is_last_needed = |(it, _): &(SegmentName, u64)| {
            it.number >= manifest.last_segment && until_us.is_some_and(|at| it.closed_at_us > at)
        };
        Ok(match listed[..count].iter().position(is_last_needed) {
            Some(last) => SegmentRun { segments: &listed[..=last], gap: None },
            None => SegmentRun {
                segments: &listed[..count],
                gap: (count < listed.len()).then_some(missing),
            },
        })
    }

    /// Reads segments' headers. The outer error is the store's, and an inner one is a segment's.
    pub fn open_segments(
        self,
        segments: &[(SegmentName, u64)],
    ) -> Result<Vec<Result<OpenSegment, BackupError>>, BackupError> {
        let read_start = |&(name, size_bytes): &(SegmentName, u64), wanted: u64| ObjectRead {
            name: name.object(self.cluster),
            range: (wanted < size_bytes).then_some(0..wanted),
            max_bytes: wanted.min(MAX_HEADER_BYTES),
        };
        let reads: Vec<_> = segments.iter().map(|it| read_start(it, HEADER_READ_BYTES)).collect();
        let mut opened = Vec::new();
        for (segment, mut start) in segments.iter().zip(self.store.get(&reads)?) {
            let needed = start.as_ref().map_or(0, |it| object::header_bytes(it)) as u64;
            if needed > HEADER_READ_BYTES {
                start = self.store.get(&[read_start(segment, needed)])?.remove(0);
            }
            let name = segment.0.object(self.cluster);
            opened.push(decode(&name, start).and_then(|(header, start)| {
                let segment = OpenSegment { start, header };
                let lanes =
                    segment.header.description.len().max(segment.header.locations().count());
                (lanes <= HashSlot::COUNT.into())
                    .then_some(segment)
                    .ok_or_else(|| flawed(&name, ObjectFlaw::Damaged))
            }));
        }
        Ok(opened)
    }

    /// A chain's deltas in each of some segments, as far as the chain goes or a segment is flawed.
    /// The flaw is returned apart, since a restore to an earlier moment may not get that far.
    fn chain_logs(
        self,
        segments: &[(SegmentName, u64)],
        chain: u64,
        cache: &LogCache,
    ) -> Result<(Vec<ChainLog>, Option<BackupError>), BackupError> {
        let (mut sections, mut reads, mut error) = (Vec::new(), Vec::new(), None);
        let mut total_bytes = 0;
        let indexes = self.indexes(segments, &cache.indexes)?;
        for (&(segment, size_bytes), indexed) in segments.iter().zip(indexes) {
            let Ok((index, start)) = indexed.map_err(|flaw| error = Some(flaw)) else { break };
            let Some(own) = index.find(chain) else { break };
            cache.sections.offer(segment, &index, chain, 0, &start);
            let name = segment.object(self.cluster);
            let section = ChainSection { name, size_bytes, start, location: own.location };
            let source = match cache.sections.get(segment, chain) {
                Some(bytes) => SectionSource::AtHand(bytes),
                None if !section.needs_read() => SectionSource::AtHand(section.bytes_in_start()),
                None => {
                    let mut range = cache.sections.widen((segment, size_bytes), &index, &own);
                    if total_bytes + range.end - range.start > MAX_WHOLE_READ_BYTES {
                        range = own.location.range();
                    }
                    let (offset, max_bytes) = (range.start, range.end - range.start);
                    total_bytes += max_bytes;
                    if total_bytes <= MAX_WHOLE_READ_BYTES {
                        reads.push(ObjectRead {
                            name: section.name.clone(),
                            range: Some(range),
                            max_bytes,
                        });
                        SectionSource::Read { segment, index, offset }
                    } else {
                        SectionSource::Later
                    }
                }
            };
            sections.push((section, source));
        }
        let mut fetched = self.store.get(&reads)?.into_iter();
        let mut logs = Vec::new();
        for (section, source) in sections {
            let bytes = match source {
                SectionSource::AtHand(bytes) => Ok(bytes),
                SectionSource::Read { segment, index, offset } => {
                    let bytes = fetched.next().expect("each read has an answer");
                    bytes.ok_or(ObjectFlaw::Missing).map(|bytes| {
                        cache.sections.offer(segment, &index, chain, offset, &bytes);
                        section.bytes_among(offset, &bytes)
                    })
                }
                SectionSource::Later => {
                    logs.push(ChainLog::Unread(section));
                    continue;
                }
            };
            match bytes.and_then(|it| section.location.check(&it).map(|()| it)) {
                Ok(log) => logs.push(ChainLog::Checked(log)),
                Err(flaw) => return Ok((logs, Some(flawed(&section.name, flaw)))),
            }
        }
        Ok((logs, error))
    }

    /// Reads the headers that are not in `cache`. The errors are as for [`Self::open_segments`].
    fn indexes(
        self,
        segments: &[(SegmentName, u64)],
        cache: &SegmentIndexCache,
    ) -> Result<Vec<Result<IndexedSegment, BackupError>>, BackupError> {
        let cached: Vec<_> = segments.iter().map(|&it| (it, cache.get(it.0))).collect();
        let unknown: Vec<_> = cached.iter().filter(|it| it.1.is_none()).map(|it| it.0).collect();
        let mut opened = self.open_segments(&unknown)?.into_iter();
        let indexes = cached.into_iter().map(|((name, _), cached)| {
            if let Some(index) = cached {
                return Ok((index, Bytes::new()));
            }
            let OpenSegment { start, header } = opened.next().expect("each has an answer")?;
            let index = SegmentIndex::new(&header);
            cache.insert(name, &index);
            Ok((index, start))
        });
        Ok(indexes.collect())
    }

    pub fn whole_objects<T: DeserializeOwned>(
        self,
        names: &[String],
    ) -> Result<Vec<(ObjectHeader<T>, Bytes)>, BackupError> {
        let reads: Vec<_> =
            names.iter().map(|name| whole(name.clone(), MAX_WHOLE_READ_BYTES)).collect();
        names.iter().zip(self.store.get(&reads)?).map(|(name, it)| decode(name, it)).collect()
    }
}

impl ChainSection {
    /// A section needs no read if it is empty, is cut off, or came with the header.
    fn needs_read(&self) -> bool {
        let range = self.location.range();
        !range.is_empty() && range.end > self.start.len() as u64 && range.end <= self.size_bytes
    }

    /// As much of the section as came with the header.
    fn bytes_in_start(&self) -> Bytes {
        self.bytes_among(0, &self.start)
    }

    /// As much of the section as is among the `bytes` at `offset`, which is not beyond its start.
    fn bytes_among(&self, offset: u64, bytes: &Bytes) -> Bytes {
        let range = self.location.range();
        let [start, end] =
            [range.start, range.end].map(|it| bytes.len().min((it - offset) as usize));
        bytes.slice(start..end)
    }
}

fn whole(name: String, max_bytes: u64) -> ObjectRead {
    ObjectRead { name, range: None, max_bytes }
}

fn decode<T: DeserializeOwned>(
    name: &str,
    bytes: Option<Bytes>,
) -> Result<(ObjectHeader<T>, Bytes), BackupError> {
    let bytes = bytes.ok_or_else(|| flawed(name, ObjectFlaw::Missing))?;
    Ok((ObjectHeader::decode(name, &bytes).map_err(|flaw| flawed(name, flaw))?, bytes))
}

pub(crate) fn flawed(name: &str, flaw: ObjectFlaw) -> BackupError {
    BackupError::Object(name.to_owned(), flaw)
}

#[cfg(test)]
mod tests {
    use cluster::{MapVersion, NodeId};

    use super::*;
    use crate::{CheckpointRank, MemoryStore, NewObject, SlotSpan};

    /// Each batch has one delta, of no extents, which sets the lane's length to its label.
    #[test]
    fn a_log_that_is_read_in_pieces_is_replayed_as_far_as_was_asked_and_checked_to_its_end() {
        let batch = |label: u32| [label, 0, label, 0, 8, label, 0].map(u32::to_le_bytes).concat();
        let object =
            NewObject::new("log".into(), &(), vec![Vec::from_iter((1..=900).flat_map(batch))]);
        let (store, mut bytes) = (MemoryStore::default(), object.encode().concat());
        let location =
            ObjectHeader::<()>::decode("log", &bytes).unwrap().locations().next().unwrap();
        let (name, size_bytes, start) = ("log".to_owned(), bytes.len() as u64, Bytes::new());
        let log = ChainLog::Unread(ChainSection { name, size_bytes, start, location });
        let replay = |bytes: &[u8], until_us| {
            store.put("log", vec![bytes.to_vec().into()]).unwrap();
            let mut image = LaneImage::new(stripe::Geometry::REAL, 0);
            image.add_spans(&[0; 20]).unwrap();
            let reader = BackupReader { store: &store, cluster: ClusterId(1) };
            let has_stopped =
                reader.replay(&log, &mut image, until_us, |_| BackupError::NoCheckpoint)?;
            Ok((has_stopped, image.verified_bytes(0).unwrap().len()))
        };
        assert_eq!([replay(&bytes, 500), replay(&bytes, 900)], [Ok((true, 500)), Ok((false, 900))]);
        *bytes.last_mut().unwrap() ^= 1;
        assert_eq!(replay(&bytes, 500), Err(flawed("log", ObjectFlaw::Damaged)));
    }

    #[test]
    fn a_segments_header_is_read_once_and_each_section_is_still_checked() {
        let (store, cluster) = (MemoryStore::default(), ClusterId(1));
        let log = LogName { node: NodeId(1), began: MapVersion(1) };
        let name = SegmentName { log, number: 0, closed_at_us: 1 };
        let entry = |chain| ChainEntry {
            chain,
            slots: SlotSpan::ALL,
            complete_at_us: 1,
            keys: 1,
            has_writes: true,
            stored: None,
            pending: None,
        };
        let lanes =
            (0..).map(entry).zip(["first", "second", "third"].map(|it| vec![Bytes::from(it)]));
        let mut bytes = NewObject::segment(cluster, name, lanes).encode().concat();
        let (size, cache) = (bytes.len(), LogCache::default());
        let read = |bytes: &[u8], chain| {
            store.put(&name.object(cluster), vec![bytes.to_vec().into()]).unwrap();
            let reader = BackupReader { store: &store, cluster };
            let (logs, error) = reader.chain_logs(&[(name, size as u64)], chain, &cache).unwrap();
            let [ChainLog::Checked(log)] = &logs[..] else { return None };
            error.is_none().then(|| log.to_vec())
        };
        assert_eq!(read(&bytes, 0).unwrap(), b"first");

        bytes[0] ^= 1;
        bytes[size - 1] ^= 1;
        assert_eq!(read(&bytes, 1).unwrap(), b"second");
        assert_eq!(read(&bytes, 2), None);
        cache.clear();
        assert_eq!(read(&bytes, 1), None);
    }

    #[test]
    fn a_segment_is_read_once_for_all_the_lanes_that_are_expected_and_have_room() {
        let (store, cluster) = (MemoryStore::default(), ClusterId(1));
        let log = LogName { node: NodeId(1), began: MapVersion(1) };
        let name = SegmentName { log, number: 5, closed_at_us: 1 };
        let slots = |chain: u64| SlotSpan { first: chain as u16, last: chain as u16 };
        let deltas = |chain: u64| Bytes::from(vec![chain as u8; 20_000]);
        let lane = |chain| {
            let (stored, pending) = (None, None);
            let slots = slots(chain);
            let entry = ChainEntry {
                chain,
                slots,
                complete_at_us: 1,
                keys: 1,
                has_writes: true,
                stored,
                pending,
            };
            (entry, vec![deltas(chain)])
        };
        let checkpoint = |(chain, first_segment)| {
            let rank = CheckpointRank { generation: 0, version: MapVersion(1), number: chain };
            CheckpointName { slots: slots(chain), rank, log, first_segment }
        };
        let object = NewObject::segment(cluster, name, (0..6).map(lane)).encode();
        let segments = [(name, object.concat().len() as u64)];
        let (reader, cache) = (BackupReader { store: &store, cluster }, LogCache::default());
        let is_read = |chain| {
            let (logs, _) = reader.chain_logs(&segments, chain, &cache).unwrap();
            matches!(&logs[..], [ChainLog::Checked(log)] if *log == deltas(chain))
        };
        // The checkpoint of chain 1 is later than the segment, and there is room for only three sections.
        let expected = [(0, 5), (1, 6), (2, 0), (3, 0), (4, 0), (5, 0)];
        cache.sections.expect(expected.map(checkpoint).to_vec(), 70_000);
        store.put(&name.object(cluster), object).unwrap();
        assert!(is_read(2));
        store.delete(vec![name.object(cluster)]).unwrap();
        assert_eq!([0, 1, 3, 4, 5].map(is_read), [true, false, true, true, false]);
        cache.sections.expect(vec![checkpoint((4, 0))], 70_000);
        assert_eq!([3, 4].map(is_read), [false, true]);
    }
}

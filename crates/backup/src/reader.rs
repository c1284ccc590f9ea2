//! Reads one lane back: a checkpoint's pages, and then its chain's deltas.

use bytes::Bytes;
use cluster::ClusterId;
use serde::de::DeserializeOwned;
use stripe::{Geometry, LaneImage};

use crate::object::{self, ObjectHeader};
use crate::{
    BackupError, ChainEntry, CheckpointName, LogName, Manifest, ObjectFlaw, ObjectRead,
    ObjectStore, SegmentName,
};

/// How many objects are requested at once. A part is large, and a lane's share of a segment small.
const PARTS_AT_ONCE: usize = 4;
const SEGMENTS_AT_ONCE: usize = 64;
/// The first read of a segment. It covers the header unless the node has some hundreds of lanes.
const HEADER_READ_BYTES: u64 = 16 << 10;

/// Reads the objects of one cluster's backup.
#[derive(Clone, Copy)]
pub(crate) struct BackupReader<'a> {
    pub store: &'a dyn ObjectStore,
    pub cluster: ClusterId,
}

/// A segment whose header has been read.
pub(crate) struct OpenSegment {
    name: String,
    size_bytes: u64,
    start: Bytes,
    pub header: ObjectHeader<Vec<ChainEntry>>,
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
    pub fn with_lane<T>(
        self,
        (name, taken_at_us): (CheckpointName, u64),
        until_us: Option<u64>,
        geometry: Geometry,
        visit: impl FnOnce(&[u8]) -> Result<T, BackupError>,
    ) -> Result<T, BackupError> {
        let manifest = self.manifest((name, taken_at_us))?;
        let invalid = |_| self.invalid_lane((name, taken_at_us));
        let mut image = LaneImage::new(geometry);
        let parts: Vec<_> = (0..manifest.parts).map(|it| name.part(self.cluster, it)).collect();
        for names in parts.chunks(PARTS_AT_ONCE) {
            for (name, (header, bytes)) in names.iter().zip(self.whole_objects::<()>(names)?) {
                let spans = &bytes[header.section_range(0).start as usize..];
                header.check_section(0, spans).map_err(|flaw| flawed(name, flaw))?;
                image.add_spans(spans).map_err(invalid)?;
            }
        }

        let listed = self.segments(&[(name.log, name.first_segment)])?.concat();
        let run = self.segment_run(name, manifest, &listed, until_us)?;
        'chain: {
            for batch in run.segments.chunks(SEGMENTS_AT_ONCE) {
                let (logs, error) = self.chain_logs(batch, manifest.chain)?;
                for log in &logs {
                    if image.replay(log, until_us.unwrap_or(u64::MAX)).map_err(invalid)? {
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
        let reads =
            checkpoints.iter().map(|&(name, time)| whole(name.manifest(self.cluster, time)));
        let reads: Vec<_> = reads.collect();
        let decode = |(read, bytes): (&ObjectRead, _)| Ok(decode(&read.name, bytes)?.0.description);
        Ok(reads.iter().zip(self.store.get(&reads)?).map(decode).collect())
    }

    /// Lists the segments of some logs, each from a number on, in order and with their sizes.
    pub fn segments(
        self,
        logs: &[(LogName, u64)],
    ) -> Result<Vec<Vec<(SegmentName, u64)>>, BackupError> {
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
        Ok(logs.iter().zip(lists).map(|((log, _), list)| log.segments_among(&list)).collect())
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
        if next <= manifest.last_segment {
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
        };
        let reads: Vec<_> = segments.iter().map(|it| read_start(it, HEADER_READ_BYTES)).collect();
        let mut opened = Vec::new();
        for (segment, mut start) in segments.iter().zip(self.store.get(&reads)?) {
            let needed = start.as_ref().map_or(0, |it| object::header_bytes(it)) as u64;
            if needed > HEADER_READ_BYTES {
                start = self.store.get(&[read_start(segment, needed)])?.remove(0);
            }
            let (name, size_bytes) = (segment.0.object(self.cluster), segment.1);
            let decoded = decode(&name, start);
            opened.push(decoded.map(|(header, start)| OpenSegment {
                name,
                size_bytes,
                start,
                header,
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
    ) -> Result<(Vec<Bytes>, Option<BackupError>), BackupError> {
        let (mut sections, mut error) = (Vec::new(), None);
        for opened in self.open_segments(segments)? {
            let Ok(segment) = opened.map_err(|flaw| error = Some(flaw)) else { break };
            let entries = &segment.header.description;
            let Some(index) = entries.iter().position(|it| it.chain == chain) else { break };
            sections.push((segment, index));
        }
        let reads = sections.iter().filter_map(|(segment, index)| segment.read_for(*index));
        let mut fetched = self.store.get(&reads.collect::<Vec<_>>())?.into_iter();
        let mut logs = Vec::new();
        for (segment, index) in sections {
            let bytes = match segment.read_for(index) {
                Some(_) => fetched.next().flatten().ok_or(ObjectFlaw::Missing),
                None => Ok(segment.section_in_start(index)),
            };
            match bytes.and_then(|it| segment.header.check_section(index, &it).map(|()| it)) {
                Ok(log) => logs.push(log),
                Err(flaw) => return Ok((logs, Some(flawed(&segment.name, flaw)))),
            }
        }
        Ok((logs, error))
    }

    pub fn whole_objects<T: DeserializeOwned>(
        self,
        names: &[String],
    ) -> Result<Vec<(ObjectHeader<T>, Bytes)>, BackupError> {
        let reads: Vec<_> = names.iter().cloned().map(whole).collect();
        names.iter().zip(self.store.get(&reads)?).map(|(name, it)| decode(name, it)).collect()
    }
}

impl OpenSegment {
    /// The read that a section needs, unless it is empty, cut off, or came with the header.
    fn read_for(&self, index: usize) -> Option<ObjectRead> {
        let range = self.header.section_range(index);
        let is_needed = !range.is_empty() && range.end > self.start.len() as u64;
        (is_needed && range.end <= self.size_bytes)
            .then(|| ObjectRead { name: self.name.clone(), range: Some(range) })
    }

    /// As much of a section as came with the header.
    fn section_in_start(&self, index: usize) -> Bytes {
        let range = self.header.section_range(index);
        let [start, end] = [range.start, range.end].map(|it| self.start.len().min(it as usize));
        self.start.slice(start..end)
    }
}

fn whole(name: String) -> ObjectRead {
    ObjectRead { name, range: None }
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

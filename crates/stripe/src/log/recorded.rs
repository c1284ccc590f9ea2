//! How a returning holder takes in a recording, from either of its two copies.
//!
//! Both recorders have every saved write, but they may differ in the unsaved deltas at either end: in their seams, and
//! in their tails. And the one that is being read may be lost halfway, with its whole zone. The holder's pages are then
//! of two ages:
//!
//! ```text
//! |<------ as of that recorder's tails ------>|<------ as of its seams ------>|
//! 0                                      taken_pages
//! ```
//!
//! The holder's streams have those tails, and it keeps those seams as a seam of its own. So it can align each part
//! with the other recorder, in one commit, and go on from the same page [realign-with-twin]. To begin a recording is
//! the same step, with no page taken yet and the holder's own tails for seams.

use probes::{RarePath, reach};

use super::{ALL_PAGES, LaneLog, Seam, StreamLog};
use crate::delta::{self, DeltaBuilder, Plane};
use crate::pages::{CHECKSUM_BYTES, LanePages};
use crate::region::Need;
use crate::tail::{StreamGap, StreamTail};
use crate::{Geometry, LayerSource, UndoLog};

/// The seam and the tail of each stream that has begun at a recorder, with its data lane.
type RecordedStreams<'a> = [(usize, StreamTail<'a>, StreamTail<'a>)];

/// What aligns one stream with a recorder.
struct Realignment {
    lane: usize,
    seam: StreamTail<'static>,
    tail: StreamTail<'static>,
    /// The delta that this adds to the pages.
    difference: Vec<u8>,
}

impl LaneLog {
    /// Aligns the pages with the recorder `source`, and commits that its layer is being taken in.
    pub fn align_with_recorder(
        &mut self,
        source: LayerSource,
        streams: &RecordedStreams<'_>,
        pages: &mut LanePages,
        undo: &mut UndoLog,
    ) -> Result<(), StreamGap> {
        assert_eq!(self.pending_bytes, 0, "a pending delta would be lost");
        let steps = self.plan_realignment(streams, pages.geometry())?;
        reach(RarePath::RecordingTakenIn);
        let mut dropped = self.seam.take().map_or(Vec::new(), |seam| seam.streams);
        let unbegun =
            |it: &StreamLog| StreamLog { has_begun: false, ..StreamLog::new(it.factor, it.author) };
        let mut seams = Vec::from_iter(self.streams.iter().map(unbegun));
        for Realignment { lane, seam, tail, difference } in steps {
            if !difference.is_empty() {
                self.add_to_pages(lane, &difference, pages, undo);
            }
            seams[lane] = self.write_stream(lane, &seam);
            let stream = self.write_stream(lane, &tail);
            dropped.push(std::mem::replace(&mut self.streams[lane], stream));
        }
        self.seam = Some(Seam::new(seams));
        self.progress.taken_pages = self.pages_taken_so_far();
        self.progress.taken_layer = source.rank();
        self.aligned_recorder = Some(source.keeper.incarnation);
        self.commit_without(dropped, pages);
        Ok(())
    }

    /// Makes room in the files for [`Self::align_with_recorder`].
    pub fn make_room_to_align_with_recorder(
        &mut self,
        streams: &RecordedStreams<'_>,
        pages: &mut LanePages,
        undo: &mut UndoLog,
    ) -> bool {
        if !self.needs_room() {
            return true;
        }
        let Ok(steps) = self.plan_realignment(streams, pages.geometry()) else { return true };
        let tails = steps.iter().flat_map(|it| [(it.lane, &it.seam), (it.lane, &it.tail)]);
        let undo_bytes =
            steps.iter().map(|it| it.difference.len() + super::space::UNIT_BYTES).sum();
        self.make_room_for_tails(tails, pages, undo)
            && steps.iter().all(|it| pages.reserve_under(&it.difference, Need::Change))
            && self.make_room_to_save(undo_bytes, undo)
    }

    fn pages_taken_so_far(&self) -> u32 {
        Some(self.progress.taken_pages).filter(|&it| it != ALL_PAGES).unwrap_or(0)
    }

    fn plan_realignment(
        &self,
        streams: &RecordedStreams<'_>,
        geometry: &Geometry,
    ) -> Result<Vec<Realignment>, StreamGap> {
        let is_under_way = self.progress.taken_pages != ALL_PAGES;
        let taken_pages = self.pages_taken_so_far();
        let realign = |lane: usize| {
            let own_tail = self.stream(lane).tail();
            let own_seam = self.seam_tail(lane).filter(|_| is_under_way);
            let own_seam = own_seam.unwrap_or_else(|| own_tail.clone());
            // Nothing was saved in a stream that never began at this recorder. But a stand-in may have sent the
            // parities more than this holder did, so the holder's tail no longer counts as the owner's.
            let (seam, tail) = match streams.iter().find(|it| it.0 == lane) {
                Some((_, seam, tail)) => (seam.clone(), tail.clone()),
                None => (own_seam.clone(), own_seam.clone()),
            };
            let [seam, tail] =
                [seam, tail].map(|it| StreamTail { is_owner: false, ..it.into_owned() });
            let mut difference = DeltaBuilder::default();
            if taken_pages > 0 {
                push_part(&mut difference, &own_tail.difference(&tail)?, 0..taken_pages, geometry);
            }
            push_part(
                &mut difference,
                &own_seam.difference(&seam)?,
                taken_pages..ALL_PAGES,
                geometry,
            );
            Ok(Realignment { lane, seam, tail, difference: difference.bytes })
        };
        (0..self.streams.len())
            .filter(|&lane| self.streams[lane].factor != 0)
            .map(realign)
            .collect()
    }
}

/// Appends what `delta` changes in some `pages`, and in their checksums.
fn push_part(
    part: &mut DeltaBuilder,
    delta: &[u8],
    pages: std::ops::Range<u32>,
    geometry: &Geometry,
) {
    for extent in delta::extents(delta) {
        let page_bytes = match extent.plane {
            Plane::Bytes => geometry.page_bytes(),
            Plane::Checksums => CHECKSUM_BYTES,
        };
        let indices = extent.range().indices();
        let start = indices.start.max(pages.start as usize * page_bytes);
        let end = indices.end.min(pages.end as usize * page_bytes);
        if start < end {
            let bytes = &extent.bytes[start - indices.start..end - indices.start];
            part.push(extent.plane, start as u32, bytes);
        }
    }
}

//! A cut that too few holders have room to keep.
//!
//! It can be neither saved nor witnessed, so the takeover would wait for room. But any k places include a
//! parity, which has every saved write, and a witness of all else that was shown [witness-quorum]. So if k
//! holders lacked the cut's deltas when they were fenced, no client knows of those, and the new owner may
//! retract them as the old one could have (`journal/204`).

use super::Owner;
use crate::tail::StreamTail;
use crate::{Epoch, HolderId, LaneIo, Position};

/// Most cuts are confirmed well within this many ticks, and their writes then take effect.
const PATIENCE_TICKS: u32 = 3;

/// Counts the whole holders that had nothing above the stable mark when they were fenced.
pub struct CutSurvey {
    epoch: Epoch,
    stable: Position,
    /// The holders whose replies the cut did not wait for.
    awaited: Vec<HolderId>,
    lacking: usize,
    ticks: u32,
}

impl CutSurvey {
    pub fn new<'a>(
        (epoch, stable): (Epoch, Position),
        awaited: Vec<HolderId>,
        tails: impl Iterator<Item = &'a StreamTail<'a>>,
    ) -> Self {
        let lacking = tails.filter(|tail| tail.position() <= stable).count();
        Self { epoch, stable, awaited, lacking, ticks: 0 }
    }

    pub fn handle_fenced(&mut self, from: HolderId, epoch: Epoch, tail: &StreamTail<'_>) {
        if epoch == self.epoch && self.awaited.contains(&from) {
            self.awaited.retain(|&holder| holder != from);
            self.lacking += usize::from(tail.position() <= self.stable);
        }
    }
}

impl Owner {
    /// Begins to serve without the cut's deltas, if they wait for room and have never been shown.
    pub(super) fn retract_unshown_cut(&mut self, io: &mut dyn LaneIo) {
        let Some(survey) = &mut self.cut_survey else { return };
        survey.ticks += 1;
        let is_unshown = survey.lacking >= self.config.k();
        let is_stuck = survey.ticks >= PATIENCE_TICKS
            && self.is_follower_full()
            && self.followers.iter().all(|it| it.is_aligned || it.is_full());
        // A retraction doubles the tail, which must not go on without bound.
        let geometry = self.pages.geometry();
        let is_short = self.unsaved_bytes() <= geometry.unsaved_bytes + geometry.delta_bytes;
        if is_unshown && is_stuck && is_short {
            if self.ends_in_retraction() {
                return self.begin_serving(io);
            }
            let cut = std::mem::take(&mut self.settled);
            if self.retract(io) { self.begin_serving(io) } else { self.settled = cut }
        }
    }

    /// Whether an earlier process has retracted all the unsaved deltas. To do so again would take twice the room.
    fn ends_in_retraction(&self) -> bool {
        let (unsaved, mut deltas) = (self.unstable(), Vec::new());
        let is_copied = unsaved.try_copy_above(self.stable(), &mut deltas);
        let (writes, last) = deltas.split_at(deltas.len().saturating_sub(self.last_delta_bytes()));
        is_copied && writes == last && unsaved.length == unsaved.length_at(self.stable())
    }
}

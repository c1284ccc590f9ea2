//! The floor under a lane's time of day, by which a lane that can save nothing still lets keys expire.

use cluster::MonoTime;
use commands::TxnBody;
use probes::{RarePath, Rule, follows_rule, reach};
use stripe::{LaneIo, Position};

use super::admission::LaneAccess;
use super::data::DataLane;
use super::handle::LaneHandle;
use super::io::NodeLaneIo;
use super::txn::{TxnDenial, TxnOptions};

/// A time of day that witnesses keep. It will do for the requests that had arrived when it was asked for.
#[derive(Clone, Copy)]
struct Floor {
    asked_at: MonoTime,
    unix_ms: u64,
}

/// How far a lane has got with letting go of a floor that is ahead of its clock.
#[derive(Clone, Copy, Default)]
enum FloorRelease {
    #[default]
    NotBegun,
    /// Maintenance is deleting the keys that the floor hides.
    Purging,
    /// Those deletions end at this position.
    Saving(Position),
    TellingWitnesses,
}

#[derive(Default)]
pub(super) struct FloorState {
    /// When the round of witnesses that is under way began.
    asked_at: Option<MonoTime>,
    /// The latest floor that has been witnessed since the last retraction.
    witnessed: Option<Floor>,
    release: FloorRelease,
    /// Set while a journal is applied. Its write has been made, and the purge that ends a floor would wait for it.
    pub is_waived: bool,
}

impl FloorState {
    /// The lane's keys are no longer those that a release has purged.
    pub fn restart_release(&mut self) {
        self.release = FloorRelease::NotBegun;
    }

    pub fn handle_retraction(&mut self) {
        self.witnessed = None;
        self.restart_release();
    }
}

impl LaneHandle<'_> {
    /// Runs a read that has met an expired key in a lane that can save nothing. It runs at a time of day
    /// that witnesses keep, and that is no older than the request. The key's removal is rolled back.
    ///
    /// A key with an unsaved write must wait, since that write may have changed when it expires.
    #[cold]
    pub(super) fn read_at_floor(
        &mut self,
        arrived: MonoTime,
        options: TxnOptions,
        work: TxnBody<'_>,
    ) -> Result<(), TxnDenial> {
        let data = &mut *self.data;
        // The unsaved writes are about to be retracted, and no witness can vouch for the lane until then.
        if data.admission.access == LaneAccess::Halting {
            return Err(TxnDenial::NeedsFloor);
        }
        // Fewer holders keep a floor than it takes to stop a source, which could then show the key again.
        if data.reshape.sources_may_read && follows_rule(Rule::ReadWhileUnswitched) {
            return Err(TxnDenial::NeedsFloor);
        }
        let floor = loop {
            if let Some(floor) = data.floor.witnessed.filter(|it| arrived <= it.asked_at) {
                break floor;
            }
            let wanted_ms = data.unix_ms(options);
            let asked_at = *data.floor.asked_at.get_or_insert_with(|| {
                data.owner.ask_for_floor(wanted_ms);
                data.floor.release = FloorRelease::NotBegun;
                options.now.max(arrived)
            });
            let unix_ms = data.owner.poll_floor(&mut self.io).ok_or(TxnDenial::NeedsFloor)?;
            data.floor = FloorState {
                witnessed: Some(Floor { asked_at, unix_ms }),
                ..FloorState::default()
            };
        };
        reach(RarePath::ExpiredByFloor);
        match self.attempt::<true>(floor.unix_ms, options.may_be_late, work) {
            Ok(_) | Err(TxnDenial::NeedsFloor) => {}
            Err(denial) => return Err(denial),
        }
        let has_seen_unsaved = self.latest_write_seen() > self.data.owner.shown();
        if has_seen_unsaved { Err(TxnDenial::NeedsFloor) } else { Ok(()) }
    }
}

impl DataLane {
    /// The lane's time of day. [obey-floor]
    #[inline]
    pub(super) fn unix_ms(&self, options: TxnOptions) -> u64 {
        if options.unix_ms == TxnOptions::HELD_UNIX_MS {
            return options.unix_ms;
        }
        let floor_ms = if follows_rule(Rule::ObeyFloor) { self.owner.floor_ms() } else { 0 };
        options.unix_ms.max(floor_ms)
    }

    /// The highest floor that this owner or a later one may obey, if that is ahead of the clock.
    #[inline]
    pub(super) fn floor_ahead(&self, io: &NodeLaneIo<'_>) -> Option<u64> {
        Some(self.owner.highest_floor_ms()).filter(|&floor_ms| floor_ms > io.unix_ms())
    }

    /// Takes a step towards letting go of a floor that fast clocks have left in the future. The keys that it
    /// hides are first deleted for good. Meanwhile a write that it would expire must wait.
    pub(super) fn release_floor_if_ahead(&mut self, io: &mut NodeLaneIo<'_>) {
        use FloorRelease::{NotBegun, Purging, Saving, TellingWitnesses};
        let is_due = self.floor_ahead(io).is_some() && self.owner.is_serving() && !self.is_closed();
        self.floor.release = match self.floor.release {
            _ if !is_due => NotBegun,
            NotBegun => {
                self.progress.maintenance.begin_purge();
                Purging
            }
            Purging if self.progress.maintenance.is_purged() => Saving(self.owner.position()),
            Saving(end) if Some(end) <= self.acknowledged() => {
                self.floor.witnessed = None;
                self.floor.asked_at = None;
                self.owner.begin_floor_release();
                self.owner.poll_floor_release(io);
                TellingWitnesses
            }
            TellingWitnesses if self.owner.poll_floor_release(io) => NotBegun,
            unchanged => unchanged,
        };
    }
}

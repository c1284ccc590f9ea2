//! The flush: each dirty lane does the work that was put off, and what has come of it is told as events.

use cluster::LaneId;
use stripe::Position;

use super::data::DataLane;
use super::held::{HeldLane, LaneRole, LaneState};
use super::io::NodeLaneIo;
use super::table::LaneTable;

/// How much of their deltas a node's parities apply in one flush. A small delta is applied as it comes.
const APPLY_BUDGET_BYTES: usize = 512 << 10;

/// What has happened to one lane.
///
/// A data lane's events come in runs, one for each [generation](DataLane::generation): `Opened`, any number
/// of `Saved` with rising positions, and `Lost`. Requests may run before their lane's `Opened` is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LaneEvent {
    /// The lane has begun to serve, in this generation.
    Opened { generation: u64 },
    /// Every write of the open generation up to this position may be acknowledged.
    Saved(Position),
    /// No more writes of this generation will be acknowledged, because the lane has left the node,
    /// lost its protection or retracted them.
    Lost { generation: u64 },
    /// Something else has happened to a data lane, so a request that waits for it may be able to run.
    Progressed,
    /// The lane has pages to decode, fill or send. Its stripe can lose `slack` more lanes.
    HasRepairs { slack: u8 },
    /// An unfinished lane has every page. This is told again until the lane is called finished.
    Rebuilt,
    /// A retiring owner has saved its last write, and has told its successor.
    HandedOver,
    /// The lane's former owner has handed it over.
    TookOver,
    /// The lane came back with pages that lack a saved write.
    TooOld,
}

/// What a data lane's events have said of it so far.
#[derive(Clone, Copy)]
pub(super) struct Announced {
    pub generation: u64,
    pub saved: Position,
}

impl LaneTable {
    /// Has each dirty lane write its pending messages to the outbox, and leaves events for
    /// [`Self::poll_event`].
    ///
    /// Many owners can each send a large delta at once, so the parities share [`APPLY_BUDGET_BYTES`].
    /// One that does not fit stays dirty, and goes first next time. If `has_time`, the last to run
    /// may pass the budget, so that a delta of any size is applied in the end.
    #[inline]
    pub fn flush(&mut self, has_time: bool) {
        self.resources.buffers.prefetch_queue.issue();
        if !self.dirty.is_empty() {
            self.flush_dirty(has_time);
        }
    }

    /// The next event, in the order in which they happened.
    #[inline]
    pub fn poll_event(&mut self) -> Option<(LaneId, LaneEvent)> {
        self.events.pop_front()
    }

    #[inline(never)]
    fn flush_dirty(&mut self, has_time: bool) {
        let LaneTable { held, resources, dirty, limits, events, .. } = self;
        let (mut unfinished, mut budget_bytes) = (Vec::new(), APPLY_BUDGET_BYTES);
        let mut waiting_bytes = 0;
        for id in dirty.drain(..) {
            // A lane that has gone since it was marked has had its last event.
            let Some(lane) = held.get_mut(&id) else { continue };
            let mut emit = |event| events.push_back((id, event));
            match lane.role_and_io(resources) {
                (LaneRole::Parity(parity), mut io) => {
                    // Peers are always read, so what is put off waits in memory. Too much of it is applied at once.
                    if waiting_bytes + parity.pending_bytes() > limits.pending_delta_bytes {
                        while parity.flush(&mut io).is_pending() {}
                    }
                    let pending_bytes = parity.pending_bytes();
                    if pending_bytes <= budget_bytes || (has_time && budget_bytes > 0) {
                        budget_bytes = budget_bytes.saturating_sub(pending_bytes);
                        unfinished.extend(parity.flush(&mut io).is_pending().then_some(id));
                    } else {
                        unfinished.push(id);
                    }
                    waiting_bytes += parity.pending_bytes();
                }
                (LaneRole::Data(data), mut io) => data.flush(&mut io, &mut emit),
            }
            lane.is_dirty = false;
            lane.emit_repair_events(&mut emit);
        }
        unfinished.into_iter().for_each(|id| self.mark_dirty(id));
        if self.resources.buffers.log_budget.take_recall() {
            self.trim_logs();
        }
    }

    /// Counts every log, and trims them for as long as they are over their budget.
    #[inline(never)]
    pub(super) fn trim_logs(&mut self) {
        let budget = &mut self.resources.buffers.log_budget;
        for (_, lane) in self.held.iter_mut() {
            match &mut lane.role {
                LaneRole::Data(data) => data.owner.trim_log(budget),
                LaneRole::Parity(parity) => parity.trim_log(budget),
            }
        }
    }
}

impl DataLane {
    fn flush(&mut self, io: &mut NodeLaneIo<'_>, emit: &mut impl FnMut(LaneEvent)) {
        self.owner.flush(io);
        self.forget_saved(&mut io.resources.unsaved);
        self.announce(emit);
        if self.owner.hand_over(io) {
            emit(LaneEvent::HandedOver);
        }
        if self.owner.take_handover() {
            emit(LaneEvent::TookOver);
        }
    }

    /// Tells how the lane differs from what was last told of it.
    fn announce(&mut self, emit: &mut impl FnMut(LaneEvent)) {
        let generation = self.generation;
        if let Some(former) = self.announced.take_if(|it| it.generation != generation) {
            emit(LaneEvent::Lost { generation: former.generation });
        }
        // An owner may have served and begun to retire between two flushes.
        if self.announced.is_none() && (self.owner.is_serving() || self.is_retiring()) {
            self.announced = Some(Announced { generation, saved: Position::default() });
            emit(LaneEvent::Opened { generation });
        }
        let acknowledged = self.acknowledged();
        match (&mut self.announced, acknowledged) {
            (Some(announced), Some(position)) if position > announced.saved => {
                announced.saved = position;
                emit(LaneEvent::Saved(position));
            }
            _ => emit(LaneEvent::Progressed),
        }
    }
}

impl HeldLane {
    fn emit_repair_events(&self, emit: &mut impl FnMut(LaneEvent)) {
        if self.has_background_work() {
            emit(LaneEvent::HasRepairs { slack: self.slack });
        }
        // A stand-in that keeps only a cache could drop any of its pages again.
        let is_cache = || self.data().is_some_and(|data| data.owner.is_on_demand());
        if self.state == LaneState::Unfinished && self.has_every_page() && !is_cache() {
            emit(LaneEvent::Rebuilt);
        }
        if self.is_too_old() {
            emit(LaneEvent::TooOld);
        }
    }
}

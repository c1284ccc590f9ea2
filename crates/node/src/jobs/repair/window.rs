//! A node's one window of background pages, which is steered by delay (`journal/136`).
//!
//! Every background page is asked for: by a decode, a fill or a scrub. So a limit on what a node has
//! asked for and not yet received bounds what it queues, at its own link and at its sources' links. A ping
//! goes with the requests. Whenever a whole window has been asked for, a *round* ends, and the window grows
//! or shrinks by how the worst source's delay compares with its target (`transport/rtt.rs`). If even one span is too
//! much, the node rests between spans (`pacer.rs`).
//!
//! Nodes that share a link, as those of one host do, see the same queue. So they share it with no
//! message, as flows do under LEDBAT (RFC 6817). All of them yield to clients, whose pages need no window.
//! But a repair that falls under its floor (`floor.rs`) keeps as large a window as it needs (`floor_window.rs`).

use std::time::Duration;

use cluster::MonoTime;
use stripe::{Geometry, SpanAllowance};

use super::floor_window::FloorWindow;
use super::pacer::SpanPacer;
use super::rest_audit::RestAudit;
use crate::transport::PathDelay;

/// How many lanes share the window, with at least a span each. One lane's sources are too few to keep a
/// node's link full: the copy of a data lane has only one (journal/094).
pub const LANES_AT_ONCE: u32 = 4;
/// The most that a round multiplies or divides the window by.
const MAX_STEP: f32 = 1.25;
/// A round also adds this share of the smallest unit, which evens out the windows of nodes that share a link.
const FAIRNESS_SHARE: f32 = 1.0 / 32.0;
/// The largest window, in full spans. Each takes a buffer here, and may take a scratch at a parity.
const MAX_SPANS: f32 = 128.0;
/// While the window holds one span, every span is a round, and the delay shows its effect only some rounds
/// later. So such a round takes only this share of its step.
const SINGLE_SPAN_GAIN: f32 = 0.3;
/// A delay of this many targets halves the window at once.
const FAR_OVER_TARGET: f32 = 4.0;
/// The smallest span is this share of a full one. Each takes 2k messages, so smaller ones cost far more CPU.
const MIN_SPAN_DIVISOR: u32 = 4;
/// A *unit* is this share of a full span, and as much again for each [`UNIT_INTERVAL`] of the round trip. So a
/// window of some share of a unit gives a rate that does not depend on the path.
const UNIT_DIVISOR: u32 = 8;
const UNIT_INTERVAL: Duration = Duration::from_millis(1);
const MAX_UNIT_SPANS: f32 = 32.0;
/// A transfer begins with this much, since a failover's backlog should go first.
const INITIAL_UNITS: f32 = 1.0 / 2.0;
/// A window of no more than this is starved once the delay has not fallen clearly under its target for this
/// long. A steady delay just over the target would hold the window there, and never take it to its floor.
/// A node that joins others on a full link has outgrown this size by then.
const SMALL_UNITS: f32 = 1.5;
const STARVATION_TIME: Duration = Duration::from_millis(800);
/// If a round takes this many targets, the requests wait at their sources, for the rate limit. The window
/// then grows only to [`WAITING_SPANS`], which is enough to keep several sources busy.
const MAX_ROUND_TARGETS: u32 = 8;
const WAITING_SPANS: f32 = 16.0;
/// How many times its target a delay may be while a stripe with no slack is being repaired.
const URGENT_TOLERANCE: f32 = 3.0;
/// A span's margin is this many times as wide while a stripe with no slack is being repaired.
const URGENT_SPAN_TOLERANCE: f32 = 1.6;
/// An answer waits for a core at both ends.
const CORE_WAITS_PER_ANSWER: u32 = 2;
/// A node whose waits for a core are this long is *crowded*, and never rests. Its clients already wait longer for
/// cores than for one span, so a rest would only put off protection (`journal/1060`).
const CROWDED_CORE_WAIT: Duration = Duration::from_millis(4);

pub struct BackgroundWindow {
    full_span_pages: u32,
    pages: f32,
    /// See [`UNIT_INTERVAL`].
    unit_pages: f32,
    pacer: SpanPacer,
    rest_audit: RestAudit,
    floor: FloorWindow,
    /// The pages that have been asked for in this tick.
    tick_pages: u32,
    /// What a round trip to the median peer takes in calm.
    round_trip: Duration,
    /// The highest target of the paths that answered in the last round.
    highest_target: Duration,
    /// How long the node often waits for a core. No rest would shorten that.
    core_wait: Duration,
    /// Whether the last round was for a stripe with no slack.
    is_urgent: bool,
    round_began: MonoTime,
    round_pages: u32,
    /// Since when every round has been near its target, or over it. Only one that is clearly under it ends that.
    tight_since: Option<MonoTime>,
    /// Whether the window has been full ever since the last tick.
    is_stuck: bool,
}

impl BackgroundWindow {
    pub fn new(geometry: &Geometry) -> Self {
        let full_span_pages = geometry.background_span_pages;
        Self {
            full_span_pages,
            pages: full_span_pages.div_ceil(MIN_SPAN_DIVISOR) as f32,
            unit_pages: full_span_pages.div_ceil(UNIT_DIVISOR) as f32,
            pacer: SpanPacer::resting(full_span_pages.div_ceil(MIN_SPAN_DIVISOR)),
            rest_audit: RestAudit::default(),
            floor: FloorWindow::new(
                full_span_pages.div_ceil(MIN_SPAN_DIVISOR) as f32,
                WAITING_SPANS * full_span_pages as f32,
            ),
            tick_pages: 0,
            round_trip: Duration::ZERO,
            highest_target: Duration::ZERO,
            core_wait: Duration::ZERO,
            is_urgent: false,
            round_began: MonoTime(0),
            round_pages: 0,
            tight_since: None,
            is_stuck: false,
        }
    }

    /// The most pages in flight, which is at least one span.
    pub fn pages(&self) -> u32 {
        self.pages as u32
    }

    pub fn set_floor(&mut self, pages_per_s: u64) {
        self.floor.set_rate(pages_per_s);
    }

    pub fn begin_turn(&mut self, in_flight: u32, core_wait: Duration, now: MonoTime) {
        self.core_wait = core_wait;
        if !self.may_rest() {
            self.pacer = SpanPacer::at_full_speed(self.min_span_pages());
        }
        // A span waits for the slowest of k sources, and so is allowed a round trip more than a ping.
        let tolerance = if self.is_urgent { URGENT_SPAN_TOLERANCE } else { 1.0 };
        let margin = (self.highest_target + self.round_trip + core_wait).mul_f32(tolerance);
        self.pacer.handle_turn(in_flight > 0, margin, now);
    }

    pub fn rest_ends(&self) -> Option<MonoTime> {
        self.pacer.rest_ends()
    }

    /// What may be asked for, beside the pages `in_flight`. All k replies for a span arrive at once, so a
    /// small window is cut into small spans.
    pub fn allowance(&self, in_flight: u32) -> SpanAllowance {
        let span_pages =
            (self.pages() / LANES_AT_ONCE).clamp(self.min_span_pages(), self.full_span_pages);
        let room = if self.pacer.holds_back() { 0 } else { self.pages() };
        SpanAllowance { pages: room.saturating_sub(in_flight), span_pages }
    }

    /// Whether the delay is not of this node's making. A queue of its own would have drained by now.
    pub fn is_starved(&self, now: MonoTime) -> bool {
        let has_lasted = self.tight_since.is_some_and(|it| now - it >= STARVATION_TIME);
        let mean_pages = self.pages.floor() * self.pacer.duty_cycle();
        self.pacer.is_at_floor() || (has_lasted && mean_pages <= SMALL_UNITS * self.unit_pages)
    }

    /// Notes that a turn was given `allowance`, and asked for `pages`. Returns whether the round is over.
    pub fn record_turn(&mut self, allowance: SpanAllowance, pages: u32, now: MonoTime) -> bool {
        self.is_stuck &= allowance.spans() == 0;
        if pages > 0 {
            self.pacer.handle_request(self.holds_one_span(), now);
        }
        self.tick_pages = self.tick_pages.saturating_add(pages);
        self.round_pages = self.round_pages.saturating_add(pages);
        self.round_pages >= self.pages()
    }

    /// Scales the window by the `delays` of the paths that have answered in the round, if any has.
    pub fn end_round(
        &mut self,
        delays: impl Iterator<Item = PathDelay>,
        is_urgent: bool,
        now: MonoTime,
    ) {
        let core_waits = CORE_WAITS_PER_ANSWER * self.core_wait;
        let delays = delays.map(|it| PathDelay { target: it.target + core_waits, ..it });
        let ratios =
            delays.map(|it| (it.standing.div_duration_f32(it.target), it.target, it.standing));
        let worst = ratios.reduce(|a, b| (a.0.max(b.0), a.1.max(b.1), a.2.max(b.2)));
        let Some((ratio, target, standing)) = worst else { return };
        let tolerance = if is_urgent { URGENT_TOLERANCE } else { 1.0 };
        let is_waiting = now - self.round_began > (MAX_ROUND_TARGETS * target).mul_f32(tolerance);
        let most_spans = if is_waiting { WAITING_SPANS } else { MAX_SPANS };
        let most_pages = self.pages.max(most_spans * self.full_span_pages as f32);
        let step = MAX_STEP.powf((1.0 - ratio / tolerance).max(-1.0));
        let fair_pages = FAIRNESS_SHARE * self.full_span_pages.div_ceil(UNIT_DIVISOR) as f32;
        let may_rest = self.may_rest();
        let gain = if may_rest && self.holds_one_span() { SINGLE_SPAN_GAIN } else { 1.0 };
        let least_pages = self.min_span_pages() as f32;
        let leeway = self.pacer.leeway().div_duration_f32(target);
        self.pacer.handle_pings(ratio < PathDelay::ROOMY_SHARE);
        // The window can shrink no further, so only rests can shorten the queue.
        if may_rest && (ratio > tolerance + leeway) && (self.pages <= least_pages) {
            self.pacer.handle_standing_queue(target.mul_f32(ratio), now);
        }
        let pages = if self.pacer.rests() {
            least_pages
        } else if ratio > FAR_OVER_TARGET * tolerance {
            self.pages / 2.0
        } else {
            self.pages + gain * (self.pages * (step - 1.0) + fair_pages)
        };
        self.pages = pages.clamp(least_pages, most_pages).max(self.floor.pages());
        self.floor.handle_delay(standing.saturating_sub(self.round_trip));
        self.is_urgent = is_urgent;
        self.highest_target = target;
        let share = if self.tight_since.is_some() {
            PathDelay::ROOMY_SHARE
        } else {
            PathDelay::TIGHT_SHARE
        };
        let is_tight = ratio > share * tolerance;
        self.tight_since = is_tight.then(|| self.tight_since.unwrap_or(now));
        if is_tight {
            self.rest_audit.handle_queue();
        }
        self.round_began = now;
        self.round_pages = 0;
    }

    /// A window that has been stuck grows a little, so that one source which keeps it waiting does not stop the other lanes.
    pub fn tick(&mut self, round_trip: Duration, is_in_use: bool) {
        self.round_trip = round_trip;
        let spans = 1.0 + round_trip.div_duration_f32(UNIT_INTERVAL).floor();
        self.unit_pages =
            self.full_span_pages.div_ceil(UNIT_DIVISOR) as f32 * spans.min(MAX_UNIT_SPANS);
        let was_stuck = std::mem::replace(&mut self.is_stuck, true);
        if was_stuck && self.pages < WAITING_SPANS * self.full_span_pages as f32 {
            self.pages += self.min_span_pages() as f32;
            self.pacer = SpanPacer::at_full_speed(self.min_span_pages());
        }
        let pages = std::mem::take(&mut self.tick_pages);
        self.rest_audit.tick(pages, &mut self.pacer);
        // A repair that has room and asks for nothing waits for something other than its window.
        if was_stuck || (pages > 0) {
            self.floor.tick(pages);
            self.pages = self.pages.max(self.floor.pages());
        }
        if !is_in_use {
            self.rest_audit = RestAudit::default();
            self.floor.reset();
            self.pages = (self.unit_pages * INITIAL_UNITS).max(self.min_span_pages() as f32);
            self.pacer = if self.holds_one_span() {
                SpanPacer::resting(self.min_span_pages())
            } else {
                SpanPacer::at_full_speed(self.min_span_pages())
            };
            self.is_stuck = false;
            self.tight_since = None;
        }
    }

    fn may_rest(&self) -> bool {
        (self.core_wait < CROWDED_CORE_WAIT)
            && !self.rest_audit.is_in_trial()
            && !self.floor.binds()
    }

    fn holds_one_span(&self) -> bool {
        self.pages() < 2 * self.min_span_pages()
    }

    fn min_span_pages(&self) -> u32 {
        self.full_span_pages.div_ceil(MIN_SPAN_DIVISOR)
    }
}

#[cfg(test)]
mod tests;

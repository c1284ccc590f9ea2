//! A node's one window of background pages, which is steered by the delay of the links (`journal/2501`).
//!
//! Every background page is asked for: by a decode, a fill or a scrub. So a limit on what a node has asked for and
//! not yet received bounds what it queues, at its own link and at its sources' links. A ping goes with the requests.
//! Whenever a whole window has been asked for, a *round* ends, and one rule applies:
//!
//! **The window grows while the worst source's delay is under its target, and shrinks while it is over. But it does
//! not shrink below what gives the repair its floor.**
//!
//! In a pod of real hosts, some path is nearly always late for reasons of its own. So up to the repair's *aim*, it is the
//! median path that counts, as long as no path is far over its target (`journal/3152`).
//!
//! Nodes that share a link see the same queue, and so share it with no message, as flows do under Swift. As there, a
//! window of less than one span means a rest between two spans. And since the rule soon drains any queue of the
//! repairs' own making, a delay that outlasts it is put down to others, and the target rises above that.

use std::time::Duration;

use cluster::MonoTime;
use stripe::{Geometry, SpanAllowance};

use crate::transport::PathDelay;

/// The window is asked for in this many batches, from as many lanes. One lane's sources are too few to keep a
/// node's link full: the copy of a data lane has only one (journal/094).
pub const LANES_AT_ONCE: u32 = 4;
/// The smallest span is this share of a full one. Each takes 2k messages, so smaller ones cost far more CPU.
const MIN_SPAN_DIVISOR: u32 = 4;
/// The most that a round multiplies the window by, and the least.
const MOST_GROWTH: f32 = 1.25;
const DEEPEST_CUT: f32 = 0.5;
/// A window of one span has a round for each, and its effect shows only some rounds later. So it takes smaller steps.
const SMALL_WINDOW_GAIN: f32 = 0.5;
/// Every round also adds this share of the smallest span, which evens out the nodes that share a link.
const FAIRNESS_SHARE: f32 = 1.0 / 32.0;
const LONGEST_REST: Duration = Duration::from_millis(40);
/// A node's target is longer by this share of its rest, so the fastest on a link is the first to slow down.
const LEEWAY_PER_REST: f32 = 0.05;
/// How many times its target a delay may be while a stripe with no slack is being repaired, or on a few paths for
/// the sake of the aim.
const URGENT_TOLERANCE: f32 = 4.0;

/// A delay that has been over its target for this long, and for two round trips, is of others' making.
const DRAIN_TIME: Duration = Duration::from_secs(1);
/// The repair may then lengthen that delay by this factor.
const OWN_DELAY_FACTOR: f32 = 1.5;
/// The target forgets half of such a rise in this time, or the repair's own queue could take the others' place for good.
const RISE_HALF_LIFE: Duration = Duration::from_secs(30);

/// The window aims this far over the floor, since it wavers.
const FLOOR_HEADROOM: f32 = 1.15;
/// To keep its floor, a repair may add this much more. On a link that cannot carry the
/// floor, more would gain nothing, and living nodes would be taken for silent.
const FLOOR_DELAY: Duration = Duration::from_millis(50);

/// How far a repair is from its floor and its aim is averaged over about this many rounds.
const SHORTFALL_ROUNDS: f32 = 8.0;
/// Where targets are this long, a window is asked for in two batches. Each takes 4k packets whatever its size, and the
/// burst of a larger one matters little there.
const LONG_TARGET: Duration = Duration::from_millis(5);

/// If a round takes this much longer than its target, the requests wait at their sources, for a rate limit or for a
/// core. The window then grows only to [`WAITING_SPANS`], which keeps several sources busy.
const LONGEST_WAIT: Duration = Duration::from_millis(50);
const WAITING_SPANS: u32 = 16;

/// What a window is told in each turn.
#[derive(Clone, Copy, Default)]
pub struct Conditions {
    /// The least rate, which no delay takes away.
    pub floor_pages_per_s: u64,
    /// The rate that only a queue on most paths takes away.
    pub aim_pages_per_s: u64,
    /// The most that the node has memory for.
    pub most_pages: u32,
    /// Whether a stripe with no slack is being repaired.
    pub is_urgent: bool,
    /// Whether the node's clients would otherwise be refused. The target then does not rise.
    pub clients_need_room: bool,
}

pub struct BackgroundWindow {
    geometry: Geometry,
    pages: f32,
    /// How long to wait after each span, while the window is less than one.
    rest: Duration,
    /// When a round began, and how many pages it has asked for.
    round: Option<(MonoTime, u32)>,
    /// Since when no page has been in flight.
    idle_since: Option<MonoTime>,
    /// Since when every round has been over its target, and the least delay in that time.
    excess: Option<(MonoTime, Duration)>,
    /// The delay of others' making, and when it was found.
    others: (Duration, MonoTime),
    /// Whether the window has been full ever since the last tick.
    is_stuck: bool,
    /// How many batches the window is asked for in.
    batches: u32,
    /// The most spans in one of them.
    batch_spans: usize,
    /// Moving averages of the floor and of the aim, over the rate.
    shortfalls: [f32; 2],
}

impl BackgroundWindow {
    /// A window of one small span, since a failover's backlog should go first.
    pub fn new(geometry: &Geometry) -> Self {
        Self {
            geometry: *geometry,
            pages: geometry.background_span_pages.div_ceil(MIN_SPAN_DIVISOR) as f32,
            rest: Duration::ZERO,
            round: None,
            idle_since: None,
            excess: None,
            others: (Duration::ZERO, MonoTime(0)),
            is_stuck: false,
            batches: LANES_AT_ONCE,
            batch_spans: geometry.quick_batch_spans,
            shortfalls: [0.25; 2],
        }
    }

    /// The most pages in flight, which is at least one span.
    pub fn pages(&self) -> u32 {
        (self.pages as u32).max(self.min_span_pages())
    }

    /// What a lane asks for at once. All k replies arrive together, so a small window is cut into small batches.
    pub fn batch(&self) -> SpanAllowance {
        let full_pages = self.geometry.background_span_pages;
        let pages = (self.pages() / self.batches).max(self.min_span_pages());
        let span_pages = full_pages.min(1 << pages.ilog2());
        SpanAllowance {
            pages: (pages / span_pages).min(self.batch_spans as u32) * span_pages,
            span_pages,
        }
    }

    /// How many more batches may be asked for, beside the pages `in_flight`.
    pub fn begin_turn(&mut self, in_flight: u32, now: MonoTime) -> u32 {
        self.idle_since = (in_flight == 0).then(|| self.idle_since.unwrap_or(now));
        let count = self.pages().saturating_sub(in_flight) / self.batch().pages;
        self.is_stuck &= count == 0;
        if self.rest_ends().is_some_and(|until| now < until) { 0 } else { count }
    }

    /// When the rest after the last span ends, if there is one.
    pub fn rest_ends(&self) -> Option<MonoTime> {
        self.idle_since.filter(|_| !self.rest.is_zero()).map(|since| since + self.rest)
    }

    /// Notes that a turn has asked for `pages`. Returns whether that ends a round.
    pub fn record_request(&mut self, pages: u32, now: MonoTime) -> bool {
        self.idle_since = None;
        let (_, round_pages) = self.round.get_or_insert((now, 0));
        *round_pages = round_pages.saturating_add(pages);
        self.round.is_some_and(|(began, pages)| (began < now) && (pages >= self.pages()))
    }

    /// Applies the rule to the `delays` of the paths that have answered in the round. If none has, the round goes on.
    pub fn end_round(
        &mut self,
        delays: impl Iterator<Item = PathDelay>,
        conditions: Conditions,
        now: MonoTime,
    ) {
        let tolerance = if conditions.is_urgent { URGENT_TOLERANCE } else { 1.0 };
        let rise = if conditions.clients_need_room { Duration::ZERO } else { self.rise(now) };
        let target_of = |path: PathDelay| path.target.mul_f32(tolerance).max(rise);
        let mut delays = Vec::from_iter(delays);
        delays.sort_by(|a, b| a.ratio().total_cmp(&b.ratio()));
        let paths = delays.iter().map(|&path| PathDelay { target: target_of(path), ..path });
        let Some(path) = paths.max_by(|a, b| a.ratio().total_cmp(&b.ratio())) else { return };
        let Some((began, round_pages)) = self.round.replace((now, 0)) else { return };
        let worst = PathDelay { target: path.target + self.rest.mul_f32(LEEWAY_PER_REST), ..path };
        let median = delays[delays.len() / 2];

        let mut pages = self.pages * self.factor_for(worst);
        if now - began > worst.target + LONGEST_WAIT {
            pages = pages.min(self.pages.max(self.waiting_pages()));
        }
        let shortfall_of = |pages_per_s: u64| {
            FLOOR_HEADROOM * pages_per_s as f32 * (now - began).as_secs_f32() / round_pages as f32
        };
        // One round's rate is a rough measure, so this goes only half of the way.
        let step_for = |shortfall: f32| shortfall.sqrt().min(MOST_GROWTH);
        let most_delay = self.others.0.mul_f32(OWN_DELAY_FACTOR) + FLOOR_DELAY;
        let shortfall = shortfall_of(conditions.floor_pages_per_s);
        let is_bearable = worst.latest <= most_delay;
        if is_bearable {
            pages = pages.max(self.pages * step_for(shortfall));
        }
        // The rule drains no queue while it is pushing towards the floor.
        let is_draining = !is_bearable || (self.is_small() && (shortfall < 2.0));

        let aim_shortfall = shortfall_of(conditions.aim_pages_per_s);
        let is_tolerable =
            |it: &PathDelay| (it.ratio() <= URGENT_TOLERANCE) || (it.standing <= self.rise(now));
        if delays.iter().all(is_tolerable) {
            // Clients that need room may owe that to their own decodes, so the target rises here even then.
            let target = target_of(median).max(self.rise(now));
            let step = step_for(aim_shortfall).min(self.factor_for(PathDelay { target, ..median }));
            pages = pages.max((self.pages * step).min(self.waiting_pages()));
        }
        let is_draining = self.is_held_at([shortfall, aim_shortfall]) || is_draining;
        self.batches = if median.target < LONG_TARGET { LANES_AT_ONCE } else { 2 };
        let is_quick = median.target.max(median.standing) < LONG_TARGET;
        self.batch_spans = match is_quick && !conditions.is_urgent {
            true => self.geometry.quick_batch_spans,
            false => self.geometry.batch_spans,
        };
        self.follow_others(worst.standing, (worst.ratio() > 1.0) && is_draining, now);
        self.resize(pages.min(conditions.most_pages as f32), path.target);
    }

    /// A window that has been stuck grows a little, so that one source which keeps it waiting does not stop the other lanes.
    pub fn tick(&mut self, is_in_use: bool) {
        if !is_in_use {
            *self = Self::new(&self.geometry);
        } else if std::mem::replace(&mut self.is_stuck, true) && (self.pages < self.waiting_pages())
        {
            self.resize(self.pages + self.min_span_pages() as f32, Duration::ZERO);
        }
    }

    /// Takes a round's `shortfalls`, and returns whether the repair is going at its floor or at its aim. Links that
    /// carry such a rate are not full, so their delay is not the repair's.
    fn is_held_at(&mut self, shortfalls: [f32; 2]) -> bool {
        for (mean, latest) in self.shortfalls.iter_mut().zip(shortfalls) {
            *mean *= (latest.clamp(0.25, 4.0) / *mean).powf(1.0 / SHORTFALL_ROUNDS);
        }
        self.shortfalls.iter().any(|mean| (0.5..FLOOR_HEADROOM).contains(mean))
    }

    /// One late answer is enough to stop the growth, but only a standing delay is surely a queue.
    fn factor_for(&self, delay: PathDelay) -> f32 {
        let headroom = (1.0 - delay.latest.div_duration_f32(delay.target)).max(0.0);
        let gain = if self.is_small() { SMALL_WINDOW_GAIN } else { 1.0 };
        let step = MOST_GROWTH.powf(headroom.min(1.0 - delay.ratio()));
        let fair_share = FAIRNESS_SHARE * (self.min_span_pages() as f32 / self.pages).min(1.0);
        1.0 + gain * (step.max(DEEPEST_CUT) - 1.0 + fair_share)
    }

    /// A window of half a span takes a rest of one `round_trip` after each.
    fn resize(&mut self, pages: f32, round_trip: Duration) {
        let span_pages = self.min_span_pages() as f32;
        self.pages = pages.max(span_pages * round_trip.div_duration_f32(round_trip + LONGEST_REST));
        self.rest = round_trip.mul_f32((span_pages / self.pages - 1.0).max(0.0));
    }

    /// Learns how much delay is of others' making. A `delay` `is_excessive` if the rule is doing all it can about it.
    fn follow_others(&mut self, delay: Duration, is_excessive: bool, now: MonoTime) {
        // One round may have missed the congested path.
        self.others.0 -= self.others.0.saturating_sub(delay) / 8;
        let (since, least) = self.excess.unwrap_or((now, delay));
        self.excess = is_excessive.then_some((since, least.min(delay)));
        if let Some((_, least)) = self.excess.take_if(|_| now - since >= DRAIN_TIME + 2 * delay) {
            self.others = (least, now);
        }
    }

    /// The least target, for the sake of the others' delay.
    fn rise(&self, now: MonoTime) -> Duration {
        let (delay, found_at) = self.others;
        let fading = 0.5_f32.powf((now - found_at).div_duration_f32(RISE_HALF_LIFE));
        delay.mul_f32(OWN_DELAY_FACTOR * fading)
    }

    fn is_small(&self) -> bool {
        self.pages() < 2 * self.min_span_pages()
    }

    fn waiting_pages(&self) -> f32 {
        (WAITING_SPANS * self.geometry.background_span_pages) as f32
    }

    fn min_span_pages(&self) -> u32 {
        self.geometry.background_span_pages.div_ceil(MIN_SPAN_DIVISOR)
    }
}

#[cfg(test)]
mod tests;

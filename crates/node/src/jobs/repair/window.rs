//! A node's one window of background pages, which is steered by the delay of the links (`journal/2501`).
//!
//! Every background page is asked for: by a decode, a fill or a scrub. So a limit on what a node has asked for and
//! not yet received bounds what it queues, at its own link and at its sources' links. A ping goes with the requests.
//! Whenever a whole window has been asked for, a *round* ends, and one rule applies:
//!
//! **The window grows while the median path's delay is under its target, and shrinks while it is over.** Each source has an
//! *allowance*, which follows its own path in the same way. So a late source holds up only the lanes that cannot do without
//! it. The targets leave background pages a share of a path that others fill (`share.rs`), and on a slow network batches
//! stay large enough to fill packets (`journal/4801`).
//!
//! Nodes that share a link see the same queue, and so share it with no message, as flows do under Swift. As there, a
//! window of less than one span means a rest between two spans.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{ClockReading, MonoTime, NodeId};
use stripe::{Geometry, SpanAllowance};

use super::share::PathShare;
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
/// The least batch lengthens the median path's delay by at most this much beyond its target.
const LEAST_BATCH_DELAY: Duration = Duration::from_millis(50);
/// Rounds are few where others' traffic makes the delay this long, so there each takes several steps of growth.
const LONG_DELAY: Duration = Duration::from_millis(200);
/// A batch takes about 4k small packets whatever its size, and long targets are a sign that packets are dear. So the least
/// batch has a full span for each such time in the target of calm.
const TARGET_PER_LEAST_SPAN: Duration = Duration::from_millis(3);
/// A peer that has not answered for this long is no source.
const PATH_LIFETIME: Duration = Duration::from_secs(10);

/// A network is slow where targets are this long. A window is then asked for in two batches, since the burst of a larger one
/// matters little there.
pub const LONG_TARGET: Duration = Duration::from_millis(5);

/// If a round takes this much longer than so many targets, the requests wait at their sources, for a rate limit or for a
/// core. The window then grows only to [`WAITING_SPANS`], which keeps several sources busy.
const LONGEST_WAIT: Duration = Duration::from_millis(50);
const TARGETS_PER_ROUND: u32 = 4;
const WAITING_SPANS: u32 = 16;

/// What a window is told in each turn.
#[derive(Clone, Copy, Default)]
pub struct Conditions {
    /// The most that the node has memory for.
    pub most_pages: u32,
    /// Whether a stripe with no slack is being repaired.
    pub is_urgent: bool,
    /// Whether the node's clients need room, and its pages restore no protection. They then have no share.
    pub must_yield: bool,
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
    paths: BTreeMap<NodeId, Path>,
    /// When some path's lull next needs attention, and whether most are in one.
    review_at: Option<MonoTime>,
    is_in_lull: bool,
    /// Whether the window has been full ever since the last tick.
    is_stuck: bool,
    /// From one full span on, no batch and no window is smaller than this.
    least_batch: f32,
    /// Whether the median target was under [`LONG_TARGET`] in the last round.
    is_quick: bool,
    /// The most spans in a batch.
    batch_spans: usize,
}

struct Path {
    share: PathShare,
    /// The most pages that the peer may owe.
    allowance: f32,
    answered_at: MonoTime,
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
            paths: BTreeMap::new(),
            review_at: None,
            is_in_lull: false,
            is_stuck: false,
            least_batch: 0.0,
            is_quick: true,
            batch_spans: geometry.quick_batch_spans,
        }
    }

    /// The most pages in flight, which is at least one span.
    pub fn pages(&self) -> u32 {
        (self.pages as u32).max(self.min_span_pages())
    }

    /// What a lane asks for at once. All k replies arrive together, so a small window is cut into small batches.
    pub fn batch(&self) -> SpanAllowance {
        let full_pages = self.geometry.background_span_pages;
        let least_pages = self.min_span_pages().max(self.least_batch as u32).min(self.pages());
        let batches = if self.is_quick { LANES_AT_ONCE } else { 2 };
        let pages = (self.pages() / batches).max(least_pages);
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
        let is_resting = self.rest_ends().is_some_and(|until| now < until);
        if is_resting || self.is_in_lull { 0 } else { count }
    }

    /// The most pages that each source may owe.
    pub fn allowances(&self) -> impl Iterator<Item = (NodeId, u32)> {
        let allowance =
            |path: &Path| if path.share.is_in_lull() { 0 } else { path.allowance as u32 };
        self.paths.iter().map(move |(&peer, path)| (peer, allowance(path)))
    }

    /// Whether the node has asked for any pages since it last had nothing to do.
    pub fn is_in_use(&self) -> bool {
        self.round.is_some()
    }

    /// When a rest ends, or [`Self::review_lulls`] is due.
    pub fn deadline(&self, now: MonoTime) -> Option<MonoTime> {
        self.rest_ends().filter(|&until| now < until).into_iter().chain(self.review_at).min()
    }

    /// When the rest after the last span ends, if there is one.
    fn rest_ends(&self) -> Option<MonoTime> {
        self.idle_since.filter(|_| !self.rest.is_zero()).map(|since| since + self.rest)
    }

    /// Notes that a turn has asked for `pages`. Returns whether that ends a round.
    pub fn record_request(&mut self, pages: u32, now: MonoTime) -> bool {
        self.idle_since = None;
        let (_, round_pages) = self.round.get_or_insert((now, 0));
        *round_pages = round_pages.saturating_add(pages);
        self.round.is_some_and(|(began, pages)| (began < now) && (pages >= self.pages()))
    }

    /// Takes the `delays` of the paths that have answered lately, and applies the rule to their allowances. One grows only
    /// while its source `owes` a good part of it, or until it holds a batch. A source with less room is passed over.
    pub fn record_delays(
        &mut self,
        delays: impl Iterator<Item = (NodeId, PathDelay)>,
        owes: impl Fn(NodeId) -> u32,
        conditions: Conditions,
        now: MonoTime,
    ) {
        let span_pages = self.geometry.background_span_pages as f32;
        let least = if self.is_quick { self.min_span_pages() as f32 } else { span_pages };
        let (most, batch_pages) = (least.max(MOST_GROWTH * self.pages), self.batch().pages);
        for (peer, delay) in delays {
            let path = self.paths.entry(peer).or_insert_with(|| {
                self.review_at = Some(now);
                Path { share: PathShare::new(delay, now), allowance: least, answered_at: now }
            });
            path.share.record_delay(delay, self.pages >= 4.0 * span_pages, conditions);
            path.answered_at = now;
            let delay = match self.is_quick {
                true => path.share.delay(conditions),
                false => path.share.tolerated_delay(conditions),
            };
            // With no slack, every source is needed, and a prompt one owes nothing for most of the time.
            let is_used =
                conditions.is_urgent || (batch_pages.max(4 * owes(peer)) >= path.allowance as u32);
            let step = match step_for(delay) {
                step if step <= 1.0 => step,
                _ if !is_used || path.share.is_in_lull() => 1.0,
                _ if delay.latest < delay.target / 2 => MOST_GROWTH.powi(3),
                step => step.powi(steps_per_round(path.share.others())),
            };
            path.allowance = (path.allowance * step).clamp(least, most);
        }
    }

    /// Applies the rule to the paths that have answered in the round. If none has, the round goes on.
    pub fn end_round(&mut self, conditions: Conditions, now: MonoTime) {
        let Some((began, _)) = self.round else { return };
        let answered = self.paths.values().filter(|it| it.answered_at > began);
        let delays = Vec::from_iter(answered.clone().map(|it| it.share.delay(conditions)));
        let batch_time = median_of(answered.map(|it| it.share.batch_time()));
        if delays.is_empty() {
            return;
        }
        let median = median_delay(&delays);
        self.round = Some((now, 0));
        self.is_quick = median.target < LONG_TARGET;
        let delay =
            PathDelay { target: median.target + self.rest.mul_f32(LEEWAY_PER_REST), ..median };

        let mut pages = self.pages * self.factor_for(delay);
        let is_slow = now - began > TARGETS_PER_ROUND * delay.target + LONGEST_WAIT;
        if is_slow {
            pages = pages.min(self.pages.max(self.waiting_pages()));
        }
        self.least_batch = if conditions.must_yield {
            0.0
        } else {
            self.next_least_batch(batch_time, median, is_slow)
        };
        if self.least_batch >= self.geometry.background_span_pages as f32 {
            pages = pages.max(self.least_batch);
        }
        self.batch_spans =
            match self.is_quick && (median.standing < LONG_TARGET) && !conditions.is_urgent {
                true => self.geometry.quick_batch_spans,
                false => self.geometry.batch_spans,
            };
        self.resize(pages.min(conditions.most_pages as f32), median.target);
    }

    /// The least batch bears three times the target, and gives way only to a link that is too thin for it. A ping goes ahead
    /// of its own batch, so with one heir only a round that `is_slow` shows that.
    fn next_least_batch(
        &self,
        batch_time: Duration,
        PathDelay { standing, latest, target }: PathDelay,
        is_slow: bool,
    ) -> f32 {
        let Geometry { background_span_pages, batch_spans, .. } = self.geometry;
        let bearable = target + (2 * target).min(LEAST_BATCH_DELAY);
        if is_slow || (standing > bearable) {
            return self.least_batch * DEEPEST_CUT;
        }
        let spans = batch_time.div_duration_f32(TARGET_PER_LEAST_SPAN).min(batch_spans as f32);
        let span_pages = background_span_pages as f32;
        let growth =
            if latest > bearable { 1.0 } else { MOST_GROWTH.powi(steps_per_round(target)) };
        let most_pages = if batch_time >= LONG_TARGET { spans * span_pages } else { 0.0 };
        (growth * self.least_batch.max(span_pages)).min(most_pages)
    }

    /// Begins and ends the paths' lulls, and returns whether any allowance may have changed. `probe` pings a peer, and
    /// returns its shortest wait since the last call.
    pub fn review_lulls(
        &mut self,
        clocks: ClockReading,
        mut probe: impl FnMut(NodeId) -> Option<Duration>,
    ) -> bool {
        if self.review_at.is_none_or(|at| clocks.instant < at) {
            return false;
        }
        self.paths.retain(|_, path| clocks.instant - path.answered_at < PATH_LIFETIME);
        self.paths.iter_mut().for_each(|(&peer, path)| path.share.review(clocks, || probe(peer)));
        let shares = || self.paths.values().map(|path| &path.share);
        self.review_at = shares().map(PathShare::review_at).min();
        self.is_in_lull = 2 * shares().filter(|it| it.is_in_lull()).count() > self.paths.len();
        true
    }

    /// A window that has been stuck grows a little, so that one source which keeps it waiting does not stop the other lanes.
    pub fn tick(&mut self, has_work: bool) {
        if !has_work {
            *self = Self::new(&self.geometry);
        } else if std::mem::replace(&mut self.is_stuck, true) && (self.pages < self.waiting_pages())
        {
            self.resize(self.pages + self.min_span_pages() as f32, Duration::ZERO);
        }
    }

    fn factor_for(&self, delay: PathDelay) -> f32 {
        let gain = if self.is_small() { SMALL_WINDOW_GAIN } else { 1.0 };
        let fair_share = FAIRNESS_SHARE * (self.min_span_pages() as f32 / self.pages).min(1.0);
        1.0 + gain * (step_for(delay) - 1.0 + fair_share)
    }

    /// A window of half a span takes a rest of one `round_trip` after each.
    fn resize(&mut self, pages: f32, round_trip: Duration) {
        let span_pages = self.min_span_pages() as f32;
        self.pages = pages.max(span_pages * round_trip.div_duration_f32(round_trip + LONGEST_REST));
        self.rest = round_trip.mul_f32((span_pages / self.pages - 1.0).max(0.0));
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

/// What a round multiplies a window or an allowance by. One late answer is enough to stop the growth, but only a standing
/// delay is surely a queue.
fn step_for(delay: PathDelay) -> f32 {
    let headroom = (1.0 - delay.latest.div_duration_f32(delay.target)).max(0.0);
    MOST_GROWTH.powf(headroom.min(1.0 - delay.ratio())).max(DEEPEST_CUT)
}

fn steps_per_round(delay: Duration) -> i32 {
    if delay > LONG_DELAY { 4 } else { 1 }
}

/// The median of the targets, and of how far the paths' waits are from their own.
fn median_delay(delays: &[PathDelay]) -> PathDelay {
    let target = median_of(delays.iter().map(|it| it.target));
    let scale = |it: &PathDelay| target.div_duration_f64(it.target);
    PathDelay {
        standing: median_of(delays.iter().map(|it| it.standing.mul_f64(scale(it)))),
        latest: median_of(delays.iter().map(|it| it.latest.mul_f64(scale(it)))),
        target,
    }
}

fn median_of(waits: impl Iterator<Item = Duration>) -> Duration {
    let mut waits = Vec::from_iter(waits);
    waits.sort_unstable();
    waits.get(waits.len() / 2).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests;

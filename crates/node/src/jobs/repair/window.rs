//! A node's one window of background pages, which is steered by delay (`journal/136`).
//!
//! Every background page is asked for: by a decode, a fill or a scrub. So a limit on what a node has
//! asked for and not yet received bounds what it queues, at its own link and at its sources' links. A ping
//! goes with the requests. Whenever a whole window has been asked for, a *round* ends, and the window grows
//! or shrinks by how the worst source's delay compares with its target (`transport/rtt.rs`). A window of less than one
//! span is a rate (`pacer.rs`).
//!
//! Nodes that share a link, as those of one host do, see the same queue. So they share it with no
//! message, as flows do under LEDBAT (RFC 6817). All of them yield to clients, whose pages need no window.

use std::time::Duration;

use cluster::MonoTime;
use stripe::{Geometry, SpanAllowance};

use super::pacer::SpanPacer;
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
/// While the window is one span or less, every span is a round, and the delay shows its effect only some
/// rounds later. So a round that is shorter than this takes only a share of its step.
const PACED_STEP_TIME: Duration = Duration::from_millis(20);
const MIN_PACED_GAIN: f32 = 0.3;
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
/// The smallest window. It is so small that all of a pod's heirs together build no queue with it.
const FLOOR_UNITS: f32 = 1.0 / 8.0;
/// A window of no more than this is starved once the delay has not fallen clearly under its target for this
/// long. A queue of many heirs' spans comes and goes, and a steady delay would never take the window to its floor.
/// A node that joins others on a full link has outgrown this size by then.
const SMALL_UNITS: f32 = 1.5;
const STARVATION_TIME: Duration = Duration::from_millis(800);
/// If a round takes this many targets, the requests wait at their sources, for the rate limit. The window
/// then grows only to [`WAITING_SPANS`], which is enough to keep several sources busy.
const MAX_ROUND_TARGETS: u32 = 8;
const WAITING_SPANS: f32 = 16.0;
/// How many times its target a delay may be while a stripe with no slack is being repaired.
const URGENT_TOLERANCE: f32 = 3.0;

pub struct BackgroundWindow {
    full_span_pages: u32,
    pages: f32,
    /// See [`UNIT_INTERVAL`].
    unit_pages: f32,
    pacer: SpanPacer,
    round_began: MonoTime,
    round_pages: u32,
    /// Since when every round has been near its target, or over it.
    tight_since: Option<MonoTime>,
    /// Whether the window has been full ever since the last tick.
    is_stuck: bool,
}

impl BackgroundWindow {
    pub fn new(geometry: &Geometry) -> Self {
        let full_span_pages = geometry.background_span_pages;
        let pages = full_span_pages.div_ceil(UNIT_DIVISOR) as f32;
        Self {
            full_span_pages,
            pages,
            unit_pages: pages,
            pacer: SpanPacer::default(),
            round_began: MonoTime(0),
            round_pages: 0,
            tight_since: None,
            is_stuck: false,
        }
    }

    /// The most pages in flight, which is at least one span.
    pub fn pages(&self) -> u32 {
        (self.pages as u32).max(self.min_span_pages())
    }

    pub fn begin_turn(&mut self, in_flight: u32, now: MonoTime) {
        self.pacer.handle_turn(in_flight > 0, self.spans(), now);
    }

    pub fn rest_ends(&self) -> Option<MonoTime> {
        self.pacer.rest_ends()
    }

    /// What may be asked for, beside the pages `in_flight`. All k replies for a span arrive at once, so a
    /// small window is cut into small spans.
    pub fn allowance(&self, in_flight: u32) -> SpanAllowance {
        let span_pages =
            (self.pages() / LANES_AT_ONCE).clamp(self.min_span_pages(), self.full_span_pages);
        let room = if self.rest_ends().is_some() { 0 } else { self.pages() };
        SpanAllowance { pages: room.saturating_sub(in_flight), span_pages }
    }

    /// Whether the delay is not of this node's making. A queue of its own would have drained by now.
    pub fn is_starved(&self, now: MonoTime) -> bool {
        let has_lasted = self.tight_since.is_some_and(|it| now - it >= STARVATION_TIME);
        self.is_at_floor() || (has_lasted && self.pages.floor() <= SMALL_UNITS * self.unit_pages)
    }

    fn is_at_floor(&self) -> bool {
        self.pages <= self.floor_pages()
    }

    /// Notes that a turn was given `allowance`, and asked for `pages`. Returns whether the round is over.
    pub fn record_turn(&mut self, allowance: SpanAllowance, pages: u32, now: MonoTime) -> bool {
        self.is_stuck &= allowance.spans() == 0;
        if pages > 0 {
            self.pacer.handle_request(now);
        }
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
        let ratios = delays.map(|it| (it.standing.div_duration_f32(it.target), it.target));
        let Some((ratio, target)) = ratios.reduce(|a, b| (a.0.max(b.0), a.1.max(b.1))) else {
            return;
        };
        let tolerance = if is_urgent { URGENT_TOLERANCE } else { 1.0 };
        let is_waiting = now - self.round_began > (MAX_ROUND_TARGETS * target).mul_f32(tolerance);
        let most_spans = if is_waiting { WAITING_SPANS } else { MAX_SPANS };
        let most_pages = self.pages.max(most_spans * self.full_span_pages as f32);
        let step = MAX_STEP.powf((1.0 - ratio / tolerance).max(-1.0));
        // A fixed addition would keep a very small window from its floor.
        let smallest_unit_pages = self.full_span_pages.div_ceil(UNIT_DIVISOR) as f32;
        let fair_pages = FAIRNESS_SHARE * self.pages.min(smallest_unit_pages);
        let paced_gain = (now - self.round_began).div_duration_f32(PACED_STEP_TIME);
        let gain = if self.spans() <= 1.0 { paced_gain.clamp(MIN_PACED_GAIN, 1.0) } else { 1.0 };
        let pages = if ratio > FAR_OVER_TARGET * tolerance {
            self.pages / 2.0
        } else {
            self.pages + gain * (self.pages * (step - 1.0) + fair_pages)
        };
        self.pages = pages.min(most_pages).max(self.floor_pages());
        let is_tight = ratio > PathDelay::TIGHT_SHARE * tolerance;
        self.tight_since = is_tight.then(|| self.tight_since.unwrap_or(now));
        self.round_began = now;
        self.round_pages = 0;
    }

    /// A window that has been stuck grows a little, so that one source which keeps it waiting does not stop the other lanes.
    pub fn tick(&mut self, round_trip: Duration, is_in_use: bool) {
        let spans = 1.0 + round_trip.div_duration_f32(UNIT_INTERVAL).floor();
        self.unit_pages =
            self.full_span_pages.div_ceil(UNIT_DIVISOR) as f32 * spans.min(MAX_UNIT_SPANS);
        if std::mem::replace(&mut self.is_stuck, true)
            && self.pages < WAITING_SPANS * self.full_span_pages as f32
        {
            self.pages += self.min_span_pages() as f32;
        }
        self.pages = self.pages.max(self.floor_pages());
        if !is_in_use {
            self.pages = self.unit_pages * INITIAL_UNITS;
            self.is_stuck = false;
            self.tight_since = None;
        }
    }

    /// The window's size in the smallest spans.
    fn spans(&self) -> f32 {
        self.pages / self.min_span_pages() as f32
    }

    fn floor_pages(&self) -> f32 {
        self.unit_pages * FLOOR_UNITS
    }

    fn min_span_pages(&self) -> u32 {
        self.full_span_pages.div_ceil(MIN_SPAN_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use cluster::timeouts::HEARTBEAT_INTERVAL;

    use super::*;
    use crate::transport::RttEstimator;

    const MS: Duration = Duration::from_millis(1);

    /// A link that some nodes share, with their windows.
    struct SharedLink {
        pages_per_ms: f32,
        /// The round trip while no background page is queued.
        delay: Duration,
        /// Whether the nodes' spans arrive at random, so that the queue comes and goes.
        is_bursty: bool,
        is_urgent: bool,
        clients_need_room: bool,
        nodes: Vec<(BackgroundWindow, RttEstimator)>,
        now: MonoTime,
    }

    impl SharedLink {
        fn new(pages_per_ms: f32, delay: Duration, nodes: usize) -> Self {
            let mut link = Self {
                pages_per_ms,
                delay,
                is_bursty: false,
                is_urgent: false,
                clients_need_room: false,
                nodes: Vec::new(),
                now: MonoTime(0),
            };
            (0..nodes).for_each(|_| link.add_node());
            link
        }

        fn add_node(&mut self) {
            let mut rtt = RttEstimator::default();
            rtt.record(self.delay);
            self.nodes.push((BackgroundWindow::new(&Geometry::REAL), rtt));
        }

        /// Returns the share of the link that was used, and the longest round trip.
        fn run(&mut self, time: Duration) -> (f32, Duration) {
            let (end, mut next_tick) = (self.now + time, self.now);
            let (mut busy, mut longest) = (Duration::ZERO, Duration::ZERO);
            while self.now < end {
                // A window of less than a span has that much in flight on average.
                let pages: f32 = self.nodes.iter().map(|(window, _)| window.pages).sum();
                let sending = MS.mul_f32(pages / self.pages_per_ms);
                let round_trip = sending.max(self.delay);
                (self.now, busy) = (self.now + round_trip, busy + sending);
                longest = longest.max(round_trip);
                for (window, rtt) in &mut self.nodes {
                    let is_lull = self.is_bursty && self.now.0 / 1000 % 100 < 5;
                    rtt.record(if is_lull { self.delay } else { round_trip });
                    window.record_turn(window.allowance(0), window.pages(), self.now);
                    let delay = rtt.take_delay(Duration::ZERO, window.is_starved(self.now));
                    window.end_round(delay.into_iter(), self.is_urgent, self.now);
                }
                while next_tick <= self.now {
                    next_tick = next_tick + HEARTBEAT_INTERVAL;
                    for (window, rtt) in &mut self.nodes {
                        rtt.tick(false);
                        window.tick(rtt.round_trip().unwrap(), true);
                        if self.clients_need_room {
                            rtt.cancel_rise();
                        }
                    }
                }
            }
            (busy.div_duration_f32(time), longest)
        }
    }

    #[test]
    fn any_number_of_nodes_fill_a_link_and_together_queue_no_more_than_one() {
        for (pages_per_ms, delay) in [(100.0, MS / 5), (100.0, 10 * MS), (1000.0, 2 * MS)] {
            for nodes in [1, 2, 8] {
                let mut link = SharedLink::new(pages_per_ms, delay, nodes);
                link.run(2000 * MS);
                let (used, longest) = link.run(5000 * MS);
                assert!(used > 0.99 && longest < 3 * delay + MS, "{nodes}: {used}, {longest:?}");
            }
        }
    }

    /// One span for each would be a queue of 14 ms, which the target would then rise to.
    #[test]
    fn many_heirs_fill_a_thin_link_and_queue_under_half_a_span_each() {
        let mut link = SharedLink { is_bursty: true, ..SharedLink::new(20.0, MS, 18) };
        link.run(2000 * MS);
        let (used, longest) = link.run(60_000 * MS);
        assert!(used > 0.99 && longest < 7 * MS, "{used}, {longest:?}");
    }

    #[test]
    fn a_window_of_a_quarter_span_rests_three_times_as_long_as_its_span_took() {
        let (mut window, start) = (BackgroundWindow::new(&Geometry::REAL), MonoTime(0));
        window.tick(Duration::ZERO, false);
        let allowance = window.allowance(0);
        window.record_turn(allowance, allowance.span_pages, start);
        for (ms, in_flight, spans) in [(1, 8, 0), (2, 0, 0), (7, 0, 0), (8, 0, 1)] {
            window.begin_turn(in_flight, start + ms * MS);
            assert_eq!(window.allowance(in_flight).spans(), spans, "after {ms} ms");
        }
    }

    #[test]
    fn a_node_that_starts_late_gets_an_even_share() {
        let mut link = SharedLink::new(100.0, MS, 1);
        link.run(1000 * MS);
        link.add_node();
        link.run(10_000 * MS);
        let [first, second] = [0, 1].map(|node| link.nodes[node].0.pages());
        assert!(first.abs_diff(second) < first / 10, "{first}, {second}");
    }

    #[test]
    fn a_repair_yields_to_a_delay_of_others_making_but_not_for_long() {
        for delay in [8 * MS, 40 * MS] {
            let mut link = SharedLink::new(100.0, MS, 2);
            link.run(1000 * MS);
            link.delay = delay;
            link.run(700 * MS);
            assert!(link.nodes.iter().all(|(window, _)| window.is_at_floor()));
            link.run(10_000 * MS);
            let (used, _) = link.run(120_000 * MS);
            assert!(used > 0.75, "{delay:?}: {used}");

            // The next repair, a minute later.
            link.delay = MS;
            for (window, rtt) in &mut link.nodes {
                (0..600).for_each(|_| rtt.tick(true));
                window.tick(MS, false);
            }
            link.run(1000 * MS);
            assert!(link.run(1000 * MS).1 < 4 * MS);
        }
    }

    #[test]
    fn a_repair_yields_for_as_long_as_clients_are_refused_and_still_advances() {
        let mut link = SharedLink::new(100.0, MS, 2);
        link.delay = 30 * MS;
        assert!(link.run(60_000 * MS).0 > 0.5);
        link.clients_need_room = true;
        link.run(2000 * MS);
        let (used, _) = link.run(60_000 * MS);
        assert!(used > 0.0 && used < 0.05, "{used}");
    }

    #[test]
    fn a_stripe_with_no_slack_does_not_yield_to_such_a_delay() {
        let mut link = SharedLink { is_urgent: true, ..SharedLink::new(100.0, MS, 2) };
        link.run(1000 * MS);
        link.delay = 8 * MS;
        assert!(link.run(1000 * MS).0 > 0.99);
    }

    #[test]
    fn a_window_stays_modest_while_its_requests_wait_for_the_rate_limit() {
        let mut window = BackgroundWindow::new(&Geometry::REAL);
        for round in 1..100 {
            let delay = PathDelay { standing: MS / 5, target: MS };
            window.end_round([delay].into_iter(), false, MonoTime(0) + round * 100 * MS);
        }
        assert_eq!(window.pages(), 16 * 64);
    }
}

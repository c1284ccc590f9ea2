//! A node's one window of background pages, which is steered by delay (`journal/136`).
//!
//! Every background page is asked for: by a decode, a fill or a scrub. So a limit on what a node has
//! asked for and not yet received bounds what it queues, at its own link and at its sources' links. A ping
//! goes with the requests. Whenever a whole window has been asked for, a *round* ends, and the window grows
//! or shrinks by how the worst source's delay compares with its target (`transport/rtt.rs`).
//!
//! Nodes that share a link, as those of one host do, see the same queue. So they share it with no
//! message, as flows do under LEDBAT (RFC 6817). All of them yield to clients, whose pages need no window.

use std::time::Duration;

use cluster::MonoTime;
use stripe::{Geometry, SpanAllowance};

use crate::transport::PathDelay;

/// How many lanes share the window, with at least a span each. One lane's sources are too few to keep a
/// node's link full: the copy of a data lane has only one (journal/094).
pub const LANES_AT_ONCE: u32 = 4;
/// The most that a round multiplies or divides the window by.
const MAX_STEP: f32 = 1.25;
/// A round also adds this share of the smallest span, which evens out the windows of nodes that share a link.
const FAIRNESS_SPANS: f32 = 1.0 / 32.0;
/// The largest window, in full spans. Each takes a buffer here, and may take a scratch at a parity.
const MAX_SPANS: f32 = 128.0;
/// The smallest window is one span, of this share of a full one. On a long path it is as much again for each
/// [`FLOOR_INTERVAL`] of the round trip, so that the least rate does not depend on the path.
const MIN_SPAN_DIVISOR: u32 = 8;
const FLOOR_INTERVAL: Duration = Duration::from_millis(1);
const MAX_FLOOR_SPANS: f32 = 32.0;
/// If a round takes this many targets, the requests wait at their sources, for the rate limit. The window
/// then grows only to [`WAITING_SPANS`], which is enough to keep several sources busy.
const MAX_ROUND_TARGETS: u32 = 8;
const WAITING_SPANS: f32 = 16.0;
/// How many times its target a delay may be while a stripe with no slack is being repaired.
const URGENT_TOLERANCE: f32 = 8.0;

pub struct BackgroundWindow {
    full_span_pages: u32,
    pages: f32,
    floor_pages: f32,
    round_began: MonoTime,
    round_pages: u32,
    /// Whether the window has been full ever since the last tick.
    is_stuck: bool,
}

impl BackgroundWindow {
    pub fn new(geometry: &Geometry) -> Self {
        let full_span_pages = geometry.background_span_pages;
        let pages = full_span_pages.div_ceil(MIN_SPAN_DIVISOR) as f32;
        Self {
            full_span_pages,
            pages,
            floor_pages: pages,
            round_began: MonoTime(0),
            round_pages: 0,
            is_stuck: false,
        }
    }

    pub fn pages(&self) -> u32 {
        self.pages as u32
    }

    /// What may be asked for, beside the pages `in_flight`. All k replies for a span arrive at once, so a
    /// small window is cut into small spans.
    pub fn allowance(&self, in_flight: u32) -> SpanAllowance {
        let span_pages =
            (self.pages() / LANES_AT_ONCE).clamp(self.min_span_pages(), self.full_span_pages);
        SpanAllowance { pages: self.pages().saturating_sub(in_flight), span_pages }
    }

    pub fn is_at_floor(&self) -> bool {
        self.pages() <= self.floor_pages as u32
    }

    /// Notes that a turn was given `allowance`, and asked for `pages`. Returns whether the round is over.
    pub fn record_turn(&mut self, allowance: SpanAllowance, pages: u32) -> bool {
        self.is_stuck &= allowance.spans() == 0;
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
        let pages = self.pages * step + FAIRNESS_SPANS * self.min_span_pages() as f32;
        self.pages = pages.min(most_pages).max(self.floor_pages);
        (self.round_began, self.round_pages) = (now, 0);
    }

    /// A transfer begins from the floor, since a failover's backlog should go first. A window that has
    /// been stuck grows a little, so that one source which keeps it waiting does not stop the other lanes.
    pub fn tick(&mut self, round_trip: Duration, is_in_use: bool) {
        let spans = 1.0 + round_trip.div_duration_f32(FLOOR_INTERVAL).floor();
        self.floor_pages = self.min_span_pages() as f32 * spans.min(MAX_FLOOR_SPANS);
        if std::mem::replace(&mut self.is_stuck, true)
            && self.pages < WAITING_SPANS * self.full_span_pages as f32
        {
            self.pages += self.min_span_pages() as f32;
        }
        self.pages = self.pages.max(self.floor_pages);
        if !is_in_use {
            (self.pages, self.is_stuck) = (self.floor_pages, false);
        }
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
                let pages: u32 = self.nodes.iter().map(|(window, _)| window.pages()).sum();
                let sending = MS.mul_f32(pages as f32 / self.pages_per_ms);
                let round_trip = sending.max(self.delay);
                (self.now, busy) = (self.now + round_trip, busy + sending);
                longest = longest.max(round_trip);
                for (window, rtt) in &mut self.nodes {
                    rtt.record(round_trip);
                    window.record_turn(window.allowance(0), window.pages());
                    let delay = rtt.take_delay(Duration::ZERO, window.is_at_floor());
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

//! Windows on a model of one link.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use cluster::timeouts::HEARTBEAT_INTERVAL;

use super::*;
use crate::transport::RttEstimator;

const MS: Duration = Duration::from_millis(1);

const STEP: Duration = Duration::from_micros(50);

const ROOMY: Conditions = Conditions { most_pages: 128 * 64, is_urgent: false, must_yield: false };

/// The one peer of a node on a [`SharedLink`].
const SOURCE: NodeId = NodeId(0);

fn clocks(now: MonoTime) -> ClockReading {
    ClockReading { instant: now, unix_us: now.0 }
}

/// A link that some nodes share, and that sends their pages in the order in which they were asked for.
struct SharedLink {
    pages_per_ms: f32,
    /// How much idle time a shaper saves up, and then sends for at once.
    burst: Duration,
    /// The round trip while no background page is queued.
    delay: Duration,
    /// How long the nodes know that they wait for a core.
    core_wait: Duration,
    /// The longest that an answer waits for its source to run. Most pings do not wait, but a span has six sources.
    source_wait: Duration,
    /// Whether the nodes' spans arrive at random, so that pings now and then meet no queue.
    is_bursty: bool,
    /// How long one source holds up three spans in ten, which find it in the middle of a pipeline.
    busy_turn: Duration,
    /// The turns of a source that always has requests to run. Every answer waits for one to two of them.
    long_turn: Duration,
    /// How many pages' worth clients keep in the link's queue.
    client_pages: u32,
    /// When each of the clients' pages will have been sent.
    client_queue: VecDeque<MonoTime>,
    is_urgent: bool,
    must_yield: bool,
    /// When a lull ends, all the nodes ask at once.
    ignores_ends_of_lulls: bool,
    nodes: Vec<Heir>,
    now: MonoTime,
    /// When all that has been asked for will have been sent.
    free_at: MonoTime,
}

struct Heir {
    window: BackgroundWindow,
    rtt: RttEstimator,
    /// How far its clock is ahead.
    skew: Duration,
    /// When each request's pages arrive, and how many they are.
    requests: VecDeque<(MonoTime, u32)>,
    /// When the ping's answer arrives, and how long it has then taken.
    ping: Option<(MonoTime, Duration)>,
}

impl SharedLink {
    fn new(pages_per_ms: f32, delay: Duration, nodes: usize) -> Self {
        let mut link = Self {
            pages_per_ms,
            burst: Duration::ZERO,
            delay,
            core_wait: Duration::ZERO,
            source_wait: Duration::ZERO,
            is_bursty: false,
            busy_turn: Duration::ZERO,
            long_turn: Duration::ZERO,
            client_pages: 0,
            client_queue: VecDeque::new(),
            is_urgent: false,
            must_yield: false,
            ignores_ends_of_lulls: false,
            nodes: Vec::new(),
            now: MonoTime(0),
            free_at: MonoTime(0),
        };
        (0..nodes).for_each(|_| link.add_node());
        link
    }

    fn add_node(&mut self) {
        let mut rtt = RttEstimator::default();
        rtt.record(self.delay);
        let window = BackgroundWindow::new(&Geometry::REAL);
        self.nodes.push(Heir {
            window,
            rtt,
            skew: Duration::ZERO,
            requests: VecDeque::new(),
            ping: None,
        });
    }

    /// Returns the share of the link that was used, and the longest round trip.
    fn run(&mut self, time: Duration) -> (f32, Duration) {
        let end = self.now + time;
        let (mut busy, mut longest) = (Duration::ZERO, Duration::ZERO);
        while self.now < end {
            self.now = self.now + STEP;
            self.queue_client_pages();
            for node in 0..self.nodes.len() {
                let round_trip = self.delay + (self.free_at - self.now);
                let sending = self.take_turn(node, round_trip);
                if !sending.is_zero() {
                    busy += sending;
                    let follows_lull = self.now.0 % 2_000_000 < 50_000;
                    if !(follows_lull && self.ignores_ends_of_lulls) {
                        longest = longest.max(round_trip);
                    }
                }
            }
            if self.now.0.is_multiple_of(HEARTBEAT_INTERVAL.as_micros() as u64) {
                for Heir { window, rtt, .. } in &mut self.nodes {
                    rtt.tick(false);
                    window.tick(true);
                }
            }
        }
        (busy.div_duration_f32(time), longest)
    }

    fn queue_client_pages(&mut self) {
        while self.client_queue.pop_front_if(|sent_at| *sent_at <= self.now).is_some() {}
        while self.client_queue.len() < self.client_pages as usize {
            self.free_at = self.free_at.max(self.now) + MS.div_f32(self.pages_per_ms);
            self.client_queue.push_back(self.free_at);
        }
    }

    /// Returns how long the link takes for the pages that the node asks for.
    fn take_turn(&mut self, node: usize, round_trip: Duration) -> Duration {
        let (Heir { window, rtt, skew, requests, ping }, now) = (&mut self.nodes[node], self.now);
        if let Some((_, wait)) = ping.take_if(|(answered_at, _)| *answered_at <= now) {
            rtt.record(wait);
            rtt.handle_long_turns(self.long_turn);
        }
        requests.retain(|&(arrives_at, _)| now < arrives_at);
        let reading = ClockReading { unix_us: (now + *skew).0, ..clocks(now) };
        window.review_lulls(reading, |_| {
            ping.get_or_insert((now + round_trip, round_trip));
            rtt.take_shortest_wait()
        });
        let in_flight = requests.iter().map(|&(_, pages)| pages).sum();
        let (batches, batch) = (window.begin_turn(in_flight, now), window.batch());
        let pages = batches * batch.pages;
        let sending = MS.mul_f32(pages as f32 / self.pages_per_ms);
        let lot = |source: u8| {
            BuildHasherDefault::<DefaultHasher>::new().hash_one((now.0, node, source)) % 200
        };
        let turn_wait = self.long_turn * (200 + lot(7) as u32) / 200;
        let source_wait = |source: u8| {
            turn_wait + self.source_wait * (lot(source) as u32).saturating_sub(100) / 100
        };
        for _ in 0..batches {
            let saved_since = MonoTime(now.0.saturating_sub(self.burst.as_micros() as u64));
            self.free_at = self.free_at.max(saved_since) + sending / batches;
            let busy_turn = self.busy_turn * u32::from(lot(6) < 60);
            let slowest = (0..6).map(source_wait).max().unwrap().max(busy_turn);
            requests.push_back((self.free_at.max(now) + self.delay + slowest, batch.pages));
            // With several spans in flight, a ping meets the queue at its usual length.
            let is_behind_own = (in_flight > 0) && (round_trip > self.delay);
            let wait = if is_behind_own { round_trip + sending } else { round_trip };
            let is_lull = self.is_bursty && (now.0 / 1000 % 200 < 20);
            let wait = if is_lull { self.delay } else { wait + source_wait(0) };
            ping.get_or_insert((now + wait, wait));
        }
        if (pages > 0) && window.record_request(pages, now) {
            let delay = rtt.take_delay(Duration::ZERO);
            let delay = delay.map(|it| PathDelay { target: it.target + 2 * self.core_wait, ..it });
            let conditions =
                Conditions { is_urgent: self.is_urgent, must_yield: self.must_yield, ..ROOMY };
            window.record_delays(
                delay.map(|it| (SOURCE, it)).into_iter(),
                |_| pages,
                conditions,
                now,
            );
            window.end_round(conditions, now);
        }
        sending
    }
}

#[test]
fn a_hosts_heirs_fill_its_shaped_link_and_queue_under_half_a_span_each() {
    // Six replies for each span, at 170 Mbit/s.
    let (pages_per_ms, span_time) = (3.5, Duration::from_micros(4600));
    for (nodes, burst) in [(2, 20 * MS), (4, 20 * MS), (2, Duration::ZERO), (4, Duration::ZERO)] {
        let mut link = SharedLink { burst, ..SharedLink::new(pages_per_ms, MS / 3, nodes) };
        link.run(2000 * MS);
        let (_, longest) = link.run(20_000 * MS);
        assert!(longest < nodes as u32 * span_time, "{nodes}, {burst:?}: {longest:?}");
        link.ignores_ends_of_lulls = true;
        let (used, longest) = link.run(20_000 * MS);
        let is_short = longest < nodes as u32 * span_time / 2;
        assert!(used > 0.97 && is_short, "{nodes}, {burst:?}: {used}, {longest:?}");
    }
}

#[test]
fn a_steady_delay_just_over_the_target_does_not_hold_a_repair_back_for_ever() {
    for delay in [3 * MS, 4 * MS, 6 * MS] {
        let mut link = SharedLink::new(100.0, MS, 2);
        link.run(1000 * MS);
        link.delay = delay;
        link.run(4000 * MS);
        let (used, _) = link.run(4000 * MS);
        // The lulls take the rest.
        assert!(used > 0.96, "{delay:?}: {used}");
    }
}

#[test]
fn any_number_of_nodes_fill_a_link_and_together_queue_little_more_than_one() {
    for (pages_per_ms, delay) in [(100.0, MS / 5), (100.0, 10 * MS), (1000.0, 2 * MS)] {
        for nodes in [1, 2, 8] {
            let mut link = SharedLink::new(pages_per_ms, delay, nodes);
            link.run(2000 * MS);
            let (used, longest) = link.run(5000 * MS);
            // All the nodes' smallest batches may arrive together.
            let least = link.nodes[0].window.least_batch.max(16.0);
            let bound = 3 * delay + MS + MS.mul_f32(least * (nodes - 1) as f32 / pages_per_ms);
            assert!(used > 0.97 && longest < bound, "{nodes}: {used}, {longest:?}");
        }
    }
}

/// One span for each would be a queue of 14 ms, which the target would then rise to.
#[test]
fn many_heirs_fill_a_thin_link_and_queue_about_half_a_span_each() {
    let mut link = SharedLink { is_bursty: true, ..SharedLink::new(20.0, MS, 18) };
    link.run(2000 * MS);
    let (used, longest) = link.run(60_000 * MS);
    assert!(used > 0.99 && longest < 9 * MS, "{used}, {longest:?}");
}

#[test]
fn waits_for_a_core_are_not_taken_for_a_queue() {
    let mut link = SharedLink::new(100.0, MS, 2);
    link.run(1000 * MS);
    link.delay = 12 * MS;
    // So it is on a machine whose median timer is 4 ms late.
    link.core_wait = 9 * MS;
    let (used, _) = link.run(2000 * MS);
    assert!(used > 0.8, "{used}");
}

#[test]
fn sources_that_wait_for_cores_leave_a_repair_within_two_and_a_half_times_the_links_floor() {
    for source_wait in [10 * MS, 20 * MS, 40 * MS] {
        // The heirs share their cores too, or have cores of their own.
        for (core_wait, pages_per_ms) in
            [source_wait / 2, Duration::ZERO].into_iter().flat_map(|it| [(it, 3.5), (it, 30.0)])
        {
            let mut link =
                SharedLink { core_wait, source_wait, ..SharedLink::new(pages_per_ms, MS / 3, 2) };
            let (used, _) = link.run(10_000 * MS);
            assert!(used > 1.0 / 2.5, "{source_wait:?}, {core_wait:?}, {pages_per_ms}: {used}");
        }
    }
}

#[test]
fn a_source_that_is_busy_in_bursts_is_not_taken_for_a_full_link() {
    for busy_turn in [5 * MS, 10 * MS] {
        let mut link = SharedLink { busy_turn, ..SharedLink::new(100.0, MS / 3, 2) };
        let (used, _) = link.run(5000 * MS);
        assert!(used > 0.5, "{busy_turn:?}: {used}");
    }
}

#[test]
fn a_repair_keeps_its_rate_when_the_path_grows_longer() {
    let mut link = SharedLink::new(100.0, MS, 1);
    link.delay = 30 * MS;
    link.run(5000 * MS);
    let (used, longest) = link.run(20_000 * MS);
    assert!(used > 0.8 && longest < 100 * MS, "{used}, {longest:?}");
}

#[test]
fn a_repair_builds_no_long_queue_on_a_thin_link() {
    for delay in [MS / 3, 10 * MS] {
        let (used, longest) = SharedLink::new(3.5, delay, 2).run(60_000 * MS);
        assert!(used > 0.9 && longest < 150 * MS, "{delay:?}: {used}, {longest:?}");
    }
}

#[test]
fn heirs_that_start_one_by_one_do_not_take_each_others_queues_for_clients() {
    for skew in [Duration::ZERO, 10 * MS] {
        let mut link = SharedLink::new(3.5, MS / 3, 0);
        for node in 0..4 {
            link.add_node();
            link.nodes[node].skew = skew * node as u32;
            link.run(5000 * MS);
        }
        let (used, longest) = link.run(120_000 * MS);
        assert!(used > 0.9 && longest < 200 * MS, "{skew:?}: {used}, {longest:?}");
    }
}

#[test]
fn a_repair_keeps_its_share_however_long_clients_make_the_links_queue() {
    for (queue_ms, heirs) in
        [20, 80, 200, 500].into_iter().flat_map(|it| [(it, 1), (it, 4), (it, 16)])
    {
        let mut link = SharedLink::new(20.0, MS, heirs);
        link.client_pages = 20 * queue_ms;
        link.run(15_000 * MS);
        let (used, longest) = link.run(60_000 * MS);
        // Many heirs' least batches can arrive together.
        let most_ms = 2 * queue_ms + 20 + if heirs > 1 { 30 * heirs as u32 } else { 0 };
        let least_used = if queue_ms < 500 { 0.2 } else { 0.048 * heirs.min(4) as f32 };
        let is_fair = (least_used..0.75).contains(&used) && (longest < most_ms * MS);
        assert!(is_fair, "{queue_ms} ms, {heirs} heirs: {used}, {longest:?}");
    }
}

#[test]
fn a_source_whose_turns_are_all_long_is_not_taken_for_a_full_link() {
    for long_turn in [MS, 2 * MS, 4 * MS, 8 * MS] {
        let mut link = SharedLink { long_turn, ..SharedLink::new(100.0, MS / 3, 2) };
        let (used, _) = link.run(4000 * MS);
        println!("{long_turn:?}: {used}");
        assert!(used > 0.5);
    }
}

#[test]
fn a_node_that_starts_late_gets_an_even_share() {
    let mut link = SharedLink::new(100.0, MS, 1);
    link.run(1000 * MS);
    link.add_node();
    link.run(10_000 * MS);
    let [first, second] = [0, 1].map(|node| link.nodes[node].window.pages());
    assert!(first.abs_diff(second) < first / 10, "{first}, {second}");
}

#[test]
fn a_repair_yields_to_a_delay_of_others_making_but_not_for_long() {
    for delay in [8 * MS, 40 * MS] {
        let mut link = SharedLink::new(100.0, MS, 2);
        link.run(1000 * MS);
        link.delay = delay;
        link.run(700 * MS);
        let (used, _) = link.run(100 * MS);
        assert!(used < 0.02, "{delay:?}: {used}");
        link.run(10_000 * MS);
        let (used, _) = link.run(120_000 * MS);
        assert!(used > 0.75, "{delay:?}: {used}");

        // The next repair, a minute later.
        link.delay = MS;
        link.free_at = link.now;
        for Heir { window, rtt, ping, .. } in &mut link.nodes {
            *ping = None;
            (0..600).for_each(|_| rtt.tick(true));
            window.tick(false);
        }
        link.run(1000 * MS);
        let (_, longest) = link.run(1000 * MS);
        assert!(longest < 4 * MS, "{longest:?}");
    }
}

#[test]
fn a_move_yields_for_as_long_as_clients_are_refused_and_still_advances() {
    let mut link = SharedLink::new(100.0, MS, 2);
    link.delay = 30 * MS;
    assert!(link.run(60_000 * MS).0 > 0.5);
    link.must_yield = true;
    link.run(2000 * MS);
    let (used, _) = link.run(60_000 * MS);
    assert!(used > 0.0 && used < 0.05, "{used}");
}

#[test]
fn a_stripe_with_no_slack_does_not_yield_to_such_a_delay() {
    // With the time that a span takes to send, 8 ms is the very edge of what such a repair bears.
    for (delay, time, least) in [(7 * MS, 10_000 * MS, 0.99), (8 * MS, 1000 * MS, 0.95)] {
        let mut link = SharedLink { is_urgent: true, ..SharedLink::new(100.0, MS, 2) };
        link.run(1000 * MS);
        link.delay = delay;
        let (used, _) = link.run(time);
        assert!(used > least, "{delay:?}: {used}");
    }
}

/// See `journal/1763`.
#[test]
fn a_stripe_with_no_slack_does_not_yield_even_briefly_to_a_delay_of_8_ms() {
    let mut link = SharedLink { is_urgent: true, ..SharedLink::new(100.0, MS, 2) };
    link.run(1000 * MS);
    link.delay = 8 * MS;
    for second in 1..=3 {
        let (used, _) = link.run(1000 * MS);
        assert!(used > 0.95, "the repair uses {used:.2} of its link in second {second}");
    }
}

#[test]
fn a_window_stays_modest_while_its_requests_wait_for_the_rate_limit() {
    let mut window = BackgroundWindow::new(&Geometry::REAL);
    for round in 1..100 {
        let (delay, now) = (MS / 5, MonoTime(0) + round * 100 * MS);
        window.record_request(window.pages(), now);
        let delay = PathDelay { standing: delay, latest: delay, target: MS };
        window.record_delays([(SOURCE, delay)].into_iter(), |_| 0, ROOMY, now);
        window.end_round(ROOMY, now);
    }
    assert_eq!(window.pages(), 16 * 64);
}

/// What a minute of repair has come to.
#[derive(Debug)]
struct PodRepair {
    pages_per_s: f32,
    pages_per_batch: f32,
    longest_wait: Duration,
}

/// One heir among twenty peers, whose calm round trips take 5 ms. It asks six of them for a whole window, as far as
/// their allowances go, and waits for the slowest. `extra_wait` is given the peer, the time and the pages asked for.
fn repair_in_a_pod(extra_wait: impl Fn(usize, MonoTime, u32) -> Duration) -> PodRepair {
    let (mut window, mut now) = (BackgroundWindow::new(&Geometry::REAL), MonoTime(0));
    let mut rtts: [RttEstimator; 20] = Default::default();
    rtts.iter_mut().for_each(|rtt| rtt.record(5 * MS));
    let is_source = |peer: usize| peer.is_multiple_of(3) && (peer < 18);
    let (mut pages, mut batches, mut longest_wait) = (0, 0, Duration::ZERO);
    while now < MonoTime(0) + 60_000 * MS {
        window.review_lulls(clocks(now), |peer| rtts[peer.0 as usize].take_shortest_wait());
        let allowances = window.allowances().filter(|(peer, _)| is_source(peer.0 as usize));
        let room = allowances.map(|(_, pages)| pages).min().unwrap_or(u32::MAX);
        let asked = (window.begin_turn(0, now) * window.batch().pages).min(room);
        let waits: [Duration; 20] =
            std::array::from_fn(|peer| 5 * MS + extra_wait(peer, now, asked));
        rtts.iter_mut().zip(waits).for_each(|(rtt, wait)| rtt.record(wait));
        (pages, batches) = (pages + asked, batches + asked.div_ceil(window.batch().pages));
        let delays = (0..).zip(&mut rtts);
        let delays =
            delays.filter_map(|(peer, rtt)| Some((NodeId(peer), rtt.take_delay(Duration::ZERO)?)));
        window.record_delays(delays, |_| asked, ROOMY, now);
        if (asked > 0) && window.record_request(asked, now) {
            window.end_round(ROOMY, now);
        }
        let wait = (0..20).filter(|&it| is_source(it)).map(|it| waits[it]).max().unwrap();
        longest_wait = longest_wait.max(wait);
        now = now + if asked > 0 { wait } else { 5 * MS };
    }
    let (pages_per_s, pages_per_batch) = (pages as f32 / 60.0, pages as f32 / batches as f32);
    PodRepair { pages_per_s, pages_per_batch, longest_wait }
}

/// A number below 100 that is drawn anew for each peer in each `period`.
fn lot(peer: usize, now: MonoTime, period: Duration) -> u32 {
    let draw = (now.0 / period.as_micros() as u64, peer);
    (BuildHasherDefault::<DefaultHasher>::new().hash_one(draw) % 100) as u32
}

#[test]
fn hosts_that_are_late_by_turns_do_not_make_a_repair_crawl() {
    for (robbed_count, most_ms) in [(4, 40), (6, 40), (6, 100), (4, 300), (6, 300)] {
        let repair = repair_in_a_pod(|peer, now, _| {
            let share =
                lot(peer, now, 500 * MS).saturating_sub(50) * u32::from(peer < robbed_count);
            MS * lot(peer, now, STEP) / 20 + MS * most_ms * share * share / 2500
        });
        let is_met = (repair.pages_per_s > 100_000.0) && (repair.pages_per_batch > 256.0);
        assert!(is_met, "{robbed_count}, {most_ms}: {repair:?}");
    }
}

#[test]
fn a_repair_finds_out_that_one_paths_delay_is_not_its_own() {
    for (delay, least_per_s) in [(15 * MS, 60_000.0), (60 * MS, 10_000.0)] {
        let repair = repair_in_a_pod(|peer, _, _| delay * u32::from(peer == 0));
        assert!(repair.pages_per_s > least_per_s, "{delay:?}: {repair:?}");
    }
}

#[test]
fn a_repair_builds_no_long_queue_at_one_source_whose_link_is_thin() {
    for pages_per_s in [500, 2000, 5000] {
        let thin = |peer, _, pages| 1000 * MS * pages * u32::from(peer == 0) / pages_per_s;
        let repair = repair_in_a_pod(thin);
        assert!(repair.longest_wait < 150 * MS, "{pages_per_s}: {repair:?}");
    }
}

#[test]
fn a_repair_goes_on_in_full_batches_when_every_path_is_late() {
    let repair = repair_in_a_pod(|_, _, _| 25 * MS);
    assert!((repair.pages_per_s > 60_000.0) && (repair.pages_per_batch > 256.0), "{repair:?}");
}

#[test]
fn batches_are_short_only_on_a_quick_network_and_while_stripes_have_slack() {
    let spans = [(MS, false), (MS, true), (10 * MS, false)].map(|(delay, is_urgent)| {
        let mut link = SharedLink { is_urgent, ..SharedLink::new(2000.0, delay, 1) };
        link.run(3000 * MS);
        link.nodes[0].window.batch().spans()
    });
    assert_eq!(spans, [2, 8, 8]);
}

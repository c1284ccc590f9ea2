use std::time::Duration;

use cluster::timeouts::HEARTBEAT_INTERVAL;

use super::*;
use crate::ConnKind;
use crate::io::ActionQueue;

const MS: Duration = Duration::from_millis(1);
const SLOT: HashSlot = HashSlot(7);
const SURVEY_MS: u32 = 50;

fn conn_ids(count: usize) -> Vec<ConnId> {
    let mut actions = ActionQueue::default();
    (0..count).map(|_| actions.next_conn_id(ConnKind::Client, 0)).collect()
}

/// The habit of a client that has sent so many pieces of this size, a tenth of a second apart.
fn habit_after(pieces: u64, bytes: usize) -> SendingHabit {
    let (mut habit, piece) = (SendingHabit::default(), b"\r\n".repeat(bytes / 2));
    (1..=pieces).for_each(|nth| habit.handle_piece(&piece, true, false, MonoTime(100_000 * nth)));
    habit
}

/// Connections that all send alike, and are each served `served_bytes` between two surveys.
struct Queues {
    admission: OverloadControl,
    conns: Vec<ConnId>,
    cause: BacklogCause,
    do_read: bool,
    /// How they sent before the test.
    habit: SendingHabit,
    usual_pipeline_bytes: u64,
    /// What their sockets hold. The rest of `bytes` waits in the clients.
    socket_bytes: usize,
    served_bytes: usize,
    offset: u64,
    bytes: usize,
    now: MonoTime,
}

impl Queues {
    fn new(conns: usize) -> Self {
        Self {
            admission: OverloadControl::default(),
            conns: conn_ids(conns),
            cause: BacklogCause::Cpu,
            do_read: true,
            habit: SendingHabit::default(),
            usual_pipeline_bytes: 0,
            socket_bytes: usize::MAX,
            served_bytes: 2000,
            offset: 0,
            bytes: 0,
            now: MonoTime(0),
        }
    }

    fn after_pieces(self, pieces: u64, bytes: usize) -> Self {
        Self { habit: habit_after(pieces, bytes), usual_pipeline_bytes: bytes as u64, ..self }
    }

    fn is_refused(&self, offset: u64) -> bool {
        self.admission.decide(self.conns[0], offset, SLOT) == Decision::Refuse
    }

    /// Sends this `percent` of what is served, and returns whether a request would ever have been refused.
    fn refuses_in(&mut self, ms: u32, percent: usize) -> bool {
        let mut has_refused = false;
        for _ in 0..ms / SURVEY_MS {
            self.now = self.now + SURVEY_MS * MS;
            self.bytes += self.served_bytes * percent / 100;
            let served_bytes = self.bytes.min(self.served_bytes);
            self.bytes -= served_bytes;
            self.offset += served_bytes as u64;
            for &conn in &self.conns {
                (0..served_bytes / 100).for_each(|_| self.admission.backlogs.handle_served(conn));
            }
            let Self { offset, cause, habit, usual_pipeline_bytes, do_read: has_read, .. } = *self;
            let bytes = self.bytes.min(self.socket_bytes);
            let samples = self.conns.iter().map(|&conn| BacklogSample {
                conn,
                offset,
                bytes,
                cause,
                habit,
                has_read,
                usual_pipeline_bytes,
            });
            self.admission.handle_survey(samples.filter(|it| it.bytes > 0), self.now);
            if self.is_refused(offset) {
                has_refused = true;
                self.admission.handle_refusals(1);
            }
        }
        has_refused
    }

    fn reset(&mut self, count: usize) {
        (0..count).for_each(|_| self.admission.handle_reset(self.conns.pop().unwrap()));
    }
}

#[test]
fn a_crowd_that_outruns_the_node_is_refused_until_it_slows_down() {
    let mut queues = Queues { served_bytes: 900, ..Queues::new(100) };
    assert!(!queues.refuses_in(1200, 200));
    assert!(queues.admission.needs_room(), "background work yields before any refusal");
    assert!(queues.refuses_in(500, 200));
    queues.admission.handle_drained(queues.conns[0], true);
    assert!(queues.is_refused(queues.offset), "its socket has more");
    queues.admission.handle_drained(queues.conns[0], false);
    assert!(!queues.is_refused(queues.offset), "its next requests get a new share");

    queues.refuses_in(5000, 0);
    assert!(!queues.admission.is_engaged() && !queues.admission.needs_room());
    assert!(!queues.admission.wants_survey(false, queues.now + 1000 * MS));
}

/// A node that goes round its connections. It takes 10 µs to run a request, 0.3 µs to refuse one, and 20 µs to visit
/// a connection. Returns its longest round after the first 5 s, and the percent of that time which ran requests.
fn rounds_at(conns: usize, percent: u64) -> (Duration, u64) {
    const REQUEST_BYTES: u64 = 100;
    const SETTLED_NS: u64 = 5_000_000_000;
    let (conns, mut admission) = (conn_ids(conns), OverloadControl::default());
    let (mut offsets, habit) = (vec![0; conns.len()], habit_after(100, 100));
    let (mut now_ns, mut ran_ns, mut round_ns) = (0, 0, 0);
    while now_ns < 3 * SETTLED_NS {
        let began_ns = now_ns;
        for (nth, &conn) in conns.iter().enumerate() {
            let sent = now_ns * percent / 100 / 10_000 / conns.len() as u64 * REQUEST_BYTES;
            while offsets[nth] < sent {
                let is_refused = admission.decide(conn, offsets[nth], SLOT) == Decision::Refuse;
                let request = AnsweredRequest { is_refused, request_bytes: 0, reply_bytes: 0 };
                admission.handle_answered(conn, request);
                offsets[nth] += REQUEST_BYTES;
                now_ns += if is_refused { 300 } else { 10_000 };
                ran_ns += if is_refused || (now_ns < SETTLED_NS) { 0 } else { 10_000 };
            }
            admission.handle_drained(conn, false);
            now_ns += 20_000;
            if admission.wants_survey(true, MonoTime(now_ns / 1000)) {
                let samples = conns.iter().zip(&offsets).map(|(&conn, &offset)| BacklogSample {
                    conn,
                    offset,
                    bytes: (sent - offset) as usize,
                    cause: BacklogCause::Cpu,
                    habit,
                    has_read: true,
                    usual_pipeline_bytes: REQUEST_BYTES,
                });
                admission.handle_survey(samples.filter(|it| it.bytes > 0), MonoTime(now_ns / 1000));
            }
        }
        round_ns = if began_ns < SETTLED_NS { 0 } else { round_ns.max(now_ns - began_ns) };
    }
    (Duration::from_nanos(round_ns), 100 * ran_ns / (now_ns - SETTLED_NS))
}

#[test]
fn however_much_is_offered_a_round_stays_short_and_most_of_it_runs_requests() {
    for (conns, percent, least_percent) in [
        (50, 200, 80),
        (50, 500, 80),
        (200, 150, 80),
        (200, 300, 80),
        (200, 1000, 65),
        (5000, 200, 80),
        (5000, 500, 70),
    ] {
        let (round, ran_percent) = rounds_at(conns, percent);
        assert!(
            (round < 1000 * MS) && (ran_percent >= least_percent),
            "{conns} connections at {percent}%: {round:?}, {ran_percent}%"
        );
    }
}

#[test]
fn beside_a_hot_slot_no_other_is_held_to_a_share() {
    let mut queues = Queues { served_bytes: 900, ..Queues::new(100) };
    assert!(queues.refuses_in(2000, 200));
    let (conn, other) = (queues.conns[0], HashSlot(8));
    let decide = |queues: &Queues, slot| queues.admission.decide(conn, u64::MAX - 1, slot);
    assert_eq!(decide(&queues, other), Decision::Refuse);
    (0..1000).for_each(|key_hash| _ = queues.admission.record_key(SLOT, key_hash));
    assert_eq!([SLOT, other].map(|it| decide(&queues, it)), [Decision::Refuse, Decision::Run]);
}

#[test]
fn a_burst_is_served_however_long_it_takes_to_drain() {
    for cause in [BacklogCause::Cpu, BacklogCause::Links] {
        let mut queues = Queues { cause, ..Queues::new(100) };
        assert!(!queues.refuses_in(400, 800) && !queues.refuses_in(10_000, 20));
    }
}

#[test]
fn a_crowd_whose_lone_requests_get_no_turn_is_refused_before_it_times_out() {
    let starved =
        |conns, cause| Queues { bytes: 100, served_bytes: 0, cause, ..Queues::new(conns) };
    let mut crowd = starved(3000, BacklogCause::Cpu);
    assert!(!crowd.refuses_in(1400, 0));
    assert!(crowd.refuses_in(300, 0));

    assert!(!starved(10, BacklogCause::Cpu).refuses_in(5000, 0));
    assert!(!starved(100, BacklogCause::Recovery).refuses_in(5000, 0));
}

#[test]
fn clients_that_send_only_as_fast_as_they_are_served_are_not_refused() {
    let mut queues = Queues { bytes: 100_000, ..Queues::new(100) };
    assert!(!queues.refuses_in(20_000, 100));
}

#[test]
fn a_queue_behind_a_failover_is_no_overload_even_if_clients_give_up() {
    let mut queues = Queues { cause: BacklogCause::Recovery, ..Queues::new(100) };
    assert!(!queues.refuses_in(5000, 300));
    queues.reset(50);
    assert!(!queues.refuses_in(5000, 300));
}

#[test]
fn a_pause_of_the_node_does_not_count_as_a_lasting_queue() {
    let mut queues = Queues::new(100);
    assert!(!queues.refuses_in(700, 200));
    queues.now = queues.now + 10_000 * MS;
    assert!(!queues.refuses_in(200, 200));
}

#[test]
fn a_few_clients_are_refused_only_once_several_have_given_up() {
    let mut queues = Queues::new(6);
    assert!(!queues.refuses_in(3000, 200));
    queues.reset(1);
    assert!(!queues.refuses_in(500, 200));
    queues.reset(1);
    assert!(queues.refuses_in(SURVEY_MS, 200));
}

#[test]
fn a_few_interactive_clients_that_keep_their_sockets_full_are_refused_before_they_time_out() {
    let flood = |conns, pieces, bytes| Queues {
        socket_bytes: 64 << 10,
        ..Queues::new(conns).after_pieces(pieces, bytes)
    };
    let mut queues = flood(3, 1000, 100);
    assert!(!queues.refuses_in(700, 2000));
    assert!(queues.refuses_in(500, 2000) && queues.is_refused(u64::MAX - 1));
    queues.admission.handle_drained(queues.conns[0], false);
    assert!(!queues.is_refused(u64::MAX - 1), "the client's own queue is gone");

    assert!(flood(3, 1000, 100).refuses_in(2000, 150), "small requests fill a socket slowly");
    assert!(!flood(2, 1000, 100).refuses_in(10_000, 2000), "a job may borrow a connection or two");
    assert!(!flood(100, 3, 100).refuses_in(10_000, 2000), "these jobs have their own connections");
}

fn writers(conns: usize, pieces: u64, bytes: usize) -> Queues {
    Queues { do_read: false, ..Queues::new(conns).after_pieces(pieces, bytes) }
}

#[test]
fn clients_that_only_write_are_no_bulk_loaders_if_they_have_sent_their_writes_in_small_pieces() {
    assert!(writers(4, 100, 1100).refuses_in(2000, 300));
    assert!(writers(4, 1, 2500).refuses_in(2000, 300));
    assert!(!writers(4, 100, 4096).refuses_in(10_000, 300));
}

#[test]
fn a_crowd_that_writes_in_batches_is_refused_if_it_has_a_pace_of_its_own() {
    assert!(writers(100, 0, 8192).refuses_in(2000, 300), "its backlogs grow little by little");
    let flood = |pieces| Queues { socket_bytes: 128 << 10, ..writers(100, pieces, 8192) };
    assert!(flood(100).refuses_in(1000, 5000), "the node used to keep up with it");
    assert!(!flood(3).refuses_in(10_000, 5000), "these have sent all that they can from the start");
    let mut waiting =
        Queues { bytes: 1 << 20, socket_bytes: 128 << 10, ..writers(100, 100, 1 << 20) };
    assert!(!waiting.refuses_in(10_000, 100), "these wait for each of their long pipelines");
}

#[test]
fn loaders_are_refused_only_if_a_whole_crowd_of_them_gives_up() {
    let mut queues = Queues { socket_bytes: 128 << 10, ..writers(100, 0, 8192) };
    assert!(!queues.refuses_in(5000, 5000));
    queues.reset(15);
    assert!(!queues.refuses_in(5000, 5000));
    queues.reset(16);
    assert!(queues.refuses_in(2 * SURVEY_MS, 5000));
}

#[test]
fn a_loader_is_spared_in_an_overload_that_others_cause() {
    let mut queues = Queues::new(100);
    assert!(queues.refuses_in(2000, 300));
    let loader = conn_ids(101)[100];
    for nth in 0..20 {
        let sample = BacklogSample {
            conn: loader,
            offset: 1000 * nth,
            bytes: 5000 * (nth as usize + 1),
            cause: BacklogCause::Cpu,
            habit: habit_after(100, 4096),
            has_read: false,
            usual_pipeline_bytes: 4096,
        };
        queues.now = queues.now + SURVEY_MS * MS;
        queues.admission.handle_refusals(1);
        queues.admission.handle_survey([sample].into_iter(), queues.now);
        assert!(queues.admission.is_overloaded());
        assert_eq!(queues.admission.decide(loader, sample.offset, SLOT), Decision::Run);
    }
}

#[test]
fn a_socket_that_may_hide_a_queue_is_flushed_until_it_has_caught_up() {
    let mut queues = Queues::new(100);
    assert!(queues.refuses_in(2000, 1000) && queues.is_refused(u64::MAX - 1));
    queues.offset += std::mem::take(&mut queues.bytes) as u64;
    queues.admission.handle_drained(queues.conns[0], false);
    assert!(!queues.refuses_in(SURVEY_MS, 200));
}

#[test]
fn a_slot_is_hot_only_while_it_has_much_of_the_load() {
    let mut finder = HotFinder::default();
    let mut hot_after = |hot_in_five: u16| {
        for nth in 0..1000 {
            finder.record(if nth % 5 < hot_in_five { SLOT } else { HashSlot(nth) }, nth.into());
        }
        finder.slot()
    };
    assert_eq!([0, 3, 2, 1].map(&mut hot_after), [None, Some(SLOT), Some(SLOT), None]);
}

#[test]
fn beside_a_hot_key_the_other_keys_of_its_slot_are_not_hot() {
    let mut finder = HotFinder::default();
    (0..1000).for_each(|key_hash| _ = finder.record(SLOT, key_hash));
    assert!(finder.record(SLOT, 1), "the line forms before any other slot has requests");
    assert!(!finder.record(HashSlot(8), 2) && finder.record(SLOT, 1));
    (0..1000).for_each(|_| _ = finder.record(SLOT, 7));
    assert!(finder.record(SLOT, 7) && !finder.record(SLOT, 1));
}

#[test]
fn the_line_for_a_hot_key_keeps_turns_short_and_gets_its_part_of_long_ones() {
    for (conn_us, other_us, longest_us) in [(10, 10, 1500), (100, 10, 1500), (10, 5000, 12_000)] {
        let (conns, mut line) = (conn_ids(50_000), HotLine::default());
        conns.iter().for_each(|&conn| line.push(conn));
        let (mut served, mut now_us) = (Vec::new(), 0);
        while !line.is_empty() {
            let before = served.len();
            served.extend(line.begin_turn(MonoTime(now_us)));
            let turn_us = other_us + conn_us * (served.len() - before) as u64;
            assert!(turn_us <= longest_us, "a turn of {turn_us} µs");
            now_us += turn_us;
        }
        assert!(served == conns, "all are served, in order");
        assert!(now_us < 4 * conn_us * conns.len() as u64, "the line took {now_us} µs");
    }
}

/// A link of [`Self::BYTES_PER_MS`] with one queue, and a pacer in front of it.
#[derive(Default)]
struct Link {
    pacer: Pacer,
    reading: LinkReading,
    /// The delay that the clients do not cause.
    other_delay: Duration,
    queued_bytes: u32,
    now: MonoTime,
}

impl Link {
    const BYTES_PER_MS: u32 = 10_000;
    /// What the sockets hold.
    const MAX_QUEUED_BYTES: u32 = 2000 * Self::BYTES_PER_MS;

    fn calm_at(percent: u32) -> Self {
        let mut link = Self { other_delay: MS, ..Self::default() };
        link.run(20, percent);
        link.reading.is_strained = true;
        link
    }

    /// Offers this `percent` of the link. Returns the percent that was served, and the longest delay.
    fn run(&mut self, seconds: u32, percent: u32) -> (u32, Duration) {
        let (mut served, mut longest) = (0, Duration::ZERO);
        for elapsed_ms in 1..=1000 * seconds {
            self.now = self.now + MS;
            self.pacer.refill(self.now);
            for _ in 0..percent {
                self.reading.input_bytes += 20;
                if self.pacer.has_credit() {
                    self.pacer.handle_served(20, 100);
                    self.reading.output_bytes += 100;
                    self.queued_bytes = (self.queued_bytes + 100).min(Self::MAX_QUEUED_BYTES);
                    served += 1;
                }
            }
            self.queued_bytes = self.queued_bytes.saturating_sub(Self::BYTES_PER_MS);
            let delay = self.other_delay + self.queued_bytes / Self::BYTES_PER_MS * MS;
            longest = longest.max(delay);
            if elapsed_ms.is_multiple_of(HEARTBEAT_INTERVAL.as_millis() as u32) {
                let reading = LinkReading { standing_delay: Some(delay), ..self.reading };
                self.pacer.tick(reading, self.now);
            }
        }
        (served / seconds / 1000, longest)
    }
}

#[test]
fn the_pace_keeps_a_link_full_with_a_short_queue_and_ends_with_the_surge() {
    for (calm, surge) in [(0, 200), (70, 200), (70, 500), (95, 130)] {
        let mut link = Link::calm_at(calm);
        link.run(10, surge);
        let (served, longest) = link.run(300, surge);
        assert!(served >= 90 && longest < 150 * MS, "{calm}, {surge}: {served}%, {longest:?}");
        link.run(5, 50);
        assert!(!link.pacer.is_on());
    }
}

#[test]
fn nothing_is_held_for_delay_alone_or_for_loss_alone() {
    let mut lossy = Link::calm_at(10);
    assert_eq!(lossy.run(10, 90).0, 90);
    let mut starved = Link { other_delay: 150 * MS, ..Link::calm_at(10) };
    starved.reading.is_strained = false;
    assert_eq!(starved.run(10, 90).0, 90);
}

#[test]
fn clients_do_not_yield_to_congestion_that_others_cause() {
    let mut link = Link { other_delay: 80 * MS, ..Link::calm_at(50) };
    assert!(link.run(10, 50).0 >= 49);

    // They are blamed at first if they ask for more at the same moment.
    let mut link = Link { other_delay: 80 * MS, ..Link::calm_at(10) };
    link.run(10, 50);
    assert_eq!(link.run(10, 50).0, 50);
}

#[test]
fn clients_yield_to_the_repair_of_a_stripe_with_no_slack_only_on_links_that_are_far_overfull() {
    for (delay, is_urgent, must_yield) in
        [(500 * MS, true, true), (500 * MS, false, false), (80 * MS, true, false)]
    {
        let mut link = Link { other_delay: delay, ..Link::calm_at(50) };
        link.run(20, 50);
        link.reading.urgent_repair_path = is_urgent.then_some(MS);
        link.reading.cold_lanes = 10;
        link.run(3, 50);
        let served = link.run(10, 50).0;
        assert!(
            if must_yield { (1..10).contains(&served) } else { served >= 49 },
            "{delay:?}: {served}%"
        );

        link.reading.urgent_repair_path = None;
        link.run(3, 50);
        assert!(link.run(1, 50).0 >= 49, "{delay:?}: the clients still yield");
    }
}

/// The repair's protection outranks the promise that a rebuild makes room for clients (`journal/4801`).
#[test]
#[should_panic(expected = "of the clients' requests")]
fn known_bug_a_stripe_with_no_slack_on_overfull_links_leaves_clients_little_room() {
    let mut link = Link { other_delay: 500 * MS, ..Link::calm_at(50) };
    link.reading.urgent_repair_path = Some(MS);
    link.run(3, 50);
    let served = link.run(10, 50).0;
    assert!(served >= 25, "only {served} in 50 of the clients' requests are served");
}

#[test]
fn an_heir_whose_links_are_full_of_decodes_does_not_take_its_new_clients_for_a_surge() {
    for calm in [0, 10] {
        let mut link = Link { other_delay: 300 * MS, ..Link::calm_at(calm) };
        link.reading.cold_lanes = 10;
        assert!(link.run(6, 50).0 >= 49);
    }
}

#[test]
fn a_surge_that_comes_with_a_failover_is_paced_in_the_end() {
    let mut link = Link::calm_at(50);
    link.reading.cold_lanes = 10;
    link.run(30, 200);
    let (served, longest) = link.run(60, 200);
    assert!(served >= 90 && longest < 150 * MS, "{served}%, {longest:?}");
}

#[test]
fn held_connections_are_released_in_order_as_the_pace_allows() {
    let mut link = Link::calm_at(0);
    link.run(2, 200);
    let (conns, mut now) = (conn_ids(50), link.now);
    let mut admission = OverloadControl { pacer: link.pacer, ..OverloadControl::default() };
    for &conn in conns.iter().chain(&conns) {
        assert_eq!(admission.decide(conn, 0, SLOT), Decision::Hold);
        admission.hold(conn);
    }
    admission.handle_close(conns[0]);
    for &conn in &conns[1..] {
        assert_eq!(admission.poll_released(now), None);
        now = admission.deadline().unwrap();
        assert_eq!(admission.poll_released(now), Some(conn));
        assert_eq!(admission.decide(conn, 0, SLOT), Decision::Run);
    }
    assert_eq!(admission.deadline(), None);
}

use super::*;

const LIMITS: PortLimits = PortLimits {
    port: "a test's port",
    total: 300,
    silent: 100,
    started: 100,
    timeout: Duration::from_secs(5),
    min_slice: Duration::from_micros(250),
};
const NOW: MonoTime = MonoTime(1_000_000);

/// How far a connection goes.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum ConnProgress {
    Silent,
    Unread,
    Started,
}

struct TestPort {
    pending: PendingConnections,
    next_id: usize,
}

impl TestPort {
    fn new() -> Self {
        Self { pending: PendingConnections::new(LIMITS), next_id: 0 }
    }

    fn arrive(&mut self, from: &str, progress: ConnProgress) -> usize {
        self.next_id += 1;
        self.pending.insert(self.next_id, from.parse().unwrap(), NOW);
        if progress >= ConnProgress::Unread {
            self.pending.mark_ready(self.next_id);
        }
        while progress == ConnProgress::Started && self.pending.next_ready(NOW).is_some() {}
        while let Some(id) = self.pending.next_to_close(NOW, 0) {
            self.pending.remove(id);
        }
        self.next_id
    }

    fn flood(&mut self, from: impl Fn(usize) -> String, progress: ConnProgress) {
        for number in 0..1000 {
            self.arrive(&from(number), progress);
        }
    }

    fn holds(&self, id: usize) -> bool {
        self.pending.entries.contains_key(&id)
    }
}

#[test]
fn a_flood_is_bounded_and_displaces_nobody_from_another_source() {
    use ConnProgress::*;
    for (flood, most) in [(Silent, 100), (Unread, 300), (Started, 100)] {
        for progress in [Silent, Unread, Started] {
            let mut port = TestPort::new();
            let client = port.arrive("10.0.0.1", progress);
            port.flood(|number| format!("2001:db8::{number:x}"), flood);
            assert!(port.holds(client), "{flood:?} displaced {progress:?}");
            assert!(port.pending.entries.len() <= most + 1);
        }
    }
}

#[test]
fn silence_displaces_no_handshake_even_from_the_same_source() {
    let mut port = TestPort::new();
    let client = port.arrive("10.0.0.1", ConnProgress::Started);
    port.flood(|_| "10.0.0.1".into(), ConnProgress::Silent);
    assert!(port.holds(client));
}

#[test]
fn a_flood_from_many_sources_does_not_single_out_a_pool() {
    let mut port = TestPort::new();
    port.flood(|number| format!("10.1.{}.{}", number / 256, number % 256), ConnProgress::Silent);
    let pool: Vec<_> = (0..10).map(|_| port.arrive("10.0.0.1", ConnProgress::Silent)).collect();
    assert!(pool.into_iter().all(|client| port.holds(client)));
}

#[test]
fn sources_take_turns_and_a_handshake_waits_in_line_once() {
    let mut port = TestPort::new();
    let under_way = port.arrive("10.0.0.1", ConnProgress::Started);
    port.flood(|_| "10.0.0.1".into(), ConnProgress::Unread);
    let elsewhere = port.arrive("10.0.0.2", ConnProgress::Unread);
    port.pending.mark_ready(under_way);
    let served = [(); 2].map(|()| port.pending.next_ready(NOW).unwrap());
    assert_eq!(served, [elsewhere, under_way]);
}

#[test]
fn behind_a_standing_flood_the_newest_is_read_first() {
    let mut port = TestPort::new();
    let ids = [(); 3].map(|()| port.arrive("10.0.0.1", ConnProgress::Unread));
    assert_eq!(port.pending.next_ready(NOW), Some(ids[0]));
    let later = NOW + 2 * MAX_WAIT_IN_ORDER;
    assert_eq!(port.pending.next_ready(later), None);
    assert_eq!(port.pending.next_ready(later), Some(ids[2]));
}

#[test]
fn a_slice_lasts_half_as_long_as_the_other_work_within_bounds() {
    let mut port = TestPort::new();
    assert_eq!(port.pending.next_ready(NOW), None);
    port.flood(|_| "10.0.0.1".into(), ConnProgress::Unread);
    let mut now = NOW;
    for (other_work_us, reads_of_100_us) in [(0, 3), (2000, 10), (50_000, 20)] {
        now.0 += other_work_us;
        let mut reads = 0;
        while port.pending.next_ready(now).is_some() {
            (now.0, reads) = (now.0 + 100, reads + 1);
        }
        assert_eq!(reads, reads_of_100_us);
    }
}

#[test]
fn sending_more_earns_no_more_time() {
    let mut port = TestPort::new();
    let id = port.arrive("10.0.0.1", ConnProgress::Silent);
    let deadline = port.pending.deadline().unwrap();
    port.pending.mark_ready(id);
    assert_eq!(port.pending.next_ready(MonoTime(deadline.0 - 1)), Some(id));
    assert_eq!(port.pending.next_to_close(deadline, 0), Some(id));
}

/// Each source dials once, and gives up after a second. The port can begin half as many handshakes as come.
#[test]
fn in_a_crowd_of_sources_most_handshakes_begin_in_time() {
    let mut pending = PendingConnections::new(PortLimits { total: 9000, started: 9000, ..LIMITS });
    let arrival = |id: usize| NOW + Duration::from_micros(250 * id as u64);
    let mut waits = Vec::new();
    for id in 0..16_000 {
        let scattered = (id as u32).wrapping_mul(0x9e37_79b9) | 1;
        pending.insert(id, std::net::Ipv4Addr::from_bits(scattered).into(), arrival(id));
        pending.mark_ready(id);
        if id % 2 == 1 {
            let mut next = || pending.next_ready(arrival(id));
            let begun = next().or_else(next).unwrap();
            pending.remove(begun);
            waits.push(arrival(id) - arrival(begun));
        }
    }
    let late = waits.iter().filter(|&&wait| wait > MAX_WAIT_IN_ORDER + Duration::from_millis(100));
    assert!(late.count() < waits.len() / 100);
}

#[test]
fn newcomers_that_are_held_keep_no_handshake_waiting_and_the_loop_may_sleep() {
    let mut port = TestPort::new();
    let under_way = port.arrive("10.0.0.1", ConnProgress::Started);
    let newcomer = port.arrive("10.0.0.2", ConnProgress::Unread);
    port.pending.hold_newcomers(true);
    port.pending.mark_ready(under_way);
    assert_eq!([(); 2].map(|()| port.pending.next_ready(NOW)), [Some(under_way), None]);
    assert!(port.pending.deadline() > Some(NOW));
    port.pending.hold_newcomers(false);
    assert_eq!(port.pending.next_ready(NOW), Some(newcomer));
}

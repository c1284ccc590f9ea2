//! Removals and reads at the sizes that `docs/limits.md` allows, also in a full lane.

use stripewell_commands::{CommandSettings, RequestLimits};

use crate::clocks;
use crate::fixture::TestClients;
use crate::host::SETTINGS;

impl TestClients {
    /// Lets the lane of `{t}` grow no more, and fills its holes.
    fn use_up_room(&mut self) {
        self.host.lanes.values_mut().for_each(|lane| lane.limit = Some(lane.bytes().len() as u32));
        let mut keys = (0..).map(|number| format!("{{t}}{number}"));
        for value in [10_000, 500, 20].map(|length| "v".repeat(length)) {
            keys.find(|key| self.send(&["set", key, &value]) != "OK");
        }
    }
}

#[test]
fn most_of_a_large_sorted_set_is_removed_in_a_full_lane() {
    let mut clients = TestClients::new();
    clients.fill("zadd {t}board", 700_000, |it| format!("{it} p{it}"));
    clients.use_up_room();
    assert_eq!(clients.ask("zremrangebyrank {t}board 0 649999"), "650000");
    assert_eq!(clients.ask("zrange {t}board 0 0"), "[p650000]");
}

#[test]
fn several_members_are_removed_from_the_longest_packed_set_in_a_full_lane() {
    let mut clients = TestClients::new();
    let name = |number: u64| format!("{:012x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16);
    (0..450).for_each(|it| _ = clients.ask(&format!("zadd {{t}}board {it}.5 {}", name(it))));
    clients.use_up_room();
    assert_eq!(clients.ask("zremrangebyrank {t}board 0 9"), "10");
    assert_eq!(clients.ask("zrange {t}board 0 0"), format!("[{}]", name(10)));
    clients.check_lanes();
}

/// Among so many long names, some share their hash.
#[test]
fn a_trim_that_runs_out_of_time_copies_more_than_a_request_may_hold() {
    let settings = CommandSettings { limits: RequestLimits::for_memory(64 << 20), ..SETTINGS };
    let mut clients = TestClients::with_both(settings, clocks::stepping(0, 0));
    clients.fill("zadd {t}board", 900_000, |it| format!("{} {it:026}", it / 3));
    clients.ask("expire {t}board 900");
    clocks::set_steps(1000, 1000);
    let mut slices = 0;
    let reply = clients.answer_within(100, "zremrangebyrank {t}board 100 610099", |_| {
        clocks::set_steps(0, 0);
        slices += 1;
    });
    assert_eq!((&*reply, slices > 0), (":610000\r\n", true));
    assert_eq!(clients.ask("zrange {t}board 99 100"), format!("[{:026} {:026}]", 99, 610_100));
    assert_eq!([clients.ask("zcard {t}board"), clients.ask("ttl {t}board")], ["290000", "900"]);
    clients.check_lanes();
}

#[test]
fn elements_are_removed_from_all_over_a_long_list() {
    let mut clients = TestClients::with_clocks(clocks::stepping(0, 0));
    let job = |number: usize| {
        if number % 50 == 7 || number < 3000 { "done".into() } else { format!("{number:040}") }
    };
    clients.fill("rpush jobs", 300_000, job);
    clients.ask("expire jobs 900");
    clocks::set_steps(100, 100);
    assert_eq!(clients.ask("lrem jobs 0 done"), "8940");
    clocks::set_steps(0, 0);
    let left = Vec::from_iter((0..300_000).map(job).filter(|it| it != "done"));
    assert!(clients.ask("lrange jobs 0 -1") == format!("[{}]", left.join(" ")));
    assert_eq!(clients.ask("ttl jobs"), "900");
    clients.check_lanes();
}

#[test]
fn a_range_of_few_but_long_elements_is_read_in_slices() {
    let (mut clients, long) = (TestClients::with_clocks(clocks::stepping(0, 0)), "v".repeat(4000));
    clients.ask("rpush list short; xadd stream * field short");
    for _ in 0..4000 {
        clients.ask(&format!("rpush list {long}; xadd stream * field {long}"));
    }
    clocks::set_steps(100, 100);
    for request in ["lrange list 0 -1", "xrange stream - +", "xread streams stream 0"] {
        assert_eq!(clients.ask(request).matches(&long).count(), 4000, "{request}");
    }
}

#[test]
fn an_approximate_trim_removes_the_last_batch_although_it_is_short() {
    let mut clients = TestClients::new();
    (1..=250).for_each(|id| _ = clients.ask(&format!("xadd stream {id} field value")));
    assert_eq!(clients.ask("xtrim stream minid ~ 250"), "200");
    assert_eq!(clients.ask("xtrim stream minid ~ 251"), "50");
}

#[test]
fn a_field_is_drawn_from_among_many_that_have_expired() {
    let mut clients = TestClients::with_clocks(clocks::stepping(0, 0));
    clients.fill("hsetex hash px 100 fields 1000", 200_000, |it| format!("{it} v"));
    clients.ask("hset hash lasting value");
    clients.host.unix_us += 200_000;
    clocks::set_steps(100, 100);
    assert_eq!(clients.ask("hrandfield hash"), "lasting");
    assert_eq!(clients.ask("hrandfield hash -2 withvalues"), "[lasting value lasting value]");
}

#[test]
fn a_small_node_returns_the_longest_string_that_it_takes() {
    for (memory_mib, length) in [(100, 5 << 20), (256, keyspace::MAX_STRING_BYTES)] {
        let limits = RequestLimits::for_memory(memory_mib << 20);
        let (mut clients, value) =
            (TestClients::with(CommandSettings { limits, ..SETTINGS }), "v".repeat(length));
        assert_eq!(clients.send(&["set", "key", &value]), "OK");
        assert_eq!(clients.ask("get key").len(), length);
    }
}

fn clients_with_a_full_queue() -> TestClients {
    let mut clients = TestClients::new();
    clients.ask("setrange {t}cart 999 v; xgroup create {t}jobs workers 0 mkstream");
    clients.ask(&format!("hset {{t}}bag item {}", "v".repeat(600)));
    (1..=2000).for_each(|id| _ = clients.ask(&format!("xadd {{t}}jobs {id}-1 job {id:0100}")));
    clients.use_up_room();
    clients
}

const TAKE_JOBS: &str = "xreadgroup group workers worker count 500 streams {t}jobs >";

#[test]
fn a_worker_drains_a_queue_in_a_lane_that_has_no_room_for_its_whole_batch() {
    let mut clients = clients_with_a_full_queue();
    clients.host.lanes.values_mut().for_each(|lane| lane.limit = lane.limit.map(|it| it + 600));
    while clients.ask("xlen {t}jobs") != "0" {
        let reply = clients.ask(TAKE_JOBS).replace('[', "");
        let ids = Vec::from_iter(reply.split(' ').filter(|word| word.ends_with("-1"))).join(" ");
        assert!(!ids.is_empty(), "{reply}");
        clients.ask(&format!("xack {{t}}jobs workers {ids}; xdel {{t}}jobs {ids}"));
    }
}

#[test]
fn a_lane_with_no_byte_free_gives_jobs_to_workers_and_expiries_to_keys() {
    let script =
        "return redis.call('xreadgroup', 'group', 'workers', 'w', 'streams', KEYS[1], '>')";
    let requests = [
        TAKE_JOBS,
        "xclaim {t}jobs workers worker 0 1-1 2-1 force",
        "expire {t}cart 900",
        "getex {t}cart ex 900",
        "hexpire {t}bag 900 fields 1 item",
        "hgetex {t}bag ex 900 fields 1 item",
    ];
    let requests = requests.map(|it| Vec::from_iter(it.split(' ')));
    for request in requests.into_iter().chain([vec!["eval", script, "1", "{t}jobs"]]) {
        let mut clients = clients_with_a_full_queue();
        assert!(clients.send(&request).starts_with("OOM"), "{request:?} needs no room");
        clients.host.lanes.values_mut().for_each(|lane| lane.overdraft_bytes = 1 << 20);
        assert!(clients.ask("setrange {t}new 999 v").starts_with("OOM"));
        assert!(!clients.send(&request).starts_with("OOM"), "{request:?} is refused");
    }
}

#[test]
#[should_panic(expected = "the overdraft is used up")]
fn known_bug_a_full_lane_gives_no_job_once_its_overdraft_is_used_up() {
    let mut clients = clients_with_a_full_queue();
    clients.host.lanes.values_mut().for_each(|lane| lane.overdraft_bytes = 4000);
    assert!(
        (0..100).all(|_| !clients.ask(TAKE_JOBS).starts_with("OOM")),
        "the overdraft is used up"
    );
}

//! What others see and can do while a request runs in slices. `differential` checks the answers.

use stripewell_commands::StepResult;

use crate::clocks;
use crate::fixture::{TestClients, assert_contains};

const MEMBERS: usize = 40_000;
const UNION: &[u8] = b"zunionstore {t}week 1 {t}board\r\n";

/// On this clock a slice has a few steps.
pub fn clients_with_a_board() -> TestClients {
    let mut clients = TestClients::with_clocks(clocks::stepping(0, 0));
    clients.fill("zadd {t}board", MEMBERS, |it| format!("{it} player:{it}"));
    clients.ask("set {t}week old");
    clocks::set_steps(100, 1);
    clients
}

impl TestClients {
    /// Sends `request` with the words of so many members, a thousand at a time.
    pub fn fill(&mut self, request: &str, count: usize, words: impl Fn(usize) -> String) {
        for first in (0..count).step_by(1000) {
            let members = Vec::from_iter((first..count.min(first + 1000)).map(&words)).join(" ");
            self.send(&Vec::from_iter(request.split(' ').chain(members.split(' '))));
        }
    }

    pub fn offer(&mut self, client: usize, request: &[u8]) -> StepResult {
        self.clients.step(self.ids[client], request, &mut self.host, &mut Vec::new())
    }

    fn begin(&mut self, request: &[u8]) {
        (0..4).for_each(|_| assert_eq!(self.offer(0, request), StepResult::Yielded));
    }

    fn finish(&mut self, request: &[u8]) -> String {
        String::from_utf8(self.exchange(0, request)).unwrap()
    }
}

#[test]
fn writes_to_the_keys_of_a_long_request_wait_and_all_else_goes_on() {
    let mut clients = clients_with_a_board();
    clients.begin(UNION);
    assert_eq!(clients.other_asks("set {t}other 1; get {t}week"), "old");
    assert_eq!(clients.other_asks("zscore {t}board player:7"), "7");
    assert_eq!(clients.other_asks("keys *").len(), "[{t}board {t}week {t}other]".len());
    assert_eq!(clients.other_asks("dbsize"), "3");
    let script =
        b"eval \"redis.call('incr', KEYS[1]) redis.call('del', '{t}board')\" 1 {t}other\r\n";
    for write in
        [&b"zadd {t}board 0 late\r\n"[..], b"del {t}week\r\n", b"copy {t}board {t}copy\r\n", script]
    {
        let waiter = clients.clients.open("10.1.1.3:3", 0);
        assert_eq!(
            clients.clients.step(waiter, write, &mut clients.host, &mut Vec::new()),
            StepResult::Waiting
        );
        clients.clients.close(waiter);
    }
    assert_eq!(clients.other_asks("get {t}other"), "1");
    clients.check_lanes();
    assert_eq!(clients.finish(UNION), format!(":{MEMBERS}\r\n"));
    assert_eq!(clients.other_asks("zadd {t}board 0 late"), "1");
    clients.check_lanes();
}

#[test]
fn a_long_request_starts_again_if_its_keys_change_behind_its_lock() {
    let stall = |clients: &mut TestClients| {
        clients.host.unix_us += 4_000_000;
        clients.other_asks("zrem {t}board player:0");
    };
    let lose_lane = |clients: &mut TestClients| clients.host.generation += 1;
    let expire = |clients: &mut TestClients| clients.host.unix_us += 100_000_000;
    let outlast_draft = |clients: &mut TestClients| clients.host.unix_us += 11_000_000;
    let changes = [stall, lose_lane, expire, outlast_draft];
    for (change, members) in changes.into_iter().zip([MEMBERS - 1, MEMBERS, 0, MEMBERS]) {
        let mut clients = clients_with_a_board();
        clients.ask("expire {t}board 60");
        clients.begin(UNION);
        change(&mut clients);
        assert_eq!(clients.finish(UNION), format!(":{members}\r\n"));
        assert_eq!(clients.ask("zcard {t}week"), members.to_string());
        clients.check_lanes();
    }
}

#[test]
fn a_client_that_leaves_in_a_long_request_leaves_the_old_value_and_no_lock() {
    let mut clients = clients_with_a_board();
    clients.begin(UNION);
    clients.clients.close(clients.ids[0]);
    assert!(matches!(clients.offer(1, b"append {t}week er\r\n"), StepResult::Answered { .. }));
    assert_eq!(clients.other_asks("get {t}week"), "older");
    assert_eq!(clients.other_asks("dbsize"), "2");
    assert_eq!(clients.clients.held_bytes(), 0);
}

#[test]
fn a_long_reply_has_no_field_that_expired_while_it_was_written() {
    let mut clients = TestClients::with_clocks(clocks::stepping(0, 0));
    for first in (0..MEMBERS).step_by(1000) {
        clients.ask(&format!(
            "hset h{}",
            String::from_iter((first..first + 1000).map(|it| format!(" {it} v")))
        ));
    }
    let soon = String::from_iter((0..1000).map(|it| format!(" {it}")));
    clients.ask(&format!("hpexpire h 100 fields 1000{soon}; hpexpire h 900000 fields 1 2000"));
    clocks::set_steps(100, 1);
    clients.begin(b"hkeys h\r\n");
    clients.host.unix_us += 200_000;
    let reply = clients.finish(b"hkeys h\r\n");
    let mut fields = Vec::from_iter(reply.lines().filter_map(|line| line.parse::<usize>().ok()));
    fields.sort_unstable();
    assert!(reply.starts_with("*39000\r") && fields.into_iter().eq(1000..MEMBERS));
}

#[test]
fn a_transaction_or_a_script_can_trim_a_large_set_and_write_the_longest_strings() {
    let mut clients = clients_with_a_board();
    clients.ask(
        "multi; zremrangebyscore {t}board 100 +inf; zadd {t}board 5 player:777; zcard {t}board",
    );
    assert_eq!(clients.ask("exec"), format!("[{} 1 101]", MEMBERS - 100));
    assert_eq!(clients.ask("zrandmember {t}board -20").matches("player:").count(), 20);

    let longest = "v".repeat(keyspace::MAX_STRING_BYTES);
    clients.ask("multi; incr {t}count");
    clients.send(&["set", "{t}one", &longest]);
    clients.ask(&format!("setrange {{t}}two {} v", longest.len() - 1));
    assert_eq!(clients.ask("exec"), format!("[1 OK {}]", longest.len()));
    assert!(clients.ask("get {t}one") == longest);
    assert_contains(clients.ask("append {t}one v"), "at most 8388608 bytes");
    assert_eq!(clients.ask("dbsize"), "5");
    clients.check_lanes();
}

#[test]
fn a_consumer_that_is_far_behind_catches_up_with_no_count() {
    let mut clients = TestClients::with_clocks(clocks::stepping(0, 0));
    (1..=12_000).for_each(|id| _ = clients.ask(&format!("xadd s {id}-1 job j")));
    clients.ask("xgroup create s g 0");
    let counts =
        [(); 4].map(|()| clients.ask("xreadgroup group g c streams s >").matches("job").count());
    assert_eq!(counts, [5000, 5000, 2000, 0]);
}

#[test]
fn a_long_search_holds_writers_off_and_removes_nothing_from_a_list_that_has_expired() {
    const REMOVAL: &[u8] = b"lrem jobs 0 last\r\n";
    for (expires, reply) in [(false, ":1\r\n"), (true, ":0\r\n")] {
        let mut clients = TestClients::with_clocks(clocks::stepping(0, 0));
        let job = "j".repeat(100_000);
        (0..300).for_each(|_| _ = clients.send(&["rpush", "jobs", &job]));
        clients.ask("rpush jobs last; pexpire jobs 1000");
        clocks::set_steps(100, 1);
        clients.begin(REMOVAL);
        assert_eq!(clients.offer(1, b"lpop jobs\r\n"), StepResult::Waiting);
        clients.host.unix_us += if expires { 2_000_000 } else { 0 };
        assert_eq!(clients.finish(REMOVAL), reply);
        assert_eq!(clients.ask("llen jobs"), if expires { "0" } else { "300" });
    }
}

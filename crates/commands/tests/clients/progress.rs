//! Every request is answered: none starves, and none starts again without end.

use stripewell_commands::StepResult;

use crate::clocks;
use crate::fixture::{TestClients, assert_contains};
use crate::long_requests::clients_with_a_board;

impl TestClients {
    /// Offers the first client's `request` until it is answered, and calls `between` after each other step.
    pub fn answer_within(
        &mut self,
        steps: usize,
        request: &str,
        mut between: impl FnMut(&mut Self),
    ) -> String {
        let (request, mut reply) = (format!("{request}\r\n"), Vec::new());
        for _ in 0..steps {
            let step =
                self.clients.step(self.ids[0], request.as_bytes(), &mut self.host, &mut reply);
            if let StepResult::Answered { .. } = step {
                return String::from_utf8(reply).unwrap();
            }
            between(self);
        }
        panic!("{request} has no answer after {steps} steps");
    }
}

#[test]
fn a_fast_command_that_makes_a_long_string_is_answered_on_a_busy_node() {
    let mut clients = TestClients::with_clocks(clocks::stepping(600, 600));
    let request = "setbit bits 40000000 1";
    // Only the attempt that the node has deferred may take over half a millisecond.
    assert_eq!(
        clients.answer_within(200, request, |it| it.host.is_ahead_of_queue = true),
        ":0\r\n"
    );
    clients.host.is_ahead_of_queue = false;
    assert_eq!(clients.ask("getbit bits 40000000"), "1");
}

#[test]
fn a_transaction_gets_its_turn_among_long_reads_of_all_its_keys() {
    let mut clients = clients_with_a_board();
    clients.ask("zrangestore {t}a {t}board 0 31000; zrangestore {t}b {t}board 0 35000");
    clients.ask("multi; zadd {t}a 0 new; zadd {t}b 0 new; zadd {t}board 0 new");
    let readers = ["a", "a", "b", "b", "board", "board"]
        .map(|key| (clients.clients.open("10.1.1.3:3", 0), format!("zrange {{t}}{key} 0 -1\r\n")));
    let read_on = |it: &mut TestClients| {
        it.host.unix_us += 12_000;
        for (reader, request) in &readers {
            it.clients.step(*reader, request.as_bytes(), &mut it.host, &mut Vec::new());
        }
    };
    read_on(&mut clients);
    assert_eq!(clients.offer(0, b"exec\r\n"), StepResult::Waiting);
    assert_eq!(clients.answer_within(300, "exec", read_on), "*3\r\n:1\r\n:1\r\n:1\r\n");
}

#[test]
fn a_request_that_has_waited_for_a_lock_holds_nobody_up_once_it_blocks_leaves_or_stalls() {
    const POP: &[u8] = b"bzpopmin {t}small 0\r\n";
    const STORE: &str = "zdiffstore {t}small 2 {t}board {t}board";
    let block = |it: &mut TestClients| assert_eq!(it.offer(1, POP), StepResult::Waiting);
    let leave = |it: &mut TestClients| it.clients.close(it.ids[1]);
    let stall = |it: &mut TestClients| it.host.unix_us += 4_000_000;
    for give_up in [block, leave, stall] {
        let mut clients = clients_with_a_board();
        clients.ask("zadd {t}small 0 last");
        assert_eq!(clients.answer_within(300, STORE, block), ":0\r\n");
        give_up(&mut clients);
        assert_eq!(clients.answer_within(300, STORE, |_| {}), ":0\r\n");
    }
}

#[test]
fn a_request_that_waits_for_a_lock_is_not_run_until_that_is_free() {
    const SCRIPT: &str = "eval \"redis.call('exists', KEYS[1]) return redis.call('zadd', KEYS[1], 0, 'new')\" 1 {t}board";
    let mut clients = clients_with_a_board();
    let (holder, copy) = (clients.clients.open("10.1.1.3:3", 0), b"copy {t}board {t}copy\r\n");
    let mut has_copied = false;
    let mut copy_on = |it: &mut TestClients| {
        has_copied = has_copied
            || matches!(
                it.clients.step(holder, copy, &mut it.host, &mut Vec::new()),
                StepResult::Answered { .. }
            );
    };
    copy_on(&mut clients);
    for is_first in [true, false, false] {
        clients.host.read_bytes = 0;
        assert_eq!(clients.offer(0, format!("{SCRIPT}\r\n").as_bytes()), StepResult::Waiting);
        assert_eq!(clients.host.read_bytes > 0, is_first);
    }
    assert_eq!(clients.answer_within(2000, SCRIPT, copy_on), ":1\r\n");
}

#[test]
fn a_store_ends_however_long_it_goes_without_a_result() {
    let mut clients = clients_with_a_board();
    let first = clients.ask("zscan {t}board 0 count 1").replace('[', "");
    let first = first.split(' ').nth(1).unwrap();
    clients.ask(&format!("copy {{t}}board {{t}}others; zrem {{t}}others {first}"));
    clocks::set_steps(1000, 1);
    let (request, began_us) = ("zdiffstore {t}week 2 {t}board {t}others", clients.host.unix_us);
    assert_eq!(clients.answer_within(2000, request, |it| it.host.unix_us += 500_000), ":1\r\n");
    assert!(clients.host.unix_us - began_us > 20_000_000);
}

#[test]
fn a_request_that_must_keep_starting_again_is_refused() {
    let mut clients = clients_with_a_board();
    let reply = clients.answer_within(100, "copy {t}board {t}copy", |it| it.host.generation += 1);
    assert_contains(reply, "-TRYAGAIN");
    assert_eq!(clients.ask("copy {t}board {t}copy"), "1");
}

#[test]
fn a_script_can_put_the_time_in_a_long_string() {
    let mut clients = TestClients::new();
    let script =
        "return redis.call('set', KEYS[1], redis.call('time')[2] .. string.rep('v', 3500000))";
    let reply =
        clients.answer_within(500, &format!("eval \"{script}\" 1 key"), |it| it.host.unix_us += 1);
    assert_eq!(reply, "+OK\r\n");
}

#[test]
fn a_pipeline_whose_client_has_closed_behind_a_lock_runs_on_but_pops_nothing() {
    let mut clients = TestClients::new();
    clients.ask("rpush {t}list job; xadd {t}stream 1 field value");
    clients.clients.handle_hangup(clients.ids[0]);
    clients.clients.forbid_pops(clients.ids[0]);
    assert_contains(clients.ask("xread streams {t}stream 0"), "value");
    assert_contains(clients.ask("blpop {t}list 0"), "nothing was popped");
    assert_eq!(clients.ask("rpush {t}list next"), "2");
}

//! A request that is answered has ended, whichever path answered it, and its user's rights hold on every path.

use stripewell_commands::{StepResult, UserTable};

use crate::fixture::{TestClients, assert_contains};
use crate::host::HostFault;

const USERS: &str = "
    user admin on >root ~* &* +@all
    user shop on >cart ~{t}cart:* &shop:* +@all -del";
const REFUSALS: [&str; 3] = ["OOM full", "NOREPLICAS short", "TRYAGAIN moving"];

/// A string that is staged in slices before its request runs again.
fn long_string() -> String {
    "v".repeat(2 << 20)
}

/// The first client is the shop, and the second is the administrator.
fn shop_and_admin() -> TestClients {
    let mut clients = TestClients::with_users(UserTable::new(Some(USERS), &[]).unwrap());
    clients.ask("auth shop cart");
    clients.other_asks("auth admin root; set {t}guarded secret");
    clients
}

fn offer(clients: &mut TestClients, client: usize, request: &[u8]) -> StepResult {
    clients.clients.step(clients.ids[client], request, &mut clients.host, &mut Vec::new())
}

/// Makes the transaction that follows `passed` others fail with `error`.
fn refuse_after(clients: &mut TestClients, passed: usize, error: &'static str) {
    clients.host.faults = vec![HostFault::Refuse(error)];
    clients.host.faults.extend((0..passed).map(|_| HostFault::Nothing));
}

#[test]
fn a_script_that_writes_a_long_string_keeps_to_its_users_rights() {
    let forbidden = [
        ("'get', '{t}guarded'", "can't access"),
        ("'set', '{t}guarded', 'x'", "can't access"),
        ("'del', KEYS[1]", "can't run this command"),
        ("'publish', 'staff', 'x'", "can't publish"),
    ];
    for (call, refusal) in forbidden {
        let mut clients = shop_and_admin();
        let script =
            format!("redis.call('setrange', KEYS[1], 2000000, 'x') return redis.call({call})");
        assert_contains(clients.send(&["eval", &script, "1", "{t}cart:1"]), refusal);
        assert_eq!(clients.other_asks("get {t}guarded"), "secret");
    }
}

#[test]
fn a_transaction_that_writes_a_long_string_keeps_to_its_users_rights() {
    let mut clients = shop_and_admin();
    clients.ask("rpush {t}cart:names guarded; multi");
    clients.send(&["set", "{t}cart:1", &long_string()]);
    let reply = clients.ask("sort_ro {t}cart:names by nosort get {t}*; exec");
    assert_contains(reply, "insufficient ACL permissions");
}

#[test]
fn a_right_that_is_withdrawn_while_a_transaction_stages_a_string_stops_it() {
    let mut clients = shop_and_admin();
    clients.ask("multi");
    clients.send(&["set", "{t}cart:1", &long_string()]);
    assert_eq!(offer(&mut clients, 0, b"exec\r\n"), StepResult::Yielded);
    let narrower = USERS.replace("-del", "-set");
    clients.clients.set_users(UserTable::new(Some(&narrower), &[]).unwrap());
    assert_contains(clients.ask("exec"), "NOPERM");
    assert_eq!(clients.ask("exists {t}cart:1"), "0");
}

#[test]
fn a_quick_command_that_is_answered_after_it_began_to_run_in_slices_leaves_nothing_behind() {
    const GROWTH: &[u8] = b"setbit {t}cart:bits 16000000 1\r\n";
    let mut clients = shop_and_admin();
    assert_eq!(offer(&mut clients, 0, GROWTH), StepResult::Yielded);
    // The request loses its lock by stalling, and then finds the string long enough.
    clients.host.unix_us += 4_000_000;
    clients.other_asks("set {t}cart:bits x; setrange {t}cart:bits 2100000 x");
    assert_eq!(clients.exchange(0, GROWTH), b":0\r\n");
    assert!(!clients.clients.is_scanning(clients.ids[0]));
    assert_contains(clients.ask("get {t}guarded"), "NOPERM");
}

#[test]
fn an_exec_that_is_refused_at_any_step_ends_its_transaction() {
    let mut refused_steps = 0;
    for (passed, error) in (0..12).flat_map(|passed| REFUSALS.map(|error| (passed, error))) {
        let mut clients = TestClients::new();
        clients.ask("multi; incr {t}count");
        clients.send(&["set", "{t}long", &long_string()]);
        refuse_after(&mut clients, passed, error);
        let is_refused = clients.ask("exec") == error;
        clients.host.faults.clear();
        refused_steps += usize::from(is_refused);

        assert_eq!(clients.ask("get {t}count"), if is_refused { "nil" } else { "1" });
        assert_eq!(clients.ask("exec"), "ERR EXEC without MULTI");
        assert_eq!(clients.clients.held_bytes(), 0);
        let write = offer(&mut clients, 1, b"set {t}long short\r\n");
        assert!(matches!(write, StepResult::Answered { .. }), "a lock is left");
    }
    assert!(refused_steps > 2 * REFUSALS.len(), "no refusal met the staging of the string");
}

#[test]
fn a_watched_exec_that_is_turned_away_while_it_stages_a_string_is_not_sent_again_unwatched() {
    let mut clients = TestClients::new();
    clients.ask("WATCH {t}count; multi");
    clients.send(&["set", "{t}long", &long_string()]);
    refuse_after(&mut clients, 1, "TRYAGAIN moving");
    assert_eq!(clients.ask("exec"), "nil");
    assert_eq!(clients.clients.watched_slots().count(), 0);
}

#[test]
fn an_exec_that_waits_for_a_lock_at_a_stopping_node_ends_its_transaction() {
    let mut clients = TestClients::new();
    let growth = b"setrange {t}long 4000000 x\r\n";
    assert_eq!(offer(&mut clients, 1, growth), StepResult::Yielded);
    clients.ask("multi; incr {t}count; del {t}long; set {t}long x");
    assert_eq!(offer(&mut clients, 0, b"exec\r\n"), StepResult::Waiting);
    clients.host.is_stopping = true;
    assert_contains(clients.ask("exec"), "TRYAGAIN this node is stopping");
    assert_eq!(clients.ask("get {t}count"), "nil");
}

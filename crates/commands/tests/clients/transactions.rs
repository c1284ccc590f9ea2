//! Conditions and transactions, where a comparison with Redis cannot reach.

use cluster::NodeId;

use crate::fixture::{TestClients, assert_contains};
use crate::host::HostFault;
use crate::topology::give_away;

const WRITE: &str = "multi; set k new; exec";

#[test]
fn compare_and_set_and_delete_need_the_old_value() {
    let mut clients = TestClients::new();
    assert_eq!(clients.ask("set k b ifeq a"), "nil");
    assert_eq!(clients.ask("set k a; set k b ifeq x"), "nil");
    assert_eq!(clients.ask("set k b ifeq x get"), "a");
    assert_eq!(clients.ask("set k b ifeq a ex 10"), "OK");
    assert_eq!(clients.ask("set k c ifeq b nx"), "ERR syntax error");
    assert_eq!(clients.ask("delifeq k a"), "0");
    assert_eq!(clients.ask("delifeq k b"), "1");
    assert_contains(clients.ask("hset k f v; set k b ifeq a"), "WRONGTYPE");
    assert_contains(clients.ask("delifeq k a"), "WRONGTYPE");
}

#[test]
fn watches_and_transactions_never_look_back() {
    for (requests, insists) in [("get k", false), ("watch k", true), ("multi; get k; exec", true)] {
        let mut clients = TestClients::new();
        clients.ask(requests);
        assert_eq!(clients.host.look_back_forbidden, insists, "{requests}");
    }
}

#[test]
fn a_watch_breaks_when_the_lane_generation_changes() {
    let mut clients = TestClients::new();
    clients.ask("WATCH k");
    clients.host.generation += 1;
    assert_eq!(clients.ask(WRITE), "nil");
    assert_eq!(clients.ask(WRITE), "[OK]");
}

#[test]
fn a_watch_breaks_when_its_key_expires_or_is_flushed() {
    let mut clients = TestClients::new();
    clients.ask("set k old px 5; watch k");
    clients.host.unix_us += 6000;
    assert_eq!(clients.ask(WRITE), "nil");

    clients.ask("set k old; watch k");
    clients.other_asks("flushall");
    assert_eq!(clients.ask(WRITE), "nil");
}

#[test]
fn a_write_that_was_rolled_back_breaks_no_watch() {
    let mut clients = TestClients::new();
    clients.ask("watch k");
    clients.host.faults = vec![HostFault::Refuse("NOREPLICAS no")];
    assert_eq!(clients.other_asks("set k other"), "NOREPLICAS no");
    assert_eq!(clients.ask(WRITE), "[OK]");
}

#[test]
fn a_watch_in_another_slot_is_never_ignored() {
    let mut clients = TestClients::new();
    clients.ask("watch elsewhere");
    assert_contains(clients.ask(WRITE), "CROSSSLOT");
    assert_eq!(clients.ask("get k"), "nil");
}

#[test]
fn a_watch_that_was_left_behind_in_another_slot_costs_one_try_and_no_error() {
    let mut clients = TestClients::new();
    for _ in 0..2 {
        clients.ask("watch abandoned; watch k");
        assert_eq!(clients.ask(WRITE), "nil");
        clients.ask("watch k");
        assert_eq!(clients.ask(WRITE), "[OK]");
    }
    // A program that means to watch two slots must not try for ever.
    for expected in ["nil", "CROSSSLOT"] {
        clients.ask("watch elsewhere; watch k");
        assert_contains(clients.ask(WRITE), expected);
    }
}

#[test]
fn a_refused_transaction_leaves_no_trace() {
    let mut clients = TestClients::new();
    clients.ask("watch k; multi; set k v; client setname queued");
    assert!(clients.clients.held_bytes() > 0);
    clients.host.faults = vec![HostFault::Refuse("OOM no")];
    assert_eq!(clients.ask("exec"), "OOM no");
    assert_eq!([clients.ask("get k"), clients.ask("client getname")], ["nil", "nil"]);
    assert_eq!(clients.clients.held_bytes(), 0);
}

#[test]
fn a_runaway_script_takes_its_whole_transaction_with_it() {
    let mut clients = TestClients::with_clocks(crate::clocks::stepping(100, 100));
    assert_contains(clients.ask("multi; set k v; eval 'while true do end' 0; exec"), "rolled back");
    assert_eq!(clients.ask("get k"), "nil");
}

#[test]
fn a_transaction_on_a_lane_that_moved_is_redirected() {
    let mut clients = TestClients::new();
    clients.ask("multi; set k v");
    clients.other_asks("multi");
    give_away(&mut clients, 1, NodeId(3));
    assert_eq!(clients.ask("exec"), "MOVED 7629 10.0.0.3:7000");
    assert_eq!(clients.other_asks("set k v"), "MOVED 7629 10.0.0.3:7000");
    assert_contains(clients.other_asks("exec"), "EXECABORT");
}

#[test]
fn a_client_that_leaves_takes_its_queue_and_watches() {
    let mut clients = TestClients::new();
    clients.ask("watch k; multi; set k v");
    clients.clients.close(clients.ids[0]);
    assert_eq!(clients.clients.held_bytes(), 0);
}

#[test]
fn changing_one_field_at_the_same_size_changes_only_its_bytes() {
    // The first hash is packed, and the second is large.
    for items in [200, 1100] {
        let mut clients = TestClients::new();
        clients.host.measures_changes = true;
        (0..items).for_each(|item| drop(clients.ask(&format!("hset inventory item{item} 1000"))));
        assert_eq!(clients.ask("hincrby inventory item77 1111"), "2111");
        assert_eq!(clients.host.changed_bytes, 4);
    }
}

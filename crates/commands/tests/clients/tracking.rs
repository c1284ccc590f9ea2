//! `CLIENT TRACKING` at one node. `differential` compares its usual behaviour with Redis's.

use stripewell_commands::{CommandSettings, RequestLimits};

use crate::fixture::{TestClients, assert_contains};
use crate::host::{HostFault, SETTINGS};

fn tracking(options: &str) -> TestClients {
    let mut clients = TestClients::new();
    assert_eq!(clients.ask(&format!("hello 3; client tracking on {options}")), "OK");
    clients
}

#[test]
fn tracking_is_refused_where_its_pushes_could_not_arrive() {
    let mut clients = TestClients::new();
    assert_contains(clients.ask("client tracking on"), "needs HELLO 3");
    assert_contains(clients.ask("hello 3; client tracking on redirect 2"), "no REDIRECT");
    assert_contains(clients.ask("client tracking on; hello 2"), "needs HELLO 3");
    assert_eq!(clients.ask("reset; client getredir"), "-1");
}

#[test]
fn a_write_that_is_rolled_back_invalidates_nothing() {
    let mut clients = tracking("");
    clients.ask("get k");
    clients.host.faults = vec![HostFault::Refuse("OOM")];
    assert_eq!(clients.other_asks("set k 1"), "OOM");
    assert_eq!(clients.invalidated(), [""; 0]);
    clients.other_asks("set k 1; set k 2");
    assert_eq!(clients.invalidated(), ["[k]"]);
}

#[test]
fn what_a_script_reads_is_tracked() {
    let mut clients = tracking("");
    clients.ask("eval \"return redis.call('get', '{k}undeclared')\" 1 k");
    clients.other_asks("set k 1; set {k}undeclared 1");
    assert_eq!(clients.invalidated(), ["[{k}undeclared]"]);
}

#[test]
fn a_client_that_is_spared_its_own_write_still_hears_of_the_next() {
    let mut clients = tracking("noloop");
    clients.ask("get k; set k 1");
    assert_eq!(clients.invalidated(), [""; 0]);
    clients.other_asks("set k 2");
    assert_eq!(clients.invalidated(), ["[k]"]);
}

#[test]
fn a_read_is_invalidated_when_its_key_or_a_field_is_due_to_expire() {
    for requests in ["set k 1 px 100; get k", "hset k a 1 b 2; hpexpire k 100 fields 1 a; hlen k"] {
        let mut clients = tracking("");
        clients.ask(requests);
        let due_ms = clients.host.unix_us / 1000 + 100;
        clients.clients.tracker_mut().expire_reads(due_ms);
        assert_eq!(clients.invalidated(), [""; 0]);
        clients.clients.tracker_mut().expire_reads(due_ms + 1);
        assert_eq!(clients.invalidated(), ["[k]"]);
    }
}

#[test]
fn a_subscriber_hears_on_time_of_the_expiry_of_a_key_that_any_connection_has_read() {
    let mut clients = tracking("bcast prefix k");
    clients.other_asks("set k 1 px 100; set other 1 px 100; get k; get other");
    assert_eq!(clients.invalidated(), ["[k]"]);
    clients.clients.tracker_mut().expire_reads(clients.host.unix_us / 1000 + 101);
    assert_eq!(clients.invalidated(), ["[k]"]);
}

#[test]
fn only_reads_that_may_be_cached_refuse_to_look_back() {
    for (options, requests, is_own, is_forbidden) in [
        ("", "get k", true, true),
        ("", "get k", false, false),
        ("optin", "get k", true, false),
        ("optin", "client caching yes; get k", true, true),
        ("bcast", "get k", false, true),
    ] {
        let mut clients = tracking(options);
        (if is_own { TestClients::ask } else { TestClients::other_asks })(&mut clients, requests);
        assert_eq!(clients.host.look_back_forbidden, is_forbidden, "{options}: {requests}");
    }
}

#[test]
fn a_full_table_invalidates_what_it_forgets_and_is_emptied_when_its_client_leaves() {
    const KEYS: usize = 20_000;
    let limits = RequestLimits::for_memory(64 << 20);
    let mut clients = TestClients::with(CommandSettings { limits, ..SETTINGS });
    clients.ask("hello 3; client tracking on");
    (0..KEYS).for_each(|key| _ = clients.ask(&format!("get key{key}")));
    assert!((1 << 19..=1 << 20).contains(&clients.clients.held_bytes()));
    let mut invalidated = clients.invalidated();
    assert_contains(clients.ask("info"), &format!("tracking_evictions:{}\r", invalidated.len()));

    (0..KEYS).for_each(|key| _ = clients.other_asks(&format!("set key{key} 1")));
    invalidated.extend(clients.invalidated());
    invalidated.sort();
    invalidated.dedup();
    assert_eq!(invalidated.len(), KEYS);

    (0..KEYS).for_each(|key| _ = clients.ask(&format!("get key{key}")));
    clients.clients.close(clients.ids[0]);
    (0..2).for_each(|_| clients.clients.tracker_mut().sweep());
    assert_eq!(clients.clients.held_bytes(), 0);
}

#[test]
fn a_request_with_too_many_keys_to_name_drops_the_whole_cache() {
    let keys: Vec<_> = (0..10_000).map(|key| format!("{{a}}{key}")).collect();
    for (options, command) in [("", "mget"), ("bcast", "mset")] {
        let mut clients = tracking(options);
        clients.other_asks("hello 3; client tracking on");
        clients.send(&[&[command.to_owned()], &keys[..], &keys[..]].concat());
        assert_eq!(clients.invalidated(), ["nil"]);
        // Reads that cannot be tracked concern only their own client.
        assert_eq!(clients.clients.tracker().has_pushes(), command == "mset");
    }
}

#[test]
fn a_subscriber_hears_of_exactly_the_keys_with_its_prefix_among_those_of_others() {
    let mut clients = tracking("bcast prefix ab prefix b");
    assert_eq!(
        clients.other_asks("hello 3; client tracking on bcast prefix aba prefix abc prefix aa"),
        "OK"
    );
    for key in ["a", "aa", "ab", "aba", "abb", "abcd", "abz", "ac", "b", "c"] {
        clients.other_asks(&format!("set {key} 1"));
    }
    assert_eq!(clients.invalidated().concat(), "[ab][aba][abb][abcd][abz][b]");
    assert_contains(clients.ask("client tracking on bcast prefix a"), "overlaps");
    assert_contains(
        clients.ask(&format!("client tracking on bcast prefix {}", "x".repeat(257))),
        "at most",
    );
}

#[test]
fn a_write_that_makes_pushes_does_not_count_as_quick() {
    let mut clients = tracking("bcast prefix a");
    for (key, is_quick) in [("b", true), ("a", false)] {
        clients.other_asks(&format!("set {key} 1"));
        assert_eq!(clients.clients.was_quick(), is_quick);
    }
}

#[test]
fn the_last_of_more_readers_than_one_write_may_tell_is_told_too() {
    let (mut clients, key) = (tracking("bcast noloop"), "k".repeat(1000));
    clients.ask(&format!("set {key} 1 ex 100"));
    let writer = clients.ids[0];
    for _ in 0..2000 {
        clients.ids[0] = clients.clients.open("10.1.1.3:3", clients.host.unix_us);
        clients.ask(&format!("hello 3; client tracking on; get {key}"));
    }
    clients.ids[1] = writer;
    clients.other_asks(&format!("set {key} 2"));
    assert_eq!(clients.invalidated(), ["nil"]);
}

#[test]
fn pushes_that_pile_up_are_replaced_by_the_null_invalidation() {
    let mut clients = tracking("bcast");
    let write = format!("set {} 1", "k".repeat(1000));
    (0..5000).for_each(|_| _ = clients.other_asks(&write));
    assert_eq!(clients.invalidated().len(), 5000);
    (0..10_000).for_each(|_| _ = clients.other_asks(&write));
    let invalidated = clients.invalidated();
    assert!(invalidated[0] == "nil" && invalidated.len() < 5000, "{}", invalidated.len());
}

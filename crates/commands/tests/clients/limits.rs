//! What is too large gets an error, changes nothing, and leaves the connection usable.

use keyspace::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use stripewell_commands::{RequestLimits, Settings};

use crate::desk::{Desk, format_reply};
use crate::host::SETTINGS;

#[test]
fn the_largest_key_and_value_fit_and_one_byte_more_does_not() {
    let mut desk = Desk::new();
    let (key, value) = ("k".repeat(MAX_KEY_BYTES), "v".repeat(MAX_VALUE_BYTES));
    assert_eq!(desk.send(&["set", &key, &value]), "OK");
    format_reply(desk.send(&["get", &format!("{key}k")]), "at most 1024 bytes");

    let larger = format!("{value}v");
    for words in [
        &["set", &key, &larger, "get"][..],
        &["append", &key, "v"],
        &["setrange", &key, "9223372036854775807", "v"],
        &["mset", "{k}1", "v", "{k}2", &larger],
        &["hset", "{k}3", "field", &value],
    ] {
        format_reply(desk.send(words), "at most 1048576 bytes");
    }
    assert_eq!(desk.ask("dbsize"), "1");
    assert!(desk.send(&["get", &key]) == value);
}

#[test]
fn a_short_request_cannot_ask_for_a_vast_reply() {
    let mut desk = Desk::new();
    desk.ask("setrange k 1000000 v");
    desk.send(&["hset", "{k}h", "k", &"v".repeat(1_000_000)]);
    let many = " k".repeat(10_000);
    for request in [
        &format!("mget {many}"),
        &format!("hmget {{k}}h {many}"),
        "hrandfield {k}h -999999999999 withvalues",
        "lcs k k",
    ] {
        format_reply(desk.ask(request), "at most 64 MiB");
    }
    format_reply(
        desk.ask(&format!("multi; set {{k}}2 v; {} exec", "get k;".repeat(100))),
        "at most 64 MiB",
    );
    assert_eq!(desk.ask("exists {k}2"), "0");
}

#[test]
fn a_small_node_allows_a_request_less_but_still_the_longest_value() {
    let mut desk =
        Desk::with(Settings { limits: RequestLimits::for_memory(128 << 20), ..SETTINGS });
    desk.ask(&format!("setrange k {} v", MAX_VALUE_BYTES - 2));
    assert_eq!(desk.ask("append k v"), MAX_VALUE_BYTES.to_string());
    format_reply(desk.ask("mget k k k k"), "less on a node with under 4 GiB");
}

#[test]
fn a_queue_is_bounded() {
    let (mut desk, value) = (Desk::new(), "v".repeat(MAX_VALUE_BYTES));
    desk.ask("multi");
    (0..40).for_each(|_| drop(desk.send(&["set", "k", &value])));
    assert!(desk.clients.held_bytes() <= stripewell_commands::MAX_REQUEST_BYTES);
    format_reply(desk.ask("exec"), "EXECABORT");
}

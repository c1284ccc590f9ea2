//! The short way for refusals.

use stripewell_commands::{RefusalTerms, StepResult};

use crate::fixture::TestClients;

const TERMS: RefusalTerms = RefusalTerms { error: "OVERLOADED", slot: None, guards_writes: true };

/// The replies that the short way gives to `requests`, once `opening` has run. It may refuse no write without a ticket.
fn refuse(opening: &str, requests: &str) -> String {
    let TestClients { mut host, mut clients, ids: [client, _] } = TestClients::new();
    let step =
        clients.step(client, format!("{opening}\r\n").as_bytes(), &mut host, &mut Vec::new());
    assert!(matches!(step, StepResult::Answered { .. }));
    let (input, mut out) = (format!("{requests}; PING; ").replace("; ", "\r\n"), Vec::new());
    clients.step_refusals(client, input.as_bytes(), TERMS, |_| false, &mut out);
    String::from_utf8(out).unwrap().replace("\r\n", " ")
}

#[test]
fn every_kind_of_request_for_keys_takes_the_short_way() {
    for request in [
        "GET a",
        "MGET {a}1 {a}2",
        "ONCE 1.1.1.0 GET a",
        "ONCE 1.1.1.0 SET a 1",
        "ONCE 1.1.1.0 EVAL return 1 a",
        "ONCE 1.1.1.0 BLPOP a 0",
    ] {
        assert_eq!(refuse("PING", request), "-OVERLOADED ", "{request}");
    }
    let transaction = "MULTI; INCR a; PING; ONCE 1.1.1.0 EXEC; GET a";
    assert_eq!(refuse("PING", transaction), "+OK +QUEUED +QUEUED -OVERLOADED -OVERLOADED ");
}

#[test]
fn the_short_way_refuses_nothing_that_changes_its_connection_or_may_be_a_repeat() {
    for requests in [
        "WATCH a",
        "SSUBSCRIBE a",
        "EVAL return 0",
        "MULTI; GET a",
        "MULTI; GET a; DISCARD",
        "MULTI; PING; EXEC",
        "SET a 1",
        "MULTI; SET a 1; EXEC",
    ] {
        assert_eq!(refuse("PING", requests), "", "{requests}");
    }
    assert_eq!(refuse("WATCH a", "MULTI; GET a; EXEC"), "");
    assert_eq!(refuse("MULTI", "GET a"), "");
}

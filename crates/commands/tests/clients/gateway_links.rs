//! Any user can declare a gateway's link, and must gain no right by that.

use stripewell_commands::UserTable;

use crate::fixture::{TestClients, assert_contains};
use crate::host::HostFault;
use crate::tickets::{START_US, once};

const LINK: &str = "STRIPEWELL GATEWAY";

fn with_users() -> TestClients {
    let rules = "user default on nopass ~* &* +@all\nuser shop on >x ~cart:* +@all\n\
                 user lobby on >x &lobby:* +@all\nuser pinger on >x +ping\n";
    TestClients::with_users(UserTable::new(Some(rules), &[]).unwrap())
}

#[test]
fn a_gap_closes_only_the_subscribers_that_its_user_could_publish_to() {
    let clients = &mut with_users();
    assert_contains(clients.ask(&format!("AUTH shop x;{LINK} own 1;{LINK} gap 1")), "NOPERM");
    assert_eq!(clients.ask(&format!("AUTH lobby x;{LINK} gap 1")), "OK");
    assert_eq!(clients.host.gaps, ["lobby:*"]);
    for (subscription, is_closed) in [
        ("SUBSCRIBE lobby:1", true),
        ("PSUBSCRIBE lo*", true),
        ("PSUBSCRIBE lobby:1:*", true),
        ("SUBSCRIBE orders", false),
        ("PSUBSCRIBE orders:*", false),
    ] {
        let clients = &mut with_users();
        clients.ask(subscription);
        let closed = clients.clients.subscriptions().subscribers_within(b"lobby:*");
        assert_eq!(closed.contains(&clients.ids[0]), is_closed, "{subscription}");
    }
}

#[test]
fn a_user_that_may_not_write_saves_no_receipt() {
    let (clients, ticket) = (&mut with_users(), format!("1.{START_US:x}.0.0"));
    let settle = format!("{LINK} own 1;{LINK} settle {ticket} 0");
    assert_contains(clients.ask(&format!("AUTH pinger x;{settle}")), "NOPERM");
    assert!(clients.host.lanes.values().all(|lane| lane.bytes().is_empty()));
    assert_contains(clients.other_asks(&format!("AUTH shop x;{settle}")), "UNRUN");
}

#[test]
fn a_script_s_error_is_marked_by_the_connection_of_each_try() {
    for (error, at_node) in
        [("ERR no gold", "ERR no gold"), ("MOVED 5 a:1", "SCRIPTERROR MOVED 5 a:1")]
    {
        let request = format!("{} EVAL \"return redis.error_reply('{error}')\" 1 k", once(1));
        for order in [[0, 1], [1, 0]] {
            let clients = &mut TestClients::new();
            clients.ask(&format!("{LINK} shared 1"));
            for client in order {
                let expected = if client == 0 { &format!("SCRIPTERROR {error}") } else { at_node };
                let reply = clients.exchange(client, format!("{request}\r\n").as_bytes());
                assert_eq!(reply, format!("-{expected}\r\n").as_bytes());
            }
            assert_eq!(clients.ask(&format!("MULTI;SET k 1;{} EXEC", once(1))), at_node);
        }
    }
}

#[test]
fn each_share_runs_behind_a_refused_settlement() {
    let (clients, number) = (&mut TestClients::new(), START_US + 2);
    clients.ask(&format!("{LINK} shared 1;{LINK} batch 5"));
    clients.host.faults.push(HostFault::Refuse("TRYAGAIN later"));
    assert_contains(clients.ask(&format!("{LINK} settle 1.{START_US:x}.0.0 0")), "TRYAGAIN");
    assert_eq!(clients.ask(&format!("{LINK} share 1 {number}")), "OK");
}

#[test]
fn a_successor_closes_only_the_link_that_it_names() {
    let clients = &mut with_users();
    clients.other_asks(&format!("{LINK} own 7"));
    clients.ask(&format!("{LINK} own 1;{LINK} succeed 8"));
    assert_eq!(clients.other_asks("PING"), "PONG");
    clients.ask(&format!("{LINK} succeed 7"));
    let step =
        clients.clients.step(clients.ids[1], b"PING\r\n", &mut clients.host, &mut Vec::new());
    assert_eq!(step, stripewell_commands::StepResult::Close);
    clients.clients.close(clients.ids[1]);
    assert_eq!(clients.ask(&format!("{LINK} succeed 7")), "OK");
}

#[test]
fn an_optional_receipt_is_saved_only_with_a_change() {
    let clients = &mut TestClients::new();
    let optional = |request: &str| format!("{LINK} optional;{request}");
    clients.ask(&format!("{LINK} shared 1"));
    assert_eq!(clients.ask(&optional(&format!("{} LPOP jobs", once(1)))), "nil");
    assert!(clients.host.lanes.values().all(|lane| lane.bytes().is_empty()));
    let (push, pop) = (format!("{} RPUSH jobs a", once(2)), format!("{} LPOP {{jobs}}x", once(3)));
    assert_eq!([clients.ask(&optional(&push)), clients.ask(&push)], ["1", "1"]);
    assert_eq!(clients.ask(&format!("{pop};RPUSH {{jobs}}x a;{pop}")), "nil");
}

#[test]
fn a_gap_in_one_channel_closes_only_the_patterns_that_match_it() {
    for (pattern, is_closed) in [("l*y", true), ("*:alerts", false), ("lobby-admin:*", false)] {
        let clients = &mut with_users();
        clients.ask(&format!("PSUBSCRIBE {pattern}"));
        let closed = clients.clients.subscriptions().subscribers_within(b"lobby");
        assert_eq!(!closed.is_empty(), is_closed, "{pattern}");
    }
}

#[test]
fn no_transaction_of_a_gateway_gets_noscript() {
    let (clients, digest) = (&mut TestClients::new(), "a".repeat(40));
    let reply = clients.ask(&format!("{LINK} shared 1;MULTI;EVALSHA {digest} 0;{} EXEC", once(1)));
    assert!(reply.starts_with("EXECABORT"), "{reply}");
}

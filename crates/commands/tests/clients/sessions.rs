//! The password, and what a connection can learn.

use stripewell_commands::{ScreeningResult, StepResult};

use crate::fixture::{TestClients, assert_contains};

fn locked() -> TestClients {
    TestClients::with_password("sesame")
}

#[test]
fn without_the_password_only_no_auth_commands_run() {
    let names = TestClients::new().ask("command list").replace(['[', ']'], "");
    let open = ["auth", "hello", "quit", "reset", "stripewell|cluster", "stripewell|controllers"];
    for name in names.split(' ').filter(|name| !open.contains(name)) {
        let with = |words| locked().ask(&(name.replace('|', " ") + &" 1".repeat(words)));
        let replies: Vec<_> = (0..5).map(with).collect();
        let is_refusal = |reply: &String| {
            ["NOAUTH", "wrong number", "unknown sub"].iter().any(|text| reply.contains(text))
        };
        assert!(replies.iter().all(is_refusal), "{name}: {replies:?}");
    }
    assert_eq!(locked().ask("stripewell controllers"), "[]");
}

#[test]
fn the_password_opens_one_connection_until_it_is_reset() {
    let mut clients = locked();
    for wrong in ["auth sesam", "auth ''", "auth root sesame", "hello 3 auth default open"] {
        assert_contains(clients.ask(wrong), "WRONGPASS");
    }
    assert_contains(clients.ask("hello 3"), "NOAUTH");
    assert_contains(clients.ask("get k"), "NOAUTH");
    assert_eq!(clients.ask("auth sesame; get k"), "nil");
    assert_contains(clients.other_asks("get k"), "NOAUTH");
    assert_contains(clients.other_asks("hello 3 auth default sesame setname second"), "proto=3");
    assert_contains(clients.ask("client list"), "id=2 addr=10.1.1.2:2 name=second ");
    assert_contains(clients.ask("reset; get k"), "NOAUTH");
}

#[test]
fn screening_answers_an_unauthenticated_client_and_leaves_the_right_password_to_be_run() {
    let mut clients = locked();
    for (request, screening, reply) in [
        ("auth ses", ScreeningResult::Incomplete, ""),
        ("get k\r\nauth sesame\r\n", ScreeningResult::Answered { consumed: 7 }, "-NOAUTH"),
        ("auth open\r\n", ScreeningResult::WrongPassword { consumed: 11 }, "-WRONGPASS"),
        (
            "hello 3 auth root sesame\n",
            ScreeningResult::WrongPassword { consumed: 25 },
            "-WRONGPASS",
        ),
        ("auth sesame\r\nget k\r\n", ScreeningResult::Passed, ""),
        ("hello 3 auth default sesame\r\n", ScreeningResult::Passed, ""),
        ("get k\r\n", ScreeningResult::Answered { consumed: 7 }, "-NOAUTH"),
        ("quit\r\n", ScreeningResult::Close, "+OK"),
    ] {
        let mut output = Vec::new();
        assert_eq!(
            clients.clients.screen(request.as_bytes(), &mut clients.host, &mut output),
            screening
        );
        assert!(output.starts_with(reply.as_bytes()) && output.is_empty() == reply.is_empty());
    }
}

#[test]
fn an_unauthenticated_client_cannot_make_the_node_buffer_much() {
    let (mut clients, request) = (locked(), b"*2\r\n$4\r\nauth\r\n$100000\r\n");
    clients.other_asks("auth sesame");
    let steps =
        clients.ids.map(|id| clients.clients.step(id, request, &mut clients.host, &mut Vec::new()));
    assert_eq!(steps, [StepResult::Close, StepResult::Incomplete]);
}

#[test]
fn quitting_and_speaking_http_close_the_connection() {
    for request in ["quit\r\n", "POST / HTTP/1.1\r\n", "Host: localhost\r\n"] {
        let mut clients = TestClients::new();
        assert_eq!(
            clients.clients.step(
                clients.ids[0],
                request.as_bytes(),
                &mut clients.host,
                &mut Vec::new()
            ),
            StepResult::Close
        );
    }
}

#[test]
fn the_table_tells_clients_where_keys_are() {
    let mut clients = TestClients::new();
    assert_contains(clients.ask("command info mset"), "[[mset -3 [write denyoom] 1 -1 2 ");
    assert_contains(clients.ask("command info EVAL"), "[[eval -3 [noscript movablekeys] 0 0 0 ");
    assert_contains(clients.ask("command"), "[memory|usage -3 [readonly] 2 2 1 ");
    assert_eq!(clients.ask("command getkeys evalsha x 2 a b c"), "[a b]");
    assert_contains(
        clients.ask("hello 3; command docs"),
        "get=[summary=Returns a string. group=string]",
    );
}

#[test]
fn an_absent_command_is_named_with_what_to_do_instead() {
    let mut clients = TestClients::new();
    let advice = "'FCALL': Stripewell has no functions or modules; use EVAL";
    assert_contains(clients.ask("FCALL f 0"), &format!("ERR unknown command {advice}"));
    let mut call = |name| clients.send(&["eval", "return redis.call(ARGV[1])", "0", name]);
    assert_contains(
        call("FCALL"),
        &format!("ERR Unknown Redis command called from script: {advice}"),
    );
    assert_contains(call("bf.add"), "called from script: 'bf.add' script");
}

//! `ONCE`: a request with a ticket runs at most once, and every try gets the same answer.

use cluster::NodeId;
use resp::encode_request;
use stripewell_commands::{CommandSettings, StepResult, UserTable};

use crate::fixture::{TestClients, assert_contains};
use crate::host::{HostFault, SETTINGS};

pub const START_US: u64 = 1_800_000_000_000_000;

/// `ONCE` and a ticket whose numbers count from the host's first time.
pub fn once_with(client: u64, number: u64, oldest: u64, fence: u64, watches: &[u64]) -> String {
    let numbers = [number, oldest, fence].into_iter().chain(watches.iter().copied());
    let fields = String::from_iter(numbers.map(|it| format!(".{:x}", START_US + it)));
    format!("ONCE {client:x}{fields}")
}

/// The same for a client that still waits for all its requests.
pub fn once(number: u64) -> String {
    once_with(1, number, 0, 0, &[])
}

/// Sends a request from both connections, and returns the reply that both get.
#[track_caller]
fn ask_twice(clients: &mut TestClients, request: &str) -> String {
    let first = clients.ask(request);
    assert_eq!(clients.other_asks(request), first, "{request}");
    first
}

#[test]
fn a_repeat_gets_the_first_reply_and_changes_nothing() {
    let clients = &mut TestClients::new();
    let script = r#"EVAL "return redis.call('incr', 'n')""#;
    assert_eq!(ask_twice(clients, &format!("{} INCR n", once(1))), "1");
    assert_eq!(ask_twice(clients, &format!("{} {script} 1 n", once(2))), "2");
    assert_eq!(ask_twice(clients, &format!("{} {script} 0", once(3))), "3");
    assert_eq!(ask_twice(clients, &format!("MULTI;INCR n;GET n;{} EXEC", once(4))), "[4 4]");
    assert_eq!(ask_twice(clients, &format!("MULTI;{script} 0;{} EXEC", once(5))), "[5]");
    assert_eq!(clients.ask(&format!("{} INCR n", once(1).to_lowercase())), "1");
    assert_eq!((clients.ask("GET n"), clients.ask("DBSIZE")), ("5".into(), "1".into()));
    let mut others = TestClients::new();
    assert_eq!(clients.ask("MEMORY USAGE n"), others.ask("SET n 5;MEMORY USAGE n"));
    clients.ask("DEL n");
    assert_eq!((clients.ask("KEYS *"), clients.ask("RANDOMKEY")), ("[]".into(), "nil".into()));
    assert_eq!(clients.ask(&format!("{} INCR n", once(1))), "1");
    clients.check_lanes();
}

#[test]
fn an_answer_that_changes_nothing_is_final_too() {
    let clients = &mut TestClients::new();
    clients.ask("SET {a}taken x");
    let requests = ["SETNX {a}taken y", "LPOP {a}list", "INCR {a}taken", "RENAME {a}list {a}other"];
    let ask_all = |clients: &mut TestClients| {
        Vec::from_iter((1..).zip(requests).map(|(n, it)| clients.ask(&format!("{} {it}", once(n)))))
    };
    let first = ask_all(clients);
    clients.ask("DEL {a}taken;RPUSH {a}list job");
    assert_eq!(ask_all(clients), first);
    assert_eq!(clients.ask("KEYS *"), "[{a}list]");
}

#[test]
fn a_pop_that_was_refused_for_its_closed_connection_runs_when_it_is_repeated() {
    let clients = &mut TestClients::new();
    clients.ask("RPUSH list job");
    clients.clients.handle_hangup(clients.ids[0]);
    clients.clients.forbid_pops(clients.ids[0]);
    let request = format!("{} BLPOP list 0", once(1));
    assert!(clients.ask(&request).contains("nothing was popped"));
    assert_eq!(clients.other_asks(&request), "[list job]");
}

#[test]
fn a_request_that_has_passed_a_limit_does_not_run_later() {
    let clients = &mut TestClients::new();
    let script = "if not redis.call('get', KEYS[1]) then redis.call('setrange', KEYS[1], 9000000, 'x') end \
                  return redis.call('incr', KEYS[1])";
    let request = format!("{} EVAL \"{script}\" 1 k", once(1));
    let error = clients.ask(&request);
    assert_contains(error.clone(), "at most");
    assert_eq!(clients.ask(&format!("SET k 1;{request}")), error);
}

#[test]
fn a_refusal_leaves_no_receipt() {
    let clients = &mut TestClients::new();
    clients.host.faults.push(HostFault::Refuse("OOM full"));
    assert_eq!(clients.ask(&format!("{} INCR n", once(1))), "OOM full");
    assert_eq!(clients.ask(&format!("{} INCR n", once(1))), "1");
    assert_contains(
        clients.ask(&format!("{} EVALSHA {} 1 n", once(2), "0".repeat(40))),
        "NOSCRIPT",
    );
    assert_eq!(clients.ask(&format!("{} EVAL 'return 7' 1 n", once(2))), "7");
    assert_eq!(clients.ask(&format!("{} EVALSHA {} 1 n", once(2), "0".repeat(40))), "7");
}

#[test]
fn a_script_cannot_pass_its_own_error_off_as_a_refusal() {
    let clients = &mut TestClients::new();
    let errors = [
        "TRYAGAIN later",
        "NOSCRIPT No matching script. Please use EVAL.",
        "SUPERSEDED by a newer order",
        "SCRIPTERROR x",
    ];
    for (number, error) in (1..).zip(errors) {
        let script = format!("redis.call('incr', KEYS[1]) return redis.error_reply('{error}')");
        let reply = ask_twice(clients, &format!("{} EVAL \"{script}\" 1 n", once(number)));
        assert_eq!(reply, format!("SCRIPTERROR {error}"));
        assert_eq!(clients.ask(&format!("EVAL \"{script}\" 1 other")), error);
    }
    assert_eq!(clients.ask("GET n"), "4");
}

#[test]
fn every_try_of_a_script_that_names_no_key_draws_the_same_key() {
    let clients = &mut TestClients::new();
    for number in 1..20 {
        let script = "return redis.call('incr', 'k' .. math.random(1000000))";
        ask_twice(clients, &format!("{} EVAL \"{script}\" 0", once(number)));
    }
    assert!(clients.ask("DBSIZE").parse::<u32>().unwrap() < 20);
}

#[test]
fn a_late_write_does_not_undo_a_later_one() {
    let clients = &mut TestClients::new();
    clients.ask(&format!("{} SET k new", once_with(1, 6, 6, 0, &[])));
    assert_contains(
        clients.ask(&format!("{} SET k old", once_with(1, 5, 5, 0, &[]))),
        "SUPERSEDED",
    );
    assert_eq!(clients.ask(&format!("{} INCR {{k}}n", once_with(2, 4, 3, 0, &[]))), "1");
    clients.ask(&format!("{} SET k new", once_with(2, 7, 3, 5, &[])));
    assert_contains(
        clients.ask(&format!("{} SET k old", once_with(2, 5, 3, 0, &[]))),
        "SUPERSEDED",
    );
    assert_eq!(clients.ask(&format!("{} DEL {{k}}absent", once_with(3, 7, 3, 5, &[]))), "0");
    let late = clients.ask(&format!("{} SET {{k}}absent old", once_with(3, 5, 3, 0, &[])));
    assert_contains(late, "SUPERSEDED");
    // A fence frees no receipt, and requests above it may cross.
    assert_eq!(clients.ask(&format!("{} INCR {{k}}n", once_with(2, 4, 3, 0, &[]))), "1");
    assert_eq!(clients.ask(&format!("{} GETDEL k", once_with(2, 6, 3, 0, &[]))), "new");
}

#[test]
fn a_transaction_runs_only_with_the_watches_that_it_names() {
    let clients = &mut TestClients::new();
    for (first, body) in [(1, "INCR n"), (11, "EVAL \"return redis.call('incr', 'n')\" 0")] {
        let exec =
            |number| format!("MULTI;{body};{} EXEC", once_with(1, number, 0, 0, &[number - 1]));
        clients.ask(&format!("DEL n;{} WATCH n", once(first)));
        assert_eq!(ask_twice(clients, &exec(first + 1)), "[1]");
        clients.ask(&format!("{} WATCH n", once(first + 2)));
        assert_eq!(clients.other_asks(&exec(first + 3)), "nil");
        assert_eq!(clients.ask(&exec(first + 3)), "nil", "the late first try has the watch");
        assert_eq!(clients.ask("GET n"), "1");
    }
}

#[test]
fn a_watched_transaction_is_sent_after_its_lane_since_it_may_have_run_there() {
    let clients = &mut TestClients::new();
    clients.ask(&format!("{} WATCH n;MULTI;INCR n", once(1)));
    for stripe in &mut clients.host.map.as_mut().unwrap().stripes {
        stripe.places.iter_mut().flatten().for_each(|holder| holder.node = NodeId(3));
    }
    assert_contains(clients.ask(&format!("{} EXEC", once_with(1, 2, 0, 0, &[1]))), "MOVED");
}

#[test]
fn two_blocked_tries_of_one_pop_take_one_element() {
    let clients = &mut TestClients::new();
    let request = format!("{} BLPOP jobs 0\r\n", once(1));
    for id in clients.ids {
        let step = clients.clients.step(id, request.as_bytes(), &mut clients.host, &mut Vec::new());
        assert_eq!(step, StepResult::Waiting);
    }
    let pusher = clients.clients.open("10.1.1.3:3", START_US);
    clients.clients.step(pusher, b"RPUSH jobs a b\r\n", &mut clients.host, &mut Vec::new());
    assert_eq!(ask_twice(clients, request.trim_end()), "[jobs a]");
    assert_eq!(clients.ask("LRANGE jobs 0 -1"), "[b]");
}

#[test]
fn a_pop_that_has_timed_out_takes_nothing_later() {
    let clients = &mut TestClients::new();
    let request = format!("{} BLPOP jobs 1\r\n", once(1));
    clients.clients.step(clients.ids[0], request.as_bytes(), &mut clients.host, &mut Vec::new());
    clients.host.unix_us += 2_000_000;
    assert_eq!(clients.ask(request.trim_end()), "nil");
    assert_eq!(clients.other_asks(&format!("RPUSH jobs a;{}", request.trim_end())), "nil");
}

#[test]
fn a_pop_may_wait_for_longer_than_receipts_last() {
    let clients = &mut TestClients::new();
    let request = format!("{} BLPOP jobs 0\r\n", once(1));
    for second in 1..600 {
        let step = clients.clients.step(
            clients.ids[0],
            request.as_bytes(),
            &mut clients.host,
            &mut Vec::new(),
        );
        assert_eq!(step, StepResult::Waiting);
        clients.host.unix_us += 1_000_000;
        let number = second * 1_000_000;
        clients.other_asks(&format!(
            "{} INCR {{jobs}}n",
            once_with(1 + second, number, number, 0, &[])
        ));
    }
    assert_contains(
        clients.other_asks(&format!("{} INCR {{jobs}}n", once(2))),
        "UNCERTAIN forgotten",
    );
    clients.other_asks("RPUSH jobs a b");
    assert_eq!(ask_twice(clients, request.trim_end()), "[jobs a]");
}

#[test]
fn a_request_in_slices_and_a_long_reply_have_receipts() {
    let clients = &mut TestClients::new();
    for batch in 0..100 {
        let members = (0..1000).map(|it| format!("m{batch}-{it}"));
        clients.send(&Vec::from_iter(["SADD".into(), "{a}big".into()].into_iter().chain(members)));
    }
    let store = format!("{} SUNIONSTORE {{a}}copy {{a}}big", once(1));
    assert_eq!(clients.ask(&store), "100000");
    assert_eq!(clients.ask(&format!("DEL {{a}}copy;{store}")), "100000");
    assert_eq!(clients.ask("EXISTS {a}copy"), "0");

    for (number, length, is_kept) in [(2, 1 << 20, true), (3, 4 << 20, false)] {
        let (value, ticket) = ("v".repeat(length), once(number));
        let send = |clients: &mut TestClients, words: &[&str]| {
            clients.send(&[&Vec::from_iter(ticket.split(' ')), words].concat())
        };
        assert_eq!(clients.send(&["SET", "long", &value]), "OK");
        assert!(send(clients, &["GETDEL", "long"]) == value);
        let repeat = send(clients, &["GETDEL", "long"]);
        assert!(if is_kept { repeat == value } else { repeat.starts_with("DONE ") });
    }
    let (value, ticket) = ("v".repeat(4 << 20), once(4));
    let append = [&Vec::from_iter(ticket.split(' ')), &["APPEND", "long", &value][..]].concat();
    assert_eq!([clients.send(&append), clients.send(&append)], ["4194304"; 2]);
    clients.check_lanes();
}

#[test]
fn receipts_belong_to_their_user() {
    let rules = "user default on nopass ~* +@all\nuser other on >secret ~* +@all\n";
    let clients = &mut TestClients::with_users(UserTable::new(Some(rules), &[]).unwrap());
    assert_eq!(clients.ask(&format!("{} INCR n", once(1))), "1");
    assert_eq!(clients.other_asks(&format!("AUTH other secret;{} INCR n", once(1))), "2");
}

#[test]
fn a_flush_shuts_out_earlier_tickets_only() {
    let clients = &mut TestClients::new();
    clients.ask(&format!("{} INCR n", once(1)));
    clients.host.unix_us += 1000;
    let refusal = clients.ask(&format!("FLUSHALL;{} INCR n", once(1)));
    assert_contains(refusal, &format!("UNCERTAIN forgotten {:x} ", START_US + 1001));
    assert_eq!(clients.ask(&format!("{} INCR n", once(1001))), "1");
}

#[test]
fn a_bad_ticket_gets_a_clear_error_and_changes_nothing() {
    let clients = &mut TestClients::new();
    let malformed = [
        "1",
        "1.2.2",
        "1.2.3.0",
        "1.2.2.2",
        "1.2.2.0.",
        "1.2.2.0.g",
        "''",
        "1..2.0",
        "-1.2.2.0",
        "00000000000000001.2.2.0",
    ];
    for ticket in malformed {
        for command in ["INCR n", "GET n"] {
            assert_contains(clients.ask(&format!("ONCE {ticket} {command}")), "ERR invalid ticket");
            let mut request = Vec::new();
            encode_request(
                &mut request,
                &Vec::from_iter(["ONCE", ticket].into_iter().chain(command.split(' '))),
            );
            clients
                .clients
                .peek_keys(clients.ids[0], &request, 0, |_| std::ops::ControlFlow::Continue(()));
            assert!(clients.exchange(0, &request).starts_with(b"-ERR invalid ticket"));
        }
    }
    assert_contains(clients.ask(&format!("{} {} INCR n", once(1), once(2))), "ERR invalid ticket");
    assert_contains(clients.ask(&once(1)), "wrong number of arguments");
    assert_contains(clients.ask("MULTI;ONCE 1 INCR n;EXEC"), "EXECABORT");
    let ahead = clients.ask(&format!("{} INCR n", once(3_600_000_000)));
    assert_contains(ahead, &format!("ERR ticket ahead {:x} ", START_US + 1));
    assert_contains(clients.ask("ONCE 1.ffffffffffffffff.0.0 INCR n"), "ERR ticket ahead");
    let with_watches = |count| format!("{} INCR n", once_with(1, 1, 0, 0, &vec![1; count]));
    let long = clients.send(&Vec::from_iter(with_watches(10_001).split(' ')));
    assert_contains(long, "at most 10,000 watches");
    assert_eq!(clients.ask(&format!("{} GET n", once(1))), "nil");
    assert!(clients.host.lanes.values().all(|lane| lane.bytes().is_empty()));
}

#[test]
fn a_repeat_is_exactly_one_reply() {
    let clients = &mut TestClients::new();
    clients.ask("MULTI;SET k 1;UNSUBSCRIBE a b;INCR k");
    clients.exchange(0, format!("{} EXEC\r\n", once(1)).as_bytes());
    let repeat = clients.exchange(1, format!("{} SET k 1\r\n", once(1)).as_bytes());
    assert_eq!(repeat, format!("-{}\r\n", stripewell_commands::DONE).as_bytes());
}

#[test]
fn a_repeated_transaction_changes_its_own_connection_too() {
    let clients = &mut TestClients::new();
    ask_twice(clients, &format!("MULTI;INCR n;CLIENT SETNAME worker;{} EXEC", once(1)));
    assert_eq!(clients.other_asks("CLIENT GETNAME"), "worker");
    ask_twice(clients, &format!("MULTI;INCR n;SUBSCRIBE news;{} EXEC", once(2)));
    assert!(clients.ids.iter().all(|&id| clients.clients.subscriptions().is_subscriber(id)));
}

#[test]
fn a_repeat_has_a_tracking_client_drop_its_cache() {
    let clients = &mut TestClients::new();
    let request = format!("MULTI;GET price;{} EXEC", once(1));
    clients.other_asks(&format!("SET price old;{request}"));
    assert_eq!(clients.ask(&format!("HELLO 3;CLIENT TRACKING on;{request}")), "[old]");
    assert_eq!(clients.invalidated(), ["nil"]);
}

#[test]
fn a_transaction_is_refused_if_only_a_missing_script_could_tell_its_slot() {
    let clients = &mut TestClients::new();
    let script = "\"return redis.call('incr', 'n')\"";
    let digest = clients.ask(&format!("SCRIPT LOAD {script}"));
    for (number, watches) in [(2, &[][..]), (3, &[1])] {
        let exec = format!("MULTI;EVALSHA {digest} 0;{} EXEC", once_with(1, number, 0, 0, watches));
        let first = clients.ask(&format!("{} WATCH n;{exec}", once(1)));
        assert!(clients.ask(&format!("SCRIPT FLUSH;{exec}")).starts_with("NOSCRIPT"));
        assert_eq!(clients.ask(&format!("SCRIPT LOAD {script};{exec}")), first);
    }
    let loading =
        format!("SCRIPT FLUSH;MULTI;SCRIPT LOAD {script};EVALSHA {digest} 0;{} EXEC", once(4));
    assert_eq!(clients.ask(&loading), format!("[{digest} 3]"));
}

/// The first client begins to wait, or looks again.
#[track_caller]
fn wait_with(clients: &mut TestClients, request: &str) {
    let (id, request) = (clients.ids[0], format!("{request}\r\n"));
    let step = clients.clients.step(id, request.as_bytes(), &mut clients.host, &mut Vec::new());
    assert_eq!(step, StepResult::Waiting);
}

/// So many clients each write once in the slot of `jobs`, and a microsecond passes each time.
fn flood(clients: &mut TestClients, count: u64) {
    for _ in 0..count {
        clients.host.unix_us += 1;
        let number = clients.host.unix_us - START_US;
        clients.other_asks(&format!(
            "{} INCR {{jobs}}n",
            once_with(number + 9, number, number, 0, &[])
        ));
    }
}

#[test]
fn a_full_table_does_not_forget_a_pop_that_waits() {
    let (clients, request) = (&mut TestClients::new(), format!("{} BLPOP jobs 0", once(1)));
    wait_with(clients, &request);
    clients.host.unix_us += 1_100_000;
    wait_with(clients, &request);
    flood(clients, 100_000);
    assert_contains(
        clients.other_asks(&format!("{} INCR {{jobs}}n", once_with(2, 1, 0, 0, &[]))),
        "forgotten",
    );
    wait_with(clients, &request);
    clients.other_asks("RPUSH jobs a b");
    assert_eq!(ask_twice(clients, &request), "[jobs a]");
}

/// What the packages send, word for word.
const STAND_IN: &str = r#"EVAL "return redis.error_reply('NOTRUN the script has not run')" 1"#;

#[test]
fn a_stand_in_needs_no_scripts() {
    let users = UserTable::new(Some("user default on nopass ~* +@all -@scripting"), &[]).unwrap();
    let settings = CommandSettings { scripts_enabled: false, ..SETTINGS };
    for clients in [&mut TestClients::with_users(users), &mut TestClients::with(settings)] {
        assert_eq!(clients.ask(&format!("{} INCR n", once(1))), "1");
        assert_eq!(clients.ask(&format!("{} {STAND_IN} n", once(1))), "1");
        assert_contains(clients.ask(&format!("{} {STAND_IN} n", once(2))), "NOTRUN the script");
        assert_contains(clients.ask(&format!("{} INCR n", once(2))), "NOTRUN the script");
        assert_eq!(clients.ask("GET n"), "1");
    }
}

#[test]
fn a_stand_in_gives_no_other_right() {
    let rules = "user default on nopass ~cart:* +@all -@scripting\nuser reader on >x ~* +@read";
    let clients = &mut TestClients::with_users(UserTable::new(Some(rules), &[]).unwrap());
    let ticket = once(1);
    for request in [
        format!("{ticket} {STAND_IN} gold"),
        format!("{STAND_IN} cart:1"),
        format!("{ticket} {STAND_IN} cart:1 more"),
        format!("{ticket} EVAL return(1) 1 cart:1"),
        format!("AUTH reader x;{ticket} {STAND_IN} cart:1"),
    ] {
        assert_contains(clients.ask(&request), "NOPERM");
    }
    assert!(clients.host.lanes.values().all(|lane| lane.bytes().is_empty()));
}

/// Each worker pops one job, and then works on it. The first one's reply was lost.
#[test]
#[should_panic(expected = "the job is gone")]
fn known_bug_a_popped_element_is_gone_once_later_replies_have_taken_its_room() {
    let (clients, job) = (&mut TestClients::new(), "x".repeat(100_000));
    let pop = |worker| format!("{} LPOP jobs", once_with(worker, worker, worker, 0, &[]));
    for worker in 1..100 {
        clients.send(&["RPUSH", "jobs", &job]);
        clients.ask(&pop(worker));
    }
    assert!(clients.ask(&pop(1)) == job, "the job is gone");
}

#[test]
fn a_long_reply_is_as_old_as_its_run_and_not_as_its_number() {
    let (clients, job) = (&mut TestClients::new(), "x".repeat(100_000));
    let pop = |client, number| format!("{} LPOP jobs", once_with(client, number, number, 0, &[]));
    clients.host.unix_us += 11_000_000;
    for client in 0..100 {
        clients.send(&["RPUSH", "jobs", &job]);
        let is_late = client == 60;
        clients.ask(&pop(client, if is_late { 1 } else { 10_500_000 + client }));
    }
    assert_contains(clients.ask(&pop(0, 10_500_000)), "DONE");
    assert!(clients.ask(&pop(60, 1)) == job);
}

#[test]
fn the_repeat_of_a_watched_transaction_that_only_publishes_is_no_conflict() {
    let clients = &mut TestClients::new();
    let exec = format!("MULTI;PUBLISH news x;{} EXEC", once_with(1, 2, 0, 0, &[1]));
    assert_eq!(clients.ask(&format!("{} WATCH n;{exec}", once(1))), "[0]");
    assert!(clients.other_asks(&exec).starts_with("UNCERTAIN"));
}

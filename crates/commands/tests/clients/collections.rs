//! What Redis cannot be compared with: clocks that go back, limits, and requests that run again.

use std::collections::BTreeSet;

use crate::fixture::TestClients;
use crate::host::HostFault;

/// Runs `test` with the hash `h` short, packed but longer than Redis would pack it, and large. It has `a`, `b`, and perhaps others.
fn with_either_hash(test: impl Fn(&mut TestClients, usize)) {
    for (others, encoding) in [(0, "listpack"), (500, "hashtable"), (1100, "hashtable")] {
        let mut clients = TestClients::new();
        let fields: String = (0..others).map(|number| format!(" {number} v")).collect();
        clients.ask(&format!("hset h a 1 b 2{fields}"));
        assert_eq!(clients.ask("object encoding h"), encoding);
        test(&mut clients, others);
        clients.check_lanes();
    }
}

fn add_members(
    clients: &mut TestClients,
    start: &str,
    words: impl Fn(usize) -> String,
    count: usize,
) {
    for first in (0..count).step_by(500) {
        let words: Vec<_> = (first..count.min(first + 500)).map(&words).collect();
        let request = format!("{start} {}", words.join(" "));
        assert_eq!(clients.send(&Vec::from_iter(request.split(' '))), words.len().to_string());
    }
}

#[test]
fn a_field_that_was_seen_to_expire_stays_gone_under_a_slower_clock() {
    with_either_hash(|clients, others| {
        assert_eq!(clients.ask("hpexpire h 5 fields 1 a; hpexpire h 50 fields 1 b"), "[1]");
        clients.host.unix_us += 6000;
        assert_eq!(clients.ask("hlen h"), (others + 1).to_string());
        assert!(!clients.host.could_rerun, "the expiry is a write");
        clients.host.unix_us -= 6000;
        assert_eq!(clients.ask("hmget h a b"), "[nil 2]");
        assert!(clients.host.could_rerun, "and is saved only once");
        assert_eq!(clients.ask("hset h a 3"), "1");
        assert_eq!(clients.ask("httl h fields 1 a"), "[-1]");
    });
}

#[test]
fn a_hash_goes_with_its_last_field() {
    with_either_hash(|clients, others| {
        let fields: String = (0..others).map(|number| format!(" {number}")).collect();
        clients.ask(&format!("hpexpire h 5 fields {} a b{fields}", others + 2));
        clients.host.unix_us += 5000;
        assert_eq!(clients.ask("exists h"), "1");
        clients.host.unix_us += 1000;
        assert_eq!(clients.ask("exists h"), "0");
        assert_eq!(clients.ask("dbsize"), "0");
    });
}

#[test]
fn a_watch_breaks_when_a_field_expires() {
    with_either_hash(|clients, _| {
        clients.ask("hpexpire h 5 fields 1 a; hpexpire h 50 fields 1 b");
        for (wait_us, outcome) in [(1000, "[OK]"), (5000, "nil"), (1000, "[OK]")] {
            clients.ask("watch h");
            clients.host.unix_us += wait_us;
            clients.other_asks("hlen h");
            assert_eq!(clients.ask("multi; set {h}done 1; exec"), outcome);
        }
    });
}

#[test]
fn a_request_that_runs_again_draws_the_same_members() {
    let draws = |faults: &[HostFault]| {
        let mut clients = TestClients::new();
        add_members(&mut clients, "sadd s", |number| number.to_string(), 1100);
        clients.host.faults = faults.to_vec();
        [(); 20].map(|()| clients.ask("spop s"))
    };
    let calm = draws(&[]);
    assert_eq!(draws(&[HostFault::AbsentAfter(1000); 3]), calm);
    assert_eq!(BTreeSet::from_iter(&calm).len(), calm.len());
}

#[test]
fn every_member_is_drawn_about_equally_often() {
    for count in [20, 200] {
        let mut clients = TestClients::new();
        add_members(&mut clients, "zadd z", |number| format!("{number} {number:050}"), count);
        let mut drawn = vec![0; count];
        for _ in 0..count * 100 {
            let members = clients.ask("zrandmember z 2");
            members
                .trim_matches(['[', ']'])
                .split(' ')
                .for_each(|it| drawn[it.parse::<usize>().unwrap()] += 1);
        }
        assert!(drawn.iter().all(|times| (140..260).contains(times)), "{drawn:?}");
    }
}

#[test]
fn a_scan_shows_every_member_that_stays_whatever_becomes_of_its_score() {
    let mut clients = TestClients::new();
    add_members(&mut clients, "zadd z", |number| format!("0 stays{number}"), 1000);
    let (mut cursor, mut seen, mut calls) = ("0".to_owned(), BTreeSet::new(), 0);
    while calls == 0 || cursor != "0" {
        let reply = clients.ask(&format!("zscan z {cursor}")).replace(['[', ']'], "");
        let mut words = reply.split(' ').map(String::from);
        cursor = words.next().unwrap();
        seen.extend(words.filter(|word| word.starts_with("stays")));
        calls += 1;
        clients.ask(&format!(
            "zadd z -{calls} stays{} 0 new{calls}; zrem z new{}",
            calls * 7 % 1000,
            calls / 2
        ));
    }
    assert!(seen.len() == 1000 && calls > 90, "{} in {calls} calls", seen.len());
}

#[test]
fn renaming_replacing_or_deleting_a_collection_of_megabytes_changes_few_bytes() {
    for request in
        ["rename {k} {k}2", "set {k} v", "del {k}", "expire {k} 9", "zremrangebyrank {k} 0 -1"]
    {
        let mut clients = TestClients::new();
        clients.ask("set {k}other v");
        add_members(&mut clients, "zadd {k}", |number| format!("{number} {number:0100}"), 40_000);
        assert!(clients.ask("memory usage {k}").parse::<usize>().unwrap() > 4_000_000);
        clients.host.measures_changes = true;
        clients.ask(request);
        let (changed, read) = (clients.host.changed_bytes, clients.host.read_bytes);
        assert!((1..200).contains(&changed) && read < 4000, "{request}: {changed}, {read}");
        clients.check_lanes();
    }
}

#[test]
fn an_intersection_reads_little_of_a_large_source() {
    let mut clients = TestClients::new();
    add_members(&mut clients, "sadd {k}large", |number| format!("{number:0100}"), 20_000);
    clients.ask(&format!("sadd {{k}}small a {:0100}", 7));
    for request in ["sintercard 2 {k}large {k}small", "sdiffstore {k}rest {k}small {k}large"] {
        assert_eq!(clients.ask(request), "1");
        assert!(clients.host.read_bytes < 20_000, "{request}: {}", clients.host.read_bytes);
    }
}

/// The transaction packs a tree, writes to the packed form, and may make a tree of it again.
#[test]
fn a_transaction_that_is_rolled_back_across_a_repack_leaves_the_collection_as_it_was() {
    for (add, remove, count, value) in [
        ("hset", "hdel", "hlen", " v"),
        ("sadd", "srem", "scard", ""),
        ("zadd", "zrem", "zcard", " 7"),
    ] {
        let words = |numbers: std::ops::Range<usize>, value: &str| -> String {
            numbers.map(|number| format!(" {number}{value}")).collect::<String>()
        };
        // A score comes before its member.
        let additions = |numbers: std::ops::Range<usize>| match add {
            "zadd" => numbers.map(|number| format!(" {number} {number}")).collect(),
            _ => words(numbers, value),
        };
        for last in [1, 1100] {
            let mut clients = TestClients::new();
            clients.ask(&format!("{add} c{}; set {{c}}other kept", additions(0..1100)));
            let lane = |clients: &TestClients| {
                Vec::from_iter(clients.host.lanes.values().map(|it| it.bytes().to_vec()))
            };
            let (before, dump) = (lane(&clients), clients.exchange(0, b"dump c\r\n"));
            let transaction = format!(
                "multi; {remove} c{}; object encoding c; {add} c{}; exec",
                words(0..1000, ""),
                additions(2000..2000 + last)
            );
            for _ in 0..2 {
                clients.host.faults = vec![HostFault::Refuse("OOM no")];
                assert_eq!(clients.ask(&transaction), "OOM no");
                assert!(lane(&clients) == before && clients.exchange(0, b"dump c\r\n") == dump);
                clients.check_lanes();
            }

            // Each of these tries ends at another step.
            clients.host.faults = Vec::from_iter((0..400).map(|it| HostFault::AbsentAfter(7 * it)));
            clients.host.faults.insert(0, HostFault::Nothing);
            assert_eq!(clients.ask(&transaction), format!("[1000 listpack {last}]"));
            assert_eq!(clients.ask(&format!("{count} c")), (100 + last).to_string());
            assert_eq!(clients.ask("get {c}other"), "kept");
            clients.check_lanes();
        }
    }
}

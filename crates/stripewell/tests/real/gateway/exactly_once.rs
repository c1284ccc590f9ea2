//! A gateway gives each write a ticket, so that its clients see neither a double nor `UNCERTAIN`.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;

use testkit::{ClusterPlan, ProcessId};

use super::*;
use crate::fixture::lose;
use crate::program::BINARY;

const INCREMENT: &str = "return(redis.call('incr',KEYS[1]))";

/// Sends one pipeline with every kind of write. Each reply must be exactly that of a single server.
fn play_round(client: &mut RawClient, name: &str, round: u64) -> Result<()> {
    let (a, b, jobs) = (format!("{name}:a"), format!("{name}:b"), format!("{name}:jobs"));
    let base = 10 * round;
    let steps = [
        (format!("MSET {a} {base} {b} {base}"), "+OK".to_owned()),
        (format!("INCR {a}"), format!(":{}", base + 1)),
        (format!("GET {a}"), format!(r"\n{}", base + 1)),
        (format!("EVAL \"{INCREMENT}\" 1 {a}"), format!(":{}", base + 2)),
        ("MULTI".to_owned(), "+OK".to_owned()),
        (format!("INCR {a}"), "+QUEUED".to_owned()),
        ("EXEC".to_owned(), format!(":{}", base + 3)),
        (format!("RPUSH {jobs} first second"), ":2".to_owned()),
        (format!("BLPOP {jobs} 0"), "first".to_owned()),
        (format!("BLPOP {name}:none {jobs} 0"), "second".to_owned()),
        (format!("DEL {b} {name}:none"), ":1".to_owned()),
    ];
    let requests = Vec::from_iter(steps.iter().map(|(request, _)| &**request)).join(", ");
    for (reply, (_, end)) in pipeline(client, &requests)?.iter().zip(&steps) {
        ensure!(reply.ends_with(&format!(r"{end}\r\n")), "{reply}");
    }
    // A fault may break a watch, and its transaction must then not have run.
    loop {
        let reply = pipeline(client, &format!("WATCH {a}, MULTI, INCR {a}, EXEC"))?.remove(3);
        if !reply.ends_with(r"*-1\r\n") {
            ensure!(reply.ends_with(&format!(r":{}\r\n", base + 4)), "{reply}");
            return Ok(());
        }
    }
}

/// Has some clients play rounds for as long as `break_things` runs. That is given a way to wait for further rounds.
fn assert_exact_while(
    gateway: &TestGateway,
    break_things: impl FnOnce(&dyn Fn() -> Result<()>) -> Result<()>,
) -> Result<()> {
    let (rounds, must_stop) = ([const { AtomicU64::new(0) }; 6], AtomicBool::new(false));
    let play = |number: usize| -> Result<()> {
        let mut client = gateway.client()?;
        while !must_stop.load(Relaxed) {
            let round = rounds[number].fetch_add(1, Relaxed);
            let outcome = play_round(&mut client, &format!("client{number}:{}", round % 5), round);
            outcome.inspect_err(|_| must_stop.store(true, Relaxed))?;
        }
        Ok(())
    };
    let await_rounds = || {
        let goals = rounds.each_ref().map(|rounds| rounds.load(Relaxed) + 3);
        wait_for("every client to be served", TEST_TIMEOUT, || {
            let is_served = rounds.iter().zip(goals).all(|(it, goal)| it.load(Relaxed) >= goal);
            ensure!(is_served || must_stop.load(Relaxed));
            Ok(())
        })
    };
    thread::scope(|scope| {
        let clients =
            Vec::from_iter((0..rounds.len()).map(|number| scope.spawn(move || play(number))));
        let outcome =
            await_rounds().and_then(|()| break_things(&await_rounds)).and_then(|()| await_rounds());
        must_stop.store(true, Relaxed);
        clients
            .into_iter()
            .try_for_each(|client| client.join().expect("no client panics"))
            .and(outcome)
    })
}

fn assert_exact_while_links_break(cluster: &TestCluster, gateway: &TestGateway) -> Result<()> {
    assert_exact_while(gateway, |await_rounds| {
        for address in cluster.addresses().iter().cycle().take(40) {
            RawClient::connect(address)?.require(&["CLIENT", "KILL", "TYPE", "normal"])?;
            await_rounds()?;
        }
        Ok(())
    })
}

#[test]
fn every_kind_of_write_through_a_gateway_runs_once_while_links_break_and_nodes_die() -> Result<()> {
    let mut cluster = TestCluster::start(ClusterPlan::new(BINARY))?;
    let gateway = TestGateway::start(&cluster, "")?;
    assert_exact_while_links_break(&cluster, &gateway)?;
    assert_exact_while(&gateway, |await_rounds| {
        lose(&mut cluster, 0)?;
        await_rounds()?;
        cluster.restart(ProcessId::Node(0))?;
        cluster.wait_until("protected")?;
        cluster.kill(ProcessId::Node(1));
        Ok(())
    })
}

#[test]
fn a_gateway_has_tickets_all_through_an_upgrade() -> Result<()> {
    let Some(plan) = crate::released::released_plan() else { return Ok(()) };
    let mut cluster = TestCluster::start(plan)?;
    let gateway = TestGateway::start(&cluster, "")?;
    // The clients go to the gateway's two threads in turn.
    let mut clients = [gateway.client()?, gateway.client()?];
    let mut check_tickets = |line: &str| {
        clients.iter_mut().try_for_each(|client| {
            client.call(&["INCR", "count"])?.parse::<u64>()?;
            ensure!(client.call(&["INFO", "gateway"])?.contains(line));
            Ok(())
        })
    };
    check_tickets("gateway_tickets:1")?;
    cluster.set_binary(BINARY);
    for process in cluster.parts() {
        cluster.terminate(process)?;
        cluster.restart(process)?;
        cluster.wait_until("protected")?;
    }
    check_tickets("gateway_tickets:1")?;
    play_round(&mut gateway.client()?, "before", 0)?;
    // The map may still list a node's former process.
    wait_for("the version to be raised", TEST_TIMEOUT, || {
        cluster.run(&["set", "cluster-version", "5"])
    })?;
    wait_for("the gateway to use tickets", TEST_TIMEOUT, || check_tickets("gateway_tickets:1"))?;
    assert_exact_while_links_break(&cluster, &gateway)
}

#[test]
fn a_worker_of_a_gateway_waits_on_through_the_death_of_its_node() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut owner = RawClient::connect(cluster.address(0))?;
    let (key, mut worker) = (owner.own_key()?, gateway.client()?);
    worker.send(&["BLPOP", &key, "0"], 1)?;
    wait_for("the worker to wait", TEST_TIMEOUT, || {
        ensure!(owner.call(&["INFO", "clients"])?.contains("blocked_clients:1"));
        Ok(())
    })?;
    lose(&mut cluster, 0)?;
    assert_eq!(gateway.client()?.call(&["RPUSH", &key, "job"])?, "1");
    ensure!(worker.exchange(b"")?.ends_with(b"job\r\n"));
    Ok(())
}

#[test]
fn a_flush_fails_no_later_write_through_a_gateway() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut client = gateway.client()?;
    for round in 0..20 {
        assert_eq!(client.call(&["FLUSHALL"])?, "OK");
        play_round(&mut client, "client", round)?;
    }
    Ok(())
}

#[test]
fn a_flush_whose_node_stops_answering_is_finished_and_deletes_no_later_write() -> Result<()> {
    let mut cluster = TestCluster::start(ClusterPlan::new(BINARY))?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut client, key) = (gateway.client()?, RawClient::connect(cluster.address(0))?.own_key()?);
    // This opens the links, so that the next flush reaches the node's socket.
    assert_eq!(client.call(&["FLUSHALL"])?, "OK");
    assert_eq!(client.call(&["SET", &key, "earlier"])?, "OK");
    cluster.pause(ProcessId::Node(0));
    assert_eq!(client.call(&["FLUSHALL"])?, "OK");
    assert_eq!(client.call(&["SET", &key, "later", "GET"])?, "Null");
    cluster.resume(ProcessId::Node(0));
    cluster.wait_until("protected")?;
    assert_eq!(client.call(&["GET", &key])?, "later");
    Ok(())
}

#[test]
fn a_flush_whose_link_breaks_is_sent_again_once_its_node_has_closed_that_link() -> Result<()> {
    static LOST_LINK: Mutex<Option<String>> = Mutex::new(None);
    let (gateway, _dir) = TestGateway::to_scripted_node(1, |socket| {
        let (slots, mut link) =
            (all_slots_at(socket.local_addr()?.port()), RawClient::over(socket));
        let mut request = String::from_utf8(link.exchange(b"")?)?;
        let last_word = |request: &str| request.lines().last().map(str::to_owned);
        let (own_id, mut closed_id) = (last_word(&request), None);
        loop {
            let mut lost_id = LOST_LINK.lock().expect("no thread panics");
            let reply = match request.lines().nth(2) {
                Some("CLUSTER") => &slots,
                Some("FLUSHALL") if lost_id.is_none() => {
                    *lost_id = own_id;
                    return Ok(());
                }
                Some("FLUSHALL") if *lost_id != closed_id => {
                    "-ERR the first try could still run\r\n"
                }
                _ => "+OK\r\n",
            };
            drop(lost_id);
            if request.contains("SUCCEED") {
                closed_id = last_word(&request);
            }
            request = String::from_utf8(link.exchange(reply.as_bytes())?)?;
        }
    })?;
    assert_eq!(gateway.client()?.call(&["FLUSHALL"])?, "OK");
    ensure!(LOST_LINK.lock().expect("no thread panics").is_some());
    Ok(())
}

#[test]
fn a_repeat_closes_only_the_subscribers_of_the_channels_that_its_request_has_published_on()
-> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut owner = RawClient::connect(cluster.address(0))?;
    let key = owner.own_key()?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut client, mut bystander) = (gateway.client()?, gateway.client()?);
    bystander.require(&["SUBSCRIBE", "weather"])?;
    let now_us = owner.call(&["EVAL", "return redis.call('time')[1] * 1e6", "0"])?.parse()?;
    let requests = [
        format!(
            "ONCE {} EVAL \"redis.call('pub'..'lish','news','sold') {INCREMENT}\" 1 {key}",
            ticket(now_us, 1)
        ),
        format!("MULTI, PUBLISH news sold, INCR {key}, ONCE {} EXEC", ticket(now_us, 2)),
    ];
    for (request, count) in requests.iter().zip(1..) {
        let mut subscriber = RawClient::connect(cluster.address(1))?;
        subscriber.require(&["PSUBSCRIBE", "n*"])?;
        let first = pipeline(&mut client, request)?;
        ensure!(first.concat().ends_with(&format!(r":{count}\r\n")), "{first:?}");
        ensure!(subscriber.exchange(b"")?.ends_with(b"sold\r\n"));
        assert_eq!(pipeline(&mut client, request)?, first);
        assert_eq!(read_until_closed(subscriber.stream)?, b"");
    }
    client.require(&["PUBLISH", "weather", "rain"])?;
    ensure!(bystander.exchange(b"")?.ends_with(b"rain\r\n"));
    Ok(())
}

/// The ticket of a client's call with this `serial`, in a cluster whose time was `now_us`.
fn ticket(now_us: u64, serial: u64) -> String {
    format!("c11e.{0:x}.{now_us:x}.0", now_us + serial)
}

fn unix_us() -> Result<u64> {
    Ok(std::time::UNIX_EPOCH.elapsed()?.as_micros().try_into()?)
}

#[test]
fn a_client_s_own_ticket_passes_through_any_gateway_under_its_user() -> Result<()> {
    let (cluster, _users) = super::rights::cluster_with_users()?;
    let gateways = [TestGateway::start(&cluster, "")?, TestGateway::start(&cluster, "")?];
    let now_us = unix_us()?;
    let [count, watch, exec, mset, del] = [1, 2, 3, 4, 5].map(|serial| ticket(now_us, serial));
    let keys = Vec::from_iter((0..50).map(|key| format!("key{key}")));
    let (pairs, keys) = (keys.join(" 1 ") + " 1", keys.join(" "));
    let transaction = format!("MULTI, INCR b, ONCE {exec}.{:x} EXEC", now_us + 2);
    let first = format!("ONCE {watch} WATCH b, {transaction}");
    for (gateway, transaction) in gateways.iter().zip([first, transaction]) {
        let requests = format!(
            "AUTH root secret, once {count} INCR a, ONCE {mset} MSET {pairs}, ONCE {del} DEL {keys}, {transaction}, \
             MGET a b, EXISTS {keys}"
        );
        let replies = pipeline(&mut gateway.client()?, &requests)?;
        let ends = [r":1\r\n", r"+OK\r\n", r":50\r\n"];
        ensure!(replies[1..].iter().zip(ends).all(|(it, end)| it.ends_with(end)), "{replies:?}");
        let ends = [r":0\r\n", r"$1\r\n1\r\n$1\r\n1\r\n", r"*1\r\n:1\r\n"];
        ensure!(replies.iter().rev().zip(ends).all(|(it, end)| it.ends_with(end)), "{replies:?}");
    }
    let requests = format!(
        "AUTH narrow secret, ONCE {count} INCR a, ONCE 1.2 INCR a, MULTI, INCR a, ONCE {}.7 EXEC, GET a",
        ticket(now_us, 6)
    );
    let replies = pipeline(&mut gateways[0].client()?, &requests)?;
    let parts = ["+OK", ":2", "-ERR invalid ticket", "+OK", "+QUEUED", "*-1", r"\n2\r"];
    ensure!(replies.iter().zip(parts).all(|(reply, it)| reply.contains(it)), "{replies:?}");
    Ok(())
}

#[test]
fn a_client_s_late_write_undoes_no_later_one_though_a_gateway_divides_either() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut client, late) = (gateway.client()?, unix_us()?);
    let later = late + 10;
    let cases = [("SET a new", "MSET a old b old"), ("MSET a new b new", "SET a old")];
    for (name, (first, second)) in cases.into_iter().enumerate() {
        let requests = format!(
            "ONCE {name}.{later:x}.{later:x}.0 {first}, ONCE {name}.{late:x}.{late:x}.0 {second}, GET a"
        );
        let replies = pipeline(&mut client, &requests)?;
        ensure!(replies[1].contains("SUPERSEDED") && replies[2].contains("new"), "{replies:?}");
    }
    Ok(())
}

#[test]
fn a_ticket_makes_no_request_too_long_for_a_link_that_others_share() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let value = "v".repeat(commands::MAX_REQUEST_BYTES - 50);
    for request in [&["SET", "a", &value][..], &["MSET", "a", &value, "b", ""]] {
        let reply = gateway.client()?.call(request)?;
        ensure!(!reply.contains("Protocol") && !reply.contains("lost its connection"), "{reply}");
    }
    Ok(())
}

#[test]
fn a_script_that_only_reads_is_answered_while_its_stripe_takes_no_writes() -> Result<()> {
    let (gateway, _dir) = TestGateway::to_scripted_node(1, |socket| {
        let (slots, mut link) =
            (all_slots_at(socket.local_addr()?.port()), RawClient::over(socket));
        let (mut reply, mut is_optional) = (String::new(), false);
        loop {
            let request = String::from_utf8(link.exchange(reply.as_bytes())?)?;
            reply = match request.lines().nth(2) {
                Some("CLUSTER") => slots.clone(),
                Some("ONCE") if !is_optional || request.contains("INCR") => {
                    "-NOREPLICAS too few parities\r\n".to_owned()
                }
                Some("EVAL" | "BLPOP" | "INCR") => "-ERR this write has no ticket\r\n".to_owned(),
                _ if request.contains("TICKETS") => format!(":{}\r\n", unix_us()?),
                _ => "+OK\r\n".to_owned(),
            };
            is_optional = request.contains("OPTIONAL");
        }
    })?;
    let mut client = gateway.client()?;
    assert_eq!(client.call(&["EVAL", "return", "1", "key"])?, "OK");
    assert_eq!(client.call(&["BLPOP", "key", "1"])?, "OK");
    ensure!(client.call(&["INCR", "key"])?.starts_with("-NOREPLICAS"));
    Ok(())
}

#[test]
fn a_gateway_passes_no_refusal_on_while_an_earlier_try_may_have_run() -> Result<()> {
    static TICKETS: Mutex<Vec<String>> = Mutex::new(Vec::new());
    // This node hangs up on each ticket's first try, and is full at the second. The key tells what became of the first.
    let (gateway, _dir) = TestGateway::to_scripted_node(1, |socket| {
        let (slots, mut link) =
            (all_slots_at(socket.local_addr()?.port()), RawClient::over(socket));
        let (mut reply, mut key) = (String::new(), String::new());
        loop {
            let request = String::from_utf8(link.exchange(reply.as_bytes())?)?;
            let words = Vec::from_iter(request.lines().skip(2).step_by(2));
            reply = match words[..] {
                ["CLUSTER", ..] => slots.clone(),
                [_, _, "TICKETS"] => format!(":{}\r\n", unix_us()?),
                ["ONCE", ticket, _, name] => {
                    let mut tickets = TICKETS.lock().expect("nothing panics");
                    let is_repeat = tickets.iter().any(|it| it == ticket);
                    tickets.push(ticket.to_owned());
                    ensure!(is_repeat);
                    key = name.to_owned();
                    "-OOM this node is full\r\n".to_owned()
                }
                [_, _, "SETTLE", ..] => match &*key {
                    "ran" => ":7\r\n".to_owned(),
                    "unrun" => format!("-{}\r\n", commands::UNRUN),
                    _ => "-UNCERTAIN forgotten 1 it is too old\r\n".to_owned(),
                },
                _ => "+OK\r\n".to_owned(),
            };
        }
    })?;
    let mut client = gateway.client()?;
    assert_eq!(client.call(&["INCR", "ran"])?, "7");
    ensure!(client.call(&["INCR", "unrun"])?.starts_with("-OOM"));
    // These words would make a client with tickets think that only an earlier try of its own could have run.
    for request in [&["INCR", "old"][..], &["ONCE", "1.2.2.0", "INCR", "ran"]] {
        let reply = client.call(request)?;
        ensure!(reply.starts_with("-UNCERTAIN") && !reply.contains("forgotten"), "{reply}");
    }
    Ok(())
}

#[test]
fn a_node_skips_the_writes_behind_one_whose_ticket_it_refuses_and_settles_a_ticket_for_good()
-> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut link = RawClient::connect(cluster.address(0))?;
    let (key, now_us) = (link.own_key()?, unix_us()?);
    let slot = link.call(&["CLUSTER", "KEYSLOT", &key])?;
    let [first, second, ahead] = [1, 2, 1 << 40].map(|serial| ticket(now_us, serial));
    let requests = format!(
        "STRIPEWELL GATEWAY OWN 1, STRIPEWELL GATEWAY BATCH 2, ONCE {ahead} INCR {key}, ONCE {first} INCR {key}, \
         ONCE {first} INCR {key}, STRIPEWELL GATEWAY SETTLE {first} {slot}, \
         STRIPEWELL GATEWAY SETTLE {second} {slot}, ONCE {second} INCR {key}"
    );
    let replies = pipeline(&mut link, &requests)?;
    let parts = ["-ERR ticket ahead", "-SKIPPED", ":1", ":1", "-UNRUN", "-UNRUN"];
    ensure!(replies[2..].iter().zip(parts).all(|(reply, it)| reply.contains(it)), "{replies:?}");
    Ok(())
}

#[test]
fn a_blocked_read_ignores_its_ticket_at_a_gateway() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut client, text) = (gateway.client()?, "x".repeat(2000));
    assert_eq!(client.call(&["XADD", "events", "1-0", "text", &text])?, "1-0");
    let reply = client.exchange(b"ONCE 1.2.2.0 XREAD BLOCK 0 STREAMS events 0\r\n")?;
    ensure!(String::from_utf8(reply)?.contains(&text));
    Ok(())
}

//! What a gateway's clients see while nodes fail.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};
use std::thread;

use anyhow::bail;
use testkit::known_bug::{Outcome, expect_failure};
use testkit::{ClusterPlan, ProcessId};

use super::*;
use crate::fixture::{await_repair, lose};
use crate::program::BINARY;

const CLIENTS: usize = 4;
const KEYS_PER_CLIENT: usize = 12;
const REFUSALS: [&str; 4] = ["-TRYAGAIN", "-CLUSTERDOWN", "-NOREPLICAS", "-OVERLOADED"];

/// What the only client of a counter knows of it.
#[derive(Clone, Copy, Default)]
struct Counter {
    value: u64,
}

impl Counter {
    fn judge(&mut self, is_increment: bool, reply: &str) -> Result<()> {
        match reply.replace("Null", "0").parse::<u64>() {
            Ok(value) => {
                ensure!(
                    value == self.value + u64::from(is_increment),
                    "{value} follows {}",
                    self.value
                );
                self.value = value;
            }
            Err(_) if REFUSALS.iter().any(|code| reply.starts_with(code)) => {}
            Err(_) => bail!("a client got {reply}"),
        }
        Ok(())
    }
}

/// Pipelines two increments and a read of each of its keys, and counts the rounds that had no error.
fn count(
    mut client: RawClient,
    number: usize,
    clean_rounds: &AtomicU64,
    must_stop: &AtomicBool,
) -> Result<()> {
    let steps = || {
        (0..KEYS_PER_CLIENT).flat_map(|key| ["INCR", "INCR", "GET"].map(|command| (command, key)))
    };
    let round = String::from_iter(
        steps().map(|(command, key)| format!("{command} counter:{number}:{key}\r\n")),
    );
    let mut counters = [Counter::default(); KEYS_PER_CLIENT];
    while !must_stop.load(Relaxed) {
        client.stream.write_all(round.as_bytes())?;
        let mut is_clean = true;
        for (command, key) in steps() {
            let reply = client.reply()?;
            counters[key].judge(command == "INCR", &reply)?;
            is_clean &= !reply.starts_with('-');
        }
        clean_rounds.fetch_add(is_clean.into(), Relaxed);
    }
    Ok(())
}

#[test]
fn no_increment_through_a_gateway_is_lost_or_doubled_while_nodes_die_pause_and_return() -> Result<()>
{
    let mut cluster = TestCluster::start(ClusterPlan::new(BINARY))?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (rounds, must_stop) = ([const { AtomicU64::new(0) }; CLIENTS], AtomicBool::new(false));
    let await_service = || {
        let goals = rounds.each_ref().map(|rounds| rounds.load(Relaxed) + 20);
        wait_for("every client to be served", TEST_TIMEOUT, || {
            ensure!(rounds.iter().zip(goals).all(|(rounds, goal)| rounds.load(Relaxed) >= goal));
            Ok(())
        })
    };
    let mut break_nodes = || {
        await_service()?;
        lose(&mut cluster, 0)?;
        await_service()?;
        cluster.pause(ProcessId::Node(1));
        await_repair(&cluster, 1)?;
        await_service()?;
        cluster.resume(ProcessId::Node(1));
        cluster.restart(ProcessId::Node(0))?;
        lose(&mut cluster, 2)?;
        await_service()
    };
    thread::scope(|scope| {
        let (gateway, must_stop) = (&gateway, &must_stop);
        let start = |(number, rounds)| {
            scope.spawn(move || count(gateway.client()?, number, rounds, must_stop))
        };
        let clients = Vec::from_iter(rounds.iter().enumerate().map(start));
        let outcome = break_nodes();
        must_stop.store(true, Relaxed);
        clients
            .into_iter()
            .try_for_each(|client| client.join().expect("no client panics"))
            .and(outcome)
    })
}

/// A node that owns every slot, and hangs up on each `INCR` and on the first `GET`. It counts the increments.
/// Its streams end at 7-1, but for `empty`. It hangs up on the first blocking read, and tells the next which id that
/// has asked for.
/// It hangs up on `BRPOP`, queues `SET`, and is overtaken by a move in its first flush.
/// `BLPOP` finds nothing twice, is refused once, and then gets a job.
fn serve_as_unreliable_node(mut socket: std::net::TcpStream, seen: &[AtomicU64; 2]) -> Result<()> {
    let (port, mut requests) = (socket.local_addr()?.port(), RawClient::over(socket.try_clone()?));
    loop {
        let request = String::from_utf8(requests.exchange(b"")?)?;
        let reply = match request.lines().nth(2) {
            Some("INCR") => bail!("this is increment {}", seen[0].fetch_add(1, Relaxed)),
            Some("GET") if seen[1].fetch_add(1, Relaxed) == 0 => bail!("this is the first read"),
            Some("XREAD") if !request.contains("BLOCK") && request.contains("empty") => {
                "*-1\r\n".to_owned()
            }
            Some("XREAD") if !request.contains("BLOCK") => {
                "*1\r\n*2\r\n$1\r\ns\r\n*1\r\n*2\r\n$3\r\n7-1\r\n*0\r\n".to_owned()
            }
            Some("XREAD") if seen[1].fetch_add(1, Relaxed) == 0 => bail!("this is the first wait"),
            Some("XREAD") => format!("+{}\r\n", request.lines().last().unwrap_or_default()),
            Some("BRPOP") => bail!("this is a pop"),
            Some("BLPOP") => match seen[0].fetch_add(1, Relaxed) {
                0 | 1 => "*-1\r\n".to_owned(),
                2 => "-OVERLOADED this node is busy\r\n".to_owned(),
                _ => "+job\r\n".to_owned(),
            },
            Some("SET") => "+QUEUED\r\n".to_owned(),
            Some("FLUSHALL") if seen[0].fetch_add(1, Relaxed) == 0 => {
                "-UNCERTAIN slots have moved\r\n".to_owned()
            }
            Some("CLUSTER") => all_slots_at(port),
            _ => "+OK\r\n".to_owned(),
        };
        socket.write_all(reply.as_bytes())?;
    }
}

fn gateway_to_unreliable_node(
    seen: &'static [AtomicU64; 2],
) -> Result<(TestGateway, tempfile::TempDir)> {
    TestGateway::to_scripted_node(1, move |socket| serve_as_unreliable_node(socket, seen))
}

#[test]
fn a_wait_for_new_entries_that_a_gateway_repeats_starts_where_it_first_did() -> Result<()> {
    static SEEN: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
    let (gateway, _dir) = gateway_to_unreliable_node(&SEEN)?;
    assert_eq!(gateway.client()?.call(&["XREAD", "BLOCK", "0", "STREAMS", "s", "$"])?, "7-1");
    for (stream, id) in [("s", "+"), ("empty", "0")] {
        assert_eq!(gateway.client()?.call(&["XREAD", "BLOCK", "0", "STREAMS", stream, "+"])?, id);
    }
    Ok(())
}

#[test]
fn a_gateway_repeats_a_read_that_got_no_answer_and_never_a_write() -> Result<()> {
    static SEEN: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
    let (gateway, _dir) = gateway_to_unreliable_node(&SEEN)?;
    let mut client = gateway.client()?;
    assert_eq!(client.call(&["GET", "key"])?, "OK");
    ensure!(client.call(&["INCR", "key"])?.starts_with("-UNCERTAIN"));
    assert_eq!(SEEN.each_ref().map(|count| count.load(Relaxed)), [1, 2]);
    Ok(())
}

#[test]
fn a_gateway_never_answers_queued_outside_a_transaction() -> Result<()> {
    static SEEN: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
    let (gateway, _dir) = gateway_to_unreliable_node(&SEEN)?;
    ensure!(gateway.client()?.call(&["SET", "key", "1"])?.starts_with("-UNCERTAIN"));
    Ok(())
}

#[test]
fn a_worker_whose_node_fails_in_its_wait_is_closed_as_by_a_single_redis() -> Result<()> {
    static SEEN: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
    let (gateway, _dir) = gateway_to_unreliable_node(&SEEN)?;
    let mut worker = gateway.client()?;
    worker.send(&["BRPOP", "jobs", "1"], 1)?;
    ensure!(worker.reply().is_err_and(|error| error.to_string().contains("hung up")));
    Ok(())
}

#[test]
fn a_gateway_repeats_a_flush_that_a_move_has_overtaken() -> Result<()> {
    static SEEN: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
    let (gateway, _dir) = gateway_to_unreliable_node(&SEEN)?;
    assert_eq!(gateway.client()?.call(&["FLUSHALL"])?, "OK");
    assert_eq!(SEEN[0].load(Relaxed), 2);
    Ok(())
}

#[test]
fn a_blocked_command_keeps_its_timeout_when_its_lane_moves() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let key = RawClient::connect(cluster.address(0))?.own_key()?;
    let commands = [
        format!("BLMOVE {key} {key} LEFT LEFT 12"),
        format!("BLMPOP 12 1 {key} LEFT"),
        format!("XREAD COUNT 1 BLOCK 12000 STREAMS {key} $"),
    ];
    let (began, mut waiters) = (std::time::Instant::now(), Vec::new());
    for command in commands {
        waiters.push_mut(gateway.client()?).send(&Vec::from_iter(command.split(' ')), 1)?;
    }
    std::thread::sleep(std::time::Duration::from_secs(6));
    cluster.run(&["drain", &cluster.address(0)])?;
    for waiter in &mut waiters {
        assert_eq!(waiter.reply()?, "Null");
        ensure!(
            (11..18).contains(&began.elapsed().as_secs()),
            "it has waited {:?}",
            began.elapsed()
        );
    }
    Ok(())
}

#[test]
fn a_worker_that_waits_for_several_slots_gets_no_refusal_in_an_overload() -> Result<()> {
    static SEEN: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
    let (gateway, _dir) = gateway_to_unreliable_node(&SEEN)?;
    assert_eq!(gateway.client()?.call(&["BLPOP", "urgent", "jobs", "0"])?, "job");
    Ok(())
}

#[test]
fn known_bug_a_gateway_cannot_count_or_flush_keys_while_slots_keep_moving() -> Result<()> {
    static MAPS: AtomicU16 = AtomicU16::new(0);
    // This node has two names, and moves one more slot between them in each map.
    let (gateway, _dir) = TestGateway::to_scripted_node(1, |socket| {
        let (port, mut link) = (socket.local_addr()?.port(), RawClient::over(socket));
        let mut request = String::from_utf8(link.exchange(b"")?)?;
        loop {
            let reply = if request.contains("CLUSTER") {
                let last = MAPS.fetch_add(1, Relaxed);
                let moved = format!("*3\r\n:0\r\n:{last}\r\n*2\r\n+localhost\r\n:{port}\r\n");
                all_slots_at(port).replacen("*1", "*2", 1) + &moved
            } else {
                ":0\r\n".to_owned()
            };
            request = String::from_utf8(link.exchange(reply.as_bytes())?)?;
        }
    })?;
    let reply = gateway.client()?.call(&["DBSIZE"])?;
    ensure!(reply == "0" || reply.starts_with("-TRYAGAIN"), "{reply}");
    expect_failure(|| Ok(if reply == "0" { Outcome::Held } else { Outcome::Shown(reply.into()) }))
}

/// A gateway to a node at which `answer` gives the replies that matter. It is told whether the link has carried a
/// client's request, and the link's last two requests.
fn gateway_to_node_that(
    answer: fn(bool, &str, &str) -> Option<String>,
) -> Result<(TestGateway, tempfile::TempDir)> {
    TestGateway::to_scripted_node(1, move |socket| {
        let (port, mut link) = (socket.local_addr()?.port(), RawClient::over(socket));
        let (mut reply, mut former, mut has_client) = (String::new(), String::new(), false);
        loop {
            let request = String::from_utf8(link.exchange(reply.as_bytes())?)?;
            let name = request.lines().nth(2).unwrap_or_default();
            has_client |= name == "GET";
            let usual = if name == "CLUSTER" { all_slots_at(port) } else { "+OK\r\n".to_owned() };
            reply = answer(has_client, &former, &request).unwrap_or(usual);
            reply = reply.replace("OWN_PORT", &port.to_string());
            if name != "ASKING" && name != "STRIPEWELL" {
                former = request;
            }
        }
    })
}

#[test]
fn a_gateway_reads_its_map_on_no_client_s_link() -> Result<()> {
    static READINGS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
    let (gateway, _dir) = gateway_to_node_that(|has_client, _, request| {
        if request.contains("SLOTS") {
            READINGS[usize::from(has_client)].fetch_add(1, Relaxed);
        }
        let is_refused = request.contains("GET") && READINGS[0].load(Relaxed) < 3;
        is_refused.then(|| "-TRYAGAIN later\r\n".to_owned())
    })?;
    let mut client = gateway.client()?;
    while client.call(&["GET", "key"])? != "OK" {
        assert_eq!(READINGS[1].load(Relaxed), 0);
    }
    assert_eq!(READINGS[1].load(Relaxed), 0);
    Ok(())
}

#[test]
fn a_watched_transaction_hears_that_its_stripe_takes_no_writes() -> Result<()> {
    let (gateway, _dir) = gateway_to_node_that(|_, _, request| match request.lines().nth(2)? {
        "SET" => Some("+QUEUED\r\n".to_owned()),
        "EXEC" => Some("-NOREPLICAS a parity is gone\r\n".to_owned()),
        _ => None,
    })?;
    let replies = pipeline(&mut gateway.client()?, "WATCH key, MULTI, SET key 1, EXEC")?;
    ensure!(replies[3].contains("-NOREPLICAS"), "{replies:?}");
    Ok(())
}

#[test]
fn a_pop_with_a_timeout_answers_ask_in_the_same_words() -> Result<()> {
    let (gateway, _dir) = gateway_to_node_that(|_, former, request| {
        let timeout = request.lines().last()?.to_owned();
        request.contains("BLPOP").then(|| match former == request {
            true => format!("+{timeout}\r\n"),
            false => "-ASK 1 127.0.0.1:OWN_PORT\r\n".to_owned(),
        })
    })?;
    // A timeout that has run out is a millisecond in every try.
    ensure!(gateway.client()?.call(&["BLPOP", "jobs", "20"])?.parse::<f64>()? > 1.0);
    Ok(())
}

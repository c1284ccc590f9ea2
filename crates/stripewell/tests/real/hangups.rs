//! Writes whose clients hang up: after a timeout, or because they have no more to say.

use std::io::Write;
use std::net::{Shutdown, TcpStream};
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use rustix::net::sockopt::set_tcp_cork;
use socket2::{SockFilter, SockRef};
use testkit::known_bug::{Outcome, expect_failure};
use testkit::raw_client::{RawClient, connect, read_until_closed};
use testkit::{TEST_TIMEOUT, TestCluster, wait_for};

use crate::gateway::TestGateway;
use crate::program::small_plan;
use crate::short_outages::set_output_lost;

const SILENCES: [Duration; 2] = [Duration::from_millis(600), Duration::from_millis(1500)];
/// This is long enough for two keepalives. `short_outages.rs` has those that fall between two.
const OUTAGE: Duration = Duration::from_millis(2500);
/// Requests that each make the key `@`.
const WRITES: [&str; 7] = [
    "SET @ v EX 100",
    "HSET @ field v",
    "MULTI\r\nHSET @ field v\r\nEXPIRE @ 100\r\nEXEC",
    "SET @ v NX",
    "INCR @",
    "MULTI\r\nSET @ 1\r\nINCR @\r\nEXEC",
    "EVAL \"redis.call('SET', KEYS[1], 'v')\" 1 @",
];

/// Leaves a request in the client's kernel, which sends it in one packet with the hangup.
pub fn write_with_hangup(mut socket: &TcpStream, request: &str) -> Result<()> {
    set_tcp_cork(socket, true)?;
    Ok(socket.write_all(request.as_bytes())?)
}

fn used_connection(cluster: &TestCluster) -> Result<TcpStream> {
    let mut client = RawClient::connect(cluster.address(0))?;
    client.require(&["PING"])?;
    Ok(client.stream)
}

/// Used connections that have just been through an outage.
fn connections_after_outage(address: &str, count: usize) -> Result<Vec<TcpStream>> {
    let mut sockets = Vec::new();
    for _ in 0..count {
        let mut client = RawClient::connect(address)?;
        client.require(&["PING"])?;
        sockets.push(client.stream);
    }
    sockets.iter().try_for_each(lose_all_input)?;
    sleep(OUTAGE);
    sockets.iter().try_for_each(|it| SockRef::from(it).detach_filter())?;
    Ok(sockets)
}

/// Runs `test` with the address of a node and then with that of a gateway, and with a key of that node.
pub fn at_a_node_and_a_gateway(test: impl Fn(&str, &str) -> Result<()>) -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let key = RawClient::connect(cluster.address(0))?.own_key()?;
    test(&cluster.address(0), &key)?;
    let gateway = TestGateway::start(&cluster, "")?;
    test(&gateway.port.address().to_string(), &key)
}

#[test]
fn a_write_that_arrives_after_its_client_has_timed_out_and_closed_undoes_nothing() -> Result<()> {
    at_a_node_and_a_gateway(|address, key| {
        let mut client = RawClient::connect(address)?;
        let requests = requests_that_undo(key);
        let sockets = connections_after_outage(address, requests.len())?;
        assert_eq!(client.call(&["SET", key, "latest"])?, "OK");
        for (socket, request) in sockets.into_iter().zip(&requests) {
            write_with_hangup(&socket, request)?;
        }
        await_only_client(&mut client)?;
        assert_eq!(client.call(&["GET", key])?, "latest");
        Ok(())
    })
}

#[test]
fn known_bug_a_late_write_with_no_ticket_runs_if_its_connection_has_sent_a_ticket() -> Result<()> {
    expect_failure(|| {
        let cluster = TestCluster::start(small_plan())?;
        let mut client = RawClient::connect(cluster.address(0))?;
        let (key, mut leaver) = (client.own_key()?, RawClient::connect(cluster.address(0))?);
        let now_us = SystemTime::UNIX_EPOCH.elapsed()?.as_micros();
        leaver.require(&["ONCE", &format!("1.{now_us:x}.0.0"), "SET", &key, "first"])?;
        lose_all_input(&leaver.stream)?;
        sleep(OUTAGE);
        SockRef::from(&leaver.stream).detach_filter()?;
        client.require(&["SET", &key, "latest"])?;
        write_with_hangup(&leaver.stream, &format!("SET {key} late\r\n"))?;
        drop(leaver);
        await_only_client(&mut client)?;
        let is_undone = client.call(&["GET", &key])? == "late";
        Ok(if is_undone { Outcome::Shown("the late write has run".into()) } else { Outcome::Held })
    })
}

/// Pipelines that each change `key`.
fn requests_that_undo(key: &str) -> [String; 7] {
    let set = format!("SET {key} late\r\n");
    let script = format!("EVAL \"return redis.call('DEL', KEYS[1])\" 1 {key}\r\n");
    [
        format!("GET {key}\r\n{set}"),
        format!("MULTI\r\n{set}EXEC\r\n"),
        "FLUSHALL\r\n".into(),
        format!("EVAL \"return redis.call('DEL', ARGV[1])\" 1 {{{key}}}:other {key}\r\n"),
        format!("SET {{{key}}}:other harmless\r\n{set}"),
        script,
        set,
    ]
}

/// The close is behind more input than a node usually reads ahead.
#[test]
fn the_start_of_a_long_pipeline_that_arrives_late_undoes_nothing() -> Result<()> {
    at_a_node_and_a_gateway(|address, key| {
        let mut client = RawClient::connect(address)?;
        let padding = format!("SET {{{key}}}:pad {}\r\n", "x".repeat(1000)).repeat(2000);
        let pipeline = format!("SET {key} late\r\n{padding}");
        let mut socket = connections_after_outage(address, 1)?.remove(0);
        assert_eq!(client.call(&["SET", key, "latest"])?, "OK");
        set_output_lost(&socket, true)?;
        socket.set_nonblocking(true)?;
        assert!(socket.write(pipeline.as_bytes())? > 1 << 20);
        set_output_lost(&socket, false)?;
        drop(socket);
        await_only_client(&mut client)?;
        assert_eq!(client.call(&["GET", key])?, "latest");
        Ok(())
    })
}

#[test]
fn a_long_pipeline_that_has_timed_out_at_its_node_undoes_nothing() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    assert_eq!(client.call(&["SET", &key, "latest"])?, "OK");
    assert_eq!(client.call(&["CLIENT", "PAUSE", "600000", "WRITE"])?, "OK");
    let mut socket = used_connection(&cluster)?;
    let padding = format!("ECHO {}\r\n", "x".repeat(1000)).repeat(2000);
    socket.write_all(format!("SET {key} late\r\n{padding}").as_bytes())?;
    sleep(SILENCES[1]);
    // A shared connection goes on sending until its oldest request times out.
    socket.write_all(b"PING\r\n")?;
    client.require(&["PING"])?;
    drop(socket);
    assert_eq!(client.call(&["CLIENT", "UNPAUSE"])?, "OK");
    await_only_client(&mut client)?;
    assert_eq!(client.call(&["GET", &key])?, "latest");
    Ok(())
}

#[test]
fn a_client_that_only_shuts_down_its_sending_side_is_answered_after_any_silence() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let key = RawClient::connect(cluster.address(0))?.own_key()?;
    for (count, silence) in (1..).zip([Duration::ZERO].into_iter().chain(SILENCES)) {
        let socket = used_connection(&cluster)?;
        sleep(silence);
        write_with_hangup(&socket, &format!("INCR {key}\r\n"))?;
        socket.shutdown(Shutdown::Write)?;
        assert_eq!(read_until_closed(socket)?, format!(":{count}\r\n").as_bytes());
    }
    let socket = connections_after_outage(&cluster.address(0), 1)?.remove(0);
    write_with_hangup(&socket, &format!("INCR {key}\r\n"))?;
    socket.shutdown(Shutdown::Write)?;
    assert_eq!(read_until_closed(socket)?, b":4\r\n");
    Ok(())
}

#[test]
fn a_client_may_connect_write_and_close_without_reading() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    write_with_hangup(&connect(cluster.address(0))?, &format!("SET {key} sent\r\n"))?;
    wait_for("the write to be applied", TEST_TIMEOUT, || {
        ensure!(client.call(&["GET", &key])? == "sent");
        Ok(())
    })
}

/// Its client may have read the key since, and have acted on finding that the write had failed.
#[test]
fn a_write_whose_client_has_timed_out_and_closed_is_dropped_though_no_other_followed_it()
-> Result<()> {
    at_a_node_and_a_gateway(|address, tag| {
        let mut client = RawClient::connect(address)?;
        let key_of = |index: usize| format!("{{{tag}}}:{index}");
        let sockets = connections_after_outage(address, WRITES.len())?;
        for (index, (socket, request)) in sockets.into_iter().zip(WRITES).enumerate() {
            write_with_hangup(&socket, &(request.replace('@', &key_of(index)) + "\r\n"))?;
        }
        await_only_client(&mut client)?;
        for (index, request) in WRITES.into_iter().enumerate() {
            assert_eq!(client.call(&["EXISTS", &key_of(index)])?, "0", "{request}");
        }
        Ok(())
    })
}

/// A client that has left a reply unread closes with a reset.
#[test]
fn a_client_may_idle_write_and_close_without_reading() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let tag = client.own_key()?;
    let openings = [
        "",
        "PING\r\n",
        "CLIENT SETINFO LIB-NAME ioredis\r\n",
        "CLIENT REPLY OFF\r\nCLIENT SETINFO LIB-NAME redis-py\r\n",
    ];
    for silence in SILENCES {
        let mut writes = Vec::new();
        for earlier in openings {
            for request in WRITES {
                let mut socket = used_connection(&cluster)?;
                socket.write_all(earlier.as_bytes())?;
                let key = format!("{{{tag}}}:{}:{}", silence.as_millis(), writes.len());
                writes.push((socket, format!("{}\r\n", request.replace('@', &key)), key));
            }
        }
        sleep(silence);
        let mut keys = Vec::new();
        for (mut socket, request, key) in writes {
            socket.write_all(request.as_bytes())?;
            keys.push(key);
        }
        await_only_client(&mut client)?;
        for key in keys {
            assert_eq!(client.call(&["EXISTS", &key])?, "1", "{key}");
        }
    }
    Ok(())
}

#[test]
fn a_library_may_idle_turn_its_replies_off_write_and_close() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    let mut writer = RawClient::connect(cluster.address(0))?;
    assert_eq!(writer.call(&["CLIENT", "SETINFO", "LIB-NAME", "redis-py"])?, "OK");
    sleep(SILENCES[0]);
    write_with_hangup(&writer.stream, &format!("CLIENT REPLY OFF\r\nSET {key} sent\r\n"))?;
    drop(writer);
    await_only_client(&mut client)?;
    assert_eq!(client.call(&["GETDEL", &key])?, "sent");
    Ok(())
}

/// The close travels behind more input than the sockets hold.
#[test]
fn nothing_is_popped_for_a_waiter_that_has_closed_behind_a_long_pipeline() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    let echo = format!("ECHO {}\r\n", "x".repeat(1000));
    connect(cluster.address(0))?
        .write_all(format!("BLPOP {key} 0\r\n{}", echo.repeat(1000)).as_bytes())?;
    await_only_client(&mut client)?;
    assert_eq!(client.call(&["RPUSH", &key, "job"])?, "1");
    assert_eq!(client.call(&["LLEN", &key])?, "1");
    Ok(())
}

/// A pause holds a request as another client's lock on its key does.
#[test]
fn nothing_is_popped_for_a_client_that_has_closed_while_its_request_was_held() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    assert_eq!(client.call(&["RPUSH", &key, "job"])?, "1");
    assert_eq!(client.call(&["CLIENT", "PAUSE", "600000", "WRITE"])?, "OK");
    let mut worker = RawClient::connect(cluster.address(0))?;
    worker
        .stream
        .write_all(format!("PING\r\nINCR {{{key}}}:count\r\nBLPOP {key} 0\r\n").as_bytes())?;
    assert_eq!(worker.reply()?, "PONG");
    // A request that had to wait for the next turn has been tried by now.
    client.require(&["PING"])?;
    drop(worker);
    assert_eq!(client.call(&["CLIENT", "UNPAUSE"])?, "OK");
    await_only_client(&mut client)?;
    assert_eq!(client.call(&["LLEN", &key])?, "1");
    Ok(())
}

#[test]
fn a_write_that_is_left_behind_a_long_request_runs_before_later_ones() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let (key, name) = (client.own_key()?, "a".repeat(1000));
    for number in 0..500 {
        client.require(&["SET", &format!("{{{key}}}{name}{number}"), ""])?;
    }
    let mut writer = RawClient::connect(cluster.address(0))?;
    writer
        .stream
        .write_all(format!("PING\r\nKEYS *{}b\r\nSET {key} late\r\n", &name[..500]).as_bytes())?;
    writer.require_replies(1)?;
    drop(writer);
    // The node has seen the close by the time that it answers this.
    client.require(&["PING"])?;
    assert_eq!(client.call(&["SET", &key, "latest", "GET"])?, "late");
    await_only_client(&mut client)?;
    assert_eq!(client.call(&["GET", &key])?, "latest");
    Ok(())
}

#[test]
fn a_client_that_exits_with_a_watch_and_an_unread_reply_costs_no_other_its_transaction()
-> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    for pause in [Duration::ZERO, SILENCES[0]] {
        let mut leaver = RawClient::connect(cluster.address(0))?;
        assert_eq!(leaver.call(&["watch", &key])?, "OK");
        leaver.send(&["get", &key], 1)?;
        leaver.stream.peek(&mut [0])?;
        sleep(pause);
        drop(leaver);
        await_only_client(&mut client)?;
        let mut socket = connect(cluster.address(0))?;
        socket.write_all(format!("multi\r\nset {key} v\r\nexec\r\nquit\r\n").as_bytes())?;
        assert_eq!(read_until_closed(socket)?, b"+OK\r\n+QUEUED\r\n*1\r\n+OK\r\n+OK\r\n");
    }
    Ok(())
}

/// ioredis would send the transaction again on a new connection, where it has no watch.
#[test]
fn a_watch_counts_as_lost_if_a_reset_takes_the_reply_to_its_exec() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    for (is_reply_lost, expected) in [(false, "*1"), (true, "-UNCERTAIN")] {
        let mut watcher = RawClient::connect(cluster.address(0))?;
        assert_eq!(watcher.call(&["watch", &key])?, "OK");
        assert_eq!(client.call(&["SET", &key, "rival"])?, "OK");
        if is_reply_lost {
            lose_replies(&watcher.stream)?;
        }
        let transaction = format!("multi\r\nset {key} mine\r\nexec\r\n");
        watcher.stream.write_all(transaction.as_bytes())?;
        sleep(SILENCES[1]);
        SockRef::from(&watcher.stream).set_linger(Some(Duration::ZERO))?;
        drop(watcher);
        await_only_client(&mut client)?;

        let mut socket = connect(cluster.address(0))?;
        socket.write_all(format!("{transaction}quit\r\n").as_bytes())?;
        let replies = String::from_utf8(read_until_closed(socket)?)?;
        assert!(replies.starts_with(&format!("+OK\r\n+QUEUED\r\n{expected}")), "{replies}");
    }
    assert_eq!(client.call(&["GET", &key])?, "rival");
    Ok(())
}

#[test]
fn a_reset_loses_no_watch_whose_exec_has_been_answered() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    for round in 0..10 {
        let mut program = RawClient::connect(cluster.address(0))?;
        if round % 2 == 0 {
            assert_eq!(program.call(&["watch", &key])?, "OK");
        }
        assert_eq!(program.call(&["multi"])?, "OK");
        assert_eq!(program.call(&["set", &key, "v"])?, "QUEUED");
        assert_eq!(program.exchange(b"exec\r\n")?.escape_ascii().to_string(), r"*1\r\n+OK\r\n");
        // This request acknowledges that reply.
        assert_eq!(program.call(&["ping"])?, "PONG");
        SockRef::from(&program.stream).set_linger(Some(Duration::ZERO))?;
        drop(program);
        await_only_client(&mut client)?;
    }
    Ok(())
}

/// Has a socket lose every packet that comes to it.
pub fn lose_all_input(socket: &TcpStream) -> Result<()> {
    Ok(SockRef::from(socket).attach_filter(&[SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)])?)
}

/// Has a socket lose every packet that carries data, and keep bare acknowledgements.
fn lose_replies(socket: &TcpStream) -> Result<()> {
    use libc::{BPF_ABS, BPF_ALU, BPF_B, BPF_JGT, BPF_JMP, BPF_LD, BPF_LEN, BPF_MISC, BPF_RET};
    let step = |code: u32, operand| SockFilter::new(code as u16, 0, 0, operand);
    let program = [
        // The length of TCP's header is in the upper half of this byte, in words.
        step(BPF_LD | BPF_B | BPF_ABS, 12),
        step(BPF_ALU | libc::BPF_RSH, 2),
        step(BPF_MISC, 0),
        step(BPF_LD | BPF_LEN, 0),
        SockFilter::new((BPF_JMP | BPF_JGT | libc::BPF_X) as u16, 0, 1, 0),
        step(BPF_RET, 0),
        step(BPF_RET, u32::MAX),
    ];
    Ok(SockRef::from(socket).attach_filter(&program)?)
}

/// The later write comes before the last two silences, and a probe would wait behind the first lost reply.
#[test]
fn a_write_that_arrives_behind_lost_replies_undoes_nothing() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    let sockets = [used_connection(&cluster)?, used_connection(&cluster)?];
    sockets.iter().try_for_each(lose_replies)?;
    sleep(SILENCES[0]);
    assert_eq!(client.call(&["SET", &key, "latest"])?, "OK");
    for _ in 0..2 {
        sockets.iter().try_for_each(|mut socket| socket.write_all(b"PING\r\n"))?;
        sleep(SILENCES[1]);
    }
    for (socket, option) in sockets.into_iter().zip(["", "XX"]) {
        SockRef::from(&socket).detach_filter()?;
        write_with_hangup(&socket, &format!("SET {key} late {option}\r\n"))?;
    }
    await_only_client(&mut client)?;
    assert_eq!(client.call(&["GET", &key])?, "latest");
    Ok(())
}

/// To the node, this client is one that has closed, and has then been cut off before the probe could bring its reset.
#[test]
fn a_late_write_whose_probe_is_lost_undoes_nothing() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    let socket = connections_after_outage(&cluster.address(0), 1)?.remove(0);
    assert_eq!(client.call(&["SET", &key, "latest"])?, "OK");
    lose_replies(&socket)?;
    write_with_hangup(&socket, &format!("SET {key} late\r\n"))?;
    socket.shutdown(Shutdown::Write)?;
    await_only_client(&mut client)?;
    assert_eq!(client.call(&["GET", &key])?, "latest");
    Ok(())
}

/// TCP doubles its wait after each lost copy of a reply. Left alone, it sends one after 13 s and the next after 26 s.
#[test]
fn known_bug_a_blocked_client_gets_its_element_long_after_an_outage() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut producer = RawClient::connect(cluster.address(0))?;
    let key = producer.own_key()?;
    let mut worker = used_connection(&cluster)?;
    worker.write_all(format!("BLPOP {key} 0\r\n").as_bytes())?;
    lose_replies(&worker)?;
    producer.require(&["RPUSH", &key, "job"])?;
    sleep(Duration::from_secs(15));
    SockRef::from(&worker).detach_filter()?;
    worker.set_read_timeout(Some(Duration::from_secs(6)))?;
    expect_failure(|| match worker.peek(&mut [0]) {
        Ok(_) => Ok(Outcome::Held),
        Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {
            Ok(Outcome::Shown("no reply has come 6 s after the outage".to_owned()))
        }
        Err(error) => Err(error.into()),
    })
}

/// The kernel sends these replies after the node has closed its socket, and must not give up early (`journal/1457`).
#[test]
fn a_client_that_reads_long_after_its_quit_gets_every_reply() -> Result<()> {
    const READS: usize = 500;
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let (key, value) = (client.own_key()?, "v".repeat(1000));
    assert_eq!(client.call(&["SET", &key, &value])?, "OK");
    // A node sets a socket's options once it is half a second old.
    sleep(SILENCES[1]);
    client.stream.write_all((format!("GET {key}\r\n").repeat(READS) + "QUIT\r\n").as_bytes())?;
    sleep(Duration::from_secs(8));
    let replies = String::from_utf8(read_until_closed(&client.stream)?)?;
    assert_eq!(replies.matches(&value).count(), READS);
    Ok(())
}

pub fn await_only_client(client: &mut RawClient<TcpStream>) -> Result<()> {
    wait_for("the node to close the others", TEST_TIMEOUT, || {
        ensure!(is_only_client(client)?);
        Ok(())
    })
}

pub fn is_only_client(client: &mut RawClient<TcpStream>) -> Result<bool> {
    let info = client.call(&["INFO", "clients", "gateway"])?;
    let is_gateway = info.contains("gateway_clients");
    Ok(info.contains(if is_gateway { "gateway_clients:1\r" } else { "connected_clients:1\r" }))
}

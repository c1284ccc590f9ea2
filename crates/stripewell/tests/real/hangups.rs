//! Writes whose clients hang up: after a timeout, or because they have no more to say.

use std::io::Write;
use std::net::{Shutdown, TcpStream};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::net::sockopt::set_tcp_cork;
use socket2::{SockFilter, SockRef};
use testkit::raw_client::{RawClient, connect, read_until_closed};
use testkit::{TEST_TIMEOUT, TestCluster, wait_for};

use crate::program::small_plan;

const SILENCES: [Duration; 2] = [Duration::from_millis(600), Duration::from_millis(1500)];

/// Leaves a request in the client's kernel, which sends it in one packet with the hangup.
fn write_with_hangup(mut socket: &TcpStream, request: &str) -> Result<()> {
    set_tcp_cork(socket, true)?;
    Ok(socket.write_all(request.as_bytes())?)
}

fn used_connection(cluster: &TestCluster) -> Result<TcpStream> {
    let mut client = RawClient::connect(cluster.address(0))?;
    client.call(&["PING"])?;
    Ok(client.stream)
}

#[test]
fn a_write_that_arrives_after_its_client_has_timed_out_and_closed_undoes_nothing() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    let set = format!("SET {key} late\r\n");
    let script = format!("EVAL \"return redis.call('DEL', KEYS[1])\" 1 {key}\r\n");
    let requests = [
        format!("GET {key}\r\n{set}"),
        format!("MULTI\r\n{set}EXEC\r\n"),
        "FLUSHALL\r\n".into(),
        format!("EVAL \"return redis.call('DEL', ARGV[1])\" 1 {{{key}}}:other {key}\r\n"),
        format!("SET {{{key}}}:other harmless\r\n{set}"),
        script,
        set,
    ];
    for silence in SILENCES {
        let sockets: Vec<_> =
            requests.iter().map(|_| used_connection(&cluster)).collect::<Result<_>>()?;
        sleep(silence);
        assert_eq!(client.call(&["SET", &key, "latest"])?, "OK");
        for (socket, request) in sockets.into_iter().zip(&requests) {
            write_with_hangup(&socket, request)?;
        }
        await_only_client(&mut client)?;
        assert_eq!(client.call(&["GET", &key])?, "latest");
    }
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
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let tag = client.own_key()?;
    let requests = [
        "SET @ v EX 100",
        "HSET @ field v",
        "MULTI\r\nHSET @ field v\r\nEXPIRE @ 100\r\nEXEC",
        "SET @ v NX",
        "INCR @",
        "MULTI\r\nSET @ 1\r\nINCR @\r\nEXEC",
        "EVAL \"redis.call('SET', KEYS[1], 'v')\" 1 @",
    ];
    let key_of = |index: usize| format!("{{{tag}}}:{index}");
    for silence in SILENCES {
        let sockets: Vec<_> =
            requests.iter().map(|_| used_connection(&cluster)).collect::<Result<_>>()?;
        sleep(silence);
        for (index, (socket, request)) in sockets.into_iter().zip(requests).enumerate() {
            write_with_hangup(&socket, &format!("{}\r\n", request.replace('@', &key_of(index))))?;
        }
        await_only_client(&mut client)?;
        for (index, request) in requests.into_iter().enumerate() {
            let count = client.call(&["EXISTS", &key_of(index)])?;
            assert_eq!(count, "0", "{request}, after {silence:?}");
        }
    }
    Ok(())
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

fn await_only_client(client: &mut RawClient<TcpStream>) -> Result<()> {
    wait_for("the node to close the others", TEST_TIMEOUT, || {
        ensure!(client.call(&["INFO", "clients"])?.contains("connected_clients:1\r"));
        Ok(())
    })
}

//! Writes with a close behind them, after a silence that may hide an outage too short to lose a keepalive.

use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, AsRawFd};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use runtime::send_queue::unacknowledged_bytes;
use socket2::{Domain, SockAddr, SockAddrStorage, Socket, Type};
use testkit::TEST_TIMEOUT;
use testkit::raw_client::RawClient;

use crate::hangups::{at_a_node_and_a_gateway, await_only_client, write_with_hangup};

const SILENCES: [Duration; 2] = [Duration::from_millis(600), Duration::from_millis(1500)];
const LIBRARIES: [&str; 5] = ["", "redis-py", "valkey-py", "go-redis(,go1.24)", "jedis"];
/// After a slower reply, TCP may stop delaying its acknowledgements.
const PROMPT_REPLY_TIME: Duration = Duration::from_millis(15);

/// Has a socket lose all that it sends, or stop doing so. It signs its packets, which the other end then drops.
#[allow(unsafe_code)]
pub fn set_output_lost(socket: &TcpStream, is_lost: bool) -> Result<()> {
    /// Linux's `tcp_md5sig`.
    #[repr(C)]
    struct Signature {
        peer: SockAddrStorage,
        flags: u16,
        key_bytes: u16,
        interface: i32,
        key: [u8; 80],
    }
    let peer = SockAddr::from(socket.peer_addr()?).as_storage();
    let value = Signature { peer, flags: 0, key_bytes: is_lost.into(), interface: 0, key: [1; 80] };
    let (start, bytes) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the kernel reads `bytes` from `value`, which outlives the call.
    let status = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_MD5SIG, start, bytes)
    };
    ensure!(status == 0, "TCP_MD5SIG: {}", std::io::Error::last_os_error());
    Ok(())
}

/// A connection that has had a prompt reply, after which TCP delays its acknowledgements. It has another address
/// than its server, as on another machine.
fn used_connection(address: &str, library: &str) -> Result<TcpStream> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.bind(&SocketAddr::from(([127, 0, 0, 2], 0)).into())?;
    socket.connect(&address.parse::<SocketAddr>()?.into())?;
    socket.set_tcp_nodelay(true)?;
    socket.set_read_timeout(Some(TEST_TIMEOUT))?;
    let mut client = RawClient::over(TcpStream::from(socket));
    loop {
        let began = Instant::now();
        assert_eq!(client.call(&["CLIENT", "SETINFO", "LIB-NAME", library])?, "OK");
        if began.elapsed() < PROMPT_REPLY_TIME {
            return Ok(client.stream);
        }
    }
}

#[test]
fn any_library_may_idle_write_and_close_though_others_have_written_its_key() -> Result<()> {
    at_a_node_and_a_gateway(|address, tag| {
        let mut client = RawClient::connect(address)?;
        for silence in SILENCES {
            let mut writers = Vec::new();
            for (library, is_shared) in LIBRARIES.iter().flat_map(|it| [(it, false), (it, true)]) {
                let key = format!("{{{tag}}}:{address}:{silence:?}:{}", writers.len());
                writers.push((used_connection(address, library)?, key, is_shared));
            }
            sleep(silence);
            let mut keys = Vec::new();
            for (mut socket, key, is_shared) in writers {
                if is_shared {
                    assert_eq!(client.call(&["SET", &key, "0"])?, "OK");
                    write_with_hangup(&socket, &format!("INCR {key}\r\n"))?;
                } else {
                    socket.write_all(format!("INCR {key}\r\n").as_bytes())?;
                }
                keys.push(key);
            }
            await_only_client(&mut client)?;
            for key in keys {
                assert_eq!(client.call(&["GET", &key])?, "1", "{key}");
            }
        }
        Ok(())
    })
}

/// Nagle's algorithm keeps the second request back for the acknowledgement of the first, as after a loss.
#[test]
fn a_client_whose_kernel_has_kept_a_request_back_may_write_and_close_next() -> Result<()> {
    at_a_node_and_a_gateway(|address, key| {
        let (mut client, request) = (RawClient::connect(address)?, format!("INCR {key}\r\n"));
        let mut writer = RawClient::over(used_connection(address, "")?);
        writer.stream.set_nodelay(false)?;
        sleep(SILENCES[0]);
        assert_eq!(client.call(&["SET", key, "0"])?, "OK");
        (0..2).try_for_each(|_| writer.stream.write_all(request.as_bytes()))?;
        assert_eq!([writer.reply()?, writer.reply()?], ["1", "2"]);
        write_with_hangup(&writer.stream, &request)?;
        drop(writer);
        await_only_client(&mut client)?;
        assert_eq!(client.call(&["GET", key])?, "3");
        Ok(())
    })
}

/// Has `send` write and close after a silence in which another client has set the key. Every such write must run.
fn assert_writes_run(send: impl Fn(TcpStream, &str) -> Result<()>) -> Result<()> {
    at_a_node_and_a_gateway(|address, tag| {
        let mut client = RawClient::connect(address)?;
        let sockets = LIBRARIES.iter().cycle().take(20).map(|it| used_connection(address, it));
        let sockets = sockets.collect::<Result<Vec<_>>>()?;
        sleep(SILENCES[0]);
        let keys = Vec::from_iter((0..sockets.len()).map(|index| format!("{{{tag}}}:{index}")));
        for (socket, key) in sockets.into_iter().zip(&keys) {
            assert_eq!(client.call(&["SET", key, "other"])?, "OK");
            send(socket, &format!("SET {key} own\r\n"))?;
        }
        await_only_client(&mut client)?;
        for key in &keys {
            assert_eq!(client.call(&["GET", key])?, "own");
        }
        Ok(())
    })
}

#[test]
fn a_write_runs_if_its_client_closes_just_as_it_is_acknowledged() -> Result<()> {
    assert_writes_run(|mut socket, request| {
        socket.write_all(request.as_bytes())?;
        while unacknowledged_bytes(socket.as_fd())? > 0 {}
        Ok(())
    })
}

/// A proxy that has been held up passes both on at once, just as a client sends them that does not wait for replies.
#[test]
fn limit_a_late_write_runs_if_its_delay_has_left_no_trace() -> Result<()> {
    assert_writes_run(|socket, request| write_with_hangup(&socket, request))
}

#[test]
fn a_connection_that_sends_tickets_gets_no_keepalive_each_second() -> Result<()> {
    let cluster = testkit::TestCluster::start(crate::program::small_plan())?;
    let mut plain = RawClient::connect(cluster.address(0))?;
    let mut ticketed = RawClient::connect(cluster.address(0))?;
    let key = plain.own_key()?;
    // The keepalives of a new connection are the clock, so that a slow node has had its looks at the others.
    let await_keepalives = |count| {
        let watched = RawClient::connect(cluster.address(0))
            .and_then(|mut it| it.call(&["PING"]).map(|_| it))?;
        let before = packets_of(&watched)?;
        testkit::wait_for("keepalives", TEST_TIMEOUT, || {
            ensure!(packets_of(&watched)? >= before + count);
            Ok(())
        })
    };
    await_keepalives(1)?;
    let number = std::time::SystemTime::UNIX_EPOCH.elapsed()?.as_micros();
    assert_eq!(ticketed.call(&["ONCE", &format!("1.{number:x}.{number:x}.0"), "INCR", &key])?, "1");
    await_keepalives(2)?;
    let before = [packets_of(&plain)?, packets_of(&ticketed)?];
    await_keepalives(2)?;
    assert!(packets_of(&plain)? > before[0]);
    assert_eq!(packets_of(&ticketed)?, before[1]);
    Ok(())
}

fn packets_of(client: &RawClient<TcpStream>) -> Result<u32> {
    Ok(runtime::tcp_info::tcp_info(&client.stream)?.tcpi_segs_in)
}

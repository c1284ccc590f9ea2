//! Writes with a close behind them, after a silence that may hide an outage too short to lose a keepalive.

use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, AsRawFd};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use runtime::send_queue::unacknowledged_bytes;
use socket2::{Domain, SockAddr, SockAddrStorage, Socket, Type};
use testkit::known_bug::{Outcome, expect_failure};
use testkit::raw_client::RawClient;
use testkit::{TEST_TIMEOUT, TestCluster};

use crate::hangups::{
    WRITES, at_a_node_and_a_gateway, await_only_client, requests_that_undo, write_with_hangup,
};
use crate::program::small_plan;

const SILENCES: [Duration; 2] = [Duration::from_millis(600), Duration::from_millis(1500)];
const LIBRARIES: [&str; 5] = ["", "redis-py", "valkey-py", "go-redis(,go1.24)", "jedis"];
/// After a slower reply, TCP may stop delaying its acknowledgements.
const PROMPT_REPLY_TIME: Duration = Duration::from_millis(15);
/// After 40 ms, TCP acknowledges a request by itself. A server that stalls for that long cannot test the connection.
const STALL: Duration = Duration::from_millis(35);
const MAX_STALLED_ROUNDS: usize = 3;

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

/// Each of `requests` is lost for a while, and its client times out and closes. `later` runs meanwhile, at `elsewhere`.
/// Fails if `key` changes afterwards, unless the server has stalled, in which case it starts again.
fn assert_nothing_is_undone(
    (address, elsewhere): (&str, &str),
    key: &str,
    requests: &[String],
    (outage, later): (Duration, &[&str]),
) -> Result<()> {
    let (mut client, mut stalled_rounds) = (RawClient::connect(address)?, 0);
    loop {
        let mut sockets = Vec::new();
        for (request, library) in requests.iter().zip(LIBRARIES.iter().cycle()) {
            let mut writer = RawClient::over(used_connection(address, library)?);
            // A slow reply makes TCP stop delaying its acknowledgements.
            if sockets.is_empty() {
                writer.call(&["BLPOP", &format!("{{{key}}}:jobs"), "0.1"])?;
            }
            let mut socket = writer.stream;
            set_output_lost(&socket, true)?;
            socket.write_all(request.as_bytes())?;
            sockets.push(socket);
        }
        sleep(outage);
        let (reply, latest) =
            (RawClient::connect(elsewhere)?.call(later)?, *later.get(2).unwrap_or(&"Null"));
        ensure!(!reply.starts_with('-'), "{reply}");
        assert_eq!(client.call(&["GET", key])?, latest);
        for socket in sockets {
            set_output_lost(&socket, false)?;
        }
        let has_stalled = await_others_and_any_stall(&mut client)?;
        let value = client.call(&["GET", key])?;
        if value == latest {
            return Ok(());
        }
        stalled_rounds += 1;
        ensure!(
            has_stalled && stalled_rounds <= MAX_STALLED_ROUNDS,
            "{later:?} was undone: {value}"
        );
        eprintln!("the server has stalled, and {later:?} was undone");
    }
}

/// Waits until `client` is the server's only one, and returns whether the server has stalled meanwhile.
fn await_others_and_any_stall(client: &mut RawClient<TcpStream>) -> Result<bool> {
    let (began, mut has_stalled) = (Instant::now(), false);
    let mut answered_at = began;
    while !crate::hangups::is_only_client(client)? {
        let now = Instant::now();
        has_stalled |= now - std::mem::replace(&mut answered_at, now) > STALL;
        ensure!(now - began < TEST_TIMEOUT, "the server has not closed the others");
        sleep(Duration::from_millis(1));
    }
    Ok(has_stalled || answered_at.elapsed() > STALL)
}

#[test]
fn a_write_that_was_lost_in_a_short_outage_undoes_nothing_whatever_its_library() -> Result<()> {
    at_a_node_and_a_gateway(|address, key| {
        let (requests, later) = (requests_that_undo(key), ["SET", key, "latest"]);
        for outage in SILENCES {
            assert_nothing_is_undone((address, address), key, &requests, (outage, &later))?;
        }
        let absent = format!("{{{key}}}:absent");
        let (requests, later) = ([format!("SET {absent} late\r\n")], ["DEL", &absent]);
        assert_nothing_is_undone((address, address), &absent, &requests, (SILENCES[0], &later))
    })
}

#[test]
fn a_late_write_in_a_jumbo_frame_undoes_nothing() -> Result<()> {
    at_a_node_and_a_gateway(|address, key| {
        let requests = [5000, 8800].map(|bytes| format!("SET {key} {}\r\n", "x".repeat(bytes)));
        assert_nothing_is_undone(
            (address, address),
            key,
            &requests,
            (SILENCES[0], &["SET", key, "latest"]),
        )
    })
}

#[test]
fn a_late_write_at_a_gateway_undoes_none_that_has_gone_another_way() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let key = RawClient::connect(cluster.address(0))?.own_key()?;
    let gateway = crate::gateway::TestGateway::start(&cluster, "")?;
    let addresses = (&*gateway.port.address().to_string(), &*cluster.address(0));
    let (requests, later) = ([format!("SET {key} late\r\n")], ["SET", &key, "latest"]);
    assert_nothing_is_undone(addresses, &key, &requests, (SILENCES[0], &later))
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

/// Has `send` write and close after a silence in which another client has set the key, which should then be `right`.
fn expect_other_value(right: &str, send: impl Fn(TcpStream, &str) -> Result<()>) -> Result<()> {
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
        expect_other_replies(&mut client, "GET", &keys, right)
    })
}

fn expect_other_replies(
    client: &mut RawClient<TcpStream>,
    command: &str,
    keys: &[String],
    right: &str,
) -> Result<()> {
    await_only_client(client)?;
    let mut wrong = 0;
    for key in keys {
        wrong += usize::from(client.call(&[command, key])? != right);
    }
    let evidence = format!("{wrong} keys of {} are wrong", keys.len());
    expect_failure(|| Ok(if wrong == 0 { Outcome::Held } else { Outcome::Shown(evidence) }))
}

/// Its client may have read the key since, and have acted on finding that the write had failed.
#[test]
fn known_bug_a_write_that_was_lost_in_a_short_outage_runs_if_no_other_followed_it() -> Result<()> {
    at_a_node_and_a_gateway(|address, tag| {
        let keys =
            Vec::from_iter((0..WRITES.len()).map(|index| format!("{{{tag}}}:{address}:{index}")));
        // Every key counts as written when its lane arrives.
        sleep(SILENCES[0]);
        let mut sockets = Vec::new();
        for (request, key) in WRITES.into_iter().zip(&keys) {
            let mut socket = used_connection(address, "redis-py")?;
            set_output_lost(&socket, true)?;
            socket.write_all((request.replace('@', key) + "\r\n").as_bytes())?;
            sockets.push(socket);
        }
        sleep(SILENCES[0]);
        sockets.into_iter().try_for_each(|it| set_output_lost(&it, false))?;
        expect_other_replies(&mut RawClient::connect(address)?, "EXISTS", &keys, "0")
    })
}

/// A proxy that has been held up passes both on at once, just as a client sends them that does not wait for replies.
#[test]
fn known_bug_a_late_write_runs_if_its_close_arrives_with_it() -> Result<()> {
    expect_other_value("other", |socket, request| write_with_hangup(&socket, request))
}

#[test]
fn known_bug_a_write_is_taken_for_late_if_its_client_closes_just_as_it_is_acknowledged()
-> Result<()> {
    expect_other_value("own", |mut socket, request| {
        socket.write_all(request.as_bytes())?;
        while unacknowledged_bytes(socket.as_fd())? > 0 {}
        Ok(())
    })
}

/// The first packet holds no whole record, so there is no input to test before TCP acknowledges it.
#[test]
fn known_bug_a_late_write_in_a_tls_record_of_several_packets_runs() -> Result<()> {
    let certificates = crate::tls::TestCertificates::naming("127.0.0.1")?;
    let cluster = certificates.cluster()?;
    let mut client = certificates.client(&cluster.address(0))?;
    let (key, mut sockets) = (client.own_key()?, Vec::new());
    for _ in 0..10 {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_tcp_mss(1400)?;
        socket.connect(&cluster.address(0).parse::<SocketAddr>()?.into())?;
        let stream = rustls::StreamOwned::new(certificates.session()?, TcpStream::from(socket));
        let mut writer = RawClient::over(stream);
        writer.call(&["PING"])?;
        set_output_lost(&writer.stream.sock, true)?;
        writer.send(&["SET", &key, &"x".repeat(2000)], 1)?;
        sockets.push(writer.stream.sock);
    }
    sleep(SILENCES[0]);
    assert_eq!(client.call(&["SET", &key, "latest"])?, "OK");
    sockets.into_iter().try_for_each(|it| set_output_lost(&it, false))?;
    testkit::wait_for("the node to close the others", TEST_TIMEOUT, || {
        ensure!(client.call(&["INFO", "clients"])?.contains("connected_clients:1\r"));
        Ok(())
    })?;
    let is_undone = client.call(&["GET", &key])? != "latest";
    expect_failure(|| {
        Ok(if is_undone { Outcome::Shown("the late write ran".into()) } else { Outcome::Held })
    })
}

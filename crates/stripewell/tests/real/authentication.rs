//! Every port, tried with no credential, with a wrong one, and with garbage.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::Command;

use anyhow::Result;
use cluster::VersionRange;
use ring::{digest, hmac};
use testkit::program::{CapturedRun, expect_failure, wait_to_print};
use testkit::raw_client::{RawClient, connect, read_until_closed};
use testkit::{ClusterPlan, ProcessId, ReservedPort, TestCluster};

use crate::program::{small_plan, stripewell};

const SECRET: &str = "the secret of the cluster";
pub const PASSWORD: &str = "the password of its clients";
const WRONG_SECRETS: [Option<&str>; 3] = [None, Some("the secret of another"), Some(PASSWORD)];
const HELLO_BYTES: usize = 45;
/// The oldest protocol version that this release speaks.
const VERSION: u16 = cluster::ProtocolVersion::NEWEST.0;

fn locked_cluster() -> Result<TestCluster> {
    TestCluster::start(locked_plan())
}

pub fn locked_plan() -> ClusterPlan {
    let env = [
        ("STRIPEWELL_SECRET", SECRET),
        ("STRIPEWELL_PASSWORD", PASSWORD),
        ("STRIPEWELL_LOG", "trace"),
    ];
    let env = env.map(|(name, value)| (name.into(), value.into())).into();
    ClusterPlan { env, ..small_plan() }
}

/// The ports that the cluster secret opens.
fn internal_ports(cluster: &TestCluster) -> [(ProcessId, SocketAddr); 2] {
    [ProcessId::Node(0), ProcessId::Controller(0)]
        .map(|part| (part, cluster.supervised(part).peer.address()))
}

fn holding(secret: Option<&str>, words: &str) -> Command {
    let mut command = stripewell(words);
    command.envs(secret.map(|secret| ("STRIPEWELL_SECRET", secret)));
    command
}

/// Spelled out here, since no release may change it.
fn hello(version: u16, role: u8) -> Vec<u8> {
    [&b"STRIPEWL"[..], &version.to_le_bytes(), &version.to_le_bytes(), &[role], &[7; 32]].concat()
}

/// Exchanges hellos as a node, and returns what is to be sent next.
fn prepare_proof(port: SocketAddr, secret: &str) -> Result<(TcpStream, Vec<u8>)> {
    let (mut socket, ours, mut theirs) = (connect(port)?, hello(VERSION, 1), [0; HELLO_BYTES]);
    socket.write_all(&ours)?;
    socket.read_exact(&mut theirs)?;
    let key = hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes());
    let dialled = digest::digest(&digest::SHA256, port.to_string().as_bytes());
    let proof = hmac::sign(&key, &[&[1], &ours[..], &theirs, dialled.as_ref()].concat());
    Ok((socket, [proof.as_ref(), dialled.as_ref()].concat()))
}

/// Goes through the handshake as a node, and returns the verdict.
fn try_secret(port: SocketAddr, secret: &str) -> Result<u8> {
    let (mut socket, proof) = prepare_proof(port, secret)?;
    socket.write_all(&proof)?;
    let mut verdict = [0];
    socket.read_exact(&mut verdict)?;
    if verdict == [0] {
        assert_eq!(read_until_closed(socket)?, b"");
    }
    Ok(verdict[0])
}

#[test]
fn clients_need_the_password() -> Result<()> {
    let cluster = locked_cluster()?;
    let mut client = RawClient::connect(cluster.address(0))?;
    for wrong in ["", "guess", SECRET] {
        assert!(client.call(&["AUTH", wrong])?.starts_with("-WRONGPASS"));
        for words in [&["GET", "a"][..], &["CLUSTER", "SLOTS"], &["STRIPEWELL", "STATUS"]] {
            assert!(client.call(words)?.starts_with("-NOAUTH"), "{words:?}");
        }
    }
    assert_eq!(client.call(&["AUTH", PASSWORD])?, "OK");
    let key = client.own_key()?;
    assert_eq!(client.call(&["SET", &key, "1"])?, "OK");
    Ok(())
}

#[test]
fn only_the_secret_opens_the_inner_doors_and_no_log_holds_it() -> Result<()> {
    let cluster = locked_cluster()?;
    for (part, port) in internal_ports(&cluster) {
        for wrong in WRONG_SECRETS {
            assert_eq!(try_secret(port, wrong.unwrap_or_default())?, 0, "{part} let in {wrong:?}");
        }
        assert_eq!(try_secret(port, SECRET)?, 1);
        let log = wait_to_print(cluster.supervised(part).process(), "cluster secret differs")?;
        assert!(!log.contains(SECRET) && !log.contains(PASSWORD), "{log}");
    }
    Ok(())
}

#[test]
fn a_relay_at_a_dead_nodes_address_is_not_admitted() -> Result<()> {
    let mut cluster = locked_cluster()?;
    // With no controller to replace it, its peers go on dialling the dead node.
    cluster.kill(ProcessId::Controller(0));
    cluster.kill(ProcessId::Node(1));
    let relay = TcpListener::bind(cluster.supervised(ProcessId::Node(1)).peer.address())?;
    let mut ends =
        [relay.accept()?.0, connect(cluster.supervised(ProcessId::Node(0)).peer.address())?];
    // The two hellos, and the dialer's proof.
    for _ in 0..3 {
        let mut message = [0; 256];
        let length = ends[0].read(&mut message)?;
        ends[1].write_all(&message[..length])?;
        ends.reverse();
    }
    assert_eq!(read_until_closed(&ends[0])?, [2]);
    wait_to_print(
        cluster.supervised(ProcessId::Node(0)).process(),
        "the call was for another address",
    )
    .map(drop)
}

/// All that a relay can get from a holder of the secret is the proof.
#[test]
fn a_proof_alone_does_not_open_the_stream() -> Result<()> {
    for is_sent_with_proof in [false, true] {
        let cluster = locked_cluster()?;
        for (part, port) in internal_ports(&cluster) {
            let (mut socket, proof) = prepare_proof(port, SECRET)?;
            let forgery = [0; 8];
            let (early, late) = forgery.split_at(if is_sent_with_proof { 8 } else { 0 });
            socket.write_all(&[&proof, early].concat())?;
            socket.read_exact(&mut [0; 33])?;
            socket.write_all(late)?;
            read_until_closed(socket)?;
            wait_to_print(cluster.supervised(part).process(), "tried to take the connection over")?;
        }
    }
    Ok(())
}

#[test]
fn a_relay_to_a_controller_reads_nothing() -> Result<()> {
    let cluster = locked_cluster()?;
    let relay = TcpListener::bind("127.0.0.1:0")?;
    let words = format!("status --json --controller {}", relay.local_addr()?);
    let status = CapturedRun::start(holding(Some(SECRET), &words))?;
    let (near, far) =
        (relay.accept()?.0, connect(cluster.supervised(ProcessId::Controller(0)).peer.address())?);
    let (mut overheard, mut chunk) = (Vec::new(), [0; 4096]);
    std::thread::scope(|scope| {
        scope.spawn(|| (std::io::copy(&mut &near, &mut &far), far.shutdown(Shutdown::Both)));
        while let Ok(length @ 1..) = (&far).read(&mut chunk) {
            overheard.extend(&chunk[..length]);
            (&near).write_all(&chunk[..length]).ok();
        }
    });
    status.wait_for(&cluster.address(0))?;
    assert!(!String::from_utf8_lossy(&overheard).contains(&cluster.address(0)));
    Ok(())
}

#[test]
fn a_stranger_can_neither_join_nor_give_orders() -> Result<()> {
    let cluster = locked_cluster()?;
    let (controller, node) =
        (&cluster.supervised(ProcessId::Controller(0)).peer, cluster.address(0));
    for secret in WRONG_SECRETS {
        for words in [
            format!("node --listen 0 --controller {controller}"),
            format!("drain {node} --at {node}"),
            format!("scrub --at {node}"),
            format!("accept-loss --yes --at {node}"),
            format!("set repair-rate 1MiB --at {node}"),
            format!("status --controller {controller}"),
        ] {
            expect_failure(holding(secret, &words), "cluster secret differs")?;
        }
    }
    assert_eq!(cluster.status()?["nodes"].as_array().map(Vec::len), Some(4));
    Ok(())
}

#[test]
fn a_node_that_has_joined_outlives_a_controller_with_the_wrong_secret() -> Result<()> {
    let mut cluster = locked_cluster()?;
    cluster.kill(ProcessId::Controller(0));
    let (port, dir) =
        (&cluster.supervised(ProcessId::Controller(0)).peer, cluster.dir().join("other"));
    let _impostor = CapturedRun::start(stripewell(&format!(
        "controller --listen {port} --dir {}",
        dir.display()
    )))?;
    wait_to_print(cluster.supervised(ProcessId::Node(0)).process(), "cluster secret differs")?;

    let mut client = RawClient::connect(cluster.address(0))?;
    assert_eq!(client.call(&["AUTH", PASSWORD])?, "OK");
    let key = client.own_key()?;
    assert_eq!(client.call(&["SET", &key, "1"])?, "OK");
    cluster.check_alive()
}

#[test]
fn garbage_closes_its_own_connection_and_nothing_else() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let mut bystander = RawClient::connect(cluster.address(0))?;
    let key = bystander.own_key()?;
    let noise: Vec<u8> = (0..100_000_u32).map(|at| (at.wrapping_mul(at) >> 7) as u8).collect();
    let after_hello = [&hello(VERSION, 1), &noise[..]].concat();
    for (_, port) in internal_ports(&cluster) {
        for garbage in [&noise, &after_hello, &hello(VERSION, 9), &b"GET / HTTP/1.1\r\n\r\n"[..]] {
            let mut socket = connect(port)?;
            // The server may hang up before all is sent.
            let _ = socket.write_all(garbage);
            read_until_closed(socket)?;
        }
    }
    let mut socket = connect(cluster.address(0))?;
    socket.write_all(&[b"*1\r\n$", &noise[..]].concat())?;
    assert!(read_until_closed(socket)?.starts_with(b"-ERR Protocol error"));

    assert_eq!(bystander.call(&["SET", &key, "1"])?, "OK");
    cluster.wait_until("protected")
}

#[test]
fn a_silent_caller_is_shown_out() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    for socket in internal_ports(&cluster).map(|(_, port)| connect(port)) {
        assert_eq!(read_until_closed(socket?)?, b"");
    }
    Ok(())
}

#[test]
fn an_incompatible_caller_is_told_the_versions_and_logged() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    for (part, port) in internal_ports(&cluster) {
        let mut socket = connect(port)?;
        socket.write_all(&hello(999, 1))?;
        let answer = read_until_closed(socket)?;
        let VersionRange { oldest, newest } = VersionRange::SUPPORTED;
        let versions = [oldest.0, newest.0].map(u16::to_le_bytes).concat();
        assert_eq!(answer.len(), HELLO_BYTES);
        assert_eq!(answer[..12], [&hello(VERSION, 1)[..8], &versions].concat());
        wait_to_print(cluster.supervised(part).process(), "protocol versions 999 to 999")?;
    }
    Ok(())
}

#[test]
fn a_node_that_is_too_old_for_its_controller_says_so_and_ends() -> Result<()> {
    let port = ReservedPort::reserve()?;
    let controller = TcpListener::bind(port.address())?;
    let mut node = CapturedRun::start(stripewell(&format!("node --listen 0 --controller {port}")))?;
    node.wait_for("node started")?;
    let (mut socket, _) = controller.accept()?;
    socket.write_all(&hello(999, 2))?;
    assert_eq!(node.finish()?.code(), Some(1));
    node.wait_for("upgrade the older").map(drop)
}

#[test]
fn a_message_that_cannot_be_decoded_is_logged_at_both_ends() -> Result<()> {
    const NO_MESSAGE: [u8; 5] = [1, 0, 0, 0, 0xff];
    let cluster = TestCluster::start(small_plan())?;
    let controller = cluster.supervised(ProcessId::Controller(0));
    let relay = TcpListener::bind("127.0.0.1:0")?;
    let words = format!("node --listen 0 --controller {}", relay.local_addr()?);
    let node = CapturedRun::start(stripewell(&words))?;
    let (mut near, mut far) = (relay.accept()?.0, connect(controller.peer.address())?);
    for (asked, answered) in [(HELLO_BYTES as u64, HELLO_BYTES as u64), (64, 33)] {
        std::io::copy(&mut (&near).take(asked), &mut far)?;
        std::io::copy(&mut (&far).take(answered), &mut near)?;
    }
    near.write_all(&NO_MESSAGE)?;
    far.write_all(&NO_MESSAGE)?;
    node.wait_for("sent a message that cannot be decoded")?;
    wait_to_print(controller.process(), "sent a message that cannot be decoded").map(drop)
}

#[test]
fn listening_beyond_loopback_needs_credentials_or_a_flag() -> Result<()> {
    let node = "node --controller 127.0.0.1:1 --listen 0.0.0.0:0 --advertise 127.0.0.1:2";
    let with_password = |secret| {
        let mut command = holding(secret, node);
        command.env("STRIPEWELL_PASSWORD", PASSWORD);
        command
    };
    expect_failure(holding(Some(SECRET), node), "give a client password")?;
    expect_failure(with_password(None), "give a cluster secret")?;
    expect_failure(with_password(Some(PASSWORD)), "change one of them")?;
    expect_failure(with_password(Some("short")), "at least 16 characters")?;
    expect_failure(stripewell("controller --listen 0.0.0.0:0"), "give a cluster secret")?;
    CapturedRun::start(with_password(Some(SECRET)))?.wait_for("node started")?;
    CapturedRun::start(stripewell(&format!("{node} --insecure")))?
        .wait_for("node started")
        .map(drop)
}

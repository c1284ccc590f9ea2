//! Connections with no credential cannot lock out or displace those that have one.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::time::Instant;

use anyhow::{Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use socket2::{Domain, Socket, Type};
use tempfile::TempDir;
use testkit::program::{CapturedRun, wait_to_print};
use testkit::raw_client::{RawClient, connect, read_until_closed};
use testkit::{ClusterPlan, ProcessId, TEST_TIMEOUT, TestCluster};

use crate::authentication::{PASSWORD, locked_plan};
use crate::fixture::fetch;
use crate::flood::during_flood;
use crate::many_clients::open_files;
use crate::program::{BINARY, stripewell};

const NODE: ProcessId = ProcessId::Node(0);
const CONTROLLER: ProcessId = ProcessId::Controller(0);

fn start(node_flag: &str) -> Result<TestCluster> {
    TestCluster::start(ClusterPlan { node_flags: vec![node_flag.into()], ..locked_plan() })
}

fn client_port(cluster: &TestCluster) -> SocketAddr {
    cluster.supervised(NODE).client.address()
}

/// A connection from an address other than the flood's.
fn connect_from_elsewhere(port: SocketAddr) -> Result<TcpStream> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.bind(&SocketAddr::from(([127, 0, 0, 2], 0)).into())?;
    socket.connect(&port.into())?;
    socket.set_read_timeout(Some(TEST_TIMEOUT))?;
    Ok(socket.into())
}

fn log_in(socket: TcpStream) -> Result<RawClient> {
    let mut client = RawClient::over(socket);
    let reply = client.call(&["AUTH", PASSWORD])?;
    ensure!(reply == "OK", "AUTH gave {reply}");
    Ok(client)
}

fn write(client: &mut RawClient, value_bytes: usize) -> Result<()> {
    let key = client.own_key()?;
    let reply = client.call(&["SET", &key, &"x".repeat(value_bytes)])?;
    ensure!(reply == "OK", "SET gave {reply}");
    Ok(())
}

/// Clients from before a flood, and clients that come during it, are all served.
fn clients_outlast(cluster: &TestCluster, opening: &[u8]) -> Result<()> {
    let port = client_port(cluster);
    let mut early = log_in(connect(port)?)?;
    during_flood(&[port], opening, || {
        write(&mut log_in(connect(port)?)?, 100_000)?;
        write(&mut early, 100_000)
    })
}

#[test]
fn silent_connections_take_no_clients_place() -> Result<()> {
    let cluster = start("--max-clients=50")?;
    clients_outlast(&cluster, b"")?;
    wait_to_print(
        cluster.supervised(NODE).process(),
        "at the client port: closing some from 127.0.0.1",
    )?;
    Ok(())
}

#[test]
fn half_sent_requests_get_no_client_closed_and_take_little_memory() -> Result<()> {
    let cluster = start("--memory=128MiB")?;
    let before = cluster.supervised(NODE).process().peak_resident_bytes()?;
    clients_outlast(&cluster, &[b"*2\r\n$4\r\nAUTH\r\n$16000\r\n", &[b'x'; 15_000][..]].concat())?;
    let growth = cluster.supervised(NODE).process().peak_resident_bytes()?.saturating_sub(before);
    assert!(growth < 12 << 20, "22 MB of half-sent requests took {growth} bytes");
    assert!(!cluster.supervised(NODE).process().log().contains("largest"));
    Ok(())
}

#[test]
fn a_slow_client_at_another_address_outlasts_a_flood() -> Result<()> {
    let cluster = start("--max-clients=50")?;
    let port = client_port(&cluster);
    during_flood(&[port], b"", || {
        let slow = connect_from_elsewhere(port)?;
        // Once this has been displaced, so has every earlier connection from the flood's address.
        read_until_closed(connect(port)?)?;
        write(&mut log_in(slow)?, 1)
    })
}

#[test]
fn a_client_that_never_gives_the_password_is_closed() -> Result<()> {
    let cluster = TestCluster::start(locked_plan())?;
    let silent = connect(client_port(&cluster))?;
    let mut talkative = RawClient::connect(client_port(&cluster))?;
    talkative.send(&["PING"], 1000)?;
    let replies = String::from_utf8(read_until_closed(talkative.stream)?)?;
    assert_eq!(replies, "-NOAUTH Authentication required.\r\n".repeat(64));
    assert_eq!(read_until_closed(silent)?, b"");
    Ok(())
}

#[test]
fn requests_around_the_password_are_answered_in_order_however_they_are_split() -> Result<()> {
    let cluster = TestCluster::start(locked_plan())?;
    let long = "x".repeat(50_000);
    let mut requests = Vec::new();
    for words in [&["PING"][..], &["AUTH", "guess"], &["AUTH", PASSWORD], &["ECHO", &long]] {
        resp::encode_request(&mut requests, words);
    }
    for chunk_bytes in [1, requests.len()] {
        let mut client = RawClient::connect(client_port(&cluster))?;
        client.stream.set_nodelay(true)?;
        requests.chunks(chunk_bytes).try_for_each(|chunk| client.stream.write_all(chunk))?;
        client.stream.shutdown(Shutdown::Write)?;
        for start in ["-NOAUTH", "-WRONGPASS", "OK", &long] {
            assert!(client.reply()?.starts_with(start));
        }
    }
    Ok(())
}

#[test]
fn wrong_passwords_are_slowed_and_logged_and_lock_nobody_out() -> Result<()> {
    let cluster = TestCluster::start(locked_plan())?;
    let began = Instant::now();
    let mut guesser = RawClient::connect(client_port(&cluster))?;
    guesser.send(&["AUTH", "guess"], 100)?;
    for _ in 0..3 {
        assert!(guesser.reply()?.starts_with("-WRONGPASS"));
    }
    assert!(began.elapsed().as_millis() >= 1500);

    clients_outlast(&cluster, &b"AUTH guess\r\n".repeat(100))?;
    let log = wait_to_print(cluster.supervised(NODE).process(), "wrong password from 127.0.0.1:")?;
    assert!(log.matches("wrong password").count() as u64 <= 1 + began.elapsed().as_secs());
    assert!(!log.contains("guess"), "{log}");
    Ok(())
}

#[test]
fn health_checks_are_answered_during_a_flood() -> Result<()> {
    let cluster = TestCluster::start(locked_plan())?;
    for opening in ["", "GET /healthz HTTP/1.1\r\n", "GET /metrics HTTP/1.1\r\n\r\n"] {
        for part in [NODE, CONTROLLER] {
            let port = cluster.supervised(part).http.address();
            let response =
                during_flood(&[port], opening.as_bytes(), || fetch(&cluster, part, "/healthz"))?;
            assert!(response.starts_with("HTTP/1.1 200"), "{part}, {opening:?}: {response}");
        }
    }
    Ok(())
}

#[test]
fn floods_at_every_port_leave_a_process_files_to_work_with() -> Result<()> {
    let dir = TempDir::new()?;
    let program = dir.path().join("stripewell");
    // Written by another process, or a child of this one could inherit it open and make it busy.
    let script = format!("#!/bin/sh\nulimit -n 512\nexec {BINARY} \"$@\"");
    let write_script = ["-c", "printf '%s\n' \"$0\" > \"$1\" && chmod +x \"$1\"", &script];
    ensure!(std::process::Command::new("sh").args(write_script).arg(&program).status()?.success());

    let cluster = TestCluster::start(ClusterPlan { binary: program, ..locked_plan() })?;
    let (node, controller) = (cluster.supervised(NODE), cluster.supervised(CONTROLLER));
    for (part, ports) in [
        (NODE, vec![client_port(&cluster), node.peer.address(), node.http.address()]),
        (CONTROLLER, vec![controller.peer.address(), controller.http.address()]),
    ] {
        during_flood(&ports, b"", || {
            write(&mut log_in(connect_from_elsewhere(client_port(&cluster))?)?, 1)?;
            let mut probe = connect_from_elsewhere(cluster.supervised(part).http.address())?;
            probe.write_all(b"GET /healthz HTTP/1.1\r\n\r\n")?;
            ensure!(read_until_closed(probe)?.starts_with(b"HTTP/1.1 200"));
            ensure!(open_files(cluster.supervised(part).process())? < 480);
            Ok(())
        })?;
        assert!(!cluster.supervised(part).process().log().contains("cannot accept"), "{part}");
    }
    Ok(())
}

#[test]
fn a_node_that_runs_out_of_files_takes_them_from_strangers() -> Result<()> {
    let cluster = TestCluster::start(locked_plan())?;
    let process = cluster.supervised(NODE).process();
    let limit = Some(open_files(process)? as u64 + 100);
    let pid = Pid::from_raw(process.id() as i32);
    prlimit(pid, Resource::Nofile, Rlimit { current: limit, maximum: limit })?;
    during_flood(&[client_port(&cluster)], b"", || {
        write(&mut log_in(connect_from_elsewhere(client_port(&cluster))?)?, 1)
    })
}

#[test]
fn the_page_and_the_metrics_answer_only_to_their_own_names() -> Result<()> {
    let flags = vec!["--http-host=store.example".to_owned()];
    let plan = ClusterPlan { node_flags: flags.clone(), controller_flags: flags, ..locked_plan() };
    let cluster = TestCluster::start(plan)?;
    for part in [NODE, CONTROLLER] {
        for (host, status) in [("store.example:80", b"200"), ("evil.example:80", b"421")] {
            let (mut socket, mut start) =
                (connect(cluster.supervised(part).http.address())?, [0; 12]);
            write!(socket, "GET /metrics HTTP/1.1\r\nHost: {host}\r\n\r\n")?;
            socket.read_exact(&mut start)?;
            assert!(start.ends_with(status), "{part} as {host}");
        }
    }
    Ok(())
}

#[test]
fn a_credential_that_others_can_read_or_guess_draws_a_warning() -> Result<()> {
    let dir = TempDir::new()?;
    let [secret, password] = ["secret", "password"].map(|name| dir.path().join(name));
    for (mode, text, warnings) in [(0o644, "sesame", 3), (0o640, PASSWORD, 0)] {
        for (file, text) in [(&secret, "the secret of the cluster"), (&password, text)] {
            fs::write(file, text)?;
            fs::set_permissions(file, Permissions::from_mode(mode))?;
        }
        let mut node =
            stripewell("node --controller 127.0.0.1:1 --listen 0.0.0.0:0 --advertise a:1");
        node.arg("--secret-file").arg(&secret).arg("--password-file").arg(&password);
        let log = CapturedRun::start(node)?.wait_for("node started")?;
        let count = log.matches("open to every user").count() + log.matches("be guessed").count();
        assert_eq!(count, warnings, "{log}");
    }
    Ok(())
}

#[test]
fn only_its_owner_can_read_the_stored_map() -> Result<()> {
    let cluster = TestCluster::start(locked_plan())?;
    assert_eq!(cluster.dir().join("map/map").metadata()?.permissions().mode() & 0o077, 0);
    Ok(())
}

//! TLS on every connection.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tempfile::TempDir;
use testkit::program::{CapturedRun, expect_failure, redis_cli, wait_to_print};
use testkit::raw_client::{RawClient, connect, read_until_closed};
use testkit::{ClusterPlan, ProcessId, ReservedPort, TEST_TIMEOUT, TestCluster, wait_for};

use crate::credentials::rewrite;
use crate::flood::during_flood;
use crate::memory_bound::{check_peak, promised_bytes};
use crate::program::{small_plan, stripewell};

/// An authority, and a certificate that it has signed.
pub struct TestCertificates {
    dir: TempDir,
    authority: CertifiedIssuer<'static, KeyPair>,
}

impl TestCertificates {
    pub fn naming(host: &str) -> Result<Self> {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(DnType::CommonName, "A test's authority");
        let authority = CertifiedIssuer::self_signed(params, KeyPair::generate()?)?;
        let key = KeyPair::generate()?;
        let certificate = CertificateParams::new([host.into()])?.signed_by(&key, &authority)?;

        let dir = TempDir::new()?;
        std::fs::write(dir.path().join("ca"), authority.pem())?;
        std::fs::write(dir.path().join("cert"), certificate.pem())?;
        std::fs::write(dir.path().join("key"), key.serialize_pem())?;
        Ok(Self { dir, authority })
    }

    pub fn path(&self, file: &str) -> String {
        self.dir.path().join(file).display().to_string()
    }

    pub fn flags(&self) -> String {
        ["ca", "cert", "key"].map(|file| format!("--tls-{file} {}", self.path(file))).join(" ")
    }

    fn read(&self, file: &str) -> Result<String> {
        Ok(std::fs::read_to_string(self.path(file))?)
    }

    pub fn cluster(&self) -> Result<TestCluster> {
        self.cluster_with(&[])
    }

    pub fn cluster_with(&self, node_flags: &[&str]) -> Result<TestCluster> {
        let node_flags = node_flags.iter().map(|flag| (*flag).to_owned()).collect();
        let variable = |file: &str| format!("STRIPEWELL_TLS_{}", file.to_uppercase());
        let mut env =
            Vec::from(["ca", "cert", "key"].map(|file| (variable(file), self.path(file))));
        env.push(("STRIPEWELL_SECRET".into(), "the secret of the cluster".into()));
        TestCluster::start(ClusterPlan { env, node_flags, ..small_plan() })
    }

    pub fn session(&self) -> Result<ClientConnection> {
        let mut roots = RootCertStore::empty();
        roots.add(self.authority.der().clone())?;
        #[allow(deprecated, reason = "it finds the provider that the program is built with")]
        let config = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
        Ok(ClientConnection::new(Arc::new(config), "127.0.0.1".try_into()?)?)
    }

    pub fn client(
        &self,
        address: &str,
    ) -> Result<RawClient<StreamOwned<ClientConnection, TcpStream>>> {
        Ok(RawClient::over(StreamOwned::new(self.session()?, connect(address)?)))
    }
}

#[test]
fn a_cluster_under_tls_serves_redis_cli_through_a_death() -> Result<()> {
    let certificates = TestCertificates::naming("127.0.0.1")?;
    let mut cluster = certificates.cluster()?;
    let (port, ca) =
        (cluster.supervised(ProcessId::Node(0)).client.number(), certificates.path("ca"));
    let flags = ["--tls", "--cacert", &ca];
    let incrs: Vec<_> = (0..40).map(|key| format!("INCR key:{key}")).collect();
    assert_eq!(redis_cli(port, &flags, &incrs)?, ["1"; 40]);

    cluster.kill(ProcessId::Node(1));
    let gets: Vec<_> = (0..40).map(|key| format!("GET key:{key}")).collect();
    wait_for("the dead node's keys", TEST_TIMEOUT, || {
        ensure!(redis_cli(port, &flags, &gets)? == ["1"; 40]);
        Ok(())
    })?;
    cluster.wait_until("protected")?;
    assert_eq!(redis_cli(port, &flags, &incrs)?, ["2"; 40]);
    cluster.run(&["scrub"]).map(drop)
}

#[test]
fn a_cluster_with_tls_and_a_secret_can_be_flushed() -> Result<()> {
    let certificates = TestCertificates::naming("127.0.0.1")?;
    let cluster = certificates.cluster()?;
    let mut client = certificates.client(&cluster.address(0))?;
    let key = client.own_key()?;
    assert_eq!(client.call(&["SET", &key, "value"])?, "OK");
    cluster.run(&["flush", "--yes"])?;
    assert_eq!(client.call(&["EXISTS", &key])?, "0");
    Ok(())
}

#[test]
fn large_values_and_the_last_reply_get_through_a_full_socket() -> Result<()> {
    let certificates = TestCertificates::naming("127.0.0.1")?;
    let cluster = certificates.cluster()?;
    let mut client = certificates.client(&cluster.address(0))?;
    let value: String = (0..1 << 17).map(|number| format!("{number:08}")).collect();
    let key = client.own_key()?;
    assert_eq!(client.call(&["SET", &key, &value])?, "OK");

    client.send(&["GET", &key], 40)?;
    client.send(&["QUIT"], 1)?;
    for _ in 0..40 {
        assert!(client.reply()? == value);
    }
    assert_eq!(client.reply()?, "OK");
    // This fails unless TLS was closed in good order.
    assert_eq!(read_until_closed(client.stream)?, b"");
    Ok(())
}

#[test]
fn a_flood_of_hellos_at_every_port_keeps_nobody_out_and_replaces_nobody() -> Result<()> {
    let certificates = TestCertificates::naming("127.0.0.1")?;
    let mut cluster = certificates.cluster()?;
    let (node, controller) =
        (cluster.supervised(ProcessId::Node(0)), cluster.supervised(ProcessId::Controller(0)));
    let mut hello = Vec::new();
    certificates.session()?.write_tls(&mut hello)?;
    let ports = [&node.client, &node.peer, &controller.peer].map(ReservedPort::address);
    during_flood(&ports, &hello, || {
        let mut client = certificates.client(&cluster.address(0))?;
        let key = client.own_key()?;
        ensure!(client.call(&["SET", &key, "1"])? == "OK");
        cluster.run(&["scrub"])
    })?;
    assert_eq!(cluster.status()?["nodes"].as_array().map(Vec::len), Some(4));
    cluster.wait_until("protected")
}

#[test]
fn the_certificate_and_its_authority_are_changed_while_a_client_writes() -> Result<()> {
    let (old, new) =
        (TestCertificates::naming("127.0.0.1")?, TestCertificates::naming("127.0.0.1")?);
    let mut cluster = old.cluster()?;
    let mut client = old.client(&cluster.address(0))?;
    let key = client.own_key()?;
    let [ca_file, cert_file, key_file] = ["ca", "cert", "key"].map(|it| old.dir.path().join(it));
    let steps = [
        vec![(&*ca_file, old.read("ca")? + &new.read("ca")?)],
        vec![(&*cert_file, new.read("cert")?), (&*key_file, new.read("key")?)],
        vec![(&*ca_file, new.read("ca")?)],
    ];
    let is_done = AtomicBool::new(false);
    let count = std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut count = 0;
            while !is_done.load(Ordering::Relaxed) {
                count += 1;
                ensure!(client.call(&["INCR", &key])? == count.to_string());
            }
            Ok(count)
        });
        let outcome = steps.iter().try_for_each(|files| rewrite(&cluster, &cluster.parts(), files));
        is_done.store(true, Ordering::Relaxed);
        outcome.and(writer.join().expect("the writer does not panic"))
    })?;
    assert_eq!(new.client(&cluster.address(0))?.call(&["GET", &key])?, count.to_string());
    assert!(old.client(&cluster.address(0))?.call(&["PING"]).is_err());

    // A new node makes new connections, and it knows only the new authority.
    let newcomer = ProcessId::Node(cluster.add_node(&[])?);
    wait_to_print(cluster.supervised(newcomer).process(), "joined the cluster")?;
    cluster.kill(ProcessId::Node(1));
    cluster.wait_until("protected")?;
    cluster.run(&["scrub"]).map(drop)
}

#[test]
fn a_renewed_certificate_that_others_would_refuse_leaves_the_old_one_in_force() -> Result<()> {
    let (own, strangers) =
        (TestCertificates::naming("127.0.0.1")?, TestCertificates::naming("127.0.0.1")?);
    let (cluster, key) = (own.cluster()?, KeyPair::from_pem(&own.read("key")?)?);
    for (host, years, issuer, complaint) in [
        ("127.0.0.1", (2000, 2001), &own, "expired"),
        ("127.0.0.1", (3000, 3001), &own, "not valid yet"),
        ("127.0.0.1", (2000, 3000), &strangers, "BadSignature"),
        ("elsewhere.example", (2000, 3000), &own, "not valid for name"),
    ] {
        let mut params = CertificateParams::new([host.into()])?;
        params.not_before = rcgen::date_time_ymd(years.0, 1, 1);
        params.not_after = rcgen::date_time_ymd(years.1, 1, 1);
        std::fs::write(own.path("cert"), params.signed_by(&key, &issuer.authority)?.pem())?;
        wait_to_print(cluster.supervised(ProcessId::Node(0)).process(), complaint)?;
        assert_eq!(own.client(&cluster.address(0))?.call(&["PING"])?, "PONG");
    }
    Ok(())
}

#[test]
fn a_controller_keeps_its_certificate_if_the_new_one_lacks_its_name_or_repeats_its_chain()
-> Result<()> {
    let own = TestCertificates::naming("127.0.0.1")?;
    let (cluster, key) = (own.cluster()?, KeyPair::from_pem(&own.read("key")?)?);
    let misnamed =
        CertificateParams::new(["elsewhere.example".into()])?.signed_by(&key, &own.authority)?;
    let repeating = own.read("cert")? + &own.read("ca")?.repeat(4);
    for (chain, complaint) in
        [(misnamed.pem(), "must name 127.0.0.1"), (repeating, "chain that others refuse")]
    {
        std::fs::write(own.path("cert"), chain)?;
        wait_to_print(cluster.supervised(ProcessId::Controller(0)).process(), complaint)?;
        cluster.run(&["accept-loss"])?;
    }
    Ok(())
}

#[test]
fn an_operators_name_for_a_controller_does_not_displace_that_of_the_nodes() -> Result<()> {
    let own = TestCertificates::naming("127.0.0.1")?;
    let key = KeyPair::from_pem(&own.read("key")?)?;
    let renew = |names: &str| {
        let params = CertificateParams::new(Vec::from_iter(names.split(' ').map(String::from)))?;
        anyhow::Ok(std::fs::write(own.path("cert"), params.signed_by(&key, &own.authority)?.pem())?)
    };
    renew("127.0.0.1 localhost")?;
    let cluster = own.cluster()?;
    let controller = cluster.supervised(ProcessId::Controller(0));
    let mut status =
        stripewell(&format!("status --controller localhost:{}", controller.advertised().number()));
    status.envs(cluster.plan().env.clone());
    crate::migration::succeed(status)?;
    renew("localhost")?;
    wait_to_print(controller.process(), "must name 127.0.0.1").map(drop)
}

#[test]
fn a_node_does_not_start_with_a_certificate_that_lacks_the_address_for_its_peers() -> Result<()> {
    let certificates = TestCertificates::naming("localhost")?;
    let node = "node --listen 0 --advertise localhost:7000 --controller 127.0.0.1:1";
    let words = format!("{node} {}", certificates.flags());
    expect_failure(stripewell(&words), "must name the host of 127.0.0.1")?;
    let named = stripewell(&format!("{words} --peer-advertise-host localhost"));
    CapturedRun::start(named)?.wait_for("peers=localhost:").map(drop)
}

#[test]
fn only_a_client_with_a_certificate_from_the_clients_authority_is_admitted() -> Result<()> {
    let (servers, clients) =
        (TestCertificates::naming("127.0.0.1")?, TestCertificates::naming("shop")?);
    // Operator commands show the servers' certificate.
    std::fs::write(clients.path("both"), clients.read("ca")? + &servers.read("ca")?)?;
    let cluster = servers.cluster_with(&["--tls-client-ca", &clients.path("both")])?;
    let port = cluster.supervised(ProcessId::Node(0)).client.number();
    let ping = |identity: Option<&TestCertificates>| {
        let shown =
            identity.map(|it| format!(" --cert {} --key {}", it.path("cert"), it.path("key")));
        let flags = format!("--tls --cacert {}{}", servers.path("ca"), shown.unwrap_or_default());
        redis_cli(port, &flags.split(' ').collect::<Vec<_>>(), &["PING".into()])
    };
    assert_eq!(ping(Some(&clients))?, ["PONG"]);
    assert_ne!(ping(Some(&TestCertificates::naming("shop")?))?, ["PONG"]);
    assert_ne!(ping(None)?, ["PONG"]);
    Ok(())
}

#[test]
fn no_door_answers_in_the_clear() -> Result<()> {
    const ALERT: u8 = 0x15;
    let certificates = TestCertificates::naming("127.0.0.1")?;
    let cluster = certificates.cluster()?;
    let (node, controller) =
        (cluster.supervised(ProcessId::Node(0)), cluster.supervised(ProcessId::Controller(0)));
    for (port, opening) in
        [(&node.client, "PING\r\n"), (&node.peer, "STRIPEWL"), (&controller.peer, "STRIPEWL")]
    {
        let mut socket = connect(port.address())?;
        socket.write_all(opening.as_bytes())?;
        assert_eq!(read_until_closed(socket)?.first(), Some(&ALERT), "at {port}");
    }
    Ok(())
}

#[test]
fn a_mismatch_is_explained() -> Result<()> {
    let (certificates, others) =
        (TestCertificates::naming("127.0.0.1")?, TestCertificates::naming("127.0.0.1")?);
    let (secured, plain) = (certificates.cluster()?, TestCluster::start(small_plan())?);
    for (cluster, flags, advice) in [
        (&secured, String::new(), "it speaks TLS and this end does not"),
        (&secured, others.flags(), "check --tls-ca here"),
        (&secured, certificates.flags(), "cluster secret differs"),
        (&plain, certificates.flags(), "both ends must speak TLS"),
    ] {
        let controller = &cluster.supervised(ProcessId::Controller(0)).peer;
        for command in ["node --listen 0", "status"] {
            let words = format!("{command} --controller {controller} {flags}");
            expect_failure(stripewell(&words), advice)?;
        }
    }
    Ok(())
}

#[test]
fn up_passes_its_papers_on_and_checks_the_name() -> Result<()> {
    let ports = ReservedPort::reserve_run(3)?;
    let up = |certificates: &TestCertificates| {
        let (port, dir, flags) = (ports[0].number(), certificates.path("up"), certificates.flags());
        stripewell(&format!("up --nodes 3 --code 2+1 --port {port} --dir {dir} {flags}"))
    };
    let misnamed = TestCertificates::naming("elsewhere.example")?;
    expect_failure(up(&misnamed), "not valid for name")?;

    let certificates = TestCertificates::naming("127.0.0.1")?;
    let run = CapturedRun::start(up(&certificates))?;
    run.wait_for("Ctrl-C")?;
    let mut client = certificates.client(&ports[2].to_string())?;
    let key = client.own_key()?;
    assert_eq!(client.call(&["SET", &key, "1"])?, "OK");
    Ok(())
}

const DEAF_CLIENTS: usize = 900;

#[test]
fn unread_replies_under_tls_stay_within_the_bound() -> Result<()> {
    leave_replies_unread(30, None)
}

/// A node that is too slow for such a burst rightly refuses some of it.
#[test]
fn unread_replies_under_tls_stay_within_the_bound_when_all_clients_ask_at_once() -> Result<()> {
    leave_replies_unread(DEAF_CLIENTS, Some("-OVERLOADED"))
}

/// Each client sends a pipeline, and reads only its first reply. So many do that `at_once`, and then the next.
fn leave_replies_unread(at_once: usize, allowed_refusal: Option<&str>) -> Result<()> {
    let certificates = TestCertificates::naming("127.0.0.1")?;
    let cluster = certificates.cluster()?;
    let (address, value) = (cluster.address(0), "x".repeat(2000));
    let mut writer = certificates.client(&address)?;
    let key = writer.own_key()?;
    ensure!(writer.call(&["SET", &key, &value])? == "OK");
    let ask = |_| {
        // Small segments keep the node's socket from taking the replies off its hands.
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None)?;
        socket.set_tcp_mss(536)?;
        socket.set_recv_buffer_size(4096)?;
        socket.set_read_timeout(Some(TEST_TIMEOUT))?;
        // Each handshake would otherwise wait 40 ms for an acknowledgement.
        socket.set_tcp_nodelay(true)?;
        socket.connect(&address.parse::<std::net::SocketAddr>()?.into())?;
        let stream = StreamOwned::new(certificates.session()?, TcpStream::from(socket));
        let mut client = RawClient::over(stream);
        ensure!(client.call(&["PING"])? == "PONG");
        client.stream.sock.set_nodelay(false)?;
        Ok(client)
    };
    let mut clients = (0..DEAF_CLIENTS).map(ask).collect::<Result<Vec<_>>>()?;
    for wave in clients.chunks_mut(at_once) {
        wave.iter_mut().try_for_each(|client| client.send(&["GET", &key], 150))?;
        for client in wave {
            let reply = client.reply()?;
            let is_allowed = allowed_refusal.is_some_and(|it| reply.starts_with(it));
            ensure!(reply == value || is_allowed, "GET gave {reply:.80}");
        }
    }
    check_peak(&cluster, 0, promised_bytes(1 << 20, DEAF_CLIENTS as u64))
}

#[test]
fn a_node_takes_no_more_tls_clients_than_fit_in_its_memory() -> Result<()> {
    let certificates = TestCertificates::naming("127.0.0.1")?;
    let cluster = certificates.cluster_with(&["--memory", "96MiB"])?;
    let info = certificates.client(&cluster.address(0))?.call(&["INFO", "clients"])?;
    ensure!(info.contains("maxclients:256\r"), "{info}");
    Ok(())
}

/// What TLS has taken is out of the ledger's sight. A record is no longer than what it took at once.
#[test]
fn tls_takes_little_of_a_clients_replies_at_a_time() -> Result<()> {
    const REPLY_BYTES: usize = 200_000;
    let certificates = TestCertificates::naming("127.0.0.1")?;
    let cluster = certificates.cluster()?;
    let mut client = certificates.client(&cluster.address(0))?;
    ensure!(client.call(&["PING"])? == "PONG");
    client.send(&["ECHO", &"x".repeat(REPLY_BYTES)], 1)?;
    let (socket, mut read_bytes) = (&mut client.stream.sock, 0);
    while read_bytes < REPLY_BYTES {
        let mut header = [0; 5];
        socket.read_exact(&mut header)?;
        let length = usize::from(u16::from_be_bytes([header[3], header[4]]));
        ensure!(length < 9 << 10, "a record has {length} bytes");
        socket.read_exact(&mut vec![0; length])?;
        read_bytes += length;
    }
    Ok(())
}

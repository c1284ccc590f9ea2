//! With the guide's settings, no library sends a write again whose reply is lost, at a node or at a gateway.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::thread;

use anyhow::{Context, Result, ensure};
use testkit::raw_client::RawClient;
use testkit::{ReservedPort, TEST_TIMEOUT, TestCluster, wait_for};

use crate::gateway::TestGateway;
use crate::program::small_plan;
use crate::stock_clients::StockClient;

/// A request with this value reaches its server, and then its connection ends.
const BREAKING_VALUE: &str = "breaks-its-connection";
/// A request with this value is the last that its connection carries in either direction.
const SILENCING_VALUE: &str = "silences-its-connection";

macro_rules! through_lost_replies {
    ($($client:ident),*) => {$(
        mod $client {
            use super::*;

            #[test]
            fn sends_no_write_twice_to_a_node() -> Result<()> {
                at_nodes(crate::stock_clients::$client()?)
            }

            #[test]
            fn sends_no_write_twice_to_a_gateway() -> Result<()> {
                at_a_gateway(crate::stock_clients::$client()?)
            }
        }
    )*};
}

through_lost_replies!(redis_py, go_redis, ioredis, jedis, lettuce, lettuce_6);
through_lost_replies!(redis_rs, node_redis, valkey_go);

/// Proxies in front of some servers, whose replies name the proxies in their place.
struct LossyProxies {
    /// Each server's address, and its proxy's port.
    routes: Vec<(String, ReservedPort)>,
    /// The value of each request so far that has had one of the two. Only the first of each loses its reply.
    sightings: Mutex<Vec<&'static str>>,
}

impl LossyProxies {
    fn start(servers: Vec<String>) -> Result<Arc<Self>> {
        let routes = servers.into_iter().map(|server| Ok((server, ReservedPort::reserve()?)));
        let routes = routes.collect::<Result<_>>()?;
        let proxies = Arc::new(Self { routes, sightings: Mutex::default() });
        for (server, port) in &proxies.routes {
            let listener = TcpListener::bind(port.address())?;
            let (proxies, server) = (proxies.clone(), server.clone());
            thread::spawn(move || proxies.accept(&listener, &server));
        }
        Ok(proxies)
    }

    fn addresses(&self) -> impl Iterator<Item = String> {
        self.routes.iter().map(|(_, port)| port.address().to_string())
    }

    fn accept(self: Arc<Self>, listener: &TcpListener, server: &str) -> Result<()> {
        loop {
            let client = Arc::new(listener.accept()?.0);
            let server = Arc::new(TcpStream::connect(server)?);
            for (from, to) in [(client.clone(), server.clone()), (server, client)] {
                let proxies = self.clone();
                thread::spawn(move || {
                    _ = proxies.relay(&from, &to);
                    [from, to].map(|it| it.shutdown(Shutdown::Both))
                });
            }
        }
    }

    fn relay(&self, mut from: &TcpStream, mut to: &TcpStream) -> Result<()> {
        let mut buffer = vec![0; 1 << 20];
        while let count @ 1.. = from.read(&mut buffer)? {
            let text = self.with_own_ports(str::from_utf8(&buffer[..count])?);
            match self.note_first_sighting(&text) {
                None => {}
                Some(BREAKING_VALUE) => from.shutdown(Shutdown::Both)?,
                Some(_) => return Ok(std::io::copy(&mut from, &mut std::io::sink()).map(drop)?),
            }
            to.write_all(text.as_bytes())?;
        }
        Ok(())
    }

    /// A port follows a colon both in an address and as an integer. Reserved ports all have as many digits.
    fn with_own_ports(&self, text: &str) -> String {
        self.routes.iter().fold(text.to_owned(), |text, (server, port)| {
            let colon = server.rfind(':').expect("an address has a port");
            text.replace(&server[colon..], &format!(":{}", port.number()))
        })
    }

    fn note_first_sighting(&self, text: &str) -> Option<&'static str> {
        let value = [BREAKING_VALUE, SILENCING_VALUE].into_iter().find(|it| text.contains(it))?;
        let mut sightings = self.sightings.lock().unwrap();
        let is_first = !sightings.contains(&value);
        sightings.push(value);
        is_first.then_some(value)
    }
}

fn at_nodes(command: Command) -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    sends_no_write_twice(command, cluster.addresses())
}

fn at_a_gateway(mut command: Command) -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    command.arg("--gateway");
    sends_no_write_twice(command, vec![gateway.port.address().to_string()])
}

fn sends_no_write_twice(mut command: Command, servers: Vec<String>) -> Result<()> {
    let proxies = LossyProxies::start(servers)?;
    let mut client = StockClient::start(command.args(proxies.addresses()))?;
    for value in [BREAKING_VALUE, SILENCING_VALUE] {
        assert_eq!(client.ask_until_ok("key between")?, "OK");
        let reply = client.ask(&format!("key {value}"))?;
        ensure!(reply.starts_with("ERROR"), "a write that {value} got {reply}");
    }
    assert_eq!(*proxies.sightings.lock().unwrap(), [BREAKING_VALUE, SILENCING_VALUE]);
    Ok(())
}

#[test]
fn redis_py_calls_each_command_of_a_broken_pipeline_uncertain() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let proxies = LossyProxies::start(cluster.addresses())?;
    let mut client =
        StockClient::start(crate::stock_clients::redis_py()?.args(proxies.addresses()))?;
    let reply = client.ask(&format!("--pipeline {BREAKING_VALUE}"))?;
    assert_eq!(reply.matches("UncertainError").count(), 2, "{reply}");
    Ok(())
}

#[test]
fn redis_py_runs_no_transaction_whose_watch_went_with_a_lost_reply() -> Result<()> {
    lose_a_reply_under_a_watch("--carry-on", "WatchError")
}

#[test]
fn redis_py_runs_a_plain_transaction_after_one_whose_watch_was_lost() -> Result<()> {
    lose_a_reply_under_a_watch("--give-up", "has run")
}

fn lose_a_reply_under_a_watch(reaction: &str, expected: &str) -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let gateways = vec![gateway.port.address().to_string()];
    for (mode, servers) in [("--nodes", cluster.addresses()), ("--gateway", gateways)] {
        let proxies = LossyProxies::start(servers)?;
        let mut program = crate::stock_clients::python("clients/python/watch.py")?;
        program
            .args([mode, reaction])
            .args(proxies.addresses().take(1))
            .arg(format!("{{key}}{BREAKING_VALUE}"));
        let output = program.output()?;
        ensure!(str::from_utf8(&output.stdout)?.contains(expected), "{mode}: {output:?}");
    }
    Ok(())
}

#[test]
fn lettuce_runs_no_part_of_a_transaction_whose_connection_to_a_node_has_broken() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut other = RawClient::connect(cluster.address(0))?;
    let key = other.own_key()?;
    for mut program in [crate::stock_clients::lettuce()?, crate::stock_clients::lettuce_6()?] {
        let mut client =
            StockClient::start(program.args(["--owner-of", &key]).args(cluster.addresses()))?;
        assert_eq!(client.ask_until_ok(&format!("{key} before"))?, "OK");
        assert_eq!(client.ask("MULTI")?, "OK");
        other.require(&["CLIENT", "KILL", "TYPE", "normal"])?;
        client.ask(&format!("{key} torn"))?;
        let outcome = client.ask("EXEC")?;
        assert_eq!(client.ask_until_ok(&key)?, "before");
        ensure!(outcome.starts_with("ERROR"), "{outcome}");
    }
    Ok(())
}

#[test]
fn a_subscriber_of_redis_py_listens_on_when_its_connection_ends() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let proxies = LossyProxies::start(vec![gateway.port.address().to_string()])?;
    let mut program = crate::stock_clients::python("clients/python/listen.py")?;
    let mut subscriber = program.args(proxies.addresses()).spawn()?;
    let mut publisher = RawClient::connect(cluster.address(0))?;
    let status = wait_for("the subscriber to end", TEST_TIMEOUT, || {
        publisher.require(&["PUBLISH", "news", BREAKING_VALUE])?;
        subscriber.try_wait()?.context("it has yet to hear three messages")
    });
    subscriber.kill()?;
    ensure!(status?.success());
    Ok(())
}

#[test]
fn lettuce_carries_no_open_transaction_to_a_new_connection() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let programs = [crate::stock_clients::lettuce()?, crate::stock_clients::lettuce_6()?];
    for (mut program, opening) in programs.into_iter().zip(["MULTI", "WATCH key"]) {
        let proxies = LossyProxies::start(vec![gateway.port.address().to_string()])?;
        let mut client = StockClient::start(program.arg("--gateway").args(proxies.addresses()))?;
        assert_eq!(client.ask_until_ok("key before")?, "OK");
        assert_eq!(client.ask(opening)?, "OK");
        client.ask(BREAKING_VALUE)?;
        wait_for("the connection to stay closed", TEST_TIMEOUT, || {
            let reply = client.ask("MULTI")?;
            ensure!(reply.contains("Connection is closed"), "{reply}");
            Ok(())
        })?;
    }
    Ok(())
}

//! One address for clients that have no cluster mode.

mod cluster_clients;
mod exactly_once;
mod failures;
mod hangups;
mod left_writes;
mod memory;
mod messages;
mod neighbours;
mod repeats;
mod rights;
mod scripts;
mod transactions;
mod turns;
mod watches;

use std::collections::BTreeSet;
use std::io::Write;

use anyhow::{Context, Result, ensure};
use redis::Commands;
use testkit::raw_client::{RawClient, connect, read_until_closed};
use testkit::{ChildProcess, ReservedPort, SourceServers, TEST_TIMEOUT, TestCluster, wait_for};

use crate::hangups::lose_all_input;
use crate::program::{small_plan, stripewell};
use crate::stock_clients::{installed, python};
use crate::tls::TestCertificates;

pub struct TestGateway {
    process: ChildProcess,
    pub port: ReservedPort,
}

impl TestGateway {
    pub fn start(cluster: &TestCluster, flags: &str) -> Result<Self> {
        Self::at(&cluster.addresses().join(","), cluster.dir(), flags)
    }

    pub fn at(nodes: &str, log_dir: &std::path::Path, flags: &str) -> Result<Self> {
        Self::on(ReservedPort::reserve()?, nodes, log_dir, flags)
    }

    fn on(port: ReservedPort, nodes: &str, log_dir: &std::path::Path, flags: &str) -> Result<Self> {
        let command = stripewell(&format!(
            "gateway --at {nodes} --listen {} --threads 2 {flags}",
            port.address()
        ));
        let process =
            ChildProcess::spawn(command, &log_dir.join(format!("gateway{}.log", port.number())))?;
        wait_for("the gateway to listen", TEST_TIMEOUT, || connect(port.address()))?;
        Ok(Self { process, port })
    }

    /// A gateway to a node that the test plays, and that it has been told of so many `times`.
    fn to_scripted_node(
        times: usize,
        serve: impl Fn(std::net::TcpStream) -> Result<()> + Copy + Send + 'static,
    ) -> Result<(Self, tempfile::TempDir)> {
        let (node, dir) = (std::net::TcpListener::bind("127.0.0.1:0")?, tempfile::tempdir()?);
        let addresses = vec![node.local_addr()?.to_string(); times].join(",");
        std::thread::spawn(move || {
            for socket in node.incoming().flatten() {
                std::thread::spawn(move || serve(socket));
            }
        });
        Ok((Self::at(&addresses, dir.path(), "")?, dir))
    }

    pub fn client(&self) -> Result<RawClient> {
        RawClient::connect(self.port.address())
    }

    fn stock_client(&self) -> Result<redis::Connection> {
        let connection =
            redis::Client::open(format!("redis://{}", self.port.address()))?.get_connection()?;
        connection.set_read_timeout(Some(TEST_TIMEOUT))?;
        Ok(connection)
    }
}

/// The reply to `CLUSTER SLOTS` of a node that owns every slot.
fn all_slots_at(port: u16) -> String {
    format!("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n+127.0.0.1\r\n:{port}\r\n")
}

/// Sends commands that are separated by commas as one pipeline, and returns their replies as they came.
fn pipeline(client: &mut RawClient, commands: &str) -> Result<Vec<String>> {
    client.stream.write_all((commands.replace(", ", "\r\n") + "\r\n").as_bytes())?;
    let reply = |command| Ok(format!("{command} -> {}", client.exchange(b"")?.escape_ascii()));
    commands.split(", ").map(reply).collect()
}

fn await_value(gateway: &TestGateway, key: &str, value: &str) -> Result<()> {
    let mut reader = gateway.client()?;
    wait_for("a write to run", TEST_TIMEOUT, || {
        ensure!(reader.call(&["GET", key])? == value);
        Ok(())
    })
}

#[test]
fn a_gateway_answers_as_a_single_redis_does() -> Result<()> {
    const COMMANDS: &str = "PING, SELECT 0, SET a 1, INCR a, GET a, MSET a 1 b 2 c 3 a 4, MGET c nobody a b c, \
        EXISTS a b nobody a, HSET h f v, HGETALL h, MGET h a, GET h, GET, MSET a, DBSIZE, KEYS h*, \
        MULTI, MSET x 1 y 2, EXPIRE x 1000, INCR y, PING, GET h, MGET x y, EXEC, MULTI, EXEC, EXEC, \
        MULTI, SET a 9, GET, EXEC, MULTI, SET a 9, MULTI, DISCARD, GET a, \
        WATCH a, GET a, MULTI, INCR a, EXEC, WATCH a, SET a 7, MULTI, INCR a, EXEC, WATCH b, UNWATCH, \
        MULTI, INCR a, UNWATCH, EXEC, WATCH a, INCR a, MULTI, UNWATCH, INCR a, EXEC, \
        SCRIPT LOAD return(redis.call(ARGV[1],KEYS[1])), EVAL return(5) 0, \
        EVAL return(redis.call(ARGV[1],ARGV[2])) 0 get c, EVALSHA 0000000000000000000000000000000000000000 1 a, \
        CLIENT SETNAME shop, CLIENT GETNAME, PUBLISH channel text, DEL a b nobody, \
        FLUSHDB, DBSIZE, RANDOMKEY, SET only 1, RANDOMKEY, UNLINK only other";
    let cluster = TestCluster::start(small_plan())?;
    let (gateway, redis) = (
        TestGateway::start(&cluster, "--divide transactions")?,
        SourceServers::single("redis-server", "")?,
    );
    for protocol in ["2", "3"] {
        let (mut ours, mut theirs) = (gateway.client()?, RawClient::connect(redis.address(0))?);
        ensure!(!ours.call(&["HELLO", protocol])?.starts_with('-'));
        theirs.require(&["HELLO", protocol])?;
        for (ours, theirs) in
            pipeline(&mut ours, COMMANDS)?.into_iter().zip(pipeline(&mut theirs, COMMANDS)?)
        {
            assert_eq!(ours, theirs);
        }
    }

    let strict = TestGateway::start(&cluster, "--divide nothing")?;
    let usual = TestGateway::start(&cluster, "")?;
    let for_caches = TestGateway::start(&cluster, "--divide cache")?;
    for (gateway, commands) in [
        (&gateway, "WATCH a, MULTI, SET a 1, SET b 1, EXEC"),
        (&for_caches, "MULTI, DECRBY a 5, INCRBY b 5, EXEC"),
        (&for_caches, "MULTI, SET a 1 NX, SET b 1 NX, EXEC"),
        (&for_caches, "MULTI, GET b, SET a 1, EXEC"),
        (&usual, "MULTI, SET a 1, SET b 1, EXEC"),
        (&usual, "MULTI, GET a, GET b, EXEC"),
        (&strict, "MULTI, SET a 1, SET b 1, EXEC"),
        (&strict, "MSET a 1 b 1"),
    ] {
        let replies = pipeline(&mut gateway.client()?, commands)?;
        ensure!(replies.last().is_some_and(|last| last.contains("-CROSSSLOT")), "{replies:?}");
        assert_eq!(gateway.client()?.call(&["EXISTS", "a"])?, "0");
    }
    Ok(())
}

#[test]
fn scans_scripts_and_messages_cover_the_whole_cluster_through_any_gateway() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateways = [TestGateway::start(&cluster, "")?, TestGateway::start(&cluster, "")?];
    let mut clients = [gateways[0].stock_client()?, gateways[1].stock_client()?];
    let keys = BTreeSet::from_iter((0..3000).map(|number| format!("key:{number}")));
    clients[0].mset::<_, _, ()>(&Vec::from_iter(keys.iter().zip(0..)))?;
    let (mut cursor, mut found) = (0, Vec::new());
    for turn in 0.. {
        let (next, some): (u64, Vec<String>) =
            redis::cmd("SCAN").arg(cursor).query(&mut clients[turn % 2])?;
        found.extend(some);
        cursor = next;
        if cursor == 0 {
            break;
        }
    }
    found.sort();
    ensure!(found.iter().eq(&keys), "a scan has returned {} keys", found.len());

    // Only the owner of the first key has run the script.
    let body = "return redis.call('exists', KEYS[1])";
    redis::cmd("EVAL").arg(body).arg(1).arg("key:0").exec(&mut clients[0])?;
    for key in keys.iter().take(50) {
        ensure!(
            redis::cmd("EVALSHA")
                .arg("ad95c310b0dfb7adea2c984de4adc78ec8fbeef6")
                .arg(1)
                .arg(key)
                .query::<bool>(&mut clients[0])?
        );
    }

    let [publisher, subscriber] = &mut clients;
    let mut subscription = subscriber.as_pubsub();
    subscription.subscribe(&["news", "chat"])?;
    let mut messages = redis::pipe();
    (0..500).for_each(|number| _ = messages.publish(["news", "chat"][number % 2], number));
    messages.exec(publisher)?;
    for number in 0..500 {
        assert_eq!(subscription.get_message()?.get_payload::<usize>()?, number);
    }
    drop(subscription);
    ensure!(subscriber.exists::<_, bool>("key:0")?);
    Ok(())
}

#[test]
fn a_gateway_does_not_keep_fetching_the_map_for_its_blocked_clients() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let fetches_at = |address: String| -> Result<u64> {
        let stats = RawClient::connect(address)?.exchange(b"INFO commandstats\r\n")?;
        let stats = String::from_utf8(stats)?;
        let Some((_, rest)) = stats.split_once("cmdstat_cluster|slots:calls=") else {
            return Ok(0);
        };
        Ok(rest.split(',').next().unwrap_or_default().parse()?)
    };
    let fetches = || cluster.addresses().into_iter().map(fetches_at).sum::<Result<u64>>();
    let mut waiter = gateway.client()?;
    assert_eq!(waiter.call(&["BLPOP", "jobs", "0.5"])?, "Null");
    let before = fetches()?;
    for _ in 0..4 {
        assert_eq!(waiter.call(&["BLPOP", "jobs", "0.7"])?, "Null");
    }
    // A busy machine may have the map change once or twice meanwhile. Polling would fetch it eight times.
    ensure!(before > 0 && fetches()? <= before + 2, "{before}, and then {}", fetches()?);
    Ok(())
}

#[test]
fn a_blocked_client_of_a_gateway_holds_nobody_up_and_gets_one_element() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut waiter, mut pusher) = (gateway.client()?, gateway.client()?);
    for keys in [&["jobs"][..], &["urgent", "jobs"]] {
        assert_eq!(waiter.call(&[&["BLPOP"], keys, &["0.01"]].concat())?, "Null");
        waiter.send(&[&["BLPOP"], keys, &["0"]].concat(), 1)?;
        assert_eq!(pusher.call(&["LLEN", "jobs"])?, "0");
        assert_eq!(pusher.call(&["RPUSH", "jobs", "one", "two"])?, "2");
        assert_eq!(waiter.exchange(b"")?, b"*2\r\n$4\r\njobs\r\n$3\r\none\r\n");
        assert_eq!(pusher.call(&["LPOP", "jobs"])?, "two");
    }
    Ok(())
}

#[test]
fn django_s_caches_and_flask_s_sessions_work_through_a_gateway() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "--divide cache")?;
    let mut program = python("clients/web/frameworks.py")?;
    let output = program
        .env("PYTHONPATH", installed("web")?)
        .arg(gateway.port.address().to_string())
        .output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

#[test]
fn each_client_of_a_gateway_has_its_own_user_s_rights_over_tls() -> Result<()> {
    let (certificates, users) =
        (TestCertificates::naming("127.0.0.1")?, tempfile::NamedTempFile::new()?);
    std::fs::write(
        &users,
        "user default off\nuser shop on >secret ~cart:* +@all\nuser root on >other ~* +@all\n",
    )?;
    let cluster = certificates
        .cluster_with(&["--acl-file", users.path().to_str().context("a path is text")?])?;
    let gateway = TestGateway::start(&cluster, &certificates.flags())?;
    let connect = || certificates.client(&gateway.port.address().to_string());
    let (mut shop, mut root, mut stranger) = (connect()?, connect()?, connect()?);
    assert_eq!(shop.call(&["AUTH", "shop", "secret"])?, "OK");
    ensure!(root.call(&["HELLO", "3", "AUTH", "root", "other"])?.starts_with("Map"));
    for number in 0..20 {
        let (cart, price) = (&*format!("cart:{number}"), &*format!("price:{number}"));
        assert_eq!(root.call(&["SET", price, "5"])?, "OK");
        assert_eq!(shop.call(&["SET", cart, "5"])?, "OK");
        ensure!(shop.call(&["GET", price])?.starts_with("-NOPERM"));
    }
    ensure!(stranger.call(&["GET", "cart:0"])?.starts_with("-NOAUTH"));
    ensure!(stranger.call(&["AUTH", "shop", "other"])?.starts_with("-WRONGPASS"));
    ensure!(stranger.call(&["GET", "cart:0"])?.starts_with("-NOAUTH"));
    assert_eq!(shop.call(&["RESET"])?, "RESET");
    ensure!(shop.call(&["GET", "cart:0"])?.starts_with("-NOAUTH"));
    Ok(())
}

#[test]
fn a_gateway_holds_back_a_client_that_does_not_read_and_closes_one_that_holds_too_much()
-> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "--buffers 64MiB")?;
    let (mut slow, mut greedy, value) = (gateway.client()?, gateway.client()?, "v".repeat(1 << 20));
    assert_eq!(slow.call(&["SET", "large", &value])?, "OK");
    slow.send(&["GET", "large"], 300)?;

    greedy.require(&["MULTI"])?;
    ensure!(
        (0..100).any(|_| greedy.call(&["SET", "queued", &value]).is_err()),
        "100 MiB are queued"
    );
    for _ in 0..300 {
        ensure!(slow.reply()? == value);
    }
    ensure!(slow.call(&["INFO", "gateway"])?.contains("gateway_evicted_clients:1\r"));
    let peak_bytes = gateway.process.peak_resident_bytes()?;
    ensure!(peak_bytes < 200 << 20, "the gateway has taken {peak_bytes} bytes");

    let mut garbage = connect(gateway.port.address())?;
    garbage.write_all(b"*1\r\n$x\r\n")?;
    ensure!(read_until_closed(garbage)?.starts_with(b"-ERR Protocol error"));
    assert_eq!(slow.call(&["EXISTS", "queued", "large"])?, "1");
    Ok(())
}

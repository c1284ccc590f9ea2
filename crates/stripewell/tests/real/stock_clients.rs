//! Each client library of `clients/`, through the death of a node, a frozen one and one that is cut off.
//!
//! Those programs all answer a line `KEY VALUE` by SET and a line `KEY` by GET, and print the
//! reply, or `ERROR` and a reason. With `--nocapture`, each test tells how long recovery took.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use testkit::known_bug::{Outcome, expect_failure};
use testkit::program::CapturedRun;
use testkit::{ClusterPlan, LinkMode, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::program::{BINARY, small_plan};

/// Enough keys that every node has dozens.
const KEYS: usize = 200;
/// Also the first seed, which many clients favour.
const VICTIM: ProcessId = ProcessId::Node(0);

macro_rules! through_failures {
    ($($client:ident),*) => {$(
        mod $client {
            use super::*;

            #[test]
            fn carries_on_when_a_node_dies() -> Result<()> {
                carries_on(super::$client()?, TestCluster::kill)
            }

            #[test]
            fn carries_on_when_a_node_freezes() -> Result<()> {
                carries_on(super::$client()?, TestCluster::pause)
            }

            #[test]
            fn carries_on_when_a_node_is_cut_off_and_comes_back() -> Result<()> {
                follows_lanes_away_and_back(super::$client()?)
            }
        }
    )*};
}

through_failures!(redis_py, go_redis, ioredis, jedis, lettuce, redis_rs);
through_failures!(node_redis, valkey_go, lettuce_6, spring_session);

macro_rules! with_a_rare_refresh {
    ($($client:ident),*) => {
        mod with_a_rare_refresh {$(
            #[test]
            fn $client() -> anyhow::Result<()> {
                super::leaves_a_frozen_node_after_an_error(super::$client()?)
            }
        )*}
    };
}

with_a_rare_refresh!(go_redis, ioredis, jedis, lettuce, lettuce_6);

/// No periodic refresh comes within this test, and the client is idle until the failover is over.
fn leaves_a_frozen_node_after_an_error(mut command: Command) -> Result<()> {
    let mut cluster = TestCluster::start(ClusterPlan::new(BINARY))?;
    let key = testkit::raw_client::RawClient::connect(cluster.address(0))?.own_key()?;
    let mut client =
        StockClient::start(command.env("REFRESH_SECONDS", "3600").args(cluster.addresses()))?;
    assert_eq!(client.ask(&format!("{key} old"))?, "OK");
    cluster.pause(VICTIM);
    wait_for("the node to be replaced", TEST_TIMEOUT, || {
        let status = cluster.check_health("protected")?;
        ensure!(status.living_at(&cluster.address(0)).is_none_or(|it| it.lanes() == 0));
        Ok(())
    })?;
    assert_eq!(client.ask_until_ok(&key)?, "old");
    assert_eq!(client.ask_until_ok(&format!("{key} new"))?, "OK");
    cluster.check_alive()
}

/// The client caches for an hour, so only an invalidation lets it see a new value.
#[test]
fn valkey_go_caches_and_sees_every_change_through_a_death() -> Result<()> {
    let mut cluster = TestCluster::start(ClusterPlan::new(BINARY))?;
    let mut reader = StockClient::start(valkey_go()?.args(cluster.addresses()))?;
    let mut writer = StockClient::start(go_redis()?.args(cluster.addresses()))?;
    for value in ["first", "second", "after-the-death", "last"] {
        if value == "after-the-death" {
            cluster.kill(VICTIM);
        }
        for key in 0..KEYS {
            assert_eq!(writer.ask_until_ok(&format!("key{key} {value}"))?, "OK");
            wait_for("the new value to be cached", TEST_TIMEOUT, || {
                // The first read after an invalidation fills the cache.
                reader.ask(&format!("cached:key{key}"))?;
                let reply = reader.ask(&format!("cached:key{key}"))?;
                ensure!(reply == format!("{value} from the cache"), "key{key} is {reply}");
                Ok(())
            })?;
        }
    }
    cluster.check_alive()
}

/// None of the clients uses a key after the join, so none is ever redirected.
#[test]
fn redis_py_sweeps_a_new_master_too_though_the_application_only_tries_again() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let start = || StockClient::start(python("clients/python/sweep.py")?.arg(cluster.address(0)));
    let [mut lister, mut scanner, mut flusher] = [start()?, start()?, start()?];
    let mut cluster_scanner = start()?;
    for client in [&mut lister, &mut scanner, &mut cluster_scanner, &mut flusher] {
        assert_eq!(client.ask_until_ok("fill")?, "1000");
    }
    let newcomer = cluster.add_node(&[])?;
    let mut counter = StockClient::start(redis_py()?.args(cluster.addresses()))?;
    wait_for("keys to move", TEST_TIMEOUT, || {
        let count = redis_cli(&cluster.address(newcomer), "dbsize")?;
        ensure!(count.trim().parse::<u64>()? > 0);
        Ok(())
    })?;
    assert_eq!(cluster_scanner.ask("clusterscan")?, "1000");
    assert_eq!(lister.ask_until_ok("keys")?, "1000");
    assert_eq!(scanner.ask_until_ok("scan")?, "1000");
    assert_eq!(flusher.ask_until_ok("flush")?, "True");
    for key in 0..1000 {
        assert_eq!(counter.ask_until_ok(&format!("key{key}"))?, "None");
    }
    cluster.check_alive()
}

/// The count of keys that redis-py gives in the end, if the master dies before which `request` stops.
fn keys_around_a_death(request: &str) -> Result<String> {
    let mut cluster = TestCluster::start(small_plan())?;
    let mut client =
        StockClient::start(python("clients/python/sweep.py")?.arg(cluster.address(0)))?;
    ensure!(client.ask_until_ok("fill")? == "1000");
    client.ask_until_ok("keys")?;
    let address = client.ask_until_ok(request)?;
    cluster.kill(ProcessId::Node(cluster.node_at(&address).context("it names no node")?));
    wait_for("every node to know the heirs", TEST_TIMEOUT, || {
        cluster.running_nodes().into_iter().try_for_each(|node| {
            let slots = redis_cli(&cluster.address(node), "cluster slots")?;
            let port = address.rsplit(':').next();
            ensure!(slots.lines().count() > 2 && !slots.lines().any(|it| Some(it) == port));
            Ok(())
        })
    })?;
    let count = client.ask("go on")?;
    if count.starts_with("ERROR") { client.ask_until_ok("keys") } else { Ok(count) }
}

#[test]
fn redis_py_misses_no_key_of_a_master_that_dies_during_its_round() -> Result<()> {
    assert_eq!(keys_around_a_death("keys up to the last two")?, "1000");
    Ok(())
}

/// It hides the broken connection to the last master, and asks no node again (journal/475).
#[test]
fn limit_redis_py_misses_the_keys_of_the_last_master_if_that_dies_during_its_round() -> Result<()> {
    let count = keys_around_a_death("keys up to the last")?;
    expect_failure(|| Ok(if count == "1000" { Outcome::Held } else { Outcome::Shown(count) }))
}

#[test]
fn redis_py_misses_no_key_with_clusterscan_if_the_master_dies_that_has_the_last_keys() -> Result<()>
{
    assert_eq!(keys_around_a_death("clusterscan up to the last keys")?, "1000");
    Ok(())
}

fn redis_cli(address: &str, command: &str) -> Result<String> {
    let url = format!("redis://{address}");
    let output = Command::new("redis-cli").args(["-u", &url]).args(command.split(' ')).output()?;
    Ok(String::from_utf8(output.stdout)?)
}

#[test]
fn the_shop_sells_one_sword() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut command = python("examples/shop.py")?;
    command.arg(cluster.address(0));
    let mut shop = CapturedRun::start(command)?;
    shop.finish()?;
    assert_eq!(
        shop.process.log(),
        "ada is logged in for 30 minutes\n\
         a sword for 60: bought\n\
         the same order, sent again: bought\n\
         a second sword: not enough gold\n\
         ada has 40 gold and {'sword': '1'}\n"
    );
    Ok(())
}

fn carries_on(mut command: Command, fault: fn(&mut TestCluster, ProcessId)) -> Result<()> {
    let mut cluster = TestCluster::start(ClusterPlan::new(BINARY))?;
    let mut client = StockClient::start(command.args(cluster.addresses()))?;
    for key in 0..KEYS {
        assert_eq!(client.ask(&format!("key{key} old{key}"))?, "OK");
    }

    let struck = Instant::now();
    fault(&mut cluster, VICTIM);
    for key in 0..KEYS {
        assert_eq!(client.ask_until_ok(&format!("key{key}"))?, format!("old{key}"));
        assert_eq!(client.ask_until_ok(&format!("key{key} new{key}"))?, "OK");
        assert_eq!(client.ask_until_ok(&format!("key{key}"))?, format!("new{key}"));
    }
    let test = thread::current().name().unwrap_or_default().to_owned();
    println!("{test}: done after {:.1?} and {} errors", struck.elapsed(), client.errors);
    cluster.check_alive()
}

/// The node answers its clients throughout, so they keep the connections that they had before.
fn follows_lanes_away_and_back(mut command: Command) -> Result<()> {
    let plan = ClusterPlan { breakable_links: true, ..ClusterPlan::new(BINARY) };
    let mut cluster = TestCluster::start(plan)?;
    let mut client = StockClient::start(command.args(cluster.addresses()))?;
    let test = thread::current().name().unwrap_or_default().to_owned();
    let mut rewrite = |before: Option<&str>, value: &str| {
        let began = Instant::now();
        for key in 0..KEYS {
            if let Some(before) = before {
                assert_eq!(client.ask_until_ok(&format!("key{key}"))?, format!("{before}{key}"));
            }
            assert_eq!(client.ask_until_ok(&format!("key{key} {value}{key}"))?, "OK");
        }
        println!("{test}: {value} after {:.1?} and {} errors", began.elapsed(), client.errors);
        anyhow::Ok(())
    };
    rewrite(None, "first")?;
    for other in cluster.parts().into_iter().filter(|it| *it != VICTIM) {
        cluster.network().set(VICTIM, other, LinkMode::Cut);
        cluster.network().set(other, VICTIM, LinkMode::Cut);
    }
    rewrite(Some("first"), "away")?;
    cluster.network().heal();
    wait_for("lanes to come back", TEST_TIMEOUT, || {
        let status = cluster.check_health("protected")?;
        ensure!(status.living_at(&cluster.address(0)).is_some_and(|it| it.lanes() > 0));
        Ok(())
    })?;
    rewrite(Some("away"), "back")?;
    cluster.check_alive()
}

pub fn redis_py() -> Result<Command> {
    python("clients/python/client.py")
}

pub fn go_redis() -> Result<Command> {
    Ok(Command::new(installed("go")?.join("client")))
}

pub fn valkey_go() -> Result<Command> {
    Ok(Command::new(installed("valkey-go")?.join("client")))
}

pub fn ioredis() -> Result<Command> {
    node("clients/node/client.js")
}

pub fn node_redis() -> Result<Command> {
    node("clients/node/with-node-redis.js")
}

pub fn node(script: &str) -> Result<Command> {
    let mut command = Command::new("node");
    command.arg(root().join(script));
    command.env("NODE_PATH", installed("node")?.join("node_modules"));
    Ok(command)
}

pub fn jedis() -> Result<Command> {
    java("java", "clients/java/WithJedis.java")
}

pub fn lettuce() -> Result<Command> {
    java("java", "clients/java/WithLettuce.java")
}

pub fn lettuce_6() -> Result<Command> {
    java("spring", "clients/java/WithLettuce.java")
}

/// Each of its writes is a login, which changes the id of a session.
fn spring_session() -> Result<Command> {
    java("spring", "shop.WithSpringSession")
}

pub fn redis_rs() -> Result<Command> {
    Ok(Command::new(installed("rust")?.join("bin/with-redis-rs")))
}

pub fn python(script: &str) -> Result<Command> {
    let mut command = Command::new("python3");
    command.arg(root().join(script)).env("PYTHONPATH", installed("python")?);
    Ok(command)
}

/// `program` is a source file, or a class that is among the `libraries`.
pub fn java(libraries: &str, program: &str) -> Result<Command> {
    let (home, mut command) = (installed(libraries)?, Command::new("java"));
    command.arg("--class-path").arg(std::env::join_paths([home.join("*"), home])?);
    command.arg(program).current_dir(root());
    Ok(command)
}

pub fn installed(language: &str) -> Result<PathBuf> {
    let home = root().join("target/clients").join(language);
    ensure!(home.exists(), "the {language} client is missing: run `cargo xtask install`");
    Ok(home)
}

pub fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

pub struct StockClient {
    child: Child,
    replies: Receiver<String>,
    errors: usize,
}

impl StockClient {
    pub fn start(command: &mut Command) -> Result<Self> {
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let (sender, replies) = channel();
        let stdout = BufReader::new(child.stdout.take().expect("it is piped"));
        thread::spawn(move || {
            stdout.lines().map_while(Result::ok).try_for_each(|it| sender.send(it))
        });
        // Passed on by a thread of the test, so that it shows only if the test fails.
        let stderr = BufReader::new(child.stderr.take().expect("it is piped"));
        thread::spawn(move || {
            stderr.lines().map_while(Result::ok).for_each(|it| eprintln!("{it}"))
        });
        Ok(Self { child, replies, errors: 0 })
    }

    pub fn send(&mut self, line: &str) -> Result<()> {
        Ok(writeln!(self.child.stdin.as_ref().expect("it is piped"), "{line}")?)
    }

    pub fn arrived_replies(&self) -> impl Iterator<Item = String> {
        self.replies.try_iter()
    }

    pub fn ask(&mut self, line: &str) -> Result<String> {
        self.send(line)?;
        self.replies.recv_timeout(TEST_TIMEOUT).with_context(|| format!("no reply to `{line}`"))
    }

    /// Asks again after an error, as an application would.
    pub fn ask_until_ok(&mut self, line: &str) -> Result<String> {
        wait_for(&format!("`{line}` to succeed"), TEST_TIMEOUT, || {
            let reply = self.ask(line)?;
            let failed = reply.starts_with("ERROR");
            self.errors += usize::from(failed);
            ensure!(!failed, "{reply}");
            Ok(reply)
        })
    }
}

impl Drop for StockClient {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

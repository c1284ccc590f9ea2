//! Writes whose clients close while a long request holds them up. They run, and before anything that follows the close.

use std::io::Write;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use socket2::SockRef;
use testkit::known_bug::{Outcome, expect_failure};
use testkit::raw_client::RawClient;
use testkit::{ClusterPlan, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::gateway::TestGateway;
use crate::program::small_plan;

/// A client that closes after this long seems to have timed out.
const PATIENCE: Duration = Duration::from_millis(500);

/// A node with a set whose key a test can have locked for as long as it likes.
struct LockableSet {
    cluster: TestCluster,
    client: RawClient,
    key: String,
}

impl LockableSet {
    fn start() -> Result<Self> {
        let mut cluster = TestCluster::start(ClusterPlan { nodes: 3, ..small_plan() })?;
        let mut client = RawClient::connect(cluster.address(0))?;
        let key = format!("{{{}}}", client.own_key()?);
        cluster.pause(ProcessId::Controller(0));
        for first in (0..20_000).step_by(200) {
            let members = Vec::from_iter((first..first + 200).map(|it| format!("m{it}")));
            client.exchange(format!("SADD {key} {}\r\n", members.join(" ")).as_bytes())?;
        }
        Ok(Self { cluster, client, key })
    }

    /// Begins a union that would take minutes. It ends when its client is killed.
    fn lock(&mut self) -> Result<(RawClient, String)> {
        let mut holder = RawClient::connect(self.cluster.address(0))?;
        let (id, target) = (holder.call(&["CLIENT", "ID"])?, format!("{}union", self.key));
        holder.send(&[vec!["ZUNIONSTORE", &target, "4000"], vec![&self.key; 4000]].concat(), 1)?;
        self.await_clients("zunionstore", 1)?;
        Ok((holder, id))
    }

    fn unlock(&mut self, (_holder, id): (RawClient, String)) -> Result<()> {
        ensure!(self.client.call(&["CLIENT", "KILL", "ID", &id])? == "1");
        ensure!(self.client.call(&["EXISTS", &format!("{}union", self.key)])? == "0");
        Ok(())
    }

    fn await_clients(&mut self, command: &str, count: usize) -> Result<()> {
        wait_for("the requests to be tried", TEST_TIMEOUT, || {
            let list = self.client.call(&["CLIENT", "LIST"])?;
            ensure!(list.matches(&format!("cmd={command} ")).count() >= count, "{list}");
            Ok(())
        })
    }

    /// Sends `requests`, with the set's key for each `@`, on a new connection.
    fn send(&self, address: &str, library: &str, requests: &str) -> Result<RawClient> {
        let mut client = RawClient::connect(address)?;
        client.call(&["CLIENT", "SETINFO", "LIB-NAME", library])?;
        client.stream.write_all(requests.replace('@', &self.key).as_bytes())?;
        Ok(client)
    }
}

#[test]
fn writes_that_wait_for_a_lock_run_though_their_client_closes_and_undo_nothing() -> Result<()> {
    let mut set = LockableSet::start()?;
    let node = set.cluster.address(0);
    let pipelines = [
        "SADD @ kept undone\r\nSET @plain first\r\n",
        "MULTI\r\nSADD @ kept undone\r\nSET @plain first\r\nEXEC\r\n",
    ];
    for (pipeline, is_reset) in pipelines.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let lock = set.lock()?;
        let writer = set.send(&node, "", pipeline)?;
        sleep(PATIENCE);
        set.await_clients(if pipeline.starts_with("MULTI") { "exec" } else { "sadd" }, 1)?;
        SockRef::from(&writer.stream).set_linger(is_reset.then_some(Duration::ZERO))?;
        drop(writer);
        assert_eq!(set.client.call(&["SET", &format!("{}other", set.key), "v"])?, "OK");
        let mut reader = set.send(&node, "", "GET @plain\r\n")?;
        let mut remover = set.send(&node, "", "SREM @ undone\r\n")?;
        set.await_clients("srem", 1)?;
        set.unlock(lock)?;
        assert_eq!([reader.reply()?, remover.reply()?], ["first", "1"], "{pipeline}");
        assert_eq!(set.client.call(&["SREM", &set.key, "kept", "undone"])?, "1");
        assert_eq!(set.client.call(&["DEL", &format!("{}plain", set.key)])?, "1");
    }
    Ok(())
}

#[test]
fn a_write_that_waits_for_a_lock_runs_though_its_client_leaves_the_gateway() -> Result<()> {
    let mut set = LockableSet::start()?;
    let gateway = TestGateway::start(&set.cluster, "")?;
    let (address, lock) = (gateway.port.address().to_string(), set.lock()?);
    let writer = set.send(&address, "", "SADD @ kept undone\r\n")?;
    // The write is tried on a shared link, and then on one of its own.
    set.await_clients("sadd", 1)?;
    sleep(PATIENCE);
    drop(writer);
    let mut remover = RawClient::connect(&address)?;
    crate::hangups::await_only_client(&mut remover)?;
    remover.send(&["SREM", &set.key, "undone"], 1)?;
    set.unlock(lock)?;
    assert_eq!(remover.reply()?, "1");
    assert_eq!(remover.call(&["SREM", &set.key, "kept", "undone"])?, "1");
    Ok(())
}

#[test]
fn a_write_that_its_library_repeats_behind_a_lock_counts_once() -> Result<()> {
    let mut set = LockableSet::start()?;
    let gateway = TestGateway::start(&set.cluster, "")?;
    let request =
        "EVAL \"redis.call('SADD', KEYS[1], redis.call('INCR', KEYS[2]))\" 2 @ @count\r\n";
    for address in [set.cluster.address(0), gateway.port.address().to_string()] {
        let lock = set.lock()?;
        let mut last_try = set.send(&address, "go-redis", request)?;
        for _ in 0..3 {
            last_try.stream.set_read_timeout(Some(PATIENCE))?;
            if last_try.stream.peek(&mut [0]).is_ok() {
                break;
            }
            drop(last_try);
            last_try = set.send(&address, "go-redis", request)?;
        }
        set.unlock(lock)?;
        let reply = last_try.reply()?;
        assert!(reply.starts_with("-UNCERTAIN"), "{reply}");
        assert_eq!(set.client.call(&["GETDEL", &format!("{}count", set.key)])?, "1", "{address}");
        assert_eq!(set.client.call(&["SREM", &set.key, "1"])?, "1");
    }
    Ok(())
}

/// To find all its keys would take too much of a turn.
#[test]
fn known_bug_a_huge_pipeline_behind_a_lock_is_dropped_if_its_client_closes_late() -> Result<()> {
    let mut set = LockableSet::start()?;
    let (node, lock) = (set.cluster.address(0), set.lock()?);
    let writer = set.send(&node, "", &"SADD @ kept\r\n".repeat(30_000))?;
    set.await_clients("sadd", 1)?;
    sleep(PATIENCE);
    drop(writer);
    set.unlock(lock)?;
    crate::hangups::await_only_client(&mut set.client)?;
    let count = set.client.call(&["SREM", &set.key, "kept"])?;
    expect_failure(|| {
        Ok(if count == "1" {
            Outcome::Held
        } else {
            Outcome::Shown("the writes were dropped".into())
        })
    })
}

//! Moves in from real Redis and Valkey servers while they take writes, and back again.

mod every_step;
mod fence;
mod interference;
mod losses;
mod no_harm;
mod refusals;
mod relay;
mod replay;
mod resumption;
mod source_faults;
mod way_back;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use redis::{Cmd, Value};
use status::ImportStatus;
use testkit::raw_client::RawClient;
use testkit::{
    ClusterClient, ClusterPlan, ClusterTarget, ProcessId, Slot, SourceServers, TEST_TIMEOUT,
    TestCluster, redis_server, wait_for,
};

use crate::fixture::await_status;
use crate::program::{BINARY, small_plan};
use crate::stock_clients::{StockClient, go_redis};

/// Keys of every type and size, some of which expire, in the words of one script. It suits any single server.
const FILL: &str = "
for i = 1, 2000 do redis.call('SET', 'string:' .. i, string.rep(i, i % 50)) end
for i = 1, 300 do
  redis.call('SET', 'expiring:' .. i, i, 'PXAT', 4102444800000 + i)
  redis.call('HSET', 'hash:' .. i, 'a', i, 'b', 'text')
  redis.call('SADD', 'set:' .. i, i, i + 1)
  redis.call('ZADD', 'zset:' .. i, i / 7, 'a', -i, 'b')
  redis.call('RPUSH', '{list}' .. i, i, 'b', 'a')
  redis.call('XADD', 'stream:' .. i, i .. '-1', 'f', i)
end
for i = 1, 20000 do
  redis.call('HSET', 'large:hash', 'field:' .. i, i)
  redis.call('ZADD', 'large:zset', i % 100, 'member:' .. i)
  redis.call('LPUSH', '{list}large', 'job:' .. i)
  redis.call('XADD', 'large:stream', '7-' .. i, 'event', i)
  redis.call('PFADD', i % 40 == 0 and '{hll}sparse' or '{hll}dense', i)
end
redis.call('XGROUP', 'CREATE', 'large:stream', 'g', 0)
redis.call('XREADGROUP', 'GROUP', 'g', 'first', 'COUNT', 700, 'STREAMS', 'large:stream', '>')
redis.call('SET', 'large:string', string.rep('abcdefg', 140000))
redis.pcall('HPEXPIREAT', 'hash:1', 4102444800000, 'FIELDS', 1, 'a')";

/// Redis 7.0, Valkey, and any other server that `STRIPEWELL_SOURCE_SERVER` names, such as Redis 8.
fn source_programs() -> Vec<PathBuf> {
    let other = std::env::var_os("STRIPEWELL_SOURCE_SERVER").map(PathBuf::from);
    ["redis-server".into(), redis_server::valkey_program()].into_iter().chain(other).collect()
}

/// A single Valkey with the keys of [`FILL`].
fn filled_valkey(flags: &str) -> Result<SourceServers> {
    let source = SourceServers::single(redis_server::valkey_program(), flags)?;
    fill(&mut RawClient::connect(source.address(0))?)?;
    Ok(source)
}

fn fill(server: &mut RawClient) -> Result<()> {
    let reply = server.call(&["EVAL", FILL, "0"])?;
    ensure!(!reply.starts_with('-'), "{reply}");
    Ok(())
}

#[test]
fn long_strings_cross_in_the_snapshot_and_in_the_stream() -> Result<()> {
    let source = filled_valkey("")?;
    source.call(0, "SETRANGE copied 7000000 x")?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    source.call(0, "SETRANGE streamed 2000000 x")?;
    source.call(0, "APPEND copied y")?;
    let expected = contents_of_server(&ClusterTarget::at(vec![source.address(0)]))?;
    switch(&cluster, "cut-over")?;
    check_same(&expected, &contents_of_cluster(&cluster.target())?)
}

/// Each key's type, members and expiry, as ordinary commands give them.
type Contents = BTreeMap<String, (Vec<String>, Value)>;

/// What a single server holds.
fn contents_of_server(target: &ClusterTarget) -> Result<Contents> {
    let mut server = target.connect(&target.addresses[0], TEST_TIMEOUT)?;
    let keys: Vec<String> = redis::cmd("KEYS").arg("*").query(&mut server)?;
    keys.into_iter()
        .map(|key| Ok((key.clone(), read_key(&key, |command| Ok(command.query(&mut server)?))?)))
        .collect()
}

/// What a cluster holds, whether it is Stripewell or Valkey. A node refuses `KEYS` just after lanes have moved.
fn contents_of_cluster(target: &ClusterTarget) -> Result<Contents> {
    wait_for("the keys", TEST_TIMEOUT, || read_cluster(target))
}

fn read_cluster(target: &ClusterTarget) -> Result<Contents> {
    let (mut client, mut contents) = (ClusterClient::new(target, TEST_TIMEOUT), Contents::new());
    client.refresh();
    let masters =
        std::collections::BTreeSet::from_iter((0..16384).map(Slot).map(|slot| client.route(slot)));
    for master in masters {
        let mut server = target.connect(&master, TEST_TIMEOUT)?;
        for key in redis::cmd("KEYS").arg("*").query::<Vec<String>>(&mut server)? {
            contents
                .insert(key.clone(), read_key(&key, |command| Ok(command.query(&mut server)?))?);
        }
    }
    Ok(contents)
}

fn read_key(key: &str, mut ask: impl FnMut(&Cmd) -> Result<Value>) -> Result<(Vec<String>, Value)> {
    let kind: String = redis::from_redis_value(ask(redis::cmd("TYPE").arg(key))?)?;
    let expiry = ask(redis::cmd("PEXPIRETIME").arg(key))?;
    let mut shown = |command, words: &[&str]| {
        ask(redis::cmd(command).arg(key).arg(words)).map(|it| format!("{it:?}"))
    };
    match &*kind {
        "list" => return Ok((vec![shown("LRANGE", &["0", "-1"])?], expiry)),
        // Only some streams have this group.
        "stream" => {
            return Ok((
                vec![shown("XRANGE", &["-", "+"])?, shown("XPENDING", &["g"]).unwrap_or_default()],
                expiry,
            ));
        }
        _ => {}
    }
    let (command, words, width): (_, &[&str], _) = match &*kind {
        "hash" => ("HGETALL", &[], 2),
        "set" => ("SMEMBERS", &[], 1),
        "zset" => ("ZRANGE", &["0", "-1", "WITHSCORES"], 2),
        _ => ("MGET", &[], 1),
    };
    let items: Vec<Option<Vec<u8>>> =
        redis::from_redis_value(ask(redis::cmd(command).arg(key).arg(words))?)?;
    let items =
        Vec::from_iter(items.iter().map(|it| it.as_ref().map(|it| it.escape_ascii().to_string())));
    // Releases write scores with different numbers of digits.
    let text = |item: &Option<String>| match item.as_ref().and_then(|it| it.parse::<f64>().ok()) {
        Some(score) if kind == "zset" => score.to_string(),
        _ => item.clone().unwrap_or_default(),
    };
    let mut members =
        Vec::from_iter(items.chunks(width).map(|it| Vec::from_iter(it.iter().map(text)).join("=")));
    members.sort();
    members.push(kind);
    Ok((members, expiry))
}

fn check_same(expected: &Contents, found: &Contents) -> Result<()> {
    ensure!(!expected.is_empty(), "there is nothing to compare");
    let different =
        expected.keys().chain(found.keys()).filter(|key| expected.get(*key) != found.get(*key));
    let different = Vec::from_iter(different);
    ensure!(
        different.is_empty(),
        "{} keys differ, such as {:?}",
        different.len(),
        &different[..different.len().min(5)]
    );
    Ok(())
}

/// Runs a command that moves the clients, with its flags. On a busy machine it may give up to keep its pause short.
pub fn switch(cluster: &TestCluster, command: &str) -> Result<String> {
    wait_for(command, TEST_TIMEOUT, || match cluster.run(&Vec::from_iter(command.split(' '))) {
        Err(error) if format!("{error:#}").contains("the two sides differ") => Ok(Err(error)),
        outcome => outcome.map(Ok),
    })?
}

fn await_import(
    cluster: &TestCluster,
    what: &str,
    wanted: impl Fn(&ImportStatus) -> bool,
) -> Result<ImportStatus> {
    let status = await_status(cluster, what, |status| status.import.as_ref().is_some_and(&wanted))?;
    status.import.context("it was just there")
}

/// The node that works for a shard of the source.
fn worker_of(cluster: &TestCluster, shard: usize) -> Result<usize> {
    let works = |node: &&status::NodeStatus| {
        let import = node.stats.as_ref().and_then(|stats| stats.import.as_ref());
        node.living && import.is_some_and(|it| it.shards.iter().any(|it| it.shard == shard))
    };
    let status =
        await_status(cluster, "a worker", |status| status.nodes.iter().filter(works).count() == 1)?;
    cluster
        .node_at(&status.nodes.iter().find(works).context("it was just there")?.address)
        .context("no such node")
}

/// Kills the node that works for a shard, and starts it again empty once its lanes are rebuilt.
fn kill_worker(cluster: &mut TestCluster, shard: usize) -> Result<()> {
    let node = worker_of(cluster, shard)?;
    crate::fixture::lose(cluster, node)?;
    cluster.restart(ProcessId::Node(node))?;
    await_status(cluster, "the lanes to settle", |status| {
        let has_lanes = |it: &status::NodeStatus| {
            it.living && it.address == cluster.address(node) && it.data_lanes > 0
        };
        status.nodes.iter().any(has_lanes) && status.repair.moves == 0
    })
    .map(drop)
}

/// The players of `clients/go/move.go`, who check each answer, and try the other cluster when one refuses them.
struct Players(StockClient);

impl Players {
    /// Checks every player's keys once more, and that they are served by this side.
    fn check(&mut self, moment: &str, is_on_stripewell: bool) -> Result<()> {
        let report = self.0.ask("check")?;
        println!("{moment}: {report}");
        ensure!(
            report.starts_with(&format!("OK {} ", u8::from(is_on_stripewell))),
            "{moment}: {report}"
        );
        Ok(())
    }
}

#[test]
fn go_redis_moves_in_from_a_valkey_cluster_and_back_through_failures_on_both_sides() -> Result<()> {
    let mut source = SourceServers::cluster(3)?;
    let old = ClusterTarget::at(source.addresses());
    let mut filler = ClusterClient::new(&old, TEST_TIMEOUT);
    for number in 0..3000 {
        let key = format!("still:{number}");
        filler.ask(
            Slot(commands::slot_of(key.as_bytes()).0),
            redis::cmd("HSET").arg(&key).arg("number").arg(number),
        )?;
    }
    let still_keys = |target: &ClusterTarget| {
        contents_of_cluster(target).map(|all| {
            Contents::from_iter(all.into_iter().filter(|(key, _)| key.starts_with("still:")))
        })
    };
    let still = still_keys(&old)?;
    let mut cluster = TestCluster::start(ClusterPlan::new(BINARY))?;
    let sides = [source.addresses().join(","), cluster.addresses().join(",")];
    let mut players = Players(StockClient::start(go_redis()?.arg("--move").args(sides))?);
    players.check("before", false)?;

    println!("{}", cluster.run(&["import", "--from", &source.address(0)])?);
    // The lanes fall further behind than a session lasts.
    let nodes =
        Vec::from_iter(cluster.nodes().map(ProcessId::Node).chain([ProcessId::Controller(0)]));
    nodes.iter().rev().for_each(|&node| cluster.pause(node));
    thread::sleep(Duration::from_millis(2500));
    nodes.iter().for_each(|&node| cluster.resume(node));
    cluster.wait_until("protected")?;
    kill_worker(&mut cluster, 0)?;
    source.kill_without_loss(1, 4)?;
    source.wait_to_hear(4, "INFO replication", "role:master", 1)?;
    players.check("following", false)?;
    cluster.run(&["import"])?;
    ensure!(source.figure(0, "sync_full")? == 2, "a death here has cost a copy");

    // The dead master could come back with no fence.
    ensure!(
        cluster.run(&["cut-over"]).is_err_and(|it| it.to_string().contains(&source.address(1)))
    );
    source.restart(1)?;
    println!("{}", switch(&cluster, "cut-over")?);
    players.check("cut over", true)?;
    check_same(&still, &still_keys(&cluster.target())?)?;
    kill_worker(&mut cluster, 2)?;
    // Valkey may lose what it has confirmed to Stripewell, which must then send it again.
    source.process(0).kill();
    source.wait_to_hear(3, "INFO replication", "role:master", 1)?;
    players.check("on the way back", true)?;

    println!("{}", switch(&cluster, "go-back")?);
    players.check("gone back", false)?;
    check_same(&still, &still_keys(&ClusterTarget::at(source.addresses()[2..].to_vec()))?)?;
    cluster.check_alive()
}

#[test]
fn every_type_crosses_from_redis_and_from_valkey_and_what_changes_goes_back() -> Result<()> {
    let programs =
        [("redis-server".into(), "--repl-diskless-sync no"), (redis_server::valkey_program(), "")];
    for (program, flags) in programs {
        let source = SourceServers::single(program, flags)?;
        fill(&mut RawClient::connect(source.address(0))?)?;
        let cluster = TestCluster::start(small_plan())?;
        cluster.run(&["import", "--from", &source.address(0)])?;
        let refusal = RawClient::connect(cluster.address(0))?.call(&["SET", "key", "value"])?;
        ensure!(refusal.starts_with("-LOADING"), "{refusal}");
        // A single server takes keys of several slots in one command.
        let writes = "MSET one 1 two 2 three 3, DEL string:1 string:2 one, INCRBYFLOAT two 0.1, SPOP set:1, \
                      EXPIRE hash:2 1000000, RENAME three {three}:new, ZINCRBY large:zset 0.3 member:5, \
                      PFADD {hll}sparse a b, PFCOUNT {hll}sparse, PFMERGE {hll}sum {hll}sparse {hll}dense, \
                      SETRANGE large:string 5 x, GETEX expiring:1 PERSIST, PUBLISH channel text, \
                      BLPOP {list}1 0, BLMOVE {list}large {list}2 RIGHT LEFT 0, LREM {list}large 1 job:9000, \
                      BLMPOP 0 1 {list}3 RIGHT COUNT 2, BZPOPMIN zset:1 0, XADD stream:1 * f v, \
                      XREADGROUP GROUP g second COUNT 9 STREAMS large:stream >, XACK large:stream g 7-2, \
                      XDEL large:stream 7-3, XAUTOCLAIM large:stream g third 0 - COUNT 5, \
                      XADD large:stream MAXLEN ~ 15000 LIMIT 450 * event last";
        writes.split(", ").try_for_each(|words| source.call(0, words).map(drop))?;
        let old = ClusterTarget::at(vec![source.address(0)]);
        let before = contents_of_server(&old)?;

        switch(&cluster, "cut-over")?;
        check_same(&before, &contents_of_cluster(&cluster.target())?)?;
        let counts = cluster
            .addresses()
            .into_iter()
            .map(|node| Ok(RawClient::connect(node)?.call(&["DBSIZE"])?.parse::<usize>()?));
        ensure!(counts.sum::<Result<usize>>()? == before.len(), "a mark is still counted");
        for refused in ["GET two", "SET two 5"] {
            ensure!(source.call(0, refused).is_err_and(|it| it.to_string().contains("NOPERM")));
        }
        write_all(
            &cluster,
            "DEL string:3, HDEL large:hash field:1, ZADD large:zset 5 new, PEXPIREAT set:2 4102444800000, HSET hash:1 c 1, SET new key, \
             RPOP {list}large 300, XREADGROUP GROUP g second COUNT 3 STREAMS large:stream >, XDEL stream:2 2-1",
        )?;
        let after = contents_of_cluster(&cluster.target())?;
        ensure!(after != before);

        switch(&cluster, "go-back")?;
        check_same(&after, &contents_of_server(&old)?)?;
        let users: Vec<String> = redis::cmd("ACL")
            .arg("USERS")
            .query(&mut old.connect(&source.address(0), TEST_TIMEOUT)?)?;
        ensure!(users == ["default"], "{users:?}");
        cluster.run(&["import", "--cancel"])?;
        ensure!(contents_of_cluster(&cluster.target())?.is_empty());
    }
    Ok(())
}

/// Runs commands that are separated by commas, and have their key as their second word, or after `STREAMS`.
pub fn write_all(cluster: &TestCluster, commands: &str) -> Result<()> {
    let mut client = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    for command in commands.split(", ") {
        let words = Vec::from_iter(command.split(' '));
        let key = words[words.iter().position(|word| *word == "STREAMS").unwrap_or(0) + 1];
        let slot = Slot(commands::slot_of(key.as_bytes()).0);
        wait_for(command, TEST_TIMEOUT, || {
            Ok(client.ask(slot, redis::cmd(words[0]).arg(&words[1..]))?)
        })?;
    }
    Ok(())
}

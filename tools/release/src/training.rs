//! The work that a release is optimised for.
//!
//! Code that never runs here is compiled for size, so the work is varied on purpose: both usual
//! codes, with state directories and without, small and large values, every type,
//! scripts, expiry, TLS, many connections, a gateway with its tickets, and a rebuild. None of it is the workload that the published figures use.

use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::Signal;
use testkit::certificates::write_tls_files;
use testkit::command_load::{CommandLoad, KeySet, keys};
use testkit::program::CapturedRun;
use testkit::{
    ClusterPlan, ProcessId, ReservedPort, TEST_TIMEOUT, TestCluster, raw_client, wait_for,
};

/// Flags for `stripewell bench`, which checks every answer.
const STRING_LOADS: &[&str] = &[
    "--pipeline 1 --expiry 10m --zipf 0.8 --read-share 0.7",
    "--pipeline 24 --expiry 10m --zipf 1.1 --read-share 0.8",
    "--pipeline 8 --min-bytes 16 --max-bytes 300 --keep-size --zipf 0 --read-share 0.5",
    "--pipeline 4 --values json --expiry 10m --read-share 0.9",
    "--pipeline 12 --values json --expiry 10m --read-share 0.75",
    "--rate 30000 --expiry 1s --hot-share 0.1 --max-bytes 30000",
    "--phases load,delete,run,verify --max-bytes 2000",
];

/// The same, for the cluster with TLS, and for a gateway. Most real clients do not pipeline.
const CROWD_LOADS: &[&str] = &[
    "--connections 150 --pipeline 1 --values json --expiry 10m --zipf 0.9 --read-share 0.8",
    "--connections 40 --pipeline 1 --rate 8000 --expiry 10m --read-share 0.7",
    "--connections 16 --pipeline 10 --max-bytes 3000 --read-share 0.7",
];

const RATE_LIMITER: &str = "local n = redis.call('INCR', KEYS[1]) \
                            if n == 1 then redis.call('EXPIRE', KEYS[1], 60) end return n";
const TRADE: &str = "local coins = tonumber(redis.call('HGET', KEYS[1], 'coins')) \
    local item = cjson.decode(ARGV[2]) \
    if coins < item.count then return redis.error_reply('too poor') end \
    redis.call('HINCRBY', KEYS[1], 'coins', -item.count) \
    redis.call('HSET', KEYS[1], ARGV[1], cjson.encode(item)) \
    return {redis.call('HINCRBY', KEYS[1], 'trades', 1), 'item:' .. item.item}";

/// Keys of each type, and the operations on them, as templates of a [`CommandLoad`]. The players are compressed.
#[rustfmt::skip]
const COMMAND_LOADS: &[(KeySet, &[&str])] = &[
    (KeySet { script: TRADE, ..keys("player", 20_000, ("HSET @ level 1 coins 900000", "bag#12 ITEM"), 12) }, &[
        "HINCRBY @ coins #50", "HINCRBY @ level 1", "HSET @ bag#12 ITEM", "HSET @ level #90 bag#12 ITEM",
        "HGET @ bag#14", "HMGET @ level coins", "HGETALL @", "HSET @ bag#16 ITEM; HDEL @ bag#16",
        "EVALSHA SCRIPT 1 @ bag#12 ITEM", "MULTI; HINCRBY @ coins -1; HSET @ bag#12 ITEM; EXPIRE @ 900; EXEC",
    ]),
    (KeySet { script: RATE_LIMITER, ..keys("session", 5000, ("SET @ *60 EX 600", ""), 1) }, &[
        "SET @lock owner NX PX 500; DEL @lock", "GETEX @ EX 900", "EXPIRE @ 12#100", "MGET @ @other; EXISTS @; TTL @",
        "INCR @count", "EVALSHA SCRIPT 1 @limit", "APPEND @log *9; GETRANGE @log 0 20; SETBIT @seen #9000 1",
        "PFADD @visitors #100000; PFCOUNT @visitors",
    ]),
    (keys("stats", 5000, ("HSET @", "#1000 #200"), 8), &["HINCRBY @ #8 1", "HSET @ #8 *12; HGET @ #8; HLEN @"]),
    (keys("index", 4, ("HSET @", "item:#5000 *24"), 5000), &["HSET @ item:#6000 *24; HGET @ item:#6000; HDEL @ item:#6000"]),
    (keys("friends", 2000, ("SADD @", "id#30"), 30), &["SADD @ id#40; SREM @ id#40", "SISMEMBER @ id#40; SMEMBERS @"]),
    (keys("online", 4, ("SADD @", "id#5000"), 5000), &["SADD @ id#9000; SISMEMBER @ id#9000; SREM @ id#9000"]),
    (keys("match", 2000, ("ZADD @", "#900 id#30"), 30), &["ZINCRBY @ #9 id#30; ZRANK @ id#30; ZRANGE @ 0 4 WITHSCORES"]),
    (keys("scores", 4, ("ZADD @", "#90000 id#5000"), 5000), &[
        "ZADD @ #90000 id#5000", "ZREVRANK @ id#5000; ZSCORE @ id#5000; ZRANGE @ 0 19 REV WITHSCORES",
    ]),
    (keys("chat", 2000, ("RPUSH @", "*30"), 10), &["LPUSH @ *30; LTRIM @ 0 9; LRANGE @ 0 4"]),
    (keys("queue", 4, ("RPUSH @", "*30"), 3000), &["RPUSH @ *30; LPOP @; LRANGE @ 0 19"]),
    (keys("events", 20, ("XADD @ * kind *20", ""), 300), &["XADD @ MAXLEN ~ 300 * kind *20; XRANGE @ - + COUNT 5"]),
];
/// The operations of each load run for this long with no pipeline, and as long again with one.
const TIME_PER_OPERATION: Duration = Duration::from_millis(250);
const TIME_TO_TRAIN_DICTIONARY: Duration = Duration::from_secs(8);
const CORES_PER_CLUSTER: usize = 8;

type Training = fn(ClusterPlan) -> anyhow::Result<()>;

/// Puts clusters of this program through the work, and stops them in order.
pub fn train(stripewell: &Path) -> anyhow::Result<()> {
    let plan = ClusterPlan::with_default_stripes(stripewell);
    let small = ClusterPlan { nodes: 7, ..plan.clone() };
    let kept = ClusterPlan { keeps_lanes: true, ..small.clone() };
    // So many nodes form groups, in which some hold only data and some only parity.
    let grouped = ClusterPlan { nodes: 16, k: 6, keeps_lanes: true, ..plan };
    let trainings: [(Training, ClusterPlan); 4] = [
        (train_cluster, small),
        (train_cluster, grouped),
        (train_with_tls, kept.clone()),
        (train_gateway, kept),
    ];
    // A cluster that is starved of cores would spend its time on failures that are none.
    let at_once = (thread::available_parallelism()?.get() / CORES_PER_CLUSTER).max(1);
    trainings.chunks(at_once).try_for_each(|some| {
        let start = |(train, plan): (Training, _)| thread::spawn(move || train(plan));
        let threads = Vec::from_iter(some.iter().cloned().map(start));
        let outcomes = threads.into_iter().map(|it| it.join().expect("a training does not panic"));
        Vec::from_iter(outcomes).into_iter().collect()
    })
}

fn train_with_tls(plan: ClusterPlan) -> anyhow::Result<()> {
    eprintln!("Training TLS.");
    let dir = tempfile::tempdir()?;
    let mut env = write_tls_files(dir.path())?;
    env.push(("STRIPEWELL_SECRET".into(), "the secret of the training".into()));
    let mut cluster = TestCluster::start(ClusterPlan { env, ..plan })?;
    for (index, flags) in CROWD_LOADS.iter().enumerate() {
        let flags =
            format!("--tls-ca {} --prefix crowd{index}: {flags}", dir.path().join("CA").display());
        bench(&cluster, &cluster.address(0), &flags)?;
    }
    stop(&mut cluster)
}

/// A gateway gives every write a ticket, so this trains the nodes' receipts too.
fn train_gateway(plan: ClusterPlan) -> anyhow::Result<()> {
    eprintln!("Training a gateway.");
    let (mut command, port) = (Command::new(&plan.binary), ReservedPort::reserve()?);
    let (mut cluster, address) = (TestCluster::start(plan)?, port.address().to_string());
    command.args(["gateway", "--threads", "2", "--at", &cluster.address(0), "--listen", &address]);
    let mut gateway = CapturedRun::start(command)?;
    wait_for("the gateway to listen", TEST_TIMEOUT, || raw_client::connect(&address))?;
    run_commands(&address, &COMMAND_LOADS[..2])?;
    for (index, flags) in CROWD_LOADS.iter().enumerate() {
        bench(&cluster, &address, &format!("--prefix crowd{index}: {flags}"))?;
    }
    gateway.process.signal(Signal::TERM);
    ensure!(gateway.finish()?.success(), "the gateway failed: {}", gateway.process.log());
    stop(&mut cluster)
}

fn train_cluster(plan: ClusterPlan) -> anyhow::Result<()> {
    eprintln!("Training {} nodes at {}+{}.", plan.nodes, plan.k, plan.m);
    let mut cluster = TestCluster::start(plan)?;
    let address = cluster.address(0);
    run_commands(&address, COMMAND_LOADS)?;
    for (index, flags) in STRING_LOADS.iter().enumerate() {
        bench(&cluster, &address, &format!("--connections 16 --prefix load{index}: {flags}"))?;
    }

    cluster.terminate(ProcessId::Node(1))?;
    bench(
        &cluster,
        &address,
        "--connections 16 --prefix load1: --phases run --loaded --pipeline 4",
    )?;
    cluster.wait_until("protected")?;
    stop(&mut cluster)
}

fn run_commands(address: &str, loads: &[(KeySet, &[&'static str])]) -> anyhow::Result<()> {
    for &(keys, operations) in loads {
        let mut load = CommandLoad::fill(address, keys, 24)?;
        load.allow_refusals();
        if keys.script == TRADE {
            load.run(operations[2], 4, TIME_TO_TRAIN_DICTIONARY)?;
        }
        for (operation, depth) in operations.iter().flat_map(|it| [(it, 1), (it, 12)]) {
            load.run(operation, depth, TIME_PER_OPERATION).context(*operation)?;
        }
    }
    Ok(())
}

/// A process writes its counts only if it exits by itself.
fn stop(cluster: &mut TestCluster) -> anyhow::Result<()> {
    let nodes = cluster.running_nodes().into_iter().map(ProcessId::Node);
    [ProcessId::Controller(0)].into_iter().chain(nodes).try_for_each(|it| cluster.terminate(it))
}

fn bench(cluster: &TestCluster, address: &str, flags: &str) -> anyhow::Result<()> {
    let words = format!("bench --keys 100000 --duration 3s --threads 2 {flags}");
    cluster.operator().run(&Vec::from_iter(words.split(' ')), address).map(drop)
}

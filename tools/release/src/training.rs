//! The work that a release is optimised for.
//!
//! Code that never runs here is compiled for size, so the work is varied on purpose: both usual
//! codes, with state directories and without, small and large values, every type,
//! scripts, expiry and a rebuild. None of it is the workload that the published figures use.

use std::path::Path;
use std::process::Command;

use testkit::{ClusterPlan, ProcessId, TestCluster};

use crate::printed;

/// Flags for `stripewell bench`, which checks every answer.
const STRING_LOADS: &[&str] = &[
    "--pipeline 1 --expiry 10m --zipf 0.8 --read-share 0.7",
    "--pipeline 24 --expiry 10m --zipf 1.1 --read-share 0.8",
    "--pipeline 8 --min-bytes 16 --max-bytes 300 --keep-size --zipf 0 --read-share 0.5",
    "--pipeline 4 --values json --expiry 10m --read-share 0.9",
    "--rate 30000 --expiry 1s --hot-share 0.1 --max-bytes 30000",
    "--phases load,delete,run,verify --max-bytes 2000",
];

/// Commands for `redis-benchmark`, which makes each `{tag}` a slot of the node that it sends to, and
/// each `__rand_int__` a random number.
const COMMANDS: &[&[&str]] = &[
    &["SET", "lock:{tag}:__rand_int__", "owner", "NX", "PX", "500"],
    &["SET", "session:{tag}:__rand_int__", "a short session", "EX", "600"],
    &["GETEX", "session:{tag}:__rand_int__", "EX", "900"],
    &["EXPIRE", "session:{tag}:__rand_int__", "1200"],
    &["MGET", "session:{tag}:__rand_int__", "session:{tag}:__rand_int__"],
    &["DEL", "session:{tag}:__rand_int__"],
    &["INCR", "counter:{tag}:__rand_int__"],
    &["HSET", "player:{tag}:__rand_int__", "level", "__rand_int__", "name", "someone"],
    &["HGET", "player:{tag}:__rand_int__", "level"],
    &["HINCRBY", "player:{tag}:__rand_int__", "gold", "5"],
    &["HGETALL", "player:{tag}:__rand_int__"],
    &["HSET", "inventory:{tag}", "item:__rand_int__", "__rand_int__"],
    &["SADD", "friends:{tag}", "__rand_int__"],
    &["SISMEMBER", "friends:{tag}", "__rand_int__"],
    &["ZADD", "scores:{tag}", "__rand_int__", "player:__rand_int__"],
    &["ZRANGE", "scores:{tag}", "0", "9", "REV", "WITHSCORES"],
    &["EVAL", RATE_LIMITER, "1", "limit:{tag}:__rand_int__"],
];
const RATE_LIMITER: &str = "local n = redis.call('INCR', KEYS[1]) \
                            if n == 1 then redis.call('EXPIRE', KEYS[1], 60) end return n";

pub fn train(stripewell: &Path) -> anyhow::Result<()> {
    let plan = ClusterPlan::with_default_stripes(stripewell);
    train_cluster(ClusterPlan { nodes: 7, ..plan.clone() })?;
    train_cluster(ClusterPlan { nodes: 10, k: 6, keeps_lanes: true, ..plan })
}

fn train_cluster(plan: ClusterPlan) -> anyhow::Result<()> {
    eprintln!("Training {} nodes at {}+{}.", plan.nodes, plan.k, plan.m);
    let mut cluster = TestCluster::start(plan)?;
    for (index, flags) in STRING_LOADS.iter().enumerate() {
        bench(&cluster, &format!("--prefix load{index}: {flags}"))?;
    }
    let address = cluster.address(0);
    let (_, port) = address.rsplit_once(':').expect("an address has a port");
    for (command, depth) in COMMANDS.iter().zip(["1", "12"].into_iter().cycle()) {
        let flags = ["--cluster", "-q", "-p", port, "-n", "40000", "-r", "5000", "-P", depth];
        printed(Command::new("redis-benchmark").args(flags).args(*command))?;
    }

    // A process writes its counts only if it exits by itself.
    cluster.terminate(ProcessId::Node(1))?;
    bench(&cluster, "--prefix load1: --phases run --loaded --pipeline 4")?;
    cluster.wait_until("protected")?;
    let nodes = cluster.running_nodes().into_iter().map(ProcessId::Node);
    [ProcessId::Controller(0)].into_iter().chain(nodes).try_for_each(|it| cluster.terminate(it))
}

fn bench(cluster: &TestCluster, flags: &str) -> anyhow::Result<()> {
    let words = format!("bench --keys 100000 --duration 3s --connections 16 {flags}");
    cluster.run(&Vec::from_iter(words.split(' '))).map(drop)
}

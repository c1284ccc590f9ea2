//! What each family of commands costs, on small values and on large ones, beside a Valkey with no replicas.

use std::thread;

use anyhow::Context;
use testkit::command_load::{CommandLoad, KeySet, keys};

use crate::environment::Trial;
use crate::experiment::Contender::{self, Baseline, ProfileGuided, Stripewell, Valkey};
use crate::experiment::{CorePinning, Experiment, Suite};
use crate::figure::Figure::PipelinedPerCpuSecond;
use crate::results::RunResult;
use crate::servers::{ClusterShape, RunningCluster};

const CONTENDERS: &[Contender] = &[Stripewell, ProfileGuided, Baseline, Valkey];
const SHAPE: ClusterShape = ClusterShape { nodes: 5, code: "3+2", ..ClusterShape::DEPLOYED };
const CONNECTIONS: usize = 32;
const DEPTH: usize = 16;

const PURCHASE: &str = "local price = tonumber(ARGV[1]) \
    if tonumber(redis.call('HGET', KEYS[1], 'gold')) < price then return 0 end \
    redis.call('HINCRBY', KEYS[1], 'gold', -price) return redis.call('HINCRBY', KEYS[1], 'gems', 1)";
const RATE_LIMITER: &str = "local n = redis.call('INCR', KEYS[1]) \
    if n == 1 then redis.call('EXPIRE', KEYS[1], 60) end return n";
const TALLY: &str = "local all, sum = redis.call('HVALS', KEYS[1]), 0 \
    for _, item in ipairs(all) do sum = sum + cjson.decode(item).count end return sum";

/// Some keys, a description of them, and the operations that are timed on them in turn.
type Family = (KeySet, &'static str, &'static [&'static str]);

#[rustfmt::skip]
const FAMILIES: &[Family] = &[
    (keys("strings", 100_000, ("SET @ *200", ""), 1), "200 B", &[
        "GET @", "MGET @ @a @b @c", "EXISTS @", "TTL @", "STRLEN @", "GETRANGE @ 10 50", "SET @ *200",
        "SET @ *200 EX 600", "EXPIRE @ 9#1000", "GETEX @ EX 9#1000", "SETRANGE @ #150 *8", "MSET @a *200 @b *200",
        "SET @lock x NX PX 500; DEL @lock", "RENAME @ @new; RENAME @new @",
    ]),
    (keys("long-strings", 1000, ("SET @ *100000", ""), 1), "100 KB", &[
        "GET @", "GETRANGE @ 5000 5100", "BITCOUNT @", "SETRANGE @ #90000 *8", "SETBIT @ #800000 #2", "SET @ *100000",
    ]),
    (KeySet { script: RATE_LIMITER, ..keys("counters", 100_000, ("SET @ #1", ""), 1) }, "a counter", &[
        "INCR @", "EVALSHA SCRIPT 1 @", "INCRBYFLOAT @ 1.5",
    ]),
    (KeySet { script: PURCHASE, ..keys("inventories", 50_000, ("HSET @ gold 1000000 gems 1", "slot:#18 ITEM"), 18) },
        "an inventory", &[
        "HGET @ slot:#18", "HMGET @ gold gems slot:#18", "HGETALL @", "HLEN @", "HINCRBY @ gold 3",
        "HSET @ slot:#18 ITEM", "HSET @ slot:#18 ITEM slot:#18 ITEM", "HSET @ loot ITEM; HDEL @ loot",
        "EVALSHA SCRIPT 1 @ 2", "MULTI; HINCRBY @ gold 3; HSET @ slot:#18 ITEM; EXEC", "EXPIRE @ 9#1000",
    ]),
    (KeySet { script: TALLY, ..keys("bags", 5000, ("HSET @", "slot:#100 ITEM"), 100) }, "100 items", &[
        "HGET @ slot:#100", "HGETALL @", "EVALSHA SCRIPT 1 @", "HSET @ slot:#100 ITEM",
    ]),
    (keys("large-hashes", 20, ("HSET @", "field:#20000 *50"), 20_000), "20,000 fields", &[
        "HGET @ field:#20000", "HSCAN @ 0 COUNT 100", "HSET @ field:#20000 *50", "HINCRBY @ count:#1000 1",
        "HEXPIRE @ 9#1000 FIELDS 1 field:#20000",
    ]),
    (keys("sets", 20_000, ("SADD @", "player:#50"), 50), "50 members", &[
        "SISMEMBER @ player:#100", "SCARD @", "SMEMBERS @", "SRANDMEMBER @", "SADD @ player:#100; SREM @ player:#100",
        "SUNIONSTORE @copy @", "SINTER @ @copy",
    ]),
    (keys("large-sets", 20, ("SADD @", "player:#20000"), 20_000), "20,000 members", &[
        "SISMEMBER @ player:#40000", "SRANDMEMBER @", "SADD @ player:#40000; SREM @ player:#40000",
    ]),
    (keys("boards", 20_000, ("ZADD @", "#100000 player:#50"), 50), "50 scores", &[
        "ZSCORE @ player:#50", "ZRANK @ player:#50", "ZRANGE @ 0 9 REV WITHSCORES", "ZCOUNT @ 10 40",
        "ZADD @ #100000 player:#50", "ZINCRBY @ 5 player:#50",
    ]),
    (keys("large-boards", 20, ("ZADD @", "#100000 player:#20000"), 20_000), "20,000 scores", &[
        "ZSCORE @ player:#20000", "ZRANK @ player:#20000", "ZRANGE @ 0 9 REV WITHSCORES",
        "ZRANGE @ #20000 +inf BYSCORE LIMIT 0 100", "ZADD @ #100000 player:#20000", "ZINCRBY @ 5 player:#20000",
        "ZPOPMIN @; ZADD @ #100000 new:#1000000000",
    ]),
    (keys("lists", 20_000, ("RPUSH @", "*40"), 20), "20 elements", &[
        "LRANGE @ 0 9", "LINDEX @ #20", "LLEN @", "RPUSH @ *40; LPOP @", "LPUSH @ *40; LTRIM @ 0 19", "LSET @ #20 *40",
    ]),
    (keys("large-lists", 20, ("RPUSH @", "*40"), 20_000), "20,000 elements", &[
        "LRANGE @ 0 99", "LINDEX @ #20000", "RPUSH @ *40; LPOP @", "LMOVE @ @ LEFT RIGHT",
    ]),
    (keys("streams", 100, ("XADD @ * event *40", ""), 2000), "2,000 entries", &[
        "XRANGE @ - + COUNT 10", "XLEN @", "XADD @ MAXLEN ~ 2000 * event *40",
    ]),
    (keys("sketches", 200, ("PFADD @", "visitor:#10000"), 10_000), "10,000 visitors", &[
        "PFCOUNT @", "PFADD @ visitor:#1000000000", "PFADD @few visitor:#300",
    ]),
];

pub fn suite() -> Suite {
    let experiment = |family: &'static Family| {
        let experiment = Experiment::new(family.0.name, CONTENDERS, |trial| run(trial, family));
        family.2.iter().fold(experiment, |it, operation| {
            it.row(PipelinedPerCpuSecond, &case(family, operation), &[])
        })
    };
    Suite {
        name: "commands",
        title: "Each family of commands",
        note: "One of five nodes at 3+2 with state directories, or one of five masters with no replicas, has the \
               keys and gets the load. The CPU of every server process counts, and so that of the parities. An \
               operation is the commands of one row, for a key that is drawn at random. In a row, `@` is that key, \
               `#20` a random number under 20, and `*40` forty random bytes. Any error fails the run.",
        pinning: CorePinning::Pinned,
        experiments: FAMILIES.iter().map(experiment).collect(),
    }
}

fn case(family: &Family, operation: &str) -> String {
    format!("{}: `{operation}`", family.1)
}

fn run(trial: &Trial, family: &Family) -> anyhow::Result<RunResult> {
    let servers = RunningCluster::start(trial, SHAPE)?;
    servers.spread_out()?;
    let mut load = CommandLoad::fill(&servers.address(), family.0, CONNECTIONS)?;
    // Meanwhile a node trains its dictionary, and compresses what it has.
    thread::sleep(if trial.contender == Valkey { trial.seconds(1) } else { trial.seconds(9) });
    let mut result = RunResult::default();
    for operation in family.2 {
        let mut run_for = |time| load.run(operation, DEPTH, time).context(*operation);
        run_for(trial.seconds(1) / 4)?;
        let began = servers.process_group.cpu_seconds();
        let operations = run_for(trial.seconds(1))? as f64;
        let rate = operations / (servers.process_group.cpu_seconds() - began);
        result = result.with_case(
            &case(family, operation),
            RunResult::default().with(PipelinedPerCpuSecond, rate),
        );
    }
    Ok(result)
}

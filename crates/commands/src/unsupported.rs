//! The commands of Redis 7.0 that Stripewell lacks, so that it can say why.

use crate::arg::ArgExt;

/// Each missing feature, and its commands.
pub const UNSUPPORTED: &[(&str, &str)] = &[
    (
        "lists",
        "blmove blmpop blpop brpop brpoplpush lindex linsert llen lmove lmpop lpop lpos lpush \
         lpushx lrange lrem lset ltrim rpop rpoplpush rpush rpushx sort sort_ro",
    ),
    (
        "sets",
        "sadd scard sdiff sdiffstore sinter sintercard sinterstore sismember smembers smismember \
         smove spop srandmember srem sscan sunion sunionstore",
    ),
    (
        "sorted sets",
        "bzmpop bzpopmax bzpopmin zadd zcard zcount zdiff zdiffstore zincrby zinter zintercard \
         zinterstore zlexcount zmpop zmscore zpopmax zpopmin zrandmember zrange zrangebylex \
         zrangebyscore zrangestore zrank zrem zremrangebylex zremrangebyrank zremrangebyscore \
         zrevrange zrevrangebylex zrevrangebyscore zrevrank zscan zscore zunion zunionstore",
    ),
    (
        "streams",
        "xack xadd xautoclaim xclaim xdel xgroup xinfo xlen xpending xrange xread xreadgroup \
         xrevrange xsetid xtrim",
    ),
    (
        "geospatial indexes",
        "geoadd geodist geohash geopos georadius georadius_ro georadiusbymember \
         georadiusbymember_ro geosearch geosearchstore",
    ),
    ("bitmaps", "bitcount bitfield bitfield_ro bitop bitpos getbit setbit"),
    ("HyperLogLogs", "pfadd pfcount pfdebug pfmerge pfselftest"),
    (
        "publish and subscribe",
        "psubscribe publish pubsub punsubscribe spublish ssubscribe subscribe sunsubscribe \
         unsubscribe",
    ),
    ("functions or modules; use EVAL", "fcall fcall_ro function module"),
    ("files on disk", "bgrewriteaof bgsave lastsave save"),
    ("replicas; parity protects every write", "failover psync replconf replicaof slaveof sync"),
    ("moves of single keys; it moves whole lanes", "dump migrate restore restore-asking"),
    ("databases but 0", "move swapdb"),
    ("users but the default one", "acl"),
    ("such tool; see `stripewell status`", "debug latency lolwut monitor object shutdown"),
];

/// The missing feature that the command `name` belongs to, if any.
pub fn feature_of(name: &[u8]) -> Option<&'static str> {
    let lists_it = |names: &str| names.split(' ').any(|absent| name.is_keyword(absent));
    UNSUPPORTED.iter().find(|(_, names)| lists_it(names)).map(|(feature, _)| *feature)
}

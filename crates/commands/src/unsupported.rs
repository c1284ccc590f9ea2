//! The commands of Redis that Stripewell lacks, so that it can say what to do instead.

use crate::arg::ArgExt;

/// Something that Redis has and Stripewell does not.
pub struct AbsentFeature {
    pub name: &'static str,
    /// What a user can do instead.
    pub advice: &'static str,
    pub commands: &'static str,
}

const KEEP_A_REDIS: &str = "keep a Redis beside it for that";

pub const ABSENT_FEATURES: &[AbsentFeature] = &[
    AbsentFeature {
        name: "geospatial indexes",
        advice: KEEP_A_REDIS,
        commands: "geoadd geodist geohash geopos georadius georadius_ro georadiusbymember \
                   georadiusbymember_ro geosearch geosearchstore",
    },
    AbsentFeature {
        name: "functions or modules",
        advice: "use EVAL",
        commands: "fcall fcall_ro function module",
    },
    AbsentFeature {
        name: "JSON documents yet",
        advice: "store the text with SET, and change it in a script with cjson",
        commands: "json.arrappend json.arrindex json.arrinsert json.arrlen json.arrpop json.arrtrim \
                   json.clear json.debug json.del json.forget json.get json.merge json.mget json.mset \
                   json.numincrby json.nummultby json.objkeys json.objlen json.resp json.set \
                   json.strappend json.strlen json.toggle json.type",
    },
    AbsentFeature {
        name: "RDB or AOF files of its own",
        advice: "use `stripewell backup` and `stripewell export`",
        commands: "bgrewriteaof bgsave lastsave save",
    },
    AbsentFeature {
        name: "replicas",
        advice: "every write is protected without them, and `stripewell export` copies data out",
        commands: "failover psync replconf replicaof slaveof sync",
    },
    AbsentFeature {
        name: "MIGRATE",
        advice: "it balances its nodes by itself, and DUMP and RESTORE copy a key elsewhere",
        commands: "migrate",
    },
    AbsentFeature {
        name: "databases but 0",
        advice: "give the keys a prefix",
        commands: "move swapdb",
    },
    AbsentFeature {
        name: "commands to debug or stop a server",
        advice: "see `stripewell status`, SLOWLOG and INFO, and stop a node with SIGTERM",
        commands: "debug lolwut pfdebug pfselftest shutdown",
    },
];

/// What to tell a user who calls `command`, if Redis has it and Stripewell does not.
pub fn explain_absence(command: &[u8]) -> Option<String> {
    let has_it = |it: &&AbsentFeature| it.commands.split(' ').any(|name| command.is_keyword(name));
    let AbsentFeature { name, advice, .. } = ABSENT_FEATURES.iter().find(has_it)?;
    Some(format!("Stripewell has no {name}; {advice}"))
}

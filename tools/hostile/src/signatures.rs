//! Every command that a node knows, and what it takes.
//!
//! The names, arities and key positions come from the node's own reply to `COMMAND`, so a new command
//! is attacked without a change here. The rest is found by trying harmless arguments.

use anyhow::Context;
use resp::RespReply;

use crate::cluster::InProcessCluster;
use crate::requests::{Request, TAG};

/// The options that are tried on every command. `#` stands for a number, and `$` for any text.
pub const OPTIONS: &str = "MATCH $,COUNT #,TYPE string,TYPE $,FILTERBY PATTERN $,FILTERBY ACLCAT $,\
    EX #,PX #,EXAT #,PXAT #,NX,XX,GT,LT,GET,KEEPTTL,PERSIST,IFEQ $,REPLACE,DB #,LEN,IDX,\
    MINMATCHLEN #,WITHMATCHLEN,# WITHVALUES,NOVALUES,SAMPLES #,SYNC,ASYNC,ID #,3 SETNAME $,# #,# # BIT,\
    GET i64 #,SET u13 # #,INCRBY i64 # #,OVERFLOW FAIL,#,WITHSCORES,REV,LIMIT # #";

/// The commands on collections whose arguments no harmless trial would reveal, each as
/// `required / repeated / ending`.
#[rustfmt::skip]
const COLLECTION_GRAMMARS: &[(&str, &str)] = &[
    ("hset", "key member $ / member $"),
    ("hdel hmget sadd srem smismember zrem zmscore", "key member / member"),
    ("hexpire hpexpire hexpireat hpexpireat", "key time FIELDS count / member"),
    ("httl hpttl hexpiretime hpexpiretime hpersist hgetdel", "key FIELDS count / member"),
    ("hgetex", "key PX time FIELDS count / member"),
    ("hsetex", "key PX time FIELDS count / member $"),
    ("hscan sscan zscan", "key # / / COUNT # MATCH $"),
    ("smembers", "key"),
    ("spop srandmember zpopmin zpopmax", "key #"),
    ("smove", "key key member"),
    ("sinter sunion sdiff", "key / key"),
    ("sinterstore sunionstore sdiffstore", "key key / key"),
    ("sintercard zintercard", "count / key"),
    ("zunion zinter zdiff", "count / key / WITHSCORES"),
    ("zunionstore zinterstore zdiffstore", "key count / key"),
    ("zmpop", "count / key / MAX COUNT #"),
    ("zadd", "key score member / # member"),
    ("zincrby", "key # member"),
    ("zrank zrevrank zscore", "key member"),
    ("zrandmember", "key # / / WITHSCORES"),
    ("zrange zrevrange", "key rank rank / / WITHSCORES"),
    ("zrangestore", "key key rank rank"),
    ("zremrangebyrank", "key rank rank"),
    ("zrangebyscore zrevrangebyscore zremrangebyscore zcount", "key score score"),
    ("zrangebylex zrevrangebylex zremrangebylex zlexcount", "key name name"),
    ("lpush rpush lpushx rpushx", "key member / member"),
    ("lpop rpop lindex", "key #"),
    ("lrange ltrim", "key rank rank"),
    ("lset lrem", "key rank member"),
    ("linsert", "key BEFORE member $"),
    ("lpos", "key member / / RANK # COUNT #"),
    ("lmove", "key key end end"),
    ("lmpop", "count / key / LEFT COUNT #"),
    ("blpop brpop bzpopmin bzpopmax", "key / key / 0.001"),
    ("blmove", "key key end end 0.001"),
    ("brpoplpush", "key key 0.001"),
    ("blmpop", "0.001 count / key / RIGHT COUNT #"),
    ("bzmpop", "0.001 count / key / MIN COUNT #"),
    ("xadd", "key * member $ / member $"),
    ("xrange xrevrange", "key bound bound / / COUNT #"),
    ("xdel", "key id / id"),
    ("xtrim", "key MAXLEN #"),
    ("xsetid", "key id / / ENTRIESADDED #"),
    ("xread", "COUNT # BLOCK 1 STREAMS key key id id"),
    ("xreadgroup", "GROUP g member COUNT # BLOCK 1 STREAMS key next"),
    ("xgroup|create xgroup|setid", "key g id / / ENTRIESREAD #"),
    ("xgroup|createconsumer xgroup|delconsumer", "key g member"),
    ("xgroup|destroy xinfo|consumers", "key g"),
    ("xinfo|groups", "key"),
    ("xinfo|stream", "key FULL COUNT #"),
    ("xack", "key g id / id"),
    ("xpending", "key g IDLE # bound bound #"),
    ("xclaim", "key g member # id / id / FORCE RETRYCOUNT #"),
    ("xautoclaim", "key g member # bound / / COUNT #"),
];
const HASHES: &str = "{t}many-fields {t}many-fields {t}long-fields {t}timed-fields {t}missing";
const SETS: &str = "{t}many-members {t}many-members {t}long-members {t}few-members {t}missing";
const SORTED_SETS: &str = "{t}many-scores {t}many-scores {t}long-ties {t}long-ties {t}missing";
const LISTS: &str = "{t}many-elements {t}many-elements {t}long-elements {t}missing";
const STREAMS: &str = "{t}many-entries {t}many-entries {t}long-entries {t}missing";

pub struct Signature {
    /// The command, and its subcommand if it is one.
    pub name: Vec<String>,
    pub required: Vec<ArgKind>,
    /// What may follow any number of times.
    pub repeated: Vec<ArgKind>,
    pub options: Vec<&'static str>,
    /// What comes last, in the form of an option.
    pub ending: &'static str,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ArgKind {
    Key,
    Number,
    Text,
    /// What `RESTORE` takes.
    Payload,
    /// A key that is likely to hold a collection of the command's type.
    Collection(&'static str),
    /// A field or a member, which may well exist.
    Member,
    /// The number of groups of repeated arguments.
    Count,
    /// One of these words.
    Keyword(&'static str),
}

pub fn learn(cluster: &mut InProcessCluster) -> anyhow::Result<Vec<Signature>> {
    let table = cluster.call(TAG.as_bytes(), &[Request::of("COMMAND")])?;
    let (table, _) = RespReply::parse(&table)?.context("the reply is whole")?;
    let mut signatures = Vec::new();
    declare(&table, &mut signatures).context("the reply to COMMAND has another form")?;
    // `DEBUG` damages a lane on purpose, and release builds lack it.
    signatures.retain(|signature| signature.name[0] != "debug");
    signatures.retain(Signature::gets_one_reply);
    signatures.iter_mut().try_for_each(|signature| signature.refine(cluster))?;
    Ok(signatures)
}

fn declare(commands: &RespReply<'_>, signatures: &mut Vec<Signature>) -> Option<()> {
    for command in commands.as_array()? {
        let [name, arity, _, first, last, step, .., subcommands] = command.as_array()? else {
            return None;
        };
        let name = str::from_utf8(name.as_bytes()?).ok()?.split('|').map(str::to_owned);
        let name: Vec<_> = name.collect();
        let [arity, first, last, step] = [arity, first, last, step].map(RespReply::as_integer);
        let (arity, first, last, step) = (arity?, first?, last?, step?.max(1));
        let kind = |index: i64| {
            let is_key =
                index >= first && (last < 0 || index <= last) && (index - first) % step == 0;
            if is_key { ArgKind::Key } else { ArgKind::Text }
        };
        let words = arity.abs();
        let required = (name.len() as i64..words).map(kind).collect();
        let repeated = (words..words + step).filter(|_| arity < 0).map(kind).collect();
        signatures.push(Signature { name, required, repeated, options: Vec::new(), ending: "" });
        declare(subcommands, signatures)?;
    }
    Some(())
}

impl Signature {
    /// Whether each request is answered once and promptly, as the fuzzer's clients demand. A change of
    /// subscriptions gets a reply for each channel, `MONITOR` one for each command, `CLIENT REPLY` stops replies, and
    /// `CLIENT PAUSE` holds them.
    /// [`crate::modes`] sends those.
    fn gets_one_reply(&self) -> bool {
        let name = self.name.join(" ");
        !name.ends_with("subscribe")
            && !matches!(&*name, "client reply" | "client pause" | "monitor")
    }

    /// Takes the command's arguments from [`COLLECTION_GRAMMARS`], and returns whether it is there.
    fn follow_grammar(&mut self) -> bool {
        let name = self.name.join("|");
        let has_name = |(names, _): &&(&str, &str)| names.split(' ').any(|it| it == name);
        let Some((_, grammar)) = COLLECTION_GRAMMARS.iter().find(has_name) else { return false };
        let keys = match name.trim_start_matches('b').as_bytes()[0] {
            b'l' | b'r' => LISTS,
            b'x' => STREAMS,
            b'h' => HASHES,
            b's' => SETS,
            _ => SORTED_SETS,
        };
        let kind = |word: &'static str| match word {
            "key" => ArgKind::Collection(keys),
            "member" => ArgKind::Member,
            "count" => ArgKind::Count,
            "#" => ArgKind::Number,
            "$" => ArgKind::Text,
            "end" => ArgKind::Keyword("LEFT RIGHT"),
            "id" => {
                ArgKind::Keyword("0 0-1 0-1 0-500 0-5000 18446744073709551615-18446744073709551615")
            }
            "bound" => ArgKind::Keyword("- - + + 0-1 (0-500 0-5000"),
            "next" => ArgKind::Keyword("> > 0 0-500"),
            "rank" => ArgKind::Keyword("0 0 -1 -1 1 -2 1000 -1000 5000"),
            "score" => ArgKind::Keyword("-inf -inf +inf +inf 0 (0 1 5000 1e300"),
            "name" => ArgKind::Keyword("- - + + [a (a [8"),
            "time" => ArgKind::Keyword("0 1 1 50 100000 4000000000000"),
            keyword => ArgKind::Keyword(keyword),
        };
        let mut parts = grammar.split('/').map(str::trim);
        let mut kinds = || parts.next().unwrap_or_default().split_whitespace().map(kind).collect();
        (self.required, self.repeated) = (kinds(), kinds());
        self.ending = parts.next().unwrap_or_default();
        true
    }

    fn refine(&mut self, cluster: &mut InProcessCluster) -> anyhow::Result<()> {
        if self.follow_grammar() {
            return Ok(());
        }
        // No harmless argument would reveal what these take.
        match &*self.name[0] {
            "bitop" => self.required[0] = ArgKind::Keyword("AND OR XOR NOT"),
            "restore" | "restore-asking" => {
                self.required =
                    vec![ArgKind::Key, ArgKind::Keyword("0 0 1 1000000"), ArgKind::Payload];
                self.options = vec!["REPLACE", "REPLACE", "ABSTTL", "IDLETIME #"];
            }
            _ => {}
        }
        let mut accepts = |words: &[String]| {
            let reply = cluster.call(TAG.as_bytes(), &[Request::of(&words.join(" "))])?;
            anyhow::Ok(!reply.starts_with(b"-"))
        };
        let harmless = |kind: &ArgKind| if *kind == ArgKind::Key { TAG } else { "1" }.to_owned();
        let least: Vec<_> =
            self.name.iter().cloned().chain(self.required.iter().map(harmless)).collect();
        let with = |more: &str| [&least[..], &[more.to_owned()]].concat();
        if !accepts(&least)? {
            return Ok(());
        }
        for (index, kind) in self.required.iter_mut().enumerate() {
            let mut words = least.clone();
            words[self.name.len() + index] = "x".to_owned();
            if *kind == ArgKind::Text && !accepts(&words)? {
                *kind = ArgKind::Number;
            }
        }
        if self.repeated != [ArgKind::Text] || accepts(&with("x x x"))? {
            return Ok(());
        }
        if accepts(&with("x x x x"))? {
            self.repeated.push(ArgKind::Text);
            return Ok(());
        }
        for option in OPTIONS.split(',') {
            if accepts(&with(&option.replace(['#', '$'], "1")))? {
                self.options.push(option);
            }
        }
        self.repeated.clear();
        Ok(())
    }
}

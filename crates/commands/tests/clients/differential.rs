//! The same requests go to a real Redis and to us, and the replies must be the same bytes, though
//! our transactions keep being aborted, rolled back and offered again.

mod collections;
mod hyperloglog;
mod long_requests;
mod pubsub;
mod sequences;

use std::collections::BTreeSet;
use std::os::unix::net::UnixStream;
use std::process::Command;

use anyhow::Context;
use resp::{RespReply, encode_request};
use stripewell_commands::UserTable;
use testkit::raw_client::RawClient;
use testkit::{ChildProcess, ReservedPort, TEST_TIMEOUT, redis_server, wait_for};

use crate::fixture::{TestClients, invalidated_keys};
use crate::host::HostFault;
use crate::requests::{DATA_TEMPLATES, RequestGenerator, UNORDERED_TEMPLATES, Words};

const ROUNDS: usize = 30_000;

pub struct RedisServer {
    connections: [RawClient<UnixStream>; 2],
    /// What the pushes that have come between replies have invalidated.
    invalidated: Vec<String>,
    _process: ChildProcess,
    _ports: [ReservedPort; 2],
    dir: tempfile::TempDir,
}

impl RedisServer {
    fn start() -> Self {
        Self::of(Command::new("redis-server"))
    }

    pub fn of(program: Command) -> Self {
        let (dir, ports) =
            (tempfile::tempdir().unwrap(), [(); 2].map(|()| ReservedPort::reserve().unwrap()));
        let flags = "--unixsocket socket --hash-max-listpack-entries 10000 \
                     --hash-max-listpack-value 100000";
        let process = redis_server::start(program, &ports, dir.path(), flags)
            .expect("`cargo xtask install` has been run");
        let connect = || {
            wait_for("Redis to listen", TEST_TIMEOUT, || {
                Ok(RawClient::over(UnixStream::connect(dir.path().join("socket"))?))
            })
            .unwrap()
        };
        let mut redis = Self {
            connections: [connect(), connect()],
            invalidated: Vec::new(),
            _process: process,
            _ports: ports,
            dir,
        };
        redis.exchange(0, b"cluster addslotsrange 0 16383\r\n");
        wait_for("Redis to serve", TEST_TIMEOUT, || {
            (redis.exchange(0, b"exists k\r\n") == b":0\r\n")
                .then_some(())
                .context("its cluster is down")
        })
        .unwrap();
        redis
    }

    /// Another connection.
    pub fn connect(&self) -> UnixStream {
        UnixStream::connect(self.dir.path().join("socket")).unwrap()
    }

    pub fn exchange(&mut self, client: usize, request: &[u8]) -> Vec<u8> {
        let reply = self.connections[client].exchange(request);
        let reply =
            reply.unwrap_or_else(|error| panic!("{error:#}, on {}", request.escape_ascii()));
        let Some(keys) = invalidated_keys(&parse(&reply)) else { return reply };
        self.invalidated.push(keys);
        self.exchange(client, b"")
    }

    pub fn unix_us(&mut self) -> u64 {
        let time = String::from_utf8(self.exchange(1, b"time\r\n")).unwrap();
        time.lines().nth(2).unwrap().parse::<u64>().unwrap() * 1_000_000
    }
}

struct DifferentialPair {
    redis: RedisServer,
    ours: TestClients,
    requests: RequestGenerator,
    recent: Vec<String>,
}

impl DifferentialPair {
    fn new(protocol: u8) -> Self {
        Self::with(RedisServer::start(), protocol)
    }

    fn with(mut redis: RedisServer, protocol: u8) -> Self {
        let mut ours = TestClients::new();
        let hello = format!("hello {protocol}\r\n");
        redis.exchange(0, hello.as_bytes());
        ours.exchange(0, hello.as_bytes());
        ours.host.unix_us = redis.unix_us();
        let seed = std::env::var("SEED").map_or(protocol.into(), |seed| seed.parse().unwrap());
        Self {
            redis,
            ours,
            requests: RequestGenerator(fastrand::Rng::with_seed(seed), 6),
            recent: Vec::new(),
        }
    }

    fn both(&mut self, client: usize, words: &Words) -> [Vec<u8>; 2] {
        let random = &mut self.requests.0;
        let fault = |random: &mut fastrand::Rng| match random.u8(..4) {
            0 => HostFault::Wait,
            1 => HostFault::Nothing,
            _ => HostFault::AbsentAfter(random.u32(..40)),
        };
        // A SCAN that must wait rightly returns early, with a cursor that Redis has no need of.
        let faults = if words[0] == b"scan" { 0 } else { random.u8(..4) };
        self.ours.host.faults = (0..faults).map(|_| fault(random)).collect();
        let shown: Vec<_> =
            words.iter().map(|word| format!("\"{}\"", word.escape_ascii())).collect();
        self.recent.drain(..self.recent.len().saturating_sub(8));
        self.recent.push(format!("{client}> {}", shown.join(" ")));
        let mut request = Vec::new();
        encode_request(&mut request, words);
        [self.ours.exchange(client, &request), self.redis.exchange(client, &request)]
    }

    fn compare(&mut self, client: usize, words: &Words) {
        let [ours, theirs] = self.both(client, words).map(without_negative_zeros);
        // Once a watch is broken Redis stops queueing, and so misses a command in another slot.
        let outranked = words[0] == b"exec"
            && ours.starts_with(b"-CROSSSLOT")
            && (parse(&theirs) == RespReply::Null || theirs.starts_with(b"-EXECABORT"));
        assert!(
            ours == theirs || outranked,
            "{}\nours:  {}\nRedis: {}",
            self.recent.join("\n"),
            ours.escape_ascii(),
            theirs.escape_ascii()
        );
    }

    fn compare_shape(&mut self, shape: &str) {
        let words = self.requests.fill(shape);
        self.compare(0, &words);
    }

    /// Our clock stands still, so times may differ by as much as Redis's has run.
    fn compare_expiry(&mut self) {
        let words = self.requests.fill("ttl|pttl|expiretime|pexpiretime $k");
        let times = self.both(0, &words).map(|reply| parse(&reply).as_integer().unwrap());
        self.compare_times(&words, times);
    }

    fn compare_times(&mut self, words: &Words, [ours, theirs]: [i64; 2]) {
        let unit_us = if words[0][..2].contains(&b'p') { 1000 } else { 1_000_000 };
        let slack = if ours < 0 {
            0
        } else {
            (self.redis.unix_us() - self.ours.host.unix_us + 2_000_000) / unit_us
        };
        assert!(
            ours.abs_diff(theirs) <= slack,
            "{}\nours {ours}, Redis {theirs}",
            self.recent.join("\n")
        );
    }

    fn compare_unordered(&mut self, shape: &str) {
        let words = self.requests.fill(shape);
        let replies = self.both(0, &words).map(without_negative_zeros);
        assert_eq!(replies[0][0], replies[1][0], "{}", self.recent.join("\n"));
        let [ours, theirs] = replies.each_ref().map(|reply| sorted(parse(reply)));
        assert_eq!(ours, theirs, "{}", self.recent.join("\n"));
    }

    /// Both restore what either of them dumped, and later requests compare the results.
    fn compare_dump(&mut self) {
        let words = self.requests.fill("dump $k");
        let replies = self.both(0, &words);
        let [ours, theirs] = replies.each_ref().map(|reply| parse(reply));
        let (RespReply::Bulk(ours), RespReply::Bulk(theirs)) = (&ours, &theirs) else {
            return assert_eq!(ours, theirs);
        };
        let shape = "restore $k 0|0|$t payload [replace|replace|absttl|x] [idletime|freq $n]";
        let mut words = self.requests.fill(shape);
        // Redis's own sum overflows on the latest times.
        words[2].truncate(13);
        words[3] = self.requests.pick(&[*ours, *theirs]).to_vec();
        if self.requests.0.u8(..10) == 0 {
            words[3][0] ^= 1;
        }
        self.compare(0, &words);
    }

    fn compare_transaction(&mut self) {
        for _ in 0..self.requests.pick(&[0, 1, 1, 2]) {
            self.compare_shape("watch {a}0|{a}1|{a}2 [{a}3|{a}4]");
            let (client, words) = (self.requests.0.usize(..2), self.requests.data());
            self.compare(client, &words);
        }
        self.compare_shape("multi");
        // This keeps the transaction in the slot of its watches.
        self.compare_shape("type {a}0");
        for _ in 0..self.requests.0.u8(..6) {
            let words = self.requests.any();
            match self.requests.0.u8(..30) {
                0 => self.compare_shape("multi|watch|unwatch [{a}0]"),
                1..4 => self.compare(1, &words),
                _ => self.compare(0, &words),
            }
        }
        let ending =
            self.requests.pick(&["exec", "exec", "exec", "exec", "exec", "discard", "exec now"]);
        self.compare_shape(ending);
    }

    /// The keys that we and Redis have invalidated since the last call.
    fn invalidations(&mut self) -> [BTreeSet<String>; 2] {
        // Redis sends broadcasts only after the replies of the same turn.
        (0..2).for_each(|_| _ = self.redis.exchange(0, b"client id\r\n"));
        [self.ours.invalidated(), std::mem::take(&mut self.redis.invalidated)].map(|pushes| {
            pushes
                .concat()
                .split(['[', ']', ' '])
                .filter(|it| !it.is_empty())
                .map(String::from)
                .collect::<BTreeSet<_>>()
        })
    }

    fn tracking_round(&mut self, caching: Option<&str>) {
        if let Some(caching) = caching.filter(|_| self.requests.0.bool()) {
            self.compare_shape(caching);
        }
        let client = self.requests.0.usize(..2);
        match self.requests.0.u8(..100) {
            0 => self.compare_shape("flushall"),
            1 => self.compare_shape("client trackinginfo|getredir"),
            2..10 => {
                self.compare_shape("multi");
                (0..2).for_each(|_| self.compare_shape("get|strlen|hgetall {a}0|{a}1|{a}2"));
                self.compare_shape("exec");
            }
            _ => {
                let shape = self.requests.pick(&[
                    "get|strlen|ttl|type|hgetall $k",
                    "mget|exists $k [$k]",
                    "set $k $v [nx|xx|get]",
                    "del $k [$k]",
                    "hset $k $h $v",
                    "rename|copy $k $k",
                ]);
                let words = self.requests.fill(shape);
                self.compare(client, &words);
            }
        }
        let [ours, theirs] = self.invalidations();
        assert_eq!(ours, theirs, "{}", self.recent.join("\n"));
    }

    fn round(&mut self) {
        match self.requests.0.u16(..200) {
            0 => self.compare_shape("flushall|flushdb [sync|async|now]"),
            1 => self.compare_shape("exec|discard"),
            2 => self.compare_unordered("keys *|{a}*|*1|?a?2"),
            3 => self.compare_unordered(
                "scan 0 count 1000 [match *1|{a}*] [type hash|string|list|set|zset]",
            ),
            4 => self.compare_unordered("hrandfield $k 100"),
            5..20 => self.compare_expiry(),
            20..40 => self.compare_transaction(),
            40..48 => self.compare_dump(),
            48..62 => self.compare_collections(),
            _ => {
                let words = self.requests.any();
                self.compare(0, &words);
            }
        }
    }
}

pub fn parse(bytes: &[u8]) -> RespReply<'_> {
    RespReply::parse(bytes).unwrap().unwrap().0
}

/// Redis keeps a score of -0 in a large sorted set only, and we never do.
fn without_negative_zeros(reply: Vec<u8>) -> Vec<u8> {
    let lines = reply.split_inclusive(|byte| *byte == b'\n');
    lines.flat_map(|line| if line == b",-0\r\n" { b",0\r\n" } else { line }).copied().collect()
}

fn sorted(reply: RespReply<'_>) -> RespReply<'_> {
    if let RespReply::Map(mut pairs) = reply {
        pairs.sort();
        return RespReply::Map(pairs);
    }
    let RespReply::Array(items) = reply else { return reply };
    let mut items: Vec<_> = items.into_iter().map(sorted).collect();
    items.sort();
    RespReply::Array(items)
}

fn replies_match(protocol: u8) {
    let mut pair = DifferentialPair::new(protocol);
    let shebangs = [
        "#!lua\nerror('x')",
        "#!lua flags=no-writes\nreturn redis.call('del', KEYS[1])",
        "#!js\n",
        "#!lua x\n",
        "#!lua flags=x\n",
        "#!lua",
    ];
    for script in include_str!("same_as_redis.lua").lines().chain(shebangs) {
        pair.compare(0, &["eval", script, "1", "{a}0", "x", "10"].map(Vec::from).into());
        pair.compare(0, &["script", "load", script].map(Vec::from).into());
    }
    (0..ROUNDS).for_each(|_| pair.round());
}

#[test]
fn replies_match_redis_in_resp2() {
    replies_match(2);
}

#[test]
fn replies_match_redis_in_resp3() {
    replies_match(3);
}

/// A script's tables have no order, and its errors are worded differently.
#[test]
fn a_script_gets_the_reply_of_every_command_in_either_protocol() {
    let mut pair = DifferentialPair::new(3);
    for _ in 0..ROUNDS / 3 {
        let protocol = pair.requests.pick(&[2, 3]);
        // Without the first line, Redis would let the script use keys of other slots.
        let script = format!("#!lua\nredis.setresp({protocol}) return redis.pcall(unpack(ARGV))");
        let templates = pair.requests.pick(&[DATA_TEMPLATES, DATA_TEMPLATES, UNORDERED_TEMPLATES]);
        let command = pair.requests.one_of(templates);
        let words = [["eval", &script, "1", "{a}0"].map(Vec::from).into(), command].concat();
        let replies = pair.both(0, &words).map(without_negative_zeros);
        let [ours, theirs] = replies.each_ref().map(|reply| match parse(reply) {
            RespReply::Error(_) => None,
            other => Some((reply[0], sorted(other))),
        });
        assert_eq!(ours, theirs, "{}", pair.recent.join("\n"));
    }
}

#[test]
fn invalidations_match_redis() {
    for (options, caching) in [
        ("", None),
        ("optin", Some("client caching yes")),
        ("optout", Some("client caching no")),
        ("bcast", None),
        ("bcast noloop prefix {a}1 prefix {b}", None),
    ] {
        let mut pair = DifferentialPair::new(3);
        pair.compare_shape(&format!("client tracking on {options}"));
        (0..ROUNDS / 10).for_each(|_| pair.tracking_round(caching));
    }
}

/// A write that changes nothing may invalidate its key here, though it does not in Redis.
#[test]
fn no_command_misses_an_invalidation_that_redis_sends() {
    let mut pair = DifferentialPair::new(3);
    pair.compare_shape("client tracking on bcast");
    for _ in 0..ROUNDS / 3 {
        let words = pair.requests.any();
        pair.both(1, &words);
        // Redis stores a key whose time has passed, and invalidates it again at the next access.
        pair.compare_shape("exists {a}0 {a}1 {a}2 {a}3 {a}4 {a}5 {a}9");
        pair.compare_shape("exists {b}0");
        let [ours, theirs] = pair.invalidations();
        assert!(theirs.is_subset(&ours), "{}\n{ours:?} {theirs:?}", pair.recent.join("\n"));
    }
}

#[test]
fn commands_have_the_categories_that_redis_gives_them() {
    let (mut redis, mut ours) = (RedisServer::start(), TestClients::new());
    let mut listed = |words: &str| {
        let request = format!("command list {words}\r\n").into_bytes();
        [ours.exchange(0, &request), redis.exchange(0, &request)].map(|reply| {
            let names = parse(&reply);
            let names = names.as_array().unwrap().iter().map(|name| name.as_bytes().unwrap());
            names.map(|name| name.escape_ascii().to_string()).collect::<BTreeSet<_>>()
        })
    };
    let [our_names, their_names] = listed("");
    // Rights apply to subcommands, and not to their containers. `HELP` is harmless in any category.
    let is_container = |name: &str| our_names.iter().any(|it| it.starts_with(&format!("{name}|")));
    let mut shared = &our_names & &their_names;
    shared.retain(|name| !is_container(name) && !name.ends_with("|help"));
    // Which commands are `fast` and `slow` is Stripewell's own.
    let categories = "keyspace read write set sortedset hash string bitmap admin dangerous \
                      connection transaction scripting pubsub list stream blocking";
    for category in categories.split(' ') {
        let [ours, theirs] = listed(&format!("filterby aclcat {category}")).map(|it| &it & &shared);
        assert_eq!(&ours ^ &theirs, BTreeSet::new(), "@{category}");
    }
}

#[test]
fn a_user_is_refused_what_redis_refuses() {
    for rules in [
        "~{a}[0-3] +@all -@hash +hget -set -@admin",
        "%R~* ~{a}1 +@read +@write +@connection +@transaction +@scripting -@dangerous",
        "~* +@string +@transaction +eval -@write +incr +client|getname",
    ] {
        let mut pair = pair_with_user(rules);
        for _ in 0..ROUNDS / 10 {
            let shape = pair.requests.pick(&[
                "get|incr|strlen|ttl|hgetall|del|watch {a}0|{a}1|{a}4",
                "set|hget|append {a}0|{a}1|{a}4 1",
                "mget|del {a}0|{a}1|{a}4 {a}1|{a}3",
                "eval|eval_ro return(redis.pcall(unpack(ARGV))) 1 {a}1|{a}2 get|incr|hlen {a}1|{a}4",
                "multi|exec|exec|discard",
                "client getname",
                "acl whoami",
                "slowlog len",
            ]);
            pair.compare_shape(shape);
        }
    }
}

#[test]
fn selectors_and_keys_that_may_only_be_written_allow_what_redis_allows() {
    for rules in [
        "%W~{a}* %R~{a}1 +@all",
        "%W~{a}1 %R~{a}1 %R~* +@all",
        "+get ~{a}0 (+@write %W~{a}[01] %R~{a}2) ( +mget +getset ~{a}[12] )",
    ] {
        let mut pair = pair_with_user(rules);
        for _ in 0..ROUNDS / 10 {
            let shape = pair.requests.pick(&[
                "get|incr|getdel|del|persist|smembers {a}0|{a}1|{a}2",
                "set|getset|append|setnx|sadd|srem {a}0|{a}1|{a}2 1",
                "set {a}0|{a}1|{a}2 1 get|nx",
                "mget|unlink|sunionstore|copy {a}0|{a}1 {a}1|{a}2",
            ]);
            pair.compare_shape(shape);
        }
    }
}

/// Both servers, logged in to as a user with these rules.
fn pair_with_user(rules: &str) -> DifferentialPair {
    let mut pair = DifferentialPair::new(2);
    pair.redis.exchange(1, format!("acl setuser a on nopass {rules}\r\n").as_bytes());
    let file = format!("user default on nopass ~* +@all\nuser a on nopass {rules}");
    pair.ours.clients.set_users(UserTable::new(Some(&file), &[]).unwrap());
    pair.compare_shape("auth a x");
    pair
}

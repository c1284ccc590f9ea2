//! A tool that copies a live Redis acts as its replica, and passes on what it is sent. That is not what
//! the clients sent: times become absolute, `SPOP` becomes `SREM`, and a script becomes its writes.
//!
//! These tests show only that each such command means the same here. They replay it at once, whereas a
//! real copy lags, and so corrupts keys that expire (docs/data.md).

use std::io::{BufRead, BufReader, Read, Write};
use std::process::Command;

use keyspace::Value;
use resp::{RespReply, encode_request};
use testkit::raw_client::RawClient;
use testkit::redis_server;

use crate::differential::{RedisServer, parse};
use crate::fixture::TestClients;
use crate::requests::{RequestGenerator, VALKEY_TEMPLATES, Words};

const ROUNDS: usize = 300;
const REQUESTS_PER_ROUND: usize = 40;

fn encoded(words: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut request = Vec::new();
    encode_request(&mut request, words);
    request
}

/// Becomes a replica of an empty server, and returns the stream of its writes.
fn follow(master: &mut RedisServer) -> RawClient<impl Read + Write + use<>> {
    master.exchange(0, b"config set repl-diskless-sync no\r\n");
    let mut replica = master.connect();
    replica.write_all(b"sync\r\n").unwrap();
    // No byte may be read beyond the snapshot.
    let mut reader = BufReader::with_capacity(1, &replica);
    let header = reader.by_ref().lines().map(Result::unwrap).find(|line| !line.is_empty()).unwrap();
    reader.read_exact(&mut vec![0; header[1..].parse().unwrap()]).unwrap();
    RawClient::over(replica)
}

/// The value in a reply to `DUMP`, with its members in order.
fn dumped(reply: &[u8]) -> Option<Value> {
    let payload = parse(reply).as_bytes()?;
    let mut value = rdb::PayloadReader::new(payload, 1 << 20).unwrap().into_value().unwrap()?;
    match &mut value {
        Value::String(_) | Value::List(_) | Value::Stream(_) => {}
        Value::Hash(fields) => fields.sort_by(|one, other| one.name.cmp(&other.name)),
        Value::Set(members) => members.sort(),
        Value::SortedSet(members) => members.sort_by(|one, other| one.0.cmp(&other.0)),
    }
    Some(value)
}

fn check_copy(program: Command, mut next_request: impl FnMut(&mut RequestGenerator) -> Words) {
    let (mut master, mut ours) = (RedisServer::of(program), TestClients::new());
    let mut requests = RequestGenerator(fastrand::Rng::with_seed(1), 6);
    let mut stream = follow(&mut master);
    ours.host.unix_us = master.unix_us();
    for _ in 0..ROUNDS {
        for _ in 0..REQUESTS_PER_ROUND {
            master.exchange(0, &encoded(&next_request(&mut requests)));
        }
        // No other request uses this key, so its luck changes nothing else.
        for shape in ["sadd {a}6 $m $m $m", "spop {a}6 [2]"] {
            master.exchange(0, &encoded(&requests.fill(shape)));
        }
        let marker = encoded(&["set", "end", "of the round"]);
        master.exchange(0, &marker);
        loop {
            let write = stream.exchange(b"").unwrap();
            let reply = ours.exchange(0, &write);
            let reply = parse(&reply);
            let is_error = |reply: &RespReply| matches!(reply, RespReply::Error(_));
            let has_failed =
                is_error(&reply) || reply.as_array().unwrap_or_default().iter().any(is_error);
            assert!(!has_failed, "{} got {reply:?}", write.escape_ascii());
            if write == marker {
                break;
            }
        }
        for key in (0..=6).map(|index| format!("{{a}}{index}")) {
            let (dump, expiry) = (encoded(&["dump", &key]), encoded(&["pexpiretime", &key]));
            assert_eq!(dumped(&ours.exchange(0, &dump)), dumped(&master.exchange(0, &dump)));
            assert_eq!(ours.exchange(0, &expiry), master.exchange(0, &expiry));
        }
    }
}

#[test]
fn what_redis_sends_its_replicas_makes_a_true_copy() {
    check_copy(Command::new("redis-server"), RequestGenerator::any);
}

#[test]
fn what_valkey_sends_its_replicas_makes_a_true_copy() {
    check_copy(Command::new(redis_server::valkey_program()), |requests| match requests.0.bool() {
        true => requests.one_of(VALKEY_TEMPLATES),
        false => requests.data(),
    });
}

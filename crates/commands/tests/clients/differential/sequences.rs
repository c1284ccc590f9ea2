//! Lists and streams against Valkey, which has fixed how Redis 7.0 counts a group's entries.

use std::process::Command;

use resp::RespReply;
use testkit::redis_server;

use super::{DifferentialPair, ROUNDS, RedisServer, pair_with_user, parse};
use crate::requests::{BLOCKING_TEMPLATES, LIST_TEMPLATES, STREAM_TEMPLATES};

/// Their replies have times, by clocks that differ, or the sizes of Valkey's own tree.
#[rustfmt::skip]
const TIMED_TEMPLATES: &[&str] = &[
    "xinfo stream $k", "xinfo stream $k full [count $n]", "xinfo consumers $k g|h", "xpending $k g|h $E $E $n [c|d|e]",
    "xpending $k g|h idle 0|-1|9000000000000 - + 100 [c|d]",
];

/// Valkey compares text in its locale, and leaves ties of `ALPHA` and unsorted sets in any order.
#[rustfmt::skip]
const SORT_TEMPLATES: &[&str] = &[
    "rpush {a}ids $n $n|0.5|-inf|1e400", "sadd {a}set $n $n", "zadd {a}zset $n $n", "ltrim {a}ids 1 -2",
    "mset {a}w1 $n {a}w2 $n|1e3|x {a}w5 $n", "hset {a}h1|{a}h3 f $n",
    "sort|sort_ro {a}ids|{a}set|{a}zset [desc|asc] [limit $n $n] [by {a}w*|{a}h*->f|w*] [get #|{a}w*|{a}h*->f|x]",
    "sort {a}ids|{a}zset by nosort [desc] [limit $n $n]", "sort {a}ids|{a}set|$k [alpha|desc] store {a}sorted",
    "lrange {a}sorted 0 -1",
];

pub fn with_valkey(protocol: u8) -> DifferentialPair {
    DifferentialPair::with(RedisServer::of(Command::new(redis_server::valkey_program())), protocol)
}

fn without_times(reply: RespReply<'_>) -> RespReply<'_> {
    let mut items = match reply {
        RespReply::Integer(1_000_000_000_000..) => return RespReply::Null,
        RespReply::Array(items) => items,
        RespReply::Map(pairs) => pairs.into_iter().flat_map(<[_; 2]>::from).collect(),
        other => return other,
    };
    // An age follows its label, or in `XPENDING` the name of a consumer.
    for index in 1..items.len() {
        let is_labelled = matches!(
            items[index - 1],
            RespReply::Bulk(b"idle" | b"inactive" | b"radix-tree-keys" | b"radix-tree-nodes")
        );
        if (is_labelled || (index, items.len()) == (2, 4)) && items[index].as_integer() >= Some(0) {
            items[index] = RespReply::Null;
        }
    }
    RespReply::Array(items.into_iter().map(without_times).collect())
}

impl DifferentialPair {
    fn compare_one_of(&mut self, templates: &[&str]) {
        let words = self.requests.one_of(templates);
        self.compare(0, &words);
    }

    /// Within a transaction, no command blocks.
    fn compare_blocking(&mut self) {
        self.compare_shape("multi");
        self.compare_one_of(BLOCKING_TEMPLATES);
        self.compare_shape("exec");
    }

    fn compare_timed(&mut self) {
        let words = self.requests.one_of(TIMED_TEMPLATES);
        let replies = self.both(0, &words);
        let [ours, theirs] = replies.each_ref().map(|it| (it[0], without_times(parse(it))));
        assert!(
            ours == theirs,
            "{}\n{}\n{}",
            self.recent.join("\n"),
            replies[0].escape_ascii(),
            replies[1].escape_ascii()
        );
    }

    fn compare_on_any_key(&mut self) {
        let shapes = [
            "del $k",
            "set $k $v",
            "zadd $k 1 a 2 b",
            "rename $k $k",
            "copy $k $k replace",
            "type $k",
        ];
        let shape = self.requests.pick(&shapes);
        self.compare_shape(shape);
    }
}

#[test]
fn lists_match_valkey() {
    for (protocol, names) in [(2, 6), (3, 6), (2, 600)] {
        let mut pair = with_valkey(protocol);
        pair.requests.1 = names;
        for _ in 0..ROUNDS / 4 {
            match pair.requests.0.u8(..100) {
                0..15 if names > 6 => pair.compare_shape("lpush|rpush $k $M"),
                15..18 => pair.compare_dump(),
                18..21 => pair.compare_on_any_key(),
                21..30 => pair.compare_blocking(),
                30..36 => pair.compare_one_of(SORT_TEMPLATES),
                _ => pair.compare_one_of(LIST_TEMPLATES),
            }
        }
        pair.ours.check_lanes();
    }
}

#[test]
fn streams_match_valkey() {
    for (protocol, is_long) in [(2, false), (3, false), (2, true)] {
        let mut pair = with_valkey(protocol);
        for _ in 0..ROUNDS / 2 {
            match pair.requests.0.u8(..100) {
                0 if is_long => {
                    let words = pair.requests.fill("xadd $k $N f $m");
                    (0..120).for_each(|_| pair.compare(0, &words));
                }
                1..3 => pair.compare_dump(),
                3..5 => pair.compare_on_any_key(),
                5..8 => pair.compare_blocking(),
                8..20 => pair.compare_timed(),
                _ => pair.compare_one_of(STREAM_TEMPLATES),
            }
        }
        pair.ours.check_lanes();
    }
}

#[test]
fn keys_that_may_only_be_read_or_written_allow_what_redis_allows() {
    let mut pair = pair_with_user("%W~{a}0 %R~{a}1 ~{a}2 +@all");
    for _ in 0..ROUNDS / 20 {
        let shape = pair.requests.pick(&[
            "lpush|rpush|lpushx|rpushx|lpop|rpop|lindex|lpos|xdel|xsetid {a}0|{a}1|{a}2 1",
            "lset|lrem|ltrim|lrange|xrange|xack {a}0|{a}1|{a}2 0 1",
            "linsert {a}0|{a}1 before 1 2",
            "rpoplpush {a}0|{a}1|{a}2 {a}0|{a}1|{a}2",
            "xadd {a}0|{a}1 nomkstream 1 f v",
            "xtrim {a}0|{a}1 maxlen 1",
            "xgroup destroy {a}0|{a}1 g",
            "xclaim|xautoclaim {a}1|{a}2 g c 0 1",
            "xread streams {a}0|{a}1 0",
        ]);
        pair.compare_shape(shape);
    }
}

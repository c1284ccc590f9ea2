//! Large collections against Redis, and the expiry of fields against Valkey.

use std::process::Command;

use testkit::redis_server;

use super::{DifferentialPair, ROUNDS, RedisServer, parse};
use crate::requests::{
    BULK_TEMPLATES, NAME_RANGE_TEMPLATES, UNORDERED_TEMPLATES, VALKEY_TEMPLATES, Words,
};

impl DifferentialPair {
    /// Sets an expiry from now, and compares what is left of it.
    fn compare_field_lifetimes(&mut self) {
        self.compare_shape("hsetex {a}timed ex|px $t fields 1 f $v");
        self.compare_shape("hexpire|hpexpire {a}timed $t [xx] fields 1 f");
        let words = self.requests.fill("httl|hpttl {a}timed fields 1 f");
        let time = |reply: Vec<u8>| parse(&reply).as_array().unwrap()[0].as_integer().unwrap();
        let times = self.both(0, &words).map(time);
        self.compare_times(&words, times);
    }

    /// Compares what cannot be queued or scripted, because its order or its key is special.
    pub(super) fn compare_collections(&mut self) {
        let templates = self.requests.pick(&[UNORDERED_TEMPLATES, NAME_RANGE_TEMPLATES]);
        match self.requests.pick(templates) {
            shape if templates == UNORDERED_TEMPLATES || shape.starts_with("zscan") => {
                self.compare_unordered(shape)
            }
            shape => self.compare_shape(shape),
        }
    }
}

#[test]
fn replies_match_redis_for_large_collections() {
    let mut pair = DifferentialPair::new(3);
    pair.requests.1 = 600;
    for _ in 0..ROUNDS / 2 {
        match pair.requests.0.u8(..100) {
            0..20 => {
                let words = pair.requests.one_of(BULK_TEMPLATES);
                pair.compare(0, &words);
            }
            20 => pair.compare_shape(&format!("zadd {{a}}names {}", "7 $m ".repeat(200))),
            21 => pair.compare_dump(),
            22..40 => pair.compare_collections(),
            _ => {
                // Most commands on strings would only replace the collections.
                let is_wanted = |words: &Words| {
                    let name = str::from_utf8(&words[0]).unwrap();
                    let is_unordered = ["hkeys", "hvals", "hgetall", "hscan"].contains(&name);
                    let others = ["del", "rename", "copy", "type", "expire", "get"];
                    name.starts_with(['h', 's', 'z']) && !name.starts_with("set") && !is_unordered
                        || others.contains(&name)
                };
                let words =
                    std::iter::repeat_with(|| pair.requests.data()).find(is_wanted).unwrap();
                pair.compare(0, &words);
            }
        }
    }
    pair.ours.check_lanes();
}

#[test]
fn the_expiry_of_fields_matches_valkey() {
    for (protocol, names) in [(2, 6), (3, 6), (2, 200), (2, 400)] {
        let valkey = RedisServer::of(Command::new(redis_server::valkey_program()));
        let mut pair = DifferentialPair::with(valkey, protocol);
        pair.requests.1 = names;
        for _ in 0..ROUNDS / 3 {
            match pair.requests.0.u8(..100) {
                0..5 if names > 6 => pair.compare_shape("hset $k $H $H"),
                5..10 => pair.compare_unordered("hgetall $k"),
                10..14 => pair.compare_field_lifetimes(),
                14..18 => pair.compare_dump(),
                _ => {
                    let words = pair.requests.one_of(VALKEY_TEMPLATES);
                    pair.compare(0, &words);
                }
            }
        }
        pair.ours.check_lanes();
    }
}

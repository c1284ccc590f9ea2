//! The CPU time of a request, from its bytes to its reply, on lanes that fit in the cache.
//!
//! `cargo run --release -p stripewell-commands --example request_cost`
#![allow(clippy::disallowed_methods, reason = "a benchmark needs a clock")]

#[allow(dead_code, reason = "the tests use more of it")]
#[path = "../tests/clients/host.rs"]
mod host;

use std::time::Instant;

use stripewell_commands::{CommandEngine, StepResult};

const PURCHASE: &str = "if tonumber(redis.call('hget', KEYS[1], 'gold')) < 0 then return 0 end \
                        return redis.call('hincrby', KEYS[1], 'item7', 1)";

fn main() {
    let stopwatch_us = || std::time::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64);
    let mut clients = CommandEngine::new(
        host::SETTINGS,
        cluster::WorkClocks { stopwatch_us, cpu_time_us: stopwatch_us },
    );
    let mut host = host::TestHost::default();
    let (client, mut reply) = (clients.open("", 0), Vec::new());
    let mut time = |title: &str, repeats: u32, words: &[&str]| {
        let mut request = Vec::new();
        resp::encode_request(&mut request, words);
        let start = Instant::now();
        for _ in 0..repeats {
            reply.clear();
            while clients.step(client, &request, &mut host, &mut reply) == StepResult::Waiting {}
        }
        let answer = reply[..reply.len().min(60)].escape_ascii();
        println!("{title:<28} {:>10.1?}   {answer}", start.elapsed() / repeats);
    };

    let (key, value) = ("session:0123456789abcdef", "v".repeat(100));
    time("SET, 100 B", 2_000_000, &["SET", key, &value]);
    time("GET, 100 B", 2_000_000, &["GET", key]);
    for size in [50, 5000] {
        let fields: Vec<_> =
            (0..size).flat_map(|item| [format!("item{item}"), "1".into()]).collect();
        let words: Vec<_> = ["HSET", "bag"]
            .into_iter()
            .chain(fields.iter().map(|word| &**word))
            .chain(["gold", "5"])
            .collect();
        time(&format!("HSET of {size} fields"), 1, &words);
        time("  HGET of the last", 5_000_000 / size, &["HGET", "bag", "gold"]);
        time("  HINCRBY of the last", 5_000_000 / size, &["HINCRBY", "bag", "gold", "1"]);
        time("  a purchase by script", 5_000_000 / size, &["EVAL", PURCHASE, "1", "bag"]);
        time("  DEL", 1, &["DEL", "bag"]);
    }
    for runaway in [
        "while true do end",
        "while true do pcall(error) end",
        "local s = 'a' while true do s = s .. s end",
        "local s = ('a'):rep(4e6) while true do s:upper() end",
        "local s = ('a'):rep(2e6) while true do local t = s .. s end",
        "local s = ('a'):rep(4e6) while true do s.format('%q', s) end",
        "local s = ('1'):rep(6e4) while true do local n = s + s + s + s + s + s + s + s end",
        "return ('a'):rep(1000):find('.-.-.-.-.-b')",
        "while true do pcall(redis.call, 'nonesuch') end",
        "while true do redis.error_reply('') end",
    ] {
        println!("{runaway}");
        time("  stopped after", 3, &["EVAL", runaway, "1", "bag"]);
    }
}

//! Commands that run in slices, lazy trims and long strings give Redis's answers.

use stripewell_commands::{CommandSettings, RequestLimits};

use super::DifferentialPair;
use crate::fixture::TestClients;
use crate::host::SETTINGS;

const WRITES: &[&str] = &[
    "zunionstore Z 2 Z Z weights 0.5 -2",
    "zunionstore Z 3 Z S Z aggregate min",
    "zinterstore Z 2 Z Z aggregate max",
    "zinterstore Z 2 S Z weights inf 0",
    "zdiffstore Z 2 Z S",
    "zrangestore Z Z N -N",
    "zrangestore Z Z N0 N byscore rev",
    "zremrangebyrank Z N -N",
    "zremrangebyrank Z 0 N",
    "zremrangebyscore Z N +inf",
    "zpopmin Z N",
    "sunionstore S S S",
    "sinterstore S S S",
    "sdiffstore S S S",
    "copy Z Z replace",
    "copy S S",
    "copy H H replace",
    "copy L L replace",
    "lrem L 0 mN",
    "lrem L -1 mN",
    "linsert L before mN new",
    "pexpireat Z 4102444800000",
    "del Z S H L",
];
const READS: &[&str] = &[
    "zrange Z 0 -1 withscores",
    "zrevrange Z N -N",
    "zunion 2 Z Z withscores",
    "zinter 2 Z S",
    "zdiff 2 Z Z withscores",
    "zintercard 2 Z Z",
    "sintercard 2 S S limit N",
    "zmscore Z mN mN mN mN",
    "zrank Z mN",
    "zcard Z",
    "pexpiretime Z",
    "lrange L N -N",
    "lpos L mN",
    "lpos L mN rank -1 count 0 maxlen N00",
];
const UNORDERED_READS: &[&str] =
    &["smembers S", "sunion S S", "sinter S S", "sdiff S S", "hgetall H", "hkeys H", "hvals H"];

fn fill(template: &str, random: &mut fastrand::Rng) -> String {
    let word = |letter| match letter {
        'N' => random.u32(1..400).to_string(),
        'A'..='Z' => format!("{{t}}{letter}{}", random.u8(..3)),
        _ => letter.to_string(),
    };
    template.chars().map(word).collect()
}

/// Adds a few hundred members to a key. Some names are long enough to be abbreviated.
fn growth(random: &mut fastrand::Rng) -> String {
    let command = ["zadd Z", "zadd Z", "sadd S", "hset H", "rpush L"][random.usize(..5)];
    let mut line = fill(command, random);
    for _ in 0..random.usize(1..1500) {
        let (number, score) = (random.u32(..3000), random.u32(..500));
        let name =
            format!("m{number}{}", if number > 2700 { ":a name that is rather long" } else { "" });
        line += &match &command[..4] {
            "zadd" => format!(" {score} {name}"),
            "hset" => format!(" {name} {score}"),
            _ => format!(" {name}"),
        };
    }
    line
}

#[test]
fn commands_that_run_in_slices_match_redis() {
    for protocol in [2, 3] {
        let (mut pair, random) =
            (DifferentialPair::slicing(protocol), &mut fastrand::Rng::with_seed(protocol.into()));
        for round in 0..500 {
            pair.compare_line(&growth(random));
            for templates in [WRITES, READS, READS] {
                pair.compare_line(&fill(templates[random.usize(..templates.len())], random));
            }
            pair.compare_unordered(&fill(UNORDERED_READS[round % UNORDERED_READS.len()], random));
            if round % 10 == 0 {
                let kind = ["Z", "S", "H", "L"][round / 10 % 4];
                pair.restore_dump(&fill(kind, random), &fill(kind, random), random.usize(..2));
                pair.ours.check_lanes();
            }
        }
        assert_eq!(pair.ours.clients.held_bytes(), 0);
    }
}

impl DifferentialPair {
    /// A pair whose own side runs even small commands in slices.
    fn slicing(protocol: u8) -> Self {
        let mut pair = Self::new(protocol);
        let unix_us = pair.ours.host.unix_us;
        pair.ours =
            TestClients::with(CommandSettings { limits: RequestLimits::MINIATURE, ..SETTINGS });
        pair.ours.ask(&format!("hello {protocol}"));
        pair.ours.host.unix_us = unix_us;
        pair
    }

    /// Both restore what one of them has dumped.
    fn restore_dump(&mut self, from: &str, to: &str, dumper: usize) {
        let dumps = self.both(0, &vec![b"dump".into(), from.into()]);
        if let Some(payload) = super::parse(&dumps[dumper]).as_bytes() {
            self.compare(
                0,
                &[b"restore", to.as_bytes(), b"0", payload, b"replace"].map(Vec::from).into(),
            );
        }
    }
}

#[test]
fn long_reads_of_streams_match_redis() {
    const READS: &[&str] = &[
        "xrange X - +",
        "xrange X N N0 count N",
        "xrevrange X + N",
        "xread streams X X N 0",
        "xread count N block 1 streams X X X N0 N 0",
        "xpending X g",
    ];
    for protocol in [2, 3] {
        let (mut pair, random) =
            (DifferentialPair::slicing(protocol), &mut fastrand::Rng::with_seed(1));
        for id in 1..3000 {
            pair.compare_line(&fill(&format!("xadd X {id}-1 event N player mN"), random));
        }
        pair.compare_line("xgroup create {t}X0 g 0");
        pair.compare_line("xreadgroup group g c count 700 streams {t}X0 >");
        for round in 0..20 {
            READS.iter().for_each(|read| pair.compare_line(&fill(read, random)));
            pair.restore_dump(&format!("{{t}}X{}", round % 3), "{t}X2", round % 2);
        }
        assert_eq!(pair.ours.clients.held_bytes(), 0);
    }
}

#[test]
fn strings_of_megabytes_match_redis() {
    const COMMANDS: &[&str] = &[
        "setrange K N0000 text",
        "append K tail",
        "setbit K N00000 1",
        "bitfield K incrby u32 15999990 N",
        "getrange K 15990 N00",
        "bitcount K",
        "bitpos K 1 N000",
        "bitop xor K K K",
        "copy K K replace",
        "rename K K",
        "pexpireat K 4102444800000",
        "getdel K",
        "incr K",
        "type K",
    ];
    let (mut pair, random) = (DifferentialPair::new(2), &mut fastrand::Rng::with_seed(1));
    for round in 0..150 {
        // A key that has just been unlocked is left to its waiters for a moment.
        pair.ours.host.unix_us += 20_000;
        if round % 10 == 0 {
            let mut value = vec![
                0;
                [(1 << 20) - 2, 1 << 20, (1 << 20) + 1, 3_000_000, 8_000_000]
                    [round / 10 % 5]
            ];
            random.fill(&mut value);
            let mut request = Vec::new();
            resp::encode_request(
                &mut request,
                &[b"set", fill("K", random).as_bytes(), &value, b"keepttl"],
            );
            assert_eq!(pair.ours.exchange(0, &request), pair.redis.exchange(0, &request));
            pair.ours.check_lanes();
        }
        for template in
            [COMMANDS[random.usize(..COMMANDS.len())], "strlen K", "pexpiretime K", "get K"]
        {
            pair.compare_line(&fill(template, random));
        }
    }
}

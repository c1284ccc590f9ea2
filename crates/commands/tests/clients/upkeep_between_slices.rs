//! Every plan that runs in slices gives what the same command gives in one turn, whatever maintenance does
//! between its steps. The model is a node that is never maintained, and runs each command in a transaction, where
//! nothing is sliced. `differential` holds that to Redis.

use keyspace::{Keyspace, MaintenanceBacklog, MaintenanceState, Superblock};
use resp::{RespReply, encode_request};
use stripewell_commands::{CommandSettings, RequestLimits, StepResult};

use crate::clocks;
use crate::fixture::TestClients;
use crate::host::{HostFault, SETTINGS};

/// A capital letter stands for a key of that type, and `N` for a number.
const REQUESTS: &[&str] = &[
    "zunionstore Z 2 Z Z",
    "zunionstore Z 3 Z S Z weights 1 2 -1 aggregate max",
    "zinterstore Z 2 Z Z",
    "zdiffstore Z 2 Z Z",
    "zrangestore Z Z 3 -N",
    "zunion 2 Z Z withscores",
    "zinter 2 Z Z withscores",
    "zdiff 2 Z S withscores",
    "zintercard 2 Z Z",
    "zrange Z 0 -1 withscores",
    "zrevrange Z N -1",
    "zremrangebyscore Z N +inf",
    "sunionstore S S S",
    "sinterstore S S S",
    "sdiff S S",
    "smembers S",
    "hgetall H",
    "hkeys H",
    "hvals H",
    "lrange L 0 -1",
    "lpos L mN count 0",
    "lrem L 0 mN",
    "lrem L 0 common",
    "lrem L -N common",
    "linsert L before mN new",
    "xrange X - +",
    "xread streams X X 0 N",
    "copy Z Z replace",
    "copy S S replace",
    "copy H H replace",
    "copy L L replace",
    "copy X X replace",
    "dump Z",
    "dump S",
    "dump H",
    "dump L",
    "dump X",
];
const KEYS_OF_EACH_TYPE: u8 = 2;
const ROUNDS: usize = 6;

struct Trial {
    sliced: TestClients,
    model: TestClients,
    random: fastrand::Rng,
    maintenance: MaintenanceState,
}

#[test]
fn every_sliced_plan_is_right_whatever_maintenance_does_between_its_steps() {
    for (seed, template) in REQUESTS.repeat(ROUNDS).into_iter().enumerate() {
        let mut trial = Trial::new(seed as u64);
        let request = trial.fill(template);
        for key in request.split(' ').filter(|word| word.starts_with('{')) {
            trial.prepare(key);
        }
        trial.compare(&request);
    }
}

impl Trial {
    fn new(seed: u64) -> Self {
        // On this clock, every step is the last of its slice.
        let settings = CommandSettings { limits: RequestLimits::MINIATURE, ..SETTINGS };
        Self {
            sliced: TestClients::with_both(settings, clocks::stepping(2100, 0)),
            model: TestClients::new(),
            random: fastrand::Rng::with_seed(seed),
            maintenance: MaintenanceState::default(),
        }
    }

    fn fill(&mut self, template: &str) -> String {
        let word = |letter| match letter {
            'N' => self.random.u32(1..200).to_string(),
            'A'..='Z' => format!("{{t}}{letter}{}", self.random.u8(..KEYS_OF_EACH_TYPE)),
            _ => letter.to_string(),
        };
        template.chars().map(word).collect()
    }

    fn both(&mut self, line: &str) {
        assert_eq!(self.sliced.ask(line), self.model.ask(line), "{line:.60}");
    }

    /// Fills `key`, and leaves maintenance work that may change its form.
    fn prepare(&mut self, key: &str) {
        let count = self.random.usize(1100..1600);
        let random = &mut self.random;
        let mut names = Vec::from_iter((0..2000).map(|number| match number % 9 {
            0 => format!("m{number}:a-name-that-is-long-enough-to-be-abbreviated"),
            _ => format!("m{number}"),
        }));
        random.shuffle(&mut names);
        names.truncate(count);
        let kept = [random.usize(100..250), count / 2][usize::from(random.u8(..4) == 0)];
        let mut each = |words: &mut dyn FnMut(&str, u32) -> String| {
            String::from_iter(names.iter().map(|name| words(name, random.u32(..500))))
        };
        let lines = match &key[3..4] {
            "Z" => vec![
                format!("zadd {key}{}", each(&mut |name, score| format!(" {score} {name}"))),
                format!("zremrangebyrank {key} 0 -{kept}"),
            ],
            "S" => vec![format!("sadd {key} {}", names.join(" "))],
            "H" => vec![
                format!("hset {key}{}", each(&mut |name, value| format!(" {name} {value}"))),
                format!("hpexpire {key} 4 fields {} {}", count - kept, names[kept..].join(" ")),
                format!("hpexpire {key} 9 fields 20 {}", names[..20].join(" ")),
                format!("hpexpire {key} 900000 fields 20 {}", names[20..40].join(" ")),
            ],
            "L" => vec![format!(
                "rpush {key}{}",
                each(&mut |name, draw| format!(" {}", if draw < 200 { "common" } else { name }))
            )],
            _ => (1..400)
                .map(|id| format!("xadd {key} {id}-1 name {}", names[id]))
                .chain([
                    format!("xgroup create {key} workers 0"),
                    format!("xreadgroup group workers one count 300 streams {key} >"),
                ])
                .collect(),
        };
        // Its deletion leaves holes, so compaction moves the key's blocks.
        self.both(&format!("del {key}; setrange {{t}}filler 60000 x"));
        lines.iter().for_each(|line| self.both(line));
        self.both("del {t}filler");
        if self.random.u8(..10) == 0 {
            self.both(&format!("pexpire {key} 12"));
        }
    }

    fn compare(&mut self, line: &str) {
        let words = Vec::from_iter(line.split(' ').map(str::as_bytes));
        let reply = self.run_in_slices(&words);
        if let (b"dump", Some(payload)) = (words[0], parse(&reply).as_bytes()) {
            let restore: [&[u8]; 4] = [b"restore", b"{t}restored", b"0", payload];
            self.model.host.unix_us = self.sliced.host.unix_us;
            self.model.send(&[b"copy", words[1], b"{t}restored"]);
            self.model.ask("persist {t}restored");
            assert_eq!(self.run_in_slices(&restore), b"+OK\r\n", "{line}");
        } else {
            let is_unordered = matches!(words[0], [b's' | b'h', ..]);
            let expected = self.run_in_model(&words);
            assert_eq!(items(&reply, is_unordered), items(&expected, is_unordered), "{line}");
        }
        self.sliced.check_lanes();
        self.model.host.unix_us = self.sliced.host.unix_us;
        let keys = line.split(' ').filter(|word| word.starts_with('{'));
        for key in keys.chain(["{t}restored"]) {
            assert_eq!(contents(&mut self.sliced, key), contents(&mut self.model, key), "{line}");
        }
        assert_eq!(self.sliced.clients.held_bytes(), 0);
    }

    fn run_in_slices(&mut self, words: &[&[u8]]) -> Vec<u8> {
        let (mut request, mut reply) = (Vec::new(), Vec::new());
        encode_request(&mut request, words);
        // Until then maintenance takes single steps, so that it finishes its work in mid-request.
        let quiet_steps = self.random.usize(1..12);
        for step in 0.. {
            let TestClients { clients, host, ids } = &mut self.sliced;
            host.faults = match self.random.u8(..16) {
                0 => vec![HostFault::Wait],
                1 => vec![HostFault::AbsentAfter(self.random.u32(..40))],
                _ => Vec::new(),
            };
            if let StepResult::Answered { .. } = clients.step(ids[0], &request, host, &mut reply) {
                break;
            }
            host.unix_us += 1000;
            self.maintain(if step < quiet_steps { 1 } else { usize::MAX });
        }
        self.sliced.host.faults.clear();
        reply
    }

    /// The request's moment is that of its last step.
    fn run_in_model(&mut self, words: &[&[u8]]) -> Vec<u8> {
        self.model.host.unix_us = self.sliced.host.unix_us;
        self.model.ask("multi");
        self.model.send(words);
        self.model.exchange(0, b"exec\r\n").strip_prefix(b"*1\r\n").unwrap().to_vec()
    }

    fn maintain(&mut self, most_steps: usize) {
        let now_ms = self.sliced.host.unix_us / 1000;
        let memory = self.sliced.host.lanes.values_mut().next().unwrap();
        for _ in 0..most_steps {
            let Ok(superblock) = Superblock::read(memory.bytes()) else { return };
            let backlog = Keyspace::new(memory, superblock, now_ms).maintain(&mut self.maintenance);
            memory.commit();
            if backlog.unwrap() == MaintenanceBacklog::Clear {
                return;
            }
        }
    }
}

fn parse(reply: &[u8]) -> RespReply<'_> {
    RespReply::parse(reply).unwrap().unwrap().0
}

fn items(reply: &[u8], is_unordered: bool) -> Vec<String> {
    let reply = parse(reply);
    let items = reply.as_array().unwrap_or(std::slice::from_ref(&reply));
    let mut items = Vec::from_iter(items.iter().map(|item| format!("{item:?}")));
    if is_unordered {
        items.sort_unstable();
    }
    items
}

/// All that `key` holds, and when it expires.
fn contents(clients: &mut TestClients, key: &str) -> Vec<String> {
    let mut sorted = |read: &str| {
        let reply = clients.ask(&format!("{read} {key}"));
        let mut words = Vec::from_iter(reply.split(['[', ' ', ']']).map(str::to_owned));
        words.sort_unstable();
        words
    };
    let members = sorted("smembers");
    let fields = Vec::from_iter(sorted("hkeys").into_iter().filter(|it| it.starts_with('m')));
    let reads = [
        format!("pexpiretime {key}"),
        format!("zrange {key} 0 -1 withscores"),
        format!("hmget {key} none {}", fields.join(" ")),
        format!("hpexpiretime {key} fields {} none {}", fields.len() + 1, fields.join(" ")),
        format!("lrange {key} 0 -1"),
        format!("xrange {key} - +"),
        format!("xpending {key} workers"),
    ];
    [members, fields, reads.map(|read| clients.ask(&read)).into()].concat()
}

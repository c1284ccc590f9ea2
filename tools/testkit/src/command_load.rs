//! A load of any commands on one node, made from templates.
//!
//! A template is a request whose words are split at spaces. Some words stand for others:
//!
//! |word|stands for|
//! |---|---|
//! |`@`, or `@name`|the key that was drawn, or another key of its slot|
//! |`prefix#20`|the prefix and a random number under 20. In a fill, that is the member's number.|
//! |`*100`|100 random bytes, which do not compress|
//! |`ITEM`|a random item in JSON, of about 55 B|
//! |`SCRIPT`|the SHA-1 of the load's script|

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;

use crate::raw_client::{self, RawClient};
use crate::{ClusterClient, ClusterTarget, Slot, TEST_TIMEOUT};

/// A fill sends so many members in a request.
const MEMBERS_PER_REQUEST: usize = 200;
/// A fill reads its replies once it has sent this much.
const FILL_BATCH_BYTES: usize = 64 << 10;
const ITEMS: [&str; 7] =
    ["longsword", "bow", "amulet", "potion", "iron_ore", "chestplate", "scroll"];

/// Some keys of one shape.
#[derive(Clone, Copy)]
pub struct KeySet {
    /// No other set of the cluster may have it.
    pub name: &'static str,
    /// How many keys there are.
    pub keys: usize,
    /// The template of the request that fills a key, and that of the words which follow for each member.
    pub fill: (&'static str, &'static str),
    /// How many members each key has.
    pub members: usize,
    /// A script that the node is given, or nothing.
    pub script: &'static str,
}

/// A [`KeySet`] with no script.
pub const fn keys(
    name: &'static str,
    keys: usize,
    fill: (&'static str, &'static str),
    members: usize,
) -> KeySet {
    KeySet { name, keys, fill, members, script: "" }
}

/// Connections to the node that owns the first slot, and a set of keys that it has.
pub struct CommandLoad {
    connections: Vec<Connection>,
    keys: Vec<String>,
    script_sha: String,
    random: Rng,
}

struct Connection {
    allows_refusals: bool,
    socket: TcpStream,
    input: Vec<u8>,
}

impl CommandLoad {
    /// Connects to the cluster that has a node at `address`, and writes the keys.
    pub fn fill(address: &str, set: KeySet, connections: usize) -> Result<Self> {
        let routes = ClusterClient::new(&ClusterTarget::at(vec![address.into()]), TEST_TIMEOUT)
            .routes_at(address)?;
        let owner = routes.owner(Slot(0)).unwrap_or(address);
        let slots = Vec::from_iter(routes.slots_of(owner).iter());
        let key = |number: usize| {
            slots[number * 7919 % slots.len()].key(&format!("{}:{number}", set.name))
        };
        let connect = |_| {
            Ok(Connection {
                allows_refusals: false,
                socket: raw_client::connect(owner)?,
                input: Vec::new(),
            })
        };
        let mut load = Self {
            connections: (0..connections).map(connect).collect::<Result<_>>()?,
            keys: (0..set.keys).map(key).collect(),
            script_sha: RawClient::connect(owner)?
                .call(&["SCRIPT", "LOAD", set.script])?
                .accepted()?,
            random: Rng::new(),
        };
        let (mut batch, mut requests) = (Vec::new(), 0);
        let firsts = (0..set.members).step_by(MEMBERS_PER_REQUEST);
        let mut steps =
            (0..set.keys).flat_map(|key| firsts.clone().map(move |it| (key, it))).peekable();
        while let Some((key, first)) = steps.next() {
            let (head, member) = set.fill;
            let members = first..set.members.min(first + MEMBERS_PER_REQUEST);
            let words_of = |template: &'static str, number| {
                template.split_whitespace().map(move |it| (it, Some(number)))
            };
            if member.is_empty() {
                requests += members.len();
                members.for_each(|number| load.encode(key, words_of(head, number), &mut batch));
            } else {
                requests += 1;
                let words =
                    words_of(head, 0).chain(members.flat_map(|number| words_of(member, number)));
                load.encode(key, words, &mut batch);
            }
            if batch.len() >= FILL_BATCH_BYTES || steps.peek().is_none() {
                load.connections[0].socket.write_all(&std::mem::take(&mut batch))?;
                load.connections[0].read_replies(std::mem::take(&mut requests))?;
            }
        }
        Ok(load)
    }

    /// Keeps `depth` operations under way on each connection for so long, and returns how many have ended. An
    /// operation is the `templates` between the semicolons, for one key that is drawn at random. Any error fails it.
    pub fn run(&mut self, templates: &str, depth: usize, duration: Duration) -> Result<u64> {
        let requests =
            Vec::from_iter(templates.split(';').map(|it| Vec::from_iter(it.split_whitespace())));
        let (end, count, mut batch) =
            (Instant::now() + duration, self.connections.len(), Vec::new());
        let (mut sent, mut answered) = (0, 0);
        loop {
            let is_running = sent < count || Instant::now() < end;
            if !is_running || sent == answered + count {
                self.connections[answered % count].read_replies(depth * requests.len())?;
                answered += 1;
            }
            if is_running {
                for _ in 0..depth {
                    let key = self.random.usize(..self.keys.len());
                    for words in &requests {
                        self.encode(key, words.iter().map(|&word| (word, None)), &mut batch);
                    }
                }
                self.connections[sent % count].socket.write_all(&batch)?;
                batch.clear();
                sent += 1;
            } else if answered == sent {
                return Ok((sent * depth) as u64);
            }
        }
    }

    /// From now on, a request may be refused as a busy node refuses it.
    pub fn allow_refusals(&mut self) {
        self.connections.iter_mut().for_each(|it| it.allows_refusals = true);
    }

    /// Appends a request. Each word of its template comes with the number for a `#`, unless that is random.
    fn encode<'t>(
        &mut self,
        key: usize,
        template: impl Iterator<Item = (&'t str, Option<usize>)>,
        out: &mut Vec<u8>,
    ) {
        let random = &mut self.random;
        let expand = |(word, number): (&str, Option<usize>)| -> Vec<u8> {
            if let Some(suffix) = word.strip_prefix('@') {
                [self.keys[key].as_bytes(), suffix.as_bytes()].concat()
            } else if let Some((prefix, Ok(bound))) =
                word.split_once('#').map(|it| (it.0, it.1.parse::<usize>()))
            {
                format!("{prefix}{}", number.unwrap_or_else(|| random.usize(..bound))).into()
            } else if let Some(Ok(length)) = word.strip_prefix('*').map(str::parse) {
                let mut bytes = vec![0; length];
                random.fill(&mut bytes);
                bytes
            } else if word == "ITEM" {
                let (name, count, id) =
                    (ITEMS[random.usize(..ITEMS.len())], random.u8(1..100), random.u64(..));
                format!(r#"{{"item":"{name}","count":{count},"id":"{id:016x}"}}"#).into()
            } else if word == "SCRIPT" {
                self.script_sha.clone().into()
            } else {
                word.into()
            }
        };
        resp::encode_request(out, &Vec::from_iter(template.map(expand)));
    }
}

const REFUSALS: [&str; 3] = ["OVERLOADED", "TRYAGAIN", "EXECABORT"];

impl Connection {
    /// Reads so many replies, and fails if any is an error or holds one. It builds nothing, to keep up with a node.
    fn read_replies(&mut self, mut values: usize) -> Result<()> {
        let mut at = 0;
        while values > 0 {
            let rest = self.input.get(at..).unwrap_or_default();
            let Some(length) = rest.iter().position(|&byte| byte == b'\n') else {
                self.read_more()?;
                continue;
            };
            let (kind, line) = (rest[0], &rest[1..length - 1]);
            let is_refusal = || REFUSALS.iter().any(|code| line.starts_with(code.as_bytes()));
            ensure!(
                kind != b'-' || (self.allows_refusals && is_refusal()),
                "the reply is the error {}",
                line.escape_ascii()
            );
            at += length + 1;
            values -= 1;
            match (kind, resp::parse_integer(line)) {
                (b'$', Some(bytes @ 0..)) => at += bytes as usize + 2,
                (b'*', Some(elements @ 0..)) => values += elements as usize,
                _ => {}
            }
        }
        while self.input.len() < at {
            self.read_more()?;
        }
        self.input.drain(..at);
        Ok(())
    }

    fn read_more(&mut self) -> Result<()> {
        let mut chunk = [0; 32 << 10];
        let length = match self.socket.read(&mut chunk) {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => return Ok(()),
            outcome => outcome?,
        };
        ensure!(length > 0, "the node hung up");
        self.input.extend_from_slice(&chunk[..length]);
        Ok(())
    }
}

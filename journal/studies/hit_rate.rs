//! Compares the hit rate of a full cache with Valkey's, for the same number of keys and the same Zipf requests.
//!
//!     rustc -O --edition 2024 journal/studies/hit_rate.rs
//!     ./hit_rate STRIPEWELL 'FLAGS OF UP' VALUE_BYTES KEYS REQUESTS EXPONENT
//!
//! Each request is a `GET`, and a `SET` after a miss. Every value that comes back is checked. The first half of the
//! requests warms up. Stripewell runs first. Valkey, which must be on the `PATH`, then gets the memory for as many keys.
//! It knows idle times only to the second, so it is held to the same rate.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

const PORT: u16 = 27000;
const VALKEY_PORT: u16 = 27500;
const BATCH: usize = 500;

fn mix(mut state: u64) -> u64 {
    state = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    state = (state ^ (state >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    state ^ (state >> 31)
}

fn name_of(key: u32) -> Vec<u8> {
    format!("page:{key:08}").into_bytes()
}

/// It does not compress.
fn value_of(key: u32, bytes: usize) -> Vec<u8> {
    (0..)
        .flat_map(|word: u64| mix((u64::from(key) << 20) + word + 1).to_le_bytes())
        .take(bytes)
        .collect()
}

fn slot_of(name: &[u8]) -> usize {
    let shift = |crc: u16, _| if crc & 0x8000 == 0 { crc << 1 } else { (crc << 1) ^ 0x1021 };
    usize::from(
        name.iter().fold(0, |crc, &byte| (0..8).fold(crc ^ (u16::from(byte) << 8), shift)) % 16384,
    )
}

struct Server {
    socket: BufReader<TcpStream>,
    output: Vec<u8>,
}

impl Server {
    fn connect(port: u16) -> Option<Self> {
        let socket = TcpStream::connect(("127.0.0.1", port)).ok()?;
        socket.set_nodelay(true).ok()?;
        Some(Self { socket: BufReader::with_capacity(1 << 16, socket), output: Vec::new() })
    }

    fn queue(&mut self, words: &[&[u8]]) {
        write!(self.output, "*{}\r\n", words.len()).unwrap();
        for word in words {
            write!(self.output, "${}\r\n", word.len()).unwrap();
            self.output.extend([word, &b"\r\n"[..]].concat());
        }
    }

    fn flush(&mut self) {
        self.socket.get_mut().write_all(&std::mem::take(&mut self.output)).unwrap();
    }

    /// A bulk string, or the whole line of a status or an error.
    fn read(&mut self) -> Option<Vec<u8>> {
        let mut line = String::new();
        self.socket.read_line(&mut line).unwrap();
        let Some(length) = line.strip_prefix('$') else { return Some(line.trim().into()) };
        let mut value = vec![0; length.trim().parse::<usize>().ok()? + 2];
        self.socket.read_exact(&mut value).unwrap();
        value.truncate(value.len() - 2);
        Some(value)
    }

    fn call(&mut self, line: &str) -> String {
        self.queue(&Vec::from_iter(line.split(' ').map(str::as_bytes)));
        self.flush();
        String::from_utf8(self.read().unwrap()).unwrap()
    }

    fn figure(&mut self, section: &str, label: &str) -> usize {
        let info = self.call(&format!("INFO {section}"));
        let digits = |rest: &str| rest.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok();
        info.split_once(label).and_then(|(_, rest)| digits(rest)).unwrap_or(0)
    }
}

/// A cluster whose slots stay where they are, or a single server.
struct Store {
    servers: Vec<Server>,
    owners: Vec<usize>,
    value_bytes: usize,
}

impl Store {
    fn connect(port: u16, value_bytes: usize) -> Option<Self> {
        let mut first = Server::connect(port)?;
        if port == VALKEY_PORT {
            return Some(Self { servers: vec![first], owners: vec![0; 16384], value_bytes });
        }
        let mut store = Self { servers: Vec::new(), owners: vec![usize::MAX; 16384], value_bytes };
        for line in first.call("CLUSTER NODES").lines() {
            let words = Vec::from_iter(line.split(' '));
            for range in words.get(8..)? {
                let (first, last) = range.split_once('-').unwrap_or((range, range));
                store.owners[first.parse().ok()?..=last.parse().ok()?].fill(store.servers.len());
            }
            store.servers.push(Server::connect(words[1].split([':', '@']).nth(1)?.parse().ok()?)?);
        }
        (!store.owners.contains(&usize::MAX)).then_some(store)
    }

    fn run(&mut self, keys: &[u32], sets: bool) -> Vec<Option<Vec<u8>>> {
        let mut owners = Vec::new();
        for &key in keys {
            let name = name_of(key);
            owners.push(self.owners[slot_of(&name)]);
            let server = &mut self.servers[owners[owners.len() - 1]];
            if sets {
                server.queue(&[b"SET", &name, &value_of(key, self.value_bytes), b"EX", b"86400"]);
            } else {
                server.queue(&[b"GET", &name]);
            }
        }
        self.servers.iter_mut().for_each(Server::flush);
        owners.into_iter().map(|owner| self.servers[owner].read()).collect()
    }

    /// Prints the hit rate. Returns how many keys the store has held, and how long it has taken.
    fn play(&mut self, name: &str, trace: &[u32], least_time: Duration) -> (usize, Duration) {
        let (began, mut hits, mut refused, mut counts) = (Instant::now(), 0, 0, Vec::new());
        let batches = trace.len() / BATCH;
        for (index, batch) in trace.chunks_exact(BATCH).enumerate() {
            sleep(
                least_time.mul_f64(index as f64 / batches as f64).saturating_sub(began.elapsed()),
            );
            let mut missed = BTreeSet::new();
            for (&key, value) in batch.iter().zip(self.run(batch, false)) {
                match value {
                    Some(value) => assert!(
                        value == value_of(key, self.value_bytes),
                        "{}",
                        value.escape_ascii()
                    ),
                    None => _ = missed.insert(key),
                }
            }
            let replies = self.run(&Vec::from_iter(missed), true);
            refused += replies.iter().filter(|it| it.as_deref() != Some(b"+OK")).count();
            if index >= batches / 2 {
                hits += BATCH - replies.len();
                if index % 200 == 0 {
                    counts.push(
                        self.servers
                            .iter_mut()
                            .map(|it| it.figure("keyspace", "keys="))
                            .sum::<usize>(),
                    );
                }
            }
        }
        let (keys, took) = (counts.iter().sum::<usize>() / counts.len(), began.elapsed());
        let evicted: usize =
            self.servers.iter_mut().map(|it| it.figure("stats", "evicted_keys:")).sum();
        let percent = 200.0 * hits as f64 / trace.len() as f64;
        println!(
            "{name}: {percent:.2}% with {keys} keys; {evicted} evicted, {refused} refused, in {took:.0?}"
        );
        (keys, took)
    }
}

/// To drop this stops the process.
struct Process(Child);

impl Process {
    fn start(command: &mut Command, port: u16, value_bytes: usize) -> (Self, Store) {
        let process = Self(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        let mut tries = (0..60).inspect(|_| sleep(Duration::from_secs(2)));
        (process, tries.find_map(|_| Store::connect(port, value_bytes)).expect("nothing serves"))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = Command::new("kill").arg(self.0.id().to_string()).status();
        _ = self.0.wait();
    }
}

/// The hit rate of a cache that evicts the key which was used, or else stored, longest ago.
fn ideal_percent(trace: &[u32], keys: usize, capacity: usize, follows_use: bool) -> f64 {
    let (mut times, mut by_time, mut hits) = (vec![None; keys], BTreeMap::new(), 0);
    for (time, &key) in trace.iter().enumerate() {
        let former = times[key as usize];
        hits += usize::from(former.is_some() && (time >= trace.len() / 2));
        if former.is_none() || follows_use {
            former.map(|it| by_time.remove(&it));
            times[key as usize] = Some(time);
            by_time.insert(time, key);
        }
        if by_time.len() > capacity {
            times[by_time.pop_first().unwrap().1 as usize] = None;
        }
    }
    200.0 * hits as f64 / trace.len() as f64
}

fn main() {
    let args = Vec::from_iter(std::env::args());
    let [value_bytes, keys, requests] =
        [3, 4, 5].map(|index| args[index].parse::<usize>().unwrap());
    let (exponent, mut total) = (args[6].parse::<f64>().unwrap(), 0.0);
    let weights = Vec::from_iter((1..=keys).map(|rank| {
        total += (rank as f64).powf(-exponent);
        total
    }));
    let seed = mix(std::process::id().into());
    let draw = |index| mix(seed.wrapping_add(index as u64)) as f64 / u64::MAX as f64 * total;
    let trace = Vec::from_iter(
        (0..requests).map(draw).map(|point| weights.partition_point(|it| *it < point) as u32),
    );

    let mut up = Command::new(&args[1]);
    up.args(["up", "--port", &PORT.to_string()]).args(args[2].split(' '));
    let (process, mut store) = Process::start(&mut up, PORT, value_bytes);
    assert_eq!(store.servers[0].call("CONFIG SET maxmemory-policy volatile-lru"), "+OK");
    let (held, took) = store.play("Stripewell", &trace, Duration::ZERO);
    drop(process);

    let mut valkey = Command::new("valkey-server");
    valkey.args(["--bind", "127.0.0.1", "--port", &VALKEY_PORT.to_string(), "--save", ""]);
    let (_process, mut store) = Process::start(&mut valkey, VALKEY_PORT, value_bytes);
    Vec::from_iter(0..held as u32).chunks(BATCH).for_each(|batch| _ = store.run(batch, true));
    let server = &mut store.servers[0];
    let used = server.figure("memory", "used_memory:");
    server.call("FLUSHALL SYNC");
    assert_eq!(
        server.call(&format!("CONFIG SET maxmemory {used} maxmemory-policy volatile-lru")),
        "+OK"
    );
    store.play("Valkey", &trace, took);
    let [by_use, by_age] =
        [true, false].map(|follows_use| ideal_percent(&trace, keys, held, follows_use));
    println!("an exact LRU: {by_use:.2}%; first in, first out: {by_age:.2}%");
}

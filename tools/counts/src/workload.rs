//! The data and the requests that are counted. Every answer is checked.

use std::hint::black_box;
use std::time::Duration;

use anyhow::ensure;
use records::RecordShape;
use serde::{Deserialize, Serialize};
use stripe::Geometry;

use crate::crowd::{Crowd, READ_PERCENT};
use crate::inventories::{Inventories, InventoryRequest};
use crate::nodes::{Nodes, PARITIES, SHORT_LANES, Tally};

const KEYS: usize = 8_000;
const FIELDS_PER_HASH: usize = 10;
/// How many requests are counted in each case.
pub const REQUESTS: usize = 8_000;
const TIMED_ROUNDS: usize = 41;
/// Another thread gives the lanes their huge pages.
const TIME_TO_COLLAPSE: Duration = Duration::from_secs(2);
const DEPTHS: [usize; 2] = [1, 16];
const TICKET_CLIENTS: u64 = 1_000;
/// A gateway still waits for the requests of so long a time.
const WINDOW_US: u64 = 2_000;
const TIME_PER_REQUEST: Duration = Duration::from_micros(10);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Dataset {
    /// Values of 128 B to 4 KB that do not compress.
    Strings,
    /// Records in JSON, which do.
    Compressed,
    /// Hashes of ten fields, of 20 B to 200 B each.
    Hashes,
    /// Values of 256 B, which are written with tickets and without.
    Tickets,
    /// Hashes of twenty fields, which compress.
    Inventories,
    /// The strings again, for a crowd. Its depth is the number of connections whose requests arrive together.
    Crowd,
}

#[derive(Clone, Copy)]
enum Request {
    Get,
    /// `SET` with `EX`.
    Set,
    /// The same with a ticket from one of many clients, each of which waits for nothing else.
    SetOnce,
    /// The same from a gateway, which has many requests under way.
    SetOnceInWindow,
    Expire,
    Hget,
    Hset,
    Inventory(InventoryRequest),
    /// A `GET` or a `SET`, each on another connection.
    FromCrowd,
}

/// One kind of request at one depth of pipeline.
#[derive(Serialize, Deserialize)]
pub struct Case {
    pub name: String,
    pub tally: Tally,
}

impl Dataset {
    /// The request that writes a value, and those to count.
    fn requests(self) -> (Request, &'static [(&'static str, Request)]) {
        use Request::*;
        match self {
            Self::Strings => (Set, &[("GET", Get), ("SET EX", Set), ("EXPIRE", Expire)]),
            Self::Compressed => (Set, &[("GET compressed", Get), ("SET EX compressed", Set)]),
            Self::Crowd => (Set, &[("4,000 clients", FromCrowd)]),
            Self::Hashes => (Hset, &[("HGET", Hget), ("HSET", Hset)]),
            Self::Inventories => (
                Inventory(InventoryRequest::Fill),
                &[
                    ("HINCRBY compressed", Inventory(InventoryRequest::AddGold)),
                    ("HSET compressed", Inventory(InventoryRequest::ReplaceItem)),
                    ("script of 3 calls", Inventory(InventoryRequest::Purchase)),
                    ("MULTI of 2 writes", Inventory(InventoryRequest::Trade)),
                ],
            ),
            Self::Tickets => (
                Set,
                &[
                    ("SET 256 B", Set),
                    ("ONCE SET 256 B", SetOnce),
                    ("ONCE SET in a window", SetOnceInWindow),
                ],
            ),
        }
    }
}

/// Loads `dataset`, and runs each of its cases.
pub fn run(dataset: Dataset) -> anyhow::Result<Vec<Case>> {
    let folder = tempfile::tempdir()?;
    let mut client = Client::load(dataset, Nodes::form(folder.path(), SHORT_LANES)?, KEYS)?;
    let mut cases = Vec::new();
    for &(name, request) in dataset.requests().1 {
        for depth in DEPTHS {
            // The background work that earlier requests have left is not this case's.
            client.nodes.idle(Duration::from_millis(500));
            client.nodes.tally = Some(Tally::default());
            client.send_at_random(request, depth, REQUESTS);
            end_of_case();
            let tally = client.nodes.tally.take().expect("it was set above");
            cases.push(Case { name: format!("{name}, {depth} deep"), tally });
        }
    }
    Ok(cases)
}

/// Times each of `dataset`'s cases 16 deep, on so many `keys` that they do not fit in the processor's caches.
pub fn time(dataset: Dataset, keys: usize) -> anyhow::Result<()> {
    let folder = testkit::tmpfs_dir()?;
    let mut client = Client::load(dataset, Nodes::form(folder.path(), Geometry::REAL)?, keys)?;
    client.nodes.idle(Duration::from_secs(10));
    std::thread::sleep(TIME_TO_COLLAPSE);
    for &(name, request) in dataset.requests().1 {
        let mut rounds = Vec::new();
        for _ in 0..TIMED_ROUNDS {
            client.nodes.times = Some(Default::default());
            client.send_at_random(request, 16, REQUESTS);
            rounds.push(client.nodes.times.take().expect("it was set above"));
        }
        let [owner_us, parities_us] = [0, 1].map(|role| {
            rounds.sort_unstable_by_key(|times| times[role]);
            rounds[TIMED_ROUNDS / 2][role].as_secs_f64() * 1e6 / REQUESTS as f64
        });
        let parity_us = parities_us / PARITIES.len() as f64;
        println!("{name:20} {owner_us:5.2} µs at the owner, {parity_us:5.2} at each parity");
    }
    Ok(())
}

/// Callgrind writes out its counts after each call of this function.
#[inline(never)]
fn end_of_case() {
    black_box("end");
}

struct Client {
    dataset: Dataset,
    nodes: Nodes,
    random: fastrand::Rng,
    /// The value of each key, or of each field.
    values: Vec<Vec<u8>>,
    inventories: Inventories,
    crowd: Option<Crowd>,
    last_ticket_number: u64,
}

impl Client {
    fn load(dataset: Dataset, mut nodes: Nodes, keys: usize) -> anyhow::Result<Self> {
        let (random, values) = (fastrand::Rng::with_seed(1), vec![Vec::new(); keys]);
        let inventories = Inventories::default();
        let crowd = (dataset == Dataset::Crowd).then(|| Crowd::connect(&mut nodes));
        let mut client =
            Self { dataset, nodes, random, values, inventories, crowd, last_ticket_number: 0 };
        let (write, _) = dataset.requests();
        client.send(write, 16, 0..keys);
        // Dictionaries are trained meanwhile, and the rewrites leave the heap with its usual holes.
        for _ in 0..4 {
            client.nodes.idle(Duration::from_secs(1));
            client.send_at_random(write, 16, keys / 2);
        }
        if dataset == Dataset::Tickets {
            // The tables of receipts grow to their lasting size.
            client.send_at_random(Request::SetOnce, 16, 2 * REQUESTS);
        }
        let stats = client.nodes.owner().stats();
        let is_compressed = stats.compression.saved_bytes > stats.memory.raw / 3;
        ensure!(
            is_compressed == matches!(dataset, Dataset::Compressed | Dataset::Inventories),
            "{:?}",
            stats.compression
        );

        Ok(client)
    }

    fn send_at_random(&mut self, request: Request, depth: usize, count: usize) {
        let (mut random, keys) = (self.random.fork(), self.values.len() as u32);
        self.send(request, depth, (0..count).map(|_| random.u32(..keys) as usize));
    }

    fn send(&mut self, request: Request, depth: usize, items: impl Iterator<Item = usize>) {
        for pipeline in items.collect::<Vec<_>>().chunks(depth) {
            if let Request::FromCrowd = request {
                self.send_from_crowd(pipeline);
                continue;
            }
            let (mut requests, mut replies) = (Vec::new(), Vec::new());
            for &item in pipeline {
                self.encode(request, item, &mut requests, &mut replies);
            }
            self.nodes.advance(TIME_PER_REQUEST * depth as u32);
            self.nodes.exchange(&requests, &replies);
        }
    }

    fn send_from_crowd(&mut self, items: &[usize]) {
        let mut calls = vec![[Vec::new(), Vec::new()]; items.len()];
        for (&item, [requests, replies]) in items.iter().zip(&mut calls) {
            // Two connections' requests have no order, so they may share a key only if both read it.
            let is_shared = items.iter().filter(|&&other| other == item).count() > 1;
            let is_read = is_shared || (self.random.u32(..100) < READ_PERCENT);
            self.encode(if is_read { Request::Get } else { Request::Set }, item, requests, replies);
        }
        self.nodes.advance(TIME_PER_REQUEST * items.len() as u32);
        self.crowd.as_mut().expect("its dataset has one").exchange(&mut self.nodes, &calls);
    }

    /// Appends a request for one key or field, and the reply that it must get.
    fn encode(
        &mut self,
        request: Request,
        item: usize,
        requests: &mut Vec<u8>,
        replies: &mut Vec<u8>,
    ) {
        if let Request::Inventory(request) = request {
            return self.inventories.encode((request, item), &mut self.random, requests, replies);
        }
        let is_new = self.values[item].is_empty();
        if !matches!(request, Request::Get | Request::Expire | Request::Hget) {
            self.values[item] = self.new_value();
        }
        let ticket = self.ticket_for(request);
        let value = &self.values[item][..];
        let names = [
            format!("session:{item:016}"),
            format!("inventory:{:014}", item / FIELDS_PER_HASH),
            format!("slot:{}", item % FIELDS_PER_HASH),
        ];
        let [key, hash, field] = names.each_ref().map(|name| name.as_bytes());
        let bulk = || [format!("${}\r\n", value.len()).as_bytes(), value, b"\r\n"].concat();
        let (words, reply): (&[&[u8]], _) = match request {
            Request::Get => (&[b"GET", key], bulk()),
            Request::Set => (&[b"SET", key, value, b"EX", b"3600"], b"+OK\r\n".into()),
            Request::SetOnce | Request::SetOnceInWindow => (
                &[b"ONCE", ticket.as_bytes(), b"SET", key, value, b"EX", b"3600"],
                b"+OK\r\n".into(),
            ),
            Request::Expire => (&[b"EXPIRE", key, b"7200"], b":1\r\n".into()),
            Request::Inventory(_) => unreachable!("it has been encoded above"),
            Request::FromCrowd => unreachable!("it is sent as a read or a write"),
            Request::Hget => (&[b"HGET", hash, field], bulk()),
            Request::Hset => {
                (&[b"HSET", hash, field, value], format!(":{}\r\n", u8::from(is_new)).into())
            }
        };
        resp::encode_request(requests, words);
        replies.extend(reply);
    }

    fn ticket_for(&mut self, request: Request) -> String {
        let (client, window_us) = match request {
            Request::SetOnce => (self.random.u64(1..=TICKET_CLIENTS), 0),
            Request::SetOnceInWindow => (0, WINDOW_US),
            _ => return String::new(),
        };
        self.last_ticket_number = self.nodes.unix_us().max(self.last_ticket_number + 1);
        let number = self.last_ticket_number;
        format!("{:x}.{number:x}.{:x}.0", !client, number - window_us)
    }

    fn new_value(&mut self) -> Vec<u8> {
        let length = match self.dataset {
            Dataset::Compressed => {
                let shape = RecordShape::JSON[usize::from(self.random.bool())];
                return shape.generate(0, self.random.u64(..));
            }
            // As many in each doubling of the size.
            Dataset::Strings | Dataset::Crowd => self.random.u32(128..256) << self.random.u32(0..5),
            Dataset::Tickets => 256,
            Dataset::Hashes | Dataset::Inventories => self.random.u32(20..=200),
        };
        let mut value = vec![0; length as usize];
        self.random.fill(&mut value);
        value
    }
}

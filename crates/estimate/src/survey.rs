//! Reads a sample of the keys of every master, with commands that each take little of its time.
//!
//! Keys come from `RANDOMKEY`. The start of a `SCAN` would be no fair sample, since newer servers scan
//! slot by slot, and hash tags put similar keys in one slot. But a master that has no more keys than its
//! share of the sample is scanned to the end, which leaves nothing to chance.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, bail};
use indicatif::{ProgressBar, ProgressFinish};
use keyspace::{HashField, MAX_STRING_BYTES, StreamEntry, StreamId, StreamValue, Value};
use resp::RespReply;
use runtime::resp_stream::{Command, command};
use tokio::time::{Instant, sleep_until};

use crate::EstimateArgs;
use crate::connection::ServerConnection;
use crate::footprint::SOME_EXPIRY_MS;

/// How many keys are asked about in one round trip.
const BATCH_KEYS: usize = 16;
/// A collection is judged by about this many members, beside which its fixed costs are small.
const SAMPLED_MEMBERS: usize = 2_000;
/// Sampling stops early once it holds this much, so that large values cannot exhaust our memory.
const MAX_SAMPLE_BYTES: usize = 256 << 20;
const BYTES_PER_KEY_OF_RATE: usize = 10_000;

#[derive(Default)]
pub struct Survey {
    pub masters: usize,
    /// How many keys database 0 has, and how many the others have.
    pub keys: u64,
    pub keys_in_other_databases: u64,
    /// What the masters say that they use: in all, and for keys and values alone.
    pub used_bytes: u64,
    pub dataset_bytes: u64,
    pub samples: Vec<SampledKey>,
    /// Whether any master's keys were chosen at random, rather than all read.
    pub is_random: bool,
}

pub struct SampledKey {
    pub name: Vec<u8>,
    /// The server's name for the type.
    pub kind: String,
    pub has_expiry: bool,
    /// What `MEMORY USAGE` says of the key.
    pub used_bytes: u64,
    /// How many of its master's keys this one stands for.
    pub weight: f64,
    /// The string or some of the members, or else why Stripewell cannot hold the key.
    pub value: Result<Value, String>,
    /// How many times as large as `value` the whole value is.
    pub scale: f64,
}

/// Delays reading, to stay within a rate.
struct RateLimiter {
    keys_per_s: usize,
    next: Instant,
}

impl RateLimiter {
    async fn wait_after(&mut self, keys: usize, bytes: usize) {
        let cost = keys as f64 + bytes as f64 / BYTES_PER_KEY_OF_RATE as f64;
        self.next =
            Instant::now().max(self.next + Duration::from_secs_f64(cost / self.keys_per_s as f64));
        sleep_until(self.next).await;
    }
}

pub async fn survey(args: &EstimateArgs) -> anyhow::Result<Survey> {
    let credentials = args.auth.load()?;
    let connect = |address| ServerConnection::open(address, &args.user, &credentials);
    let addresses = masters(&mut connect(&args.at).await?).await?;
    let mut survey = Survey { masters: addresses.len(), ..Survey::default() };
    let mut key_counts = Vec::new();
    for address in &addresses {
        key_counts.push(survey.add_totals(&mut connect(address).await?).await?);
    }

    let wanted = survey.keys.min(args.samples as u64);
    let progress = ProgressBar::new(wanted).with_finish(ProgressFinish::AndClear);
    let mut limiter = RateLimiter { keys_per_s: args.rate, next: Instant::now() };
    for (address, keys) in addresses.iter().zip(key_counts).filter(|(_, keys)| *keys > 0) {
        let share = keys as f64 / survey.keys as f64;
        let (mut server, wanted) = (connect(address).await?, (wanted as f64 * share).ceil());
        let is_random = wanted < keys as f64;
        let names = match is_random {
            true => random_keys(&mut server, wanted as usize, &mut limiter).await?,
            false => all_keys(&mut server).await?,
        };
        let (mut samples, mut held_bytes) = (Vec::new(), 0);
        for batch in names.chunks(BATCH_KEYS) {
            if held_bytes as f64 > MAX_SAMPLE_BYTES as f64 * share {
                survey.is_random = true;
                break;
            }
            let read = read_keys(&mut server, batch).await?;
            let bytes = read.iter().flat_map(|it| &it.value).map(Value::raw_bytes).sum();
            held_bytes += bytes;
            samples.extend(read);
            progress.inc(batch.len() as u64);
            limiter.wait_after(batch.len(), bytes).await;
        }
        let weight = keys as f64 / samples.len() as f64;
        survey.samples.extend(samples.into_iter().map(|sample| SampledKey { weight, ..sample }));
        survey.is_random |= is_random;
    }
    Ok(survey)
}

/// The masters of the server's cluster, or else the server alone.
async fn masters(server: &mut ServerConnection) -> anyhow::Result<BTreeSet<String>> {
    let asked = server.address.clone();
    let master_of = |range: &RespReply| {
        let [host, port, ..] = range.as_array()?.get(2)?.as_array()? else { return None };
        let host = match host.as_bytes() {
            None | Some(b"") => asked.rsplit_once(':')?.0,
            Some(host) => str::from_utf8(host).ok()?,
        };
        let is_bare_ipv6 = host.contains(':') && !host.starts_with('[');
        let port = port.as_integer()?;
        Some(if is_bare_ipv6 { format!("[{host}]:{port}") } else { format!("{host}:{port}") })
    };
    match &server.exchange(&[command("CLUSTER SLOTS")]).await?[0] {
        RespReply::Array(ranges) if !ranges.is_empty() => {
            ranges.iter().map(master_of).collect::<Option<_>>().context("its slots make no sense")
        }
        RespReply::Error(error) if error.starts_with(b"NOPERM") => Err(refusal(error)),
        _ => Ok([asked.clone()].into()),
    }
}

impl Survey {
    /// Returns how many keys the server has in database 0.
    async fn add_totals(&mut self, server: &mut ServerConnection) -> anyhow::Result<u64> {
        let replies =
            server.exchange(&["DBSIZE", "INFO memory", "INFO keyspace"].map(command)).await?;
        let keys = match replies[0] {
            RespReply::Integer(keys) => keys as u64,
            RespReply::Error(error) => return Err(refusal(error)),
            _ => bail!("the reply to DBSIZE is no number"),
        };
        let lines =
            replies.iter().flat_map(|it| str::from_utf8(it.as_bytes()?).ok()).flat_map(str::lines);
        let fields: BTreeMap<_, _> = lines.filter_map(|line| line.split_once(':')).collect();
        let number = |name| fields.get(name).and_then(|text| text.parse().ok()).unwrap_or(0);
        let others = fields.iter().filter(|(name, _)| name.starts_with("db") && **name != "db0");
        let count_in =
            |text: &str| text.strip_prefix("keys=")?.split(',').next()?.parse::<u64>().ok();
        self.keys += keys;
        self.keys_in_other_databases += others.filter_map(|(_, text)| count_in(text)).sum::<u64>();
        self.used_bytes += number("used_memory");
        self.dataset_bytes += number("used_memory_dataset");
        Ok(keys)
    }
}

async fn random_keys(
    server: &mut ServerConnection,
    count: usize,
    limiter: &mut RateLimiter,
) -> anyhow::Result<Vec<Vec<u8>>> {
    let mut names = Vec::new();
    for start in (0..count).step_by(BATCH_KEYS) {
        let commands = vec![command("RANDOMKEY"); BATCH_KEYS.min(count - start)];
        for reply in server.exchange(&commands).await? {
            names.extend(checked(&reply)?.as_bytes().map(Vec::from));
        }
        limiter.wait_after(commands.len() / 4, 0).await;
    }
    Ok(names)
}

async fn all_keys(server: &mut ServerConnection) -> anyhow::Result<Vec<Vec<u8>>> {
    let (mut names, mut cursor) = (BTreeSet::new(), b"0".to_vec());
    loop {
        let replies =
            server.exchange(&[vec!["SCAN".into(), cursor, "COUNT".into(), "100".into()]]).await?;
        let (next, items) = scan_reply(checked(&replies[0])?).context("its SCAN makes no sense")?;
        names.extend(items);
        if next == b"0" {
            return Ok(names.into_iter().collect());
        }
        cursor = next;
    }
}

/// Reads what it can of each key. One that has gone or moved meanwhile is left out.
async fn read_keys(
    server: &mut ServerConnection,
    names: &[Vec<u8>],
) -> anyhow::Result<Vec<SampledKey>> {
    let questions = |name| ["TYPE", "PTTL", "MEMORY USAGE"].map(|line| on_key(line, name, ""));
    let commands: Vec<_> = names.iter().flat_map(|name| questions(name)).collect();
    let mut samples = Vec::new();
    for (name, replies) in names.iter().zip(server.exchange(&commands).await?.chunks(3)) {
        let Some(kind) = checked(&replies[0])?.as_bytes().filter(|kind| kind != b"none") else {
            continue;
        };
        let kind = String::from_utf8_lossy(kind).into_owned();
        samples.push(SampledKey {
            name: name.clone(),
            has_expiry: replies[1].as_integer().is_some_and(|ms| ms >= 0),
            used_bytes: replies[2].as_integer().unwrap_or(0) as u64,
            weight: 1.0,
            value: Err(format!("holding a {kind}")),
            scale: 1.0,
            kind,
        });
    }

    let mut supported: Vec<_> =
        samples.iter_mut().filter_map(|it| Some((reads_of(it)?, it))).collect();
    let commands: Vec<_> = supported.iter().flat_map(|(reads, _)| reads.clone()).collect();
    let mut gone = BTreeSet::new();
    for ((_, sample), replies) in
        supported.iter_mut().zip(server.exchange(&commands).await?.chunks(2))
    {
        if sample.take_value(checked(&replies[0])?, checked(&replies[1])?).is_none() {
            gone.insert(sample.name.clone());
        }
    }
    samples.retain(|sample| !gone.contains(&sample.name));
    read_field_expiries(server, &mut samples).await?;
    Ok(samples)
}

/// Notes which fields expire, since that can double what a hash takes. An older server refuses the
/// command, and has no such fields.
async fn read_field_expiries(
    server: &mut ServerConnection,
    samples: &mut [SampledKey],
) -> anyhow::Result<()> {
    let (mut commands, mut hashes) = (Vec::new(), Vec::new());
    for sample in samples {
        if let Ok(Value::Hash(fields)) = &mut sample.value {
            let mut command = on_key("HPTTL", &sample.name, &format!("FIELDS {}", fields.len()));
            command.extend(fields.iter().map(|field| field.name.clone()));
            commands.push(command);
            hashes.push(fields);
        }
    }
    for (fields, reply) in hashes.into_iter().zip(server.exchange(&commands).await?) {
        for (field, life) in fields.iter_mut().zip(reply.as_array().unwrap_or_default()) {
            field.expires_at_ms = life.as_integer().filter(|&ms| ms >= 0).map(|_| SOME_EXPIRY_MS);
        }
    }
    Ok(())
}

/// The commands that give a value's length and some of the value, if Stripewell has its type.
fn reads_of(sample: &SampledKey) -> Option<[Command; 2]> {
    let members = format!("0 COUNT {SAMPLED_MEMBERS}");
    let (length, content, range) = match &*sample.kind {
        "string" => ("STRLEN", "GETRANGE", format!("0 {MAX_STRING_BYTES}")),
        "hash" => ("HLEN", "HSCAN", members),
        "set" => ("SCARD", "SSCAN", members),
        "zset" => ("ZCARD", "ZSCAN", members),
        "list" => ("LLEN", "LRANGE", format!("0 {}", SAMPLED_MEMBERS - 1)),
        "stream" => ("XLEN", "XRANGE", format!("- + COUNT {SAMPLED_MEMBERS}")),
        _ => return None,
    };
    Some([on_key(length, &sample.name, ""), on_key(content, &sample.name, &range)])
}

impl SampledKey {
    /// Returns `None` if the replies show that the key has changed since its type was read.
    fn take_value(&mut self, length: &RespReply, content: &RespReply) -> Option<()> {
        let length = length.as_integer()?;
        let items = || Some(scan_reply(content)?.1).filter(|items| !items.is_empty());
        let pairs = || Some(items()?.as_chunks::<2>().0.to_vec().into_iter());
        let score = |text: &[u8]| str::from_utf8(text).ok()?.parse().ok();
        let value = match &*self.kind {
            "string" => Value::String(content.as_bytes()?.to_vec()),
            "set" => Value::Set(items()?),
            "list" => Value::List(strings(content).filter(|items| !items.is_empty())?),
            "stream" => {
                let entries =
                    content.as_array()?.iter().map(stream_entry).collect::<Option<_>>()?;
                Value::Stream(StreamValue { entries, ..StreamValue::default() }.into())
            }
            "zset" => Value::SortedSet(
                pairs()?.map(|[name, text]| Some((name, score(&text)?))).collect::<Option<_>>()?,
            ),
            _ => Value::Hash(
                pairs()?
                    .map(|[name, value]| HashField { name, value, expires_at_ms: None })
                    .collect(),
            ),
        };
        let sampled = match &value {
            Value::Stream(stream) => stream.entries.len(),
            _ => value.member_count(),
        };
        if sampled > 0 {
            self.scale = length as f64 / sampled as f64;
        }
        self.value =
            value.exceeded_limit(&self.name).map_or(Ok(value), |limit| Err(limit.to_owned()));
        Some(())
    }
}

fn on_key(before: &str, key: &[u8], after: &str) -> Command {
    let after = after.split_whitespace().map(Vec::from);
    command(before).into_iter().chain([key.to_vec()]).chain(after).collect()
}

/// The next cursor, and the items.
fn scan_reply(reply: &RespReply) -> Option<(Vec<u8>, Vec<Vec<u8>>)> {
    let [cursor, items] = reply.as_array()? else { return None };
    Some((cursor.as_bytes()?.to_vec(), strings(items)?))
}

fn strings(reply: &RespReply) -> Option<Vec<Vec<u8>>> {
    reply.as_array()?.iter().map(|item| item.as_bytes().map(Vec::from)).collect()
}

fn stream_entry(reply: &RespReply) -> Option<StreamEntry> {
    let [id, fields] = reply.as_array()? else { return None };
    let (ms, seq) = str::from_utf8(id.as_bytes()?).ok()?.split_once('-')?;
    let fields = strings(fields)?.as_chunks::<2>().0.iter().cloned().map(Into::into).collect();
    Some(StreamEntry { id: StreamId { ms: ms.parse().ok()?, seq: seq.parse().ok()? }, fields })
}

/// Fails on any error but those that mean that a key has moved, or changed its type.
fn checked<'r, 'a>(reply: &'r RespReply<'a>) -> anyhow::Result<&'r RespReply<'a>> {
    let is_harmless = |error: &[u8]| {
        ["MOVED", "ASK", "WRONGTYPE"].iter().any(|it| error.starts_with(it.as_bytes()))
    };
    match reply {
        RespReply::Error(error) if !is_harmless(error) => Err(refusal(error)),
        _ => Ok(reply),
    }
}

fn refusal(error: &[u8]) -> anyhow::Error {
    anyhow::anyhow!("the server said {:?}", String::from_utf8_lossy(error))
}

//! Which node serves each slot. A separate thread refreshes the map when a worker asks, so that
//! asking a frozen node stalls no traffic.

use std::net::TcpStream;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use rand::seq::IteratorRandom;
use resp::RespReply;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::dial::{BenchStream, Dialer, NodeAddress};

const FIRST_TIMEOUT: Duration = Duration::from_secs(5);
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(10);
/// A large cluster's map is long, and some node of it is always late. At 720 masters this gives the five
/// refreshes a second to which go-redis limits itself.
const REFRESH_INTERVAL_PER_MASTER: Duration = Duration::from_micros(275);
/// A node that failed to answer is not asked again for this long.
const FAILED_NODE_BACKOFF: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Slot(pub u16);

impl Slot {
    pub const COUNT: u16 = 16384;

    pub fn of(key: &[u8]) -> Self {
        let tag = key.iter().position(|&byte| byte == b'{').and_then(|open| {
            let rest = &key[open + 1..];
            Some(&rest[..rest.iter().position(|&byte| byte == b'}')?])
        });
        let hashed = tag.filter(|tag| !tag.is_empty()).unwrap_or(key);
        Self(crc16::State::<crc16::XMODEM>::calculate(hashed) % Self::COUNT)
    }
}

/// Each master, and its slots. Never empty.
pub(crate) type SlotMap = FxHashMap<NodeAddress, Vec<RangeInclusive<u16>>>;

/// The latest map. Its thread ends when this is dropped.
pub(crate) struct SlotMapWatcher {
    latest: Arc<Mutex<Arc<SlotMap>>>,
    refresh_requests: SyncSender<FxHashSet<NodeAddress>>,
    /// Whether a request waits for the thread, so that there is no need for another.
    is_requested: Arc<AtomicBool>,
}

impl SlotMapWatcher {
    pub fn start(seeds: &[String], dialer: Arc<Dialer>) -> anyhow::Result<Self> {
        let mut first = Err(anyhow!("give a node's address with --at"));
        for seed in seeds {
            first = first.or_else(|_| {
                fetch(&NodeAddress(seed.clone()), &dialer, FIRST_TIMEOUT)
                    .with_context(|| format!("cannot get the cluster's map from {seed}"))
            });
        }
        let latest = Arc::new(Mutex::new(Arc::new(first?)));
        let (refresh_requests, requests) = sync_channel(1);
        let is_requested = Arc::new(AtomicBool::new(false));
        let watch =
            Self { latest: latest.clone(), refresh_requests, is_requested: is_requested.clone() };
        let requests =
            requests.into_iter().inspect(move |_| is_requested.store(false, Ordering::Relaxed));
        thread::spawn(move || refresh(&latest, requests, &dialer));
        Ok(watch)
    }

    pub fn latest(&self) -> Arc<SlotMap> {
        self.latest.lock().expect("no thread panics with the lock").clone()
    }

    /// Asks for a fresh map, without waiting for it. A `stalled` node is asked only if no other is
    /// left, since the wait for it would count as part of the cluster's outage.
    pub fn request_refresh(&self, stalled: impl FnOnce() -> FxHashSet<NodeAddress>) {
        if !self.is_requested.swap(true, Ordering::Relaxed) {
            _ = self.refresh_requests.send(stalled());
        }
    }
}

fn refresh(
    latest: &Mutex<Arc<SlotMap>>,
    requests: impl Iterator<Item = FxHashSet<NodeAddress>>,
    dialer: &Dialer,
) {
    let lock = || latest.lock().expect("no thread panics with the lock");
    let mut failed_at = FxHashMap::<NodeAddress, Instant>::default();
    for stalled in requests {
        failed_at.retain(|_, at| at.elapsed() < FAILED_NODE_BACKOFF);
        let known = lock().clone();
        let trusted = known.keys().filter(|node| !failed_at.contains_key(node));
        let prompt = trusted.clone().filter(|node| !stalled.contains(node));
        match prompt.choose(&mut rand::rng()).or_else(|| trusted.choose(&mut rand::rng())) {
            None => failed_at.clear(),
            Some(node) => match fetch(node, dialer, REFRESH_TIMEOUT) {
                Ok(map) => *lock() = Arc::new(map),
                Err(_) => _ = failed_at.insert(node.clone(), Instant::now()),
            },
        }
        thread::sleep(MIN_REFRESH_INTERVAL.max(REFRESH_INTERVAL_PER_MASTER * known.len() as u32));
    }
}

fn fetch(node: &NodeAddress, dialer: &Dialer, timeout: Duration) -> anyhow::Result<SlotMap> {
    let socket = TcpStream::connect_timeout(&node.resolve()?, timeout)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_nodelay(true)?;
    let mut stream = dialer.wrap(socket, node)?;
    let mut question = Vec::new();
    resp::encode_request(&mut question, &["CLUSTER", "SLOTS"]);

    ask(&mut *stream, &dialer.greeting, |_| Some(()))?;
    let map = ask(&mut *stream, &question, |reply| parse(reply, node))?;
    ensure!(!map.is_empty(), "the cluster has not formed yet");
    Ok(map)
}

fn ask<T>(
    stream: &mut dyn BenchStream,
    request: &[u8],
    read: impl Fn(&RespReply) -> Option<T>,
) -> anyhow::Result<T> {
    stream.write_all(request)?;
    stream.flush()?;
    let (mut input, mut chunk) = (Vec::new(), vec![0; 256 << 10]);
    loop {
        let length = stream.read(&mut chunk)?;
        ensure!(length > 0, "the node closed the connection (does it need --tls-ca?)");
        input.extend_from_slice(&chunk[..length]);
        match RespReply::parse(&input)? {
            Some((RespReply::Error(error), _)) => bail!("{}", String::from_utf8_lossy(error)),
            Some((reply, _)) => return read(&reply).context("its answer makes no sense"),
            None => {}
        }
    }
}

fn parse(reply: &RespReply, asked: &NodeAddress) -> Option<SlotMap> {
    let slot =
        |reply: &RespReply| u16::try_from(reply.as_integer()?).ok().filter(|&n| n < Slot::COUNT);
    let mut map = SlotMap::default();
    for range in reply.as_array()? {
        let [first, last, master, ..] = range.as_array()? else { return None };
        let [host, port, ..] = master.as_array()? else { return None };
        let host = match host.as_bytes() {
            None | Some(b"") => asked.host(),
            Some(host) => str::from_utf8(host).ok()?,
        };
        let master = NodeAddress(format!("{host}:{}", port.as_integer()?));
        map.entry(master).or_default().push(slot(first)?..=slot(last)?);
    }
    Some(map)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_those_of_redis() {
        assert_eq!(Slot::of(b"foo"), Slot(12182));
        assert_eq!(Slot::of(b"a{foo}b}"), Slot(12182));
        assert_ne!(Slot::of(b"{}a"), Slot::of(b"{}b"));
    }
}

//! The check that long scripts harm nobody who shares their lane.
//!
//! While a script adds keys to one slot, the next slot's keys expire and are written again, a cache makes the lane
//! evict, and the way back of a live move reads whatever has changed. The owner may be paused meanwhile. Only what has
//! been confirmed is judged, so any request may fail.

use std::collections::BTreeMap;

use cluster::{
    ConfigChange, HashSlot, ImportJob, ImportPhase, ImportSource, MapVersion, SourceShard,
};
use commands::{IMPORT_USER, tag_of};
use controller::AdminRequest;
use import::{Part, PartTable};
use resp::{RespReply, encode_request};
use tracing::info;

use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::checks::{Violation, is_short};
use crate::faults::Fault;
use crate::network::SocketId;
use crate::process::IMPORT_PASSWORD;
use crate::time::millis;
use crate::world::World;

const ROUNDS: usize = 3;
const LEASES_PER_ROUND: usize = 24;
const PAGES_PER_ROUND: usize = 12;
const PAGE_BYTES: usize = 300;
const REPLY_TIMEOUT_MS: u64 = 4000;
/// The way back gives up after so many requests for changes.
const MAX_SENDER_ROUNDS: usize = 8;

/// Adds `ARGV[1]` keys, and then sets the key that comes last in its journal to `ARGV[2]`.
const SCRIPT: &str = "local ballast = ('-'):rep(300000)
    for i = 1, ARGV[1] do redis.call('set', ARGV[2] .. ':' .. i .. KEYS[1], i) end
    return redis.call('set', KEYS[1], ARGV[2])";

/// Some requests on a connection of their own.
struct Exchange {
    socket: SocketId,
    output: Vec<u8>,
    request_count: usize,
}

/// The model of the sender of a live move, and what it has sent to the source.
struct WayBack {
    part: Part,
    confirmed_batch: i64,
    /// The payload of each key.
    source: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl World {
    /// This leaves a live move open, so it comes last.
    pub fn audit_shared_lane(&mut self) -> Result<(), Violation> {
        let map = self.map();
        let ranges = map.slots.iter().filter(|it| it.last.0 - it.first.0 >= 2);
        let is_sound = map.stripes.iter().all(|stripe| !stripe.halted && !is_short(stripe))
            && map.settings.restore.is_none()
            && map.settings.reshape.is_none();
        let Some(range) = self.rng.any(ranges).filter(|_| is_sound) else { return Ok(()) };
        let [own, next] = [1, 2].map(|offset| HashSlot(range.first.0 + offset));

        info!("the audit of a shared lane begins, in {}", range.lane);
        let values = [("maxmemory-prefixes", "page:"), ("maxmemory-policy", "allkeys-lru")];
        let values = values.map(|(name, value)| (name.to_owned(), value.to_owned())).into();
        let change = ConfigChange { values, revision: None };
        self.repeat_admin_request(&AdminRequest::ChangeConfig(change))?;
        let mut way_back = None;
        if self.scenario.backup.is_none() && self.rng.chance(0.7) {
            way_back = self.cut_over(own)?;
        }
        (0..ROUNDS).try_for_each(|round| self.share_lane(round, [own, next], way_back.as_mut()))
    }

    fn share_lane(
        &mut self,
        round: usize,
        [own, next]: [HashSlot; 2],
        mut way_back: Option<&mut WayBack>,
    ) -> Result<(), Violation> {
        let (marker, value) = (format!("{{{}}}", tag_of(own)), round.to_string());
        let name = |kind: &str, slot, number| format!("{kind}{{{}}}{round}:{number}", tag_of(slot));
        let leases = Vec::from_iter((0..LEASES_PER_ROUND).map(|it| name("lease:", next, it)));
        let on_leases = |words: &[&str]| {
            encode(leases.iter().map(|key| [&words[..1], &[key], &words[1..]].concat()))
        };
        let pages = (0..PAGES_PER_ROUND).map(|number| {
            let key = name("page:", self.rng.pick(&[own, next]), number);
            vec![b"SET".to_vec(), key.into(), self.rng.letters(PAGE_BYTES)]
        });
        let pages = encode(pages);
        let count = self.rng.pick(&[6, 60, 200]).to_string();
        let script = encode([vec!["EVAL", SCRIPT, "1", &marker, &count, &value]]);

        // Each connection is open before its moment comes.
        let [mut script, mut renewals, mut pages] =
            [script, on_leases(&["SET", "new"]), pages].map(|it| self.prepare(own, it));
        let granted = self.ask_in_slot(own, on_leases(&["SET", "old", "PX", "1"]), is_ok)?;
        let latency = self.scenario.network.latency;
        for exchange in [&mut script, &mut renewals, &mut pages] {
            exchange.output.drain(..self.network.write(exchange.socket, &exchange.output));
            let gap = self.rng.within(latency);
            self.run_until(self.network.now + gap)?;
        }
        if self.rng.chance(0.15) {
            let span = self.rng.millis(5, 1200);
            self.inject(Fault::Pause(vec![self.owner_of(own)], span));
        }
        if let Some(way_back) = way_back.as_deref_mut() {
            self.send_back(way_back)?;
        }
        let has_run = self.finish(script, is_ok)? == [true];
        if let Some(way_back) = way_back
            && self.send_back(way_back)?
            && has_run
        {
            let expected = rdb::dump(&rdb::Value::String(value.clone().into()));
            if way_back.source.get(marker.as_bytes()) != Some(&expected) {
                return Err(lost(&marker, "is not sent back to the source of a live move"));
            }
        }
        let renewed = self.finish(renewals, is_ok)?;
        self.finish(pages, is_ok)?;

        // This read waits for the whole journal.
        let is_gone = |reply: &RespReply<'_>| reply.as_integer() == Some(0);
        if self.ask_in_slot(own, encode([vec!["EXISTS", &marker]]), is_gone)? == [true] && has_run {
            return Err(lost(&marker, "is gone, though its long script was answered"));
        }
        let gone = self.ask_in_slot(own, on_leases(&["EXISTS"]), is_gone)?;
        // A grant with no answer may still run.
        let is_lost = |index: usize| [&granted, &renewed, &gone].map(|it| it.get(index));
        match (0..leases.len()).find(|&index| is_lost(index) == [Some(&true); 3]) {
            Some(index) => Err(lost(&leases[index], "is gone after a long script in another slot")),
            None => Ok(()),
        }
    }

    /// Begins a live move whose source has nothing to copy, and opens its way back for the part of `slot`.
    fn cut_over(&mut self, slot: HashSlot) -> Result<Option<WayBack>, Violation> {
        use ImportPhase::{Checking, CuttingOver, Following};
        let shard = SourceShard::new(vec![0..=HashSlot::COUNT - 1], vec!["source:1".into()]);
        let source = ImportSource {
            address: "source:1".into(),
            is_cluster: true,
            shards: vec![shard],
            sealed_login: Vec::new(),
        };
        let mut job = ImportJob {
            id: 1,
            began: MapVersion::default(),
            revision: 0,
            phase: Checking,
            retries: 0,
            source,
            switch: Default::default(),
        };
        for (revision, phase) in (0..).zip([Checking, Following, CuttingOver, ImportPhase::WayBack])
        {
            job = ImportJob { revision, phase, ..job };
            // A request whose outcome was uncertain may have been carried out, and its repeat is then refused.
            let mut ticks = 0..REPLY_TIMEOUT_MS;
            while self.map().settings.import.as_ref().is_none_or(|it| it.revision != revision) {
                match ticks.next() {
                    None => return Ok(None),
                    Some(tick) if tick % 500 == 0 => {
                        self.admin_request(AdminRequest::SetImport(job.clone().into()));
                    }
                    Some(_) => {}
                }
                self.run_until(self.network.now + millis(1))?;
            }
        }
        self.run_until(self.network.now + millis(200))?;
        let table = PartTable::new(&self.map(), &job, 0);
        let part = table.parts()[table.index_of(slot).expect("the shard has every slot")];
        let is_tracked = self.ask_part(part, "TRACK", &[b"basis"], |it| is_ok(it).then_some(()))?;
        Ok(is_tracked.map(|()| WayBack { part, confirmed_batch: 0, source: BTreeMap::new() }))
    }

    /// Sends the listed keys to the source, and returns whether the log has said that none is left.
    fn send_back(&mut self, way_back: &mut WayBack) -> Result<bool, Violation> {
        for _ in 0..MAX_SENDER_ROUNDS {
            let confirmed = way_back.confirmed_batch.to_string();
            let words: [&[u8]; 2] = [b"basis", confirmed.as_bytes()];
            let batch = self.ask_part(way_back.part, "CHANGES", &words, |reply| {
                let [number, keys, _] = reply.as_array()? else { return None };
                let keys = keys.as_array()?.iter().filter_map(|key| Some(key.as_bytes()?.to_vec()));
                Some((number.as_integer()?, Vec::from_iter(keys)))
            })?;
            let Some((number, mut keys)) = batch else { return Ok(false) };
            if keys.is_empty() {
                return Ok(true);
            }
            while !keys.is_empty() {
                let words = Vec::from_iter(keys.iter().flat_map(|key| [&key[..], b"0"]));
                let payloads = self.ask_part(way_back.part, "READ", &words, |reply| {
                    let payload = |it: &RespReply<'_>| Some(it.as_array()?[2].as_bytes()?.to_vec());
                    Some(Vec::from_iter(reply.as_array()?.iter().map(payload)))
                })?;
                let Some(payloads) = payloads else { return Ok(false) };
                for (key, payload) in keys.drain(..payloads.len()).zip(payloads) {
                    way_back.source.insert(key, payload.unwrap_or_default());
                }
            }
            way_back.confirmed_batch = number;
        }
        Ok(false)
    }

    fn ask_part<T>(
        &mut self,
        part: Part,
        verb: &str,
        words: &[&[u8]],
        read: impl Fn(&RespReply<'_>) -> Option<T>,
    ) -> Result<Option<T>, Violation> {
        let (login, _) = encode([vec!["AUTH", IMPORT_USER, IMPORT_PASSWORD]]);
        let replies =
            self.ask_in_slot(part.slot, ([login, part.request(verb, words)].concat(), 2), read)?;
        Ok(replies.into_iter().nth(1).flatten())
    }

    fn owner_of(&self, slot: HashSlot) -> ActorId {
        let map = self.map();
        ActorId::Node(NodeAddress::of(map.owner(map.lane_of(slot)).node, &map))
    }

    fn prepare(&mut self, slot: HashSlot, (output, request_count): (Vec<u8>, usize)) -> Exchange {
        let socket = self.network.dial(ActorId::Nemesis, self.owner_of(slot), PortKind::Client);
        Exchange { socket, output, request_count }
    }

    fn ask_in_slot<T>(
        &mut self,
        slot: HashSlot,
        requests: (Vec<u8>, usize),
        read: impl Fn(&RespReply<'_>) -> T,
    ) -> Result<Vec<T>, Violation> {
        let exchange = self.prepare(slot, requests);
        self.finish(exchange, read)
    }

    /// Sends what is left, and returns what `read` makes of each reply that comes in time.
    fn finish<T>(
        &mut self,
        Exchange { socket, mut output, request_count }: Exchange,
        read: impl Fn(&RespReply<'_>) -> T,
    ) -> Result<Vec<T>, Violation> {
        let (mut input, mut replies) = (Vec::new(), Vec::new());
        let deadline = self.network.now + millis(REPLY_TIMEOUT_MS);
        while replies.len() < request_count && self.network.now < deadline {
            output.drain(..self.network.write(socket, &output));
            self.run_until(self.network.now + self.scenario.network.latency / 2)?;
            self.network.read(socket, &mut input);
            while let Some((reply, length)) = RespReply::parse(&input).expect("a node speaks RESP")
            {
                replies.push(read(&reply));
                input.drain(..length);
            }
        }
        self.network.close(socket);
        Ok(replies)
    }
}

/// The bytes of some requests, and their number.
fn encode<Word: AsRef<[u8]>>(requests: impl IntoIterator<Item = Vec<Word>>) -> (Vec<u8>, usize) {
    let mut bytes = Vec::new();
    let count = requests.into_iter().map(|words| encode_request(&mut bytes, &words)).count();
    (bytes, count)
}

fn is_ok(reply: &RespReply<'_>) -> bool {
    reply.as_bytes() == Some(b"OK")
}

fn lost(key: &str, how: &str) -> Violation {
    Violation::NotLinearizable(format!("the confirmed write of {key} {how}"))
}

//! A follower of one shard, which takes one round at a time and can lose its replies.

use std::collections::BTreeMap;
use std::io::Cursor;

use commands::IMPORT_USER;
use import::{FeedError, Inspection, Part, PartTable, ShardFeed, SnapshotReader, StreamReader};
use resp::{RespReply, encode_request};

use super::source::ModelSource;
use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::network::SocketId;
use crate::process::IMPORT_PASSWORD;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;

/// How many milliseconds a round waits for its replies.
const ROUND_MS: usize = 40;

/// Connections to the lanes' owners.
#[derive(Default)]
pub struct LaneConns(BTreeMap<NodeAddress, SocketId>);

impl LaneConns {
    /// Sends the requests, and shows `handle` the replies that come within `wait_ms`. A connection that owes
    /// more is abandoned, and its requests may still run.
    fn exchange(
        &mut self,
        world: &mut World,
        requests: &[(Part, &[u8])],
        wait_ms: usize,
        mut handle: impl FnMut(usize, &RespReply<'_>),
    ) {
        // For each node: what is unsent, what is unparsed, and the requests that await replies.
        let mut nodes = BTreeMap::<NodeAddress, (Vec<u8>, Vec<u8>, Vec<Option<usize>>)>::new();
        let map = world.map();
        for (index, (part, request)) in requests.iter().enumerate() {
            let node = NodeAddress::of(map.owner(part.lane).node, &map);
            let (output, _, awaited) = nodes.entry(node).or_default();
            self.0.entry(node).or_insert_with(|| {
                encode_request(output, &["AUTH", IMPORT_USER, IMPORT_PASSWORD]);
                awaited.push(None);
                world.network.dial(ActorId::Nemesis, ActorId::Node(node), PortKind::Client)
            });
            output.extend(*request);
            awaited.push(Some(index));
        }
        let mut refusing = Vec::new();
        for _ in 0..wait_ms {
            for (node, (output, ..)) in nodes.iter_mut().filter(|(_, it)| !it.0.is_empty()) {
                output.drain(..world.network.write(self.0[node], output));
            }
            world.run_until(world.network.now + millis(1)).unwrap();
            for (node, (_, input, awaited)) in &mut nodes {
                world.network.read(self.0[node], input);
                while let Some((reply, length)) = RespReply::parse(input).unwrap() {
                    refusing.extend(matches!(reply, RespReply::Error(_)).then_some(*node));
                    awaited.remove(0).into_iter().for_each(|index| handle(index, &reply));
                    input.drain(..length);
                }
            }
            if nodes.values().all(|(.., awaited)| awaited.is_empty()) {
                break;
            }
        }
        self.0.retain(|node, _| {
            !refusing.contains(node) && nodes.get(node).is_none_or(|it| it.2.is_empty())
        });
    }

    /// Repeats a request until its reply is no error.
    pub fn ask<T>(
        &mut self,
        world: &mut World,
        part: Part,
        request: &[u8],
        read: impl Fn(&RespReply<'_>) -> T,
    ) -> T {
        for _ in 0..500 {
            let mut answer = None;
            self.exchange(world, &[(part, request)], ROUND_MS, |_, reply| {
                answer = (!matches!(reply, RespReply::Error(_))).then(|| read(reply));
            });
            if let Some(answer) = answer {
                return answer;
            }
        }
        panic!("{part:?} never answers");
    }
}

enum Stage {
    Clearing(Vec<u8>),
    Copying(Box<SnapshotReader<Cursor<Vec<u8>>>>),
    /// The whole snapshot has been pushed.
    Settling,
    Streaming(StreamReader),
}

/// A connection to the source.
struct Link {
    feed: ShardFeed,
    stage: Stage,
    /// The master's replication id, and how much of its stream has been read or is in the snapshot.
    id: String,
    offset: usize,
}

pub struct ModelWorker {
    shard: usize,
    conns: LaneConns,
    link: Option<Link>,
    rng: SimRng,
}

impl ModelWorker {
    pub fn new(shard: usize, rng: SimRng) -> Self {
        Self { shard, conns: LaneConns::default(), link: None, rng }
    }

    /// Forgets everything, as a death does.
    pub fn restart(&mut self) {
        self.conns = LaneConns::default();
        self.link = None;
    }

    /// Takes one round, and returns whether every mark then shows all the source's writes.
    pub fn step(&mut self, world: &mut World, source: &ModelSource, loses_replies: bool) -> bool {
        let link = self.link.take().filter(|link| link.id == source.lineage.id);
        let mut link = link.unwrap_or_else(|| self.connect(world, source));
        if link.read(source, &mut self.rng).is_err() {
            return false;
        }
        let requests = link.feed.poll_requests(self.rng.chance(0.5));
        let sent = Vec::from_iter(requests.iter().map(|it| (it.part, &it.bytes[..])));
        let wait_ms = if loses_replies { self.rng.between(1, 5) } else { ROUND_MS };
        let mut outcome = Ok(());
        self.conns.exchange(world, &sent, wait_ms, |index, reply| {
            outcome =
                outcome.clone().and_then(|()| link.feed.handle_reply(requests[index].index, reply));
        });
        let is_streaming = matches!(link.stage, Stage::Streaming(_));
        let has_caught_up =
            is_streaming && link.offset == source.stream.len() && link.feed.is_settled();
        self.link = outcome.ok().map(|()| link);
        has_caught_up && self.link.is_some()
    }

    fn connect(&mut self, world: &mut World, source: &ModelSource) -> Link {
        let table = PartTable::new(&world.map(), &super::job(world), self.shard);
        let mark_of = |&part: &Part| {
            self.conns.ask(world, part, &part.inspect(), Inspection::parse).unwrap().mark
        };
        let marks = Vec::from_iter(table.parts().iter().map(mark_of));
        let mut feed = ShardFeed::new(table, marks, self.rng.seed().to_string());
        let (stage, offset) =
            match feed.resume(&source.lineage).filter(|&it| it as usize <= source.stream.len()) {
                Some(offset) => (Stage::Streaming(StreamReader::default()), offset as usize),
                None => {
                    feed.begin_clearing();
                    (Stage::Clearing(source.snapshot()), source.stream.len())
                }
            };
        Link { feed, stage, id: source.lineage.id.clone(), offset }
    }
}

impl Link {
    /// Takes a little more from the source, which may end in the middle of a command.
    fn read(&mut self, source: &ModelSource, rng: &mut SimRng) -> Result<(), FeedError> {
        match &mut self.stage {
            Stage::Clearing(snapshot) if self.feed.is_settled() => {
                self.feed.begin_copying();
                let reader = SnapshotReader::new(Cursor::new(std::mem::take(snapshot))).unwrap();
                self.stage = Stage::Copying(reader.into());
            }
            Stage::Copying(reader) => {
                if !(0..rng.between(1, 10)).all(|_| reader.push_next(&mut self.feed).unwrap()) {
                    self.stage = Stage::Settling;
                }
            }
            Stage::Settling if self.feed.is_settled() => {
                self.feed.begin_streaming(&self.id, self.offset as u64);
                self.stage = Stage::Streaming(StreamReader::default());
            }
            Stage::Streaming(reader) => {
                let end = source.stream.len().min(self.offset + rng.between(1, 1500));
                reader.handle_bytes(&source.stream[self.offset..end], &mut self.feed)?;
                self.offset = end;
                while let Some(keys) = self.feed.wanted_keys().filter(|_| rng.chance(0.7)) {
                    self.feed.handle_copies(source.copy(keys))?;
                }
            }
            Stage::Clearing(_) | Stage::Settling => {}
        }
        Ok(())
    }
}

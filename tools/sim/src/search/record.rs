//! The search's client, and its record of what it has been told.
//!
//! Every write appends a token of its own to a key. So each reply says where some writes stand in that
//! key's history, and no later write can hide the loss of an earlier one.

use cluster::ClusterMap;
use resp::{RespReply, encode_request};
use tracing::info;

use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::checks::{CallOutcome, Violation};
use crate::clients::failure;
use crate::network::SimNetwork;
use crate::stream::BufferedSocket;

const TOKEN_BYTES: usize = 16;
const KEYS_PER_LANE: usize = 4;
/// Only these keys of a lane are used during the faults. The others' pages stay as they were.
const HOT_KEYS: usize = 2;

pub struct RecordingClient {
    keys: Vec<KeyRecord>,
    /// A held reply must delay no later request, so each batch has a connection of its own.
    batches: Vec<Batch>,
    /// Whether each write so far has been refused. A write's token is its index here.
    is_refused: Vec<bool>,
    /// How many requests have ended without an answer.
    pub unanswered: usize,
}

struct KeyRecord {
    name: String,
    /// The key's history, as far as it has been acknowledged or shown.
    tokens: Vec<Option<usize>>,
}

struct Batch {
    node: NodeAddress,
    stream: BufferedSocket,
    /// The requests that have no reply yet, the latest first.
    requests: Vec<Request>,
}

#[derive(Clone, Copy, Debug)]
struct Request {
    key: usize,
    /// The token to append. Without one, this is a read.
    token: Option<usize>,
    /// How many writes the key was known to have when this was sent.
    known_writes: usize,
}

impl RecordingClient {
    pub const ACTOR: ActorId = ActorId::Client(0);

    pub fn new(map: &ClusterMap) -> Self {
        let keys_of = |place| {
            let names = (0..).map(|number| format!("key{number}"));
            let is_in_lane =
                move |name: &String| map.lane_of(commands::slot_of(name.as_bytes())).place == place;
            names.filter(is_in_lane).take(KEYS_PER_LANE)
        };
        let keys = (0..map.code.k).flat_map(keys_of).map(|name| KeyRecord { name, tokens: vec![] });
        Self { keys: keys.collect(), batches: Vec::new(), is_refused: Vec::new(), unanswered: 0 }
    }

    pub fn is_idle(&self) -> bool {
        self.batches.is_empty()
    }

    /// Reads the hot keys of a data lane at `node`, and then writes to the one with the shortest history.
    pub fn probe(&mut self, place: u8, node: NodeAddress, network: &mut SimNetwork) {
        let hot = keys_of(place).take(HOT_KEYS);
        let written = hot.clone().min_by_key(|&key| self.keys[key].tokens.len());
        self.send(node, hot.map(|key| (key, false)).chain(written.map(|key| (key, true))), network);
    }

    /// Reads every key of a data lane at `node`, or writes to every key.
    pub fn sweep(&mut self, place: u8, writes: bool, node: NodeAddress, network: &mut SimNetwork) {
        self.send(node, keys_of(place).map(|key| (key, writes)), network);
    }

    pub fn turn(&mut self, network: &mut SimNetwork) -> Result<(), Violation> {
        network.poll(Self::ACTOR);
        for mut batch in std::mem::take(&mut self.batches) {
            let is_open = batch.stream.fill(network);
            batch.stream.flush(network);
            let mut input = &batch.stream.input[..];
            while let Some((reply, length)) = RespReply::parse(input).expect("a node speaks RESP") {
                let request = batch.requests.pop().expect("every reply is to a request");
                self.record(request, &reply).map_err(|flaw| {
                    let (name, node) = (&self.keys[request.key].name, batch.node);
                    Violation::NotLinearizable(format!("{name} at {node:?} {flaw}"))
                })?;
                input = &input[length..];
            }
            batch.stream.input = input.to_vec();
            if is_open && !batch.requests.is_empty() {
                self.batches.push(batch);
            } else {
                self.unanswered += batch.requests.len();
                network.close(batch.stream.socket);
            }
        }
        Ok(())
    }

    /// Sends a read or a write for each of some keys.
    fn send(
        &mut self,
        node: NodeAddress,
        keys: impl Iterator<Item = (usize, bool)>,
        network: &mut SimNetwork,
    ) {
        let socket = network.dial(Self::ACTOR, ActorId::Node(node), PortKind::Client);
        let mut batch = Batch { node, stream: BufferedSocket::new(socket), requests: Vec::new() };
        for (key, writes) in keys {
            let KeyRecord { name, tokens } = &self.keys[key];
            let token = writes.then_some(self.is_refused.len());
            self.is_refused.extend(writes.then_some(false));
            let output = &mut batch.stream.output;
            match token {
                Some(token) => {
                    encode_request(output, &["APPEND", name, &format!("{token:TOKEN_BYTES$}")])
                }
                None => encode_request(output, &["GET", name]),
            }
            batch.requests.insert(0, Request { key, token, known_writes: tokens.len() });
        }
        self.batches.push(batch);
    }

    /// Adds a reply to the record, or says why the two cannot both be true.
    fn record(&mut self, request: Request, reply: &RespReply<'_>) -> Result<(), String> {
        let Request { key, token, known_writes } = request;
        let found = match (token, reply) {
            (_, RespReply::Error(error)) => {
                return self.record_error(request, &String::from_utf8_lossy(error));
            }
            (Some(token), &RespReply::Integer(length)) => {
                let earlier = length as usize / TOKEN_BYTES - 1;
                self.place(key, earlier, token)?;
                earlier
            }
            (None, RespReply::Bulk(value)) => {
                for (index, token) in value.chunks(TOKEN_BYTES).enumerate() {
                    let token = String::from_utf8_lossy(token).trim_start().parse();
                    self.place(key, index, token.map_err(|_| "has bytes that nobody wrote")?)?;
                }
                value.len() / TOKEN_BYTES
            }
            (None, RespReply::Null) => 0,
            _ => return Err(format!("got {reply:?}")),
        };
        info!("{} had {found} writes, for {request:?}", self.keys[key].name);
        if found < known_writes {
            return Err(format!(
                "has {found} writes, after {known_writes} were acknowledged or shown"
            ));
        }
        Ok(())
    }

    fn record_error(&mut self, request: Request, error: &str) -> Result<(), String> {
        info!("{}: {error}, for {request:?}", self.keys[request.key].name);
        self.unanswered += 1;
        match (failure(error), request.token) {
            (None, _) => Err(format!("got {error}")),
            (Some(CallOutcome::Refused(_)), Some(token)) => {
                self.is_refused[token] = true;
                let is_shown = self.keys[request.key].tokens.contains(&Some(token));
                if is_shown {
                    Err(format!("refused write {token}, which was shown"))
                } else {
                    Ok(())
                }
            }
            _ => Ok(()),
        }
    }

    /// Notes that `token` is write number `index` of a key.
    fn place(&mut self, key: usize, index: usize, token: usize) -> Result<(), String> {
        let tokens = &mut self.keys[key].tokens;
        tokens.resize(tokens.len().max(index + 1), None);
        match tokens[index] {
            Some(known) if known == token => Ok(()),
            Some(known) => Err(format!("has write {token} where it had write {known}")),
            None if tokens.contains(&Some(token)) => Err(format!("has write {token} twice")),
            None if self.is_refused.get(token) != Some(&false) => {
                Err(format!("has write {token}, which was refused or never sent"))
            }
            None => {
                tokens[index] = Some(token);
                Ok(())
            }
        }
    }
}

fn keys_of(place: u8) -> std::ops::Range<usize> {
    usize::from(place) * KEYS_PER_LANE..usize::from(place + 1) * KEYS_PER_LANE
}

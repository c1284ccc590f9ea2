//! A plain client of a gateway. It pipelines, and never sends anything twice.
//!
//! Nobody else uses its keys, so it knows exactly what each reply must be: that of a single server which runs its
//! requests once each, in their order, and none that it refuses. A key whose fate is unknown is used no more.

use std::collections::VecDeque;
use std::time::Duration;

use resp::{RespReply, encode_request};

use crate::actor::{ActorId, PortKind};
use crate::checks::{CallOutcome, Violation};
use crate::clients::failure;
use crate::network::SimNetwork;
use crate::rng::SimRng;
use crate::stream::BufferedSocket;
use crate::time::{TrueTime, millis};

const ACCOUNTS: usize = 2;
const MAX_PIPELINE: usize = 6;
/// A client that has left this many keys behind stops, or its lanes would grow much longer than the others.
const MAX_GENERATIONS: usize = 24;
const MAX_JOBS: usize = 4;
/// No storm and no retry lasts this long.
const MAX_WAIT: Duration = millis(90_000);
const INCREMENT: &str = "return(redis.call('incr',KEYS[1]))";
const INCREMENT_DIGEST: &str = "a79a73d4efb6d4d8861290b54f6770d6422c2144";

#[derive(Clone, Copy, Debug)]
enum Op {
    Get,
    Increment,
    Swap(i64),
    Eval,
    EvalSha,
    Transaction {
        is_watched: bool,
    },
    Push(i64),
    Pop,
    /// These two use every account, and so are divided.
    GetAll,
    SetAll(i64),
}

/// A counter and a queue, in one slot.
#[derive(Default)]
struct Account {
    generation: usize,
    value: i64,
    jobs: VecDeque<i64>,
}

struct Request {
    op: Op,
    account: usize,
    generations: [usize; ACCOUNTS],
    replies_to_come: usize,
    sent: TrueTime,
}

/// How many requests have had each kind of outcome.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outcomes {
    pub answered: u64,
    pub refused: u64,
    pub uncertain: u64,
}

pub struct PlainClient {
    name: usize,
    stream: Option<BufferedSocket>,
    accounts: [Account; ACCOUNTS],
    waiting: VecDeque<Request>,
    pub outcomes: Outcomes,
}

impl PlainClient {
    pub fn new(name: usize) -> Self {
        let (stream, accounts, waiting, outcomes) = Default::default();
        Self { name, stream, accounts, waiting, outcomes }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Saved writes may have been given up.
    pub fn handle_forfeit(&mut self) {
        (0..ACCOUNTS).for_each(|account| self.retire(account));
    }

    fn retire(&mut self, account: usize) {
        let generation = self.accounts[account].generation + 1;
        self.accounts[account] = Account { generation, ..Account::default() };
    }

    fn key(&self, account: usize) -> String {
        format!("{{g{}:{account}}}{}", self.name, self.accounts[account].generation)
    }

    pub fn send_pipeline(&mut self, rng: &mut SimRng, network: &mut SimNetwork) {
        if !self.is_idle() || self.accounts.iter().any(|it| it.generation >= MAX_GENERATIONS) {
            return;
        }
        for _ in 0..rng.between(1, MAX_PIPELINE) {
            let (account, number) = (rng.between(0, ACCOUNTS - 1), rng.between(1, 1 << 20) as i64);
            let has_room = self.accounts[account].jobs.len() < MAX_JOBS;
            let op = rng.weighted(&[
                (Op::Get, 5),
                (Op::Increment, 6),
                (Op::Swap(number), 2),
                (Op::Eval, 1),
                (Op::EvalSha, 1),
                (Op::Transaction { is_watched: false }, 1),
                (Op::Transaction { is_watched: true }, 1),
                (if has_room { Op::Push(number) } else { Op::Pop }, 2),
                (Op::Pop, 1),
                (Op::GetAll, 1),
                (Op::SetAll(number), 1),
            ]);
            let lines = self.lines_of(op, account);
            let stream = self.stream.get_or_insert_with(|| {
                let socket =
                    network.dial(ActorId::GATEWAY_CLIENTS, ActorId::GATEWAY, PortKind::Client);
                BufferedSocket::new(socket)
            });
            for line in lines.lines() {
                encode_request(&mut stream.output, &Vec::from_iter(line.split(' ')));
            }
            stream.flush(network);
            self.waiting.push_back(Request {
                op,
                account,
                generations: self.accounts.each_ref().map(|it| it.generation),
                replies_to_come: lines.lines().count(),
                sent: network.now,
            });
        }
    }

    fn lines_of(&self, op: Op, account: usize) -> String {
        let (key, first, second) = (self.key(account), self.key(0), self.key(1));
        match op {
            Op::Get => format!("GET {key}"),
            Op::Increment => format!("INCR {key}"),
            Op::Swap(value) => format!("SET {key} {value} GET"),
            Op::Eval => format!("EVAL {INCREMENT} 1 {key}"),
            Op::EvalSha => format!("EVALSHA {INCREMENT_DIGEST} 1 {key}"),
            Op::Transaction { is_watched } => {
                let watch = if is_watched { format!("WATCH {key}\n") } else { String::new() };
                format!("{watch}MULTI\nINCR {key}\nINCR {key}\nEXEC")
            }
            Op::Push(job) => format!("RPUSH {key}jobs {job}"),
            Op::Pop => format!("BLPOP {key}jobs 0.002"),
            Op::GetAll => format!("MGET {first} {second}"),
            Op::SetAll(value) => format!("MSET {first} {value} {second} {value}"),
        }
    }

    pub fn read_replies(&mut self, network: &mut SimNetwork) -> Result<(), Violation> {
        let Some(stream) = &mut self.stream else { return Ok(()) };
        let is_open = stream.fill(network);
        stream.flush(network);
        let mut input = std::mem::take(&mut stream.input);
        let quote =
            |input: &[u8]| Violation::ThroughGateway(format!("it said {}", input.escape_ascii()));
        while let Some((reply, length)) = RespReply::parse(&input).map_err(|_| quote(&input))? {
            let request = self.waiting.front_mut().ok_or_else(|| quote(&input))?;
            request.replies_to_come -= 1;
            if let Some(request) = self.waiting.pop_front_if(|it| it.replies_to_come == 0) {
                let (key, text) = (self.key(request.account), input[..length].escape_ascii());
                tracing::debug!("{:?} on {key} through the gateway: {text}", request.op);
                self.judge(&request, &reply).map_err(|expected| {
                    let op = request.op;
                    Violation::ThroughGateway(format!(
                        "{op:?} on {key} got {text}, and not {expected}"
                    ))
                })?;
            }
            input.drain(..length);
        }
        self.stream.as_mut().expect("only this hangs up").input = input;
        if self.waiting.front().is_some_and(|request| network.now - request.sent > MAX_WAIT) {
            return Err(Violation::Stuck("the gateway leaves a request unanswered".into()));
        }
        if !is_open {
            self.hang_up(network);
        }
        Ok(())
    }

    pub fn hang_up(&mut self, network: &mut SimNetwork) {
        self.stream.take().into_iter().for_each(|stream| network.close(stream.socket));
        for request in std::mem::take(&mut self.waiting) {
            self.handle_unknown_fate(&request);
        }
    }

    /// The accounts that `request` uses, and whose values are still known.
    fn known_accounts(&self, request: &Request) -> Vec<usize> {
        let is_used =
            |index| matches!(request.op, Op::GetAll | Op::SetAll(_)) || index == request.account;
        let is_known = |index: usize| self.accounts[index].generation == request.generations[index];
        (0..ACCOUNTS).filter(|&index| is_used(index) && is_known(index)).collect()
    }

    fn handle_unknown_fate(&mut self, request: &Request) {
        self.outcomes.uncertain += 1;
        self.known_accounts(request).into_iter().for_each(|account| self.retire(account));
    }

    /// The error tells what the reply should have been.
    fn judge(&mut self, request: &Request, reply: &RespReply<'_>) -> Result<(), String> {
        match (request.op, reply) {
            (Op::EvalSha, RespReply::Error(error)) if error.starts_with(b"NOSCRIPT") => {}
            (Op::Transaction { is_watched: true }, RespReply::Null) => {}
            // This ends a transaction that a node has refused for good as it was queued.
            (Op::Transaction { .. }, RespReply::Error(error))
                if error.starts_with(b"EXECABORT") =>
            {
                self.outcomes.refused += 1;
            }
            // The request has run, but its lane had no room for the reply.
            (_, RespReply::Error(error)) if error.starts_with(b"DONE") => {
                self.handle_unknown_fate(request)
            }
            (_, RespReply::Error(error)) => match failure(&String::from_utf8_lossy(error)) {
                _ if error.starts_with(b"MOVED") || error.starts_with(b"ASK") => {
                    return Err("anything but a redirection".into());
                }
                Some(CallOutcome::Unknown) => self.handle_unknown_fate(request),
                // The simulated stopwatch jumps at random, so a script can run out of time with no fault.
                Some(_) => self.outcomes.refused += u64::from(!error.starts_with(b"ERR")),
                None => return Err("a known error".into()),
            },
            _ => {
                self.outcomes.answered += 1;
                for index in self.known_accounts(request) {
                    let own = match (request.op, reply.as_array()) {
                        (Op::GetAll, Some(values)) => &values[index],
                        (Op::Transaction { .. } | Op::Pop, Some([_, last])) => last,
                        _ => reply,
                    };
                    let expected = self.accounts[index].apply(request.op);
                    if number_in(own) != Some(expected) {
                        return Err(expected.to_string());
                    }
                }
            }
        }
        Ok(())
    }
}

impl Account {
    /// Returns the number that the reply must have.
    fn apply(&mut self, op: Op) -> i64 {
        match op {
            Op::Get | Op::GetAll => {}
            Op::Increment | Op::Eval | Op::EvalSha => self.value += 1,
            Op::Transaction { .. } => self.value += 2,
            Op::Swap(value) => return std::mem::replace(&mut self.value, value),
            Op::SetAll(value) => {
                self.value = value;
                return 0;
            }
            Op::Push(job) => {
                self.jobs.push_back(job);
                return self.jobs.len() as i64;
            }
            Op::Pop => return self.jobs.pop_front().unwrap_or(0),
        }
        self.value
    }
}

/// Null and `OK` count as 0.
fn number_in(reply: &RespReply<'_>) -> Option<i64> {
    match reply.as_bytes() {
        _ if *reply == RespReply::Null => Some(0),
        Some(b"OK") => Some(0),
        Some(text) => resp::parse_integer(text),
        None => reply.as_integer(),
    }
}

//! A simulated producer of jobs, and workers that block for them on a list, a sorted set and a stream.
//!
//! At all times, no job is given out twice, and none whose push was refused. After each storm, the workers
//! empty every queue, and each job whose push was answered is accounted for. A list's workers move their jobs
//! to another list, and a stream's leave theirs pending, so that count is exact. A sorted set may lack one job
//! for each pop whose outcome is unknown. With tickets, a push or a pop is sent again until its outcome is known.

use std::collections::{BTreeMap, BTreeSet};

use std::time::Duration;

use cluster::ClusterMap;
use resp::{RespReply, encode_request};

use super::resp_codec::failure;
use super::tickets::{TicketIssuer, TicketVerdict, ticket_word};
use super::workload::Workload;
use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::backups::awaits_host_for_restore;
use crate::checks::{CallOutcome, CallTicket, Violation};
use crate::network::SimNetwork;
use crate::rng::SimRng;
use crate::stream::BufferedSocket;
use crate::time::{TrueTime, millis};

const WORKERS_PER_QUEUE: usize = 3;
/// More would make a lane much longer than the others.
const MAX_JOBS_PER_QUEUE: usize = 400;
/// Tickets are this old when they are made, so that a pop soon counts as having waited for long.
const TICKET_LAG: Duration = Duration::from_secs(14);

/// Each returns how many jobs wait, and then those that have been taken.
const LIST_CENSUS: &str =
    "return {redis.call('llen', KEYS[1]), redis.call('lrange', KEYS[2], 0, -1)}";
const SORTED_CENSUS: &str = "return {redis.call('zcard', KEYS[1]), {}}";
const STREAM_CENSUS: &str = "\
    local jobs = redis.call('xrange', KEYS[1], '-', '+')
    for index, entry in ipairs(jobs) do jobs[index] = entry[2][2] end
    return {#jobs > 0 and #jobs - redis.call('xpending', KEYS[1], 'g')[1] or 0, jobs}";
const STREAM_PUSH: &str = "\
    redis.pcall('xgroup', 'create', KEYS[1], 'g', 0, 'mkstream')
    return redis.call('xadd', KEYS[1], '*', 'job', ARGV[1])";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum QueueKind {
    List,
    Sorted,
    Stream,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Request {
    Push(usize),
    Pop,
    Census,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PushOutcome {
    Unknown,
    Saved,
    Refused,
}

struct Queue {
    kind: QueueKind,
    key: String,
    /// By the job's number.
    pushes: Vec<PushOutcome>,
    delivered: BTreeSet<usize>,
    unknown_pops: usize,
    /// The first is the producer's. Each has one request at most.
    conns: [Option<QueueConn>; 1 + WORKERS_PER_QUEUE],
    /// One for each connection, or none.
    issuers: Vec<TicketIssuer>,
    /// The request with a ticket that each connection must send again, if its reply is lost.
    open_calls: [Option<OpenCall>; 1 + WORKERS_PER_QUEUE],
    /// Whether a census has found every job, since the audit began.
    is_counted: bool,
    /// Whether the last pop was refused because its stripe takes no writes, which no worker can help.
    is_stuck: bool,
}

struct OpenCall {
    request: Request,
    ticket: CallTicket,
    words: Vec<String>,
    may_have_run: bool,
}

struct QueueConn {
    node: NodeAddress,
    stream: BufferedSocket,
    pending: Option<Request>,
    /// Whether the last request got `ASK`. Only a new connection is sure to be let through then.
    is_doubted: bool,
}

pub struct QueueClient {
    pub actor: ActorId,
    has_tickets: bool,
    rng: SimRng,
    queues: Vec<Queue>,
    /// The queues get new keys whenever saved writes may have been given up, and after each audit.
    generation: usize,
    needs_new_keys: bool,
    is_auditing: bool,
    next_round: TrueTime,
}

impl QueueClient {
    pub fn new(actor: ActorId, has_tickets: bool, rng: SimRng) -> Self {
        Self {
            actor,
            has_tickets,
            rng,
            queues: Vec::new(),
            generation: 0,
            needs_new_keys: true,
            is_auditing: false,
            next_round: TrueTime::ZERO,
        }
    }

    pub fn handle_forfeit(&mut self) {
        self.needs_new_keys = true;
    }

    /// In an audit no job is pushed, and the workers go on whatever the load.
    pub fn set_auditing(&mut self, is_auditing: bool) {
        self.is_auditing = is_auditing;
        self.needs_new_keys |= !is_auditing;
    }

    /// Says which queue has yet to be emptied and counted, if any has. No client can reach one that waits for a restore.
    pub fn check_census(&self, map: &ClusterMap) -> Result<(), String> {
        let is_open = |queue: &Queue| {
            !awaits_host_for_restore(map, map.lane_of(commands::slot_of(queue.key.as_bytes())))
        };
        let uncounted = self.queues.iter().find(|queue| !queue.is_counted && is_open(queue));
        uncounted.map_or(Ok(()), |queue| Err(format!("no worker empties {}", queue.key)))
    }

    pub fn turn(
        &mut self,
        network: &mut SimNetwork,
        workload: &mut Workload,
        map: &ClusterMap,
    ) -> Result<(), Violation> {
        network.poll(self.actor);
        if std::mem::take(&mut self.needs_new_keys) {
            self.generation += 1;
            self.queues.iter_mut().for_each(|queue| queue.hang_up_all(network));
            let kinds = [QueueKind::List, QueueKind::Sorted, QueueKind::Stream];
            self.queues = kinds.map(|kind| Queue::new(kind, self.generation)).into();
            for queue in self.queues.iter_mut().filter(|_| self.has_tickets) {
                queue
                    .issuers
                    .resize_with(1 + WORKERS_PER_QUEUE, || TicketIssuer::new(self.rng.seed()));
            }
        }
        for queue in &mut self.queues {
            (0..=WORKERS_PER_QUEUE).try_for_each(|index| queue.read_reply(index, network))?;
        }
        if self.next_round <= network.now {
            let pause =
                if self.is_auditing { Some(millis(5)) } else { workload.pause(network.now) };
            let Some(pause) = pause else {
                self.queues.iter_mut().for_each(|queue| queue.hang_up_all(network));
                return Ok(());
            };
            self.next_round = network.now + pause;
            for queue in self.queues.iter_mut().filter(|queue| !queue.is_counted) {
                queue.play_round(self.is_auditing, &mut self.rng, network, map);
            }
        }
        network.wake(self.actor, self.next_round);
        Ok(())
    }
}

fn is_stuck_by(error: &[u8]) -> bool {
    error.starts_with(b"OOM") || error.starts_with(b"NOREPLICAS")
}

impl Queue {
    fn new(kind: QueueKind, generation: usize) -> Self {
        Self {
            kind,
            key: format!("{{{kind:?}{generation}}}jobs"),
            pushes: Vec::new(),
            delivered: BTreeSet::new(),
            unknown_pops: 0,
            conns: Default::default(),
            issuers: Vec::new(),
            open_calls: Default::default(),
            is_counted: false,
            is_stuck: false,
        }
    }

    fn play_round(
        &mut self,
        is_auditing: bool,
        rng: &mut SimRng,
        network: &mut SimNetwork,
        map: &ClusterMap,
    ) {
        let owner = NodeAddress::of(
            map.owner(map.lane_of(commands::slot_of(self.key.as_bytes()))).node,
            map,
        );
        for index in 0..=WORKERS_PER_QUEUE {
            let conn = self.conns[index].as_ref();
            let is_busy = conn.is_some_and(|conn| conn.pending.is_some());
            // A worker that waits stays where it is, so that only its node can send it after the lane.
            let is_of_no_use =
                !is_busy && conn.is_some_and(|conn| conn.node != owner || conn.is_doubted);
            let may_give_up = self.kind != QueueKind::Sorted || !self.issuers.is_empty();
            let gives_up = index > 0 && !is_auditing && may_give_up && rng.chance(0.01);
            if is_of_no_use || gives_up {
                self.hang_up(index, network);
            } else if is_busy {
                continue;
            }
            let request = match index {
                // A push that is refused for good must not hold the census up.
                0 if is_auditing && self.is_stuck => Request::Census,
                _ if let Some(call) = &self.open_calls[index] => call.request,
                0 if is_auditing => Request::Census,
                0 if self.pushes.len() < MAX_JOBS_PER_QUEUE && rng.chance(0.6) => {
                    self.pushes.push(PushOutcome::Unknown);
                    Request::Push(self.pushes.len() - 1)
                }
                1.. if is_auditing || rng.chance(0.3) => Request::Pop,
                _ => continue,
            };
            let words = self.words_of(request, rng.pick(&[0, 0, 20, 1500]));
            let words = self.with_ticket(index, request, words, network.now);
            let conn = self.conns[index].get_or_insert_with(|| {
                let socket =
                    network.dial(ActorId::QUEUE_CLIENT, ActorId::Node(owner), PortKind::Client);
                QueueConn {
                    node: owner,
                    stream: BufferedSocket::new(socket),
                    pending: None,
                    is_doubted: false,
                }
            });
            encode_request(&mut conn.stream.output, &words);
            conn.pending = Some(request);
            conn.stream.flush(network);
        }
    }

    /// The words of the connection's open call, which `request` begins if there is none.
    fn with_ticket(
        &mut self,
        index: usize,
        request: Request,
        words: Vec<String>,
        now: TrueTime,
    ) -> Vec<String> {
        let Some(issuer) = self.issuers.get_mut(index).filter(|_| request != Request::Census)
        else {
            return words;
        };
        let call = self.open_calls[index].get_or_insert_with(|| {
            let ticket = issuer.begin(now, TICKET_LAG);
            let words = [vec!["ONCE".into(), ticket_word(ticket, None)], words].concat();
            OpenCall { request, ticket, words, may_have_run: false }
        });
        call.words.clone()
    }

    /// Ends the connection's open call, if `reply` settles it. Returns whether `reply` is its request's outcome.
    fn settle(&mut self, index: usize, reply: &RespReply<'_>) -> bool {
        let Some(call) = &mut self.open_calls[index] else { return true };
        let error = if let RespReply::Error(error) = reply { *error } else { b"" };
        let (verdict, text) = (TicketVerdict::of(error), String::from_utf8_lossy(error));
        let outcome = failure(&text).filter(|_| verdict.is_none() && !text.starts_with("ERR"));
        if outcome.is_some_and(|it| call.may_have_run || it == CallOutcome::Unknown) {
            call.may_have_run = true;
            self.is_stuck = is_stuck_by(error);
            return false;
        }
        let is_unknown = verdict.is_some_and(|it| it == TicketVerdict::Done || call.may_have_run);
        self.unknown_pops += usize::from(is_unknown && call.request == Request::Pop);
        self.issuers[index].end(call.ticket, is_unknown);
        self.open_calls[index] = None;
        verdict.is_none()
    }

    fn words_of(&self, request: Request, timeout_ms: u16) -> Vec<String> {
        let (key, timeout_s) = (&self.key, f64::from(timeout_ms) / 1000.0);
        let (script, line) = match (request, self.kind) {
            (Request::Push(job), QueueKind::List) => (None, format!("LPUSH {key} {job:020}")),
            (Request::Push(job), QueueKind::Sorted) => (None, format!("ZADD {key} {job} {job}")),
            (Request::Push(job), QueueKind::Stream) => {
                (Some(STREAM_PUSH), format!("EVAL 1 {key} {job}"))
            }
            (Request::Pop, QueueKind::List) => {
                (None, format!("BLMOVE {key} {key}-taken RIGHT LEFT {timeout_s}"))
            }
            (Request::Pop, QueueKind::Sorted) => (None, format!("BZPOPMIN {key} {timeout_s}")),
            (Request::Pop, QueueKind::Stream) => (
                None,
                format!(
                    "XREADGROUP GROUP g c{timeout_ms} COUNT 1 BLOCK {timeout_ms} STREAMS {key} >"
                ),
            ),
            (Request::Census, kind) => {
                let script = [LIST_CENSUS, SORTED_CENSUS, STREAM_CENSUS][kind as usize];
                (Some(script), format!("EVAL_RO 2 {key} {key}-taken"))
            }
        };
        let mut words = Vec::from_iter(line.split(' ').map(String::from));
        words.splice(1..1, script.map(String::from));
        words
    }

    fn read_reply(&mut self, index: usize, network: &mut SimNetwork) -> Result<(), Violation> {
        let Some(conn) = &mut self.conns[index] else { return Ok(()) };
        let is_open = conn.stream.fill(network) && !network.is_orphan(conn.stream.socket);
        conn.stream.flush(network);
        let (node, input) = (conn.node, conn.stream.input.clone());
        let malformed = || Violation::MalformedReply(node, input.escape_ascii().to_string());
        if let Some((reply, length)) = RespReply::parse(&input).map_err(|_| malformed())? {
            conn.stream.input.drain(..length);
            conn.is_doubted = matches!(reply, RespReply::Error(error) if error.starts_with(b"ASK"));
            let request = conn.pending.take().ok_or_else(malformed)?;
            if request == Request::Census || self.settle(index, &reply) {
                let verdict = self.judge(request, &reply).ok_or_else(malformed)?;
                verdict.map_err(|why| Violation::BadJob(self.key.clone(), why))?;
            }
        }
        if !is_open {
            self.hang_up(index, network);
        }
        Ok(())
    }

    /// Returns `None` for a reply that the request could never get.
    fn judge(&mut self, request: Request, reply: &RespReply<'_>) -> Option<Result<(), String>> {
        match (request, reply) {
            (Request::Pop, RespReply::Error(error)) if error.starts_with(b"NOGROUP") => {}
            (_, RespReply::Error(error)) => {
                let is_refused = failure(&String::from_utf8_lossy(error))? != CallOutcome::Unknown;
                match request {
                    Request::Push(job) if is_refused => self.pushes[job] = PushOutcome::Refused,
                    Request::Pop => {
                        self.unknown_pops += usize::from(!is_refused);
                        self.is_stuck = is_stuck_by(error);
                    }
                    _ => {}
                }
            }
            (Request::Push(job), _) => self.pushes[job] = PushOutcome::Saved,
            (Request::Pop, RespReply::Null) => {}
            (Request::Pop, _) => {
                let job = self.job_in(reply)?;
                self.is_stuck = false;
                if !self.delivered.insert(job) {
                    return Some(Err(format!("job {job} was given out twice")));
                }
            }
            (Request::Census, _) => {
                let [waiting, taken] = reply.as_array()? else { return None };
                let taken: Option<Vec<_>> =
                    taken.as_array()?.iter().map(|it| self.job_in(it)).collect();
                self.is_counted = self.is_stuck;
                if waiting.as_integer()? == 0 {
                    return Some(self.count(&taken?));
                }
            }
        }
        let is_refused = |job: &&usize| self.pushes[**job] == PushOutcome::Refused;
        let refused = self.delivered.iter().rev().take(WORKERS_PER_QUEUE).find(is_refused);
        Some(refused.map_or(Ok(()), |job| Err(format!("job {job} was refused, and yet given out"))))
    }

    /// A job's number is the last string of each reply that has one.
    fn job_in(&self, mut reply: &RespReply<'_>) -> Option<usize> {
        while let Some(items) = reply.as_array() {
            reply = items.last()?;
        }
        str::from_utf8(reply.as_bytes()?).ok()?.parse().ok().filter(|job| *job < self.pushes.len())
    }

    /// Judges the jobs that have been taken, now that none waits.
    fn count(&mut self, taken: &[usize]) -> Result<(), String> {
        let mut times_taken = BTreeMap::<usize, usize>::new();
        taken.iter().for_each(|&job| *times_taken.entry(job).or_default() += 1);
        let mut missing = 0;
        for (job, &outcome) in self.pushes.iter().enumerate() {
            let is_delivered = self.delivered.contains(&job);
            missing += usize::from(outcome == PushOutcome::Saved && !is_delivered);
            let least = usize::from(outcome == PushOutcome::Saved || is_delivered);
            let most = usize::from(outcome != PushOutcome::Refused);
            let times = match self.kind {
                QueueKind::Sorted => least,
                _ => times_taken.get(&job).copied().unwrap_or(0),
            };
            if !(least..=most).contains(&times) {
                return Err(format!("job {job} was taken {times} times"));
            }
        }
        // The reply to the last pop may still be on its way, so too many missing jobs only prolong the audit.
        let open_pops = self.open_calls[1..].iter().flatten().filter(|it| it.may_have_run).count();
        self.is_counted = missing <= self.unknown_pops + if self.is_stuck { open_pops } else { 0 };
        Ok(())
    }

    fn hang_up(&mut self, index: usize, network: &mut SimNetwork) {
        let Some(conn) = self.conns[index].take() else { return };
        let was_sent = !network.was_refused(conn.stream.socket);
        match &mut self.open_calls[index] {
            Some(call) => call.may_have_run |= conn.pending.is_some() && was_sent,
            None => {
                self.unknown_pops += usize::from(conn.pending == Some(Request::Pop) && was_sent)
            }
        }
        network.close(conn.stream.socket);
    }

    fn hang_up_all(&mut self, network: &mut SimNetwork) {
        (0..=WORKERS_PER_QUEUE).for_each(|index| self.hang_up(index, network));
    }
}

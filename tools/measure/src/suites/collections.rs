//! What large hashes, sets and sorted sets cost in CPU time and in memory.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use redis::{Cmd, Value, cmd};
use testkit::{ClusterClient, ClusterTarget, Slot};

use super::memory::settled;
use crate::environment::Trial;
use crate::experiment::{Contender, CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::results::RunResult;
use crate::servers::{ClusterShape, RunningCluster};

const SHAPE: ClusterShape = ClusterShape { code: "6+2", ..ClusterShape::DEPLOYED };
const SMALL: u64 = 10;
const LARGE: u64 = 1_000_000;
/// Each client changes only its own share of a collection's members.
const CLIENTS: u64 = 10;
/// The runs for memory have enough clients to keep every node busy.
const LOADING_CLIENTS: u64 = 64;
const DEPTHS: [(usize, &str); 2] = [(1, "unpipelined"), (16, "pipelined")];
const BATCH_MEMBERS: u64 = 250;
const FIELD_BYTES: usize = 16;
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
enum CollectionType {
    Hash,
    Set,
    /// The scores are whole numbers below this, or with 0, fractions that take all eight bytes.
    SortedSet {
        scores: u64,
    },
}

#[derive(Clone, Copy)]
struct Workload {
    name: &'static str,
    title: &'static str,
    kind: CollectionType,
    /// The length of a member, or of a field and its value together.
    bytes: usize,
}

#[rustfmt::skip]
const WORKLOADS: [Workload; 5] = [
    Workload { name: "hash", title: "hash", kind: CollectionType::Hash, bytes: 100 },
    Workload { name: "set", title: "set", kind: CollectionType::Set, bytes: 100 },
    Workload { name: "sorted", title: "sorted set", kind: CollectionType::SortedSet { scores: 1 << 20 }, bytes: 100 },
    Workload { name: "fractions", title: "sorted set of fractions", kind: CollectionType::SortedSet { scores: 0 }, bytes: 100 },
    Workload { name: "board", title: "16 B with 1,000 scores", kind: CollectionType::SortedSet { scores: 1000 }, bytes: 16 },
];

#[derive(Clone, Copy)]
enum Change {
    /// A member gets another value or score.
    Update,
    /// Members are removed and others added, in turn.
    Replace,
}

pub fn suite() -> Suite {
    let timed =
        WORKLOADS.into_iter().filter(|workload| workload.name != "fractions").map(|workload| {
            let name = format!("{}-cpu", workload.name);
            let mut experiment =
                Experiment::new(name, &[Contender::Stripewell], move |it| cost(it, workload));
            for (case, ..) in workload.cases() {
                experiment = experiment.row(Figure::LargeOverSmallCpu, &case, &[Goal::under(3.0)]);
                experiment = experiment.row(Figure::ChangeCpuUs, &case, &[]);
            }
            experiment
        });
    let weighed = WORKLOADS.into_iter().filter(|workload| workload.bytes == 100).map(|workload| {
        let name = format!("{}-memory", workload.name);
        let experiment =
            Experiment::new(name, &[Contender::Stripewell], move |it| memory(it, workload));
        let cases = workload.memory_cases();
        cases
            .iter()
            .fold(experiment, |it, case| it.row(Figure::MemoryRatio, case, &[Goal::under(1.7)]))
    });
    Suite {
        name: "collections",
        title: "Large collections",
        note: "Eight nodes at 6+2, with state directories. Members take 100 B unless said, and a score \
               counts as 8 B more. For CPU time, ten clients change one key, with one request or 16 in \
               flight each, and every process counts. For memory, 16,384 keys hold 2,500 members each.",
        pinning: CorePinning::Pinned,
        experiments: timed.chain(weighed).collect(),
    }
}

/// SplitMix64's finalizer. It maps no two numbers to one.
fn scramble(number: u64) -> u64 {
    let mixed = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ mixed >> 31
}

/// Bytes that do not compress, and that differ for every seed.
fn noise(seed: u64, length: usize) -> Vec<u8> {
    let words = std::iter::successors(Some(scramble(seed)), |&word| Some(scramble(!word)));
    words.flat_map(u64::to_le_bytes).take(length).collect()
}

impl Workload {
    fn cases(self) -> Vec<(String, Change, usize)> {
        let changes = [(Change::Update, "update"), (Change::Replace, "add or remove")];
        let changes = &changes[usize::from(self.kind == CollectionType::Set)..];
        let cases = changes.iter().flat_map(|&(change, what)| {
            DEPTHS.map(|(depth, how)| (format!("{}, {what}, {how}", self.title), change, depth))
        });
        cases.collect()
    }

    fn memory_cases(self) -> [String; 3] {
        ["loaded", "half replaced", "then half removed"]
            .map(|step| format!("{}, {step}", self.title))
    }

    fn raw_bytes(self) -> usize {
        self.bytes + if matches!(self.kind, CollectionType::SortedSet { .. }) { 8 } else { 0 }
    }

    fn name(self, member: u64) -> Vec<u8> {
        noise(member, if self.kind == CollectionType::Hash { FIELD_BYTES } else { self.bytes })
    }

    /// The command that sets `members`. Their values and scores depend on `salt`.
    fn write(self, key: &str, members: impl IntoIterator<Item = u64>, salt: u64) -> Cmd {
        let mut command = self.command(["HSET", "SADD", "ZADD"], key);
        for member in members {
            let (name, random) = (self.name(member), scramble(member ^ scramble(!salt)));
            match self.kind {
                CollectionType::Hash => {
                    command.arg(name).arg(noise(random, self.bytes - FIELD_BYTES))
                }
                CollectionType::Set => command.arg(name),
                CollectionType::SortedSet { scores: 0 } => {
                    command.arg(random as f64 / 3e9).arg(name)
                }
                CollectionType::SortedSet { scores } => command.arg(random % scores).arg(name),
            };
        }
        command
    }

    fn remove(self, key: &str, members: impl IntoIterator<Item = u64>) -> Cmd {
        let mut command = self.command(["HDEL", "SREM", "ZREM"], key);
        members.into_iter().for_each(|member| _ = command.arg(self.name(member)));
        command
    }

    fn command(self, [hash, set, sorted]: [&str; 3], key: &str) -> Cmd {
        let name = match self.kind {
            CollectionType::Hash => hash,
            CollectionType::Set => set,
            CollectionType::SortedSet { .. } => sorted,
        };
        cmd(name).arg(key).clone()
    }
}

/// Runs `work` in each of this many clients, with its number, and adds up what they return.
fn in_each_client(
    servers: &RunningCluster,
    clients: u64,
    work: impl Fn(&mut ClusterClient, u64) -> anyhow::Result<u64> + Sync,
) -> anyhow::Result<u64> {
    let (target, work) = (&ClusterTarget::at(vec![servers.address()]), &work);
    thread::scope(|scope| {
        let start = |number| {
            scope.spawn(move || work(&mut ClusterClient::new(target, REPLY_TIMEOUT), number))
        };
        let clients: Vec<_> = (0..clients).map(start).collect();
        clients.into_iter().map(|client| client.join().expect("a client panicked")).sum()
    })
}

/// Asks for something that is answered with a number.
fn count(client: &mut ClusterClient, slot: Slot, command: &Cmd) -> anyhow::Result<u64> {
    match client.ask(slot, command)? {
        Value::Int(count) => Ok(count as u64),
        reply => anyhow::bail!("a count was expected, and not {reply:?}"),
    }
}

fn cost(trial: &Trial, workload: Workload) -> anyhow::Result<RunResult> {
    let (servers, mut run) = (RunningCluster::start(trial, SHAPE)?, RunResult::default());
    for (index, (case, change, depth)) in (0..).zip(workload.cases()) {
        let time = |members| time_changes(&servers, workload, Slot(index), members, change, depth);
        let (small_us, large_us) = (time(SMALL)?, time(trial.keys(LARGE))?);
        let figures = RunResult::default().with(Figure::ChangeCpuUs, large_us);
        run = run.with_case(&case, figures.with(Figure::LargeOverSmallCpu, large_us / small_us));
    }
    Ok(run)
}

/// The CPU time of one change to a collection of this many members, in microseconds.
fn time_changes(
    servers: &RunningCluster,
    workload: Workload,
    slot: Slot,
    members: u64,
    change: Change,
    depth: usize,
) -> anyhow::Result<f64> {
    let key = &slot.key(&format!("members:{members}"));
    let share = |client: u64| (client..members).step_by(CLIENTS as usize).collect::<Vec<_>>();
    in_each_client(servers, CLIENTS, |client, number| {
        let write = |batch: &[u64]| count(client, slot, &workload.write(key, batch.to_vec(), 0));
        share(number).chunks(BATCH_MEMBERS as usize).map(write).sum()
    })?;
    // This lets compaction finish with what the loading has left.
    thread::sleep(servers.trial.seconds(1) / 2);

    let end = Instant::now() + servers.trial.seconds(2);
    let start_seconds = servers.process_group.cpu_seconds();
    let changes = in_each_client(servers, CLIENTS, |client, number| {
        let (mut own, mut sent, mut queue) = (share(number), 0, Vec::new());
        while Instant::now() < end {
            while queue.len() < depth.max(2) {
                let salt = (sent + queue.len() as u64) * CLIENTS + number;
                let index = scramble(salt) as usize % own.len();
                if let Change::Replace = change {
                    queue.push(workload.remove(key, [own[index]]));
                    own[index] += members;
                }
                queue.push(workload.write(key, [own[index]], salt));
            }
            for pipeline in queue.chunks(depth) {
                client.send(slot, pipeline)?;
            }
            sent += queue.drain(..).len() as u64;
        }
        Ok(sent)
    })?;
    let seconds = servers.process_group.cpu_seconds() - start_seconds;
    let length = workload.command(["HLEN", "SCARD", "ZCARD"], key);
    let counted = in_each_client(servers, CLIENTS, |client, _| count(client, slot, &length))?;
    ensure!(counted == CLIENTS * members, "{key} has {} members", counted / CLIENTS);
    Ok(seconds * 1e6 / changes as f64)
}

fn memory(trial: &Trial, workload: Workload) -> anyhow::Result<RunResult> {
    let (servers, mut run) = (RunningCluster::start(trial, SHAPE)?, RunResult::default());
    // As in the `memory` suite, 2 GB are left once half is removed.
    let (batches, batch_members) = (10, trial.keys(BATCH_MEMBERS).max(50) / 2 * 2);
    let batch = |index: u64| index * batch_members..(index + 1) * batch_members;
    let for_each_key = |command: &(dyn Fn(&str) -> Cmd + Sync)| {
        in_each_client(&servers, LOADING_CLIENTS, |client, number| {
            // Each client has a run of slots, so that the clients do not queue at one lane.
            let start_of = |number| (number * u64::from(Slot::COUNT) / LOADING_CLIENTS) as u16;
            let slots = (start_of(number)..start_of(number + 1)).map(Slot);
            slots.map(|slot| count(client, slot, &command(&slot.key("members")))).sum()
        })
    };
    let every_other = |index, first| batch(index).skip(first).step_by(2);
    let steps: [&dyn Fn(u64) -> anyhow::Result<u64>; 3] = [
        &|index| for_each_key(&|key| workload.write(key, batch(index), 0)),
        &|index| {
            for_each_key(&|key| workload.remove(key, every_other(index, 0)))?;
            for_each_key(&|key| workload.write(key, every_other(batches + index, 0), 0))
        },
        &|index| for_each_key(&|key| workload.remove(key, every_other(index, 1))),
    ];
    for (case, step) in workload.memory_cases().iter().zip(steps) {
        (0..batches).try_for_each(|index| step(index).map(drop))?;
        let members = for_each_key(&|key| workload.command(["HLEN", "SCARD", "ZCARD"], key))?;
        let ratio = settled(&servers) as f64 / (members as f64 * workload.raw_bytes() as f64);
        run = run.with_case(case, RunResult::default().with(Figure::MemoryRatio, ratio));
    }
    Ok(run)
}

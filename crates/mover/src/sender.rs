//! The way back: sends the keys that change in one shard's parts to that shard's master.
//!
//! It sends a key's saved value, not its writes, so anything may be sent twice. Three rules keep the master right:
//!
//! - Only one connection can write to it, and values are read after that connection has ended all others.
//! - A key leaves its part's log only once the master has confirmed a value that was read after it was listed.
//! - A log's basis changes whenever the master may have lost a confirmed write: see [`ServerInfo::basis`].
//!
//! A part that has no log with that basis is sent whole, and the keys that only the master has are deleted.
//! Nothing is sent once a client may have written to the master, since there is no other copy of that write.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use cluster::{ImportPhase, ShardState};
use commands::slot_of;
use import::{PartTable, ServerInfo};
use resp::RespReply;

use crate::connection::{Connection, strings};
use crate::guard::{FenceGuard, FenceRules, describe_stray_writes};
use crate::lanes::{FAILOVER_PATIENCE, LaneClient, RETRY_DELAY, UNREADABLE_REPLY};
use crate::random_name;
use crate::source;
use crate::values::{KeyWalk, PartsAtOnce, StoredValue, read_under_lock, read_values};
use crate::watch::describe_unsaved;
use crate::worker::{Attempt, Periodic, Worker};
use crate::writer::{BATCH_BYTES, WriteBatch};

/// The role in which a sender logs in to the master.
pub const SENDER_ROLE: &str = "sender";

const RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// A round asks every part, so the pause between rounds grows with their number.
const PAUSE_PER_PART: Duration = Duration::from_micros(100);
/// How long whole parts are sent for at least, before the logs are emptied again.
const RESEND_SLICE: Duration = Duration::from_millis(50);
/// How often the master's fence and role are checked while nothing is sent.
const PATROL_INTERVAL: Duration = Duration::from_millis(500);
/// Sending every key again would only make a full master evict others, so that waits for this long.
const EVICTION_REST: Duration = Duration::from_secs(10);
const EVICTION_PROBLEM: &str =
    "it evicts keys, and so lacks some that Stripewell has. Raise its `maxmemory`";
const KEYS_PER_SCAN: usize = 1024;
/// A key that was locked to be read is then left to its writers for so many times as long.
const REST_PER_LOCKED_TIME: u32 = 9;

/// What outlasts an attempt.
#[derive(Default)]
struct Attempts {
    /// The run id of the last master, and its guard.
    guard: (String, FenceGuard),
    /// When that master was last seen to evict, unless it has had every key since.
    evicted_at: Option<Instant>,
    /// Whether the logs have yet to be voided for that. `CONFIG RESETSTAT` would make their basis right again.
    must_void_logs: bool,
}

/// Sends changes until the node stops the worker.
pub fn run(worker: Worker) {
    let mut attempts = Attempts::default();
    loop {
        let Err(error) = attempt(&worker, &mut attempts);
        if worker.state.stop.check().is_err() {
            return;
        }
        worker.set_problem(Some(format!("{error:#}")));
        worker.state.update(|progress| progress.state = ShardState::Connecting);
        _ = worker.state.stop.sleep(RECONNECT_DELAY);
    }
}

fn attempt(worker: &Worker, attempts: &mut Attempts) -> anyhow::Result<std::convert::Infallible> {
    let Attempt { table, mut lanes, master: mut server, info, .. } = worker.connect()?;
    source::take_over(&mut server, SENDER_ROLE)?;
    server.timeout = FAILOVER_PATIENCE;
    let mut complete_at = Instant::now();
    // Until an owner answers, the clients may have gone back, so the fence can be neither judged nor raised.
    while !lanes.is_way_back_on(&table)? {
        ensure!(complete_at.elapsed() < FAILOVER_PATIENCE / 2, "no lane can be read");
        worker.state.stop.sleep(RETRY_DELAY)?;
    }
    if attempts.guard.0 != info.run_id() {
        *attempts = Attempts {
            guard: (info.run_id().to_owned(), FenceGuard::default()),
            ..Attempts::default()
        };
    }
    if attempts.must_void_logs {
        lanes.void_logs(table.parts())?;
        attempts.must_void_logs = false;
    }
    attempts.guard.1.lose_count();
    let id = info.basis();
    let logs = vec![PartLog { basis: id.clone(), confirmed: 0 }; table.parts().len()];
    let master = GuardedMaster { worker, attempts, server, batch: WriteBatch::new(&info), info };
    let mut sender =
        Sender { table, lanes, master, id, logs, resend: None, resting: BTreeMap::new() };
    let mut patrols = Periodic::new(PATROL_INTERVAL);
    sender.master.patrol()?;
    loop {
        if patrols.is_due() {
            sender.master.patrol()?;
        }

        let began = Instant::now();
        // No key rests while the lanes are closed, since nobody writes and the clients are waiting.
        let is_awaited = worker.phase() == Some(ImportPhase::GoingBack);
        sender.resting.retain(|_, rest| !is_awaited && began < rest.until);
        let round = sender.send_changes()?;
        if sender.resend.is_none() && !round.stale.is_empty() {
            worker.state.update(|progress| progress.copies += 1);
            sender.begin_resend(&round.stale)?;
        }
        let is_whole = sender.resend.is_none();
        if is_whole && round.obstacle.is_none() && !round.has_more {
            complete_at = began;
        }
        let sent_up_to =
            sender.resting.values().map(|rest| rest.locked_at).fold(complete_at, Ord::min);
        worker.state.update(|progress| {
            progress.state = if is_whole { ShardState::Streaming } else { ShardState::Copying };
            progress.lag_ms = sent_up_to.elapsed().as_millis() as u64;
            progress.copied_keys = sender.resend.as_ref().map_or(0, |resend| resend.visited_keys);
        });
        let is_lasting = complete_at.elapsed() > FAILOVER_PATIENCE / 2;
        let obstacle = round.obstacle.filter(|_| is_lasting);
        let GuardedMaster { attempts, server, .. } = &mut sender.master;
        attempts.evicted_at.take_if(|_| is_whole);
        worker.set_problem(
            (obstacle.map(|it| format!("a lane cannot be read: {it}")))
                .or(attempts.evicted_at.map(|_| EVICTION_PROBLEM.to_owned()))
                .or(describe_unsaved(&server.address, &attempts.guard.1)),
        );
        worker.set_held_bytes(2 * BATCH_BYTES + sender.lanes.held_bytes());

        if !is_whole {
            // Under load a round takes far longer than a slice, and must not starve the resend.
            sender.resend_for(RESEND_SLICE.max(began.elapsed()))?;
        } else if is_awaited {
            worker.state.stop.sleep(RETRY_DELAY)?;
        } else if !round.has_more {
            worker.state.stop.sleep(RETRY_DELAY.max(PAUSE_PER_PART * sender.logs.len() as u32))?;
        }
    }
}

/// What the sender knows of a part's log.
#[derive(Clone)]
struct PartLog {
    basis: String,
    /// The number of the last batch that the master has confirmed.
    confirmed: i64,
}

/// Whole parts that are being sent. Their logs have a basis of their own until that has ended.
struct Resend {
    basis: String,
    walk: KeyWalk,
    /// Where the scan for keys that only the master has goes on.
    master_cursor: u64,
    /// How many keys it has gone over, on both sides. `go-back` waits for as long as this rises.
    visited_keys: u64,
}

struct Rest {
    /// The master has the key as it was then, or later.
    locked_at: Instant,
    until: Instant,
}

/// What came of asking each part for its changes.
#[derive(Default)]
struct ChangeRound {
    /// The parts that have no log with the expected basis.
    stale: Vec<usize>,
    /// Whether some log had more keys than were taken.
    has_more: bool,
    obstacle: Option<String>,
}

struct Sender<'a> {
    table: PartTable,
    lanes: LaneClient,
    master: GuardedMaster<'a>,
    /// The basis of a log against the master.
    id: String,
    logs: Vec<PartLog>,
    resend: Option<Resend>,
    /// The long keys that are not to be locked again yet.
    resting: BTreeMap<Vec<u8>, Rest>,
}

impl Sender<'_> {
    /// A part that cannot be reached keeps its log, and does not hold the others up.
    fn send_changes(&mut self) -> anyhow::Result<ChangeRound> {
        let mut outcome = ChangeRound::default();
        let (mut keys, mut batches) = (Vec::new(), Vec::new());
        let (mut first, mut width) = (0, PartsAtOnce::FEWEST);
        while first < self.logs.len() {
            let parts = self.table.parts().iter().zip(&self.logs).skip(first).take(width.get());
            let requests = parts.map(|(&part, log)| {
                (part, part.request("CHANGES", &[&log.basis, &log.confirmed.to_string()]))
            });
            let requests = Vec::from_iter(requests);
            let round = self.lanes.send(requests.iter().map(|(part, bytes)| (*part, &bytes[..])));
            let earlier_keys = keys.len();
            self.lanes.receive(round, |index, reply| {
                match (reply, reply.as_array()) {
                    (RespReply::Error(error), _) => {
                        outcome.obstacle = Some(String::from_utf8_lossy(error).into())
                    }
                    (_, Some([number, batch, listed])) => {
                        let (number, batch) =
                            number.as_integer().zip(strings(batch)).context(UNREADABLE_REPLY)?;
                        outcome.has_more |= listed.as_integer() > Some(batch.len() as i64);
                        batches.push((first + index, number));
                        keys.extend(batch);
                    }
                    _ => outcome.stale.push(first + index),
                }
                Ok(())
            })?;
            outcome.obstacle = outcome.obstacle.or(self.lanes.failure.take());
            first += width.get();
            width = width.after(keys.len() - earlier_keys);
            // Sending takes two more round trips, so a few keys wait for those of the next parts.
            if (keys.len() >= KEYS_PER_SCAN) || (first >= self.logs.len()) {
                self.send_keys(std::mem::take(&mut keys), |_| true)?;
                for (index, number) in batches.drain(..) {
                    self.logs[index].confirmed = number;
                }
            }
        }
        Ok(outcome)
    }

    /// Returns once the master has confirmed those of `keys` whose values are `wanted`. A key that rests is put
    /// back in its part's log instead.
    fn send_keys(
        &mut self,
        keys: Vec<Vec<u8>>,
        wanted: fn(&Option<StoredValue>) -> bool,
    ) -> anyhow::Result<()> {
        let long_keys =
            read_values(&mut self.lanes, &self.table, keys, |key, stored| match wanted(&stored) {
                true => self.master.write(&key, stored),
                false => Ok(()),
            })?;
        for key in long_keys {
            if self.resting.contains_key(&key) {
                let part = self.table.part_of(&key).expect("the key has just been read");
                let request = (part, part.request("RELIST", &[&key]));
                self.lanes.ask_all(&[request], FAILOVER_PATIENCE, |_, _| Ok(()))?;
                continue;
            }
            let locked_at = Instant::now();
            let stored = read_under_lock(&mut self.lanes, &self.table, &key)?;
            let until = Instant::now() + REST_PER_LOCKED_TIME * locked_at.elapsed();
            if wanted(&stored) {
                self.master.write(&key, stored)?;
            }
            self.resting.insert(key, Rest { locked_at, until });
        }
        self.master.flush()
    }

    /// The new logs begin before any key is read, so they list whatever the walk may miss.
    fn begin_resend(&mut self, stale: &[usize]) -> anyhow::Result<()> {
        tracing::info!(master = %self.master.server.address, "sending the keys of {} back in full", status::pluralize(stale.len(), "lane"));
        let basis = random_name();
        let parts = Vec::from_iter(stale.iter().map(|&index| self.table.parts()[index]));
        let requests =
            Vec::from_iter(parts.iter().map(|&part| (part, part.request("TRACK", &[&basis]))));
        self.lanes.ask_all(&requests, FAILOVER_PATIENCE, |_, _| Ok(()))?;
        for &index in stale {
            self.logs[index].basis.clone_from(&basis);
        }
        self.resend =
            Some(Resend { basis, walk: KeyWalk::new(parts), master_cursor: 0, visited_keys: 0 });
        Ok(())
    }

    fn resend_for(&mut self, time: Duration) -> anyhow::Result<()> {
        let (mut resend, start) =
            (self.resend.take().expect("a resend is under way"), Instant::now());
        while start.elapsed() < time {
            if let Some(keys) = resend.walk.step(&mut self.lanes)? {
                resend.visited_keys += keys.len() as u64;
                self.send_keys(keys, Option::is_some)?;
                continue;
            }
            let (cursor, mut keys) =
                source::scan(&mut self.master.server, resend.master_cursor, KEYS_PER_SCAN)?;
            resend.visited_keys += keys.len() as u64;
            keys.retain(|key| {
                self.table
                    .index_of(slot_of(key))
                    .is_some_and(|it| self.logs[it].basis == resend.basis)
            });
            self.send_keys(keys, Option::is_none)?;
            resend.master_cursor = cursor;
            if cursor == 0 {
                return self.finish_resend(&resend.basis);
            }
        }
        self.resend = Some(resend);
        Ok(())
    }

    /// A log that has been dropped meanwhile is not renamed, so the next round finds its part stale again.
    fn finish_resend(&mut self, basis: &str) -> anyhow::Result<()> {
        let mut requests = Vec::new();
        for (&part, log) in
            self.table.parts().iter().zip(&mut self.logs).filter(|(_, log)| log.basis == basis)
        {
            requests.push((part, part.request("TRACK", &[&*self.id, basis])));
            log.basis.clone_from(&self.id);
        }
        self.lanes.ask_all(&requests, FAILOVER_PATIENCE, |_, _| Ok(()))
    }
}

/// The master, which is looked at before each batch that would overwrite its keys.
struct GuardedMaster<'a> {
    worker: &'a Worker,
    attempts: &'a mut Attempts,
    server: Connection,
    /// What it said as the attempt began.
    info: ServerInfo,
    batch: WriteBatch,
}

impl GuardedMaster<'_> {
    /// Fails unless the master is still the same, has all that it has confirmed, and has taken no client's write.
    fn patrol(&mut self) -> anyhow::Result<()> {
        let view = self.worker.view.get();
        let job = view.job(self.worker.job)?;
        let rules = FenceRules::new(&view.map, job);
        let (info, stray_writes) = self.attempts.guard.1.patrol(&mut self.server, &rules)?;
        if let Some(found) = stray_writes {
            self.worker.state.knowledge().note_stray_writes(job, self.worker.shard, found.clone());
            bail!(describe_stray_writes(&found));
        }
        if let Some(found) = self.worker.record()?.stray_writes {
            bail!(describe_stray_writes(&found));
        }
        self.worker.check_master(self.info.run_id())?;
        if info.evicted_keys() > self.info.evicted_keys() {
            self.attempts.evicted_at = Some(Instant::now());
            self.attempts.must_void_logs = true;
        }
        ensure!(
            self.attempts.evicted_at.is_none_or(|at| at.elapsed() > EVICTION_REST),
            EVICTION_PROBLEM
        );
        ensure!(
            info.is_master() && (info.basis() == self.info.basis()),
            "its role or its replication id has changed"
        );
        Ok(())
    }

    fn write(&mut self, key: &[u8], stored: Option<StoredValue>) -> anyhow::Result<()> {
        self.batch.push(key, stored)?;
        if self.batch.is_full() { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> anyhow::Result<()> {
        while !self.batch.is_empty() {
            let writes = self.batch.stamp(&mut self.server)?;
            self.attempts.guard.1.expect_writes(writes);
            self.patrol()?;
            let writes = self.batch.write_unchanged(&mut self.server)?;
            self.attempts.guard.1.expect_writes(writes);
        }
        Ok(())
    }
}

//! A load that keeps a record, and the check of a restored cluster against that record.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use redis::{Cmd, FromRedisValue, Value, cmd};
use testkit::{ClusterClient, RequestError, Slot, TEST_TIMEOUT, TestCluster, wait_for};

const WRITERS: usize = 4;
const KEYS_PER_WRITER: usize = 200;
/// Each writer has this many banks. A bank is a few accounts in one slot, whose sum is always zero.
const BANKS_PER_WRITER: usize = 10;
const ACCOUNTS: usize = 4;

/// Writers that each rewrite their own keys and move sums among their own accounts.
pub struct RecordedLoad {
    writers: Vec<JoinHandle<Vec<RecordedWrite>>>,
    stop: Arc<AtomicBool>,
    saved: Arc<AtomicUsize>,
}

/// A write that was not refused. Its value follows from its key and its number.
struct RecordedWrite {
    key: String,
    number: usize,
    sent_at: SystemTime,
    /// When the reply came, unless the outcome is unknown.
    saved_at: Option<SystemTime>,
}

/// All that the load did.
pub struct LoadRecord(Vec<RecordedWrite>);

/// Runs a request on the slot of `key` until it is answered. It must be safe to repeat.
pub fn ask<T: FromRedisValue>(client: &mut ClusterClient, key: &str, command: &Cmd) -> Result<T> {
    let slot = Slot(commands::slot_of(key.as_bytes()).0);
    let reply = wait_for("an answer", TEST_TIMEOUT, || Ok(client.ask(slot, command)?))?;
    Ok(redis::from_redis_value(reply)?)
}

pub fn client_of(cluster: &TestCluster) -> ClusterClient {
    ClusterClient::new(&cluster.target(), Duration::from_secs(5))
}

impl RecordedLoad {
    pub fn start(cluster: &TestCluster) -> Self {
        let (stop, saved) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
        let spawn = |writer| {
            let (client, stop, saved) = (client_of(cluster), stop.clone(), saved.clone());
            thread::spawn(move || write_until_stopped(writer, client, &stop, &saved))
        };
        Self { writers: (0..WRITERS).map(spawn).collect(), stop, saved }
    }

    pub fn saved(&self) -> usize {
        self.saved.load(Ordering::Relaxed)
    }

    /// Waits until about every key has been written twice more.
    pub fn await_writes(&self) -> Result<()> {
        let enough = self.saved.load(Ordering::Relaxed) + 2 * WRITERS * KEYS_PER_WRITER;
        wait_for("writes to be saved", 3 * TEST_TIMEOUT, || {
            (self.saved.load(Ordering::Relaxed) >= enough).then_some(()).context("too few are")
        })
    }

    pub fn stop(self) -> LoadRecord {
        self.stop.store(true, Ordering::Relaxed);
        LoadRecord(self.writers.into_iter().flat_map(|it| it.join().expect("no panic")).collect())
    }
}

fn write_until_stopped(
    writer: usize,
    mut client: ClusterClient,
    stop: &AtomicBool,
    saved: &AtomicUsize,
) -> Vec<RecordedWrite> {
    let mut record = Vec::new();
    for number in (0..).take_while(|_| !stop.load(Ordering::Relaxed)) {
        let key = match number % 3 {
            0 => bank(writer, number / 3 % BANKS_PER_WRITER),
            _ => format!("item:{writer}:{}", number % KEYS_PER_WRITER),
        };
        let mut commands = vec![cmd("SET").arg(&key).arg(value_of(&key, number)).clone()];
        if number % 3 == 0 {
            let [from, to] = [number / 7, number / 11].map(|it| account(&key, it % ACCOUNTS));
            commands.insert(0, cmd("MULTI"));
            commands.push(cmd("DECRBY").arg(from).arg(number).clone());
            commands.push(cmd("INCRBY").arg(to).arg(number).clone());
            commands.push(cmd("EXEC"));
        }
        let sent_at = SystemTime::now();
        let outcome = client.send(Slot(commands::slot_of(key.as_bytes()).0), &commands);
        if outcome.as_ref().err().is_none_or(RequestError::is_open) {
            let saved_at = outcome.is_ok().then(SystemTime::now);
            record.push(RecordedWrite { key, number, sent_at, saved_at });
        }
        saved.fetch_add(outcome.is_ok().into(), Ordering::Relaxed);
        if outcome.is_err() {
            client.refresh();
        }
        thread::sleep(Duration::from_micros(200));
    }
    record
}

fn bank(writer: usize, index: usize) -> String {
    format!("{{bank:{writer}:{index}}}")
}

fn account(bank: &str, index: usize) -> String {
    format!("{bank}:{index}")
}

fn value_of(key: &str, number: usize) -> String {
    format!("{number} {key},").repeat(1 + number * 31 % 40)
}

impl LoadRecord {
    /// Checks that `cluster` has every write that was saved before `saved_by`, none that was sent
    /// after `sent_by`, no value that was never written, and no part of a transaction.
    pub fn check(
        &self,
        cluster: &TestCluster,
        saved_by: SystemTime,
        sent_by: SystemTime,
    ) -> Result<()> {
        let mut client = client_of(cluster);
        let mut writes: Vec<_> = self.0.iter().collect();
        writes.sort_by_key(|write| (&write.key, write.number));
        let mut due_keys = 0;
        for history in writes.chunk_by(|a, b| a.key == b.key) {
            let key = &history[0].key;
            let due = history.iter().rfind(|it| it.saved_at.is_some_and(|at| at < saved_by));
            due_keys += usize::from(due.is_some());
            let Some(value) = ask::<Option<String>>(&mut client, key, cmd("GET").arg(key))? else {
                ensure!(due.is_none(), "{key} is missing");
                continue;
            };
            let found = history.iter().find(|it| value == value_of(key, it.number));
            let found = found.with_context(|| format!("{key} was never set to {value:.40}"))?;
            ensure!(found.sent_at <= sent_by, "{key} has a write that is too late");
            // A write with an unknown outcome may have been applied after later ones.
            let is_stale =
                found.saved_at.is_some() && due.is_some_and(|it| it.number > found.number);
            ensure!(!is_stale, "{key} has write {}, and has lost a later one", found.number);
            if key.starts_with('{') {
                let accounts: Vec<_> = (0..ACCOUNTS).map(|index| account(key, index)).collect();
                let sums: Vec<Option<i64>> = ask(&mut client, key, cmd("MGET").arg(accounts))?;
                ensure!(sums.iter().flatten().sum::<i64>() == 0, "{key} is torn: {sums:?}");
            }
        }
        ensure!(due_keys > WRITERS * KEYS_PER_WRITER / 2, "only {due_keys} keys were due");
        Ok(())
    }
}

/// Keys of every type, small and large, with and without expiries, and how each reads back.
pub struct TypedKeys(Vec<(String, Cmd, Value)>);

impl TypedKeys {
    pub fn write(cluster: &TestCluster) -> Result<Self> {
        let members = |count, format: fn(usize) -> String| {
            (0..count).map(format).collect::<Vec<_>>().join(" ")
        };
        let mut writes = vec![
            "SET session token PXAT 4000000000123".to_owned(),
            "HSET hash a 1 b 2".to_owned(),
            "HPEXPIREAT hash 4000000000456 FIELDS 1 a".to_owned(),
            "PEXPIREAT hash 4000000000789".to_owned(),
            format!("SADD set {}", members(20, |it| format!("m{it}"))),
        ];
        let scored = members(5000, |it| format!("{it}.5 player-with-a-long-name-{it}"));
        let scored: Vec<_> = scored.split(' ').collect();
        writes.extend(scored.chunks(200).map(|some| format!("ZADD ranking {}", some.join(" "))));
        let reads = [
            "GET session",
            "PEXPIRETIME session",
            "HMGET hash a b",
            "HPEXPIRETIME hash FIELDS 2 a b",
            "PEXPIRETIME hash",
            "SCARD set",
            "SMISMEMBER set m0 m19 m20",
            "ZCARD ranking",
            "ZRANGE ranking 4900 -1 WITHSCORES",
        ];
        let mut client = client_of(cluster);
        let mut run = |line: &str| {
            let words: Vec<_> = line.split(' ').collect();
            let command = cmd(words[0]).arg(&words[1..]).clone();
            let reply = ask(&mut client, words[1], &command)?;
            Ok((words[1].to_owned(), command, reply))
        };
        writes.iter().try_for_each(|line| run(line).map(drop))?;
        Ok(Self(reads.into_iter().map(run).collect::<Result<_>>()?))
    }

    pub fn check(&self, cluster: &TestCluster) -> Result<()> {
        let mut client = client_of(cluster);
        self.0.iter().try_for_each(|(key, read, expected)| {
            let reply: Value = ask(&mut client, key, read)?;
            ensure!(reply == *expected, "{key} reads as {reply:?}, not {expected:?}");
            Ok(())
        })
    }
}

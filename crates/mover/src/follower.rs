//! Follows one shard of the source as a replica would, and feeds its writes to the lanes.
//!
//! Nothing is spooled. A follower reads only as fast as the lanes save, and the master buffers the rest.

use std::collections::VecDeque;
use std::io::{BufRead, Read};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use cluster::{ImportPhase, ShardState};
use import::{
    FeedError, FeedRequest, KeyCopies, ShardFeed, SnapshotError, SnapshotReader, StreamReader,
    StreamStep,
};

use crate::connection::Connection;
use crate::lanes::{FAILOVER_PATIENCE, LaneClient, RETRY_DELAY, Round};
use crate::random_name;
use crate::source::{self, BUSY_SERVER_TIMEOUT, Source};
use crate::worker::{Attempt, Periodic, Worker};

/// The pause before the next attempt.
const RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// Each copy costs the master a fork, so the pause before one doubles while they keep failing, up to this.
const MAX_COPY_DELAY: Duration = Duration::from_secs(60);
/// A stream that has lasted this long shows that the copy before it has succeeded.
const STEADY_TIME: Duration = Duration::from_secs(10);
/// How often the marks of parts that have no writes are moved on.
const IDLE_MARK_INTERVAL: Duration = Duration::from_millis(250);
/// How long one round gathers writes, and how long it waits if there are none.
const GATHER_TIME: Duration = Duration::from_millis(2);
const IDLE_WAIT: Duration = Duration::from_millis(20);
/// How often the master is told what is saved, and asked how far it has got.
const ACK_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Lanes that refuse writes for less than this are only failing over.
const OBSTACLE_TIME: Duration = Duration::from_secs(2);
/// A master that sends its snapshot with no length ends it with so many bytes that it has announced.
const END_MARK_BYTES: usize = 40;
/// How far behind a new worker takes the lanes to be, until they have caught up once.
const UNKNOWN_LAG: Duration = Duration::from_secs(1);
const MAX_LAG_SAMPLES: usize = 1024;

/// How a worker begins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FeedStart {
    /// From the lanes' marks, if the master can go on from there.
    Resume,
    /// With a new copy, since the stream has a command that cannot be applied. The master must have lost nothing.
    CopyAgain,
    /// With a new copy, whatever the master has become.
    ReplaceCopy,
}

/// What outlasts an attempt.
struct Attempts {
    /// Whether the marks must not be resumed from.
    must_copy: bool,
    /// Whether the operator has asked for a new copy, whatever the master has become.
    is_copy_wanted: bool,
    copy_delay: Duration,
    /// When the lanes last had every write, as far as this worker knows.
    caught_up_at: Instant,
}

/// Follows the shard until the node stops the worker, or the shard has something that cannot be applied.
pub fn run(mut worker: Worker, start: FeedStart) {
    let mut attempts = Attempts {
        must_copy: start != FeedStart::Resume,
        is_copy_wanted: start == FeedStart::ReplaceCopy,
        copy_delay: Duration::ZERO,
        caught_up_at: Instant::now().checked_sub(UNKNOWN_LAG).unwrap_or_else(Instant::now),
    };
    loop {
        let outcome = attempt(&mut worker, &mut attempts);
        worker.set_held_bytes(0);
        if worker.state.stop.check().is_err() {
            return;
        }
        let Err(error) = outcome else { continue };
        worker.set_problem(Some(format!("{error:#}")));
        if let Some(cause @ (FeedError::Inapplicable(_) | FeedError::DoubtfulMaster)) =
            error.downcast_ref()
        {
            return worker.state.update(|progress| {
                progress.state = ShardState::Stopped;
                progress.keeps_copy = *cause == FeedError::DoubtfulMaster;
            });
        }
        worker.state.update(|progress| progress.state = ShardState::Connecting);
        _ = worker.state.stop.sleep(RECONNECT_DELAY);
    }
}

fn attempt(worker: &mut Worker, attempts: &mut Attempts) -> anyhow::Result<()> {
    let Attempt { table, mut lanes, source, mut master, info } = worker.connect()?;
    let marks = lanes.inspect(table.parts(), FAILOVER_PATIENCE)?.into_iter().map(|it| it.mark);
    let mut feed = ShardFeed::new(table, marks, random_name());
    let lineage = info.lineage();
    let offset = feed.resume(&lineage);
    if offset.is_none() && !attempts.is_copy_wanted {
        feed.check_replaceable(&lineage, &worker.record()?.histories)?;
    }
    let offset = offset.filter(|_| !attempts.must_copy);
    let mut follower = Follower { worker, lanes, feed, blocked_since: None };
    if offset.is_none() {
        follower.await_turn_to_copy(attempts)?;
    }

    master.run(&["REPLCONF", "capa", "eof", "capa", "psync2"])?;
    // Valkey would otherwise write an old format, which lacks the expiries of fields. Redis has no such option.
    master.send_command(&["REPLCONF", "version", "9.2.0"])?;
    master.receive(|_| ())?;
    match offset {
        Some(offset) => master.send_command(&["PSYNC", &lineage.id, &(offset + 1).to_string()])?,
        None => master.send_command(&["PSYNC", "?", "-1"])?,
    }
    master.timeout = BUSY_SERVER_TIMEOUT;
    let answer = read_line(&mut master)?;
    let id = match Vec::from_iter(answer.split(' '))[..] {
        // The marks were checked against this history, so no other will do.
        ["+CONTINUE", id] if offset.is_some() && id == lineage.id => id,
        ["+FULLRESYNC", id, offset] if let Ok(offset) = offset.parse() => {
            attempts.must_copy = true;
            attempts.copy_delay = (2 * attempts.copy_delay).clamp(RECONNECT_DELAY, MAX_COPY_DELAY);
            follower.copy(&mut master, info.keys())?;
            follower.feed.begin_streaming(id, offset);
            follower.settle()?;
            attempts.must_copy = false;
            attempts.is_copy_wanted = false;
            id
        }
        _ => bail!("it answered PSYNC with {answer:.200?}"),
    };
    follower.stream(&mut master, &source, id, attempts)
}

struct Follower<'w> {
    worker: &'w mut Worker,
    lanes: LaneClient,
    feed: ShardFeed,
    /// Since when every round has met a refusal, or lost a reply.
    blocked_since: Option<Instant>,
}

impl Follower<'_> {
    fn await_turn_to_copy(&self, attempts: &Attempts) -> anyhow::Result<()> {
        self.worker.state.stop.sleep(attempts.copy_delay)?;
        self.check_may_copy()
    }

    /// The owners would refuse it anyway. This spares the master a fork.
    fn check_may_copy(&self) -> anyhow::Result<()> {
        ensure!(
            self.worker.phase() == Some(ImportPhase::Following),
            "it must be copied again, which cannot begin during a cut-over"
        );
        Ok(())
    }

    /// Replaces the keys of the parts by those of the snapshot that the master is about to send.
    fn copy(&mut self, master: &mut Connection, total_keys: u64) -> anyhow::Result<()> {
        self.check_may_copy()?;
        tracing::info!(master = %master.address, keys = total_keys, "copying a shard of the import's source");
        self.worker.state.update(|progress| {
            progress.state = ShardState::Copying;
            progress.copies += 1;
            progress.copied_keys = 0;
            progress.total_keys = total_keys;
            progress.seconds_left = None;
        });
        self.feed.begin_clearing();
        self.settle()?;
        self.feed.begin_copying();

        let header = read_line(master)?;
        ensure!(header.starts_with('$'), "it sent {header:.200?} in place of a snapshot");
        let start = Instant::now();
        let mut snapshot = SnapshotReader::new(&mut *master).map_err(explain)?;
        let mut has_more = true;
        while has_more || self.feed.queued_bytes() > 0 {
            // The next round is read while the owners work on this one.
            let budget_bytes = self.worker.budget_bytes();
            let most_bytes = budget_bytes.min(self.feed.queued_bytes() + budget_bytes / 2);
            let round = self.send(false);
            while has_more && self.feed.queued_bytes() < most_bytes {
                has_more = snapshot.push_next(&mut self.feed).map_err(explain)?;
            }
            self.receive(round, 0)?;
            let keys = snapshot.keys();
            let seconds_left = total_keys.saturating_sub(keys) as f64
                * start.elapsed().as_secs_f64()
                / keys as f64;
            self.worker.state.update(|progress| {
                progress.copied_keys = keys;
                progress.seconds_left =
                    Some(seconds_left.ceil() as u64).filter(|_| keys > 0 && has_more);
            });
        }
        let keys = snapshot.keys();
        if let Some(announced) = header.strip_prefix("$EOF:") {
            let mut end = [0; END_MARK_BYTES];
            master.read_exact(&mut end)?;
            ensure!(end == announced.as_bytes(), "its snapshot does not end as it announced");
        }
        self.worker.state.update(|progress| progress.total_keys = keys);
        self.settle()?;
        tracing::info!(master = %master.address, keys, "copied the shard in {:.2?}", start.elapsed());
        Ok(())
    }

    /// Applies the master's stream. It returns without an error only if a new copy is due.
    fn stream(
        &mut self,
        master: &mut Connection,
        source: &Source,
        id: &str,
        attempts: &mut Attempts,
    ) -> anyhow::Result<()> {
        let (mut observer, info) = source.connect_to_master(&master.address)?;
        observer.timeout = FAILOVER_PATIENCE;
        let start = Instant::now();
        let mut lag = LagMeter::default();
        // The writes that the master has by now may be as old as the last moment at which nothing was missing.
        lag.record(info.offset(), attempts.caught_up_at);
        self.worker.state.update(|progress| {
            progress.state = ShardState::Streaming;
            progress.total_keys = progress.total_keys.max(info.keys());
            progress.copied_keys = progress.total_keys;
            (progress.lag_ms, progress.lag_bytes) = lag.behind(self.feed.saved_position());
        });
        let mut stream = StreamReader::default();
        let mut is_shutting_down = false;
        let [mut idle_marks, mut acks, mut samples] =
            [IDLE_MARK_INTERVAL, ACK_INTERVAL, SAMPLE_INTERVAL].map(Periodic::new);
        loop {
            // A cut-over waits for every mark, with the source's clients paused.
            let is_awaited = self.worker.phase() == Some(ImportPhase::CuttingOver);
            let round = self.send(idle_marks.is_due() || is_awaited);
            let wait = if round.0.is_empty() && !is_awaited { IDLE_WAIT } else { GATHER_TIME };
            let began = Instant::now();
            while self.feed.queued_bytes() < self.worker.budget_bytes()
                && began.elapsed() < GATHER_TIME
            {
                if master.unread().is_empty()
                    && !master.read_within(wait).context("its stream has broken")?
                {
                    break;
                }
                if stream.handle_bytes(master.unread(), &mut self.feed)? == StreamStep::CopyAgain {
                    attempts.must_copy = true;
                    return Ok(());
                }
                master.consume(master.unread().len());
            }
            self.receive(round, stream.held_bytes() + master.held_bytes())?;
            self.copy_stale_keys(&mut observer, id)?;

            let saved = self.feed.saved_position();
            if acks.is_due() {
                // `FAILOVER` promotes the first replica that has confirmed the very last byte. `WAIT` lengthens the
                // stream, and so does without that byte. Only a master that is shutting down waits for it.
                let confirmed = if is_shutting_down { saved } else { saved.saturating_sub(1) };
                master.send_command(&["REPLCONF", "ACK", &confirmed.to_string()])?;
            }
            if samples.is_due() {
                let info = source::replication_info(&mut observer)?;
                is_shutting_down = info.is_shutting_down();
                ensure!(
                    info.is_master() && info.lineage().id == id,
                    "it has been replaced as the master"
                );
                lag.record(info.offset(), Instant::now());
                attempts.caught_up_at = Instant::now() - Duration::from_millis(lag.behind(saved).0);
                self.worker
                    .state
                    .update(|progress| (progress.lag_ms, progress.lag_bytes) = lag.behind(saved));
            }
            self.worker.check_master(info.run_id())?;
            if start.elapsed() > STEADY_TIME {
                attempts.copy_delay = Duration::ZERO;
            }
        }
    }

    /// Asks the master, whose replication id must still be `id`, for the keys of commands that cannot be replayed.
    fn copy_stale_keys(&mut self, master: &mut Connection, id: &str) -> anyhow::Result<()> {
        let began = Instant::now();
        while let Some(keys) = self.feed.wanted_keys()
            && (self.feed.queued_bytes() < self.worker.budget_bytes())
            && (began.elapsed() < ACK_INTERVAL)
        {
            let (info, values) = source::dump_at_once(master, keys)?;
            let is_same = info.is_master() && (info.lineage().id == id);
            let offset = info.offset();
            ensure!(
                is_same && (offset >= self.feed.position()),
                "it has been replaced as the master"
            );
            self.feed.handle_copies(KeyCopies { offset, values })?;
        }
        Ok(())
    }

    /// Sends rounds until every mark shows all that has been read.
    fn settle(&mut self) -> anyhow::Result<()> {
        while !self.feed.is_settled() {
            let round = self.send(true);
            self.receive(round, 0)?;
        }
        Ok(())
    }

    /// Returns the part of each request, and the round.
    fn send(&mut self, moves_idle_marks: bool) -> (Vec<usize>, Round) {
        let requests = self.feed.poll_requests(moves_idle_marks);
        let round = self.lanes.send(requests.iter().map(|it| (it.part, &it.bytes[..])));
        (requests.iter().map(|FeedRequest { index, .. }| *index).collect(), round)
    }

    fn receive(
        &mut self,
        (parts, round): (Vec<usize>, Round),
        other_bytes: usize,
    ) -> anyhow::Result<()> {
        self.worker
            .set_held_bytes(2 * self.feed.queued_bytes() + self.lanes.held_bytes() + other_bytes);
        self.lanes
            .receive(round, |index, reply| Ok(self.feed.handle_reply(parts[index], reply)?))?;
        let obstacle = self.feed.obstacle().or(self.lanes.failure.as_deref());
        self.blocked_since = obstacle.map(|_| self.blocked_since.unwrap_or_else(Instant::now));
        let is_lasting = self.blocked_since.is_some_and(|since| since.elapsed() > OBSTACLE_TIME);
        self.worker.set_problem(
            obstacle.filter(|_| is_lasting).map(|it| format!("a lane refuses its writes: {it}")),
        );
        if obstacle.is_some() {
            self.worker.state.stop.sleep(RETRY_DELAY)?;
        }
        Ok(())
    }
}

/// Keeps a [`FeedError`] recognizable.
fn explain(error: SnapshotError) -> anyhow::Error {
    match error {
        SnapshotError::Feed(error) => error.into(),
        error => anyhow::anyhow!(
            "{error}. If that keeps happening, see whether the master's log blames its \
             client-output-buffer-limit"
        ),
    }
}

/// A master sends blank lines while it prepares a snapshot.
fn read_line(master: &mut Connection) -> anyhow::Result<String> {
    loop {
        let mut line = Vec::new();
        master.take(1024).read_until(b'\n', &mut line).context("it sent no snapshot or stream")?;
        if !line.trim_ascii().is_empty() {
            return Ok(String::from_utf8_lossy(line.trim_ascii()).into_owned());
        }
    }
}

/// When the master had reached each offset that is not yet saved here.
#[derive(Default)]
struct LagMeter(VecDeque<(Instant, u64)>);

impl LagMeter {
    fn record(&mut self, offset: u64, at: Instant) {
        if self.0.len() == MAX_LAG_SAMPLES {
            self.0.pop_back();
        }
        self.0.push_back((at, offset));
    }

    /// The age of the oldest write that is known to be unsaved, in milliseconds, and the bytes of all.
    fn behind(&mut self, saved: u64) -> (u64, u64) {
        self.0.retain(|&(_, offset)| offset > saved);
        let ends = self.0.front().zip(self.0.back());
        ends.map_or((0, 0), |((since, _), (_, latest))| {
            (since.elapsed().as_millis() as u64, latest - saved)
        })
    }
}

//! The time and memory that one request has used.
//!
//! A node has one thread, so a long request keeps the node from answering its peers, which then
//! suspect that it has died. Every request therefore runs against one [`RequestMeter`], which an
//! `EXEC` shares with all the commands and scripts in it. A request that passes a limit is rolled
//! back. A script or a transaction then runs again on a fork, with a meter that suspends it instead.
//!
//! The meter is charged where all commands must pass: when a command starts and ends
//! (`MeteredHandler`), at each access to a key (`TypedKeyspace`), and before a commit
//! (`RequestContext::transact`). The `ReplyWriter` drops whatever is over the limit. A command
//! charges for itself only for work that accesses no key and may take over a millisecond.
//!
//! Time is measured, and not estimated. A charge of work only decides when the clock is next read,
//! so a `GET` reads none, and a charge that is too high costs no more than an early reading.

use std::cell::Cell;
use std::rc::Rc;

use cluster::WorkClocks;
use cluster::timeouts::MAX_REQUEST_CPU_TIME;
use keyspace::{TransactionSize, WorkMeter};
use probes::{RarePath, reach};
use resp::ReplyWriter;

use crate::failure::{CommandFailure, CommandResult};
use crate::fork_link::{ForkLink, Holder, TOO_LARGE_IN_FORK};
use crate::settings::{CommandSettings, RequestLimits};

const MAX_CPU_TIME_US: u64 = MAX_REQUEST_CPU_TIME.as_micros() as u64;
/// A request that can yield does so after this long. One that cannot yield, and took longer, is not
/// run a second time to look back.
const SHORT_RUN_US: u64 = 2_000;
/// How long a request that a contended node took to be cheap may run, before it is rolled back and
/// sent to the fair queue.
pub const TRIAL_US: u64 = 500;
/// A commit cannot be stopped, so its time is set aside beforehand: to check and seal each page,
/// to copy each changed byte for every follower and into a state directory's log, and to note each
/// key as unsaved. Journal 040 has the measurements.
const COMMIT_NS_PER_PAGE: usize = 150;
const COMMIT_NS_PER_KIB: usize = 2048;
const COMMIT_NS_PER_KEY_ACCESS: usize = 150;
/// Each follower applies a delta in one turn, which no meter times, and a state directory's log copies
/// it twice more. This is as little as will always rewrite the longest value.
const MAX_CHANGED_BYTES: usize = 3 << 20;
/// Two kinds of request can run out of time through no fault of their own, and so are retried, each
/// time in a new turn. The first has seen a gap this long between two readings: no step takes that
/// long, but a hypervisor's pause may be counted as the thread's CPU time. The second is a large
/// write, which spends most of its time on page faults in fresh memory, and finds that memory
/// mapped on the next attempt.
const STALL_US: u64 = 10_000;
const LARGE_WRITE_BYTES: usize = 1 << 20;
const MAX_RETRIES: u8 = 3;
/// The CPU clock is read after any gap this long, so that a short preemption does not hide a later stall.
const MIN_MEASURED_GAP_US: u64 = 1_000;
/// Reading the CPU clock is a system call, so one reading serves the requests that start this soon
/// after it. They are overcharged by that much at most.
const CPU_READING_LIFETIME_US: u64 = 500;

/// A command may go over its words without charging for them, so their number is bounded.
const MAX_WORDS: usize = 100_000;
const WORD_NS: usize = 100;
/// An item may be as long as a value, so few of them may pass between readings of the clock.
const REPLY_ITEM_NS: usize = 8_000;

const TOO_MANY_WORDS: &str =
    "ERR a command may have at most 100,000 arguments; nothing was changed";
const OUT_OF_TIME: &str = "ERR the request needed over 25 ms of CPU time, and was rolled back";
const TOO_MANY_CHANGES: &str = "ERR a request may change at most 3 MiB; nothing was changed";
const TOO_LARGE_IN_SLICES: &str = "ERR a request on large values may hold at most a twentieth of its node's \
                                   memory, and 400 MiB; nothing was changed";
const TOO_LARGE: &str = "ERR a request may hold at most 64 MiB of changes, reply or scratch space, \
                         and less on a node with under 4 GiB; nothing was changed";

/// Measures the running request. A node has one.
///
/// When any method fails, the request must end.
pub struct RequestMeter {
    limits: RequestLimits,
    stopwatch_us: fn() -> u64,
    cpu_time_us: fn() -> u64,
    /// How much more work may be charged before the clock is read.
    unchecked_work_ns: Cell<usize>,
    bytes: Cell<usize>,
    commands: Cell<usize>,
    /// The time that is set aside for the commit.
    reserved_us: Cell<u64>,
    /// The time that is set aside to free what the running script holds.
    cleanup_us: Cell<u64>,
    /// When the request first read the stopwatch, and when it last did.
    started_us: Cell<Option<u64>>,
    last_read_us: Cell<u64>,
    /// How many attempts the request has lost for lack of time.
    retries: Cell<u8>,
    deserves_retry: Cell<bool>,
    trial: Cell<Trial>,
    /// Whether the request may yield with a plan to go on in slices.
    may_slice: Cell<bool>,
    /// Whether the request has passed a limit that a fork does not have.
    has_outgrown_turn: Cell<bool>,
    /// Set in the meter of a long script's coroutine.
    fork: Option<Rc<ForkLink>>,
    /// Both clocks, at most [`CPU_READING_LIFETIME_US`] before the request first read the
    /// stopwatch.
    baseline: Cell<Option<MeterReading>>,
    /// Both clocks, when the CPU clock was last read.
    latest: Cell<MeterReading>,
}

/// Whether the attempt is limited to [`TRIAL_US`], or has no limit of time at all.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trial {
    None,
    Running,
    Failed,
    Waived,
}

#[derive(Clone, Copy, Default)]
struct MeterReading {
    stopwatch_us: u64,
    cpu_time_us: u64,
}

impl RequestMeter {
    pub fn new(settings: &CommandSettings, clocks: WorkClocks) -> Self {
        Self::with(settings.limits, clocks, None)
    }

    fn with(limits: RequestLimits, clocks: WorkClocks, fork: Option<Rc<ForkLink>>) -> Self {
        Self {
            limits,
            fork,
            has_outgrown_turn: Cell::new(false),
            stopwatch_us: clocks.stopwatch_us,
            cpu_time_us: clocks.cpu_time_us,
            unchecked_work_ns: Cell::new(0),
            bytes: Cell::new(0),
            commands: Cell::new(0),
            reserved_us: Cell::new(0),
            cleanup_us: Cell::new(0),
            started_us: Cell::new(None),
            last_read_us: Cell::new(0),
            retries: Cell::new(0),
            deserves_retry: Cell::new(false),
            trial: Cell::new(Trial::None),
            may_slice: Cell::new(false),
            baseline: Cell::new(None),
            latest: Cell::default(),
        }
    }

    pub fn new_fork_link(&self) -> ForkLink {
        ForkLink::new(self.stopwatch_us, self.limits.fork_bytes())
    }

    /// The meter for the coroutine at the other end of `link`.
    pub fn for_fork(&self, link: Rc<ForkLink>) -> Self {
        let limits = RequestLimits { bytes: self.limits.fork_bytes(), ..self.limits };
        let clocks = WorkClocks { stopwatch_us: self.stopwatch_us, cpu_time_us: self.cpu_time_us };
        Self::with(limits, clocks, Some(link))
    }

    /// The link to the request, if this runs in a long script's coroutine.
    #[inline]
    pub fn fork(&self) -> Option<&ForkLink> {
        self.fork.as_deref()
    }

    /// The failure of a request that has passed a limit of one turn.
    #[cold]
    pub fn outgrow(&self, error: &'static str) -> CommandFailure {
        self.has_outgrown_turn.set(true);
        CommandFailure::LimitExceeded(self.fork().map_or(error, |_| TOO_LARGE_IN_FORK).into())
    }

    /// Whether the request's last failure was of that kind.
    pub fn has_outgrown_turn(&self) -> bool {
        self.has_outgrown_turn.get()
    }

    /// Lifts the limit of time from an attempt that bounds its own work.
    pub fn waive_time(&self) {
        self.trial.set(Trial::Waived);
    }

    /// Runs `work`, which is not bounded. If the limit of time has been lifted, it applies again meanwhile.
    pub fn timing<T>(&self, work: impl FnOnce() -> T) -> T {
        if self.trial.get() != Trial::Waived {
            return work();
        }
        self.trial.set(Trial::None);
        let outcome = work();
        self.trial.set(Trial::Waived);
        outcome
    }

    /// Begins an attempt at a request that has already been retried `retries` times.
    #[inline]
    pub fn start(&self, retries: u8) {
        self.retries.set(retries);
        self.deserves_retry.set(false);
        self.trial.set(Trial::None);
        self.may_slice.set(false);
        self.has_outgrown_turn.set(false);
        self.unchecked_work_ns.set(self.limits.unchecked_work_ns);
        self.begin_transaction();
        self.commands.set(0);
        self.cleanup_us.set(0);
        self.started_us.set(None);
    }

    /// Makes this attempt yield once it needs more than [`TRIAL_US`].
    #[inline]
    pub fn begin_trial(&self) {
        self.trial.set(Trial::Running);
    }

    #[inline]
    pub fn has_failed_trial(&self) -> bool {
        self.trial.get() == Trial::Failed
    }

    pub fn allow_slices(&self) {
        self.may_slice.set(true);
    }

    pub fn may_slice(&self) -> bool {
        self.may_slice.get()
    }

    /// Whether the running command is a request by itself, and should do this much work in slices.
    #[inline]
    pub fn calls_for_slices(&self, work_ns: usize) -> bool {
        work_ns > self.limits.unsliced_work_ns && self.may_slice() && self.commands.get() == 1
    }

    /// Begins a step of a request in slices. Its work is bounded, so if it runs out of time the machine is to blame.
    /// It is then tried again, or one slow step among thousands would fail the whole request.
    pub fn forgive_slow_step(&self) {
        self.deserves_retry.set(true);
    }

    /// Notes that a step has succeeded, so that the next has retries of its own.
    pub fn end_step(&self) {
        self.retries.set(0);
    }

    pub fn limits(&self) -> RequestLimits {
        self.limits
    }

    /// How many members one step of a request in slices handles.
    pub fn step_members(&self) -> usize {
        self.limits.step_members
    }

    /// Fails if a request that runs in slices has grown to this size.
    pub fn check_long_size(&self, bytes: usize) -> CommandResult {
        if bytes > self.limits.long_bytes {
            // A script keeps each long string that it has staged, and on a fork only the last of each key.
            return Err(self.outgrow(TOO_LARGE_IN_SLICES));
        }
        Ok(())
    }

    /// How many attempts the request has lost for lack of time, this one included.
    pub fn retries(&self) -> u8 {
        self.retries.get()
    }

    /// The most memory that a request may hold in each of its delta, its reply and its scratch space.
    #[inline]
    pub fn max_bytes(&self) -> usize {
        self.limits.bytes
    }

    /// Counts the parsing of the request, and the passes over its words that follow.
    #[inline]
    pub fn admit(&self, words: usize, length: usize) -> CommandResult {
        if length + words * WORD_NS > self.limits.unchecked_work_ns {
            self.start_clock();
        }
        check_words(words)
    }

    /// Begins a command, alone or within `EXEC` or a script. The clock is read before each but a
    /// request's first, so it does not matter if some command takes far longer than it charges.
    /// The first always begins: if `MULTI` could fail, the commands after it would run one by one.
    #[inline]
    pub fn begin_command(&self, words: usize) -> CommandResult {
        match self.commands.replace(self.commands.get() + 1) {
            0 => Ok(()),
            _ => check_words(words).and_then(|()| self.check_time()),
        }
    }

    /// How many commands the request has begun.
    #[inline]
    pub fn commands_begun(&self) -> usize {
        self.commands.get()
    }

    /// Forgets the later commands, which were rolled back. A lone read that runs again to look back is
    /// then still the first, and reads no clock.
    #[inline]
    pub fn rewind_commands(&self, begun: usize) {
        self.commands.set(begun);
    }

    /// Counts the time from now on, rather than from when enough work has been charged.
    pub fn start_clock(&self) {
        self.read_stopwatch();
    }

    /// Counts work that is about to be done, and that takes about this long at worst.
    #[inline]
    pub fn charge(&self, work_ns: usize) -> CommandResult {
        match self.unchecked_work_ns.get().checked_sub(work_ns) {
            Some(left_ns) => {
                self.unchecked_work_ns.set(left_ns);
                Ok(())
            }
            None => self.check_time(),
        }
    }

    /// Counts memory that the request is about to allocate and keep, and the work of filling it.
    ///
    /// Values that are only borrowed from the lane take none, however often they are read. Changes
    /// are counted by the size of the delta, and the reply by its writer.
    #[inline]
    pub fn charge_memory(&self, bytes: usize) -> CommandResult {
        self.bytes.update(|charged| charged.saturating_add(bytes));
        self.check_size(self.bytes.get())?;
        self.charge(bytes)
    }

    /// Forgets the size of any earlier transaction, which was rolled back. Its time stays spent.
    #[inline]
    pub fn begin_transaction(&self) {
        self.bytes.set(0);
        self.reserved_us.set(0);
    }

    /// Sets this much time aside for work that follows even if the request is stopped.
    #[inline]
    pub fn reserve_cleanup(&self, work_ns: usize) {
        self.cleanup_us.set(work_ns as u64 / 1000);
    }

    /// Sets time aside to commit a transaction that has grown to this size.
    #[inline]
    pub fn reserve_for_commit(&self, size: TransactionSize) -> CommandResult {
        self.check_size(size.changed_bytes)?;
        if size.changed_bytes > MAX_CHANGED_BYTES && self.fork.is_none() {
            return Err(self.outgrow(TOO_MANY_CHANGES));
        }
        if size.changed_bytes >= LARGE_WRITE_BYTES {
            self.deserves_retry.set(true);
        }
        let commit_ns = size.touched_pages * COMMIT_NS_PER_PAGE
            + size.changed_bytes / 1024 * COMMIT_NS_PER_KIB
            + if size.changed_bytes > 0 { size.key_accesses * COMMIT_NS_PER_KEY_ACCESS } else { 0 };
        let reserved_us = commit_ns as u64 / 1000;
        let added_us = reserved_us.saturating_sub(self.reserved_us.replace(reserved_us));
        self.charge(added_us as usize * 1000)
    }

    /// Whether a transaction may change so many bytes.
    pub fn may_change(&self, bytes: usize) -> bool {
        bytes <= self.limits.bytes.min(MAX_CHANGED_BYTES)
    }

    /// Fails if something that the request holds has grown to this size.
    #[inline]
    pub fn check_size(&self, bytes: usize) -> CommandResult {
        if bytes > self.limits.bytes { Err(self.outgrow(TOO_LARGE)) } else { Ok(()) }
    }

    /// Fails if the reply has passed the limit, and so may have been cut short.
    #[inline]
    pub fn check_reply(&self, reply: &ReplyWriter<'_>) -> CommandResult {
        if reply.has_overflowed() { Err(self.outgrow(TOO_LARGE)) } else { Ok(()) }
    }

    /// Counts one more member of a reply that a loop is writing.
    #[inline]
    pub fn charge_reply_item(&self, reply: &ReplyWriter<'_>) -> CommandResult {
        self.check_reply(reply)?;
        self.charge(REPLY_ITEM_NS)
    }

    /// Fails if the request has used up its time. The check costs about 25 ns.
    ///
    /// The limit is on the thread's CPU time, so a pause of the process fails no request. CPU time
    /// never runs faster than the stopwatch, so it is read only when the stopwatch is over the limit.
    pub fn check_time(&self) -> CommandResult {
        self.unchecked_work_ns.set(self.limits.unchecked_work_ns);
        if let Some(fork) = self.fork() {
            fork.set_held_bytes(Holder::Command, self.bytes.get());
            return fork.check();
        }
        let now_us = self.read_stopwatch();
        let baseline = self.baseline.get().expect("the stopwatch has been read");
        let used_us =
            |reading: MeterReading| reading.cpu_time_us.saturating_sub(baseline.cpu_time_us);
        let latest = self.latest.get();
        let at_most_us = used_us(latest) + now_us.saturating_sub(latest.stopwatch_us);
        let reserved_us = self.reserved_us.get() + self.cleanup_us.get();
        let elapsed_us = now_us.saturating_sub(self.started_us.get().unwrap_or(now_us));
        if matches!(self.trial.get(), Trial::Running | Trial::Failed)
            && elapsed_us + reserved_us > TRIAL_US
            && used_us(self.read_cpu_time(now_us)) + reserved_us > TRIAL_US
        {
            self.trial.set(Trial::Failed);
            return Err(CommandFailure::Yield);
        }
        let Some(limit_us) = MAX_CPU_TIME_US.checked_sub(reserved_us) else {
            return self.run_out_of_time();
        };
        if at_most_us > limit_us && used_us(self.read_cpu_time(now_us)) > limit_us {
            return self.run_out_of_time();
        }
        Ok(())
    }

    /// Lets a long script be suspended in the middle of work that cannot fail, such as a sort. Call it after every
    /// few microseconds.
    #[inline]
    pub fn rest(&self) {
        if let Some(fork) = self.fork() {
            keyspace::ForkSource::rest(fork);
        }
    }

    /// Whether the request has done so little that it never read a clock.
    #[inline]
    pub fn is_unclocked(&self) -> bool {
        self.started_us.get().is_none()
    }

    /// Whether the request has run for long enough that others should have their turn.
    #[inline]
    pub fn has_run_long(&self) -> bool {
        self.started_us.get().is_some() && self.elapsed_us() > SHORT_RUN_US
    }

    /// Yields if the request has run for long enough. The caller must have saved its progress.
    pub fn yield_if_due(&self) -> CommandResult {
        if self.elapsed_us() <= SHORT_RUN_US {
            return Ok(());
        }
        reach(RarePath::ScanYielded);
        self.retries.set(0);
        Err(CommandFailure::Yield)
    }

    /// The time since the request first read the stopwatch, pauses included.
    pub fn elapsed_us(&self) -> u64 {
        let now_us = self.read_stopwatch();
        now_us.saturating_sub(self.started_us.get().unwrap_or(now_us))
    }

    /// How much of the request's `elapsed_us` it has spent on a core. The CPU clock is a system call, so a time that is
    /// too short to count as costly is taken whole.
    pub fn cost_us(&self, elapsed_us: u64) -> u64 {
        if elapsed_us < TRIAL_US {
            return elapsed_us;
        }
        let baseline = self.baseline.get().expect("the stopwatch has been read");
        let used_us = (self.cpu_time_us)().saturating_sub(baseline.cpu_time_us);
        // The baseline may be an earlier request's.
        let earlier_us = self.started_us.get().unwrap_or(0).saturating_sub(baseline.stopwatch_us);
        used_us.saturating_sub(earlier_us).min(elapsed_us)
    }

    #[cold]
    fn run_out_of_time(&self) -> CommandResult {
        if self.trial.get() == Trial::Waived {
            return Ok(());
        }
        if self.deserves_retry.get() && self.retries.get() < MAX_RETRIES {
            reach(RarePath::RequestRetried);
            self.retries.update(|retries| retries + 1);
            return Err(CommandFailure::Yield);
        }
        reach(RarePath::RequestOutOfTime);
        Err(self.outgrow(OUT_OF_TIME))
    }

    /// The stopwatch, for timing a request without starting its clock.
    pub fn stopwatch_us(&self) -> u64 {
        (self.stopwatch_us)()
    }

    fn read_stopwatch(&self) -> u64 {
        let now_us = (self.stopwatch_us)();
        let gap_us = now_us.saturating_sub(self.last_read_us.replace(now_us));
        if self.started_us.get().is_none() {
            self.started_us.set(Some(now_us));
            let is_fresh =
                |it: MeterReading| now_us.saturating_sub(it.stopwatch_us) < CPU_READING_LIFETIME_US;
            if !self.baseline.get().is_some_and(is_fresh) {
                self.baseline.set(Some(self.read_cpu_time(now_us)));
            }
        } else if gap_us > MIN_MEASURED_GAP_US && self.cpu_time_of_gap_us(gap_us, now_us) > STALL_US
        {
            self.deserves_retry.set(true);
        }
        now_us
    }

    /// The least CPU time that has been counted in the last `gap_us`. A wait for a core has none, and to retry for that
    /// would have a starved node run each costly request four times (journal/1934).
    #[cold]
    fn cpu_time_of_gap_us(&self, gap_us: u64, now_us: u64) -> u64 {
        let earlier = self.latest.get();
        let used_us = self.read_cpu_time(now_us).cpu_time_us.saturating_sub(earlier.cpu_time_us);
        used_us.saturating_sub((now_us - gap_us).saturating_sub(earlier.stopwatch_us))
    }

    fn read_cpu_time(&self, stopwatch_us: u64) -> MeterReading {
        self.latest.set(MeterReading { stopwatch_us, cpu_time_us: (self.cpu_time_us)() });
        self.latest.get()
    }
}

impl WorkMeter for RequestMeter {
    type Error = CommandFailure;

    #[inline]
    fn charge(&self, work_ns: usize) -> CommandResult {
        self.charge(work_ns)
    }

    #[inline]
    fn charge_memory(&self, bytes: usize) -> CommandResult {
        self.charge_memory(bytes)
    }

    fn is_patient(&self) -> bool {
        self.fork.is_some()
    }

    #[inline]
    fn in_piece<T>(&self, piece: impl FnOnce() -> T) -> T {
        let bytes = self.bytes.get();
        let outcome = piece();
        if self.is_patient() {
            self.bytes.set(bytes);
        }
        outcome
    }

    #[cold]
    fn refuse_damaged(&self, key: &[u8]) -> CommandFailure {
        CommandFailure::of_damaged(&format!("the key '{}'", key.escape_ascii()))
    }

    fn check_transaction(&self, size: TransactionSize) -> CommandResult {
        self.reserve_for_commit(size)
    }
}

#[inline]
fn check_words(words: usize) -> CommandResult {
    if words > MAX_WORDS {
        Err(CommandFailure::LimitExceeded(TOO_MANY_WORDS.into()))
    } else {
        Ok(())
    }
}

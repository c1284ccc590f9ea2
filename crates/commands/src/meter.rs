//! The time and memory that one request has used.
//!
//! A node has one thread, so a request that runs for long keeps the node from its peers, which then
//! take it for dead. Every request therefore runs against one [`RequestMeter`], which an `EXEC`
//! shares with all the commands and scripts in it. A request that passes a limit is rolled back.
//!
//! The meter is charged where all commands must pass: when a command starts and ends
//! (`table::Handler`), at each access to a key (`txn::Keys`), and before a commit
//! (`Context::transact`). The reply's `Writer` takes nothing beyond the limit. A command charges
//! for itself only in a loop that touches no key and may take over a millisecond.
//!
//! Time is measured, and not estimated. A charge of work only decides when the clock is next read,
//! so a `GET` reads none, and a charge that is too high costs no more than an early reading.

use std::cell::Cell;

use keyspace::MAX_VALUE_BYTES;
use resp::Writer;

use crate::Settings;
use crate::failure::{Failure, Outcome};

/// A turn of the node's loop must fit in 50 ms, with the other requests and chores of that turn.
const MAX_CPU_TIME_US: u64 = 25_000;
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
const TOO_LARGE: &str = "ERR a request may read, write or return at most 64 MiB, and less on a \
                         node with under 4 GiB; nothing was changed";

/// The limits on one request that differ between nodes.
#[derive(Clone, Copy, Debug)]
pub struct RequestLimits {
    /// The most that it may read and write of values, and the longest reply.
    bytes: usize,
    /// How much work may be charged between two readings of the clock.
    unchecked_work_ns: usize,
}

impl RequestLimits {
    /// For a node with no bound on its memory.
    pub const FULL: Self = Self { bytes: 64 << 20, unchecked_work_ns: 32_000 };

    /// For the simulator, whose small requests must meet the clock at every step.
    pub const MINIATURE: Self = Self { unchecked_work_ns: 0, ..Self::FULL };

    /// For a node with this much memory. A write takes several times its size while it is being
    /// saved, and there must always be enough to rewrite the longest value.
    pub fn within(memory_bytes: u64) -> Self {
        let bytes = ((memory_bytes / 64) as usize).clamp(3 * MAX_VALUE_BYTES, Self::FULL.bytes);
        Self { bytes, ..Self::FULL }
    }
}

/// Measures the running request. A node has one.
///
/// Every failure is a [`Failure::Excess`], and must end the request.
pub struct RequestMeter {
    limits: RequestLimits,
    stopwatch_us: fn() -> u64,
    cpu_time_us: fn() -> u64,
    /// How much more work may be charged before the clock is read.
    unchecked_work_ns: Cell<usize>,
    bytes: Cell<usize>,
    commands: Cell<usize>,
    /// When the request first read the stopwatch.
    started_us: Cell<Option<u64>>,
    /// Both clocks, shortly before that.
    baseline: Cell<Option<Reading>>,
    /// Both clocks, when the CPU clock was last read.
    latest: Cell<Reading>,
}

#[derive(Clone, Copy, Default)]
struct Reading {
    stopwatch_us: u64,
    cpu_time_us: u64,
}

impl RequestMeter {
    pub fn new(settings: &Settings) -> Self {
        Self {
            limits: settings.limits,
            stopwatch_us: settings.stopwatch_us,
            cpu_time_us: settings.cpu_time_us,
            unchecked_work_ns: Cell::new(0),
            bytes: Cell::new(0),
            commands: Cell::new(0),
            started_us: Cell::new(None),
            baseline: Cell::new(None),
            latest: Cell::default(),
        }
    }

    /// Begins a request.
    #[inline]
    pub fn start(&self) {
        self.unchecked_work_ns.set(self.limits.unchecked_work_ns);
        self.bytes.set(0);
        self.commands.set(0);
        self.started_us.set(None);
    }

    /// The most bytes that a request may handle, and the longest reply.
    #[inline]
    pub fn max_bytes(&self) -> usize {
        self.limits.bytes
    }

    /// Begins a command, alone or within `EXEC` or a script. The clock is read before each but a
    /// request's first, so it does not matter if some command takes far longer than it charges.
    #[inline]
    pub fn begin_command(&self, words: usize) -> Outcome {
        self.check_words(words)?;
        match self.commands.replace(self.commands.get() + 1) {
            0 => self.charge(words * WORD_NS),
            _ => self.check_time(),
        }
    }

    /// Fails if a command has too many words to be looked at.
    #[inline]
    pub fn check_words(&self, words: usize) -> Outcome {
        if words > MAX_WORDS { Err(Failure::Excess(TOO_MANY_WORDS)) } else { Ok(()) }
    }

    /// Counts work that is about to be done, and that takes about this long at worst.
    #[inline]
    pub fn charge(&self, work_ns: usize) -> Outcome {
        match self.unchecked_work_ns.get().checked_sub(work_ns) {
            Some(left_ns) => {
                self.unchecked_work_ns.set(left_ns);
                Ok(())
            }
            None => self.check_time(),
        }
    }

    /// Counts bytes that are about to be read, written or allocated, and the work of doing so.
    #[inline]
    pub fn charge_bytes(&self, bytes: usize) -> Outcome {
        self.bytes.update(|charged| charged.saturating_add(bytes));
        self.check_size(self.bytes.get())?;
        self.charge(bytes)
    }

    /// Forgets the bytes of a transaction that was rolled back. Its time stays spent.
    #[inline]
    pub fn release_bytes(&self) {
        self.bytes.set(0);
    }

    /// Fails if something that the request holds has grown to this size.
    #[inline]
    pub fn check_size(&self, bytes: usize) -> Outcome {
        if bytes > self.limits.bytes { Err(Failure::Excess(TOO_LARGE)) } else { Ok(()) }
    }

    /// Fails if the reply has passed the limit, and so may have been cut short.
    #[inline]
    pub fn check_reply(&self, reply: &Writer<'_>) -> Outcome {
        if reply.has_overflowed() { Err(Failure::Excess(TOO_LARGE)) } else { Ok(()) }
    }

    /// Counts one more member of a reply that a loop is writing.
    #[inline]
    pub fn charge_reply_item(&self, reply: &Writer<'_>) -> Outcome {
        self.check_reply(reply)?;
        self.charge(REPLY_ITEM_NS)
    }

    /// Fails if the request has used up its time. It costs about 25 ns.
    ///
    /// The limit is on the thread's CPU time, so a pause of the process fails no request. CPU time
    /// never runs faster than the stopwatch, so it is read only when the stopwatch leaves a doubt.
    pub fn check_time(&self) -> Outcome {
        self.unchecked_work_ns.set(self.limits.unchecked_work_ns);
        let now_us = self.read_stopwatch();
        let baseline = self.baseline.get().expect("the stopwatch has been read");
        let used_us = |reading: Reading| reading.cpu_time_us.saturating_sub(baseline.cpu_time_us);
        let latest = self.latest.get();
        let at_most_us = used_us(latest) + now_us.saturating_sub(latest.stopwatch_us);
        if at_most_us > MAX_CPU_TIME_US && used_us(self.read_cpu_time(now_us)) > MAX_CPU_TIME_US {
            return Err(Failure::Excess(OUT_OF_TIME));
        }
        Ok(())
    }

    /// The time since the request first read the stopwatch, pauses included.
    pub fn elapsed_us(&self) -> u64 {
        let now_us = self.read_stopwatch();
        now_us.saturating_sub(self.started_us.get().unwrap_or(now_us))
    }

    fn read_stopwatch(&self) -> u64 {
        let now_us = (self.stopwatch_us)();
        if self.started_us.get().is_none() {
            self.started_us.set(Some(now_us));
            let is_fresh =
                |it: Reading| now_us.saturating_sub(it.stopwatch_us) < CPU_READING_LIFETIME_US;
            if !self.baseline.get().is_some_and(is_fresh) {
                self.baseline.set(Some(self.read_cpu_time(now_us)));
            }
        }
        now_us
    }

    fn read_cpu_time(&self, stopwatch_us: u64) -> Reading {
        self.latest.set(Reading { stopwatch_us, cpu_time_us: (self.cpu_time_us)() });
        self.latest.get()
    }
}

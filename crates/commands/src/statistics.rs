//! What clients have asked of this node, for `INFO`.

use std::collections::BTreeMap;

use cluster::MonoTime;

use crate::host::HostCounters;
use crate::latency::CallLatencies;

/// One call in this many of each `Fast` command is timed, since two readings of a clock cost as
/// much as the rest of a `GET`. It is prime, so as not to keep step with pipelines.
const FAST_CALLS_PER_SAMPLE: u64 = 251;
/// A command's first calls are timed more often, so that a rare one has figures too.
const LEAST_SAMPLES_PER_DOUBLING: u64 = 8;
/// Scripts can invent error codes, so only this many are told apart.
const MAX_ERROR_CODES: usize = 128;
const MAX_ERROR_CODE_BYTES: usize = 32;

/// A command's number in the table.
pub type CommandId = u16;

#[derive(Clone, Copy, Default)]
pub struct CommandStats {
    /// The calls that ran, whether alone, in `EXEC` or in a script.
    pub calls: u64,
    /// The requests that were not let run.
    pub rejected_calls: u64,
    /// The requests that ran, and were answered with an error.
    pub failed_calls: u64,
    /// The time that the calls took. For a `Fast` command this is an estimate.
    pub total_us: u64,
    /// The number of calls when the last sample was taken, and from which the next is due.
    sampled_calls: u64,
    due_calls: u64,
}

impl CommandStats {
    #[inline]
    pub fn is_sample_due(&self) -> bool {
        self.calls >= self.due_calls
    }
}

/// The rates of commands, of input and of output, over about the last second.
#[derive(Default)]
pub struct RecentRates {
    last: Option<([u64; 3], MonoTime)>,
    pub per_second: [f64; 3],
}

impl RecentRates {
    pub fn update(&mut self, totals: [u64; 3], now: MonoTime) {
        if let Some((before, then)) = self.last.replace((totals, now)).filter(|it| it.1 < now) {
            let rate = |index: usize| (totals[index] - before[index]) as f64;
            self.per_second = std::array::from_fn(|index| rate(index) / (now - then).as_secs_f64());
        }
    }
}

/// What the counts that never fall were at the last `CONFIG RESETSTAT`. The node's metrics go on from those.
#[derive(Default)]
pub struct StatsBaseline {
    pub calls: u64,
    pub connections: u64,
    pub host: HostCounters,
}

/// How many of the keys that reading commands asked for were there.
#[derive(Clone, Copy, Default)]
pub struct KeyLookups {
    pub keys: u64,
    pub misses: u64,
}

pub struct RequestStats {
    /// Indexed by [`CommandId`].
    pub commands: Vec<CommandStats>,
    pub latencies: Vec<CallLatencies>,
    /// Whether `Fast` commands are timed at every call.
    times_every_call: bool,
    pub lookups: KeyLookups,
    pub errors_by_code: BTreeMap<String, u64>,
    /// What the running transaction has done. It counts only if the transaction commits.
    uncommitted_lookups: KeyLookups,
    uncommitted_calls: Vec<CommandId>,
}

impl RequestStats {
    pub fn new(command_count: usize) -> Self {
        Self {
            commands: vec![CommandStats::default(); command_count],
            latencies: vec![CallLatencies::default(); command_count],
            times_every_call: false,
            lookups: KeyLookups::default(),
            errors_by_code: BTreeMap::new(),
            uncommitted_lookups: KeyLookups::default(),
            uncommitted_calls: Vec::new(),
        }
    }

    #[inline]
    pub fn of(&mut self, command: CommandId) -> &mut CommandStats {
        &mut self.commands[usize::from(command)]
    }

    pub fn calls(&self) -> u64 {
        self.commands.iter().map(|it| it.calls).sum()
    }

    pub fn reset(&mut self) {
        *self = Self { times_every_call: self.times_every_call, ..Self::new(self.commands.len()) };
    }

    pub fn set_timing_every_call(&mut self, is_on: bool) {
        if std::mem::replace(&mut self.times_every_call, is_on) != is_on {
            self.commands.iter_mut().for_each(|it| it.due_calls = 0);
        }
    }

    /// Notes the time of a command that is timed at every call.
    #[inline]
    pub fn record_time(&mut self, command: CommandId, took_us: u64) {
        self.of(command).total_us += took_us;
        self.latencies[usize::from(command)].record(took_us, 1);
    }

    /// Takes the time of a call that has just been counted to be that of each since the last sample, and returns
    /// their total.
    pub fn record_sample(&mut self, command: CommandId, took_us: u64) -> u64 {
        let stats = &mut self.commands[usize::from(command)];
        let calls = stats.calls - std::mem::replace(&mut stats.sampled_calls, stats.calls);
        let gap = (stats.calls / LEAST_SAMPLES_PER_DOUBLING).min(FAST_CALLS_PER_SAMPLE - 1);
        stats.due_calls = if self.times_every_call { 0 } else { stats.calls + gap };
        stats.total_us += took_us * calls;
        self.latencies[usize::from(command)].record(took_us, calls);
        took_us * calls
    }

    pub fn record_error(&mut self, error: &str) {
        self.record_errors(error, 1);
    }

    pub fn record_errors(&mut self, error: &str, times: u64) {
        let code = error.split(' ').next().unwrap_or_default();
        let is_code = (1..=MAX_ERROR_CODE_BYTES).contains(&code.len())
            && code.bytes().all(|byte| byte.is_ascii_uppercase());
        let code = if is_code { code } else { "ERR" };
        if let Some(count) = self.errors_by_code.get_mut(code) {
            *count += times;
        } else if self.errors_by_code.len() < MAX_ERROR_CODES {
            self.errors_by_code.insert(code.to_owned(), times);
        }
    }

    /// Adds the calls and the look-ups of a long script.
    pub fn add_calls(&mut self, script: &Self) {
        self.lookups.keys += script.lookups.keys;
        self.lookups.misses += script.lookups.misses;
        for (own, added) in self.commands.iter_mut().zip(&script.commands) {
            own.calls += added.calls;
        }
    }

    /// The running transaction has run a command for `EXEC` or for a script.
    pub fn record_nested_call(&mut self, command: CommandId) {
        self.uncommitted_calls.push(command);
    }

    #[inline]
    pub fn record_lookups(&mut self, keys: u64, misses: u64) {
        self.uncommitted_lookups.keys += keys;
        self.uncommitted_lookups.misses += misses;
    }

    /// A command has read one key, outside any transaction.
    #[inline]
    pub fn record_lone_read(&mut self, command: CommandId, is_miss: bool) {
        self.of(command).calls += 1;
        self.lookups.keys += 1;
        self.lookups.misses += u64::from(is_miss);
    }

    #[inline]
    pub fn roll_back(&mut self) {
        self.uncommitted_lookups = KeyLookups::default();
        self.uncommitted_calls.clear();
    }

    #[inline]
    pub fn commit(&mut self) {
        self.lookups.keys += self.uncommitted_lookups.keys;
        self.lookups.misses += self.uncommitted_lookups.misses;
        while let Some(command) = self.uncommitted_calls.pop() {
            self.of(command).calls += 1;
        }
    }
}

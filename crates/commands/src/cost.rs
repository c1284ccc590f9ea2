//! Predicts how long a request will run, so that a busy node can serve the cheap ones first.
//!
//! Commands with the `Fast` flag are predicted by their length alone, and are timed only if they run
//! long. Any other command is expected to take as long as it lately did on the same connection or,
//! failing that, as long as its recent worst on any connection.
//!
//! A client can make any prediction wrong. So a request that goes ahead of others runs *on trial*: the
//! meter rolls it back as soon as it proves costly, and it then waits in the fair queue.

use cluster::MonoTime;
use cluster::timeouts::MAX_REQUEST_CPU_TIME;
use rustc_hash::FxHashMap;

use crate::meter::TRIAL_US;

/// The prediction for a command that this node has never run.
const UNKNOWN_COST_US: u64 = 1_000;
/// How many bytes of a request are parsed and stored in a microsecond, roughly.
const BYTES_PER_US: usize = 512;
/// A `Fast` command is only worth predicting if it is longer than this.
pub const MAX_QUICK_REQUEST_BYTES: usize = 64 << 10;

/// A connection's latest runs of one command that is not `Fast`. The shorter of two makes the
/// prediction, since one run may be unlike the others.
#[derive(Clone, Copy, Default)]
pub struct RecentRuns {
    command: &'static str,
    took_us: [u64; 2],
}

impl RecentRuns {
    pub fn record(&mut self, command: &'static str, took_us: u64) {
        let before_us = if self.command == command { self.took_us[1] } else { took_us };
        *self = Self { command, took_us: [before_us, took_us] };
    }
}

/// The peak time of each command, which decays by an eighth at each run.
#[derive(Default)]
pub struct CommandCosts {
    peak_us: FxHashMap<&'static str, u64>,
    /// Until when each command has used up the share of time that its costly runs have on gateways' shared links.
    pub spent_until: FxHashMap<&'static str, MonoTime>,
}

impl CommandCosts {
    pub fn record(&mut self, command: &'static str, took_us: u64) {
        let peak_us = self.peak_us.entry(command).or_default();
        *peak_us = took_us.max(*peak_us - *peak_us / 8);
    }

    pub fn predict_us(&self, command: &str, own: RecentRuns) -> u64 {
        if own.command == command {
            return own.took_us[0].min(own.took_us[1]);
        }
        self.peak_us.get(command).copied().unwrap_or(UNKNOWN_COST_US)
    }

    /// Returns the prediction for a request that has failed its trial, and so is unlike its connection's others.
    pub fn handle_failed_trial(&mut self, command: &'static str) -> u64 {
        let most_us = MAX_REQUEST_CPU_TIME.as_micros() as u64;
        let Some(peak_us) = self.peak_us.get_mut(command) else { return most_us };
        let expected_us = (*peak_us).clamp(2 * TRIAL_US, most_us);
        // The rest of its crowd queues behind it. Otherwise each would get a trial ahead of the cheap requests.
        *peak_us = (*peak_us).max(4 * TRIAL_US);
        expected_us
    }
}

/// The least time that a request of this length takes.
pub fn cost_of_length_us(bytes: usize) -> u64 {
    (bytes / BYTES_PER_US) as u64
}

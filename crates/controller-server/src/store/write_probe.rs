//! Detects that the store cannot be written, before a failover needs it.
//!
//! A healthy cluster's map may not change for months, and a full disk still answers reads. So a
//! trial write is made every few seconds. It runs beside the controller's requests and delays none.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use cluster::MonoTime;
use runtime::clock;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::metrics::STORE_DOWN_AFTER;

/// The wait after a trial that has succeeded.
const TRIAL_INTERVAL: Duration = Duration::from_secs(2);
/// Repairs wait for a trial to succeed, so one that has failed is soon repeated.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// What the trial writes have shown. Clones share it.
#[derive(Clone, Default)]
pub struct WriteProbe(Arc<Mutex<WriteProbeState>>);

#[derive(Default)]
struct WriteProbeState {
    /// When the first trial since the last success began. A trial that hangs counts as failing.
    unproven_since: Option<MonoTime>,
    has_warned: bool,
}

impl WriteProbe {
    pub fn is_writable(&self, now: MonoTime) -> bool {
        self.state().unproven_since.is_none_or(|since| now - since < STORE_DOWN_AFTER)
    }

    /// Makes one trial, and then sleeps until the next is due.
    pub async fn run(self, trial: impl Future<Output = anyhow::Result<()>>) {
        self.state().unproven_since.get_or_insert_with(clock::instant);
        let outcome = trial.await;
        let interval = if outcome.is_ok() { TRIAL_INTERVAL } else { RETRY_INTERVAL };
        self.record(outcome);
        sleep(interval).await;
    }

    fn record(&self, outcome: anyhow::Result<()>) {
        let mut state = self.state();
        match (&outcome, std::mem::replace(&mut state.has_warned, outcome.is_err())) {
            (Err(error), false) => warn!("the store cannot be written: {error:#}"),
            (Ok(()), true) => info!("the store can be written again"),
            _ => {}
        }
        state.unproven_since.take_if(|_| outcome.is_ok());
    }

    fn state(&self) -> MutexGuard<'_, WriteProbeState> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

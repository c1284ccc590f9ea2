//! What all threads share from one phase to the next: the data, and what is known of it.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use crate::args::Args;
use crate::dataset::{Dataset, Key};
use crate::ledger::{Ledger, Millis};

/// How far a server's clock may run ahead of ours before an early expiry counts as a lost key.
const CLOCK_SLACK: Duration = Duration::from_millis(250);

pub(crate) struct Workload {
    pub dataset: Dataset,
    pub oracle: Ledger,
    pub expiry: Expiry,
    pub hot_key: Option<Key>,
    began: Instant,
}

pub(crate) enum Expiry {
    Never,
    After { life: Duration, spelled_ms: String },
    At { moment: Instant, spelled_unix_ms: String },
}

impl Expiry {
    /// What follows the value in `SET`.
    pub fn words(&self) -> Option<[&[u8]; 2]> {
        match self {
            Self::Never => None,
            Self::After { spelled_ms, .. } => Some([b"PX", spelled_ms.as_bytes()]),
            Self::At { spelled_unix_ms, .. } => Some([b"PXAT", spelled_unix_ms.as_bytes()]),
        }
    }
}

impl Workload {
    pub fn new(Args { data, traffic, .. }: &Args) -> anyhow::Result<Self> {
        let keys = data.keys.get();
        let expiry = match (data.expiry, data.expire_at) {
            (Some(life), _) => Expiry::After { life, spelled_ms: life.as_millis().to_string() },
            (_, Some(at)) => {
                Expiry::At { moment: Instant::now() + until(at), spelled_unix_ms: at.to_string() }
            }
            (None, None) => Expiry::Never,
        };
        Ok(Self {
            dataset: Dataset::new(data)?,
            oracle: Ledger::new(keys, if data.loaded { Millis::FOREVER } else { Millis::START }),
            expiry,
            // The coldest, so that the others keep their popularity.
            hot_key: (traffic.hot_share > 0.0).then_some(Key(keys - 1)),
            began: Instant::now(),
        })
    }

    pub fn millis(&self, moment: Instant) -> Millis {
        Millis((moment - self.began).as_millis().try_into().unwrap_or(u32::MAX))
    }

    /// The earliest that a value sent `now` may expire.
    pub fn present_until(&self, now: Instant) -> Millis {
        let expires = match self.expiry {
            Expiry::Never => return Millis::FOREVER,
            Expiry::After { life, .. } => now + life,
            Expiry::At { moment, .. } => moment,
        };
        // The ledger takes a write that is never present for a deletion.
        self.millis(expires - CLOCK_SLACK).max(Millis(1))
    }
}

/// The time of day, as `--start-at`, `--expire-at` and reports give it.
pub fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// How long it is until a time of day; zero if that has passed.
pub fn until(moment_unix_ms: u64) -> Duration {
    Duration::from_millis(moment_unix_ms.saturating_sub(unix_ms()))
}

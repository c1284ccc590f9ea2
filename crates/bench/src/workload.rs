//! What all threads share from one phase to the next: the data, and what is known of it.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use crate::args::{BenchArgs, BenchPhase};
use crate::counters::SharedCounters;
use crate::dataset::{Dataset, KeyRank};
use crate::popularity::{Instance, Popularity};
use crate::version_oracle::{Millis, VersionOracle};

/// How far a server's clock may run ahead of ours before an early expiry counts as a lost key.
const MAX_CLOCK_SKEW: Duration = Duration::from_millis(250);

pub(crate) struct Workload {
    pub dataset: Dataset,
    pub oracle: VersionOracle,
    /// With `--counters`, these take the place of the dataset's values and of the oracle.
    pub counters: Option<SharedCounters>,
    pub expiry: ExpiryPolicy,
    pub popularity: Popularity,
    /// The law of each of `--steps`.
    pub step_popularities: Vec<Popularity>,
    pub hot_key: Option<KeyRank>,
    /// The slots whose keys are reported along with the hot key.
    pub slots_apart: Vec<RangeInclusive<u16>>,
    /// Set by `SIGUSR1`, which ends the run phase early.
    pub should_end_run: Arc<AtomicBool>,
    began: Instant,
}

pub(crate) enum ExpiryPolicy {
    Never,
    After { life: Duration, spelled_ms: String },
    At { moment: Instant, spelled_unix_ms: String },
}

impl ExpiryPolicy {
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
    pub fn new(
        BenchArgs { data, traffic, phases, client, .. }: &BenchArgs,
    ) -> anyhow::Result<Self> {
        let has_other_uses = phases.contains(&BenchPhase::Delete) || client.wait.is_some();
        anyhow::ensure!(
            !(data.counters && has_other_uses),
            "--counters takes no delete phase, and no --wait"
        );
        let keys = data.keys.get();
        let expiry = match (data.expiry, data.expire_at) {
            (Some(life), _) => {
                ExpiryPolicy::After { life, spelled_ms: life.as_millis().to_string() }
            }
            (_, Some(at)) => ExpiryPolicy::At {
                moment: Instant::now() + until(at),
                spelled_unix_ms: at.to_string(),
            },
            (None, None) => ExpiryPolicy::Never,
        };
        let instance = traffic.instance.unwrap_or(Instance::ONLY);
        let law =
            |zipf: Option<f64>| Popularity::new(data.keys, zipf.unwrap_or(traffic.zipf), instance);
        Ok(Self {
            dataset: Dataset::new(data)?,
            oracle: VersionOracle::new(
                keys,
                if data.loaded { Millis::FOREVER } else { Millis::START },
            ),
            counters: data.counters.then(|| SharedCounters::new(keys, data.min_bytes)),
            expiry,
            popularity: law(None)?,
            step_popularities: traffic
                .steps
                .iter()
                .map(|step| law(step.zipf))
                .collect::<Result<_, _>>()?,
            // Use the least popular key as the hot one, so that the others keep their popularity.
            hot_key: (traffic.hot_share > 0.0).then_some(KeyRank(keys - 1)),
            slots_apart: Vec::new(),
            should_end_run: Arc::default(),
            began: Instant::now(),
        })
    }

    pub fn millis(&self, moment: Instant) -> Millis {
        Millis((moment - self.began).as_millis().try_into().unwrap_or(u32::MAX))
    }

    /// The earliest that a value sent `now` may expire.
    pub fn present_until(&self, now: Instant) -> Millis {
        let expires = match self.expiry {
            ExpiryPolicy::Never => return Millis::FOREVER,
            ExpiryPolicy::After { life, .. } => now + life,
            ExpiryPolicy::At { moment, .. } => moment,
        };
        // The oracle takes a write that is never present for a deletion.
        self.millis(expires - MAX_CLOCK_SKEW).max(Millis(1))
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

//! What a full cluster deletes to make room.

use cluster::{ClusterMap, EvictionSettings};
use serde::{Deserialize, Serialize};

use crate::stats::{StatsSample, sum};

/// Eviction, over the living nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvictionStatus {
    /// The cluster's settings.
    pub settings: EvictionSettings,
    /// Over the last second or so.
    pub keys_per_s: u64,
    /// Since each node started.
    pub keys: u64,
}

impl EvictionStatus {
    pub(crate) fn of(map: &ClusterMap, samples: &[&StatsSample]) -> Self {
        Self {
            settings: map.settings.config.eviction.clone(),
            keys_per_s: sum(samples, |it| it.per_s(it.evicted_keys)),
            keys: sum(samples, |it| it.stats.evicted_keys),
        }
    }

    /// One line, such as `volatile-lru, of any key that has an expiry: 120 a second, 5000 so far`, if eviction is on.
    pub fn describe(&self) -> Option<String> {
        let Self { settings, keys_per_s, keys } = self;
        let (policy, scope) = (settings.policy.name(), settings.describe_keys());
        settings
            .is_on()
            .then(|| format!("{policy}, of {scope}: {keys_per_s} a second, {keys} so far"))
    }
}

//! Which keys a full cluster may delete, to make room for new writes.

use serde::{Deserialize, Serialize};

/// Nothing is evicted by default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvictionSettings {
    /// Redis's `maxmemory-policy`.
    pub policy: EvictionPolicy,
    /// Only a key that begins with one of these may be evicted. With none, any key may.
    pub prefixes: Vec<String>,
}

/// Which keys go first. The *volatile* policies evict only keys that have an expiry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum EvictionPolicy {
    /// None: writes are refused instead.
    #[default]
    #[serde(rename = "noeviction")]
    NoEviction,
    /// Those that were used least recently.
    #[serde(rename = "allkeys-lru")]
    AllKeysLru,
    /// The same.
    VolatileLru,
    /// Those that will expire soonest.
    VolatileTtl,
    /// Any.
    #[serde(rename = "allkeys-random")]
    AllKeysRandom,
    /// The same.
    VolatileRandom,
}

impl EvictionSettings {
    /// Whether a key may be evicted.
    pub fn covers(&self, key: &[u8], has_expiry: bool) -> bool {
        use EvictionPolicy::*;
        let is_of_kind = match self.policy {
            NoEviction => false,
            AllKeysLru | AllKeysRandom => true,
            VolatileLru | VolatileTtl | VolatileRandom => has_expiry,
        };
        let has_prefix = || self.prefixes.iter().any(|prefix| key.starts_with(prefix.as_bytes()));
        is_of_kind && (self.prefixes.is_empty() || has_prefix())
    }
}

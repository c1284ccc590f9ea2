//! Which keys a full cluster may delete, to make room for new writes.

use serde::{Deserialize, Serialize};

/// Each is tried on every key that is considered, and all are in the map.
const MAX_PREFIXES: usize = 32;
const MAX_PREFIX_BYTES: usize = 128;
/// What a user writes for the empty prefix, which every key has. An empty value could be an unset variable, and must not widen the eviction.
const ALL_KEYS: &str = "*";

/// Nothing is evicted by default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvictionSettings {
    /// Redis's `maxmemory-policy`.
    pub policy: EvictionPolicy,
    /// Only a key that begins with one of these may be evicted. There are none until they have been set, and no policy
    /// can be turned on until then. One that release 0.4.0 has turned on covers any key.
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

impl EvictionPolicy {
    const ALL: [Self; 6] = [
        Self::VolatileLru,
        Self::VolatileRandom,
        Self::VolatileTtl,
        Self::AllKeysLru,
        Self::AllKeysRandom,
        Self::NoEviction,
    ];

    /// Redis's name for it.
    pub fn name(self) -> &'static str {
        match self {
            Self::NoEviction => "noeviction",
            Self::AllKeysLru => "allkeys-lru",
            Self::VolatileLru => "volatile-lru",
            Self::VolatileTtl => "volatile-ttl",
            Self::AllKeysRandom => "allkeys-random",
            Self::VolatileRandom => "volatile-random",
        }
    }

    pub(crate) fn parse(name: &str) -> Result<Self, String> {
        Self::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(name)).ok_or_else(|| {
            format!(
                "argument(s) must be one of the following: {}",
                Self::ALL.map(Self::name).join(", ")
            )
        })
    }
}

impl EvictionSettings {
    /// Whether any key may be evicted.
    pub fn is_on(&self) -> bool {
        self.policy != EvictionPolicy::NoEviction
    }

    /// Whether the keys that were used least recently go first.
    pub fn goes_by_use(&self) -> bool {
        matches!(self.policy, EvictionPolicy::AllKeysLru | EvictionPolicy::VolatileLru)
    }

    /// The value of `maxmemory-prefixes`.
    pub fn prefixes_text(&self) -> String {
        if self.has_all_prefixes() { ALL_KEYS.to_owned() } else { self.prefixes.join(" ") }
    }

    fn has_all_prefixes(&self) -> bool {
        self.prefixes == [""] || (self.prefixes.is_empty() && self.is_on())
    }

    /// Fails if these settings would turn eviction on, after the `former` ones, with no word on which keys may go.
    pub fn check_after(&self, former: &Self) -> Result<(), String> {
        if self.is_on() && !former.is_on() && self.prefixes.is_empty() {
            return Err(format!(
                "set maxmemory-prefixes first, to the prefixes of the keys that may be evicted, or to {ALL_KEYS} for all keys"
            ));
        }
        Ok(())
    }

    /// The keys that may be evicted, in words.
    pub fn describe_keys(&self) -> String {
        let prefixes = self.prefixes.join(" or ");
        let needs_expiry =
            !matches!(self.policy, EvictionPolicy::AllKeysLru | EvictionPolicy::AllKeysRandom);
        match (needs_expiry, self.has_all_prefixes()) {
            _ if !self.is_on() => "no key".to_owned(),
            (false, true) => "any key".to_owned(),
            (true, true) => "any key that has an expiry".to_owned(),
            (false, false) => format!("keys that begin with {prefixes}"),
            (true, false) => format!("keys that have an expiry and begin with {prefixes}"),
        }
    }

    pub(crate) fn set_prefixes(&mut self, text: &str) -> Result<(), String> {
        let words = Vec::from_iter(text.split_whitespace().take(MAX_PREFIXES + 1));
        if words == [ALL_KEYS] {
            self.prefixes = vec![String::new()];
        } else if words.is_empty() && self.prefixes_text().is_empty() {
            // They have not been set, and stay so.
        } else if words.is_empty() {
            return Err(format!("give some prefixes, or {ALL_KEYS} for all keys"));
        } else if (words.len() > MAX_PREFIXES) || words.iter().any(|it| it.len() > MAX_PREFIX_BYTES)
        {
            return Err(format!(
                "there may be {MAX_PREFIXES} prefixes of {MAX_PREFIX_BYTES} bytes at most"
            ));
        } else if words.iter().any(|it| it.contains(['*', ',']) || it.contains(char::is_control)) {
            return Err(
                "write plain prefixes with spaces between them, such as `page: feed:`".to_owned()
            );
        } else {
            self.prefixes = words.into_iter().map(String::from).collect();
        }
        Ok(())
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lone_star_widens_the_eviction_to_all_keys() {
        let mut eviction =
            EvictionSettings { policy: EvictionPolicy::VolatileLru, prefixes: Vec::new() };
        eviction.set_prefixes(" page:  feed: ").unwrap();
        for bad in ["", " ", "page:*", "page: *", "page:,feed:", &"a ".repeat(33), &"a".repeat(129)]
        {
            assert!(eviction.set_prefixes(bad).is_err(), "{bad}");
        }
        assert!(eviction.covers(b"feed:1", true) && !eviction.covers(b"feed:1", false));
        assert!(!eviction.covers(b"session:1", true));
        eviction.set_prefixes("*").unwrap();
        assert!(eviction.covers(b"session:1", true));
    }
}

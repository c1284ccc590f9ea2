//! The settings that go by Redis's names. Both `CONFIG SET` and `stripewell set` change them for the whole cluster.

use serde::{Deserialize, Serialize};

/// The most entries in a node's slow log. Each takes up to 5 KiB.
const MAX_SLOWLOG_ENTRIES: i64 = 4096;

/// They are in the map, so that they hold for a node that restarts, and for one that joins later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterConfig {
    /// Rises with each change.
    pub revision: u64,
    /// A client that is idle for longer is closed, unless this is 0.
    pub timeout_s: u32,
    /// A command that takes this long goes into the slow log.
    pub slowlog_threshold_us: Option<u64>,
    /// How many entries each node's slow log keeps.
    pub slowlog_entries: u32,
    /// Which keys a full cluster may delete.
    pub eviction: crate::EvictionSettings,
}

/// A request for other values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigChange {
    /// Names and their values, as a user writes them.
    pub values: Vec<(String, String)>,
    /// The revision that a node saw. Every controller gets a node's request, so a copy may come late. It is
    /// refused if the map has moved on.
    pub revision: Option<u64>,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            revision: 0,
            timeout_s: 0,
            slowlog_threshold_us: Some(10_000),
            slowlog_entries: 128,
            eviction: Default::default(),
        }
    }
}

impl ClusterConfig {
    /// Each setting's name and value, as `CONFIG GET` gives them.
    pub fn values(&self) -> Vec<(&'static str, String)> {
        let threshold = self.slowlog_threshold_us.map_or("-1".to_owned(), |it| it.to_string());
        vec![
            ("maxmemory-policy", self.eviction.policy.name().to_owned()),
            ("maxmemory-prefixes", self.eviction.prefixes_text()),
            ("slowlog-log-slower-than", threshold),
            ("slowlog-max-len", self.slowlog_entries.to_string()),
            ("timeout", self.timeout_s.to_string()),
        ]
    }

    /// Changes one value. The errors are in Redis's words.
    pub fn set(&mut self, name: &str, value: &str) -> Result<(), String> {
        match name {
            "maxmemory-policy" => self.eviction.policy = crate::EvictionPolicy::parse(value)?,
            "maxmemory-prefixes" => self.eviction.set_prefixes(value)?,
            "slowlog-log-slower-than" => {
                self.slowlog_threshold_us = integer(value, -1, i64::MAX)?.try_into().ok();
            }
            "slowlog-max-len" => {
                self.slowlog_entries = integer(value, 0, MAX_SLOWLOG_ENTRIES)? as u32;
            }
            "timeout" => self.timeout_s = integer(value, 0, i32::MAX.into())? as u32,
            _ => return Err(format!("there is no setting `{name}`")),
        }
        Ok(())
    }

    /// Makes all of a change, or none.
    pub fn apply(&mut self, change: &ConfigChange) -> Result<(), String> {
        if change.revision.is_some_and(|revision| revision != self.revision) {
            return Err("the settings have been changed meanwhile".to_owned());
        }
        let mut changed = self.clone();
        change.values.iter().try_for_each(|(name, value)| changed.set(name, value))?;
        changed.eviction.check_after(&self.eviction)?;
        if changed != *self {
            *self = Self { revision: self.revision + 1, ..changed };
        }
        Ok(())
    }
}

fn integer(text: &str, least: i64, most: i64) -> Result<i64, String> {
    match text.parse() {
        Ok(number) if (least..=most).contains(&number) => Ok(number),
        Ok(_) => Err(format!("argument must be between {least} and {most} inclusive")),
        Err(_) => Err("argument couldn't be parsed into an integer".to_owned()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn change(revision: Option<u64>, values: &[(&str, &str)]) -> ConfigChange {
        let values = values.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        ConfigChange { values, revision }
    }

    #[test]
    fn a_late_copy_of_a_change_does_not_undo_a_later_one() {
        let (mut config, first) = (ClusterConfig::default(), change(Some(0), &[("timeout", "5")]));
        config.apply(&first).unwrap();
        config.apply(&change(None, &[("timeout", "0")])).unwrap();
        assert!(config.apply(&first).is_err());
        assert_eq!((config.timeout_s, config.revision), (0, 2));
    }

    #[test]
    fn a_change_with_a_bad_value_changes_nothing() {
        let mut config = ClusterConfig::default();
        assert!(
            config.apply(&change(None, &[("timeout", "5"), ("slowlog-max-len", "-1")])).is_err()
        );
        assert_eq!(config, ClusterConfig::default());
    }

    #[test]
    fn no_policy_is_turned_on_until_the_prefixes_have_been_set() {
        let policy = ("maxmemory-policy", "volatile-lru");
        let mut config = ClusterConfig::default();
        assert!(config.apply(&change(None, &[policy])).unwrap_err().contains("prefixes first"));
        config.apply(&change(None, &[("maxmemory-policy", "noeviction")])).unwrap();
        config.clone().apply(&change(None, &[policy, ("maxmemory-prefixes", "page:")])).unwrap();
        config.apply(&change(None, &[("maxmemory-prefixes", "*")])).unwrap();
        config.apply(&change(None, &[policy])).unwrap();
        assert!(config.eviction.covers(b"any", true) && config.eviction.prefixes_text() == "*");

        // Release 0.4.0 stored no prefix for all keys.
        config.eviction.prefixes.clear();
        config.apply(&change(None, &[("maxmemory-policy", "allkeys-lru")])).unwrap();
        assert!(config.eviction.covers(b"any", false) && config.eviction.prefixes_text() == "*");
    }

    #[test]
    fn every_value_that_is_shown_can_be_set() {
        let mut config = ClusterConfig { slowlog_threshold_us: None, ..ClusterConfig::default() };
        let before = config.clone();
        before.values().iter().for_each(|(name, value)| config.set(name, value).unwrap());
        assert_eq!(config, before);
    }
}

//! Which events of keys a cluster announces, and to whom.
//!
//! Redis keeps `notify-keyspace-events` in each process. Here it is in the map, since a lane may pass to a node
//! that no application has configured, and that node must go on announcing the lane's keys.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The cluster's settings for events of keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyEventSettings {
    /// What is announced.
    pub flags: KeyEventFlags,
    /// How often the flags or the scope have been changed.
    pub revision: u64,
    /// Who hears an announcement.
    pub scope: KeyEventScope,
}

/// A node's request for other flags. Every controller gets it, so a copy may come late. It is therefore
/// refused unless the map is still at this revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyEventFlagsChange {
    /// The new flags.
    pub flags: KeyEventFlags,
    /// The [`KeyEventSettings::revision`] that the node saw.
    pub revision: u64,
}

/// Which subscribers hear the event of a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum KeyEventScope {
    /// Those of the node that owns the key, as in Redis Cluster.
    #[default]
    Node,
    /// Those of every node.
    Cluster,
}

impl FromStr for KeyEventScope {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "node" => Ok(Self::Node),
            "cluster" => Ok(Self::Cluster),
            _ => Err("write node or cluster"),
        }
    }
}

/// A set of the letters of `notify-keyspace-events`. Each is a bit, in the order of `LETTERS`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyEventFlags(u16);

/// The map stores these by their positions, so a new letter goes last. Redis shows them in this order too.
const LETTERS: &str = "g$lshzxetdnKEm";
/// What `A` stands for.
const ALL_CLASSES: KeyEventFlags = KeyEventFlags((1 << 10) - 1);

impl KeyEventFlags {
    /// Commands for keys of any type, such as `DEL` and `EXPIRE`.
    pub const GENERIC: Self = Self(1 << 0);
    /// Commands for strings.
    pub const STRING: Self = Self(1 << 1);
    /// Commands for lists.
    pub const LIST: Self = Self(1 << 2);
    /// Commands for sets.
    pub const SET: Self = Self(1 << 3);
    /// Commands for hashes.
    pub const HASH: Self = Self(1 << 4);
    /// Commands for sorted sets.
    pub const SORTED_SET: Self = Self(1 << 5);
    /// Keys that have expired.
    pub const EXPIRED: Self = Self(1 << 6);
    /// Keys that have been evicted.
    pub const EVICTED: Self = Self(1 << 7);
    /// Commands for streams.
    pub const STREAM: Self = Self(1 << 8);
    /// Keys that are new.
    pub const NEW: Self = Self(1 << 10);
    /// Announce on the key's channel, `__keyspace@0__:KEY`.
    pub const KEYSPACE: Self = Self(1 << 11);
    /// Announce on the event's channel, `__keyevent@0__:EVENT`.
    pub const KEYEVENT: Self = Self(1 << 12);
    /// Reads of keys that are missing.
    pub const MISS: Self = Self(1 << 13);

    /// Whether all of `other` are set.
    #[inline]
    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    /// Whether anything is announced, which takes both a class of events and a kind of channel.
    pub fn announce_any(self) -> bool {
        let channels = Self::KEYSPACE.0 | Self::KEYEVENT.0;
        (self.0 & channels != 0) && (self.0 & !channels != 0)
    }

    /// The flags that `letters` name, if all are known.
    pub fn parse(letters: &[u8]) -> Option<Self> {
        letters.iter().try_fold(Self(0), |flags, &letter| {
            let bits = match letter {
                b'A' => ALL_CLASSES.0,
                _ => 1 << LETTERS.bytes().position(|known| known == letter)?,
            };
            Some(Self(flags.0 | bits))
        })
    }
}

impl fmt::Display for KeyEventFlags {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bits = self.0;
        if self.contains(ALL_CLASSES) {
            out.write_str("A")?;
            bits &= !ALL_CLASSES.0;
        }
        let mut letters = LETTERS.char_indices().filter(|(index, _)| bits & (1 << index) != 0);
        letters.try_for_each(|(_, letter)| write!(out, "{letter}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flags_are_shown_as_redis_shows_them() {
        let shown = |text: &str| KeyEventFlags::parse(text.as_bytes()).map(|it| it.to_string());
        for (text, expected) in [("KA", "AK"), ("Egx", "gxE"), ("$lshzxeKE", "$lshzxeKE"), ("", "")]
        {
            assert_eq!(shown(text).as_deref(), Some(expected));
        }
        assert_eq!(shown("EnAm").as_deref(), Some("AnEm"));
        assert_eq!(shown("Ex "), None);
    }
}

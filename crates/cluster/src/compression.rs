//! The setting for compression, and what a node reports of it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// How a cluster compresses values. Whatever the mode, it reads what any mode has written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CompressionMode {
    /// Values are stored as they are, and those that were compressed are expanded.
    None,
    /// The codec that costs least.
    #[default]
    Fast,
    /// The codec that saves most.
    Tight,
}

impl CompressionMode {
    /// Every mode.
    pub const ALL: [Self; 3] = [Self::None, Self::Fast, Self::Tight];
}

impl fmt::Display for CompressionMode {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::None => "none",
            Self::Fast => "fast",
            Self::Tight => "tight",
        })
    }
}

impl FromStr for CompressionMode {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mode = Self::ALL.into_iter().find(|mode| mode.to_string() == text);
        mode.ok_or("write fast, tight or none")
    }
}

/// A node's statistics of compression. Counters run from the start of its process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompressionStats {
    /// How many fewer bytes the values in its data lanes take than clients wrote.
    pub saved_bytes: u64,
    /// The bytes of the dictionaries in those lanes.
    pub dictionary_bytes: u64,
    /// The bytes of the keys and values that clients have written.
    pub written_bytes: u64,
    /// The bytes that those were stored in.
    pub stored_bytes: u64,
    /// The dictionaries that it has trained and adopted.
    pub adopted_dictionaries: u64,
}

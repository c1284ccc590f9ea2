//! What a sample of a node's keys shows. A key may hold a secret, so these names must stay off the `--http` port.

use serde::{Deserialize, Serialize};

/// Memory is counted as idle for a minute, an hour and a day.
pub const IDLE_THRESHOLDS_S: [u64; 3] = [60, 3600, 86_400];
/// How much of a key's name is shown.
pub const MAX_SHOWN_KEY_BYTES: usize = 64;

/// Bytes of keys that nobody has used for at least each of [`IDLE_THRESHOLDS_S`].
pub type IdleBytes = [u64; IDLE_THRESHOLDS_S.len()];

/// Estimates for all the keys of a node. Bytes are those of records, as they are stored and without parity.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySurvey {
    /// The few prefixes that take the most. One may begin with another.
    pub prefixes: Vec<PrefixUsage>,
    /// The idle part of all keys.
    pub idle_bytes: IdleBytes,
    /// The keys of the sample that have been idle for longest.
    pub idle_keys: Vec<IdleKey>,
}

/// The keys that begin alike.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixUsage {
    /// It has `{*}` in place of any hash tag.
    pub prefix: String,
    /// How many keys there are.
    pub keys: u64,
    /// What they take.
    pub bytes: u64,
    /// The idle part of that.
    pub idle_bytes: IdleBytes,
}

/// A key that nobody has used lately.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdleKey {
    /// See [`shown_key`].
    pub name: String,
    /// It has been idle for at least this long.
    pub idle_s: u64,
    /// What it takes.
    pub bytes: u64,
}

/// The start of a key, with all but printable ASCII escaped.
pub fn shown_key(key: &[u8]) -> String {
    let rest = if key.len() > MAX_SHOWN_KEY_BYTES { "..." } else { "" };
    format!("{}{rest}", key[..key.len().min(MAX_SHOWN_KEY_BYTES)].escape_ascii())
}

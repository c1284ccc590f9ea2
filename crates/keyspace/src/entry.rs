//! What a key can hold.

/// The longest key.
pub const MAX_KEY_BYTES: usize = 1024;
/// The longest value.
pub const MAX_VALUE_BYTES: usize = 1024 * 1024;

/// The type of a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueKind {
    /// Plain bytes.
    String,
    /// Fields and their values.
    Hash,
    /// Distinct members.
    Set,
    /// Distinct members, in the order of their scores.
    SortedSet,
}

/// What a key holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyEntry<'a> {
    /// The type of the value.
    pub kind: ValueKind,
    /// The key is gone once the Unix time in milliseconds is beyond this.
    pub expires_at_ms: Option<u64>,
    /// The value as it is stored. Only the operations on collections can interpret a collection's.
    pub value: &'a [u8],
}

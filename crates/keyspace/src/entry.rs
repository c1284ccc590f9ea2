//! What a key can hold.

/// The longest key.
pub const MAX_KEY_BYTES: usize = 1024;
/// The length of the key of a [draft](crate::DraftKey), which no client can name.
pub const DRAFT_KEY_BYTES: usize = MAX_KEY_BYTES + 1;
/// The longest string.
pub const MAX_STRING_BYTES: usize = 8 << 20;
/// The longest value of a field, and the longest string that one record holds.
pub const MAX_VALUE_BYTES: usize = 1024 * 1024;

/// The longest element of a list, or entry of a stream as it is stored.
pub const MAX_ELEMENT_BYTES: usize = 1024 * 1024;

/// A value is read and written in pieces of at most so many members, and of hardly more bytes than this.
pub const PIECE_MEMBERS: usize = 256;
pub const PIECE_BYTES: usize = 64 << 10;

pub fn is_full_piece(members: usize, bytes: usize) -> bool {
    members >= PIECE_MEMBERS || bytes >= PIECE_BYTES
}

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
    /// Elements, in the order in which they were placed.
    List,
    /// Entries in the order of their ids, and the groups that consume them.
    Stream,
}

impl ValueKind {
    /// Whether this is a hash, a set or a sorted set, whose parts have names.
    pub fn has_members(self) -> bool {
        matches!(self, Self::Hash | Self::Set | Self::SortedSet)
    }

    /// Whether the value's parts are known by their places, and not by their names.
    pub fn is_sequence(self) -> bool {
        matches!(self, Self::List | Self::Stream)
    }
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

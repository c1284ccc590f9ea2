//! Lua's values.

use std::cell::Cell;
use std::hash::{BuildHasher, Hash, Hasher};
use std::ops::Deref;
use std::rc::Rc;

use crate::budget::MemoryReservation;
use crate::library::NativeFunction;

/// Tables and closures are indexes into an arena, so dropping a value never recurses, and a cycle
/// leaks nothing. Equality is that of `rawequal`.
#[derive(Clone, Default, PartialEq)]
pub enum Value {
    #[default]
    Nil,
    Boolean(bool),
    Number(f64),
    String(LuaString),
    Table(TableId),
    Closure(ClosureId),
    Native(&'static NativeFunction),
    /// `cjson.null`.
    Null,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TableId(pub usize);

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ClosureId(pub usize);

impl Value {
    #[inline]
    pub fn is_nil(&self) -> bool {
        matches!(self, Self::Nil)
    }

    #[inline]
    pub fn is_true(&self) -> bool {
        !matches!(self, Self::Nil | Self::Boolean(false))
    }

    pub fn is_function(&self) -> bool {
        matches!(self, Self::Closure(_) | Self::Native(_))
    }

    /// Whether Lua accepts this value where it expects a string.
    pub fn is_text(&self) -> bool {
        matches!(self, Self::String(_) | Self::Number(_))
    }

    /// How many bytes comparing or hashing this may have to read.
    #[inline]
    pub fn compared_bytes(&self) -> usize {
        if let Self::String(text) = self { text.len() } else { 0 }
    }

    pub fn type_name(&self) -> &'static str {
        match self {
            Self::Nil => "nil",
            Self::Boolean(_) => "boolean",
            Self::Number(_) => "number",
            Self::String(_) => "string",
            Self::Table(_) => "table",
            Self::Closure(_) | Self::Native(_) => "function",
            Self::Null => "userdata",
        }
    }
}

/// Values are used as keys, and a table refuses NaN, the one value that differs from itself.
impl Eq for Value {}

impl Hash for Value {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(match self {
            Self::String(text) => text.keyed_hash(),
            // Adding zero turns -0 into 0, which is the same key.
            Self::Number(number) => keyed_hash(&(number + 0.0).to_le_bytes()),
            Self::Table(TableId(index)) | Self::Closure(ClosureId(index)) => {
                keyed_hash(&index.to_le_bytes())
            }
            // There are too few of these for their collisions to matter.
            Self::Nil | Self::Boolean(_) | Self::Native(_) | Self::Null => 0,
        });
    }
}

/// SipHash under a key that never leaves the process, so that nobody can choose keys that collide.
#[expect(
    clippy::disallowed_types,
    reason = "the key must be secret, and no result, order or count of steps depends on it"
)]
pub fn keyed_hash(bytes: &[u8]) -> u64 {
    thread_local! {
        static KEY: std::hash::RandomState = std::hash::RandomState::new();
    }
    let mut hasher = KEY.with(BuildHasher::build_hasher);
    hasher.write(bytes);
    hasher.finish()
}

impl From<bool> for Value {
    fn from(truth: bool) -> Self {
        Self::Boolean(truth)
    }
}

impl From<f64> for Value {
    fn from(number: f64) -> Self {
        Self::Number(number)
    }
}

impl From<i64> for Value {
    fn from(number: i64) -> Self {
        Self::Number(number as f64)
    }
}

impl From<usize> for Value {
    fn from(number: usize) -> Self {
        Self::Number(number as f64)
    }
}

impl From<LuaString> for Value {
    fn from(text: LuaString) -> Self {
        Self::String(text)
    }
}

impl From<TableId> for Value {
    fn from(table: TableId) -> Self {
        Self::Table(table)
    }
}

/// An immutable, reference-counted string. Its memory is refunded to the run when the last
/// reference is dropped, so a loop that builds a string piece by piece needs no collection.
#[derive(Clone)]
pub struct LuaString(Rc<StringData>);

struct StringData {
    bytes: Vec<u8>,
    /// The cached hash, or zero until it is first needed.
    hash: Cell<u64>,
    /// The constants of a script or of the library have no reservation, since they belong to no
    /// run.
    _reservation: Option<MemoryReservation>,
}

impl LuaString {
    /// What a string takes beside its bytes: its header, its counts, and the allocator's share.
    pub const OVERHEAD_BYTES: usize = size_of::<StringData>() + 32;

    pub fn new(bytes: Vec<u8>, reservation: Option<MemoryReservation>) -> Self {
        Self(Rc::new(StringData { bytes, hash: Cell::new(0), _reservation: reservation }))
    }

    pub fn constant(bytes: impl Into<Vec<u8>>) -> Self {
        Self::new(bytes.into(), None)
    }

    #[inline]
    fn keyed_hash(&self) -> u64 {
        if self.0.hash.get() == 0 {
            self.0.hash.set(keyed_hash(self));
        }
        self.0.hash.get()
    }
}

impl Deref for LuaString {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl AsRef<[u8]> for LuaString {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl PartialEq for LuaString {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.0, &other.0) || **self == **other
    }
}

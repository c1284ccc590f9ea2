//! Versions, and the byte that says how a value is encoded.

use crate::error::{RdbError, RdbResult};

/// A family of RDB versions. Redis and Valkey each added the expiry of hash fields after they parted,
/// in encodings that the other does not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    /// Up to version 11, which both read. A hash's fields cannot expire.
    Common,
    /// Versions 12 to 17, of Redis 7.4 and later.
    Redis,
    /// Versions 80 and 81, of Valkey 9.
    Valkey,
}

impl Dialect {
    /// Each of the later versions has only added types and opcodes, which are refused one by one.
    pub(crate) fn of_version(version: u16) -> RdbResult<Self> {
        match version {
            1..=11 => Ok(Self::Common),
            12..=17 => Ok(Self::Redis),
            80..=81 => Ok(Self::Valkey),
            _ => Err(RdbError::UnknownVersion(version)),
        }
    }

    /// The version to write. A server reads every version up to its own, and 9 is that of Redis 5.
    pub(crate) fn version(self) -> u16 {
        match self {
            Self::Common => 9,
            Self::Redis => 12,
            Self::Valkey => 80,
        }
    }
}

pub const STRING: u8 = 0;
pub const LIST: u8 = 1;
pub const SET: u8 = 2;
pub const HASH: u8 = 4;
pub const SORTED_SET: u8 = 5;
pub const VALKEY_EXPIRING_HASH: u8 = 22;
pub const REDIS_EXPIRING_HASH: u8 = 24;

/// The first three revisions of a stream.
pub const STREAMS: [u8; 3] = [15, 19, 21];

/// The flags of a stream's entry.
pub const DELETED_ENTRY: u64 = 1;
pub const ENTRY_WITH_SHARED_FIELDS: u64 = 2;

/// How a value is laid out.
#[derive(Clone, Copy)]
pub enum Encoding {
    String,
    /// A count, and then that many members.
    Counted(MemberLayout),
    /// One string, in which the members are packed.
    Packed(Container, MemberLayout),
    List(ListLayout),
    Stream {
        revision: u8,
    },
    Unsupported(UnsupportedEncoding),
}

/// What a list consists of. All but a lone ziplist begin with a count.
#[derive(Clone, Copy)]
pub enum ListLayout {
    Strings,
    Ziplist,
    Ziplists,
    /// Each node is a number, and then a listpack or a single element.
    Nodes,
}

/// What each member of a collection consists of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MemberLayout {
    Name,
    NameAndTextScore,
    NameAndBinaryScore,
    Field,
    /// A field, and then a time in eight bytes, which is -1 for none.
    ValkeyExpiringField,
    /// The hash begins with its earliest expiry. When counted, a field follows its own expiry, which is
    /// relative to that. When packed, it is followed by an absolute one. Zero is for none.
    RedisExpiringField,
}

#[derive(Clone, Copy)]
pub enum Container {
    Intset,
    Ziplist,
    Listpack,
}

#[derive(Clone, Copy)]
pub enum UnsupportedEncoding {
    Module,
    Array,
}

impl Encoding {
    pub fn of(code: u8, dialect: Dialect) -> RdbResult<Self> {
        use Container::{Intset, Listpack, Ziplist};
        use MemberLayout::*;
        use UnsupportedEncoding::*;
        Ok(match (code, dialect) {
            (STRING, _) => Self::String,
            (SET, _) => Self::Counted(Name),
            (3, _) => Self::Counted(NameAndTextScore),
            (HASH, _) => Self::Counted(Field),
            (SORTED_SET, _) => Self::Counted(NameAndBinaryScore),
            (11, _) => Self::Packed(Intset, Name),
            (12, _) => Self::Packed(Ziplist, NameAndTextScore),
            (13, _) => Self::Packed(Ziplist, Field),
            (16, _) => Self::Packed(Listpack, Field),
            (17, _) => Self::Packed(Listpack, NameAndTextScore),
            (20, _) => Self::Packed(Listpack, Name),
            (VALKEY_EXPIRING_HASH, Dialect::Valkey) => Self::Counted(ValkeyExpiringField),
            (REDIS_EXPIRING_HASH, Dialect::Redis) => Self::Counted(RedisExpiringField),
            (25, Dialect::Redis) => Self::Packed(Listpack, RedisExpiringField),
            (LIST, _) => Self::List(ListLayout::Strings),
            (10, _) => Self::List(ListLayout::Ziplist),
            (14, _) => Self::List(ListLayout::Ziplists),
            (18, _) => Self::List(ListLayout::Nodes),
            (15, _) => Self::Stream { revision: 1 },
            (19, _) => Self::Stream { revision: 2 },
            (21, _) => Self::Stream { revision: 3 },
            (26, Dialect::Redis) => Self::Stream { revision: 4 },
            (27, Dialect::Redis) => Self::Stream { revision: 5 },
            (7, _) => Self::Unsupported(Module),
            (28, Dialect::Redis) => Self::Unsupported(Array),
            _ => return Err(unreadable_type(code, dialect)),
        })
    }
}

/// The error for a type whose end cannot be found, so that nothing after it can be read.
fn unreadable_type(code: u8, dialect: Dialect) -> RdbError {
    RdbError::UnsupportedType(match (code, dialect) {
        (29..=32 | 242, Dialect::Redis) => "hash that is stored as a template",
        (33, Dialect::Redis) => "Roaring bitmap",
        (34 | 35, Dialect::Redis) => "set whose members expire",
        (36, Dialect::Redis) => "GCRA rate limiter",
        (243, Dialect::Redis) => "key with a module's metadata",
        (23, Dialect::Valkey) => "path hash",
        _ => return RdbError::UnknownType(code),
    })
}

impl UnsupportedEncoding {
    pub fn type_name(self) -> &'static str {
        match self {
            Self::Module => "module's value",
            Self::Array => "sparse array",
        }
    }
}

//! The categories of commands, by which ACL rules grant them.

/// One of Redis's categories, in the order in which Redis lists them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Category {
    Keyspace,
    Read,
    Write,
    Set,
    SortedSet,
    List,
    Hash,
    String,
    Bitmap,
    HyperLogLog,
    Geo,
    Stream,
    PubSub,
    Admin,
    Fast,
    Slow,
    Blocking,
    Dangerous,
    Connection,
    Transaction,
    Scripting,
}

/// Some categories have no command here. They are known all the same, so that rules that were
/// written for Redis can be loaded.
pub const CATEGORY_NAMES: &[(Category, &str)] = &[
    (Category::Keyspace, "keyspace"),
    (Category::Read, "read"),
    (Category::Write, "write"),
    (Category::Set, "set"),
    (Category::SortedSet, "sortedset"),
    (Category::List, "list"),
    (Category::Hash, "hash"),
    (Category::String, "string"),
    (Category::Bitmap, "bitmap"),
    (Category::HyperLogLog, "hyperloglog"),
    (Category::Geo, "geo"),
    (Category::Stream, "stream"),
    (Category::PubSub, "pubsub"),
    (Category::Admin, "admin"),
    (Category::Fast, "fast"),
    (Category::Slow, "slow"),
    (Category::Blocking, "blocking"),
    (Category::Dangerous, "dangerous"),
    (Category::Connection, "connection"),
    (Category::Transaction, "transaction"),
    (Category::Scripting, "scripting"),
];

impl Category {
    pub fn named(name: &[u8]) -> Option<Self> {
        let known = CATEGORY_NAMES.iter().find(|(_, it)| name.eq_ignore_ascii_case(it.as_bytes()));
        known.map(|(category, _)| *category)
    }

    /// The category of the commands in one of the groups of `COMMAND DOCS`.
    pub fn of_group(group: &str) -> Option<Self> {
        match group {
            "generic" => Some(Self::Keyspace),
            "sorted-set" => Some(Self::SortedSet),
            "transactions" => Some(Self::Transaction),
            "cluster" | "server" => None,
            _ => Some(Self::named(group.as_bytes()).expect("groups have Redis's names")),
        }
    }
}

#[derive(Clone, Copy)]
pub struct CategorySet(u32);

impl CategorySet {
    pub const EMPTY: Self = Self(0);

    pub const fn with(self, category: Category) -> Self {
        Self(self.0 | 1 << category as u32)
    }

    #[inline]
    pub fn contains(self, category: Category) -> bool {
        self.0 & 1 << category as u32 != 0
    }

    pub fn names(self) -> impl Iterator<Item = &'static str> {
        CATEGORY_NAMES.iter().filter(move |(it, _)| self.contains(*it)).map(|(_, name)| *name)
    }
}

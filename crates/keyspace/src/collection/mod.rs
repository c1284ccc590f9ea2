//! Hashes, sets and sorted sets. All three are collections of named [`Member`]s, and share their code.
//!
//! A small collection is *packed*: its members are one run of pairs, in the value of its key's
//! record. Every operation scans it. A hash's and a set's members stay in the order in which they
//! were first written, and a sorted set's in the order of their scores.
//!
//! A collection that has too many members or bytes for that becomes *large*, until it has shrunk well
//! below both limits. Its key's record then holds only a number, which names its *anchor*:
//!
//! ```text
//! key's record --number--> anchor --> tree by name   every member, in the order of its name's hash
//!                                 `-> tree by weight the members that have a score or an expiry
//! ```
//!
//! So renaming a large collection moves four bytes, and deleting one only puts its anchor on a
//! list, from which maintenance and later writes free it.

mod splice;
mod update;
mod view;

pub use self::update::MemberUpdate;
pub use self::view::CollectionView;

/// The longest field of a hash, or member of a set or a sorted set. A branch of a tree may have to
/// hold three of them.
pub const MAX_MEMBER_BYTES: usize = 64 << 10;

/// About what it takes to search a tree whose nodes are not in the processor's caches.
const SEARCH_NS: usize = 1_000;

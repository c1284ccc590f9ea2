//! Hashes, sets and sorted sets. All three are collections of named [`Member`]s, and share their code.
//!
//! A small collection is *packed*: its members are one run of pairs, in the value of its key's
//! record. Every operation scans it. A hash's and a set's members stay in the order in which they
//! were first written, and a sorted set's in the order of their scores.
//!
//! A collection that outgrows [`max_packed_members`] or [`MAX_PACKED_BYTES`] becomes *large* for
//! the rest of its life. Its key's record then holds only a number, which names its *anchor*:
//!
//! ```text
//! key's record --number--> anchor --> tree by name   every member, in the order of its name's hash
//!                                 `-> tree by weight the members that have a score or an expiry
//! ```
//!
//! So renaming a large collection moves four bytes, and deleting one only puts its anchor on a
//! list, from which maintenance and later writes free it.

mod update;
mod view;

pub use self::update::MemberUpdate;
pub use self::view::CollectionView;
use crate::block::RecordKind;

/// The longest field of a hash, or member of a set or a sorted set. A branch of a tree may have to
/// hold three of them.
pub const MAX_MEMBER_BYTES: usize = 64 << 10;

/// Redis packs 128, and a scan of that many takes about as long as a search of a tree. But a tree would
/// nearly double an inventory of ids and counts, so a hash of 4 KB is packed (`journal/256`). One
/// with expiring fields is not, since every look-up reads all of those.
const fn max_packed_members(kind: RecordKind) -> usize {
    if matches!(kind, RecordKind::Hash) { 1024 } else { 128 }
}
/// A change may rewrite a whole packed collection, so this bounds its delta.
const MAX_PACKED_BYTES: usize = 8 << 10;

/// About what it takes to search a tree whose nodes are not in the processor's caches.
const SEARCH_NS: usize = 1_000;

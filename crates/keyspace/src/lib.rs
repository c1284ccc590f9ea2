//! A hash table that lives in a flat range of bytes: records, keys and index.
//!
//! Everything that is needed to serve keys is in those bytes, so a node that has decoded them has the
//! whole table.
//!
//! The modules form layers. Each uses only those that come later in this list:
//!
//! 1. `value`, `substring`, `hash` and `operations`: what a transaction may do with whole values, fields and keys.
//! 2. `check`, `maintenance` and `scan`: audits, expiry, compaction, and walks over all keys.
//! 3. `table`: keeps the records, the index and the counts in step.
//! 4. `index`: finds a key's record, by linear hashing.
//! 5. `heap`: allocates blocks within the bytes.
//! 6. `plain`, `memory` and `free_map`: the transactional bytes, and which of them are free.
//! 7. `block`, `header`, `index_layout`, `superblock` and `entry`, `key`: the format of a lane.

mod block;
mod check;
mod entry;
mod free_map;
mod hash;
mod header;
mod heap;
mod index;
mod index_layout;
mod key;
mod maintenance;
mod memory;
mod operations;
mod plain;
mod scan;
mod substring;
mod superblock;
mod table;
mod value;

pub use entry::{KeyEntry, MAX_KEY_BYTES, MAX_VALUE_BYTES, ValueKind};
pub use free_map::FreeMap;
pub use hash::{HashError, HashView, WorkMeter};
pub use index::{IndexWalk, PrefetchProbe};
pub use key::{LookupKey, SeededHash};
pub use maintenance::{MaintenanceBacklog, MaintenanceState};
pub use memory::{ExpiredItem, KeyAccess, TransactionSize, TxnAbort, TxnMemory};
pub use operations::{Keyspace, KeyspaceUsage};
pub use plain::{PlainMemory, TxnCost};
pub use substring::StringPart;
pub use superblock::{FormatError, LANE_FORMAT, Superblock};
pub use value::{HashField, Value, ValuePiece};

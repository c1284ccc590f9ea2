//! The objects of a backup: how they are named, checked, read back and removed. `docs/backups.md` is
//! the operator's view, and `node` decides when to write.
//!
//! A *checkpoint* is a copy of one data lane. A *log* is a series of *segments*, each with the deltas
//! that all the lanes of one node saved in about a second. A *chain* is an unbroken run of one lane's
//! deltas in one log, with the checkpoints that were taken during it. Every new owner starts a new
//! chain, so no position is ever compared across owners, and no two nodes write the same name.
//!
//! This crate is sans-IO. It reaches the store through [`ObjectStore`], whose calls may block, so a
//! node hands each [`StoreTask`] to its driver to run on another thread.
//!
//! The modules form layers. Each uses only those that come later in this list:
//!
//! 1. `task`: what a node asks of the store.
//! 2. `load`, `import`, `plan`, `verify` and `retention`: restoring keys, and the work on a whole backup.
//! 3. `builder`, `reader` and `catalog`: a new lane, an old one, and which checkpoint to take for each slot.
//! 4. `format`, `doubts`, `marks`, `moments`, `segment_index`, `pieces`, `object`, `names` and `error`: the format.
//! 5. `store` and `spare_buffer`: the interface to a directory or a bucket, and the memory of uploads.

mod announced;
mod builder;
mod catalog;
mod doubts;
mod error;
#[cfg(test)]
mod forgeries;
mod format;
mod import;
mod load;
mod marks;
mod moments;
mod names;
mod object;
mod pieces;
mod plan;
mod reader;
mod retention;
mod section_cache;
mod segment_index;
mod spare_buffer;
mod store;
mod task;
mod verify;

pub use catalog::{
    Catalog, CatalogSummary, ChosenCheckpoint, ListedSlots, OBJECTS_PER_LISTING, clusters,
};
pub use doubts::{DateDoubt, DoubtChange};
pub use error::{BackupError, NO_MEMORY_LEFT, ObjectFlaw, STORE_FAILED, SlotsError};
pub use import::{StagedKeys, StagingWriter};
pub use load::{BackupKeys, KeyPiece, KeySource, KeyVisitor, LaneLoader, LoadedLane};
pub use marks::Mark;
pub use moments::{KeptMoments, POINTS_PER_RETENTION, Retention};
pub use names::{CheckpointName, CheckpointRank, LogName, SegmentName, SlotSpan};
pub use object::{ChainEntry, Manifest, NewObject};
pub use plan::{BackupSurvey, RestorePlan};
pub use retention::ClusterPruning;
pub use spare_buffer::SpareBuffer;
pub use store::{MemoryStore, ObjectInfo, ObjectRead, ObjectStore, StoreError};
pub use task::{
    SoughtCheckpoint, StoreOutcome, StoreRequest, StoreSurvey, StoreTask, SurveyFindings,
};
pub use verify::{VerifiedLanes, VerifyStep, verify_steps};

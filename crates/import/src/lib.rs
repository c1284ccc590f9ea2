//! The decisions of a live import, with no I/O. `mover` carries them out, and so does the simulator.
//!
//! One *worker* follows each shard of the source as a replica would, and is a client of the lanes. The slots
//! that a shard and a lane have in common are a [`Part`]. Each part has a [`Mark`] in its lane, which says how
//! much of the shard it holds, and which changes in the same delta as the keys do. A batch of writes is applied
//! only if the mark is the one that its sender expected. So any request may be repeated, and a new worker needs
//! nothing from the old one.
//!
//! - [`ShardFeed`] queues a shard's writes for its parts, and knows where to resume.
//! - `snapshot` and `stream` turn what a master sends into those writes.
//! - `detour` has keys copied again, in place of commands that cannot be replayed.
//! - [`ServerInfo`] and [`Topology`] read what the source says of itself.
//! - A [`Survey`] of a shard's servers decides which is the master, and whether they all agree.
//! - [`fence`] works out how to keep clients from the source's keys, and how to let them back.
//! - [`saving`] decides whether a server can be made to keep its fence through a restart, with no harm.

mod detour;
mod feed;
pub mod fence;
mod mark;
mod part;
mod queue;
pub mod saving;
mod server_info;
mod snapshot;
pub mod statistics;
mod stream;
mod survey;
mod topology;

pub use detour::{DumpedValue, KeyCopies};
pub use feed::{FeedError, FeedRequest, ShardFeed};
pub use mark::{Mark, Stage};
pub use part::{Inspection, Part, PartTable};
pub use server_info::{Lineage, ServerInfo, join_address};
pub use snapshot::{SnapshotError, SnapshotReader};
pub use stream::{StreamReader, StreamStep};
pub use survey::{Disagreement, Survey, Verdict, may_be_stranger};
pub use topology::{Topology, TopologyShard};

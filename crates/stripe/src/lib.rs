//! Erasure-coded memory: deltas, takeover, decode and fold. Knows nothing of keys, or of time.
//!
//! A lane is a flat range of bytes. An [`Owner`] holds a data lane and changes it by
//! [`LaneTxn`]s. A [`Parity`] holds a Reed-Solomon sum of the stripe's data lanes. They talk
//! through a [`LaneIo`], which must deliver all that one holder sends another once, and in order.
//! `docs/design.md` tells the protocol as a whole; the names in brackets are its rules.

mod buffer_pool;
mod config;
mod deferred_free;
mod delta;
mod dormant;
mod geometry;
mod io;
mod message;
mod owner;
mod page_set;
mod pages;
mod parity;
mod prefetch;
mod region;

pub use buffer_pool::BufferPool;
pub use config::{Epoch, HolderEntry, HolderId, Incarnation, StripeConfig};
pub use deferred_free::DeferredFree;
pub use dormant::DormantLane;
pub use geometry::Geometry;
pub use io::{LaneIo, SharedBuffers};
pub use message::{LaneMessage, Position};
pub use owner::{DeltaBuffers, LaneTxn, Owner, RepairScope, TxnError, VerifyPages};
pub use parity::Parity;
pub use prefetch::PrefetchQueue;

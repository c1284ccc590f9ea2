//! Erasure-coded memory: deltas, takeover, decode and fold. Knows nothing of keys, or of time.
//!
//! A lane is a flat range of bytes. An [`Owner`] holds a data lane and changes it by
//! [`Transaction`]s. A [`Parity`] holds a Reed-Solomon sum of the stripe's data lanes. They talk
//! through a [`Port`], which must deliver all that one holder sends another once, and in order.
//! `docs/design.md` tells the protocol as a whole; the names in brackets are its rules.

mod delta;
mod dormant;
mod geometry;
mod message;
mod owner;
mod page_set;
mod pages;
mod parity;
mod port;
mod prefetch;
mod region;
mod remains;
mod roster;
mod spares;

pub use dormant::DormantLane;
pub use geometry::Geometry;
pub use message::{Message, Position};
pub use owner::{Care, Draft, Obstacle, Owner, Scope, Transaction};
pub use parity::Parity;
pub use port::{Port, Supplies};
pub use prefetch::Prefetches;
pub use remains::Remains;
pub use roster::{Epoch, Incarnation, Member, Roster, Seat};
pub use spares::Spares;

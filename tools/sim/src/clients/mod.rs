//! Redis clients, what they ask for, and the record of what they were told.

mod client;
mod dialect;
mod key;
mod workload;

pub use client::{Client, Temper};
pub use key::{Key, KeyId, Kind};
pub use workload::{Pace, Workload};

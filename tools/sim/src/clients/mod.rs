//! Redis clients, what they ask for, and the record of what they were told.

mod client;
mod key;
mod resp_codec;
mod workload;

pub use client::{ClientBehaviour, SimClient};
pub use key::{KeyId, KeyKind, KeyUnderTest};
pub use workload::{LoadLevel, Workload};

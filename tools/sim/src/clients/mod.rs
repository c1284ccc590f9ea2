//! The simulated Redis clients, their workload, and the histories that they record.

mod caching;
mod client;
mod key;
mod members;
mod messaging;
mod queues;
mod resp_codec;
mod sequences;
mod tickets;
mod workload;

pub use caching::CachingClient;
pub use client::{ClientBehaviour, SimClient};
pub use key::{KeyId, KeyKind, KeyUnderTest};
pub use messaging::{EventSetting, MessagingClient};
pub use queues::QueueClient;
pub use resp_codec::{failure, stored_value};
pub use workload::{LoadLevel, Workload};

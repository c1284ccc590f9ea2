//! The I/O of a live import, which `import` decides. It all blocks, and none of it runs on a node's thread.
//!
//! A node runs [`ImportWorkers`]: a thread for each shard of the source whose first slot it owns. Until the
//! cut-over that thread is a `follower`, and afterwards a `sender` of changed keys, with a `guard` of the fence.
//! The operator's commands use
//! [`SourceCheck`] before the start, and a [`Switch`] to move the clients in either direction.
//!
//! All of them reach the source through `source`, and the lanes through `lanes`, as clients of their owners.

mod check;
mod compare;
mod connection;
mod follower;
mod guard;
mod lanes;
mod login;
mod sender;
mod source;
mod switch;
mod values;
mod worker;
mod workers;

pub use check::SourceCheck;
pub use lanes::count_keys;
pub use login::{SourceArgs, SourceLogin};
pub use source::Source;
pub use switch::{Fence, Switch};
pub use workers::ImportWorkers;

/// A name that nothing else has had, which also serves as a password.
fn random_name() -> String {
    runtime::process::random::<16>().iter().map(|byte| format!("{byte:02x}")).collect()
}

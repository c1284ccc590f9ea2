//! The I/O of a live import, which `import` decides. It all blocks, and none of it runs on a node's thread.
//!
//! A node runs [`ImportWorkers`]: a worker for each shard of the source whose first slot it owns. Until the
//! cut-over that is a `follower`, and afterwards a `sender` of changed keys, with a `guard` of the fence. Beside
//! either, a `watch` looks at all the shard's servers. The operator's commands use [`SourceCheck`] before the
//! start, a [`Fence`] to close and open the source, and a [`Switch`] to move the clients in either direction.
//!
//! All of them reach the source through `source`, and the lanes through `lanes`, as clients of their owners.

mod census;
mod check;
mod compare;
mod connection;
mod fence;
mod follower;
mod guard;
mod lanes;
mod login;
mod saver;
mod sender;
mod source;
mod switch;
mod values;
mod watch;
mod worker;
mod workers;
mod writer;

pub use check::SourceCheck;
pub use fence::{Fence, Unsaved};
pub use guard::describe_stray_writes;
pub use import::fence::{FenceClaim, ForeignFence};
pub use lanes::count_keys;
pub use login::{NAMED_SOURCE, SourceArgs, SourceLogin};
pub use source::Source;
pub use switch::Switch;
pub use workers::ImportWorkers;

/// A name that nothing else has had, which also serves as a password.
fn random_name() -> String {
    runtime::process::random::<16>().iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Runs `work` on each of `items` in a thread of its own, so that none waits for another's server.
fn in_threads<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| work(item))));
        let join = |thread: std::thread::ScopedJoinHandle<'_, T>| {
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        };
        threads.into_iter().map(join).collect()
    })
}

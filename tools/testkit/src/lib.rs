//! The test kit shared by the tests of real processes, `torture` and `measure`. Linux only.
//!
//! There are two clients: [`ClusterClient`] follows a cluster's routes and reports whether a
//! request may have been applied, and [`raw_client`] uses one socket. A [`TestCluster`] is a
//! cluster of real processes, into which a test can inject faults:
//!
//! ```no_run
//! use stripewell_testkit::{ClusterPlan, ProcessId, TestCluster};
//!
//! let plan = ClusterPlan { nodes: 9, ..ClusterPlan::new("stripewell") };
//! let mut cluster = TestCluster::start(plan)?;
//! cluster.kill(ProcessId::Node(3));
//! cluster.wait_until("protected")?;
//! # anyhow::Ok(())
//! ```

pub mod certificates;
mod client;
mod cluster;
pub mod command_load;
mod core_waits;
pub mod documents;
mod etcd;
pub mod known_bug;
mod launch;
mod moves;
mod network;
mod operator;
mod plan;
mod port;
mod process;
pub mod program;
pub mod raw_client;
pub mod redis_server;
mod reply;
mod returns;
mod s3_server;
pub mod samples;
mod slot;
mod socket_owner;
mod source_servers;
pub mod spoil;
mod status;
mod supervised;
mod turn_watch;
pub mod up;

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use tempfile::TempDir;

pub use self::cluster::TestCluster;
pub use client::{ClusterClient, ClusterTarget, RequestError, SlotRoutes, classify_reply};
pub use core_waits::{CoreWaitWatch, CoreWaits};
pub use moves::MoveWatch;
pub use network::{FaultProxy, LinkMode};
pub use operator::OperatorCli;
pub use plan::{ClusterPlan, StoreKind};
pub use port::ReservedPort;
pub use process::ChildProcess;
pub use reply::ReplyText;
pub use s3_server::S3Server;
pub use slot::{Slot, SlotSet};
pub use source_servers::SourceServers;
pub use status::{LaneJson, NodeJson, StatusJson, StripeJson};
pub use supervised::{ProcessId, ProcessState, SupervisedProcess};
pub use turn_watch::TurnWatch;

/// The timeout for steps that should take moments, on a machine that may be very busy.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// A new directory in memory, for state directories. It is removed when it is dropped.
pub fn tmpfs_dir() -> Result<TempDir> {
    Ok(TempDir::with_prefix_in("stripewell-", "/dev/shm")?)
}

/// The memory that the files in a directory take, as `du` counts it.
pub fn file_bytes(dir: impl AsRef<Path>) -> u64 {
    let entries = std::fs::read_dir(dir).into_iter().flatten().flatten();
    entries.flat_map(|entry| entry.metadata()).map(|file| file.blocks() * 512).sum()
}

/// Tries `attempt` until it succeeds. After `limit`, fails with its latest error.
pub fn wait_for<T>(
    what: &str,
    limit: Duration,
    mut attempt: impl FnMut() -> Result<T>,
) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return Ok(value),
            Err(error) if start.elapsed() > limit => {
                return Err(error.context(format!("waited {limit:?} for {what}")));
            }
            Err(_) => {
                thread::sleep((start.elapsed() / 8).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))
            }
        }
    }
}

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(50);

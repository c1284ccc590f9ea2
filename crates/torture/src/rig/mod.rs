//! Starts a cluster of real processes, and breaks it on request. Linux only.
//!
//! ```no_run
//! use stripewell_torture::rig::{Cluster, Part, Plan};
//!
//! let mut cluster = Cluster::start(Plan { nodes: 9, ..Plan::new("stripewell") })?;
//! cluster.kill(Part::Node(3));
//! cluster.wait_until("protected")?;
//! # anyhow::Ok(())
//! ```

mod caller;
mod cluster;
mod etcd;
mod launch;
mod network;
mod operator;
mod plan;
mod port;
mod process;
mod seat;
mod status;

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

pub use cluster::Cluster;
pub use network::{Network, Passage};
pub use operator::Operator;
pub use plan::{Plan, Store};
pub use port::Port;
pub use process::Process;
pub use seat::{Part, Seat, State};
pub use status::{Lane, Member, Status, Stripe};

/// How long to wait for what should take moments, on a machine that may be very busy.
pub const PATIENCE: Duration = Duration::from_secs(60);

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
            Err(_) => thread::sleep((start.elapsed() / 8).clamp(SHORTEST_NAP, LONGEST_NAP)),
        }
    }
}

const SHORTEST_NAP: Duration = Duration::from_millis(1);
const LONGEST_NAP: Duration = Duration::from_millis(50);

//! A fuzzer of requests that are well-formed, but meant to do harm.
//!
//! A seed forms a cluster of real nodes in one thread, and sends one of them a series of attacks. It
//! fails if a node crashes, takes a long turn, holds too much memory, leaves a request unanswered,
//! or shuts out the next client. The requests follow from the seed alone. Where the nodes cut them
//! short depends on the machine's speed.

mod attacks;
mod client;
mod cluster;
mod lua;
mod modes;
mod node_process;
mod payloads;
mod random;
mod requests;
mod signatures;
mod socket;
mod usage;

pub use attacks::{AttackOptions, RequestKind, run_seed};
pub use cluster::{ClusterShape, InProcessCluster};
pub use requests::Request;
pub use usage::exit_on_hang;

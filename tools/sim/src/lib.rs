//! Whole clusters in one thread: the real nodes and controllers, on a network, clocks and a store
//! that a seed makes up and then breaks. The same seed always gives the same run.
//!
//! `phases` is the course of a run, `faults` what goes wrong in it, and `checks` what must hold.

mod actor;
mod audit;
mod checks;
mod clients;
mod faults;
mod fleet;
mod network;
mod phases;
mod process;
#[cfg(test)]
mod regressions;
mod rng;
mod run;
mod scenario;
mod scheduler;
mod stream;
mod sweep;
mod time;
mod trace;
#[cfg(test)]
mod upgrades;
mod world;

pub use actor::NodeAddress;
pub use checks::Violation;
pub use run::{SeedReport, run};
pub use sweep::sweep;
pub use trace::traced;

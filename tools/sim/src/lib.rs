//! Whole clusters in one thread: the real nodes and controllers, on a network, clocks and a store
//! that a seed makes up and then breaks. The same seed always gives the same run.
//!
//! `story` is the course of a run, `faults` what goes wrong in it, and `checks` what must hold.

mod audit;
mod checks;
mod clients;
mod dice;
mod faults;
mod fleet;
mod network;
mod process;
#[cfg(test)]
mod regressions;
mod run;
mod scenario;
mod scheduler;
mod site;
mod story;
mod stream;
mod sweep;
mod time;
mod trace;
mod world;

pub use checks::Violation;
pub use run::{SeedReport, run};
pub use site::NodeAddress;
pub use sweep::sweep;
pub use trace::traced;

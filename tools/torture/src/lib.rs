//! Real processes under real faults, with every answer checked.
//!
//! Torture sees a cluster only from outside: through the command line, `status --json` and the
//! Redis protocol. The `testkit` runs the processes, `faults` injects the faults, the
//! [`RunningLoad`] records what clients see, `history` checks that record, and [`run`] puts the
//! four together.

mod args;
mod faults;
mod history;
mod load;
mod memory;
mod record;
mod report;
pub mod timeline;
mod trial;

pub use args::TortureArgs;
pub use faults::ExcusedDamage;
pub use load::{ColdBatch, ColdData, KeyKind, RunningLoad, Workload};
pub use record::{BrokenPromise, RunRecord};
pub use trial::run;

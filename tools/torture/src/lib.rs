//! Real processes under real faults, with every answer checked.
//!
//! It knows a cluster only from outside: by the command line, `status --json` and the Redis
//! protocol. The `testkit` runs the processes, `faults` hurts them, the [`RunningLoad`] records what
//! clients see, `history` judges it, and [`run`] puts the four together.

mod args;
mod faults;
mod history;
mod load;
mod record;
mod report;
pub mod timeline;
mod trial;

pub use args::TortureArgs;
pub use faults::ExcusedDamage;
pub use load::{ColdBatch, ColdData, KeyKind, RunningLoad, Workload};
pub use record::{BrokenPromise, RunRecord};
pub use trial::run;

//! Drivers for the real sans-IO code. Each does in the simulator what a server crate does on a
//! machine.

mod backup_store;
mod bulk;
mod controller;
mod node;
pub mod stopwatch;
mod store;

pub use self::backup_store::{BackupProfile, SimBackupStore};
pub use controller::ControllerProcess;
pub use node::{IMPORT_PASSWORD, NodeProcess};
pub use store::{CommittedSwap, SimStore};

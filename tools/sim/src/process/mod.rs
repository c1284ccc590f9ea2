//! What runs the real code: each of these does for the simulator what the binary does for a machine.

mod controller;
mod node;
pub mod stopwatch;
mod store;

pub use controller::ControllerProcess;
pub use node::NodeProcess;
pub use store::{CommittedSwap, SimStore};

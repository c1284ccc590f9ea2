//! What goes wrong, and when.

mod fault;
mod nemesis;
mod trouble;

pub use fault::Fault;
pub use nemesis::Nemesis;
pub use trouble::Trouble;

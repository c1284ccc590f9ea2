//! What goes wrong, and when.

mod fault;
mod nemesis;
mod plot;
mod script;
mod trouble;

pub use fault::Fault;
pub use nemesis::Nemesis;
pub use plot::ScriptedScenario;
pub use trouble::FaultPattern;

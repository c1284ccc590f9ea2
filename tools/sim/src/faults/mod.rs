//! What goes wrong, and when.

mod fault;
mod nemesis;
mod pattern;
mod script;
mod scripted;

pub use fault::Fault;
pub use nemesis::Nemesis;
pub use pattern::FaultPattern;
pub use scripted::ScriptedScenario;

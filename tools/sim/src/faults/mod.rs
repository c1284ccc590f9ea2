//! Fault injection: primitive faults, patterns and scripts of them, and the nemesis that schedules
//! them.

mod cuts;
mod fault;
mod nemesis;
mod noise;
mod pattern;
mod restarts;
mod script;
mod scripted;
mod votes;
mod zones;

pub use cuts::partial_cut;
pub use fault::Fault;
pub use nemesis::Nemesis;
pub use pattern::FaultPattern;
pub use scripted::ScriptedScenario;
pub use zones::ZoneAbsence;

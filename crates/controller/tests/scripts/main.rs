//! The controller's decisions, as short scripts on a fake cluster.

mod announcements;
mod backups;
mod congestion;
mod detection;
mod formation;
mod groups;
mod growth;
mod hiccups;
mod lane_formats;
mod log;
mod loss;
mod partitions;
mod placement;
mod returns;
mod rig;
mod sizes;
mod slot_map;
mod slowness;
mod soak;
mod stalls;
mod status;
mod stores;
mod timings;
mod unverified;
mod voters;
mod voting;

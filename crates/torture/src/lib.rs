//! Real processes under real faults, with every answer checked.
//!
//! It knows a cluster only from outside: by the command line, `status --json` and the Redis
//! protocol.

pub mod rig;

//! The commands, each declared beside its code.

mod client;
mod cluster;
mod connection;
mod counters;
mod expiry;
mod hashes;
mod info;
mod introspection;
mod keys;
mod lcs;
mod scripting;
mod server;
mod set;
mod strings;
mod stripewell;
mod sweeps;
mod transactions;

pub use sweeps::Sweep;
pub use transactions::{enqueue, mark_dirty};

use crate::table::Family;

/// The version of Redis whose replies these are.
const REDIS_VERSION: &str = "7.0.15";

pub static FAMILIES: &[Family] = &[
    Family {
        title: "Strings",
        group: "string",
        parts: &[strings::COMMANDS, set::COMMANDS, counters::COMMANDS, lcs::COMMANDS],
    },
    Family { title: "Hashes", group: "hash", parts: &[hashes::COMMANDS] },
    Family { title: "Expiry", group: "generic", parts: &[expiry::COMMANDS] },
    Family { title: "Keys", group: "generic", parts: &[keys::COMMANDS, sweeps::COMMANDS] },
    Family { title: "Transactions", group: "transactions", parts: &[transactions::COMMANDS] },
    Family { title: "Scripts", group: "scripting", parts: &[scripting::COMMANDS] },
    Family {
        title: "Connections",
        group: "connection",
        parts: &[connection::COMMANDS, client::COMMANDS],
    },
    Family {
        title: "The cluster",
        group: "cluster",
        parts: &[cluster::COMMANDS, stripewell::COMMANDS],
    },
    Family {
        title: "The node",
        group: "server",
        parts: &[server::COMMANDS, info::COMMANDS, introspection::COMMANDS],
    },
];

//! The commands, each declared beside its code.

mod acl;
mod bitfield;
mod bits;
mod blocking;
mod client;
mod client_list;
mod cluster;
mod cluster_scan;
mod collections;
mod config;
mod connection;
mod counters;
mod diagnosis;
mod dump;
mod expiry;
mod gateway;
mod hyperloglog;
mod import;
mod info;
mod introspection;
mod keys;
mod lcs;
mod lists;
mod lone_reads;
mod memory_stats;
mod object;
mod once;
mod pause;
mod pubsub;
mod relaying;
mod scan;
mod scripting;
mod server;
mod set;
mod slot_stats;
mod sort;
mod streams;
mod strings;
mod stripewell;
mod tracking;
mod transactions;

use std::sync::LazyLock;

pub use self::scan::searched_slot;
pub use blocking::run_blocking;
pub use client::withhold_reply;
pub use gateway::{
    begin_gateway_request, charge_gateway_link, handle_outcome_for_gateway, is_gateways_own,
    must_leave_shared_link,
};
pub use import::{CLEARED_POSITION, PIECE_WORD, has_command, keys_of_write, slot_of_write};
pub use pause::is_held_by_pause;
pub use pubsub::{adds_subscriptions, intercept_while_subscribed};
pub use relaying::{has_relative_ids, reader_of};
pub use scripting::settles_own_write;
pub use tracking::end_caching_override;
pub use transactions::{
    conclude_exec, end_transaction, enqueue, mark_dirty, run_queued_commands, slot_of_queue,
};

use crate::request::{CommandGroup, CommandTable};

pub static COMMAND_TABLE: LazyLock<CommandTable> = LazyLock::new(|| CommandTable::new(GROUPS));

static GROUPS: &[CommandGroup] = &[
    CommandGroup {
        title: "Strings",
        group: "string",
        parts: &[strings::COMMANDS, set::COMMANDS, counters::COMMANDS, lcs::COMMANDS],
    },
    CommandGroup { title: "Bits", group: "bitmap", parts: &[bits::COMMANDS, bitfield::COMMANDS] },
    CommandGroup { title: "HyperLogLogs", group: "hyperloglog", parts: &[hyperloglog::COMMANDS] },
    CommandGroup { title: "Hashes", group: "hash", parts: collections::HASH_COMMANDS },
    CommandGroup { title: "Sets", group: "set", parts: collections::SET_COMMANDS },
    CommandGroup {
        title: "Sorted sets",
        group: "sorted-set",
        parts: collections::SORTED_SET_COMMANDS,
    },
    CommandGroup { title: "Lists", group: "list", parts: lists::COMMANDS },
    CommandGroup { title: "Streams", group: "stream", parts: streams::COMMANDS },
    CommandGroup { title: "Expiry", group: "generic", parts: &[expiry::COMMANDS] },
    CommandGroup {
        title: "Keys",
        group: "generic",
        parts: &[
            keys::COMMANDS,
            scan::COMMANDS,
            cluster_scan::COMMANDS,
            dump::COMMANDS,
            object::COMMANDS,
        ],
    },
    CommandGroup {
        title: "Transactions",
        group: "transactions",
        parts: &[transactions::COMMANDS, once::COMMANDS],
    },
    CommandGroup { title: "Scripts", group: "scripting", parts: &[scripting::COMMANDS] },
    CommandGroup { title: "Publish and subscribe", group: "pubsub", parts: &[pubsub::COMMANDS] },
    CommandGroup {
        title: "Connections",
        group: "connection",
        parts: &[connection::COMMANDS, client::COMMANDS],
    },
    CommandGroup {
        title: "The cluster",
        group: "cluster",
        parts: &[cluster::COMMANDS, stripewell::COMMANDS],
    },
    CommandGroup {
        title: "The node",
        group: "server",
        parts: &[
            server::COMMANDS,
            config::COMMANDS,
            diagnosis::COMMANDS,
            acl::COMMANDS,
            info::COMMANDS,
            introspection::COMMANDS,
        ],
    },
];

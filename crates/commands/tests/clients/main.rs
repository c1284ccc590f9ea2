//! The commands as clients see them, on a host whose lanes are plain vectors.

mod acl;
mod arbitrary_input;
mod bits;
mod clocks;
mod cluster_scan;
mod collections;
mod damaged_values;
mod diagnosis;
mod differential;
mod dry_runs;
mod dump;
mod far_expiries;
mod fixture;
mod garbage;
mod gateway_links;
mod host;
mod large_removals;
mod limits;
mod lone_reads;
mod long_requests;
mod long_scripts;
mod lookahead;
mod meter;
mod progress;
mod refusals;
mod replication;
mod request_ends;
mod requests;
mod scripts;
mod sessions;
mod slot_stats;
mod small_nodes;
mod tickets;
mod topology;
mod tracking;
mod transactions;
mod upkeep_between_slices;

#[test]
fn the_reference_of_commands_is_current() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference/commands.md");
    if std::env::var_os("UPDATE_DOCS").is_some() {
        std::fs::write(path, stripewell_commands::manual()).unwrap();
    }
    let on_disk = std::fs::read_to_string(path).unwrap();
    assert!(on_disk == stripewell_commands::manual(), "run `cargo xtask reference`");
}

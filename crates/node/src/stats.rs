//! Gathering a node's figures.

use cluster::NodeStats;

use crate::clients::{ClientStats, NodeContext};

pub fn gather(context: &mut NodeContext<'_>, tally: &ClientStats) -> NodeStats {
    let NodeContext { settings, controllers, lanes, peers, txn_options, started, .. } = context;
    let mut stats = lanes.stats(*txn_options, peers);
    stats.memory.buffers += (peers.buffer_bytes() + tally.buffer_bytes) as u64;
    stats.memory.resident = (settings.resident_bytes)();
    NodeStats {
        uptime_s: (txn_options.now - *started).as_secs(),
        clients: tally.clients as u64,
        reads: tally.reads,
        writes: tally.writes,
        refusals: tally.refusals,
        controllers_heard: controllers.heard_count() as u64,
        ..stats
    }
}

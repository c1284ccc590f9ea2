//! Gathers a node's statistics from its three parts.

use cluster::NodeStats;

use crate::clients::{ClientStats, NodeContext};

pub fn gather(context: &mut NodeContext<'_>, clients: &ClientStats) -> NodeStats {
    let NodeContext { settings, controllers, lanes, transport, txn_options, started, .. } = context;
    let mut stats = lanes.stats(*txn_options);
    stats.memory.buffers += (transport.buffer_bytes(lanes.outbox())
        + clients.buffer_bytes
        + clients.tracking_bytes) as u64;
    stats.memory.resident = (settings.resident_bytes)() + stats.memory.state_files;
    NodeStats {
        uptime_s: (txn_options.now - *started).as_secs(),
        clients: clients.clients as u64,
        reads: clients.reads,
        writes: clients.writes,
        refusals: clients.refusals,
        controllers_heard: controllers.heard_count() as u64,
        ..stats
    }
}

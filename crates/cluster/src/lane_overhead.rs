//! What lanes cost beyond their pages and files: their state, their idle logs, and the kernel's page tables
//! for their mappings. Nodes and controllers reckon with the same figures (journal/590).

use crate::ErasureCode;

/// A node's fixed costs cover this many lanes, which is more than usual codes give it by default.
pub const COVERED_LANES: u64 = 256;
/// What each further lane is charged.
pub const LANE_OVERHEAD_BYTES: u64 = 32 << 10;
/// How many lost hosts a pod keeps room to rebuild.
pub const SPARE_HOSTS: usize = 2;

/// The most stripes that a new cluster may have, if no node has less than `memory_bytes`. Even after losses, the
/// overhead of a node's lanes is then an eighth of that, which leaves a small node room for each lane's first keys.
pub fn most_stripes(memory_bytes: u64, host_sizes: &[u64], code: ErasureCode) -> u64 {
    let lanes = COVERED_LANES + memory_bytes / 8 / LANE_OVERHEAD_BYTES;
    lanes.saturating_mul(nodes_after_losses(host_sizes, code)) / code.width() as u64
}

/// The most lanes that drains may leave a node. That is more, so that any cluster can drain a few nodes.
pub fn most_lanes_after_drains(memory_bytes: u64) -> u64 {
    COVERED_LANES + memory_bytes / 4 / LANE_OVERHEAD_BYTES
}

/// The nodes that would share a pod's lanes after the loss of its [`SPARE_HOSTS`] largest hosts. `host_sizes`
/// has the number of nodes on each host, the smallest first. Fewer than k+m hosts rebuild nothing.
pub fn nodes_after_losses(host_sizes: &[u64], code: ErasureCode) -> u64 {
    let hosts = host_sizes.len().saturating_sub(SPARE_HOSTS).max(code.width());
    host_sizes.iter().take(hosts).sum::<u64>().max(1)
}

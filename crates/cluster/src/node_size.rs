//! How large a share of the data each node should hold. Controllers place lanes by it, and nodes keep room by it.

use crate::{ClusterMap, NodeProfile};

/// What a node with this much memory has for lanes.
///
/// An eighth is for buffers: two shares for clients, one for deltas in links and one for undo logs. Lanes get
/// the rest, less 16 MiB for the program and 1/256 for the checksums of pages.
pub fn lane_share(memory_bytes: u64) -> u64 {
    (memory_bytes / 8 * 7).saturating_sub(16 << 20) / 256 * 255
}

/// How much of some room for lanes may be filled after losses. The rest is kept since lanes will not be spread evenly.
pub fn fillable_share(lane_bytes: u64) -> u64 {
    lane_bytes / 20 * 19
}

/// Measures the members of one map against the largest.
#[derive(Clone, Copy, Debug)]
pub struct NodeSizes {
    largest_bytes: u64,
}

impl NodeSizes {
    /// The size of the largest node, and of any whose memory has no bound.
    pub const FULL: u32 = 256;

    /// The sizes of `map`'s members.
    pub fn of(map: &ClusterMap) -> Self {
        let rooms = map.members.values().filter_map(|it| it.profile.memory_bytes).map(room_bytes);
        Self { largest_bytes: rooms.max().unwrap_or(1) }
    }

    /// A member's room for lanes, from 1 to [`Self::FULL`].
    pub fn size(self, member: &NodeProfile) -> u32 {
        member.memory_bytes.map_or(Self::FULL, |bytes| self.size_of_memory(bytes))
    }

    /// The size of a node with this much memory.
    pub fn size_of_memory(self, memory_bytes: u64) -> u32 {
        let share = room_bytes(memory_bytes) as f64 / self.largest_bytes as f64;
        ((share * f64::from(Self::FULL)).round() as u32).clamp(1, Self::FULL)
    }
}

fn room_bytes(memory_bytes: u64) -> u64 {
    // Simulated nodes have less memory than a real program takes.
    lane_share(memory_bytes).max(memory_bytes / 8).max(1)
}

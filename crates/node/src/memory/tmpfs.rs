//! How the nodes of a host share out its tmpfs.

use capacity::{LaneRoom, RackReserve};
use cluster::{ClusterMap, MemberState, NodeId};

/// Growth leaves this much of a node's part of its tmpfs for logs, or a sixteenth if that is less.
const LOG_HEADROOM_BYTES: u64 = 32 << 20;
/// A size for which [`LaneRoom::growth`] loses nothing to rounding.
const NOMINAL_BYTES: u64 = 1 << 36;

/// How much of its tmpfs a node lets writes fill. Like `--memory`, that leaves room to rebuild others' lanes.
#[derive(Clone, Copy)]
pub struct TmpfsShare {
    /// The nodes of this host, which are taken to share the free space.
    nodes: u64,
    fillable: f64,
    /// How many lanes failures could give this node, as an heir or as a stand-in.
    pub inheritable_lanes: usize,
}

impl TmpfsShare {
    pub const ALL: Self = Self { nodes: 1, fillable: 1.0, inheritable_lanes: 0 };

    pub fn of(map: &ClusterMap, node: NodeId, reserve: &mut RackReserve) -> Self {
        let Some(me) = map.members.get(&node) else { return Self::ALL };
        let is_here =
            |node| map.members.get(&node).is_some_and(|it| it.profile.host == me.profile.host);
        let neighbours =
            map.members.iter().filter(|&(&id, it)| it.state == MemberState::Up && is_here(id));
        let (mut held, mut inheritable) = (0_u32, 0_u32);
        for stripe in map.stripes.iter().filter(|stripe| stripe.pod == me.pod) {
            held += u32::from(stripe.holders().any(|(_, it)| it.node == node));
            inheritable += u32::from(!stripe.holders().any(|(_, it)| is_here(it.node)));
        }
        let nominal = LaneRoom { bytes: NOMINAL_BYTES, overhead_bytes: 0 };
        let growth = nominal.growth(map, node, reserve);
        // A host takes no second lane of a stripe, so it needs no room for one.
        let least = f64::from(held.max(1)) / f64::from(held.max(1) + inheritable);
        let fillable = (growth.total_bytes as f64 / NOMINAL_BYTES as f64).max(least);
        let nodes = neighbours.count().max(1) as u64;
        Self { nodes, fillable, inheritable_lanes: (inheritable + held) as usize }
    }

    /// How far the lanes may grow by writes.
    pub fn limit_bytes(self, used_bytes: u64, free_bytes: u64) -> u64 {
        (self.room_bytes(used_bytes, free_bytes) as f64 * self.fillable) as u64
    }

    /// What the lanes may take, with those that the node inherits.
    pub fn room_bytes(self, used_bytes: u64, free_bytes: u64) -> u64 {
        let part_bytes = used_bytes + free_bytes / self.nodes;
        part_bytes - LOG_HEADROOM_BYTES.min(part_bytes / 16)
    }
}

#[cfg(test)]
mod tests {
    use testkit::samples;

    use super::*;

    #[test]
    fn a_node_leaves_room_in_its_tmpfs_for_the_lanes_that_it_may_inherit() {
        let limit_bytes = |map: ClusterMap, used_bytes| {
            let node = map.stripes[0].places[0].unwrap().node;
            TmpfsShare::of(&map, node, &mut RackReserve::default())
                .limit_bytes(used_bytes, (1 << 30) - used_bytes)
        };
        for used_bytes in [0, 500 << 20, 1 << 30] {
            assert!(
                (600 << 20..(1 << 30) * 8 / 10)
                    .contains(&limit_bytes(samples::map(10, 40), used_bytes))
            );
        }
        assert_eq!(limit_bytes(samples::map(10, 1), 0), (1 << 30) - LOG_HEADROOM_BYTES);
    }
}

//! How much a pod may hold, if it is to have room to rebuild any two hosts.
//!
//! All of it follows from the map. A node holds its writes to these limits, and a controller asks the same code
//! before it makes a change that would lower them. So the two cannot disagree (`journal/1721`).

mod growth;
mod pod_hosts;
mod pod_room;
mod pod_stripes;
mod rack_reserve;

pub use self::growth::{
    GrowthLimits, LaneRoom, growth_limits, lane_overhead, nodes_lost_for_good,
    permilles_for_further_losses,
};
pub use self::pod_hosts::{host_memories, host_memory, pods_of_unequal_hosts};
pub use self::pod_room::{room_for_lanes, room_of_each_slot, room_of_pod};
pub use self::rack_reserve::RackReserve;

//! The map, placement and the controller's decisions. Knows nothing of keys or pages.

mod change;
mod control;
mod controller;
mod history;
mod ids;
mod log;
mod map;
mod order;
mod plan;
mod status;
mod store;
mod time;
mod vitals;
pub mod wire;

pub use change::{Change, Rejection};
pub use control::{Beat, FromNode, Sign, ToNode};
pub use controller::{Controller, Output, Session};
pub use history::History;
pub use ids::{BadCode, ClusterId, Code, LaneId, NodeId, PodId, Slot, StripeId, Version};
pub use log::{MapLog, Update};
pub use map::{
    Holder, Incoming, Map, Member, Presence, Profile, Route, Settings, SlotRange, Stripe,
};
pub use order::{Order, Reply, Ticket};
pub use plan::{Founding, Unfit};
pub use status::{
    Health, LaneStatus, Memory, NodeStatus, Percentiles, Repair, Scrub, Status, StripeCounts,
    StripeStatus, Traffic,
};
pub use store::{StoreReply, StoreRequest};
pub use time::{BEAT, Instant, Now};
pub use vitals::{Latencies, MemoryUse, Vitals};

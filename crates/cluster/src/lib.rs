//! The map, placement, leases and the controller's decisions. Knows nothing of keys or pages.

mod control;
mod controller;
mod history;
mod ids;
mod map;
mod store;
mod time;
mod vitals;
pub mod wire;

pub use control::{Beat, FromNode, Sign, ToNode};
pub use controller::{Controller, Founding, Output, Session};
pub use history::{Change, History, MapLog, Rejection, Update};
pub use ids::{ClusterId, Code, LaneId, NodeId, PodId, Slot, StripeId, Version};
pub use map::{
    Holder, Incoming, Map, Member, Presence, Profile, Route, Settings, SlotRange, Stripe,
};
pub use store::{StoreReply, StoreRequest};
pub use time::{BEAT, Instant, LEASE, LEASE_MARGIN, Now};
pub use vitals::{Latencies, MemoryUse, Vitals};

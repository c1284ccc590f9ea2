//! What every process of a cluster shares: the map and how it changes, and the messages between
//! nodes and controllers. It knows nothing of keys or pages, and decides nothing.

mod change;
mod control;
mod history;
mod ids;
mod log;
mod map;
mod time;
mod vitals;
pub mod wire;

pub use change::{Change, Rejection};
pub use control::{Beat, FromNode, Sign, ToNode};
pub use history::History;
pub use ids::{BadCode, ClusterId, Code, LaneId, NodeId, PodId, Slot, StripeId, Version};
pub use log::{MapLog, Update};
pub use map::{
    Holder, Incoming, Map, Member, Presence, Profile, Route, Settings, SlotRange, Stripe,
};
pub use time::{BEAT, Instant, Now};
pub use vitals::{Latencies, MemoryUse, Vitals};

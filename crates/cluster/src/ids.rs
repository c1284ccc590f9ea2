//! The names of things.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($raw:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $raw);

        impl fmt::Display for $name {
            fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(out, $format, self.0)
            }
        }
    };
}

id! {
    /// Drawn at random when a cluster is formed.
    ClusterId(u64), "{:016x}"
}
id! {
    /// Drawn at random by a node when it starts, and again when it finds itself dropped from the map.
    NodeId(u64), "{:016x}"
}
id! {
    /// A version of the map. It also serves as a stripe's epoch and a lane's incarnation: each is
    /// the version that brought it about.
    Version(u64), "{}"
}
id! {
    /// A group of nodes that stripes stay within.
    PodId(u16), "{}"
}
id! {
    /// A stripe's index in the map.
    StripeId(u16), "{}"
}
id! {
    /// A Redis Cluster hash slot.
    Slot(u16), "{}"
}

impl Slot {
    /// How many there are.
    pub const COUNT: u16 = 16384;
}

/// One place in one stripe. Places below k are data lanes, and the rest parity lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LaneId {
    /// The stripe.
    pub stripe: StripeId,
    /// The place in it.
    pub place: u8,
}

impl fmt::Display for LaneId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}.{}", self.stripe, self.place)
    }
}

/// The shape of every stripe in a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Code {
    /// Data lanes, from 2 to 10.
    pub k: u8,
    /// Parity lanes, from 1 to 3.
    pub m: u8,
}

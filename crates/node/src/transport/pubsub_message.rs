//! What nodes say to each other for publish and subscribe. `broker` has the protocol.

use cluster::{HashSlot, LaneId, MapVersion, NodeId, wire};
use commands::{PublisherStamp, TopicKind};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub enum PubSubMessage<'a> {
    /// To a node that has taken a census: the sender has its first subscriber to a topic, or has lost its last. For a topic with one
    /// home, `epoch` is that of the home's stripe at the sender.
    Interest {
        epoch: Option<MapVersion>,
        kind: TopicKind,
        #[serde(with = "serde_bytes")]
        name: &'a [u8],
        is_wanted: bool,
    },
    /// To a home: the sender has left out some `Interest`s, so the home should call on it again.
    Resync,
    /// From a home or a publisher's node: asks for an `Interest` for each topic that it has to know of for these lanes, and then
    /// for `CensusDone`.
    Census {
        call: u64,
        version: MapVersion,
        lanes: Vec<LaneId>,
    },
    CensusDone {
        call: u64,
    },
    /// To a home: asks which nodes want the messages of a channel.
    Lookup {
        question: u64,
        lane: LaneId,
        epoch: MapVersion,
        kind: TopicKind,
        #[serde(with = "serde_bytes")]
        channel: &'a [u8],
    },
    /// Asks for an empty `Answer` once the receiver has this version of the map, and all that came before.
    Barrier {
        question: u64,
        version: MapVersion,
        /// Whether the answer must also follow the events of the receiver's writes under all earlier versions.
        #[serde(with = "wire::AddedField::<3>")]
        awaits_events: bool,
        /// The answer's `quiet_ms` is about the channels that begin with one of these.
        #[serde(with = "wire::AddedField::<5>")]
        prefixes: Vec<Vec<u8>>,
    },
    /// The map of this version has all the nodes.
    Answer {
        question: u64,
        version: Option<MapVersion>,
        nodes: Vec<NodeId>,
        /// For at least so long, the sender has published on none of the barrier's channels.
        #[serde(with = "wire::AddedField::<5>")]
        quiet_ms: u32,
    },
    /// The answer of a node that does not own the lane, as of this epoch of its stripe.
    NotHome {
        question: u64,
        epoch: MapVersion,
    },
    /// A message for the receiver's subscribers.
    Deliver {
        is_sharded: bool,
        #[serde(with = "serde_bytes")]
        channel: &'a [u8],
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
        /// For an event of a key or a message with a `slot`, the version of the sender's map at the write.
        #[serde(with = "wire::AddedField::<3>")]
        written_at: Option<MapVersion>,
        /// For a message of a gateway's client.
        #[serde(with = "wire::AddedField::<3>")]
        stamp: Option<PublisherStamp>,
        /// Whether the channel's subscribers must be closed instead. Only a request with a ticket leads to that.
        #[serde(with = "wire::AddedField::<4>")]
        is_gap: bool,
        /// For a message of a script or a transaction, the slot that it has written.
        #[serde(with = "wire::AddedField::<5>")]
        slot: Option<HashSlot>,
    },
    /// So many more of the receiver's messages are in their subscribers' buffers.
    Delivered {
        count: u64,
    },
    /// Messages have been dropped or lost that the receiver's subscribers may have wanted.
    Gap,
    /// To a witness.
    #[serde(with = "wire::AddedVariant::<3>")]
    Backlog(Backlog),
    /// The same as `Gap`, for events of keys alone.
    #[serde(with = "wire::AddedVariant::<3>")]
    GapInEvents(()),
    /// The same as `Gap`, for the channels that match one of these patterns.
    #[serde(with = "wire::AddedVariant::<5>")]
    GapInChannels(Vec<String>),
}

/// Whether the sender has messages for a node that it cannot reach.
#[derive(Debug, Serialize, Deserialize)]
pub struct Backlog {
    pub to: NodeId,
    pub is_owed: bool,
}

impl PubSubMessage<'_> {
    /// Whether this must not overtake a message that waits for a map, even if it needs none itself. A home
    /// would otherwise take a census for done while some of its interests were still waiting. And a subscriber
    /// would get a message before the map that shows a gap in front of it.
    pub fn must_keep_order(&self) -> bool {
        matches!(
            self,
            Self::Interest { .. } | Self::Resync | Self::CensusDone { .. } | Self::Deliver { .. }
        )
    }

    /// The version that the receiver's map must include before it acts on this.
    pub fn min_map_version(&self) -> Option<MapVersion> {
        match *self {
            Self::Interest { epoch, .. } => epoch,
            Self::Answer { version, .. } => version,
            Self::Census { version, .. } | Self::Barrier { version, .. } => Some(version),
            Self::Lookup { epoch, .. } | Self::NotHome { epoch, .. } => Some(epoch),
            Self::Resync
            | Self::CensusDone { .. }
            | Self::Deliver { .. }
            | Self::Delivered { .. }
            | Self::Gap
            | Self::GapInEvents(())
            | Self::GapInChannels(_)
            | Self::Backlog(_) => None,
        }
    }
}

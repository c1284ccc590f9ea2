//! The messages between the holders and the layers of a stripe.

mod routine;

use serde::{Deserialize, Serialize};

pub use self::routine::{RoutineMessage, StreamDelta};
use crate::geometry::PageSpan;
use crate::pages::PageSlice;
use crate::tail::StreamTail;
use crate::{Epoch, GatherId, GrowthLimit, Incarnation, Position};

/// A message between two holders of one stripe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LaneMessage<'a> {
    /// From an owner, to a parity or to the incoming copy of its lane.
    ToFollower(#[serde(borrow)] ToFollower<'a>),
    /// From a follower to an owner.
    ToOwner(#[serde(borrow)] ToOwner<'a>),
    /// From a returning holder to a frozen layer of its place.
    ToLayer(LayerRequest),
    /// From a frozen layer to the returning holder.
    FromLayer(#[serde(borrow)] LayerReply<'a>),
    /// Between a lane that gathers pages and its sources, whatever their roles.
    #[serde(with = "wire::AddedVariant::<4>")]
    Batch(BatchMessage),
}

impl LaneMessage<'_> {
    /// Whether this is part of the steady traffic of writes, which may be held briefly to share a
    /// packet.
    pub fn can_coalesce(&self) -> bool {
        matches!(
            self,
            Self::ToFollower(ToFollower::Delta { .. } | ToFollower::StableMark { .. })
                | Self::ToOwner(ToOwner::Held { .. })
        )
    }

    /// Whether this says that a former owner answers no more reads.
    pub fn is_handover(&self) -> bool {
        matches!(self, Self::ToFollower(ToFollower::Handover))
    }

    /// Whether the sender will take the answer for all that the receiver has ever acknowledged.
    pub fn asks_for_history(&self) -> bool {
        matches!(
            self,
            Self::ToFollower(ToFollower::Fence { .. })
                | Self::ToLayer(_)
                | Self::ToOwner(ToOwner::PageRequest { fill_end: 1.., .. })
                | Self::Batch(BatchMessage::Request(BatchRequest {
                    purpose: BatchPurpose::Fill,
                    ..
                }))
        )
    }

    /// The stable mark that a message in a stream of deltas carries, as a message of its own.
    pub fn stable_mark(&self) -> Option<LaneMessage<'static>> {
        match *self {
            Self::ToFollower(
                ToFollower::Delta { stable, .. } | ToFollower::StableMark { stable },
            ) => Some(LaneMessage::ToFollower(ToFollower::StableMark { stable })),
            _ => None,
        }
    }

    /// What to tell the sender of a delta or a cut that has to wait for room.
    pub fn notice_of_no_room(&self) -> Option<LaneMessage<'static>> {
        let position = match self {
            Self::ToFollower(ToFollower::Delta { position, .. }) => *position,
            Self::ToFollower(ToFollower::Align(tail)) => tail.position(),
            _ => return None,
        };
        Some(LaneMessage::ToOwner(ToOwner::NoRoom { position }))
    }

    /// Whether this carries data pages that a parity requested.
    pub fn is_page_reply(&self) -> bool {
        matches!(self, Self::ToFollower(ToFollower::PageReply { .. }))
    }
}

/// The stream from an owner to one of its followers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToFollower<'a> {
    /// The next change to the lane, after which the lane is `length` bytes long.
    Delta {
        position: Position,
        stable: Position,
        length: u32,
        /// Of the extents and the position. The owner computes it once, for all the logs and frames.
        hash: u32,
        #[serde(with = "serde_bytes")]
        extents: &'a [u8],
    },
    /// Every follower holds the deltas up to `stable`, so they will never be undone.
    StableMark { stable: Position },
    /// From a new owner: refuse all earlier owners, and report your tail.
    Fence { epoch: Epoch },
    /// The first message of every stream: make your tail this one, and acknowledge it.
    Align(#[serde(borrow)] StreamTail<'a>),
    /// Asks a parity for the residual of `span`.
    Decode { request: u64, epoch: Epoch, span: PageSpan, priority: PagePriority },
    /// The reply to [`ToOwner::PageRequest`]. Pages in the `absent` mask are to be ignored.
    PageReply {
        scratch: u64,
        absent: u64,
        #[serde(borrow)]
        pages: PageSlice<'a>,
    },
    /// Reserve memory for this lane to be `bytes` long, and release any more than that.
    Claim {
        bytes: u32,
        #[serde(with = "wire::AddedField::<3>")]
        limit: GrowthLimit,
    },
    /// To the successor in a planned move or a return: I send no more deltas, and answer no more reads.
    Handover,
    /// Your pages lack a write that another holder knows to be saved.
    TooOld,
    /// Asks a parity for a copy of some pages, for a direct decode.
    SnapshotRequest(SnapshotRequest),
    /// To any holder: keep this floor for later owners, and this tail unless you follow the lane.
    Witness {
        #[serde(borrow)]
        tail: Option<StreamTail<'a>>,
        floor: TimeFloor,
        request: FloorRequest,
    },
}

/// A Unix time that a lane's clock must not be taken to be before. Of two, the greater is the later word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimeFloor {
    pub(crate) author: Incarnation,
    /// How often that owner has let the floor fall.
    pub(crate) releases: u16,
    pub(crate) unix_ms: u64,
}

impl TimeFloor {
    pub(crate) const NONE: Self = Self { author: Incarnation(0), releases: 0, unix_ms: 0 };

    /// What a witness keeps, if its clock is at `now_ms`.
    pub(crate) fn raised(self, request: FloorRequest, now_ms: u64) -> Self {
        Self { unix_ms: self.unix_ms.max(request.unix_ms.min(now_ms)), ..self }
    }
}

/// Asks a witness to raise its floor to `unix_ms`, as far as its own clock allows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FloorRequest {
    pub(crate) round: u64,
    pub(crate) unix_ms: u64,
}

/// The priority of a request for pages, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PagePriority {
    /// A client is waiting for the pages.
    Urgent,
    /// A background rebuild.
    Rebuild,
    /// The lowest priority: scrubs, and decodes that keep failing.
    Scrub,
}

/// A message to an owner: from a follower, or for a direct decode, from any holder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToOwner<'a> {
    /// Acknowledges every delta up to `position`.
    Held { position: Position },
    /// The reply to [`ToFollower::Fence`].
    Fenced {
        epoch: Epoch,
        #[serde(borrow)]
        tail: StreamTail<'a>,
        floor: TimeFloor,
    },
    /// Asks for the pages of `span`, for a scratch. The reply must be in order with the lane's
    /// deltas. A parity that is being filled lacks every page from `span` on and below `fill_end`, which is
    /// otherwise zero.
    PageRequest { scratch: u64, span: PageSpan, priority: PagePriority, fill_end: u32 },
    /// The reply to [`ToFollower::Decode`]: the parity's pages, minus those of every data lane that
    /// has them.
    Residual {
        request: u64,
        epoch: Epoch,
        /// For each data lane, a mask of the pages that it lacks.
        absent: Vec<u64>,
        #[serde(borrow)]
        pages: PageSlice<'a>,
    },
    /// The reply to [`ToFollower::Claim`]. It may grant less than was claimed.
    Granted { bytes: u32 },
    /// From a returning parity: I have taken every layer in, so open my stream.
    CaughtUp,
    /// Asks for a copy of some of the lane's pages, for a direct decode.
    SnapshotRequest(SnapshotRequest),
    /// The reply to a request for a copy, from an owner or a parity.
    Snapshot {
        request: u64,
        /// One for each data lane that the pages include, or none if the holder lacks the pages.
        versions: Vec<PageVersion>,
        #[serde(borrow)]
        pages: PageSlice<'a>,
    },
    /// The reply to [`ToFollower::Witness`]: what the holder now keeps.
    Witnessed { position: Position, round: u64, floor_ms: u64 },
    /// The delta at `position`, or the cut that ends there, waits for room in the follower's files. Refuse writes until it is held.
    NoRoom { position: Position },
}

/// Asks any holder for a copy of some of its pages.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SnapshotRequest {
    pub(crate) request: u64,
    pub(crate) epoch: Epoch,
    pub(crate) span: PageSpan,
    pub(crate) priority: PagePriority,
}

/// The part of a gather that travels on the links.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BatchMessage {
    Request(BatchRequest),
    /// The pages are on their way. For each span, this has what [`ToOwner::Snapshot`] would.
    Versions {
        gather: GatherId,
        versions: Vec<Vec<PageVersion>>,
    },
    /// To another heir: I have decoded these spans of your lane, and keep them for a moment.
    Offer {
        offer: GatherId,
        epoch: Epoch,
        spans: Vec<PageSpan>,
    },
}

/// Asks any holder to send a snapshot of each span on the bulk connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchRequest {
    pub(crate) gather: GatherId,
    pub(crate) epoch: Epoch,
    pub(crate) purpose: BatchPurpose,
    pub(crate) spans: Vec<PageSpan>,
}

/// What a gather is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BatchPurpose {
    Decode,
    Fill,
    Scrub,
    /// It takes the pages of this offer, in place of the receiver's own.
    Offer(GatherId),
}

/// Some pages of one data lane were the same at every position from `since` to `until`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PageVersion {
    pub(crate) lane: u8,
    /// The owner in whose history the positions are, since a cut lets them be used again.
    pub(crate) author: Incarnation,
    pub(crate) since: Position,
    pub(crate) until: Position,
}

impl PageVersion {
    /// The positions that both have, if there are any.
    pub(crate) fn intersection(self, other: Self) -> Option<Self> {
        let (since, until) = (self.since.max(other.since), self.until.min(other.until));
        (self.author == other.author && since <= until).then_some(Self { since, until, ..self })
    }
}

/// From a returning holder to a frozen layer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum LayerRequest {
    /// Asks for the layer's seams and tails.
    Streams,
    /// Asks for some of the pages that have changed, from this one on.
    Pages(u32),
}

/// From a frozen layer to a returning holder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LayerReply<'a> {
    /// What the layer's log holds.
    Streams {
        /// The place, the seam and the tail of each stream that has begun in the layer.
        #[serde(borrow)]
        streams: Vec<(usize, StreamTail<'a>, StreamTail<'a>)>,
        /// The place and the tail of each lane that it has only witnessed.
        #[serde(borrow)]
        witnessed: Vec<(usize, StreamTail<'a>)>,
        /// The floor of each data lane.
        floors: Vec<TimeFloor>,
    },
    /// All the pages in `first..end` that have changed.
    Pages {
        /// The page that was asked for.
        first: u32,
        /// The page to ask for next.
        end: u32,
        /// Those from this one on are differences, to be added. The others are to be copied.
        differences_from: u32,
        /// The pages.
        #[serde(borrow)]
        runs: Vec<PageSlice<'a>>,
    },
}

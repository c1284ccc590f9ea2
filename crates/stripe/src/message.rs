//! What owners and parities say to each other.

use serde::{Deserialize, Serialize};

use crate::geometry::PageSpan;
use crate::pages::PageSlice;
use crate::{Epoch, Incarnation};

/// How many deltas a data lane has had, under all its owners.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position(pub u64);

/// Where a follower stands in the stream of one data lane.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StreamPosition {
    /// The owner whose history it has. A cut reuses positions, but one owner never does.
    pub author: Incarnation,
    /// It can undo back to here.
    pub stable: Position,
    /// Its latest delta.
    pub position: Position,
}

/// A message between two holders of one stripe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LaneMessage<'a> {
    /// From an owner, to a parity or to the copy of its lane.
    ToFollower(#[serde(borrow)] ToFollower<'a>),
    /// The other way.
    ToOwner(#[serde(borrow)] ToOwner<'a>),
}

impl LaneMessage<'_> {
    /// Whether it is one of those that every write brings.
    pub fn can_coalesce(&self) -> bool {
        matches!(
            self,
            Self::ToFollower(ToFollower::Delta { .. } | ToFollower::StableMark { .. })
                | Self::ToOwner(ToOwner::Held { .. })
        )
    }

    /// Whether it shows pages that a parity asked for.
    pub fn is_page_reply(&self) -> bool {
        matches!(self, Self::ToFollower(ToFollower::PageReply { .. }))
    }
}

/// The stream from an owner to one of its followers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToFollower<'a> {
    /// The next change to the lane, which leaves it `length` bytes long.
    Delta {
        position: Position,
        stable: Position,
        length: u32,
        #[serde(with = "serde_bytes")]
        extents: &'a [u8],
    },
    /// Every follower holds all up to here.
    StableMark { stable: Position },
    /// Refuse all earlier owners, and tell your position.
    Fence { epoch: Epoch },
    /// Undo all above `cut`.
    Cut { epoch: Epoch, cut: Position },
    /// To a new follower: deltas go on from here.
    Join { position: Position, length: u32 },
    /// To a new follower: pages that it lacks.
    Fold(#[serde(borrow)] PageSlice<'a>),
    /// The follower has been sent every page, and could undo whatever a cut would.
    Folded,
    /// Send me the residual of these pages.
    Decode { request: u64, epoch: Epoch, span: PageSpan, priority: PagePriority },
    /// The pages that were asked for. Those that are absent show as zeros.
    PageReply {
        scratch: u64,
        absent: u64,
        #[serde(borrow)]
        pages: PageSlice<'a>,
    },
    /// Keep room for a lane this long, and no longer.
    Claim { bytes: u32 },
    /// To the heir of a planned move: all is saved, and I answer no more reads.
    Handover,
    /// The reply to [`ToOwner::Resume`]: undo all above `position`. The deltas that you lack follow.
    Rewind { position: Position },
    /// The deltas that you lack are no longer kept, or your pages are not of this lane's history.
    CannotReplay,
}

/// What some pages are asked for, the most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PagePriority {
    /// A client waits.
    Urgent,
    Rebuild,
    /// Or a decode that keeps failing.
    Scrub,
}

/// From a follower to an owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToOwner<'a> {
    /// I hold all up to here.
    Held { position: Position },
    /// The reply to [`ToFollower::Fence`].
    Fenced { epoch: Epoch, stands_at: StreamPosition },
    /// The reply to [`ToFollower::Cut`], with the lane's length there.
    CutDone { epoch: Epoch, length: u32 },
    /// Show me these pages, within your stream.
    PageRequest { scratch: u64, span: PageSpan, priority: PagePriority },
    /// The reply to [`ToFollower::Decode`]: the parity's pages less every lane that showed its own.
    Residual {
        request: u64,
        epoch: Epoch,
        /// For each data lane, the pages that it could not show.
        absent: Vec<u64>,
        #[serde(borrow)]
        pages: PageSlice<'a>,
    },
    /// The reply to [`ToFollower::Claim`], which may be less than was claimed.
    Granted { bytes: u32 },
    /// From a former holder that has come back with its pages: send me what I lack.
    Resume { stands_at: StreamPosition },
}

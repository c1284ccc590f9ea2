//! What the next version of the map should be. Knows nothing of sessions or of the store.
//!
//! Every decision here follows from the map and an [`Outlook`], so that controllers which see
//! alike decide alike, and any of them can carry on where another stopped.

mod domains;
mod draft;
mod founding;
mod layout;
mod loss;
mod members;
mod merge;
mod migration;
mod moves;
mod pods;
mod repair;
mod timers;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use draft::Draft;
pub use founding::{Founding, Unfit};
pub(crate) use layout::{Layout, stable_hash};
pub(crate) use loss::accept_loss;
pub(crate) use members::{admit, drop_departed, update_member_states};
pub(crate) use merge::Merge;
pub(crate) use migration::migrate;
pub(crate) use moves::{check_drains, start_moves};
pub(crate) use pods::regroup;
pub(crate) use repair::repair;
pub(crate) use timers::{PATIENCE, Timers};

use cluster::{Instant, LaneId, NodeId, PodId, Version, Vitals};

/// What one controller makes of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// It beats, on this timeline, and its peers reach it.
    Living,
    /// There is no telling, so the map's word stands.
    Unknown,
    /// It is of no use to its stripes, but may come back with its data.
    Absent { since: Instant, cause: Absence },
    /// Its process has ended.
    Dead { since: Instant },
}

/// Why a node is [`Standing::Absent`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Absence {
    /// Neither the controller nor its peers hear it.
    Silent,
    /// It is the node common to most stalled links.
    Blamed,
    /// Its map is on another timeline.
    Forked,
}

/// What one controller knows of a member.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Report<'a> {
    pub liveness: Standing,
    /// Whether it beats, whatever its peers say of it.
    pub heard: bool,
    /// The tenures that it says are whole.
    pub whole: &'a [(LaneId, Version)],
    pub stats: Option<&'a Vitals>,
}

/// All that a controller knows beyond the map.
#[derive(Debug, Default)]
pub(crate) struct Outlook<'a> {
    pub now: Instant,
    /// The controller hears too few to trust silence.
    pub evictions_suspended: bool,
    /// The pods whose network has no room for moves that can wait.
    pub congested: BTreeSet<PodId>,
    pub reports: BTreeMap<NodeId, Report<'a>>,
    /// The members that are long unheard, with no other left to say whether it reaches them.
    pub unwitnessed: Vec<NodeId>,
}

impl Report<'_> {
    /// That of a node which has just asked to join.
    pub const NEWCOMER: Self =
        Self { liveness: Standing::Living, heard: true, whole: &[], stats: None };
}

impl Outlook<'_> {
    pub fn liveness(&self, node: NodeId) -> Standing {
        self.reports.get(&node).map_or(Standing::Unknown, |report| report.liveness)
    }

    pub fn is_living(&self, node: NodeId) -> bool {
        self.liveness(node) == Standing::Living
    }
}

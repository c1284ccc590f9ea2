//! What the next version of the map should be. Knows nothing of sessions or of the store.
//!
//! Every decision here follows from the map and an [`PlanInput`], so that controllers which see
//! alike decide alike, and any of them can carry on where another stopped.

mod bootstrap;
mod builder;
mod domains;
mod loss;
mod members;
mod merge;
mod migration;
mod moves;
mod placement;
mod pods;
mod repair;
mod timers;

use std::collections::{BTreeMap, BTreeSet};

pub use bootstrap::{BootstrapConfig, BootstrapError};
pub(crate) use builder::MapBuilder;
pub(crate) use loss::accept_loss;
pub(crate) use members::{admit, drop_departed, update_member_states};
pub(crate) use merge::TimelineMerge;
pub(crate) use migration::migrate;
pub(crate) use moves::{check_drains, start_moves};
pub(crate) use placement::{Placement, stable_hash};
pub(crate) use pods::regroup;
pub(crate) use repair::repair;
pub(crate) use timers::{EVICTION_TIMEOUT, EvictionTimers};

use cluster::{LaneId, MapVersion, MonoTime, NodeId, NodeStats, PodId};

/// What one controller makes of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Liveness {
    /// It beats, on this timeline, and its peers reach it.
    Living,
    /// There is no telling, so the map's word stands.
    Unknown,
    /// It is of no use to its stripes, but may come back with its data.
    Absent { since: MonoTime, cause: AbsenceCause },
    /// Its process has ended.
    Dead { since: MonoTime },
}

/// Why a node is [`Liveness::Absent`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AbsenceCause {
    /// Neither the controller nor its peers hear it.
    Silent,
    /// It is the node common to most stalled links.
    Blamed,
    /// Its map is on another timeline.
    Forked,
}

/// What one controller knows of a member.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MemberReport<'a> {
    pub liveness: Liveness,
    /// Whether it beats, whatever its peers say of it.
    pub heard: bool,
    /// The tenures that it says are whole.
    pub whole: &'a [(LaneId, MapVersion)],
    pub stats: Option<&'a NodeStats>,
}

/// All that a controller knows beyond the map.
#[derive(Debug, Default)]
pub(crate) struct PlanInput<'a> {
    pub now: MonoTime,
    /// The controller hears too few to trust silence.
    pub evictions_suspended: bool,
    /// The pods whose network has no room for moves that can wait.
    pub congested: BTreeSet<PodId>,
    pub reports: BTreeMap<NodeId, MemberReport<'a>>,
    /// The members that are long unheard, with no other left to say whether it reaches them.
    pub unwitnessed: Vec<NodeId>,
}

impl MemberReport<'_> {
    /// That of a node which has just asked to join.
    pub const NEWCOMER: Self =
        Self { liveness: Liveness::Living, heard: true, whole: &[], stats: None };
}

impl PlanInput<'_> {
    pub fn liveness(&self, node: NodeId) -> Liveness {
        self.reports.get(&node).map_or(Liveness::Unknown, |report| report.liveness)
    }

    pub fn is_living(&self, node: NodeId) -> bool {
        self.liveness(node) == Liveness::Living
    }
}

//! What operators ask of a controller, and what it answers.

use std::sync::Arc;

use cluster::{
    ClusterMap, CompressionMode, ImportJob, LaneSet, MapVersion, NodeId, ProtocolVersion,
    RestoreSource, SlotRange,
};
use serde::{Deserialize, Serialize};
use status::ClusterStatus;

/// Pairs an [`AdminReply`] with its [`AdminRequest`]. The caller chooses the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AdminRequestId(pub u64);

impl AdminRequestId {
    /// Marks a request that a node has made. It gets no reply, since the node watches the map.
    pub(crate) const OF_NODE: Self = Self(u64::MAX - 1);
}

/// An operator's request. Each gets one reply within seconds, and a request that changes the map is
/// answered once the change is stored. Any request may be repeated without harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Asks for the cluster's status.
    Status,
    /// Forms a new, empty cluster of the nodes that are calling.
    Form {
        /// How many there must be, at least.
        nodes: usize,
    },
    /// Starts a fast scrub of every stripe.
    Scrub,
    /// Starts to empty a node.
    Drain {
        /// The node's client address.
        address: String,
    },
    /// Lets a draining or drained node hold lanes again.
    CancelDrain {
        /// The node's client address.
        address: String,
    },
    /// Gives up the lanes that cannot be rebuilt, and reopens their slots, empty. It is refused if it
    /// would give up anything that is not on the list.
    AcceptLoss(LossList),
    /// Asks what accepting the loss would give up.
    ListLoss,
    /// Says that an operator has been shown this list. The controller keeps it until the loss is over.
    NoteShownLoss(LossList),
    /// Sets the most that one node sends for rebuilds, moves and scrubs.
    SetRepairRate {
        /// The rate, which must be above zero.
        bytes_per_s: u64,
    },
    /// Raises the cluster version, if every member supports the new one.
    SetClusterVersion(ProtocolVersion),
    /// Sets how values are compressed.
    SetCompression(CompressionMode),
    /// Has every node store what it has saved, and report when it has.
    Backup,
    /// Starts a restore, in place of any that is under way.
    Restore {
        /// A random number that names the job.
        id: u64,
        /// The job that the operator saw in the map. The request was chosen on that account, so it is
        /// refused if the map has another. A restore of lost lanes goes by its list instead.
        replaces: Option<u64>,
        /// Where the keys come from.
        source: RestoreSource,
        /// Which lanes to restore.
        scope: RestoreScope,
        /// What [`RestoreScope::Lost`] may give up. The other scopes ignore it.
        loss: LossList,
        /// What else the operator's command has seen.
        #[serde(with = "cluster::wire::AddedField::<3>")]
        findings: RestoreFindings,
    },
    /// Replaces a restore by a job that opens its lanes, and first empties those that are half written.
    CancelRestore {
        /// A random number that names the new job.
        id: u64,
    },
    /// Takes a restore that has opened all its lanes out of the map, or a flush however far it has got.
    EndRestore {
        /// The job.
        id: u64,
    },
    /// Changes nothing, but is refused if a restore of this scope would be, because it could not finish.
    CheckRestore(RestoreScope),
    /// Starts to empty every lane, in place of any flush that is under way.
    Flush {
        /// A random number that names the job.
        id: u64,
    },
    /// Says that an operator is waiting for nodes, to form a new cluster of them. It holds for a few seconds.
    ExpectNewCluster,
    /// Sets [`ClusterSettings::rebuilds_lost_racks`](cluster::ClusterSettings::rebuilds_lost_racks). If that is off,
    /// a lost rack is only waited for.
    RebuildLostRacks(bool),
    /// Asks for the controller's map, which an import's commands need to reach the lanes.
    Map,
    /// Begins a live import, or changes it. It is refused unless the map has the job's previous revision.
    SetImport(Box<ImportJob>),
    /// Takes this revision of an import out of the map. Unless the lanes are open or untouched, a flush follows.
    EndImport {
        /// The job.
        id: u64,
        /// Its revision.
        revision: u64,
        /// A random number that names the flush.
        flush_id: u64,
    },
    /// Sets who hears the events of keys.
    SetKeyEventScope(cluster::KeyEventScope),
    /// Sets which events of keys are announced.
    ChangeKeyEventFlags(cluster::KeyEventFlagsChange),
    /// Begins to change the code or the number of stripes, in place of any such change that is under way.
    Reshape {
        /// The new code, if that is to change.
        code: Option<cluster::ErasureCode>,
        /// The new number of stripes. By default, a new code gets what suits the cluster's size.
        stripes: Option<StripeCount>,
    },
    /// Has every restore refused whose command has begun, and has yet to ask for it.
    CancelPendingRestores(#[serde(with = "cluster::wire::AddedVariant::<3>")] ()),
    /// Has the places of a lost rack recorded, within this limit, and never rebuilt in the other racks.
    RecordLostRacks(#[serde(with = "cluster::wire::AddedVariant::<4>")] cluster::RecordingLimit),
    /// Changes some of the settings that go by Redis's names.
    ChangeConfig(#[serde(with = "cluster::wire::AddedVariant::<4>")] cluster::ConfigChange),
    /// Changes the fronts of a hot slot.
    ChangeFronts(#[serde(with = "cluster::wire::AddedVariant::<4>")] cluster::FrontsChange),
}

/// What the command that asks for a restore has seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreFindings {
    /// The version of the map when the command began.
    pub began_at: Option<MapVersion>,
    /// The lost lanes that come back as they were before an earlier restore.
    pub uncopied: LaneSet,
}

/// How many stripes an operator wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StripeCount {
    /// As many as a new cluster of the same nodes would have.
    ForPresentSize,
    /// About this many. Lanes are only split or merged, so not every number can be met.
    About(u16),
}

/// What accepting a loss would give up, or in a request, the most that it may.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossList {
    /// The latest incarnation among the lanes' owners. A lane that has changed owner since is not on the list.
    pub version: MapVersion,
    /// The slots whose nodes are missing, in order.
    pub slots: Vec<SlotRange>,
    /// The slots that are refused now, but that stand-ins bring back with all their keys.
    pub saved_slots: Vec<SlotRange>,
    /// The slots that a damaged page keeps from being repaired, though most of their keys can be read.
    pub readable_slots: Vec<SlotRange>,
    /// The nodes that must have stopped, and are not known to have, each with its client address.
    pub silent_nodes: Vec<(NodeId, String)>,
    /// The slots whose keys have survived, but may lack writes that nothing remembers.
    pub unverified_slots: Vec<SlotRange>,
    /// What the operator wants done with those keys. A controller's own list never says.
    pub unverified_keys: Option<UnverifiedKeys>,
}

/// An operator's word on keys that may be out of date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnverifiedKeys {
    /// Serve them as they are.
    Keep,
    /// Give them up with the rest of their stripes.
    Drop,
}

impl LossList {
    /// What a command that names no list agrees to: the part of this list that is also on the `other`.
    pub fn within(mut self, other: &Self) -> Self {
        self.version = self.version.min(other.version);
        self.slots.retain(|it| other.slots.contains(it));
        self.readable_slots.retain(|it| other.readable_slots.contains(it));
        self.unverified_slots.retain(|it| other.unverified_slots.contains(it));
        self.silent_nodes.retain(|it| other.silent_nodes.contains(it));
        self
    }
}

/// Which lanes a restore fills, besides those that an unfinished one has left closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum RestoreScope {
    /// All, unless one turns out to have a key.
    EverythingIfEmpty,
    /// All, whatever they hold.
    Everything,
    /// Those that cannot be rebuilt. They are given up as by [`AdminRequest::AcceptLoss`], in the same
    /// version of the map, so that they are never served empty.
    Lost,
    /// No others.
    Unfinished,
    /// Those that the job in the map had restored, and whose loss has been accepted since.
    GivenUp,
    /// All, whatever they hold, once a trial has shown that all can be loaded and will fit.
    EverythingAfterTrial,
}

wire::added_unit_variants!(RestoreScope, 3, Self::EverythingAfterTrial);

impl RestoreScope {
    /// Whether the restore is a new one of every lane.
    pub fn is_everything(self) -> bool {
        matches!(self, Self::EverythingIfEmpty | Self::Everything | Self::EverythingAfterTrial)
    }
}

/// What came of an [`AdminRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminReply {
    /// The cluster's status.
    Status(Box<ClusterStatus>),
    /// The scrub has begun. It is over when [`finished_round`](status::ScrubStatus) reaches
    /// `round`.
    Scrubbing {
        /// The number of this scrub.
        round: u64,
    },
    /// The drain has begun. It is over when the node [is drained](status::NodeStatus::is_drained).
    Draining {
        /// How many lanes must be moved off the node.
        lanes: usize,
    },
    /// These slots are open again, and empty.
    LossAccepted(Vec<SlotRange>),
    /// The change is in the map.
    Done,
    /// The request was refused for this reason, and has had no effect and never will.
    Refused(String),
    /// The change was sent to the store, which has not said whether it took it.
    Uncertain,
    /// The answer to [`AdminRequest::ListLoss`].
    LossListed {
        /// What would be given up now.
        list: LossList,
        /// The last list that an operator was shown of this loss. It is empty if this controller knows of none.
        shown: Option<Box<LossList>>,
        /// The silent nodes whose ports have been found closed, or taken by another node.
        closed_nodes: Vec<NodeId>,
        /// Why the lanes could not be restored now, once they were given up.
        #[serde(with = "cluster::wire::AddedField::<3>")]
        restore_obstacle: Option<String>,
    },
    /// The round has begun. It is over when no lane is [pending](status::BackupStatus).
    BackingUp {
        /// The number of this round.
        round: u64,
    },
    /// The answer to [`AdminRequest::Map`]. There is none before the cluster has formed.
    Map(Option<Arc<ClusterMap>>),
}

//! What the map says of backups and restores, and what nodes report of them.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, ClusterSettings, HashSlot, LaneId, MapVersion, NodeId, SlotRange};

/// Where a cluster is backed up to. Credentials are never in the map: each node has its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupSettings {
    /// A directory or a bucket.
    pub url: String,
    /// The version at which the backup to this URL began.
    pub began: MapVersion,
    /// How far back a restore must be able to go.
    pub retention_s: u64,
    /// How far back it must be able to go to any moment, which is no further.
    pub log_retention_s: u64,
    /// Raising this makes every node store what it has at once, and report when it has.
    pub round: u64,
}

impl BackupSettings {
    /// The retention of a cluster that has never been given one.
    pub const DEFAULT_RETENTION: Duration = Duration::from_hours(24);
    /// The same for its log.
    pub const DEFAULT_LOG_RETENTION: Duration = Duration::from_hours(1);
}

/// Where a restore gets its keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreSource {
    /// A directory or a bucket.
    pub url: String,
    /// The cluster whose backup is read, or the id of the import.
    pub cluster: ClusterId,
    /// Whether the keys are no backup, but have been staged from RDB files.
    pub is_import: bool,
    /// Writes that were saved after this Unix time are left out.
    pub until_us: Option<u64>,
    /// The moment that the operator was told, which every slot must reach. A second run may name it in place of
    /// `until_us`.
    pub announced_us: Option<u64>,
    /// Whether slots with a damaged backup are left empty. Otherwise their lanes stay closed.
    pub skips_damage: bool,
    /// If damage is skipped, the first and last slots of each run in which the operator's command has found some.
    /// Elsewhere, a node that misses an object has another view of the store, and skips nothing.
    #[serde(with = "wire::AddedField::<3>")]
    pub damaged_slots: Option<Vec<(HashSlot, HashSlot)>>,
}

/// A restore or a flush. It stays in the map until the operator has seen its end, and has all that it takes
/// to tell what is left to do if the command is run again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreJob {
    /// Chosen at random by the operator's command.
    pub id: u64,
    /// The version at which the job began.
    pub began: MapVersion,
    /// Where the keys come from. With none, the job is a flush, or else opens the lanes of a cancelled
    /// restore, and empties those that are half written.
    pub source: Option<RestoreSource>,
    /// How far the job has got.
    pub phase: RestorePhase,
    /// The data lanes that are yet to be restored. Their owners serve no client.
    pub closed: LaneSet,
    /// The lanes that were left closed by a cancelled job, or that a flush could not write. They keep their
    /// keys, unless they are half written, and stay in this set once they are open.
    pub cancelled: LaneSet,
    /// Whether the operator asked for every lane.
    pub is_of_all_lanes: bool,
    /// The lanes that have been restored and opened.
    pub restored: LaneSet,
    /// The open lanes that a loss has left without the source's keys. They were emptied by accepting it, or came back
    /// from the cluster's own backup as they were before this job.
    pub given_up: LaneSet,
    /// The slots of restored lanes that have been left empty, in order.
    pub skipped: Vec<SlotRange>,
    /// The closed lanes that have lost an owner.
    pub orphaned: LaneSet,
    /// The closed lanes that have lost two. Their source may be what kills them, so no third loads it.
    pub suspended: LaneSet,
    /// Why the job is [`RestorePhase::Impossible`].
    #[serde(with = "wire::AddedField::<3>")]
    pub obstacle: Option<String>,
    /// Whether a trial has found that the lanes will fit.
    #[serde(with = "wire::AddedField::<3>")]
    pub was_tried: bool,
    /// The lanes that may have been overwritten whole, though their owners cannot tell. A cancel says so.
    #[serde(with = "wire::AddedField::<3>")]
    pub doubtful: LaneSet,
    /// The restored lanes that the cluster's backup is not known to have copied again.
    #[serde(with = "wire::AddedField::<3>")]
    pub awaited_copies: BTreeMap<LaneId, FirstCheckpoint>,
}

/// Divides a lane's checkpoints into those from before its restore, which are less, and those from after it.
///
/// An owner drops its unfinished checkpoints as it overwrites a lane, and begins none until the lane is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FirstCheckpoint {
    /// The incarnation of the owner that has restored the lane.
    pub incarnation: MapVersion,
    /// How many checkpoints that owner's node had begun by then.
    pub number: u64,
}

impl RestoreSource {
    /// The backup of `cluster` as of `until_us`, with no moment announced and no damage skipped.
    pub fn backup(url: String, cluster: ClusterId, until_us: Option<u64>) -> Self {
        let (is_import, announced_us, skips_damage, damaged_slots) = Default::default();
        Self { url, cluster, is_import, until_us, announced_us, skips_damage, damaged_slots }
    }

    /// Whether this is the backup of `cluster`, as of its latest moment.
    pub fn is_latest_of(&self, cluster: ClusterId) -> bool {
        self.cluster == cluster && self.until_us.is_none()
    }

    /// Whether both are the same keys as of the same moment.
    pub fn has_same_keys(&self, other: &Self) -> bool {
        (&self.url, self.cluster, self.is_import, self.until_us)
            == (&other.url, other.cluster, other.is_import, other.until_us)
    }

    /// Whether `until_us` is this source's moment as the operator was shown it. That is cut to a millisecond,
    /// and is earlier than was asked for if the backup went no further.
    pub fn is_shown_as(&self, until_us: Option<u64>) -> bool {
        let Some(until_us) = until_us.filter(|_| self.until_us.is_some()) else { return false };
        let mut shown = self.until_us.into_iter().chain(self.announced_us);
        shown.any(|shown_us| shown_us / 1000 == until_us / 1000)
    }

    /// Whether a second run of the command that asked for `first` could ask for this. Its moment may be later, since
    /// "10m ago" moves on.
    pub fn may_repeat(&self, first: &Self) -> bool {
        let is_same_backup = (&self.url, self.cluster) == (&first.url, first.cluster);
        let is_earlier = self.until_us.unwrap_or(u64::MAX) < first.until_us.unwrap_or(u64::MAX);
        is_same_backup && (!is_earlier || first.is_shown_as(self.until_us))
    }
}

impl ClusterSettings {
    /// The restore or flush, and then the restore that it has shelved.
    pub fn restores(&self) -> impl Iterator<Item = &RestoreJob> {
        self.restore.iter().chain(&self.shelved_restore)
    }
}

impl RestoreJob {
    /// A job that is to load the `closed` lanes, and has done nothing yet.
    pub fn new(id: u64, began: MapVersion, source: Option<RestoreSource>, closed: LaneSet) -> Self {
        let (cancelled, restored, given_up, skipped, orphaned, suspended) = Default::default();
        let (phase, is_of_all_lanes) = (RestorePhase::Loading, false);
        Self {
            id,
            began,
            source,
            phase,
            closed,
            cancelled,
            is_of_all_lanes,
            restored,
            given_up,
            skipped,
            orphaned,
            suspended,
            obstacle: None,
            was_tried: false,
            doubtful: LaneSet::default(),
            awaited_copies: BTreeMap::new(),
        }
    }

    /// The closed lanes that are to be overwritten whatever they hold.
    pub fn to_be_loaded(&self) -> LaneSet {
        self.source.as_ref().map(|_| self.closed.difference(&self.cancelled)).unwrap_or_default()
    }

    /// Whether the job has left no lane undone. It then stays only so that its command, if run again, repeats nothing.
    pub fn is_complete(&self) -> bool {
        self.closed.is_empty() && self.cancelled.is_empty() && self.given_up.is_empty()
    }

    /// Whether the job has begun to replace every lane's keys, is not cancelled, and still knows what has become of each.
    /// In release 0.3.0, a reshape had a complete job forget that.
    pub fn replaces_everything(&self) -> bool {
        let has_forgotten = self.is_complete() && self.restored.is_empty();
        let is_replacing = (self.phase == RestorePhase::Loading) && self.source.is_some();
        self.is_of_all_lanes && is_replacing && !has_forgotten
    }

    /// Whether the job replaces every lane's keys, and a loss might still bring some lanes back as they were before it.
    pub fn awaits_backup(&self) -> bool {
        self.replaces_everything() && !self.awaited_copies.is_empty()
    }

    /// Whether the job empties its lanes.
    pub fn is_flush(&self) -> bool {
        self.phase == RestorePhase::Flushing
    }

    /// Whether some lanes may be half written.
    pub fn is_loading(&self) -> bool {
        self.phase == RestorePhase::Loading && !self.closed.is_empty()
    }
}

/// How far a [`RestoreJob`] has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(remote = "Self", rename_all = "lowercase")]
pub enum RestorePhase {
    /// The owners report whether their closed lanes have keys, and change nothing.
    Checking,
    /// The owners overwrite their closed lanes. Each is opened once that is saved.
    Loading,
    /// A lane had keys, so every lane was opened again unchanged.
    Refused,
    /// A lane stopped taking writes during the check, so every lane was opened again unchanged.
    Unchecked,
    /// The job is a flush. The owners empty their closed lanes, each by one write, and a lane is opened
    /// once that is saved.
    Flushing,
    /// The owners build their closed lanes from the source, report their lengths, and change nothing.
    Trying,
    /// A lane could not be built, or a node would lack the room, so every lane was opened again unchanged.
    Impossible,
}

wire::added_unit_variants!(RestorePhase, 3, Self::Trying | Self::Impossible);

impl RestorePhase {
    /// Whether the job has ended in its check, and so has changed nothing.
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::Refused | Self::Unchecked | Self::Impossible)
    }

    /// Whether the owners read the job's source, if it has one.
    pub fn reads_source(self) -> bool {
        matches!(self, Self::Trying | Self::Loading)
    }
}

/// A set of lanes, as a mask of places for each stripe.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneSet(Vec<u16>);

impl LaneSet {
    /// Whether `lane` is in the set.
    pub fn contains(&self, lane: LaneId) -> bool {
        self.0.get(usize::from(lane.stripe.0)).is_some_and(|mask| mask >> lane.place & 1 == 1)
    }

    /// Whether the set has no lane.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&mask| mask == 0)
    }

    /// The lanes that are in either set.
    pub fn union(&self, other: &Self) -> Self {
        self.iter().chain(other.iter()).collect()
    }

    /// The lanes that are in both sets.
    pub fn intersection(&self, other: &Self) -> Self {
        self.iter().filter(|&lane| other.contains(lane)).collect()
    }

    /// The lanes that are not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        self.iter().filter(|&lane| !other.contains(lane)).collect()
    }

    /// The lanes, in order.
    pub fn iter(&self) -> impl Iterator<Item = LaneId> + '_ {
        let stripes = (0..=u16::MAX).take(self.0.len()).map(crate::StripeId);
        let lanes = stripes.flat_map(|stripe| (0..16).map(move |place| LaneId { stripe, place }));
        lanes.filter(|&lane| self.contains(lane))
    }
}

impl FromIterator<LaneId> for LaneSet {
    fn from_iter<I: IntoIterator<Item = LaneId>>(lanes: I) -> Self {
        let mut masks = Vec::new();
        for LaneId { stripe, place } in lanes {
            masks.resize(masks.len().max(usize::from(stripe.0) + 1), 0);
            masks[usize::from(stripe.0)] |= 1 << place;
        }
        Self(masks)
    }
}

impl fmt::Debug for LaneSet {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_set().entries(self.iter()).finish()
    }
}

/// A node's report on its part of the backup.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BackupStats {
    /// The [`BackupSettings::began`] that the report is about.
    pub began: Option<MapVersion>,
    /// The lanes that a restore would take from what this node has stored.
    pub lanes: Vec<LaneBackupStats>,
    /// The lanes of which earlier reports are no longer true, because objects have vanished or been outranked.
    pub void_lanes: Vec<LaneId>,
    /// The owners of which this node sees no new object, though it sees those of most.
    pub unseen_owners: Vec<NodeId>,
    /// How long ago the node last saw that the store has its objects, and is the other owners' store too.
    pub checked_ms_ago: u64,
    /// The size of the lanes that have yet to get their first checkpoint from this node.
    pub pending_bytes: u64,
    /// The size of the objects that the node has stored.
    pub stored_bytes: u64,
    /// How many objects the node has stored.
    pub stored_objects: u64,
    /// How often a lane's log was dropped for want of room. Each cost a checkpoint.
    pub log_overflows: u64,
    /// Why the store has failed, if it has not worked since.
    pub error: Option<String>,
}

/// How far one lane's backup has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneBackupStats {
    /// The lane.
    pub lane: LaneId,
    /// Every write that was saved this long before the report is stored.
    pub lag_ms: u64,
    /// Every write that was saved before this [`BackupSettings::round`] began is stored.
    pub round: u64,
}

/// A node's report on its part of a restore.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RestoreStats {
    /// The [`RestoreJob::id`] that the report is about.
    pub job: u64,
    /// The closed lanes that wait for the controllers, each with its owner's incarnation.
    pub lanes: Vec<(LaneId, MapVersion, LaneRestoreState)>,
    /// The slots of those lanes that have been left empty.
    pub skipped_slots: Vec<SlotRange>,
    /// How much the node has written into lanes.
    pub loaded_bytes: u64,
    /// How many reads the node's stores have answered. It rises while a slow store is being read.
    pub store_reads: u64,
    /// The keys of the lanes that the node has finished.
    pub loaded_keys: u64,
    /// Why some lanes cannot be loaded. The node goes on trying.
    pub errors: Vec<String>,
    /// Why some slots have been left empty.
    pub skipped: Vec<String>,
    /// The first of the keys that were damaged in the backup, and have been repaired.
    #[serde(default, with = "wire::AddedField::<3>")]
    pub repaired_keys: Vec<Vec<u8>>,
    /// How far the restore may fill this node.
    #[serde(default, with = "wire::AddedField::<3>")]
    pub room: RestoreRoom,
    /// The lanes that make up `loaded_keys`, each with its keys.
    #[serde(default, with = "wire::AddedField::<3>")]
    pub loaded_lanes: Vec<(LaneId, u64)>,
    /// How many checkpoints the node has begun, of any lanes.
    #[serde(default, with = "wire::AddedField::<3>")]
    pub checkpoints_begun: u64,
}

/// Lengths of the lanes of one node, as a restore's bounds on them or as its needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreRoom {
    /// All its lanes together.
    pub total_bytes: u64,
    /// Its parities together.
    pub parity_bytes: u64,
    /// Its longest lane.
    pub lane_bytes: u64,
}

/// What an owner has found or done in a closed lane. Each is reported only once it is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LaneRestoreState {
    /// The lane has no keys.
    Empty,
    /// The lane has keys.
    Occupied,
    /// The lane has been overwritten with all its keys from the source. If there is none, the lane is
    /// not half written, or in a flush, is empty.
    Loaded,
    /// A trial has built the lane, and found it to be this long.
    #[serde(with = "wire::AddedVariant::<3>")]
    Built(u32),
    /// The lane's restore was cancelled too late: it had been overwritten whole.
    Replaced(#[serde(with = "wire::AddedVariant::<3>")] ()),
}

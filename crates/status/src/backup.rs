//! How far the backup is behind, and how far a restore or a flush has got.

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::{
    BackupStats, ClusterMap, LaneId, LaneSet, RestorePhase, RestoreSource, RestoreStats, SlotRange,
};
use serde::{Deserialize, Serialize};

use crate::{ClusterStatus, NodeStatus, format};

/// Begins the error of a restore whose trial has found a node too small.
pub const KEYS_DO_NOT_FIT: &str = "the keys do not fit";
/// A backup that is further behind than this gets a warning. It is under 2 s in calm, and a new owner
/// takes some seconds to copy its lanes.
const WARNING_LAG: Duration = Duration::from_secs(10);
const UNSEEN_ERROR: &str = "other nodes see none of its new objects: check that it is mounted, and \
    is the same on every node";

/// What a controller knows of one lane's backup.
#[derive(Clone, Copy, Debug, Default)]
pub struct LaneBackupProgress {
    /// Every write that was saved this long ago has been uploaded.
    pub lag: Duration,
    /// How long ago the lane's owner last checked the store, if the lane is known to be in it.
    pub checked_ago: Option<Duration>,
    /// Every write that was saved this long ago was in the store when that was last checked, if any is known to be.
    pub confirmed_lag: Option<Duration>,
    /// The latest of the operator's rounds that the lane has finished.
    pub round: u64,
    /// If the lane is lost, its backup lacks the writes of at most this last stretch of its life.
    /// Unknown unless an owner has reported on the lane to this controller.
    pub unstored_writes: Option<Duration>,
}

/// The state of the backup.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupStatus {
    /// The directory or the bucket.
    pub url: String,
    /// How far back a restore can go.
    pub retention_s: u64,
    /// Every write that was saved this long ago has been uploaded. Only a controller knows this.
    pub lag_ms: Option<u64>,
    /// The age of the oldest of the nodes' last checks of the store. The store may have been emptied,
    /// swapped, or written by another cluster since then.
    pub checked_ms_ago: Option<u64>,
    /// How many data lanes are not known to be in the backup at all. `lag_ms` leaves out their age.
    pub uncopied_lanes: usize,
    /// The latest round that an operator requested.
    pub round: u64,
    /// How many data lanes have yet to finish `round`.
    pub pending_lanes: usize,
    /// The size of the lanes that have yet to get a first checkpoint from their owners.
    pub pending_bytes: u64,
    /// How much the living nodes have stored, since each started.
    pub stored_bytes: u64,
    /// How many living nodes the store fails for.
    pub failing_nodes: usize,
    /// The address of one of those, and its error.
    pub error: Option<String>,
    /// At most how long a stretch of writes a restore of the lost slots would lose, if that is known.
    pub lost_writes_ms: Option<u64>,
    /// Every write that was saved this long ago was in the store when that was last checked. It is unknown until
    /// this controller has heard of a check of every lane.
    #[serde(default, with = "cluster::wire::AddedField::<4>")]
    pub confirmed_lag_ms: Option<u64>,
}

/// The state of a restore or a flush.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreStatus {
    /// The job's id.
    pub id: u64,
    /// Where the keys come from, unless the restore has been cancelled or this is a flush.
    pub source: Option<RestoreSource>,
    /// How far the restore has got.
    pub phase: RestorePhase,
    /// The slots that are refused until they are restored, in order.
    pub closed_slots: Vec<SlotRange>,
    /// The closed slots that cannot be written until their stripes have enough nodes again.
    pub unwritable_slots: Vec<SlotRange>,
    /// The slots that a flush has opened because it could not write them. They may still have keys.
    pub unflushed_slots: Vec<SlotRange>,
    /// Whether the operator asked for every slot.
    pub is_of_all_slots: bool,
    /// Whether some slots that were asked for are opened as they are, and may not have been restored.
    pub is_partly_cancelled: bool,
    /// The open slots that a loss has left without the restore's keys.
    pub given_up_slots: Vec<SlotRange>,
    /// The slots that have been left empty.
    pub skipped_slots: Vec<SlotRange>,
    /// How much the living nodes have written into lanes.
    pub loaded_bytes: u64,
    /// How many reads the living nodes' stores have answered.
    pub store_reads: u64,
    /// The keys of the lanes that the living nodes have finished.
    pub loaded_keys: u64,
    /// Why some lanes cannot be loaded, one line for each.
    pub errors: Vec<String>,
    /// Why some slots have been left empty, as far as the living nodes know.
    pub skipped: Vec<String>,
    /// The keys that were damaged in the backup and have been repaired, as far as the living nodes report them.
    #[serde(default, with = "cluster::wire::AddedField::<3>")]
    pub repaired_keys: Vec<Vec<u8>>,
}

impl BackupStatus {
    pub(crate) fn of(
        map: &ClusterMap,
        status: &ClusterStatus,
        progress: impl Fn(LaneId) -> Option<LaneBackupProgress>,
    ) -> Option<Self> {
        let settings = map.settings.backup.as_ref()?;
        let reports =
            living(status).filter_map(|node| Some((node, node.stats.as_ref()?.backup.as_ref()?)));
        let reports: Vec<_> = reports.filter(|(_, it)| it.began == Some(settings.began)).collect();
        let sum = |figure: fn(&BackupStats) -> u64| {
            reports.iter().map(|(_, it)| figure(it)).fold(0, u64::saturating_add)
        };
        let unseen = reports.iter().flat_map(|(_, it)| &it.unseen_owners);
        let unseen =
            BTreeSet::from_iter(BTreeSet::from_iter(unseen).iter().map(ToString::to_string));
        let errors = || {
            reports.iter().filter_map(|(node, it)| {
                let unseen_error = unseen.contains(&node.id).then_some(UNSEEN_ERROR);
                Some((node, it.error.as_deref().or(unseen_error)?))
            })
        };
        let lanes = || map.slots.iter().map(|range| progress(range.lane));
        let lost = status.missing_slots().map(|range| progress(range.lane)?.unstored_writes);
        let millis = |span: Duration| span.as_millis() as u64;
        let confirmed_lag = longest_if_all_known(lanes().map(|it| it?.confirmed_lag));
        Some(Self {
            url: settings.url.clone(),
            retention_s: settings.retention_s,
            lag_ms: lanes().flatten().map(|it| it.lag).max().map(millis),
            checked_ms_ago: lanes().flatten().filter_map(|it| it.checked_ago).max().map(millis),
            uncopied_lanes: lanes().flatten().filter(|it| it.unstored_writes.is_none()).count(),
            round: settings.round,
            pending_lanes: lanes()
                .filter(|it| it.is_none_or(|it| it.round < settings.round))
                .count(),
            pending_bytes: sum(|it| it.pending_bytes),
            stored_bytes: sum(|it| it.stored_bytes),
            failing_nodes: errors().count(),
            error: errors().next().map(|(node, error)| format!("{}: {error}", node.address)),
            lost_writes_ms: longest_if_all_known(lost).map(millis),
            confirmed_lag_ms: confirmed_lag.map(millis),
        })
    }

    /// `confirmed up to 8.6 s ago (uploads 0.6 s behind)`.
    pub fn describe_lag(&self) -> String {
        let Some(lag) = self.lag_ms.map(format::millis) else {
            return "unknown how far behind".to_owned();
        };
        if self.uncopied_lanes > 0 {
            let lanes = format::count(self.uncopied_lanes, "lane");
            return format!("incomplete: {lanes} not seen in it for {lag}");
        }
        match self.confirmed_lag_ms.map(format::millis) {
            Some(age) => format!("confirmed up to {age} ago (uploads {lag} behind)"),
            None => format!("awaiting a check of its store (uploads {lag} behind)"),
        }
    }

    /// Whether the uploads are far behind, or the store fails. An old confirmation is no sign of trouble, since a
    /// sound bucket is checked only every few minutes.
    pub fn is_in_trouble(&self) -> bool {
        self.error.is_some() || self.lag_ms.is_some_and(|it| it > WARNING_LAG.as_millis() as u64)
    }

    pub(crate) fn warning(&self) -> Option<String> {
        let cause = match &self.error {
            Some(error) => {
                format!(
                    "Its store fails for {}, such as {error}",
                    format::count(self.failing_nodes, "node")
                )
            }
            None if self.pending_bytes > 0 => {
                format!("{} of lanes have yet to be copied.", format::bytes(self.pending_bytes))
            }
            None => "Its store is slow, or some lanes have no working owner.".to_owned(),
        };
        self.is_in_trouble().then(|| format!("The backup is {}. {cause}", self.describe_lag()))
    }

    /// Says that the lost slots can be restored, and at what cost.
    pub(crate) fn advice_on_loss(&self) -> String {
        let cost = match self.lost_writes_ms {
            Some(span) => {
                format!("which loses at most their last {} of writes", format::millis(span))
            }
            None => "which first says what moment it will reach".to_owned(),
        };
        format!("The backup can bring them back instead: `stripewell restore --lost`, {cost}.")
    }
}

impl RestoreStatus {
    pub(crate) fn of(map: &ClusterMap, status: &ClusterStatus) -> Option<Self> {
        let job = map.settings.restore.as_ref()?;
        let reports_by_node = || {
            let all = living(status)
                .filter_map(|node| Some((node, node.stats.as_ref()?.restore.as_ref()?)));
            all.filter(|(_, report)| report.job == job.id)
        };
        let reports = || reports_by_node().map(|(_, report)| report);
        // The fault may be one node's own, such as a missing mount.
        let trying = reports_by_node().filter(|_| job.obstacle.is_none());
        let errors = Vec::from_iter(trying.flat_map(|(node, report)| {
            report.errors.iter().map(|error| format!("{error} (at {})", node.address))
        }));
        let sum =
            |figure: fn(&RestoreStats) -> u64| reports().map(figure).fold(0, u64::saturating_add);
        let slots_of = |lanes: &LaneSet| {
            Vec::from_iter(map.slots.iter().filter(|it| lanes.contains(it.lane)).copied())
        };
        let suspended = slots_of(&job.suspended.intersection(&job.closed));
        let obstacles = Vec::from_iter(
            suspended.into_iter().map(describe_suspension).chain(job.obstacle.clone()),
        );
        // A job that has only cancelled lanes left loads nothing, and no command must take it for its own.
        let is_partly_cancelled = !job.is_of_all_lanes && !job.cancelled.is_empty();
        let is_cancelled = is_partly_cancelled && job.to_be_loaded().is_empty();
        let mut unwritable_slots = slots_of(&job.closed);
        unwritable_slots.retain(|it| !map.stripe(it.lane.stripe).takes_writes(it.lane.place));
        Some(Self {
            id: job.id,
            source: job.source.clone().filter(|_| !is_cancelled),
            phase: job.phase,
            closed_slots: slots_of(&job.closed),
            unwritable_slots,
            unflushed_slots: match job.phase {
                RestorePhase::Flushing => slots_of(&job.cancelled),
                _ => Vec::new(),
            },
            is_of_all_slots: job.is_of_all_lanes,
            is_partly_cancelled,
            given_up_slots: slots_of(&job.given_up),
            skipped_slots: job.skipped.clone(),
            loaded_bytes: sum(|it| it.loaded_bytes),
            store_reads: sum(|it| it.store_reads),
            loaded_keys: sum(|it| it.loaded_keys),
            errors: in_order_of_slots(errors.iter().chain(&obstacles)),
            skipped: in_order_of_slots(reports().flat_map(|it| &it.skipped)),
            repaired_keys: reports().flat_map(|it| it.repaired_keys.clone()).collect(),
        })
    }

    /// How many slots are refused until they are restored.
    pub fn closed_slot_count(&self) -> usize {
        self.closed_slots.iter().map(SlotRange::count).sum()
    }

    /// Whether this is a cancel that has opened every slot, and whose end no command has seen.
    pub fn is_finished_cancel(&self) -> bool {
        self.phase == RestorePhase::Loading && self.source.is_none() && self.closed_slots.is_empty()
    }

    pub(crate) fn warning(&self) -> Option<String> {
        if self.is_finished_cancel() && !self.skipped_slots.is_empty() {
            return Some(format!(
                "A cancelled restore has left slots {} empty. `stripewell restore --cancel` lists them \
                 all, and ends this warning.",
                format::slots(&self.skipped_slots, 8)
            ));
        }
        if self.phase.is_refusal() {
            let reason = self.errors.first().map(|it| format!(": {it}")).unwrap_or_default();
            return Some(format!(
                "A restore was refused, and has changed nothing{reason}. `stripewell restore --cancel` ends this warning."
            ));
        }
        if self.closed_slots.is_empty() {
            return (self.is_of_all_slots && !self.given_up_slots.is_empty()).then(|| {
                format!(
                    "A loss has left a restore undone in slots {}. Run that restore again with --replace, which \
                     replaces only those, or end it with `stripewell restore --cancel`.",
                    format::slots(&self.given_up_slots, 8)
                )
            });
        }
        let slots = format::count(self.closed_slot_count(), "slot");
        let mut warning = match (self.phase, &self.source) {
            (RestorePhase::Flushing, _) => {
                format!(
                    "A flush is under way, and the keys of {slots} wait until it has emptied them."
                )
            }
            (_, None) => {
                format!("A restore is being cancelled, and the keys of {slots} are still refused.")
            }
            (_, Some(_)) => format!(
                "A restore is under way, and the keys of {slots} are refused until it reaches them."
            ),
        };
        if let Some(error) = self.errors.first() {
            warning += &format!(
                " It is held up by {error}. Run `stripewell restore` again, or with --cancel."
            );
        }
        if !self.unwritable_slots.is_empty() {
            let slots = format::slots(&self.unwritable_slots, 8);
            warning +=
                &format!(" Slots {slots} wait for missing nodes: bring those back, or add hosts.");
            if self.source.is_some() {
                warning += " `stripewell restore --cancel` opens the slots that it has not begun to write.";
            }
        }
        Some(warning)
    }
}

fn longest_if_all_known(spans: impl Iterator<Item = Option<Duration>>) -> Option<Duration> {
    spans.collect::<Option<Vec<_>>>()?.into_iter().max()
}

/// The error of slots whose lane is [suspended](cluster::RestoreJob::suspended).
pub fn describe_suspension(range: SlotRange) -> String {
    let slots = format::slots(&[range], 1);
    format!("slots {slots}: two nodes in turn have failed while restoring them")
}

/// Sorts the nodes' errors, each of which begins with its slots.
fn in_order_of_slots<'a>(errors: impl Iterator<Item = &'a String>) -> Vec<String> {
    let mut errors: Vec<_> = errors.cloned().collect();
    errors.sort_by_cached_key(|it| {
        it.split(|c: char| !c.is_ascii_digit()).find_map(|it| it.parse::<u16>().ok())
    });
    errors
}

fn living(status: &ClusterStatus) -> impl Iterator<Item = &NodeStatus> {
    status.nodes.iter().filter(|node| node.living)
}

//! The complete checkpoints of one cluster, and which to take for each slot.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use cluster::{ClusterId, HashSlot, NodeId};
use probes::{Rule, follows_rule};

use crate::names::{self, LogName};
use crate::{
    BackupError, CheckpointName, KeptMoments, ObjectInfo, ObjectStore, SlotSpan, StoreError, format,
};

/// A bucket lists this many objects in one request.
pub const OBJECTS_PER_LISTING: usize = 1000;

/// The manifests of one cluster's backup, as a listing showed them.
pub struct Catalog {
    /// The cluster.
    pub cluster: ClusterId,
    /// Each checkpoint with its time, lowest rank first.
    pub checkpoints: Vec<(CheckpointName, u64)>,
    /// The moments that can be restored to.
    pub kept: KeptMoments,
}

/// Consecutive slots, and the checkpoint that they are restored from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChosenCheckpoint {
    /// The slots, which may be only some of the checkpoint's.
    pub slots: SlotSpan,
    /// The checkpoint and its time, unless the slots have none.
    pub checkpoint: Option<(CheckpointName, u64)>,
}

/// What an owner needs to know of a [`Catalog`].
#[derive(Debug)]
pub struct CatalogSummary {
    latest: Vec<ChosenCheckpoint>,
    /// The nodes that have written any of the checkpoints.
    pub writers: BTreeSet<NodeId>,
    /// How many requests a bucket takes for this listing.
    pub requests: usize,
}

/// The slots whose manifests a node lists, where each listing has a price.
#[derive(Clone)]
pub struct ListedSlots {
    /// The node's log.
    pub log: LogName,
    /// These are always listed.
    pub sample: Vec<SlotSpan>,
    /// These are listed too if another log ranks highest in the sample, since a rival writes every lane.
    pub others: Vec<SlotSpan>,
}

impl CatalogSummary {
    /// Lists a cluster's manifests, or `only` those of some lanes. No other manifest has any of their
    /// slots, unless it is from before a reshape.
    pub(crate) fn read(
        store: &dyn ObjectStore,
        cluster: ClusterId,
        only: Option<&ListedSlots>,
    ) -> Result<Self, StoreError> {
        let folder = names::manifests_folder(cluster);
        let list = |slots: &SlotSpan| {
            let [first, end] =
                [slots.first, slots.last + 1].map(|slot| format!("{folder}/{slot:05}"));
            store.list_between(&folder, &first..&end)
        };
        let listings = match only {
            Some(ListedSlots { log, sample, others }) => {
                let mut listings: Vec<_> = sample.iter().map(list).collect::<Result<_, _>>()?;
                if rank_checkpoints(&listings.concat()).last().is_some_and(|(it, _)| it.log != *log)
                {
                    listings.extend(others.iter().map(list).collect::<Result<Vec<_>, _>>()?);
                }
                listings
            }
            None => vec![store.list_all(folder.clone())?],
        };
        let requests = listings.iter().map(|it| it.len() / OBJECTS_PER_LISTING + 1).sum();
        let all = rank_checkpoints(&listings.concat());
        let writers = all.iter().map(|(name, _)| name.log.node).collect();
        Ok(Self { latest: last_for_each_slot(all.iter()), writers, requests })
    }

    /// The checkpoints that a restore of `slots` to the latest moment would take.
    pub fn latest(&self, slots: SlotSpan) -> impl Iterator<Item = CheckpointName> {
        overlapping(&self.latest, slots).filter_map(|it| Some(it.checkpoint?.0))
    }
}

/// Each checkpoint with its time, lowest rank first.
fn rank_checkpoints(objects: &[ObjectInfo]) -> Vec<(CheckpointName, u64)> {
    let mut checkpoints: Vec<_> =
        objects.iter().filter_map(|it| CheckpointName::parse_manifest(&it.name)).collect();
    checkpoints.sort_unstable_by_key(|&(name, taken_at_us)| {
        (if follows_rule(Rule::BackupRanksByMap) { 0 } else { taken_at_us }, name.rank, name)
    });
    checkpoints
}

/// The clusters that have a backup in `store`.
pub fn clusters(store: &dyn ObjectStore) -> Result<Vec<ClusterId>, StoreError> {
    let parse = |name: &String| {
        let id = ClusterId(u64::from_str_radix(name, 16).ok()?);
        (id.to_string() == *name).then_some(id)
    };
    Ok(store.list_folders("")?.iter().filter_map(parse).collect())
}

/// The logs of a cluster's backup.
pub(crate) fn logs(
    store: &dyn ObjectStore,
    cluster: ClusterId,
) -> Result<Vec<LogName>, StoreError> {
    let folders = store.list_folders(&names::logs_folder(cluster))?;
    Ok(folders.iter().filter_map(|name| LogName::parse(name)).collect())
}

impl Catalog {
    /// Lists a cluster's manifests, and then its moments. Those are recorded before a manifest is
    /// removed, so none is missing for a moment that they keep.
    pub fn read(store: &dyn ObjectStore, cluster: ClusterId) -> Result<Self, BackupError> {
        format::check(store, cluster)?;
        let checkpoints = rank_checkpoints(&store.list_all(names::manifests_folder(cluster))?);
        Ok(Self { cluster, checkpoints, kept: KeptMoments::read(store, cluster)?.0 })
    }

    /// The checkpoints for a restore to `until_us`, unless that moment is no longer kept.
    pub fn choose_for_restore(
        &self,
        until_us: Option<u64>,
    ) -> Result<Vec<ChosenCheckpoint>, BackupError> {
        self.kept.check(until_us).map(|()| self.choose(until_us))
    }

    /// The checkpoints that only restore points need, each with the last of its points.
    pub(crate) fn kept_for_points(&self) -> BTreeMap<CheckpointName, u64> {
        let recent = self.choose(Some(self.kept.from_us));
        let chosen_for = |&point_us: &u64| {
            let chosen = self.choose(Some(point_us)).into_iter();
            chosen.filter_map(move |it| Some((it.checkpoint?.0, point_us)))
        };
        let chosen = self.kept.points_us.iter().flat_map(chosen_for);
        chosen.filter(|&(name, _)| is_superseded(name, &recent)).collect()
    }

    /// The earliest Unix time that every slot can be restored to, unless some have no checkpoint.
    pub fn earliest_us(&self) -> Option<u64> {
        let mut by_time: Vec<_> = self.checkpoints.iter().collect();
        by_time.sort_unstable_by_key(|&&(_, taken_at_us)| Reverse(taken_at_us));
        let first = last_for_each_slot(by_time.into_iter());
        let times = first.into_iter().map(|it| Some(it.checkpoint?.1));
        times.collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// Gives every slot the checkpoint of the highest rank that was taken by `until_us`.
    pub fn choose(&self, until_us: Option<u64>) -> Vec<ChosenCheckpoint> {
        let is_early_enough = |it: &&(_, u64)| until_us.is_none_or(|until| it.1 <= until);
        last_for_each_slot(self.checkpoints.iter().filter(is_early_enough))
    }

    /// Gives every slot its checkpoint of the lowest rank.
    pub fn oldest(&self) -> Vec<ChosenCheckpoint> {
        last_for_each_slot(self.checkpoints.iter().rev())
    }
}

/// Whether every slot of a checkpoint has one of a higher rank among `chosen`.
pub(crate) fn is_superseded(name: CheckpointName, chosen: &[ChosenCheckpoint]) -> bool {
    overlapping(chosen, name.slots).all(|it| it.checkpoint.is_some_and(|it| it.0.rank > name.rank))
}

/// The choices for `slots`, cut down to them.
pub(crate) fn overlapping(
    chosen: &[ChosenCheckpoint],
    slots: SlotSpan,
) -> impl Iterator<Item = ChosenCheckpoint> {
    let first = chosen.partition_point(|it| it.slots.last < slots.first);
    chosen[first..]
        .iter()
        .map_while(move |it| Some(ChosenCheckpoint { slots: it.slots.intersection(slots)?, ..*it }))
}

fn last_for_each_slot<'a>(
    checkpoints: impl Iterator<Item = &'a (CheckpointName, u64)>,
) -> Vec<ChosenCheckpoint> {
    let mut by_slot = vec![None; HashSlot::COUNT.into()];
    checkpoints.for_each(|it| by_slot[it.0.slots.indexes()].fill(Some(it)));
    let mut next = 0;
    let runs = by_slot.chunk_by(|a, b| a.map(std::ptr::from_ref) == b.map(std::ptr::from_ref));
    let choose = |run: &[Option<&(CheckpointName, u64)>]| {
        let first = next;
        next += run.len() as u16;
        ChosenCheckpoint { slots: SlotSpan { first, last: next - 1 }, checkpoint: run[0].copied() }
    };
    runs.map(choose).collect()
}

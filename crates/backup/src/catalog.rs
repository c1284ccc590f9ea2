//! The complete checkpoints of one cluster, and which to take for each slot.

use cluster::{ClusterId, HashSlot};
use probes::{Rule, follows_rule};

use crate::names::{self, LogName};
use crate::{CheckpointName, ObjectStore, SlotSpan, StoreError};

/// The manifests of one cluster's backup, as a listing showed them.
pub struct Catalog {
    /// The cluster.
    pub cluster: ClusterId,
    /// Each checkpoint with its time, lowest rank first.
    pub checkpoints: Vec<(CheckpointName, u64)>,
}

/// Consecutive slots, and the checkpoint that they are restored from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChosenCheckpoint {
    /// The slots, which may be only some of the checkpoint's.
    pub slots: SlotSpan,
    /// The checkpoint and its time, unless the slots have none.
    pub checkpoint: Option<(CheckpointName, u64)>,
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
    /// Lists a cluster's manifests.
    pub fn read(store: &dyn ObjectStore, cluster: ClusterId) -> Result<Self, StoreError> {
        let objects = store.list_all(names::manifests_folder(cluster))?;
        let mut checkpoints: Vec<_> =
            objects.iter().filter_map(|it| CheckpointName::parse_manifest(&it.name)).collect();
        checkpoints.sort_unstable_by_key(|&(name, taken_at_us)| {
            (if follows_rule(Rule::BackupRanksByMap) { 0 } else { taken_at_us }, name.rank, name)
        });
        Ok(Self { cluster, checkpoints })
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

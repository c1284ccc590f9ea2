//! Reads a backup through, in steps that can run side by side.

use std::collections::{BTreeMap, BTreeSet};

use cluster::ClusterId;
use stripe::{Geometry, LaneImage};

use crate::catalog::overlapping;
use crate::load::{VisitedLane, visit_keys};
use crate::reader::BackupReader;
use crate::segment_index::LogCache;
use crate::{BackupError, Catalog, CheckpointName, KeyPiece, ObjectStore, SlotSpan, SlotsError};

/// How many times in a row a checkpoint may be pruned while it is being read.
pub(crate) const MAX_SUCCESSORS: u32 = 8;

/// One checkpoint, with its log as far as its last restore point, or else the next checkpoint of its slots.
#[derive(Clone, Debug)]
pub struct VerifyStep {
    cluster: ClusterId,
    checkpoint: (CheckpointName, u64),
    until_us: Option<u64>,
    /// The slots that a restore to the latest moment takes from this checkpoint. After a reshape, the last checkpoint
    /// of a lane may have only some, or none.
    current_slots: Vec<SlotSpan>,
}

/// What some steps have found. All but the first two are of the latest checkpoints alone.
#[derive(Clone, Debug, Default)]
pub struct VerifiedLanes {
    /// The size of all the lanes that were rebuilt and checked.
    pub read_bytes: u64,
    /// The keys that have members twice or out of order. A restore keeps one entry of each member.
    pub damaged_keys: BTreeSet<Vec<u8>>,
    /// The number of keys.
    pub keys: u64,
    /// What the lanes take once they are restored, without their parity.
    pub restored_bytes: u64,
    /// The part of that which the largest takes.
    pub largest_lane_bytes: u64,
    /// How much more they take in a cluster that does not compress.
    pub saved_bytes: u64,
}

impl VerifiedLanes {
    /// Adds what another step has found.
    pub fn add(&mut self, other: Self) {
        self.read_bytes += other.read_bytes;
        self.damaged_keys.extend(other.damaged_keys);
        self.keys += other.keys;
        self.restored_bytes += other.restored_bytes;
        self.largest_lane_bytes = self.largest_lane_bytes.max(other.largest_lane_bytes);
        self.saved_bytes += other.saved_bytes;
    }
}

/// The steps that together read every object that any restore could need.
pub fn verify_steps(catalog: &Catalog) -> Vec<VerifyStep> {
    let mut checkpoints = catalog.checkpoints.clone();
    checkpoints.sort_unstable();
    let for_points = catalog.kept_for_points();
    let mut current = BTreeMap::<_, Vec<_>>::new();
    for chosen in catalog.choose(None) {
        current.entry(chosen.checkpoint).or_default().push(chosen.slots);
    }
    let step = |(index, &checkpoint): (usize, &(CheckpointName, u64))| {
        let next = checkpoints.get(index + 1).filter(|next| next.0.slots == checkpoint.0.slots);
        let until_us = for_points.get(&checkpoint.0).copied().or(next.map(|next| next.1));
        let current_slots = current.remove(&Some(checkpoint)).unwrap_or_default();
        VerifyStep { cluster: catalog.cluster, checkpoint, until_us, current_slots }
    };
    checkpoints.iter().enumerate().map(step).collect()
}

impl VerifyStep {
    /// Rebuilds the lane, checks its pages and reads all its keys.
    pub fn run(
        self,
        store: &dyn ObjectStore,
        geometry: Geometry,
    ) -> Result<VerifiedLanes, SlotsError> {
        self.run_within(store, geometry, MAX_SUCCESSORS)
    }

    fn run_within(
        self,
        store: &dyn ObjectStore,
        geometry: Geometry,
        successors: u32,
    ) -> Result<VerifiedLanes, SlotsError> {
        let Self { cluster, checkpoint: checkpoint @ (name, _), until_us, .. } = self;
        let reader = BackupReader { store, cluster };
        let outcome = reader.with_lane(
            checkpoint,
            until_us,
            LaneImage::new(geometry, u32::MAX),
            &LogCache::default(),
            |lane| {
                let invalid = || reader.invalid_lane(checkpoint);
                let (mut keys, mut current_keys) = (0, 0);
                let count = &mut |piece: KeyPiece<'_>| {
                    keys += u64::from(piece.is_first);
                    current_keys += u64::from(piece.is_first && self.is_current(piece.key));
                    Ok(())
                };
                let VisitedLane { usage, damaged_keys, .. } =
                    visit_keys(lane, name.slots, count, invalid)?;
                // A lane's bytes are not kept by slot, so those of some of its slots are estimated by their keys.
                let share = |bytes: u64| (bytes * current_keys).checked_div(keys).unwrap_or(0);
                let restored_bytes = share(usage.record_bytes + usage.index_bytes);
                Ok(VerifiedLanes {
                    read_bytes: lane.len() as u64,
                    damaged_keys: damaged_keys.into_iter().collect(),
                    keys: current_keys,
                    restored_bytes,
                    largest_lane_bytes: restored_bytes,
                    saved_bytes: share(usage.saved_bytes),
                })
            },
        );
        let error = match outcome {
            Ok(verified) => return Ok(verified),
            Err(error) => error.in_slots(name.slots),
        };
        let catalog = Catalog::read(store, cluster).ok();
        let Some(steps) = catalog.and_then(|it| self.replacements_in(&it)) else {
            return Err(error);
        };
        let Some(successors) = successors.checked_sub(1) else {
            return Err(BackupError::Outrun.in_slots(name.slots));
        };
        steps.into_iter().try_fold(VerifiedLanes::default(), |mut verified, step| {
            verified.add(step.run_within(store, geometry, successors)?);
            Ok(verified)
        })
    }

    /// The steps that take this one's place if a running cluster has pruned its objects meanwhile, as a later
    /// `catalog` shows. Objects that are gone and have no successors were not pruned.
    fn replacements_in(&self, catalog: &Catalog) -> Option<Vec<Self>> {
        let name = self.checkpoint.0;
        let mut steps = Vec::new();
        if catalog.checkpoints.contains(&self.checkpoint) {
            let point_us = catalog.kept_for_points().get(&name).copied();
            let until_us = Some(point_us.filter(|&it| Some(it) != self.until_us)?);
            steps.push(Self { until_us, current_slots: Vec::new(), ..*self });
        }
        let latest = catalog.choose(None);
        for chosen in overlapping(&latest, name.slots) {
            let checkpoint = chosen.checkpoint.filter(|it| it.0.rank > name.rank)?;
            let shared = self.current_slots.iter().filter_map(|it| it.intersection(chosen.slots));
            let current_slots = Vec::from_iter(shared);
            if !current_slots.is_empty() {
                steps.push(Self { checkpoint, until_us: None, current_slots, ..*self });
            }
        }
        Some(steps)
    }

    fn is_current(&self, key: &[u8]) -> bool {
        let slot = commands::slot_of(key).0.into();
        self.current_slots.iter().any(|span| span.indexes().contains(&slot))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;
    use crate::announced::tests::{CLUSTER, HIGH, store_of_version, without_pages};

    /// Verifies the steps of a backup, which has turned into `later` before they run.
    fn verify(later: &MemoryStore) -> Result<(), SlotsError> {
        let catalog = Catalog::read(&store_of_version(2, &[(HIGH, 500)]), CLUSTER).unwrap();
        verify_steps(&catalog)
            .into_iter()
            .try_for_each(|step| step.run(later, Geometry::REAL).map(drop))
    }

    #[test]
    fn a_checkpoint_that_is_pruned_meanwhile_has_its_successor_read_in_its_place() {
        let later = store_of_version(3, &[(HIGH, 600)]);
        assert_eq!(verify(&later), Ok(()));
        assert!(verify(&without_pages(later)).is_err());
    }

    #[test]
    fn a_checkpoint_that_vanishes_with_no_successor_is_an_error() {
        assert!(verify(&MemoryStore::default()).is_err());
        assert!(verify(&store_of_version(1, &[(HIGH, 400)])).is_err());
    }
}

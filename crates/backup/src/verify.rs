//! Reads a backup through, in steps that can run side by side.

use std::collections::{BTreeMap, BTreeSet};

use cluster::ClusterId;
use stripe::{Geometry, LaneImage};

use crate::load::{VisitedLane, visit_keys};
use crate::reader::BackupReader;
use crate::segment_index::SegmentIndexCache;
use crate::{Catalog, CheckpointName, KeyPiece, ObjectStore, SlotSpan, SlotsError};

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
        let Self { cluster, checkpoint: checkpoint @ (name, taken_at_us), until_us, .. } = self;
        let reader = BackupReader { store, cluster };
        let outcome = reader.with_lane(
            checkpoint,
            until_us,
            LaneImage::new(geometry, u32::MAX),
            &SegmentIndexCache::default(),
            |lane| {
                let invalid = || reader.invalid_lane(checkpoint);
                let (mut keys, mut current_keys) = (0, 0);
                let count = &mut |piece: KeyPiece<'_>| {
                    keys += u64::from(piece.is_first);
                    current_keys += u64::from(piece.is_first && self.is_current(piece.key));
                    Ok(())
                };
                let VisitedLane { usage, damaged_keys } =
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
        match outcome {
            Ok(verified) => Ok(verified),
            // A running cluster may have removed the checkpoint meanwhile, for its age.
            Err(_) if store.contains(&name.manifest(cluster, taken_at_us)) == Ok(false) => {
                Ok(VerifiedLanes::default())
            }
            Err(error) => match self.new_point_us(store) {
                Some(point_us) => Self { until_us: Some(point_us), ..self }.run(store, geometry),
                None => Err(error.in_slots(name.slots)),
            },
        }
    }

    fn is_current(&self, key: &[u8]) -> bool {
        let slot = commands::slot_of(key).0.into();
        self.current_slots.iter().any(|span| span.indexes().contains(&slot))
    }

    /// The restore point that a running cluster has cut this checkpoint's log down to meanwhile.
    fn new_point_us(&self, store: &dyn ObjectStore) -> Option<u64> {
        let for_points = Catalog::read(store, self.cluster).ok()?.kept_for_points();
        for_points.get(&self.checkpoint.0).copied().filter(|&it| Some(it) != self.until_us)
    }
}

//! Reads a backup through, in steps that can run side by side.

use std::collections::BTreeSet;

use cluster::ClusterId;
use keyspace::KeyspaceUsage;
use stripe::{Geometry, LaneImage};

use crate::load::{VisitedLane, visit_keys};
use crate::reader::BackupReader;
use crate::segment_index::SegmentIndexCache;
use crate::{Catalog, CheckpointName, ObjectStore, SlotsError};

/// One checkpoint, with its log as far as its last restore point, or else the next checkpoint of its slots.
#[derive(Clone, Copy, Debug)]
pub struct VerifyStep {
    cluster: ClusterId,
    checkpoint: (CheckpointName, u64),
    until_us: Option<u64>,
}

/// What some steps have found. All but the first two are of the latest checkpoints alone.
#[derive(Clone, Debug, Default)]
pub struct VerifiedLanes {
    /// The size of all the lanes that were rebuilt and checked.
    pub read_bytes: u64,
    /// The keys that have members twice or out of order. A restore keeps the first entry of each member.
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
    let step = |(index, &checkpoint): (usize, &(CheckpointName, u64))| {
        let next = checkpoints.get(index + 1).filter(|next| next.0.slots == checkpoint.0.slots);
        let until_us = for_points.get(&checkpoint.0).copied().or(next.map(|next| next.1));
        VerifyStep { cluster: catalog.cluster, checkpoint, until_us }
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
        let Self { cluster, checkpoint: checkpoint @ (name, taken_at_us), until_us } = self;
        let reader = BackupReader { store, cluster };
        let outcome = reader.with_lane(
            checkpoint,
            until_us,
            LaneImage::new(geometry, u32::MAX),
            &SegmentIndexCache::default(),
            |lane| {
                let invalid = || reader.invalid_lane(checkpoint);
                let VisitedLane { usage, damaged_keys } =
                    visit_keys(lane, name.slots, &mut |_| Ok(()), invalid)?;
                let usage = if until_us.is_none() { usage } else { KeyspaceUsage::default() };
                let restored_bytes = usage.record_bytes + usage.index_bytes;
                Ok(VerifiedLanes {
                    read_bytes: lane.len() as u64,
                    damaged_keys: damaged_keys.into_iter().collect(),
                    keys: usage.keys,
                    restored_bytes,
                    largest_lane_bytes: restored_bytes,
                    saved_bytes: usage.saved_bytes,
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

    /// The restore point that a running cluster has cut this checkpoint's log down to meanwhile.
    fn new_point_us(self, store: &dyn ObjectStore) -> Option<u64> {
        let for_points = Catalog::read(store, self.cluster).ok()?.kept_for_points();
        for_points.get(&self.checkpoint.0).copied().filter(|&it| Some(it) != self.until_us)
    }
}

//! Reads a backup through, in steps that can run side by side.

use cluster::ClusterId;
use stripe::Geometry;

use crate::load::visit_keys;
use crate::reader::BackupReader;
use crate::segment_index::SegmentIndexCache;
use crate::{Catalog, CheckpointName, ObjectStore, SlotsError};

/// One checkpoint, with its log as far as the next checkpoint of the same slots.
#[derive(Clone, Copy, Debug)]
pub struct VerifyStep {
    cluster: ClusterId,
    checkpoint: (CheckpointName, u64),
    until_us: Option<u64>,
}

/// The steps that together read every object that any restore could need.
pub fn verify_steps(catalog: &Catalog) -> Vec<VerifyStep> {
    let mut checkpoints = catalog.checkpoints.clone();
    checkpoints.sort_unstable();
    let step = |(index, &checkpoint): (usize, &(CheckpointName, u64))| {
        let next = checkpoints.get(index + 1).filter(|next| next.0.slots == checkpoint.0.slots);
        VerifyStep { cluster: catalog.cluster, checkpoint, until_us: next.map(|next| next.1) }
    };
    checkpoints.iter().enumerate().map(step).collect()
}

impl VerifyStep {
    /// Rebuilds the lane, checks its pages and reads all its keys. Returns the lane's size, and its
    /// number of keys if this is the latest checkpoint of its slots.
    pub fn run(
        self,
        store: &dyn ObjectStore,
        geometry: Geometry,
    ) -> Result<(u64, u64), SlotsError> {
        let Self { cluster, checkpoint: checkpoint @ (name, taken_at_us), until_us } = self;
        let (reader, mut keys) = (BackupReader { store, cluster }, 0);
        let outcome = reader.with_lane(
            checkpoint,
            until_us,
            geometry,
            &SegmentIndexCache::default(),
            |lane| {
                let count = &mut |_: &[u8], is_first, _: &_, _| {
                    keys += u64::from(is_first && until_us.is_none());
                    Ok(())
                };
                visit_keys(lane, name.slots, count, || reader.invalid_lane(checkpoint))?;
                Ok(lane.len() as u64)
            },
        );
        match outcome {
            Ok(size_bytes) => Ok((size_bytes, keys)),
            // A running cluster may have removed the checkpoint meanwhile, for its age.
            Err(_) if store.contains(&name.manifest(cluster, taken_at_us)) == Ok(false) => {
                Ok((0, 0))
            }
            Err(error) => Err(error.in_slots(name.slots)),
        }
    }
}

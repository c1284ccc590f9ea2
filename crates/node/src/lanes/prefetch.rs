//! Fetching what requests will need into the processor's cache, before they run.
//!
//! A cache miss costs about as much as all the rest of a `GET`, and a dozen that overlap cost
//! little more than one. No answer depends on anything here.

use cluster::LaneId;
use keyspace::PrefetchProbe;

use super::LaneTable;

/// A header, a bucket, an overflow piece and a trailer.
const MAX_PROBE_STEPS: usize = 4;

/// A key that is about to be asked for.
pub struct PrefetchKey {
    lane: LaneId,
    probe: PrefetchProbe,
    /// A write checks the whole of each page that it touches.
    is_write: bool,
}

impl LaneTable {
    #[inline]
    pub fn queue_prefetch(&mut self, lane: LaneId, key: &[u8], is_write: bool, seed: u64) {
        self.prefetch_keys.push(PrefetchKey {
            lane,
            probe: PrefetchProbe::new(key, seed, !is_write),
            is_write,
        });
    }

    /// Follows the trails of the foreseen keys, in step with each other.
    pub fn prefetch(&mut self) {
        let Self { prefetch_keys, table, resources, .. } = self;
        let prefetch_queue = &mut resources.shared_buffers.prefetch_queue;
        for _ in 0..MAX_PROBE_STEPS {
            if prefetch_keys.is_empty() {
                return;
            }
            prefetch_keys.retain_mut(|PrefetchKey { lane, probe, is_write }| {
                let Some(data) = table.get(lane).and_then(|lane| lane.data()) else { return false };
                probe.step(data.owner.bytes(), |bytes| match is_write {
                    true => data.owner.prefetch_pages(bytes, prefetch_queue),
                    false => data.owner.prefetch_bytes(bytes, prefetch_queue),
                })
            });
            prefetch_queue.issue();
        }
        prefetch_keys.clear();
    }
}

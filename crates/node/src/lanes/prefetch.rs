//! Prefetching what requests will need into the CPU's cache, before they run.
//!
//! A cache miss costs about as much as all the rest of a `GET`, and a dozen that overlap cost
//! little more than one. No reply depends on anything here.

use arrayvec::ArrayVec;
use cluster::LaneId;
use keyspace::{PrefetchProbe, SeededHash};
use stripe::PrefetchQueue;

use super::data::DataLane;
use super::table::LaneTable;

/// The dependent loads of a lookup: a header, a directory, a bucket, an overflow piece and a trailer.
const MAX_PROBE_STEPS: usize = 6;
/// How many lookups go in step. More would overlap no more misses.
const GROUP_KEYS: usize = 32;

#[derive(Default)]
pub struct KeyPrefetcher {
    keys: Vec<PrefetchKey>,
    queue: PrefetchQueue,
}

struct PrefetchKey {
    lane: LaneId,
    probe: PrefetchProbe,
    /// A write verifies the checksum of each page that it touches, so it needs whole pages.
    is_write: bool,
}

impl KeyPrefetcher {
    #[inline]
    pub fn push(&mut self, lane: LaneId, hash: SeededHash, is_write: bool) {
        let probe = PrefetchProbe::new(hash, !is_write);
        self.keys.push(PrefetchKey { lane, probe, is_write });
    }

    /// Advances all the keys' lookups one load at a time, so that their cache misses overlap. The
    /// technique is known as group prefetching.
    pub fn run(&mut self, table: &LaneTable) {
        for keys in self.keys.chunks_mut(GROUP_KEYS) {
            let mut group = ArrayVec::<_, GROUP_KEYS>::new();
            for key in keys {
                let Some(data) = table.data(key.lane) else { continue };
                if key.is_write {
                    self.queue.push_value(data);
                }
                group.push((key, data));
            }
            group.retain(|(_, data)| !data.is_closed());
            for _ in 0..MAX_PROBE_STEPS {
                group.retain(|(key, data)| key.step(data, &mut self.queue));
                self.queue.issue();
            }
        }
        self.keys.clear();
    }
}

impl PrefetchKey {
    /// Queues what the lookup needs next, and returns whether it has a further step.
    #[inline]
    fn step(&mut self, data: &DataLane, queue: &mut PrefetchQueue) -> bool {
        let mut end = None;
        let goes_on = self.probe.step(data.owner.bytes(), |bytes| {
            end = Some(bytes.end);
            match self.is_write {
                true => data.owner.prefetch_pages(bytes, queue),
                false => data.owner.prefetch_bytes(bytes, queue),
            }
        });
        if let Some(record_end) = end.filter(|_| self.is_write && !goes_on) {
            data.prefetch_for_write(record_end, queue);
        }
        goes_on
    }
}

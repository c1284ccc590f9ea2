//! Prefetching what requests will need into the CPU's cache, before they run.
//!
//! A cache miss costs about as much as all the rest of a `GET`, and a dozen that overlap cost
//! little more than one. No reply depends on anything here.

use cluster::LaneId;
use keyspace::{PrefetchProbe, SeededHash};
use stripe::PrefetchQueue;

use super::table::LaneTable;

/// The dependent loads of a lookup: a header, a bucket, an overflow piece and a trailer.
const MAX_PROBE_STEPS: usize = 4;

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
        for _ in 0..MAX_PROBE_STEPS {
            if self.keys.is_empty() {
                return;
            }
            self.keys.retain_mut(|PrefetchKey { lane, probe, is_write }| {
                let Some(data) = table.data(*lane).filter(|it| !it.is_closed()) else {
                    return false;
                };
                probe.step(data.owner.bytes(), |bytes| match is_write {
                    true => data.owner.prefetch_pages(bytes, &mut self.queue),
                    false => data.owner.prefetch_bytes(bytes, &mut self.queue),
                })
            });
            self.queue.issue();
        }
        self.keys.clear();
    }
}

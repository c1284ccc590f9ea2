//! What each slot's requests have cost this node, for `CLUSTER SLOT-STATS`.

use cluster::HashSlot;

/// One slot's totals since the node started.
#[derive(Clone, Copy, Default)]
pub struct SlotTotals {
    pub cpu_us: u64,
    pub request_bytes: u64,
    pub reply_bytes: u64,
}

impl SlotTotals {
    fn add(&mut self, request_bytes: u32, reply_bytes: u32) {
        self.request_bytes += u64::from(request_bytes);
        self.reply_bytes += u64::from(reply_bytes);
    }
}

#[derive(Default)]
pub struct SlotTraffic {
    /// A node serves a few runs of slots, so most blocks are never made.
    blocks: Vec<Option<Box<[SlotTotals; SLOTS_PER_BLOCK]>>>,
    /// The sizes of the latest requests and their replies. A slot's totals have mostly left the cache, and
    /// adding many at once lets the misses overlap.
    unadded: Vec<(HashSlot, u32, u32)>,
}

const SLOTS_PER_BLOCK: usize = 64;
const MAX_UNADDED: usize = 32;

impl SlotTraffic {
    pub fn get(&self, slot: HashSlot) -> SlotTotals {
        let (block, within) = locate(slot);
        let block = self.blocks.get(block).and_then(Option::as_ref);
        let mut totals = block.map_or_else(SlotTotals::default, |block| block[within]);
        for &(_, request_bytes, reply_bytes) in self.unadded.iter().filter(|it| it.0 == slot) {
            totals.add(request_bytes, reply_bytes);
        }
        totals
    }

    #[inline]
    pub fn record_request(&mut self, slot: HashSlot, request_bytes: usize, reply_bytes: usize) {
        self.unadded.push((slot, request_bytes as u32, reply_bytes as u32));
        if self.unadded.len() == MAX_UNADDED {
            self.add_all();
        }
    }

    #[inline(never)]
    fn add_all(&mut self) {
        while let Some((slot, request_bytes, reply_bytes)) = self.unadded.pop() {
            self.get_mut(slot).add(request_bytes, reply_bytes);
        }
    }

    pub fn record_time(&mut self, slot: Option<HashSlot>, took_us: u64) {
        if let Some(slot) = slot {
            self.get_mut(slot).cpu_us += took_us;
        }
    }

    #[inline]
    fn get_mut(&mut self, slot: HashSlot) -> &mut SlotTotals {
        let (block, within) = locate(slot);
        if self.blocks.len() <= block {
            self.blocks.resize_with(block + 1, || None);
        }
        &mut self.blocks[block].get_or_insert_with(new_block)[within]
    }
}

#[cold]
fn new_block() -> Box<[SlotTotals; SLOTS_PER_BLOCK]> {
    Box::new([SlotTotals::default(); SLOTS_PER_BLOCK])
}

#[inline]
fn locate(slot: HashSlot) -> (usize, usize) {
    (usize::from(slot.0) / SLOTS_PER_BLOCK, usize::from(slot.0) % SLOTS_PER_BLOCK)
}

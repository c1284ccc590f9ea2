//! Where a write goes while the hole that fits it has yet to be decoded.

use std::ops::Range;

use stripewell_keyspace::{
    FreeMap, KeyAccess, KeyEntry, Keyspace, PlainMemory, Superblock, TxnAbort, TxnMemory, ValueKind,
};

use crate::workload::{TestLane, key};

/// A lane in which one range cannot be written yet.
struct PartlyAbsentMemory {
    lane: PlainMemory,
    absent: Range<u32>,
}

impl TxnMemory for PartlyAbsentMemory {
    fn length(&self) -> u32 {
        self.lane.length()
    }

    fn read(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort> {
        self.lane.read(offset, length)
    }

    fn request(&self, offset: u32, length: u32) -> bool {
        offset >= self.absent.end || offset + length <= self.absent.start
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), TxnAbort> {
        if !self.request(offset, bytes.len() as u32) {
            return Err(TxnAbort::Absent);
        }
        self.lane.write(offset, bytes)
    }

    fn resize(&mut self, length: u32) -> Result<(), TxnAbort> {
        self.lane.resize(length)
    }

    fn free_map(&mut self) -> &mut FreeMap {
        self.lane.free_map()
    }

    fn record_access(&mut self, _: KeyAccess) {}
}

#[test]
fn a_write_grows_the_lane_if_it_can_and_otherwise_waits_for_the_hole() {
    let mut lane = TestLane::loaded(3, 50_000..=50_000, None);
    lane.request(|keyspace| keyspace.remove(&key(1)));
    let entry = KeyEntry { kind: ValueKind::String, expires_at_ms: None, value: &[1; 40_000] };
    for (limit, outcome) in [(None, Ok(())), (Some(lane.memory.length()), Err(TxnAbort::Absent))] {
        let mut memory = PartlyAbsentMemory { lane: lane.memory.clone(), absent: 60_000..70_000 };
        memory.lane.limit = limit;
        let mut keyspace = Keyspace::new(&mut memory, Superblock::new(0..=0, 7), lane.now_ms);
        assert_eq!(keyspace.put(b"new", entry).map(drop), outcome);
    }
}

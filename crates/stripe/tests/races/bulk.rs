//! Bulk connections for the stripe of `fixture.rs`. Their records wait until a test delivers them.

use std::collections::BTreeMap;

use stripewell_stripe::{
    BulkIo, BulkPath, GatherId, GatherPlan, GatherSums, Geometry, HolderId, PageAdder, RecordReader,
};

pub struct TestBulk {
    adder: PageAdder,
    /// The node whose lane is being called.
    pub caller: u64,
    /// The node of each gather.
    heirs: BTreeMap<GatherId, u64>,
    records: Vec<u8>,
    /// The nodes that no bulk connection reaches.
    pub cut_off: Vec<u64>,
    /// The nodes that have lately sent late, and those that owe all that they may.
    pub slow: Vec<u64>,
    pub busy: Vec<u64>,
}

impl TestBulk {
    pub fn new() -> Self {
        let adder = PageAdder::new(Geometry::MINIATURE);
        Self {
            adder,
            caller: 0,
            heirs: BTreeMap::new(),
            records: Vec::new(),
            cut_off: Vec::new(),
            slow: Vec::new(),
            busy: Vec::new(),
        }
    }

    /// Adds up the records that are on their way, in pieces that fit nothing. Returns the sums, with their nodes.
    pub fn deliver(&mut self) -> Vec<(u64, GatherId, GatherSums)> {
        let mut reader = RecordReader::default();
        for piece in std::mem::take(&mut self.records).chunks(151) {
            self.adder.handle_bytes(&mut reader, piece).unwrap();
        }
        let sums = std::iter::from_fn(|| self.adder.poll_sums());
        sums.map(|(id, sums)| (self.heirs[&id], id, sums)).collect()
    }

    /// The records that are on their way.
    pub fn records_mut(&mut self) -> &mut [u8] {
        &mut self.records
    }
}

impl BulkIo for TestBulk {
    fn path_from(&mut self, source: HolderId) -> BulkPath {
        if self.cut_off.contains(&source.node) { BulkPath::Closed } else { BulkPath::Open }
    }

    fn cost_of(&self, source: HolderId) -> u32 {
        if self.slow.contains(&source.node) { 16 } else { 1 }
    }

    fn room_at(&self, source: HolderId, wanted: u32) -> u32 {
        if self.busy.contains(&source.node) { 0 } else { wanted }
    }

    fn start_gather(&mut self, _: &[HolderId], plan: GatherPlan) -> GatherId {
        let id = GatherId(self.heirs.len() as u64);
        self.heirs.insert(id, self.caller);
        self.adder.start(id, plan);
        id
    }

    fn has_room_for(&self, _: HolderId) -> bool {
        true
    }

    fn send_records(&mut self, _: HolderId, write: &mut dyn FnMut(&mut Vec<u8>)) {
        write(&mut self.records);
    }
}

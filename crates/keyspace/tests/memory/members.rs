//! One lane that holds one collection. The `collections` example uses this too.

use std::cell::RefCell;
use std::collections::BTreeSet;

use stripewell_keyspace::{
    CollectionView, FreeMap, KeyAccess, Keyspace, MemberUpdate, PlainMemory, Superblock, TxnAbort,
    TxnMemory, Unmetered, ValueError, ValueKind,
};

use super::workload::{MIX, TestLane};

pub const KEY: &[u8] = b"collection";
const FIELD_BYTES: usize = 16;
const WRITES_PER_TICK: u64 = 100;

#[derive(Clone, Copy, Debug)]
pub struct MemberShape {
    pub kind: ValueKind,
    /// The length of a member, or of a field and its value together.
    pub bytes: usize,
    /// Scores are whole numbers below this, or with 0, fractions that take all eight bytes.
    pub scores: u64,
}

#[derive(Clone)]
pub struct CollectionLane {
    pub lane: TestLane,
    pub shape: MemberShape,
    /// The number that each member's name is made of.
    pub members: Vec<u64>,
    draws: u64,
}

impl CollectionLane {
    pub fn loaded(shape: MemberShape, count: usize) -> Self {
        let lane = TestLane::loaded(0, MIX, None);
        let mut loaded = Self { lane, shape, members: Vec::new(), draws: 0 };
        (0..count).for_each(|_| loaded.add());
        loaded.lane.tick();
        loaded
    }

    /// A copy, with its cost totals reset.
    pub fn fork(&self) -> Self {
        Self { lane: self.lane.fork(), ..self.clone() }
    }

    /// The names differ only at their ends, which is the worst case for a tree.
    pub fn name(&self, number: u64) -> Vec<u8> {
        let MemberShape { kind, bytes, .. } = self.shape;
        let mut name =
            vec![b'm'; if kind == ValueKind::Hash { FIELD_BYTES.min(bytes / 2) } else { bytes }];
        let start = name.len() - 6;
        name[start..].copy_from_slice(&number.to_le_bytes()[..6]);
        name
    }

    pub fn add(&mut self) {
        let number = self.draw();
        self.members.push(number);
        self.write(number, true);
    }

    pub fn remove(&mut self) {
        let index = self.draw() as usize % self.members.len();
        let number = self.members.swap_remove(index);
        self.write(number, false);
    }

    /// Gives a member another value or score.
    pub fn change(&mut self) {
        let index = self.draw() as usize % self.members.len();
        self.write(self.members[index], true);
    }

    /// Replaces this many members, one at a time.
    pub fn churn(&mut self, count: usize) {
        for _ in 0..count {
            self.remove();
            self.add();
        }
    }

    /// How many times `read` must be run in a lane whose every page is absent, less one.
    pub fn rounds_of_decoding(
        &self,
        read: impl Fn(&CollectionView<'_, Unmetered>) -> Result<(), ValueError>,
    ) -> usize {
        let (present, asked, free_map) = Default::default();
        let mut memory = AbsentMemory { lane: &self.lane.memory, present, asked, free_map };
        let mut attempts = std::iter::repeat_with(|| {
            let mut keyspace = Keyspace::new(&mut memory, Superblock::new(0..=0, 7), 0);
            let outcome =
                keyspace.collection(KEY, self.shape.kind, &Unmetered).and_then(|it| read(&it));
            memory.present.append(memory.asked.get_mut());
            outcome
        });
        attempts.position(|outcome| outcome.is_ok()).expect("the attempts never end")
    }

    fn write(&mut self, number: u64, is_present: bool) {
        let (name, random, shape) = (self.name(number), self.draw(), self.shape);
        let value = vec![random as u8; shape.bytes - name.len()];
        let update = match (shape.kind, shape.scores) {
            _ if !is_present => MemberUpdate::Remove,
            (ValueKind::SortedSet, 0) => MemberUpdate::score(random as f64 / 3.0),
            (ValueKind::SortedSet, scores) => MemberUpdate::score((random % scores) as f64),
            _ => MemberUpdate::field(&value, None),
        };
        self.lane.request(|keyspace| {
            let item = std::iter::once((&name[..], update));
            Ok(keyspace.update_members(KEY, shape.kind, item, &Unmetered, |_, it| Ok(it)).unwrap())
        });
        if self.lane.requests.transactions.is_multiple_of(WRITES_PER_TICK) {
            self.lane.tick();
        }
    }

    /// Numbers of 48 bits, none of which comes twice.
    fn draw(&mut self) -> u64 {
        self.draws += 1;
        let mixed = self.draws.wrapping_mul(0x9e37_79b9_7f4b) % (1 << 48);
        mixed ^ mixed >> 24
    }
}

/// A lane whose pages are absent until they have been asked for.
struct AbsentMemory<'m> {
    lane: &'m PlainMemory,
    present: BTreeSet<u32>,
    asked: RefCell<BTreeSet<u32>>,
    free_map: FreeMap,
}

impl TxnMemory for AbsentMemory<'_> {
    fn length(&self) -> u32 {
        self.lane.length()
    }

    fn read(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort> {
        let pages = offset / 1024..(offset + length).div_ceil(1024);
        if pages.clone().all(|page| self.present.contains(&page)) {
            return self.lane.read(offset, length);
        }
        self.asked.borrow_mut().extend(pages);
        Err(TxnAbort::Absent)
    }

    fn write(&mut self, offset: u32, _: &[u8]) -> Result<(), TxnAbort> {
        panic!("wrote at {offset}")
    }

    fn resize(&mut self, length: u32) -> Result<(), TxnAbort> {
        panic!("resized to {length}")
    }

    fn free_map(&mut self) -> &mut FreeMap {
        &mut self.free_map
    }

    fn record_access(&mut self, _: KeyAccess) {}
}

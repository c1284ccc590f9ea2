//! One lane under the loads that the memory promise names. The `workloads` example uses this too.

use std::ops::RangeInclusive;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stripewell_keyspace::{
    KeyEntry, Keyspace, KeyspaceUsage, MaintenanceBacklog, MaintenanceState, PlainMemory,
    Superblock, TxnAbort, TxnCost, ValueKind,
};

/// Value sizes, spread evenly over their logarithms.
pub type SizeRange = RangeInclusive<u32>;

pub const MIX: SizeRange = 100..=4096;
pub const HOUR_MS: u64 = 3_600_000;

/// How many writes a lane takes between two calls of `maintain`: about its share of a saturated node.
const WRITES_PER_TICK: u32 = 100;
const TICK_MS: u64 = 100;
/// Values are slices of a random buffer of this size.
const NOISE_BYTES: usize = 1 << 20;

/// The sum of some transactions' costs.
#[derive(Clone, Copy, Debug, Default)]
pub struct CostTotals {
    pub transactions: u64,
    pub total: TxnCost,
    pub largest_delta: u64,
}

impl CostTotals {
    fn add(&mut self, cost: TxnCost) {
        self.transactions += 1;
        self.total.changed_bytes += cost.changed_bytes;
        self.total.extents += cost.extents;
        self.total.touched_pages += cost.touched_pages;
        self.largest_delta = self.largest_delta.max(cost.changed_bytes);
    }
}

#[derive(Clone)]
pub struct TestLane {
    pub memory: PlainMemory,
    pub now_ms: u64,
    pub keys: u32,
    pub requests: CostTotals,
    pub maintenance: CostTotals,
    pub maintenance_state: MaintenanceState,
    random: SmallRng,
    noise: Vec<u8>,
}

pub fn key(number: u32) -> [u8; 24] {
    let mut key = *b"session:player:0000:0000";
    key[20..].copy_from_slice(&number.to_le_bytes());
    key
}

impl TestLane {
    pub fn loaded(keys: u32, sizes: SizeRange, life_ms: Option<u64>) -> Self {
        let mut random = SmallRng::seed_from_u64(1);
        let mut lane = Self {
            memory: PlainMemory::default(),
            now_ms: 1_800_000_000_000,
            keys,
            requests: CostTotals::default(),
            maintenance: CostTotals::default(),
            maintenance_state: MaintenanceState::default(),
            noise: (0..NOISE_BYTES).map(|_| random.random()).collect(),
            random,
        };
        (0..keys).for_each(|number| lane.put(number, &sizes, life_ms));
        lane
    }

    /// A copy of the lane, with its cost totals reset.
    pub fn fork(&self) -> Self {
        Self { requests: CostTotals::default(), maintenance: CostTotals::default(), ..self.clone() }
    }

    pub fn request<T>(&mut self, work: impl FnOnce(&mut Keyspace<'_>) -> Result<T, TxnAbort>) -> T {
        let outcome =
            work(&mut Keyspace::new(&mut self.memory, Superblock::new(0..=0, 7), self.now_ms))
                .unwrap();
        self.requests.add(self.memory.cost());
        self.memory.commit();
        outcome
    }

    pub fn put(&mut self, number: u32, sizes: &SizeRange, life_ms: Option<u64>) {
        let (least, most) = (f64::from(*sizes.start()), f64::from(*sizes.end()));
        let length = (least * (most / least).powf(self.random.random())) as usize;
        let noise = std::mem::take(&mut self.noise);
        let value = &noise[self.random.random_range(0..16_384)..][..length];
        let expires_at_ms = life_ms.map(|life_ms| self.now_ms + life_ms);
        let entry = KeyEntry { kind: ValueKind::String, expires_at_ms, value };
        self.request(|keyspace| keyspace.put(&key(number), entry));
        self.noise = noise;
    }

    pub fn remove(&mut self, number: u32) {
        self.request(|keyspace| keyspace.remove(&key(number)));
    }

    pub fn maintain(&mut self) -> MaintenanceBacklog {
        let mut keyspace = Keyspace::new(&mut self.memory, Superblock::new(0..=0, 7), self.now_ms);
        let backlog = keyspace.maintain(&mut self.maintenance_state).unwrap();
        self.maintenance.add(self.memory.cost());
        self.memory.commit();
        backlog
    }

    /// Lets a tenth of a second pass, as a node would.
    pub fn tick(&mut self) {
        self.now_ms += TICK_MS;
        while self.maintain() == MaintenanceBacklog::Urgent {}
    }

    pub fn usage(&mut self) -> KeyspaceUsage {
        let usage = Keyspace::new(&mut self.memory, Superblock::new(0..=0, 7), self.now_ms)
            .usage()
            .unwrap();
        self.memory.commit();
        usage
    }

    /// The lane's length over its keys and values.
    pub fn ratio(&mut self) -> f64 {
        self.memory.bytes().len() as f64 / self.usage().raw_bytes as f64
    }

    /// Rewrites random keys, so many times each, and returns the worst ratio after any tick.
    pub fn churn(&mut self, rounds: u32, sizes: SizeRange, life_ms: Option<u64>) -> f64 {
        let mut worst = 0f64;
        for _ in 0..rounds * self.keys / WRITES_PER_TICK {
            for _ in 0..WRITES_PER_TICK {
                let number = self.random.random_range(0..self.keys);
                self.put(number, &sizes, life_ms);
            }
            self.tick();
            worst = worst.max(self.ratio());
        }
        worst
    }

    pub fn delete_half(&mut self) {
        (0..self.keys).step_by(2).for_each(|number| self.remove(number));
    }

    pub fn expire_half(&mut self) {
        let at_ms = Some(self.now_ms);
        for number in (0..self.keys).step_by(2) {
            self.request(|keyspace| keyspace.set_expiry(&key(number), at_ms));
        }
    }

    /// Leaves small holes low in the heap and large records on top: no hole fits those.
    pub fn delete_half_and_grow_a_tenth(&mut self) {
        (1..self.keys).step_by(10).for_each(|number| self.put(number, &(1024..=2048), None));
        self.delete_half();
    }
}

//! Lists and streams: against plain vectors, in memory and in the size of their deltas, and as pinned bytes.

mod copies;
mod costs;
mod golden;
mod lists;
mod streams;

use stripewell_keyspace::{
    Keyspace, MaintenanceBacklog, MaintenanceState, PlainMemory, Superblock, TxnCost, Unmetered,
    Value, ValueError,
};

#[derive(Default)]
struct Lane {
    memory: PlainMemory,
    maintenance: MaintenanceState,
    now_ms: u64,
    /// Of the last transaction.
    cost: TxnCost,
}

impl Lane {
    fn attempt<T>(
        &mut self,
        work: impl FnOnce(&mut Keyspace<'_>) -> Result<T, ValueError>,
    ) -> Result<T, ValueError> {
        let outcome =
            work(&mut Keyspace::new(&mut self.memory, Superblock::new(0..=0, 1), self.now_ms));
        self.cost = self.memory.cost();
        if outcome.is_ok() {
            self.memory.commit()
        } else {
            self.memory.roll_back()
        }
        outcome
    }

    fn run<T>(&mut self, work: impl FnOnce(&mut Keyspace<'_>) -> Result<T, ValueError>) -> T {
        self.attempt(work).unwrap()
    }

    fn maintain(&mut self) -> MaintenanceBacklog {
        let mut state = std::mem::take(&mut self.maintenance);
        let backlog = self.run(|keys| Ok(keys.maintain(&mut state)?));
        self.maintenance = state;
        backlog
    }

    fn settle(&mut self) {
        for _ in 0..3 {
            self.now_ms += 3000;
            while self.maintain() != MaintenanceBacklog::Clear {}
        }
        self.check();
    }

    fn check(&mut self) {
        self.run(|keys| Ok(keys.check()?));
    }

    fn value(&mut self, key: &str) -> Option<Value> {
        self.run(|keys| keys.read_value(key, &Unmetered)).map(|(value, _)| value)
    }
}

fn slices(elements: &[Vec<u8>]) -> Vec<&[u8]> {
    elements.iter().map(Vec::as_slice).collect()
}

//! One shard of a source: counters in hashes, which expire only when it says so.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use import::Lineage;
use rdb::{Dialect, FileWriter, HashField, Value};

use crate::rng::SimRng;

const KEYS: usize = 12;
/// Every simulated clock is between these two.
const PAST_MS: u64 = 5;
const FUTURE_MS: u64 = 4_102_444_800_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyState {
    pub count: u64,
    pub expires_at_ms: Option<u64>,
}

#[derive(Clone, Copy)]
enum Write {
    Add(u64),
    ExpireAt(u64),
    Delete,
}

pub struct ModelSource {
    keys: Vec<String>,
    /// Each write, with the length of the stream at its end.
    writes: Vec<(usize, Write, usize)>,
    pub stream: Vec<u8>,
    pub lineage: Lineage,
    rng: SimRng,
}

impl ModelSource {
    pub fn new(slots: RangeInclusive<u16>, mut rng: SimRng) -> Self {
        let keys = (0..).map(|number| format!("imported:{number}"));
        let keys = keys
            .filter(|key| slots.contains(&commands::slot_of(key.as_bytes()).0))
            .take(KEYS)
            .collect();
        let lineage = Lineage { id: rng.seed().to_string(), former: None };
        Self { keys, writes: Vec::new(), stream: Vec::new(), lineage, rng }
    }

    pub fn keys(&self) -> &[String] {
        &self.keys
    }

    /// Some keys get an expiry that has passed by the lanes' clocks, as if the stream were far behind.
    pub fn write_some(&mut self) {
        for _ in 0..self.rng.between(0, 8) {
            let (key, amount) = (self.rng.between(0, KEYS - 1), self.rng.between(1, 9) as u64);
            let write = self.rng.weighted(&[
                (Write::Add(amount), 40),
                (Write::ExpireAt(PAST_MS), 5),
                (Write::Delete, 1),
            ]);
            self.write(key, write);
        }
    }

    pub fn extend_every_key(&mut self) {
        (0..KEYS).for_each(|key| self.write(key, Write::ExpireAt(FUTURE_MS)));
    }

    fn write(&mut self, index: usize, write: Write) {
        let key = &self.keys[index];
        let command = match write {
            Write::Add(amount) => format!("HINCRBY {key} count {amount}"),
            Write::ExpireAt(at_ms) => format!("PEXPIREAT {key} {at_ms}"),
            Write::Delete => format!("DEL {key}"),
        };
        resp::encode_request(&mut self.stream, &Vec::from_iter(command.split(' ')));
        self.writes.push((index, write, self.stream.len()));
    }

    /// A replica takes over, which may lack the last writes. It then takes others.
    pub fn fail_over(&mut self) {
        self.writes.truncate(self.writes.len().saturating_sub(self.rng.between(0, 12)));
        self.stream.truncate(self.writes.last().map_or(0, |&(_, _, end)| end));
        let former = std::mem::replace(&mut self.lineage.id, self.rng.seed().to_string());
        self.lineage.former = Some((former, self.stream.len() as u64));
        (0..4).for_each(|_| self.write_some());
    }

    pub fn contents(&self) -> BTreeMap<String, KeyState> {
        let mut contents = BTreeMap::<String, KeyState>::new();
        for &(index, write, _) in &self.writes {
            let entry = contents.entry(self.keys[index].clone());
            match write {
                Write::Add(amount) => entry.or_default().count += amount,
                Write::ExpireAt(at_ms) => {
                    drop(entry.and_modify(|it| it.expires_at_ms = Some(at_ms)))
                }
                Write::Delete => drop(contents.remove(&self.keys[index])),
            }
        }
        contents
    }

    pub fn snapshot(&self) -> Vec<u8> {
        let mut file = FileWriter::new(Vec::new(), Dialect::Common).unwrap();
        for (key, KeyState { count, expires_at_ms }) in self.contents() {
            let field = HashField {
                name: "count".into(),
                value: count.to_string().into(),
                expires_at_ms: None,
            };
            file.write_key(key.as_bytes(), &Value::Hash(vec![field]), expires_at_ms).unwrap();
        }
        file.finish().unwrap()
    }
}

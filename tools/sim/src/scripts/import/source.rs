//! One shard of a source: counters in hashes, which expire only when it says so.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use import::{DumpedValue, KeyCopies, Lineage};
use rdb::{Dialect, FileWriter, HashField, Value};

use crate::rng::SimRng;

const KEYS: usize = 12;
/// How many keys share a slot, in a source with odd writes.
const KEYS_PER_SLOT: usize = 4;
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
    /// The same as `Add`, in words that only a lane finds to be wrong.
    AddOddly(u64),
    /// The same as `Delete`, by a command that the worker itself does not replay.
    StoreNothing,
    /// Replaces the key with this index by a copy, if there is something to copy.
    CopyTo(usize),
    RenameTo(usize),
}

pub struct ModelSource {
    keys: Vec<String>,
    /// Each write, with the length of the stream at its end.
    writes: Vec<(usize, Write, usize)>,
    pub stream: Vec<u8>,
    pub lineage: Lineage,
    pub has_odd_writes: bool,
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
        Self { keys, writes: Vec::new(), stream: Vec::new(), lineage, has_odd_writes: false, rng }
    }

    /// Has the source also make writes that cannot be replayed, and writes that link two keys.
    pub fn with_odd_writes(mut self) -> Self {
        let key = |index: usize| format!("{{{}}}{index}", self.keys[index / KEYS_PER_SLOT]);
        self.keys = (0..KEYS).map(key).collect();
        Self { has_odd_writes: true, ..self }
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
            if self.has_odd_writes && self.rng.chance(0.4) {
                self.write_oddly();
            }
        }
    }

    fn write_oddly(&mut self) {
        let key = self.rng.between(0, KEYS - 1);
        let neighbor = (key + self.rng.between(1, KEYS_PER_SLOT - 1)) % KEYS_PER_SLOT;
        let other = key - key % KEYS_PER_SLOT + neighbor;
        let write = self.rng.weighted(&[
            (Write::AddOddly(100), 1),
            (Write::StoreNothing, 1),
            (Write::CopyTo(other), 4),
            (Write::RenameTo(other), 4),
        ]);
        // A master passes on only what has changed something.
        if self.contents().contains_key(&self.keys[key]) {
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
            Write::AddOddly(amount) => format!("HINCRBY {key} count {amount}!"),
            Write::StoreNothing => format!("SORT {key}:absent BY * STORE {key}"),
            Write::CopyTo(other) => format!("COPY {key} {} REPLACE", self.keys[other]),
            Write::RenameTo(other) => format!("RENAME {key} {}", self.keys[other]),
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
                Write::Add(amount) | Write::AddOddly(amount) => entry.or_default().count += amount,
                Write::ExpireAt(at_ms) => {
                    drop(entry.and_modify(|it| it.expires_at_ms = Some(at_ms)))
                }
                Write::Delete | Write::StoreNothing => drop(contents.remove(&self.keys[index])),
                Write::CopyTo(other) | Write::RenameTo(other) => {
                    contents.insert(self.keys[other].clone(), contents[&self.keys[index]]);
                    if matches!(write, Write::RenameTo(_)) {
                        contents.remove(&self.keys[index]);
                    }
                }
            }
        }
        contents
    }

    pub fn snapshot(&self) -> Vec<u8> {
        let mut file = FileWriter::new(Vec::new(), Dialect::Common).unwrap();
        for (key, state) in self.contents() {
            file.write_key(key.as_bytes(), &state.value(), state.expires_at_ms).unwrap();
        }
        file.finish().unwrap()
    }

    pub fn copy(&self, keys: &BTreeSet<Vec<u8>>) -> KeyCopies {
        let contents = self.contents();
        let dump = |key: &Vec<u8>| {
            let state = contents.get(str::from_utf8(key).unwrap())?;
            Some(DumpedValue {
                payload: rdb::dump(&state.value()),
                expires_at_ms: state.expires_at_ms,
            })
        };
        KeyCopies { offset: self.stream.len() as u64, values: keys.iter().map(dump).collect() }
    }
}

impl KeyState {
    fn value(&self) -> Value {
        let value = self.count.to_string().into();
        Value::Hash(vec![HashField { name: "count".into(), value, expires_at_ms: None }])
    }
}

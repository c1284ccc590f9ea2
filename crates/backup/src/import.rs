//! Keys from outside, sorted by slot so that a restore can load them like a backup.
//!
//! An RDB file has its keys in no order, and each lane needs those of its own slots. So the operator's
//! command reads the files once, and *stages* their keys in a store:
//!
//! ```text
//! import-ID/NUMBER     a run: as many keys as fit in memory, with a small RDB file for each slot
//! import-ID/manifest   the slots and the size of each run. It is written last
//! ```

use std::collections::BTreeMap;
use std::io::BufReader;

use cluster::ClusterId;
use keyspace::Value;
use rdb::{Dialect, FileReader, FileWriter, RdbError};
use serde::{Deserialize, Serialize};

use crate::load::{KeyPiece, KeySource, KeyVisitor};
use crate::object::{self, ObjectHeader};
use crate::pieces::PieceReader;
use crate::reader::{BackupReader, MAX_HEADER_BYTES, flawed};
use crate::{
    BackupError, NewObject, ObjectFlaw, ObjectRead, ObjectStore, SlotSpan, SlotsError, StoreError,
};

const IN_MEMORY: &str = "writing to a vector cannot fail";

#[derive(Serialize, Deserialize)]
struct RunEntry {
    slots: SlotSpan,
    header_bytes: u64,
}

/// The staged keys of one import.
#[derive(Clone, Copy)]
pub struct StagedKeys {
    /// Tells the import from others. It stands where a restore from a backup has that cluster's id.
    pub id: ClusterId,
}

/// Stages keys.
pub struct StagingWriter<'a> {
    staged: StagedKeys,
    store: &'a dyn ObjectStore,
    run_bytes: usize,
    pending: BTreeMap<u16, FileWriter<Vec<u8>>>,
    pending_bytes: usize,
    runs: Vec<RunEntry>,
}

impl StagedKeys {
    /// Begins to stage keys, in runs of about this size.
    pub fn writer(self, store: &dyn ObjectStore, run_bytes: usize) -> StagingWriter<'_> {
        let (pending, runs) = Default::default();
        StagingWriter { staged: self, store, run_bytes, pending, pending_bytes: 0, runs }
    }

    /// Whether all the keys have been staged. They must not be staged again then: nodes may be reading
    /// them, and the runs would not be the same.
    pub fn is_complete(self, store: &dyn ObjectStore) -> Result<bool, StoreError> {
        store.contains(&self.manifest())
    }

    /// Removes whatever has been staged.
    pub fn remove(self, store: &dyn ObjectStore) -> Result<(), StoreError> {
        store.delete(vec![self.manifest()])?;
        store.delete(store.list_all(self.folder())?.into_iter().map(|it| it.name).collect())
    }

    fn folder(self) -> String {
        format!("import-{}", self.id)
    }

    fn run(self, number: usize) -> String {
        format!("{}/{number}", self.folder())
    }

    fn manifest(self) -> String {
        format!("{}/manifest", self.folder())
    }

    fn read_slots(
        self,
        store: &dyn ObjectStore,
        slots: SlotSpan,
        visit: KeyVisitor<'_>,
    ) -> Result<(), BackupError> {
        let reader = BackupReader { store, cluster: self.id };
        let (manifest, _) = reader.whole_objects::<Vec<RunEntry>>(&[self.manifest()])?.remove(0);
        for (number, run) in manifest.description.iter().enumerate() {
            if run.slots.intersection(slots).is_some() {
                read_run(store, &self.run(number), run.header_bytes, slots, visit)?;
            }
        }
        Ok(())
    }
}

impl KeySource for StagedKeys {
    fn read(
        &self,
        store: &dyn ObjectStore,
        slots: SlotSpan,
        visit: KeyVisitor<'_>,
    ) -> Result<Vec<SlotsError>, SlotsError> {
        self.read_slots(store, slots, visit).map_err(|error| error.in_slots(slots))?;
        Ok(Vec::new())
    }
}

/// Reads a run's header, and then the sections of `slots`, which are adjacent.
fn read_run(
    store: &dyn ObjectStore,
    name: &str,
    header_bytes: u64,
    slots: SlotSpan,
    visit: KeyVisitor<'_>,
) -> Result<(), BackupError> {
    let (range, max_bytes) = (Some(0..header_bytes.max(1)), MAX_HEADER_BYTES);
    let start = store.get(&[ObjectRead { name: name.to_owned(), range, max_bytes }])?.remove(0);
    let start = start.ok_or_else(|| flawed(name, ObjectFlaw::Missing))?;
    let header = ObjectHeader::<Vec<u16>>::decode(name, &start);
    let header = header.map_err(|flaw| flawed(name, flaw))?;
    let index_of = |slot| header.description.partition_point(|other| *other < slot);
    let sections = index_of(slots.first)..index_of(slots.last + 1);
    let Some(last) = sections.clone().next_back() else { return Ok(()) };
    let range = header.section_range(sections.start).start..header.section_range(last).end;
    let (mut reader, mut locations) =
        (PieceReader::new(store, name, range), header.locations().skip(sections.start));
    for _ in sections {
        let location = locations.next().ok_or_else(|| flawed(name, ObjectFlaw::Damaged))?;
        reader.with_section(location, |section| read_file(section, name, visit))?;
    }
    Ok(())
}

fn read_file(
    section: &mut PieceReader<'_>,
    name: &str,
    visit: KeyVisitor<'_>,
) -> Result<(), BackupError> {
    let invalid = |error| match error {
        RdbError::Io(error) => error.downcast().expect("only the section can fail to be read"),
        _ => flawed(name, ObjectFlaw::UnknownFormat),
    };
    let mut file = FileReader::new(BufReader::new(section)).map_err(invalid)?;
    while let Some(key) = file.next_key().map_err(invalid)? {
        let mut is_first = true;
        while let Some(value) = &file.next_piece().map_err(invalid)? {
            let (key, expires_at_ms) = (&key.name[..], key.expires_at_ms);
            visit(KeyPiece {
                key,
                is_first,
                value,
                expires_at_ms,
                dictionary: None,
                is_repaired: false,
            })?;
            is_first = false;
        }
    }
    Ok(())
}

impl StagingWriter<'_> {
    /// Adds a whole key.
    pub fn push(
        &mut self,
        key: &[u8],
        value: &Value,
        expires_at_ms: Option<u64>,
    ) -> Result<(), StoreError> {
        let new_file = || FileWriter::new(Vec::new(), Dialect::Valkey).expect(IN_MEMORY);
        let file = self.pending.entry(commands::slot_of(key).0).or_insert_with(new_file);
        let before = file.get_ref().len();
        file.write_key(key, value, expires_at_ms).expect(IN_MEMORY);
        self.pending_bytes += file.get_ref().len() - before;
        if self.pending_bytes >= self.run_bytes { self.store_run() } else { Ok(()) }
    }

    /// Stores the last run, and the manifest.
    pub fn finish(mut self) -> Result<(), StoreError> {
        self.store_run()?;
        let manifest = NewObject::new(self.staged.manifest(), &self.runs, Vec::<Vec<u8>>::new());
        self.store.put(manifest.name(), manifest.encode())
    }

    fn store_run(&mut self) -> Result<(), StoreError> {
        let slots: Vec<_> = self.pending.keys().copied().collect();
        let (Some(&first), Some(&last)) = (slots.first(), slots.last()) else { return Ok(()) };
        let files = std::mem::take(&mut self.pending).into_values();
        let sections = files.map(|file| file.finish().expect(IN_MEMORY)).collect();
        let run = NewObject::new(self.staged.run(self.runs.len()), &slots, sections);
        let pieces = run.encode();
        let header_bytes = object::header_bytes(&pieces[0]) as u64;
        self.runs.push(RunEntry { slots: SlotSpan { first, last }, header_bytes });
        self.pending_bytes = 0;
        self.store.put(run.name(), pieces)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    const STAGED: StagedKeys = StagedKeys { id: ClusterId(7) };

    fn keys_in(store: &MemoryStore, slots: SlotSpan) -> Result<Vec<Vec<u8>>, BackupError> {
        let mut keys = Vec::new();
        STAGED.read_slots(store, slots, &mut |KeyPiece {
                                                   key, value, expires_at_ms, ..
                                               }| {
            assert_eq!((value, expires_at_ms), (&Value::String(key.repeat(3)), Some(9)));
            keys.push(key.to_vec());
            Ok(())
        })?;
        keys.sort();
        Ok(keys)
    }

    #[test]
    fn a_lane_gets_its_own_keys_from_every_run_or_else_an_error() {
        let keys: Vec<_> = (1000..3000).map(|number| number.to_string().into_bytes()).collect();
        let store = MemoryStore::default();
        let mut writer = STAGED.writer(&store, 10_000);
        keys.iter()
            .for_each(|key| writer.push(key, &Value::String(key.repeat(3)), Some(9)).unwrap());
        writer.finish().unwrap();
        assert!(store.objects.borrow().len() > 4);

        let slot = commands::slot_of(&keys[0]).0;
        for (first, last) in [(0, 16383), (slot, slot), (slot + 1, slot + 99), (0, slot - 1)] {
            let is_wanted = |key: &&Vec<u8>| (first..=last).contains(&commands::slot_of(key).0);
            let wanted: Vec<_> = keys.iter().filter(is_wanted).cloned().collect();
            assert_eq!(keys_in(&store, SlotSpan { first, last }), Ok(wanted));
        }

        let name = STAGED.run(2);
        let mut run = store.objects.borrow_mut().remove(&name).unwrap().to_vec();
        assert_eq!(keys_in(&store, SlotSpan::ALL), Err(flawed(&name, ObjectFlaw::Missing)));
        *run.last_mut().unwrap() ^= 1;
        store.put(&name, vec![run.into()]).unwrap();
        assert_eq!(keys_in(&store, SlotSpan::ALL), Err(flawed(&name, ObjectFlaw::Damaged)));
        STAGED.remove(&store).unwrap();
        assert!(store.objects.borrow().is_empty());
    }
}

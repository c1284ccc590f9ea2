//! A large collection that is built outside any lane, over as many turns as it takes.
//!
//! Sorting members into trees is slow, and copying finished nodes is quick. So one transaction can take a
//! collection that it would have had no time to build, and no client sees a part of it.

use crate::key::LookupKey;
use crate::large::LargeCollection;
use crate::meter::{Unmetered, ValueError, WorkMeter};
use crate::operations::Keyspace;
use crate::plain::PlainMemory;
use crate::superblock::Superblock;
use crate::value::Value;

const KEY: &[u8] = b"staged";

/// A collection on its way to [`Keyspace::put_staged`].
pub struct StagedCollection {
    memory: PlainMemory,
    seed: u64,
}

impl StagedCollection {
    /// A collection of so many members is never packed.
    pub const MIN_MEMBERS: usize = 2048;

    /// An empty collection, for lanes whose hashes have this seed.
    pub fn new(seed: u64) -> Self {
        Self { memory: PlainMemory::default(), seed }
    }

    /// Adds the members of a piece. After an error the collection is of no use.
    pub fn add(&mut self, piece: &Value) -> Result<(), ValueError> {
        self.keyspace().write_piece(KEY, piece, None, &Unmetered)?;
        self.memory.commit();
        Ok(())
    }

    /// Whether it has exactly so many members, and is not packed.
    pub fn has_members(&mut self, count: usize) -> bool {
        self.collection().is_some_and(|it| it.len() == count)
    }

    fn collection(&mut self) -> Option<LargeCollection> {
        let found = self.keyspace().with_table(|table| {
            let found = table.look_up(KEY.into())?.1.filter(|it| it.record.meta.kind.is_large());
            found.map(|it| table.heap.large_collection(it.record)).transpose()
        });
        found.expect("no page is absent here")
    }

    /// The memory that it takes.
    pub fn held_bytes(&self) -> usize {
        self.memory.bytes().len()
    }

    /// Nothing expires here. The lane's own clock decides that.
    fn keyspace(&mut self) -> Keyspace<'_> {
        Keyspace::new(&mut self.memory, Superblock::new(0..=0, self.seed), 0)
    }
}

impl Keyspace<'_> {
    /// Makes `key`, which must be absent, hold a copy of `staged`. That must have at least
    /// [`StagedCollection::MIN_MEMBERS`].
    pub fn put_staged<'k, M: WorkMeter>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        staged: &mut StagedCollection,
        expires_at_ms: Option<u64>,
        meter: &M,
    ) -> Result<(), M::Error> {
        assert_eq!(staged.seed, self.hash_seed(), "names are ordered by their hashes");
        let source = staged.collection().expect("so many members are not packed");
        let key = key.into();
        self.copy_trees(key, source, &staged.memory, expires_at_ms, meter)?;
        if source.anchor.soonest_expiry_ms < u64::MAX {
            self.expect_expiry(key, source.anchor.soonest_expiry_ms)?;
            // This drops the fields that are due already.
            self.expiry(key)?;
        }
        Ok(())
    }
}

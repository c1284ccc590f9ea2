//! Filling a collection's trees from members that come in their order.
//!
//! No search places them, so a member that came out of order would make a tree in which no later search can be
//! trusted. That is asserted here, before the commit.

use super::{ChangeCounts, LargeCollection, NameKeys, WeightKeys};
use crate::heap::Heap;
use crate::member::Member;
use crate::memory::{TxnAbort, TxnMemory};
use crate::packed::write_pair;
use crate::pairs::Pair;
use crate::tree::{LeafKeys, Scratch, Tree};

/// The greatest key of a tree, with those that are on their way to it. No key is empty.
struct GreatestKey(Vec<u8>);

impl GreatestKey {
    fn of(tree: &Tree, memory: &dyn TxnMemory, keys: &dyn LeafKeys) -> Result<Self, TxnAbort> {
        let Some(last) = tree.len().checked_sub(1) else { return Ok(Self(Vec::new())) };
        keys.key(memory, tree.entry_at(memory, last, &Scratch::new())?).map(Self)
    }

    fn raise_to(&mut self, key: &Vec<u8>) {
        assert!(&self.0 < key, "members are appended in order, and each of them once");
        self.0.clone_from(key);
    }
}

impl LargeCollection {
    /// The caller must store the anchor, after this and the next.
    pub fn append_by_name<'a>(
        &mut self,
        heap: &mut Heap<'_>,
        members: impl Iterator<Item = Member<'a>> + Clone,
    ) -> Result<(), TxnAbort> {
        if let Some(tree) = self.first_weight_tree(members.clone()) {
            self.anchor.by_weight = tree;
        }
        let (mut run, mut key, mut counts) = (Vec::new(), Vec::new(), ChangeCounts::default());
        let mut greatest = GreatestKey::of(&self.anchor.by_name, heap.memory, &self.names)?;
        for member in members {
            key.clear();
            key.extend_from_slice(&self.names.hash_of(member.name));
            key.extend_from_slice(member.name);
            greatest.raise_to(&key);
            member.write_to(&mut run, self.kind, NameKeys::stored_key(&key));
            counts.added_bytes += member.raw_bytes(self.kind.value_kind());
        }
        self.count_changes(heap, counts)?;
        self.anchor.by_name.append(heap, &run, &self.names)
    }

    pub fn append_by_weight<'a>(
        &mut self,
        heap: &mut Heap<'_>,
        members: impl Iterator<Item = (Member<'a>, bool)>,
    ) -> Result<(), TxnAbort> {
        let (kind, mut run, mut key) = (self.kind.value_kind(), Vec::new(), Vec::new());
        let keys = self.weight_keys();
        let mut greatest = GreatestKey::of(&self.anchor.by_weight, heap.memory, &keys)?;
        for (member @ Member { name, .. }, has_twin) in members {
            let weight = member.weight(kind).expect("the member has a score or an expiry");
            key.clear();
            key.extend_from_slice(&weight.to_be_bytes());
            key.extend_from_slice(name);
            greatest.raise_to(&key);
            let abbreviated = WeightKeys::abbreviated_entry(
                kind,
                weight,
                name,
                self.names.hash_of(name),
                self.anchor.by_weight.is_abbreviating(),
            );
            if let Some(entry) = abbreviated.filter(|_| !has_twin) {
                run.extend(entry);
                continue;
            }
            write_pair(Pair { key: &key, value: &[] }, &mut run);
        }
        self.anchor.by_weight.append(heap, &run, &keys)
    }
}

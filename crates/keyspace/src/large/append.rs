//! Filling a collection's trees from members that come in their order.

use super::{ChangeCounts, LargeCollection, NameKeys, WeightKeys};
use crate::heap::Heap;
use crate::member::Member;
use crate::memory::TxnAbort;
use crate::packed::write_pair;
use crate::pairs::Pair;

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
        for member in members {
            key.clear();
            key.extend_from_slice(&self.names.hash_of(member.name));
            key.extend_from_slice(member.name);
            member.write_to(&mut run, self.kind, NameKeys::stored_key(&key));
            counts.added_bytes += member.raw_bytes(self.kind.value_kind());
        }
        self.count_changes(heap, counts);
        self.anchor.by_name.append(heap, &run, &self.names)
    }

    pub fn append_by_weight<'a>(
        &mut self,
        heap: &mut Heap<'_>,
        members: impl Iterator<Item = (Member<'a>, bool)>,
    ) -> Result<(), TxnAbort> {
        let (kind, mut run, mut key) = (self.kind.value_kind(), Vec::new(), Vec::new());
        for (member @ Member { name, .. }, has_twin) in members {
            let weight = member.weight(kind).expect("the member has a score or an expiry");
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
            key.clear();
            key.extend_from_slice(&weight.to_be_bytes());
            key.extend_from_slice(name);
            write_pair(Pair { key: &key, value: &[] }, &mut run);
        }
        let keys = self.weight_keys();
        self.anchor.by_weight.append(heap, &run, &keys)
    }
}

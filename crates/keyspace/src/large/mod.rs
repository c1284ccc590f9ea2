//! A large collection: its two trees, and how they are kept in step.
//!
//! The tree by name has every member, in the order of its name's hash. That order never changes, so
//! a hash is a cursor that no write can invalidate. The tree by weight has the members with a score
//! or an expiry. [`entries`] has the forms that they take.

mod anchor;
mod append;
mod check;
mod damage;
mod entries;
mod expired;
mod trimmed;

use std::ops::Range;

pub use self::anchor::Anchor;
pub use self::damage::read_warily;
pub use self::entries::{NameHash, NameKeys, WeightKeys, name_order};
use crate::block::RecordKind;
use crate::entry::ValueKind;
use crate::heap::Heap;
use crate::member::{Direction, Member, score_of};
use crate::memory::{TxnAbort, TxnMemory};
use crate::pairs::{Pair, is_same_name};
use crate::tree::{LeafKeys, Scratch, Tree, TreeEdits};

/// When a read meets an absent page, it touches the pages of up to this many more members, so that
/// they are decoded together instead of one after another.
pub const READ_AHEAD_MEMBERS: usize = 256;
/// About what one pending edit of a tree takes, besides its bytes.
const EDIT_BYTES: usize = 96;

/// A large collection, as of when its anchor was read.
#[derive(Clone, Copy)]
pub struct LargeCollection {
    pub kind: RecordKind,
    pub anchor: Anchor,
    pub names: NameKeys,
}

/// What a search by name found.
#[derive(Clone, Copy, Default)]
pub struct FoundMember<'m> {
    /// The member, even if it is gone.
    pub member: Option<Member<'m>>,
    /// Whether the member has expired or been trimmed, and only waits to be swept.
    pub is_gone: bool,
    pub hash: NameHash,
    /// Whether a member with another name has the same hash.
    pub has_twin: bool,
    /// In a packed collection, where the member starts and ends. A missing one is at the end.
    pub place: (usize, usize),
}

/// Changes to members, worked out as edits of the trees. They borrow nothing from the lane.
#[derive(Default)]
pub struct CollectionEdits {
    /// Entries by weight that must be removed or spelled out while the old names can be fetched.
    weights_before: TreeEdits,
    names: TreeEdits,
    /// New entries by weight. Placing them may take the new names.
    weights_after: TreeEdits,
    /// The hashes that new members share with present ones.
    new_twins: Vec<NameHash>,
    counts: ChangeCounts,
    first_weight_tree: Option<Tree>,
}

/// What some changes do to a collection's totals.
#[derive(Default)]
struct ChangeCounts {
    added_bytes: u32,
    removed_bytes: u32,
    /// How many of the members that are replaced or removed had expired.
    reclaimed: u32,
}

impl CollectionEdits {
    /// How many members are added, replaced or removed.
    pub fn members(&self) -> u32 {
        self.names.len() as u32
    }
}

impl LargeCollection {
    pub fn len(&self) -> usize {
        self.anchor.by_name.len() - self.anchor.expired as usize
    }

    /// The kind that the collection's record must have.
    pub fn record_kind(&self) -> RecordKind {
        match self.is_trimmed() {
            true => RecordKind::TrimmedSortedSet,
            false => RecordKind::large(self.kind.value_kind(), self.anchor.has_weights()),
        }
    }

    /// Whether a `member` of the tree by name only waits to be swept.
    #[inline]
    pub fn is_gone(&self, memory: &dyn TxnMemory, member: &Member<'_>) -> Result<bool, TxnAbort> {
        if self.is_trimmed() { self.was_trimmed(memory, member) } else { Ok(!self.is_live(member)) }
    }

    /// The tree that gives members their ranks.
    pub fn ranked_tree(&self) -> &Tree {
        match self.kind.value_kind() {
            ValueKind::SortedSet => &self.anchor.by_weight,
            _ => &self.anchor.by_name,
        }
    }

    /// The member of an entry of that tree.
    #[inline]
    pub fn ranked_member<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        scratch: &'m Scratch,
        entry: Pair<'m>,
    ) -> Result<Member<'m>, TxnAbort> {
        if self.kind.value_kind() != ValueKind::SortedSet {
            return Ok(self.member_by_name(entry));
        }
        let (weight, name) = self.weight_keys().resolve(memory, entry, scratch)?;
        Ok(Member { name, score: score_of(weight), ..Member::default() })
    }

    /// Whether `member` has yet to expire. See [`Anchor::expired_before_ms`].
    pub fn is_live(&self, member: &Member<'_>) -> bool {
        member.expires_at_ms.is_none_or(|at_ms| at_ms >= self.anchor.expired_before_ms)
    }

    pub fn weight_keys(&self) -> WeightKeys {
        self.anchor.weight_keys(self.names)
    }

    /// The member with this name, even if it has expired. A change needs [`Self::find`] instead.
    pub fn get<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        name: &[u8],
    ) -> Result<Option<Member<'m>>, TxnAbort> {
        let hash = self.names.hash_of(name);
        let entry =
            self.anchor.by_name.find_stored(memory, &hash, &NameKeys::stored_key_of(hash, name))?;
        Ok(entry.map(|entry| self.member_by_name(entry)))
    }

    pub fn find<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        scratch: &'m Scratch,
        name: &[u8],
    ) -> Result<FoundMember<'m>, TxnAbort> {
        let mut found = FoundMember { hash: self.names.hash_of(name), ..FoundMember::default() };
        self.for_each_with_hash(memory, scratch, found.hash, |member| {
            if is_same_name(member.name, name) {
                found.member = Some(member);
            } else {
                found.has_twin = true;
            }
        })?;
        if let Some(member) = found.member.filter(|_| self.anchor.expired > 0) {
            found.is_gone = self.is_gone(memory, &member)?;
        }
        Ok(found)
    }

    #[inline]
    fn for_each_with_hash<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        scratch: &'m Scratch,
        hash: NameHash,
        mut visit: impl FnMut(Member<'m>),
    ) -> Result<(), TxnAbort> {
        let hash_in = |entry: Pair<'_>| self.names.hash_in(entry);
        let visit = |entry| visit(self.member_by_name(entry));
        self.anchor.by_name.for_each_with_prefix(memory, &hash, hash_in, scratch, visit)
    }

    pub fn member_by_name<'m>(&self, entry: Pair<'m>) -> Member<'m> {
        Member::decode(self.kind, NameKeys::name_in(entry), entry.value)
    }

    /// The number of members that come before this weight and name.
    pub fn rank_of(
        &self,
        memory: &dyn TxnMemory,
        weight: u64,
        name: &[u8],
    ) -> Result<usize, TxnAbort> {
        let keys = self.weight_keys();
        self.anchor.by_weight.rank_of(memory, &WeightKeys::full_key(weight, name), &keys)
    }

    /// Takes one leaf's worth of ranks off one end of `ranks`, and returns their members in
    /// ascending order. A sorted set's ranks are by score. Others count expired members too.
    pub fn take_members<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        scratch: &'m Scratch,
        ranks: &mut Range<usize>,
        direction: Direction,
    ) -> Result<Vec<Member<'m>>, TxnAbort> {
        let taken = self.take_leaf(memory, scratch, ranks, direction);
        let limit = ranks.len().saturating_sub(READ_AHEAD_MEMBERS);
        while taken.is_err() && ranks.len() > limit {
            let before = ranks.len();
            if self.take_leaf(memory, scratch, ranks, direction).is_err() && ranks.len() == before {
                break;
            }
        }
        taken
    }

    /// Goes as far as it can past absent pages. `ranks` stays the same only if a branch is absent.
    fn take_leaf<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        scratch: &'m Scratch,
        ranks: &mut Range<usize>,
        direction: Direction,
    ) -> Result<Vec<Member<'m>>, TxnAbort> {
        let tree = self.ranked_tree();
        let is_ascending = direction == Direction::Ascending;
        let leaf = tree.leaf_at(memory, if is_ascending { ranks.start } else { ranks.end - 1 })?;
        let taken = ranks.start.max(leaf.ranks().start)..ranks.end.min(leaf.ranks().end);
        *ranks = if is_ascending { taken.end..ranks.end } else { ranks.start..taken.start };

        let (mut members, mut outcome) = (Vec::with_capacity(taken.len()), Ok(()));
        for entry in leaf.entries(memory, taken, scratch)? {
            match self.ranked_member(memory, scratch, entry) {
                Ok(member) => members.push(member),
                Err(abort) => outcome = Err(abort),
            }
        }
        outcome.map(|()| members)
    }

    /// Works out the edits that turn each member that was found into the one beside it. `charge` is
    /// told of the memory that they take.
    pub fn prepare<'a, E>(
        &self,
        changes: impl Iterator<Item = (FoundMember<'a>, Option<Member<'a>>)>,
        charge: impl Fn(usize) -> Result<(), E>,
    ) -> Result<CollectionEdits, E> {
        let (kind, mut edits) = (self.kind.value_kind(), CollectionEdits::default());
        let mut weighted = Vec::new();
        for (found, new) in changes {
            // An earlier owner's clock, which was ahead of ours, may already have passed the expiry.
            // The field then goes late, rather than at once.
            let postpone = |at_ms: u64| at_ms.max(self.anchor.expired_before_ms);
            let new =
                new.map(|new| Member { expires_at_ms: new.expires_at_ms.map(postpone), ..new });
            let Some(Member { name, value, .. }) = new.or(found.member) else { continue };
            charge(2 * (EDIT_BYTES + name.len()) + new.map_or(0, |_| value.len()))?;
            let (key, mut pair) = ([&found.hash, name].concat(), Vec::new());
            if let Some(new) = new {
                pair.reserve(key.len() + value.len() + 16);
                new.write_to(&mut pair, self.kind, NameKeys::stored_key(&key));
                edits.counts.added_bytes += new.raw_bytes(kind);
            }
            edits.names.insert(key, pair);
            if let Some(old) = found.member {
                edits.counts.removed_bytes += old.raw_bytes(kind);
                edits.counts.reclaimed += u32::from(found.is_gone);
            } else if found.has_twin {
                edits.new_twins.push(found.hash);
            }
            // A trimmed member has left the tree by weight already.
            let listed = found.member.filter(|_| !(found.is_gone && self.is_trimmed()));
            let [old_weight, new_weight] = [listed, new].map(|member| member?.weight(kind));
            if old_weight != new_weight {
                let removal =
                    old_weight.map(|weight| (WeightKeys::full_key(weight, name), Vec::new()));
                edits.weights_before.extend(removal);
                weighted.extend(new_weight.map(|weight| (weight, name, found)));
            }
        }
        let sample = weighted.iter().map(|&(weight, name, _)| Member {
            name,
            score: score_of(weight),
            ..Member::default()
        });
        edits.first_weight_tree = self.first_weight_tree(sample);
        let abbreviates_all =
            edits.first_weight_tree.unwrap_or(self.anchor.by_weight).is_abbreviating();
        for (weight, name, FoundMember { hash, has_twin, .. }) in weighted {
            charge(EDIT_BYTES + name.len())?;
            let second = || edits.names.range(hash.to_vec()..).nth(1);
            let key = WeightKeys::full_key(weight, name);
            let pair = WeightKeys::abbreviated_entry(kind, weight, name, hash, abbreviates_all)
                .filter(|_| !has_twin && second().is_none_or(|(key, _)| !key.starts_with(&hash)))
                .unwrap_or_else(|| Pair { key: &key, value: &[] }.encode());
            edits.weights_after.insert(key, pair);
        }
        Ok(edits)
    }

    /// The tree by weight of a sorted set that is new, and decides its form for life by its `first_members`.
    fn first_weight_tree<'a>(
        &self,
        first_members: impl Iterator<Item = Member<'a>>,
    ) -> Option<Tree> {
        let is_new =
            self.anchor.by_name.is_empty() && self.kind.value_kind() == ValueKind::SortedSet;
        is_new.then(|| WeightKeys::suit_tree(self.anchor.by_weight, first_members))
    }

    /// Gives full entries by weight to the members that have `hash`, except where those entries are
    /// being removed.
    fn spell_out_twins(
        &self,
        memory: &dyn TxnMemory,
        hash: NameHash,
        edits: &mut TreeEdits,
    ) -> Result<(), TxnAbort> {
        let (scratch, mut twins) = (&Scratch::new(), Vec::new());
        self.for_each_with_hash(memory, scratch, hash, |twin| twins.push(twin))?;
        for twin in twins {
            // An entry by weight would bring a trimmed member back.
            if let Some(weight) = twin.weight(self.kind.value_kind())
                && !(self.is_trimmed() && self.was_trimmed(memory, &twin)?)
            {
                let full_entry = |key: &Vec<u8>| Pair { key, value: &[] }.encode();
                edits.entry(WeightKeys::full_key(weight, twin.name)).or_insert_with_key(full_entry);
            }
        }
        Ok(())
    }

    /// Applies `edits`, and calls `on_step` before each leaf. The caller must store the anchor.
    pub fn apply<E: From<TxnAbort>>(
        &mut self,
        heap: &mut Heap<'_>,
        mut edits: CollectionEdits,
        on_step: impl Fn(&Heap<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        for hash in edits.new_twins {
            self.spell_out_twins(heap.memory, hash, &mut edits.weights_before)?;
        }
        let (anchor, names) = (&mut self.anchor, self.names);
        if let Some(tree) = edits.first_weight_tree {
            // The edits may have been planned before the collection had its number.
            anchor.by_weight = anchor.by_weight.with_form_of(tree);
        }
        let changes_weights = !edits.weights_before.is_empty() || !edits.weights_after.is_empty();
        let mut edit_tree = |tree: &mut Tree, mut edits: TreeEdits, keys: &dyn LeafKeys| {
            while !edits.is_empty() {
                on_step(heap)?;
                tree.edit_leaf(heap, &mut edits, keys)?;
            }
            Ok::<_, E>(())
        };
        let keys = anchor.weight_keys(names);
        edit_tree(&mut anchor.by_weight, edits.weights_before, &keys)?;
        edit_tree(&mut anchor.by_name, edits.names, &names)?;
        let keys = anchor.weight_keys(names);
        edit_tree(&mut anchor.by_weight, edits.weights_after, &keys)?;

        self.count_changes(heap, edits.counts)?;
        if changes_weights && self.kind.value_kind() == ValueKind::Hash {
            self.anchor.soonest_expiry_ms = self.first_live_expiry(heap.memory)?;
        }
        Ok(())
    }

    fn count_changes(&mut self, heap: &mut Heap<'_>, counts: ChangeCounts) -> Result<(), TxnAbort> {
        let anchor = &mut self.anchor;
        // A collection that has 4 GiB of members is full, however little they take.
        let kept_bytes = anchor.raw_bytes.saturating_sub(counts.removed_bytes);
        let raw_bytes = kept_bytes.checked_add(counts.added_bytes).ok_or(TxnAbort::Full)?;
        heap.header.count_raw_bytes(i64::from(raw_bytes) - i64::from(anchor.raw_bytes));
        anchor.raw_bytes = raw_bytes;
        anchor.expired -= counts.reclaimed;
        if anchor.expired == 0 {
            anchor.expired_before_ms = 0;
        }
        Ok(())
    }
}

//! Reading a collection.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeSet;
use std::ops::Range;

use super::SEARCH_NS;
use crate::block::RecordKind;
use crate::entry::ValueKind;
use crate::key::LookupKey;
use crate::large::{FoundMember, LargeCollection, READ_AHEAD_MEMBERS, name_order};
use crate::member::{Direction, Member, packed_members, weight_of};
use crate::memory::{TxnAbort, TxnMemory};
use crate::meter::{ValueError, WorkMeter};
use crate::operations::{KeyPlace, Keyspace};
use crate::packed::{count_pairs, find_pair, pairs, placed_pairs};
use crate::pairs::{Pair, compare_keys};
use crate::tree::Scratch;

/// About what it takes to pass one member to the caller.
const VISIT_NS: usize = 50;
/// Sorting the names of a packed collection takes about as long as this many scans of it.
const SCANS_BEFORE_SORTING: usize = 32;

/// A collection that is open for reading. A missing key reads as an empty collection.
pub struct CollectionView<'a, M> {
    pub(super) content: Content<'a>,
    pub(super) key_expires_at_ms: Option<u64>,
    pub(super) is_compressed: bool,
    pub(super) place: Option<KeyPlace>,
    seed: u64,
    meter: &'a M,
    /// The number of a packed collection's members, once a search has passed them all.
    counted: Cell<Option<usize>>,
    /// How many names have been searched for.
    searches: Cell<usize>,
    /// The places of a packed collection's members in the order of their names, once there were many searches.
    sorted_places: OnceCell<Vec<Range<usize>>>,
}

pub(super) enum Content<'a> {
    Packed(RecordKind, &'a [u8]),
    Large(Box<LargeCollection>, &'a dyn TxnMemory, &'a Scratch),
}

impl Keyspace<'_> {
    /// The collection in `key`, which must be of this kind.
    #[inline]
    pub fn collection<'a, 'k, M: WorkMeter>(
        &'a mut self,
        key: impl Into<LookupKey<'k>>,
        kind: ValueKind,
        meter: &'a M,
    ) -> Result<CollectionView<'a, M>, M::Error> {
        self.collection_up_to(key.into(), kind, None, meter)
    }

    /// The member with this `name`, of the collection in `key`.
    #[inline]
    pub fn member<'a, 'k, M: WorkMeter>(
        &'a mut self,
        key: impl Into<LookupKey<'k>>,
        kind: ValueKind,
        name: &[u8],
        meter: &'a M,
    ) -> Result<Option<Member<'a>>, M::Error> {
        self.collection_up_to(key.into(), kind, Some(name), meter)?.get(name)
    }

    /// The collection in `key`. If it is compressed and has the `last_member`, the view may lack those after that one.
    #[inline]
    pub(super) fn collection_up_to<'a, M: WorkMeter>(
        &'a mut self,
        key: LookupKey<'_>,
        kind: ValueKind,
        last_member: Option<&[u8]>,
        meter: &'a M,
    ) -> Result<CollectionView<'a, M>, M::Error> {
        let seed = self.hash_seed();
        let place = self.find_place(key)?;
        let record = place.map(|(_, found)| found.record);
        let content = match record {
            None => Content::Packed(RecordKind::packed(kind), &[]),
            Some(record) if record.meta.kind.value_kind() != kind => {
                return Err(ValueError::WrongKind.into());
            }
            Some(record) if record.meta.kind.is_large() => {
                let mut heap = self.open()?.heap;
                let large = heap.large_collection(record)?;
                if !record.meta.is_draft() && heap.is_damaged(&large)? {
                    return Err(meter.refuse_damaged(key.bytes()));
                }
                Content::Large(large.into(), &*self.memory, self.compressor.get().empty_scratch())
            }
            Some(record) => {
                let run = self.value_up_to(record, last_member)?;
                meter.charge(run.len())?;
                Content::Packed(record.meta.kind, run)
            }
        };
        let key_expires_at_ms = record.and_then(|record| record.meta.expires_at_ms);
        let is_compressed = record.is_some_and(|record| record.meta.dictionary().is_some());
        let (counted, searches, sorted_places) = Default::default();
        Ok(CollectionView {
            content,
            key_expires_at_ms,
            is_compressed,
            place,
            seed,
            meter,
            counted,
            searches,
            sorted_places,
        })
    }
}

impl<'a, M: WorkMeter> CollectionView<'a, M> {
    /// Whether the key is missing.
    #[inline]
    pub fn is_empty(&self) -> bool {
        matches!(self.content, Content::Packed(_, []))
    }

    /// Whether the collection is packed into its key's record.
    pub fn is_packed(&self) -> bool {
        matches!(self.content, Content::Packed(..))
    }

    /// Whether this is a hash in which some field may have an expiry.
    pub fn has_expiring_fields(&self) -> bool {
        let kind = match &self.content {
            Content::Packed(kind, _) => *kind,
            Content::Large(large, ..) => large.kind,
        };
        kind.value_kind() == ValueKind::Hash && kind.has_expiring_fields()
    }

    /// The number of members and about their bytes, unless the collection is packed.
    #[inline]
    pub fn size_if_large(&self) -> Option<(usize, usize)> {
        let Content::Large(large, ..) = &self.content else { return None };
        Some((large.len(), large.anchor.raw_bytes as usize))
    }

    /// The number of members.
    pub fn len(&self) -> usize {
        match &self.content {
            Content::Packed(_, run) => self.counted.get().unwrap_or_else(|| count_pairs(run)),
            Content::Large(large, ..) => large.len(),
        }
    }

    /// The member with this name.
    #[inline]
    pub fn get(&self, name: &[u8]) -> Result<Option<Member<'a>>, M::Error> {
        match &self.content {
            Content::Packed(..) => Ok(self.find(name)?.member),
            Content::Large(large, memory, _)
                if !large.anchor.by_name.is_compact() && !large.is_trimmed() =>
            {
                Ok(large.get(*memory, name)?.filter(|it| large.is_live(it)))
            }
            Content::Large(..) => Ok(self.live(self.find(name)?)),
        }
    }

    /// Shows the member with each of `names`, in their order.
    pub fn get_many<'n>(
        &self,
        mut names: impl Iterator<Item = &'n [u8]>,
        mut visit: impl FnMut(Option<Member<'a>>) -> Result<(), M::Error>,
    ) -> Result<(), M::Error> {
        while let Some(name) = names.next() {
            visit(self.live(self.find_one_of_many(name, &mut names)?))?;
        }
        Ok(())
    }

    /// Shows every member. A sorted set's come in the order of their ranks.
    pub fn for_each(
        &self,
        visit: impl FnMut(Member<'a>) -> Result<(), M::Error>,
    ) -> Result<(), M::Error> {
        self.for_each_in(0..usize::MAX, Direction::Ascending, visit)
    }

    /// Shows the members of a sorted set that have these ranks. Rank 0 has the lowest score.
    pub fn for_each_in(
        &self,
        mut ranks: Range<usize>,
        direction: Direction,
        mut visit: impl FnMut(Member<'a>) -> Result<(), M::Error>,
    ) -> Result<(), M::Error> {
        let (large, memory, scratch) = match &self.content {
            Content::Packed(kind, run) => {
                let mut members = packed_members(*kind, run).skip(ranks.start).take(ranks.len());
                return match direction {
                    Direction::Ascending => members.try_for_each(visit),
                    Direction::Descending => {
                        Vec::from_iter(members).into_iter().rev().try_for_each(visit)
                    }
                };
            }
            Content::Large(large, memory, scratch) => (large, *memory, *scratch),
        };
        ranks.end = ranks.end.min(large.ranked_tree().len());
        while !ranks.is_empty() {
            let mut members = large.take_members(memory, scratch, &mut ranks, direction)?;
            if direction == Direction::Descending {
                members.reverse();
            }
            for member in members {
                self.meter.charge(SEARCH_NS / 2 + member.name.len() + member.value.len())?;
                if large.is_live(&member) {
                    visit(member)?;
                }
            }
        }
        Ok(())
    }

    /// How many members of a sorted set come before this score and name.
    pub fn rank_of(&self, score: f64, name: &[u8]) -> Result<usize, M::Error> {
        match &self.content {
            Content::Packed(kind, run) => {
                let is_before = |member: &Member| (member.score, member.name) < (score, name);
                Ok(packed_members(*kind, run).take_while(is_before).count())
            }
            Content::Large(large, memory, _) => {
                Ok(large.rank_of(*memory, weight_of(score), name)?)
            }
        }
    }

    /// Shows about `count` members from `cursor`, which starts at 0, and returns the next cursor,
    /// or 0 at the end. A scan returns early rather than show much over `max_bytes`.
    ///
    /// A cursor stands for the members whose [`name_order`] is at least that number, in either form of a
    /// collection. So a member that is there throughout is shown exactly once, although maintenance may pack
    /// the collection between two calls. A packed collection shows all of those at once, in its own order.
    pub fn scan(
        &self,
        cursor: u64,
        count: usize,
        max_bytes: usize,
        mut visit: impl FnMut(Member<'a>) -> Result<(), M::Error>,
    ) -> Result<u64, M::Error> {
        let Ok(from) = u32::try_from(cursor) else { return Ok(0) };
        let Content::Large(large, memory, scratch) = &self.content else {
            let is_ahead = |name| from == 0 || name_order(name, self.seed) >= from;
            self.for_each(|member| if is_ahead(member.name) { visit(member) } else { Ok(()) })?;
            return Ok(0);
        };
        let tree = &large.anchor.by_name;
        let first = tree.rank_of(*memory, &from.to_be_bytes(), &large.names)?;
        let (mut rank, mut bytes, mut last_entry) = (first, 0, None);
        while rank < tree.len() {
            let leaf = tree.leaf_at(*memory, rank)?;
            for entry in
                leaf.entries(*memory, rank..rank.saturating_add(count).saturating_add(2), scratch)?
            {
                // A cursor is a hash, so it cannot fall between twins.
                if let Some(last) = last_entry.replace(entry)
                    && (rank - first >= count || bytes >= max_bytes)
                    && let hash = large.names.hash_in(entry)
                    && hash != large.names.hash_in(last)
                {
                    // Its reader would go round for ever in a collection that no audit has reached yet.
                    let next = Some(u32::from_be_bytes(hash)).filter(|&next| next > from);
                    return Ok(next.ok_or(TxnAbort::DamagedValue)?.into());
                }
                self.meter.charge(VISIT_NS + entry.key.len() + entry.value.len())?;
                (rank, bytes) = (rank + 1, bytes + entry.key.len() + entry.value.len());
                let member = large.member_by_name(entry);
                if !large.is_gone(*memory, &member)? {
                    visit(member)?;
                }
            }
        }
        Ok(0)
    }

    /// Shows `count` members, each drawn with equal odds. Unless `repeats` is set, they are
    /// distinct, and `count` must be at most the length. `below(n)` draws a number under `n`.
    pub fn sample(
        &self,
        count: usize,
        repeats: bool,
        mut below: impl FnMut(usize) -> usize,
        mut visit: impl FnMut(Member<'a>) -> Result<(), M::Error>,
    ) -> Result<(), M::Error> {
        if let Content::Large(large, memory, scratch) = &self.content
            && count < large.len() / 2
        {
            // A rank is drawn again if its member has expired, or has been drawn already.
            let (tree, mut drawn, mut shown) = (large.ranked_tree(), BTreeSet::new(), 0);
            while shown < count {
                self.meter.charge(SEARCH_NS)?;
                let rank = below(tree.len());
                let member = large.ranked_member(
                    *memory,
                    scratch,
                    tree.entry_at(*memory, rank, scratch)?,
                )?;
                if large.is_live(&member) && (repeats || drawn.insert(rank)) {
                    visit(member)?;
                    shown += 1;
                }
            }
            return Ok(());
        }
        self.draw(
            if count == 0 { Vec::new() } else { self.to_vec()? },
            count,
            repeats,
            below,
            visit,
        )
    }

    /// Like [`Self::sample`], given the `names` of a larger sample. It reads no other member, unless too many of
    /// those have gone.
    pub fn sample_among(
        &self,
        names: &[Vec<u8>],
        count: usize,
        repeats: bool,
        below: impl FnMut(usize) -> usize,
        visit: impl FnMut(Member<'a>) -> Result<(), M::Error>,
    ) -> Result<(), M::Error> {
        let (mut members, mut names) = (Vec::new(), names.iter().map(Vec::as_slice));
        while let Some(name) = names.next() {
            members.extend(self.live(self.find_one_of_many(name, names.by_ref())?));
        }
        if members.len() < count.min(self.len()) {
            return self.sample(count, repeats, below, visit);
        }
        self.draw(members, count, repeats, below, visit)
    }

    fn draw(
        &self,
        mut members: Vec<Member<'a>>,
        count: usize,
        repeats: bool,
        mut below: impl FnMut(usize) -> usize,
        mut visit: impl FnMut(Member<'a>) -> Result<(), M::Error>,
    ) -> Result<(), M::Error> {
        for shown in 0..count {
            self.meter.charge(VISIT_NS)?;
            let (first, length) = (if repeats { 0 } else { shown }, members.len());
            members.swap(first, first + below(length - first));
            visit(members[first])?;
        }
        Ok(())
    }

    pub(super) fn to_vec(&self) -> Result<Vec<Member<'a>>, M::Error> {
        let mut members = Vec::new();
        self.for_each(|member| {
            members.push(member);
            self.meter.charge_memory(size_of::<Member>())
        })?;
        Ok(members)
    }

    #[inline]
    pub(super) fn find(&self, name: &[u8]) -> Result<FoundMember<'a>, TxnAbort> {
        match &self.content {
            Content::Packed(kind, run) => {
                let found = match self.searches.replace(self.searches.get() + 1) {
                    ..SCANS_BEFORE_SORTING => {
                        find_pair(run, name).map_err(|count| self.counted.set(Some(count))).ok()
                    }
                    _ => self.find_sorted(run, name),
                };
                let place =
                    found.as_ref().map_or((run.len(), run.len()), |(it, _)| (it.start, it.end));
                let member = found.map(|(_, pair)| Member::decode(*kind, pair.key, pair.value));
                Ok(FoundMember { member, place, ..FoundMember::default() })
            }
            Content::Large(large, memory, scratch) => large.find(*memory, scratch, name),
        }
    }

    /// A scan for each of thousands of names would take more than a request's time (`journal/490`).
    fn find_sorted(&self, run: &'a [u8], name: &[u8]) -> Option<(Range<usize>, Pair<'a>)> {
        let places = self.sorted_places.get_or_init(|| {
            let mut members = Vec::from_iter(placed_pairs(run));
            members.sort_unstable_by(|(_, one), (_, other)| compare_keys(one.key, other.key));
            members.into_iter().map(|(place, _)| place).collect()
        });
        let pair_at = |at: &Range<usize>| pairs(&run[at.clone()]).next().expect("a pair is there");
        let rank = places.binary_search_by(|at| compare_keys(pair_at(at).key, name)).ok()?;
        Some((places[rank].clone(), pair_at(&places[rank])))
    }

    /// Finds `name`. If a page is absent, it also touches the pages of the names that come `later`.
    pub(super) fn find_one_of_many<'n>(
        &self,
        name: &[u8],
        later: impl Iterator<Item = &'n [u8]>,
    ) -> Result<FoundMember<'a>, M::Error> {
        self.meter.charge(SEARCH_NS + name.len())?;
        let read_ahead =
            |_: &TxnAbort| later.take(READ_AHEAD_MEMBERS).for_each(|name| _ = self.find(name));
        Ok(self.find(name).inspect_err(read_ahead)?)
    }

    #[inline]
    pub(super) fn live(&self, found: FoundMember<'a>) -> Option<Member<'a>> {
        found.member.filter(|_| !found.is_gone)
    }
}

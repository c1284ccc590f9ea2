//! Changing a collection. An operation first reads and decides everything, and only then writes. So
//! an error from the caller changes nothing, and each node is written once however many of its
//! members change.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use super::splice::RunEdits;
use super::view::{CollectionView, Content};
use super::{MAX_MEMBER_BYTES, SEARCH_NS};
use crate::block::{ByteRange, RecordKind};
use crate::entry::{MAX_VALUE_BYTES, ValueKind};
use crate::heap::Heap;
use crate::key::LookupKey;
use crate::key_change::MemberChange;
use crate::large::{Anchor, CollectionEdits, FoundMember, LargeCollection, NameKeys};
use crate::member::{MAX_PACKED_BYTES, Member, max_packed_members, pack, packed_members};
use crate::memory::{TransactionSize, TrimmedRange, TxnAbort};
use crate::meter::{ValueError, WorkMeter};
use crate::operations::{KeyPlace, Keyspace};
use crate::packed::pairs;
use crate::pairs::Pair;

/// About what it takes to reclaim a few fields, or to free a branch with its leaves.
const GARBAGE_STEP_NS: usize = 32 * SEARCH_NS;
/// A write to a trimmed sorted set sweeps one leaf for each so many members that it edits.
const EDITS_PER_SWEPT_LEAF: u32 = 16;

/// What is to become of a member.
#[derive(Clone, Debug, PartialEq)]
pub enum MemberUpdate<'v> {
    /// It stays as it is, present or absent.
    Keep,
    /// It is removed, if it is present.
    Remove,
    /// It is added or replaced. The parts are those of a [`Member`].
    #[expect(missing_docs)]
    Set { value: Cow<'v, [u8]>, score: f64, expires_at_ms: Option<u64> },
}

impl<'v> MemberUpdate<'v> {
    /// Sets a set's member.
    pub const ADD: Self = Self::score(0.0);

    /// Sets a sorted set's member.
    pub const fn score(score: f64) -> Self {
        Self::Set { value: Cow::Borrowed(&[]), score, expires_at_ms: None }
    }

    /// Sets a hash's field.
    #[inline]
    pub fn field(value: impl Into<Cow<'v, [u8]>>, expires_at_ms: Option<u64>) -> Self {
        Self::Set { value: value.into(), score: 0.0, expires_at_ms }
    }

    /// What the member will be, given what it is.
    fn applied<'a>(&'a self, name: &'a [u8], old: Option<Member<'a>>) -> Option<Member<'a>> {
        match *self {
            Self::Keep => old,
            Self::Remove => None,
            Self::Set { ref value, score, expires_at_ms } => {
                Some(Member { name, value, score, expires_at_ms })
            }
        }
    }
}

/// The last update of a member that an operation changes.
struct PendingChange<'a, 'v> {
    found: FoundMember<'a>,
    update: MemberUpdate<'v>,
    /// How many other members had been changed before this one first was.
    sequence: usize,
}

/// What an operation has decided to write. It borrows nothing from the lane.
enum CollectionWrite {
    Packed(RecordKind, Vec<u8>),
    /// The edits of a packed collection.
    Spliced(KeyPlace, RunEdits),
    /// The edits of a large collection, or without one, those that fill a new one.
    Large(Option<Box<LargeCollection>>, CollectionEdits),
}

impl Keyspace<'_> {
    /// For each of `items` in turn, shows `update` the member with that name, as the earlier
    /// updates have left it. The key is created with its first member, and removed with its last.
    /// Returns whether any member was set or removed. Removals never fail for lack of space.
    pub fn update_members<'k, 'n, 'v, M: WorkMeter, T>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        kind: ValueKind,
        mut items: impl Iterator<Item = (&'n [u8], T)>,
        meter: &M,
        mut update: impl FnMut(Option<Member<'_>>, T) -> Result<MemberUpdate<'v>, M::Error>,
    ) -> Result<bool, M::Error> {
        let (key, seed) = (key.into(), self.hash_seed());
        let is_logged = self.memory.change_log().is_some();
        let view = self.collection(key, kind, meter)?;
        let mut changes: BTreeMap<&[u8], PendingChange> = BTreeMap::new();
        while let Some((name, item)) = items.next() {
            let found = view.find_one_of_many(name, items.by_ref().map(|(name, _)| name))?;
            let earlier = changes.get(name);
            let old = earlier.map_or(view.live(found), |it| it.update.applied(name, None));
            let sequence = earlier.map_or(changes.len(), |earlier| earlier.sequence);
            let update = update(old, item)?;
            let copied_bytes = match &update {
                MemberUpdate::Keep => continue,
                MemberUpdate::Remove if old.is_none() => continue,
                MemberUpdate::Remove => 0,
                MemberUpdate::Set { value, .. } => {
                    check_lengths(name, value).map(|()| value.len())?
                }
            };
            meter.charge_memory(2 * size_of::<PendingChange>() + copied_bytes)?;
            changes.insert(name, PendingChange { found, update, sequence });
        }
        if changes.is_empty() {
            return Ok(false);
        }

        let new_members = changes.iter().map(|(name, it)| (it, it.update.applied(name, None)));
        let soonest_ms = new_members.clone().filter_map(|(_, new)| new?.expires_at_ms).min();
        let only_removes = changes.values().all(|it| it.update == MemberUpdate::Remove);
        let write = match view.content {
            Content::Packed(stored, run)
                if soonest_ms.is_none()
                    && let Some(edits) = edit_one_member(&view, stored, run, &changes) =>
            {
                CollectionWrite::Spliced(view.place.expect("it has members"), edits)
            }
            Content::Packed(stored @ (RecordKind::Hash | RecordKind::Set), run)
                if soonest_ms.is_none()
                    && let Some(run) = patched_run(stored, run, &changes) =>
            {
                CollectionWrite::Packed(stored, run)
            }
            Content::Packed(stored, run) => {
                let members = merged_members(packed_members(stored, run), &changes);
                // Members that were added one by one may be more than a new run would take. Trees need room.
                if only_removes {
                    let (kind, run) = pack(kind, members.into_iter());
                    CollectionWrite::Packed(kind, run)
                } else {
                    plan_whole(kind, members, seed, meter)?
                }
            }
            Content::Large(large, ..) => {
                let changes = new_members.map(|(change, new)| (change.found, new));
                let edits = large.prepare(changes, |bytes| meter.charge_memory(bytes))?;
                CollectionWrite::Large(Some(large), edits)
            }
        };
        let expires_at_ms = view.key_expires_at_ms;
        let is_large = matches!(write, CollectionWrite::Large(Some(_), _));
        let names =
            (is_large && is_logged).then(|| Vec::from_iter(changes.keys().map(|it| it.to_vec())));
        let narrowed = names.and_then(|names| MemberChange::begin(self.memory, key.bytes(), names));
        match write {
            CollectionWrite::Packed(kind, run) if only_removes && !run.is_empty() => {
                self.put_remainder(key, kind, &run)?;
            }
            write => self.write_collection(key, kind, write, expires_at_ms, meter)?,
        }
        if let Some(change) = narrowed {
            change.finish(self.memory);
        }
        soonest_ms.map_or(Ok(()), |at_ms| self.expect_expiry(key, at_ms))?;
        Ok(true)
    }

    /// [`Self::update_members`] for one field of a hash. In a packed hash, this writes only the
    /// field and what follows it, and allocates next to nothing.
    #[inline]
    pub fn update_field<'k, 'v, M: WorkMeter>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        name: &[u8],
        meter: &M,
        update: impl FnOnce(Option<Member<'_>>) -> Result<MemberUpdate<'v>, M::Error>,
    ) -> Result<bool, M::Error> {
        let key = key.into();
        let view = self.collection_up_to(key, ValueKind::Hash, Some(name), meter)?;
        let (&Content::Packed(RecordKind::Hash, _), Some(place)) = (&view.content, view.place)
        else {
            return self.update_one(key, name, meter, update);
        };
        let FoundMember { member: old, place: (start, end), .. } = view.find(name)?;
        let run_bytes = place.1.record.meta.written_value_bytes() as usize;
        match update(old)? {
            MemberUpdate::Keep => Ok(false),
            MemberUpdate::Set { ref value, expires_at_ms: None, .. }
                if (old.is_some() || view.len() < max_packed_members(ValueKind::Hash))
                    && let pair = (Pair { key: name, value }).encode()
                    && run_bytes - (end - start) + pair.len() <= MAX_PACKED_BYTES =>
            {
                let range = ByteRange { start: start as u32, end: end as u32 };
                self.splice_at(key, place, range, &pair)?;
                Ok(true)
            }
            decided => self.update_one(key, name, meter, |_| Ok(decided)),
        }
    }

    fn update_one<'v, M: WorkMeter>(
        &mut self,
        key: LookupKey<'_>,
        name: &[u8],
        meter: &M,
        update: impl FnOnce(Option<Member<'_>>) -> Result<MemberUpdate<'v>, M::Error>,
    ) -> Result<bool, M::Error> {
        let item = std::iter::once((name, update));
        self.update_members(key, ValueKind::Hash, item, meter, |old, update| update(old))
    }

    /// Makes `to` a copy of the large collection in `from`.
    pub(crate) fn copy_large<M: WorkMeter>(
        &mut self,
        from: LookupKey<'_>,
        to: LookupKey<'_>,
        kind: ValueKind,
        meter: &M,
    ) -> Result<(), M::Error> {
        let seed = self.hash_seed();
        let view = self.collection(from, kind, meter)?;
        let members = view.to_vec()?;
        let soonest_ms = members.iter().filter_map(|member| member.expires_at_ms).min();
        let write = plan_whole(kind, members, seed, meter)?;
        let expires_at_ms = view.key_expires_at_ms;
        self.write_collection(to, kind, write, expires_at_ms, meter)?;
        Ok(soonest_ms.map_or(Ok(()), |at_ms| self.expect_expiry(to, at_ms))?)
    }

    fn write_collection<M: WorkMeter>(
        &mut self,
        key: LookupKey<'_>,
        kind: ValueKind,
        write: CollectionWrite,
        expires_at_ms: Option<u64>,
        meter: &M,
    ) -> Result<(), M::Error> {
        let (large, edits) = match write {
            CollectionWrite::Packed(_, run) if run.is_empty() => {
                return Ok(self.remove(key).map(drop)?);
            }
            CollectionWrite::Packed(kind, run) => {
                return Ok(self.put_record(key, kind, &run, expires_at_ms)?);
            }
            CollectionWrite::Spliced(place, edits) => {
                let mut place = Some(place);
                for (range, bytes) in edits.iter() {
                    let range = ByteRange { start: range.start as u32, end: range.end as u32 };
                    match place.take() {
                        Some(place) => self.splice_at(key, place, range, bytes)?,
                        None => self.splice(key, range, bytes)?,
                    }
                }
                return Ok(());
            }
            CollectionWrite::Large(large, edits) => (large, edits),
        };
        let edited_members = edits.members();
        self.write_large(key, (kind, large), edited_members, expires_at_ms, meter, |large, heap| {
            large.apply(heap, edits, |heap| charge_step(heap, 2 * SEARCH_NS, meter))
        })
    }

    /// Makes `key` name a new, empty collection, in place of whatever it held.
    pub(crate) fn create_large(
        &mut self,
        key: LookupKey<'_>,
        kind: ValueKind,
        expires_at_ms: Option<u64>,
    ) -> Result<LargeCollection, TxnAbort> {
        // An anchor needs a key in the lane, so the record comes first, and its number after.
        self.put_record(key, RecordKind::String, &0u32.to_le_bytes(), expires_at_ms)?;
        let anchor = self.with_table(|table| table.heap.add_anchor(kind))?;
        let kind = RecordKind::large(kind, false);
        self.put_record(key, kind, &anchor.number.to_le_bytes(), expires_at_ms)?;
        if anchor.by_name.is_compact() {
            self.require_newest_format()?;
        }
        Ok(LargeCollection { kind, anchor, names: NameKeys { seed: self.hash_seed() } })
    }

    /// Has `edit` add to the trees of `key`, which is a draft or a long string, and so is never packed.
    pub(crate) fn grow_large(
        &mut self,
        key: LookupKey<'_>,
        edit: impl FnOnce(&mut LargeCollection, &mut Heap<'_>) -> Result<(), TxnAbort>,
    ) -> Result<(), TxnAbort> {
        self.with_table(|table| {
            let (hash, found) = table.look_up(key)?;
            let record = found.expect("the key has just been read or written").record;
            let bytes_before = table.heap.header.used_bytes();
            let mut large = table.heap.large_collection(record)?;
            edit(&mut large, &mut table.heap)?;
            table.heap.store_anchor(&large.anchor)?;
            table.change_kind(hash, record, large.kind)?;
            // As in `free_garbage`, a write frees as much garbage as it allocates.
            while table.heap.header.used_bytes() > bytes_before
                && table.heap.free_deleted_blocks()? > 0
            {}
            Ok(())
        })
    }

    /// Removes the members of a large sorted set that have these `ranks`, without reading them. Its time follows
    /// the number of their leaves, and maintenance does the rest. It never fails for lack of space.
    pub fn trim<'k, M: WorkMeter>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        ranks: Range<usize>,
        meter: &M,
    ) -> Result<(), M::Error> {
        let (key, kind) = (key.into(), ValueKind::SortedSet);
        let narrowed = MemberChange::begin(self.memory, key.bytes(), Vec::new());
        let view = self.collection(key, kind, meter)?;
        let range = narrowed.as_ref().map(|_| TrimmedRange::of(&view, &ranks)).transpose()?;
        let Content::Large(large, ..) = view.content else {
            panic!("a packed collection is not trimmed")
        };
        self.write_large(key, (kind, Some(large)), 0, None, meter, |large, heap| {
            large.trim(heap, ranks, |heap| charge_step(heap, GARBAGE_STEP_NS, meter))
        })?;
        if let Some((change, range)) = narrowed.zip(range) {
            change.finish_trim(self.memory, range);
        }
        self.require_format_of(RecordKind::TrimmedSortedSet)?;
        Ok(self.expect_expiry(key, self.now_ms)?)
    }

    /// Has `edit` change a large collection, or without one, fill a new one of this kind.
    fn write_large<M: WorkMeter>(
        &mut self,
        key: LookupKey<'_>,
        (kind, large): (ValueKind, Option<Box<LargeCollection>>),
        edited_members: u32,
        expires_at_ms: Option<u64>,
        meter: &M,
        edit: impl FnOnce(&mut LargeCollection, &mut Heap<'_>) -> Result<(), M::Error>,
    ) -> Result<(), M::Error> {
        let bytes_before = self.open()?.heap.header.used_bytes();
        let mut large = match large {
            Some(large) => *large,
            None => self.create_large(key, kind, expires_at_ms)?,
        };
        let mut table = self.open()?;
        edit(&mut large, &mut table.heap)?;
        free_garbage(&mut table.heap, &mut large, bytes_before, edited_members, meter)?;
        table.heap.store_anchor(&large.anchor)?;
        let (hash, found) = table.look_up(key)?;
        let found = found.expect("the key has just been read or written");
        if large.len() == 0 {
            table.delete(hash, found)?;
        } else {
            let record = table.change_kind(hash, found.record, large.record_kind())?;
            table.pack_if_small(hash, record)?;
        }
        Ok(table.heap.store_header()?)
    }
}

/// Frees expired fields of `large`, and then deleted collections, until the lane uses no more than
/// `bytes_before`, or has no such garbage.
///
/// Garbage is made in constant time, and maintenance has only a share of the node's time to free it.
/// So the writes that allocate must free as much, or a client could fill the lane with it. A write
/// reclaims about as many fields as it has edited, at most, since one long value may weigh as much as
/// more short fields than a request has time for.
fn free_garbage<M: WorkMeter>(
    heap: &mut Heap<'_>,
    large: &mut LargeCollection,
    bytes_before: u32,
    edited_members: u32,
    meter: &M,
) -> Result<(), M::Error> {
    let spared_fields = large.anchor.expired.saturating_sub(edited_members);
    // A write keeps no progress, so it sweeps from a random place, and may find nothing there.
    let mut sweep_rank = u32::from_be_bytes(large.names.hash_of(&bytes_before.to_le_bytes())) as _;
    let mut steps =
        0..edited_members.div_ceil(if large.is_trimmed() { EDITS_PER_SWEPT_LEAF } else { 1 });
    while heap.header.used_bytes() > bytes_before {
        if large.anchor.expired > spared_fields && steps.next().is_some() {
            large.reclaim_fields(heap, large.anchor.expired - spared_fields, &mut sweep_rank)?;
        } else if heap.free_deleted_blocks()? == 0 {
            break;
        }
        charge_step(heap, GARBAGE_STEP_NS, meter)?;
    }
    Ok(())
}

fn charge_step<M: WorkMeter>(heap: &Heap<'_>, work_ns: usize, meter: &M) -> Result<(), M::Error> {
    meter.check_transaction(heap.memory.transaction_size())?;
    meter.charge(work_ns)
}

fn check_lengths(name: &[u8], value: &[u8]) -> Result<(), ValueError> {
    match () {
        () if name.len() > MAX_MEMBER_BYTES => Err(ValueError::NameTooLong),
        () if value.len() > MAX_VALUE_BYTES => Err(ValueError::ValueTooLong),
        () => Ok(()),
    }
}

/// The edits of a packed run, if only one member changes, and the collection neither begins, ends nor grows large.
fn edit_one_member<M: WorkMeter>(
    view: &CollectionView<'_, M>,
    kind: RecordKind,
    run: &[u8],
    changes: &BTreeMap<&[u8], PendingChange<'_, '_>>,
) -> Option<RunEdits> {
    // A hash whose last expiring field goes changes its kind, and with that the form of every field.
    if changes.len() > 1 || run.is_empty() || kind == RecordKind::ExpiringHash {
        return None;
    }
    let (name, PendingChange { found, update, .. }) = changes.first_key_value()?;
    if found.member.is_none() && view.len() >= max_packed_members(kind.value_kind()) {
        return None;
    }
    // A set has no order. But a removal from a compressed one may be stored as a mark, which keeps the order.
    let may_reorder = kind == RecordKind::Set && !view.is_compressed;
    let edits = RunEdits::plan(
        kind,
        run,
        found.place.0..found.place.1,
        update.applied(name, None),
        may_reorder,
    );
    (1..=MAX_PACKED_BYTES).contains(&edits.length_after(run)).then_some(edits)
}

/// A packed run after `changes`, unless it would be too large. The other members are copied without
/// being decoded, so none of them may have to move or to change its form.
fn patched_run(
    kind: RecordKind,
    run: &[u8],
    changes: &BTreeMap<&[u8], PendingChange<'_, '_>>,
) -> Option<Vec<u8>> {
    let most_members = max_packed_members(kind.value_kind());
    if changes.len() > most_members {
        return None;
    }
    let mut changes = Vec::from_iter(changes);
    changes.sort_unstable_by_key(|(_, change)| (change.found.place, change.sequence));
    let (mut patched, mut copied, mut has_grown) = (Vec::with_capacity(run.len() + 256), 0, false);
    for (name, PendingChange { found, update, .. }) in changes {
        patched.extend_from_slice(&run[copied..found.place.0]);
        copied = found.place.1;
        if let Some(new) = update.applied(name, None) {
            new.write_to(&mut patched, kind, name);
            has_grown |= found.member.is_none();
        }
        if patched.len() + run.len() - copied > MAX_PACKED_BYTES {
            return None;
        }
    }
    patched.extend_from_slice(&run[copied..]);
    (!has_grown || pairs(&patched).count() <= most_members).then_some(patched)
}

/// The `stored` members after `changes`. New ones come last, in the order of their first update.
fn merged_members<'a>(
    stored: impl Iterator<Item = Member<'a>>,
    changes: &'a BTreeMap<&[u8], PendingChange<'_, '_>>,
) -> Vec<Member<'a>> {
    let mut added = vec![None; changes.len()];
    for (name, change) in changes.iter().filter(|(_, change)| change.found.member.is_none()) {
        added[change.sequence] = change.update.applied(name, None);
    }
    let kept = stored.filter_map(|member| match changes.get(member.name) {
        Some(change) => change.update.applied(member.name, Some(member)),
        None => Some(member),
    });
    let mut members = Vec::with_capacity(changes.len() + 16);
    members.extend(kept.chain(added.into_iter().flatten()));
    members
}

/// Plans to write a collection that has exactly these members.
fn plan_whole<M: WorkMeter>(
    kind: ValueKind,
    mut members: Vec<Member<'_>>,
    seed: u64,
    meter: &M,
) -> Result<CollectionWrite, M::Error> {
    let changed_bytes = members.iter().map(|member| member.raw_bytes(kind) as usize).sum();
    if members.len() <= max_packed_members(kind) && changed_bytes <= MAX_PACKED_BYTES {
        if kind == ValueKind::SortedSet {
            members.sort_by_key(Member::sort_key);
        }
        let (kind, run) = pack(kind, members.iter().copied());
        return Ok(CollectionWrite::Packed(kind, run));
    }
    meter.check_transaction(TransactionSize { changed_bytes, ..TransactionSize::default() })?;
    let (anchor, names) = (Anchor::empty(0, kind), NameKeys { seed });
    let empty = LargeCollection { kind: RecordKind::large(kind, false), anchor, names };
    let additions = members.into_iter().map(|member| {
        (FoundMember { hash: names.hash_of(member.name), ..FoundMember::default() }, Some(member))
    });
    let edits = empty.prepare(additions, |bytes| meter.charge_memory(bytes))?;
    Ok(CollectionWrite::Large(None, edits))
}

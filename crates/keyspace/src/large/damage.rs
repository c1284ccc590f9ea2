//! Collections that have members twice or out of order, as release 0.2.0 could save them.
//!
//! No search of such a tree can be trusted. If that release has swept the tree, some of its references also lead to
//! freed bytes, which other keys may have taken. So it is read with suspicion, and its nodes are never moved or freed.
//! A collection that is found *damaged* is marked in its anchor. It then never changes until it is deleted, and can
//! only be listed as it is stored. Which of two entries is right cannot be known once clients have written to it, so
//! a lane never repairs one (`journal/1202`).
//!
//! In a [suspect](crate::header::KeyspaceHeader::is_suspect) lane, no collection is used until it has been checked,
//! and one that is deleted before then is taken for damaged.

use containment::contain_always;

use super::{Anchor, LargeCollection};
use crate::entry::ValueKind;
use crate::free_map::{AuditPlace, AuditVerdict};
use crate::heap::Heap;
use crate::member::Member;
use crate::memory::{TxnAbort, TxnMemory};
use crate::tree::{LeafKeys, MAX_LEAF_ENTRIES, Scratch};

/// One step of an audit ends with the leaf in which it has read this many members, or this many bytes of names.
const MEMBERS_PER_STEP: usize = 256;
const NAME_BYTES_PER_STEP: usize = 16 << 10;

/// A request that checks collections lets others run after this many steps.
const STEPS_PER_TRY: u32 = 64;

/// A leaf is taken for other bytes if over one name in this many is out of order, and more than one in all.
const NAMES_PER_MISPLACED_NAME: usize = 8;

/// Runs `read` on what may be any bytes. Returns `None` if they prove malformed.
pub fn read_warily<T>(read: impl FnOnce() -> Result<T, TxnAbort>) -> Result<Option<T>, TxnAbort> {
    match contain_always(read) {
        Err(_) | Ok(Err(TxnAbort::DamagedValue)) => Ok(None),
        Ok(outcome) => outcome.map(Some),
    }
}

impl Heap<'_> {
    /// Whether the references of a collection's trees may be followed with no check.
    pub fn is_known_sound(&mut self, anchor: &Anchor) -> bool {
        let is_beyond_doubt = !self.header.is_suspect()
            || anchor.by_name.is_sequence()
            || (self.memory.free_map().verdicts.of(anchor.number) == AuditVerdict::Sound);
        is_beyond_doubt && !anchor.is_damaged()
    }

    pub fn note_verdict(&mut self, number: u32, verdict: AuditVerdict) {
        if self.header.is_suspect() {
            self.memory.free_map().verdicts.conclude(number, verdict);
        }
    }

    /// Whether a collection that is about to be used is damaged. In a suspect lane, it is checked first.
    #[inline]
    pub fn is_damaged(&mut self, large: &LargeCollection) -> Result<bool, TxnAbort> {
        if self.header.is_suspect() && !large.anchor.is_damaged() {
            return Ok(self.check_before_use(large)? == AuditVerdict::Damaged);
        }
        Ok(large.anchor.is_damaged())
    }

    #[cold]
    fn check_before_use(&mut self, large: &LargeCollection) -> Result<AuditVerdict, TxnAbort> {
        let number = large.anchor.number;
        loop {
            let verdicts = &mut self.memory.free_map().verdicts;
            let (verdict, mut place) =
                verdicts.collections.get(&number).cloned().unwrap_or_default();
            if verdict != AuditVerdict::Unfinished {
                return Ok(verdict);
            }
            verdicts.steps = (verdicts.steps + 1) % STEPS_PER_TRY;
            if verdicts.steps == 0 {
                return Err(TxnAbort::Unchecked);
            }
            let verdict = large.audit(self.memory, &mut place)?;
            self.memory.free_map().verdicts.collections.insert(number, (verdict, place));
        }
    }
}

impl LargeCollection {
    /// Checks the order of a few leaves of the tree by name, from `place` on.
    pub fn audit(
        &self,
        memory: &mut dyn TxnMemory,
        place: &mut AuditPlace,
    ) -> Result<AuditVerdict, TxnAbort> {
        match read_warily(|| self.check_order(memory, place))? {
            // A corrupt page is repaired from parity, and must not condemn its collection.
            None | Some(AuditVerdict::Damaged) => memory.verify().map(|()| AuditVerdict::Damaged),
            Some(verdict) => Ok(verdict),
        }
    }

    fn check_order(
        &self,
        memory: &dyn TxnMemory,
        place: &mut AuditPlace,
    ) -> Result<AuditVerdict, TxnAbort> {
        let (tree, scratch) = (&self.anchor.by_name, &Scratch::new());
        let is_sorted_set = self.kind.value_kind() == ValueKind::SortedSet;
        if self.anchor.is_damaged()
            || (is_sorted_set
                && self.anchor.by_weight.len() + self.anchor.expired as usize != tree.len())
        {
            return Ok(AuditVerdict::Damaged);
        }
        // Removals lower the place's rank. A search finds the new one, unless damage leads it too far.
        let first = match place.rank {
            0 => 0,
            rank => rank.min(tree.rank_of(memory, &place.key, &self.names)?),
        };
        let (mut rank, mut name_bytes, mut previous) = (first, 0, Vec::new());
        while rank < tree.len() {
            // The first member was read in the last step, so a step of one would get no further.
            let is_spent = rank - first >= MEMBERS_PER_STEP || name_bytes >= NAME_BYTES_PER_STEP;
            if is_spent && rank - first > 1 {
                *place = AuditPlace { rank: rank - 1, key: previous };
                return Ok(AuditVerdict::Unfinished);
            }
            let leaf = tree.leaf_at(memory, rank)?;
            let ends = [rank, leaf.ranks().end - 1];
            for entry in leaf.entries(memory, rank..usize::MAX, scratch)? {
                let key = self.names.key(memory, entry)?;
                // The branches' keys may be out of order although the members that misled them have been removed.
                let is_lost =
                    ends.contains(&rank) && tree.rank_of(memory, &key, &self.names)? != rank;
                if key <= previous || is_lost {
                    return Ok(AuditVerdict::Damaged);
                }
                rank += 1;
                name_bytes += key.len();
                previous = key;
            }
            if rank <= ends[1] {
                return Err(TxnAbort::DamagedValue);
            }
        }
        Ok(AuditVerdict::Sound)
    }

    /// Shows the members of the leaf by name that has `rank`, from that rank on. A name that is stored twice is
    /// shown twice, as a search finds it, since writes have gone there. Returns the next leaf's rank, if there is one.
    pub fn list_as_stored<'m, E: From<TxnAbort>>(
        &self,
        memory: &'m dyn TxnMemory,
        scratch: &'m Scratch,
        rank: usize,
        mut visit: impl FnMut(Member<'m>) -> Result<(), E>,
    ) -> Result<Option<usize>, E> {
        let tree = &self.anchor.by_name;
        if rank >= tree.len() {
            return Ok(None);
        }
        let Some(leaf) = read_warily(|| tree.leaf_at(memory, rank))? else { return Ok(None) };
        let members = read_warily(|| {
            let entries = leaf.entries(memory, rank..rank + MAX_LEAF_ENTRIES, scratch)?;
            let members = Vec::from_iter(entries.map(|entry| self.member_by_name(entry)));
            let order = |member: &Member<'m>| (self.names.hash_of(member.name), member.name);
            let misplaced = members.array_windows().filter(|[one, next]| order(one) >= order(next));
            let is_plausible =
                misplaced.count() <= (members.len() / NAMES_PER_MISPLACED_NAME).max(1);
            let is_whole =
                (rank + members.len() == leaf.ranks().end) && leaf.has_its_trailer(memory)?;
            (is_plausible && is_whole).then_some(members).ok_or(TxnAbort::DamagedValue)
        })?;
        for stored in members.unwrap_or_default() {
            if let Some(found) =
                read_warily(|| self.find(memory, scratch, stored.name))?.and_then(|it| it.member)
                && read_warily(|| self.is_gone(memory, &found))? != Some(true)
            {
                visit(found)?;
            } else if read_warily(|| self.is_gone(memory, &stored))? != Some(true) {
                visit(stored)?;
            }
        }
        Ok(Some(leaf.ranks().end).filter(|&next| (rank < next) && (next < tree.len())))
    }
}

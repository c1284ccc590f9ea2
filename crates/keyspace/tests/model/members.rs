//! The model's operations on collections.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use arbitrary::Arbitrary;
use stripewell_keyspace::{
    Direction, Member, MemberUpdate, TxnAbort, Unmetered, ValueError, ValueKind,
};

use super::{DifferentialPair, Expiry, ModelEntry, ValueSize};

/// Under the seed 0, the names that are made of these numbers share their hashes in threes.
const TWINS: [[u32; 3]; 4] = [
    [4_124_647, 4_527_268, 15_560_003],
    [5_009_328, 9_748_184, 14_148_845],
    [5_007_290, 12_526_799, 13_529_710],
    [9_809_458, 10_103_147, 12_351_423],
];

/// Scores from here on are alike in their leading bytes, as times are.
const CLOSE_SCORES: f64 = 1.8e9;

pub type ModelMembers = BTreeMap<Vec<u8>, ModelMember>;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ModelMember {
    pub value: Rc<[u8]>,
    score: f64,
    pub expires_at_ms: Option<u64>,
}

#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct MemberRun {
    pub first: u16,
    pub count: u16,
    pub stride: u8,
}

#[derive(Arbitrary, Clone, Copy, Debug)]
pub enum MemberOperation {
    /// The members take turns at `scores` different scores, so few scores make for long ties.
    Set {
        run: MemberRun,
        size: ValueSize,
        expiry: Expiry,
        scores: u16,
    },
    Remove(MemberRun),
    /// Reads the collection in every way there is.
    Read {
        salt: u8,
    },
}

impl MemberRun {
    /// Short names, names that differ only after a long prefix, and a few that fill a node alone.
    fn each(self) -> impl Iterator<Item = Vec<u8>> {
        (0..=usize::from(self.count) % 2048).map(move |rank| {
            let number = (usize::from(self.first) + rank * usize::from(self.stride % 4)) % 2048;
            match number {
                0 => String::new(),
                1..=12 => format!("{:032}", TWINS.as_flattened()[number - 1]),
                _ if number % 128 < 3 => format!("{number:01500}"),
                _ if number % 128 < 11 => format!("{number:0length$}", length = 251 + number % 128),
                _ if number % 2 == 0 => format!("{number:0100}"),
                _ => number.to_string(),
            }
            .into_bytes()
        })
    }
}

impl ModelMember {
    fn named<'a>(&'a self, name: &'a [u8]) -> Member<'a> {
        Member { name, value: &self.value, score: self.score, expires_at_ms: self.expires_at_ms }
    }
}

pub fn only_aborts(error: ValueError) -> TxnAbort {
    let ValueError::Aborted(abort) = error else { panic!("{error:?}") };
    abort
}

impl DifferentialPair {
    /// A missing key becomes a collection of a kind that depends on the key.
    pub(super) fn operate_on_members(
        &mut self,
        key: Vec<u8>,
        operation: MemberOperation,
    ) -> Result<(), TxnAbort> {
        let kinds = [ValueKind::Hash, ValueKind::SortedSet, ValueKind::Set];
        let kind = kinds[key.len() % kinds.len()];
        let mut entry = self.expected(&key).unwrap_or_else(|| ModelEntry::empty(kind));
        if entry.kind == ValueKind::String {
            let refusal = self.keyspace().collection(&key, kind, &Unmetered).err();
            return refusal
                .filter(|it| *it != ValueError::WrongKind)
                .map_or(Ok(()), |it| Err(only_aborts(it)));
        }
        self.model.writes += 1;
        let (kind, salt, now_ms) = (entry.kind, self.model.writes as usize, self.model.now_ms);
        let updates: Vec<_> = match operation {
            MemberOperation::Read { salt } => {
                return self.read_members(&key, &entry, salt.into()).map_err(only_aborts);
            }
            MemberOperation::Remove(run) => run.each().map(|name| (name, None)).collect(),
            MemberOperation::Set { run, size, expiry, scores } => {
                let member = |rank: usize| match kind {
                    ValueKind::Hash => ModelMember {
                        value: vec![salt as u8; size.of(rank % 256)].into(),
                        expires_at_ms: expiry.at_ms(now_ms).map(|at| {
                            at.saturating_add(rank as u64 % 50).clamp(now_ms, i64::MAX as u64)
                        }),
                        score: 0.0,
                    },
                    ValueKind::SortedSet => ModelMember {
                        score: ((rank + salt) % usize::from(scores.max(1))) as f64 / 3.0
                            + if scores % 5 == 3 { CLOSE_SCORES } else { -5.0 },
                        ..ModelMember::default()
                    },
                    _ => ModelMember::default(),
                };
                run.each().enumerate().map(|(rank, name)| (name, Some(member(rank)))).collect()
            }
        };

        let members = Rc::make_mut(&mut entry.members);
        let mut update = |old: Option<Member>, name: &Vec<u8>, new: &Option<ModelMember>| {
            assert_eq!(old, members.get(name).map(|member| member.named(name)));
            let Some(new) = new else {
                members.remove(name);
                return Ok(MemberUpdate::Remove);
            };
            members.insert(name.clone(), new.clone());
            let (value, score) = (new.value.to_vec().into(), new.score);
            Ok(MemberUpdate::Set { value, score, expires_at_ms: new.expires_at_ms })
        };
        let mut keyspace = self.keyspace();
        match &updates[..] {
            [(name, new)] if kind == ValueKind::Hash => {
                keyspace.update_field(&key, name, &Unmetered, |old| update(old, name, new))
            }
            _ => {
                let items = updates.iter().map(|item| (&item.0[..], item));
                keyspace.update_members(&key, kind, items, &Unmetered, |old, (name, new)| {
                    update(old, name, new)
                })
            }
        }
        .map_err(only_aborts)?;
        self.model.live.insert(key, entry);
        Ok(())
    }

    pub(super) fn read_members(
        &mut self,
        key: &[u8],
        entry: &ModelEntry,
        salt: usize,
    ) -> Result<(), ValueError> {
        let mut keyspace = self.keyspace();
        let view = keyspace.collection(key, entry.kind, &Unmetered)?;
        let mut expected: Vec<_> = entry.members.iter().map(|(name, it)| it.named(name)).collect();
        expected.sort_by(|one, other| one.score.total_cmp(&other.score));
        assert_eq!(view.len(), expected.len());

        let (mut listed, mut scanned, mut cursor) = (Vec::new(), Vec::new(), None);
        view.for_each(push_to(&mut listed))?;
        while cursor != Some(0) {
            let visit = push_to(&mut scanned);
            cursor = Some(view.scan(cursor.unwrap_or(0), 1 + salt, usize::MAX, visit)?);
        }
        scanned.sort_by_key(Member::sort_key);
        if entry.kind != ValueKind::SortedSet {
            listed.sort_by_key(Member::sort_key);
        }
        assert!(listed == expected && scanned == expected);

        let (mut drawn, mut state) = (Vec::new(), salt as u64);
        let below = |bound| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as usize % bound
        };
        view.sample(salt.min(expected.len()), false, below, push_to(&mut drawn))?;
        assert_eq!(
            BTreeSet::from_iter(drawn.iter().map(|it| it.name)).len(),
            salt.min(expected.len())
        );
        for member in drawn {
            assert_eq!(view.get(member.name)?, Some(member));
            let rank = expected.iter().position(|it| *it == member).expect("a member is drawn");
            if entry.kind == ValueKind::SortedSet {
                assert_eq!(view.rank_of(member.score, member.name)?, rank);
                let mut range = Vec::new();
                view.for_each_in(rank..rank + 40, Direction::Descending, push_to(&mut range))?;
                assert!(range.iter().rev().eq(expected[rank..].iter().take(40)));
            }
        }
        Ok(())
    }
}

#[test]
fn twins_share_a_hash_and_so_are_scanned_together() {
    let mut pair = DifferentialPair::default();
    let names: Vec<_> = MemberRun { first: 0, count: 200, stride: 1 }.each().collect();
    let (mut keyspace, items) =
        (pair.keyspace(), names.iter().map(|name| (&name[..], MemberUpdate::ADD)));
    keyspace.update_members(b"k", ValueKind::Set, items, &Unmetered, |_, it| Ok(it)).unwrap();
    let view = keyspace.collection(b"k", ValueKind::Set, &Unmetered).unwrap();
    let step =
        |&cursor: &u64| Some(view.scan(cursor, 1, 0, |_| Ok(())).unwrap()).filter(|&it| it != 0);
    assert_eq!(std::iter::successors(Some(0), step).count(), names.len() - 2 * TWINS.len());
}

fn push_to<T>(items: &mut Vec<T>) -> impl FnMut(T) -> Result<(), ValueError> {
    |item| {
        items.push(item);
        Ok(())
    }
}

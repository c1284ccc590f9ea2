//! A copy follows a list, a stream or a sorted set through random edits, some of which are rolled back.

use fastrand::Rng;
use stripewell_keyspace::{
    ChangeLog, End, KeyChange, KeyCopy, Keyspace, SequenceLag, StreamValue, Unmetered, Value,
    ValueError, ValueKind,
};

use crate::streams::{edit_entries, edit_groups};
use crate::{Lane, slices};

const KEY: &str = "queue";
const SEEDS: u64 = 20;

/// Edits the original and its model alike.
type Edit = fn(&mut Keyspace<'_>, &mut Value, &mut Rng) -> Result<(), ValueError>;

#[derive(Default)]
struct Copier {
    source: Lane,
    target: Lane,
    lag: Option<SequenceLag>,
    beginnings: usize,
    patches: usize,
}

impl Copier {
    /// Sends one patch, and returns whether the copy is then exact.
    fn step(&mut self) -> bool {
        for change in self.source.memory.changes.as_mut().unwrap().take() {
            let is_followed = match change {
                KeyChange::Sequence(_, change) => {
                    self.lag.as_mut().is_some_and(|it| it.note(change))
                }
                KeyChange::Members(..) => true,
                KeyChange::Whole(_)
                | KeyChange::Trimmed(..)
                | KeyChange::Receipt(_)
                | KeyChange::All => false,
            };
            self.lag.take_if(|_| !is_followed);
        }
        let read = self.source.run(|keys| keys.copy_sequence(KEY.as_bytes(), self.lag.as_ref()));
        let Some((copy, progress)) = read else {
            assert!(self.lag.is_none(), "the removal was not logged");
            self.target.run(|keys| Ok(keys.remove(KEY)?));
            return true;
        };
        self.target.run(|keys| keys.apply_copy(&copy));
        self.patches += 1;
        self.beginnings += usize::from(self.lag.is_none());
        match &mut self.lag {
            Some(lag) => lag.advance(progress),
            None => self.lag = Some(SequenceLag::after(progress)),
        }
        self.lag.as_ref().unwrap().items() == 0
    }
}

fn edit_list(
    keys: &mut Keyspace<'_>,
    model: &mut Value,
    random: &mut Rng,
) -> Result<(), ValueError> {
    let (Value::List(model), mut list) = (model, keys.list(KEY, &Unmetered)?) else {
        unreachable!()
    };
    let most = if random.u8(..60) == 0 { 40_000 } else { random.choice([1, 3, 40, 900]).unwrap() };
    let (count, len) = (random.usize(1..=most), model.len());
    let element = |_| random.u64(..).to_le_bytes().repeat(random.usize(..6));
    let added = Vec::from_iter((0..count).map(element));
    let (few, rank) = (count.min(len), random.usize(..=len));
    match random.u8(..10) {
        0 | 1 => {
            model.splice(..0, added.iter().rev().cloned());
            list.push(End::Front, &slices(&added))
        }
        2 | 3 => {
            model.extend_from_slice(&added);
            list.push(End::Back, &slices(&added))
        }
        4 | 5 => {
            let ranks = if random.bool() { 0..few } else { len - few..len };
            model.drain(ranks.clone());
            list.remove(ranks)
        }
        6 => {
            let ranks = if random.u8(..10) == 0 {
                rank..len.min(rank + few)
            } else {
                few / 2..len - few / 3
            };
            *model = model[ranks.clone()].to_vec();
            list.keep(ranks)
        }
        7 => {
            let ranks = Vec::from_iter((rank..len).step_by(random.usize(1..9)).take(count));
            ranks.iter().rev().for_each(|&rank| drop(model.remove(rank)));
            list.remove_each(&ranks)
        }
        _ => {
            let ranks = rank..len.min(rank + random.usize(..2));
            model.splice(ranks.clone(), [added[0].clone()]);
            list.splice(ranks, &added[0])
        }
    }
}

fn edit_stream(
    keys: &mut Keyspace<'_>,
    model: &mut Value,
    random: &mut Rng,
) -> Result<(), ValueError> {
    let (Value::Stream(model), mut stream) = (model, keys.stream(KEY, &Unmetered)?) else {
        unreachable!()
    };
    if !stream.exists() {
        stream.set_state(model.state)?;
    }
    let edit = if random.bool() { edit_groups } else { edit_entries };
    edit(&mut stream, model, random)
}

fn follow(seed: u64, mut model: Value, edit: Edit) -> Copier {
    let (random, mut copier) = (&mut Rng::with_seed(seed), Copier::default());
    copier.source.run(|keys| (0..seed % 50 + 1).try_for_each(|_| edit(keys, &mut model, random)));
    copier.source.memory.changes = Some(ChangeLog::default());
    for _ in 0..8 {
        for _ in 0..random.usize(1..30) {
            let mut edited = model.clone();
            let commits = random.u8(..4) > 0;
            let outcome = copier.source.attempt(|keys| {
                (0..random.usize(1..3)).try_for_each(|_| edit(keys, &mut edited, random))?;
                if random.u8(..8) == 0 {
                    keys.set_expiry(KEY, random.bool().then(|| random.u64(1..1 << 40)))?;
                }
                if commits { Ok(()) } else { Err(ValueError::WrongKind) }
            });
            assert_eq!(outcome.is_ok(), commits, "{seed}");
            if commits {
                model = edited;
            }
            (0..random.usize(..3)).for_each(|_| _ = copier.step());
            copier.source.maintain();
            copier.target.maintain();
        }
        copier.target.check();
        while !copier.step() {}
        let [original, copy] = [&mut copier.source, &mut copier.target]
            .map(|lane| lane.run(|keys| keys.read_value(KEY, &Unmetered)));
        assert!(copy == original, "{seed}");
        assert!(copy.map_or(Value::List(Vec::new()), |(value, _)| value) == model, "{seed}");
    }
    copier
}

fn seed_count() -> u64 {
    std::env::var("COPY_SEEDS").map_or(SEEDS, |it| it.parse().unwrap())
}

fn assert_follows(empty: &Value, edit: Edit) {
    let (mut beginnings, mut patches) = (0, 0);
    for seed in 0..seed_count() {
        let copier = follow(seed, empty.clone(), edit);
        beginnings += copier.beginnings;
        patches += copier.patches;
    }
    // A sequence that is packed or missing begins again with each edit.
    assert!(4 * beginnings < patches, "{beginnings} of {patches} patches began again");
}

#[test]
fn a_copy_follows_a_list() {
    assert_follows(&Value::List(Vec::new()), edit_list);
}

#[test]
fn a_copy_follows_a_stream_and_its_groups() {
    assert_follows(&Value::Stream(StreamValue::default().into()), edit_stream);
}

#[test]
fn no_edit_of_a_long_stream_makes_its_copy_begin_again() {
    let is_long = |lane: &mut Lane| lane.run(|keys| Ok(keys.footprint(KEY)?)) > Some(8 << 10);
    for seed in 0..seed_count() {
        let (random, mut lane) = (&mut Rng::with_seed(seed), Lane::default());
        let mut model = Value::Stream(StreamValue::default().into());
        lane.memory.changes = Some(ChangeLog::default());
        for _ in 0..200 {
            let (was_long, parts) = (is_long(&mut lane), model.member_count());
            lane.run(|keys| edit_stream(keys, &mut model, random));
            let changes = lane.memory.changes.as_mut().unwrap().take();
            // The log does not list thousands of removals.
            if was_long && is_long(&mut lane) && parts < model.member_count() + 2000 {
                assert!(!changes.contains(&KeyChange::Whole(KEY.into())), "{seed}: {changes:?}");
            }
        }
    }
}

/// The copy takes each trim at once, and the changed members only later, as in a reshape.
#[test]
fn a_copy_follows_the_trims_of_a_sorted_set_and_their_sweeps() {
    for seed in 0..seed_count() {
        let (random, [mut source, mut target]) =
            (&mut Rng::with_seed(seed), <[Lane; 2]>::default());
        let members = |random: &mut Rng, count| {
            let member = |_| (random.u32(..9000).to_string().into(), f64::from(random.i8(..)));
            Value::SortedSet((0..count).map(member).collect())
        };
        let first = members(random, 9000);
        for lane in [&mut source, &mut target] {
            lane.run(|keys| keys.write_piece(KEY, &first, None, &Unmetered));
        }
        source.memory.changes = Some(ChangeLog::default());
        let mut stale = Vec::new();
        for _ in 0..10 {
            let (added, rank) = (members(random, 200), random.usize(..2000));
            source.run(|keys| keys.write_piece(KEY, &added, None, &Unmetered));
            source.run(|keys| {
                let len = keys.collection(KEY, ValueKind::SortedSet, &Unmetered)?.len();
                let start = random.choice([0, rank, len - 300]).unwrap();
                keys.trim(KEY, start..start + 300, &Unmetered)
            });
            if random.bool() {
                source.settle();
            }
            for change in source.memory.changes.as_mut().unwrap().take() {
                match change {
                    KeyChange::Members(_, names) => stale.extend(names),
                    KeyChange::Trimmed(key, range) => {
                        target.run(|keys| keys.apply_copy(&KeyCopy::of_trim(key, range)));
                    }
                    _ => panic!("the copy must begin again with seed {seed}"),
                }
            }
        }
        while !stale.is_empty() {
            let names = stale.iter().map(Vec::as_slice);
            let (copy, count) =
                source.run(|keys| keys.copy_members(KEY.as_bytes(), names)).unwrap();
            target.run(|keys| keys.apply_copy(&copy));
            stale.drain(..count);
        }
        target.check();
        assert!(target.value(KEY) == source.value(KEY), "{seed}");
    }
}

#[test]
fn a_trim_can_take_all_that_a_copy_has_so_far() {
    let members = |numbers: std::ops::Range<u32>| {
        Value::SortedSet(numbers.map(|it| (it.to_string().into(), it.into())).collect())
    };
    let mut source = Lane::default();
    source.run(|keys| keys.write_piece(KEY, &members(0..2000), None, &Unmetered));
    source.memory.changes = Some(ChangeLog::default());
    source.run(|keys| keys.trim(KEY, 0..1000, &Unmetered));
    let KeyChange::Trimmed(key, range) = source.memory.changes.unwrap().take().remove(0) else {
        panic!("the trim was not logged")
    };
    let trim = KeyCopy::of_trim(key, range);
    let former_value = Value::String(b"a former value".to_vec());
    for (copied, left) in [
        (members(0..0), None),
        (members(0..10), None),
        (members(0..1000), None),
        (members(990..1010), Some(members(1000..1010))),
        (former_value.clone(), Some(former_value)),
    ] {
        let mut target = Lane::default();
        target.run(|keys| keys.write_piece(KEY, &copied, None, &Unmetered));
        target.run(|keys| keys.apply_copy(&trim));
        assert_eq!(target.value(KEY), left);
    }
}

#[test]
fn the_copy_of_a_sliding_window_stays_small_though_its_time_stands_still() {
    // A leaf has few such names, so the leaves that the writes themselves sweep are not enough.
    let name = |number: u32| {
        let mut name = vec![0; 400];
        Rng::with_seed(number.into()).fill(&mut name);
        name
    };
    let [mut source, mut target] = <[Lane; 2]>::default();
    source.memory.changes = Some(ChangeLog::default());
    let (mut rank, mut sizes) = (0, Vec::new());
    for round in 0..60_u32 {
        let numbers = round * 1000..(round + 1) * 1000;
        let added = Value::SortedSet(numbers.map(|it| (name(it), it.into())).collect());
        for lane in [&mut source, &mut target] {
            lane.run(|keys| keys.write_piece(KEY, &added, None, &Unmetered));
        }
        if round >= 10 {
            source.run(|keys| keys.trim(KEY, 0..1000, &Unmetered));
        }
        for change in source.memory.changes.as_mut().unwrap().take() {
            let KeyChange::Trimmed(key, range) = change else { continue };
            while let Some(next) = target.run(|keys| keys.sweep_copy(&key, rank)) {
                rank = next;
            }
            target.run(|keys| keys.apply_copy(&KeyCopy::of_trim(key, range)));
        }
        sizes.extend(target.run(|keys| Ok(keys.footprint(KEY)?)));
    }
    target.check();
    assert!(target.value(KEY) == source.value(KEY));
    // The source has had no maintenance, and so shows what the copy would take with no sweep.
    let unswept = source.run(|keys| Ok(keys.footprint(KEY)?)).unwrap();
    assert!(
        sizes[59] < 2 * sizes[10] && unswept > 2 * sizes[10],
        "{sizes:?}, and {unswept} unswept"
    );
}

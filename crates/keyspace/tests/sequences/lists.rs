//! Random edits of lists, while the lane is compacted, fills up and changes its owner.

use std::ops::ControlFlow;

use fastrand::Rng;
use stripewell_keyspace::{
    Direction, End, FreeMap, Keyspace, TxnAbort, TxnMemory, Unmetered, Value, ValueError,
};

use crate::{Lane, slices};

type Model = Vec<Vec<u8>>;

fn element(random: &mut Rng, usual_bytes: usize) -> Vec<u8> {
    let most_bytes = if random.u8(..100) == 0 { 5000 } else { usual_bytes };
    (0..random.usize(..=most_bytes)).map(|_| random.u8(..)).collect()
}

/// Adds to the list and to its model alike.
fn grow(
    keys: &mut Keyspace<'_>,
    key: &str,
    model: &mut Model,
    random: &mut Rng,
    bytes: usize,
) -> Result<(), ValueError> {
    let mut list = keys.list(key, &Unmetered)?;
    let count = random.choice([1, 1, 1, 3, 40, 1500]).unwrap();
    let added = Vec::from_iter((0..count).map(|_| element(random, bytes)));
    match random.u8(..4) {
        0 => {
            model.splice(..0, added.iter().rev().cloned());
            list.push(End::Front, &slices(&added))
        }
        1 => {
            model.extend(added.clone());
            list.push(End::Back, &slices(&added))
        }
        // Many inserts at one place make many leaves share a label.
        _ => {
            let rank = random.usize(..=model.len());
            added.into_iter().try_for_each(|element| {
                let ranks = rank..model.len().min(rank + usize::from(random.u8(..4) == 0));
                list.splice(ranks.clone(), &element)?;
                model.splice(ranks, [element]);
                Ok(())
            })
        }
    }
}

fn shrink(
    keys: &mut Keyspace<'_>,
    key: &str,
    model: &mut Model,
    random: &mut Rng,
) -> Result<(), ValueError> {
    let (mut list, length) = (keys.list(key, &Unmetered)?, model.len());
    let count = random.choice([1, 1, 1, 5, 60, length / 3]).unwrap().min(length);
    let start = [0, length - count, random.usize(..=length - count)][random.usize(..3)];
    match random.u8(..24) {
        0 => {
            *model = model[start..start + count].to_vec();
            list.keep(start..start + count)
        }
        1 | 2 => {
            let one_in = random.choice([1, 2, 2, 50, 50]).unwrap();
            let ranks = Vec::from_iter((start..length).filter(|_| random.u8(..one_in) == 0));
            ranks.iter().rev().for_each(|&rank| _ = model.remove(rank));
            list.remove_each(&ranks)
        }
        _ => {
            model.drain(start..start + count);
            list.remove(start..start + count)
        }
    }
}

fn assert_part_matches(lane: &mut Lane, key: &str, model: &Model, random: &mut Rng) {
    lane.run(|keys| {
        let (list, start) = (keys.list(key, &Unmetered)?, random.usize(..=model.len()));
        assert_eq!(list.len(), model.len());
        let mut ranks = start..model.len().min(start + 300);
        list.for_each(ranks.clone(), Direction::Descending, |rank, element| {
            assert_eq!((Some(rank), element), (ranks.next_back(), &model[rank][..]));
            Ok(ControlFlow::Continue(()))
        })?;
        assert!(ranks.is_empty());
        Ok(())
    });
}

#[test]
fn lists_behave_as_vectors_and_a_removal_needs_no_room() {
    for seed in 0..12 {
        let (random, mut lane) = (&mut Rng::with_seed(seed), Lane::default());
        let (mut models, bytes) = ([Model::new(), Model::new()], [3, 40, 700][seed as usize % 3]);
        for step in 0..400 {
            let index = random.usize(..2);
            let (key, mut model) = (["a", "b"][index], models[index].clone());
            lane.memory.limit = (random.u8(..4) == 0).then(|| lane.memory.length());
            if random.bool() {
                lane.run(|keys| shrink(keys, key, &mut models[index], random));
            } else {
                match lane.attempt(|keys| grow(keys, key, &mut model, random, bytes)) {
                    Ok(()) => models[index] = model,
                    Err(error) => assert_eq!(error, ValueError::Aborted(TxnAbort::Full)),
                }
            }
            lane.memory.limit = None;
            if random.u8(..30) == 0 {
                *lane.memory.free_map() = FreeMap::default();
            }
            (0..random.u8(..4)).for_each(|_| _ = lane.maintain());
            assert_part_matches(&mut lane, key, &models[index], random);
            if step % 8 == 0 {
                lane.check();
            }
        }
        lane.run(|keys| keys.copy("a", "copy", &Unmetered));
        lane.run(|keys| Ok(keys.rename("b", "renamed")?));
        lane.settle();
        for (key, model) in ["copy", "renamed"].into_iter().zip(models) {
            assert!(lane.value(key) == (!model.is_empty()).then_some(Value::List(model)), "{seed}");
        }
    }
}

#[test]
fn a_long_range_goes_without_its_branches_being_written() {
    let mut lane = Lane::default();
    let elements = Vec::from_iter((0..20_000_u32).map(|it| it.to_le_bytes().repeat(300)));
    lane.run(|keys| keys.list("a", &Unmetered)?.push(End::Back, &slices(&elements)));
    lane.run(|keys| keys.list("a", &Unmetered)?.keep(9000..12_000));
    assert!(lane.cost.changed_bytes < 30_000, "{:?}", lane.cost);
    lane.check();
    assert!(lane.value("a") == Some(Value::List(elements[9000..12_000].to_vec())));
}

#[test]
fn a_new_owner_finds_every_leaf_of_many_branches_that_share_one_label() {
    let mut lane = Lane::default();
    lane.run(|keys| {
        let mut list = keys.list("a", &Unmetered)?;
        (0..3000).try_for_each(|rank| list.splice(rank / 2..rank / 2, &[rank as u8; 600]))
    });
    let before = lane.value("a");
    *lane.memory.free_map() = FreeMap::default();
    lane.settle();
    assert!(lane.value("a") == before);
}

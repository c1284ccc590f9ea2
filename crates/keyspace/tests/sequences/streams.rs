//! Random edits of a stream and its groups, against the value that it should then be read as.

use fastrand::Rng;
use stripewell_keyspace::{
    ConsumerTimes, Delivery, FreeMap, GroupChanges, GroupPosition, Stream, StreamEntry, StreamId,
    StreamValue, TxnMemory, Unmetered, Value, ValueError,
};

use crate::Lane;

type TestStream<'a, 'm> = Stream<'a, 'm, Unmetered>;

pub fn edit_entries(
    stream: &mut TestStream,
    model: &mut StreamValue,
    random: &mut Rng,
) -> Result<(), ValueError> {
    let StreamValue { state, entries, .. } = model;
    let some_id = StreamId { ms: random.u64(..=state.last_id.ms + 1), seq: random.u64(..2) };
    assert_eq!(stream.rank_of(some_id)?, entries.partition_point(|entry| entry.id < some_id));
    match random.u8(..8) {
        0 => {
            let count = random.usize(..=entries.len());
            entries.drain(..count);
            stream.trim(count)?;
        }
        1 => {
            let ids =
                Vec::from_iter(entries.extract_if(.., |_| random.u8(..3) == 0).map(|it| it.id));
            state.max_deleted_id = ids.iter().copied().fold(state.max_deleted_id, StreamId::max);
            assert_eq!(stream.delete(&ids.repeat(2))?, ids.len());
        }
        _ => {
            for _ in 0..random.choice([1, 1, 4, 300]).unwrap() {
                state.last_id =
                    StreamId { ms: state.last_id.ms + random.u64(1..3), seq: random.u64(..2) };
                state.entries_added += 1;
                let (name, value) = (b"n".to_vec(), vec![b'7'; random.usize(..90)]);
                stream.append(state.last_id, [(&name[..], &value[..])].into_iter())?;
                entries.push(StreamEntry { id: state.last_id, fields: vec![(name, value)] });
            }
        }
    }
    Ok(())
}

pub fn edit_groups(
    stream: &mut TestStream,
    model: &mut StreamValue,
    random: &mut Rng,
) -> Result<(), ValueError> {
    let [group_name, name] = [3, 4].map(|names| vec![b'n'; random.usize(..names)]);
    let Some(group) = stream.group(&group_name)? else {
        model.groups.entry(group_name.clone()).or_default();
        return stream.create_group(&group_name, GroupPosition::default()).map(drop);
    };
    let consumers = &mut model.groups.get_mut(&group_name).unwrap().consumers;
    let Some(consumer) = stream.consumer(&group, &name)? else {
        consumers.entry(name.clone()).or_default();
        return stream.create_consumer(&group, &name, ConsumerTimes::default()).map(drop);
    };
    match random.u8(..12) {
        0 => {
            model.groups.remove(&group_name);
            stream.remove_group(&group)
        }
        1 => {
            let pending = consumers.remove(&name).unwrap().pending;
            stream.remove_consumer(&group, &consumer).map(|count| assert_eq!(count, pending.len()))
        }
        _ => {
            let mut changes = GroupChanges::new(&group);
            for &StreamEntry { id, .. } in model.entries.iter().step_by(random.usize(1..4)) {
                let old = stream.pending(&group, id)?;
                let expected = consumers.values_mut().find_map(|it| it.pending.remove(&id));
                assert_eq!(old.map(|old| old.delivery), expected);
                if random.u8(..3) == 0 {
                    old.into_iter().for_each(|old| changes.acknowledge(old));
                } else {
                    let delivery = Delivery { at_ms: random.u64(..), count: random.u64(..300) };
                    changes.deliver(id, old, &consumer, delivery);
                    consumers.get_mut(&name).unwrap().pending.insert(id, delivery);
                }
            }
            stream.apply(changes)
        }
    }
}

#[test]
fn a_stream_is_read_and_copied_as_it_was_written() {
    for seed in 0..8 {
        let (random, mut lane) = (&mut Rng::with_seed(seed), Lane::default());
        let mut model = StreamValue::default();
        lane.run(|keys| keys.stream("s", &Unmetered)?.set_state(model.state));
        for step in 0..250 {
            let edit = if seed > 1 && random.bool() { edit_groups } else { edit_entries };
            lane.run(|keys| edit(&mut keys.stream("s", &Unmetered)?, &mut model, random));
            if random.u8(..30) == 0 {
                *lane.memory.free_map() = FreeMap::default();
            }
            lane.maintain();
            if step % 10 == 0 {
                lane.run(|keys| keys.copy("s", "copy", &Unmetered));
                assert!(lane.value("copy") == Some(Value::Stream(model.clone().into())), "{seed}");
                lane.check();
            }
        }
    }
}

#[test]
fn a_group_with_many_pending_entries_goes_without_its_leaves_being_written() {
    let mut lane = Lane::default();
    let group = lane.run(|keys| {
        let mut stream = keys.stream("s", &Unmetered)?;
        let group = stream.create_group(b"g", GroupPosition::default())?;
        let consumer = stream.create_consumer(&group, b"c", ConsumerTimes::default())?;
        let mut changes = GroupChanges::new(&group);
        for id in 1..50_000 {
            changes.deliver(id.into(), None, &consumer, Delivery::default());
        }
        stream.apply(changes).map(|()| group)
    });
    lane.run(|keys| keys.stream("s", &Unmetered)?.remove_group(&group));
    assert!(lane.cost.changed_bytes < 30_000, "{:?}", lane.cost);
    lane.check();
}

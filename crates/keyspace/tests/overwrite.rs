//! The notice of a restore, which may stay in a lane that is opened again.

use stripewell_keyspace::{
    Keyspace, MaintenanceState, OverwriteStage, PlainMemory, Superblock, TxnMemory, Unmetered,
    Value,
};

fn superblock() -> Superblock {
    Superblock::new(0..=99, 7)
}

fn transact<T>(memory: &mut PlainMemory, work: impl FnOnce(&mut Keyspace<'_>) -> T) -> T {
    let outcome = work(&mut Keyspace::new(memory, superblock(), 1000));
    memory.commit();
    outcome
}

fn put(memory: &mut PlainMemory, key: u64) {
    let value = Value::String(b"value".to_vec());
    transact(memory, |it| it.write_piece(&key.to_string(), &value, Some(5000), &Unmetered))
        .unwrap();
}

fn write_head(memory: &mut PlainMemory, head: &[u8]) {
    memory.resize(memory.length().max(head.len() as u32)).unwrap();
    memory.write(0, head).unwrap();
    memory.commit();
}

#[test]
fn a_lane_with_a_notice_keeps_its_keys_and_can_be_used_as_before() {
    for keys in [0, 100] {
        for (is_withdrawn, idle_steps) in [(false, 0), (false, 50), (true, 0), (true, 50)] {
            let memory = &mut PlainMemory::default();
            (0..keys).for_each(|key| put(memory, key));
            assert_eq!(OverwriteStage::of(memory.bytes()), OverwriteStage::Intact);
            write_head(memory, &OverwriteStage::with_notice(memory.bytes(), &superblock()));
            assert_eq!(OverwriteStage::of(memory.bytes()), OverwriteStage::Announced);
            if is_withdrawn {
                write_head(memory, &OverwriteStage::without_notice(memory.bytes()));
                assert_eq!(OverwriteStage::of(memory.bytes()), OverwriteStage::Intact);
            }

            let mut state = MaintenanceState::default();
            for _ in 0..idle_steps {
                transact(memory, |it| it.check().and_then(|_| it.maintain(&mut state))).unwrap();
            }
            put(memory, keys);
            transact(memory, |it| it.check()).unwrap();
            assert_eq!(transact(memory, |it| it.usage()).unwrap().keys, keys + 1);
        }
    }
}

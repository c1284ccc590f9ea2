//! Random scripts, with aborts and rollbacks, against a plain map.

mod differential;

use differential::members::{MemberOperation, MemberRun};
use differential::{Expiry, InjectedFault, KeyRun, Operation, ScriptedTxn, ValueSize};
use proptest::collection::vec;
use proptest::prelude::*;

fn keys() -> impl Strategy<Value = KeyRun> {
    (prop_oneof![0..8u16, 0..2048u16], prop_oneof![0..4u8, any::<u8>()], 0..4u8)
        .prop_map(|(first, count, stride)| KeyRun { first, count, stride })
}

fn size() -> impl Strategy<Value = ValueSize> {
    prop_oneof![
        any::<u8>().prop_map(ValueSize::Exactly),
        any::<u8>().prop_map(ValueSize::UpTo),
        prop_oneof![8185..8200u16, any::<u16>()].prop_map(ValueSize::Large),
    ]
}

fn expiry() -> impl Strategy<Value = Expiry> {
    let edges = prop::sample::select(vec![0, (1 << 48) - 1, 1 << 48, i64::MAX as u64]);
    prop_oneof![
        3 => Just(Expiry::Never),
        3 => any::<u8>().prop_map(|ms| Expiry::In { ms }),
        1 => edges.prop_map(|ms| Expiry::At { ms }),
    ]
}

fn operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        20 => keys().prop_map(Operation::Get),
        60 => (keys(), size(), expiry()).prop_map(|(k, size, expiry)| Operation::Put(k, size, expiry)),
        20 => (keys(), expiry()).prop_map(|(keys, expiry)| Operation::SetExpiry(keys, expiry)),
        40 => keys().prop_map(Operation::Remove),
        1 => Just(Operation::Clear),
        30 => any::<u8>().prop_map(|count| Operation::Scan { count }),
        5 => any::<u64>().prop_map(Operation::RandomKey),
        70 => Just(Operation::Maintain),
        70 => Just(Operation::Repack),
        10 => any::<u8>().prop_map(Operation::Adopt),
        3 => any::<u8>().prop_map(Operation::SetCodec),
        10 => any::<u8>().prop_map(|ms| Operation::Wait { ms }),
    ]
}

fn member_operation() -> impl Strategy<Value = MemberOperation> {
    let run = || {
        (
            prop_oneof![0..16u16, 0..2048u16],
            prop_oneof![Just(0), 0..8u16, 0..200u16, 0..2048u16],
            0..4u8,
        )
            .prop_map(|(first, count, stride)| MemberRun { first, count, stride })
    };
    let set = (run(), size(), expiry(), prop_oneof![0..4u16, any::<u16>()]);
    prop_oneof![
        4 => set.prop_map(|(run, size, expiry, scores)| MemberOperation::Set { run, size, expiry, scores }),
        4 => run().prop_map(MemberOperation::Remove),
        1 => any::<u8>().prop_map(|salt| MemberOperation::Read { salt }),
    ]
}

fn operation_on_collections() -> impl Strategy<Value = Operation> {
    let few_keys = || (0..8u16).prop_map(|first| KeyRun { first, count: 0, stride: 0 });
    prop_oneof![
        50 => (any::<u8>(), member_operation()).prop_map(|(key, it)| Operation::Members(key, it)),
        2 => any::<(u8, u8)>().prop_map(|(from, to)| Operation::Rename(from, to)),
        1 => any::<(u8, u8)>().prop_map(|(from, to)| Operation::Copy(from, to)),
        2 => few_keys().prop_map(Operation::Remove),
        2 => (few_keys(), expiry()).prop_map(|(keys, expiry)| Operation::SetExpiry(keys, expiry)),
        5 => (0..30u8).prop_map(|ms| Operation::Wait { ms }),
        40 => Just(Operation::Maintain),
        5 => operation(),
    ]
}

fn fault() -> impl Strategy<Value = InjectedFault> {
    prop_oneof![
        6 => Just(InjectedFault::None),
        3 => prop_oneof![0..30u16, 0..3000u16].prop_map(|after| InjectedFault::Absent { after }),
        3 => prop_oneof![Just(0), any::<u8>()].prop_map(|room| InjectedFault::Full { room }),
        1 => Just(InjectedFault::Retracted),
        1 => Just(InjectedFault::MaintenanceStateLost),
        1 => Just(InjectedFault::FreeMapLost),
    ]
}

fn transaction(operation: impl Strategy<Value = Operation>) -> impl Strategy<Value = ScriptedTxn> {
    (vec(operation, 1..4), fault())
        .prop_map(|(operations, fault)| ScriptedTxn { operations, fault })
}

proptest! {
    #[test]
    fn a_keyspace_behaves_as_a_plain_map(seed: u64, script in vec(transaction(operation()), 1..120)) {
        differential::run(seed, &script);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 2, ..ProptestConfig::default() })]

    /// Some of the names share their hashes under the seed 0.
    #[test]
    fn collections_behave_as_plain_maps(script in vec(transaction(operation_on_collections()), 1..100)) {
        differential::run(0, &script);
    }
}

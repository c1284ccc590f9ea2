//! Runs the fuzz target's check as a property test.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use resp::encode_request;

use crate::arbitrary_input::check_input;
use crate::fixture::TestClients;

const WORDS: &str = "k|{k}2||0|1|-1|2|9223372036854775807|-9223372036854775808|1e308|*|[|nx|get|ex|count|match\
    |type|id|idx|db|auth|setname|filterby|pattern|withvalues|get k|return KEYS|#!lua\n|\r\n|\u{0}|é";

/// Any command or subcommand in the table, with any words after it.
fn request() -> impl Strategy<Value = Vec<u8>> {
    let names = TestClients::new().ask("command list").replace(['[', ']'], "")
        + &" multi exec set hset".repeat(5);
    let names: Vec<_> = names.split(' ').map(str::to_owned).collect();
    let words = select(WORDS.split('|').collect::<Vec<_>>());
    (select(names), vec(words, 0..5)).prop_map(|(name, words)| {
        let mut request = Vec::new();
        encode_request(&mut request, &name.split('|').chain(words).collect::<Vec<_>>());
        request
    })
}

#[test]
fn a_transaction_may_subscribe_to_several_channels_at_once() {
    check_input(b"\0multi\r\npsubscribe a b\r\nmset k k\r\nexec\r\n");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn any_input_is_withstood(
        mood: u8,
        requests in vec(request(), 0..60),
        damage in vec(any::<(Index, u8)>(), 0..3),
    ) {
        let mut bytes = [vec![mood], requests.concat()].concat();
        for (place, byte) in damage {
            *place.get_mut(&mut bytes) = byte;
        }
        check_input(&bytes);
    }
}

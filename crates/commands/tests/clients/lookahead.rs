//! Looking ahead at a client's requests changes none of their replies.

use std::ops::ControlFlow;

use proptest::prelude::*;
use stripewell_commands::StepResult;

use crate::fixture::TestClients;

fn request() -> impl Strategy<Value = Vec<u8>> {
    let long = format!("MGET{}", " {a}1".repeat(3000));
    let too_many_before_auth = format!("MGET{}", " {a}1".repeat(20));
    let lines = [
        "SET {a}1 x",
        "SET {a}2 long",
        "APPEND {a}1 y",
        "GET {a}1",
        "GET {a}2",
        "DEL {a}1 {a}2",
        "INCR {a}3",
        "HSET {a}4 f v",
        "HLEN {a}4",
        "HGET {a}4 f",
        "HGET {a}4 g",
        "HGET {a}1 f",
        "GET {a}4",
        "GETEX {a}1",
        "GETEX {a}1 PXAT 1",
        "INFO stats",
        "GET",
        "NONSENSE",
        "",
        "MULTI",
        "EXEC",
        "RESET",
        "AUTH secret",
        "AUTH secret",
        &long,
        &too_many_before_auth,
    ];
    let lines = prop::sample::select(lines.map(String::from).to_vec());
    (lines, prop::bool::weighted(0.1)).prop_map(|(line, is_inline)| {
        if is_inline || line.is_empty() {
            return format!("{line}\r\n").into_bytes();
        }
        let mut request = Vec::new();
        resp::encode_request(&mut request, &line.split(' ').collect::<Vec<_>>());
        request
    })
}

/// Each step names a client, and how many keys to look ahead at before its next request runs.
fn replies(inputs: &[Vec<u8>; 2], steps: &[(usize, usize)], seed: u64) -> [Vec<u8>; 2] {
    let mut test = TestClients::with_password("secret");
    test.ask("AUTH secret");
    test.other_asks("AUTH secret");
    let mut inputs = inputs.each_ref().map(Vec::as_slice);
    let mut replies = [Vec::new(), Vec::new()];
    for &(client, mut keys) in steps {
        let (id, input) = (test.ids[client], &mut inputs[client]);
        if keys > 0 {
            test.clients.peek_keys(id, input, seed, |_| {
                keys -= 1;
                if keys > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
        }
        match test.clients.step(id, input, &mut test.host, &mut replies[client]) {
            StepResult::Answered { consumed } => *input = &input[consumed..],
            StepResult::Close => *input = &[],
            StepResult::Incomplete | StepResult::Waiting | StepResult::Yielded => {}
        }
    }
    replies
}

proptest! {
    #[test]
    fn replies_are_the_same_whenever_and_however_far_the_node_looks_ahead(
        inputs in prop::array::uniform2(prop::collection::vec(request(), 30)),
        steps in prop::collection::vec((0..2usize, prop_oneof![3 => Just(0), 1 => 1..9000usize]), 60),
        has_right_seed: bool,
    ) {
        let inputs = inputs.map(|requests| requests.concat());
        let seed = TestClients::new().host.map.unwrap().seed + u64::from(!has_right_seed);
        let plain: Vec<_> = steps.iter().map(|&(client, _)| (client, 0)).collect();
        prop_assert!(replies(&inputs, &steps, seed) == replies(&inputs, &plain, seed));
    }
}

//! Any bytes from a peer or a controller, bare or dressed as the protocol, leave a node standing.
#![no_main]

#[path = "../../crates/node/tests/garbage/fuzz_node.rs"]
mod fuzz_node;

libfuzzer_sys::fuzz_target!(|blows: Vec<(u8, &[u8])>| {
    let mut siege = fuzz_node::FuzzNode::new();
    for (disguise, bytes) in blows {
        siege.feed(disguise.into(), bytes);
    }
    siege.assert_healthy();
});

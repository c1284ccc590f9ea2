//! Any bytes from a peer or a controller, bare or dressed as the protocol, leave a node standing.
#![no_main]

#[path = "../../crates/node/tests/garbage/siege.rs"]
mod siege;

libfuzzer_sys::fuzz_target!(|blows: Vec<(u8, &[u8])>| {
    let mut siege = siege::FuzzNode::new();
    for (disguise, bytes) in blows {
        siege.feed(disguise.into(), bytes);
    }
    siege.assert_healthy();
});

//! Garbage from a peer or a controller closes that connection, and nothing else.

mod deferred;
mod forgotten;
mod fuzz_node;

use fuzz_node::{FuzzNode, InputFraming};
use proptest::prelude::*;

proptest! {
    #[test]
    fn a_node_outlasts_any_bytes(inputs: Vec<(u8, Vec<u8>)>) {
        let mut target = FuzzNode::new();
        for (framing, bytes) in inputs {
            target.feed(InputFraming::from(framing), &bytes);
        }
        target.assert_healthy();
    }

    #[test]
    fn a_frame_that_fails_its_checksum_closes_its_connection(checksum: u32, messages: Vec<u8>) {
        let length = 28 + messages.len() as u32;
        let frame = [&checksum.to_le_bytes()[..], &length.to_le_bytes(), &[0; 20], &messages].concat();
        prop_assert!(FuzzNode::new().feed(InputFraming::AfterPreamble, &frame));
    }
}

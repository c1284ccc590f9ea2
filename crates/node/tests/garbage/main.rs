//! Garbage from a peer or a controller closes that connection, and nothing else.

mod early;
mod siege;

use proptest::prelude::*;
use siege::{Disguise, Siege};

proptest! {
    #[test]
    fn a_node_outlasts_any_bytes(blows: Vec<(u8, Vec<u8>)>) {
        let mut siege = Siege::new();
        for (disguise, bytes) in blows {
            siege.feed(Disguise::from(disguise), &bytes);
        }
        siege.assert_healthy();
    }

    #[test]
    fn a_frame_that_fails_its_checksum_closes_its_connection(checksum: u32, letters: Vec<u8>) {
        let length = 24 + letters.len() as u32;
        let frame = [&checksum.to_le_bytes()[..], &length.to_le_bytes(), &[0; 16], &letters].concat();
        prop_assert!(Siege::new().feed(Disguise::AfterPreamble, &frame));
    }
}

//! The fast codec: LZ77 in whole bytes, like LZ4, with two additions for records (journal/078).
//!
//! Compressed bytes are a list of *sequences* and *runs*, each of which starts with a token:
//!
//! ```text
//! sequence  | lll mmmmm | more of l | l literals | distance: 1 or 2 | more of m |      lll < 7
//! run       | 111 fffff | count | that many characters, packed in form f |
//! ```
//!
//! A sequence copies its literals, and then `m + 4` bytes from `distance` bytes back. The dictionary
//! lies just before the value. A number that is too large for its field goes on in further bytes,
//! which are added to it up to the first that is not 255.
//!
//! Records of one shape have their fields in one order, so a match tends to lie at about the same
//! distance as the last. Such a *near* distance takes one byte. And most of what matches nothing is
//! ids, numbers and tokens, so a run packs those at 4 or 6 bits a character.
//!
//! A plain run that follows an empty one is *sealed*: no match copies from it, so its bytes can be changed where they
//! lie. Only an [edit](edit) makes those, for counters. A decoder that knows nothing of seals reads the same value.

mod decode;
mod edit;
mod encode;
mod runs;
mod token;

pub use decode::{Expansion, decompress};
pub use edit::ValueChange;
pub use encode::{Encoder, worst_case_bytes};

const MIN_MATCH_BYTES: usize = 4;
const MATCH_BITS: u8 = 5;
/// The largest values of a token's two fields, which mean that more follows.
const LITERALS_LIMIT: usize = 6;
const MATCH_LIMIT: usize = (1 << MATCH_BITS) - 1;
const FIRST_RUN_TOKEN: u8 = 7 << MATCH_BITS;
/// An empty plain run, and the token of another.
const SEAL: [u8; 3] = [FIRST_RUN_TOKEN, 0, FIRST_RUN_TOKEN];

/// A distance whose first byte is at least this is near. Any other has two bytes, high one first.
const FIRST_NEAR_BYTE: u8 = 0xE0;
/// Near distances begin this far below the last distance.
const NEAR_BELOW: usize = 16;
const NEAR_DISTANCES: usize = 0x100 - FIRST_NEAR_BYTE as usize;
pub const MAX_DISTANCE: usize = FIRST_NEAR_BYTE as usize * 0x100 - 1;

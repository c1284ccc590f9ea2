//! Learns a server's [`StreamLayout`] from what the server itself has written.

use crate::input::Input;
use crate::stream_encode::{DISPUTED_TEXT_BYTES, StreamLayout};

impl StreamLayout {
    /// A value after which the layouts differ.
    pub const PROBE: &[u8] = &[b'x'; DISPUTED_TEXT_BYTES];

    /// The layout of a server whose `DUMP` has given this `payload` for a stream with one value, [`Self::PROBE`].
    pub fn of_probe(payload: &[u8]) -> Option<Self> {
        let mut input = Input::new(payload, 2 * DISPUTED_TEXT_BYTES);
        // The type, the number of nodes and the first node's id come before its listpack.
        input.byte().and_then(|_| input.length()).and_then(|_| input.skip_string()).ok()?;
        let listpack = input.string().ok()?;
        let end = listpack.iter().rposition(|&byte| byte == Self::PROBE[0])? + 1;
        match listpack[end..] {
            [0, 0xff, 0xff, ..] => Some(Self::Old),
            [0x7f, 0xff, ..] => Some(Self::New),
            _ => None,
        }
    }
}

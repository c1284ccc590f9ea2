//! What `FUNCTION DUMP` returns and `FUNCTION RESTORE` takes.
//!
//! ```text
//! | 245 | a library's text | 245 | ... | version: 2 | CRC-64 of all before: 8 |
//! ```

use crate::checksum::RunningChecksum;
use crate::error::{RdbError, RdbResult};
use crate::file::FUNCTION_LIBRARY;
use crate::format::Dialect;
use crate::input::Input;
use crate::output::write_string;
use crate::payload::{PayloadCheck, seal};

/// The version of Redis 7.0, which brought functions.
const VERSION: u16 = 10;

/// A payload with these texts of libraries.
pub fn dump_libraries<'a>(texts: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut payload = Vec::new();
    for text in texts {
        payload.push(FUNCTION_LIBRARY);
        write_string(&mut payload, text).expect("writing to a vector cannot fail");
    }
    let mut checksum = RunningChecksum::default();
    checksum.add(&payload);
    seal(&mut payload, checksum, VERSION);
    payload
}

/// The texts in a payload. Those that are compressed may expand to `max_bytes` together.
pub fn read_libraries(payload: &[u8], max_bytes: usize) -> RdbResult<Vec<Vec<u8>>> {
    PayloadCheck::default().advance(payload, usize::MAX)?;
    let (covered, _) = payload.split_last_chunk::<8>().ok_or(RdbError::WrongChecksum)?;
    let (body, version) = covered.split_last_chunk().ok_or(RdbError::WrongChecksum)?;
    Dialect::of_version(u16::from_le_bytes(*version))?;
    let mut input = Input::new(body, max_bytes).expanding_to_at_most(max_bytes);
    let mut texts = Vec::new();
    while !input.source.is_empty() {
        if input.byte()? != FUNCTION_LIBRARY {
            return Err(RdbError::Malformed("it holds something other than libraries"));
        }
        texts.push(input.string()?);
    }
    Ok(texts)
}

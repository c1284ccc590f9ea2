//! What `DUMP` returns and `RESTORE` takes.
//!
//! ```text
//! | type | value | version: 2 | CRC-64 of all before: 8 |
//! ```

use keyspace::Value;

use crate::checksum::CRC_64;
use crate::decode::ValueDecoder;
use crate::encode::{type_code, write_value};
use crate::error::{RdbError, RdbResult};
use crate::format::{Dialect, Encoding};
use crate::input::Input;
use crate::stream_encode::revision_for;

/// A payload that any Redis since 5.0 and any Valkey accepts, unless the value is a hash with fields
/// that expire. Then it takes Valkey 9. A stream that has groups or has lost entries takes Redis 7.0 or 7.2.
pub fn dump(value: &Value) -> Vec<u8> {
    dump_for(value, Dialect::Valkey)
}

/// The same, but fields that expire are written in `dialect`. In [`Dialect::Common`] they lose their expiries.
pub fn dump_for(value: &Value, dialect: Dialect) -> Vec<u8> {
    let version = match value {
        // Each revision came with the next version.
        Value::Stream(stream) => {
            Dialect::Common.version() + u16::from(revision_for(stream, dialect)) - 1
        }
        _ if value.has_expiring_fields() => dialect.version(),
        _ => Dialect::Common.version(),
    };
    let mut payload = vec![type_code(value, dialect)];
    write_value(&mut payload, value, dialect).expect("writing to a vector cannot fail");
    payload.extend(version.to_le_bytes());
    payload.extend(CRC_64.checksum(&payload).to_le_bytes());
    payload
}

/// Reads the value in a payload.
pub struct PayloadReader<'a> {
    input: Input<&'a [u8]>,
    decoder: ValueDecoder,
}

impl<'a> PayloadReader<'a> {
    /// Checks the payload's version and checksum. No string in it may take over `max_string_bytes`,
    /// and nor may all its compressed strings together, once they are expanded.
    pub fn new(payload: &'a [u8], max_string_bytes: usize) -> RdbResult<Self> {
        let (checked, checksum) = payload.split_last_chunk().ok_or(RdbError::WrongChecksum)?;
        let (body, version) = checked.split_last_chunk().ok_or(RdbError::WrongChecksum)?;
        if CRC_64.checksum(checked) != u64::from_le_bytes(*checksum) {
            return Err(RdbError::WrongChecksum);
        }
        let dialect = Dialect::of_version(u16::from_le_bytes(*version))?;
        let mut input = Input::new(body, max_string_bytes).expanding_to_at_most(max_string_bytes);
        let encoding = Encoding::of(input.byte()?, dialect)?;
        Ok(Self { decoder: ValueDecoder::begin(encoding, &mut input)?, input })
    }

    /// A whole string, or the next members of a collection.
    pub fn next_piece(&mut self) -> RdbResult<Option<Value>> {
        self.decoder.next_piece(&mut self.input)
    }

    /// All that is left of the value. An empty collection is `None`.
    pub fn into_value(mut self) -> RdbResult<Option<Value>> {
        Value::from_pieces(|| self.next_piece())
    }
}

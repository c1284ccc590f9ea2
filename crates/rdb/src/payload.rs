//! What `DUMP` returns and `RESTORE` takes.
//!
//! ```text
//! | type | value | version: 2 | CRC-64 of all before: 8 |
//! ```

use keyspace::{Member, Value, ValueKind};

use crate::checksum::RunningChecksum;
use crate::decode::ValueDecoder;
use crate::encode::{stream_type_code, type_code, write_member, write_value};
use crate::error::{RdbError, RdbResult};
use crate::format::{self, Dialect, Encoding};
use crate::input::Input;
use crate::output::write_length;
use crate::stream_encode::StreamLayout;
use crate::stream_encode::revision_for;

/// A payload that any Redis since 5.0 and any Valkey accepts, unless the value is a hash with fields
/// that expire. Then it takes Valkey 9. A stream that has groups or has lost entries takes Redis 7.0 or 7.2.
pub fn dump(value: &Value) -> Vec<u8> {
    dump_for(value, Dialect::Valkey)
}

/// What `DUMP` gives a client, who may take it to Redis 7.0. That is [`dump`], except that a stream's consumers count
/// as active when they were last seen.
pub fn dump_for_client(value: &Value) -> Vec<u8> {
    match value {
        Value::Stream(_) => dump_in_layout(value, Dialect::Common, StreamLayout::New),
        _ => dump(value),
    }
}

/// Like [`dump`], but fields that expire are written in `dialect`. In [`Dialect::Common`] they lose their expiries.
pub fn dump_for(value: &Value, dialect: Dialect) -> Vec<u8> {
    dump_in_layout(value, dialect, StreamLayout::usual_in(dialect))
}

/// The same, for a server whose layout of streams is known.
pub fn dump_in_layout(value: &Value, dialect: Dialect, layout: StreamLayout) -> Vec<u8> {
    let version = match value {
        Value::Stream(stream) => version_of_stream(revision_for(stream, dialect)),
        _ if value.has_expiring_fields() => dialect.version(),
        _ => Dialect::Common.version(),
    };
    let mut payload = vec![type_code(value, dialect)];
    write_value(&mut payload, value, dialect, layout).expect("writing to a vector cannot fail");
    let mut checksum = RunningChecksum::default();
    checksum.add(&payload);
    seal(&mut payload, checksum, version);
    payload
}

/// Each revision came with the next version.
fn version_of_stream(revision: u8) -> u16 {
    Dialect::Common.version() + u16::from(revision) - 1
}

/// Ends a payload whose bytes so far have this `checksum`.
fn seal(out: &mut Vec<u8>, mut checksum: RunningChecksum, version: u16) {
    checksum.add(&version.to_le_bytes());
    out.extend(version.to_le_bytes());
    out.extend(checksum.value().to_le_bytes());
}

/// Writes what [`dump`] would, one member at a time. It is for a list, a hash, a set or a sorted set.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PayloadWriter {
    type_code: u8,
    version: u16,
    kind: ValueKind,
}

impl PayloadWriter {
    /// How much [`Self::finish`] adds.
    pub const TRAILER_BYTES: usize = 10;

    /// A writer for a value of this kind.
    pub fn new(kind: ValueKind, has_expiring_fields: bool) -> Self {
        let type_code = match kind {
            ValueKind::Hash if has_expiring_fields => format::VALKEY_EXPIRING_HASH,
            ValueKind::Hash => format::HASH,
            ValueKind::Set => format::SET,
            ValueKind::SortedSet => format::SORTED_SET,
            ValueKind::List => format::LIST,
            ValueKind::String | ValueKind::Stream => panic!("{kind:?} is no run of members"),
        };
        let is_valkeys = type_code == format::VALKEY_EXPIRING_HASH;
        let version = if is_valkeys { Dialect::Valkey } else { Dialect::Common }.version();
        Self { type_code, version, kind }
    }

    /// Its members are the stream's nodes, which a [`StreamWriter`](crate::StreamWriter) writes.
    pub(crate) fn of_stream(revision: u8) -> Self {
        let type_code = stream_type_code(revision);
        Self { type_code, version: version_of_stream(revision), kind: ValueKind::Stream }
    }

    /// The value's type.
    pub fn kind(self) -> ValueKind {
        self.kind
    }

    /// What comes before so many members.
    pub fn header(self, count: usize) -> Vec<u8> {
        let mut header = vec![self.type_code];
        write_length(&mut header, count as u64).expect("writing to a vector cannot fail");
        header
    }

    /// Appends a member. A list's element is a name.
    pub fn write(self, out: &mut Vec<u8>, member: Member<'_>) {
        write_member(out, member, self.type_code).expect("writing to a vector cannot fail");
    }

    /// Ends a payload whose header and members have this `checksum`.
    pub fn finish(self, out: &mut Vec<u8>, checksum: RunningChecksum) {
        seal(out, checksum, self.version);
    }
}

/// Checks a payload's checksum, a part at a time.
#[derive(Default)]
pub struct PayloadCheck {
    checksum: RunningChecksum,
    checked_bytes: usize,
}

impl PayloadCheck {
    /// Goes over up to `most_bytes` more of the same `payload`, and returns whether all of it is now known to be sound.
    pub fn advance(&mut self, payload: &[u8], most_bytes: usize) -> RdbResult<bool> {
        let (covered, expected) = payload.split_last_chunk().ok_or(RdbError::WrongChecksum)?;
        let rest = &covered[self.checked_bytes..];
        let part = &rest[..rest.len().min(most_bytes)];
        self.checksum.add(part);
        self.checked_bytes += part.len();
        let has_ended = part.len() == rest.len();
        if has_ended && self.checksum.value() != u64::from_le_bytes(*expected) {
            return Err(RdbError::WrongChecksum);
        }
        Ok(has_ended)
    }
}

/// A [`PayloadReader`] that does not borrow its payload.
pub struct SuspendedReader {
    reader: PayloadReader<'static>,
    unread_bytes: usize,
}

impl SuspendedReader {
    /// Goes on with the same `payload`.
    pub fn resume(self, payload: &[u8]) -> PayloadReader<'_> {
        let end = payload.len() - PayloadWriter::TRAILER_BYTES;
        let PayloadReader { input, decoder } = self.reader;
        PayloadReader { input: input.with_source(&payload[end - self.unread_bytes..end]), decoder }
    }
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
        PayloadCheck::default().advance(payload, usize::MAX)?;
        Self::of_checked(payload, max_string_bytes, max_string_bytes)
    }

    /// The same, for a payload that has passed a [`PayloadCheck`].
    pub fn of_checked(
        payload: &'a [u8],
        max_string_bytes: usize,
        max_expanded_bytes: usize,
    ) -> RdbResult<Self> {
        let (covered, _) = payload.split_last_chunk::<8>().ok_or(RdbError::WrongChecksum)?;
        let (body, version) = covered.split_last_chunk().ok_or(RdbError::WrongChecksum)?;
        let dialect = Dialect::of_version(u16::from_le_bytes(*version))?;
        let mut input = Input::new(body, max_string_bytes).expanding_to_at_most(max_expanded_bytes);
        let encoding = Encoding::of(input.byte()?, dialect)?;
        Ok(Self { decoder: ValueDecoder::begin(encoding, &mut input)?, input })
    }

    /// A whole string, or the next members of a collection.
    pub fn next_piece(&mut self) -> RdbResult<Option<Value>> {
        self.decoder.next_piece(&mut self.input)
    }

    /// Lets go of the payload, to go on later.
    pub fn suspend(self) -> SuspendedReader {
        let unread_bytes = self.input.source.len();
        let reader =
            PayloadReader { input: self.input.with_source(&[][..]), decoder: self.decoder };
        SuspendedReader { reader, unread_bytes }
    }

    /// All that is left of the value. An empty collection is `None`.
    pub fn into_value(mut self) -> RdbResult<Option<Value>> {
        Value::from_pieces(|| self.next_piece())
    }
}

//! Redis's serialization: the payloads of `DUMP` and `RESTORE`, and whole RDB files.
//!
//! It reads what Redis writes up to RDB version 17, and what Valkey writes up to 81. Strings, hashes,
//! sets, sorted sets, lists and streams become a [`Value`], whatever their encoding. Other types are named
//! and skipped.
//!
//! No input is trusted. Memory is allocated for the bytes that are there, never for a length that
//! they claim, and a collection is read in pieces, so that its reader can stop between them.
//!
//! The modules form layers. Each uses only those that come later in this list:
//!
//! 1. `file` and `payload`: the two containers.
//! 2. `decode`, `encode` and `skip`: one value, with `list`, `stream_decode` and `stream_encode`.
//! 3. `packed`: listpacks, ziplists and intsets, in which small collections are stored.
//! 4. `input`, `output`, `lzf` and `checksum`: lengths, strings and CRC-64.
//! 5. `format` and `error`: versions, type codes, and what can be wrong.

mod checksum;
mod decode;
mod encode;
mod error;
mod file;
mod format;
mod input;
mod list;
mod lzf;
mod output;
mod packed;
mod payload;
mod skip;
mod stream_decode;
mod stream_encode;
mod stream_probe;

pub use checksum::RunningChecksum;
pub use encode::LATEST_REDIS_FIELD_EXPIRY_MS;
pub use error::RdbError;
pub use file::{FileKey, FileReader, FileWriter};
pub use format::Dialect;
pub use keyspace::{HashField, StreamEntry, StreamValue, Value};
pub use payload::{
    PayloadCheck, PayloadReader, PayloadWriter, SuspendedReader, dump, dump_for, dump_for_client,
    dump_in_layout,
};
pub use stream_encode::{DISPUTED_TEXT_BYTES, StreamLayout, StreamWriter};

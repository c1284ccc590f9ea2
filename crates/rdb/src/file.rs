//! A whole RDB file.
//!
//! ```text
//! | REDIS0011 or VALKEY080 | record | ... | 255 | CRC-64 of all before, or zero: 8 |
//! ```
//!
//! A record is a value's type, its key and the value, or else an opcode and its operands.

use std::io::{self, BufRead, Write};

use keyspace::Value;

use crate::checksum::Checksummed;
use crate::decode::ValueDecoder;
use crate::encode::{type_code, write_value};
use crate::error::{RdbError, RdbResult};
use crate::format::{Dialect, Encoding};
use crate::input::Input;
use crate::output::write_string;
use crate::skip::{skip_module_data, skip_value};
use crate::stream_encode::StreamLayout;

const NO_EVICTION: u8 = 241;
const SLOT_IMPORT: u8 = 243;
const SLOT_SIZES: u8 = 244;
const FUNCTION_LIBRARY: u8 = 245;
const MODULE_STATE: u8 = 247;
const IDLE_TIME: u8 = 248;
const FREQUENCY: u8 = 249;
const PROPERTY: u8 = 250;
const DATABASE_SIZES: u8 = 251;
const EXPIRY_MS: u8 = 252;
const EXPIRY_SECONDS: u8 = 253;
const SELECT_DATABASE: u8 = 254;
const END: u8 = 255;

/// The longest string that Redis takes, by default.
const MAX_STRING_BYTES: usize = 512 << 20;
const FIRST_VERSION_WITH_CHECKSUM: u16 = 5;

/// A key in a file. Its value comes from [`FileReader::next_piece`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileKey {
    /// The number of its database.
    pub database: u64,
    /// The key itself.
    pub name: Vec<u8>,
    /// When it expires, which may be in the past.
    pub expires_at_ms: Option<u64>,
    /// The name of its type, if that is no [`Value`]. It then has no pieces.
    pub unsupported_type: Option<&'static str>,
}

/// Reads the keys of a file in order. The checksum is at the end, so a caller that must not act on a
/// damaged file reads it through first.
///
/// A string that is too long for any lane is cut to one byte over that limit, so it is still too long.
pub struct FileReader<R> {
    input: Input<Checksummed<R>>,
    dialect: Dialect,
    has_checksum: bool,
    /// Whether other bytes may follow the file's end.
    is_in_stream: bool,
    database: u64,
    function_libraries: u64,
    decoder: ValueDecoder,
}

impl<R: BufRead> FileReader<R> {
    /// Reads the file's header.
    pub fn new(source: R) -> RdbResult<Self> {
        let mut input = Input::new(Checksummed::new(source), MAX_STRING_BYTES)
            .keeping_at_most(keyspace::MAX_STRING_BYTES + 1);
        let header: [u8; 9] = input.array()?;
        let digits = header.strip_prefix(b"REDIS").or(header.strip_prefix(b"VALKEY"));
        let version = digits.and_then(|digits| str::from_utf8(digits).ok()?.parse().ok());
        let version = version.ok_or(RdbError::NotRdb)?;
        Ok(Self {
            input,
            dialect: Dialect::of_version(version)?,
            has_checksum: version >= FIRST_VERSION_WITH_CHECKSUM,
            is_in_stream: false,
            database: 0,
            function_libraries: 0,
            decoder: ValueDecoder::Done,
        })
    }

    /// The same for a file within a replication stream. Nothing beyond its end is consumed.
    pub fn in_stream(source: R) -> RdbResult<Self> {
        Ok(Self { is_in_stream: true, ..Self::new(source)? })
    }

    /// Passes over what is left of the last value. `None` is the end of a file that matches its
    /// checksum.
    pub fn next_key(&mut self) -> RdbResult<Option<FileKey>> {
        while self.next_piece()?.is_some() {}
        let (input, mut expires_at_ms) = (&mut self.input, None);
        let encoding = loop {
            match input.byte()? {
                END => return self.verify_end().map(|()| None),
                SELECT_DATABASE => self.database = input.length()?,
                EXPIRY_MS => expires_at_ms = Some(input.time_ms()?),
                EXPIRY_SECONDS => {
                    expires_at_ms = Some(1000 * i64::from(i32::from_le_bytes(input.array()?)));
                }
                FUNCTION_LIBRARY => {
                    self.function_libraries += 1;
                    input.skip_string()?;
                }
                PROPERTY => input.skip_string().and_then(|()| input.skip_string())?,
                MODULE_STATE => skip_module_data(input)?,
                FREQUENCY => input.skip_bytes(1)?,
                IDLE_TIME => input.skip_lengths(1)?,
                DATABASE_SIZES => input.skip_lengths(2)?,
                SLOT_SIZES => input.skip_lengths(3)?,
                NO_EVICTION if self.dialect == Dialect::Redis => {}
                SLOT_IMPORT if self.dialect == Dialect::Valkey => {
                    input.skip_string()?;
                    input.for_each(|input| input.skip_lengths(2))?;
                }
                code => break Encoding::of(code, self.dialect)?,
            }
        };
        let (name, mut unsupported_type) = (input.string()?, None);
        if let Encoding::Unsupported(encoding) = encoding {
            unsupported_type = Some(encoding.type_name());
            skip_value(input, encoding)?;
        } else {
            self.decoder = ValueDecoder::begin(encoding, input)?;
        }
        let expires_at_ms = expires_at_ms.map(|at_ms| at_ms.max(0) as u64);
        Ok(Some(FileKey { database: self.database, name, expires_at_ms, unsupported_type }))
    }

    /// The last key's whole string, or the next members of its collection.
    pub fn next_piece(&mut self) -> RdbResult<Option<Value>> {
        self.decoder.next_piece(&mut self.input)
    }

    /// How many libraries of `FUNCTION LOAD` have been passed over so far.
    pub fn function_libraries(&self) -> u64 {
        self.function_libraries
    }

    fn verify_end(&mut self) -> RdbResult<()> {
        let actual = self.input.source.checksum();
        // A server with `rdbchecksum no` writes zero.
        let stated = if self.has_checksum { u64::from_le_bytes(self.input.array()?) } else { 0 };
        if stated != 0 && stated != actual {
            return Err(RdbError::WrongChecksum);
        }
        if self.is_in_stream {
            return Ok(());
        }
        // An append-only file may begin as an RDB file, and have its latest writes after that.
        match self.input.source.inner.fill_buf()? {
            [] => Ok(()),
            _ => Err(RdbError::Malformed("something follows its end, as in an append-only file")),
        }
    }
}

/// Writes a file whose keys are all in database 0.
pub struct FileWriter<W> {
    out: Checksummed<W>,
    dialect: Dialect,
    stream_layout: StreamLayout,
}

impl<W: Write> FileWriter<W> {
    /// Writes the file's header.
    pub fn new(out: W, dialect: Dialect) -> io::Result<Self> {
        let (mut out, version) = (Checksummed::new(out), dialect.version());
        match dialect {
            Dialect::Valkey => write!(out, "VALKEY{version:03}")?,
            Dialect::Common | Dialect::Redis => write!(out, "REDIS{version:04}")?,
        }
        out.write_all(&[SELECT_DATABASE, 0])?;
        Ok(Self { out, dialect, stream_layout: StreamLayout::usual_in(dialect) })
    }

    /// Writes streams in this layout, whatever the dialect.
    pub fn set_stream_layout(&mut self, layout: StreamLayout) {
        self.stream_layout = layout;
    }

    /// Writes a whole key. In [`Dialect::Common`], a hash's fields lose their expiries.
    pub fn write_key(
        &mut self,
        name: &[u8],
        value: &Value,
        expires_at_ms: Option<u64>,
    ) -> io::Result<()> {
        if let Some(at_ms) = expires_at_ms {
            self.out.write_all(&[EXPIRY_MS])?;
            self.out.write_all(&at_ms.to_le_bytes())?;
        }
        self.out.write_all(&[type_code(value, self.dialect)])?;
        write_string(&mut self.out, name)?;
        write_value(&mut self.out, value, self.dialect, self.stream_layout)
    }

    /// What the file is being written to.
    pub fn get_ref(&self) -> &W {
        &self.out.inner
    }

    /// Ends the file. Without this, no server loads it.
    pub fn finish(mut self) -> io::Result<W> {
        self.out.write_all(&[END])?;
        let checksum = self.out.checksum();
        self.out.write_all(&checksum.to_le_bytes())?;
        Ok(self.out.inner)
    }
}

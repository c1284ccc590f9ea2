//! Why bytes could not be read.

use std::io;

pub type RdbResult<T> = Result<T, RdbError>;

/// What is wrong with a payload or a file.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RdbError {
    #[error("it is not an RDB file")]
    NotRdb,
    #[error("it has RDB version {0}, and only Redis's 1 to 17 and Valkey's 80 and 81 can be read")]
    UnknownVersion(u16),
    #[error("it does not match its checksum")]
    WrongChecksum,
    #[error("it ends too soon")]
    Truncated,
    #[error("it is damaged: {0}")]
    Malformed(&'static str),
    #[error("it has a record of unknown type {0}")]
    UnknownType(u8),
    #[error("it holds a {0}, which Stripewell cannot store")]
    UnsupportedType(&'static str),
    #[error("it has a string of over {0} bytes")]
    StringTooLong(usize),
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for RdbError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Truncated } else { Self::Io(error) }
    }
}

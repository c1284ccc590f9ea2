//! How an operation whose time depends on a value is interrupted, and how it fails.

use crate::memory::{TransactionSize, TxnAbort};

/// Why an operation on a collection, or on part of a string, failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueError {
    /// The transaction cannot go on.
    Aborted(TxnAbort),
    /// The key holds another type. Nothing has changed.
    WrongKind,
    /// The key holds a collection that an audit has found damaged. Nothing has changed.
    Damaged,
    /// A name is over [`MAX_MEMBER_BYTES`](crate::MAX_MEMBER_BYTES). Nothing has changed.
    NameTooLong,
    /// A value is over [`MAX_VALUE_BYTES`](crate::MAX_VALUE_BYTES). Nothing has changed.
    ValueTooLong,
    /// A string is over [`MAX_STRING_BYTES`](crate::MAX_STRING_BYTES). Nothing has changed.
    StringTooLong,
    /// An element is over [`MAX_ELEMENT_BYTES`](crate::MAX_ELEMENT_BYTES). Nothing has changed.
    ElementTooLong,
}

impl From<TxnAbort> for ValueError {
    fn from(abort: TxnAbort) -> Self {
        Self::Aborted(abort)
    }
}

/// Lets the caller interrupt an operation whose time grows with the size of a collection. After an
/// error from any method, the transaction must be rolled back.
pub trait WorkMeter {
    /// The caller's own error, which operations return in place of a [`ValueError`].
    type Error: From<ValueError> + From<TxnAbort>;

    /// Counts work that is about to be done.
    fn charge(&self, work_ns: usize) -> Result<(), Self::Error>;

    /// Counts memory that the operation is about to fill, and to keep until it ends.
    fn charge_memory(&self, bytes: usize) -> Result<(), Self::Error> {
        self.charge(bytes)
    }

    /// Whether the operation may take as long as it likes, and so should rather save memory than time.
    fn is_patient(&self) -> bool {
        false
    }

    /// Runs one piece of an operation, whose memory is freed before the next.
    fn in_piece<T>(&self, piece: impl FnOnce() -> T) -> T {
        piece()
    }

    /// The error for [`ValueError::Damaged`], which may name the key.
    fn refuse_damaged(&self, _key: &[u8]) -> Self::Error {
        ValueError::Damaged.into()
    }

    /// Reports that the transaction has grown to `size`, or is about to.
    fn check_transaction(&self, _size: TransactionSize) -> Result<(), Self::Error> {
        Ok(())
    }
}

/// A meter for work that its caller has bounded in some other way.
pub struct Unmetered;

impl WorkMeter for Unmetered {
    type Error = ValueError;

    fn charge(&self, _: usize) -> Result<(), ValueError> {
        Ok(())
    }
}

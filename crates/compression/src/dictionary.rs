//! A dictionary, and the tables that each codec prepares from it.

use std::cell::{OnceCell, RefCell, RefMut};

use siphasher::sip128::SipHasher13;
use zstd_safe::{CDict, DDict};

use crate::fast::{Encoder, MAX_DISTANCE};

/// The fast codec can reach all of such a dictionary from anywhere in a value of 4 KiB.
pub const MAX_DICTIONARY_BYTES: usize = MAX_DISTANCE + 1 - (4 << 10);

const ZSTD_LEVEL: i32 = 3;

/// The hash of a dictionary's content. It is both the dictionary's name and its checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DictionaryId(pub [u8; 16]);

/// Bytes that many values have in common. The tables that a codec needs are made at their first
/// use, so a dictionary that is only read with the fast codec takes no more than its own size.
pub struct Dictionary {
    id: DictionaryId,
    bytes: Box<[u8]>,
    fast_encoder: OnceCell<RefCell<Encoder>>,
    zstd_encoder: OnceCell<Option<CDict<'static>>>,
    zstd_decoder: OnceCell<Option<DDict<'static>>>,
}

impl Dictionary {
    /// Any bytes make a dictionary, though [`train`](crate::train) makes better ones.
    ///
    /// # Panics
    /// If there are more than [`MAX_DICTIONARY_BYTES`].
    pub fn new(bytes: &[u8]) -> Self {
        assert!(bytes.len() <= MAX_DICTIONARY_BYTES);
        Self {
            id: DictionaryId(SipHasher13::new().hash(bytes).as_bytes()),
            bytes: bytes.into(),
            fast_encoder: OnceCell::new(),
            zstd_encoder: OnceCell::new(),
            zstd_decoder: OnceCell::new(),
        }
    }

    /// The hash of its content.
    #[inline]
    pub fn id(&self) -> DictionaryId {
        self.id
    }

    /// Its content.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn fast_encoder(&self) -> RefMut<'_, Encoder> {
        self.fast_encoder.get_or_init(|| Encoder::new(&self.bytes).into()).borrow_mut()
    }

    /// `None` if the bytes begin as one of Zstandard's own dictionaries, and go on otherwise.
    pub(crate) fn zstd_encoder(&self) -> Option<&CDict<'static>> {
        self.zstd_encoder.get_or_init(|| CDict::try_create(&self.bytes, ZSTD_LEVEL)).as_ref()
    }

    /// See [`Self::zstd_encoder`].
    pub(crate) fn zstd_decoder(&self) -> Option<&DDict<'static>> {
        self.zstd_decoder.get_or_init(|| DDict::try_create(&self.bytes)).as_ref()
    }
}

impl std::fmt::Debug for Dictionary {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "a dictionary of {} bytes", self.bytes.len())
    }
}

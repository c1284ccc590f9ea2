//! Reads sections in pieces, so that a reader's memory does not depend on the size that an object claims.

use std::hash::Hasher;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use twox_hash::XxHash3_64;

use crate::object::SectionLocation;
use crate::{BackupError, ObjectFlaw, ObjectRead, ObjectStore};

/// The tests' pieces end within every kind of field.
const PIECE_BYTES: u64 = if cfg!(test) { 1021 } else { 8 << 20 };

/// Reads adjacent sections of one object. A section is known to be sound only once it is finished.
pub(crate) struct PieceReader<'a> {
    store: &'a dyn ObjectStore,
    name: &'a str,
    unfetched: Range<u64>,
    fetched: Bytes,
    /// How much of the present section is yet to be given, and the hash of what has been.
    left_bytes: u64,
    hasher: XxHash3_64,
}

impl<'a> PieceReader<'a> {
    pub fn new(store: &'a dyn ObjectStore, name: &'a str, range: Range<u64>) -> Self {
        let (fetched, hasher) = (Bytes::new(), XxHash3_64::new());
        Self { store, name, unfetched: range, fetched, left_bytes: 0, hasher }
    }

    /// Has `read` read the next section, or the start of it. If the section is flawed, that is the error,
    /// whatever `read` has made of it.
    pub fn with_section<T>(
        &mut self,
        location: SectionLocation,
        read: impl FnOnce(&mut Self) -> Result<T, BackupError>,
    ) -> Result<T, BackupError> {
        (self.left_bytes, self.hasher) = (location.size_bytes().into(), XxHash3_64::new());
        let outcome = read(self);
        while !self.next_piece(usize::MAX)?.is_empty() {}
        location.check_hash(self.hasher.finish()).map_err(|flaw| self.flawed(flaw))?;
        outcome
    }

    /// The section's next bytes, or none at its end.
    pub fn next_piece(&mut self, max_bytes: usize) -> Result<Bytes, BackupError> {
        if self.fetched.is_empty() && self.left_bytes > 0 {
            let Range { start, end } = self.unfetched;
            let range = start..end.min(start + PIECE_BYTES);
            let read = ObjectRead {
                name: self.name.to_owned(),
                range: Some(range.clone()),
                max_bytes: PIECE_BYTES,
            };
            let bytes = self
                .store
                .get(&[read])?
                .remove(0)
                .ok_or_else(|| self.flawed(ObjectFlaw::Missing))?;
            if bytes.is_empty() || bytes.len() as u64 != range.end - start {
                return Err(self.flawed(ObjectFlaw::Truncated));
            }
            (self.fetched, self.unfetched.start) = (bytes, range.end);
        }
        let piece =
            self.fetched.split_to(self.fetched.len().min(self.left_bytes as usize).min(max_bytes));
        self.left_bytes -= piece.len() as u64;
        self.hasher.write(&piece);
        Ok(piece)
    }

    fn flawed(&self, flaw: ObjectFlaw) -> BackupError {
        BackupError::Object(self.name.to_owned(), flaw)
    }
}

impl io::Read for PieceReader<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let piece = self.next_piece(out.len()).map_err(io::Error::other)?;
        out[..piece.len()].copy_from_slice(&piece);
        Ok(piece.len())
    }
}

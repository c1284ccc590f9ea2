//! A buffer that grows by adding pieces, so that no byte is ever moved.
//!
//! A node has a backup's log for each of its lanes, and they all grow together. Buffers that double would leave a
//! freed block of each size behind, which the allocator keeps resident: three times the logs' bytes (`journal/1051`).

/// A buffer grows by pieces of this size, which any lane can reuse once they are freed.
const SHORT_PIECE_BYTES: usize = if probes::ENABLED { 100 } else { 4 << 10 };
/// From this length on it doubles instead. A piece this long has pages of its own, which are resident only once
/// they are written, and go back to the system with the piece.
const LONG_PIECE_BYTES: usize = 32 * SHORT_PIECE_BYTES;

/// Invariant: every piece but the last is full.
#[derive(Default)]
pub(crate) struct PieceBuffer {
    pieces: Vec<Vec<u8>>,
    length: usize,
}

impl PieceBuffer {
    /// An empty buffer that uses the room of `first` before it takes any more.
    pub fn starting_in(first: Vec<u8>) -> Self {
        assert!(first.is_empty(), "a buffer begins in an empty piece");
        Self { pieces: Vec::from_iter((first.capacity() > 0).then_some(first)), length: 0 }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn append(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.pieces.last().is_none_or(|last| last.len() == last.capacity()) {
                let is_long = self.length >= LONG_PIECE_BYTES;
                let room_bytes = if is_long { self.length } else { SHORT_PIECE_BYTES };
                self.pieces.push(Vec::with_capacity(room_bytes));
            }
            let last = self.pieces.last_mut().expect("a piece has room");
            let (fitting, rest) = bytes.split_at(bytes.len().min(last.capacity() - last.len()));
            last.extend_from_slice(fitting);
            self.length += fitting.len();
            bytes = rest;
        }
    }

    /// Replaces the bytes at `offset`. That is quickest near the end.
    #[inline]
    pub fn overwrite(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        assert!(end <= self.length, "only appended bytes are overwritten");
        let mut piece_start = self.length;
        for piece in self.pieces.iter_mut().rev() {
            piece_start -= piece.len();
            let (from, to) = (offset.max(piece_start), end.min(piece_start + piece.len()));
            if from < to {
                piece[from - piece_start..to - piece_start]
                    .copy_from_slice(&bytes[from - offset..to - offset]);
            }
            if piece_start <= offset {
                return;
            }
        }
    }

    pub fn into_pieces(self) -> Vec<Vec<u8>> {
        self.pieces
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn it_holds_what_one_vector_would_and_a_short_one_has_pieces_of_one_size(
            first_bytes in 0..300_usize,
            steps in prop::collection::vec((prop::collection::vec(any::<u8>(), 0..400), any::<Option<Index>>()), 0..50),
        ) {
            let mut buffer = PieceBuffer::starting_in(Vec::with_capacity(first_bytes));
            let mut plain = Vec::new();
            for (bytes, place) in steps {
                match place.zip(plain.len().checked_sub(bytes.len())) {
                    Some((place, last)) => {
                        let offset = place.index(last + 1);
                        buffer.overwrite(offset, &bytes);
                        plain[offset..][..bytes.len()].copy_from_slice(&bytes);
                    }
                    None => {
                        buffer.append(&bytes);
                        plain.extend(bytes);
                    }
                }
            }
            prop_assert_eq!(buffer.len(), plain.len());
            let pieces = buffer.into_pieces();
            let are_short = pieces.iter().skip(1).all(|it| it.capacity() == SHORT_PIECE_BYTES);
            prop_assert!(are_short || plain.len() > LONG_PIECE_BYTES);
            prop_assert_eq!(pieces.concat(), plain);
        }
    }
}

//! Tells an application's connection from a loader's, by the pieces in which its input arrives.
//!
//! In an overload both keep their sockets full, so only their pasts differ. An application sends its requests as
//! they arise. A loader sends whole buffers, as fast as the node takes them, and would lose what was refused.

use std::time::Duration;

use cluster::MonoTime;

use crate::backlog::FULL_BYTES;

/// A loader that is fed through a pipe sends a buffer of 4 KiB or more at a time, less the request that did not fit.
const MAX_SMALL_PIECE_BYTES: usize = 3 << 10;
/// A habit is known once it has been seen this often.
const REPEATS: u8 = 16;
/// Batches that are closer together than this may be parts of one pipeline.
const MIN_BATCH_GAP: Duration = Duration::from_millis(50);

/// What the pieces of one connection's input have shown.
#[derive(Clone, Copy, Default)]
pub struct SendingHabit {
    /// The small pieces that have arrived, less one for as many bytes of the large ones. It stays at [`REPEATS`].
    small_pieces: u8,
    /// How often the client has begun a batch, after the node had run all that came before.
    batches: u8,
    last_batch_at: MonoTime,
}

impl SendingHabit {
    /// A `piece` of input has arrived. It `is_first` if no earlier request has yet to run. A node that `is_slow` has let
    /// small pieces pile up, so only a full socket says anything then.
    #[inline]
    pub fn handle_piece(&mut self, piece: &[u8], is_first: bool, is_slow: bool, now: MonoTime) {
        if self.small_pieces == REPEATS {
            return;
        }
        self.small_pieces = match u8::try_from(piece.len() / MAX_SMALL_PIECE_BYTES) {
            Ok(0) => self.small_pieces + u8::from(piece.ends_with(b"\r\n")),
            Ok(_) if is_slow && (piece.len() < FULL_BYTES) => self.small_pieces,
            Ok(weight) => self.small_pieces.saturating_sub(weight),
            Err(_) => 0,
        };
        if is_first && (now - self.last_batch_at >= MIN_BATCH_GAP) {
            self.batches = self.batches.saturating_add(1);
            self.last_batch_at = now;
        }
    }

    pub(crate) fn sends_large_pieces(self) -> bool {
        self.small_pieces == 0
    }

    /// Whether the client has long sent requests as they arose.
    pub fn is_interactive(self) -> bool {
        self.small_pieces == REPEATS
    }

    /// Whether the node has long kept up with the client's batches.
    pub fn has_sent_batches(self) -> bool {
        self.batches >= REPEATS
    }
}

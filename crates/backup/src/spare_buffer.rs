//! Reuses the buffer of an object that has been stored.
//!
//! The allocator gives freed pages back to the system at once, so every page of a new buffer would cost
//! the node's event loop a fault (journal/068).

use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

/// A buffer is kept only if it has just been filled to one part in this many, so that one which a burst
/// has grown is soon freed.
const MAX_CAPACITY_PER_USED_BYTE: usize = 4;

/// Holds one spare buffer. Clones share it.
#[derive(Clone, Default)]
pub struct SpareBuffer(Arc<Mutex<Vec<u8>>>);

/// A buffer that goes back when the last of its readers is done.
struct LentBuffer {
    bytes: Vec<u8>,
    home: SpareBuffer,
}

impl SpareBuffer {
    /// An empty buffer, which may have been used before.
    pub fn take(&self) -> Vec<u8> {
        std::mem::take(&mut self.lock())
    }

    /// Shares a buffer's bytes, and keeps the buffer afterwards.
    pub fn lend(&self, bytes: Vec<u8>) -> Bytes {
        Bytes::from_owner(LentBuffer { bytes, home: self.clone() })
    }

    fn lock(&self) -> MutexGuard<'_, Vec<u8>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl AsRef<[u8]> for LentBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for LentBuffer {
    fn drop(&mut self) {
        if self.bytes.capacity() <= MAX_CAPACITY_PER_USED_BYTE * self.bytes.len() {
            self.bytes.clear();
            std::mem::swap(&mut *self.home.lock(), &mut self.bytes);
        }
    }
}

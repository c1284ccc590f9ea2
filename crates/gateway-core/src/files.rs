//! Shares out the process's files, so that clients cannot take those that shared links and the map need.

use std::sync::Arc;

/// What the process takes for itself, with some dozens of threads.
const OWN_FILES: usize = 128;
/// One of so many of the other files is not for clients' connections. Their own links may take half of those, and clients
/// that are being refused a further eighth.
const FILES_PER_KEPT_FILE: usize = 8;

/// The reply to a request that needs a link of its own, and finds no file.
pub const NO_FILE: &[u8] =
    b"-ERR max number of clients reached: the gateway has no file left for this request\r\n";

/// The files that clients hold: their connections, and the links that serve one of them alone.
pub struct ClientFiles {
    limit: usize,
    /// Each [`ClientFile`] has a clone.
    holders: Arc<()>,
}

/// Counts as one file until it is dropped.
pub struct ClientFile {
    _holder: Arc<()>,
}

impl ClientFiles {
    /// `limit` is how many files the process may have open.
    pub fn new(limit: usize) -> Self {
        Self { limit: limit - OWN_FILES.min(limit / 2), holders: Arc::default() }
    }

    pub fn take_for_link(&self) -> Option<ClientFile> {
        self.take_unless_left(self.limit / FILES_PER_KEPT_FILE / 2)
    }

    pub fn take_for_connection(&self) -> Option<ClientFile> {
        self.take_unless_left(self.limit / FILES_PER_KEPT_FILE * 3 / 8)
    }

    fn take_unless_left(&self, files: usize) -> Option<ClientFile> {
        (self.taken() < self.limit - files).then(|| ClientFile { _holder: self.holders.clone() })
    }

    /// Whether the latest client must make way, or go.
    pub fn are_short(&self) -> bool {
        self.taken() > self.limit - self.limit / FILES_PER_KEPT_FILE
    }

    fn taken(&self) -> usize {
        Arc::strong_count(&self.holders) - 1
    }
}

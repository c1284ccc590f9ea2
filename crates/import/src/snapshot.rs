//! Turns a master's snapshot into writes. It knows no type but the string, which has a shorter way.

use std::io::BufRead;

use commands::{PIECE_WORD, slot_of};
use rdb::{FileKey, FileReader, RdbError, Value};
use resp::encode_request;

use crate::feed::{FeedError, ShardFeed};
use crate::queue::{Entry, EntryKind};

/// Why a snapshot was not read to its end.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    /// It may have been damaged on its way, so another one can succeed.
    #[error("cannot read the snapshot: {0}")]
    Unreadable(RdbError),
    /// It has something that no lane can hold.
    #[error(transparent)]
    Feed(#[from] FeedError),
}

impl From<RdbError> for SnapshotError {
    fn from(error: RdbError) -> Self {
        match error {
            RdbError::Io(_) | RdbError::Truncated | RdbError::WrongChecksum => {
                Self::Unreadable(error)
            }
            _ => FeedError::Inapplicable(format!("cannot read its snapshot: {error}")).into(),
        }
    }
}

/// A snapshot that is being read.
pub struct SnapshotReader<R> {
    file: FileReader<R>,
    /// The key whose pieces come next.
    key: Option<FileKey>,
    keys: u64,
}

impl<R: BufRead> SnapshotReader<R> {
    /// Reads the header. Nothing beyond the snapshot's end is ever consumed.
    pub fn new(source: R) -> Result<Self, SnapshotError> {
        Ok(Self { file: FileReader::in_stream(source)?, key: None, keys: 0 })
    }

    /// How many keys have been read.
    pub fn keys(&self) -> u64 {
        self.keys
    }

    /// Pushes the next piece, if there is one. Returns false at the end of a snapshot that matches its checksum.
    pub fn push_next(&mut self, feed: &mut ShardFeed) -> Result<bool, SnapshotError> {
        loop {
            if let (Some(key), Some(piece)) = (&self.key, self.file.next_piece()?) {
                push_piece(key, &piece, feed)?;
                return Ok(true);
            }
            self.key = self.file.next_key()?;
            let Some(key) = &self.key else { return Ok(false) };
            self.keys += 1;
            if let Some(name) = key.unsupported_type {
                return Err(refusal(&key.name, &format!("holding a {name}")).into());
            }
        }
    }
}

fn push_piece(key: &FileKey, piece: &Value, feed: &mut ShardFeed) -> Result<(), FeedError> {
    let commands = encode_piece(&key.name, key.expires_at_ms, piece)?;
    if key.database != 0 {
        return Err(refusal(&key.name, "in databases other than 0"));
    }
    let (position, weight) = (feed.position() + 1, piece.member_count().max(1));
    feed.push(slot_of(&key.name), Entry { position, commands, weight, kind: EntryKind::Copied })?;
    feed.advance(position);
    Ok(())
}

/// The command that adds a `piece` to a key.
pub(crate) fn encode_piece(
    key: &[u8],
    expires_at_ms: Option<u64>,
    piece: &Value,
) -> Result<Vec<u8>, FeedError> {
    if let Some(limit) = piece.exceeded_limit(key) {
        return Err(refusal(key, limit));
    }
    let expiry = expires_at_ms.map(|at_ms| at_ms.max(1).to_string());
    let mut command = Vec::with_capacity(key.len() + piece.raw_bytes() + 80);
    match (piece, expiry.as_ref().map(String::as_bytes)) {
        (Value::String(bytes), None) => encode_request(&mut command, &[b"SET", key, bytes]),
        (Value::String(bytes), Some(at_ms)) => {
            encode_request(&mut command, &[b"SET", key, bytes, b"PXAT", at_ms]);
        }
        (_, at_ms) => {
            let words = [PIECE_WORD.as_bytes(), key, at_ms.unwrap_or(b"0"), &rdb::dump(piece)];
            encode_request(&mut command, &words);
        }
    }
    Ok(command)
}

fn refusal(key: &[u8], limit: &str) -> FeedError {
    let name = status::format::key(key);
    FeedError::Inapplicable(format!("Stripewell cannot hold keys {limit}, such as {name}"))
}

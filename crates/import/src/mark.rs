//! What a lane stores of how much of a shard it holds.
//!
//! ```text
//! | format: 1 | stage: 1 | history | position: 8 |
//! ```

const FORMAT: u8 = 1;

/// What is being done to a part, and so what its position counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The part's old keys are being deleted. The position is a cursor.
    Clearing,
    /// The part has this many of a snapshot's pieces, of those that belong to it.
    Copying,
    /// The part is as the shard was at this offset of its replication stream.
    Streaming,
    /// Some of the part's keys are being copied again, and so many steps of that are done.
    Detour,
}

const STAGES: [Stage; 4] = [Stage::Clearing, Stage::Copying, Stage::Streaming, Stage::Detour];

/// How much of a shard a part holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mark {
    /// What is being done to the part.
    pub stage: Stage,
    /// The master's replication id, or in the other stages, a name that one worker has chosen at random.
    pub history: String,
    /// How far the stage has got.
    pub position: u64,
}

impl Mark {
    /// Returns `None` for no mark, or one of another format. Either way the part is copied again.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let ([FORMAT, stage, history @ ..], position) = bytes.split_last_chunk()? else {
            return None;
        };
        Some(Self {
            stage: *STAGES.get(usize::from(*stage))?,
            history: str::from_utf8(history).ok()?.to_owned(),
            position: u64::from_le_bytes(*position),
        })
    }

    /// All of a mark but its position.
    pub(crate) fn header(stage: Stage, history: &str) -> Vec<u8> {
        [&[FORMAT, stage as u8], history.as_bytes()].concat()
    }
}

/// The position in `mark`, if it has this `header`.
pub(crate) fn position_under(header: &[u8], mark: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(mark.strip_prefix(header)?.try_into().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bytes_of_a_stored_mark_do_not_change() {
        let stored = b"\x01\x02abc\x05\0\0\0\0\0\0\0";
        let mark = Mark { stage: Stage::Streaming, history: "abc".to_owned(), position: 5 };
        assert_eq!(Mark::parse(stored), Some(mark));
        assert_eq!(position_under(&Mark::header(Stage::Streaming, "abc"), stored), Some(5));
        assert_eq!(Mark::parse(b"\x02\x02abc\x05\0\0\0\0\0\0\0"), None);
    }
}

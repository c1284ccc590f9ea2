//! The steps of a long request that stores a string, a list or a stream, whose parts need no sorting.

use keyspace::{STRING_CHUNK_BYTES, Value, ValueKind};
use rdb::PayloadCheck;

use super::slice::{Progress, Slice, SliceResult};
use crate::failure::CommandFailure;
use crate::long_plan::{Finding, PayloadPieces, PieceInput, StoreTarget};

/// How much of a string one step writes.
const STRING_STEP_BYTES: usize = 64 * STRING_CHUNK_BYTES;
/// How much of a payload one step checks.
const CHECK_STEP_BYTES: usize = 1 << 20;
/// The word of `RESTORE` that has the payload.
const PAYLOAD_WORD: usize = 3;

pub struct StringJob {
    bytes: Vec<u8>,
    written_bytes: usize,
}

impl StringJob {
    pub fn new(bytes: Vec<u8>) -> Self {
        Self { bytes, written_bytes: 0 }
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Gives the string back once the draft has all of it.
    pub fn step(&mut self, slice: &mut Slice) -> SliceResult<Option<Vec<u8>>> {
        let start = self.written_bytes;
        let end = self.bytes.len().min(start + STRING_STEP_BYTES);
        slice.write_draft((start == 0).then_some(ValueKind::String), |drafts, draft| {
            drafts.write_draft_bytes(draft, start, &self.bytes[start..end])
        })?;
        self.written_bytes = end;
        Ok((end == self.bytes.len()).then(|| std::mem::take(&mut self.bytes)))
    }
}

pub struct PieceJob {
    input: PieceInput,
    target: StoreTarget,
    /// The piece that is on its way to the draft, which may have had to wait.
    pending: Option<Value>,
    written_pieces: usize,
}

impl PieceJob {
    pub fn new(input: PieceInput, target: StoreTarget) -> Self {
        Self { input, target, pending: None, written_pieces: 0 }
    }

    pub fn held_bytes(&self) -> usize {
        let rank_bytes = match &self.input {
            PieceInput::Key { left_out, .. } => size_of_val(&left_out[..]),
            PieceInput::Payload(_) => 0,
        };
        rank_bytes + self.pending.as_ref().map_or(0, Value::raw_bytes)
    }

    pub fn step(&mut self, slice: &mut Slice) -> SliceResult<Progress> {
        if let Some(piece) = &self.pending {
            write_piece(slice, piece, self.written_pieces == 0)?;
            self.written_pieces += 1;
            self.pending = None;
            return Ok(Progress::Unfinished);
        }
        let sources = match &mut self.input {
            PieceInput::Payload(pieces) => {
                self.pending = next_piece(pieces, slice)?;
                &[][..]
            }
            PieceInput::Key { source, cursor, left_out } => {
                if let Some(start) = *cursor {
                    let mut piece =
                        slice.transact(|txn, _| txn.keys.read_piece(&source.key, start))?;
                    *cursor = piece.next_cursor;
                    if let Value::List(elements) = &mut piece.value {
                        // A list's cursor is a rank.
                        let mut ranks = start as usize..;
                        elements.retain(|_| {
                            ranks.next().is_some_and(|it| left_out.binary_search(&it).is_err())
                        });
                        if elements.is_empty() {
                            return Ok(Progress::Unfinished);
                        }
                    }
                    self.pending = Some(piece.value);
                }
                std::slice::from_ref(source)
            }
        };
        if self.pending.is_some() {
            return Ok(Progress::Unfinished);
        }
        slice
            .conclude(sources, Some((&self.target, self.written_pieces)))
            .map(|_| Progress::Answered)
    }
}

fn write_piece(slice: &mut Slice, piece: &Value, is_first: bool) -> SliceResult {
    slice.context.host.expect_write();
    slice.transact(|txn, draft| {
        let drafts = txn.keys.drafts();
        if !is_first && !drafts.renew_draft(draft)? {
            return Ok(None);
        }
        drafts.write_piece(draft, piece, Some(drafts.draft_deadline_ms()), txn.meter)?;
        Ok(drafts.renew_draft(draft)?.then_some(()))
    })
}

pub fn check_payload(check: &mut PayloadCheck, slice: &Slice) -> SliceResult<Progress> {
    Ok(match check.advance(&slice.args[PAYLOAD_WORD], CHECK_STEP_BYTES)? {
        true => Progress::Prepared(Some(Finding::SoundPayload)),
        false => Progress::Unfinished,
    })
}

/// Goes back to the first piece of the request's payload.
pub fn rewind_payload(pieces: &mut PayloadPieces, slice: &Slice) -> SliceResult {
    let reader = slice.context.meter.limits().payload_reader(&slice.args[PAYLOAD_WORD])?;
    *pieces = PayloadPieces { read: Vec::new(), reader: Some(reader.suspend()) };
    Ok(())
}

/// The next piece of the request's payload, which a lane can hold.
pub fn next_piece(pieces: &mut PayloadPieces, slice: &Slice) -> SliceResult<Option<Value>> {
    let mut piece = pieces.read.pop();
    if piece.is_none()
        && let Some(suspended) = pieces.reader.take()
    {
        let mut reader = suspended.resume(&slice.args[PAYLOAD_WORD]);
        piece = reader.next_piece()?;
        pieces.reader = piece.is_some().then(|| reader.suspend());
    }
    match piece.as_ref().and_then(|piece| piece.exceeded_limit(&[])) {
        Some(limit) => Err(CommandFailure::LimitExceeded(
            format!("ERR Stripewell cannot hold keys {limit}").into(),
        )
        .into()),
        None => Ok(piece),
    }
}

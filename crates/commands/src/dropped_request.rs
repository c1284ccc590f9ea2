//! Requests that are refused as they arrive, since the node has no buffer for them.
//!
//! A short stand-in takes such a request's place in the input, and is complete when the request would have been. It
//! names no command, so it gets its error in order, and aborts a transaction that it is part of.

use resp::{BadRequest, ParseProgress, RequestSkipper};

use crate::arg::ArgExt;
use crate::engine::CommandEngine;
use crate::request::{ClientId, ReplyMode};

pub const STAND_IN_NAME: &[u8] = b"dropped request";
pub const NO_BUFFER: &str = "OOM the node's buffers have no room for this request beside other \
                             clients', and even alone it is sure of only a twentieth of the node's \
                             memory; nothing was changed";

/// The rest of a request that has been dropped.
pub struct DroppedRequest(RequestSkipper);

impl DroppedRequest {
    /// What takes the place of the input that has been dropped.
    pub const STAND_IN_START: &[u8] = b"*1\r\n$15\r\ndropped request";
    /// What follows that, once the request has ended.
    pub const STAND_IN_END: &[u8] = b"\r\n";

    /// Takes the next bytes. If the request ends in them, returns those that follow it.
    pub fn skip<'a>(&mut self, input: &'a [u8]) -> Result<Option<&'a [u8]>, BadRequest> {
        self.0.skip(input)
    }
}

impl CommandEngine {
    /// The rest of the request in a client's `input`, if that is incomplete and the client would hear of a refusal.
    pub fn droppable_request(&self, client: ClientId, input: &[u8]) -> Option<DroppedRequest> {
        // This is asked of every client in one turn, which has no time to read all their input again (journal/2401).
        let session = &self.shared.sessions[&client];
        let (mut skipper, unread) = RequestSkipper::after(session.progress, input);
        if (session.reply_mode != ReplyMode::On) || (skipper.skip(unread) != Ok(None)) {
            return None;
        }
        // Our own requests may depend on those before them, so none may run behind one that was left out.
        let name = input[..input.len().min(64)].split(|&byte| byte == b'\n').nth(2)?;
        (!name.trim_ascii_end().is_keyword("stripewell")).then_some(DroppedRequest(skipper))
    }

    /// Forgets how far a client's incomplete request has been parsed, since its input has been replaced.
    pub fn forget_incomplete_request(&mut self, client: ClientId) {
        let session = self.shared.sessions.get_mut(&client).expect("the session is open");
        session.progress = ParseProgress::default();
        session.request_bytes = 0;
    }
}

//! A client's subscriptions, which are those of a link of its own to any node.
//!
//! If that link fails, messages may have been missed. The client is then closed, as a node would close it.

use bytes::Bytes;
use tokio::sync::mpsc;

use crate::caller::{Caller, Part, Via};
use crate::frames;
use crate::link::Link;

/// The link is not read while so many messages wait. The node then buffers them, within its own bound.
const QUEUED_MESSAGES: usize = 16;

pub struct Subscriber {
    link: Link,
    frames: mpsc::Receiver<Bytes>,
    /// A command may have any number of replies, and messages come among them. So a `PING` with this word
    /// follows each, and its answer ends the command. No publisher knows the word.
    marker: String,
    /// Whether the link is in RESP2's mode for subscribers, which allows few commands.
    is_restricted: bool,
}

/// Something that the node has sent.
pub enum Delivery {
    ForClient(Bytes),
    EndOfCommand,
}

impl Subscriber {
    pub async fn open(caller: &mut Caller) -> Self {
        // This leaves the caller with a home that answers.
        caller.call(Part::new(None, frames::request(&["PING"]), true), Via::Shared).await;
        let ((sender, frames), home) = (mpsc::channel(QUEUED_MESSAGES), caller.home());
        let link = caller.nodes.open_link(&home, &caller.pool, Some(sender));
        let marker = format!("{:032x}", u128::from_le_bytes(runtime::process::random()));
        Self { link, frames, marker, is_restricted: false }
    }

    pub fn is_restricted(&self) -> bool {
        self.is_restricted
    }

    pub fn send(&self, request: &[u8]) {
        self.link.send_unawaited([request, &frames::request(&["PING", &self.marker])].into_iter());
    }

    /// Returns `None` once the link has failed.
    pub async fn receive(&mut self) -> Option<Delivery> {
        let frame = self.frames.recv().await?;
        if !frame.strip_suffix(b"\r\n").is_some_and(|frame| frame.ends_with(self.marker.as_bytes()))
        {
            return Some(Delivery::ForClient(frame));
        }
        self.is_restricted = frame.starts_with(b"*");
        Some(Delivery::EndOfCommand)
    }

    pub fn has_more(&self) -> bool {
        !self.frames.is_empty()
    }
}

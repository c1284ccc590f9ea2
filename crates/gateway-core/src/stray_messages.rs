//! Keeps a client's next message behind those whose fate is unknown (journal/1342).
//!
//! A node keeps only each link's messages in order, and the next message may take another link. So that link is first
//! told which links it must follow.

use bytes::Bytes;
use commands::GatewayLinkId;

use crate::frames;

/// A client is closed once it has left messages on this many links, with none answered in between.
const MAX_LINKS: usize = 16;

struct StrayLink {
    id: GatewayLinkId,
    /// Whether the link has failed, so that its node may not even have read the message yet.
    has_failed: bool,
}

/// The links on which a client's messages have got `UNCERTAIN`, since its last that was answered.
#[derive(Default)]
pub struct StrayMessages(Vec<StrayLink>);

impl StrayMessages {
    /// A message has got its last `reply`, over a link that `has_failed` or is still open.
    pub fn handle_reply(&mut self, reply: &[u8], id: GatewayLinkId, has_failed: bool) {
        if reply.starts_with(b"-UNCERTAIN") {
            self.0.retain(|link| link.id != id);
            self.0.push(StrayLink { id, has_failed });
        } else if reply.starts_with(b":") {
            // Only this reply to `PUBLISH` shows that a message has left. A transaction may have published nothing.
            self.0.clear();
        }
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_LINKS
    }

    /// The requests that must go before the client's next message.
    pub fn preface(&self) -> impl Iterator<Item = Bytes> {
        self.0.iter().map(|StrayLink { id, has_failed }| {
            let verb = if *has_failed { "SUCCEED" } else { "FOLLOW" };
            frames::gateway_request(verb, &[id.0])
        })
    }
}

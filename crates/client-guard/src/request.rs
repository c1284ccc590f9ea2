//! One request, as the guards see it.

use cluster::HashSlot;
use twox_hash::XxHash3_64;

use crate::habits::ResendingLibrary;
use crate::recency::{InputPosition, KeyedRequest};

/// A hash of a request, by which it is known when it is sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fingerprint(pub u64);

impl Fingerprint {
    /// Of a longer request, only the ends are hashed.
    pub const MAX_HASHED_BYTES: usize = 16 << 20;

    /// The fingerprint of a request's bytes. A request in slices may be asked for it at every step.
    pub fn of_request(request: &[u8]) -> Self {
        const END_BYTES: usize = 4 << 10;
        if request.len() <= Self::MAX_HASHED_BYTES {
            return Self::of([request]);
        }
        // Only a `RESTORE` is longer. Its start has its key, and its end the checksum of all the rest.
        Self::of([&request[..END_BYTES], &request[request.len() - END_BYTES..]])
    }

    /// The fingerprint of a request that consists of `parts`.
    pub fn of<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Self {
        Self(0).followed_by(parts)
    }

    /// The fingerprint of a request that goes on with more `parts`.
    pub fn followed_by<'a>(self, parts: impl IntoIterator<Item = &'a [u8]>) -> Self {
        Self(parts.into_iter().fold(self.0, XxHash3_64::oneshot_with_seed))
    }
}

/// A request that bears on whether its connection's writes count as recent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestNote {
    /// `ASKING`: the next request with keys may answer a [`HostError::Ask`].
    Asking,
    /// `WATCH`, before its transaction.
    Watch,
    /// `MULTI`.
    Multi,
    /// `EXEC`, before its transaction, with the fingerprint of the queue.
    Exec(Fingerprint),
    /// Any request that has ended the connection's watches.
    Unwatch,
    /// `CLIENT SETINFO`, from a library that sends a request again after a timeout.
    ResendingClient {
        /// A hash of all that the client's connections have in common.
        client: u64,
        /// Which library it is.
        library: ResendingLibrary,
    },
    /// A request of a live import, which runs on lanes that the import has closed to clients.
    Import,
}

/// One attempt at a request.
#[derive(Default)]
pub struct GuardedRequest<'a> {
    /// The connection's input, which begins with this request. It is cut to the request once that has been parsed.
    pub input: &'a [u8],
    /// Where that is in all the connection's input.
    pub position: InputPosition,
    /// What the request has said of itself.
    pub note: Option<RequestNote>,
    /// The slot of its keys, once it has asked for them.
    pub slot: Option<HashSlot>,
    /// Whether it has a ticket, so that neither a repeat nor a late try can do harm.
    pub has_ticket: bool,
    /// Whether it builds on what its keys hold. This is worked out only behind a refused repeat.
    pub depends_on_earlier_writes: bool,
    /// Whether the client may have given up on the request, which could then do harm.
    pub may_be_abandoned: bool,
    /// Whether it is a read that gets `ASK`, to have its client refresh the map.
    pub is_prompt: bool,
    /// Whether it is a write that waits to see if its client is still there.
    pub awaits_probe: bool,
    /// Whether the node has redirected or refused it.
    pub is_turned_away: bool,
    /// Whether that was because it may be a repeat.
    pub is_resend: bool,
}

impl GuardedRequest<'_> {
    /// The request has a ticket, and so needs no guard but that of its pipeline's order.
    pub fn handle_ticket(&mut self) {
        self.has_ticket = true;
        self.may_be_abandoned = false;
        self.depends_on_earlier_writes = false;
    }

    /// Whether the request is a `WATCH`.
    #[inline]
    pub fn is_watch(&self) -> bool {
        self.note == Some(RequestNote::Watch)
    }

    /// Whether the request is an `EXEC`.
    #[inline]
    pub fn is_exec(&self) -> bool {
        matches!(self.note, Some(RequestNote::Exec(_)))
    }

    pub(crate) fn fingerprint(&self) -> Fingerprint {
        match self.note {
            Some(RequestNote::Exec(fingerprint)) => fingerprint,
            _ => Fingerprint::of_request(self.input),
        }
    }

    /// The request, as one for the keys of `slot`.
    pub fn keyed(&self, slot: HashSlot) -> KeyedRequest {
        KeyedRequest { slot, fingerprint: self.fingerprint(), position: self.position }
    }
}

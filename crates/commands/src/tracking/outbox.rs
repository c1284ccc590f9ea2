//! The encoded pushes that connections have yet to take.

use resp::{ReplyWriter, RespVersion};
use rustc_hash::FxHashMap;

use super::NULL_INVALIDATION;
use crate::client_id::ClientId;

/// Writers can make pushes faster than connections get their turns to take them, since one write
/// makes a push for every subscriber. Beyond this, null invalidations replace them all.
const MAX_WAITING_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct PushOutbox {
    pushes: FxHashMap<ClientId, Vec<u8>>,
    bytes: usize,
}

impl PushOutbox {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.pushes.is_empty()
    }

    pub fn is_overfull(&self) -> bool {
        self.bytes > MAX_WAITING_BYTES
    }

    pub fn clients(&self) -> impl Iterator<Item = ClientId> {
        self.pushes.keys().copied()
    }

    pub fn invalidate(&mut self, id: ClientId, key: &[u8]) {
        let pushes = self.pushes.entry(id).or_default();
        let before = pushes.len();
        let mut push = ReplyWriter::new(pushes, RespVersion::Resp3);
        push.push(2);
        push.key("invalidate").bulks(&[key]);
        self.bytes += pushes.len() - before;
    }

    /// The null invalidation makes the client's earlier pushes needless.
    pub fn invalidate_all(&mut self, id: ClientId) {
        let replaced = self.pushes.insert(id, NULL_INVALIDATION.to_vec()).unwrap_or_default();
        self.bytes = self.bytes + NULL_INVALIDATION.len() - replaced.len();
    }

    pub fn take(&mut self, id: ClientId) -> Option<Vec<u8>> {
        self.pushes.remove(&id).inspect(|pushes| self.bytes -= pushes.len())
    }
}

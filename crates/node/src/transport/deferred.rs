//! The messages from one peer that are ahead of this node's map.
//!
//! A deferred message is not acknowledged until it has been acted on. So its sender still keeps it,
//! feels backpressure, and reports the link as stalled if the map never comes.

use std::collections::VecDeque;

use cluster::{ClusterMap, MapVersion};

#[derive(Default)]
pub struct DeferredMessages {
    queue: VecDeque<DeferredMessage>,
    size_bytes: usize,
}

struct DeferredMessage {
    /// Where the message's frame starts in the peer's stream.
    frame_offset: u64,
    min_map_version: MapVersion,
    bytes: Box<[u8]>,
}

impl DeferredMessage {
    fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

impl DeferredMessages {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// The start of the first frame that has not been acted on in full.
    pub fn first_frame_offset(&self) -> Option<u64> {
        self.queue.front().map(|message| message.frame_offset)
    }

    pub fn push(&mut self, frame_offset: u64, min_map_version: MapVersion, bytes: &[u8]) {
        let message = DeferredMessage { frame_offset, min_map_version, bytes: bytes.into() };
        self.size_bytes += message.size_bytes();
        self.queue.push_back(message);
    }

    /// Takes the first message, if `map` has caught up with it.
    pub fn pop(&mut self, map: &ClusterMap) -> Option<Box<[u8]>> {
        let message =
            self.queue.pop_front_if(|message| map.history.includes(message.min_map_version))?;
        self.size_bytes -= message.size_bytes();
        if self.queue.is_empty() {
            self.queue.shrink_to_fit();
        }
        Some(message.bytes)
    }
}

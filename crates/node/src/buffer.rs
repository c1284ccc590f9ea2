//! Bytes that are added at one end and used up from the other.

use std::ops::Range;

#[derive(Default)]
pub struct ByteQueue {
    bytes: Vec<u8>,
    consumed: usize,
}

impl ByteQueue {
    /// What has yet to be used.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[self.consumed..]
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.consumed..]
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.bytes.len() - self.consumed
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn capacity(&self) -> usize {
        self.bytes.capacity()
    }

    /// For adding to. What is there already must be left alone.
    #[inline]
    pub fn tail_mut(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }

    /// Uses up `count` bytes. The rest is moved down only once that costs less than they did.
    #[inline]
    pub fn consume(&mut self, count: usize) {
        assert!(count <= self.len(), "only what is there can be used");
        self.consumed += count;
        if self.consumed >= self.len() {
            self.bytes.drain(..self.consumed);
            self.consumed = 0;
        }
    }

    /// Puts new bytes in the place of each range. The ranges are in order.
    #[inline]
    pub fn replace(&mut self, edits: &[(Range<usize>, &[u8])]) {
        let Some(start) = edits.first().map(|(range, _)| range.start) else { return };
        let (mut edited, mut end) = (Vec::new(), start);
        for (range, new) in edits {
            edited.extend_from_slice(&self.bytes()[end..range.start]);
            edited.extend_from_slice(new);
            end = range.end;
        }
        self.bytes.splice(self.consumed + start..self.consumed + end, edited);
    }

    /// Lets `parse` use up what it can of this buffer followed by `fresh`, and keeps the rest.
    /// Nearly always the buffer is empty and all is used, so nothing is copied.
    #[inline]
    pub fn feed(&mut self, fresh: &[u8], parse: impl FnOnce(&[u8]) -> usize) {
        if self.is_empty() {
            let used = parse(fresh);
            self.bytes.extend_from_slice(&fresh[used..]);
        } else {
            self.bytes.extend_from_slice(fresh);
            let used = parse(self.bytes());
            self.consume(used);
        }
    }

    /// Gives back the room that a burst left behind.
    pub fn shrink(&mut self) {
        if self.capacity() > 4 * self.len() {
            *self = Self { bytes: self.bytes().to_vec(), consumed: 0 };
        }
    }
}

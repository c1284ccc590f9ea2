//! Letters to and from one peer, each delivered once and in order, whatever connections do.
//!
//! A delta that is added twice is undone, and an answer that overtakes a delta spoils a decode.
//! So frames are kept until they are acknowledged, every new connection starts from the first of
//! those, and the receiver passes over what it has had. No handshake is needed to resume.
//!
//! The same mechanism bounds the letters that wait for a later map. A receiver that has no room for
//! more of them skips frames, and later hangs up so that they are sent again.

use cluster::wire::MalformedMessage;
use cluster::{MapVersion, MonoTime};
use probes::{RarePath, Rule, follows_rule, reach};

use super::deferred::DeferredMessages;
use super::frame::{HEADER_BYTES, LinkFrame};
use super::message::PeerMessage;
use super::rtt::RttEstimator;
use crate::buffer::ByteQueue;

/// All offsets count from the first byte ever sent in their direction.
#[derive(Default)]
pub struct ReliableStream {
    /// Our frames from `kept` on. The last may be open.
    frames: ByteQueue,
    kept: u64,
    /// The present connection has taken all before this.
    written: u64,
    /// The end of our last closed frame.
    sealed: u64,
    /// The end of our last frame with letters in it. Only those call for an acknowledgement.
    awaited: u64,
    acknowledged: u64,
    /// Since when the peer has acknowledged nothing of what it should.
    waiting_since: Option<MonoTime>,
    received: u64,
    /// The start of the last frame that was received.
    last_frame_offset: u64,
    /// The end of the furthest frame that was skipped.
    skipped: u64,
    pub deferred: DeferredMessages,
    /// Bytes of letters that we have received, and not yet acknowledged.
    ack_due_bytes: usize,
    pub rtt: RttEstimator,
}

/// What became of a frame's letters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FrameReceipt {
    New,
    Repeated,
    /// They do not count as received, and will come again.
    Skipped,
}

impl ReliableStream {
    /// Adds a letter. A frame is closed once it has `full_bytes`, so that the receiver can begin.
    pub fn push(&mut self, message: &PeerMessage<'_>, full_bytes: usize) {
        self.open();
        message.encode(self.frames.tail_mut());
        self.awaited = self.end();
        if self.end() - self.sealed >= full_bytes as u64 {
            self.seal();
        }
    }

    /// Makes sure that there is an open frame. Even an empty one carries an acknowledgement.
    pub fn open(&mut self) {
        if self.end() == self.sealed {
            self.frames.tail_mut().extend([0; HEADER_BYTES]);
        }
    }

    /// Closes the open frame, if there is one.
    pub fn flush(&mut self, now: MonoTime) {
        if self.end() > self.sealed {
            self.seal();
        }
        if self.acknowledged < self.awaited {
            self.rtt.handle_flush(self.awaited, self.acknowledged, now);
            self.waiting_since.get_or_insert(now);
        }
    }

    /// Takes a frame. With no room for more early letters, it takes only the frame's
    /// acknowledgement. [deliver-once]
    pub fn receive(
        &mut self,
        frame: &LinkFrame<'_>,
        has_room: bool,
        now: MonoTime,
    ) -> Result<FrameReceipt, MalformedMessage> {
        if frame.offset > self.received.max(self.skipped) || frame.received > self.sealed {
            return Err(MalformedMessage);
        }
        if frame.received > self.acknowledged {
            self.acknowledged = frame.received;
            self.rtt.handle_acknowledged(frame.received, now);
            self.waiting_since = (self.acknowledged < self.awaited).then_some(now);
            self.drop_acknowledged();
        }
        let end = frame.offset + frame.len() as u64;
        if frame.offset > self.received || (frame.offset == self.received && !has_room) {
            reach(RarePath::FrameSkipped);
            self.skipped = self.skipped.max(end);
            return Ok(FrameReceipt::Skipped);
        }
        self.ack_due_bytes += frame.messages.len();
        if frame.offset < self.received {
            reach(RarePath::FrameRepeated);
            return Ok(if follows_rule(Rule::DeliverOnce) {
                FrameReceipt::Repeated
            } else {
                FrameReceipt::New
            });
        }
        (self.last_frame_offset, self.received) = (frame.offset, end);
        Ok(FrameReceipt::New)
    }

    /// Sets aside a letter of the last frame that was received.
    pub fn defer(&mut self, presumes: MapVersion, message: &[u8]) {
        self.deferred.push(self.last_frame_offset, presumes, message);
    }

    /// Whether frames were skipped that have not come again.
    pub fn has_gap(&self) -> bool {
        self.skipped > self.received
    }

    /// A new connection takes over.
    pub fn rewind(&mut self) {
        self.written = self.acknowledged;
        self.drop_acknowledged();
    }

    pub fn output(&self) -> &[u8] {
        &self.frames.bytes()
            [(self.written - self.kept) as usize..(self.sealed - self.kept) as usize]
    }

    pub fn handle_written(&mut self, bytes: usize) {
        self.written += bytes as u64;
    }

    pub fn unacknowledged_bytes(&self) -> usize {
        self.awaited.saturating_sub(self.acknowledged) as usize
    }

    pub fn ack_due_bytes(&self) -> usize {
        self.ack_due_bytes
    }

    pub fn waiting_since(&self) -> Option<MonoTime> {
        self.waiting_since
    }

    /// The peer is not to blame for the time that has passed.
    pub fn reset_stall_timer(&mut self, now: MonoTime) {
        self.waiting_since = self.waiting_since.map(|_| now);
    }

    pub fn buffer_bytes(&self) -> usize {
        self.frames.capacity() + self.deferred.size_bytes()
    }

    pub fn shrink_buffers(&mut self) {
        self.frames.shrink();
    }

    fn end(&self) -> u64 {
        self.kept + self.frames.len() as u64
    }

    fn seal(&mut self) {
        let start = (self.sealed - self.kept) as usize;
        let acted_on = self.deferred.first_frame_offset().unwrap_or(self.received);
        LinkFrame::write_header(&mut self.frames.bytes_mut()[start..], self.sealed, acted_on);
        (self.sealed, self.ack_due_bytes) = (self.end(), 0);
    }

    /// An acknowledgement of what an earlier connection carried may be ahead of this one, which
    /// must still finish the frame that it is in.
    fn drop_acknowledged(&mut self) {
        let done = self.acknowledged.min(self.written);
        self.frames.consume((done - self.kept) as usize);
        self.kept = done;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Moves up to `count` bytes from one end to the other, and collects the notices that arrive.
    fn carry(
        from: &mut ReliableStream,
        peer_conn: &mut ByteQueue,
        to: &mut ReliableStream,
        count: usize,
    ) -> Vec<u64> {
        from.flush(MonoTime(0));
        let bytes = from.output()[..count.min(from.output().len())].to_vec();
        from.handle_written(bytes.len());
        peer_conn.tail_mut().extend(bytes);
        let mut notices = Vec::new();
        while let Some(mut frame) = LinkFrame::decode(peer_conn.bytes()).unwrap() {
            let (length, receipt) = (frame.len(), to.receive(&frame, true, MonoTime(0)).unwrap());
            while receipt == FrameReceipt::New && !frame.messages.is_empty() {
                notices.extend(
                    PeerMessage::decode_first(&mut frame.messages)
                        .unwrap()
                        .0
                        .min_map_version()
                        .map(|v| v.0),
                );
            }
            peer_conn.consume(length);
        }
        notices
    }

    proptest! {
        #[test]
        fn letters_arrive_once_and_in_order_however_connections_break(steps: Vec<(u8, u8)>) {
            let (mut here, mut there) = (ReliableStream::default(), ReliableStream::default());
            let (mut forth, mut back) = (ByteQueue::default(), ByteQueue::default());
            let (mut sent, mut arrived) = (0, Vec::new());
            for (step, count) in steps {
                match step % 4 {
                    0 => {
                        here.push(&PeerMessage::EpochNotice(MapVersion(sent)), 30);
                        sent += 1;
                    }
                    1 => arrived.extend(carry(&mut here, &mut forth, &mut there, count.into())),
                    2 => {
                        there.open();
                        carry(&mut there, &mut back, &mut here, count.into());
                    }
                    _ => {
                        here.rewind();
                        forth = ByteQueue::default();
                    }
                }
            }
            arrived.extend(carry(&mut here, &mut forth, &mut there, usize::MAX));
            prop_assert_eq!(arrived, Vec::from_iter(0..sent));
        }
    }
}

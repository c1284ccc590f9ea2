//! The window of a link: how many bytes of deltas a follower lets its peer have on their way to it.
//!
//! The follower grants it in the header of each frame, beside its acknowledgement. It grants what has lately
//! arrived in about 0.4 s. So by Little's law no delta queues for longer on a thin or lossy link, where every write
//! would otherwise be sent, time out and be sent again. On a free link the window doubles with each round trip,
//! up to the peer's share of the follower's memory (`journal/856`).
//!
//! A write that finds a window full is held, and in the end refused, which costs the network nothing. A delta
//! leaves the window when the link has delivered it, so a lane that saves nothing holds up no other.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// What has arrived counts for less by this part at each tick of 0.1 s.
const TICKS_REMEMBERED: usize = 4;

/// The sender's side. Invariant: `in_flight_bytes` is the sum of the sizes in `deltas` and `latest`.
#[derive(Default)]
pub struct SendWindow {
    granted_bytes: usize,
    in_flight_bytes: usize,
    /// The sizes of the unacknowledged deltas, each behind the offset in the stream that will acknowledge it.
    deltas: VecDeque<(u64, usize)>,
    /// The last such entry, which grows while its offset is the same.
    latest: (u64, usize),
}

impl SendWindow {
    /// Whether further writes must wait. One may always be on its way, whatever its size.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.in_flight_bytes > 0 && self.in_flight_bytes >= self.granted_bytes
    }

    #[inline]
    pub fn record_delta(&mut self, end: u64, bytes: usize) {
        if self.latest.0 != end {
            let earlier = std::mem::replace(&mut self.latest, (end, 0));
            self.deltas.extend((earlier.1 > 0).then_some(earlier));
        }
        self.latest.1 += bytes;
        self.in_flight_bytes += bytes;
    }

    /// Takes what the header of one of the peer's frames says.
    #[inline]
    pub fn handle_grant(&mut self, acknowledged: u64, granted_bytes: u32) {
        self.granted_bytes = granted_bytes as usize;
        while let Some((_, bytes)) = self.deltas.pop_front_if(|&mut (end, _)| end <= acknowledged) {
            self.in_flight_bytes -= bytes;
        }
        if self.latest.0 <= acknowledged {
            self.in_flight_bytes -= std::mem::take(&mut self.latest.1);
        }
    }

    pub fn buffer_bytes(&self) -> usize {
        self.deltas.capacity() * size_of::<(u64, usize)>()
    }

    pub fn shrink_buffers(&mut self) {
        self.deltas.shrink_to_fit();
    }
}

/// The receiver's side.
#[derive(Default)]
pub struct ReceiveWindow {
    /// A moving sum of what has arrived. Pages count too, since deltas queue behind them.
    recent_bytes: usize,
    least_bytes: usize,
    most_bytes: usize,
}

impl ReceiveWindow {
    pub fn new(bounds: RangeInclusive<usize>) -> Self {
        Self { recent_bytes: 0, least_bytes: *bounds.start(), most_bytes: *bounds.end() }
    }

    #[inline]
    pub fn record_arrival(&mut self, bytes: usize) {
        self.recent_bytes += bytes;
    }

    #[inline]
    pub fn granted_bytes(&self) -> u32 {
        let bytes = self.recent_bytes.min(self.most_bytes).max(self.least_bytes);
        u32::try_from(bytes).unwrap_or(u32::MAX)
    }

    /// The recent rate of arrivals, as it stands just after a tick.
    pub fn bytes_per_tick(&self) -> usize {
        self.recent_bytes / (TICKS_REMEMBERED - 1)
    }

    /// Whether the peer sends enough to need a share of this node's memory.
    pub fn is_busy(&self) -> bool {
        self.recent_bytes > self.least_bytes
    }

    /// Call this at each tick, with the peer's share.
    pub fn tick(&mut self, most_bytes: usize) {
        self.recent_bytes -= self.recent_bytes / TICKS_REMEMBERED;
        self.most_bytes = most_bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELTA_BYTES: usize = 1000;

    struct Link {
        sender: SendWindow,
        receiver: ReceiveWindow,
        sent: u64,
        delivered: u64,
        most_bytes: usize,
    }

    impl Link {
        fn new(most_bytes: usize) -> Self {
            let receiver = ReceiveWindow::new(4 * DELTA_BYTES..=most_bytes);
            Self { sender: SendWindow::default(), receiver, sent: 0, delivered: 0, most_bytes }
        }

        /// Runs with a round trip of 10 ms, so many writes a second offered, and so many delivered at most. Returns
        /// how many a second were delivered, and the most that were in flight.
        fn run(&mut self, seconds: u64, offered: u64, capacity: u64) -> (u64, u64) {
            let (first, mut most) = (self.delivered, 0);
            for step in 1..=seconds * 100 {
                let count = (self.sent - self.delivered).min(capacity / 100);
                self.delivered += count;
                if count > 0 {
                    self.receiver.record_arrival(count as usize * DELTA_BYTES);
                    self.sender.handle_grant(self.delivered, self.receiver.granted_bytes());
                }
                for _ in 0..offered / 100 {
                    if !self.sender.is_full() {
                        self.sent += 1;
                        self.sender.record_delta(self.sent, DELTA_BYTES);
                    }
                }
                most = most.max(self.sent - self.delivered);
                if step % 10 == 0 {
                    self.receiver.tick(self.most_bytes);
                }
            }
            ((self.delivered - first) / seconds, most)
        }
    }

    #[test]
    fn an_overloaded_path_stays_full_and_its_queue_short() {
        let mut link = Link::new(usize::MAX);
        let (_, first_in_flight) = link.run(20, 1000, 200);
        let (delivered, in_flight) = link.run(60, 1000, 200);
        assert_eq!(delivered, 200);
        assert!(
            first_in_flight.max(in_flight) <= 100,
            "{first_in_flight} and {in_flight} in flight"
        );
    }

    #[test]
    fn a_link_is_at_full_speed_soon_after_a_stall() {
        let mut link = Link::new(usize::MAX);
        link.run(3, 10_000, 0);
        assert!(link.run(1, 10_000, 100_000).0 > 9000);
        assert_eq!(link.run(5, 10_000, 100_000).0, 10_000);
    }

    #[test]
    fn no_more_is_on_its_way_than_the_receiver_has_memory_for() {
        assert_eq!(Link::new(50 * DELTA_BYTES).run(5, 100_000, 100_000).1, 50);
    }
}

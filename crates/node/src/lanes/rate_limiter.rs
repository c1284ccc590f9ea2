//! A token bucket for the background pages that a node sends.
//!
//! Its rate is the operator's, or less while it sends only for moves and scrubs, and its own clients need room.

use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::HEARTBEAT_INTERVAL;

/// The bucket holds the tokens of this much time.
const TOKEN_BUCKET_BURST: Duration = Duration::from_millis(4);
/// A node that makes room for its clients sends this share of what it was sending, so the work still advances.
const YIELD_DIVISOR: u64 = 8;
const MIN_YIELDING_BYTES_PER_S: u64 = 256 << 10;

pub struct RepairRateLimiter {
    /// The rate that the operator has set.
    limit_bytes_per_s: u64,
    /// The rate while the node's clients need room.
    yielding_bytes_per_s: Option<u64>,
    sent_since_tick_bytes: u64,
    /// A message is sent whole if any token is left, so this can go below zero.
    token_bytes: i64,
    refilled_at: MonoTime,
    /// What may still be sent in this turn. It keeps turns short for the clients.
    turn_bytes: i64,
}

impl RepairRateLimiter {
    pub fn new(now: MonoTime) -> Self {
        Self {
            limit_bytes_per_s: 1,
            yielding_bytes_per_s: None,
            sent_since_tick_bytes: 0,
            token_bytes: 0,
            refilled_at: now,
            turn_bytes: 0,
        }
    }

    pub fn set_limit(&mut self, bytes_per_s: u64) {
        self.limit_bytes_per_s = bytes_per_s;
    }

    pub fn tick(&mut self, must_yield: bool) {
        let sent_bytes = std::mem::take(&mut self.sent_since_tick_bytes);
        let sent_bytes_per_s = (sent_bytes as f64 / HEARTBEAT_INTERVAL.as_secs_f64()) as u64;
        let lowered = (sent_bytes_per_s / YIELD_DIVISOR).max(MIN_YIELDING_BYTES_PER_S);
        self.yielding_bytes_per_s =
            must_yield.then(|| self.yielding_bytes_per_s.unwrap_or(lowered));
    }

    pub fn bytes_per_s(&self) -> u64 {
        self.limit_bytes_per_s.min(self.yielding_bytes_per_s.unwrap_or(u64::MAX))
    }

    /// Refills the bucket, and allows the turn to send `turn_bytes`.
    pub fn begin_turn(&mut self, turn_bytes: usize, now: MonoTime) {
        let bytes_per_s = self.bytes_per_s();
        let earned = |span: Duration| (span.as_secs_f64() * bytes_per_s as f64) as i64;
        if earned(now - self.refilled_at) > 0 {
            let allowance = self.token_bytes.saturating_add(earned(now - self.refilled_at));
            (self.token_bytes, self.refilled_at) =
                (allowance.min(earned(TOKEN_BUCKET_BURST).max(1)), now);
        }
        self.turn_bytes = turn_bytes as i64;
    }

    /// When to try again, if there is no bandwidth now. A node with nothing else to do sleeps until
    /// the bucket is half full, since each waking costs as much as sending many pages.
    pub fn throttled_until(&self) -> Option<MonoTime> {
        let debt = (1 - self.token_bytes).max(0) as f64 / self.bytes_per_s().max(1) as f64;
        let refill = if self.token_bytes <= 0 { TOKEN_BUCKET_BURST / 2 } else { Duration::ZERO };
        let wait = Duration::from_micros((debt * 1e6).ceil() as u64) + refill;
        self.is_throttled().then(|| self.refilled_at + wait)
    }

    pub fn is_throttled(&self) -> bool {
        self.token_bytes <= 0 || self.turn_bytes <= 0
    }

    pub fn record_sent(&mut self, bytes: usize) {
        self.token_bytes -= bytes as i64;
        self.turn_bytes -= bytes as i64;
        self.sent_since_tick_bytes += bytes as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_sends_less_while_its_clients_need_room_and_never_nothing() {
        let (mut limiter, mut now) = (RepairRateLimiter::new(MonoTime(0)), MonoTime(0));
        limiter.set_limit(80_000_000);
        let mut megabytes_in_a_second = |must_yield| {
            let mut sent_bytes = 0;
            for ms in 0..1000 {
                now.0 += 1000;
                if ms % 100 == 0 {
                    limiter.tick(must_yield);
                }
                limiter.begin_turn(1 << 20, now);
                while !limiter.is_throttled() {
                    limiter.record_sent(1000);
                    sent_bytes += 1000;
                }
            }
            (sent_bytes + 500_000) / 1_000_000
        };
        let seconds = [false, true, true, false];
        assert_eq!(seconds.map(&mut megabytes_in_a_second), [80, 10, 10, 80]);
    }
}

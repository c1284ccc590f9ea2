//! A token bucket for the background pages that a node sends.

use std::time::Duration;

use cluster::MonoTime;

/// The bucket holds the tokens of this much time.
const TOKEN_BUCKET_BURST: Duration = Duration::from_millis(4);

pub struct RepairRateLimiter {
    /// The rate that the operator has set.
    bytes_per_s: u64,
    /// A message is sent whole if any token is left, so this can go below zero.
    token_bytes: i64,
    refilled_at: MonoTime,
    /// What may still be sent in this turn. It keeps turns short for the clients.
    turn_bytes: i64,
}

impl RepairRateLimiter {
    pub fn new(now: MonoTime) -> Self {
        Self { bytes_per_s: 1, token_bytes: 0, refilled_at: now, turn_bytes: 0 }
    }

    pub fn set_limit(&mut self, bytes_per_s: u64) {
        self.bytes_per_s = bytes_per_s;
    }

    /// Refills the bucket, and allows the turn to send `turn_bytes`.
    pub fn begin_turn(&mut self, turn_bytes: usize, now: MonoTime) {
        let earned = |span: Duration| (span.as_secs_f64() * self.bytes_per_s as f64) as i64;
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
        let debt = (1 - self.token_bytes).max(0) as f64 / self.bytes_per_s.max(1) as f64;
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
    }
}

//! Keeps a library from applying a write twice by sending it again after a timeout (journal/1031).
//!
//! go-redis, redis-py and Jedis close a connection that has timed out, and send its whole pipeline again on another.
//! The node knows which of those writes it has applied. So it answers the same bytes from the same client with
//! `UNCERTAIN`, once for each such write. No library retries that error, and it is true of a new request too.

use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::REQUEST_HOLD_TIMEOUT;
use commands::Fingerprint;
use rustc_hash::FxHashMap;

/// The most writes that are remembered of one pipeline, and of all abandoned pipelines together.
const MAX_REMEMBERED_WRITES: usize = 1 << 14;
/// A library sends a pipeline again within a tenth of a second, unless it is short of CPU too.
const ABANDONED_WRITE_LIFETIME_S: u8 = 5;
/// redis-py sends the requests again one at a time, and each may time out in its turn.
const SLOWLY_RESENT_WRITE_LIFETIME_S: u8 = 60;
/// A client may have timed out on a reply that took this long, even though the reply was sent.
const SLOW_REPLY_TIME: Duration = Duration::from_millis(500);
/// The reset of such a client follows the reply within this time.
const CROSSED_HANGUP_TIME: Duration = Duration::from_secs(1);
/// A longer pipeline is a bulk job, whose waits for backpressure and for pages may add up to any time.
const MAX_TIMED_PIPELINE_BYTES: usize = 64 << 10;

/// One write of one client. Equal writes of that client's other connections have the same id.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct WriteId(u64);

/// The writes of a connection's latest pipeline that have been applied, and that must not run again.
#[derive(Default)]
pub struct AppliedWrites {
    /// A hash of the client's identity, if its library sends requests again.
    client: Option<u64>,
    lifetime_s: u8,
    writes: Vec<WriteId>,
    pipeline_bytes: usize,
    /// A client times its pipeline from its last byte, and may have sent the first long before.
    waiting_since: MonoTime,
    answered_at: MonoTime,
}

impl AppliedWrites {
    pub fn handle_resending_client(&mut self, client: u64, is_slow: bool) {
        self.lifetime_s =
            if is_slow { SLOWLY_RESENT_WRITE_LIFETIME_S } else { ABANDONED_WRITE_LIFETIME_S };
        self.client = Some(client);
    }

    #[inline]
    pub fn is_kept(&self) -> bool {
        self.client.is_some()
    }

    /// These libraries read every reply to one pipeline before they send the next on that connection.
    #[inline]
    pub fn handle_input(&mut self, bytes: usize, begins_pipeline: bool, now: MonoTime) {
        if begins_pipeline {
            self.writes.clear();
            self.pipeline_bytes = 0;
        }
        self.waiting_since = now;
        self.pipeline_bytes += bytes;
    }

    /// A request is slow by design: it blocks, is paused, or runs in slices.
    pub fn restart_clock(&mut self, now: MonoTime) {
        self.waiting_since = now;
    }

    #[inline]
    pub fn handle_replies_sent(&mut self, now: MonoTime) {
        self.answered_at = now;
    }

    pub fn record(&mut self, request: Fingerprint) {
        if self.writes.len() < MAX_REMEMBERED_WRITES {
            self.writes.extend(self.id_of(request));
        }
    }

    /// Whether the rest of the pipeline may wait no longer. Its writes could be sent again to another node, which
    /// would not know them, if their lanes moved before the client timed out.
    pub fn is_overdue(&self, now: MonoTime) -> bool {
        !self.writes.is_empty()
            && self.pipeline_bytes <= MAX_TIMED_PIPELINE_BYTES
            && now - self.waiting_since >= REQUEST_HOLD_TIMEOUT
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.writes.capacity() * size_of::<WriteId>()
    }

    pub fn shrink(&mut self) {
        self.writes.shrink_to(4);
    }

    fn id_of(&self, request: Fingerprint) -> Option<WriteId> {
        self.client.map(|client| WriteId(client ^ request.0))
    }
}

/// The applied writes whose clients have hung up without their replies.
#[derive(Default)]
pub struct AbandonedWrites(FxHashMap<WriteId, ExpectedResends>);

#[derive(Default)]
struct ExpectedResends {
    count: u32,
    seconds_left: u8,
}

impl AbandonedWrites {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A client has reset its connection, as its kernel does if a reply was left unread. Jedis and some proxies
    /// end every connection so, and therefore this counts only just after a slow reply.
    pub fn handle_reset(&mut self, applied: &mut AppliedWrites, now: MonoTime) {
        let was_slow = applied.pipeline_bytes <= MAX_TIMED_PIPELINE_BYTES
            && applied.answered_at - applied.waiting_since >= SLOW_REPLY_TIME;
        if was_slow && now - applied.answered_at < CROSSED_HANGUP_TIME {
            self.take_over(applied);
        }
    }

    /// A connection ends before its pipeline has been answered.
    pub fn take_over(&mut self, applied: &mut AppliedWrites) {
        let room = MAX_REMEMBERED_WRITES - self.0.len();
        for write in applied.writes.drain(..).take(room) {
            let resends = self.0.entry(write).or_default();
            resends.count += 1;
            resends.seconds_left = applied.lifetime_s;
        }
    }

    /// Whether `request` must be refused, as it may repeat an abandoned write. That write then counts as this
    /// connection's, which may time out too.
    pub fn take_resend(&mut self, applied: &mut AppliedWrites, request: Fingerprint) -> bool {
        let resends = applied.id_of(request).and_then(|write| self.0.get_mut(&write));
        let Some(resends) = resends.filter(|it| it.count > 0) else { return false };
        resends.count -= 1;
        applied.record(request);
        true
    }

    /// Counts the node's own seconds, so that a pause of the node does not use the time up.
    pub fn handle_second(&mut self) {
        self.0.retain(|_, resends| {
            resends.seconds_left -= 1;
            resends.seconds_left > 0 && resends.count > 0
        });
        self.0.shrink_to(2 * self.0.len());
    }
}

//! The share of a path that background pages take, whatever else fills it (`journal/4801`).
//!
//! A queue serves its users in proportion to what each keeps in it. So **all repairs together may double the delay that
//! a path has without them**, which gives them half of it. That needs no estimate of a link's rate, and it is the same
//! whether the path is short of bytes, of packets or of a core.
//!
//! No node can tell another's repair from clients' traffic. So they all stop asking a late source at the same times of
//! day, for a *lull* that is long enough to drain their queue. The delay that is left is the others'.

use std::time::Duration;

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::{ClockReading, MonoTime};

use super::window::{Conditions, LONG_TARGET};
use crate::transport::PathDelay;

/// Of a long delay, a repair adds only this much and a quarter. More would have living nodes taken for silent.
const MOST_MATCHED_DELAY: Duration = Duration::from_millis(20);
/// How many times its calm target a delay may be while a stripe has no slack, and how many times as much is then added.
const URGENT_TOLERANCE: u32 = 5;
const URGENT_SHARES: u32 = 2;
const MOST_URGENT_DELAY: Duration = Duration::from_millis(80);

/// A lull lasts this long, and so many of the path's delays. The first allows for the differences of clocks.
const SHORTEST_LULL: Duration = Duration::from_millis(40);
const DELAYS_PER_LULL: u32 = 3;
const LONGEST_LULL: Duration = Duration::from_secs(2);
/// Lulls end at the multiples of this period. It is doubled until it is so many times as long as a lull, so those of
/// nodes that see different delays still end together.
const SHORTEST_PERIOD: Duration = Duration::from_secs(2);
const LULLS_PER_PERIOD: u32 = 6;
const PINGS_PER_LULL: u32 = 4;
/// A path needs no lull if one in so many of its delays have shown no queue of background pages.
const CALM_DELAY_DIVISOR: u32 = 5;

/// What one node knows of the path to one peer.
pub struct PathShare {
    /// The latest delay, with the target that it would have if no other traffic queued on the path.
    delay: PathDelay,
    /// The delay without background pages.
    others: Duration,
    /// How many delays there have been since the last lull was due, and how many of them showed no queue of pages.
    delay_count: u32,
    calm_count: u32,
    lull: Option<Lull>,
    review_at: MonoTime,
}

struct Lull {
    ends_at: MonoTime,
    ping_interval: Duration,
    shortest_wait: Option<Duration>,
}

impl PathShare {
    /// A path that this node has put no pages on yet. A short delay may be the queue of repairs that began sooner, and a
    /// long one must not have to wait for the first lull.
    pub fn new(delay: PathDelay, now: MonoTime) -> Self {
        let others =
            if delay.standing > MOST_MATCHED_DELAY { delay.standing } else { Duration::ZERO };
        Self { delay, others, delay_count: 0, calm_count: 0, lull: None, review_at: now }
    }

    /// A window that `is_large` is not being held back, though the delay hovers just over its target.
    pub fn record_delay(&mut self, delay: PathDelay, is_large: bool, conditions: Conditions) {
        self.delay = delay;
        self.delay_count += 1;
        let calm = self.calm_target(conditions).mul_f32(if is_large { 1.25 } else { 1.0 });
        let unqueued = calm.max(self.others + self.others / 8);
        self.calm_count += u32::from(delay.standing <= unqueued);
    }

    /// The latest delay, beside the target that gives background pages their share.
    pub fn delay(&self, conditions: Conditions) -> PathDelay {
        let added = self.others.min(MOST_MATCHED_DELAY + self.others / 4);
        let shared = match conditions {
            Conditions { is_urgent: true, .. } => self.others + URGENT_SHARES * added,
            Conditions { must_yield: true, .. } => Duration::ZERO,
            _ => self.others + added,
        };
        let target = self.calm_target(conditions).max(shared);
        PathDelay { target, ..self.delay }
    }

    /// The same with twice the room for a queue of pages. On a slow network, one path wavers far more than the median of many.
    pub fn tolerated_delay(&self, conditions: Conditions) -> PathDelay {
        let delay = self.delay(conditions);
        let room = delay.target.saturating_sub(self.others).min(2 * MOST_MATCHED_DELAY);
        PathDelay { target: delay.target + room, ..delay }
    }

    fn calm_target(&self, conditions: Conditions) -> Duration {
        let target = self.delay.target;
        if conditions.is_urgent {
            (URGENT_TOLERANCE * target).min(target + MOST_URGENT_DELAY)
        } else if (target >= LONG_TARGET) && !conditions.must_yield {
            // A slow network's delays waver, and its links would often be idle behind a shorter queue.
            target + (target / 2).min(MOST_MATCHED_DELAY)
        } else {
            target
        }
    }

    pub fn others(&self) -> Duration {
        self.others
    }

    /// What the least batch is sized by. Only a little of it is the others' delay, in which a lull may have left some of
    /// the repairs' own queue. Larger batches would otherwise beget larger ones.
    pub fn batch_time(&self) -> Duration {
        self.delay.target + self.others / 8
    }

    pub fn is_in_lull(&self) -> bool {
        self.lull.is_some()
    }

    pub fn review_at(&self) -> MonoTime {
        self.review_at
    }

    /// Begins a lull, goes on with it or ends it. `probe` pings the peer, and returns its shortest wait since the last call.
    pub fn review(&mut self, clocks: ClockReading, probe: impl FnOnce() -> Option<Duration>) {
        let now = clocks.instant;
        if now < self.review_at {
            return;
        }
        if let Some(lull) = &mut self.lull {
            lull.shortest_wait = lull.shortest_wait.into_iter().chain(probe()).min();
            self.review_at = lull.ends_at.min(now + lull.ping_interval);
            if let Some(lull) = self.lull.take_if(|it| it.ends_at <= now) {
                // Clients' traffic comes in bursts, and one lull may fall between two.
                self.others = lull.shortest_wait.map_or(self.others, |it| it.max(self.others / 2));
            }
            return;
        }
        let length = (SHORTEST_LULL + DELAYS_PER_LULL * self.delay.latest).min(LONGEST_LULL);
        let periods = (LULLS_PER_PERIOD * length).div_duration_f32(SHORTEST_PERIOD).ceil() as u32;
        let period_us = (periods.next_power_of_two() * SHORTEST_PERIOD).as_micros() as u64;
        let left = Duration::from_micros(period_us - clocks.unix_us % period_us);
        if left > length {
            self.review_at = now + (left - length).min(HEARTBEAT_INTERVAL);
            return;
        }
        if CALM_DELAY_DIVISOR * std::mem::take(&mut self.calm_count)
            >= std::mem::take(&mut self.delay_count)
        {
            self.others = self.delay.standing.clamp(self.others / 2, self.others);
            self.review_at = now + left;
        } else {
            probe();
            let ping_interval = length / PINGS_PER_LULL;
            self.lull = Some(Lull { ends_at: now + left, ping_interval, shortest_wait: None });
            self.review_at = now + left.min(ping_interval);
        }
    }
}

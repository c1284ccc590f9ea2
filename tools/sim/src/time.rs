//! Simulated time, the event queue, and the imperfect clocks that processes read.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use cluster::{ClockReading, MonoTime};

/// True time, from the start of the run. No process can read it.
pub type TrueTime = Duration;

/// The true Unix time at which every run starts.
const START: Duration = Duration::from_secs(1_800_000_000);

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// What a perfect wall clock shows at `time`.
pub fn unix_ms(time: TrueTime) -> u128 {
    (START + time).as_millis()
}

pub fn unix_us(time: TrueTime) -> u64 {
    (START + time).as_micros() as u64
}

/// When a perfect wall clock shows `unix_us`, or the start of the run if that is later.
pub fn true_time(unix_us: u64) -> TrueTime {
    Duration::from_micros(unix_us).saturating_sub(START)
}

/// A priority queue of future events. Events that are due at the same time keep their order of
/// insertion.
pub struct EventQueue<T> {
    order: BinaryHeap<Reverse<(TrueTime, u64, usize)>>,
    events: Vec<Option<T>>,
    vacant: Vec<usize>,
    added: u64,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self { order: BinaryHeap::new(), events: Vec::new(), vacant: Vec::new(), added: 0 }
    }
}

impl<T> EventQueue<T> {
    pub fn add(&mut self, due: TrueTime, event: T) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[place] = Some(event);
        self.added += 1;
        self.order.push(Reverse((due, self.added, place)));
    }

    pub fn next_due(&self) -> Option<TrueTime> {
        self.order.peek().map(|Reverse((due, ..))| *due)
    }

    /// Removes the earliest event, if it is due by `limit`.
    pub fn take_due(&mut self, limit: TrueTime) -> Option<(TrueTime, T)> {
        self.next_due().filter(|due| *due <= limit)?;
        let Reverse((due, _, place)) = self.order.pop()?;
        self.vacant.push(place);
        Some((due, self.events[place].take()?))
    }
}

/// One machine's steady clock and wall clock.
#[derive(Clone, Copy, Debug)]
pub struct MachineClock {
    /// What the steady clock shows when the run starts.
    pub origin_us: u64,
    /// How far the steady clock advances in a true millisecond.
    pub us_per_ms: u64,
    /// How far ahead the wall clock is.
    pub skew_us: i64,
}

impl MachineClock {
    /// The fastest rate is a sixth above the slowest, which is all that leases allow.
    pub const SLOWEST: u64 = 924;
    pub const FASTEST: u64 = 1078;

    pub fn read(self, time: TrueTime) -> ClockReading {
        let true_us = time.as_micros() as u64;
        ClockReading {
            instant: MonoTime(self.origin_us + true_us * self.us_per_ms / 1000),
            unix_us: (START.as_micros() as u64 + true_us).strict_add_signed(self.skew_us),
        }
    }

    /// The true time at which the steady clock reaches `instant`.
    pub fn reaches(self, instant: MonoTime) -> TrueTime {
        let ahead_us = instant.0.saturating_sub(self.origin_us);
        Duration::from_micros(ahead_us.saturating_mul(1000).div_ceil(self.us_per_ms))
    }
}

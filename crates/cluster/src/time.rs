//! Time, as the passive crates are told it.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How often a node reports to each controller, and asks for a lease.
pub const BEAT: Duration = Duration::from_millis(100);
/// How long a lease runs, from the moment of asking. A new owner's first write waits this long. It
/// is two beats, so that one answer may be a whole beat late before reads must be confirmed.
pub const LEASE: Duration = Duration::from_millis(200);
/// What is added when waiting out another's lease: clocks may differ in rate by a sixth.
pub const LEASE_MARGIN: Duration = Duration::from_millis(35);

/// Microseconds on one process's own clock, which never goes back and counts through suspension.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Instant(pub u64);

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0 + span.as_micros() as u64)
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Both clocks, read after the event that they are passed with.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// For leases and timeouts.
    pub instant: Instant,
    /// The Unix time in microseconds, for expiry. It may jump.
    pub unix_us: u64,
}

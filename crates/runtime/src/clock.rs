//! The real clocks. All but the CPU clock are read without entering the kernel.

use cluster::{ClockReading, MonoTime};
use rustix::time::{ClockId, clock_gettime};

/// Reads the monotonic clock and the wall clock.
pub fn now() -> ClockReading {
    ClockReading { instant: instant(), unix_us: micros(ClockId::Realtime) }
}

/// The monotonic clock, which leases rely on. `CLOCK_MONOTONIC` would not do: it stands still while the
/// machine is suspended, and a lease would outlive the sleep.
pub fn instant() -> MonoTime {
    MonoTime(micros(ClockId::Boottime))
}

/// The microseconds for which this thread has run.
pub fn cpu_time_us() -> u64 {
    micros(ClockId::ThreadCPUTime)
}

fn micros(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec.max(0) as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

//! The real clocks. All but the CPU clock are read without entering the kernel.

use cluster::{ClockReading, MonoTime};
use rustix::time::{ClockId, clock_gettime};

/// Reads the monotonic clock and the wall clock.
pub fn now() -> ClockReading {
    read_both(micros)
}

/// The wall clock is read first. A backup claims every write before the time of day at which a lease held,
/// so a thread that is held up in between must get too early a time, and never too late a one.
fn read_both(mut read: impl FnMut(ClockId) -> u64) -> ClockReading {
    let unix_us = read(ClockId::Realtime);
    ClockReading { instant: MonoTime(read(ClockId::Boottime)), unix_us }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_between_the_two_clocks_dates_no_instant_too_late() {
        let mut true_us = (0..).step_by(200_000);
        let reading = read_both(|_| true_us.next().unwrap());
        assert!(reading.unix_us <= reading.instant.0);
    }
}

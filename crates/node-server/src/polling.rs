//! Waiting for the sockets without sleeping, which `--busy-poll` asks for.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use cluster::MonoTime;
use mio::{Events, Poll};
use runtime::clock;

thread_local! {
    /// The CPU time that this thread has spent polling.
    static POLLED_US: Cell<u64> = const { Cell::new(0) };
}

/// Polls until there are events, or it is `deadline`, or `has_other_work`.
pub fn poll_until(
    poll: &mut Poll,
    events: &mut Events,
    deadline: MonoTime,
    has_other_work: impl Fn() -> bool,
) -> io::Result<()> {
    let began_us = clock::cpu_time_us();
    let outcome = loop {
        // The sockets are looked at after the clock. So a node that has been paused reads what has arrived
        // before it checks its timers.
        let is_due = has_other_work() || clock::instant() >= deadline;
        let outcome = poll.poll(events, Some(Duration::ZERO));
        if outcome.is_err() || is_due || !events.is_empty() {
            break outcome;
        }
    };
    POLLED_US.set(POLLED_US.get() + (clock::cpu_time_us() - began_us));
    outcome
}

/// The microseconds for which this thread has worked. A node that counted its polling would always look
/// saturated, and so would never be named as slow.
pub fn working_time_us() -> u64 {
    clock::cpu_time_us() - POLLED_US.get()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polling_does_not_count_as_work() -> io::Result<()> {
        let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1));
        let (cpu_us, working_us) = (clock::cpu_time_us(), working_time_us());
        let has_polled_long = || clock::cpu_time_us() > cpu_us + 50_000;
        poll_until(&mut poll, &mut events, MonoTime(u64::MAX), has_polled_long)?;
        assert!(has_polled_long() && working_time_us() < working_us + 10_000);
        Ok(())
    }
}

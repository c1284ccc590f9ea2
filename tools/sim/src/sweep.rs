//! Runs many seeds on many threads.

use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::thread;

use probes::Rule;

use crate::aim::is_aimed_at;
use crate::{SeedReport, run};

/// Runs `seeds` and passes each report to `visit`, roughly in order, until `visit` breaks. With a `bug`,
/// it runs only the seeds that are aimed at that bug.
pub fn sweep<T>(
    seeds: Range<u64>,
    bug: Option<Rule>,
    threads: usize,
    mut visit: impl FnMut(SeedReport) -> ControlFlow<T>,
) -> Option<T> {
    let work = |seed| bug.is_none_or(|rule| is_aimed_at(seed, rule)).then(|| run(seed, bug));
    in_parallel(seeds, threads, work, |report| report.map_or(ControlFlow::Continue(()), &mut visit))
}

/// Does `work` for each of `numbers`, and passes the results to `visit` until it breaks.
pub fn in_parallel<R: Send, T>(
    numbers: Range<u64>,
    threads: usize,
    work: impl Fn(u64) -> R + Sync,
    visit: impl FnMut(R) -> ControlFlow<T>,
) -> Option<T> {
    let (next, work) = (AtomicU64::new(numbers.start), &work);
    let (sender, reports) = mpsc::sync_channel(threads);
    thread::scope(|scope| {
        for sender in vec![sender; threads] {
            let unclaimed = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            let mut mine = unclaimed.take_while(|number| *number < numbers.end);
            scope.spawn(move || mine.try_for_each(|number| sender.send(work(number)).ok()));
        }
        reports.into_iter().try_for_each(visit).break_value()
    })
}

//! When a node lends its clients' reads and writes to the I/O threads.
//!
//! To hand a request over costs two wakeups unless every thread is busy. So a node lends nothing until its own
//! thread is nearly saturated, and stops once that thread could do all the work again (journal/873).

use std::time::Duration;

use cluster::MonoTime;

const WINDOW: Duration = Duration::from_millis(20);
/// The share of a window for which the event loop must work, before it lends.
const LEND_ABOVE_LOAD: f32 = 0.85;
/// What all threads together may work, in cores, for the event loop to take over. Lending has a cost of its
/// own, so the loop is then left well under its threshold.
const RECALL_BELOW_LOAD: f32 = 0.85;
/// With fewer reads in a window, it is not the sockets that keep the node busy.
const MIN_READS: u32 = 100;
/// One calm window is more likely a stall of the clients than the end of the load.
const CALM_WINDOWS: u32 = 3;

#[derive(Default)]
pub struct SaturationGauge {
    window_began: MonoTime,
    loop_busy: Duration,
    threads_busy: Duration,
    reads: u32,
    /// While the node lends: how many windows in a row have been calm.
    lending: Option<u32>,
}

impl SaturationGauge {
    #[inline]
    pub fn is_saturated(&self) -> bool {
        self.lending.is_some()
    }

    #[inline]
    pub fn count_read(&mut self) {
        self.reads += 1;
    }

    /// Adds a turn of the loop, and what the threads have done meanwhile.
    #[inline]
    pub fn handle_turn(&mut self, loop_busy: Duration, threads_busy: Duration, now: MonoTime) {
        self.loop_busy += loop_busy;
        self.threads_busy += threads_busy;
        if now - self.window_began >= WINDOW {
            *self = Self { window_began: now, lending: self.judge(now), ..Self::default() };
        }
    }

    fn judge(&self, now: MonoTime) -> Option<u32> {
        let load = |busy: Duration| busy.div_duration_f32(now - self.window_began);
        let has_reads = self.reads >= MIN_READS;
        match self.lending {
            None => (has_reads && load(self.loop_busy) > LEND_ABOVE_LOAD).then_some(0),
            Some(_)
                if has_reads && load(self.loop_busy + self.threads_busy) > RECALL_BELOW_LOAD =>
            {
                Some(0)
            }
            Some(calm) => (calm + 1 < CALM_WINDOWS).then_some(calm + 1),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the node lends after each window. A window has its reads, and the percent of it for which the
    /// loop and the threads worked.
    fn lends_after<const N: usize>(windows: [(u32, u32, u32); N]) -> [bool; N] {
        let (mut gauge, mut now) = (SaturationGauge::default(), MonoTime(0));
        windows.map(|(reads, loop_percent, threads_percent)| {
            now = now + WINDOW;
            (0..reads).for_each(|_| gauge.count_read());
            gauge.handle_turn(WINDOW * loop_percent / 100, WINDOW * threads_percent / 100, now);
            gauge.is_saturated()
        })
    }

    #[test]
    fn a_node_lends_only_if_its_sockets_saturate_it() {
        assert_eq!(lends_after([(900, 70, 0), (10, 100, 0), (900, 95, 0)]), [false, false, true]);
    }

    #[test]
    fn relief_does_not_end_the_lending_but_a_lasting_calm_does() {
        let (relieved, calm) = ((900, 40, 90), (500, 30, 40));
        let lends = lends_after([(900, 95, 0), relieved, calm, calm, relieved, calm, calm, calm]);
        assert_eq!(lends, [true, true, true, true, true, true, true, false]);
    }
}

//! How much of a node's time goes to maintenance (expiry and compaction), and when.
//!
//! A node that has clients does maintenance in the gaps between requests, and rests after each
//! slice. Without the rests, maintenance would fill the node's core and those of its parities, and
//! every request would queue. Only a node that has had a backlog of dead data for a second takes no rests,
//! since memory is promised and speed is not (`journal/257`).

use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::MAX_MAINTENANCE_SLICE;

/// A node whose turns take this long is saturated, and its maintenance would soon fall behind.
const SATURATED_TURN: Duration = Duration::from_millis(1);
const IDLE_SLICE: Duration = Duration::from_micros(400);
/// How long maintenance waits for a gap between requests. Timers are no finer than this, so this
/// much rest can also be carried over.
const MAX_DEFERRAL: Duration = Duration::from_millis(1);

/// After this many ticks with dead data left over, maintenance gets a slice in every turn.
const TICKS_BEFORE_NO_REST: u32 = 10;

/// Slices of about `slice`, which take one part in `share` of the time. The parities spend nearly
/// as much again.
struct DutyCycle {
    slice: Duration,
    share: u32,
}

/// One step at a time, spread over the tick: enough for what ordinary writes leave behind.
const LOW_DUTY_CYCLE: DutyCycle = DutyCycle { slice: Duration::from_micros(15), share: 16 };
/// For a node that is behind or saturated. Several steps share their packets, which otherwise cost
/// as much as the steps.
const HIGH_DUTY_CYCLE: DutyCycle = DutyCycle { slice: Duration::from_micros(250), share: 4 };

#[derive(Default)]
pub struct MaintenancePacer {
    /// Whether the last tick found maintenance left over from the tick before.
    is_behind: bool,
    /// How many ticks in a row have found dead data left over.
    ticks_with_dead_data: u32,
    next_slice_at: MonoTime,
    /// How long the last turn was busy.
    busy: Duration,
    /// The shorter of the last two turns, since a single long turn may be a stall of the machine.
    steadily_busy: Duration,
}

impl MaintenancePacer {
    /// Notes whether maintenance is left over from the last tick, and whether that would free memory.
    pub fn tick(&mut self, is_behind: bool, has_dead_data: bool) {
        self.is_behind = is_behind;
        self.ticks_with_dead_data = if is_behind && has_dead_data {
            self.ticks_with_dead_data.saturating_add(1)
        } else {
            0
        };
    }

    /// Whether dead data has been left over for so long that maintenance takes no rests.
    #[inline]
    pub fn is_catching_up(&self) -> bool {
        self.ticks_with_dead_data >= TICKS_BEFORE_NO_REST
    }

    /// How long maintenance may run in a turn that has been `busy` so far, or `None` if it may not.
    #[inline]
    pub fn begin_turn(
        &mut self,
        has_clients: bool,
        now: MonoTime,
        busy: Duration,
    ) -> Option<Duration> {
        self.steadily_busy = busy.min(std::mem::replace(&mut self.busy, busy));
        // A busy turn has output, which maintenance would delay. So it is put off for longer.
        let due =
            if busy.is_zero() { self.next_slice_at } else { self.next_slice_at + MAX_DEFERRAL };
        let Some(duty_cycle) = self.duty_cycle(has_clients) else {
            return Some(self.steadily_busy.clamp(IDLE_SLICE, MAX_MAINTENANCE_SLICE));
        };
        (due <= now).then(|| {
            (self.steadily_busy / (duty_cycle.share - 1))
                .clamp(duty_cycle.slice, MAX_MAINTENANCE_SLICE)
        })
    }

    /// Records that a slice which began `now` took this long, and schedules the rest after it.
    pub fn handle_slice(&mut self, has_clients: bool, now: MonoTime, took: Duration) {
        let Some(duty_cycle) = self.duty_cycle(has_clients) else { return };
        let saved_us = (MAX_DEFERRAL + self.steadily_busy).as_micros() as u64;
        let since = self.next_slice_at.max(MonoTime(now.0.saturating_sub(saved_us)));
        self.next_slice_at = since + took.min(MAX_MAINTENANCE_SLICE) * duty_cycle.share;
    }

    /// When maintenance may next run.
    pub fn deadline(&self, has_clients: bool, now: MonoTime) -> MonoTime {
        self.duty_cycle(has_clients).map_or(now, |_| self.next_slice_at)
    }

    /// A node without clients, or with much dead data, has no duty cycle, and never rests.
    #[inline]
    fn duty_cycle(&self, has_clients: bool) -> Option<DutyCycle> {
        let is_pressed = self.is_behind || self.steadily_busy >= SATURATED_TURN;
        let rests = has_clients && !self.is_catching_up();
        rests.then_some(if is_pressed { HIGH_DUTY_CYCLE } else { LOW_DUTY_CYCLE })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(50);
    const SECOND: Duration = Duration::from_secs(1);

    fn pacer(is_behind: bool) -> MaintenancePacer {
        MaintenancePacer { is_behind, ..MaintenancePacer::default() }
    }

    /// The share of a second that endless maintenance gets, among turns that are busy for these
    /// times.
    fn share(mut pacer: MaintenancePacer, has_clients: bool, turns_us: &[u64]) -> f64 {
        let (mut now, mut total) = (MonoTime(0), Duration::ZERO);
        let mut turns = turns_us.iter().copied().map(Duration::from_micros).cycle();
        while now < MonoTime(0) + SECOND {
            let busy = turns.next().unwrap();
            now = now + busy + Duration::from_micros(5);
            if let Some(slice) = pacer.begin_turn(has_clients, now, busy) {
                let took = STEP * slice.div_duration_f32(STEP).ceil() as u32;
                pacer.handle_slice(has_clients, now, took);
                (now, total) = (now + took, total + took);
            }
        }
        total.div_duration_f64(SECOND)
    }

    #[test]
    fn maintenance_gets_its_share_and_no_more_whether_or_not_there_are_gaps() {
        for (is_behind, duty_cycle) in [(false, LOW_DUTY_CYCLE), (true, HIGH_DUTY_CYCLE)] {
            for turns_us in [&[30, 0][..], &[30], &[700]] {
                let share = share(pacer(is_behind), true, turns_us) * f64::from(duty_cycle.share);
                assert!((0.9..1.1).contains(&share), "{is_behind}, {turns_us:?}: {share}");
            }
        }
    }

    #[test]
    fn maintenance_keeps_up_on_a_saturated_node() {
        assert!(share(pacer(false), true, &[4_000]) > 0.24);
    }

    #[test]
    fn dead_data_that_stays_for_a_second_gets_all_idle_time_and_half_of_a_saturated_node() {
        let after = |ticks, has_dead_data| {
            let mut pacer = MaintenancePacer::default();
            (0..ticks).for_each(|_| pacer.tick(true, has_dead_data));
            pacer
        };
        assert!(share(after(10, true), true, &[30, 0]) > 0.9);
        assert!((0.45..0.55).contains(&share(after(10, true), true, &[2_000])));
        assert!(share(after(5, true), true, &[30, 0]) < 0.3);
        assert!(share(after(50, false), true, &[30, 0]) < 0.3);
    }

    #[test]
    fn a_node_with_no_clients_does_not_rest() {
        assert!(share(MaintenancePacer::default(), false, &[0]) > 0.9);
    }

    #[test]
    fn maintenance_waits_for_a_gap_and_one_long_turn_does_not_hurry_it() {
        let (mut pacer, now) = (pacer(false), MonoTime(10));
        assert_eq!(pacer.begin_turn(true, now, STEP), None);
        assert_eq!(pacer.begin_turn(true, now, Duration::ZERO), Some(LOW_DUTY_CYCLE.slice));
        assert_eq!(pacer.begin_turn(true, now + SECOND, SECOND), Some(LOW_DUTY_CYCLE.slice));
    }
}

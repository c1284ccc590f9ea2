//! A node's stopwatch and CPU clock, which move only when they are read.
//!
//! A turn takes no simulated time, but to the node it appears to. So slices end, scans yield, and
//! requests run out of time at any step, the same way in every run of a seed.

use std::cell::RefCell;

use crate::rng::SimRng;

thread_local! {
    /// The clocks of the node that is taking its turn.
    static RUNNING: RefCell<Option<Stopwatch>> = const { RefCell::new(None) };
}

pub struct Stopwatch {
    now_us: u64,
    cpu_time_us: u64,
    /// The probability of a long gap between two readings.
    gap_chance: f64,
    /// For how many more readings the node is slow at every step.
    slow_readings: usize,
    /// The time between two ordinary readings.
    pub usual_step_us: u64,
    rng: SimRng,
    /// What another program does in the middle of a turn, and after how many more readings.
    pub intrusion: Option<(usize, Box<dyn FnOnce()>)>,
}

impl Stopwatch {
    pub fn new(seed: u64) -> Self {
        let mut rng = SimRng::new(seed);
        let gap_chance = rng.pick(&[0.0, 0.0, 0.001, 0.01]);
        Self {
            now_us: 0,
            cpu_time_us: 0,
            gap_chance,
            slow_readings: 0,
            usual_step_us: 1,
            rng,
            intrusion: None,
        }
    }

    pub fn stop_stalling(&mut self) {
        (self.gap_chance, self.slow_readings) = (0.0, 0);
    }

    /// Runs a node's `turn` with these clocks.
    pub fn during(self, turn: impl FnOnce()) -> Self {
        RUNNING.set(Some(self));
        turn();
        RUNNING.take().expect("turns do not nest")
    }

    fn advance(&mut self) -> u64 {
        match self.intrusion.take() {
            Some((0, intrude)) => intrude(),
            other => self.intrusion = other.map(|(readings, intrude)| (readings - 1, intrude)),
        }
        let is_gap = self.rng.chance(self.gap_chance);
        let step_us = match self.slow_readings {
            _ if is_gap => self.rng.magnitude(2_000, 60_000) as u64,
            0 => self.usual_step_us,
            _ => 4_000,
        };
        let slows_down = is_gap && self.rng.chance(0.2);
        self.slow_readings = if slows_down { 16 } else { self.slow_readings.saturating_sub(1) };
        let is_pause = is_gap && self.rng.chance(0.3);
        self.now_us += step_us;
        self.cpu_time_us += if is_pause { 0 } else { step_us };
        self.now_us
    }
}

pub fn stopwatch_us() -> u64 {
    RUNNING.with_borrow_mut(|running| running.as_mut().map_or(0, Stopwatch::advance))
}

pub fn cpu_time_us() -> u64 {
    RUNNING.with_borrow(|running| running.as_ref().map_or(0, |running| running.cpu_time_us))
}

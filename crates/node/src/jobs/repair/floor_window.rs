//! The least window with which a repair reaches its floor (`journal/1414`).
//!
//! A queue is shared by what each has in it. So however long clients make the queue, a window that is large enough
//! still gets the floor's rate. But on a link that cannot carry the floor at all, a larger window would gain nothing,
//! and living nodes would be taken for silent. So the repair adds only so much to the delay that others have made.

use std::time::Duration;

use cluster::timeouts::HEARTBEAT_INTERVAL;

/// What a tick with no pages multiplies the window by. One with twice the floor's pages divides it by as much.
const STEP: f32 = 1.1;
/// The window aims this far over the floor, since it wavers.
const HEADROOM: f32 = 1.15;
/// On a slow path, the pages of this many ticks may be asked for in one.
const MAX_TICKS_PER_BURST: f32 = 10.0;
/// The repair may make the others' delay this many times as long, and add [`OWN_DELAY`].
const MAX_DELAY_FACTOR: f32 = 1.5;
const OWN_DELAY: Duration = Duration::from_millis(50);
/// What a tick with any more delay divides the window by.
const RETREAT_STEP: f32 = 1.25;
/// A delay is put down to others once the node has had no least window for this long, and for twice the delay.
const DRAIN_TIME: Duration = Duration::from_secs(1);

pub struct FloorWindow {
    span_pages: f32,
    most_pages: f32,
    wanted_pages_per_tick: f32,
    pages: f32,
    /// How far the last round's longest delay was over a calm round trip.
    delay: Duration,
    /// The part of that which has stood with no help from this window.
    others_delay: Duration,
    /// For how long the delay has been too long though the window did not bind, and the least that it was meanwhile.
    retreat: Option<(Duration, Duration)>,
}

impl FloorWindow {
    pub fn new(span_pages: f32, most_pages: f32) -> Self {
        Self {
            span_pages,
            most_pages,
            wanted_pages_per_tick: 0.0,
            pages: 0.0,
            delay: Duration::ZERO,
            others_delay: Duration::ZERO,
            retreat: None,
        }
    }

    pub fn reset(&mut self) {
        *self = Self::new(self.span_pages, self.most_pages);
    }

    pub fn set_rate(&mut self, pages_per_s: u64) {
        self.wanted_pages_per_tick =
            HEADROOM * pages_per_s as f32 * HEARTBEAT_INTERVAL.as_secs_f32();
        if pages_per_s == 0 {
            self.reset();
        }
    }

    pub fn pages(&self) -> f32 {
        self.pages
    }

    /// Whether the floor takes a whole span, and so leaves no time for rests.
    pub fn binds(&self) -> bool {
        self.pages >= self.span_pages
    }

    pub fn handle_delay(&mut self, delay: Duration) {
        self.delay = delay;
    }

    /// Takes the `pages` that a tick has asked for.
    pub fn tick(&mut self, pages: u32) {
        if self.wanted_pages_per_tick == 0.0 {
            return;
        }
        // One round may have missed the congested path.
        self.others_delay -= self.others_delay.saturating_sub(self.delay) / 16;
        if self.delay > self.others_delay.mul_f32(MAX_DELAY_FACTOR) + OWN_DELAY {
            return self.retreat();
        }
        self.retreat = None;
        let share = (pages as f32 / self.wanted_pages_per_tick).min(MAX_TICKS_PER_BURST);
        let least_pages = if share < 1.0 { self.span_pages } else { 0.0 };
        self.pages = (self.pages * STEP.powf(1.0 - share)).clamp(least_pages, self.most_pages);
    }

    fn retreat(&mut self) {
        self.pages /= RETREAT_STEP;
        if self.binds() {
            return;
        }
        let (time, least_delay) = self.retreat.get_or_insert((Duration::ZERO, self.delay));
        *time += HEARTBEAT_INTERVAL;
        *least_delay = self.delay.min(*least_delay);
        if *time >= DRAIN_TIME + 2 * self.delay {
            self.others_delay = *least_delay;
            self.retreat = None;
        }
    }
}

//! Decides when a lane that lacks memory has failed a restore.
//!
//! Nodes keep trying such a lane, and room can come by itself: flushed lanes give theirs back a little later,
//! and a node that was away frees its layers.

use std::time::{Duration, Instant};

pub struct MemoryPatience {
    limit: Duration,
    closed_slots: usize,
    moved_at: Instant,
}

impl MemoryPatience {
    pub fn new(limit: Duration, now: Instant) -> Self {
        Self { limit, closed_slots: 0, moved_at: now }
    }

    /// How many of a job's `errors` are final. A lack of memory is, once no slot has opened for the limit.
    pub fn count_failed(&mut self, errors: &[String], closed_slots: usize, now: Instant) -> usize {
        if closed_slots != self.closed_slots {
            self.closed_slots = closed_slots;
            self.moved_at = now;
        }
        let is_over = now - self.moved_at >= self.limit;
        errors.iter().filter(|error| is_over || !error.contains(backup::NO_MEMORY_LEFT)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_is_final_at_once_and_a_lack_of_memory_once_nothing_has_moved_for_a_while() {
        let (start, seconds) = (Instant::now(), Duration::from_secs);
        let errors = ["damaged".to_owned(), format!("slots 1-2: {}", backup::NO_MEMORY_LEFT)];
        let mut patience = MemoryPatience::new(seconds(15), start);
        let failed = [(0, 9), (10, 8), (24, 8), (25, 8)]
            .map(|(at, closed)| patience.count_failed(&errors, closed, start + seconds(at)));
        assert_eq!(failed, [1, 1, 1, 2]);
    }
}

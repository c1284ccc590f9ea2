//! Keeps a node that is far behind from reading more than it can run.
//!
//! Input that waits in the node makes its memory short, which cuts every reply into small writes. Input that
//! waits in a socket is later read and answered in one piece (journal/791).

/// The most input that is read while earlier input has yet to run.
const MAX_READ_AHEAD_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct ReadAhead {
    /// How many of the connections that were woken when input last came have yet to run.
    waiting_conns: usize,
    /// The input that has come since that was last zero.
    bytes: usize,
}

impl ReadAhead {
    pub fn handle_input(&mut self, bytes: usize, woken_conns: usize) {
        if self.waiting_conns == 0 {
            self.bytes = 0;
        }
        self.bytes += bytes;
        self.waiting_conns = woken_conns;
    }

    /// The first of the woken connections has had its run.
    #[inline]
    pub fn handle_run(&mut self) {
        self.waiting_conns = self.waiting_conns.saturating_sub(1);
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        self.waiting_conns == 0 || self.bytes < MAX_READ_AHEAD_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reading_stops_at_the_limit_until_every_connection_that_waited_has_run() {
        let mut read_ahead = ReadAhead::default();
        read_ahead.handle_input(MAX_READ_AHEAD_BYTES - 1, 1);
        assert!(read_ahead.has_room());
        read_ahead.handle_input(1, 2);
        read_ahead.handle_run();
        assert!(!read_ahead.has_room());
        read_ahead.handle_run();
        read_ahead.handle_input(1, 1);
        assert!(read_ahead.has_room());
    }
}

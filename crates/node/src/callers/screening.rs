//! Clients that have yet to give the password. Whatever runs the node keeps their connections.

use cluster::Instant;
use commands::Screening;

use super::Callers;
use super::host::{Attempt, Premises};

impl Callers {
    pub fn screen(
        &mut self,
        input: &[u8],
        premises: &mut Premises<'_>,
        reply: &mut Vec<u8>,
    ) -> Screening {
        let counter = &mut self.counter;
        let mut attempt = Attempt {
            premises,
            tally: &mut counter.tally,
            conditions: &mut counter.conditions,
            is_overdue: false,
            arrived: Instant(0),
            may_look_back: false,
            congested: &counter.congested,
            is_write: false,
            wait: None,
            ran: false,
        };
        counter.clients.screen(input, &mut attempt, reply)
    }
}

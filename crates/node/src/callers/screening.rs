//! Clients that have yet to give the password. Whatever runs the node keeps their connections.

use cluster::Instant;
use commands::Screening;

use super::Callers;
use super::host::{Attempt, Premises};

impl Callers {
    pub fn screen(
        &mut self,
        input: &[u8],
        node: &mut Premises<'_>,
        reply: &mut Vec<u8>,
    ) -> Screening {
        let runner = &mut self.runner;
        let mut attempt = Attempt {
            node,
            stats: &mut runner.stats,
            gates: &mut runner.gates,
            is_overdue: false,
            arrived: Instant(0),
            may_look_back: false,
            backlogged: &runner.backlogged,
            is_write: false,
            wait: None,
            ran_txn: false,
        };
        runner.engine.screen(input, &mut attempt, reply)
    }
}

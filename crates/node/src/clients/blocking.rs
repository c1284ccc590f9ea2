//! Runs the requests of blocked clients again, when the engine says that their time has come.
//!
//! Such a request is not among its lane's waiters, who are woken by every write that is saved there.

use super::{ClientConns, NodeContext, SliceState};
use crate::io::ActionQueue;

const STILL_OPEN: &str = "a wait ends with its connection";

impl ClientConns {
    /// Runs in the turn of the push that it follows, so the push and the pop are saved together.
    #[inline(never)]
    pub(super) fn serve_blocked(
        &mut self,
        context: &mut NodeContext<'_>,
        actions: &mut ActionQueue,
    ) {
        self.runner.engine.handle_generations(|lane| context.lanes.generation(lane));
        // This turn has had its share of requests, so those that are due join the queue for the next slice.
        if !matches!(self.slice_state, SliceState::Normal) {
            while let Some(client) = self.runner.engine.poll_unblocked(context.txn_options.now) {
                let conn = self.conn_ids[&client];
                self.conns.get_mut(&conn).expect(STILL_OPEN).wake(conn, &mut self.woken);
            }
            return;
        }
        // They get a slice of their own, so that a saturated node does not starve them.
        let other_slice = self.runner.slice.ends_us.take();
        while let Some(client) = self.runner.engine.poll_unblocked(context.txn_options.now) {
            let conn = self.conn_ids[&client];
            let client_conn = self.conns.get_mut(&conn).expect(STILL_OPEN);
            client_conn.resume(&mut self.runner, context);
            self.after_progress(conn, context, actions);
            if self.runner.is_out_of_time() {
                break;
            }
        }
        if self.runner.has_overrun() {
            self.skip_turn();
        } else {
            self.runner.slice.ends_us = other_slice;
        }
    }
}

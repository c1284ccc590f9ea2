//! Keeps the writes that wait behind a long request in their order of arrival (journal/2151).

use cluster::MonoTime;

use super::conn::ClientConn;
use super::{ClientConns, NodeContext, RequestRunner, WaitReason};
use crate::io::ActionQueue;

impl ClientConn {
    /// Has the writes that a client has left behind a slow request claim their keys, until they have all run.
    #[cold]
    pub(super) fn claim_left_writes(&mut self, runner: &mut RequestRunner, now: MonoTime) {
        let (client, consumed_bytes) = (self.pipeline.client, self.pipeline.consumed_bytes());
        if self.input().is_empty() {
            if self.claimed_bytes.take().is_some() {
                runner.engine.drop_claims(client);
            }
        } else if self.claimed_bytes.is_some() || self.pipeline.is_behind_long_request() {
            let start = self.claimed_bytes.unwrap_or_default().max(consumed_bytes);
            let rest = self.input().get((start - consumed_bytes) as usize..).unwrap_or_default();
            let is_first = self.claimed_bytes.is_none();
            let used = runner.engine.claim_left_writes(client, rest, is_first, now);
            self.claimed_bytes = Some(start + used as u64);
        }
    }
}

impl ClientConns {
    /// Runs the requests whose keys have become free. Each calls the next, so a whole line goes in one slice. If each
    /// waited for its timer, new writes could join the line of a hot key faster than it moves.
    ///
    /// Returns whether the slice has time left.
    #[inline]
    pub(super) fn run_lock_waiters(
        &mut self,
        context: &mut NodeContext<'_>,
        actions: &mut ActionQueue,
    ) -> bool {
        while let Some(client) = self.runner.engine.poll_lock_waiter() {
            let conn = self.conn_ids[&client];
            let client_conn = self.conns.get_mut(&conn).expect("a claim ends with its connection");
            if client_conn.pipeline.wait_reason() == Some(WaitReason::Lock) {
                client_conn.resume(&mut self.runner, context);
                self.after_progress(conn, context, actions);
                if self.runner.is_out_of_time() {
                    return false;
                }
            }
        }
        true
    }
}

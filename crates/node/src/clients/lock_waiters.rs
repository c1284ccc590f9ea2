//! Keeps the writes that wait behind a long request in their order of arrival (journal/2151).

use cluster::MonoTime;
use commands::ClientId;

use super::conn::ClientConn;
use super::{ClientConns, NodeContext, RequestRunner, WaitReason};
use crate::io::ActionQueue;

/// What a client that has hung up behind a long request has left.
#[derive(Clone, Copy, Default)]
pub struct LeftInput {
    /// How much of all the connection's input has claimed its keys.
    claimed_bytes: u64,
    pub has_write: bool,
    /// Whether more of the input is about to claim its keys.
    pub has_unread: bool,
}

impl ClientConn {
    /// Has the writes that a client has left behind a slow request claim their keys, until they have all run.
    #[cold]
    pub(super) fn claim_left_writes(&mut self, runner: &mut RequestRunner, now: MonoTime) {
        let (client, consumed_bytes) = (self.pipeline.client, self.pipeline.consumed_bytes());
        if self.input().is_empty() {
            if self.left.take().is_some() {
                runner.engine.drop_claims(client);
            }
        } else if self.left.is_some() || self.pipeline.is_behind_long_request() {
            let is_first = self.left.is_none();
            let LeftInput { claimed_bytes, has_write, .. } = self.left.unwrap_or_default();
            let start = claimed_bytes.max(consumed_bytes);
            let rest = self.input().get((start - consumed_bytes) as usize..).unwrap_or_default();
            let has_more = self.is_reading && !self.input_closed && self.broken_at.is_none();
            let claimed = runner.engine.claim_left_writes(client, rest, is_first, has_more, now);
            self.left = Some(LeftInput {
                claimed_bytes: start + claimed.bytes as u64,
                has_write: has_write || claimed.has_write,
                has_unread: claimed.has_unread,
            });
        }
    }
}

impl ClientConns {
    pub fn release_stalled_locks(&mut self, now: cluster::MonoTime) {
        self.runner.engine.release_stalled(now);
    }

    /// Gives a long script a slice in every turn. At the back of the queue it would get one only when all the requests
    /// that wait for it had looked at their lock again, so that the more waited, the longer they would have to.
    #[cold]
    pub(super) fn put_script_first(&mut self, client: ClientId) {
        let conn = self.conn_ids.get(&client);
        let place = self.woken.iter().position(|it| Some(it) == conn);
        if let Some(conn) = place.and_then(|place| self.woken.remove(place)) {
            self.woken.push_front(conn);
        }
    }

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

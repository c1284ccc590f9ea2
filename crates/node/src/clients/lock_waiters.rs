//! Keeps the writes that wait in their order of arrival (journal/2151).
//!
//! **At a hangup, input that has not run either is dropped from there on, or claims its keys at once** (journal/4020). It
//! is dropped only if a fault has held it up, and its client turns out to have gone. Otherwise it runs, however long that
//! takes, and before any later write to those keys.

use cluster::MonoTime;
use cluster::timeouts::REQUEST_HOLD_TIMEOUT;
use commands::ClientId;

use super::conn::ClientConn;
use super::{ClientConns, NodeContext, RequestRunner, WaitReason};
use crate::io::ActionQueue;

/// What a client that has hung up has left.
#[derive(Clone, Copy, Default)]
pub struct LeftInput {
    /// How much of all the connection's input has claimed its keys.
    claimed_bytes: u64,
    pub has_write: bool,
    /// Whether more of the input is about to claim its keys.
    pub has_unread: bool,
}

impl ClientConn {
    /// Has the writes that a client has left claim their keys, until they have all run.
    #[cold]
    pub(super) fn claim_left_writes(&mut self, runner: &mut RequestRunner, now: MonoTime) {
        let (client, consumed_bytes) = (self.pipeline.client, self.pipeline.consumed_bytes());
        let has_more =
            !self.input_closed && self.broken_at.is_none() && self.wants_input(runner, now);
        let is_arriving = has_more && (self.left.is_some() || self.pipeline.has_unread_input);
        if self.input().is_empty() && !is_arriving {
            if self.left.take().is_some() {
                runner.engine.drop_claims(client);
            }
        } else if self.left.is_some() || self.will_run_left_input(runner) {
            let is_first = self.left.is_none();
            let LeftInput { claimed_bytes, has_write, .. } = self.left.unwrap_or_default();
            let start = claimed_bytes.max(consumed_bytes);
            let rest = self.input().get((start - consumed_bytes) as usize..).unwrap_or_default();
            let claimed = runner.engine.claim_left_writes(client, rest, is_first, has_more, now);
            self.left = Some(LeftInput {
                claimed_bytes: start + claimed.bytes as u64,
                has_write: has_write || claimed.has_write,
                has_unread: claimed.has_unread,
            });
        }
    }

    /// A write that is in doubt runs only if its client is still there, and then needs no claim. A gateway claims its
    /// clients' keys itself.
    fn will_run_left_input(&self, runner: &RequestRunner) -> bool {
        let is_in_doubt = self.pipeline.guard.presence.may_have_given_up();
        self.pipeline.is_behind_long_request()
            || !(is_in_doubt || runner.engine.is_gateway_link(self.pipeline.client))
    }

    /// Whether the rest of a broken connection's input is dropped.
    #[cold]
    pub(super) fn has_outlived_client(
        &mut self,
        runner: &mut RequestRunner,
        now: MonoTime,
    ) -> bool {
        let client = self.pipeline.client;
        // A gateway resets a link in order to stop its writes. As in Redis, no request outlasts a pause.
        if runner.engine.is_gateway_link(client)
            || (self.pipeline.wait_reason() == Some(WaitReason::Pause))
        {
            return true;
        }
        self.claim_left_writes(runner, now);
        // Nobody can get a reply, so only writes are worth much time.
        let has_write = self.left.is_some_and(|left| left.has_write || left.has_unread);
        if self.pipeline.is_behind_long_request() {
            runner.engine.refuse_long_read(client);
            return !has_write;
        }
        !has_write && self.broken_at.is_some_and(|at| now - at >= REQUEST_HOLD_TIMEOUT)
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

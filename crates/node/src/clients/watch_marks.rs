//! Clears the marks of ended watches from the lanes. [`commands::LostWatches`] says what the marks are for.

use cluster::timeouts::WATCH_UNMARK_DELAY;

use super::{ClientConns, NodeContext};
use crate::ConnId;

/// Whether a client's kernel has acknowledged the replies that ended its marked watches. Until it has, a broken
/// connection would have its library send those transactions again.
#[derive(Default)]
pub struct Receipt {
    /// How many bytes the driver has taken since the connection was made.
    written_bytes: u64,
    /// How many must have been acknowledged, if any are awaited.
    awaited_bytes: Option<u64>,
    /// How many cover the reply to the latest `EXEC` with a mark.
    latest_exec_bytes: u64,
}

impl Receipt {
    /// An `EXEC` with a mark has run, and so many bytes of replies have yet to be written.
    pub fn handle_exec(&mut self, unwritten_bytes: usize) {
        self.latest_exec_bytes = self.written_bytes + unwritten_bytes as u64;
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    #[inline]
    pub fn handle_written(&mut self, bytes: usize) {
        self.written_bytes += bytes as u64;
    }
}

impl ClientConns {
    pub fn handle_switch_of_slots(&mut self) {
        self.runner.engine.lost_watches().handle_switch_of_slots();
    }

    pub fn renew_watch_marks(&mut self, now: cluster::ClockReading) {
        self.runner.engine.renew_watch_marks(now);
    }

    /// Call this once in each turn, after the requests have run.
    #[inline]
    pub fn unmark_watches(&mut self, node: &mut NodeContext<'_>) {
        if self.runner.engine.lost_watches().is_settled() {
            self.unmark_at = None;
            return;
        }
        let now = node.txn_options.now;
        if now >= *self.unmark_at.get_or_insert(now + WATCH_UNMARK_DELAY) {
            self.ask_for_receipts(node.can_probe);
            self.store_outdated_marks(node);
            // A lane that could take no write is tried again.
            self.unmark_at = Some(now + WATCH_UNMARK_DELAY);
        }
    }

    /// A driver that cannot ask the kernel takes what it has written for received.
    #[inline(never)]
    fn ask_for_receipts(&mut self, can_ask: bool) {
        for client in self.runner.engine.lost_watches().answered_clients() {
            let conn = self.conn_ids[&client];
            let client_conn = self.conns.get(&conn).expect("a client has its connection");
            if client_conn.broken_at.is_some() {
                continue;
            }
            if can_ask && client_conn.receipt.awaited_bytes.is_some() {
                self.wanted_receipts.push(conn);
            } else {
                self.handle_receipt(conn, 0);
            }
        }
    }

    #[inline]
    pub fn poll_wanted_receipt(&mut self) -> Option<ConnId> {
        self.wanted_receipts.pop()
    }

    /// The client's kernel has acknowledged all that was written, but for so many bytes at most.
    pub fn handle_receipt(&mut self, conn: ConnId, unacknowledged_bytes: u64) {
        let Some(client_conn) = self.conns.get_mut(&conn) else { return };
        let receipt = &mut client_conn.receipt;
        let all_bytes = receipt.written_bytes + client_conn.pipeline.replies.len() as u64;
        let acknowledged_bytes = receipt.written_bytes.saturating_sub(unacknowledged_bytes);
        // A reply that was held may since have been replaced by a shorter error.
        if receipt.awaited_bytes.is_some_and(|awaited| acknowledged_bytes < awaited.min(all_bytes))
        {
            return;
        }
        let client = client_conn.pipeline.client;
        let has_later_marks = self.runner.engine.lost_watches().handle_receipt(client);
        receipt.awaited_bytes = has_later_marks.then_some(all_bytes);
    }

    /// A connection that has been reset loses no mark whose reply had arrived.
    pub fn handle_last_receipt(&mut self, conn: ConnId, unacknowledged_bytes: u64) {
        let Some(client_conn) = self.conns.get(&conn) else { return };
        let receipt = &client_conn.receipt;
        if receipt.written_bytes.saturating_sub(unacknowledged_bytes) >= receipt.latest_exec_bytes {
            while self.runner.engine.lost_watches().handle_receipt(client_conn.pipeline.client) {}
        }
    }

    #[inline(never)]
    fn store_outdated_marks(&mut self, node: &mut NodeContext<'_>) {
        let lost_watches = self.runner.engine.lost_watches();
        for (lane, generation, update) in lost_watches.outdated_lanes(node.unix_us) {
            // In a later generation, the marks in the lane's bytes may be another owner's.
            let handle = node.lanes.lane(lane).filter(|it| it.data().generation() == generation);
            let Some(mut handle) = handle else {
                lost_watches.forget_lane(lane, generation);
                continue;
            };
            // Marks are no keys, so they need not wait for a journal.
            let store = &mut |keys: &mut keyspace::Keyspace<'_>| {
                keys.pass_journal(None).and_then(|_| update.store(keys))
            };
            if handle.transact(node.txn_options, store).is_ok() {
                lost_watches.handle_stored(lane);
            }
        }
    }
}

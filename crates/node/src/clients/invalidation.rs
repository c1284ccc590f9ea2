//! The node's part of `CLIENT TRACKING`: it tells the tracker of the changes that no request makes,
//! and passes the tracker's pushes to their connections.

use super::ClientConns;
use super::host::NodeContext;

impl ClientConns {
    /// Call this in every turn, once the lanes have been flushed and before requests run.
    #[inline]
    pub fn guard_caches(&mut self, is_tick: bool, context: &mut NodeContext<'_>) {
        let tracker = self.runner.engine.tracker_mut();
        if !tracker.is_active() && !is_tick {
            return;
        }
        if context.holding.check_caches(
            context.lanes,
            tracker.is_active(),
            is_tick,
            context.txn_options.now,
        ) {
            tracker.invalidate_all();
        }
        tracker.expire_reads(context.txn_options.unix_ms);
        if is_tick {
            tracker.sweep();
            self.runner.stats.tracking_bytes =
                tracker.held_bytes() + self.runner.subscription_bytes();
        }
    }

    /// Eviction asks it which keys are held, and tells it which have gone.
    #[inline]
    pub fn engine_mut(&mut self) -> &mut commands::CommandEngine {
        &mut self.runner.engine
    }

    /// The process has been paused, and may have been replaced meanwhile. Clients that kept their
    /// connections must hear so before any reply makes the node look healthy.
    pub fn handle_pause(&mut self) {
        self.runner.engine.tracker_mut().invalidate_all();
    }

    /// Wakes every connection that has pushes due. Each takes its own when it runs, so that copying
    /// them counts against a slice.
    #[inline]
    pub fn wake_for_pushes(&mut self, context: &mut NodeContext<'_>) {
        self.runner.invalidate_expired(context);
        if !self.runner.engine.tracker().has_pushes() {
            return;
        }
        for client in self.runner.engine.tracker().clients_with_pushes() {
            let conn = self.conn_ids[&client];
            let client_conn = self.conns.get_mut(&conn).expect("a closed client gets no pushes");
            client_conn.wake(conn, &mut self.woken);
        }
    }
}
